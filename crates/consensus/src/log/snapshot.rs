//! Snapshots, which let the log forget its blocks.
//!
//! All servers take them after the same blocks and get the same bytes, so a snapshot that three peers
//! list is right. Each keeps its last two, and the blocks since the older.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use gridlock_protocol::{Digest, WITNESSES, decode, encode};
use serde::{Deserialize, Serialize};

use super::{Log, Position, Query};
use crate::peers;
use crate::store::{Batch, StoreError};

const CHUNK_BYTES: usize = 2 << 20;
const CHUNK_LIMIT: Duration = Duration::from_secs(10);
pub(super) const KEPT: usize = 2;
const MANIFESTS_KEY: &[u8] = b"snapshots";
const CHUNK_PREFIX: &[u8] = b"chunk/";

/// Describes a snapshot well enough to check each piece of it.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// Where the log was.
    pub position: Position,
    /// The hashes of its pieces.
    pub chunks: Vec<Digest>,
}

impl Manifest {
    fn view(&self) -> u64 {
        self.position.tip.view
    }
}

fn chunk_key(view: u64, digest: Digest) -> Vec<u8> {
    [CHUNK_PREFIX, &view.to_be_bytes(), &digest.0].concat()
}

impl Log {
    /// Snapshots the machine at `position`, and sets when the next is due: once the log has grown by as
    /// much again, so that snapshots cost no more than the blocks that they replace.
    pub(super) fn take_snapshot(self: &Arc<Self>, position: &mut Position) {
        let state = self.machine.snapshot();
        position.bytes_to_snapshot = self.snapshot_every_bytes.max(state.len() as u64);
        let (log, position) = (self.clone(), *position);
        drop(self.platform.spawn(async move {
            let chunks = state.chunks(CHUNK_BYTES).map(Digest::of_bytes).collect();
            log.store_snapshot(Manifest { position, chunks }, &state).await;
        }));
    }

    async fn store_snapshot(&self, manifest: Manifest, state: &[u8]) {
        let _one_at_a_time = self.storing_snapshot.lock().await;
        let mut kept = self.snapshots.lock().clone();
        if kept.last().is_some_and(|newest| newest.view() >= manifest.view()) {
            return;
        }
        // One chunk at a time, so that votes need not queue behind the whole.
        for (chunk, &digest) in state.chunks(CHUNK_BYTES).zip(&manifest.chunks) {
            let batch = Batch::put(chunk_key(manifest.view(), digest), Bytes::copy_from_slice(chunk));
            self.sync(batch).await;
        }
        tracing::debug!(height = manifest.position.height, bytes = state.len(), "stored a snapshot");
        kept.push(manifest);
        kept.drain(..kept.len().saturating_sub(KEPT));
        let mut batch = Batch::put(MANIFESTS_KEY, encode(&kept).into());
        if let [older, _] = &kept[..] {
            let first_kept = chunk_key(older.view(), Digest([0; 32]));
            let chunks = self.store.keys(CHUNK_PREFIX).unwrap_or_default();
            batch.0.extend(Batch::remove(chunks.into_iter().filter(|key| *key < first_kept)).0);
            batch.0.extend(Batch::remove(self.block_keys_through(older.view())).0);
        }
        self.sync(batch).await;
        *self.snapshots.lock() = kept;
    }

    /// Starts from the newest snapshot on this server's disk, if there is one.
    pub(super) fn load_snapshot(&self) -> Result<(), StoreError> {
        let damaged = || StoreError::Damaged("a snapshot of the state cannot be read".into());
        let Some(bytes) = self.store.get(MANIFESTS_KEY)? else { return Ok(()) };
        let kept: Vec<Manifest> = decode(&bytes).map_err(|_| damaged())?;
        let newest = kept.last().ok_or_else(damaged)?;
        let chunks = newest.chunks.iter().map(|&digest| self.stored_chunk(newest.view(), digest));
        let state = chunks.collect::<Option<Vec<_>>>().ok_or_else(damaged)?.concat();
        self.machine.restore(&state).map_err(|_| damaged())?;
        self.move_to(newest.position);
        *self.snapshots.lock() = kept;
        Ok(())
    }

    /// Answers [`Query::Chunk`].
    pub(super) fn stored_chunk(&self, view: u64, digest: Digest) -> Option<Bytes> {
        self.store.get(&chunk_key(view, digest)).ok()?.filter(|chunk| Digest::of_bytes(chunk) == digest)
    }

    /// The snapshots after `view` that three peers list, oldest first.
    pub(super) fn snapshots_ahead(&self, view: u64) -> Vec<Manifest> {
        let reports = self.reports.read();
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

    /// Jumps to a snapshot that three peers list, unless they have meanwhile dropped it.
    pub(super) async fn download(&self, manifest: &Manifest) {
        let mut state = Vec::new();
        for &digest in &manifest.chunks {
            let Some(chunk) = self.fetch_chunk(manifest.view(), digest).await else { return };
            state.extend_from_slice(&chunk);
        }
        if let Err(error) = self.machine.restore(&state) {
            return tracing::error!(%error, "the peers' snapshot cannot be read: do they run another release?");
        }
        tracing::info!(height = manifest.position.height, "took over the peers' snapshot");
        self.move_to(manifest.position);
        self.store_snapshot(manifest.clone(), &state).await;
    }

    async fn fetch_chunk(&self, view: u64, digest: Digest) -> Option<Bytes> {
        let query = peers::Query::Log(Query::Chunk { view, digest });
        for peer in self.peers.in_turn() {
            let chunk = self.peers.fetch::<Option<Bytes>>(peer, &query, CHUNK_LIMIT).await.flatten();
            if let Some(chunk) = chunk.filter(|chunk| Digest::of_bytes(chunk) == digest) {
                return Some(chunk);
            }
        }
        None
    }
}
