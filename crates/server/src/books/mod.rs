//! The books on this server's disk, kept in step with the replicated state.
//!
//! Saving has two steps. In `intake` a server syncs a firm's deposit and says so in the log. Once five have,
//! the replicated state admits the book, and only then does `reconcile` sign a receipt. `reconcile` also
//! erases what the state no longer needs, and lists what it needs and this server lacks, which `repair`
//! fetches. The seeds of a book are stored, repaired and erased by [`gridlock_custody`].

mod intake;
mod reconcile;
pub mod repair;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::SystemTime;

use futures::FutureExt;
use futures::future::BoxFuture;
use gridlock_book::FirmTag;
use gridlock_protocol::{BookHeader, BookId, Deposit, Receipt, Refusal, ServerId, decode, encode};
use parking_lot::Mutex;
use rayon::prelude::*;
use tokio::sync::oneshot;

use crate::node::Core;
use crate::store::{Batch, Store, StoreError};
use gridlock_consensus::watched::Watched;
use gridlock_rules::state::{BookKey, SMALL_BOOK_BYTES, Summary};

const KEY_PREFIX: &[u8] = b"book/";
/// Batches being repaired at once.
const REPAIRERS: usize = 4;

/// This server's books.
pub struct Books {
    core: Arc<Core>,
    store: Arc<dyn Store>,
    /// Taken after the replicated state's lock, never before.
    index: Mutex<Index>,
    /// Books on disk of which the log has not been told.
    unlogged: Watched<Vec<Summary>>,
    /// Whether every book admitted before this server started is on its disk.
    is_complete: AtomicBool,
    /// Held while large books are read for a peer, since the largest takes a gigabyte until it is encoded.
    copying: Mutex<()>,
    /// Held while any books are read for this peer.
    copying_for: [Mutex<()>; ServerId::COUNT],
}

/// What is on the disk, what should be, and who is waiting. Writes are queued under its lock, so the
/// disk sees them in the order in which they were decided.
#[derive(Default)]
struct Index {
    entries: BTreeMap<BookKey, Entry>,
    missing: BTreeSet<BookKey>,
    /// The missing books, with when each was noticed or last tried. It may list some that have come.
    repairs: VecDeque<(SystemTime, BookKey)>,
}

/// One book that is on the disk, or on its way there.
#[derive(Default)]
struct Entry {
    /// The write has been synced.
    is_durable: bool,
    /// Writes and log entries under way, which must end before the book may be erased.
    pins: u32,
    /// See [`Summary::bytes`].
    bytes: u64,
    /// Kept if the book is large, so that a firm's account can be told without reading it.
    header: Option<Box<BookHeader>>,
    /// Firms waiting for a receipt.
    waiting: Vec<(Summary, oneshot::Sender<Result<Receipt, Refusal>>)>,
}

fn store_key((firm, id): BookKey) -> Vec<u8> {
    [KEY_PREFIX, &firm.0.to_be_bytes(), &id.0].concat()
}

impl Entry {
    fn describe(&mut self, header: &BookHeader) {
        self.bytes = Summary::of(header, 0).bytes();
        self.header = (self.bytes > SMALL_BOOK_BYTES).then(|| header.clone().into());
    }
}

fn keys_of(firm: FirmTag) -> std::ops::RangeInclusive<BookKey> {
    (firm, BookId([0; 32]))..=(firm, BookId([u8::MAX; 32]))
}

impl Books {
    /// Reads and checks every book on the disk. Those that fail are dropped, to be fetched again.
    pub fn open(core: Arc<Core>, store: Arc<dyn Store>) -> Result<Arc<Self>, StoreError> {
        let keys = store.keys(KEY_PREFIX)?;
        let (index, unlogged, is_complete, copying, copying_for) = Default::default();
        let books = Self { core, store, index, unlogged, is_complete, copying, copying_for };
        let check = |stored_under: &Vec<u8>| {
            Ok(books.load(stored_under)?.map(|(key, deposit)| (key, deposit.signed.header)))
        };
        let intact: Vec<_> = keys.par_iter().map(check).collect::<Result<_, StoreError>>()?;
        let damaged = keys.into_iter().zip(&intact).filter(|(_, intact)| intact.is_none());
        drop(books.store.write(Batch::remove(damaged.map(|(key, _)| key))));
        let on_disk = |(key, header)| {
            let mut entry = Entry { is_durable: true, ..Entry::default() };
            entry.describe(&header);
            (key, entry)
        };
        books.index.lock().entries = intact.into_iter().flatten().map(on_disk).collect();
        Ok(Arc::new(books))
    }

