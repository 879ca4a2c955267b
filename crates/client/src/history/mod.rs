//! The accounting that keeps a cent from being set off twice. It does no I/O.
//!
//! A firm's ledger may or may not show past setoffs, so every amount comes with its [`Basis`]. What
//! is sent is that amount less all that was set off since. Statements give running totals, not only
//! their own night's figure, so the latest statement of a book makes up for any earlier ones missed.
//! What it shows of those is presented as a statement of its own, so that the firm can book it.

mod answers;
mod billed_anew;
mod earlier_key;
mod forgotten;
mod review;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, HashMap};

use gridlock_book::{Day, Entry, FirmTag, Invoice, Line, ReferenceTag, Side, Told};
use gridlock_protocol::RunId;
use serde::{Deserialize, Serialize};

pub use self::answers::Answers;
use self::billed_anew::Listings;
pub use self::billed_anew::{Running, StrandedWith};
use self::earlier_key::Questions;
use self::forgotten::Forgotten;
pub use self::review::{Doubt, Offer, Reason};
use crate::backup::{OpenBook, Row};

/// Which setoffs an amount already shows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Basis {
    /// None: it is the amount as issued, less any ordinary payments.
    AsIssued,
    /// Those of this run and of all before it, because their statements have been booked.
    AfterRun(RunId),
}

pub const EVERY_RUN: Basis = Basis::AfterRun(RunId(u64::MAX));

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
    /// The [`Doubt`]s that the firm has confirmed of it. They do not hold for another amount, date or basis.
    pub answers: Answers,
    /// When the firm last said that it is open. Putting it on a [`Firm`](crate::Firm)'s list sets this.
    pub listed_on: Day,
    /// When it will be paid, if the firm has said so. Listing it again without one keeps this.
    pub pay_day: Option<Day>,
    /// Present if it may take the place of an invoice that was credited or corrected, and that was or may yet be
    /// set off in this run. It is then held back.
    pub may_replace: Option<RunId>,
    /// It is a row of accounts in which invoices may be cancelled and entered anew under other numbers. Set this only
    /// if the basis will also be given truly for invoices that have had no setoff.
    pub is_from_ledger: bool,
    /// Present if it is such a row, and an invoice with that firm and side has gone or shrunk whose setoff in this run is
    /// not booked. If that is not yet known, the row must also have come or changed since. It is then held back. Each
    /// sending sets this.
    pub may_bill_anew: Option<RunId>,
}

impl Listed {
    /// With nothing confirmed, and no pay day.
    pub fn new(invoice: Invoice, basis: Basis) -> Self {
        Self {
            invoice,
            basis,
            answers: Answers::default(),
            listed_on: Day::default(),
            pay_day: None,
            may_replace: None,
            is_from_ledger: false,
            may_bill_anew: None,
        }
    }
}

/// What makes two invoices the same one. The amount is no part of it, since it may be corrected.
pub type Key = (Side, FirmTag, ReferenceTag);

pub fn key(entry: &Entry) -> Key {
    (entry.side, entry.counterparty, entry.reference)
}

/// All that is known of past setoffs.
#[derive(Default)]
pub struct History {
    /// The invoices that have had a setoff.
    invoices: HashMap<Key, Past>,
    /// The runs whose statements have been added.
    runs: BTreeSet<RunId>,
    /// For each invoice, the last run that it was in and of which nothing is known.
    lost: HashMap<Key, RunId>,
    /// The runs in which any invoice may have been set off, with their dates, until the firm has confirmed its amounts.
    unreadable: BTreeMap<RunId, Day>,
    listings: Listings,
    questions: Questions,
    forgotten: Forgotten,
}

/// What is known of one invoice, and of those that had its number before.
#[derive(Default)]
struct Past {
    totals: Vec<Total>,
    /// Each amount with which it was listed, plus the setoffs that the amount showed. The latest is last.
    gross_cents: Vec<u64>,
    /// The basis with which it was last listed.
    basis: Option<Basis>,
    /// Its date of issue when it was last listed.
    issued: String,
    /// Setoffs up to this run were made against an earlier invoice with the same number.
    reused_after: Option<RunId>,
    /// The date of issue under which it last went ahead without showing those. Only a person's word lets it.
    new_with: Option<String>,
    /// `reused_after` by the word of a book that may be a thief's. It counts only once the firm has been asked and has confirmed it.
    said_reused_after: Option<RunId>,
    /// Whether the latest book is without it.
    is_withdrawn: bool,
}

