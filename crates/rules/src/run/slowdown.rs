//! Whether a committee keeps to the timetable.
//!
//! Who slows a committee down cannot always be told: a liar may delay what it sends to one member, who
//! is then late for the others. That it *is* slow, all five can see. So with each checkpoint they report
//! how long the interval took, and how long the [`Timetable`](super::Timetable) gave it.
//! The ratio of the two is the *slowdown*. The median of five reports lies between two honest ones.

use serde::{Deserialize, Serialize};

use super::{Timing, Tolerance};

/// A committee is replaced when it has lost about what a change costs at full scale. Then changing in
/// vain at most doubles the loss.
const TOLERATED_LAG_MS: i64 = 15_000;
/// It may use up this much of the time that it has gained, and its head start. That evens out unequal steps and short stalls, and takes a
/// night no further than its timetable.
const LONGEST_LEAD_MS: i64 = 120_000;
/// A slowdown is averaged over about this much time, since the steps of the circuit differ.
const MEMORY_MS: u64 = 60_000;

/// Measured duration, in thousandths of the scheduled one. Less is better.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Slowdown(u32);

/// How one committee has fared.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct SlowdownMeter {
    took_ms: u64,
    scheduled_ms: u64,
    /// How far it is behind the timetable, which runs from its selection. Negative if it is ahead.
    lag_ms: Option<i64>,
    is_too_late: bool,
}

impl Slowdown {
    pub const NONE: Self = Self(1000);

    pub fn doubled(self) -> Self {
        Self(self.0.saturating_mul(2))
    }

    pub fn clearly_beats(self, other: Self) -> bool {
        self.0.saturating_add(self.0 / 4) < other.0
    }
}

impl SlowdownMeter {
    pub fn record(&mut self, Timing { took_ms, scheduled_ms, night_s, .. }: Timing, tolerance: Tolerance) {
        if self.took_ms > MEMORY_MS {
            (self.took_ms, self.scheduled_ms) = (self.took_ms / 2, self.scheduled_ms / 2);
        }
        self.took_ms += u64::from(took_ms);
        self.scheduled_ms += u64::from(scheduled_ms);
        let head_start_ms = i64::from(night_s) * i64::from(tolerance.head_start);
        let lag_ms = self.lag_ms.unwrap_or(-head_start_ms) + i64::from(took_ms) - i64::from(scheduled_ms);
        self.lag_ms = Some(lag_ms.clamp(-LONGEST_LEAD_MS - head_start_ms, 2 * TOLERATED_LAG_MS));
        self.is_too_late = lag_ms > TOLERATED_LAG_MS;
    }

    /// Its slowdown, if it has fallen too far behind.
    pub fn lagging_at(&self) -> Option<Slowdown> {
        let thousandths = self.took_ms * u64::from(Slowdown::NONE.0) / self.scheduled_ms.max(1);
        self.is_too_late.then(|| Slowdown(thousandths.try_into().unwrap_or(u32::MAX)))
    }
}
