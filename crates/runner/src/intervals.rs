//! How long an interval should last, and how long its work should have taken.

use std::{
    mem,
    time::{Duration, Instant},
};

use gridlock_rules::run::{Timing, Work};

use crate::{circuit::Circuit, member::MemberContext};

/// After an abort, an interval lasts at most this part of the time that its committee has worked. So a liar
/// who aborts at once throws away one step, and one who waits has first had to do the work.
const AGE_OVER_INTERVAL: u32 = 8;

/// A failure loses one interval, and a checkpoint costs a part of one. Both grow with the job: this
/// gives half a second up to 15,000 slots, 3 s at 600,000 and 20 s at 25 million. Most nights have no
/// failure, so their first committee takes twice that.
pub(crate) fn length(slots: usize, attempt_number: u32, aborts: u32, attempt_age: Duration) -> Duration {
    let seconds = ((slots as f64).sqrt() / 250.0).min(20.0) * if attempt_number == 0 { 2.0 } else { 1.0 };
    let usual = Duration::from_secs_f64(seconds.max(0.5));
    if aborts == 0 { usual } else { usual.min(attempt_age / AGE_OVER_INTERVAL) }
}

/// An interval in progress.
pub(crate) struct Interval {
    pub began: Instant,
    work: Work,
    largest_step: Work,
    /// The attempt's bytes and the run's layers that have been counted, in this interval or before.
    counted: Work,
}

impl Interval {
    pub fn first(began: Instant, run: &dyn Circuit) -> Self {
        let counted = Work { bytes: 0, layers: run.cost().layers() };
        Self { began, work: Work::default(), largest_step: Work::default(), counted }
    }

    /// Counts a step, and the checkpoint after it if there was one.
    pub fn count_step(&mut self, run: &dyn Circuit, bytes_sent: u64) {
        let total = Work { bytes: bytes_sent, layers: run.cost().layers() };
        let step =
            Work { bytes: total.bytes - self.counted.bytes, layers: total.layers - self.counted.layers };
        self.work += step;
        self.largest_step = self.largest_step.max(step);
        self.counted = total;
    }

    /// Ends it, and begins the next.
    pub fn end(&mut self, context: &MemberContext<'_>) -> Timing {
        let millis = |time: Duration| time.as_millis().try_into().unwrap_or(u32::MAX);
        let (work, links) = (mem::take(&mut self.work), *context.cx.links.lock());
        Timing {
            took_ms: millis(mem::replace(&mut self.began, Instant::now()).elapsed()),
            scheduled_ms: millis(context.time_for_interval(work)),
            spare_ms: millis(context.timetable.spare_time_for(work, links)),
            work,
            largest_step: mem::take(&mut self.largest_step),
            links,
            estimate: context.estimate,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: Duration = Duration::from_secs(7);
    const FULL_SCALE: usize = 25_000_000;

    #[test]
    fn a_liar_throws_away_one_step_and_an_eighth_of_what_it_has_worked() {
        let (mut attempt_age, mut saved) = (Duration::ZERO, Duration::ZERO);
        for _ in 0..100 {
            attempt_age += STEP;
            assert!(attempt_age - saved <= (STEP + attempt_age / 8).min(Duration::from_secs(30)));
            if attempt_age - saved >= length(FULL_SCALE, 1, 1, attempt_age) {
                saved = attempt_age;
            }
        }
        assert_eq!(length(FULL_SCALE, 1, 1, attempt_age), length(FULL_SCALE, 1, 0, Duration::ZERO));
    }
}
