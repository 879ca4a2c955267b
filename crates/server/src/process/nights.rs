//! This server's own record of the nights that it has seen. No decision rests on it, so it is neither
//! synced nor repaired, and the manager's page takes the median of what the servers say.

use std::fs;
use std::path::PathBuf;

use gridlock_protocol::{Night, decode, encode};
use parking_lot::Mutex;

use crate::node::Node;

pub struct Nights {
    path: PathBuf,
    kept: Mutex<Vec<Night>>,
}

impl Nights {
    pub fn open(path: PathBuf) -> Self {
        let kept = fs::read(&path).ok().and_then(|bytes| decode(&bytes).ok());
        Self { path, kept: Mutex::new(kept.unwrap_or_default()) }
    }

    pub fn list(&self) -> Vec<Night> {
        self.kept.lock().clone()
    }

    /// Notes each run that is published from now on. A server that catches up cannot tell when the others were.
    pub async fn follow(&self, node: &Node) {
        let core = &node.core;
        core.log.readmitted().await;
        let mut last = core.replica.state.read().published();
        loop {
            last = core
                .replica
                .runs
                .until(|runs| runs.published().keys().next_back().copied().filter(|&run| Some(run) > last))
                .await
                .into();
            let night = last.and_then(|run| core.replica.state.read().night(run, core.platform.unix_ms()));
            night.into_iter().for_each(|night| self.note(night));
        }
    }

    fn note(&self, night: Night) {
        let mut kept = self.kept.lock();
        kept.push(night);
        let excess = kept.len().saturating_sub(Night::KEPT);
        kept.drain(..excess);
        let draft = self.path.with_extension("new");
        if let Err(error) = fs::write(&draft, encode(&*kept)).and_then(|()| fs::rename(&draft, &self.path)) {
            tracing::warn!(%error, "cannot store the record of nights");
        }
    }
}
