//! Receipts: a server's word that a book is in the log, and for which run.

use gridlock_book::FirmTag;
use gridlock_sharing::ServerId;
use serde::{Deserialize, Serialize};

use crate::{
    BookId, Charter, CharterId, Digest, Invalid, MerklePath, MerkleTree, QUORUM, RunId, SecretKey, Signable,
    Signature, Terms,
};

/// What a receipt says: the log admitted this book, and it is in this run unless its firm replaces it
/// before that run's cutoff.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Admission {
    /// The book's owner.
    pub firm: FirmTag,
    /// The book.
    pub book: BookId,
    /// The book's sequence number.
    pub sequence: u64,
    /// The first run that it can take part in.
    pub run: RunId,
}

impl Admission {
    fn leaf(&self) -> Digest {
        Digest::of("gridlock v1 admission", self)
    }
}

/// The root of a tree of admissions. Servers sign this, once for a whole batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize)]
pub struct ReceiptRoot(pub Digest);

impl Signable for ReceiptRoot {
    const NAMESPACE: &'static str = "gridlock v1 receipts";
}

/// One server's receipt for one book.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// Who signed.
    pub server: ServerId,
    /// What it says.
    pub admission: Admission,
    /// From the admission to the signed root.
    pub path: MerklePath,
    /// The signature of the root.
    pub signature: Signature,
}

impl Receipt {
    /// Makes a receipt for each admission, in order, with one signature for all.
    pub fn sign_batch(
        charter: CharterId,
        server: ServerId,
        key: &SecretKey,
        batch: &[Admission],
    ) -> Vec<Self> {
        let tree = MerkleTree::new(batch.iter().map(Admission::leaf).collect());
        let signature = key.sign(charter, &ReceiptRoot(tree.root()));
        let receipt = |(i, &admission)| Self { server, admission, path: tree.path(i), signature };
        batch.iter().enumerate().map(receipt).collect()
    }

    /// What the signature must cover.
    pub fn root(&self) -> ReceiptRoot {
        ReceiptRoot(self.path.root_from(self.admission.leaf()))
    }

    /// Checks that the server's present operator signed it.
    pub fn verify(&self, charter: &Charter) -> Result<(), Invalid> {
        self.verify_under(charter.id(), charter.terms())
    }

    fn verify_under(&self, charter: CharterId, terms: &Terms) -> Result<(), Invalid> {
        terms.operators[self.server.index()].key.verify(charter, &self.root(), &self.signature)
    }
}

/// The proof that a book is saved: five servers' receipts that say the same.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Saved {
    /// What they say.
    pub admission: Admission,
    /// The receipts.
    pub receipts: Vec<Receipt>,
}

impl Saved {
    /// Checks the proof, offline. It holds still when an operator who signed has been replaced.
    pub fn verify(&self, charter: &Charter) -> Result<(), Invalid> {
        let signers = charter.signers_of_receipts(self.admission.run);
        let verdicts = signers.map(|terms| self.verify_under(charter.id(), terms));
        verdicts.reduce(Result::or).unwrap_or(Err(Invalid::Signature))
    }

    fn verify_under(&self, charter: CharterId, terms: &Terms) -> Result<(), Invalid> {
        for (i, receipt) in self.receipts.iter().enumerate() {
            if self.receipts[..i].iter().any(|earlier| earlier.server == receipt.server) {
                return Err(Invalid::RepeatedSigner);
            }
            if receipt.admission != self.admission {
                return Err(Invalid::Mismatch);
            }
            receipt.verify_under(charter, terms)?;
        }
        match self.receipts.len() {
            got if got < QUORUM => Err(Invalid::TooFewSignatures { got, needed: QUORUM }),
            _ => Ok(()),
        }
    }
}
