//! Asks other servers for the files of runs. Whatever arrives is checked, a blob by its hash and a seed by its
//! commitment, so one honest holder is enough and a liar can only waste time.
//!
//! While a run waits for its next committee, that time is short: a peer that lags is not waited for, but *raced* by another.
//! If three peers were too slow with one file, one of them is honest and the link is thin. All then get twice what that needed.

use std::{
    io::{self, ErrorKind, Write},
    sync::Arc,
    time::{Duration, Instant},
};

use gridlock_custody::{Repair, SeedsRef};
use gridlock_platform::clock;
use gridlock_platform::network::Connection;
use gridlock_platform::sync::{Condvar, Mutex};
use gridlock_platform::thread::Scope;
use gridlock_protocol::WITNESSES;
use gridlock_rules::run::{BlobRef, LinkSpeed, RunStage, Servers};
use gridlock_sharing::{ServerId, outgoing::ForPeer};

use crate::{
    context::Context,
    files::repair::{ANSWER_TIME, LONGEST_PIECE_TIME, MAX_STRETCH, PIECE_BYTES, PIECE_TIME},
    host::POLL,
    links::{Hello, Messages, Wanted},
};

const MAX_STRETCH_OF_AN_ANSWER: u32 = 3;
/// A peer that ran out of time, was raced, or spoilt a file that it had begun, goes to the back of the queue for this long.
const DEMOTION: Duration = Duration::from_secs(60);
/// A transfer does not lag for this long, and so many round trips, in which it connects and gathers speed.
const HEAD_START: Duration = Duration::from_millis(150);
const HEAD_START_ROUND_TRIPS: u32 = 6;
/// A transfer that lags is raced after this long even if no run waits. Or else a liar could trickle as if the link were thin.
const LONGEST_ALONE: Duration = Duration::from_mins(10);

/// What has been seen of each peer.
#[derive(Default)]
pub(crate) struct Fetcher(Mutex<Experience>);

#[derive(Default)]
struct Experience {
    /// How long each peer has kept us waiting, in all. The least is asked first, which spreads the load
    /// and keeps a liar who delivers at the slowest pace allowed from setting ours.
    waited: [Duration; ServerId::COUNT],
    /// How many times more than the usual time a peer gets.
    stretch: u32,
    /// What each piece gets besides, since the link has proved thin.
    thin_piece_time: Duration,
    demoted_at: [Option<Instant>; ServerId::COUNT],
}

/// The transfers of one file.
struct Race {
    wanted: Wanted,
    state: Mutex<RaceState>,
    changed: Condvar,
}

struct RaceState {
    /// Those that are under way.
    transfers: Vec<Transfer>,
    /// Seeds take several peers.
    seeds: Repair,
    /// Whether the file is on disk. From then on nothing is stored, so nothing comes back after it was erased.
    is_won: bool,
    has_timed_out: bool,
    /// What a piece needed in each transfer that ran out of time while bytes were coming.
    needs: Vec<Duration>,
}

struct Transfer {
    peer: ServerId,
    /// When it will lag, unless more arrives.
    lags_at: Instant,
    /// How many of a blob have come.
    bytes: u64,
}

impl Fetcher {
    /// Tries each peer once, and says whether the file is now on disk. Transfers that have lost end later, in `scope`.
    pub fn fetch<'scope>(
        &'scope self,
        scope: &Scope<'scope, '_>,
        cx: &'scope Context,
        wanted: &Wanted,
    ) -> bool {
        let state = RaceState {
            transfers: Vec::new(),
            seeds: Repair::new(cx.me),
            is_won: false,
            has_timed_out: false,
            needs: Vec::new(),
        };
        let race =
            Arc::new(Race { wanted: wanted.clone(), state: state.into(), changed: Condvar::default() });
        let mut peers = self.queue(cx.me).into_iter();
        let mut last_asked_at = clock::now();
        loop {
            let is_urgent = is_a_run_waiting(cx) || clock::since(last_asked_at) > LONGEST_ALONE;
            let mut state = race.state.lock();
            if state.is_won {
                self.0.lock().stretch /= 2;
                return true;
            }
            let all_lag = state.transfers.iter().all(|it| is_urgent && it.lags_at < clock::now());
            if all_lag
                && state.transfers.len() < WITNESSES
                && !cx.is_stopping()
                && let Some(peer) = peers.next()
            {
                state.transfers.iter().for_each(|it| self.demote(it.peer));
                state.transfers.push(Transfer {
                    peer,
                    lags_at: clock::now() + head_start(*cx.links.lock()),
                    bytes: 0,
                });
                last_asked_at = clock::now();
                let race = race.clone();
                scope.spawn(move || self.take_part(cx, peer, &race));
            } else if state.transfers.is_empty() {
                if state.has_timed_out {
                    let stretch = &mut self.0.lock().stretch;
                    *stretch = (2 * *stretch + 1).min(MAX_STRETCH);
                }
                return false;
            }
            race.changed.wait_for(&mut state, POLL);
        }
    }

    fn queue(&self, me: ServerId) -> Vec<ServerId> {
        let Experience { waited, demoted_at, .. } = &*self.0.lock();
        let mut peers: Vec<_> = Servers::ALL.without(me).iter().collect();
        peers.rotate_left(me.index() % (ServerId::COUNT - 1));
        let is_demoted =
            |peer: &ServerId| demoted_at[peer.index()].is_some_and(|at| clock::since(at) < DEMOTION);
        peers.sort_by_cached_key(|peer| (is_demoted(peer), waited[peer.index()]));
        peers
    }

    fn demote(&self, peer: ServerId) {
        self.0.lock().demoted_at[peer.index()] = Some(clock::now());
    }

    fn take_part(&self, cx: &Context, peer: ServerId, race: &Race) {
        let _entry = Entry { race, peer };
        let began = clock::now();
        let Experience { stretch, thin_piece_time, .. } = *self.0.lock();
        let piece_time = PIECE_TIME * (1 + stretch) + thin_piece_time;
        let outcome = race.ask(cx, peer, stretch, piece_time);
        let took = clock::since(began);
        self.0.lock().waited[peer.index()] += took;
        let mut state = race.state.lock();
        let bytes = state.transfers.iter().find(|it| it.peer == peer).map_or(0, |it| it.bytes);
        let a_piece = (bytes > 0).then(|| took.mul_f64(PIECE_BYTES as f64 / bytes as f64));
        let Err(error) = outcome else {
            let thin = &mut self.0.lock().thin_piece_time;
            *thin = a_piece.map_or(*thin, |time| (4 * time.min(took)).clamp(*thin / 2, *thin));
            return;
        };
        tracing::debug!(%peer, %error, "a peer did not deliver a file");
        let has_timed_out = error.kind() == ErrorKind::TimedOut;
        state.has_timed_out |= has_timed_out;
        if let Some(time) = a_piece.filter(|_| has_timed_out) {
            state.needs.push(time.max(piece_time));
            state.needs.sort_unstable();
            if let Some(&of_an_honest_peer) = state.needs.iter().nth_back(WITNESSES - 1) {
                let thin = &mut self.0.lock().thin_piece_time;
                *thin = (2 * of_an_honest_peer).clamp(*thin, LONGEST_PIECE_TIME);
            }
        }
        if has_timed_out || bytes > 0 {
            self.demote(peer);
        }
    }
}

