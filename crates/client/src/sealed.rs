//! Secret-sharing a book, and reading its statements.

use std::sync::Arc;

use gridlock_book::{Book, BookError, Entry, FirmTag, Line, Padding, Shape, Side, read_book, read_statement};
use gridlock_protocol::{
    BookBody, BookHeader, BookId, Charter, Deposit, Digest, Escrow, Invalid, Publication, Refresh, RunId,
    SecretKey, ServerId, ShareTree, SignedHeader, StatementBundle,
};
use gridlock_sharing::{Label, Pair, Seed, Seeds};
use serde::{Deserialize, Serialize};

use crate::Error;

/// The purpose for which a firm's key derives the seed from which a book's 21 come.
const MASTER: &str = "gridlock v1 book seeds";

/// A firm and its current key.
#[derive(Clone, Debug)]
pub struct Owner {
    /// The tag of its enrolled id.
    pub tag: FirmTag,
    /// Its key.
    pub key: SecretKey,
}

impl Owner {
    /// The seeds of the book with this salt, if it was sealed under this key.
    pub fn seeds(&self, salt: Digest) -> Seeds {
        seeds_from(&self.key.derive(MASTER, &salt.0))
    }
}

/// A book's seeds, from the one that its header has in [escrow](BookHeader::escrow).
pub(crate) fn seeds_from(master: &[u8; 32]) -> Seeds {
    Seeds::derive(&Seed::from_bytes(*master), &Label::new("book", &[]))
}

/// A book in the clear.
#[derive(Clone)]
pub struct Draft {
    /// 1 for a firm's first book, and higher for each later one.
    pub sequence: u64,
    /// The last published run whose setoffs have been taken from the amounts.
    pub accounts_for: Option<RunId>,
    /// From [`gridlock_book::Book`].
    pub shape: Shape,
    /// Likewise.
    pub slots: Vec<u8>,
    /// Whatever else the firm wants kept. Servers see its length. It may be empty.
    pub backup: Vec<u8>,
}

impl Draft {
    /// A book with nothing but padding in it, and no backup. Servers cannot tell it from any other of its shape.
    pub fn blank(
        sequence: u64,
        accounts_for: Option<RunId>,
        min_slots_a_side: u32,
    ) -> Result<Self, BookError> {
        let Book { shape, bytes, .. } =
            Book::lay_out(&[], Padding { min_slots_a_side, ..Padding::default() })?;
        Ok(Self { sequence, accounts_for, shape, slots: bytes, backup: Vec::new() })
    }
}

/// A book that is ready for the servers, with all its seeds. As secret as the book itself.
#[derive(Clone, Serialize, Deserialize)]
pub struct SealedBook {
    pub(crate) signed: SignedHeader,
    pub(crate) body: Arc<BookBody>,
    pub(crate) seeds: Seeds,
}

impl SealedBook {
    /// Seals and signs a book.
    ///
    /// The seeds come from a keyed hash of the whole draft. So the same draft always gives the same
    /// book, and two different drafts never share a mask, whatever the caller does with sequence
    /// numbers. Once an operator is replaced, the same draft gets new seeds.
    pub fn seal(charter: &Charter, owner: &Owner, draft: Draft) -> Self {
        Self::seal_for(charter, owner, draft, None)
    }

    /// The same, for a book that is not to be admitted after the cutoff of a run: see [`BookHeader::made_for`].
    pub fn seal_for(charter: &Charter, owner: &Owner, draft: Draft, made_for: Option<RunId>) -> Self {
        Self::seal_with(charter, owner, draft, made_for, &[])
    }

