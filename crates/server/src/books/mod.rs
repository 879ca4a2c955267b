//! The books on this server's disk, kept in step with the replicated state.
//!
//! Saving has two steps. In `intake` a server syncs a firm's deposit and says so in the log. Once five have,
//! the replicated state admits the book, and only then does `reconcile` sign a receipt. `reconcile` also
//! erases what the state no longer needs, and lists what it needs and this server lacks, which `repair`
//! fetches. The seeds of a book are stored, repaired and erased by [`gridlock_custody`].
//!
//! Only the books [in use](gridlock_rules::state::State::books_in_use) are indexed in memory, and only they are
//! read before a server takes part, so neither grows with the nights. `scrub` looks after the older ones,
//! and erases the seeds of all that a refresh has covered.

mod contents;
mod intake;
mod pieces;
mod reconcile;
mod records;
pub mod repair;
mod scrub;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, SystemTime};

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use gridlock_book::FirmTag;
use gridlock_custody::book_seeds;
use gridlock_platform::sync::Mutex;
use gridlock_protocol::{BookHeader, BookId, Deposit, Receipt, Refusal, RunId, ServerId};
use tokio::sync::oneshot;

pub use self::contents::Keep;
pub use self::records::{Record, is_contents_of};
use crate::node::Core;
use crate::store::{Batch, Store, StoreError};
use gridlock_consensus::halt::Halted;
use gridlock_platform::sync::Watched;
use gridlock_rules::state::{BookKey, SMALL_BOOK_BYTES, State, Summary};
use gridlock_sharing::HeldSeeds;

/// Batches being repaired at once.
const REPAIRERS: usize = 4;
const REPAIR_POLL: Duration = Duration::from_millis(20);

/// This server's books.
pub struct Books {
    core: Arc<Core>,
    store: Arc<dyn Store>,
    /// Taken after the replicated state's lock, never before.
    index: Mutex<Index>,
    /// Books on disk of which the log has not been told.
    unlogged: Watched<Vec<Summary>>,
    /// Whether the books that were in use when this server started are on its disk, and intact.
    is_ready: Watched<bool>,
    /// Whether the older ones are too.
    is_complete: AtomicBool,
    /// Whether the state may have dropped older books since `scrub` last began.
    is_scrub_due: Watched<bool>,
    /// The last refresh for which this process has erased the older seeds.
    erased_for: Mutex<Option<RunId>>,
    /// See [`Self::has_held_erased_seeds`].
    has_held_erased_seeds: AtomicBool,
    /// Held while any books are read for this peer.
    copying_for: [Mutex<()>; ServerId::COUNT],
}

/// What is on the disk, what should be, and who is waiting. Writes are queued under its lock, so the
/// disk sees them in the order in which they were decided.
#[derive(Default)]
struct Index {
    /// The books in use, and those that are not admitted yet.
    entries: BTreeMap<BookKey, Entry>,
    /// Admitted books that are not known to be on the disk.
    missing: BTreeMap<BookKey, Priority>,
    /// Missing books that did not come in time from their firms, or were damaged. It may list some that have come.
    overdue: BTreeSet<BookKey>,
    /// Missing books that the reachable peers cannot complete, which takes more than two faults. True if a seed is gone.
    lost: BTreeMap<BookKey, bool>,
    /// The missing books by [`Priority`], with when each was noticed or last tried. They may list some that have come.
    repairs: [VecDeque<(SystemTime, BookKey)>; 2],
    /// Ends once all erasures that were queued so far are done.
    last_erasure: Option<Shared<BoxFuture<'static, Result<(), StoreError>>>>,
}

/// Which missing books are fetched first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Priority {
    /// A run or a firm needs it.
    Urgent,
    /// It is only kept.
    Background,
}

impl Index {
    fn list_missing(&mut self, key: BookKey, priority: Priority, now: SystemTime) {
        if self.missing.get(&key).is_none_or(|&listed| priority < listed) {
            self.missing.insert(key, priority);
            self.repairs[priority as usize].push_back((now, key));
        }
    }

    fn holds(&self, key: BookKey) -> bool {
        self.entries.get(&key).is_some_and(|entry| entry.is_durable)
    }

    /// Whether the book is still missing, and has no pin but that of its repair.
    fn is_left_to_repair(&self, key: BookKey) -> bool {
        self.entries.get(&key).is_some_and(|entry| !entry.is_durable && entry.pins == 1)
    }
}

