//! Who leads a view: each server in turn, whatever it has done.
//!
//! Liars can make an honest leader look slow, so any rule that takes a slow leader's turns away lets them take the
//! log over (`journal/bugs/two-liars-take-over-the-log.md`).

use std::sync::Arc;

use commonware_consensus::simplex::elector::{Config, Dynamic, Elector, Input, Terms};
use commonware_consensus::simplex::scheme::ed25519::Scheme;
use commonware_consensus::types::{Participant, Round};
use commonware_cryptography::ed25519::PublicKey;
use commonware_utils::ordered::Set;

use super::keys::view_of;
use super::voter::Voter;
use crate::log::epoch::leader_of;

#[derive(Clone)]
pub(super) struct InTurn(pub Arc<Voter>);

impl Config<Scheme> for InTurn {
    type Elector = Self;

    fn build(self, _: &Set<PublicKey>) -> Self {
        self
    }
}

impl Elector<Scheme> for InTurn {
    /// So that the library asks for no proposal before its view has begun.
    type Mode = Dynamic;

    fn terms(&self) -> Terms {
        Terms::rotating()
    }

    fn elect(&self, round: Round, _: Input<'_, Scheme, Self>) -> Participant {
        let servers = &self.0.progress.keys.servers;
        // The library numbers the servers in the order of their keys.
        let key = &servers[leader_of(view_of(&round)).index()];
        Participant::new(servers.iter().filter(|other| *other < key).count() as u32)
    }
}
