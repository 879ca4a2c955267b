//! A token bucket: the one way in which the log limits what another server makes this one spend.

use std::time::{Duration, SystemTime};

use gridlock_charter::{SERVERS, ServerId};
use parking_lot::Mutex;

use crate::platform::Platform;

/// How fast a bucket fills, and how much it holds.
#[derive(Clone, Copy)]
pub struct Rate {
    /// In the long run.
    pub bytes_a_second: usize,
    /// What may be spent at once, in time at that rate.
    pub burst: Duration,
}

/// A bucket for each server. One that is not empty pays for anything, and may so be overdrawn once.
pub struct Allowances {
    rate: Rate,
    platform: Platform,
    /// How long each would take to fill up, as of when.
    deficits: Mutex<[(Duration, SystemTime); SERVERS]>,
}

impl Allowances {
    /// All are full at first.
    pub fn new(rate: Rate, platform: &Platform) -> Self {
        let deficits = Mutex::new([(Duration::ZERO, platform.now()); SERVERS]);
        Self { rate, platform: platform.clone(), deficits }
    }

    /// Takes `bytes` out, whatever is left, and gives how long the bucket will be overdrawn.
    pub fn charge(&self, server: ServerId, bytes: usize) -> Duration {
        let cost = Duration::from_secs_f64(bytes as f64 / self.rate.bytes_a_second as f64);
        let (deficit, as_of) = &mut self.deficits.lock()[server.index()];
        *deficit = deficit.saturating_sub(self.platform.since(*as_of)) + cost;
        *as_of = self.platform.now();
        deficit.saturating_sub(self.rate.burst)
    }

    /// What could be spent now without an overdraft.
    pub fn left(&self, server: ServerId) -> usize {
        self.charge(server, 0);
        let (deficit, _) = self.deficits.lock()[server.index()];
        self.bytes_in(self.rate.burst.saturating_sub(deficit))
    }

    /// Takes `bytes` out unless the bucket is empty, and says whether it did.
    pub fn try_charge(&self, server: ServerId, bytes: usize) -> bool {
        let has_some = self.left(server) > 0;
        if has_some {
            self.charge(server, bytes);
        }
        has_some
    }

    /// What a bucket gains in `time`.
    pub fn bytes_in(&self, time: Duration) -> usize {
        (time.as_secs_f64() * self.rate.bytes_a_second as f64) as usize
    }
}
