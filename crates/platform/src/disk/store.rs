//! A server's disk, as an ordered map with durable, atomic writes.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;

use crate::sync::Watched;

/// An ordered map on disk.
pub trait Store: Send + Sync {
    /// The value under `key`.
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, StoreError>;

    /// About how long the value under `key` is. A store of large values tells without reading it.
    fn size(&self, key: &[u8]) -> Result<Option<u64>, StoreError> {
        Ok(self.get(key)?.map(|value| value.len() as u64))
    }

    /// The keys that start with `prefix`, in order.
    fn keys(&self, prefix: &[u8]) -> Result<Vec<Vec<u8>>, StoreError>;

    /// Queues `batch` at once, behind all earlier ones. The future resolves when it would survive a
    /// power cut, and may be dropped. After one failure every write fails: once an fsync has failed,
    /// a later one that succeeds proves nothing.
    fn write(&self, batch: Batch) -> BoxFuture<'static, Result<(), StoreError>>;

    /// Whether it has overwritten the secrets that a crash or damage left behind without a key.
    fn has_erased_leftovers(&self) -> bool {
        true
    }

    /// Resolves at the first write that fails, even if nobody waited for that write.
    fn failure(&self) -> BoxFuture<'static, StoreError>;
}

/// The first failed write of a store.
#[derive(Clone, Default)]
pub struct Failure(Arc<Watched<Option<StoreError>>>);

impl Failure {
    /// Does `write`, unless an earlier one has failed.
    pub fn guard(&self, write: impl FnOnce() -> Result<(), StoreError>) -> Result<(), StoreError> {
        if let Some(earlier) = self.0.read().clone() {
            return Err(earlier);
        }
        write().inspect_err(|error| self.0.update(|first| *first = Some(error.clone())))
    }

    /// See [`Store::failure`].
    pub fn wait(&self) -> BoxFuture<'static, StoreError> {
        let failure = self.0.clone();
        Box::pin(async move { failure.until(Clone::clone).await })
    }
}

/// Changes that happen together or not at all.
#[derive(Default)]
pub struct Batch(pub Vec<(Vec<u8>, Option<Bytes>)>);

impl Batch {
    /// A batch that sets one key.
    pub fn put(key: impl Into<Vec<u8>>, value: Bytes) -> Self {
        Self(vec![(key.into(), Some(value))])
    }

    /// A batch that removes `keys`.
    pub fn remove(keys: impl IntoIterator<Item = Vec<u8>>) -> Self {
        Self(keys.into_iter().map(|key| (key, None)).collect())
    }
}

/// Why the disk did not do as asked.
#[derive(Clone, Debug, thiserror::Error)]
pub enum StoreError {
    /// What is on the disk is not what was written.
    #[error("the stored data is damaged: {0}")]
    Damaged(String),
    /// The disk is full, or the system refused.
    #[error("the disk failed: {0}")]
    Failed(String),
}
