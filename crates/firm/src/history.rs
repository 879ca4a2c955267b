//! The accounting that keeps a cent from being set off twice. It does no I/O.
//!
//! A firm's ledger may or may not show past setoffs, so every amount comes with its [`Basis`]. What
//! is sent is that amount less all that was set off since. Statements give running totals, not only
//! their own night's figure, so the latest statement of a book makes up for any earlier ones missed.

use std::collections::HashMap;

use gridlock_book::{FirmTag, Invoice, Line, ReferenceTag, Side};
use gridlock_charter::RunId;
use serde::{Deserialize, Serialize};

use crate::{Error, annex::Row};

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

pub fn key(invoice: &Invoice) -> Key {
    let entry = invoice.entry();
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
    pub fn add_book(&mut self, accounts_for: Option<RunId>, rows: &[Row]) {
        for row in rows.iter().filter(|row| row.set_off_cents > 0) {
            self.note(key(&row.listed.invoice), accounts_for.into(), row.set_off_cents);
        }
    }

    /// Learns from a statement, given a line for each row. Add statements oldest first.
    pub fn add_statement(&mut self, run: RunId, rows: &[Row], lines: &[Line]) {
        let eve = Basis::AfterRun(RunId(run.0.saturating_sub(1)));
        for (row, line) in rows.iter().zip(lines) {
            let since_sending = row.sent_cents.saturating_sub(line.open_cents);
            if since_sending > 0 || line.setoff_cents > 0 {
                let key = key(&row.listed.invoice);
                let before = self.total(&key, eve).max(row.set_off_cents + since_sending);
                self.note(key, eve, before);
                self.note(key, Basis::AfterRun(run), before + line.setoff_cents);
            }
        }
    }

    /// Notes that these invoices were in `run`, whose statement can no longer be had.
    pub fn add_loss<'a>(&mut self, run: RunId, invoices: impl Iterator<Item = &'a Invoice>) {
        for invoice in invoices {
            let lost = self.lost.entry(key(invoice)).or_insert(run);
            *lost = run.max(*lost);
        }
    }

    /// All that is known to have been set off against an invoice up to `now`.
    pub fn set_off_cents(&self, invoice: &Invoice, now: Basis) -> u64 {
        self.total(&key(invoice), now)
    }

    /// What is open after the runs up to `now`. Where the total at the invoice's basis is not known,
    /// an earlier one is used, which errs towards offering too little.
    pub fn open_cents(&self, Listed { invoice, basis }: &Listed, now: Basis) -> Result<u64, Error> {
        let key = key(invoice);
        if let Basis::AfterRun(run) = *basis
            && *basis > now
        {
            return Err(Error::NotPublished(run));
        }
        if let Some(&run) = self.lost.get(&key).filter(|&&run| *basis < Basis::AfterRun(run)) {
            let (counterparty, number) = (invoice.counterparty.clone(), invoice.number.clone());
            return Err(Error::StatementsLost { counterparty, number, run });
        }
        Ok(invoice.amount_cents.saturating_sub(self.total(&key, now) - self.total(&key, *basis)))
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
