//! Which five servers compute next.
//!
//! One of the 21 committees is all honest. None is tried again after it has failed, and none that has
//! lagged before those that have not, so no two servers can put that one off more than 20 times. The
//! [`Evidence`] only orders the list, and makes it far fewer in all but the worst case.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{
    Fault, MAX_DOUBLINGS, Servers, Strike,
    evidence::{Doubt, Evidence},
    pace::Pace,
};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Committees {
    /// Those that have not failed since the list was last filled.
    untried: Vec<Servers>,
    /// Those that were relieved because they lagged, and their pace then.
    laggards: BTreeMap<Servers, Pace>,
    /// How often each has run out of time.
    doublings: BTreeMap<Servers, u32>,
    /// The one for which the last was relieved, until the roll call ends.
    successor: Option<Servers>,
    pub evidence: Evidence,
}

impl Committees {
    /// All 21, equally good.
    pub fn new() -> Self {
        let (laggards, doublings, successor, evidence) = Default::default();
        Self { untried: Servers::committees().collect(), laggards, doublings, successor, evidence }
    }

    /// The most promising untried committee that consists of `available` servers.
    pub fn best_among(&self, available: Servers) -> Option<Servers> {
        let candidates = self.untried.iter().copied().filter(|committee| committee.is_within(available));
        candidates.min_by_key(|&committee| self.rank(committee))
    }

    /// Whether none, of any servers, is more promising.
    fn is_unbeatable(&self, committee: Servers) -> bool {
        self.untried.iter().all(|&other| self.rank(committee) <= self.rank(other))
    }

    /// Ends a roll call, if `is_overdue` or if waiting for more servers could teach nothing.
    pub fn seat(&mut self, ready: Servers, is_overdue: bool) -> Option<Servers> {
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
            let pace = self.laggards.entry(absent).or_insert(Pace::PAR);
            *pace = pace.doubled();
        }
        self.best_among(ready).filter(|&committee| is_overdue || self.is_unbeatable(committee))
    }

    pub fn strike(&mut self, strike: &Strike) {
        self.untried.retain(|&other| other != strike.committee);
        self.evidence.note(strike);
        if let Fault::Unreachable | Fault::Silent | Fault::Crawling | Fault::DidNotVouch =
            strike.complaint.fault
        {
            self.doublings.insert(strike.committee, MAX_DOUBLINGS.min(self.doublings(strike.committee) + 1));
        }
    }

    /// The best committee to relieve `sitting`, if it is likely to be faster. `lagging_at` is the pace
    /// of one that lags. Otherwise it merely has a straggler.
    pub fn relief(&self, sitting: Servers, lagging_at: Option<Pace>, available: Servers) -> Option<Servers> {
        let others = self.untried.iter().copied().filter(|&it| it != sitting && it.is_within(available));
        let relief = others.min_by_key(|&committee| self.rank(committee))?;
        let ((ours, our_doubt), (theirs, their_doubt)) = (self.rank(sitting), self.rank(relief));
        let is_promising = match lagging_at {
            Some(pace) => theirs.is_none_or(|theirs| theirs.clearly_beats(pace)),
            // With more stragglers than stand-bys, the factor makes each stay twice as long as the last.
            None => {
                (theirs, their_doubt) < (ours, our_doubt)
                    && 2 * their_doubt.hints_unexplained < our_doubt.hints_unexplained
            }
        };
        is_promising.then_some(relief)
    }

    pub fn relieve(&mut self, sitting: Servers, lagging_at: Option<Pace>, successor: Servers) {
        self.laggards.extend(lagging_at.map(|pace| (sitting, pace)));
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
    /// evidence so that it favours a committee in which they drip.
    fn rank(&self, committee: Servers) -> (Option<Pace>, Doubt) {
        (self.laggards.get(&committee).copied(), self.evidence.doubt(committee))
    }
}
