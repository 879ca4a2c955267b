//! Whether a committee is fast enough to keep.
//!
//! Who slows a committee down cannot always be told: a liar may delay what it sends to one member, who
//! is then late for the others. That it *is* slow, all five can see. So with each checkpoint they report
//! how long the interval took, and its *expected duration* on the links that operators are asked to have.
//! The ratio of the two is the *slowdown*. The median of five reports lies between two honest ones.

use serde::{Deserialize, Serialize};

use super::Timing;

/// A committee is replaced when it has lost about what a change costs at full scale. Then changing in
/// vain at most doubles the loss.
const TOLERATED_LAG_MS: u64 = 15_000;
/// The first interval to lose more than this counts for only this much. Setting up permutations takes longer than
/// expected in any committee, and to replace one for that would only make the next do the same.
const LAG_OF_A_SET_UP_MS: u64 = 10_000;
/// A slowdown is averaged over about this much time, since the steps of the circuit differ.
const MEMORY_MS: u64 = 60_000;

/// Measured duration, in thousandths of the expected duration. Less is better.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Slowdown(u32);

/// How one committee has fared.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct SlowdownMeter {
    took_ms: u64,
    expected_ms: u64,
    /// How far it has fallen behind since it last kept up. Being ahead earns nothing.
    lag_ms: u64,
    was_excused: bool,
}

impl Slowdown {
    pub const NONE: Self = Self(1000);

    pub fn doubled(self) -> Self {
        Self(self.0.saturating_mul(2))
    }

    /// What to expect of a committee when some committee has sustained this slowdown.
    pub fn with_leeway(self) -> Self {
        Self(self.0.saturating_add(self.0 / 2)).min(Self::NONE)
    }

    pub fn clearly_beats(self, other: Self) -> bool {
        self.0.saturating_add(self.0 / 4) < other.0
    }
}

impl SlowdownMeter {
    pub fn record(&mut self, interval: Timing, expected: Slowdown) {
        let (took_ms, expected_ms) = (u64::from(interval.took_ms), u64::from(interval.expected_ms));
        if self.took_ms > MEMORY_MS {
            (self.took_ms, self.expected_ms) = (self.took_ms / 2, self.expected_ms / 2);
        }
        self.took_ms += took_ms;
        self.expected_ms += expected_ms;
        let allowed_ms = expected_ms * u64::from(expected.0) / u64::from(Slowdown::NONE.0);
        let excusable_ms = allowed_ms + LAG_OF_A_SET_UP_MS;
        let counted_ms = if self.was_excused { took_ms } else { took_ms.min(excusable_ms) };
        self.was_excused |= took_ms > excusable_ms;
        self.lag_ms = (self.lag_ms + counted_ms).saturating_sub(allowed_ms).min(2 * TOLERATED_LAG_MS);
    }

    /// Its slowdown, if it has worked long enough for that to mean something.
    pub fn settled_slowdown(&self) -> Option<Slowdown> {
        (self.took_ms > MEMORY_MS / 2).then(|| self.slowdown())
    }

    /// Its slowdown, if it has fallen too far behind.
    pub fn lagging_at(&self) -> Option<Slowdown> {
        (self.lag_ms > TOLERATED_LAG_MS).then(|| self.slowdown())
    }

    fn slowdown(&self) -> Slowdown {
        Slowdown(
            (self.took_ms * u64::from(Slowdown::NONE.0) / self.expected_ms.max(1))
                .try_into()
                .unwrap_or(u32::MAX),
        )
    }
}
