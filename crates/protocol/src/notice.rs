//! A notice of setoff: some lines of a statement, which anybody can verify from the charter and which show no others.
//!
//! No server can read a line, so none can sign it. Each signs the root of a Merkle tree over its own Shamir shares of
//! all the firm's lines instead. The firm has every seed, so it can make the same trees, and open any lines in five or
//! more of them. Five present operators' shares on one polynomial of degree 2 include three honest ones, which fix it. The servers never
//! learn which lines are opened. `docs/notices.md` has the argument.

use std::collections::HashSet;

use gridlock_book::{
    AMOUNT_BITS, BOOK_SLOT_WORDS, FirmTag, ReferenceTag, STATEMENT_SLOT_WORDS, Shape, Side, normalise_number,
};
use gridlock_sharing::{Gf8, HeldSeeds, ServerId};
use jiff::civil::Date;
use serde::{Deserialize, Serialize};

use crate::{
    BookId, Charter, Digest, FirmId, Invalid, MerklePath, MerkleTree, Publication, QUORUM, RunId, Signable,
    Signature, Terms, WITNESSES,
};

const AMOUNT_BYTES: usize = AMOUNT_BITS / 8;
/// A line is a slot's counterparty and reference, and its amounts as sent, as open and as set off. It leaves out the
/// slot's options and what the firm was told.
const LINE_BYTES: usize = 16 + 3 * AMOUNT_BYTES;

/// No longer number is imported.
const MAX_NUMBER_BYTES: usize = 64;

/// A share of a line, in three bit-planes.
type Share = [[u8; LINE_BYTES]; 3];

/// What a notice says of its run. Servers sign it, since the reader's charter may lack an amendment of the name or the
/// time zone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dateline {
    /// The cooperative's name when the run closed.
    pub cooperative: String,
    /// See [`Publication::date`].
    pub date: Date,
}

impl Dateline {
    /// `charter` must have all amendments from before the run's close.
    pub fn of(charter: &Charter, publication: &Publication) -> Self {
        Self { cooperative: charter.terms_of(publication.run).name.clone(), date: publication.date(charter) }
    }
}

/// What one server signs of one firm's statement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Attestation<'a> {
    /// Whose statement.
    pub firm: FirmTag,
    /// Of which run.
    pub run: RunId,
    /// Whose run that was, and when.
    pub dateline: &'a Dateline,
    /// The [epoch](Charter::epoch) in which it signs, which must not have ended before the run was published.
    pub epoch: u32,
    /// That of its [`ShareTree`].
    pub root: Digest,
}

impl Signable for Attestation<'_> {
    const NAMESPACE: &'static str = "gridlock v1 attestation";
}

impl Attestation<'_> {
    /// Checks that `server` signed it.
    pub fn verify(&self, charter: &Charter, server: ServerId, signature: &Signature) -> Result<(), Invalid> {
        let terms = charter.attesters_of(self.run, self.epoch).ok_or(Invalid::NotAnOperator)?;
        terms.operators[server.index()].key.verify(charter.id(), self, signature)
    }
}

/// One server's share of one line.
#[derive(Clone, Serialize, Deserialize)]
struct Leaf {
    side: Side,
    /// Names the slot, alike for all servers, so that shares of different slots cannot be mixed. The slot's number
    /// would tell how many come before it.
    slot: [u8; 16],
    /// Takes all the server's seeds to make. So the hashes on a path hide other lines even from two other servers.
    salt: [u8; 16],
    share: Share,
}

impl Leaf {
    fn digest(&self) -> Digest {
        Digest::of("gridlock v1 share of a line", self)
    }
}

/// A leaf, with the way to its root.
#[derive(Clone, Serialize, Deserialize)]
pub struct Opening {
    leaf: Leaf,
    path: MerklePath,
}

/// One server's shares of a book and its statement, and the tree over them.
pub struct ShareTree {
    /// In the order of the slots.
    leaves: Vec<Leaf>,
    /// The tree's leaves. They are sorted, so a path says nothing of the slot's place.
    digests: Vec<Digest>,
    tree: MerkleTree,
}

