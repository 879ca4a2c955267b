//! A token bucket for each server: the one way in which the log limits what another makes this one spend.

use std::time::{Duration, SystemTime};

use gridlock_net::{Rate, TokenBucket};
use gridlock_platform::Platform;
use gridlock_platform::sync::Mutex;
use gridlock_protocol::{SERVERS, ServerId};

/// The tokens are bytes. A bucket that is not empty pays for anything, and may so be overdrawn once.
pub struct Allowances {
    rate: Rate,
    platform: Platform,
    buckets: Mutex<[TokenBucket<SystemTime>; SERVERS]>,
}

impl Allowances {
    /// All are full at first.
    pub fn new(rate: Rate, platform: &Platform) -> Self {
        let buckets = Mutex::new(ServerId::ALL.map(|_| TokenBucket::new(rate)));
        Self { rate, platform: platform.clone(), buckets }
    }

    /// Takes `bytes` out, whatever is left, and gives how long the bucket will be overdrawn.
    pub fn charge(&self, server: ServerId, bytes: usize) -> Duration {
        self.buckets.lock()[server.index()].reserve(bytes as u64, self.platform.now())
    }

    /// What could be spent now without an overdraft.
    pub fn left(&self, server: ServerId) -> usize {
        self.buckets.lock()[server.index()].left(self.platform.now()) as usize
    }

    /// Takes `bytes` out unless the bucket is overdrawn, and says whether it did.
    pub fn try_charge(&self, server: ServerId, bytes: usize) -> bool {
        self.buckets.lock()[server.index()].try_overdraw(bytes as u64, self.platform.now())
    }

    /// Takes `bytes` out as soon as the bucket is not overdrawn.
    pub async fn charge_when_able(&self, server: ServerId, bytes: usize) {
        while !self.try_charge(server, bytes) {
            self.platform.sleep(self.charge(server, 0)).await;
        }
    }

    /// What a bucket gains in `time`.
    pub fn bytes_in(&self, time: Duration) -> usize {
        self.rate.tokens_in(time) as usize
    }
}
