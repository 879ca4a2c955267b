//! Decides when a committee is too slow. It only ever costs time: nothing here bears on what is
//! computed or on what is revealed.
//!
//! A member that is *silent* for a timeout fails its committee. A committee that is behind the timetable is replaced
//! by the log at its next checkpoint. Only if it is so far behind that this cannot be waited for is it *overdue*, which
//! fails it too. With each checkpoint a member also names those that keep pausing, and the *stragglers* who hold
//! it up, so that the log knows whom to leave out.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use gridlock_rules::run::{Complaint, FIRST_TIMEOUT, RunFault, Servers, Tolerance, Work};
use gridlock_sharing::ServerId;

use crate::links::{Liveness, Meter};

/// How often the watchdog looks, and how often members send heartbeats.
pub(crate) const TICK: Duration = Duration::from_millis(100);
/// A longer tick means that this server was itself paused, which is nobody else's fault.
pub(crate) const LONGEST_TICK: Duration = Duration::from_millis(300);

/// Setting up and sealing take trips that the circuit does not count, so each step may have this many layers more.
const SPARE_LAYERS: u64 = 100;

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

pub(crate) struct Watchdog {
    pub timeout: Duration,
    patience: f64,
    /// The sum of all ticks.
    clock: Duration,
    /// How much longer the committee may take without getting anything done, in timeouts.
    credit: f64,
    step: Step,
    /// How long this server was kept waiting in the last tick.
    kept_waiting: Duration,
    window: VecDeque<(Duration, ServerId, Behaviour)>,
}

/// The step in progress, with the checkpoint after it.
#[derive(Default)]
struct Step {
    /// The attempt's work when it began.
    began_at: Work,
    /// The messages of the busiest channel of each tick. Each layer has one at least.
    messages: u64,
    /// What the timetable has given it so far.
    scheduled: Duration,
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
    pub fn new(timeout: Duration, tolerance: Tolerance) -> Self {
        Self {
            timeout,
            patience: tolerance.patience,
            clock: Duration::ZERO,
            credit: timeouts(tolerance.delay),
            step: Step::default(),
            kept_waiting: Duration::ZERO,
            window: VecDeque::new(),
        }
    }

    pub fn begin_step(&mut self, meter: &Meter) {
        self.step = Step { began_at: meter.work(), ..Step::default() };
    }

    /// Counts time against the committee.
    pub fn spend(&mut self, time: Duration) {
        self.credit -= time.div_duration_f64(self.timeout);
    }

    /// How long the committee could wait now.
    pub fn credit(&self) -> Duration {
        self.timeout.mul_f64(self.credit.max(0.0))
    }

    /// What the next heartbeat should say.
    pub fn kept_waiting(&self) -> Duration {
        self.kept_waiting
    }

    /// `time_for` is the timetable.
    pub fn tick(
        &mut self,
        tick: Duration,
        liveness: &[Liveness],
        meter: &Meter,
        time_for: impl Fn(Work) -> Duration,
    ) -> Result<(), Complaint> {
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

        // Once the result is sealed we wait only for the disk and the log.
        self.spend(if meter.is_closed() { Duration::ZERO } else { tick });
        self.earn(meter, time_for);
        if self.credit < 0.0 {
            return Err(Complaint { fault: RunFault::Overdue, accused: self.stragglers().iter().next() });
        }
        Ok(())
    }

    /// Only this server's own work earns credit, and the circuit fixes how much there is. Layers are announced before
    /// they are done, so they count only as fast as messages leave. Messages alone would not do: liars could let the
    /// lanes through one after another.
    fn earn(&mut self, meter: &Meter, time_for: impl Fn(Work) -> Duration) {
        let (step, work) = (&mut self.step, meter.work());
        let work = work - step.began_at;
        step.messages += meter.take_most_messages();
        let scheduled = time_for(Work { layers: step.messages.min(work.layers + SPARE_LAYERS), ..work });
        let earned = self.patience * timeouts(scheduled.saturating_sub(step.scheduled));
        step.scheduled = step.scheduled.max(scheduled);
        self.credit = (self.credit + earned).min(timeouts(Tolerance::USUAL.delay));
    }

