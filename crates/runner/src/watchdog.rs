//! Decides when a committee is too slow. It only ever costs time: nothing here bears on what is
//! computed or on what is revealed.
//!
//! There are three degrees. A member that is *silent* for a timeout fails its committee. So does a
//! committee that is *crawling*, under a floor that no working network approaches. A *straggler*, who
//! keeps pausing or is always the last to answer, is merely swapped out at a checkpoint.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use gridlock_sharing::ServerId;

use crate::{
    Complaint, Fault, Servers,
    links::{Meter, Silence},
};

/// How often the watchdog looks, and how often members send heartbeats.
pub(crate) const TICK: Duration = Duration::from_millis(100);
/// A longer tick means that this server was itself paused, which is nobody else's fault.
pub(crate) const LONGEST_TICK: Duration = Duration::from_millis(300);

/// A committee may wait this many timeouts without getting anything done.
const CREDIT_TIMEOUTS: f64 = 6.0;
/// Sending so many bytes, or so many messages one after the other, earns one timeout of waiting. With
/// the first timeout that is 4 MB/s, or 50 ms a message.
const FLOOR_BYTES: f64 = 20e6;
const FLOOR_MESSAGES: f64 = 100.0;

/// Stragglers are judged over the last so much time.
const WINDOW: Duration = Duration::from_secs(25);
/// A shorter silence is scheduling noise.
const PAUSE: Duration = Duration::from_secs(1);
/// A member that pauses once has done its damage. One that pauses twice will do it again.
const REPEATED: usize = 2;
/// A straggler is waited for at least this part of the window, and this many times as long as the
/// second most punctual member, who is honest or at any rate not slow.
const LATE_SHARE: f64 = 0.25;
const LATE_RATIO: f64 = 2.0;

pub(crate) struct Watchdog {
    timeout: Duration,
    /// The sum of all ticks.
    clock: Duration,
    /// In timeouts.
    credit: f64,
    earned: f64,
    pauses: VecDeque<(Duration, ServerId)>,
    lateness: VecDeque<(Duration, ServerId, Duration)>,
}

impl Watchdog {
    pub fn new(timeout: Duration) -> Self {
        let (pauses, lateness) = Default::default();
        Self { timeout, clock: Duration::ZERO, credit: CREDIT_TIMEOUTS, earned: 0.0, pauses, lateness }
    }

    pub fn tick(&mut self, tick: Duration, silences: &[Silence], meter: &Meter) -> Result<(), Complaint> {
        self.clock += tick;
        for &Silence { peer, length, is_over } in silences {
            if length > self.timeout && !is_over {
                return Err(Fault::Silent.by(peer));
            }
            if length > PAUSE && is_over {
                self.pauses.push_back((self.clock, peer));
            }
            self.lateness.push_back((self.clock, peer, meter.take_lateness(peer)));
        }
        let oldest = self.clock.saturating_sub(WINDOW);
        self.pauses.retain(|&(at, _)| at >= oldest);
        self.lateness.retain(|&(at, ..)| at >= oldest);

        // Only what this server sends earns credit, and the circuit fixes how much that is in all.
        let earned = meter.bytes_sent() as f64 / FLOOR_BYTES + meter.most_messages() as f64 / FLOOR_MESSAGES;
        let spent = if meter.is_waiting() { tick.div_duration_f64(self.timeout) } else { 0.0 };
        self.credit = (self.credit + earned - self.earned - spent).min(CREDIT_TIMEOUTS);
        self.earned = earned;
        if self.credit < 0.0 { Err(Fault::Crawling.by_someone()) } else { Ok(()) }
    }

    pub fn stragglers(&self) -> Servers {
        let mut waited = BTreeMap::<ServerId, Duration>::new();
        for &(_, peer, lateness) in &self.lateness {
            *waited.entry(peer).or_default() += lateness;
        }
        let mut ranked: Vec<Duration> = waited.values().copied().collect();
        ranked.sort();
        let usual = ranked.get(1).copied().unwrap_or_default();
        // Until a window has passed, one long wait would outweigh everything.
        let is_late = |waited| {
            self.clock >= WINDOW && waited > WINDOW.mul_f64(LATE_SHARE).max(usual.mul_f64(LATE_RATIO))
        };
        let pauses = |peer| self.pauses.iter().filter(|&&(_, who)| who == peer).count();
        let straggles = |peer, waited| pauses(peer) >= REPEATED || is_late(waited);
        waited.into_iter().filter(|&(peer, waited)| straggles(peer, waited)).map(|(peer, _)| peer).collect()
    }
}
