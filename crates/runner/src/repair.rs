//! Copying the files of runs between servers. Whatever arrives is checked, a blob by its hash and a
//! seed by its commitment, so one honest holder is enough and a liar can only waste time.
//!
//! The links set a run's time, so a peer gets at full speed only what an honest stand-by needs: one copy
//! of the newest checkpoint or result. All else that it asks for is rate limited. A member moreover sends files in
//! the gaps that the circuit leaves on its link.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::{self, ErrorKind, Read, Write},
    sync::atomic::Ordering,
    time::{Duration, Instant},
};

use gridlock_custody::{Repair, SeedsRef};
use gridlock_net::{Rate, TokenBucket};
use gridlock_platform::network::Connection;
use gridlock_platform::sync::Mutex;
use gridlock_platform::{clock, thread};
use gridlock_protocol::Digest;
use gridlock_rules::run::{BlobRef, LinkSpeed, Servers};
use gridlock_sharing::{ServerId, outgoing::ForPeer};

use crate::{
    artifact::OnDisk,
    context::Context,
    links::{Hello, Messages, Wanted},
};

const PIECE_BYTES: usize = 128 << 10;
/// A peer has this long to answer, and this much more for each piece, which asks for 4 MB/s. Both are
/// stretched while no peer can keep to them.
const ANSWER_TIME: Duration = Duration::from_secs(3);
const PIECE_TIME: Duration = Duration::from_millis(32);
const MAX_STRETCH: u32 = 64;
const MAX_STRETCH_OF_AN_ANSWER: u32 = 3;
const FILES_AT_ONCE_A_PEER: usize = 3;
/// Bytes for each peer, beyond one copy of the newest files. The rate is a little over what [`PIECE_TIME`]
/// asks for, and a twentieth of a link. The burst holds two results of 12 million invoices.
const FILE_BYTES_A_PEER: Rate = Rate { a_second: 5_000_000, burst: 1 << 30 };
/// A member holds a piece back while it has lately sent more than so many percent of what its link carries. It does
/// not for so long that the peer would give up.
const BUSY_LINK_PERCENT: u64 = 85;
const LONGEST_WAIT_FOR_A_GAP: Duration = Duration::from_millis(25);
/// A peer that ran out of time goes to the back of the queue for this long.
const DEMOTION: Duration = Duration::from_secs(60);

/// Answers requests for files, a few at a time for each peer.
#[derive(Default)]
pub(crate) struct Source {
    busy: [[Mutex<()>; FILES_AT_ONCE_A_PEER]; ServerId::COUNT],
    allowances: [Mutex<Allowance>; ServerId::COUNT],
}

/// What one peer may still be sent.
struct Allowance {
    /// How much it has had of each of the newest blobs.
    sent: BTreeMap<Digest, u64>,
    bucket: TokenBucket,
}

/// All that this server sends, against what its link carries.
struct Uplink {
    bucket: TokenBucket,
    bytes_counted: u64,
}

/// Asks for them.
#[derive(Default)]
pub(crate) struct Fetcher {
    /// How long each peer has kept us waiting, in all. The least is asked first, which spreads the load
    /// and keeps a liar who delivers at the slowest pace allowed from setting ours.
    waited: [Duration; ServerId::COUNT],
    /// How many times more than the usual time a peer gets.
    stretch: u32,
    timed_out_at: [Option<Instant>; ServerId::COUNT],
}

impl Source {
    /// `peer` is who the handshake proved the caller to be.
    pub fn serve(
        &self,
        cx: &Context,
        peer: ServerId,
        wanted: Wanted,
        mut wire: Connection,
    ) -> io::Result<()> {
        let _busy =
            self.busy[peer.index()].iter().find_map(Mutex::try_lock).ok_or(ErrorKind::ResourceBusy)?;
        let deadline = || clock::now() + ANSWER_TIME + PIECE_TIME * MAX_STRETCH;
        match wanted {
            Wanted::Seeds(keys) => wire.send(&cx.store.seeds.for_peer(&keys, peer)?, deadline()),
            Wanted::Blob(blob) => {
                let (mut file, mut piece) = (cx.store.open_blob(blob)?, vec![0; PIECE_BYTES]);
                // The length in the request is only the peer's word.
                let blob = BlobRef { bytes: file.metadata()?.len(), ..blob };
                let allowance = &self.allowances[peer.index()];
                let newest = newest_blobs(cx);
                // The peer may have read of a checkpoint in the log before we have. Then it is still pinned.
                allowance.lock().begin(blob, |name| newest.contains(&name) || cx.store.is_pinned(name));
                let mut uplink = Uplink::new(*cx.links.lock(), cx.bytes_sent.load(Ordering::Relaxed));
                loop {
                    let count = file.read(&mut piece)?;
                    if count == 0 || cx.is_stopping() {
                        return Ok(());
                    }
                    let wait = allowance.lock().charge(blob, count as u64, clock::now());
                    let for_a_gap =
                        uplink.wait_for_a_gap(cx.bytes_sent.load(Ordering::Relaxed), clock::now());
                    let gives_way = cx.host.state().is_some_and(|state| state.is_member(cx.me));
                    thread::sleep(if gives_way { wait.max(for_a_gap) } else { wait });
                    wire.send_bytes(&piece[..count], deadline())?;
                    cx.bytes_sent.fetch_add(count as u64, Ordering::Relaxed);
                }
            }
        }
    }
}

