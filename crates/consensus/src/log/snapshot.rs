//! Snapshots, which let the log forget its blocks.
//!
//! All servers take them after the same blocks and get the same bytes, so a snapshot that three peers
//! list is right. Each keeps its last two, and the blocks since the older. Liars can make snapshots follow each other
//! faster than a large one is fetched, so peers can have one held. If they follow faster than a disk takes
//! them, only the newest and those that are ordered wait for it.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use gridlock_platform::Deferred;
use gridlock_platform::disk::{Batch, Store, StoreError};
use gridlock_platform::sync::Mutex;
use gridlock_protocol::{Charter, DecodeError, Digest, ServerId, WITNESSES, decode, encode};

use super::blocks::BlockStore;
use super::env::Env;
use super::epoch;
use super::holds::Holds;
use super::machine::Machine;
use super::manifest::{KEPT, Manifest};
use super::messages::Query;
use super::progress::Position;
use super::reports::Reports;
use super::spacing::Spacing;
use crate::halt::Halted;
use crate::peers;

const CHUNK_BYTES: usize = 2 << 20;
const CHUNK_LIMIT: Duration = Duration::from_secs(10);
const HOLD_AGAIN_AFTER: Duration = Duration::from_secs(5);
const MANIFESTS_KEY: &[u8] = b"snapshots";
const CHUNK_PREFIX: &[u8] = b"chunk/";

fn chunk_prefix(view: u64) -> Vec<u8> {
    [CHUNK_PREFIX, &view.to_be_bytes()].concat()
}

fn chunk_key(view: u64, digest: Digest) -> Vec<u8> {
    [&chunk_prefix(view)[..], &digest.0].concat()
}

/// Puts into an empty `store` the snapshot from which the log of a restored `charter` starts.
pub async fn store_first_state(
    store: &dyn Store,
    charter: &Charter,
    state: &[u8],
    bytes_to_snapshot: u64,
) -> Result<(), StoreError> {
    let position =
        Position { tip: epoch::genesis(charter), height: 0, cursors: Default::default(), bytes_to_snapshot };
    let manifest = Manifest { position, chunks: state.chunks(CHUNK_BYTES).map(Digest::of_bytes).collect() };
    for batch in chunks_of(&manifest, state) {
        store.write(batch).await?;
    }
    store.write(Batch::put(MANIFESTS_KEY, encode(&vec![manifest]).into())).await
}

/// One write for each, so that votes need not queue behind the whole.
fn chunks_of(manifest: &Manifest, state: &[u8]) -> impl Iterator<Item = Batch> {
    let put =
        |(chunk, &digest)| Batch::put(chunk_key(manifest.view(), digest), Bytes::copy_from_slice(chunk));
    state.chunks(CHUNK_BYTES).zip(&manifest.chunks).map(put)
}

/// A snapshot that may not be encoded yet.
struct Taken {
    position: Position,
    state: Deferred<Vec<u8>>,
    bytes_to_snapshot: Deferred<u64>,
}

impl Taken {
    fn manifest(&self) -> Manifest {
        Manifest {
            position: Position { bytes_to_snapshot: *self.bytes_to_snapshot, ..self.position },
            chunks: self.state.chunks(CHUNK_BYTES).map(Digest::of_bytes).collect(),
        }
    }
}

/// This server's snapshots of the [`Machine`].
pub(super) struct Snapshots {
    env: Arc<Env>,
    machine: Arc<dyn Machine>,
    blocks: Arc<BlockStore>,
    spacing: Mutex<Spacing>,
    /// Those on the disk, oldest first.
    kept: Mutex<Vec<Manifest>>,
    holds: Mutex<Holds>,
    /// Copies of the state, until they have their turns at the disk.
    waiting: Mutex<VecDeque<Taken>>,
    storing: tokio::sync::Mutex<()>,
}

impl Snapshots {
    pub(super) fn new(
        env: &Arc<Env>,
        machine: &Arc<dyn Machine>,
        blocks: &Arc<BlockStore>,
        every_bytes: u64,
    ) -> Self {
        Self {
            env: env.clone(),
            machine: machine.clone(),
            blocks: blocks.clone(),
            spacing: Mutex::new(Spacing::new(every_bytes)),
            kept: Mutex::default(),
            holds: Mutex::default(),
            waiting: Mutex::default(),
            storing: tokio::sync::Mutex::default(),
        }
    }

    /// Those that this server can serve.
    pub(super) fn manifests(&self) -> Vec<Manifest> {
        self.kept.lock().clone()
    }

