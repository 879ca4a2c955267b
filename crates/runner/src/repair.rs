//! Copying the files of runs between servers. Whatever arrives is checked, a blob by its hash and a
//! seed by its commitment, so one honest holder is enough and a liar can only waste time.

use std::{
    collections::BTreeMap,
    io::{self, ErrorKind, Read, Write},
    sync::atomic::Ordering,
    time::{Duration, Instant},
};

use gridlock_sharing::{HeldSeeds, Pair, Seed, ServerId};
use parking_lot::Mutex;

use crate::{
    BlobRef, Servers,
    context::Context,
    keys::KeyRef,
    links::{Hello, Wanted, Wire},
};

const PIECE_BYTES: usize = 128 << 10;
/// A peer has this long to answer, and this much more for each piece, which asks for 4 MB/s. Both are
/// stretched while no peer can keep to them.
const ANSWER_TIME: Duration = Duration::from_secs(3);
const PIECE_TIME: Duration = Duration::from_millis(32);
const MAX_STRETCH: u32 = 64;
const MAX_STRETCH_OF_AN_ANSWER: u32 = 3;
const FILES_AT_ONCE_A_PEER: usize = 3;
/// A peer that ran out of time goes to the back of the queue for this long.
const GRUDGE: Duration = Duration::from_secs(60);

/// Answers requests for files, a few at a time for each peer.
#[derive(Default)]
pub(crate) struct Source {
    busy: [[Mutex<()>; FILES_AT_ONCE_A_PEER]; ServerId::COUNT],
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
    pub fn serve(&self, cx: &Context, peer: ServerId, wanted: Wanted, mut wire: Wire) -> io::Result<()> {
        let _busy =
            self.busy[peer.index()].iter().find_map(Mutex::try_lock).ok_or(ErrorKind::ResourceBusy)?;
        #[cfg(feature = "testing")]
        crate::testing::serve_falsely(cx, &wanted, &mut wire)?;
        let deadline = || Instant::now() + ANSWER_TIME + PIECE_TIME * MAX_STRETCH;
        match wanted {
            Wanted::Keys(keys) => {
                #[cfg(feature = "testing")]
                let peer = if crate::tap::has(crate::tap::Leak::RunSeeds) { cx.me } else { peer };
                let held = cx.store.read_keys(&keys)?;
                let theirs: Vec<_> = held.iter().filter(|(pair, _)| !pair.contains(peer)).collect();
                wire.send(&theirs, deadline())
            }
            Wanted::Blob(blob) => {
                let (mut file, mut piece) = (cx.store.open_blob(blob)?, vec![0; PIECE_BYTES]);
                loop {
                    let count = file.read(&mut piece)?;
                    if count == 0 || cx.is_stopping() {
                        return Ok(());
                    }
                    wire.send_bytes(&piece[..count], deadline())?;
                    cx.bytes_sent.fetch_add(count as u64, Ordering::Relaxed);
                }
            }
        }
    }
}

impl Fetcher {
    /// Tries each peer once, and says whether the file is now on disk.
    pub fn fetch(&mut self, cx: &Context, wanted: &Wanted) -> bool {
        let mut peers: Vec<_> = Servers::ALL.without(cx.me).iter().collect();
        peers.rotate_left(cx.me.index() % (ServerId::COUNT - 1));
        let has_grudge =
            |peer: &ServerId| self.timed_out_at[peer.index()].is_some_and(|at| at.elapsed() < GRUDGE);
        peers.sort_by_cached_key(|peer| (has_grudge(peer), self.waited[peer.index()]));

        let (mut seeds, mut too_slow) = (BTreeMap::new(), false);
        for peer in peers.into_iter().take_while(|_| !cx.is_stopping()) {
            let began = Instant::now();
            let outcome = self.ask(cx, peer, wanted, &mut seeds);
            self.waited[peer.index()] += began.elapsed();
            match outcome {
                Ok(true) => {
                    self.stretch /= 2;
                    return true;
                }
                Ok(false) => {}
                Err(error) => {
                    tracing::debug!(%peer, %error, "a peer did not deliver a file");
                    if error.kind() == ErrorKind::TimedOut {
                        (too_slow, self.timed_out_at[peer.index()]) = (true, Some(Instant::now()));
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
    fn ask(
        &self,
        cx: &Context,
        peer: ServerId,
        wanted: &Wanted,
        seeds: &mut BTreeMap<Pair, Seed>,
    ) -> io::Result<bool> {
        let deadline = Instant::now() + ANSWER_TIME * (1 + self.stretch.min(MAX_STRETCH_OF_AN_ANSWER));
        let mut wire = cx.port.dial(peer, deadline)?;
        wire.send(&Hello::Fetch(wanted.clone()), deadline)?;
        match wanted {
            Wanted::Blob(blob) => self.receive_blob(cx, *blob, wire, deadline).map(|()| true),
            Wanted::Keys(keys) => collect_seeds(cx, keys, wire.recv(deadline)?, seeds),
        }
    }

    fn receive_blob(&self, cx: &Context, blob: BlobRef, mut wire: Wire, mut due: Instant) -> io::Result<()> {
        let (mut draft, mut hasher, mut piece) =
            (cx.store.draft()?, blake3::Hasher::new(), vec![0; PIECE_BYTES]);
        for offset in (0..blob.bytes).step_by(PIECE_BYTES).take_while(|_| !cx.is_stopping()) {
            let piece = &mut piece[..(blob.bytes - offset).min(PIECE_BYTES as u64) as usize];
            // A fast start buys no long silence later.
            due = due.min(Instant::now() + ANSWER_TIME) + PIECE_TIME * (1 + self.stretch);
            wire.recv_bytes(piece, due)?;
            let received = Instant::now();
            hasher.update(piece);
            draft.write_all(piece)?;
            due += received.elapsed();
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
    keys: &KeyRef,
    offered: Vec<(Pair, Seed)>,
    seeds: &mut BTreeMap<Pair, Seed>,
) -> io::Result<bool> {
    seeds.extend(offered.into_iter().filter(|(pair, seed)| keys.admits(*pair, seed)));
    match HeldSeeds::collect(cx.me, |pair| seeds.get(&pair).cloned()) {
        Some(held) => cx.store.write_keys(keys, &held).map(|()| true),
        None => Ok(false),
    }
}
