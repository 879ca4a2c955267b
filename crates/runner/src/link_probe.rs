//! Measures the links to the other servers: as a run begins, while the books are being read, and between runs.
//!
//! They say how fast a committee ought to be, which servers had better stand by, and how long the next run will take.
//! Whatever disturbs a measurement makes a link seem slower, which replaces no committee but gives liars time. So of round
//! trips, which cost little to measure, the shortest of the last minutes counts, and of rates the better of two.

use std::{
    ops::RangeInclusive,
    sync::atomic::Ordering,
    time::{Duration, Instant},
};

use gridlock_net::{Rate, TokenBucket};
use gridlock_platform::{clock, thread};
use gridlock_rules::run::{ActiveRun, RunStage, Servers, Vote};
use gridlock_sharing::ServerId;

use crate::{
    context::Context,
    links::{Hello, LONGEST_PROBE_BYTES, Messages, PROBE_BYTES_A_PEER, PROBE_PIECE_BYTES},
};

/// The shortest of so many calls counts, since every server is busy at that moment.
const CALLS: usize = 6;
const CALL_TIME: Duration = Duration::from_millis(500);
/// A call takes one round trip for TCP and one for TLS.
const ROUND_TRIPS_A_CALL: u32 = 2;
/// A server is far if it is half as far again as usual, and at least this much farther.
const NOTABLE: Duration = Duration::from_millis(1);
/// Two of the six may pretend to be near and two may be far, but not so as to move this rank outside
/// the honest figures.
const USUAL_RANK: usize = 2;
/// A committee needs the best four of a server's six links. Two liars cannot make the fourth worse than an honest one.
const NEEDED_RANK: usize = 3;
/// The rate is measured for this long, unless the bytes run out first. The second half counts, since TCP starts slowly.
const RATE_TIME: Duration = Duration::from_millis(1500);
/// Connections do not share a link quite evenly. One may get this part of its due without being slow.
const FAIR_SHARE: f64 = 0.6;
/// Each peer sends under a hundredth of the run's own traffic.
const PROBE_BYTES_A_SLOT: u64 = 16;
/// Less says nothing of a link, and the bytes of so small a job hardly matter.
const SHORTEST_PROBE_BYTES: usize = 16 * PROBE_PIECE_BYTES;

/// Between runs, round trips are measured this often. Rates cost more, and are measured only when the round trips
/// have changed, when the open run has grown enough to allow four times the bytes, or else this rarely.
const ROUND_TRIPS_EVERY: Duration = Duration::from_secs(30);
const ROUND_TRIPS_KEPT: Duration = Duration::from_secs(300);
const GROWTH: usize = 4;
const RATES_EVERY: Duration = Duration::from_secs(3600);
/// Arriving books share the link, so a rate that was measured beside them is measured again after this long without one.
const LULL: Duration = Duration::from_secs(10);

/// One figure for one peer. Less is better.
type Figure = (Duration, ServerId);

/// When a piece came, and how many this server had by then sent in answer to the others' probes.
type Arrival = (Duration, usize);

struct Probe<'a> {
    cx: &'a Context,
    round_trips_at: Option<Instant>,
    round_trips: RecentRoundTrips,
    /// When rates were last measured, and with how many bytes.
    rates: Option<(Instant, usize)>,
    is_rate_due: bool,
    /// What the peers allow between runs, which leaves enough for the measurement as one begins.
    allowance: TokenBucket,
    were_books_arriving: bool,
    /// The open run's slots, and since when it has had that many.
    open_run: (u64, Instant),
}

#[derive(Default)]
struct RecentRoundTrips(Vec<(Instant, Figure)>);

impl RecentRoundTrips {
    /// For each peer that has just been `measured`, the shortest of late.
    fn shortest_with(&mut self, measured: Vec<Figure>, now: Instant) -> Vec<Figure> {
        self.0.retain(|&(at, _)| now - at < ROUND_TRIPS_KEPT);
        self.0.extend(measured.iter().map(|&figure| (now, figure)));
        let shortest = |peer| self.0.iter().map(|&(_, figure)| figure).filter(|it| it.1 == peer).min();
        measured.iter().filter_map(|&(_, peer)| shortest(peer)).collect()
    }
}

