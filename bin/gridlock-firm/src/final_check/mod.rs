//! The final check before every payment file. It shares no code with the rules that decide what is paid, and goes by the
//! file itself, the amounts in the firm's files, the signed setoffs and the record of payments. It demands three things:
//!
//! 1. `file`: read back, the file has just the transfers that the firm is told of.
//! 2. `debts`: for each debt, set off + paid + credited + this transfer ≤ billed.
//! 3. `places`: each due bill is in one place: this file, a numbered earlier run, settled, or named as left out. So is
//!    whatever a transfer may leave of its bill.
//!
//! It can only refuse. `journal/offers/a-final-check.md` has the reasons.

mod debts;
mod file;
mod places;
#[cfg(test)]
mod tests;

use std::collections::{BTreeSet, HashMap};

use anyhow::Result;
use gridlock_bookkeeping::Proposal;
use gridlock_client::BillToPay;
use gridlock_client::rules::{Facts, Key, NoFigure, Paying, PaymentRun, Sheet, Transfer};
use serde_json::Value;

pub use self::places::Due;
use crate::failure::Failure;
use crate::session::Session;

/// A file, with all that the firm is about to be told of it.
#[derive(Clone, Copy)]
pub struct Claim<'a> {
    pub file: Option<&'a str>,
    pub run: Option<PaymentRun>,
    /// Otherwise it was made before this request, and beside the lists of its time.
    pub is_new: bool,
    pub paying: &'a Paying,
    /// The proposal that was rewritten, and the places of its transfers that pass unchanged.
    pub proposal: Option<(&'a Proposal, &'a BTreeSet<usize>)>,
    pub bills: &'a [BillToPay],
    /// One for each of those.
    pub transfers: &'a [Result<Transfer, NoFigure>],
    pub left_out: &'a [Value],
}

/// What it is checked against.
struct Books {
    sheet: Sheet,
    facts: Facts,
    /// What was paid on each debt outside this run.
    paid_cents: HashMap<Key, u64>,
    currency: String,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
enum Fault {
    #[error("the file cannot be read back: {0}")]
    Unreadable(String),
    #[error("transfer {0} of the file is not the one that was worked out")]
    WrongTransfer(usize),
    #[error("{0} would be settled beyond what was billed")]
    Overpaid(String),
    #[error("{0} is in two places")]
    Twice(String),
    #[error("{0} is due, and is neither paid nor named as left out")]
    Unnamed(String),
}

impl Claim<'_> {
    /// `due` is from when the request was read.
    pub fn check(self, session: &Session, due: &Due) -> Result<()> {
        let sheet = session.firm.sheet()?;
        let books = Books {
            paid_cents: sheet.record.paid_cents(self.run.map(|it| it.number)),
            sheet,
            facts: session.firm.all_setoffs()?,
            currency: session.currency().to_owned(),
        };
        self.check_against(&books, due).map_err(|fault| {
            let cancel = self.run.map(|it| {
                format!(" If the bank has never had run {0}, cancel it (`pay --cancel {0}`).", it.number)
            });
            let message = format!(
                "the final check has refused this payment run, so give the bank nothing: {fault}.{} Please report \
                 this as a bug. Until it is mended, `pay` bills by their numbers",
                cancel.unwrap_or_default()
            );
            Failure::new("final_check", message).into()
        })
    }

    fn check_against(self, books: &Books, due: &Due) -> Result<(), Fault> {
        file::check(self, &books.currency)?;
        debts::check(self, books)?;
        places::check(self, due)
    }

    /// The bills on which the file is said to pay something.
    fn paid(&self) -> impl Iterator<Item = (&BillToPay, Transfer)> {
        let all = self.bills.iter().zip(self.transfers);
        all.filter_map(|(bill, it)| Some((bill, it.ok().filter(|it| it.cents > 0)?)))
    }
}
