//! The client library's calls, recorded. A scene with a script of its own needs only these.

use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use gridlock_book::{Book as Layout, read_book};
use gridlock_client::{Client, Draft, Error, Owner, SealedBook};
use gridlock_protocol::{Request, Response, RunId, Saved};

use super::recorder::{Reading, Recorder};
use crate::history::{Asked, Book, Firm, Invoice, Run, What};

impl Recorder {
    /// The client library, recorded under this firm's name.
    pub(super) fn client_of(self: &Arc<Self>, asker: Option<Firm>) -> Client {
        let recorder = self.clone();
        self.client.observed_by(Arc::new(move |server, request, took, outcome| {
            recorder.exchange(server, asker, request, took, outcome);
        }))
    }

    /// Seals a book and sends it.
    pub async fn save(self: &Arc<Self>, owner: &Owner, book: Book) -> Result<Saved, Error> {
        let Book { firm, sequence, .. } = book;
        let Layout { shape, bytes, slot_of } = book
            .lay_out(&self.ids, book.items.iter().map(|item| item.cents))
            .expect("the made-up amounts are small");
        let accounts_for = (book.accounts_for > 0).then_some(RunId(book.accounts_for));
        let draft = Draft { sequence, accounts_for, shape, slots: bytes, backup: vec![0; 64] };
        let sealed = self.sealed(owner, book, SealedBook::seal(self.client.charter(), owner, draft), slot_of);

        let from_ms = self.now_ms();
        let saved = self.client_of(Some(firm)).save(&sealed).await;
        let saved =
            saved.inspect_err(|error| self.failed(from_ms, firm, Asked::Save { firm, sequence }, error))?;
        self.note_since(from_ms, What::Saved { firm, sequence, run: saved.admission.run.0 });
        Ok(saved)
    }

    /// Records a book that a firm's own program has just saved. It fails unless the servers' copy has just the slots of
    /// `book`. Only an item of no cents may be missing there.
    pub async fn saved_by_its_program(&self, owner: &Owner, book: Book, saved: &Saved) -> anyhow::Result<()> {
        let sealed = self.client.book(owner, saved.admission.book).await?;
        let shape = sealed.header().shape;
        let mut book = Book { sequence: saved.admission.sequence, padded_to: Some(shape), ..book };
        let Book { firm, sequence, .. } = book;
        let slots = read_book(shape, &sealed.unseal().slots)?;
        book.items.retain(|item| item.cents > 0 || slots.contains(&item.invoice.entry(firm, &self.ids, 0)));
        let Layout { bytes, slot_of, .. } =
            book.lay_out(&self.ids, book.items.iter().map(|item| item.cents))?;
        ensure!(read_book(shape, &bytes)? == slots, "the saved book is not {book:?}");
        let sealed = self.sealed(owner, book, sealed, slot_of);
        for receipt in &saved.receipts {
            let request = Request::Save(sealed.deposit(receipt.server).into());
            let answer = Ok(Response::Receipt(receipt.clone().into()));
            self.exchange(receipt.server, Some(firm), &request, Duration::ZERO, &answer);
        }
        self.note(What::Saved { firm, sequence, run: saved.admission.run.0 });
        Ok(())
    }

    fn sealed(&self, owner: &Owner, book: Book, sealed: SealedBook, slot_of: Vec<u32>) -> Arc<SealedBook> {
        let sealed = Arc::new(sealed);
        let seeds = owner.seeds(sealed.header().salt);
        self.wrote(sealed.id(), Reading { book, sealed: sealed.clone(), slot_of, seeds });
        sealed
    }

    /// Fetches a firm's setoffs.
    pub async fn fetch(
        self: &Arc<Self>,
        firm: Firm,
        owner: &Owner,
        run: Run,
    ) -> Result<Vec<(Invoice, u64)>, Error> {
        let from_ms = self.now_ms();
        let bundle = self.client_of(Some(firm)).statement(owner, RunId(run)).await;
        let bundle =
            bundle.inspect_err(|error| self.failed(from_ms, firm, Asked::Statement { firm, run }, error))?;
        self.note_since(from_ms, What::Fetched { firm, run, had_book: bundle.is_some() });
        let read = bundle.and_then(|bundle| self.book(bundle.slice.book).zip(self.unseal(&bundle).ok()));
        let Some((book, statement)) = read else { return Ok(Vec::new()) };
        Ok(book.items.iter().zip(statement.lines).map(|(item, (_, setoff))| (item.invoice, setoff)).collect())
    }

    pub(super) fn failed(&self, from_ms: u64, firm: Firm, asked: Asked, error: &Error) {
        let refusal = if let Error::Refused(refusal) = error { Some(refusal.clone()) } else { None };
        self.note_since(from_ms, What::Failed { firm, asked, refusal, error: error.to_string() });
    }
}
