//! What ought to happen night after night, worked out in the clear.

use std::collections::BTreeMap;

use gridlock_book::{Invoice, Side};
use gridlock_client::rules::Reason;
use gridlock_economies::Row;
use gridlock_protocol::BookId;

pub const FIRMS: usize = 12;
pub const EXPIRY_RUNS: u64 = 3;

/// An invoice's number is its place in [`Model::debts`].
pub struct Debt {
    pub debtor: usize,
    pub creditor: usize,
    pub issued_cents: u64,
    pub paid_cents: u64,
    pub is_withdrawn: bool,
    /// By run.
    pub setoffs: BTreeMap<u64, u64>,
}

impl Debt {
    fn set_off_in(&self, runs: impl std::ops::RangeBounds<u64>) -> u64 {
        self.setoffs.range(runs).map(|(_, cents)| cents).sum()
    }

    /// What a firm thinks is open if it knows the runs up to `known`.
    pub fn open_after(&self, known: u64) -> u64 {
        (self.issued_cents - self.paid_cents).saturating_sub(self.set_off_in(..=known))
    }
}

/// A book with five receipts.
pub struct SavedBook {
    pub id: BookId,
    pub first_run: u64,
    /// The last run that its amounts show, or 0.
    pub known: u64,
    /// By invoice.
    pub amounts: BTreeMap<usize, u64>,
}

#[derive(Default)]
pub struct Model {
    pub debts: Vec<Debt>,
    /// Each firm's books, oldest first.
    pub books: [Vec<SavedBook>; FIRMS],
}

pub fn firm_id(firm: usize) -> String {
    format!("F{firm}")
}

impl Model {
    /// A day's business: some invoices are part paid, some withdrawn, and new ones issued.
    pub fn trade(&mut self, random: &mut fastrand::Rng) {
        for debt in &mut self.debts {
            match random.u8(..30) {
                0 => debt.is_withdrawn = true,
                1 | 2 => debt.paid_cents += debt.open_after(u64::MAX) / 2,
                _ => {}
            }
        }
        for _ in 0..40 {
            let debtor = random.usize(..FIRMS);
            self.debts.push(Debt {
                debtor,
                creditor: (debtor + random.usize(1..FIRMS)) % FIRMS,
                issued_cents: random.u64(1..100_000),
                paid_cents: 0,
                is_withdrawn: false,
                setoffs: BTreeMap::new(),
            });
        }
    }

    /// What a firm that knows the runs up to `known` puts in its book.
    pub fn amounts(&self, firm: usize, known: u64) -> BTreeMap<usize, u64> {
        let debts = self.debts.iter().enumerate();
        let own =
            debts.filter(|(_, debt)| !debt.is_withdrawn && [debt.debtor, debt.creditor].contains(&firm));
        own.map(|(number, debt)| (number, debt.open_after(known))).filter(|&(_, cents)| cents > 0).collect()
    }

    pub fn invoices(&self, firm: usize, amounts: &BTreeMap<usize, u64>) -> Vec<Invoice> {
        let invoice = |(&number, &amount_cents): (&usize, &u64)| {
            let Debt { debtor, creditor, .. } = self.debts[number];
            let (side, other) =
                if debtor == firm { (Side::Payable, creditor) } else { (Side::Receivable, debtor) };
            let [name, issued, due] = Default::default();
            Invoice {
                side,
                counterparty: firm_id(other),
                number: number.to_string(),
                amount_cents,
                name,
                issued,
                due,
            }
        };
        amounts.iter().map(invoice).collect()
    }

    /// Whether a firm that books nothing has this ground to offer none of an invoice.
    pub fn may_hold_back(&self, number: usize, reason: Reason) -> bool {
        let debt = &self.debts[number];
        let mut account =
            self.debts.iter().filter(|it| (it.debtor, it.creditor) == (debt.debtor, debt.creditor));
        match reason {
            Reason::MayBeBooked => debt.paid_cents > 0 && debt.set_off_in(..) > 0,
            Reason::Shortfall => account.any(|it| it.is_withdrawn && it.set_off_in(..) > 0),
            _ => false,
        }
    }

    /// Whether in each account these invoices, without the largest, fall short of the setoffs on those that have gone.
    pub fn are_needed_to_cover(&self, numbers: &[usize]) -> bool {
        let held_back = || numbers.iter().map(|&number| &self.debts[number]);
        held_back().all(|debt| {
            let is_beside = |it: &&Debt| (it.debtor, it.creditor) == (debt.debtor, debt.creditor);
            let gone = self.debts.iter().filter(is_beside).filter(|it| it.is_withdrawn);
            let shortfall: u64 = gone.map(|it| it.set_off_in(..)).sum();
            let amounts = || held_back().filter(is_beside).map(|it| it.open_after(u64::MAX));
            amounts().sum::<u64>() - amounts().max().unwrap() < shortfall
        })
    }

    /// The firm's newest book that was in time for `run`, unless that has expired.
    pub fn book_in(&self, firm: usize, run: u64) -> Option<&SavedBook> {
        let newest = self.books[firm].iter().rfind(|book| book.first_run <= run);
        newest.filter(|book| run < book.first_run + EXPIRY_RUNS)
    }

    /// What `run` must take to be open on an invoice in one firm's book.
    pub fn open_cents(&self, firm: usize, number: usize, run: u64) -> Option<u64> {
        let book = self.book_in(firm, run)?;
        Some(book.amounts.get(&number)?.saturating_sub(self.debts[number].set_off_in(book.known + 1..run)))
    }

    /// Every invoice as `run` must see it.
    pub fn rows(&self, run: u64) -> Vec<Row> {
        let row = |(number, debt): (usize, &Debt)| {
            let [owed, due] = [debt.debtor, debt.creditor].map(|firm| self.open_cents(firm, number, run));
            Row {
                creditor_amount_cents: due.unwrap_or(0),
                debtor_confirms: owed.is_some(),
                creditor_confirms: due.is_some(),
                ..Row::new(debt.debtor as u32, debt.creditor as u32, owed.unwrap_or(0))
            }
        };
        self.debts.iter().enumerate().map(row).collect()
    }

    /// How many invoices come to `run` in two new books that both overlook the same setoff. Taken at
    /// face value, they would match and could be set off again.
    pub fn stale_on_both_sides(&self, run: u64) -> usize {
        let sent = |firm, number| {
            let book = self.book_in(firm, run).filter(|book| book.first_run == run)?;
            book.amounts
                .get(&number)
                .copied()
                .filter(|&cents| Some(cents) > self.open_cents(firm, number, run))
        };
        let is_stale = |(number, debt): &(usize, &Debt)| {
            sent(debt.debtor, *number).is_some_and(|cents| Some(cents) == sent(debt.creditor, *number))
        };
        self.debts.iter().enumerate().filter(is_stale).count()
    }
}
