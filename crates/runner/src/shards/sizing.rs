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
    slots: u64,
    run: Option<RunId>,
    /// The servers that are up.
    up: Servers,
    /// By server.
    capacities: [Capacity; ServerId::COUNT],
    /// The committees that have wasted nothing in this run.
    untried: Vec<Servers>,
    by_limits: Room,
    by_limits_and_strains: Room,
}

/// How many shards servers hold.
struct Room {
    /// By server.
    most_shards: [u8; ServerId::COUNT],
    /// The most that some five hold who are up and untried.
    of_the_untried: u8,
}

impl Capacity {
    fn machines(self) -> u8 {
        self.workers.min(MOST_SHARDS as u8 - 1) + 1
    }

    fn is_strained_in(self, run: Option<RunId>) -> bool {
        run.is_some() && self.strained_in == run
    }

    /// One a machine is never refused: fewer would only need more memory.
    fn most_shards(self, slots: u64, run: Option<RunId>) -> u8 {
        let fits =
            |&shards: &u8| !self.is_strained_in(run) && !self.need(slots, shards).is_beyond_the_limit();
        (self.machines() + 1..=MOST_SHARDS as u8).take_while(fits).last().unwrap_or(self.machines())
    }

    /// The fewest of its machines with which it stays within its limit, or else all.
    fn fewest_machines(self, slots: u64) -> u8 {
        let fits = |&machines: &u8| !self.need(slots, machines).is_beyond_the_limit();
        (1..self.machines()).find(fits).unwrap_or(self.machines())
    }

    fn need(self, slots: u64, shards: u8) -> MemoryNeed {
        let bytes = memory_bytes(slots, shards.into(), self.machines().into());
        MemoryNeed { bytes, limit_bytes: self.memory_limit_bytes }
    }
}

impl Room {
    fn new(most_shards: [u8; ServerId::COUNT], untried: &[Servers], up: Servers) -> Self {
        let room = Self { most_shards, of_the_untried: 1 };
        let held = untried.iter().filter(|five| five.is_within(up)).map(|&five| room.held_by_all(five));
        Self { of_the_untried: held.max().unwrap_or(1), ..room }
    }

    fn held_by_all(&self, committee: Servers) -> u8 {
        committee.iter().map(|member| self.most_shards[member.index()]).min().unwrap_or(1)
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
        let up = heard.keys().copied().collect();
        let run = active.map(|active| active.run);
        let is_untried = |&five: &Servers| active.is_none_or(|active| active.has_untried_among(five));
        let untried = Vec::from_iter(Servers::committees().filter(is_untried));
        let [by_limits, by_limits_and_strains] =
            [None, run].map(|run| Room::new(capacities.map(|it| it.most_shards(slots, run)), &untried, up));
        Self { me, slots, run, up, capacities, untried, by_limits, by_limits_and_strains }
    }

    /// The most machines that a `member` of `committee` should offer: as many shards as each member holds, but no fewer
    /// than it needs itself. One that is strained gives machines up only for another's limit, which is certain.
    pub fn most_machines(&self, member: ServerId, committee: Servers) -> u8 {
        let own = self.capacities[member.index()];
        let room = if own.is_strained_in(self.run) { &self.by_limits } else { &self.by_limits_and_strains };
        room.held_by_all(committee)
            .max(self.held_instead_of(committee, room))
            .max(own.fewest_machines(self.slots))
    }

    /// Whether this server should leave a `committee` that has so many `shards`, since it cannot hold them and five others can.
    pub fn declines(&self, committee: Servers, shards: u8) -> bool {
        let room = &self.by_limits_and_strains;
        shards.min(self.held_instead_of(committee, room)) > room.most_shards[self.me.index()]
    }

    /// A liar can say that it holds few, so that counts only if no untried five hold more. But a committee that has
    /// wasted time sits only if no untried five have come, whatever they say.
    fn held_instead_of(&self, committee: Servers, room: &Room) -> u8 {
        if self.untried.contains(&committee) { room.of_the_untried } else { 1 }
    }

    fn own(&self) -> Capacity {
        self.capacities[self.me.index()]
    }

    /// The most that this server needs, in any committee that it may sit in.
    pub fn need(&self) -> MemoryNeed {
        let needs = self.own_shards().map(|shards| self.own().need(self.slots, shards));
        needs.max_by_key(|need| need.bytes).unwrap_or(self.least_need())
    }

    /// What it needs with one shard on each of its machines. No peer's word changes that.
    pub fn least_need(&self) -> MemoryNeed {
        self.own().need(self.slots, self.own().machines())
    }

