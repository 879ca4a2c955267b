//! A server's disk, as an ordered map with durable, atomic writes.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;

use crate::sync::Watched;

/// A long value can be read and written in pieces of this length. Only its last may be shorter.
pub const PIECE_BYTES: usize = 2 << 20;

/// An ordered map on disk.
pub trait Store: Send + Sync {
    /// The value under `key`.
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, StoreError>;

    /// About how long the value under `key` is. A store of large values tells without reading it.
    fn size(&self, key: &[u8]) -> Result<Option<u64>, StoreError> {
        Ok(self.get(key)?.map(|value| value.len() as u64))
    }

    /// The piece at `offset` of that value. A store of large values reads no more than that.
    fn get_piece(&self, key: &[u8], offset: usize) -> Result<Option<Bytes>, StoreError> {
        Ok(self
            .get(key)?
            .map(|value| value.slice(value.len().min(offset)..value.len().min(offset + PIECE_BYTES))))
    }

    /// Queues one piece of a value of so many `bytes`, as [`Self::write`] would. The others stay, if the value has that
    /// length already. Until all are written, the value reads as anything, or as damaged.
    ///
    /// As it is given here, it rewrites the whole value, and is fit only for one writer at a time.
    fn write_piece(
        &self,
        key: Vec<u8>,
        bytes: usize,
        offset: usize,
        piece: Bytes,
    ) -> BoxFuture<'static, Result<(), StoreError>> {
        let mut value = match self.get(&key) {
            Ok(value) => Vec::from(value.unwrap_or_default()),
            Err(error) => return Box::pin(async { Err(error) }),
        };
        value.resize(bytes, 0);
        value[offset..][..piece.len()].copy_from_slice(&piece);
        self.write(Batch::put(key, value.into()))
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
