//! A run's result, in forms that check themselves, so that it does not matter who hands them over.

use std::fmt;

use gridlock_book::FirmTag;
use gridlock_sharing::{Commitments, HeldSeeds, Label, Pair, Seeds};
use jiff::{Timestamp, civil::Date};
use serde::{Deserialize, Serialize};

use crate::{
    BookId, Charter, Digest, Endorsed, Escrow, Invalid, MerklePath, QUORUM, Refresh, RunId, Signable,
};

/// The one result of a run. A server signs it only after the log has committed it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Publication {
    /// The run.
    pub run: RunId,
    /// The charter's cutoff for the run. If the operators closed it before that, the median of five servers'
    /// clocks at the close.
    pub cutoff: Timestamp,
    /// The attempt that sealed the result. It salts every mask, so that none is used twice.
    pub attempt: [u8; 32],
    /// The root of the tree of [`Slice::leaf`]s.
    pub root: Digest,
    /// How many firms had a book in the run.
    pub firms: u32,
    /// They fix the release seeds, which servers hold back until now.
    pub release: Commitments,
    /// The [`SealedAudit::digest`].
    pub audit: Digest,
    /// The seed of the solver's coins. With it and all books, the run can be repeated bit for bit.
    pub seed: Digest,
    /// How many blocks the solver ran beyond the fixed schedule.
    pub blocks: u32,
    /// Whether the result was proved optimal, where the run's mode opens that.
    pub certified: Option<bool>,
}

impl Signable for Publication {
    const NAMESPACE: &'static str = "gridlock v1 publication";
}

impl Publication {
    /// The date of every setoff of the run: that of its cutoff, in the charter's time zone.
    pub fn date(&self, charter: &Charter) -> Date {
        charter.terms_of(self.run).schedule.date_at(self.cutoff)
    }

    /// The owner and object to which a release seed is committed: see [`Seeds::commit`].
    pub fn release_context(run: RunId) -> (&'static [u8], [u8; 8]) {
        (b"release", run.0.to_le_bytes())
    }

    /// The same for an audit seed.
    pub fn audit_context(run: RunId) -> (&'static [u8], [u8; 8]) {
        (b"audit", run.0.to_le_bytes())
    }

    /// The label under which the seeds of a run's books [fix](Seeds::pool) its [`Self::seed`].
    pub fn seed_label(run: RunId) -> Label {
        Label::new("coins", &[&run.0.to_le_bytes()])
    }

    /// The label of a statement's first mask, under the seeds of the firm's book.
    pub fn statement_label(attempt: &[u8; 32]) -> Label {
        Label::new("statement", &[attempt])
    }

    /// The label of its second mask, under the release seeds.
    pub fn release_label(attempt: &[u8; 32], firm: FirmTag) -> Label {
        Label::new("release pad", &[attempt, &firm.0.to_le_bytes()])
    }

    /// The label of the audit's mask, under the audit seeds.
    pub fn audit_label(attempt: &[u8; 32]) -> Label {
        Label::new("audit", &[attempt])
    }

    /// Checks that these are the release seeds.
    pub fn check_release(&self, seeds: &Seeds) -> Result<(), Invalid> {
        let (owner, object) = Self::release_context(self.run);
        if seeds.commit(owner, &object) == self.release { Ok(()) } else { Err(Invalid::Seed) }
    }
}

/// A publication with five servers' signatures.
pub type Certificate = Endorsed<Publication>;

impl Certificate {
    /// Checks that five signed who held their seats when the run was published.
    pub fn check(&self, charter: &Charter) -> Result<&Publication, Invalid> {
        self.verify_under(charter.id(), charter.signers_of(self.message.run), QUORUM)
    }
}

/// One firm's statement, under two masks.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slice {
    /// The firm.
    pub firm: FirmTag,
    /// The book that it had in the run.
    pub book: BookId,
    /// The statement, sealed under the book's seeds and again under the release seeds. If the book has been
    /// refreshed, those are its latest seeds, and the [links](Refresh::follow) that lead to them follow.
    #[serde(with = "serde_bytes")]
    pub sealed: Vec<u8>,
}

impl Slice {
    /// The leaf of the publication's tree for a slice with these fields.
    pub fn leaf(firm: FirmTag, book: BookId, sealed: &[u8]) -> Digest {
        Digest::of("gridlock v1 slice", &(firm, book, Digest::of_bytes(sealed)))
    }
}

/// All that a firm needs from one server to read its statement and to know that it is the true one.
#[derive(Clone, Serialize, Deserialize)]
pub struct StatementBundle {
    /// The run's certificate.
    pub certificate: Certificate,
    /// The run's release seeds.
    pub release: Seeds,
    /// The firm's slice.
    pub slice: Slice,
    /// From the slice to the certified root.
    pub path: MerklePath,
}

