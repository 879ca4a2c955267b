//! Whole nights, one after another: what the timetable learns, and what the evidence remembers.

use super::{timetable::MARGIN, *};

const INTERVALS: u32 = 100;
/// A hundredth of a night of 12 million invoices.
const WORK: Work = Work { bytes: 1_300_000_000, layers: 640, processor_ms: 2000 };
const NIGHT: Work = Work { bytes: 100 * WORK.bytes, layers: 100 * WORK.layers, processor_ms: 0 };
const CHANGE_S: f64 = 15.0;
const NEAR: LinkSpeed = LinkSpeed { kilobytes_a_second: 300_000, round_trip_us: 2000 };
const FAR: LinkSpeed = LinkSpeed { kilobytes_a_second: 118_000, round_trip_us: 20_000 };

fn trips(links: LinkSpeed) -> Trips {
    Trips { count: WORK.layers * 6 / 5, round_trip_us: links.round_trip_us }
}

/// An interval's bytes and most of its round trips, and its processor time. Every fourth tenth of the run is
/// 40% slower than the rest.
fn healthy_s(links: LinkSpeed, interval: u32) -> f64 {
    let bytes_s = WORK.bytes as f64 / 1e3 / f64::from(links.kilobytes_a_second);
    let layers_s = 0.6 * WORK.layers as f64 * f64::from(links.round_trip_us) / 1e6;
    (bytes_s + layers_s + 2.0) * if (interval / 10).is_multiple_of(4) { 1.3 } else { 0.93 }
}

/// How a night went.
struct Played {
    seconds: f64,
    setbacks: Setbacks,
}

impl Log {
    /// Plays the run in progress to its end and begins the next. `took_s` gets the committee, the interval and its
    /// scheduled seconds, and says how long it takes. `None` is a failed check.
    fn night(
        &mut self,
        links: LinkSpeed,
        mut took_s: impl FnMut(Servers, u32, f64) -> Option<f64>,
    ) -> Played {
        let (timetable, mut seconds, mut interval) = (self.state.timetable(NIGHT), 0.0, 0);
        while interval < INTERVALS {
            let committee = self.committee().unwrap_or_else(|| {
                seconds += CHANGE_S;
                self.selection(Servers::ALL).unwrap()
            });
            let scheduled_s = timetable.time_for(WORK, trips(links), interval * 10_000, links).as_secs_f64();
            let Some(took_s) = took_s(committee, interval, scheduled_s) else {
                self.cast(committee, Vote::Complain(RunFault::CheckFailed.by_someone()));
                continue;
            };
            seconds += took_s;
            interval += 1;
            let mut vote = self.checkpoint(0);
            if let Vote::Checkpoint { checkpoint, timing, .. } = &mut vote {
                checkpoint.progress_ppm = interval * 10_000;
                *timing = timetable.timing(
                    Duration::from_secs_f64(took_s),
                    WORK,
                    trips(links),
                    (interval - 1) * 10_000,
                    links,
                );
            }
            self.cast(committee, vote);
        }
        let setbacks = self.active().setbacks.clone();
        self.finish_and_begin_the_next();
        Played { seconds, setbacks }
    }

    fn healthy_night(&mut self, links: LinkSpeed) -> Played {
        self.night(links, |_, interval, _| Some(healthy_s(links, interval)))
    }
}

#[test]
fn no_healthy_committee_is_replaced_whatever_the_links_are_and_become() {
    let speeds = [1_000_000, 300_000, 118_000, 12_000, 1000].into_iter().flat_map(|kilobytes_a_second| {
        [200, 20_000, 150_000].map(|round_trip_us| LinkSpeed { kilobytes_a_second, round_trip_us })
    });
    let speeds: Vec<_> = speeds.collect();
    for (&first, &second) in speeds.iter().flat_map(|first| speeds.iter().map(move |it| (first, it))) {
        let mut log = Log::new();
        for links in [first, second, first] {
            assert_eq!(log.healthy_night(links).setbacks, Setbacks::default(), "{first:?}, {second:?}");
        }
    }
}

#[test]
fn liars_who_keep_the_timetable_add_its_margin_and_no_more_on_any_later_night() {
    for links in [NEAR, FAR] {
        let mut log = Log::new();
        let healthy_s = log.healthy_night(links).seconds;
        for _ in 0..10 {
            let night = log.night(links, |_, _, scheduled_s| Some(scheduled_s));
            assert_eq!(night.setbacks, Setbacks::default());
            assert!((night.seconds - healthy_s - MARGIN * (healthy_s - CHANGE_S)).abs() < 1.0);
        }
    }
}

