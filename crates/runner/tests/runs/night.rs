//! Books for a run, and what the circuit makes of them in the clear.

use std::collections::BTreeSet;

use gridlock_book::{Book, Entry, FirmTag, Padding, ReferenceTag, Shape, Side};
use gridlock_circuit::{Clear, Column};
use gridlock_clearing::{Coins, Cost, History, Job, Mode, Participant, Rehearsal, Run, rehearse};
use gridlock_protocol::{BookHeader, BookId, Charter, Digest, Publication, RunId, StatementBundle};
use gridlock_rules::run::{Published, Roster, Sources};
use gridlock_sharing::Seeds;

/// A table up to this long is sorted by comparing all pairs. The cost of a longer one depends on its shuffle.
const ONE_LEVEL_ROWS: usize = 128;

#[derive(Clone)]
pub struct StoredBook {
    pub blob: Vec<u8>,
    pub seeds: Seeds,
    id: BookId,
    tag: FirmTag,
    shape: Shape,
    plain: Vec<u8>,
}

pub struct Night {
    pub run: RunId,
    pub roster: Roster,
    pub expected: Rehearsal,
    books: Vec<StoredBook>,
    input: Vec<u8>,
}

/// `firms` firms with about four invoices each, which form many circles.
fn books(firms: usize, invoices: usize) -> Vec<StoredBook> {
    let mut tags: Vec<_> = (0..firms).map(|firm| FirmTag::of(&firm.to_string())).collect();
    tags.sort();
    let mut entries = vec![Vec::new(); firms];
    for invoice in 0..invoices {
        let [debtor, creditor, amount, ..] = Digest::of("invoice", &invoice).0.map(usize::from);
        let (debtor, creditor) = (debtor % firms, creditor % firms);
        let (reference, amount_cents) = (ReferenceTag(invoice as u64), 1 + 100 * amount as u64);
        let entry = |side, other: usize| Entry { side, counterparty: tags[other], reference, amount_cents };
        entries[debtor].push(entry(Side::Payable, creditor));
        entries[creditor].push(entry(Side::Receivable, debtor));
    }
    let store = |(tag, entries): (FirmTag, Vec<Entry>)| {
        let Book { shape, bytes: plain, .. } = Book::lay_out(&entries, Padding::default()).unwrap();
        let (seeds, mut blob) = (Seeds::deal(), plain.clone());
        seeds.seal(&BookHeader::blob_label(), &mut blob);
        StoredBook { id: BookId(Digest::of_bytes(&blob).0), blob, seeds, tag, shape, plain }
    };
    tags.into_iter().zip(entries).map(store).collect()
}

impl Night {
    pub fn first(firms: usize, mode: Mode) -> Self {
        let new = |book: StoredBook| (book, History::New { missed: Vec::new() }, Vec::new(), Vec::new());
        Self::of(RunId::FIRST, mode, books(firms, 4 * firms).into_iter().map(new))
    }

    /// Every other firm leaves its book standing. The rest send more invoices, in a book that does
    /// not account for this night.
    pub fn next(&self) -> Self {
        let newer = books(self.books.len(), 6 * self.books.len());
        let firms = self.books.iter().zip(self.statements()).zip(newer).enumerate();
        let firms = firms.map(|(i, ((old, statement), new))| match i % 2 {
            0 => (old.clone(), History::Standing, vec![self.run], statement.to_vec()),
            _ => (
                new,
                History::New { missed: vec![old.shape] },
                vec![self.run],
                [&old.plain, statement].concat(),
            ),
        });
        Self::of(self.run.next(), self.roster.job.mode, firms)
    }

    fn of(
        run: RunId,
        mode: Mode,
        firms: impl Iterator<Item = (StoredBook, History, Vec<RunId>, Vec<u8>)>,
    ) -> Self {
        let mut roster = Roster {
            to_refresh: None,
            reads_the_last_refresh: false,
            archived: Vec::new(),
            job: Job {
                firms: Vec::new(),
                mode,
                audited: true,
                coins: Coins::default(),
                matching: Default::default(),
            },
            sources: Vec::new(),
            cutoff: Default::default(),
        };
        let (mut books, mut input) = (Vec::new(), Vec::new());
        for (book, history, earlier, past) in firms {
            roster.job.firms.push(Participant {
                tag: book.tag,
                shape: book.shape,
                history,
                is_suspended: false,
            });
            roster.sources.push(Sources { book: book.id, earlier });
            input.extend(book.plain.iter().chain(&past));
            books.push(book);
        }
        let seeds = books.iter().map(|book| &book.seeds);
        roster.job.coins.seed = Seeds::pool(seeds, &Publication::seed_label(run));
        Self { run, expected: rehearse(&roster.job, &input, |_| {}).unwrap(), roster, books, input }
    }

    pub fn books(&self) -> impl Iterator<Item = (BookId, StoredBook)> {
        self.books.iter().map(|book| (book.id, book.clone()))
    }

    fn statements(&self) -> impl Iterator<Item = &[u8]> {
        let mut rest = self.expected.statements.as_slice();
        self.books.iter().map(move |book| rest.split_off(..book.shape.statement_bytes()).unwrap())
    }

    pub fn has_a_fixed_cost(&self) -> bool {
        self.run == RunId::FIRST && self.roster.job.slots() <= ONE_LEVEL_ROWS
    }

    /// The committees did the rehearsal's work to the gate, except for what each had to set up again. They took the run
    /// over when the work in `resumed_at` had been counted.
    pub fn check_cost(&self, published: &Published, mut resumed_at: BTreeSet<Counted>) {
        if !self.has_a_fixed_cost() {
            return;
        }
        let Published { outcome, setbacks, .. } = published;
        let (job, mut clear) = (&self.roster.job, Clear::new(1));
        let mut run = Run::start(job, Column::from_bytes(&self.input)).unwrap();
        let mut takeovers = 0;
        while !run.is_done() {
            if resumed_at.remove(&counted(run.cost())) {
                let parts = run.parts().into_iter().map(|id| (id.clone(), run.part(&id))).collect();
                run = Run::resume(job, &run.cursor(), parts).unwrap();
                takeovers += 1;
            }
            run.step(&mut clear).unwrap();
        }
        assert_eq!((outcome.and_gates, outcome.layers), counted(run.cost()), "after {takeovers} takeovers");
        assert!(takeovers <= setbacks.intervals_redone + setbacks.handovers);
    }

    /// Reads each firm's statement as its client would.
    pub fn check(&self, charter: &Charter, fetch: impl Fn(FirmTag) -> StatementBundle) {
        for (book, expected) in self.books.iter().zip(self.statements()) {
            let bundle = fetch(book.tag);
            bundle.verify(charter).unwrap();
            assert_eq!((bundle.run(), bundle.slice.firm, bundle.slice.book), (self.run, book.tag, book.id));
            assert_eq!(bundle.certificate.message.seed.0, self.roster.job.coins.seed);
            assert_eq!(bundle.unseal(&book.seeds, bundle.slice.sealed.len()), expected);
            assert_ne!(bundle.unseal(&Seeds::deal(), bundle.slice.sealed.len()), expected);
        }
    }
}

/// Gates and layers.
pub type Counted = (u64, u64);

pub fn counted(cost: &Cost) -> Counted {
    (cost.and_gates(), cost.layers())
}
