//! Where a command's words go.

use std::io::{Read, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError};

use anyhow::{Context, Result};
use gridlock_bookkeeping::MAX_FILE_BYTES;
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
    gridlock_client::write_private(&folder.join(format!("{}.json", last + 1)), text.as_bytes())
}

/// Replaces a file whole and syncs it. Only its owner can read it, since it may hold invoices.
pub fn write_file(path: &Path, bytes: impl AsRef<[u8]>) -> Result<()> {
    // A link or a device, such as `/dev/stdout`, must not be replaced.
    let written = if path.symlink_metadata().is_ok_and(|it| !it.is_file()) {
        std::fs::write(path, bytes)
    } else {
        std::path::absolute(path).and_then(|path| gridlock_client::write_private(&path, bytes.as_ref()))
    };
    written.with_context(|| format!("cannot write {}", path.display()))
}

/// Reads a file that somebody else has written, unless it is too large.
pub fn read_file(path: &Path) -> Result<Option<Vec<u8>>> {
    let mut bytes = Vec::new();
    let read =
        std::fs::File::open(path).and_then(|it| it.take(MAX_FILE_BYTES as u64 + 1).read_to_end(&mut bytes));
    read.with_context(|| format!("cannot read {}", path.display()))?;
    Ok((bytes.len() <= MAX_FILE_BYTES).then_some(bytes))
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
