//! Which peers compute the same [circuit](CIRCUIT) as this server.
//!
//! Servers with different circuits share the log, the books and the results, and cannot sit in one committee. No result
//! rests on what is learnt here. It lets a run pause with a reason, where it would try committee after committee.
//! The answers also make up the proof that [all have left f74d5809](Upgraded).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all};
use gridlock_consensus::peers::Query;
use gridlock_platform::sync::Mutex;
use gridlock_protocol::{CIRCUIT, Endorsed, Health, QUORUM, SERVERS, ServerId, Signature, decode, encode};
use gridlock_rules::run::Servers;
use gridlock_rules::state::{Command, Upgraded};

use crate::node::Core;

const PEER_TIMEOUT: Duration = Duration::from_secs(5);
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(2);

/// A server's circuit, and its signature on [`Upgraded`].
type Answer = (u32, Signature);

/// What the peers have last said.
pub struct Circuits {
    core: Arc<Core>,
    /// A release that does not know the query answers with no bytes.
    answers: Mutex<BTreeMap<ServerId, Option<Answer>>>,
    /// Those whose signatures the log still needs.
    unproven: Mutex<Servers>,
}

/// Why runs wait for an upgrade.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum MixedReleases {
    /// Too few servers have this one's circuit for a committee.
    #[error(
        "servers {0} run a release with another circuit, so runs wait until five have the same: upgrade all seven. Books \
         are still saved"
    )]
    Circuits(Servers),
    /// These may be unable to read this release's votes.
    #[error(
        "runs wait until all seven have left release f74d5809, and servers {0} have not said so: upgrade and start them, \
         or amend the charter to version 2. Books are still saved"
    )]
    Votes(Servers),
}

impl Circuits {
    pub(crate) fn new(core: Arc<Core>) -> Self {
        Self { core, answers: Mutex::default(), unproven: Mutex::default() }
    }

    /// Answers [`Query::Circuit`].
    pub(crate) fn answer(&self) -> Vec<u8> {
        encode(&(CIRCUIT, self.core.key.sign(self.core.charter.id(), &self.upgraded())))
    }

    fn upgraded(&self) -> Upgraded {
        Upgraded { open_run: self.core.replica.state.read().open_run() }
    }

    /// Asks each peer again and again, since any may be upgraded.
    pub(crate) async fn keep_up(self: Arc<Self>) {
        let Core { peers, platform, .. } = &*self.core;
        let follow = async |peer| {
            loop {
                if let Some(answer) = peers.ask_for_bytes(peer, &Query::Circuit, PEER_TIMEOUT).await {
                    self.answers.lock().insert(peer, decode(&answer).ok());
                }
                platform.sleep(ASK_AGAIN_AFTER).await;
            }
        };
        join(join_all(peers.all().map(follow)), self.log_the_upgrade()).await;
    }

    async fn log_the_upgrade(&self) {
        self.core.log.readmitted().await;
        while let Some(proof) = self.awaited_proof() {
            *self.unproven.lock() =
                Servers::from_iter(proof.signatures.iter().map(|&(signer, _)| signer)).others();
            if proof.signatures.len() == SERVERS
                && let Some(ticket) = self.core.submit(&Command::Upgraded(proof))
            {
                self.core.log.applied(ticket).await;
            }
            self.core.log.next_block().await;
        }
        *self.unproven.lock() = Servers::default();
    }

    /// The true signatures so far, unless the log needs none.
    fn awaited_proof(&self) -> Option<Endorsed<Upgraded>> {
        let Core { charter, key, me, replica, .. } = &*self.core;
        replica.state.read().runs().awaits_upgrade(&self.core.enacted()).then_some(())?;
        let message = self.upgraded();
        let mut signatures = vec![(*me, key.sign(charter.id(), &message))];
        for (&peer, answer) in &*self.answers.lock() {
            let is_true =
                |signature: &_| charter.operator(peer).key.verify(charter.id(), &message, signature).is_ok();
            signatures.extend(answer.map(|(_, signature)| signature).filter(is_true).map(|it| (peer, it)));
        }
        Some(Endorsed { message, signatures })
    }

    /// Fails if it is the other releases that leave this server without a committee.
    pub(crate) fn check(&self) -> Result<(), MixedReleases> {
        match *self.unproven.lock() {
            unproven if !unproven.is_empty() => Err(MixedReleases::Votes(unproven)),
            _ => check(&self.core.peers.reachable(), &self.answers.lock()),
        }
    }
}

/// During an upgrade the next operator waits for this pause as for `serving`, so it stands for nothing less.
pub(crate) fn qualify(health: Health, releases: Result<(), MixedReleases>) -> Health {
    match (health, releases) {
        (Health::Serving, Err(mixed)) => Health::Paused(mixed.to_string()),
        (health, _) => health,
    }
}

/// Two liars cannot make this fail while the five others are up.
fn check(reachable: &[ServerId], answers: &BTreeMap<ServerId, Option<Answer>>) -> Result<(), MixedReleases> {
    let is_another = |answer: &Option<Answer>| answer.is_none_or(|(circuit, _)| circuit != CIRCUIT);
    let others: Servers =
        reachable.iter().copied().filter(|peer| answers.get(peer).is_some_and(is_another)).collect();
    let alike = 1 + reachable.len() - others.len();
    if alike >= QUORUM || others.is_empty() { Ok(()) } else { Err(MixedReleases::Circuits(others)) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pause_for_other_releases_hides_no_server_that_is_catching_up_or_copying() {
        let beside_others = |health| qualify(health, Err(MixedReleases::Circuits(Servers::ALL)));
        assert_eq!(beside_others(Health::CatchingUp), Health::CatchingUp);
        assert_eq!(beside_others(Health::Copying), Health::Copying);
        assert!(matches!(beside_others(Health::Serving), Health::Paused(_)));
    }

    #[test]
    fn a_server_pauses_only_if_other_releases_leave_it_short_of_five() {
        let peers = &ServerId::ALL[1..];
        let pauses = |reachable: usize, others: usize| {
            let answer = |place| Some((CIRCUIT + u32::from(place < others), Signature([0; 64])));
            let answers = peers.iter().enumerate().map(|(place, &peer)| (peer, answer(place))).collect();
            check(&peers[..reachable], &answers).is_err()
        };
        assert_eq!([0, 1, 2, 3, 6].map(|others| pauses(6, others)), [false, false, false, true, true]);
        assert_eq!([0, 1, 2].map(|others| pauses(5, others)), [false, false, true]);
        assert!(!pauses(2, 0), "servers that are down are no matter of releases");
    }
}
