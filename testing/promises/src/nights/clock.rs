//! The wall clocks of all processes, which `clock.c` shifts by offsets in a shared file.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicI64, Ordering};

use anyhow::ensure;
use gridlock_protocol::ServerId;
use jiff::{SignedDuration, Timestamp};

/// The true time of a history, and each server's error.
pub(super) struct Clock {
    /// `gridlock`, reading this clock.
    pub program: PathBuf,
    offsets: File,
    offset_s: AtomicI64,
}

impl Clock {
    /// All clocks start at this machine's time. The files that it takes go into `dir`.
    pub fn new(binary: &Path, dir: &Path) -> anyhow::Result<Self> {
        let path = dir.join("clock.offsets");
        let offsets = File::create(&path)?;
        offsets.write_all_at(&[0; 64], 0)?;
        let variables = format!(r#"CLOCK_FILE={path:?} CLOCK_SERVER=$([ "$2" = run ] && echo "${{4##*-}}")"#);
        let program = gridlock_cluster::preloaded(binary, dir, include_str!("clock.c"), &variables)?;
        Ok(Self { program, offsets, offset_s: AtomicI64::new(0) })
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

    pub fn set_error(&self, server: ServerId, seconds: i64) -> anyhow::Result<()> {
        Ok(self.offsets.write_all_at(&seconds.to_ne_bytes(), 8 * u64::from(server.get()))?)
    }
}
