//! The forms in which a server stores the seeds of a book, and gives them to a peer.

use gridlock_book::FirmTag;
use gridlock_protocol::{BookId, Deposit, Digest, ServerId, decode, encode};
use gridlock_sharing::{HeldSeeds, outgoing::ForPeer};
use serde::{Deserialize, Serialize};

/// A checksum, a copy of the header's escrow, and last the seeds, which a [`BookSeedFile`](crate::BookSeedFile) keeps.
pub fn to_record(key: (FirmTag, BookId), deposit: &Deposit) -> Vec<u8> {
    let escrow = deposit.signed.header.escrow;
    encode(&(checksum(key, escrow, &deposit.seeds), escrow, deposit.seeds.for_disk()))
}

/// The escrow and the seeds in such a record, if it is intact and that of `me`.
pub fn from_record(me: ServerId, key: (FirmTag, BookId), record: &[u8]) -> Option<([u8; 32], HeldSeeds)> {
    let (sum, escrow, seeds): (Digest, _, HeldSeeds) = decode(record).ok()?;
    (seeds.server() == me && sum == checksum(key, escrow, &seeds)).then_some((escrow, seeds))
}

fn checksum(key: (FirmTag, BookId), escrow: [u8; 32], seeds: &HeldSeeds) -> Digest {
    Digest::of("gridlock v1 stored seeds", &(key, escrow, seeds.for_disk()))
}

/// The seeds of a book on their way to a peer. Only a [`Repair`](crate::Repair) takes them out.
#[derive(Serialize, Deserialize)]
pub struct Offer(pub(crate) Vec<ForPeer>);

impl Offer {
    /// Those that `peer` is meant to hold too, unless they are erased.
    pub fn new(seeds: &HeldSeeds, peer: ServerId) -> Self {
        Self(if seeds.is_erased() { Vec::new() } else { seeds.for_peer(peer) })
    }
}
