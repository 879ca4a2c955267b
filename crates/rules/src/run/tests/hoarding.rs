//! Liars who use the absence, slowness or failure of an honest server to gain time or committees.

use super::*;

const HOUR_S: u64 = 3600;

/// How long the committee may sit still.
fn credit(active: &ActiveRun) -> Duration {
    active.timeout().mul_f64(Tolerance::USUAL.delay.div_duration_f64(FIRST_TIMEOUT))
}

impl Log {
    /// Those who are `up` cast what the selection asks of them after it has `lasted` so long.
    fn answer_selection(&mut self, up: Servers, lasted: Duration) {
        for me in up.iter() {
            let RunStage::Selecting(call) = &self.active().stage else { return };
            for vote in self.active().selection_votes(call, me, [0; 32], lasted) {
                self.cast(Servers::of([me]), vote);
            }
        }
    }

    fn stand_by(&mut self, up: Servers) {
        let RunStage::Computing(attempt) = &self.active().stage else { return };
        let stand_bys = up.among(attempt.members().others());
        self.cast(
            stand_bys.iter().filter(|&it| attempt.awaits_stand_by(it)).collect(),
            Vote::ReadyToTakeOver,
        );
    }

    /// As if every committee but `clear` had failed a check on an earlier night.
    fn with_all_caught_but(clear: &[Servers]) -> Self {
        let (mut log, mut suspicions) = (Log::new(), Suspicions::default());
        for committee in Servers::committees().filter(|it| !clear.contains(it)) {
            suspicions.add(RUN, suspicions::Grounds::Lie, committee);
        }
        log.state.active = None;
        Arc::make_mut(&mut log.state.experience).suspicions = suspicions;
        log.state.begin(RUN.next());
        log
    }
}

#[test]
fn a_timeout_that_was_doubled_while_two_were_down_does_not_outlast_their_return() {
    let (mut log, five) = (Log::new(), servers(&[1, 2, 3, 4, 5]));
    log.selection(five);
    for _ in 0..MAX_DOUBLINGS {
        log.complain(ServerId::ALL[0], None);
        log.selection(five);
        log.cast(five, Vote::Refill);
    }
    assert_eq!(log.active().timeout(), FIRST_TIMEOUT * (1 << MAX_DOUBLINGS));
    log.stand_by(servers(&[6]));
    assert_eq!(log.active().timeout(), FIRST_TIMEOUT);
}

#[test]
fn an_accomplice_who_stands_by_does_not_keep_a_doubled_timeout_alive() {
    let (mut log, five, accomplice) = (Log::new(), servers(&[1, 2, 3, 4, 5]), servers(&[6]));
    log.selection(five);
    for _ in 0..MAX_DOUBLINGS {
        log.stand_by(accomplice);
        log.complain(ServerId::ALL[0], None);
        log.selection(five);
        log.cast(five, Vote::Refill);
    }
    log.stand_by(Servers::ALL);
    assert_eq!(log.active().timeout(), FIRST_TIMEOUT);
}

#[test]
fn liars_who_stand_by_cannot_keep_the_honest_five_short_of_time() {
    let (mut log, five) = (Log::new(), servers(&[1, 2, 3, 4, 5]));
    let mut companies = [&[][..], &[6], &[7], &[6, 7]].map(servers).into_iter().cycle();
    log.selection(five);
    for _ in 0..4 * MAX_DOUBLINGS {
        log.stand_by(companies.next().unwrap());
        log.complain(ServerId::ALL[0], None);
        log.selection(five);
        log.cast(five, Vote::Refill);
    }
    log.stand_by(Servers::ALL);
    assert_eq!(log.active().timeout(), FIRST_TIMEOUT * (1 << MAX_DOUBLINGS));
}

