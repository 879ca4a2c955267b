//! What the tests need to start a runner that follows no log, and so only serves files and probes.

use std::{io, path::Path, sync::Arc};

use gridlock_book::FirmTag;
use gridlock_protocol::{BookId, Charter, RunId, ServerId};
use gridlock_rules::run::{Roster, RunEntry, RunState};

use crate::{
    Config,
    host::{HeldBook, Host},
    testing,
};

/// A server whose log has not caught up.
pub(crate) struct NoLog;

impl Host for NoLog {
    fn state(&self) -> Option<Arc<RunState>> {
        None
    }
    fn submit(&self, _: RunEntry) {}
    fn roster(&self, _: RunId) -> io::Result<Roster> {
        Err(io::ErrorKind::NotFound.into())
    }
    fn book(&self, _: FirmTag, _: BookId) -> io::Result<HeldBook> {
        Err(io::ErrorKind::NotFound.into())
    }
}

/// That of a server of [`testing::charter`] without workers.
pub(crate) fn config<L>(charter: Arc<Charter>, me: ServerId, listener: L, dir: &Path) -> Config<L> {
    Config {
        charter,
        key: testing::key(me),
        listener,
        dir: dir.into(),
        interval: None,
        workers: Vec::new(),
        private_networks: Default::default(),
    }
}
