//! How long an interval should last, and how long its work should have taken.

use std::{
    mem,
    time::{Duration, Instant},
};

use gridlock_platform::clock;
use gridlock_rules::run::{Timing, Work};

use crate::member::MemberContext;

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
    /// The attempt's work before it.
    work_before: Work,
}

impl Interval {
    pub fn first(began: Instant) -> Self {
        Self { began, work_before: Work::default() }
    }

    /// Ends it, and begins the next.
    pub fn end(&mut self, context: &MemberContext<'_>) -> Timing {
        let (total, links) = (context.meter.work(), *context.cx.links.lock());
        let work = total - mem::replace(&mut self.work_before, total);
        let took = clock::since(mem::replace(&mut self.began, clock::now()));
        context.timetable.timing(took, work, context.progress_ppm(), links)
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