    /// The same, but each `nonce` gives another book. With a random one, servers cannot tell whether a retry has the
    /// contents of the attempt before it. If nonces repeat, that is all that they learn.
    pub(crate) fn seal_with(
        charter: &Charter,
        owner: &Owner,
        draft: Draft,
        made_for: Option<RunId>,
        nonce: &[u8],
    ) -> Self {
        let (charter, epoch) = (charter.id(), charter.epoch());
        let Draft { sequence, accounts_for, shape, slots, backup } = draft;
        let (firm, backup_bytes) = (owner.tag, backup.len() as u64);
        let contents = (Digest::of_bytes(&slots), Digest::of_bytes(&backup));
        let draft = Digest::of(
            "gridlock v1 draft",
            &(charter, epoch, firm, sequence, accounts_for, made_for, shape, contents),
        );
        let salt = Digest(*owner.key.derive("gridlock v1 book salt", &[&draft.0, nonce].concat()));

        let seeds = owner.seeds(salt);
        let mut escrow = *owner.key.derive(MASTER, &salt.0);
        seeds.seal(&Escrow::label(), &mut escrow);
        let body = BookBody::seal(firm, salt, &seeds, slots, backup);
        let [commitments, blob, backup] = body.digests();
        let header = BookHeader {
            firm,
            sequence,
            epoch,
            accounts_for,
            made_for,
            shape,
            backup_bytes,
            salt,
            escrow,
            commitments,
            blob,
            backup,
        };
        let signature = owner.key.sign(charter, &header);
        Self { signed: SignedHeader { header, signature }, body: Arc::new(body), seeds }
    }

    /// What is public about it.
    pub fn header(&self) -> &BookHeader {
        &self.signed.header
    }

    /// Its name.
    pub fn id(&self) -> BookId {
        self.header().id()
    }

    /// What one server is given.
    pub fn deposit(&self, server: ServerId) -> Deposit {
        Deposit { signed: self.signed.clone(), body: self.body.clone(), seeds: self.seeds.held_by(server) }
    }

    /// The book in the clear again.
    pub fn unseal(&self) -> Draft {
        let BookHeader { sequence, accounts_for, shape, .. } = *self.header();
        let (slots, backup) = self.body.unseal(&self.seeds);
        Draft { sequence, accounts_for, shape, slots, backup }
    }

    /// Whether its seeds are those that this key gives. Nobody without the key can make such a book.
    pub(crate) fn is_under(&self, owner: &Owner) -> bool {
        let seeds = owner.seeds(self.header().salt);
        Pair::all().all(|pair| self.header().admits(&self.body, pair, seeds.get(pair)))
    }

    /// Checks that body and seeds are those that the header names.
    pub fn check(&self) -> Result<(), Invalid> {
        self.body.check(self.header())?;
        let admitted = Pair::all().all(|pair| self.header().admits(&self.body, pair, self.seeds.get(pair)));
        if admitted { Ok(()) } else { Err(Invalid::Seed) }
    }

    /// Reads a verified statement of this book: one line for each slot. It checks once more what the
    /// circuit checked, that each setoff is within its invoice and that the firm's position is unchanged.
    pub fn read(&self, bundle: &StatementBundle) -> Result<Vec<Line>, Error> {
        if bundle.slice.book != self.id() {
            return Err(Invalid::Mismatch.into());
        }
        let shape = self.header().shape;
        let lines = read_statement(shape, &bundle.unseal(&self.seeds, shape.statement_bytes()))?;
        let total = |lines: &[Line]| lines.iter().map(|line| u128::from(line.setoff_cents)).sum::<u128>();
        let (payables, receivables) = lines.split_at(shape.slots_on(Side::Payable));
        let mut slots = self.body.blob.clone();
        self.seeds.unseal(&BookHeader::blob_label(), &mut slots);
        let is_within = |(line, sent): (&Line, Entry)| {
            line.setoff_cents <= line.open_cents && line.open_cents <= sent.amount_cents
        };
        let adds_up = total(payables) == total(receivables)
            && lines.iter().zip(read_book(shape, &slots)?).all(is_within);
        if adds_up { Ok(lines) } else { Err(Error::Unbalanced(bundle.run())) }
    }

