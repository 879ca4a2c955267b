//! How long the nights took that this server has seen. No decision rests on that, so it is not synced. For a night that it has not
//! seen, it takes the median of its peers. The manager's page takes the median of what the servers say.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use gridlock_consensus::peers::Query;
use gridlock_platform::sync::Mutex;
use gridlock_protocol::{DecodeError, Night, RunId, WITNESSES, decode, encode};

use crate::node::Node;

const PEER_TIMEOUT: Duration = Duration::from_secs(5);
/// Honest servers' figures differ by their clocks, and by when they saw the publication.
const CLOSE_SECONDS: u32 = 30;

pub struct Nights {
    path: PathBuf,
    kept: Arc<Mutex<BTreeMap<RunId, u32>>>,
}

impl Nights {
    pub fn open(path: PathBuf, node: &Node) -> Self {
        let kept = fs::read(&path).ok().and_then(|bytes| decode(&bytes).ok());
        *node.seconds_of_nights.lock() = kept.unwrap_or_default();
        Self { path, kept: node.seconds_of_nights.clone() }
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
        futures::join!(self.time_nights(node), async {
            loop {
                self.fill_gaps(node).await;
                core.after_the_next_run().await;
            }
        });
    }

    async fn fill_gaps(&self, Node { core, .. }: &Node) {
        let mut gaps = Vec::from_iter(core.replica.state.read().nights().iter().map(|night| night.run));
        gaps.retain(|run| !self.kept.lock().contains_key(run));
        if gaps.is_empty() {
            return;
        }
        let answers =
            join_all(core.peers.all().map(|peer| core.peers.ask(peer, &Query::Nights, PEER_TIMEOUT)));
        let answers = Vec::from_iter(answers.await.into_iter().flatten());
        self.add(gaps.into_iter().filter_map(|run| Some((run, median_of_peers(&answers, run)?))));
    }

    async fn time_nights(&self, Node { core, .. }: &Node) {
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
        self.add([(night.run, seconds)]);
    }

    fn add(&self, nights: impl IntoIterator<Item = (RunId, u32)>) {
        let mut kept = self.kept.lock();
        for (run, seconds) in nights {
            kept.entry(run).or_insert(seconds);
        }
        while kept.len() > Night::KEPT {
            kept.pop_first();
        }
        let draft = self.path.with_extension("new");
        if let Err(error) = fs::write(&draft, encode(&*kept)).and_then(|()| fs::rename(&draft, &self.path)) {
            tracing::warn!(%error, "cannot store the record of nights");
        }
    }
}

fn median_of_peers(answers: &[BTreeMap<RunId, u32>], run: RunId) -> Option<u32> {
    agreed_seconds(answers.iter().filter_map(|nights| nights.get(&run).copied()))
}

/// The median of the servers' figures for a night, unless two liars can have chosen it. That of five lies between two
/// honest figures. Of fewer, the third lowest and the third highest have an honest one between them, so they must be close.
pub fn agreed_seconds(figures: impl Iterator<Item = u32>) -> Option<u32> {
    let mut figures = Vec::from_iter(figures);
    figures.sort_unstable();
    let third_lowest = *figures.get(WITNESSES - 1)?;
    let third_highest = figures[figures.len() - WITNESSES];
    (third_lowest.saturating_sub(third_highest) <= CLOSE_SECONDS).then(|| figures[figures.len() / 2])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_liars_cannot_have_their_figure_copied_while_honest_peers_are_away() {
        let median = |figures: &[u32]| {
            let answer = |&seconds| BTreeMap::from_iter((seconds > 0).then_some((RunId::FIRST, seconds)));
            median_of_peers(&Vec::from_iter(figures.iter().map(answer)), RunId::FIRST)
        };
        assert_eq!(median(&[999, 999, 60, 61]), None);
        assert_eq!(median(&[999, 999, 60, 61, 62]), Some(62));
        assert_eq!(median(&[0, 0, 0, 60, 61, 62]), Some(61));
        assert_eq!(median(&[0, 0, 0, 60, 999, 999]), None);
    }
}
