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
use gridlock_protocol::{Digest, VariantSince};
use gridlock_rules::run::{ActiveRun, RunStage, Servers, Vote};
use gridlock_sharing::ServerId;

use crate::{
    context::Context,
    links::{Hello, LONGEST_CALL, LONGEST_PROBE_BYTES, Messages, PROBE_BYTES_A_PEER, PROBE_PIECE_BYTES},
    measure::distances::{Distances, Figure, NEEDED_RANK, USUAL_RANK},
};

/// The shortest of so many calls counts, since every server is busy at that moment.
const CALLS: usize = 6;
/// A call gets this long at first, and twice as long whenever too few have answered.
const CALL_TIME: Duration = Duration::from_millis(500);
/// A call takes one round trip for TCP and one for TLS.
const ROUND_TRIPS_A_CALL: u32 = 2;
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
/// In a run, the usual round trip must have doubled, and grown by this much besides. Less may be the run's own doing.
const LEAST_DETOUR: Duration = Duration::from_millis(10);
const GROWTH: usize = 4;
const RATES_EVERY: Duration = Duration::from_secs(3600);
/// Arriving books share the link, so a rate that was measured beside them is measured again after this long without one.
const LULL: Duration = Duration::from_secs(10);

/// When a piece came, and how many this server had by then sent in answer to the others' probes.
type Arrival = (Duration, usize);

struct Probe<'a> {
    cx: &'a Context,
    round_trips_at: Option<Instant>,
    round_trips: RecentRoundTrips,
    call_time: Duration,
    /// The attempt for which servers were last measured, and which.
    newcomers: Option<(Digest, Servers)>,
    /// The attempt in which it last looked for a detour.
    looked_in: Option<Digest>,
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

/// Tells the log who is far, and how far, as last measured. If it drops this, the run only begins with a slower committee.
pub(crate) fn say_who_is_far(cx: &Context, active: &ActiveRun) {
    let (far, report) = {
        let distances = cx.distances.lock();
        (distances.far(), distances.usual().map(|_| distances.report()))
    };
    if !far.is_empty() {
        cx.host.submit(active.entry(Vote::Far(far)));
    }
    if let Some(report) = report {
        cx.host.submit(active.entry(Vote::RoundTrips(VariantSince(report))));
    }
}

pub(crate) fn run(cx: &Context) {
    let mut probe = Probe::new(cx);
    let mut probed = None;
    for state in cx.states() {
        match state.active() {
            Some(active) if probed != Some(active.run) => {
                probed = probe.at_the_start(active).map(|()| active.run)
            }
            Some(active) => {
                probe.measure_newcomers(active);
                probe.look_for_a_detour(active);
            }
            None => probe.between_runs(),
        }
    }
}

impl<'a> Probe<'a> {
    fn new(cx: &'a Context) -> Self {
        let open_run = (0, clock::now());
        let burst = PROBE_BYTES_A_PEER.burst - 2 * u64::from(LONGEST_PROBE_BYTES);
        let allowance = TokenBucket::new(Rate { burst, ..PROBE_BYTES_A_PEER });
        Self {
            cx,
            round_trips_at: None,
            round_trips: RecentRoundTrips::default(),
            call_time: CALL_TIME,
            newcomers: None,
            looked_in: None,
            rates: None,
            is_rate_due: false,
            allowance,
            were_books_arriving: false,
            open_run,
        }
    }