/// All that had been set off against an invoice by the end of a run.
struct Total {
    run: RunId,
    cents: u64,
    /// Present if no statement here shows the last setoffs in it, and the firm may yet have to book them.
    erased: Option<Box<Erased>>,
}

/// Setoffs that are known only by their sum.
struct Erased {
    /// None of them was made before this run.
    first_run: RunId,
    /// The invoice, with the amount that they left.
    remainder: Invoice,
}

impl Past {
    fn total(&self, by: Basis) -> u64 {
        let known = self.totals.iter().filter(|total| Basis::AfterRun(total.run) <= by);
        known.map(|total| total.cents).max().unwrap_or(0)
    }

    fn note(&mut self, run: RunId, cents: u64, erased: impl FnOnce() -> Option<Erased>) {
        if cents > self.total(Basis::AfterRun(run)) {
            self.totals.push(Total { run, cents, erased: erased().map(Box::new) });
        }
    }

    fn note_listing(&mut self, book: &OpenBook, row: &Row) {
        if book.may_be_a_thiefs {
            self.said_reused_after = self.said_reused_after.max(row.reused_after);
        } else if self.reused_after < row.reused_after {
            self.reused_after = row.reused_after;
            self.new_with = None;
            self.gross_cents.clear();
        }
        if !book.may_be_a_thiefs && row.listed.basis < row.reused_after.into() {
            self.new_with = Some(row.listed.invoice.issued.clone());
        }
        let gross_cents = row.listed.invoice.amount_cents.saturating_add(row.shown_cents);
        self.gross_cents.retain(|&earlier| earlier != gross_cents);
        self.gross_cents.push(gross_cents);
        self.basis = Some(row.listed.basis);
        self.issued.clone_from(&row.listed.invoice.issued);
        self.is_withdrawn = false;
    }

    /// The last run up to `by` in which the total rose.
    fn last_setoff(&self, by: Basis) -> Option<RunId> {
        let cents = self.total(by);
        self.totals.iter().filter(|total| cents > 0 && total.cents == cents).map(|total| total.run).min()
    }
}

fn eve(run: RunId) -> RunId {
    RunId(run.0.saturating_sub(1))
}

impl Basis {
    pub(crate) fn last_run(self) -> Option<RunId> {
        match self {
            Self::AsIssued => None,
            Self::AfterRun(run) => Some(run),
        }
    }
}

impl History {
    /// Learns what the firm knew when it sent a book. Add books oldest first, each followed by its statements.
    pub fn add_book(&mut self, book: &OpenBook, is_admitted: bool) {
        let grown =
            self.grown(book.rows.iter().map(|row| (key(&book.slots[row.slot as usize]), &row.listed)));
        self.listings.add_book(book, grown, is_admitted);
        self.questions.add_book(book);
        self.forgotten.add_book(book, is_admitted);
        self.invoices.values_mut().for_each(|past| past.is_withdrawn = true);
        let answered = book.rows.iter().filter_map(|row| row.listed.answers.run(Reason::Unreadable)).max();
        self.unreadable.retain(|&run, _| Basis::AfterRun(run) > book.basis.min(answered.into()));
        for row in &book.rows {
            let sent = &book.slots[row.slot as usize];
            if let Some((run, cents)) = row.set_off {
                let past = self.invoices.entry(key(sent)).or_default();
                let shown = row.listed.basis.last_run().max(row.reused_after);
                if let Some(shown) = shown {
                    past.note(shown.min(run), row.shown_cents, || None);
                }
                // The slot has the same amount, unless the invoice was held back.
                let amount_cents =
                    row.listed.invoice.amount_cents.saturating_sub(cents.saturating_sub(row.shown_cents));
                let first_run = RunId::after(shown.max(self.runs.range(..run).next_back().copied()));
                past.note(run, cents, || {
                    Some(Erased {
                        first_run,
                        remainder: Invoice { amount_cents, ..row.listed.invoice.clone() },
                    })
                });
            }
            if let Some(past) = self.invoices.get_mut(&key(sent)).filter(|_| !row.is_held_back) {
                past.note_listing(book, row);
            }
        }
    }