/// One book that is on the disk, or on its way there.
#[derive(Default)]
struct Entry {
    /// The write has been synced.
    is_durable: bool,
    /// Writes and log entries under way, which must end before the book may be erased.
    pins: u32,
    /// Kept if the book is large, so that a firm's account can be told without reading it.
    header: Option<Box<BookHeader>>,
    /// Firms waiting for a receipt.
    waiting: Vec<(Summary, oneshot::Sender<Result<Receipt, Refusal>>)>,
}

/// Whether the state holds this book under the seeds of a refresh.
fn is_refreshed(state: &State, (firm, id): BookKey) -> bool {
    state.firm(firm).ok().and_then(|firm| firm.book(id)).is_some_and(|book| state.is_refreshed(book))
}

impl Entry {
    fn describe(&mut self, header: &BookHeader) {
        self.header = (Summary::of(header, 0).bytes() > SMALL_BOOK_BYTES).then(|| header.clone().into());
    }
}

fn keys_of(firm: FirmTag) -> std::ops::RangeInclusive<BookKey> {
    (firm, BookId([0; 32]))..=(firm, BookId([u8::MAX; 32]))
}

impl Books {
    /// Reads nothing yet: only the replicated state can tell which books are in use.
    pub fn open(core: Arc<Core>, store: Arc<dyn Store>) -> Arc<Self> {
        Arc::new(Self {
            core,
            store,
            index: Default::default(),
            unlogged: Default::default(),
            is_ready: Default::default(),
            is_complete: Default::default(),
            is_scrub_due: Default::default(),
            erased_for: Mutex::default(),
            has_held_erased_seeds: Default::default(),
            copying_for: Default::default(),
        })
    }

    /// The tasks that keep the books in step, by name. None of them ends.
    pub fn tasks(self: &Arc<Self>) -> Vec<(&'static str, BoxFuture<'static, ()>)> {
        let mut tasks = vec![
            ("reconcile", self.clone().reconcile().boxed()),
            ("scrub", self.clone().scrub().boxed()),
            ("intake", self.clone().log_stored().boxed()),
        ];
        tasks.extend((0..REPAIRERS).map(|_| ("repair", self.clone().repair().boxed())));
        tasks
    }

    /// Whether this server has caught up with the log and holds the books in use, so that it can answer and compute.
    pub fn is_ready(&self) -> bool {
        *self.is_ready.read()
    }

    /// Whether it has checked all its books since it started, however old, and has none to fetch. A book that has
    /// just been admitted gets a moment to come from its firm.
    pub fn is_complete(&self) -> bool {
        let Index { overdue, missing, .. } = &mut *self.index.lock();
        while overdue.first().is_some_and(|key| !missing.contains_key(key)) {
            overdue.pop_first();
        }
        overdue.is_empty() && self.is_complete.load(Ordering::Acquire)
    }

    /// Whether this process has had seeds that a refresh has covered since. It says so before [`Self::erased_for`] moves.
    pub fn has_held_erased_seeds(&self) -> bool {
        self.has_held_erased_seeds.load(Ordering::Acquire)
    }

    /// The latest refresh from before which no book's seeds are left.
    pub fn erased_for(&self) -> Option<RunId> {
        self.erased_for.lock().filter(|_| self.store.has_erased_leftovers())
    }

    /// How many admitted books have yet to be fetched.
    pub fn missing(&self) -> usize {
        self.index.lock().missing.len()
    }

    /// Whether this book, which is in use or not yet admitted, is on the disk.
    pub fn holds(&self, key: BookKey) -> bool {
        self.index.lock().holds(key)
    }

    /// A book, checked against its id, and without seeds if a refresh has covered it. One that is missing or has gone
    /// bad is fetched.
    pub fn get(&self, key: BookKey) -> Option<Deposit> {
        self.get_only(key, Keep::All)
    }

    /// The same, with only so much of its body.
    pub fn get_only(&self, key: BookKey, keep: Keep) -> Option<Deposit> {
        if self.index.lock().entries.get(&key).is_some_and(|entry| !entry.is_durable) {
            return None;
        }
        let found = self.load(key, keep);
        if found.is_none() {
            let mut index = self.index.lock();
            index.entries.entry(key).and_modify(|entry| entry.is_durable = false);
            index.list_missing(key, Priority::Urgent, self.core.platform.now());
            drop(index);
            self.core.replica.touch([key.0]);
        }
        found
    }

    /// The header of a book. It reads no large one.
    pub fn header(&self, key: BookKey) -> Option<BookHeader> {
        let kept = self.index.lock().entries.get(&key)?.header.as_deref().cloned();
        kept.or_else(|| Some(self.get_only(key, Keep::Head)?.signed.header))
    }

