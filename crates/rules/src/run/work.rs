//! The work of a circuit, and what it takes on given links.
//!
//! The floating-point numbers here only inform a server's own clock and status. None enters the replicated state.

use std::{
    ops::{AddAssign, Sub},
    time::Duration,
};

use gridlock_clearing::Estimate;
use serde::{Deserialize, Serialize};

/// Faster or nearer links than these make little difference, since the processors then set the pace.
const FASTEST_KILOBYTES_A_SECOND: u32 = 400_000;
const SHORTEST_ROUND_TRIP_US: u32 = 2000;
/// The slowest member sets the pace, and equal machines differ by half from one host to the next.
pub(super) const SLOWEST_PROCESSORS: f64 = 1.5;
/// What a trip takes besides its way: a thread must wake, and compute its layer.
const HANDLING_A_TRIP_US: f64 = 1000.0;
/// A file may come from three peers at once, so each may take three times its link time.
const LINK_TIMES_A_TRANSFER: u32 = 3;
/// Two liars may each use that up and then spoil the last byte, before an honest peer is asked.
const LINK_TIMES_A_COPY: u32 = 2 * LINK_TIMES_A_TRANSFER + 1;
/// An opening takes 13 at worst.
const ROUND_TRIPS_OF_A_SEAL: u32 = 20;
const BYTES_OF_A_SMALL_RUN: u64 = 10_000_000_000;

/// What a member sends, how often it must wait for the others, and how long it computes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Work {
    /// Sent by one member.
    pub bytes: u64,
    /// Of the circuit.
    pub layers: u64,
    /// Its processors' time, divided by their number. While it waits for nobody, all of them count as busy.
    /// An estimate has none.
    pub processor_ms: u64,
}

/// A server's links to the others, as it has measured them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkSpeed {
    /// What its link carries from all its peers together.
    pub kilobytes_a_second: u32,
    /// In microseconds.
    pub round_trip_us: u32,
}

/// The one-way trips that some work waits for, one after the other.
#[derive(Clone, Copy, Debug)]
pub struct Trips {
    /// How many.
    pub count: u64,
    /// That of the slowest link that they need, in microseconds.
    pub round_trip_us: u32,
}

impl Trips {
    /// Two for each layer of `work`.
    pub fn at_most(work: Work, links: LinkSpeed) -> Self {
        Self { count: work.layers.saturating_mul(2), round_trip_us: links.round_trip_us }
    }
}

impl Work {
    /// Whether a run with this estimate is small: about 400,000 invoices at most.
    pub fn is_small(self) -> bool {
        self.bytes < BYTES_OF_A_SMALL_RUN
    }
}

impl From<Estimate> for Work {
    fn from(estimate: Estimate) -> Self {
        Self { bytes: estimate.bytes(), layers: estimate.layers, processor_ms: 0 }
    }
}

impl AddAssign for Work {
    fn add_assign(&mut self, other: Self) {
        self.bytes = self.bytes.saturating_add(other.bytes);
        self.layers = self.layers.saturating_add(other.layers);
        self.processor_ms = self.processor_ms.saturating_add(other.processor_ms);
    }
}

impl Sub for Work {
    type Output = Self;

    fn sub(self, earlier: Self) -> Self {
        Self {
            bytes: self.bytes - earlier.bytes,
            layers: self.layers - earlier.layers,
            processor_ms: self.processor_ms - earlier.processor_ms,
        }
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

    /// The same, however fast the links are.
    pub(super) fn measured_seconds(self, work: Work) -> f64 {
        work.bytes as f64 / 1e3 / f64::from(self.kilobytes_a_second.max(1))
            + self.seconds(Work { bytes: 0, ..work })
    }

    /// The *nominal time* of `work`. Sending, waiting for round trips and computing overlap in part, so the longest of
    /// the three counts in full and the others by half.
    pub(super) fn nominal_seconds(self, work: Work) -> f64 {
        let times = [
            self.seconds(Work { layers: 0, ..work }),
            self.seconds(Work { bytes: 0, ..work }),
            SLOWEST_PROCESSORS * work.processor_ms as f64 / 1e3,
        ];
        (times.iter().sum::<f64>() + times.into_iter().fold(0.0, f64::max)) / 2.0
    }

    /// The sum of the three *floors* of `work`, as if nothing overlapped: its bytes, its `trips` and its processor time.
    pub(super) fn floors_seconds(self, work: Work, trips: Trips) -> f64 {
        let a_trip_us = f64::from(trips.round_trip_us) / 2.0 + HANDLING_A_TRIP_US;
        self.seconds(Work { layers: 0, ..work })
            + trips.count as f64 * a_trip_us / 1e6
            + work.processor_ms as f64 / 1e3
    }

    /// How long a peer may take to send so many bytes, while no committee is using the links.
    pub fn time_to_send(self, bytes: u64) -> Duration {
        self.link_time(bytes).saturating_mul(LINK_TIMES_A_TRANSFER)
    }

    /// How long it may then take to get a true copy of them.
    pub fn time_to_copy(self, bytes: u64) -> Duration {
        self.link_time(bytes).saturating_mul(LINK_TIMES_A_COPY)
    }

    /// How long a committee may take to verify and seal so many bytes, beside its circuit.
    pub fn time_to_seal(self, bytes: u64) -> Duration {
        self.time_to_copy(bytes)
            .saturating_add(ROUND_TRIPS_OF_A_SEAL * Duration::from_micros(self.round_trip_us.into()))
    }

    fn link_time(self, bytes: u64) -> Duration {
        Duration::from_micros(
            self.microseconds(Work { bytes, ..Work::default() }).try_into().unwrap_or(u64::MAX),
        )
    }

    /// Whether neither figure differs from the other's by more than half.
    pub fn is_about(self, other: Self) -> bool {
        let parts = [Work { bytes: 1 << 30, ..Work::default() }, Work { layers: 1, ..Work::default() }];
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