impl ShareTree {
    /// `planes` is the share that `seeds` give of the book, followed by the statement of `publication`.
    pub fn new(
        publication: &Publication,
        book: BookId,
        shape: Shape,
        seeds: &HeldSeeds,
        planes: [&[u8]; 3],
    ) -> Self {
        let mut names = blake3::Hasher::new_derive_key("gridlock v1 names of lines");
        names.update(&book.0).update(&publication.attempt);
        let mut salts = blake3::Hasher::new_derive_key("gridlock v1 salts of lines");
        salts.update(&publication.attempt);
        seeds.iter().for_each(|(_, seed)| seed.hash_into(&mut salts));
        let mut streams = [names, salts].map(|hasher| hasher.finalize_xof());

        let leaf = |place: usize| {
            let line = |plane: &[u8]| {
                let slot = &plane[8 * BOOK_SLOT_WORDS * place..];
                let amounts = &plane[shape.book_bytes() + 8 * STATEMENT_SLOT_WORDS * place..];
                let bytes =
                    [&slot[..16 + AMOUNT_BYTES], &amounts[..AMOUNT_BYTES], &amounts[8..][..AMOUNT_BYTES]];
                let bytes = bytes.concat();
                std::array::from_fn(|i| bytes[i])
            };
            let [slot, salt] = streams.each_mut().map(|stream| {
                let mut bytes = [0; 16];
                stream.fill(&mut bytes);
                bytes
            });
            let side = if place < shape.slots_on(Side::Payable) { Side::Payable } else { Side::Receivable };
            Leaf { side, slot, salt, share: planes.map(line) }
        };
        let leaves: Vec<Leaf> = (0..shape.slots()).map(leaf).collect();
        let mut digests: Vec<Digest> = leaves.iter().map(Leaf::digest).collect();
        digests.sort_unstable();
        Self { leaves, tree: MerkleTree::new(digests.clone()), digests }
    }

    /// What the server signs.
    pub fn root(&self) -> Digest {
        self.tree.root()
    }

    /// Opens one slot.
    pub fn open(&self, slot: usize) -> Opening {
        let (leaf, digest) = (self.leaves[slot].clone(), self.leaves[slot].digest());
        Opening { leaf, path: self.tree.path(self.digests.partition_point(|&other| other < digest)) }
    }
}

/// Five to seven servers' signatures, each on its own [`Attestation`] of one statement.
#[derive(Clone, Serialize, Deserialize)]
pub struct Attested {
    /// See [`Attestation::epoch`].
    pub epoch: u32,
    /// In ascending order of server.
    pub signatures: Vec<(ServerId, Signature)>,
}

/// One firm's setoffs with another in one run, and their proof.
#[derive(Clone, Serialize, Deserialize)]
pub struct Notice {
    /// The firm whose statement it is.
    pub from: FirmId,
    /// The other firm.
    pub to: FirmId,
    /// The run.
    pub run: RunId,
    /// Whose run that was, and the date of both firms' statements.
    pub dateline: Dateline,
    /// The signatures.
    pub attested: Attested,
    /// Each invoice's number, with an opening for each of those servers.
    pub lines: Vec<(String, Vec<Opening>)>,
}

/// What a [`Notice`] proves of one invoice.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct ProvedLine {
    /// As the notice's giver has it.
    pub side: Side,
    /// The [`ReferenceTag`] under which both firms have it, in hexadecimal. The number that the notice gives has that tag,
    /// but is not proved: whoever chooses a number can prepare a second.
    pub reference: String,
    /// What earlier runs had set off since the giver sent its book.
    pub earlier_cents: u64,
    /// What was open when the run began, if the run set something off. Otherwise that figure is the giver's word
    /// alone, and is left out.
    pub open_cents: Option<u64>,
    /// What the run set off.
    pub setoff_cents: u64,
}

