//! Shares a member's link among its four outboxes, and keeps them from sending more than it carries.
//!
//! Left to TCP, four connections fill the queue in front of the link until it drops packets, and an urgent message
//! waits behind all that the other three have sent. With the pacer the queue forms in the outboxes, where the most
//! urgent message to any peer goes first.
//!
//! Nobody states the link's rate. Members receive as much as they send, so the pacer takes the most that has ever
//! *arrived* in a while. It sends a little faster than that, and so finds out if the link could carry more.
//! A liar can make the estimate too high, and then TCP sets the pace again. By flooding the probe it can also make
//! it start low, though not under [`LEAST_RATE`].

use std::time::{Duration, Instant};

use gridlock_circuit::Urgency;
use gridlock_platform::sync::Mutex;
use gridlock_sharing::ServerId;

/// Arrivals are averaged over this long, since after a lost packet much is delivered at once.
const SAMPLE: Duration = Duration::from_millis(500);
/// In bytes a second. Slower links are left to TCP.
const LEAST_RATE: f64 = 20e6;
/// How much faster than its estimate it sends.
const GAIN: f64 = 1.02;
/// How long the queue in front of the link may be. It covers a sender that wakes late.
const QUEUE: Duration = Duration::from_millis(4);

pub(super) struct Pacer(Mutex<State>);

struct State {
    /// In bytes a second. It never falls.
    rate: f64,
    /// When the current sample began, and what has arrived since.
    sample: (Instant, usize),
    /// When the link will have sent all that it was given.
    idle_at: Instant,
    /// By peer, the first message of an outbox that is waiting for its turn.
    waiting: [Option<Urgency>; ServerId::COUNT],
}

impl Pacer {
    /// The link is known to carry at least so many bytes a second.
    pub fn new(least_rate: f64, now: Instant) -> Self {
        let waiting = Default::default();
        Self(State { rate: least_rate.max(LEAST_RATE), sample: (now, 0), idle_at: now, waiting }.into())
    }

    pub fn count_arrival(&self, bytes: usize, now: Instant) {
        let mut state = self.0.lock();
        state.sample.1 += bytes;
        let (began, arrived) = state.sample;
        if now >= began + SAMPLE {
            state.rate = state.rate.max(arrived as f64 / (now - began).as_secs_f64());
            state.sample = (now, 0);
        }
    }

    pub fn count_departure(&self, bytes: usize, now: Instant) {
        let mut state = self.0.lock();
        state.idle_at = state.idle_at.max(now) + Duration::from_secs_f64(bytes as f64 / (GAIN * state.rate));
    }

    /// When the outbox for `peer` should ask again, unless it may send now.
    ///
    /// Outboxes with less urgent messages wait until the queue is shorter, so they go only if the first does not.
    pub fn not_before(&self, peer: ServerId, urgency: Urgency, now: Instant) -> Option<Instant> {
        let mut state = self.0.lock();
        state.waiting[peer.index()] = None;
        let is_first = state.waiting.iter().all(|&other| other <= Some(urgency));
        let wait = state.idle_at.saturating_duration_since(now + if is_first { QUEUE } else { QUEUE / 3 });
        (!wait.is_zero()).then(|| {
            state.waiting[peer.index()] = Some(urgency);
            now + wait
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MILLISECOND: Duration = Duration::from_millis(1);

    #[test]
    fn the_most_urgent_outbox_goes_first_but_holds_up_no_other_for_long() {
        let (start, [first, second, ..]) = (Instant::now(), ServerId::ALL);
        let pacer = Pacer::new(1e8, start);
        assert_eq!(pacer.not_before(second, Urgency::default(), start), None);
        pacer.count_departure(2_000_000, start);
        let sooner = pacer.not_before(first, Urgency::HIGHEST, start).unwrap();
        let later = pacer.not_before(second, Urgency::default(), start).unwrap();
        assert!(start + 15 * MILLISECOND < sooner && sooner < later && later < start + 20 * MILLISECOND);
        assert!(pacer.not_before(second, Urgency::default(), sooner).is_some());
        assert_eq!(pacer.not_before(second, Urgency::default(), later), None);
    }

    #[test]
    fn the_rate_rises_to_what_arrives_and_never_falls() {
        let start = Instant::now();
        let pacer = Pacer::new(1e8, start);
        for (samples, bytes, rate) in [(1, 1000, 1e8), (2, 400_000_000, 8e8), (3, 0, 8e8)] {
            pacer.count_arrival(bytes, start + samples * SAMPLE);
            assert_eq!(pacer.0.lock().rate, rate);
        }
    }
}
