//! Rates that all connections of a listener share.

use std::time::Duration;

use tokio::sync::Mutex;

use crate::runtime::{Instant, sleep_until};

/// How far ahead of the rate it may be. Timers are no finer than a millisecond.
const BURST: Duration = Duration::from_millis(50);

/// A rate that is shared round robin: those who wait are served in order, and one that leaves owes nothing.
pub struct Throttle {
    bytes_a_second: Option<u32>,
    spent_until: Mutex<Instant>,
}

impl Throttle {
    /// With no rate, nobody ever waits.
    pub fn new(bytes_a_second: Option<u32>) -> Self {
        Self { bytes_a_second, spent_until: Instant::now().into() }
    }

    /// Waits for leave to move this many bytes, or whatever else the rate counts.
    pub async fn take(&self, bytes: usize) {
        let Some(rate) = self.bytes_a_second else { return };
        let mut spent_until = self.spent_until.lock().await;
        if *spent_until > Instant::now() + BURST {
            sleep_until(*spent_until - BURST).await;
        }
        *spent_until = Instant::now().max(*spent_until) + Duration::from_secs(bytes as u64) / rate;
    }
}
