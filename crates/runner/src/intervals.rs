//! How long an interval should last, and how long its work should have taken.

use std::time::{Duration, Instant};

use gridlock_clearing::Run;
use gridlock_rules::run::Timing;

/// After an abort, an interval lasts at most this part of the time that its committee has worked. So a liar
/// who aborts at once throws away one step, and one who waits has first had to do the work.
const AGE_OVER_INTERVAL: u32 = 8;

/// The speed that is expected of a committee: what a link of 1 Gbit/s carries, and a layer among near servers.
/// The circuit fixes how many bytes and layers there are, so a liar cannot add to either.
const EXPECTED_BYTES_A_SECOND: f64 = 110e6;
const EXPECTED_LAYER_TIME: Duration = Duration::from_millis(4);

/// A failure loses one interval, and a checkpoint costs a part of one. Both grow with the job: this
/// gives half a second up to 15,000 slots, 3 s at 600,000 and 20 s at 25 million.
pub(crate) fn length(slots: usize, aborts: u32, attempt_age: Duration) -> Duration {
    let usual = Duration::from_secs_f64(((slots as f64).sqrt() / 250.0).clamp(0.5, 20.0));
    if aborts == 0 { usual } else { usual.min(attempt_age / AGE_OVER_INTERVAL) }
}

/// The clock and the counted work at the start of an interval.
pub(crate) struct IntervalStart {
    pub began: Instant,
    bytes_sent: u64,
    layers: u64,
}

impl IntervalStart {
    pub fn new(began: Instant, run: &Run, bytes_sent: u64) -> Self {
        Self { began, bytes_sent, layers: run.cost().layers() }
    }

    /// From its start until that of the `next`.
    pub fn until(&self, next: &Self, round_trip: Duration) -> Timing {
        let (bytes, layers) = (next.bytes_sent - self.bytes_sent, next.layers - self.layers);
        let expected = bytes as f64 / EXPECTED_BYTES_A_SECOND
            + EXPECTED_LAYER_TIME.max(round_trip).as_secs_f64() * layers as f64;
        let millis = |seconds: f64| (seconds * 1e3) as u32;
        Timing { took_ms: millis((next.began - self.began).as_secs_f64()), expected_ms: millis(expected) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: Duration = Duration::from_secs(7);
    const FULL_SCALE: usize = 25_000_000;

    #[test]
    fn a_liar_throws_away_one_step_and_an_eighth_of_what_it_has_worked() {
        let (mut attempt_age, mut saved) = (Duration::ZERO, Duration::ZERO);
        for _ in 0..100 {
            attempt_age += STEP;
            assert!(attempt_age - saved <= (STEP + attempt_age / 8).min(Duration::from_secs(30)));
            if attempt_age - saved >= length(FULL_SCALE, 1, attempt_age) {
                saved = attempt_age;
            }
        }
        assert_eq!(length(FULL_SCALE, 1, attempt_age), length(FULL_SCALE, 0, Duration::ZERO));
    }
}