/// Server 7 is away for 11 minutes of every hour, and the run needs ten hours of the honest five. A liar sends only
/// heartbeats, and ends the attempt itself if a refill can come before the absentee is back.
#[test]
fn a_run_ends_although_an_honest_server_is_away_again_and_again() {
    let (absentee, away_s, interval_s) = (ServerId::ALL[6], 11 * 60, 20);
    for (liars, dead, most_hours) in
        [(servers(&[1]), servers(&[2]), 15), (servers(&[1, 2]), servers(&[]), 20)]
    {
        let (mut log, honest) = (Log::new(), liars.and(dead).others());
        let (mut now, mut stage, mut since) = (0, (0, 0, false), 0);
        while u64::from(log.active().next_checkpoint()) * interval_s < 10 * HOUR_S {
            now += 1;
            assert!(now < most_hours * HOUR_S, "{liars} leave the run at {:?}", log.active().checkpoint);
            let up = if now % HOUR_S < away_s { dead.others().without(absentee) } else { dead.others() };
            let (active, committee) = (log.active(), log.committee());
            let stage_now = (active.attempt_number, active.next_checkpoint(), committee.is_some());
            if std::mem::replace(&mut stage, stage_now) != stage_now {
                since = now;
            }
            let lasted = Duration::from_secs(now - since);
            let Some(committee) = committee else {
                log.answer_selection(up, lasted);
                continue;
            };
            let witness = committee.among(honest).iter().next().unwrap();
            if !committee.is_within(up) {
                log.cast(Servers::of([witness]), Vote::Complain(RunFault::Disconnected.by(absentee)));
            } else if committee == honest {
                if lasted.as_secs() == interval_s {
                    log.interval(
                        interval_s as u32,
                        interval_s as u32 - 1,
                        Servers::default(),
                        Servers::default(),
                    );
                }
            } else if now % HOUR_S + active.wait_before_refill(up).as_secs() + 3 < away_s {
                log.complain(committee.among(liars).iter().next().unwrap(), None);
            } else if lasted > credit(active) {
                log.cast(Servers::of([witness]), Vote::Complain(RunFault::Overdue.by_someone()));
            }
            log.stand_by(up.among(honest));
        }
    }
}

/// No honest server fails. Server 7 only needs 20 s more than the others to get ready, or to fetch a new checkpoint.
#[test]
fn two_liars_cannot_take_an_hour_for_each_step_because_an_honest_server_is_slow_to_get_ready() {
    let ([liar, accomplice, .., slow], delay) = (ServerId::ALL, Duration::from_secs(20));
    // The accomplice stays away, so the quick servers can form only one committee.
    let (up, second) = (Servers::ALL.without(accomplice), Duration::from_secs(1));
    for sits_still_from in [Duration::ZERO, Duration::from_secs(HOUR_S)] {
        let (mut log, mut clock) = (Log::new(), Duration::ZERO);
        while log.active().next_checkpoint() <= 100 {
            let began = clock;
            while log.committee().is_none() {
                log.answer_selection(
                    if clock - began < delay { up.without(slow) } else { up },
                    clock - began,
                );
                clock += second;
            }
            if log.committee() == Some(up.without(liar)) {
                break;
            }
            if credit(log.active()) > sits_still_from {
                log.stand_by(up);
                clock += delay + credit(log.active()) - second;
            }
            log.interval(2, 1, Servers::default(), Servers::default());
            log.complain(liar, None);
        }
        assert!(clock < Duration::from_secs(2400), "100 steps took {clock:?}");
    }
}

#[test]
fn known_liars_get_no_committee_back_when_the_honest_five_fail_or_lag() {
    let (honest, [.., six, seven]) = (servers(&[3, 4, 5, 6, 7]), ServerId::ALL);
    let mut log = Log::with_all_caught_but(&[honest]);
    for (complainant, complaint) in [
        (seven, RunFault::Restarted.by(seven)),
        (six, RunFault::Silent.by(seven)),
        (six, RunFault::Overdue.by_someone()),
    ] {
        assert_eq!(log.selection(Servers::ALL), Some(honest));
        log.cast(Servers::of([complainant]), Vote::Complain(complaint));
        assert_eq!(log.selection(Servers::ALL), Some(honest));
        log.interval(60, 20, Servers::default(), Servers::ALL);
        log.interval(20, 20, Servers::default(), Servers::ALL);
    }
    assert_eq!((log.committee(), log.active().setbacks.handovers), (Some(honest), 0));
}

