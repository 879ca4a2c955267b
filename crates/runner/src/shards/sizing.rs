//! How many shards a committee should have, given what each server can hold. It is pure, and so the same for the
//! forecast and for an attempt. `journal/shards/shards-that-fit.md` has the argument.

use std::collections::BTreeMap;

use gridlock_circuit::MOST_SHARDS;
use gridlock_protocol::{RunId, WITNESSES};
use gridlock_rules::run::{ActiveRun, MEMBERS, Servers};
use gridlock_sharing::ServerId;

use super::{capacity::Capacity, placement::shards_for};
use crate::measure::memory::{MemoryNeed, memory_bytes};

/// One server's view of one run.
pub(crate) struct Sizing {
    me: ServerId,
    own: Capacity,
    slots: u64,
    /// The servers that are up.
    up: Servers,
    /// By server.
    machines: [u8; ServerId::COUNT],
    most_shards: [u8; ServerId::COUNT],
    /// The most that some five hold who are up and have wasted nothing in this run.
    most_of_the_untried: u8,
}

impl Capacity {
    fn machines(self) -> u8 {
        self.workers.min(MOST_SHARDS as u8 - 1) + 1
    }

    /// One a machine is never refused: fewer would only need more memory.
    fn most_shards(self, slots: u64, run: Option<RunId>) -> u8 {
        let has_died = run.is_some() && self.died_crowded_in == run;
        let fits = |&shards: &u8| !has_died && !self.need(slots, shards).is_beyond_the_limit();
        (self.machines() + 1..=MOST_SHARDS as u8).take_while(fits).last().unwrap_or(self.machines())
    }

    fn need(self, slots: u64, shards: u8) -> MemoryNeed {
        let bytes = memory_bytes(slots, shards.into(), self.machines().into());
        MemoryNeed { bytes, limit_bytes: self.memory_limit_bytes }
    }
}

impl Sizing {
    /// For the `active` run, or else for one that has not begun. `heard` has the servers that are up, with this one.
    pub fn new(
        me: ServerId,
        heard: &BTreeMap<ServerId, Capacity>,
        slots: u64,
        active: Option<&ActiveRun>,
    ) -> Self {
        let capacities = ServerId::ALL.map(|server| heard.get(&server).copied().unwrap_or_default());
        let mut sizing = Self {
            me,
            own: capacities[me.index()],
            slots,
            up: heard.keys().copied().collect(),
            machines: capacities.map(Capacity::machines),
            most_shards: capacities.map(|it| it.most_shards(slots, active.map(|active| active.run))),
            most_of_the_untried: 1,
        };
        let is_untried = |&five: &Servers| active.is_none_or(|active| active.has_untried_among(five));
        let untried = sizing.up.committees_within().filter(is_untried);
        sizing.most_of_the_untried = untried.map(|five| sizing.held_by_all(five)).max().unwrap_or(1);
        sizing
    }

    /// The most machines that a member of `committee` should offer: as many shards as each member can hold. But a liar
    /// can say that it holds few, so that counts only once no untried five hold more.
    pub fn most_machines(&self, committee: Servers) -> u8 {
        self.held_by_all(committee).max(self.most_of_the_untried)
    }

    /// The most that this server needs, in any committee that it may sit in.
    pub fn need(&self) -> MemoryNeed {
        let needs = self.own_shards().map(|shards| self.own.need(self.slots, shards));
        needs.max_by_key(|need| need.bytes).unwrap_or(self.least_need())
    }

    /// What it needs with one shard on each of its machines. No peer's word changes that.
    pub fn least_need(&self) -> MemoryNeed {
        self.own.need(self.slots, self.own.machines())
    }

    /// Whether a committee would give this server more shards than it holds, since five others can do without it.
    pub fn had_better_stand_by(&self) -> bool {
        self.own_shards().any(|shards| shards > self.most_shards[self.me.index()])
    }

    /// The machines of the member that sets the pace. It is the third fewest, so that two liars cannot lower it.
    pub fn pace_machines(&self) -> u8 {
        let mut machines = Vec::from_iter(self.up.iter().map(|server| self.machines[server.index()]));
        machines.sort_unstable();
        let of_the_slowest =
            machines.len().checked_sub(MEMBERS).map(|spare| machines[spare.min(WITNESSES - 1)]);
        of_the_slowest.unwrap_or(self.own.machines())
    }

    fn held_by_all(&self, committee: Servers) -> u8 {
        committee.iter().map(|member| self.most_shards[member.index()]).min().unwrap_or(1)
    }

    /// The shards of each committee that this server may sit in.
    fn own_shards(&self) -> impl Iterator<Item = u8> {
        self.up.committees_within().filter(|five| five.contains(self.me)).map(|five| {
            let offer = |member: ServerId| self.machines[member.index()].min(self.most_machines(five));
            shards_for(five.iter().map(offer).collect()) as u8
        })
    }
}

#[cfg(test)]
mod tests {
    use gridlock_rules::run::{RunFault, RunStage, RunState, Vote};

    use super::*;
    use crate::testing;

