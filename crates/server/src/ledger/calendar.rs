//! When the open run closes. No one clock decides: it takes five servers to say that a cutoff has passed.

use std::collections::BTreeMap;

use gridlock_charter::{Cutoff, QUORUM, Schedule, ScheduleMode, ServerId};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};

/// The next cutoff, and who says that it has come.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Calendar {
    /// `None` until five servers have first told the time, and for ever if the charter has no cutoffs.
    next: Option<Cutoff>,
    readings_ms: BTreeMap<ServerId, i64>,
}

impl Calendar {
    /// The next cutoff.
    pub fn next(&self) -> Option<Cutoff> {
        self.next
    }

    /// Whether it would count if `server` now told the time.
    pub fn wants(&self, schedule: &Schedule, server: ServerId, now_ms: i64) -> bool {
        let is_due = match self.next {
            Some(cutoff) => now_ms >= cutoff.at.as_millisecond(),
            None => schedule.nightly.or(schedule.month_end).is_some(),
        };
        is_due && !self.readings_ms.contains_key(&server)
    }

    /// Counts a reading of a server's clock. If a cutoff has now passed, gives that run's mode.
    pub(super) fn count_reading(
        &mut self,
        schedule: &Schedule,
        server: ServerId,
        now_ms: i64,
    ) -> Option<ScheduleMode> {
        if self.wants(schedule, server, now_ms) {
            self.readings_ms.insert(server, now_ms);
        }
        if self.readings_ms.len() < QUORUM {
            return None;
        }
        // The median of five lies between two honest readings. Cutoffs that went by while the servers
        // were down are skipped: one run clears what several would have.
        let mut readings_ms: Vec<_> = std::mem::take(&mut self.readings_ms).into_values().collect();
        readings_ms.sort_unstable();
        let median = Timestamp::from_millisecond(readings_ms[QUORUM / 2]).ok();
        let next = median.and_then(|now| schedule.cutoff_after(now));
        std::mem::replace(&mut self.next, next).map(|passed| passed.mode)
    }
}