    /// The escrow and the seeds alone, of an admitted book that no refresh has covered.
    pub fn seeds(&self, key: BookKey) -> Option<([u8; 32], HeldSeeds)> {
        let found = records::read_seeds(&*self.store, self.core.me, key);
        let found =
            found.or_else(|| self.get_only(key, Keep::Head).map(|it| (it.signed.header.escrow, it.seeds)));
        found.filter(|_| !is_refreshed(&self.core.replica.state.read(), key))
    }

    fn load(&self, key: BookKey, keep: Keep) -> Option<Deposit> {
        let Some(deposit) = records::read_book(&*self.store, self.core.me, key, keep) else {
            let is_being_written =
                || self.index.lock().entries.get(&key).is_some_and(|it| it.pins > 0 && !it.is_durable);
            if records::is_damaged(&*self.store, key, is_being_written) {
                tracing::warn!(book = %key.1, "a stored book is damaged");
            }
            return None;
        };
        if is_refreshed(&self.core.replica.state.read(), key) {
            return Some(deposit.without_seeds());
        }
        (!deposit.seeds.is_erased()).then_some(deposit)
    }

    /// Queues the erasure of books. If it is lost, the next start erases them again.
    fn erase(&self, index: &mut Index, keys: Vec<Vec<u8>>) {
        if !keys.is_empty() {
            index.last_erasure = Some(self.store.write(Batch::remove(keys)).shared());
        }
    }

    /// Waits until those that were queued so far are done.
    async fn await_erasures(&self) {
        let erasure = self.index.lock().last_erasure.clone();
        if let Some(erasure) = erasure {
            self.core.halt.unless(erasure.await.map_err(Halted::by_books)).await;
        }
    }

    /// Waits until the books that are now missing, with this priority or more, have come or are no longer needed.
    /// A lost one is not urgent: it cannot be replaced or ended unless five servers answer.
    async fn await_backlog(&self, priority: Priority) {
        let is_awaited = |(&key, &listed): (&BookKey, &Priority)| (listed <= priority).then_some(key);
        let mut backlog: Vec<_> = self.index.lock().missing.iter().filter_map(is_awaited).collect();
        let is_to_come = |key| {
            let index = self.index.lock();
            index.missing.contains_key(&key)
                && !(priority == Priority::Urgent && index.lost.contains_key(&key))
        };
        while let Some(&last) = backlog.last() {
            if is_to_come(last) {
                self.core.platform.sleep(REPAIR_POLL).await;
            } else {
                backlog.pop();
            }
        }
    }

    /// Queues checked deposits for the disk, and leaves a pin on each. The future says when they are there,
    /// and must be polled to its end. If the write fails, the server stops and it never ends.
    /// A book in pieces must be pinned, and its contents be there already.
    fn store_deposits(
        self: &Arc<Self>,
        deposits: Vec<(BookKey, Deposit)>,
    ) -> impl Future<Output = ()> + use<> {
        let keys: Vec<_> = deposits.iter().map(|(key, _)| *key).collect();
        let encoded: Vec<_> = deposits
            .into_iter()
            .map(|(key, deposit)| {
                (key, records::encode_contents(&deposit), book_seeds::to_record(key, &deposit), deposit)
            })
            .collect();
        // No refresh may come between this look at the state and the write being queued.
        let state = self.core.replica.state.read();
        let (mut index, mut batch) = (self.index.lock(), Batch::default());
        for (key, contents, seeds, deposit) in encoded {
            let entry = index.entries.entry(key).or_default();
            entry.pins += 1;
            entry.describe(&deposit.signed.header);
            if !entry.is_durable {
                batch.0.extend(contents.map(|contents| (Record::Contents.of(key), Some(contents))));
                batch.0.push((Record::Seeds.of(key), (!is_refreshed(&state, key)).then_some(seeds.into())));
            }
        }
        let (written, books) = (self.store.write(batch), self.clone());
        async move {
            books.core.halt.unless(written.await.map_err(Halted::by_books)).await;
            let mut index = books.index.lock();
            for key in keys {
                index.entries.entry(key).or_default().is_durable = true;
                index.missing.remove(&key);
                index.overdue.remove(&key);
                index.lost.remove(&key);
            }
        }
    }

    fn pin(&self, key: BookKey) {
        self.index.lock().entries.entry(key).or_default().pins += 1;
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