    /// Fails if too few servers answer.
    fn at_the_start(&mut self, active: &ActiveRun) -> Option<()> {
        self.measure_round_trips()?;
        let far = self.cx.distances.lock().far();
        if matches!(active.stage, RunStage::Selecting(_)) {
            say_who_is_far(self.cx, active);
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

    /// Measures those who are present in an attempt, and were down or too far away when the run began.
    fn measure_newcomers(&mut self, active: &ActiveRun) {
        let RunStage::Computing(attempt) = &active.stage else { return };
        let newcomers =
            attempt.present.without(self.cx.me).among(self.cx.distances.lock().measured().others());
        if !newcomers.is_empty()
            && self.newcomers.replace((attempt.id, newcomers)) != Some((attempt.id, newcomers))
        {
            let figures = round_trips(self.cx, newcomers, LONGEST_CALL);
            self.cx.distances.lock().add(figures);
        }
    }

    /// Once every committee on hand has failed, the sound one too, the routes may have changed since the run began.
    fn look_for_a_detour(&mut self, active: &ActiveRun) {
        let RunStage::Computing(attempt) = &active.stage else { return };
        if active.has_untried_among(attempt.present) || self.looked_in.replace(attempt.id) == Some(attempt.id)
        {
            return;
        }
        let distances = Distances::of(round_trips(self.cx, attempt.present, self.call_time));
        let before = *self.cx.round_trip.lock();
        match distances.usual() {
            Some(usual) if usual > 2 * before + LEAST_DETOUR => self.adopt(distances, usual),
            Some(_) => {}
            None => self.call_time = (2 * self.call_time).min(LONGEST_CALL),
        }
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

    /// Fails if too few servers answer.
    fn measure_round_trips(&mut self) -> Option<()> {
        let measured = round_trips(self.cx, Servers::ALL, self.call_time);
        let distances = Distances::of(self.round_trips.shortest_with(measured, clock::now()));
        let Some(usual) = distances.usual() else {
            self.call_time = (2 * self.call_time).min(LONGEST_CALL);
            thread::sleep(CALL_TIME);
            return None;
        };
        self.adopt(distances, usual);
        Some(())
    }

    fn adopt(&mut self, distances: Distances, usual: Duration) {
        self.call_time = (2 * ROUND_TRIPS_A_CALL * usual).clamp(CALL_TIME, LONGEST_CALL);
        *self.cx.round_trip.lock() = usual;
        self.cx.links.lock().round_trip_us = distances.needed_us(Servers::ALL);
        *self.cx.distances.lock() = distances;
        self.round_trips_at = Some(clock::now());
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
    if bytes < SHORTEST_PROBE_BYTES { Vec::new() } else { of_each_peer(cx, Servers::ALL, download) }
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

fn round_trip(cx: &Context, peer: ServerId, call_time: Duration) -> Option<Duration> {
    let call = |_| {
        let began = clock::now();
        cx.port.dial(peer, began + call_time).ok().map(|_| clock::since(began) / ROUND_TRIPS_A_CALL)
    };
    // So that a liar who answers slowly holds up the other figures no longer.
    let end = clock::now() + call_time;
    (0..CALLS).take_while(|_| clock::now() < end).map_while(call).min()
}

/// To those who answer.
fn round_trips(cx: &Context, peers: Servers, call_time: Duration) -> Vec<Figure> {
    of_each_peer(cx, peers, |peer| Some((round_trip(cx, peer, call_time)?, peer)))
}

fn of_each_peer<T: Send>(
    cx: &Context,
    peers: Servers,
    measure: impl Fn(ServerId) -> Option<T> + Sync,
) -> Vec<T> {
    thread::scope(|scope| {
        let (peers, measure) = (peers.without(cx.me).iter(), &measure);
        let tasks: Vec<_> = peers.map(|peer| scope.spawn(move || measure(peer))).collect();
        tasks.into_iter().filter_map(|task| task.join().ok()?).collect()
    })
}

#[cfg(test)]
mod tests {
    use std::{io, net::TcpListener, sync::Arc};

    use gridlock_platform::network::{Answer, Connection, Network};

    use super::*;
    use crate::{
        Runner,
        links::TlsNetwork,
        no_log::{self, NoLog},
        testing,
    };

    const ME: ServerId = ServerId::ALL[0];

    /// A network on which every call takes so many milliseconds.
    struct Far(TlsNetwork, u64);

    impl Network<ServerId, Hello> for Far {
        fn dial(&self, _: ServerId, deadline: Instant) -> io::Result<Connection> {
            thread::sleep(Duration::from_millis(self.1));
            (clock::now() < deadline).then_some(()).ok_or(io::ErrorKind::TimedOut)?;
            self.0.dial(ME, deadline)
        }

        fn dial_at(&self, peer: ServerId, _: &str, deadline: Instant) -> io::Result<Connection> {
            self.dial(peer, deadline)
        }

        fn listen(&self, is_open: &(dyn Fn() -> bool + Sync), answer: Answer<'_, ServerId, Hello>) {
            self.0.listen(is_open, answer);
        }
    }

    #[test]
    fn servers_that_are_all_far_apart_are_measured() {
        let (dir, listener) = (tempfile::tempdir().unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
        let charter = testing::charter(ServerId::ALL.map(|_| listener.local_addr().unwrap().to_string()));
        let network = TlsNetwork::new(charter.clone(), &testing::key(ME), listener).unwrap();
        let config = no_log::config(charter, ME, Box::new(Far(network, 1200)) as _, dir.path());
        let runner = Runner::start_on(config, Arc::new(NoLog), Arc::new(())).unwrap();
        let mut probe = Probe::new(&runner.cx);
        assert!((0..8).any(|_| probe.measure_round_trips().is_some()));
        assert!(runner.cx.links.lock().round_trip_us >= 600_000);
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
}
