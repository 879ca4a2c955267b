//! A sealed book, as its firm hands it to one server.

use std::{fmt, sync::Arc};

use gridlock_book::{FirmTag, Shape};
use gridlock_sharing::{Commitments, HeldSeeds, Label, Pair, Seed, Seeds, ServerId};
use serde::{Deserialize, Serialize};

use crate::{CharterId, Digest, Invalid, PublicKey, RunId, Signable, Signature, encoding::fixed_bytes};

fixed_bytes! {
    /// Names a book: the hash of its header, which fixes everything else.
    BookId
}

/// All that is public about a book. It is small, so that it can go in the log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BookHeader {
    /// The owner.
    pub firm: FirmTag,
    /// Higher than that of the firm's every earlier book, so that none of those can be replayed.
    pub sequence: u64,
    /// The [epoch](crate::Charter::epoch) of the servers that are given its seeds.
    pub epoch: u32,
    /// The amounts show all setoffs up to this published run, and none from later ones.
    pub accounts_for: Option<RunId>,
    /// The run that its maker took to be open. It is refused, and not admitted for a later one, if it misses that
    /// run's cutoff: the book before it is then in a run that it has not reckoned with.
    pub made_for: Option<RunId>,
    /// The padded size.
    pub shape: Shape,
    /// The length of the backup.
    pub backup_bytes: u64,
    /// Unique to this book. With the firm's key it gives the seeds.
    pub salt: Digest,
    /// The seed from which they derive, sealed under them and [`Escrow::label`](crate::Escrow::label). Servers keep
    /// it through every refresh, in case the firm loses its key.
    pub escrow: [u8; 32],
    /// The hash of the seeds' commitments.
    pub commitments: Digest,
    /// The hash of the sealed slots.
    pub blob: Digest,
    /// The hash of the sealed backup.
    pub backup: Digest,
}

impl Signable for BookHeader {
    const NAMESPACE: &'static str = "gridlock v1 book";
}

impl BookHeader {
    /// The longest backup, for each slot.
    pub const MAX_BACKUP_BYTES_A_SLOT: u64 = 512;
    /// How far a sequence number may jump, so that a thief of the key cannot use them all up.
    pub const MAX_SEQUENCE_STEP: u64 = 1 << 20;

    /// The label under which every book's slots are sealed. No two books share seeds.
    pub fn blob_label() -> Label {
        Label::new("book", &[])
    }

    /// The book's name.
    pub fn id(&self) -> BookId {
        BookId(Digest::of("gridlock v1 book id", self).0)
    }

    /// Checks what can be checked without knowing the firm's past.
    pub fn check(&self) -> Result<(), Invalid> {
        let fits = self.backup_bytes <= Self::MAX_BACKUP_BYTES_A_SLOT * self.shape.slots() as u64;
        if self.shape.is_valid() && fits && self.sequence > 0 { Ok(()) } else { Err(Invalid::Shape) }
    }

    /// Whether `seed` is the one that `pair` lacks, by the commitments of this book's body. Zero never is, or a
    /// firm could pass its book off as refreshed, and no run could read it.
    pub fn admits(&self, body: &BookBody, pair: Pair, seed: &Seed) -> bool {
        !seed.is_zero() && body.commitments.admits(&self.firm.0.to_le_bytes(), &self.salt.0, pair, seed)
    }
}

/// A header with its firm's signature.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedHeader {
    /// The header.
    pub header: BookHeader,
    /// By the key that the firm had at the time.
    pub signature: Signature,
}

impl SignedHeader {
    /// Checks the signature.
    pub fn verify(&self, charter: CharterId, key: &PublicKey) -> Result<(), Invalid> {
        key.verify(charter, &self.header, &self.signature)
    }
}

/// The bulk of a book. It is the same at every server, and says nothing without all 21 seeds.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct BookBody {
    /// They fix the seeds, so that a firm cannot deal inconsistent shares.
    pub commitments: Commitments,
    /// The slots, sealed under [`BookHeader::blob_label`].
    #[serde(with = "serde_bytes")]
    pub blob: Vec<u8>,
    /// Names, numbers and dates, sealed for the firm's own recovery. The circuit never reads it.
    #[serde(with = "serde_bytes")]
    pub backup: Vec<u8>,
}

impl BookBody {
    /// Seals a book's slots and its backup.
    pub fn seal(firm: FirmTag, salt: Digest, seeds: &Seeds, mut blob: Vec<u8>, mut backup: Vec<u8>) -> Self {
        seeds.seal(&BookHeader::blob_label(), &mut blob);
        mask_backup(seeds, &mut backup);
        Self { commitments: seeds.commit(&firm.0.to_le_bytes(), &salt.0), blob, backup }
    }