    /// Counts a block of so many `bytes`, and says whether to [take](Self::take) one after it.
    pub(super) fn is_due_after(&self, position: &mut Position, bytes: u64) -> bool {
        self.spacing.lock().is_due_after(&mut position.bytes_to_snapshot, bytes)
    }

    /// Snapshots the machine at `position`, and sets when the next is due. The log goes on while it is encoded.
    pub(super) fn take(self: &Arc<Self>, position: &mut Position, is_outdated: bool) {
        let state = self.machine.snapshot();
        let bytes_to_snapshot = self.spacing.lock().begin(&mut position.bytes_to_snapshot, &state);
        let encoding = bytes_to_snapshot.clone();
        drop(self.env.platform.aside(move || *encoding));
        self.holds.lock().note_taken(position.tip.view);
        let ordered = self.holds.lock().ordered_views(self.env.platform.now());
        // A server that catches up would make them faster than its disk takes them.
        if is_outdated && !ordered.contains(&position.tip.view) {
            return;
        }
        let mut waiting = self.waiting.lock();
        if waiting.is_empty() {
            let storing = self.env.halt.clone().on_panic_of("snapshot", self.clone().keep_waiting_copies());
            drop(self.env.platform.spawn(storing));
        }
        waiting.retain(|older| ordered.contains(&older.position.tip.view));
        waiting.push_back(Taken { position: *position, state, bytes_to_snapshot });
    }

    fn held_views(&self) -> Vec<u64> {
        self.holds.lock().views(self.env.platform.now())
    }

    /// Stores copies until it has taken the last that waits. A later one starts another such task.
    async fn keep_waiting_copies(self: Arc<Self>) {
        let mut is_last = false;
        while !is_last {
            let _one_at_a_time = self.storing.lock().await;
            let oldest = {
                let mut waiting = self.waiting.lock();
                is_last = waiting.len() == 1;
                waiting.pop_front()
            };
            let Some(taken) = oldest else { return };
            let (manifest, state) = self.env.platform.aside(move || (taken.manifest(), taken.state)).await;
            self.store(manifest, &state).await;
        }
    }

    /// Syncs a snapshot, and erases the older snapshots and blocks that it makes needless.
    pub(super) async fn keep(&self, manifest: Manifest, state: &[u8]) {
        let _one_at_a_time = self.storing.lock().await;
        self.store(manifest, state).await;
    }

    async fn store(&self, manifest: Manifest, state: &[u8]) {
        let mut kept = self.kept.lock().clone();
        if kept.last().is_some_and(|newest| newest.view() >= manifest.view()) {
            return;
        }
        for batch in chunks_of(&manifest, state) {
            self.env.sync(batch).await;
        }
        tracing::debug!(height = manifest.position.height, bytes = state.len(), "stored a snapshot");
        self.holds.lock().note_stored(&manifest);
        kept.push(manifest);
        kept.drain(..kept.len().saturating_sub(KEPT));
        let mut batch = Batch::put(MANIFESTS_KEY, encode(&kept).into());
        if let [older, _] = &kept[..] {
            let first_kept = chunk_prefix(older.view());
            let chunks = self.env.store.keys(CHUNK_PREFIX).unwrap_or_default();
            let held: Vec<_> = self.held_views().into_iter().map(chunk_prefix).collect();
            let is_needless = |key: &Vec<u8>| *key < first_kept && !held.iter().any(|it| key.starts_with(it));
            batch.0.extend(Batch::remove(chunks.into_iter().filter(is_needless)).0);
            batch.0.extend(Batch::remove(self.blocks.keys_through(older.view())).0);
        }
        self.env.sync(batch).await;
        *self.kept.lock() = kept;
    }

    /// Restores the machine from the newest snapshot on this server's disk, if there is one.
    pub(super) fn load(&self) -> Result<Option<Position>, StoreError> {
        let damaged = || StoreError::Damaged("a snapshot of the state cannot be read".into());
        let Some(bytes) = self.env.store.get(MANIFESTS_KEY)? else { return Ok(None) };
        let unreadable = |error| match error {
            // Its checksums are right, so it is not to be set aside.
            DecodeError::Version(_) => {
                StoreError::Failed(format!("the state is from a later release: {error}"))
            }
            DecodeError::Malformed => damaged(),
        };
        let kept: Vec<Manifest> = decode(&bytes).map_err(unreadable)?;
        let newest = kept.last().ok_or_else(damaged)?;
        let chunks =
            newest.chunks.iter().map(|&digest| self.stored_chunk(newest.view(), digest)?.ok_or_else(damaged));
        let state = chunks.collect::<Result<Vec<_>, _>>()?.concat();
        self.machine.restore(&state).map_err(unreadable)?;
        let position = newest.position;
        *self.kept.lock() = kept;
        Ok(Some(position))
    }

