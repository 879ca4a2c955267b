//! A book on the disk is two records: its contents, which never change, and its seeds. So a refresh reads the seeds
//! of all kept books, and then erases them, without touching the contents, which are ten times as long.

use std::sync::Arc;

use bytes::Bytes;
use gridlock_protocol::{BookBody, Deposit, Digest, ServerId, SignedHeader, decode, encode};
use gridlock_rules::state::BookKey;
use gridlock_sharing::HeldSeeds;

use crate::store::Store;

/// One of the two.
#[derive(Clone, Copy)]
pub enum Record {
    /// The signed header and the body.
    Contents,
    /// A checksum, a copy of the header's escrow, and last the seeds.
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

/// The contents and the seeds, in that order.
pub(super) fn encode_records(key: BookKey, deposit: &Deposit) -> [Bytes; 2] {
    let (escrow, seeds) = (deposit.signed.header.escrow, &deposit.seeds);
    let of_seeds = encode(&(checksum(key, escrow, seeds), escrow, seeds.for_disk()));
    [encode(&(&deposit.signed, &deposit.body)).into(), of_seeds.into()]
}

fn checksum(key: BookKey, escrow: [u8; 32], seeds: &HeldSeeds) -> Digest {
    Digest::of("gridlock v1 stored seeds", &(key, escrow, seeds.for_disk()))
}

/// A book's escrow and `me`'s seeds, if they are there and intact.
pub(super) fn read_seeds(store: &dyn Store, me: ServerId, key: BookKey) -> Option<([u8; 32], HeldSeeds)> {
    let (sum, escrow, seeds): (Digest, _, HeldSeeds) =
        decode(&store.get(&Record::Seeds.of(key)).ok()??).ok()?;
    (seeds.server() == me && sum == checksum(key, escrow, &seeds)).then_some((escrow, seeds))
}

/// A book, if its contents are there and intact. Seeds that are not, are given as erased.
pub(super) fn read_book(store: &dyn Store, me: ServerId, key: BookKey) -> Option<Deposit> {
    let stored = store.get(&Record::Contents.of(key)).transpose()?;
    let seeds = read_seeds(store, me, key).map_or_else(|| HeldSeeds::erased(me), |(_, seeds)| seeds);
    let contents: Option<(SignedHeader, Arc<BookBody>)> = stored.ok().and_then(|bytes| decode(&bytes).ok());
    let intact = contents.map(|(signed, body)| Deposit { signed, body, seeds }).filter(|deposit| {
        let header = &deposit.signed.header;
        (header.firm, header.id()) == key && deposit.check_kept(me).is_ok()
    });
    if intact.is_none() {
        tracing::warn!(book = %key.1, "a stored book is damaged");
    }
    intact
}