    const SLOTS: u64 = 29_000_000;
    const LARGE: Capacity =
        Capacity { workers: 3, memory_limit_bytes: Some(16 << 30), died_crowded_in: None };
    /// It holds one shard.
    const SMALL: Capacity = Capacity { workers: 0, memory_limit_bytes: Some(14 << 30), ..LARGE };
    const ROOMY: Capacity = Capacity { memory_limit_bytes: Some(32 << 30), ..SMALL };

    /// The view of the first.
    fn sizing(capacities: &[Capacity], active: Option<&ActiveRun>) -> Sizing {
        let heard = ServerId::ALL.into_iter().zip(capacities.iter().copied()).collect();
        Sizing::new(ServerId::ALL[0], &heard, SLOTS, active)
    }

    fn first_five() -> Servers {
        ServerId::ALL[..MEMBERS].iter().copied().collect()
    }

    #[test]
    fn the_forecast_is_for_the_shards_that_the_committee_will_have() {
        let need = |capacities: &[Capacity]| sizing(capacities, None).need().bytes;
        let [alone, crowded, spread] = [(1, 1), (4, 1), (4, 4)].map(|it| memory_bytes(SLOTS, it.0, it.1));
        assert!(spread < alone && alone + (5 << 30) < crowded);
        assert_eq!(need(&[ROOMY, ROOMY, ROOMY, ROOMY, LARGE, LARGE, LARGE]), crowded);
        assert_eq!(need(&[ROOMY, ROOMY, ROOMY, ROOMY, ROOMY, LARGE, LARGE]), alone);
        assert_eq!(need(&[LARGE, ROOMY, ROOMY, ROOMY, ROOMY, LARGE, LARGE]), alone);
        assert_eq!(need(&[LARGE, LARGE, LARGE, LARGE, LARGE, ROOMY, ROOMY]), spread);
        assert_eq!(need(&[SMALL, SMALL, SMALL, LARGE, LARGE, LARGE, LARGE]), alone);
    }

    #[test]
    fn a_small_member_lowers_the_shards_if_no_five_can_do_without_it_and_otherwise_stands_by() {
        let outcome = |capacities: &[Capacity]| {
            let sizing = sizing(capacities, None);
            (sizing.most_machines(first_five()).min(4), sizing.had_better_stand_by())
        };
        assert_eq!(outcome(&[SMALL, SMALL, SMALL, LARGE, LARGE, LARGE, LARGE]), (1, false));
        assert_eq!(outcome(&[SMALL, LARGE, LARGE, LARGE, LARGE]), (1, false));
        assert_eq!(outcome(&[SMALL, SMALL, LARGE, LARGE, LARGE, LARGE, LARGE]), (4, true));
        assert_eq!(outcome(&[ROOMY, ROOMY, ROOMY, LARGE, LARGE, LARGE, LARGE]), (4, false));
    }

    #[test]
    fn two_liars_change_neither_the_shards_nor_the_forecast_of_the_honest() {
        let dead = Capacity { died_crowded_in: Some(RunId::FIRST), ..ROOMY };
        let vast = Capacity { workers: u8::MAX, memory_limit_bytes: None, ..LARGE };
        let mut state = RunState::default();
        state.begin(RunId::FIRST);
        for (honest, lie) in
            [LARGE, SMALL].into_iter().flat_map(|it| [SMALL, dead, vast].map(|lie| (it, lie)))
        {
            let sizing = sizing(&[honest, honest, honest, lie, lie, honest, honest], state.active());
            assert_eq!(sizing.most_machines(first_five()).min(honest.machines()), honest.machines());
            assert_eq!(sizing.need().bytes, honest.need(SLOTS, honest.machines()).bytes);
            assert_eq!(sizing.pace_machines(), honest.machines());
        }
    }

    /// The liars say that they hold anything, and end every attempt that they sit in.
    #[test]
    fn two_liars_cannot_keep_the_honest_five_from_the_shards_that_all_of_them_hold() {
        let charter = testing::charter(ServerId::ALL.map(|_| "localhost:1".into()));
        let mut state = RunState::default();
        state.begin(RunId::FIRST);
        let cast = |state: &mut RunState, from, vote| {
            state.apply(&charter, from, &state.active().unwrap().entry(vote))
        };
        for _ in Servers::committees() {
            for vote in [Vote::ready([0; 32]), Vote::Proceed] {
                ServerId::ALL.into_iter().for_each(|from| _ = cast(&mut state, from, vote.clone()));
            }
            let RunStage::Computing(attempt) = state.active().unwrap().stage.clone() else { panic!() };
            for member in attempt.members().iter().take(WITNESSES) {
                let entry =
                    ActiveRun::entry(state.active().unwrap(), Vote::Complain(RunFault::Overdue.by_someone()));
                if matches!(state.active().unwrap().stage, RunStage::Computing(_)) {
                    state.apply(&charter, member, &entry);
                }
            }
        }
        let sizing = sizing(&[SMALL, LARGE, LARGE, LARGE, LARGE, LARGE, LARGE], state.active());
        assert_eq!(sizing.most_machines(first_five()), 1);
    }
}
