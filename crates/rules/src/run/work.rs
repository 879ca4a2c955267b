//! The work of a circuit, and what it takes on given links.
//!
//! The floating-point numbers here only inform a server's own clock and status. None enters the replicated state.

use std::ops::AddAssign;

use gridlock_clearing::Estimate;
use serde::{Deserialize, Serialize};

/// What a member sends for a thousand AND gates, checkpoints and TLS included.
const BYTES_A_THOUSAND_GATES: u64 = 180;
/// Faster or nearer links than these make little difference, since the processors then set the pace.
const FASTEST_KILOBYTES_A_SECOND: u32 = 400_000;
const SHORTEST_ROUND_TRIP_US: u32 = 2000;

/// What a member sends, and how often it must wait for the others.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Work {
    /// Sent by one member.
    pub bytes: u64,
    /// Of the circuit.
    pub layers: u64,
}

/// A server's links to the others, as it has measured them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkSpeed {
    /// What its link carries from all its peers together.
    pub kilobytes_a_second: u32,
    /// In microseconds.
    pub round_trip_us: u32,
}

impl Work {
    /// The larger of each figure.
    pub fn max(self, other: Self) -> Self {
        Self { bytes: self.bytes.max(other.bytes), layers: self.layers.max(other.layers) }
    }

    /// What this becomes in a run that is estimated at `to`, if it was part of one that was estimated at `from`.
    pub(super) fn scaled(self, from: Self, to: Self) -> Self {
        let scale = |part: u64, from: u64, to: u64| (part as f64 * to as f64 / from.max(1) as f64) as u64;
        Self {
            bytes: scale(self.bytes, from.bytes, to.bytes),
            layers: scale(self.layers, from.layers, to.layers),
        }
    }
}

impl From<Estimate> for Work {
    fn from(Estimate { and_gates, layers }: Estimate) -> Self {
        Self { bytes: and_gates / 1000 * BYTES_A_THOUSAND_GATES, layers }
    }
}

impl AddAssign for Work {
    fn add_assign(&mut self, other: Self) {
        self.bytes = self.bytes.saturating_add(other.bytes);
        self.layers = self.layers.saturating_add(other.layers);
    }
}

/// Links that have not been measured are taken to be slow.
impl Default for LinkSpeed {
    fn default() -> Self {
        Self { kilobytes_a_second: 8000, round_trip_us: 0 }
    }
}

impl LinkSpeed {
    /// The *link time* of `work`: its bytes at the links' rate, and a round trip for each layer.
    pub(super) fn microseconds(self, work: Work) -> u128 {
        u128::from(work.bytes) * 1000
            / u128::from(self.kilobytes_a_second.clamp(1, FASTEST_KILOBYTES_A_SECOND))
            + u128::from(work.layers) * u128::from(self.round_trip_us.max(SHORTEST_ROUND_TRIP_US))
    }

    /// The same in seconds.
    pub(super) fn seconds(self, work: Work) -> f64 {
        self.microseconds(work) as f64 / 1e6
    }

    /// Whether neither figure differs from the other's by more than half.
    pub fn is_about(self, other: Self) -> bool {
        let parts = [Work { bytes: 1 << 30, layers: 0 }, Work { bytes: 0, layers: 1 }];
        let times = parts.map(|work| (self.microseconds(work), other.microseconds(work)));
        times.into_iter().all(|(ours, theirs)| 2 * ours.max(theirs) <= 3 * ours.min(theirs))
    }

    /// The worse of each figure.
    pub(super) fn worse(self, other: Self) -> Self {
        Self {
            kilobytes_a_second: self.kilobytes_a_second.min(other.kilobytes_a_second),
            round_trip_us: self.round_trip_us.max(other.round_trip_us),
        }
    }
}
