//! Counts that f74d5809 stored for its timeouts. They also bore on which committee it selected.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::run::{Servers, Timing};

const MAX_DOUBLINGS: u32 = 7;
const ALLOWANCE: u32 = 63;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Doublings {
    counts: BTreeMap<(Servers, Servers), u32>,
    timed_out: BTreeMap<Servers, Servers>,
    seen: Servers,
    spent: u32,
    had_their_turn: BTreeSet<Servers>,
    is_a_turn_owed: bool,
}

impl Doublings {
    pub fn earned(&self, committee: Servers, stand_bys: Servers) -> u32 {
        self.counts.get(&(committee, stand_bys)).copied().unwrap_or(0)
    }

    fn has_its_turn(&self, committee: Servers) -> bool {
        let fits = self.spent == 0 || self.cost(committee) <= ALLOWANCE.saturating_sub(self.spent);
        fits && !self.had_their_turn.contains(&committee)
    }

    fn cost(&self, committee: Servers) -> u32 {
        (1 << self.earned(committee, Servers::default())) - 1
    }

    pub fn note_abort(&mut self, committee: Servers, stand_bys: Servers, ran_out_of_time: bool) {
        self.seen = self.seen.and(committee).and(stand_bys);
        if !self.has_its_turn(committee) {
            self.is_a_turn_owed |= !self.had_their_turn.contains(&committee);
            return;
        }
        self.spent += self.cost(committee);
        self.had_their_turn.insert(committee);
        if ran_out_of_time {
            self.raise(committee, stand_bys, MAX_DOUBLINGS.min(self.earned(committee, stand_bys) + 1));
            self.timed_out.insert(committee, stand_bys);
        }
    }

    pub fn end_round(&mut self) {
        self.spent = 0;
        if !std::mem::take(&mut self.is_a_turn_owed) {
            self.had_their_turn.clear();
        }
        let seen = std::mem::take(&mut self.seen);
        for (committee, stand_bys) in std::mem::take(&mut self.timed_out) {
            let company = seen.among(committee.others());
            self.raise(
                committee,
                company,
                self.earned(committee, stand_bys).min(self.earned(committee, company) + 1),
            );
        }
    }

    fn raise(&mut self, committee: Servers, stand_bys: Servers, at_least: u32) {
        let fewer = stand_bys.iter().map(|one| stand_bys.without(one));
        for company in fewer.chain([stand_bys, Servers::default()]) {
            if self.earned(committee, company) < at_least {
                self.counts.insert((committee, company), at_least);
            }
        }
    }

    pub fn wear_off(&mut self, committee: Servers, stand_bys: Servers, timing: Timing) {
        self.seen = self.seen.and(committee).and(stand_bys);
        let is_late =
            |doublings: u32| u64::from(timing.took_ms) > u64::from(timing.scheduled_ms) << doublings;
        let needed = (0..self.earned(committee, stand_bys)).take_while(|&it| is_late(it)).count() as u32;
        self.counts.retain(|&(other, _), count| {
            *count -= u32::from(if other == committee { !is_late(0) } else { *count > needed });
            *count > 0
        });
    }
}