#[test]
fn a_pace_that_liars_set_on_the_first_night_lasts_only_until_the_honest_five_have_had_their_turn() {
    for honest in Servers::committees() {
        let (mut log, healthy) = (Log::new(), Log::new().healthy_night(FAR).seconds);
        let mut night = || {
            log.night(FAR, |committee, interval, scheduled_s| {
                Some(if committee == honest { healthy_s(FAR, interval) } else { scheduled_s })
            })
        };
        (0..21).for_each(|_| _ = night());
        assert!(night().seconds < healthy + MARGIN * healthy + 1.0);
    }
}

#[test]
fn a_slow_server_is_replaced_on_a_night_that_a_first_nights_timetable_would_allow() {
    let (mut log, slow) = (Log::new(), ServerId::ALL[0]);
    log.healthy_night(NEAR);
    let mut last = Servers::default();
    let night = log.night(NEAR, |committee, interval, _| {
        last = committee;
        Some(healthy_s(NEAR, interval) * if interval > 10 && committee.contains(slow) { 1.8 } else { 1.0 })
    });
    assert!(!last.contains(slow) && (1..=3).contains(&night.setbacks.handovers));
}

#[test]
fn when_no_five_can_keep_the_timetable_it_is_learned_again() {
    let mut log = Log::new();
    log.healthy_night(NEAR);
    let mut slower = || log.night(NEAR, |_, interval, _| Some(3.0 * healthy_s(NEAR, interval))).setbacks;
    assert!(slower().handovers >= 20);
    (0..3).for_each(|_| assert_eq!(slower(), Setbacks::default()));
}

#[test]
fn the_forecast_follows_the_latest_night_without_faults_and_the_size_and_the_links() {
    let (mut log, double) = (Log::new(), Work { bytes: 2 * NIGHT.bytes, ..NIGHT });
    let near_s = log.healthy_night(NEAR).seconds - CHANGE_S;
    let honest = servers(&[3, 4, 5, 6, 7]);
    log.night(NEAR, |committee, interval, scheduled_s| {
        (interval < 90 || committee == honest).then_some(scheduled_s)
    });
    let forecast_s = |estimate: Work, links| {
        log.state.forecast(estimate, estimate.layers * 3 / 2, links, 8, 1).as_secs_f64()
    };
    assert!((forecast_s(NIGHT, NEAR) - near_s).abs() < 1.0);
    assert!((1.5..2.0).contains(&(forecast_s(double, NEAR) / near_s)));
    assert!(forecast_s(NIGHT, FAR) > 1.5 * near_s);
}

/// These are real nights on eight cores each, from `journal/measurements/measurements.md` and `journal/measurements/the-last-nights.md`.
/// The layers are approximate, and took one and a half trips each.
#[test]
fn a_first_forecast_is_within_a_fifth_of_measured_nights() {
    for (links, machines, gigabytes, layers, minutes) in [
        (FAR, 1, 152, 54_000, 42.3),
        (FAR, 1, 77, 27_000, 18.8),
        (FAR, 1, 303, 97_000, 72.8),
        (FAR, 4, 321, 103_000, 48.7),
        (NEAR, 1, 148, 54_000, 24.0),
        (NEAR, 1, 267, 54_000, 39.5),
        (NEAR, 4, 294, 103_000, 21.5),
        (NEAR, 4, 617, 112_000, 42.3),
        (NEAR, 1, 291, 97_000, 35.9),
        (NEAR, 4, 1350, 130_000, 85.5),
    ] {
        let estimate = Work { bytes: gigabytes * 1_000_000_000, layers, processor_ms: 0 };
        let ratio = RunState::default().forecast(estimate, layers * 3 / 2, links, 8, machines).as_secs_f64()
            / 60.0
            / minutes;
        assert!((0.8..1.2).contains(&ratio), "{ratio} of {minutes} minutes");
    }
}

#[test]
fn the_reserve_is_the_nights_so_the_next_committee_has_only_what_is_left() {
    for (lost_ms, stays) in [(5000, true), (30_000, false)] {
        let mut log = Log::new();
        let committee = log.selection(Servers::ALL).unwrap();
        log.cast(committee, Vote::Complain(RunFault::Overdue.by_someone()));
        log.cast(Servers::ALL, Vote::Ready { nonce: [0; 32], lost_ms });
        log.interval(42, 20);
        assert_eq!(log.committee().is_some(), stays);
    }
}

/// These are the join's shuffle and the sort after it, while the stand-bys copied each checkpoint, far apart.
#[test]
fn the_honest_five_are_not_replaced_for_taking_over_at_the_slowest_step() {
    let mut log = Log::new();
    let committee = log.selection(Servers::ALL).unwrap();
    log.cast(committee, Vote::Complain(RunFault::CheckFailed.by_someone()));
    log.selection(Servers::ALL);
    for (took_ms, scheduled_ms) in [(61_900, 54_100), (10_200, 8100), (12_700, 11_200)] {
        log.report(Timing { took_ms, scheduled_ms, night_s: 2400, estimate: NIGHT, ..Timing::default() });
    }
    assert_eq!(log.active().setbacks.handovers, 0);
}