/// Those of the last checkpoint, or else of the last result.
fn newest_blobs(cx: &Context) -> BTreeSet<Digest> {
    let newest = cx.host.state().and_then(|state| state.artifacts().into_iter().next());
    newest.and_then(|artifact| artifact.names(&cx.store).ok()).unwrap_or_default()
}

impl Uplink {
    fn new(links: LinkSpeed, bytes_sent: u64) -> Self {
        let a_second = u64::from(links.kilobytes_a_second.max(1)) * 10 * BUSY_LINK_PERCENT;
        Self {
            bucket: TokenBucket::new(Rate { a_second, burst: PIECE_BYTES as u64 }),
            bytes_counted: bytes_sent,
        }
    }

    fn wait_for_a_gap(&mut self, bytes_sent: u64, now: Instant) -> Duration {
        let bytes = bytes_sent - std::mem::replace(&mut self.bytes_counted, bytes_sent);
        self.bucket.reserve(bytes, now).min(LONGEST_WAIT_FOR_A_GAP)
    }
}

impl Default for Allowance {
    fn default() -> Self {
        Self { sent: BTreeMap::new(), bucket: TokenBucket::new(FILE_BYTES_A_PEER) }
    }
}

impl Allowance {
    /// Notes a request, and forgets the blobs that are no longer among the newest.
    fn begin(&mut self, blob: BlobRef, is_newest: impl Fn(Digest) -> bool) {
        self.sent.entry(blob.digest).or_default();
        self.sent.retain(|&name, _| is_newest(name));
    }

    /// Counts a piece of `blob`, and says how long to wait before sending it.
    fn charge(&mut self, blob: BlobRef, bytes: u64, now: Instant) -> Duration {
        match self.sent.get_mut(&blob.digest) {
            Some(sent) if *sent + bytes <= blob.bytes => {
                *sent += bytes;
                Duration::ZERO
            }
            _ => self.bucket.reserve(bytes, now),
        }
    }
}

impl Fetcher {
    /// Tries each peer once, and says whether the file is now on disk.
    pub fn fetch(&mut self, cx: &Context, wanted: &Wanted) -> bool {
        let mut peers: Vec<_> = Servers::ALL.without(cx.me).iter().collect();
        peers.rotate_left(cx.me.index() % (ServerId::COUNT - 1));
        let is_demoted =
            |peer: &ServerId| self.timed_out_at[peer.index()].is_some_and(|at| clock::since(at) < DEMOTION);
        peers.sort_by_cached_key(|peer| (is_demoted(peer), self.waited[peer.index()]));

        let (mut seeds, mut too_slow) = (Repair::new(cx.me), false);
        for peer in peers.into_iter().take_while(|_| !cx.is_stopping()) {
            let began = clock::now();
            let outcome = self.ask(cx, peer, wanted, &mut seeds);
            self.waited[peer.index()] += clock::since(began);
            match outcome {
                Ok(true) => {
                    self.stretch /= 2;
                    return true;
                }
                Ok(false) => {}
                Err(error) => {
                    tracing::debug!(%peer, %error, "a peer did not deliver a file");
                    if error.kind() == ErrorKind::TimedOut {
                        (too_slow, self.timed_out_at[peer.index()]) = (true, Some(clock::now()));
                    }
                }
            }
        }
        if too_slow {
            self.stretch = (2 * self.stretch + 1).min(MAX_STRETCH);
        }
        false
    }

