//! Finding files that are damaged or altered, and fetching them again.

use std::collections::BTreeSet;

use gridlock_protocol::{Account, Attestation, BookHeader, Dateline, Invalid, QUORUM, RunId};

use super::{Firm, Verified};
use crate::Error;

impl Firm {
    /// Verifies every receipt, book, statement and attestation here against the charter. Of the other files it checks
    /// only that they can be read. It needs no network.
    pub fn verify(&self) -> Result<Verified, Error> {
        self.directory.book_ids()?.into_iter().try_for_each(|id| self.sealed_book(id).map(drop))?;
        let receipts = self.receipts()?;
        let statements = self.directory.runs()?;
        for &run in &statements {
            self.statement(run)?;
            self.verify_attestations(run)?;
        }
        self.setoffs_after(RunId(0))?;
        self.sheet()?;
        self.directory.members()?;
        self.directory.confirmed_at_s()?;
        Ok(Verified { saved_books: receipts.len(), statements })
    }

    fn verify_attestations(&self, run: RunId) -> Result<(), Error> {
        let is_asked = self.directory.has_asked_for_attestations(run);
        let Some(attested) = is_asked.then(|| self.directory.attestations(run)).transpose()?.flatten() else {
            return Ok(());
        };
        let bundle = self.directory.statement(self.charter(), run)?;
        let book = self.directory.book(bundle.slice.book)?;
        let dateline = &Dateline::of(self.charter(), &bundle.certificate.message);
        let checked = attested.signatures.iter().try_for_each(|(server, signature)| {
            let root = book.share_tree(&bundle, *server).root();
            let attestation =
                Attestation { firm: self.owner.tag, run, dateline, epoch: attested.epoch, root };
            attestation.verify(self.charter(), *server, signature)
        });
        let is_whole =
            attested.signatures.len() >= QUORUM && attested.signatures.is_sorted_by(|a, b| a.0 < b.0);
        let checked = checked.and(is_whole.then_some(()).ok_or(Invalid::Contents));
        checked.map_err(|problem| self.directory.damaged_attestations(run, problem))
    }

    /// Fetches again what an agreed account mentions and is here but damaged.
    pub(super) async fn mend(&self, account: &Account) -> Result<(), Error> {
        let (runs, books) = (self.directory.runs()?, self.directory.book_ids()?);
        let mut kept = BTreeSet::from_iter(account.book.as_ref().map(BookHeader::id));
        for &run in account.statements.iter().filter(|run| runs.contains(run)) {
            if self.directory.statement(self.charter(), run).is_err() {
                self.fetch_statement(run).await?;
            }
            kept.insert(self.directory.statement(self.charter(), run)?.slice.book);
        }
        for id in kept.into_iter().filter(|id| books.contains(id)) {
            if self.directory.book(id).is_err() {
                self.directory.write_book(&self.client.book(&self.owner, id).await?)?;
            }
        }
        self.forget_damaged_setoffs()
    }
}
