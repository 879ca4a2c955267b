//! Which five servers compute next.
//!
//! One of the 21 committees is all honest. None is tried again after it has failed, and none that has
//! lagged before those that have not, so no two servers can put that one off more than 20 times. The
//! [`Evidence`] only orders the list, and makes it far fewer in all but the worst case.

use std::collections::BTreeMap;

use gridlock_protocol::RunId;
use serde::{Deserialize, Serialize};

use super::{
    AbortedAttempt, MAX_DOUBLINGS, RunFault, Servers,
    evidence::{Doubt, Evidence},
    slowdown::Slowdown,
    suspicions::Suspicions,
};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Committees {
    /// Those that have not failed since the list was last filled.
    untried: Vec<Servers>,
    /// Those that were replaced because they lagged, and their slowdown then.
    slow_committees: BTreeMap<Servers, Slowdown>,
    /// How often each has run out of time.
    doublings: BTreeMap<Servers, u32>,
    /// The one for which the last was replaced, until the selection ends.
    successor: Option<Servers>,
    /// How many runs each has finished.
    turns: BTreeMap<Servers, u32>,
    pub evidence: Evidence,
}

impl Committees {
    /// All 21, with what earlier runs have shown of them.
    pub fn new(run: RunId, suspicions: Suspicions, turns: BTreeMap<Servers, u32>) -> Self {
        Self {
            untried: Servers::committees().collect(),
            slow_committees: BTreeMap::new(),
            doublings: BTreeMap::new(),
            successor: None,
            turns,
            evidence: Evidence::new(run, suspicions),
        }
    }

    /// The most promising untried committee that consists of `available` servers.
    pub fn best_among(&self, available: Servers) -> Option<Servers> {
        let candidates = self.untried.iter().copied().filter(|committee| committee.is_within(available));
        candidates.min_by_key(|&committee| self.rank(committee))
    }

    /// Whether it is known to hold a faulty server.
    pub fn is_suspect(&self, committee: Servers) -> bool {
        self.evidence.suspicions.against(committee) > 0
    }

    /// Whether none, of any servers, is more promising.
    fn is_unbeatable(&self, committee: Servers) -> bool {
        self.untried.iter().all(|&other| self.rank(committee) <= self.rank(other))
    }

    /// Ends a selection, if `is_overdue` or if waiting for more servers could teach nothing.
    pub fn select(&mut self, ready: Servers, is_overdue: bool) -> Option<Servers> {
        if let Some(successor) = self.successor.take_if(|successor| successor.is_within(ready)) {
            return Some(successor);
        }
        if !is_overdue && (self.successor.is_some() || !self.evidence.awaited().is_within(ready)) {
            return None;
        }
        self.best_among(ready)?;
        self.evidence.settle(ready);
        // Or else a stand-by could offer itself for ever, and never come.
        if let Some(absent) = self.successor.take() {
            let slowdown = self.slow_committees.entry(absent).or_insert(Slowdown::NONE);
            *slowdown = slowdown.doubled();
        }
        self.best_among(ready).filter(|&committee| is_overdue || self.is_unbeatable(committee))
    }

    pub fn abort(&mut self, abort: &AbortedAttempt) {
        self.untried.retain(|&other| other != abort.committee);
        self.evidence.note(abort);
        if let RunFault::Unreachable | RunFault::Silent | RunFault::Overdue | RunFault::DidNotAttest =
            abort.complaint.fault
        {
            self.doublings.insert(abort.committee, MAX_DOUBLINGS.min(self.doublings(abort.committee) + 1));
        }
    }

    /// The best committee to replace `current`, if it is likely to be faster. `lagging_at` is the slowdown
    /// of one that lags. Otherwise it merely has a member that pauses.
    pub fn best_successor(
        &self,
        current: Servers,
        lagging_at: Option<Slowdown>,
        available: Servers,
    ) -> Option<Servers> {
        let others = self.untried.iter().copied().filter(|&it| it != current && it.is_within(available));
        let best_successor = others.min_by_key(|&committee| self.rank(committee))?;
        let ((ours, our_doubt, _), (theirs, their_doubt, _)) =
            (self.rank(current), self.rank(best_successor));
        let is_promising = match lagging_at {
            Some(slowdown) => theirs.is_none_or(|theirs| theirs.clearly_beats(slowdown)),
            // With more pausers than stand-bys, the factor makes each stay twice as long as the last.
            None => {
                (theirs, their_doubt) < (ours, our_doubt)
                    && 2 * their_doubt.hints_unexplained < our_doubt.hints_unexplained
            }
        };
        is_promising.then_some(best_successor)
    }

    pub fn hand_over(&mut self, current: Servers, lagging_at: Option<Slowdown>, successor: Servers) {
        self.slow_committees.extend(lagging_at.map(|slowdown| (current, slowdown)));
        self.successor = Some(successor);
    }

    /// A committee's timeouts are its own. So what a liar gains while only five servers are up, it
    /// cannot take along into another committee.
    pub fn doublings(&self, committee: Servers) -> u32 {
        self.doublings.get(&committee).copied().unwrap_or(0)
    }

    /// Takes back one doubling, from a committee that has shown that it does not need it.
    pub fn halve_timeout(&mut self, committee: Servers) {
        self.doublings.entry(committee).and_modify(|count| *count = count.saturating_sub(1));
    }

    pub fn refill(&mut self) {
        self.untried = Servers::committees().collect();
    }

    pub fn untried(&self) -> usize {
        self.untried.len()
    }

    /// That a committee lagged is a fact about those five, and comes first: liars can arrange the
    /// evidence so that it favours a committee in which they send slowly.
    /// Equals take turns, so that in time the honest five get to set the pace.
    fn rank(&self, committee: Servers) -> (Option<Slowdown>, Doubt, u32) {
        let turns = self.turns.get(&committee).copied().unwrap_or(0);
        (self.slow_committees.get(&committee).copied(), self.evidence.doubt(committee), turns)
    }
}