    /// Says whether the file is now on disk. Seeds take several peers, and gather in `seeds`.
    fn ask(&self, cx: &Context, peer: ServerId, wanted: &Wanted, seeds: &mut Repair) -> io::Result<bool> {
        let deadline = clock::now() + ANSWER_TIME * (1 + self.stretch.min(MAX_STRETCH_OF_AN_ANSWER));
        let mut wire = cx.port.dial(peer, deadline)?;
        wire.send(&Hello::Fetch(wanted.clone()), deadline)?;
        match wanted {
            Wanted::Blob(blob) => self.receive_blob(cx, *blob, wire, deadline).map(|()| true),
            Wanted::Seeds(keys) => collect_seeds(cx, keys, wire.recv(deadline)?, seeds),
        }
    }

    fn receive_blob(
        &self,
        cx: &Context,
        blob: BlobRef,
        mut wire: Connection,
        mut due: Instant,
    ) -> io::Result<()> {
        let (mut draft, mut hasher, mut piece) =
            (cx.store.draft()?, blake3::Hasher::new(), vec![0; PIECE_BYTES]);
        for offset in (0..blob.bytes).step_by(PIECE_BYTES).take_while(|_| !cx.is_stopping()) {
            let piece = &mut piece[..(blob.bytes - offset).min(PIECE_BYTES as u64) as usize];
            // A fast start buys no long silence later.
            due = due.min(clock::now() + ANSWER_TIME) + PIECE_TIME * (1 + self.stretch);
            wire.recv_bytes(piece, due)?;
            let received = clock::now();
            hasher.update(piece);
            draft.write_all(piece)?;
            due += clock::since(received);
        }
        if hasher.finalize() != blob.digest.0 {
            return Err(io::Error::new(ErrorKind::InvalidData, "the blob does not match its hash"));
        }
        cx.store.keep_blob(blob, draft)
    }
}

/// Adds the good seeds among those `offered`, and stores them once all 15 are there.
fn collect_seeds(
    cx: &Context,
    keys: &SeedsRef,
    offered: Vec<ForPeer>,
    seeds: &mut Repair,
) -> io::Result<bool> {
    seeds.add(offered, |pair, seed| keys.admits(pair, seed));
    match seeds.complete() {
        Some(held) => cx.store.keep_seeds(keys, &held).map(|()| true),
        None => Ok(false),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CHECKPOINT: BlobRef = BlobRef { digest: Digest([1; 32]), bytes: 4 << 30 };
    const OLD_RESULT: BlobRef = BlobRef { digest: Digest([2; 32]), bytes: 4 << 30 };

    /// How long a copy takes on a link of no limit.
    fn pull(allowance: &mut Allowance, blob: BlobRef, now: &mut Instant) -> Duration {
        let began = *now;
        allowance.begin(blob, |name| name == CHECKPOINT.digest);
        for _ in (0..blob.bytes).step_by(PIECE_BYTES) {
            let wait = allowance.charge(blob, PIECE_BYTES as u64, *now);
            assert!(wait < PIECE_TIME, "an honest peer would give up");
            *now += wait;
        }
        *now - began
    }

    #[test]
    fn a_file_gets_what_the_circuit_leaves_of_the_link_and_enough_for_the_peer_to_wait() {
        let megabytes_a_second = |of_the_circuit: u64| {
            let links = LinkSpeed { kilobytes_a_second: 100_000, round_trip_us: 0 };
            let (mut uplink, began, mut elapsed, mut sent) =
                (Uplink::new(links, 0), Instant::now(), Duration::ZERO, 0);
            while elapsed < Duration::from_secs(10) {
                elapsed += uplink
                    .wait_for_a_gap(sent + of_the_circuit * elapsed.as_micros() as u64, began + elapsed);
                sent += PIECE_BYTES as u64;
            }
            (sent as f64 / 1e7).round() as u32
        };
        assert_eq!([0, 60, 100].map(megabytes_a_second), [85, 25, 5]);
        assert!(LONGEST_WAIT_FOR_A_GAP < PIECE_TIME);
    }

    #[test]
    fn a_peer_gets_one_copy_of_the_newest_files_at_once_and_all_else_at_a_bounded_rate() {
        let (mut allowance, mut now) = (Allowance::default(), Instant::now());
        let seconds_for = |bytes: u64| bytes / FILE_BYTES_A_PEER.a_second;
        let mut pull = |blob| pull(&mut allowance, blob, &mut now).as_secs();
        assert_eq!(pull(OLD_RESULT), seconds_for(OLD_RESULT.bytes - FILE_BYTES_A_PEER.burst));
        assert_eq!(pull(CHECKPOINT), 0);
        assert_eq!(pull(CHECKPOINT), seconds_for(CHECKPOINT.bytes));
        assert_eq!(pull(OLD_RESULT), seconds_for(OLD_RESULT.bytes));
        assert_eq!(allowance.sent.len(), 1);
    }
}
