//! Kinds of step differ in pace, and a section of the timetable need not have the same kind on every night.

use super::*;

const NEAR: LinkSpeed = LinkSpeed { kilobytes_a_second: 300_000, round_trip_us: 2000 };
const FAR: LinkSpeed = LinkSpeed { kilobytes_a_second: 118_000, round_trip_us: 20_000 };
const INTERVAL_S: f64 = 3.5;
const BYTES_A_PROCESSOR_MS: u64 = 350_000;

#[derive(Clone, Copy)]
enum Kind {
    Join,
    Descent,
    Sweeps,
    Splitting,
    Distribution,
}

/// A phase's kind of step, the progress at its end in thousandths, and its gigabytes and layers.
type Phase = (Kind, u32, u64, u64);

/// As measured for 400,000 firms and 12 million invoices.
const MARKET: [Phase; 5] = [
    (Kind::Join, 200, 29, 5200),
    (Kind::Descent, 792, 173, 57_200),
    (Kind::Sweeps, 834, 18, 8400),
    (Kind::Splitting, 937, 36, 14_600),
    (Kind::Distribution, 999, 9, 3000),
];
/// Made up after `spot`, which has one invoice a pair and so wider steps. Of the borders, only that before the splitting
/// depends on the schedule.
const MANY_ACCOUNTS: [Phase; 5] = [
    (Kind::Join, 200, 34, 5200),
    (Kind::Descent, 792, 336, 61_000),
    (Kind::Sweeps, 874, 49, 11_500),
    (Kind::Splitting, 937, 74, 16_000),
    (Kind::Distribution, 999, 11, 3000),
];

fn work_of(&(_, _, gigabytes, layers): &Phase) -> Work {
    let bytes = gigabytes * 1_000_000_000;
    Work { bytes, layers, processor_ms: bytes / BYTES_A_PROCESSOR_MS }
}

impl Log {
    /// Plays a night on which each kind of step takes its `pace` times its nominal time, and returns the handovers.
    /// A check fails as the phase `spoilt_in` begins, which loses an interval.
    fn night_of(
        &mut self,
        phases: &[Phase],
        links: LinkSpeed,
        pace: [f64; 5],
        spoilt_in: Option<usize>,
    ) -> u32 {
        let mut estimate = Work::default();
        phases.iter().for_each(|phase| estimate += Work { processor_ms: 0, ..work_of(phase) });
        let (timetable, mut began_ppm) = (self.state.timetable(estimate), 0);
        for (number, phase @ &(kind, end, ..)) in phases.iter().enumerate() {
            if spoilt_in == Some(number) {
                let committee = self.committee().or_else(|| self.selection(Servers::ALL)).unwrap();
                self.cast(committee, Vote::Complain(RunFault::CheckFailed.by_someone()));
                self.cast(committee, Vote::Ready { nonce: [0; 32], lost_ms: (1e3 * INTERVAL_S) as u32 });
            }
            let whole = work_of(phase);
            let seconds = pace[kind as usize] * links.nominal_seconds(whole);
            let count = (seconds / INTERVAL_S).ceil() as u64;
            let work = Work {
                bytes: whole.bytes / count,
                layers: whole.layers / count,
                processor_ms: whole.processor_ms / count,
            };
            let took = Duration::from_secs_f64(seconds / count as f64);
            let step_ppm = (1000 * end - began_ppm) / count as u32;
            for _ in 0..count {
                let committee = self.committee().or_else(|| self.selection(Servers::ALL)).unwrap();
                let mut vote = self.checkpoint(0);
                if let Vote::Checkpoint { checkpoint, timing, .. } = &mut vote {
                    *timing = timetable.timing(took, work, Trips::at_most(work, links), began_ppm, links);
                    began_ppm += step_ppm;
                    checkpoint.progress_ppm = began_ppm;
                }
                self.cast(committee, vote);
            }
        }
        let handovers = self.active().setbacks.handovers;
        self.finish_and_begin_the_next();
        handovers
    }
}

/// Measured steps took 1 to 1.3 times their nominal time, so each kind is tried at both.
fn assert_the_second_night_has_no_handover(first: &[Phase], second: &[Phase]) {
    for (links, slow_kinds) in [NEAR, FAR].into_iter().flat_map(|links| (0..32).map(move |it| (links, it))) {
        let pace = std::array::from_fn(|kind| if slow_kinds >> kind & 1 == 1 { 1.3 } else { 1.0 });
        let mut log = Log::new();
        assert_eq!(log.night_of(first, links, pace, None), 0);
        let after_the_first = log.state.clone();
        for spoilt_in in (0..second.len()).map(Some).chain([None]) {
            log.state = after_the_first.clone();
            assert_eq!(log.night_of(second, links, pace, spoilt_in), 0, "{links:?}, {pace:?}, {spoilt_in:?}");
        }
    }
}

#[test]
fn no_healthy_committee_is_replaced_on_a_second_night_even_after_one_was_spoilt() {
    assert_the_second_night_has_no_handover(&MARKET, &MARKET);
}

#[test]
fn nor_when_the_schedule_has_become_shorter() {
    assert_the_second_night_has_no_handover(&MARKET, &MANY_ACCOUNTS);
}

#[test]
fn nor_when_it_has_become_longer() {
    assert_the_second_night_has_no_handover(&MANY_ACCOUNTS, &MARKET);
}
