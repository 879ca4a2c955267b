//! Keeps what waits for the link in our own queue, where an urgent message can pass it, and out of the
//! router's, where none can. Nobody tells it the link's rate.
//!
//! As in BBR (Cardwell et al., 2016), the rate is the highest at which bytes were acknowledged. We send a
//! little faster than that until round trips grow, and then a little slower. Unlike TCP's, this one estimate
//! covers all four peers, who share the link. It bears on time alone, and TCP's own control stays beneath it.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use gridlock_sharing::ServerId;

/// Nearer members are bound by their processors, whose delays would pass for a queue.
const SHORTEST_PACED_ROUND_TRIP: Duration = Duration::from_millis(4);
/// Bytes that go unpaced at first, to find the rate.
const START_UP_BYTES: u64 = 64 << 20;
/// In bytes a second. The estimate never falls below it.
const LOWEST_RATE: f64 = 4e6;
/// The rate is measured over this long, which evens out bunched acknowledgements.
const RATE_WINDOW: Duration = Duration::from_millis(120);
/// The delay is judged this often.
const INTERVAL: Duration = Duration::from_millis(20);
/// In each interval with a queue the estimate shrinks by this factor, in case the link has.
const DECAY: f64 = 0.999;
/// A peer's shortest round trip is forgotten after one or two of these, in case its route has changed.
const EPOCH: Duration = Duration::from_secs(10);

pub(super) struct Pacer {
    paths: [Path; ServerId::COUNT],
    /// In bytes a second.
    rate: f64,
    has_queue: bool,
    /// When the link will have sent all that it was given.
    idle_at: Instant,
    acknowledged: u64,
    /// `acknowledged` at the start of each recent interval, the current one last.
    history: VecDeque<(Instant, u64)>,
    /// The least by which a round trip exceeded its peer's shortest, in this interval. Only our own link
    /// delays all of them, so no slow or lying peer can raise this while another answers.
    least_delay: Duration,
    epoch_began: Instant,
    knobs: [f64; 5],
}

#[derive(Default)]
struct Path {
    sent: u64,
    acknowledged: u64,
    /// `sent` after each message that is not yet acknowledged, and when it left.
    in_flight: VecDeque<(u64, Instant)>,
    /// In this epoch and the one before.
    shortest_round_trips: [Option<Duration>; 2],
}

impl Path {
    /// Bounds the memory that a peer can hold by acknowledging nothing.
    const MAX_IN_FLIGHT: usize = 1 << 14;

    fn shortest_round_trip(&self) -> Option<Duration> {
        self.shortest_round_trips.into_iter().flatten().min()
    }
}

impl Pacer {
    pub fn new(now: Instant) -> Self {
        use gridlock_circuit::knob;
        Self {
            paths: Default::default(),
            rate: LOWEST_RATE,
            has_queue: false,
            idle_at: now,
            acknowledged: 0,
            history: [(now, 0)].into(),
            least_delay: Duration::MAX,
            epoch_began: now,
            knobs: [
                knob("FIXED", 0),
                knob("UP", 110),
                knob("DOWN", 90),
                knob("TARGET", 5),
                knob("AHEAD", 2000),
            ]
            .map(|it| it as f64),
        }
    }

    /// How long the next long message should wait.
    pub fn wait(&self, now: Instant) -> Duration {
        self.idle_at.saturating_duration_since(now + Duration::from_micros(self.knobs[4] as u64))
    }

    pub fn sent(&mut self, to: ServerId, bytes: usize, now: Instant) {
        let path = &mut self.paths[to.index()];
        path.sent += bytes as u64;
        if path.in_flight.len() < Path::MAX_IN_FLIGHT {
            path.in_flight.push_back((path.sent, now));
        }
        if let Some(pace) = self.pace() {
            self.idle_at = self.idle_at.max(now) + Duration::from_secs_f64(bytes as f64 / pace);
        }
    }

    /// `arrived` is the peer's word for how much it has had in all.
    pub fn acknowledged(&mut self, by: ServerId, arrived: u64, now: Instant) {
        let path = &mut self.paths[by.index()];
        let arrived = arrived.clamp(path.acknowledged, path.sent);
        self.acknowledged += arrived - std::mem::replace(&mut path.acknowledged, arrived);
        let covered = path.in_flight.partition_point(|&(sent, _)| sent <= arrived);
        let Some((_, left_at)) = path.in_flight.drain(..covered).next_back() else { return };
        let round_trip = now.saturating_duration_since(left_at);
        path.shortest_round_trips[0] =
            Some(round_trip.min(path.shortest_round_trips[0].unwrap_or(round_trip)));
        let delay = round_trip - path.shortest_round_trip().unwrap_or(round_trip);
        self.least_delay = self.least_delay.min(delay);
        if self.history.back().is_some_and(|&(began, _)| now >= began + INTERVAL) {
            self.end_interval(now);
        }
    }