    /// Whether a committee would give this server more shards than it holds, since five others can do without it.
    pub fn had_better_stand_by(&self) -> bool {
        self.own_shards().any(|shards| shards > self.by_limits_and_strains.most_shards[self.me.index()])
    }

    /// The machines of the member that sets the pace. It is the third fewest, so that two liars cannot lower it.
    pub fn pace_machines(&self) -> u8 {
        let mut machines =
            Vec::from_iter(self.up.iter().map(|server| self.capacities[server.index()].machines()));
        machines.sort_unstable();
        let of_the_slowest =
            machines.len().checked_sub(MEMBERS).map(|spare| machines[spare.min(WITNESSES - 1)]);
        of_the_slowest.unwrap_or(self.own().machines())
    }

    /// The shards of each committee that this server may sit in.
    fn own_shards(&self) -> impl Iterator<Item = u8> {
        self.up.committees_within().filter(|five| five.contains(self.me)).map(|five| {
            let offer = |member: ServerId| {
                self.capacities[member.index()].machines().min(self.most_machines(member, five))
            };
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
    const LARGE: Capacity = Capacity { workers: 3, memory_limit_bytes: Some(16 << 30), strained_in: None };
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
            (sizing.most_machines(ServerId::ALL[0], first_five()).min(4), sizing.had_better_stand_by())
        };
        assert_eq!(outcome(&[SMALL, SMALL, SMALL, LARGE, LARGE, LARGE, LARGE]), (1, false));
        assert_eq!(outcome(&[SMALL, LARGE, LARGE, LARGE, LARGE]), (1, false));
        assert_eq!(outcome(&[SMALL, SMALL, LARGE, LARGE, LARGE, LARGE, LARGE]), (4, true));
        assert_eq!(outcome(&[ROOMY, ROOMY, ROOMY, LARGE, LARGE, LARGE, LARGE]), (4, false));
    }

    #[test]
    fn two_liars_change_neither_the_shards_nor_the_forecast_of_the_honest() {
        let dead = Capacity { strained_in: Some(RunId::FIRST), ..ROOMY };
        let vast = Capacity { workers: u8::MAX, memory_limit_bytes: None, ..LARGE };
        let mut state = RunState::default();
        state.begin(RunId::FIRST);
        for (honest, lie) in
            [LARGE, SMALL].into_iter().flat_map(|it| [SMALL, dead, vast].map(|lie| (it, lie)))
        {
            let sizing = sizing(&[honest, honest, honest, lie, lie, honest, honest], state.active());
            assert_eq!(
                sizing.most_machines(ServerId::ALL[0], first_five()).min(honest.machines()),
                honest.machines()
            );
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
        assert_eq!(sizing.most_machines(ServerId::ALL[0], first_five()), 1);
    }

    /// The shards of the first five.
    fn shards(sizing: &Sizing) -> usize {
        let offer = |it: ServerId| {
            sizing.capacities[it.index()].machines().min(sizing.most_machines(it, first_five()))
        };
        shards_for(first_five().iter().map(offer).collect())
    }

    #[test]
    fn a_server_that_answers_and_never_sits_keeps_the_shards_high_for_one_declined_attempt_of_a_committee() {
        let charter = testing::charter(ServerId::ALL.map(|_| "localhost:1".into()));
        let capacities = [SMALL, LARGE, LARGE, LARGE, LARGE, LARGE];
        let mut state = RunState::default();
        state.begin(RunId::FIRST);
        let untried = sizing(&capacities, state.active());
        assert_eq!((shards(&untried), untried.declines(first_five(), 4)), (4, true));
        for vote in [Vote::ready([0; 32]), Vote::Proceed, Vote::Complain(RunFault::Local.by_someone())] {
            let entry = state.active().unwrap().entry(vote);
            first_five().iter().for_each(|from| _ = state.apply(&charter, from, &entry));
        }
        let tried = sizing(&capacities, state.active());
        assert_eq!((shards(&tried), tried.declines(first_five(), 4)), (1, false));
    }

    #[test]
    fn nobody_gives_up_workers_that_it_needs_and_a_limit_goes_before_a_strain() {
        let strained = |it| Capacity { strained_in: Some(RunId::FIRST), ..it };
        let needy = Capacity { memory_limit_bytes: Some(7 << 30), ..LARGE };
        let mut state = RunState::default();
        state.begin(RunId::FIRST);
        let shards = |one, four| shards(&sizing(&[one, four, four, four, four], state.active()));
        assert_eq!(shards(strained(ROOMY), LARGE), 1);
        assert_eq!(shards(strained(ROOMY), needy), 4);
        assert_eq!(shards(strained(ROOMY), strained(LARGE)), 4);
        assert_eq!(shards(SMALL, strained(LARGE)), 1);
    }
}
