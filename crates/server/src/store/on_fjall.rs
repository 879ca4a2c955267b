//! The real store: fjall, behind one thread that commits whatever has queued up with a single fsync.

use std::io::ErrorKind;
use std::path::Path;
use std::sync::mpsc;
use std::thread::JoinHandle;

use bytes::Bytes;
use fjall::{CompressionType, Database, Keyspace, KeyspaceCreateOptions, KvSeparationOptions, PersistMode};
use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::sync::oneshot;

use super::{Batch, Failure, Store, StoreError};

/// A group stops growing at this size, so that small writes do not wait long behind large ones.
const GROUP_BYTES: usize = 16 << 20;
const CACHE_BYTES: u64 = 32 << 20;

type Queued = (Batch, oneshot::Sender<Result<(), StoreError>>);

/// A [`Store`] in a directory.
pub struct FjallStore {
    keyspace: Keyspace,
    failure: Failure,
    queue: mpsc::Sender<Queued>,
    /// After `queue`, so that dropping the store ends the thread and then waits for it.
    _writer: Joined,
}

struct Joined(Option<JoinHandle<()>>);

impl Drop for Joined {
    fn drop(&mut self) {
        self.0.take().map(JoinHandle::join);
    }
}

impl FjallStore {
    /// Opens the store in `dir`, or makes an empty one.
    pub fn open(dir: &Path) -> Result<Self, StoreError> {
        // On some kinds of damage fjall panics.
        std::panic::catch_unwind(|| Self::try_open(dir))
            .unwrap_or_else(|_| Err(StoreError::Damaged("the store cannot be opened".into())))
    }

    fn try_open(dir: &Path) -> Result<Self, StoreError> {
        let database = Database::builder(dir)
            .cache_size(CACHE_BYTES)
            .worker_threads(2)
            .journal_compression(CompressionType::None)
            .open()?;
        // Values are mostly ciphertext. They go uncompressed into flat files that compaction leaves alone.
        let flat_files = KvSeparationOptions::default().compression(CompressionType::None);
        let keyspace = database
            .keyspace("records", || KeyspaceCreateOptions::default().with_kv_separation(Some(flat_files)))?;
        let (queue, queued) = mpsc::channel();
        let failure = Failure::default();
        let (written, failed) = (keyspace.clone(), failure.clone());
        let writer = std::thread::Builder::new()
            .name("store".into())
            .spawn(move || commit_groups(&database, &written, &failed, &queued))
            .map_err(|error| StoreError::Failed(error.to_string()))?;
        Ok(Self { keyspace, failure, queue, _writer: Joined(Some(writer)) })
    }
}

fn commit_groups(
    database: &Database,
    keyspace: &Keyspace,
    failure: &Failure,
    queued: &mpsc::Receiver<Queued>,
) {
    while let Ok(first) = queued.recv() {
        // Within one of fjall's batches all changes are simultaneous, so keep the last for each key.
        let mut changes = std::collections::BTreeMap::new();
        let mut waiting = Vec::new();
        let mut bytes = 0;
        for (batch, done) in std::iter::once(first).chain(queued.try_iter()) {
            bytes += batch.0.iter().flat_map(|(_, value)| value).map(Bytes::len).sum::<usize>();
            changes.extend(batch.0);
            waiting.push(done);
            if bytes >= GROUP_BYTES {
                break;
            }
        }
        let outcome = failure.guard(|| {
            let mut group = database.batch().durability(Some(PersistMode::SyncData));
            for (key, value) in changes {
                match value {
                    Some(value) => group.insert(keyspace, key, &value[..]),
                    None => group.remove(keyspace, key),
                }
            }
            group.commit().map_err(|error| StoreError::Failed(error.to_string()))
        });
        for done in waiting {
            let _ = done.send(outcome.clone());
        }
    }
}

impl Store for FjallStore {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, StoreError> {
        Ok(self.keyspace.get(key)?.map(Bytes::from_owner))
    }

    fn keys(&self, prefix: &[u8]) -> Result<Vec<Vec<u8>>, StoreError> {
        self.keyspace.prefix(prefix).map(|item| Ok(item.key()?.to_vec())).collect()
    }