#[test]
fn the_last_committee_that_may_be_honest_may_waste_what_each_other_has() {
    let mut log = Log::new();
    for spoilt in 0..=20 {
        let committee = log.selection(Servers::ALL).unwrap();
        assert_eq!(log.allowance().in_hand > LEAST_RESERVE + GRACE, spoilt == 20);
        log.cast(committee, Vote::Complain(RunFault::CheckFailed.by_someone()));
    }
}

#[test]
fn processors_that_have_become_slower_are_allowed_for() {
    let mut log = Log::new();
    log.healthy_night(NEAR);
    let time_s = |processor_ms| {
        log.state.timetable(NIGHT).time_for(Work { processor_ms, ..WORK }, trips(NEAR), 0, NEAR).as_secs_f64()
    };
    assert!(time_s(WORK.processor_ms + 5000) >= time_s(WORK.processor_ms) + 5.0);
    assert!((time_s(0) - time_s(WORK.processor_ms)).abs() < 0.01);
}

#[test]
fn known_liars_are_not_selected_for_being_ready_first() {
    let (mut log, honest) = (Log::new(), servers(&[2, 3, 4, 6, 7]));
    log.night(FAR, |committee, interval, _| (committee == honest).then(|| healthy_s(FAR, interval)));
    let (quick, me) = (servers(&[1, 2, 3, 4, 5]), ServerId::ALL[1]);
    log.cast(quick, Vote::ready([0; 32]));
    let RunStage::Selecting(call) = &log.active().stage else { panic!("the liars were selected") };
    let votes_after =
        |seconds| log.active().selection_votes(call, me, [0; 32], 0, Duration::from_secs(seconds));
    assert_eq!((votes_after(9), votes_after(11)), (vec![], vec![Vote::Proceed]));
}

#[test]
fn one_late_night_of_the_honest_five_neither_frames_them_nor_keeps_them_out() {
    let (mut log, honest) = (Log::new(), servers(&[1, 2, 3, 4, 5]));
    log.selection(honest);
    log.cast(honest, Vote::Complain(RunFault::DidNotAttest.by_someone()));
    let spared = servers(&[3, 4, 5, 6, 7]);
    let mut night = |finishers: &[Servers]| {
        log.night(FAR, |committee, interval, _| {
            finishers.contains(&committee).then(|| healthy_s(FAR, interval))
        });
        log.state.suspects()
    };
    assert!(night(&[spared]).of_lying.contains(&honest.others()));
    assert_eq!(night(&[honest]), Suspects { of_lying: vec![honest.others()], of_delaying: Vec::new() });
}

#[test]
fn a_complaint_of_a_connection_to_nobody_counts_against_its_author() {
    let mut log = Log::new();
    log.selection(Servers::ALL);
    log.complain(ServerId::ALL[0], None);
    assert_eq!(log.active().setbacks.aborts[0].suspects(), servers(&[1]));
}

#[test]
fn a_server_that_once_crashed_is_not_shown_as_one_of_the_liars() {
    let mut log = Log::new();
    for (complainant, fault) in [(1, RunFault::Restarted), (3, RunFault::Local), (7, RunFault::CheckFailed)] {
        log.selection(servers(&[complainant, 2, 4, 5, 6]));
        log.cast(servers(&[complainant]), Vote::Complain(fault.by_someone()));
    }
    assert_eq!(log.state.suspects().of_lying.len(), 20);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]
    #[test]
    fn two_liars_spoil_twenty_committees_in_all_nights_together_and_stay_suspected(
        honest in 0..21_usize,
        moves in prop::collection::vec(0..60_u8, 1500),
    ) {
        let honest = Servers::committees().nth(honest).unwrap();
        let (mut log, mut moves, mut spoilt) = (Log::new(), moves.into_iter(), 0);
        log.healthy_night(FAR);
        for _ in 0..12 {
            let night = log.night(FAR, |committee, interval, scheduled_s| match moves.next() {
                Some(0) if committee != honest => None,
                Some(1) if committee != honest => Some(scheduled_s + 90.0),
                _ => Some(healthy_s(FAR, interval)),
            });
            spoilt += night.setbacks.intervals_redone + night.setbacks.handovers;
            let Suspects { of_lying, of_delaying } = log.state.suspects();
            let shown = Vec::from_iter([of_lying, of_delaying].into_iter().filter(|pairs| !pairs.is_empty()));
            prop_assert!(spoilt <= 20 && (spoilt == 0 || !shown.is_empty()));
            prop_assert!(shown.iter().all(|pairs| pairs.contains(&honest.others())));
        }
    }
}
