//! Writing and copying the books that are [in pieces](super::contents).
//!
//! Only the whole book has a hash, so a peer's pieces go to the disk unchecked, and are checked from there. None is
//! written once the book is durable or has another pin. A firm's own copy pins it first, and then overwrites every piece.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use gridlock_consensus::halt::Halted;
use gridlock_consensus::peers::Query;
use gridlock_platform::disk::PIECE_BYTES;
use gridlock_protocol::{BookBody, Deposit, Refusal, ServerId, SignedHeader};
use gridlock_rules::state::BookKey;

use super::contents::{Layout, head_in};
use super::{Books, Keep, Record, records};
use crate::rate_limit::Spending;

const PIECE_TIMEOUT: Duration = Duration::from_secs(15);
/// A peer must keep to this on average, after a start of [`PIECE_TIMEOUT`]. Both grow if they prove too short.
const TIME_A_PIECE: Duration = Duration::from_secs(6);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(100);

impl Books {
    /// Answers [`Query::Piece`].
    pub fn piece_for(&self, asker: ServerId, key: BookKey, number: u32) -> Result<Bytes, Refusal> {
        let _one_query_at_a_time = self.copying_for[asker.index()].lock();
        self.core.rate_limits.take(Spending::Copied(asker), PIECE_BYTES as u64)?;
        let piece = self.store.get_piece(&Record::Contents.of(key), number as usize * PIECE_BYTES);
        piece.ok().flatten().ok_or(Refusal::NotKept)
    }

    /// As [`Self::store_deposits`], with the contents.
    pub(super) fn store_in_pieces(
        self: &Arc<Self>,
        key: BookKey,
        deposit: Deposit,
    ) -> impl Future<Output = ()> + use<> {
        let books = self.clone();
        self.pin(key);
        async move {
            let layout = Layout::new(&deposit.signed, &deposit.body.commitments);
            if books.holds(key) {
                return;
            }
            for offset in layout.offsets() {
                let piece = layout.piece_of(&deposit, offset);
                let written =
                    books.store.write_piece(Record::Contents.of(key), layout.bytes(), offset, piece);
                books.core.halt.unless(written.await.map_err(Halted::by_books)).await;
            }
            books.store_deposits(vec![(key, deposit)]).await;
            books.unpin(std::iter::once(key));
        }
    }

    /// Gets the contents of a book that the caller has pinned onto the disk, and gives their head.
    pub(super) async fn obtain_in_pieces(&self, key: BookKey) -> Option<(SignedHeader, Arc<BookBody>)> {
        match self.check_pieces(key).await {
            None => self.core.peers.first_to_give(|peer| self.copy_pieces(peer, key)).await,
            lacks_only_seeds => lacks_only_seeds,
        }
    }

    async fn copy_pieces(&self, peer: ServerId, key: BookKey) -> Option<(SignedHeader, Arc<BookBody>)> {
        let mut piece = self.fetch_piece(peer, key, 0).await?;
        let (signed, commitments) = head_in(&piece, key)?;
        let layout = Layout::new(&signed, &commitments);
        let mut time_left = PIECE_TIMEOUT;
        for offset in layout.offsets() {
            if offset > 0 {
                let asked_at = self.core.platform.now();
                piece = self.fetch_piece(peer, key, offset).await?;
                let allowed = self.core.peers.time_for_data(TIME_A_PIECE);
                time_left = (time_left + allowed).saturating_sub(self.core.platform.since(asked_at));
                if time_left.is_zero() {
                    self.core.peers.note_slow_data(peer, allowed);
                    return None;
                }
            }
            (piece.len() == layout.piece_bytes(offset)).then_some(())?;
            let written = {
                let index = self.index.lock();
                index.is_left_to_repair(key).then_some(())?;
                self.store.write_piece(
                    Record::Contents.of(key),
                    layout.bytes(),
                    offset,
                    std::mem::take(&mut piece),
                )
            };
            self.core.halt.unless(written.await.map_err(Halted::by_books)).await;
        }
        self.check_pieces(key).await
    }

    async fn check_pieces(&self, key: BookKey) -> Option<(SignedHeader, Arc<BookBody>)> {
        let turn = self.core.rate_limits.turn(PIECE_BYTES as u64).await;
        let head = turn.work(|| records::read_contents(&*self.store, key, Keep::Head));
        // What another is writing can be read before it is synced.
        head.filter(|_| self.index.lock().is_left_to_repair(key))
    }

    async fn fetch_piece(&self, peer: ServerId, key: BookKey, offset: usize) -> Option<Bytes> {
        self.index.lock().is_left_to_repair(key).then_some(())?;
        let query = Query::Piece { key, number: (offset / PIECE_BYTES) as u32 };
        let began = self.core.platform.now();
        while self.core.platform.since(began) < PIECE_TIMEOUT {
            match self.core.peers.fetch(peer, &query, PIECE_TIMEOUT).await? {
                Err(Refusal::Busy) => self.core.platform.sleep(ASK_AGAIN_AFTER).await,
                piece => return piece.ok(),
            }
        }
        None
    }
}
