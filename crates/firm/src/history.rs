//! The accounting that keeps a cent from being set off twice. It does no I/O.
//!
//! A firm's ledger may or may not show past setoffs, so every amount comes with its [`Basis`]. What
//! is sent is that amount less all that was set off since. Statements give running totals, not only
//! their own night's figure, so the latest statement of a book makes up for any earlier ones missed.

use std::collections::HashMap;

use gridlock_book::{Entry, FirmTag, Invoice, Line, ReferenceTag, Side};
use gridlock_charter::RunId;
use serde::{Deserialize, Serialize};

use crate::{Error, annex::OpenBook};

/// Which setoffs an amount already shows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Basis {
    /// None: it is the amount as issued, less any ordinary payments. When in doubt this is the safe
    /// choice, for it can only make an invoice fail to match.
    AsIssued,
    /// Those of this run and of all before it, because their statements have been booked.
    AfterRun(RunId),
}

impl From<Option<RunId>> for Basis {
    fn from(run: Option<RunId>) -> Self {
        run.map_or(Self::AsIssued, Self::AfterRun)
    }
}

/// An invoice on a firm's list.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listed {
    /// As the firm gave it.
    pub invoice: Invoice,
    /// What its amount shows.
    pub basis: Basis,
}

/// What makes two invoices the same one. The amount is no part of it, since it may be corrected.
pub type Key = (Side, FirmTag, ReferenceTag);

pub fn key(entry: &Entry) -> Key {
    (entry.side, entry.counterparty, entry.reference)
}

/// All that is known of past setoffs.
#[derive(Default)]
pub struct History {
    /// For each invoice, totals of all that had been set off by certain runs.
    totals: HashMap<Key, Vec<(Basis, u64)>>,
    /// For each invoice, the last run that it was in and of which nothing is known.
    lost: HashMap<Key, RunId>,
}

impl History {
    /// Learns what the firm knew when it sent a book.
    pub fn add_book(&mut self, book: &OpenBook) {
        for row in &book.rows {
            self.note(key(&book.slots[row.slot as usize]), book.basis, row.set_off_cents);
        }
    }

    /// Learns from a statement of a book that was added before. Add statements oldest first.
    ///
    /// A line tells two totals: that on the eve of the run, by how far the open amount has fallen since
    /// the book was sent, and that after it.
    pub fn add_statement(&mut self, run: RunId, book: &OpenBook, lines: &[Line]) {
        let eve = Basis::AfterRun(RunId(run.0.saturating_sub(1)));
        for (sent, line) in book.slots.iter().zip(lines) {
            let (key, since_sending) = (key(sent), sent.amount_cents.saturating_sub(line.open_cents));
            if since_sending > 0 || line.setoff_cents > 0 {
                let before =
                    self.total(&key, eve).max(self.total(&key, book.basis).saturating_add(since_sending));
                self.note(key, eve, before);
                self.note(key, Basis::AfterRun(run), before.saturating_add(line.setoff_cents));
            }
        }
    }

    /// Notes that these invoices were in `run`, whose statement can no longer be had.
    pub fn add_loss(&mut self, run: RunId, entries: impl IntoIterator<Item = Entry>) {
        for entry in entries {
            let lost = self.lost.entry(key(&entry)).or_insert(run);
            *lost = run.max(*lost);
        }
    }

    /// All that is known to have been set off against an invoice up to `now`.
    pub fn set_off_cents(&self, entry: &Entry, now: Basis) -> u64 {
        self.total(&key(entry), now)
    }

    /// What is open after the runs up to `now`. Where the total at the invoice's basis is not known,
    /// an earlier one is used, which errs towards offering too little.
    pub fn open(&self, Listed { invoice, basis }: &Listed, now: Basis) -> Result<Entry, Error> {
        let entry = invoice.entry();
        let key = key(&entry);
        if let Basis::AfterRun(run) = *basis
            && *basis > now
        {
            return Err(Error::NotPublished(run));
        }
        if let Some(&run) = self.lost.get(&key).filter(|&&run| *basis < Basis::AfterRun(run)) {
            let (counterparty, number) = (invoice.counterparty.clone(), invoice.number.clone());
            return Err(Error::StatementsLost { counterparty, number, run });
        }
        let unbooked_cents = self.total(&key, now) - self.total(&key, *basis);
        Ok(Entry { amount_cents: entry.amount_cents.saturating_sub(unbooked_cents), ..entry })
    }

    fn note(&mut self, key: Key, by: Basis, total_cents: u64) {
        if total_cents > self.total(&key, by) {
            self.totals.entry(key).or_default().push((by, total_cents));
        }
    }

    fn total(&self, key: &Key, by: Basis) -> u64 {
        let known = self.totals.get(key).into_iter().flatten();
        known.filter(|&&(when, _)| when <= by).map(|&(_, total)| total).max().unwrap_or(0)
    }
}