    /// What `server` has of this book and of one of its statements, which must have been [read](Self::read).
    pub fn share_tree(&self, bundle: &StatementBundle, server: ServerId) -> ShareTree {
        let BookHeader { shape, escrow, .. } = *self.header();
        let publication = &bundle.certificate.message;
        let links = &bundle.slice.sealed[shape.statement_bytes()..];
        let seeds = Refresh::follow(&self.seeds, links);
        // A refresh seals the slots as one with the escrow, which comes first.
        let (label, offset) =
            if links.is_empty() { (BookHeader::blob_label(), 0) } else { (Escrow::label(), escrow.len()) };
        let slots = [&escrow[..offset], &self.unseal().slots].concat();
        let statement = bundle.unseal(&self.seeds, shape.statement_bytes());

        let (held, mut share) = (seeds.held_by(server), [(); 3].map(|()| Vec::new()));
        for (label, mut bytes) in
            [(label, slots), (Publication::statement_label(&publication.attempt), statement)]
        {
            seeds.seal(&label, &mut bytes);
            let start = share[0].len();
            share.iter_mut().for_each(|plane| plane.resize(start + bytes.len(), 0));
            held.add_share(&label, &bytes, share.each_mut().map(|plane| &mut plane[start..]));
        }
        ShareTree::new(publication, self.id(), shape, &held, share.each_ref().map(|plane| &plane[offset..]))
    }
}

#[cfg(test)]
mod tests {
    use gridlock_book::ReferenceTag;
    use gridlock_protocol::{Endorsed, MerkleTree, Operator, Slice, Terms};

    use super::*;

    fn charter() -> Charter {
        let operator = |server: ServerId| {
            let [address, peer_address, run_address] = ["nowhere:1"; 3].map(String::from);
            let key = SecretKey::from_bytes(&[server.get(); 32]).public();
            Operator { name: String::new(), key, address, peer_address, run_address }
        };
        Charter::new(Terms::new("Test", "EUR", ServerId::ALL.map(operator).into())).unwrap()
    }

    /// A payable and a receivable of this amount, and their slots.
    fn book(sequence: u64, amount_cents: u64) -> (SealedBook, Vec<u32>) {
        let entry =
            |side| Entry { side, counterparty: FirmTag(2), reference: ReferenceTag::of("1"), amount_cents };
        let Book { shape, bytes, slot_of, .. } =
            Book::lay_out(&[Side::Payable, Side::Receivable].map(entry), Padding::default()).unwrap();
        let owner = Owner { tag: FirmTag(1), key: SecretKey::from_bytes(&[1; 32]) };
        let draft = Draft { sequence, accounts_for: None, shape, slots: bytes, backup: Vec::new() };
        (SealedBook::seal(&charter(), &owner, draft), slot_of)
    }

    #[test]
    fn only_the_very_same_draft_gets_the_same_seeds() {
        let seed = |sequence, cents| *book(sequence, cents).0.seeds.expose(Pair::all().next().unwrap());
        assert_eq!(book(1, 100).0.id(), book(1, 100).0.id());
        assert!(seed(1, 100) != seed(1, 101) && seed(1, 100) != seed(2, 100));
    }

    #[test]
    fn a_statement_that_breaks_the_rules_is_not_read_whoever_certified_it() {
        let (book, slot_of) = book(1, 100);
        let read = |figures: [[u64; 2]; 2]| {
            let mut lines = vec![[0; 2]; book.header().shape.slots()];
            slot_of.iter().zip(figures).for_each(|(&slot, line)| lines[slot as usize] = line);
            let mut sealed: Vec<u8> =
                lines.as_flattened().iter().flat_map(|word| word.to_le_bytes()).collect();
            let (attempt, firm, release, tree) =
                ([0; 32], FirmTag(1), Seeds::deal(), MerkleTree::new(Vec::new()));
            book.seeds.seal(&Publication::statement_label(&attempt), &mut sealed);
            release.seal(&Publication::release_label(&attempt, firm), &mut sealed);
            let certificate = Endorsed::new(Publication {
                run: RunId::FIRST,
                cutoff: Default::default(),
                attempt,
                root: tree.root(),
                firms: 1,
                release: release.commit(&[], &[]),
                audit: tree.root(),
                seed: Digest([0; 32]),
                blocks: 0,
                certified: None,
            });
            let slice = Slice { firm, book: book.id(), sealed };
            book.read(&StatementBundle { certificate, release, slice, path: tree.path(0) })
        };
        assert!(read([[100, 70], [70, 70]]).is_ok());
        for wrong in [[[100, 70], [100, 69]], [[100, 70], [69, 70]], [[101, 101], [101, 101]]] {
            assert!(matches!(read(wrong), Err(Error::Unbalanced(_))), "{wrong:?}");
        }
    }
}
