//! Keeps each book's own 21 seeds in escrow through a refresh.
//!
//! The 32 bytes in a book's header would do if they were true. But no server can check them, and a thief of the firm's
//! key may have made them. A server's shares of all seeds would take 2 kB for each kept book, so unlike the rest of
//! [a refresh](crate::sealed::reseal) they are read and written while the committee sits, a batch at a time.

use std::collections::HashMap;
use std::io;

use gridlock_book::FirmTag;
use gridlock_circuit::Column;
use gridlock_mpc::{Fault, Member};
use gridlock_protocol::{BookId, Escrow, Refresh, encode};
use gridlock_rules::run::{KeptBook, OwnSeeds, RunState};
use gridlock_sharing::{HeldSeeds, Seeds};
use rayon::prelude::*;

use crate::{
    files::store::RunStore,
    host::Host,
    sealed::{
        refresh::{self, PART_BYTES, Record},
        shares,
    },
};

type Key = (FirmTag, BookId);

const BOOKS_A_PART: usize = PART_BYTES / (size_of::<Record>() + Seeds::BYTES);
pub(crate) const BOOKS_A_BATCH: usize = 16 * BOOKS_A_PART;

/// The last refresh's records of some books' own seeds.
struct InEscrow {
    sealed: HashMap<BookId, Vec<u8>>,
    /// This server's, of that refresh.
    seeds: HeldSeeds,
}

impl InEscrow {
    /// Reads the parts that may have a book from `first` to `last`.
    fn read(store: &RunStore, state: &RunState, first: Key, last: Key) -> io::Result<Self> {
        let (manifest, seeds) = refresh::open(store, state)?;
        let parts = manifest.own_seeds.0.unwrap_or_default();
        let [first, last] = [first, last].map(|key| parts.partition_point(|&(end, _)| end < key));
        let mut sealed = HashMap::new();
        for &(_, part) in parts.iter().take(last + 1).skip(first) {
            let records: Vec<Record> = store.read_value(part)?;
            sealed.extend(records.into_iter().map(|record| (record.book, record.sealed)));
        }
        Ok(Self { sealed, seeds })
    }

    fn get(&self, book: BookId) -> Option<Escrow> {
        let sealed = self.sealed.get(&book)?.clone();
        Some(Escrow { sealed, seeds: self.seeds.derive(&Refresh::own_seeds_label(book)) })
    }
}

/// This server's part of a refreshed book's own seeds, unless a refresh has dropped them.
pub(crate) fn escrow(store: &RunStore, state: &RunState, key: Key) -> io::Result<Option<Escrow>> {
    Ok(InEscrow::read(store, state, key, key)?.get(key.1))
}

/// This server's share of some books' own seeds.
pub(crate) struct Batch {
    keys: Vec<Key>,
    share: Column,
}

impl Batch {
    /// `books` are in order. Which of them it takes follows from the log alone, so all members agree.
    pub fn read(host: &dyn Host, store: &RunStore, books: &[KeptBook]) -> io::Result<Self> {
        let state = host.state().ok_or(io::ErrorKind::NotConnected)?;
        let mut refreshed = books.iter().filter(|book| book.own_seeds == Some(OwnSeeds::InEscrow));
        let range = refreshed.clone().next().zip(refreshed.next_back());
        let earlier =
            range.map(|(first, last)| InEscrow::read(store, &state, first.key, last.key)).transpose()?;
        let is_in_escrow =
            |book: &KeptBook| earlier.as_ref().is_some_and(|it| it.sealed.contains_key(&book.key.1));
        let taken = books.iter().filter(|book| book.own_seeds == Some(OwnSeeds::Held) || is_in_escrow(book));
        let keys = Vec::from_iter(taken.map(|book| book.key));

        let mut share = shares::zeros(8 * Seeds::BYTES * keys.len());
        let pieces = shares::split(&mut share, keys.iter().map(|_| Seeds::BYTES));
        (&keys, pieces).into_par_iter().try_for_each(|(&(firm, book), planes)| {
            match earlier.as_ref().and_then(|earlier| earlier.get(book)) {
                Some(Escrow { sealed, seeds }) => seeds.add_share(&Escrow::label(), &sealed, planes),
                None => host.book_without_slots(firm, book)?.seeds.add_share_of_seeds(planes),
            }
            io::Result::Ok(())
        })?;
        Ok(Self { keys, share })
    }

    /// Seals it under the `seeds` of a refresh. Gives the encoded parts, each with the key of its last book.
    pub fn seal(&self, member: &mut Member, seeds: &HeldSeeds) -> Result<Vec<(Key, Vec<u8>)>, Fault> {
        if self.keys.is_empty() {
            return Ok(Vec::new());
        }
        let mut masks = shares::zeros(self.share.len());
        let pieces = shares::split(&mut masks, self.keys.iter().map(|_| Seeds::BYTES));
        (&self.keys, pieces).into_par_iter().for_each(|(&(_, book), planes)| {
            seeds.derive(&Refresh::own_seeds_label(book)).add_mask(&Escrow::label(), 0, planes);
        });
        let blob = member.seal(&self.share, masks)?;
        let part = |(keys, blob): (&[Key], &[u8])| {
            let record = |(&(_, book), sealed): (&Key, &[u8])| Record {
                book,
                sealed: sealed.into(),
                links: Vec::new(),
            };
            (
                keys[keys.len() - 1],
                encode(&Vec::from_iter(keys.iter().zip(blob.chunks(Seeds::BYTES)).map(record))),
            )
        };
        Ok(self.keys.chunks(BOOKS_A_PART).zip(blob.chunks(BOOKS_A_PART * Seeds::BYTES)).map(part).collect())
    }
}
