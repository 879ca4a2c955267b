//! How often each committee's timeout has been doubled.
//!
//! One member's word doubles it, so a liar can have that done at will while no other committee can sit. A doubling
//! therefore holds only in the company in which it was given. When a further server stands by, the committee is back at the
//! time that it had with that server there.
//!
//! A *round* lasts until failed committees are put back on the list. Whoever shows up in it counts as company for all of it.
//! Or else liars could hide from the honest five alone, and have their own committees doubled in every round that this wastes.
//!
//! Liars can also gain a doubling in each round that an honest server spoils, and spend them all in the next. So a round has
//! only so much time for doubled timeouts. A committee that finds none left sits with the first timeout and earns nothing.
//! It has its *turn* in a later round, before any other has a second.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{MAX_DOUBLINGS, Servers, Timing};

/// How many first timeouts the doublings may add to a round. That lets every committee have two, or one have any number.
const ALLOWANCE: u32 = 63;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Doublings {
    /// By committee and stand-bys. None is zero, and a committee never has more with more stand-bys.
    counts: BTreeMap<(Servers, Servers), u32>,
    /// The committees that have run out of time in this round, and who stood by.
    timed_out: BTreeMap<Servers, Servers>,
    /// The members and stand-bys of this round.
    seen: Servers,
    /// How much of the [`ALLOWANCE`] the failed committees of this round had.
    spent: u32,
    /// The committees that have had their turn, and failed.
    had_their_turn: BTreeSet<Servers>,
    /// Whether another has failed in this round without having had its turn.
    is_a_turn_owed: bool,
}

impl Doublings {
    /// Those that it may use now.
    pub fn of(&self, committee: Servers, stand_bys: Servers) -> u32 {
        if self.has_its_turn(committee) { self.earned(committee, stand_bys) } else { 0 }
    }

    pub fn earned(&self, committee: Servers, stand_bys: Servers) -> u32 {
        self.counts.get(&(committee, stand_bys)).copied().unwrap_or(0)
    }

    fn has_its_turn(&self, committee: Servers) -> bool {
        let fits = self.spent == 0 || self.cost(committee) <= ALLOWANCE.saturating_sub(self.spent);
        fits && !self.had_their_turn.contains(&committee)
    }

    /// As if nobody stood by, since an accomplice could wait with that until the time is used up.
    fn cost(&self, committee: Servers) -> u32 {
        (1 << self.earned(committee, Servers::default())) - 1
    }

    /// For a committee that has failed.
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

    /// Lets this round's doublings hold for all who were seen in it, as far as they have not worn off.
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

    /// For a committee that has reached a checkpoint. It gives one doubling back if it was in time. So does every other that
    /// has more than this one needed, or else a liar would gain one each time that an honest server came back and cut its
    /// committee short. What this one has is no measure of that, since each member that goes silent adds to it.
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
