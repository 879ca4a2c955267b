//! How busy each member has been, which shows an honest one that is merely slow, with no timetable.
//!
//! Each reports only on itself. A liar can hide, and is left to the rule of least waste. Two who claim to be idle have
//! the rest measured against the quickest, so the finding counts for one night only.

use std::collections::BTreeMap;

use gridlock_sharing::ServerId;
use serde::{Deserialize, Serialize};

use super::timing::{Timing, median};

/// A bottleneck has been busy this long beyond twice the middle member's time. That is more than a change costs.
const NOTABLE_MS: u64 = 10_000;

/// Those of one attempt.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Loads(BTreeMap<ServerId, Load>);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Load {
    sat_ms: u64,
    busy_ms: u64,
}

impl Loads {
    pub fn note(&mut self, member: ServerId, timing: Timing) {
        let load = self.0.entry(member).or_default();
        load.sat_ms = load.sat_ms.saturating_add(timing.took_ms.into());
        load.busy_ms = load.busy_ms.saturating_add(timing.busy_ms.into());
    }

    /// A member that is mostly busy, while the others mostly wait.
    pub fn bottleneck(&self) -> Option<ServerId> {
        let usual_ms = median(self.0.values().map(|load| load.busy_ms));
        let is_one = |load: &Load| {
            load.busy_ms > load.sat_ms / 2 && load.busy_ms.saturating_sub(NOTABLE_MS) / 2 > usual_ms
        };
        self.0.iter().find(|(_, load)| is_one(load)).map(|(&member, _)| member)
    }
}
