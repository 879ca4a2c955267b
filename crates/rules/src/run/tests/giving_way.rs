//! A member that asks to be replaced, as a starved one does.

use super::*;

impl Log {
    /// A punctual interval. Each of the `starved` asks to be replaced if a successor is in sight, and the first's is given.
    fn interval_with(&mut self, starved: Servers) -> Option<Servers> {
        let (members, active, attempt) =
            (self.attempt().members(), self.active().clone(), self.attempt().clone());
        let successor = |member| {
            active.successor_without(member, &attempt, Servers::NONE).filter(|_| starved.contains(member))
        };
        let Vote::Checkpoint { checkpoint, .. } = self.checkpoint(0) else { unreachable!() };
        for member in members.iter() {
            let timing = Timing { took_ms: 4000, scheduled_ms: 4000, busy_ms: 1500, ..Timing::default() };
            let timing = successor(member).map_or(timing, |_| timing.of_a_bottleneck());
            self.cast(Servers::of([member]), Vote::Checkpoint { checkpoint, timing });
        }
        members.iter().find_map(successor)
    }

    /// Selects a committee of those who are `up`, all of whom then count as present.
    fn seat(&mut self, up: Servers) -> Servers {
        let committee = self.selection(up).unwrap();
        self.cast(up, Vote::Present);
        committee
    }
}

#[test]
fn a_member_is_replaced_at_the_next_checkpoint_however_long_it_was_sound_and_no_work_is_lost() {
    for place in 0..MEMBERS {
        let mut log = Log::new();
        let starved = log.seat(Servers::ALL).iter().nth(place).unwrap();
        assert!((0..2000).all(|_| log.interval_with(Servers::NONE).is_none()));
        let successor = log.interval_with(Servers::of([starved])).unwrap();
        assert_eq!(log.seat(Servers::ALL), successor);
        assert!(!successor.contains(starved));
        let ActiveRun { setbacks, checkpoint, .. } = log.active();
        assert_eq!((setbacks.handovers, setbacks.intervals_redone, checkpoint.unwrap().number), (1, 0, 2001));
    }
}

#[test]
fn a_night_has_no_more_such_changes_than_stand_bys_although_all_ask_for_them() {
    for stand_bys in 0..=2 {
        let (mut log, up) = (Log::new(), Servers::from(ServerId::ALL[..MEMBERS + stand_bys].to_vec()));
        for turn in 0..70 {
            log.seat(up);
            log.interval_with(Servers::of([ServerId::ALL[turn % ServerId::COUNT]]));
        }
        assert_eq!(log.active().setbacks.handovers as usize, stand_bys);
    }
}

#[test]
fn nobody_gives_way_to_stand_bys_that_are_gone_starved_or_far() {
    let mut log = Log::new();
    let members = log.seat(Servers::ALL);
    let (starved, stand_bys) = (members.iter().next().unwrap(), members.others());
    let successor = |log: &Log, gone| log.active().successor_without(starved, log.attempt(), gone);
    for gone in stand_bys.iter() {
        assert_eq!(successor(&log, Servers::of([gone])), Some(Servers::of([starved, gone]).others()));
    }
    assert_eq!(successor(&log, stand_bys), None);
    for (voters, vote) in [(stand_bys, Vote::Starved), (members, Vote::Far(stand_bys))] {
        let mut log = log.clone();
        log.cast(voters, vote);
        assert_eq!(successor(&log, Servers::NONE), None);
    }
}

#[test]
fn round_trips_that_were_measured_on_busy_machines_do_not_make_stand_bys_far() {
    for (far_us, gives_way) in [(11_000, true), (30_000, false)] {
        let mut log = Log::new();
        let members = log.seat(Servers::ALL);
        let report = ServerId::ALL.map(|it| if members.contains(it) { 3000 } else { far_us });
        log.cast(members, Vote::Far(members.others()));
        log.cast(members, Vote::RoundTrips(gridlock_protocol::VariantSince(report)));
        assert_eq!(log.interval_with(members).is_some(), gives_way);
    }
}

#[test]
fn nobody_gives_way_to_two_who_have_been_found_to_lie_or_delay() {
    for grounds in [suspicions::Grounds::Lateness, suspicions::Grounds::Lie] {
        let (mut log, honest) = (Log::new(), servers(&[1, 2, 4, 6, 7]));
        for spoilt in Servers::committees().filter(|&it| it != honest) {
            log.state.active.as_mut().unwrap().committees.evidence.suspicions.add(RUN, grounds, spoilt);
        }
        assert_eq!(log.seat(Servers::ALL), honest);
        assert_eq!(log.interval_with(honest), None);
    }
}

#[test]
fn whatever_went_wrong_before_a_member_that_asks_is_replaced_by_the_five_that_it_foresaw() {
    let (mut dice, mut changes) = (Dice(0), 0);
    for _ in 0..500 {
        let mut log = Log::new();
        for _ in 0..dice.below(4) {
            log.cast(Servers::ALL, Vote::Far(dice.few()));
            let members = Vec::from(log.seat(dice.few().others()));
            let [from, accused] = [(); 2].map(|()| members[dice.below(5) as usize]);
            let fault = [RunFault::Silent, RunFault::Local, RunFault::Overdue][dice.below(3) as usize];
            log.cast(Servers::of([from]), Vote::Complain(fault.by(accused)));
        }
        let up = dice.few().others();
        let (members, starved) = (log.seat(up), dice.server());
        let foreseen = log.interval_with(Servers::of([starved]));
        assert_eq!(log.seat(up), foreseen.unwrap_or(members));
        assert!(foreseen.is_none_or(|it| !it.contains(starved)));
        changes += u32::from(foreseen.is_some());
    }
    assert!(changes > 100, "{changes}");
}
