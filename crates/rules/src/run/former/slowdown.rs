//! When f74d5809 found a committee too slow.

use serde::{Deserialize, Serialize};

use crate::run::Timing;

const TOLERATED_LAG_MS: i64 = 15_000;
const LONGEST_LEAD_MS: i64 = 120_000;
const MEMORY_MS: u64 = 60_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Slowdown(u32);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct SlowdownMeter {
    took_ms: u64,
    scheduled_ms: u64,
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
    pub fn record(&mut self, Timing { took_ms, scheduled_ms, night_s, .. }: Timing, head_start: u32) {
        if self.took_ms > MEMORY_MS {
            (self.took_ms, self.scheduled_ms) = (self.took_ms / 2, self.scheduled_ms / 2);
        }
        self.took_ms += u64::from(took_ms);
        self.scheduled_ms += u64::from(scheduled_ms);
        let head_start_ms = i64::from(night_s) * i64::from(head_start);
        let lag_ms = self.lag_ms.unwrap_or(-head_start_ms) + i64::from(took_ms) - i64::from(scheduled_ms);
        self.lag_ms = Some(lag_ms.clamp(-LONGEST_LEAD_MS - head_start_ms, 2 * TOLERATED_LAG_MS));
        self.is_too_late = lag_ms > TOLERATED_LAG_MS;
    }

    pub fn lagging_at(&self) -> Option<Slowdown> {
        let thousandths = self.took_ms * u64::from(Slowdown::NONE.0) / self.scheduled_ms.max(1);
        self.is_too_late.then(|| Slowdown(thousandths.try_into().unwrap_or(u32::MAX)))
    }
}
