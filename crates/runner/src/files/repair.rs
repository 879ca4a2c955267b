//! Handing the files of runs to other servers.
//!
//! The links set a run's time, so a peer gets at full speed only what an honest stand-by needs: one copy
//! of the newest checkpoint or result. All else that it asks for is rate limited. A member moreover sends files in
//! the gaps that the circuit leaves on its link.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::{self, ErrorKind, Read},
    sync::atomic::Ordering,
    time::{Duration, Instant},
};

use gridlock_net::{Rate, TokenBucket};
use gridlock_platform::network::Connection;
use gridlock_platform::sync::Mutex;
use gridlock_platform::{clock, thread};
use gridlock_protocol::Digest;
use gridlock_rules::run::{BlobRef, LinkSpeed};
use gridlock_sharing::ServerId;

use crate::{
    context::Context,
    files::artifact::OnDisk,
    links::{Messages, Wanted},
};

pub(crate) const PIECE_BYTES: usize = 128 << 10;
/// A peer has this long to answer, and this much more for each piece, which asks for 4 MB/s. Both are
/// stretched while no peer can keep to them.
pub(crate) const ANSWER_TIME: Duration = Duration::from_secs(3);
pub(crate) const PIECE_TIME: Duration = Duration::from_millis(32);
pub(crate) const MAX_STRETCH: u32 = 64;
/// What a piece may take besides, on a link that has proved thin. It makes 2 kB/s.
pub(crate) const LONGEST_PIECE_TIME: Duration = Duration::from_secs(64);
/// A server has two threads that fetch, each so many files at once.
pub(crate) const FILES_AT_ONCE: usize = 3;
const FILES_AT_ONCE_A_PEER: usize = 2 * FILES_AT_ONCE + 1;
/// Bytes for each peer, beyond one copy of the newest files. The rate is a little over what [`PIECE_TIME`]
/// asks for, and a twentieth of a link. The burst holds two results of 12 million invoices.
const FILE_BYTES_A_PEER: Rate = Rate { a_second: 5_000_000, burst: 1 << 30 };
/// A member holds a piece back while it has lately sent more than so many percent of what its link carries. It does
/// not for so long that the peer would give up.
const BUSY_LINK_PERCENT: u64 = 85;
const LONGEST_WAIT_FOR_A_GAP: Duration = Duration::from_millis(25);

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
        match wanted {
            Wanted::Seeds(keys) => {
                wire.send(&cx.store.seeds.for_peer(&keys, peer)?, clock::now() + ANSWER_TIME)
            }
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
                    send_piece(cx, &mut wire, &piece[..count])?;
                    cx.bytes_sent.fetch_add(count as u64, Ordering::Relaxed);
                }
            }
        }
    }
}

/// Waits as long as the peer would, unless the runner stops.
fn send_piece(cx: &Context, wire: &mut Connection, piece: &[u8]) -> io::Result<()> {
    let deadline = clock::now() + ANSWER_TIME + PIECE_TIME * MAX_STRETCH + LONGEST_PIECE_TIME;
    let mut outcome = wire.send_bytes(piece, clock::now() + ANSWER_TIME);
    while outcome.as_ref().is_err_and(|error| error.kind() == ErrorKind::TimedOut)
        && clock::now() < deadline
        && !cx.is_stopping()
    {
        outcome = wire.drive(clock::now() + ANSWER_TIME, |_| true);
    }
    outcome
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
