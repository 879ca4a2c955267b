//! How long an interval should last, and how long its work should have taken.

use std::{
    mem,
    time::{Duration, Instant},
};

use gridlock_platform::clock;
use gridlock_rules::run::{Timing, Work};

use crate::member::{MemberContext, computing};

/// An interval ends with the first step after this long. A failure loses one interval, and two liars can cause twenty. A
/// checkpoint costs votes and files even in a tiny run, whose steps take milliseconds.
pub(crate) const USUAL_LENGTH: Duration = Duration::from_secs(2);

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
        context.watchdog.lock().end_interval();
        let total = context.meter.work();
        let now = computing(context.cx, context.active);
        let links =
            context.cx.links_among(now.map_or(context.attempt.present, |(_, attempt)| attempt.present));
        let work = total - mem::replace(&mut self.work_before, total);
        let took = clock::since(mem::replace(&mut self.began, clock::now()));
        let busy_ms = work.processor_ms.try_into().unwrap_or(u32::MAX);
        Timing { busy_ms, ..context.timetable.timing(took, work, context.progress_ppm(), links) }
    }
}