    /// In bytes a second, unless nothing is held back.
    fn pace(&self) -> Option<f64> {
        if self.knobs[0] > 0.0 {
            return Some(self.knobs[0] * 125e3);
        }
        let farthest = self.paths.iter().filter_map(Path::shortest_round_trip).max()?;
        let gain = if self.has_queue { self.knobs[2] / 100.0 } else { self.knobs[1] / 100.0 };
        (farthest >= SHORTEST_PACED_ROUND_TRIP && self.acknowledged >= START_UP_BYTES)
            .then_some(self.rate * gain)
    }

    fn end_interval(&mut self, now: Instant) {
        self.has_queue = std::mem::replace(&mut self.least_delay, Duration::MAX)
            > Duration::from_millis(self.knobs[3] as u64);
        if self.has_queue {
            self.rate = (self.rate * DECAY).max(LOWEST_RATE);
        }
        let old = self.history.partition_point(|&(began, _)| began + RATE_WINDOW <= now);
        if let Some((began, before)) = self.history.drain(..old).next_back() {
            self.rate = self.rate.max((self.acknowledged - before) as f64 / (now - began).as_secs_f64());
        }
        self.history.push_back((now, self.acknowledged));
        if now >= self.epoch_began + EPOCH {
            if self.knobs[4] == 2001.0 {
                eprintln!("rate {:.0}", self.rate / 125e3);
            }
            self.epoch_began = now;
            for Path { shortest_round_trips: [current, previous], .. } in &mut self.paths {
                *previous = current.take().or(*previous);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MESSAGE_BYTES: usize = 64 << 10;

    /// Sends all it may for 20 s, through a link with an endless buffer, to peers 5 to 40 ms away. `rate` is the
    /// link's in each second. Returns the share of the link used in the last 5 s, and the longest wait in it.
    fn saturate(rate: impl Fn(u64) -> f64, lie: impl Fn(u64) -> u64) -> (f64, Duration) {
        let start = Instant::now();
        let (mut pacer, mut link_idle_at, mut sent) = (Pacer::new(start), start, [0; 4]);
        let mut acknowledgements = std::collections::BTreeSet::<(Instant, usize, u64)>::new();
        let (mut busy, mut longest_wait) = (Duration::ZERO, Duration::ZERO);
        for tick in 0..200_000 {
            let (now, second) = (start + Duration::from_micros(100 * tick), tick / 10_000);
            while let Some(&(_, peer, arrived)) = acknowledgements.first().filter(|&&(at, ..)| at <= now) {
                acknowledgements.pop_first();
                pacer.acknowledged(ServerId::ALL[peer], if peer == 0 { lie(arrived) } else { arrived }, now);
            }
            // TCP's windows stop a sender that is this far ahead.
            if pacer.wait(now).is_zero() && link_idle_at < now + Duration::from_millis(200) {
                let peer = (0..4).min_by_key(|&peer| sent[peer]).unwrap();
                let sending = Duration::from_secs_f64(MESSAGE_BYTES as f64 / rate(second));
                pacer.sent(ServerId::ALL[peer], MESSAGE_BYTES, now);
                sent[peer] += MESSAGE_BYTES as u64;
                link_idle_at = link_idle_at.max(now) + sending;
                let round_trip = Duration::from_millis([5, 10, 20, 40][peer]);
                acknowledgements.insert((link_idle_at + round_trip, peer, sent[peer]));
                if second >= 15 {
                    busy += sending;
                    longest_wait = longest_wait.max(link_idle_at - now);
                }
            }
        }
        (busy.as_secs_f64() / 5.0, longest_wait)
    }

    #[test]
    fn it_fills_a_link_of_any_rate_and_keeps_its_queue_short() {
        for rate in [12.5e6, 125e6, 500e6] {
            let (used, longest_wait) = saturate(|_| rate, |arrived| arrived);
            assert!(
                used > 0.95 && longest_wait < Duration::from_millis(25),
                "{rate}: {used} {longest_wait:?}"
            );
        }
    }

    #[test]
    fn it_follows_a_link_that_gets_faster() {
        let (used, _) = saturate(|second| if second < 10 { 30e6 } else { 125e6 }, |arrived| arrived);
        assert!(used > 0.95, "{used}");
    }

    #[test]
    fn false_acknowledgements_do_not_slow_it() {
        for claim in [0, u64::MAX] {
            let (used, _) = saturate(|_| 125e6, |_| claim);
            assert!(used > 0.95, "{claim}: {used}");
        }
    }
}