    /// Answers [`Query::Chunk`].
    pub(super) fn stored_chunk(&self, view: u64, digest: Digest) -> Result<Option<Bytes>, StoreError> {
        Ok(self.env.store.get(&chunk_key(view, digest))?.filter(|chunk| Digest::of_bytes(chunk) == digest))
    }

    /// Answers [`Query::Hold`].
    pub(super) fn hold(&self, peer: ServerId, view: u64) -> bool {
        self.holds.lock().hold(peer, view, self.env.platform.now());
        self.kept.lock().iter().any(|manifest| manifest.view() == view)
    }

    /// Answers [`Query::Order`].
    pub(super) fn order(&self, peer: ServerId, from_view: u64) -> Option<Manifest> {
        self.holds.lock().order(peer, from_view, self.env.platform.now())
    }

    /// Restores the machine from a snapshot of the peers, and gives its bytes. Fails if they have dropped it, or
    /// may have gone on to another epoch, or if `give_up` resolves before it has come.
    pub(super) async fn download(
        &self,
        manifest: &Manifest,
        give_up: impl Future<Output = ()>,
    ) -> Option<Vec<u8>> {
        let state = tokio::select! {
            biased;
            state = self.fetch(manifest) => state?,
            () = give_up => return None,
        };
        epoch::is_current(&self.env).await.then_some(())?;
        if let Err(error) = self.machine.restore(&state) {
            tracing::error!(%error, "the peers' snapshot cannot be read");
            if let DecodeError::Version(version) = error {
                self.env.halt.because(Halted::Outdated(version));
            }
            return None;
        }
        self.spacing.lock().forget();
        tracing::info!(height = manifest.position.height, "took over the peers' snapshot");
        Some(state)
    }

    /// Has the peers hold a snapshot, for ever. Returns unless three have it to begin with: two might be liars, who
    /// would send it as slowly as they may.
    pub(super) async fn have_held(&self, view: u64) {
        let query = peers::Query::Log(Query::Hold { view });
        let ask_all = async || {
            let ask = |peer| self.env.peers.ask::<bool>(peer, &query, CHUNK_LIMIT);
            join_all(self.env.peers.all().map(ask)).await
        };
        if ask_all().await.into_iter().filter(|&has| has == Some(true)).count() >= WITNESSES {
            loop {
                self.env.platform.sleep(HOLD_AGAIN_AFTER).await;
                ask_all().await;
            }
        }
    }

    async fn fetch(&self, manifest: &Manifest) -> Option<Vec<u8>> {
        let mut state = Vec::new();
        for &digest in &manifest.chunks {
            state.extend_from_slice(&self.fetch_chunk(manifest.view(), digest).await?);
        }
        Some(state)
    }

    async fn fetch_chunk(&self, view: u64, digest: Digest) -> Option<Bytes> {
        let query = &peers::Query::Log(Query::Chunk { view, digest });
        let fetch = |peer| async move {
            let chunk: Option<Bytes> = self.env.peers.fetch(peer, query, CHUNK_LIMIT).await?;
            chunk.filter(|chunk| Digest::of_bytes(chunk) == digest)
        };
        self.env.peers.first_to_give(fetch).await
    }
}

/// The view up to which the peers have pruned their blocks, if that is after `view`.
pub(super) fn pruned_after(reports: &Reports, view: u64) -> Option<u64> {
    attested_after(reports, view).iter().nth_back(KEPT - 1).map(Manifest::view)
}

/// The snapshots after `view` that three peers list, oldest first.
pub(super) fn attested_after(reports: &Reports, view: u64) -> Vec<Manifest> {
    let lists = || reports.iter().flatten().map(|report| &report.snapshots);
    let ahead = lists().flatten().filter(|manifest| manifest.view() > view);
    let attested =
        ahead.filter(|manifest| lists().filter(|list| list.contains(manifest)).count() >= WITNESSES);
    attested
        .map(|manifest| (manifest.view(), manifest.clone()))
        .collect::<BTreeMap<_, _>>()
        .into_values()
        .collect()
}
