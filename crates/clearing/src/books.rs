//! Reading the run's input, and taking from each invoice what earlier runs have set off.

use std::ops::Range;

use gridlock_book::{AMOUNT_BITS, BOOK_SLOT_WORDS, FirmTag, STATEMENT_SLOT_WORDS, Shape, Side};
use gridlock_circuit::{Abort, Bits, Int, Machine, Rows, Selection, Span};

use crate::layout::Layout;
use crate::meeting::{Records, Twins};
use crate::{History, Job, Participant};

/// Where one book lies in the input, in words.
#[derive(Clone, Copy)]
struct Place {
    owner: FirmTag,
    shape: Shape,
    book: usize,
    statement: Option<usize>,
}

/// The slots of a list of books. The owner and the side come from the servers, not from the firm.
pub struct Slots {
    pub owner: Vec<Bits>,
    pub is_receivable: Bits,
    pub counterparty: Vec<Bits>,
    pub reference: Vec<Bits>,
    /// The statement's open amount if the book has one, and otherwise the book's.
    amount: Int,
    /// The statement's setoff, or zero.
    setoff: Int,
}

impl Slots {
    /// Each firm's present book.
    pub fn current(input: &Rows, job: &Job, layout: &Layout) -> Self {
        Self::read(input, &places(job).map(|places| places[0]).collect::<Vec<_>>(), layout.books.inner())
    }

    /// What is open after the book's own last run.
    pub fn open(&self) -> Int {
        (&self.amount - &self.setoff).within(self.amount.range())
    }

    fn read(input: &Rows, books: &[Place], span: &Span) -> Self {
        let slots = (0..)
            .zip(books)
            .flat_map(|(book, place)| (0..place.shape.slots() as u32).map(move |slot| (book, slot)));
        let slots: Vec<(u32, u32)> = slots.collect();
        let at = |i: usize| (&books[slots[i].0 as usize], slots[i].1 as usize);
        let in_book = |i: usize, word: usize| at(i).0.book + at(i).1 * BOOK_SLOT_WORDS + word;
        let in_statement = |i: usize, word: usize| {
            at(i).0.statement.map(|start| start + at(i).1 * STATEMENT_SLOT_WORDS + word)
        };
        let marking = |test: &(dyn Fn(usize) -> bool + Sync)| Bits::marking(&Selection::from_fn(span, test));
        let amounts = |word: usize| {
            Int::unsigned(
                &input.pick(span, AMOUNT_BITS, |i| in_statement(i, word).unwrap_or_else(|| in_book(i, 2))),
            )
        };
        Self {
            owner: Int::public(span, 0..=u64::MAX.into(), |i| at(i).0.owner.0 as i64).bits().to_vec(),
            is_receivable: marking(&|i| at(i).1 >= at(i).0.shape.slots_on(Side::Payable)),
            counterparty: input.pick(span, 64, |i| in_book(i, 0)),
            reference: input.pick(span, 64, |i| in_book(i, 1)),
            amount: amounts(0),
            setoff: amounts(1).when(&marking(&|i| at(i).0.statement.is_some())),
        }
    }
}

/// For each firm, its present book and then those whose runs it missed.
fn places(job: &Job) -> impl Iterator<Item = Vec<Place>> {
    let mut end = 0;
    job.firms.iter().map(move |firm| {
        let mut place = |shape: Shape, has_statement: bool| {
            let (book, statement) = (end, end + shape.book_bytes() / 8);
            end = statement + if has_statement { shape.statement_bytes() / 8 } else { 0 };
            Place { owner: firm.tag, shape, book, statement: has_statement.then_some(statement) }
        };
        let current = place(firm.shape, firm.history == History::Standing);
        [current].into_iter().chain(missed(firm).iter().map(|&shape| place(shape, true))).collect()
    })
}

fn missed(firm: &Participant) -> &[Shape] {
    match &firm.history {
        History::New { missed } => missed,
        History::Standing => &[],
    }
}

/// Brings up to date the books that do not account for every published run.
///
/// Each slot of such a book meets the same invoice in each statement that it missed. The records
/// are the new books of all firms that missed a first run, of all that missed a second, and so on,
/// and then the old books in the same order.
pub struct CatchUp {
    /// For each missed run in turn, its records among those of the new books.
    turns: Vec<Range<usize>>,
    pub records: Span,
}

impl CatchUp {
    /// `None` if no book is behind, which is public.
    pub fn new(job: &Job, lanes: usize) -> Option<Self> {
        let (mut turns, mut end) = (Vec::new(), 0);
        for turn in 0..job.firms.iter().map(|firm| missed(firm).len()).max()? {
            let start = end;
            end += job
                .firms
                .iter()
                .filter(|firm| turn < missed(firm).len())
                .map(|firm| firm.shape.slots())
                .sum::<usize>();
            turns.push(start..end);
        }
        let old: usize = job.firms.iter().flat_map(missed).map(Shape::slots).sum();
        (end > 0).then(|| Self { turns, records: Span::even(lanes, end + old) })
    }

    pub fn records(&self, input: &Rows, job: &Job) -> Records {
        let behind: Vec<Vec<Place>> = places(job).filter(|places| places.len() > 1).collect();
        let (mut books, mut turn_of) = (Vec::new(), Vec::new());
        for is_old in [false, true] {
            for turn in 0..self.turns.len() {
                for places in behind.iter().filter(|places| turn + 1 < places.len()) {
                    let place = places[if is_old { turn + 1 } else { 0 }];
                    turn_of.extend(std::iter::repeat_n(turn as u32, place.shape.slots()));
                    books.push(place);
                }
            }
        }
        let slots = Slots::read(input, &books, &self.records);
        let turn = Int::public(&self.records, 0..=self.turns.len() as i128, |i| turn_of[i].into());
        let first_old = self.turns.last().map_or(0, |turn| turn.end);
        Records {
            key: [
                &slots.reference[..],
                &slots.counterparty,
                &slots.owner,
                &[slots.is_receivable],
                turn.bits(),
            ]
            .concat(),
            party: Bits::marking(&Selection::from_fn(&self.records, |i| i >= first_old)),
            terms: Vec::new(),
            payload: slots.setoff.bits().to_vec(),
        }
    }

    /// Takes the setoffs that were found from the open amounts. None goes below zero.
    pub fn subtract(
        &self,
        machine: &mut Machine,
        job: &Job,
        layout: &Layout,
        twins: &Twins,
        open: Int,
    ) -> Result<Int, Abort> {
        self.turns.iter().enumerate().try_fold(open, |open, (turn, records)| {
            let slots = layout.slots_of(job, |firm| turn < missed(firm).len());
            let setoff =
                Int::unsigned(&machine.regroup(&twins.payload, records.start as isize, slots.chosen())?);
            Ok((open - setoff.expand(&slots)).positive_part())
        })
    }
}
