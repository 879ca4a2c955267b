//! A full-size night takes hours, so one section of the timetable lasts many minutes and mixes kinds of step.

use super::*;

const NEAR: LinkSpeed = LinkSpeed { kilobytes_a_second: 300_000, round_trip_us: 2000 };
const FAR: LinkSpeed = LinkSpeed { kilobytes_a_second: 118_000, round_trip_us: 20_000 };
const INTERVAL_S: f64 = 40.0;
const BYTES_A_PROCESSOR_MS: u64 = 350_000;

#[derive(Clone, Copy)]
enum Kind {
    Join,
    Descent,
    Sweeps,
    Splitting,
    Pivots,
}

/// A phase's kind of step, the progress at its end in thousandths, and its gigabytes and layers.
type Phase = (Kind, u32, u64, u64);

/// About those of 400,000 firms and 12 million invoices.
const MARKET: [Phase; 10] = [
    (Kind::Join, 200, 22, 3000),
    (Kind::Descent, 302, 145, 50_000),
    (Kind::Sweeps, 326, 15, 10_000),
    (Kind::Splitting, 527, 408, 88_000),
    (Kind::Descent, 558, 56, 18_000),
    (Kind::Sweeps, 578, 13, 8000),
    (Kind::Splitting, 745, 337, 73_000),
    (Kind::Descent, 776, 38, 14_000),
    (Kind::Sweeps, 796, 13, 8000),
    (Kind::Pivots, 999, 250, 82_000),
];
/// With half as many accounts again it has fewer rounds of splitting, so other steps fall in each section.
const MANY_ACCOUNTS: [Phase; 10] = [
    (Kind::Join, 200, 22, 3000),
    (Kind::Descent, 323, 205, 50_000),
    (Kind::Sweeps, 352, 21, 10_000),
    (Kind::Splitting, 522, 437, 64_000),
    (Kind::Descent, 559, 79, 18_000),
    (Kind::Sweeps, 583, 18, 8000),
    (Kind::Splitting, 705, 312, 46_000),
    (Kind::Descent, 742, 54, 14_000),
    (Kind::Sweeps, 767, 18, 8000),
    (Kind::Pivots, 999, 298, 82_000),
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
                self.cast(committee, Vote::Ready { nonce: [0; 32], lost_ms: 40_000 });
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
                    *timing = timetable.timing(took, work, began_ppm, links);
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
        for spoilt_in in [None, Some(0), Some(3), Some(4), Some(7)] {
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