impl Notice {
    /// Checks all of it, offline, and gives its lines in their order. Each has had a setoff, and the giver may have left
    /// some out. Five of the signers must still serve, by this copy of the charter: see [`Self::former_signers`].
    pub fn verify(&self, charter: &Charter) -> Result<Vec<ProvedLine>, Invalid> {
        let Attested { epoch, ref signatures } = self.attested;
        if !signatures.is_sorted_by(|a, b| a.0 < b.0) {
            return Err(Invalid::RepeatedSigner);
        }
        let roots_of = |openings: &[Opening]| {
            Vec::from_iter(openings.iter().map(|it| it.path.root_from(it.leaf.digest())))
        };
        let roots = roots_of(&self.lines.first().ok_or(Invalid::Contents)?.1);
        if roots.len() != signatures.len() {
            return Err(Invalid::Contents);
        }
        let terms = self.attesters(charter).ok_or(Invalid::NotAnOperator)?;
        for ((server, signature), &root) in signatures.iter().zip(&roots) {
            let attestation =
                Attestation { firm: self.from.tag(), run: self.run, dateline: &self.dateline, epoch, root };
            terms.operators[server.index()].key.verify(charter.id(), &attestation, signature)?;
        }
        let got = signatures.len() - self.former_signers(charter).len();
        if got < QUORUM {
            return Err(Invalid::TooFewSignatures { got, needed: QUORUM });
        }
        let servers: Vec<_> = signatures.iter().map(|&(server, _)| server).collect();
        let mut seen = HashSet::new();
        let prove = |(number, openings): &(String, Vec<Opening>)| {
            let leaves = openings.iter().map(|opening| &opening.leaf);
            let Leaf { side, slot, .. } = openings.first().ok_or(Invalid::Contents)?.leaf;
            let is_one_slot = leaves.clone().all(|leaf| (leaf.side, leaf.slot) == (side, slot));
            if roots_of(openings) != roots || !is_one_slot || !seen.insert(slot) {
                return Err(Invalid::Contents);
            }
            let line = reconstruct(&servers, &Vec::from_iter(leaves.map(|leaf| &leaf.share)));
            line.and_then(|line| self.read(side, number, &line)).ok_or(Invalid::Contents)
        };
        self.lines.iter().map(prove).collect()
    }

    /// The signers whose operators have since been replaced. Their keys may have leaked, so they do not count.
    pub fn former_signers(&self, charter: &Charter) -> Vec<ServerId> {
        let then = self.attesters(charter);
        let is_former = |server: &ServerId| {
            then.is_none_or(|terms| terms.operators[server.index()].key != charter.operator(*server).key)
        };
        self.attested.signatures.iter().map(|&(server, _)| server).filter(is_former).collect()
    }

    /// For an epoch that this copy has not heard of they are its latest operators, whom a restore keeps. That gives a forger
    /// nothing, since whoever holds five of their keys could as well sign for the copy's own last epoch.
    fn attesters<'a>(&self, charter: &'a Charter) -> Option<&'a Terms> {
        charter.attesters_of(self.run, self.attested.epoch.min(charter.epoch()))
    }

    fn read(&self, side: Side, number: &str, mut line: &[u8]) -> Option<ProvedLine> {
        let [counterparty, reference, sent_cents, open_cents, setoff_cents] =
            [8, 8, AMOUNT_BYTES, AMOUNT_BYTES, AMOUNT_BYTES].map(|length| {
                let bytes = line.split_off(..length).unwrap_or_default();
                bytes.iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte))
            });
        let is_named =
            counterparty == self.to.tag().0 && reference == ReferenceTag::of(&normalise_number(number)).0;
        let earlier_cents = sent_cents.checked_sub(open_cents)?;
        let open_cents = (setoff_cents > 0).then_some(open_cents);
        let reference = format!("{reference:016x}");
        (is_named && number.len() <= MAX_NUMBER_BYTES && earlier_cents + setoff_cents > 0)
            .then_some(ProvedLine { side, reference, earlier_cents, open_cents, setoff_cents })
    }
}

/// The secret, if all the shares lie on one polynomial of degree 2 whose value at zero is a bit.
fn reconstruct(servers: &[ServerId], shares: &[&Share]) -> Option<[u8; LINE_BYTES]> {
    let value_at = |point: Gf8| {
        let mut value: Share = [[0; LINE_BYTES]; 3];
        for (&server, share) in servers[..WITNESSES].iter().zip(shares) {
            let others = servers[..WITNESSES].iter().filter(|&&other| other != server);
            let weight = Gf8::lagrange(server.point(), others.map(|other| other.point()), point);
            for (plane, basis) in share.iter().zip(Gf8::BASIS) {
                for (_, sum) in value.iter_mut().enumerate().filter(|&(m, _)| (weight * basis).bit(m)) {
                    sum.iter_mut().zip(plane).for_each(|(sum, byte)| *sum ^= byte);
                }
            }
        }
        value
    };
    let [secret, rest @ ..] = value_at(Gf8::ZERO);
    let agree = (WITNESSES..servers.len()).all(|i| value_at(servers[i].point()) == *shares[i]);
    (agree && rest == [[0; LINE_BYTES]; 2]).then_some(secret)
}

#[cfg(test)]
mod tests;
