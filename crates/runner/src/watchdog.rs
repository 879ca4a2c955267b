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
    bytes_counted: u64,
    pauses: VecDeque<(Duration, ServerId)>,
    lateness: VecDeque<(Duration, ServerId, Duration)>,
}

impl Watchdog {
    pub fn new(timeout: Duration) -> Self {
        let (pauses, lateness) = Default::default();
        Self { timeout, clock: Duration::ZERO, credit: CREDIT_TIMEOUTS, bytes_counted: 0, pauses, lateness }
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
        let bytes = meter.bytes_sent() - self.bytes_counted;
        self.bytes_counted += bytes;
        let earned = bytes as f64 / FLOOR_BYTES + meter.take_most_messages() as f64 / FLOOR_MESSAGES;
        let spent = if meter.is_waiting() { tick.div_duration_f64(self.timeout) } else { 0.0 };
        self.credit = (self.credit + earned - spent).min(CREDIT_TIMEOUTS);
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

#[cfg(test)]
mod tests {
    use std::sync::atomic::Ordering;

    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(5);
    const PEERS: [ServerId; 4] = [ServerId::ALL[1], ServerId::ALL[2], ServerId::ALL[3], ServerId::ALL[4]];

    /// Watches for so many ticks, or until it complains. `is_paused` says who misses which heartbeat.
    fn watch(
        ticks: u32,
        is_paused: impl Fn(ServerId, u32) -> bool,
        mut traffic: impl FnMut(&Meter, u32),
    ) -> Result<Vec<ServerId>, Complaint> {
        let (mut watchdog, meter) = (Watchdog::new(TIMEOUT), Meter::default());
        let _waiting = meter.waiting();
        for tick in 0..ticks {
            let silences = PEERS.map(|peer| {
                let missed = (0..tick).rev().take_while(|&earlier| is_paused(peer, earlier)).count() as u32;
                Silence { peer, length: TICK * (missed + 1), is_over: !is_paused(peer, tick) }
            });
            traffic(&meter, tick);
            watchdog.tick(TICK, &silences, &meter)?;
        }
        Ok(watchdog.stragglers().into())
    }

    fn brisk(meter: &Meter, _: u32) {
        meter.count_bytes(1 << 20);
    }

    #[test]
    fn a_silence_fails_the_committee_only_after_a_timeout() {
        let silent_for = |ticks| watch(200, |peer, tick| peer == PEERS[2] && tick < ticks, brisk);
        assert_eq!(silent_for(45), Ok(vec![]));
        assert_eq!(silent_for(55), Err(Fault::Silent.by(PEERS[2])));
    }

    #[test]
    fn a_member_that_keeps_pausing_straggles_and_roaming_pauses_do_not() {
        let pausing = watch(300, |peer, tick| peer == PEERS[0] && tick % 100 < 20, brisk);
        assert_eq!(pausing, Ok(vec![PEERS[0]]));
        let roaming =
            watch(1000, |peer, tick| peer == PEERS[tick as usize / 100 % 4] && tick % 100 < 20, brisk);
        assert_eq!(roaming, Ok(vec![]));
    }

    #[test]
    fn up_to_two_members_that_are_always_last_straggle() {
        for slow in 0..=2 {
            let stragglers = watch(
                300,
                |_, _| false,
                |meter, tick| {
                    brisk(meter, tick);
                    for (i, peer) in PEERS.into_iter().enumerate() {
                        meter.count_lateness(peer, if i < slow { TICK * 3 } else { TICK });
                    }
                },
            );
            assert_eq!(stragglers, Ok(PEERS[..slow].to_vec()));
        }
    }

    #[test]
    fn heartbeats_and_a_drip_do_not_keep_a_committee_in_office() {
        // A different channel is at work in each tick.
        let messages_a_second = |rate: u32| {
            let send = |meter: &Meter, tick: u32| {
                let due = (tick + 1) * rate / 10 - tick * rate / 10;
                meter.message_counter().store(due.into(), Ordering::Relaxed);
            };
            watch(1000, |_, _| false, send)
        };
        assert_eq!(messages_a_second(5), Err(Fault::Crawling.by_someone()));
        assert_eq!(messages_a_second(25), Ok(vec![]));
    }
}