    /// Learns from a statement of the book that was added last. Add statements oldest first.
    ///
    /// A line tells two totals: that on the eve of the run, by how far the open amount has fallen since
    /// the book was sent, and that after it.
    pub fn add_statement(&mut self, run: RunId, book: &OpenBook, lines: &[Line]) {
        let first_run = RunId::after(book.basis.last_run().max(self.runs.last().copied()));
        for ((sent, line), row) in book.slots.iter().zip(lines).zip(book.rows_by_slot()) {
            let since_sending = sent.amount_cents.saturating_sub(line.open_cents);
            if since_sending == 0 && line.setoff_cents == 0 {
                continue;
            }
            let past = self.invoices.entry(key(sent)).or_insert_with(|| {
                let mut past = Past::default();
                row.inspect(|row| past.note_listing(book, row));
                past
            });
            past.note(eve(run), past.total(book.basis).saturating_add(since_sending), || {
                let invoice = row.map_or_else(|| OpenBook::unnamed(sent), |row| row.listed.invoice.clone());
                Some(Erased { first_run, remainder: Invoice { amount_cents: line.open_cents, ..invoice } })
            });
            past.note(run, past.total(Basis::AfterRun(eve(run))).saturating_add(line.setoff_cents), || None);
        }
        self.listings.add_statement(run, book, lines);
        self.runs.insert(run);
    }

    /// Notes a run whose statement cannot be read. Add those before any book.
    pub fn add_unreadable(&mut self, run: RunId, day: Day) {
        self.unreadable.insert(run, day);
    }

    /// Those that the firm has not answered yet, oldest first.
    pub fn unreadable_runs(&self) -> Vec<RunId> {
        self.unreadable.keys().copied().collect()
    }

    /// Notes that these invoices were in `run`, whose statement can no longer be had.
    pub fn add_loss(&mut self, run: RunId, entries: impl IntoIterator<Item = Entry>) {
        for entry in entries {
            let lost = self.lost.entry(key(&entry)).or_insert(run);
            *lost = run.max(*lost);
        }
    }

    /// The runs with something to show, oldest first: a statement, or the sum of erased ones that end there.
    pub fn runs(&self) -> Vec<RunId> {
        let summed = self.erased().map(|(run, ..)| run);
        summed.chain(self.runs.iter().copied()).collect::<BTreeSet<_>>().into_iter().collect()
    }

    /// The setoffs of the erased statements that end with `run`, and the first run that they may be from.
    pub fn summary(&self, run: RunId) -> Option<(RunId, Vec<(Invoice, Line)>)> {
        let ending = || self.erased().filter(|&(last, ..)| last == run);
        let line = |(_, setoff_cents, erased): (_, u64, &Erased)| {
            let open_cents = erased.remainder.amount_cents.saturating_add(setoff_cents);
            (
                Invoice { amount_cents: open_cents, ..erased.remainder.clone() },
                Line { open_cents, setoff_cents, told: Told::Nothing },
            )
        };
        let mut lines: Vec<_> = ending().map(line).collect();
        lines.sort_by_cached_key(|(invoice, _)| key(&invoice.entry()));
        Some((ending().map(|(.., erased)| erased.first_run).min()?, lines))
    }

    /// The runs that set something off against any of these invoices, oldest first.
    pub fn runs_with_setoffs<'a>(&self, invoices: impl Iterator<Item = &'a Invoice>) -> Vec<RunId> {
        let pasts = invoices.filter_map(|invoice| self.invoices.get(&key(&invoice.entry())));
        let runs: BTreeSet<_> = pasts.flat_map(|past| &past.totals).map(|total| total.run).collect();
        runs.into_iter().collect()
    }

    /// The last run with a setoff against this number.
    pub fn last_setoff(&self, key: &Key) -> Option<RunId> {
        self.invoices.get(key)?.totals.iter().map(|total| total.run).max()
    }

    /// For each invoice, each sum of setoffs that no statement here shows, with its last run.
    fn erased(&self) -> impl Iterator<Item = (RunId, u64, &Erased)> {
        let totals =
            self.invoices.values().flat_map(|past| past.totals.iter().map(move |total| (past, total)));
        totals.filter_map(|(past, total)| {
            let erased = total.erased.as_deref().filter(|_| !self.runs.contains(&total.run))?;
            let cents = total.cents.saturating_sub(past.total(Basis::AfterRun(eve(total.run))));
            let is_latest = total.cents == past.total(Basis::AfterRun(total.run));
            (cents > 0 && is_latest).then_some((total.run, cents, erased))
        })
    }
}
