//! Reading books from the run's input. A hostile firm may have put any bits in its own.
//!
//! The input is the largest secret of a run, so the first step keeps what later ones need and drops it:
//! the outstanding amounts, the names and options in the present books, and the names and setoffs of the runs that
//! they missed.

use gridlock_book::{AMOUNT_BITS, BOOK_SLOT_WORDS, STATEMENT_SLOT_WORDS, Shape};
use gridlock_circuit::{Bits, Int, Rows};

use crate::layout::Layout;
use crate::{History, Job};

/// A slot's name is two words: its counterparty and its reference.
pub const NAME_BITS: usize = 128;

/// Where one book lies in the input, in words.
#[derive(Clone, Copy)]
pub struct Place {
    slots: usize,
    book: usize,
    statement: Option<usize>,
}

impl Place {
    /// The book that begins at `end`, which is moved past it.
    pub fn next(end: &mut usize, shape: Shape, has_statement: bool) -> Self {
        let (book, statement) = (*end, *end + shape.book_bytes() / 8);
        *end = statement + if has_statement { shape.statement_bytes() / 8 } else { 0 };
        Self { slots: shape.slots(), book, statement: has_statement.then_some(statement) }
    }
}

/// For each firm, its present book and then those whose runs it missed, unless it is far behind.
pub fn places(job: &Job) -> impl Iterator<Item = Vec<Place>> {
    let mut end = 0;
    job.firms.iter().map(move |firm| {
        let current = Place::next(&mut end, firm.shape, firm.history == History::Standing);
        let missed = if firm.is_far_behind() { &[] } else { firm.missed() };
        [current].into_iter().chain(missed.iter().map(|&shape| Place::next(&mut end, shape, true))).collect()
    })
}

/// Where one slot's fields lie in the input, in words.
struct Slot {
    counterparty: usize,
    reference: usize,
    options: usize,
    /// What the statement says was outstanding, or the book's amount where there is no statement.
    amount: usize,
    /// Where there is no statement, it means nothing.
    setoff: usize,
}

fn slots(books: &[Place]) -> impl Iterator<Item = Slot> + Clone + Sync {
    books.iter().flat_map(|place| {
        (0..place.slots).map(|slot| {
            let entry = place.book + slot * BOOK_SLOT_WORDS;
            let line = place.statement.map(|statement| statement + slot * STATEMENT_SLOT_WORDS);
            let [amount, setoff] = line.map_or([entry + 2; 2], |line| [line, line + 1]);
            Slot { counterparty: entry, reference: entry + 1, options: entry + 2, amount, setoff }
        })
    })
}

/// What is outstanding after each book's own last run.
pub fn outstanding(input: &Rows, layout: &Layout, books: &[Place]) -> Int {
    let standing = layout.select(|book, _, _| books[book].statement.is_some());
    let words: Vec<[u32; 2]> = slots(books).map(|slot| [slot.amount as u32, slot.setoff as u32]).collect();
    let field = |field: usize| {
        Int::unsigned(&input.pick(layout.slots.inner(), AMOUNT_BITS, |slot| words[slot][field] as usize))
    };
    field(0).changed_at(&standing, |outstanding| {
        (outstanding - field(1).compress(&standing)).assume_range(outstanding.range())
    })
}

/// The columns of each slot's third word, which has its options.
pub fn options(input: &Rows, layout: &Layout, books: &[Place]) -> Vec<Bits> {
    let words: Vec<u32> = slots(books).map(|slot| slot.options as u32).collect();
    input.pick(layout.slots.inner(), 64, |slot| words[slot] as usize)
}

/// A row for each slot, with its name.
pub fn names(input: &Rows, books: &[Place]) -> Rows {
    input.extract(slots(books).map(|slot| [slot.counterparty, slot.reference]))
}

/// A row for each slot, with its name and then its statement's setoff.
pub fn names_and_setoffs(input: &Rows, books: &[Place]) -> Rows {
    input.extract(slots(books).map(|slot| [slot.counterparty, slot.reference, slot.setoff]))
}

/// What says which invoice a slot is, within one side of one book.
pub struct Names {
    pub counterparty: Vec<Bits>,
    pub reference: Vec<Bits>,
    /// The last slot of each account.
    pub ends_account: Bits,
    /// All zero on a well-formed side of a book, and on any other different for every slot. With
    /// these bits a malformed side matches nothing.
    pub spoiler: Vec<Bits>,
}

impl Names {
    /// From the [`NAME_BITS`] columns of the books' names. Both sides of a book that `is_left_out` count as malformed.
    /// No two slots that can meet have the same `position`.
    pub fn new(
        layout: &Layout,
        mut table: Vec<Bits>,
        position: &Int,
        is_left_out: impl Fn(usize) -> bool,
    ) -> Self {
        let (sides, next) = (&layout.slots, layout.slots.shift(1));
        let (reference, counterparty) = (table.split_off(64), table);

        let firm = Int::unsigned(&counterparty);
        let (rises, stays) = firm.compress(&next.early).compare(&firm.compress(&next.late));
        let ascends = rises ^ &stays;
        let ends_account = !stays.expand(&next.early);

        let mut allowed: Vec<i64> =
            layout.sides().map(|(shape, side)| shape.accounts_on(side) as i64).collect();
        // Every side has an account, and so too many if it is allowed none.
        (0..allowed.len()).filter(|side| is_left_out(side / 2)).for_each(|side| allowed[side] = 0);
        let allowed = Int::public(sides.outer(), 0..=sides.longest() as i128, |side| allowed[side]);
        let malformed = sides.any(&(!ascends).expand(&next.early))
            | allowed.is_below(&sides.sum(&Int::from(&ends_account)));
        let serial = Int::unsigned(&[position.bits(), &[Bits::constant(sides.inner(), true)]].concat());

        Self {
            counterparty,
            reference,
            ends_account,
            spoiler: serial.when(&sides.spread_bits(&malformed)).bits().to_vec(),
        }
    }
}
