//! How long an interval should last, and how long its work should have taken.

use std::{
    mem,
    time::{Duration, Instant},
};

use gridlock_circuit::Tally;
use gridlock_platform::clock;
use gridlock_rules::run::{Allowance, LEAST_RESERVE, LinkSpeed, Timing, Trips, Work};

use crate::committee::member::{MemberContext, computing};

/// No interval is shorter, since a checkpoint costs votes and files even in a tiny run, whose steps take milliseconds.
pub(crate) const LEAST_LENGTH: Duration = Duration::from_secs(2);
/// What a member sends for each byte of a checkpoint, to seal it and to copy it to the stand-bys.
const BYTES_SENT_A_BYTE_SEALED: f64 = 1.6;
/// The part of the links' time that checkpoints should take.
const SHARE_OF_CHECKPOINTS: f64 = 0.02;

/// What members wait for as they connect and agree on keys, which the circuit does not count.
const TRIPS_OF_A_SET_UP: u64 = 80;
/// And as they vote on a checkpoint.
const TRIPS_AFTER_A_STEP: u64 = 2;

/// How long an interval should last after a checkpoint that sealed so many bytes on each machine. It ends with the first
/// step after that. See `journal/checkpoints/paying-for-checkpoints.md`.
///
/// A failure loses the interval, and the night's reserve pays for that. So it stakes at most half of what is left there:
/// intervals shrink with each failure and in a committee that lags, and grow again as quick work refills the reserve.
fn length_after(sealed_bytes: usize, links: LinkSpeed, allowance: Allowance) -> Duration {
    let sent_kilobytes = BYTES_SENT_A_BYTE_SEALED * sealed_bytes as f64 / 1e3;
    let cost_s = sent_kilobytes / f64::from(links.kilobytes_a_second.max(1));
    let reserve = allowance.in_hand.saturating_sub(allowance.grace).min(LEAST_RESERVE);
    Duration::from_secs_f64(cost_s / SHARE_OF_CHECKPOINTS).min(reserve / 2).max(LEAST_LENGTH)
}

/// An interval in progress.
pub(crate) struct Interval {
    pub began: Instant,
    /// The attempt's work before it.
    work_before: Work,
    /// The layers and trips of its steps.
    counted: Tally,
}

impl Interval {
    pub fn first(began: Instant) -> Self {
        Self {
            began,
            work_before: Work::default(),
            counted: Tally { trips: TRIPS_OF_A_SET_UP, ..Tally::default() },
        }
    }

    pub fn count_step(&mut self, step: Tally) {
        self.counted += Tally { trips: step.trips + TRIPS_AFTER_A_STEP, ..step };
    }

    /// Whether it has lasted long enough, after a checkpoint of `sealed_bytes` a machine. Ask only when it could end:
    /// if it goes on beyond [`LEAST_LENGTH`] the watchdog counts that against the committee.
    pub fn has_lasted(&self, context: &MemberContext<'_>, sealed_bytes: usize) -> bool {
        let (cx, age) = (context.cx, clock::since(self.began));
        if let Some(length) = cx.interval {
            return age >= length;
        }
        let length = computing(cx, context.active).map_or(LEAST_LENGTH, |(now, attempt)| {
            length_after(sealed_bytes, cx.links_among(attempt.present), now.allowance(&attempt))
        });
        if (LEAST_LENGTH..length).contains(&age) {
            context.watchdog.lock().prolong_interval();
        }
        age >= length
    }

    /// Ends it, and begins the next.
    pub fn end(&mut self, context: &MemberContext<'_>) -> Timing {
        context.watchdog.lock().end_interval();
        let total = context.meter.work();
        let (now, attempt) = computing(context.cx, context.active)
            .unwrap_or_else(|| (context.active.clone(), context.attempt.clone()));
        let links = context.cx.links_among(attempt.present);
        let work = total - mem::replace(&mut self.work_before, total);
        let took = clock::since(mem::replace(&mut self.began, clock::now()));
        let counted = mem::take(&mut self.counted);
        // A new committee restores its routes in layers that the circuit does not count again.
        let count = counted.trips + 2 * work.layers.saturating_sub(counted.layers);
        let trips = Trips { count, round_trip_us: now.round_trip_us(&attempt, links) };
        let busy_ms = work.processor_ms.try_into().unwrap_or(u32::MAX);
        Timing { busy_ms, ..context.timetable.timing(took, work, trips, context.progress_ppm(), links) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::measure::watchdog::tests::first_allowance;

    #[test]
    fn an_interval_pays_for_the_last_checkpoint_as_far_as_the_reserve_allows() {
        let links = LinkSpeed { kilobytes_a_second: 200_000, round_trip_us: 2500 };
        for (megabytes, reserve_used_s, length_s) in
            [(0, 0, 2), (20, 0, 8), (700, 0, 15), (700, 16, 7), (700, 30, 2), (700, 32, 2)]
        {
            let mut allowance = first_allowance();
            allowance.in_hand -= Duration::from_secs(reserve_used_s);
            let length = length_after(megabytes * 1_000_000, links, allowance);
            assert_eq!(
                length.as_secs_f64().round(),
                f64::from(length_s),
                "{megabytes} MB, {reserve_used_s} s"
            );
        }
    }
}
