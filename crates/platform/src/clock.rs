//! The time, for threads.

use std::time::{Duration, Instant, SystemTime};

use crate::simulation;

/// For measuring intervals. It never goes back.
#[inline]
pub fn now() -> Instant {
    simulation::current().map_or_else(Instant::now, |simulation| simulation.now())
}

/// The time since an earlier [`now`].
#[inline]
pub fn since(then: Instant) -> Duration {
    now().saturating_duration_since(then)
}

/// What this machine believes the date to be. It may step either way, so never measure an interval by it.
pub fn date() -> SystemTime {
    simulation::current().map_or_else(SystemTime::now, |simulation| simulation.date())
}
