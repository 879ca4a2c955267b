//! Decides when a committee is too slow. It only ever costs time: nothing here bears on what is
//! computed or on what is revealed.
//!
//! There are three degrees. A member that is *silent* for a timeout fails its committee. So does a
//! committee that falls under a *throughput floor* that no working network approaches. A *straggler*, who
//! keeps pausing or is the bottleneck, is merely named with each checkpoint, for the log to swap out.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use gridlock_rules::run::{Complaint, FIRST_TIMEOUT, RunFault, Servers};
use gridlock_sharing::ServerId;

use crate::links::{Liveness, Meter};

/// How often the watchdog looks, and how often members send heartbeats.
pub(crate) const TICK: Duration = Duration::from_millis(100);
/// A longer tick means that this server was itself paused, which is nobody else's fault.
pub(crate) const LONGEST_TICK: Duration = Duration::from_millis(300);

/// A committee may wait this many timeouts without getting anything done.
const CREDIT_TIMEOUTS: f64 = 6.0;
/// The floor of a small job, which may be run on anything: 4 MB/s, or 50 ms a message.
const LOWEST_FLOOR: Floor = Floor { bytes_a_second: 4e6, messages_a_second: 20.0 };
/// A step is as long as its job is large, and a committee can be replaced only between steps. So from
/// this many slots on the floor rises with the job, up to a third of the expected speed.
const SLOTS_OF_A_SMALL_JOB: f64 = 2.5e6;
const HIGHEST_RISE: f64 = 10.0;

/// Stragglers are judged over the last so much time.
const WINDOW: Duration = Duration::from_secs(25);
/// Until this much has passed, one long wait would outweigh everything.
const SHORTEST_WINDOW: Duration = Duration::from_secs(10);
/// A shorter silence is scheduling noise.
const PAUSE: Duration = Duration::from_secs(1);
/// A member that pauses once has done its damage. One that pauses twice will do it again.
const REPEATED: usize = 2;
/// Nobody is blamed for waits that add up to less.
const NOTABLE: Duration = Duration::from_millis(2500);
/// A straggler is late this many times as long as the second most punctual member, who is not slow.
const LATE_RATIO: u32 = 2;
/// Or the middle member of the five is kept waiting this many times as long as the straggler is.
const WAIT_RATIO: u32 = 4;

/// Sending so many bytes, or so many messages one after the other, earns a second of waiting. A
/// committee whose timeout has been doubled earns two.
#[derive(Clone, Copy)]
pub(crate) struct Floor {
    bytes_a_second: f64,
    messages_a_second: f64,
}

impl Floor {
    pub fn of(slots: usize, round_trip: Duration) -> Self {
        let rise = (slots as f64 / SLOTS_OF_A_SMALL_JOB).clamp(1.0, HIGHEST_RISE);
        let Self { bytes_a_second, messages_a_second } = LOWEST_FLOOR;
        Self {
            bytes_a_second: bytes_a_second * rise,
            // A lane may send only one message in a round trip.
            messages_a_second: (messages_a_second * rise).min(0.5 / round_trip.as_secs_f64()),
        }
    }
}

pub(crate) struct Watchdog {
    pub timeout: Duration,
    floor: Floor,
    /// The sum of all ticks.
    clock: Duration,
    /// In timeouts.
    credit: f64,
    bytes_counted: u64,
    /// How long this server was kept waiting in the last tick.
    kept_waiting: Duration,
    window: VecDeque<(Duration, ServerId, Behaviour)>,
}

/// How a member behaved in a tick, or in the whole window.
#[derive(Clone, Copy, Default)]
struct Behaviour {
    pauses: usize,
    /// How long we waited for it alone.
    lateness: Duration,
    /// How long it waited for others, by its own word.
    kept_waiting: Duration,
}

impl Watchdog {
    pub fn new(timeout: Duration, floor: Floor) -> Self {
        let (clock, bytes_counted, kept_waiting, window) = Default::default();
        Self { timeout, floor, clock, credit: CREDIT_TIMEOUTS, bytes_counted, kept_waiting, window }
    }

    /// What the next heartbeat should say.
    pub fn kept_waiting(&self) -> Duration {
        self.kept_waiting
    }

    pub fn tick(&mut self, tick: Duration, liveness: &[Liveness], meter: &Meter) -> Result<(), Complaint> {
        self.clock += tick;
        self.kept_waiting = Duration::ZERO;
        for &Liveness { peer, silence, is_heard, kept_waiting } in liveness {
            if silence > self.timeout && !is_heard {
                return Err(RunFault::Silent.by(peer));
            }
            let (pauses, lateness) = (usize::from(silence > PAUSE && is_heard), meter.take_lateness(peer));
            self.kept_waiting += lateness;
            self.window.push_back((self.clock, peer, Behaviour { pauses, lateness, kept_waiting }));
        }
        self.window.retain(|&(at, ..)| at + WINDOW >= self.clock);

        // Only what this server sends earns credit, and the circuit fixes how much that is in all.
        let bytes = meter.bytes_sent() - self.bytes_counted;
        self.bytes_counted += bytes;
        let earned_s = bytes as f64 / self.floor.bytes_a_second
            + meter.take_most_messages() as f64 / self.floor.messages_a_second;
        let earned = earned_s / FIRST_TIMEOUT.as_secs_f64();
        let spent = if meter.is_waiting() { tick.div_duration_f64(self.timeout) } else { 0.0 };
        self.credit = (self.credit + earned - spent).min(CREDIT_TIMEOUTS);
        if self.credit < 0.0 {
            return Err(Complaint { fault: RunFault::BelowFloor, accused: self.stragglers().iter().next() });
        }
        Ok(())
    }