pub(crate) fn run(cx: &Context) {
    let open_run = (0, clock::now());
    let burst = PROBE_BYTES_A_PEER.burst - 2 * u64::from(LONGEST_PROBE_BYTES);
    let allowance = TokenBucket::new(Rate { burst, ..PROBE_BYTES_A_PEER });
    let mut probe = Probe {
        cx,
        round_trips_at: None,
        round_trips: RecentRoundTrips::default(),
        rates: None,
        is_rate_due: false,
        allowance,
        were_books_arriving: false,
        open_run,
    };
    let mut probed = None;
    for state in cx.states() {
        match state.active() {
            Some(active) if probed != Some(active.run) => {
                probed = probe.at_the_start(active).map(|()| active.run)
            }
            Some(_) => {}
            None => probe.between_runs(),
        }
    }
}

impl Probe<'_> {
    /// Fails if too few servers answer.
    fn at_the_start(&mut self, active: &ActiveRun) -> Option<()> {
        let far = self.measure_round_trips()?;
        // If the log drops this, the run only begins with a slower committee.
        if !far.is_empty() && matches!(active.stage, RunStage::Selecting(_)) {
            self.cx.host.submit(active.entry(Vote::Far(far)));
        }
        let slots = self.cx.host.roster(active.run).map_or(0, |roster| roster.job.slots());
        let bytes = probe_bytes(slots as u64);
        if bytes >= SHORTEST_PROBE_BYTES {
            // An earlier rate may no longer be true, and one that is too high would have healthy committees aborted.
            let rate = self.measure_rate(bytes).max(self.measure_rate(bytes));
            let kilobytes_a_second = &mut self.cx.links.lock().kilobytes_a_second;
            *kilobytes_a_second = rate.unwrap_or(*kilobytes_a_second / 2);
        }
        tracing::info!(?far, links = ?*self.cx.links.lock(), "measured the links");
        Some(())
    }

    fn between_runs(&mut self) {
        let slots = self.cx.host.outlook().0.slots;
        if slots != self.open_run.0 {
            self.open_run = (slots, clock::now());
        }
        let (bytes, before) = (probe_bytes(slots), *self.cx.links.lock());
        let is_due = self.round_trips_at.is_none_or(|at| clock::since(at) > ROUND_TRIPS_EVERY);
        if bytes == 0 || is_due && self.measure_round_trips().is_none() {
            return;
        }
        let have_moved = !before.is_about(*self.cx.links.lock());
        let is_stale =
            |(at, earlier): (Instant, usize)| bytes >= GROWTH * earlier || clock::since(at) > RATES_EVERY;
        let is_lull = clock::since(self.open_run.1) > LULL;
        self.is_rate_due |=
            have_moved || self.rates.is_none_or(is_stale) || self.were_books_arriving && is_lull;
        if self.is_rate_due && self.allowance.try_take(bytes as u64, clock::now()) {
            if let Some(rate) = self.measure_rate(bytes) {
                self.cx.links.lock().kilobytes_a_second = rate;
            }
            self.is_rate_due = false;
            self.were_books_arriving = !is_lull;
        }
    }

    /// Returns who is far. Fails if too few servers answer.
    fn measure_round_trips(&mut self) -> Option<Servers> {
        let round_trips = self.round_trips.shortest_with(round_trips(self.cx), clock::now());
        let Some((usual, far)) = judge(round_trips.clone()) else {
            thread::sleep(CALL_TIME);
            return None;
        };
        *self.cx.round_trip.lock() = usual;
        self.cx.links.lock().round_trip_us = needed(round_trips)?.as_micros().try_into().unwrap_or(u32::MAX);
        self.round_trips_at = Some(clock::now());
        Some(far)
    }

    /// In kilobytes a second.
    fn measure_rate(&mut self, bytes: usize) -> Option<u32> {
        self.rates = Some((clock::now(), bytes));
        bytes_a_second(&arrivals(self.cx, bytes)).map(|rate| (rate / 1e3) as u32)
    }
}

