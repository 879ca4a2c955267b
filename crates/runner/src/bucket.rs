//! A token bucket, kept as the time at which it will be full again (the generic cell rate algorithm).

use std::time::{Duration, Instant};

/// How many tokens a bucket gains, and how many it holds.
#[derive(Clone, Copy)]
pub(crate) struct Rate {
    pub a_second: u64,
    pub burst: u64,
}

pub(crate) struct TokenBucket {
    rate: Rate,
    full_at: Instant,
}

impl TokenBucket {
    /// A full one.
    pub fn new(rate: Rate) -> Self {
        Self { rate, full_at: Instant::now() }
    }

    /// Takes tokens, on credit if need be, and says how long to wait before using them.
    pub fn reserve(&mut self, tokens: u64, now: Instant) -> Duration {
        self.full_at = self.full_at.max(now) + self.time_to_gain(tokens);
        (self.full_at - now).saturating_sub(self.time_to_gain(self.rate.burst))
    }

    /// Takes tokens only if they are there.
    pub fn try_take(&mut self, tokens: u64, now: Instant) -> bool {
        let before = self.full_at;
        let were_there = self.reserve(tokens, now).is_zero();
        if !were_there {
            self.full_at = before;
        }
        were_there
    }

    fn time_to_gain(&self, tokens: u64) -> Duration {
        Duration::from_secs_f64(tokens as f64 / self.rate.a_second as f64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bucket_gives_its_burst_and_then_its_rate_however_often_it_is_asked() {
        let mut bucket = TokenBucket::new(Rate { a_second: 4, burst: 10 });
        let began = Instant::now();
        let mut taken_at =
            |second| (0..100).filter(|_| bucket.try_take(1, began + Duration::from_secs(second))).count();
        assert_eq!([0, 0, 1, 3, 1000].map(&mut taken_at), [10, 0, 4, 8, 10]);
    }
}
