//! Which peers compute the same [circuit](CIRCUIT) as this server.
//!
//! Servers with different circuits share the log, the books and the results, and cannot sit in one committee. No result
//! rests on what is learnt here. It only lets a run pause with a reason, where it would try committee after committee.
//! Those of f74d5809 share the log only until five of a later release form a committee: see `docs/upgrade.md`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use gridlock_consensus::peers::{Peers, Query};
use gridlock_platform::{Platform, sync::Mutex};
use gridlock_protocol::{CIRCUIT, QUORUM, ServerId, encode};
use gridlock_rules::run::Servers;

const PEER_TIMEOUT: Duration = Duration::from_secs(5);
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(2);

/// What the peers have last said.
pub struct Circuits {
    peers: Arc<Peers>,
    platform: Platform,
    is_ours: Mutex<BTreeMap<ServerId, bool>>,
}

/// Too few servers have this one's circuit for a committee.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "servers {0} run a release with another circuit, so runs wait until five have the same: upgrade all seven. Books \
     are still saved"
)]
pub struct MixedReleases(Servers);

impl Circuits {
    pub(crate) fn new(peers: Arc<Peers>, platform: Platform) -> Self {
        Self { peers, platform, is_ours: Mutex::default() }
    }

    /// Answers [`Query::Circuit`]. A release that does not know that query answers with no bytes.
    pub(crate) fn answer() -> Vec<u8> {
        encode(&CIRCUIT)
    }

    /// Asks each peer again and again, since any may be upgraded.
    pub(crate) async fn keep_up(self: Arc<Self>) {
        let follow = async |peer| {
            loop {
                if let Some(answer) = self.peers.ask_for_bytes(peer, &Query::Circuit, PEER_TIMEOUT).await {
                    self.is_ours.lock().insert(peer, answer == Self::answer());
                }
                self.platform.sleep(ASK_AGAIN_AFTER).await;
            }
        };
        join_all(self.peers.all().map(follow)).await;
    }

    /// Fails if it is the other releases that leave this server without a committee.
    pub(crate) fn check(&self) -> Result<(), MixedReleases> {
        check(&self.peers.reachable(), &self.is_ours.lock())
    }
}

/// Two liars cannot make this fail while the five others are up.
fn check(reachable: &[ServerId], is_ours: &BTreeMap<ServerId, bool>) -> Result<(), MixedReleases> {
    let others: Servers =
        reachable.iter().copied().filter(|peer| is_ours.get(peer) == Some(&false)).collect();
    let alike = 1 + reachable.len() - others.len();
    if alike >= QUORUM || others.is_empty() { Ok(()) } else { Err(MixedReleases(others)) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_server_pauses_only_if_other_releases_leave_it_short_of_five() {
        let peers = &ServerId::ALL[1..];
        let pauses = |reachable: usize, others: usize| {
            let is_ours = peers.iter().enumerate().map(|(place, &peer)| (peer, place >= others)).collect();
            check(&peers[..reachable], &is_ours).is_err()
        };
        assert_eq!([0, 1, 2, 3, 6].map(|others| pauses(6, others)), [false, false, false, true, true]);
        assert_eq!([0, 1, 2].map(|others| pauses(5, others)), [false, false, true]);
        assert!(!pauses(2, 0), "servers that are down are no matter of releases");
    }
}