fn probe_bytes(slots: u64) -> usize {
    (slots * PROBE_BYTES_A_SLOT).min(LONGEST_PROBE_BYTES.into()) as usize
}

/// The figure that a committee must make do with.
fn needed(mut figures: Vec<Figure>) -> Option<Duration> {
    figures.sort_unstable();
    figures.get(NEEDED_RANK).or(figures.last()).map(|&(time, _)| time)
}

/// For each peer that answers, when its pieces arrived. All send at once, as they do in a run.
fn arrivals(cx: &Context, bytes: usize) -> Vec<Vec<Arrival>> {
    let began = clock::now();
    let download = |peer| {
        let mut wire = cx.port.dial(peer, began + RATE_TIME).ok()?;
        let mut piece = vec![0; PROBE_PIECE_BYTES];
        wire.send(&Hello::Probe { bytes: bytes as u32 }, began + RATE_TIME).ok()?;
        let now = |()| (clock::since(began), cx.port.pieces_sent.load(Ordering::Relaxed));
        let arrive = |_| wire.recv_bytes(&mut piece, began + RATE_TIME).ok().map(now);
        Some(Vec::from_iter((0..bytes / PROBE_PIECE_BYTES).map_while(arrive)))
            .filter(|times| !times.is_empty())
    };
    if bytes < SHORTEST_PROBE_BYTES { Vec::new() } else { of_each_peer(cx, download) }
}

/// What all peers sent together, or what this server sent meanwhile if that is more: two liars who take their share
/// of each link and send nothing leave ours part empty one way, but not the other. It is less if a committee cannot do
/// without a peer that sent far less than its share.
///
/// A quick peer may be done before the second half, and then seems slow in it. So the whole time counts if that is better.
fn bytes_a_second(arrivals: &[Vec<Arrival>]) -> Option<f64> {
    let mut ends = Vec::from_iter(arrivals.iter().filter_map(|pieces| Some(pieces.last()?.0)));
    ends.sort_unstable();
    let end = *ends.get(USUAL_RANK)?;
    let second_half = end / 2..=end;
    let sent = || arrivals.iter().flatten().filter(|it| second_half.contains(&it.0)).map(|&(_, sent)| sent);
    let sent = sent().max()? - sent().min()?;
    let rates = [rate_within(arrivals, second_half, sent), rate_within(arrivals, Duration::ZERO..=end, 0)];
    rates.into_iter().flatten().reduce(f64::max)
}

/// The same for some `times`, in which this server has `sent` so many pieces.
fn rate_within(arrivals: &[Vec<Arrival>], times: RangeInclusive<Duration>, sent: usize) -> Option<f64> {
    let is_counted = |(time, _): &&Arrival| times.contains(time);
    let mut counts = Vec::from_iter(arrivals.iter().map(|pieces| pieces.iter().filter(is_counted).count()));
    counts.sort_unstable_by(|a, b| b.cmp(a));
    tracing::debug!(?counts, sent, ?times, "pieces that came from each peer");
    let needed = counts.get(NEEDED_RANK).or(counts.last())?;
    // What is sent may only be filling buffers, so it counts for no more than six such peers would have sent.
    let pieces = counts.iter().sum::<usize>().max(sent.min(needed * (ServerId::COUNT - 1)));
    let pieces = (pieces as f64).min((needed * counts.len()) as f64 / FAIR_SHARE);
    let seconds = (*times.end() - *times.start()).as_secs_f64();
    (pieces > 0.0).then(|| pieces * PROBE_PIECE_BYTES as f64 / seconds)
}

fn round_trip(cx: &Context, peer: ServerId) -> Option<Duration> {
    let call = |_| {
        let began = clock::now();
        cx.port.dial(peer, began + CALL_TIME).ok().map(|_| clock::since(began) / ROUND_TRIPS_A_CALL)
    };
    (0..CALLS).map_while(call).min()
}

/// To those who answer.
fn round_trips(cx: &Context) -> Vec<Figure> {
    of_each_peer(cx, |peer| Some((round_trip(cx, peer)?, peer)))
}