/// Servers 1 and 2 lied once, and are now honest. Servers 6 and 7 have begun to.
#[test]
fn a_run_ends_although_old_evidence_is_against_the_only_five_who_can_finish() {
    let clear = [servers(&[3, 4, 5, 6, 7]), servers(&[2, 4, 5, 6, 7])];
    let (mut log, liars) = (Log::with_all_caught_but(&clear), servers(&[6, 7]));
    while let Some(liar) = log.selection(Servers::ALL).unwrap().among(liars).iter().next() {
        assert!(log.active().attempt_number < 21 * 3);
        log.cast(Servers::of([liar]), Vote::Complain(RunFault::Disconnected.by_someone()));
    }
}

/// Servers 1 and 2 send only heartbeats in their committees. Server 7 may go silent at the end of every hour.
struct Scene {
    away_s: u64,
    /// How long the honest five take for an interval that is scheduled to take 20 s.
    interval_s: u32,
    /// With a shorter timeout they fail.
    needed_timeout: Duration,
}

impl Scene {
    fn checkpoints_in(&self, hours: u64) -> u32 {
        let (mut log, liars, absentee) = (Log::new(), servers(&[1, 2]), ServerId::ALL[6]);
        let (honest, mut stage, mut since) = (liars.others(), (0, 0, false), 0);
        let one_of = |some: Servers| some.iter().take(1).collect();
        let overdue = || Vote::Complain(RunFault::Overdue.by_someone());
        for now in 0..hours * HOUR_S {
            let is_back_in = Some(HOUR_S - now % HOUR_S).filter(|&left| left <= self.away_s);
            let up = is_back_in.map_or(Servers::ALL, |_| Servers::ALL.without(absentee));
            let (active, committee) = (log.active(), log.committee());
            let stage_now = (active.attempt_number, active.next_checkpoint(), committee.is_some());
            if std::mem::replace(&mut stage, stage_now) != stage_now {
                since = now;
            }
            let lasted = Duration::from_secs(now - since);
            let Some(committee) = committee else {
                // The liars hide from five who need more time, so that they can stand by later.
                let hide =
                    self.needed_timeout > FIRST_TIMEOUT && active.committees.best_among(up) == Some(honest);
                log.answer_selection(if hide { honest } else { up }, lasted);
                continue;
            };
            let witness = one_of(committee.among(honest));
            if !committee.is_within(up) {
                log.cast(witness, Vote::Complain(RunFault::Silent.by(absentee)));
            } else if committee == honest {
                let is_too_short = |stand_bys: &Servers| {
                    FIRST_TIMEOUT * (1 << active.committees.doublings.of(honest, *stand_bys))
                        < self.needed_timeout
                };
                if let Some(stand_bys) =
                    [&[][..], &[1], &[2], &[1, 2]].map(servers).into_iter().find(is_too_short)
                {
                    log.stand_by(stand_bys);
                    log.cast(witness, overdue());
                } else if lasted.as_secs() >= self.interval_s.into() {
                    log.interval(self.interval_s, 20, Servers::default(), Servers::default());
                }
            } else if is_back_in > Some(active.wait_before_refill(up).as_secs() + 3) {
                log.cast(one_of(committee.among(liars)), overdue());
            } else if lasted > credit(active) {
                log.cast(witness, overdue());
            }
            log.stand_by(up.among(honest));
        }
        log.active().next_checkpoint() - 1
    }
}

#[test]
fn liars_who_hide_from_slow_honest_servers_gain_no_more_than_one_round_for_each_doubling() {
    let scene = Scene { away_s: 0, interval_s: 100, needed_timeout: 4 * FIRST_TIMEOUT };
    assert!(scene.checkpoints_in(2) > 20);
}

