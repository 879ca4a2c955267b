//! The firms' accounts over the ten nights.

use std::collections::BTreeMap;

use gridlock_book::Side;
use gridlock_client::rules::Reason;
use gridlock_promises::history::{Book, Invoice, Item};

pub const FIRMS: usize = 12;

struct Debt {
    invoice: Invoice,
    issued_cents: u64,
    paid_cents: u64,
    is_withdrawn: bool,
    /// By run.
    setoffs: BTreeMap<u64, u64>,
}

impl Debt {
    fn at(&self, cents: u64) -> Item {
        Item { invoice: self.invoice, face_cents: self.issued_cents, cents, choice: None }
    }

    fn set_off_in(&self, runs: impl std::ops::RangeBounds<u64>) -> u64 {
        self.setoffs.range(runs).map(|(_, cents)| cents).sum()
    }

    /// What a firm thinks is open if it knows the runs up to `known`.
    fn open_after(&self, known: u64) -> u64 {
        (self.issued_cents - self.paid_cents).saturating_sub(self.set_off_in(..=known))
    }
}

/// An invoice's number is its place.
#[derive(Default)]
pub struct Trade {
    debts: Vec<Debt>,
}

pub fn firm_id(firm: usize) -> String {
    format!("F{firm}")
}

impl Trade {
    /// A day's business: some invoices are part paid, some withdrawn, and new ones issued.
    pub fn go_on(&mut self, random: &mut fastrand::Rng) {
        for debt in &mut self.debts {
            match random.u8(..30) {
                0 => debt.is_withdrawn = true,
                1 | 2 => debt.paid_cents += debt.open_after(u64::MAX) / 2,
                _ => {}
            }
        }
        for _ in 0..40 {
            let debtor = random.usize(..FIRMS);
            let creditor = (debtor + random.usize(1..FIRMS)) % FIRMS;
            self.debts.push(Debt {
                invoice: Invoice { debtor, creditor, number: self.debts.len() as u32 },
                issued_cents: random.u64(1..100_000),
                paid_cents: 0,
                is_withdrawn: false,
                setoffs: BTreeMap::new(),
            });
        }
    }

    pub fn set_off(&mut self, invoice: Invoice, run: u64, cents: u64) {
        self.debts[invoice.number as usize].setoffs.insert(run, cents);
    }

    pub fn is_set_off_after(&self, invoice: Invoice, run: u64) -> bool {
        self.debts[invoice.number as usize].set_off_in(run + 1..) > 0
    }

    /// That of a firm which knows the runs up to `known`.
    pub fn book(&self, firm: usize, known: u64, sequence: u64) -> Book {
        let own = self.debts.iter().filter(|debt| !debt.is_withdrawn && debt.invoice.firms().contains(&firm));
        let items = own.map(|debt| debt.at(debt.open_after(known))).filter(|item| item.cents > 0).collect();
        Book { firm, sequence, accounts_for: known, items, padded_to: None }
    }

    /// The firm's other invoices, at no cents. Its program keeps a slot for some, so that its shape tells nothing.
    pub fn left_out_of(&self, book: &Book) -> Vec<Item> {
        let own = self.debts.iter().filter(|debt| debt.invoice.firms().contains(&book.firm));
        own.filter(|debt| book.items.iter().all(|item| item.invoice != debt.invoice))
            .map(|debt| debt.at(0))
            .collect()
    }

    /// The invoices of a firm that books no setoff.
    pub fn as_issued(&self, firm: usize) -> Vec<gridlock_book::Invoice> {
        let invoice = |Item { invoice, cents, .. }| gridlock_book::Invoice {
            side: if invoice.debtor == firm { Side::Payable } else { Side::Receivable },
            counterparty: firm_id(invoice.other_than(firm)),
            number: invoice.number.to_string(),
            amount_cents: cents,
            name: String::new(),
            issued: String::new(),
            due: String::new(),
        };
        self.book(firm, 0, 0).items.into_iter().map(invoice).collect()
    }

    /// Whether in each account these invoices, without the largest, fall short of the setoffs on those that have gone.
    pub fn are_needed_to_cover(&self, numbers: &[u32]) -> bool {
        let held_back = || numbers.iter().map(|&number| &self.debts[number as usize]);
        held_back().all(|debt| {
            let is_beside = |it: &&Debt| it.invoice.firms() == debt.invoice.firms();
            let gone = self.debts.iter().filter(is_beside).filter(|it| it.is_withdrawn);
            let shortfall: u64 = gone.map(|it| it.set_off_in(..)).sum();
            let amounts = || held_back().filter(is_beside).map(|it| it.open_after(u64::MAX));
            amounts().sum::<u64>() - amounts().max().unwrap() < shortfall
        })
    }

    /// Whether a firm that books nothing has this ground to offer none of an invoice.
    pub fn may_hold_back(&self, number: u32, reason: Reason) -> bool {
        let debt = &self.debts[number as usize];
        let mut account = self.debts.iter().filter(|it| it.invoice.firms() == debt.invoice.firms());
        match reason {
            Reason::MayBeBooked => debt.paid_cents > 0 && debt.set_off_in(..) > 0,
            Reason::DoesNotAddUp => account.any(|it| it.paid_cents > 0 && it.set_off_in(..) > 0),
            Reason::Shortfall => account.any(|it| it.is_withdrawn && it.set_off_in(..) > 0),
            _ => false,
        }
    }
}
