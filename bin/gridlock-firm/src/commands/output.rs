//! Where a command's words go.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError};

use anyhow::{Context, Result};
use serde::Serialize;

use crate::process::printable;

/// A command's standard output and standard error.
#[derive(Clone)]
pub struct Console {
    /// For its outcome.
    pub stdout: Arc<Mutex<dyn Write + Send>>,
    /// For progress and warnings.
    pub stderr: Arc<Mutex<dyn Write + Send>>,
}

impl Default for Console {
    /// Those of this process.
    fn default() -> Self {
        Self {
            stdout: Arc::new(Mutex::new(std::io::stdout())),
            stderr: Arc::new(Mutex::new(std::io::stderr())),
        }
    }
}

/// Each command prints one outcome, for a person or for a program.
#[derive(Clone)]
pub struct Output {
    pub json: bool,
    pub console: Console,
    /// Where it is also left, since what is in a pipe is lost with its reader.
    pub outbox: Option<PathBuf>,
}

impl Output {
    pub fn print(&self, json: impl Serialize, text: impl AsRef<str>) -> Result<()> {
        let text = if self.json { escaped(&serde_json::to_string(&json)?) } else { printable(text.as_ref()) };
        if let Some(folder) = &self.outbox {
            leave_in(folder, &text).with_context(|| format!("cannot write to {}", folder.display()))?;
        }
        Ok(write_line(&self.console.stdout, &text)?)
    }

    /// A line on standard error. A command goes on if nobody reads that.
    pub fn warn(&self, text: impl AsRef<str>) {
        write_line(&self.console.stderr, &printable(text.as_ref())).ok();
    }
}

fn write_line(to: &Mutex<dyn Write + Send>, text: &str) -> std::io::Result<()> {
    to.lock().unwrap_or_else(PoisonError::into_inner).write_all(format!("{text}\n").as_bytes())
}

/// Writes a file whose number is beyond those that are there.
fn leave_in(folder: &Path, text: &str) -> std::io::Result<()> {
    std::fs::create_dir_all(folder)?;
    let mut last = 0u64;
    for entry in std::fs::read_dir(folder)? {
        let number = entry?.file_name().to_str().and_then(|name| name.strip_suffix(".json")?.parse().ok());
        last = last.max(number.unwrap_or(0));
    }
    let partial = folder.join("partial");
    let mut file = std::fs::File::create(&partial)?;
    std::io::Write::write_all(&mut file, text.as_bytes())?;
    file.sync_all()?;
    std::fs::rename(partial, folder.join(format!("{}.json", last + 1)))?;
    if cfg!(unix) { std::fs::File::open(folder)?.sync_all() } else { Ok(()) }
}

/// JSON may hold some control characters as they are, and a terminal would obey them.
fn escaped(json: &str) -> String {
    let mut escaped = String::new();
    for c in json.chars() {
        if c.is_control() {
            escaped += &format!("\\u{:04x}", u32::from(c));
        } else {
            escaped.push(c);
        }
    }
    escaped
}