    /// The slots and the backup, given the right seeds.
    pub fn unseal(&self, seeds: &Seeds) -> (Vec<u8>, Vec<u8>) {
        let (mut slots, mut backup) = (self.blob.clone(), self.backup.clone());
        seeds.unseal(&BookHeader::blob_label(), &mut slots);
        mask_backup(seeds, &mut backup);
        (slots, backup)
    }

    /// A copy without the zeros with which its backup is padded, for a firm that keeps it beside its seeds.
    pub fn trimmed(&self, seeds: &Seeds) -> Self {
        let mut plain = self.backup.clone();
        mask_backup(seeds, &mut plain);
        let bytes = plain.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1);
        Self {
            commitments: self.commitments.clone(),
            blob: self.blob.clone(),
            backup: self.backup[..bytes].to_vec(),
        }
    }

    /// Puts them back, up to this length.
    pub fn pad_backup(&mut self, seeds: &Seeds, bytes: usize) {
        if self.backup.len() < bytes {
            let mut zeros = vec![0; bytes];
            mask_backup(seeds, &mut zeros);
            self.backup.extend(&zeros[self.backup.len()..]);
        }
    }

    /// The hashes of the commitments, the blob and the backup.
    pub fn digests(&self) -> [Digest; 3] {
        [self.commitments_digest(), Digest::of_bytes(&self.blob), Digest::of_bytes(&self.backup)]
    }

    /// The first of those.
    pub fn commitments_digest(&self) -> Digest {
        Digest::of("gridlock v1 commitments", &self.commitments)
    }

    /// Checks that this is the body which `header` names.
    pub fn check(&self, header: &BookHeader) -> Result<(), Invalid> {
        let matches = self.blob.len() == header.shape.book_bytes()
            && self.backup.len() as u64 == header.backup_bytes
            && self.digests() == [header.commitments, header.blob, header.backup];
        if matches { Ok(()) } else { Err(Invalid::Contents) }
    }
}

/// Nobody computes on a backup, so one keystream does, under a key that takes all 21 seeds to make.
fn mask_backup(seeds: &Seeds, backup: &mut [u8]) {
    let mut key = blake3::Hasher::new_derive_key("gridlock v1 annex key");
    for pair in Pair::all() {
        seeds.get(pair).hash_into(&mut key);
    }
    Seed::from_bytes(key.finalize().into()).prg(&Label::new("annex", &[])).mask_bytes(backup);
}

/// All that one server keeps of one book.
///
/// Only the header is signed, and once for all seven. A server still cannot pass its deposit on to
/// another, for it lacks five of the other's seeds.
#[derive(Clone, Serialize, Deserialize)]
pub struct Deposit {
    /// The header.
    pub signed: SignedHeader,
    /// The body.
    pub body: Arc<BookBody>,
    /// This server's 15 seeds, until a refresh has [erased](HeldSeeds::erased) them.
    #[serde(serialize_with = "gridlock_sharing::outgoing::for_owner")]
    pub seeds: HeldSeeds,
}

impl Deposit {
    /// Checks everything but the signature: the header's ranges, the body, and that the seeds are
    /// those committed to for `server`.
    pub fn check(&self, server: ServerId) -> Result<(), Invalid> {
        let header = &self.signed.header;
        header.check()?;
        self.body.check(header)?;
        self.check_seeds(server)
    }

    /// The same for a book that a server has kept, whose seeds may be erased.
    pub fn check_kept(&self, server: ServerId) -> Result<(), Invalid> {
        if self.seeds.is_erased() { self.body.check(&self.signed.header) } else { self.check(server) }
    }

    /// The deposit as it is kept after a refresh.
    pub fn without_seeds(self) -> Self {
        Self { seeds: HeldSeeds::erased(self.seeds.server()), ..self }
    }

    /// Checks only that the seeds are those that the header commits to for `server`.
    pub fn check_seeds(&self, server: ServerId) -> Result<(), Invalid> {
        let header = &self.signed.header;
        if self.body.commitments_digest() != header.commitments {
            return Err(Invalid::Contents);
        }
        let admitted = self.seeds.iter().all(|(pair, seed)| header.admits(&self.body, pair, seed));
        if self.seeds.server() == server && admitted { Ok(()) } else { Err(Invalid::Seed) }
    }
}

impl fmt::Debug for Deposit {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Deposit").field("header", &self.signed.header).finish_non_exhaustive()
    }
}