    pub fn saw_pauses(&self) -> bool {
        self.behaviour().values().any(|member| member.pauses >= REPEATED)
    }

    /// Of each other member, over the window.
    fn behaviour(&self) -> BTreeMap<ServerId, Behaviour> {
        let mut members = BTreeMap::<ServerId, Behaviour>::new();
        for (_, peer, behaviour) in &self.window {
            let total = members.entry(*peer).or_default();
            total.pauses += behaviour.pauses;
            total.lateness += behaviour.lateness;
            total.kept_waiting += behaviour.kept_waiting;
        }
        members
    }

    /// Lateness alone is not enough: those whom a slow member holds up are then late themselves. But
    /// the bottleneck is the only one who never has to wait.
    pub fn stragglers(&self) -> Servers {
        let members = self.behaviour();
        let lateness: Vec<_> = members.values().map(|member| member.lateness).collect();
        let ours = lateness.iter().sum();
        let usual_wait =
            ranked(2, members.values().map(|member| member.kept_waiting).chain([ours]).collect());
        let usual_lateness = ranked(1, lateness);
        let straggles = |member: &Behaviour| {
            let is_late = member.lateness > NOTABLE.max(usual_lateness * LATE_RATIO);
            let is_bottleneck = usual_wait > NOTABLE.max(member.kept_waiting * WAIT_RATIO);
            member.pauses >= REPEATED || self.clock >= SHORTEST_WINDOW && (is_late || is_bottleneck)
        };
        members.into_iter().filter(|(_, member)| straggles(member)).map(|(peer, _)| peer).collect()
    }
}

/// The time that `rank` others are shorter than.
fn ranked(rank: usize, mut times: Vec<Duration>) -> Duration {
    times.sort();
    times.get(rank).copied().unwrap_or_default()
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
        let (mut watchdog, meter) = (Watchdog::new(TIMEOUT, LOWEST_FLOOR), Meter::default());
        let _waiting = meter.waiting();
        for tick in 0..ticks {
            let silences = PEERS.map(|peer| {
                let missed = (0..tick).rev().take_while(|&earlier| is_paused(peer, earlier)).count() as u32;
                let (silence, is_heard) = (TICK * (missed + 1), !is_paused(peer, tick));
                Liveness { peer, silence, is_heard, kept_waiting: TICK }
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
        assert_eq!(silent_for(55), Err(RunFault::Silent.by(PEERS[2])));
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
    fn the_member_that_never_waits_is_the_bottleneck_though_all_are_late() {
        let (mut watchdog, meter) = (Watchdog::new(TIMEOUT, LOWEST_FLOOR), Meter::default());
        for _ in 0..300 {
            let liveness = PEERS.map(|peer| {
                meter.count_lateness(peer, TICK / 4);
                let kept_waiting = if peer == PEERS[1] { TICK / 100 } else { TICK };
                Liveness { peer, silence: TICK, is_heard: true, kept_waiting }
            });
            watchdog.tick(TICK, &liveness, &meter).unwrap();
        }
        assert_eq!(Vec::from(watchdog.stragglers()), [PEERS[1]]);
    }

    #[test]
    fn the_floor_of_a_large_job_is_higher_and_allows_for_distance() {
        let lasts = |round_trip_ms, megabytes_a_second: usize, messages_a_second: u64| {
            let floor = Floor::of(25_000_000, Duration::from_millis(round_trip_ms));
            let (mut watchdog, meter) = (Watchdog::new(TIMEOUT, floor), Meter::default());
            let (_waiting, messages) = (meter.waiting(), meter.message_counter());
            (0..3000).all(|_| {
                meter.count_bytes(megabytes_a_second * 100_000);
                messages.store(messages_a_second / 10, Ordering::Relaxed);
                watchdog.tick(TICK, &[], &meter).is_ok()
            })
        };
        assert!(lasts(1, 45, 0) && !lasts(1, 10, 50));
        assert!(lasts(20, 0, 30) && !lasts(20, 0, 10));
    }

    #[test]
    fn heartbeats_and_a_few_messages_do_not_keep_a_committee_running() {
        // A different channel is at work in each tick.
        let messages_a_second = |rate: u32| {
            let send = |meter: &Meter, tick: u32| {
                let due = (tick + 1) * rate / 10 - tick * rate / 10;
                meter.message_counter().store(due.into(), Ordering::Relaxed);
            };
            watch(1000, |_, _| false, send)
        };
        assert_eq!(messages_a_second(5), Err(RunFault::BelowFloor.by_someone()));
        assert_eq!(messages_a_second(25), Ok(vec![]));

        // Channels that send slowly side by side earn no more than one.
        let side_by_side =
            |meter: &Meter, _| (0..8).for_each(|_| meter.message_counter().store(1, Ordering::Relaxed));
        assert_eq!(watch(1000, |_, _| false, side_by_side), Err(RunFault::BelowFloor.by_someone()));
    }
}