    /// The tasks that keep the books in step, by name. None of them ends.
    pub fn tasks(self: &Arc<Self>) -> Vec<(&'static str, BoxFuture<'static, ()>)> {
        let mut tasks = vec![
            ("reconcile", self.clone().reconcile().boxed()),
            ("intake", self.clone().log_stored().boxed()),
        ];
        tasks.extend((0..REPAIRERS).map(|_| ("repair", self.clone().repair().boxed())));
        tasks
    }

    /// Whether this server has caught up with the log and holds all that was admitted before it started.
    pub fn is_complete(&self) -> bool {
        self.is_complete.load(Ordering::Acquire)
    }

    /// How many admitted books have yet to be fetched.
    pub fn missing(&self) -> usize {
        self.index.lock().missing.len()
    }

    /// Whether this book is on the disk.
    pub fn holds(&self, key: BookKey) -> bool {
        self.index.lock().entries.get(&key).is_some_and(|entry| entry.is_durable)
    }

    /// A book, checked against its id. One that has gone bad is fetched again.
    pub fn get(&self, key: BookKey) -> Option<Deposit> {
        if !self.holds(key) {
            return None;
        }
        let found = self.load(&store_key(key)).ok().flatten();
        if found.is_none()
            && let Some(entry) = self.index.lock().entries.get_mut(&key)
        {
            tracing::warn!(book = %key.1, "a stored book is damaged");
            entry.is_durable = false;
            self.core.replica.touch([key.0]);
        }
        found.map(|(_, deposit)| deposit)
    }

    /// The header of a book. It reads no large one.
    pub fn header(&self, key: BookKey) -> Option<BookHeader> {
        let kept = self.index.lock().entries.get(&key)?.header.as_deref().cloned();
        kept.or_else(|| Some(self.get(key)?.signed.header))
    }

    fn load(&self, stored_under: &[u8]) -> Result<Option<(BookKey, Deposit)>, StoreError> {
        let deposit = self.store.get(stored_under)?.and_then(|bytes| decode::<Deposit>(&bytes).ok());
        Ok(deposit.and_then(|deposit| {
            let key = (deposit.signed.header.firm, deposit.signed.header.id());
            (store_key(key) == stored_under && deposit.check(self.core.me).is_ok()).then_some((key, deposit))
        }))
    }

    /// Queues checked deposits for the disk, and leaves a pin on each. The future says when they are there,
    /// and must be polled to its end. If the write fails, the server stops and it never ends.
    fn store_deposits(
        self: &Arc<Self>,
        deposits: Vec<(BookKey, Deposit)>,
    ) -> impl Future<Output = ()> + use<> {
        let keys: Vec<_> = deposits.iter().map(|(key, _)| *key).collect();
        let encoded: Vec<_> = deposits
            .into_iter()
            .map(|(key, deposit)| (key, encode(&deposit), deposit.signed.header))
            .collect();
        let (mut index, mut batch) = (self.index.lock(), Batch::default());
        for (key, bytes, header) in encoded {
            let entry = index.entries.entry(key).or_default();
            entry.pins += 1;
            entry.describe(&header);
            if !entry.is_durable {
                batch.0.push((store_key(key), Some(bytes.into())));
            }
        }
        let (written, books) = (self.store.write(batch), self.clone());
        async move {
            books.core.halt.unless(written.await).await;
            let mut index = books.index.lock();
            for key in keys {
                index.entries.entry(key).or_default().is_durable = true;
                index.missing.remove(&key);
            }
        }
    }

    fn unpin(&self, keys: impl Iterator<Item = BookKey> + Clone) {
        let mut index = self.index.lock();
        for key in keys.clone() {
            index.entries.entry(key).and_modify(|entry| entry.pins -= 1);
        }
        drop(index);
        self.core.replica.touch(keys.map(|(firm, _)| firm));
    }
}
