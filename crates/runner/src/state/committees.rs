//! Which five servers compute next.
//!
//! Nobody is ever proved guilty, because a liar can frame an honest server. Suspicion only orders
//! the list of untried committees, and one of the 21 is all honest.

use gridlock_sharing::ServerId;
use serde::{Deserialize, Serialize};

use super::servers::Servers;

/// Sitting in a committee that failed outweighs being accused, which costs a liar nothing. So the
/// first pairs left out are disjoint, and one liar is found by the fourth committee at the latest.
const SAT_IN_A_FAILURE: u32 = 4;
const ACCUSED: u32 = 1;
/// Three members agreed on this, so at least one honest server saw it.
const STRAGGLED: u32 = 8;

/// The committees that have not failed since the list was last filled.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Committees {
    untried: Vec<Servers>,
    suspicion: [u32; ServerId::COUNT],
}

impl Committees {
    /// All 21, equally good. So a run begins with the first five servers to get ready.
    pub fn new() -> Self {
        Self { untried: Servers::committees().collect(), suspicion: [0; ServerId::COUNT] }
    }

    /// The least suspect untried committee that consists of `available` servers.
    pub fn best_among(&self, available: Servers) -> Option<Servers> {
        self.candidates(available).min_by_key(|&committee| self.suspicion_of(committee))
    }

    /// Like [`Self::best_among`], but only if waiting for more servers could not improve on it.
    pub fn unbeatable_among(&self, available: Servers) -> Option<Servers> {
        let least = self.suspicion_of(self.best_among(Servers::ALL)?);
        self.best_among(available).filter(|&committee| self.suspicion_of(committee) == least)
    }

    pub fn strike(&mut self, committee: Servers, accused: Option<ServerId>) {
        self.untried.retain(|&other| other != committee);
        self.suspect(committee, SAT_IN_A_FAILURE);
        self.suspect(accused.into_iter().collect(), ACCUSED);
    }

    pub fn demote(&mut self, stragglers: Servers) {
        self.suspect(stragglers, STRAGGLED);
    }

    pub fn refill(&mut self) {
        self.untried = Servers::committees().collect();
    }

    pub fn untried(&self) -> usize {
        self.untried.len()
    }

    fn candidates(&self, available: Servers) -> impl Iterator<Item = Servers> {
        self.untried.iter().copied().filter(move |committee| committee.is_within(available))
    }

    fn suspect(&mut self, servers: Servers, weight: u32) {
        for server in servers.iter() {
            let suspicion = &mut self.suspicion[server.index()];
            *suspicion = suspicion.saturating_add(weight);
        }
    }

    fn suspicion_of(&self, committee: Servers) -> u64 {
        committee.iter().map(|server| u64::from(self.suspicion[server.index()])).sum()
    }
}