    fn failure(&self) -> BoxFuture<'static, StoreError> {
        self.failure.wait()
    }

    fn write(&self, batch: Batch) -> BoxFuture<'static, Result<(), StoreError>> {
        let (done, outcome) = oneshot::channel();
        let _ = self.queue.send((batch, done));
        outcome.map(|sent| sent.unwrap_or(Err(StoreError::Failed("the writer has stopped".into())))).boxed()
    }
}

impl From<fjall::Error> for StoreError {
    /// Damage leads to a rebuild from the peers, so a full or forbidden disk must not pass for it.
    fn from(error: fjall::Error) -> Self {
        let io = match &error {
            fjall::Error::Io(io) | fjall::Error::Storage(fjall::LsmError::Io(io)) => io,
            fjall::Error::Locked | fjall::Error::Poisoned => return Self::Failed(error.to_string()),
            _ => return Self::Damaged(error.to_string()),
        };
        match io.kind() {
            // Where a marker file is missing, fjall tries to create what is already there. Where a file
            // is cut short, it seeks before the start.
            ErrorKind::NotFound
            | ErrorKind::AlreadyExists
            | ErrorKind::InvalidInput
            | ErrorKind::UnexpectedEof
            | ErrorKind::InvalidData => Self::Damaged(error.to_string()),
            _ => Self::Failed(error.to_string()),
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::executor::block_on;

    use super::*;

    #[test]
    fn writes_apply_in_order_even_within_one_group_and_survive_reopening() {
        let dir = tempfile::tempdir().unwrap();
        let store = FjallStore::open(dir.path()).unwrap();
        for round in 0..100 {
            drop(store.write(Batch::put("a/kept", vec![round; 5000].into())));
            drop(store.write(Batch::put("a/gone", vec![round].into())));
            drop(store.write(Batch::remove([b"a/gone".to_vec()])));
        }
        block_on(store.write(Batch::put("b", Bytes::new()))).unwrap();
        drop(store);

        let store = FjallStore::open(dir.path()).unwrap();
        assert_eq!(store.keys(b"a/").unwrap(), [b"a/kept"]);
        assert_eq!(store.get(b"a/kept").unwrap().unwrap(), vec![99; 5000]);
    }

    fn files(dir: &Path) -> Vec<std::path::PathBuf> {
        let paths = std::fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
        paths.flat_map(|path| if path.is_dir() { files(&path) } else { vec![path] }).collect()
    }

    #[test]
    fn any_file_that_is_missing_or_cut_short_is_damage_and_not_a_failing_disk() {
        let filled = || {
            let dir = tempfile::tempdir().unwrap();
            block_on(FjallStore::open(dir.path()).unwrap().write(Batch::put("a", Bytes::new()))).unwrap();
            dir
        };
        let sample = filled();
        for path in files(sample.path()) {
            for length in [None, Some(0), Some(14), Some(100)] {
                let dir = filled();
                let path = dir.path().join(path.strip_prefix(sample.path()).unwrap());
                let bytes = std::fs::read(&path).unwrap();
                match length {
                    None => std::fs::remove_file(&path).unwrap(),
                    Some(length) => std::fs::write(&path, &bytes[..bytes.len().min(length)]).unwrap(),
                }
                let error = FjallStore::open(dir.path()).err();
                assert!(
                    matches!(error, None | Some(StoreError::Damaged(_))),
                    "{path:?} at {length:?}: {error:?}"
                );
            }
        }
    }

    #[test]
    #[ignore = "writes 3 GB"]
    fn replaced_books_give_their_space_back() {
        let dir = tempfile::tempdir().unwrap();
        let store = FjallStore::open(dir.path()).unwrap();
        let key =
            |night: u32, firm: u32| [firm.wrapping_mul(0x9e37_79b9), night].map(u32::to_be_bytes).concat();
        for night in 1..=30 {
            for firms in (0..25_000).collect::<Vec<_>>().chunks(500) {
                let mut batch = Batch::remove(firms.iter().map(|&firm| key(night - 1, firm)));
                batch.0.extend(firms.iter().map(|&firm| (key(night, firm), Some(vec![1; 4000].into()))));
                block_on(store.write(batch)).unwrap();
            }
            let du = std::process::Command::new("du").arg("-sm").arg(dir.path()).output().unwrap().stdout;
            let megabytes: u64 = String::from_utf8(du).unwrap().split('\t').next().unwrap().parse().unwrap();
            println!("night {night}: {megabytes} MB for 100 MB of books");
            assert!(megabytes < 1000);
        }
    }
}