/// Each outage doubles the timeout of the honest five, who never give that back.
#[test]
fn a_run_ends_although_the_honest_five_are_a_little_late_and_one_goes_silent_every_hour() {
    let scene = Scene { away_s: 11 * 60, interval_s: 21, needed_timeout: FIRST_TIMEOUT };
    let checkpoints = scene.checkpoints_in(12);
    assert!(checkpoints > 1200, "{checkpoints}");
}

/// Server 7 restarts whenever the honest five sit, seven times over, and is healthy from then on.
#[test]
fn restarts_before_any_checkpoint_do_not_give_two_liars_hours() {
    let (mut log, liars, restarter) = (Log::new(), servers(&[1, 2]), ServerId::ALL[6]);
    let (mut restarts, mut standstill) = (0, Duration::ZERO);
    loop {
        let liar = log.selection(Servers::ALL).unwrap().among(liars).iter().next();
        if restarts == MAX_DOUBLINGS && liar.is_none() {
            break;
        } else if restarts == MAX_DOUBLINGS {
            standstill += credit(log.active());
        }
        restarts += u32::from(liar.is_none());
        let complaint = liar.map_or(RunFault::Restarted.by(restarter), |_| RunFault::Overdue.by_someone());
        log.cast(Servers::of([liar.unwrap_or(restarter)]), Vote::Complain(complaint));
    }
    assert!(standstill.as_secs() < HOUR_S, "liars may sit still for {standstill:?}");
}

impl Log {
    /// Servers 1 and 2 end each of their committees as overdue, until the honest five sit. Says how long they could have
    /// sat still.
    fn play_until_the_honest_five_sit(&mut self) -> Duration {
        let mut standstill = Duration::ZERO;
        while let Some(liar) = self.selection(Servers::ALL).unwrap().among(servers(&[1, 2])).iter().next() {
            standstill += credit(self.active());
            self.cast(Servers::of([liar]), Vote::Complain(RunFault::Overdue.by_someone()));
        }
        standstill
    }
}

#[test]
fn no_number_of_restarts_or_silences_gives_two_liars_more_than_75_minutes() {
    let [.., six, seven] = ServerId::ALL;
    for (complainant, fault) in [(seven, RunFault::Restarted), (six, RunFault::Silent)] {
        let (mut log, mut longest) = (Log::new(), Duration::ZERO);
        for _ in 0..100 {
            longest = longest.max(log.play_until_the_honest_five_sit());
            log.cast(Servers::of([complainant]), Vote::Complain(fault.by(seven)));
        }
        assert!(longest.as_secs() < 75 * 60, "liars may sit still for {longest:?}");
    }
}

/// Without the allowance, twenty committees could take 20 × 30 s × (2 × the needed timeouts − 1).
#[test]
fn honest_five_who_need_any_timeout_get_it_at_little_more_cost_than_if_every_round_were_long() {
    for needed in 0..=MAX_DOUBLINGS {
        let (mut log, mut standstill) = (Log::new(), Duration::ZERO);
        let most = Tolerance::USUAL.delay * 20 * ((2 << needed) - 1) * 3 / 2;
        loop {
            standstill += log.play_until_the_honest_five_sit();
            assert!(standstill <= most, "{needed} doublings take over {most:?}");
            if log.active().timeout() >= FIRST_TIMEOUT * (1 << needed) {
                break;
            }
            log.cast(servers(&[7]), Vote::Complain(RunFault::Overdue.by_someone()));
        }
    }
}

/// A minute is three intervals of the honest five, and less than the liars may sit still.
#[test]
#[should_panic(expected = "known bug: no checkpoint")]
fn a_run_goes_on_although_an_honest_server_stays_for_only_a_minute_at_a_time() {
    let scene = Scene { away_s: HOUR_S - 60, interval_s: 20, needed_timeout: FIRST_TIMEOUT };
    assert!(scene.checkpoints_in(12) > 0, "known bug: no checkpoint in twelve hours");
}