fn of_each_peer<T: Send>(cx: &Context, measure: impl Fn(ServerId) -> Option<T> + Sync) -> Vec<T> {
    thread::scope(|scope| {
        let (peers, measure) = (Servers::ALL.without(cx.me).iter(), &measure);
        let tasks: Vec<_> = peers.map(|peer| scope.spawn(move || measure(peer))).collect();
        tasks.into_iter().filter_map(|task| task.join().ok()?).collect()
    })
}

/// The usual round trip, and who is far.
fn judge(mut round_trips: Vec<Figure>) -> Option<(Duration, Servers)> {
    round_trips.sort();
    let &(usual, _) = round_trips.get(USUAL_RANK)?;
    let far = round_trips.iter().filter(|&&(time, _)| time > usual + NOTABLE.max(usual / 2));
    Some((usual, far.map(|&(_, peer)| peer).collect()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn liars_cannot_make_the_links_seem_slower_than_an_honest_one() {
        let pretended = [900, 900, 10, 11, 12, 13].map(Duration::from_millis).into_iter().zip(ServerId::ALL);
        assert_eq!(needed(pretended.collect()), Some(Duration::from_millis(13)));
    }

    #[test]
    fn a_longer_round_trip_counts_only_once_it_has_lasted() {
        let mut recent = RecentRoundTrips::default();
        let began = Instant::now();
        for (seconds, measured_ms, counted_ms) in [(0, 2, 2), (200, 9, 2), (400, 20, 9), (410, 1, 1)] {
            let figure = |ms| vec![(Duration::from_millis(ms), ServerId::ALL[1])];
            assert_eq!(
                recent.shortest_with(figure(measured_ms), began + Duration::from_secs(seconds)),
                figure(counted_ms)
            );
        }
    }

    /// If each peer sends at its rate, and this server `sends` so many pieces a second.
    fn measured(rates: &[u32], sends: u32) -> f64 {
        let arrival =
            |piece: u32, rate| (Duration::from_secs(1) * piece / rate, (sends * piece / rate) as usize);
        let arrivals = rates.iter().map(|&rate| (1..=rate).map(|piece| arrival(piece, rate)).collect());
        bytes_a_second(&Vec::from_iter(arrivals)).unwrap() / PROBE_PIECE_BYTES as f64
    }

    #[test]
    fn liars_who_download_and_send_nothing_do_not_lower_the_rate() {
        assert!((1780.0..1850.0).contains(&measured(&[300; 4], 1800)));
    }

    /// Two others are down, or liars who send nothing. The link carries 1,200 pieces a second throughout.
    #[test]
    fn a_peer_that_is_done_early_does_not_pass_for_a_slow_one() {
        let sends = |from_ms: u64, to_ms: u64| {
            let at = move |piece| Duration::from_millis(from_ms + (to_ms - from_ms) * piece / 300);
            Vec::from_iter((1..=300).map(|piece| (at(piece), 0)))
        };
        let arrivals = [sends(0, 520), sends(0, 520), sends(480, 1000), sends(480, 1000)];
        assert_eq!(bytes_a_second(&arrivals), Some(1200.0 * PROBE_PIECE_BYTES as f64));
    }

    #[test]
    fn the_rate_is_that_of_all_peers_together_unless_three_are_slow() {
        let pieces_a_second = |rates: [u32; 6]| measured(&rates, 0);
        assert!((1800.0..1850.0).contains(&pieces_a_second([300; 6])));
        assert!((1800.0..1850.0).contains(&pieces_a_second([1, 1, 450, 450, 450, 450])));
        assert!((300.0..330.0).contains(&pieces_a_second([30, 30, 30, 570, 570, 570])));
    }

    #[test]
    fn only_a_marked_difference_makes_a_server_far() {
        let far = |micros: [u64; 6]| {
            let round_trips = micros.map(Duration::from_micros).into_iter().zip(ServerId::ALL);
            judge(round_trips.collect()).unwrap().1
        };
        assert_eq!(far([1100, 1500, 4200, 1300, 1900, 1200]), Servers::of([ServerId::ALL[2]]));
        assert!(far([100, 150, 600, 130, 190, 120]).is_empty());
        assert!(far([0, 0, 20_000, 21_000, 26_000, 19_000]).is_empty());
    }
}
