//! The token bucket, by which a server limits what each firm and each peer makes it spend.

use std::time::{Duration, Instant, SystemTime};

/// How many tokens a bucket gains, and how many it holds.
#[derive(Clone, Copy)]
pub struct Rate {
    /// In the long run.
    pub a_second: u64,
    /// What may be taken at once.
    pub burst: u64,
}

impl Rate {
    /// With a burst of what is gained in so many seconds.
    pub const fn with_burst_seconds(a_second: u64, seconds: u64) -> Self {
        Self { a_second, burst: a_second * seconds }
    }

    /// What a bucket gains in `time`.
    pub fn tokens_in(self, time: Duration) -> u64 {
        (time.as_secs_f64() * self.a_second as f64) as u64
    }

    fn time_to_gain(self, tokens: u64) -> Duration {
        Duration::from_secs_f64(tokens as f64 / self.a_second as f64)
    }
}

/// A reading of a clock.
pub trait Time: Copy {
    /// Zero if the clock has been set back.
    fn since(self, earlier: Self) -> Duration;
}

impl Time for Instant {
    fn since(self, earlier: Self) -> Duration {
        self.saturating_duration_since(earlier)
    }
}

impl Time for SystemTime {
    fn since(self, earlier: Self) -> Duration {
        self.duration_since(earlier).unwrap_or_default()
    }
}

/// A token bucket that can be overdrawn. Setting the clock back neither fills nor empties it.
pub struct TokenBucket<T = Instant> {
    rate: Rate,
    /// How long it would take to fill up.
    deficit: Duration,
    as_of: Option<T>,
}

impl<T: Time> TokenBucket<T> {
    /// A full one.
    pub fn new(rate: Rate) -> Self {
        Self { rate, deficit: Duration::ZERO, as_of: None }
    }

    /// Takes tokens, on credit if need be, and says for how long the bucket will be overdrawn.
    pub fn reserve(&mut self, tokens: u64, now: T) -> Duration {
        self.refill(now);
        self.deficit += self.rate.time_to_gain(tokens);
        self.deficit.saturating_sub(self.rate.time_to_gain(self.rate.burst))
    }

    /// Takes tokens only if they are there.
    pub fn try_take(&mut self, tokens: u64, now: T) -> bool {
        let are_there = self.left(now) >= tokens;
        self.reserve(if are_there { tokens } else { 0 }, now);
        are_there
    }

    /// Takes any number of tokens unless the bucket is overdrawn already, so that nothing is too large to pass.
    pub fn try_overdraw(&mut self, tokens: u64, now: T) -> bool {
        self.try_overdraw_beyond(0, tokens, now)
    }

    /// The same, if the bucket is overdrawn by no more than `credit`.
    pub fn try_overdraw_beyond(&mut self, credit: u64, tokens: u64, now: T) -> bool {
        let is_granted = self.reserve(0, now) <= self.rate.time_to_gain(credit);
        self.reserve(if is_granted { tokens } else { 0 }, now);
        is_granted
    }

    /// What could be taken without an overdraft.
    pub fn left(&mut self, now: T) -> u64 {
        self.refill(now);
        self.rate.tokens_in(self.rate.time_to_gain(self.rate.burst).saturating_sub(self.deficit))
    }

    /// Whether it is as good as new.
    pub fn is_full(&mut self, now: T) -> bool {
        self.refill(now);
        self.deficit.is_zero()
    }

    fn refill(&mut self, now: T) {
        if let Some(then) = self.as_of.replace(now) {
            self.deficit = self.deficit.saturating_sub(now.since(then));
        }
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
