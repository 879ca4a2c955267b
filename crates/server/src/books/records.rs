//! A book on the disk is two records: its contents, which never change, and its seeds. So a refresh reads the seeds
//! of all kept books, and then erases them, without touching the contents, which are ten times as long.

use std::sync::Arc;

use bytes::Bytes;
use gridlock_custody::book_seeds;
use gridlock_platform::disk::PIECE_BYTES;
use gridlock_protocol::{BookBody, Deposit, ServerId, SignedHeader, encode};
use gridlock_rules::state::BookKey;
use gridlock_sharing::HeldSeeds;

use super::contents::{self, Keep};
use crate::store::Store;

/// One of the two.
#[derive(Clone, Copy)]
pub enum Record {
    /// The signed header and the body.
    Contents,
    /// See [`book_seeds::to_record`].
    Seeds,
}

impl Record {
    /// Both.
    pub const ALL: [Self; 2] = [Self::Contents, Self::Seeds];

    /// What all keys of such records begin with. The firm's tag follows.
    pub fn prefix(self) -> &'static [u8] {
        match self {
            Self::Contents => b"book/",
            Self::Seeds => b"seed/",
        }
    }

    /// Its key in the store.
    pub fn of(self, (firm, id): BookKey) -> Vec<u8> {
        [self.prefix(), &firm.0.to_be_bytes(), &id.0].concat()
    }
}

/// The contents of a book, unless it is in pieces.
pub(super) fn encode_contents(deposit: &Deposit) -> Option<Bytes> {
    (!contents::is_in_pieces(&deposit.signed.header))
        .then(|| encode(&(&deposit.signed, &deposit.body)).into())
}

/// A book's escrow and `me`'s seeds, if they are there and intact.
pub(super) fn read_seeds(store: &dyn Store, me: ServerId, key: BookKey) -> Option<([u8; 32], HeldSeeds)> {
    book_seeds::from_record(me, key, &store.get(&Record::Seeds.of(key)).ok()??)
}

/// A book's contents, if they are there and intact. One that is still being written in pieces is not.
pub(super) fn read_contents(
    store: &dyn Store,
    key: BookKey,
    keep: Keep,
) -> Option<(SignedHeader, Arc<BookBody>)> {
    let piece_at = |offset| store.get_piece(&Record::Contents.of(key), offset).ok()?;
    let (signed, body) = contents::read(key, keep, piece_at(0)?, piece_at)?;
    Some((signed, body.into()))
}

/// Whether these bytes are that book's record of contents.
pub fn is_contents_of(key: BookKey, record: &Bytes) -> bool {
    let piece_at =
        |offset: usize| Some(record.slice(record.len().min(offset)..record.len().min(offset + PIECE_BYTES)));
    piece_at(0).and_then(|first| contents::read(key, Keep::Head, first, piece_at)).is_some()
}

/// A book's contents with its seeds. Those that are not there and intact, are given as erased.
pub(super) fn read_book(store: &dyn Store, me: ServerId, key: BookKey, keep: Keep) -> Option<Deposit> {
    let (signed, body) = read_contents(store, key, keep)?;
    let seeds = read_seeds(store, me, key).map_or_else(|| HeldSeeds::erased(me), |(_, seeds)| seeds);
    Some(Deposit { signed, body, seeds }).filter(|it| it.seeds.is_erased() || it.check_seeds(me).is_ok())
}

/// Whether a book's contents are there and not intact. A read also fails while they come or go, so they must be at rest
/// before it and after it.
pub(super) fn is_damaged(store: &dyn Store, key: BookKey, is_being_written: impl Fn() -> bool) -> bool {
    let is_at_rest = || !matches!(store.size(&Record::Contents.of(key)), Ok(None)) && !is_being_written();
    is_at_rest() && read_contents(store, key, Keep::Head).is_none() && is_at_rest()
}

#[cfg(test)]
mod tests {
    use futures::future::BoxFuture;
    use gridlock_fixtures as fixtures;
    use gridlock_platform::sync::Mutex;
    use gridlock_protocol::{Limits, Schedule};

    use super::*;
    use crate::store::{Batch, StoreError};

    /// What each look finds, from the last to the first.
    struct Changing(Mutex<Vec<Option<Bytes>>>);

    impl Store for Changing {
        fn get(&self, _: &[u8]) -> Result<Option<Bytes>, StoreError> {
            Ok(self.0.lock().pop().unwrap())
        }

        fn failure(&self) -> BoxFuture<'static, StoreError> {
            unreachable!()
        }

        fn keys(&self, _: &[u8]) -> Result<Vec<Vec<u8>>, StoreError> {
            unreachable!()
        }

        fn write(&self, _: Batch) -> BoxFuture<'static, Result<(), StoreError>> {
            unreachable!()
        }
    }

    #[test]
    fn a_book_that_comes_or_goes_while_it_is_read_is_not_damaged() {
        let charter = fixtures::charter(Schedule::on_request(), Limits::default());
        let book = fixtures::book(&charter, &fixtures::firm(0, 0).1, 1, None, 4);
        let (key, me) = ((book.header().firm, book.id()), ServerId::ALL[0]);
        let whole = encode_contents(&book.deposit(me));
        let cut = whole.as_ref().map(|it| it.slice(..it.len() - 1));
        let is_reported = |first: &Option<Bytes>, later: [&Option<Bytes>; 2], is_being_written: bool| {
            let looks = [first, later[0]].into_iter().chain([later[1]; 9]).rev();
            let store = Changing(Mutex::new(looks.cloned().collect()));
            read_book(&store, me, key, Keep::Head).is_none() && is_damaged(&store, key, || is_being_written)
        };
        assert!(is_reported(&cut, [&cut; 2], false));
        assert!(!is_reported(&cut, [&cut; 2], true));
        assert!(!is_reported(&None, [&whole; 2], false));
        assert!(!is_reported(&None, [&whole, &None], false));
    }
}
