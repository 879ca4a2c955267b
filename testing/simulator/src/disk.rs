//! A disk in memory that is slow, loses what was not synced, fills up and rots.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use gridlock_platform::sync::Mutex;
use gridlock_protocol::Digest;
use tokio::sync::{mpsc, oneshot};

use super::Rng;
use gridlock_platform::Platform;
use gridlock_server::store::{Batch, Failure, Store, StoreError};

/// What survives a crash.
#[derive(Clone, Default)]
pub struct DiskState {
    pub records: BTreeMap<Vec<u8>, Bytes>,
    pub is_full: bool,
    /// Whether it has refused a write since its server last started.
    pub has_refused: bool,
    /// Added to every sync.
    pub delay_ms: u64,
    /// Otherwise one sync in a hundred takes up to 300 ms.
    pub is_steady: bool,
    /// Added to the write of a snapshot. A large one has many pieces, between which other writes get their turns.
    pub time_for_a_snapshot: Option<Duration>,
    /// After so many more, every read of a value fails.
    pub good_reads: Option<usize>,
    /// Whether it has yet to overwrite seeds that a crash left behind.
    pub has_leftovers: bool,
    pub has_rotted: bool,
    /// The files that its runner has attested to, by their manifest. They are the checker's notes, and are put back
    /// or lost with the disk.
    pub attested: BTreeMap<Digest, Vec<String>>,
}

pub type Disk = Arc<Mutex<DiskState>>;

impl DiskState {
    /// Flips a bit in about half of the bulk records. The real store's checksums guard the small ones.
    pub fn rot(&mut self, rng: &Rng) {
        self.has_rotted = true;
        self.attested.clear();
        let bulk = self.records.iter_mut().filter(|(key, _)| key.contains(&b'/'));
        for (_, value) in bulk.filter(|_| rng.one_in(2)) {
            *value = rng.garble(value);
        }
    }
}

/// A disk, as one incarnation of a server sees it. What is still queued when that incarnation ends is lost.
pub struct Mounted {
    disk: Disk,
    platform: Platform,
    failure: Failure,
    queue: mpsc::UnboundedSender<(Batch, oneshot::Sender<Result<(), StoreError>>)>,
}

impl Mounted {
    pub fn new(disk: &Disk, platform: &Platform) -> Arc<Self> {
        let (queue, mut queued) = mpsc::unbounded_channel();
        let (disk, failure, rng) = (disk.clone(), Failure::default(), Rng(platform.clone()));
        let mounted =
            Self { disk: disk.clone(), platform: platform.clone(), failure: failure.clone(), queue };
        drop(platform.spawn(async move {
            let mut group = Vec::new();
            while queued.recv_many(&mut group, 64).await > 0 {
                let slowest_ms = if rng.one_in(100) && !disk.lock().is_steady { 300 } else { 6 };
                let delay_ms = disk.lock().delay_ms;
                rng.pause(delay_ms + 1..delay_ms + slowest_ms).await;
                let mut replies = Vec::new();
                for (batch, done) in group.drain(..) {
                    let mut disk_state = disk.lock();
                    disk_state.has_refused |= disk_state.is_full;
                    let no_space = || Err(StoreError::Failed("no space left".into()));
                    let outcome = failure.guard(|| if disk_state.is_full { no_space() } else { Ok(()) });
                    for (key, value) in batch.0.into_iter().filter(|_| outcome.is_ok()) {
                        match value {
                            Some(value) => disk_state.records.insert(key, value),
                            None => disk_state.records.remove(&key),
                        };
                    }
                    replies.push((done, outcome));
                }
                // A crash now leaves writes on the disk of which the server never heard.
                rng.pause(0..3).await;
                replies.into_iter().for_each(|(done, outcome)| drop(done.send(outcome)));
            }
        }));
        Arc::new(mounted)
    }
}

impl Store for Mounted {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, StoreError> {
        let mut disk = self.disk.lock();
        if let Some(left) = &mut disk.good_reads {
            *left = left.checked_sub(1).ok_or(StoreError::Failed("input/output error".into()))?;
        }
        Ok(disk.records.get(key).cloned())
    }

    fn has_erased_leftovers(&self) -> bool {
        !self.disk.lock().has_leftovers
    }

    fn keys(&self, prefix: &[u8]) -> Result<Vec<Vec<u8>>, StoreError> {
        Ok(self.disk.lock().records.keys().filter(|key| key.starts_with(prefix)).cloned().collect())
    }

    fn failure(&self) -> BoxFuture<'static, StoreError> {
        self.failure.wait()
    }

    fn write(&self, batch: Batch) -> BoxFuture<'static, Result<(), StoreError>> {
        let (done, outcome) = oneshot::channel();
        let is_snapshot = batch.0.iter().any(|(key, value)| key.starts_with(b"chunk/") && value.is_some());
        let delay = self.disk.lock().time_for_a_snapshot.filter(|_| is_snapshot);
        let _ = self.queue.send((batch, done));
        let platform = self.platform.clone();
        async move {
            if let Some(delay) = delay {
                platform.sleep(delay).await;
            }
            outcome.await.unwrap_or(Err(StoreError::Failed("unmounted".into())))
        }
        .boxed()
    }
}
