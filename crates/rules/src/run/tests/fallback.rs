//! Fewer machines and longer pauses, as a server that follows the log works them out.

use super::*;

struct Follower {
    log: Log,
    fallback: Fallback,
}

impl Follower {
    fn new() -> Self {
        Self { log: Log::new(), fallback: Fallback::default() }
    }

    /// Gives the pause before the next attempt, its committee and its machines.
    fn select(&mut self, alive: Servers) -> (Duration, Servers, Machines) {
        self.fallback.follow(self.log.active());
        let pause = self.fallback.pause(self.log.active());
        let committee = self.log.selection(alive).unwrap();
        self.fallback.follow(self.log.active());
        (pause, committee, self.fallback.machines())
    }

    fn abort_for_no_known_reason(&mut self) {
        self.log.cast(self.log.committee().unwrap(), Vote::Complain(RunFault::Overdue.by_someone()));
    }

    fn fail(&mut self, alive: Servers) -> (Duration, Machines) {
        let (pause, _, machines) = self.select(alive);
        self.abort_for_no_known_reason();
        (pause, machines)
    }
}

fn five() -> Servers {
    servers(&[1, 2, 3, 4, 5])
}

#[test]
fn a_committee_that_saves_nothing_falls_to_one_machine_and_now_and_then_tries_all_again() {
    let mut it = Follower::new();
    let machines = Vec::from_iter((0..100).map(|_| it.fail(five()).1.of(4)));
    assert_eq!(machines[..4], [4, 4, 2, 1]);
    assert!(machines[70..].contains(&1) && machines[70..].contains(&4));
}

#[test]
fn aborts_with_checkpoints_between_them_cost_no_machine_and_no_pause() {
    let mut it = Follower::new();
    for _ in 0..10 {
        let (pause, _, machines) = it.select(five());
        assert_eq!((pause, machines), (Duration::ZERO, Machines::All));
        it.log.interval(2, 2);
        it.abort_for_no_known_reason();
    }
}

#[test]
fn what_works_on_fewer_machines_stays_so_until_the_run_ends() {
    let mut it = Follower::new();
    (0..2).for_each(|_| _ = it.fail(five()));
    assert_eq!(it.select(five()).2, Machines::Half);
    it.log.interval(2, 2);
    it.abort_for_no_known_reason();
    assert_eq!(it.select(five()).2, Machines::One);
    it.log.state.abandon(RUN);
    it.log.state.begin(RUN.next());
    assert_eq!(it.select(five()).2, Machines::All);
}

#[test]
fn with_all_seven_up_the_pause_grows_once_every_committee_has_failed() {
    let mut it = Follower::new();
    for round in 0..5 {
        (0..21).for_each(|_| assert_eq!(it.fail(Servers::ALL).0.as_secs(), 3 * round));
    }
    it.fallback.follow(it.log.active());
    it.log.cast(servers(&[6, 7]), Vote::ready([0; 32]));
    assert!(!it.fallback.pause(it.log.active()).is_zero(), "two liars have ended the pause");
    it.log.cast(servers(&[5]), Vote::ready([0; 32]));
    assert!(it.fallback.pause(it.log.active()).is_zero());
}

#[test]
fn two_liars_gain_no_pause_and_take_no_machine_from_the_honest_five() {
    use RunFault::*;
    let faults = [Unreachable, Disconnected, Silent, Overdue, DidNotAttest, CheckFailed, Restarted, Local];
    let mut dice = Dice(0);
    for liars in (0..20).flat_map(|_| Servers::committees()).map(Servers::others) {
        let mut it = Follower::new();
        loop {
            let (pause, committee, machines) = it.select(Servers::ALL);
            assert!(pause.is_zero());
            let Some(liar) = committee.among(liars).iter().next() else {
                break assert_eq!(machines, Machines::All);
            };
            let complaint = faults[dice.below(8) as usize].by(dice.server());
            it.log.cast(Servers::of([liar]), Vote::Complain(complaint));
        }
    }
}

#[test]
fn a_member_that_restarts_or_fails_seven_times_costs_no_machine_but_no_fault_is_believed_for_ever() {
    for fault in [RunFault::Restarted, RunFault::Disconnected, RunFault::Silent, RunFault::Local] {
        let mut it = Follower::new();
        let machines = Vec::from_iter((0..13).map(|_| {
            let (.., machines) = it.select(five());
            it.log.cast(servers(&[1]), Vote::Complain(fault.by(ServerId::ALL[0])));
            machines
        }));
        assert_eq!((&machines[..8], machines[12]), (&[Machines::All; 8][..], Machines::One));
    }
}

#[test]
fn liars_who_make_honest_members_blame_each_other_take_no_machine_from_the_honest_five() {
    let mut it = Follower::new();
    for _ in 0..10 {
        let (_, committee, _) = it.select(servers(&[1, 2, 3, 6, 7]));
        assert_ne!(committee, five());
        it.log.cast(servers(&[1]), Vote::Complain(RunFault::Unreachable.by(ServerId::ALL[1])));
    }
    assert_eq!(it.select(five()).2, Machines::All);
}

#[test]
#[should_panic(expected = "known bug: a passing fault idles workers for the rest of the run")]
fn workers_are_tried_again_after_a_long_time_without_a_fault() {
    let mut it = Follower::new();
    (0..3).for_each(|_| _ = it.fail(five()));
    for _ in 0..500 {
        it.select(five());
        it.log.interval(2, 2);
    }
    let (.., machines) = it.select(five());
    assert_eq!(machines, Machines::All, "known bug: a passing fault idles workers for the rest of the run");
}
