//! The wall clocks of all processes, which `clock.c` shifts by offsets in a shared file.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicI64, Ordering};

use anyhow::{Context, ensure};
use jiff::{SignedDuration, Timestamp};

/// The true time of a history, and each server's error.
pub(super) struct Clock {
    dir: PathBuf,
    offsets: File,
    offset_s: AtomicI64,
}

impl Clock {
    /// Compiles the library into `dir`. All clocks start at this machine's time.
    pub fn new(dir: &Path) -> anyhow::Result<Self> {
        fs::write(dir.join("clock.c"), include_str!("clock.c"))?;
        let flags = ["-shared", "-fPIC", "-O2", "-o", "clock.so", "clock.c", "-ldl"];
        let compiled = Command::new("cc").args(flags).current_dir(dir).status().context("running cc")?;
        ensure!(compiled.success(), "clock.c did not compile");
        let offsets = File::create(dir.join("clock.offsets"))?;
        offsets.write_all_at(&[0; 64], 0)?;
        Ok(Self { dir: dir.into(), offsets, offset_s: AtomicI64::new(0) })
    }

    /// A command that will read this clock.
    pub fn command(&self, program: &Path) -> Command {
        let mut command = Command::new(program);
        command.env("LD_PRELOAD", self.dir.join("clock.so"));
        command.env("CLOCK_FILE", self.dir.join("clock.offsets"));
        command
    }

    pub fn now(&self) -> Timestamp {
        Timestamp::now() + SignedDuration::from_secs(self.offset_s.load(Ordering::SeqCst))
    }

    /// Moves all clocks to within a second after `time`. They run on from there.
    pub fn advance_to(&self, time: Timestamp) -> anyhow::Result<()> {
        ensure!(time > self.now(), "{time} has passed");
        let offset_s = time.as_second() - Timestamp::now().as_second();
        self.offset_s.store(offset_s, Ordering::SeqCst);
        Ok(self.offsets.write_all_at(&offset_s.to_ne_bytes(), 0)?)
    }

    pub fn set_error(&self, server: usize, seconds: i64) -> anyhow::Result<()> {
        Ok(self.offsets.write_all_at(&seconds.to_ne_bytes(), 8 * server as u64)?)
    }
}
