//! How long the nights took that this server has seen. No decision rests on that, and no peer has this clock, so it is
//! neither synced nor repaired. The manager's page takes the median of what the servers say.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;

use gridlock_platform::sync::Mutex;
use gridlock_protocol::{DecodeError, Night, RunId, decode, encode};

use crate::node::Node;

pub struct Nights {
    path: PathBuf,
    kept: Mutex<BTreeMap<RunId, u32>>,
}

impl Nights {
    pub fn open(path: PathBuf) -> Self {
        let kept = fs::read(&path).ok().and_then(|bytes| decode(&bytes).ok());
        Self { path, kept: Mutex::new(kept.unwrap_or_default()) }
    }

    pub fn seconds(&self) -> BTreeMap<RunId, u32> {
        self.kept.lock().clone()
    }

    /// Notes each run that is published from now on. A server that catches up cannot tell when the others were.
    pub async fn follow(&self, node: &Node) {
        if let Ok(Err(error @ DecodeError::Version(_))) = fs::read(&self.path).map(|it| decode::<()>(&it)) {
            return tracing::error!(%error, path = %self.path.display(), "no nights are recorded while this file is there");
        }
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
            let night = core.replica.state.read().nights().iter().rfind(|it| Some(it.run) == last).copied();
            night.into_iter().for_each(|night| self.note(night, core.platform.unix_ms()));
        }
    }

    fn note(&self, night: Night, now_ms: i64) {
        let seconds = ((now_ms - night.cutoff.as_millisecond()) / 1000).clamp(0, u32::MAX.into()) as u32;
        let mut kept = self.kept.lock();
        kept.insert(night.run, seconds);
        if kept.len() > Night::KEPT {
            kept.pop_first();
        }
        let draft = self.path.with_extension("new");
        if let Err(error) = fs::write(&draft, encode(&*kept)).and_then(|()| fs::rename(&draft, &self.path)) {
            tracing::warn!(%error, "cannot store the record of nights");
        }
    }
}
