//! How long a peer takes to answer on the circuit's own connections, while those are in use.

use std::time::{Duration, Instant};

pub(super) const PING_EVERY: Duration = Duration::from_millis(50);
/// The mean is of about so many answers, which is ten seconds or so.
const ANSWERS_KEPT: u32 = 160;
/// Fewer say too little.
const FEWEST_ANSWERS: u32 = 20;
/// A single stall counts for no more, since no choice of roles would have hidden it.
const LONGEST_ANSWER: Duration = Duration::from_millis(250);

/// One peer's.
#[derive(Default)]
pub(super) struct Echo {
    /// When the ping left that has no answer yet.
    pinged_at: Option<Instant>,
    answers: u32,
    mean: Duration,
}

impl Echo {
    /// Says whether to send a ping `now`. Only one is on its way at a time.
    pub fn ping(&mut self, now: Instant) -> bool {
        let is_due = self.pinged_at.is_none();
        self.pinged_at.get_or_insert(now);
        is_due
    }

    /// One that nobody has asked for is ignored.
    pub fn note_pong(&mut self, now: Instant) {
        if let Some(at) = self.pinged_at.take() {
            self.answers = (self.answers + 1).min(ANSWERS_KEPT);
            self.mean = (self.mean * (self.answers - 1) + (now - at).min(LONGEST_ANSWER)) / self.answers;
        }
    }

    pub fn round_trip(&self) -> Option<Duration> {
        (self.answers >= FEWEST_ANSWERS).then_some(self.mean)
    }
}

#[cfg(test)]
mod tests {
    use gridlock_platform::clock;

    use super::*;

    #[test]
    fn the_mean_follows_the_latest_answers_and_ignores_those_that_were_not_asked_for() {
        let (mut echo, mut now) = (Echo::default(), clock::now());
        let mut answer = |count, millis| {
            for _ in 0..count {
                assert!(echo.ping(now) && !echo.ping(now + PING_EVERY));
                [millis, 0].into_iter().for_each(|it| echo.note_pong(now + Duration::from_millis(it)));
                now += Duration::from_secs(10);
            }
            echo.round_trip().map(|it| it.as_millis())
        };
        assert_eq!([answer(19, 4), answer(1, 4), answer(140, 4)], [None, Some(4), Some(4)]);
        assert_eq!([answer(1, 9000), answer(800, 30)], [Some(5), Some(29)]);
    }
}
