//! An attack, against the schedule of a full-size night. That is forced on a small economy here, to be quick.

use fastrand::Rng;
use gridlock_book::{
    Book, Entry, FirmTag, MAX_AMOUNT_CENTS, Padding, ReferenceTag, Side, read_book, read_statement,
};
use gridlock_economies::generate::{Kind, Recipe};
use gridlock_economies::{Economy, Row, optimum};
use gridlock_solver::Census;

use super::*;
use crate::{Coins, Participant};

const FULL_SIZE: Census = Census { firms: 400_000, accounts: 5_500_000 };
const ORDINARY_CENTS: u64 = 75_000;

/// An honest economy, and what colluders add to it.
struct Plot {
    honest: Vec<Row>,
    added: Vec<Row>,
    honest_firms: u32,
    firms: u32,
    random: Rng,
}

impl Plot {
    fn new(economy: &Economy, seed: u64) -> Self {
        let firms = economy.firms().len() as u32;
        let (honest, random) = (economy.rows().to_vec(), Rng::with_seed(seed));
        Self { honest, added: Vec::new(), honest_firms: firms, firms, random }
    }

    fn newcomers(&mut self, count: u32) -> Vec<u32> {
        let mut firms = Vec::from_iter(self.firms..self.firms + count);
        self.random.shuffle(&mut firms);
        self.firms += count;
        firms
    }

    fn owe_about(&mut self, debtor: u32, creditor: u32, cents: u64) {
        self.added.push(Row::new(debtor, creditor, self.random.u64(cents / 2..3 * cents / 2)));
    }

    fn any_honest_invoice(&mut self) -> Row {
        self.honest[self.random.usize(..self.honest.len())]
    }

    /// Groups of five, tied to nobody, with accounts of about 2⁴⁴ cents.
    fn add_groups_of_giants(&mut self, groups: u32) {
        for group in self.newcomers(5 * groups).chunks(5) {
            for place in 0..10 {
                let (debtor, creditor) = (group[place / 2], group[(place / 2 + 1 + place % 2) % 5]);
                (0..16).for_each(|_| self.owe_about(debtor, creditor, 2 * (MAX_AMOUNT_CENTS / 3)));
            }
        }
    }

    /// A band of small debts. Its members owe honest firms, and are owed by a hub that is itself owed little.
    fn add_comb(&mut self, length: u32) {
        let (hub, band) = (self.newcomers(1)[0], self.newcomers(length));
        for (place, &member) in band.iter().enumerate() {
            self.owe_about(hub, member, ORDINARY_CENTS);
            for _ in 0..2 {
                if let Some(&next) = band.get(place + self.random.usize(1..=2)) {
                    self.owe_about(member, next, ORDINARY_CENTS / 4);
                }
                let honest = self.any_honest_invoice().debtor;
                self.owe_about(member, honest, ORDINARY_CENTS);
            }
        }
        for _ in 0..4 {
            let honest = self.any_honest_invoice().creditor;
            self.owe_about(honest, hub, ORDINARY_CENTS / 4);
        }
    }

    /// A chain of large debts that leads nowhere. Every honest firm owes its first member an ordinary one.
    fn add_dead_end(&mut self, length: u32) {
        let chain = self.newcomers(length);
        chain.windows(2).for_each(|link| self.owe_about(link[0], link[1], 1000 * ORDINARY_CENTS));
        (0..self.honest_firms).for_each(|firm| self.owe_about(firm, chain[0], 2 * ORDINARY_CENTS));
    }

    fn books(&self) -> Vec<Book> {
        let mut entries = vec![Vec::new(); self.firms as usize];
        for (number, row) in (0..).zip(self.honest.iter().chain(&self.added)) {
            let (reference, amount_cents) = (ReferenceTag(number), row.amount_cents);
            for (side, owner, other) in
                [(Side::Payable, row.debtor, row.creditor), (Side::Receivable, row.creditor, row.debtor)]
            {
                let counterparty = FirmTag(other.into());
                entries[owner as usize].push(Entry { side, counterparty, reference, amount_cents });
            }
        }
        entries.iter().map(|entries| Book::lay_out(entries, Padding::default()).unwrap()).collect()
    }

    /// What invoices between honest firms clear on the schedule for `census`.
    fn honest_total(&self, census: Census) -> u64 {
        let books = self.books();
        let firm = |(tag, book): (u64, &Book)| Participant::up_to_date(FirmTag(tag), book.shape);
        let job = Job {
            firms: (0..).zip(&books).map(firm).collect(),
            mode: Mode::Fixed,
            audited: false,
            coins: Coins::default(),
            matching: Default::default(),
        };
        let input = Vec::from_iter(books.iter().flat_map(|book| book.bytes.iter().copied()));
        let (mut run, mut backend) = (Run::start(&job, Column::from_bytes(&input)).unwrap(), Clear::new(1));
        run.schedule = Schedule::fixed(census);
        while !run.is_done() {
            run.step(&mut backend).unwrap();
        }

        let statements = run.finish().statements.to_bytes();
        let (mut rest, mut total) = (&statements[..], 0);
        for Book { shape, bytes, .. } in &books[..self.honest_firms as usize] {
            let lines = read_statement(*shape, rest.split_off(..shape.statement_bytes()).unwrap()).unwrap();
            for (entry, line) in read_book(*shape, bytes).unwrap().iter().zip(lines) {
                if entry.side == Side::Payable && entry.counterparty.0 < self.honest_firms.into() {
                    total += line.setoff_cents;
                }
            }
        }
        total
    }
}

#[test]
fn a_comb_beside_groups_of_giants_leaves_honest_firms_99_per_cent() {
    let mut plot = Plot::new(&Recipe::plain(Kind::Nightly, 1000, 30_000, 1).generate(), 1);
    plot.add_groups_of_giants(100);
    plot.add_comb(1000);
    plot.add_dead_end(300);
    let best: u64 = optimum::setoffs(&plot.honest).into_iter().sum();
    let share = plot.honest_total(FULL_SIZE) as f64 / best as f64;
    assert!(share >= 0.99, "{share}");
}
