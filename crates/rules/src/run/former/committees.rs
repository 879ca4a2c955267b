//! Which committee f74d5809 selected.

use std::collections::BTreeMap;

use gridlock_protocol::RunId;
use gridlock_sharing::ServerId;
use serde::{Deserialize, Serialize};

use super::{doublings::Doublings, slowdown::Slowdown};
use crate::run::{
    AbortedAttempt, RunFault, Servers, Timing,
    evidence::{Doubt, Evidence},
    suspicions::Suspicions,
};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Committees {
    untried: Vec<Servers>,
    may_relist: bool,
    slow_committees: BTreeMap<Servers, Slowdown>,
    doublings: Doublings,
    successor: Option<Servers>,
    pub turns: BTreeMap<Servers, u32>,
    pub evidence: Evidence,
}

impl Committees {
    pub fn new(run: RunId, suspicions: Suspicions, turns: BTreeMap<Servers, u32>) -> Self {
        Self {
            untried: Servers::committees().collect(),
            may_relist: true,
            slow_committees: BTreeMap::new(),
            doublings: Doublings::default(),
            successor: None,
            turns,
            evidence: Evidence::new(run, suspicions),
        }
    }

    pub fn forget(&mut self, run: RunId, seat: ServerId) {
        self.evidence.suspicions.forget(seat);
        *self = Self::new(run, self.evidence.suspicions.clone(), self.turns.clone());
    }

    pub fn best_among(&self, available: Servers) -> Option<Servers> {
        let candidates = self.untried.iter().copied().filter(|committee| committee.is_within(available));
        candidates.min_by_key(|&committee| self.rank(committee))
    }

    fn holds_a_liar(&self, committee: Servers) -> bool {
        self.evidence.suspicions.holds_a_liar(committee)
    }

    fn is_unbeatable(&self, committee: Servers) -> bool {
        self.untried.iter().all(|&other| self.rank(committee) <= self.rank(other))
    }

    pub fn select(&mut self, ready: Servers, is_overdue: bool) -> Option<Servers> {
        if let Some(successor) = self.successor.take_if(|successor| successor.is_within(ready)) {
            return Some(successor);
        }
        if !is_overdue && (self.successor.is_some() || !self.evidence.awaited().is_within(ready)) {
            return None;
        }
        self.best_among(ready)?;
        self.evidence.settle(ready);
        if let Some(absent) = self.successor.take() {
            let slowdown = self.slow_committees.entry(absent).or_insert(Slowdown::NONE);
            *slowdown = slowdown.doubled();
        }
        self.best_among(ready).filter(|&committee| is_overdue || self.is_unbeatable(committee))
    }

    pub fn abort(&mut self, abort: &AbortedAttempt, stand_bys: Servers) {
        self.untried.retain(|&other| other != abort.committee);
        self.evidence.note(abort);
        self.may_relist |= self.holds_a_liar(abort.committee);
        let ran_out_of_time = matches!(
            abort.complaint.fault,
            RunFault::Unreachable | RunFault::Silent | RunFault::Overdue | RunFault::DidNotAttest
        );
        self.doublings.note_abort(abort.committee, stand_bys, ran_out_of_time);
        self.relist();
    }

    pub fn note_checkpoint(&mut self, committee: Servers, stand_bys: Servers, timing: Timing) {
        self.doublings.wear_off(committee, stand_bys, timing);
        self.may_relist |= self.doublings.earned(committee, stand_bys) == 0 || self.holds_a_liar(committee);
        self.relist();
    }

    fn relist(&mut self) {
        if self.may_relist && self.untried() > 0 && self.untried.iter().all(|&it| self.holds_a_liar(it)) {
            let clear: Vec<_> = Servers::committees().filter(|&it| !self.holds_a_liar(it)).collect();
            self.untried.extend(clear);
            self.may_relist = false;
            self.doublings.end_round();
        }
    }

    pub fn best_successor(
        &self,
        current: Servers,
        lagging_at: Option<Slowdown>,
        available: Servers,
    ) -> Option<Servers> {
        let others = self.untried.iter().copied().filter(|&it| it != current && it.is_within(available));
        let best_successor = others.min_by_key(|&committee| self.rank(committee))?;
        let (we_lie, ours, our_doubt, _) = self.rank(current);
        let (they_lie, theirs, their_doubt, _) = self.rank(best_successor);
        let is_promising = match lagging_at {
            _ if they_lie && !we_lie => false,
            Some(slowdown) => theirs.is_none_or(|theirs| theirs.clearly_beats(slowdown)),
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

    pub fn refill(&mut self) {
        self.untried = Servers::committees().collect();
        self.doublings.end_round();
    }

    pub fn untried(&self) -> usize {
        self.untried.len()
    }

    fn rank(&self, committee: Servers) -> (bool, Option<Slowdown>, Doubt, u32) {
        let turns = self.turns.get(&committee).copied().unwrap_or(0);
        let slowdown = self.slow_committees.get(&committee).copied();
        (self.holds_a_liar(committee), slowdown, self.evidence.doubt(committee), turns)
    }
}
