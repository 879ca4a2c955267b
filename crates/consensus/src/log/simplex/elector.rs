//! Who leads a view: each server in turn, unless [`Leaders`](crate::log::leaders::Leaders) says to skip it.
//!
//! **This departs from the library's contract**, which asks that all honest servers elect the same leader.
//! The library has no call that skips a view. But it votes to skip one for which it is asked to propose
//! and has no proposal, so we name ourselves as the leader and make none. No other server hears of that,
//! and the safety of Simplex does not depend on who is taken for the leader. `docs/resources/log.md` has
//! the argument, which must be checked again for every new version of the library.

use std::sync::Arc;

use commonware_consensus::simplex::elector::{Config, Dynamic, Elector, Input, Terms};
use commonware_consensus::simplex::scheme::ed25519::Scheme;
use commonware_consensus::types::{Participant, Round};
use commonware_cryptography::ed25519::PublicKey;
use commonware_utils::ordered::Set;
use gridlock_protocol::{SERVERS, ServerId};

use super::{Voter, view_of};

#[derive(Clone)]
pub(super) struct InTurn(pub Arc<Voter>);

impl Config<Scheme> for InTurn {
    type Elector = Self;

    fn build(self, _: &Set<PublicKey>) -> Self {
        self
    }
}

impl Elector<Scheme> for InTurn {
    /// So that we are asked as each view begins, and no sooner.
    type Mode = Dynamic;

    fn terms(&self) -> Terms {
        Terms::rotating()
    }

    fn elect(&self, round: Round, _: Input<'_, Scheme, Self>) -> Participant {
        let (voter, view) = (&self.0, view_of(&round));
        voter.leaders.lock().release_if_needed(leader_of(view), &voter.env.peers.reachable());
        voter.leaders.lock().begin(view, leader_of(view), voter.env.platform.now());
        voter.excuse_idle_wait();
        let named = if voter.leaders.lock().skips(view) { voter.env.me } else { leader_of(view) };
        // The library numbers the servers in the order of their keys.
        let key = &voter.progress.keys.servers[named.index()];
        Participant::new(voter.progress.keys.servers.iter().filter(|other| *other < key).count() as u32)
    }
}

/// Whose turn `view` is.
pub fn leader_of(view: u64) -> ServerId {
    ServerId::ALL[(view % SERVERS as u64) as usize]
}
