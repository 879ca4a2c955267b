//! The older books, which are not indexed in memory: there can be 35 for each firm.
//!
//! At each start and after each run, the store's keys are compared with the replicated state, a range at a time.
//! What the state has dropped is erased, and so are the seeds that a refresh has covered.
//! What the store lacks is listed for repair. After a start, every
//! older book is also read once, slowly, so that damage is found before the book is needed. After each run a further
//! stretch of all books is, so that rot does not gather on several servers until they restart together.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use gridlock_book::FirmTag;
use gridlock_consensus::halt::Halted;
use gridlock_rules::state::{Firm, State, Summary};

use super::{Books, Keep, Priority, REPAIR_POLL, Record, is_refreshed, keys_of};

/// The comparison waits while this many older books are queued for repair, which bounds the queue's memory.
const MAX_QUEUED: usize = 1 << 14;
const RANGE_GAP: Duration = Duration::from_millis(1);
/// Reading pauses for [`READ_GAP`] after this many bytes, which makes 100 MB/s at most.
const READ_BYTES: u64 = 1 << 20;
const READ_GAP: Duration = Duration::from_millis(10);
/// A stretch ends after so many bytes, so that the 460 GB of the default charter are read in about a week.
const STRETCH_BYTES: u64 = 64 << 30;

/// The firms whose tags, and so whose keys in the store, begin with this byte.
fn firms_from(first_byte: u8) -> RangeInclusive<FirmTag> {
    let first = u64::from(first_byte) << 56;
    FirmTag(first)..=FirmTag(first | u64::MAX >> 8)
}

impl Books {
    pub(super) async fn scrub(self: Arc<Self>) {
        self.compare_when_due(true).await;
        let at_start = async {
            self.is_ready.when(|&is_ready| is_ready).await;
            self.await_backlog(Priority::Background).await;
            tracing::info!("holding all older books");
            self.read_older_books().await;
            self.await_backlog(Priority::Background).await;
            self.is_complete.store(true, Ordering::Release);
            self.keep_reading().await;
        };
        futures::join!(at_start, async {
            loop {
                self.compare_when_due(false).await;
            }
        });
    }

    async fn compare_when_due(&self, is_first: bool) {
        self.is_scrub_due.when(|&is_due| is_due).await;
        self.is_scrub_due.update(|is_due| *is_due = false);
        let refreshed = self.core.replica.state.read().runs().refreshed();
        let is_new = refreshed > *self.erased_for.lock();
        if is_new {
            self.has_held_erased_seeds.fetch_or(!is_first, Ordering::Release);
            // Seeds that were queued before the refresh must be there to be listed. None are queued after it.
            self.erase(&mut self.index.lock(), vec![Record::Seeds.prefix().into()]);
            self.await_erasures().await;
        }
        for first_byte in 0..=u8::MAX {
            let mut stored = BTreeSet::new();
            for record in Record::ALL {
                let keys = self.store.keys(&[record.prefix(), &[first_byte]].concat());
                stored.extend(self.core.halt.unless(keys.map_err(Halted::by_books)).await);
            }
            let has_older = self.compare(firms_from(first_byte), stored);
            self.await_erasures().await;
            if !has_older {
                continue;
            }
            self.core.platform.sleep(RANGE_GAP).await;
            while self.index.lock().repairs[Priority::Background as usize].len() > MAX_QUEUED {
                self.core.platform.sleep(REPAIR_POLL).await;
            }
        }
        if let Some(run) = refreshed.filter(|_| is_new) {
            if self.has_held_erased_seeds() {
                tracing::info!(%run, "erased the books' seeds from before the refresh");
            }
            *self.erased_for.lock() = refreshed;
        }
    }

    /// `stored` may be out of date. Then a book is listed that `repair` finds on the disk, or one is erased that is
    /// gone already. True if any of the firms has an older book.
    fn compare(&self, firms: RangeInclusive<FirmTag>, mut stored: BTreeSet<Vec<u8>>) -> bool {
        let (state, mut index) = (self.core.replica.state.read(), self.index.lock());
        let (now, mut has_older) = (self.core.platform.now(), false);
        for (&tag, firm) in state.firms().range(firms) {
            let older = firm.books.len() - state.books_in_use(firm).len();
            has_older |= older > 0;
            let mut refreshed = firm.books.iter().filter(|book| state.is_refreshed(book));
            if refreshed.any(|book| stored.contains(&Record::Seeds.of(book.summary.key()))) {
                self.has_held_erased_seeds.store(true, Ordering::Release);
            }
            // Takes a book's records off the list, and tells whether they were all on it.
            let mut spare = |key, has_seeds: bool| {
                stored.remove(&Record::Contents.of(key))
                    & (!has_seeds || stored.remove(&Record::Seeds.of(key)))
            };
            for (place, book) in firm.books.iter().enumerate() {
                if !spare(book.summary.key(), !state.is_refreshed(book)) && place < older {
                    index.list_missing(book.summary.key(), Priority::Background, now);
                }
            }
            index
                .entries
                .range(keys_of(tag))
                .for_each(|(&key, _)| _ = spare(key, !is_refreshed(&state, key)));
        }
        self.erase(&mut index, stored.into_iter().collect());
        has_older
    }

    async fn read_older_books(&self) {
        let mut bytes = 0;
        for first_byte in 0..=u8::MAX {
            let older =
                self.books_of(first_byte, |state, firm| firm.books.len() - state.books_in_use(firm).len());
            self.read_slowly(older, &mut bytes).await;
        }
        tracing::info!("checked all older books");
    }

    async fn keep_reading(&self) {
        let mut first_bytes = (0..=u8::MAX).cycle();
        loop {
            self.core.after_the_next_run().await;
            let mut bytes = 0;
            for first_byte in first_bytes.by_ref().take(1 << u8::BITS) {
                self.read_slowly(self.books_of(first_byte, |_, firm| firm.books.len()), &mut bytes).await;
                if bytes >= STRETCH_BYTES {
                    break;
                }
            }
            tracing::info!(bytes, "checked a stretch of the books");
        }
    }

    /// Adds what it reads to `bytes`.
    async fn read_slowly(&self, books: Vec<Summary>, bytes: &mut u64) {
        for book in books {
            // That lists it for repair if it fails.
            self.core.rate_limits.turn(book.bytes()).await.work(|| self.get_only(book.key(), Keep::Head));
            let gaps = (*bytes % READ_BYTES + book.bytes()) / READ_BYTES;
            *bytes += book.bytes();
            if gaps > 0 {
                self.core.platform.sleep(READ_GAP * gaps as u32).await;
            }
        }
    }

    /// Of each firm whose tag begins with this byte, the oldest `count`.
    fn books_of(&self, first_byte: u8, count: impl Fn(&State, &Firm) -> usize) -> Vec<Summary> {
        let state = self.core.replica.state.read();
        let firms = state.firms().range(firms_from(first_byte)).map(|(_, firm)| firm);
        firms.flat_map(|firm| &firm.books[..count(&state, firm)]).map(|book| book.summary).collect()
    }
}
