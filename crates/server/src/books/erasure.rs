//! Erasing the seeds of the books that a refresh has covered. The rest of each stays, for its firm alone to read.
//!
//! Such a book is written again with zeros for its seeds, which the store puts in their place. A crash part of
//! the way leaves it intact, with seeds or without.

use std::sync::Arc;
use std::time::Duration;

use gridlock_consensus::halt::Halted;
use gridlock_protocol::{Deposit, RunId, encode};
use gridlock_rules::state::{BookKey, State, Summary};

use super::scrub::firms_from;
use super::{Books, KEY_PREFIX, Priority, store_key};
use crate::store::Batch;

/// So many bytes of books are read and written between two pauses.
const BATCH_BYTES: u64 = 4 << 20;
const BATCH_GAP: Duration = Duration::from_millis(10);

/// Whether the state holds this book under the seeds of a refresh.
pub(super) fn is_refreshed(state: &State, (firm, id): BookKey) -> bool {
    state.firm(firm).ok().and_then(|firm| firm.book(id)).is_some_and(|book| state.is_refreshed(book))
}

/// The deposit, without its seeds if those are to be erased.
pub fn as_kept(state: &State, key: BookKey, deposit: Deposit) -> Deposit {
    if is_refreshed(state, key) { deposit.without_seeds() } else { deposit }
}

impl Books {
    /// The latest refresh from before which no book's seeds are left.
    pub fn erased_for(&self) -> Option<RunId> {
        *self.erased_for.lock()
    }

    /// Goes through the books after each refresh. It does so at each start too, since the disk may be an old one.
    pub(super) async fn erase_refreshed_seeds(self: Arc<Self>) {
        self.is_ready.when(|&is_ready| is_ready).await;
        loop {
            let done = self.erased_for();
            let run =
                self.core.replica.runs.until(|runs| runs.refreshed().filter(|&run| Some(run) > done)).await;
            // Writes that were queued before the refresh must be there to be read. Later ones have no such seeds.
            self.write(Batch::remove([KEY_PREFIX.into()])).await;
            for first_byte in 0..=u8::MAX {
                self.erase_seeds_of(self.refreshed_books(first_byte)).await;
            }
            self.await_backlog(Priority::Background).await;
            tracing::info!(%run, "erased the books' seeds from before the refresh");
            *self.erased_for.lock() = Some(run);
        }
    }

    fn refreshed_books(&self, first_byte: u8) -> Vec<Summary> {
        let state = self.core.replica.state.read();
        let books = state.firms().range(firms_from(first_byte)).flat_map(|(_, firm)| &firm.books);
        books.filter(|book| state.is_refreshed(book)).map(|book| book.summary).collect()
    }

    async fn erase_seeds_of(&self, books: Vec<Summary>) {
        let (mut batch, mut bytes) = (Batch::default(), 0);
        for (place, book) in books.iter().enumerate() {
            let key = book.key();
            match self.core.rate_limits.turn(book.bytes()).await.work(|| self.load(key)) {
                Some(deposit) if deposit.seeds.is_erased() => {}
                Some(deposit) => {
                    batch.0.push((store_key(key), Some(encode(&deposit.without_seeds()).into())))
                }
                // That lists it for repair, which overwrites whatever is left of its seeds.
                None => _ = self.get(key),
            }
            bytes += book.bytes();
            if bytes >= BATCH_BYTES || place + 1 == books.len() {
                self.write(std::mem::take(&mut batch)).await;
                self.core.platform.sleep(BATCH_GAP).await;
                bytes = 0;
            }
        }
    }

    async fn write(&self, batch: Batch) {
        self.core.halt.unless(self.store.write(batch).await.map_err(Halted::by_books)).await;
    }
}