    pub fn pausers(&self) -> Servers {
        self.behaviour().into_iter().filter(|(_, it)| it.pauses >= REPEATED).map(|(peer, _)| peer).collect()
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

/// So a committee whose timeout is doubled gets twice as long for everything.
fn timeouts(time: Duration) -> f64 {
    time.div_duration_f64(FIRST_TIMEOUT)
}

/// The time that `rank` others are shorter than.
fn ranked(rank: usize, mut times: Vec<Duration>) -> Duration {
    times.sort();
    times.get(rank).copied().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::Ordering;

    use gridlock_rules::run::{LinkSpeed, RunState};

    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(5);
    const PEERS: [ServerId; 4] = [ServerId::ALL[1], ServerId::ALL[2], ServerId::ALL[3], ServerId::ALL[4]];

    /// Watches for so many ticks, or until it complains. `is_paused` says who misses which heartbeat.
    fn watch(
        ticks: u32,
        is_paused: impl Fn(ServerId, u32) -> bool,
        mut traffic: impl FnMut(&Meter, u32),
    ) -> Result<Vec<ServerId>, Complaint> {
        let (mut watchdog, meter) = (Watchdog::new(TIMEOUT, Tolerance::SMALL), endless());
        let _waiting = meter.waiting();
        for tick in 0..ticks {
            let silences = PEERS.map(|peer| {
                let missed = (0..tick).rev().take_while(|&earlier| is_paused(peer, earlier)).count() as u32;
                let (silence, is_heard) = (TICK * (missed + 1), !is_paused(peer, tick));
                Liveness { peer, silence, is_heard, kept_waiting: TICK }
            });
            traffic(&meter, tick);
            watchdog.tick(TICK, &silences, &meter, first_night(LinkSpeed::default(), 0))?;
        }
        Ok(watchdog.stragglers().into())
    }

    /// In a step that has more layers than any test reaches.
    fn endless() -> Meter {
        let meter = Meter::default();
        meter.layers.store(1 << 40, Ordering::Relaxed);
        meter
    }

    fn first_night(links: LinkSpeed, bytes: u64) -> impl Fn(Work) -> Duration {
        move |work| {
            RunState::default().timetable(Work { bytes, ..Work::default() }).time_for_part(work, 0, links)
        }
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
        let (mut watchdog, meter) = (Watchdog::new(TIMEOUT, Tolerance::SMALL), endless());
        for _ in 0..300 {
            let liveness = PEERS.map(|peer| {
                meter.count_lateness(peer, TICK / 4);
                let kept_waiting = if peer == PEERS[1] { TICK / 100 } else { TICK };
                Liveness { peer, silence: TICK, is_heard: true, kept_waiting }
            });
            watchdog.tick(TICK, &liveness, &meter, first_night(LinkSpeed::default(), 0)).unwrap();
        }
        assert_eq!(Vec::from(watchdog.stragglers()), [PEERS[1]]);
    }

    #[test]
    fn a_large_job_is_overdue_sooner_and_the_timetable_allows_for_distance() {
        let lasts = |round_trip_ms: u32, megabytes_a_second: usize, messages_a_second: u64| {
            let links = LinkSpeed { kilobytes_a_second: 125_000, round_trip_us: 1000 * round_trip_ms };
            let (mut watchdog, meter) = (Watchdog::new(TIMEOUT, Tolerance::USUAL), endless());
            let (_waiting, messages) = (meter.waiting(), meter.message_counter());
            (0..3000).all(|_| {
                meter.count_bytes(megabytes_a_second * 100_000);
                messages.store(messages_a_second / 10, Ordering::Relaxed);
                watchdog.tick(TICK, &[], &meter, first_night(links, 130 << 30)).is_ok()
            })
        };
        assert!(lasts(1, 45, 0) && !lasts(1, 10, 50));
        assert!(lasts(20, 0, 30) && !lasts(20, 0, 10));
    }

    /// How long a step of a large run far apart may last, if `each_tick` says what is done in it.
    fn seconds_until_overdue(tolerance: Tolerance, layers: u64, each_tick: impl Fn(&Meter, u32)) -> u32 {
        let links = LinkSpeed { kilobytes_a_second: 120_000, round_trip_us: 20_000 };
        let (mut watchdog, meter) = (Watchdog::new(TIMEOUT, tolerance), Meter::default());
        meter.layers.store(layers, Ordering::Relaxed);
        let is_in_time = |&tick: &u32| {
            each_tick(&meter, tick);
            watchdog.tick(TICK, &[], &meter, first_night(links, 130 << 30)).is_ok()
        };
        ((0..3000).take_while(is_in_time).count() as u32 + 5) / 10
    }

    #[test]
    fn no_traffic_takes_a_step_past_the_time_of_its_layers() {
        let one_lane_after_another = |meter: &Meter, _| meter.message_counter().store(3, Ordering::Relaxed);
        assert_eq!(seconds_until_overdue(Tolerance::STRICT, 400, one_lane_after_another), 24);
        assert_eq!(seconds_until_overdue(Tolerance::STRICT, 400, |_, _| {}), 5);
    }

    #[test]
    fn busy_processors_earn_time_but_only_so_much() {
        let computes = |meter: &Meter, _| meter.count_processors(TICK, TICK);
        assert_eq!(seconds_until_overdue(Tolerance::STRICT, 0, computes), 58);
    }

    #[test]
    fn a_strict_committee_earns_the_usual_delay_and_no_more() {
        let stalls = |meter: &Meter, tick| meter.count_bytes(if tick < 1000 { 12_000_000 } else { 0 });
        assert!((129..=130).contains(&seconds_until_overdue(Tolerance::STRICT, 0, stalls)));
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
        assert_eq!(messages_a_second(5), Err(RunFault::Overdue.by_someone()));
        assert_eq!(messages_a_second(25), Ok(vec![]));

        // Channels that send slowly side by side earn no more than one.
        let side_by_side =
            |meter: &Meter, _| (0..8).for_each(|_| meter.message_counter().store(1, Ordering::Relaxed));
        assert_eq!(watch(1000, |_, _| false, side_by_side), Err(RunFault::Overdue.by_someone()));
    }
}
