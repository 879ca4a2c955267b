//! The sums of what each member has reported in one attempt.
//!
//! Two liars can make any honest report the middle one, and choose anew in each interval. The sums hold them to one
//! honest member's account of the whole attempt.
//!
//! The sums also show an honest member that is merely slow, with no timetable. Each reports only on itself. A liar can
//! hide, and is left to the rule of least waste. Two who claim to be idle have the rest measured against the quickest, so
//! the finding counts for one night only.

use std::collections::BTreeMap;

use gridlock_sharing::ServerId;
use serde::{Deserialize, Serialize};

use super::timing::{Timing, median};

/// A bottleneck has been busy this long beyond twice the middle member's time. That is more than a change costs.
const NOTABLE_MS: u64 = 10_000;

/// Those of one attempt.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Loads {
    by_member: BTreeMap<ServerId, Load>,
    booked: Load,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Load {
    sat_ms: u64,
    scheduled_ms: u64,
    busy_ms: u64,
}

impl Load {
    fn add(&mut self, timing: Timing) {
        self.sat_ms = self.sat_ms.saturating_add(timing.took_ms.into());
        self.scheduled_ms = self.scheduled_ms.saturating_add(timing.scheduled_ms.into());
        self.busy_ms = self.busy_ms.saturating_add(timing.busy_ms.into());
    }
}

impl Loads {
    /// Adds the five `reports` of an interval, and gives what to book for it. That is their middle, but in all the
    /// committee is charged no less than the middle sum, and given no more.
    pub fn note(&mut self, reports: &BTreeMap<ServerId, Timing>) -> Timing {
        for (&member, &timing) in reports {
            self.by_member.entry(member).or_default().add(timing);
        }
        let middle = Timing::median(&Vec::from_iter(reports.values().copied()));
        let timing = Timing {
            took_ms: middle.took_ms.max(self.unbooked_ms(|load| load.sat_ms)),
            scheduled_ms: middle.scheduled_ms.min(self.unbooked_ms(|load| load.scheduled_ms)),
            ..middle
        };
        self.booked.add(timing);
        timing
    }

    fn unbooked_ms(&self, sum: fn(&Load) -> u64) -> u32 {
        let middle_ms = median(self.by_member.values().map(sum));
        middle_ms.saturating_sub(sum(&self.booked)).try_into().unwrap_or(u32::MAX)
    }

    /// A member that is mostly busy, while the others mostly wait.
    pub fn bottleneck(&self) -> Option<ServerId> {
        let usual_ms = median(self.by_member.values().map(|load| load.busy_ms));
        let is_one = |load: &Load| {
            load.busy_ms > load.sat_ms / 2 && load.busy_ms.saturating_sub(NOTABLE_MS) / 2 > usual_ms
        };
        self.by_member.iter().find(|(_, load)| is_one(load)).map(|(&member, _)| member)
    }
}