impl StatementBundle {
    /// The run.
    pub fn run(&self) -> RunId {
        self.certificate.message.run
    }

    /// Checks all of it against the charter, offline. It takes no secret.
    pub fn verify(&self, charter: &Charter) -> Result<(), Invalid> {
        self.certificate.check(charter)?;
        self.check_against_certificate()
    }

    /// Checks all but the certificate's signatures, for one who has verified those before.
    pub fn check_against_certificate(&self) -> Result<(), Invalid> {
        let (publication, Slice { firm, book, sealed }) = (&self.certificate.message, &self.slice);
        if self.path.root_from(Slice::leaf(*firm, *book, sealed)) != publication.root {
            return Err(Invalid::Contents);
        }
        publication.check_release(&self.release)
    }

    /// The statement's bytes, given their number and the firm's own seeds of the book that the slice names.
    pub fn unseal(&self, book_seeds: &Seeds, statement_bytes: usize) -> Vec<u8> {
        let (attempt, mut bytes) = (&self.certificate.message.attempt, self.slice.sealed.clone());
        let book_seeds = Refresh::follow(book_seeds, &bytes.split_off(statement_bytes.min(bytes.len())));
        self.release.unseal(&Publication::release_label(attempt, self.slice.firm), &mut bytes);
        book_seeds.unseal(&Publication::statement_label(attempt), &mut bytes);
        bytes
    }
}

impl fmt::Debug for StatementBundle {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("StatementBundle").field("run", &self.run()).finish_non_exhaustive()
    }
}

/// What a run tells the auditor, under seeds that go to nobody else.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealedAudit {
    /// They fix the audit seeds.
    pub commitments: Commitments,
    /// The audit, sealed under [`Publication::audit_label`].
    #[serde(with = "serde_bytes")]
    pub blob: Vec<u8>,
}

impl SealedAudit {
    /// What the publication holds of it.
    pub fn digest(&self) -> Digest {
        Digest::of("gridlock v1 sealed audit", self)
    }
}

/// One server's answer to the auditor. Three make a whole.
#[derive(Clone, Serialize, Deserialize)]
pub struct AuditShare {
    /// The run's certificate.
    pub certificate: Certificate,
    /// The sealed audit.
    pub audit: SealedAudit,
    /// The server's part of the audit seeds.
    pub seeds: AuditSeeds,
}

/// What one server has of an audit's seeds.
#[derive(Clone, Serialize, Deserialize)]
pub enum AuditSeeds {
    /// Its 15.
    Held(#[serde(serialize_with = "gridlock_sharing::outgoing::for_auditor")] HeldSeeds),
    /// A refresh has erased those.
    InEscrow(Escrow),
}

impl AuditShare {
    /// Checks all of it against the charter, but for an escrow, which [`Self::combine`] checks.
    pub fn verify(&self, charter: &Charter) -> Result<(), Invalid> {
        let publication = self.certificate.check(charter)?;
        if self.audit.digest() != publication.audit {
            return Err(Invalid::Contents);
        }
        let (owner, object) = Publication::audit_context(publication.run);
        match &self.seeds {
            AuditSeeds::Held(seeds) if !seeds.matches(owner, &object, &self.audit.commitments) => {
                Err(Invalid::Seed)
            }
            _ => Ok(()),
        }
    }

    /// The audit's bytes, once verified shares of one run hold all 21 seeds between them.
    pub fn combine(shares: &[Self]) -> Option<Vec<u8>> {
        let (first, mut held, mut in_escrow) = (shares.first()?, Vec::new(), Vec::new());
        for share in shares {
            match &share.seeds {
                AuditSeeds::Held(seeds) => held.push(seeds),
                AuditSeeds::InEscrow(escrow) => in_escrow.push(escrow),
            }
        }
        let (owner, object) = Publication::audit_context(first.certificate.message.run);
        let are_committed = |seeds: &Seeds| seeds.commit(owner, &object) == first.audit.commitments;
        let seeds = Seeds::collect(|pair: Pair| held.iter().find_map(|seeds| seeds.get(pair)).cloned())
            .or_else(|| {
                Escrow::open(&in_escrow, |bytes| Some(Seeds::from_bytes(bytes)).filter(are_committed))
            })?;
        let mut bytes = first.audit.blob.clone();
        seeds.unseal(&Publication::audit_label(&first.certificate.message.attempt), &mut bytes);
        Some(bytes)
    }
}

impl fmt::Debug for AuditShare {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("AuditShare").field("run", &self.certificate.message.run).finish_non_exhaustive()
    }
}