/// Takes a transfer out of its race when it is dropped, by a panic too.
struct Entry<'a> {
    race: &'a Race,
    peer: ServerId,
}

impl Drop for Entry<'_> {
    fn drop(&mut self) {
        self.race.state.lock().transfers.retain(|it| it.peer != self.peer);
        self.race.changed.notify_one();
    }
}

impl Race {
    fn ask(&self, cx: &Context, peer: ServerId, stretch: u32, piece_time: Duration) -> io::Result<()> {
        let deadline = clock::now()
            + ANSWER_TIME * (1 + stretch.min(MAX_STRETCH_OF_AN_ANSWER))
            + head_start(*cx.links.lock());
        let mut wire = cx.port.dial(peer, deadline)?;
        wire.send(&Hello::Fetch(self.wanted.clone()), deadline)?;
        match &self.wanted {
            Wanted::Blob(blob) => self.receive_blob(cx, peer, *blob, wire, deadline, piece_time),
            Wanted::Seeds(keys) => self.collect_seeds(cx, keys, wire.recv(deadline)?),
        }
    }

    fn receive_blob(
        &self,
        cx: &Context,
        peer: ServerId,
        blob: BlobRef,
        mut wire: Connection,
        mut due: Instant,
        piece_time: Duration,
    ) -> io::Result<()> {
        let mut draft = cx.store.draft()?;
        let mut hasher = blake3::Hasher::new();
        let mut piece = vec![0; PIECE_BYTES];
        let links = *cx.links.lock();
        for offset in (0..blob.bytes).step_by(PIECE_BYTES) {
            if cx.is_stopping() || self.state.lock().is_won {
                return Ok(());
            }
            let piece = &mut piece[..(blob.bytes - offset).min(PIECE_BYTES as u64) as usize];
            // A fast start buys no long silence later.
            due = due.min(clock::now() + ANSWER_TIME + head_start(links)) + piece_time;
            let outcome = wire.recv_bytes(piece, due);
            let bytes = offset + if outcome.is_ok() { piece.len() } else { wire.available() } as u64;
            self.state
                .lock()
                .transfers
                .iter_mut()
                .filter(|it| it.peer == peer)
                .for_each(|it| it.bytes = bytes);
            outcome?;
            let received = clock::now();
            hasher.update(piece);
            draft.write_all(piece)?;
            due += clock::since(received);
            for transfer in self.state.lock().transfers.iter_mut().filter(|it| it.peer == peer) {
                let earned = links.time_to_send(piece.len() as u64) + clock::since(received);
                transfer.lags_at = (transfer.lags_at + earned).min(clock::now() + head_start(links));
            }
        }
        if hasher.finalize() != blob.digest.0 {
            return Err(io::Error::new(ErrorKind::InvalidData, "the blob does not match its hash"));
        }
        let mut state = self.state.lock();
        if !state.is_won {
            cx.store.keep_blob(blob, draft)?;
            state.is_won = true;
        }
        Ok(())
    }

    /// Adds the good seeds among those `offered`, and stores them once all 15 are there.
    fn collect_seeds(&self, cx: &Context, keys: &SeedsRef, offered: Vec<ForPeer>) -> io::Result<()> {
        let mut state = self.state.lock();
        state.seeds.add(offered, |pair, seed| keys.admits(pair, seed));
        if let Some(held) = state.seeds.complete().filter(|_| !state.is_won) {
            cx.store.keep_seeds(keys, &held)?;
            state.is_won = true;
        }
        Ok(())
    }
}

fn head_start(links: LinkSpeed) -> Duration {
    HEAD_START + HEAD_START_ROUND_TRIPS * Duration::from_micros(links.round_trip_us.into())
}

fn is_a_run_waiting(cx: &Context) -> bool {
    let state = cx.host.state();
    state
        .as_ref()
        .and_then(|state| state.active())
        .is_some_and(|it| matches!(it.stage, RunStage::Selecting(_)))
}
