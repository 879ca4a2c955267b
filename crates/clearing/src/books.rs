//! Reading books from the run's input. A hostile firm may have put any bits in its own.

use gridlock_book::{AMOUNT_BITS, BOOK_SLOT_WORDS, FirmTag, STATEMENT_SLOT_WORDS, Shape, Side};
use gridlock_circuit::{Bits, Int, Rows};

use crate::layout::Layout;
use crate::{History, Job};

/// Where one book lies in the input, in words.
#[derive(Clone, Copy)]
pub struct Place {
    owner: FirmTag,
    pub shape: Shape,
    book: usize,
    statement: Option<usize>,
}

/// For each firm, its present book and then those whose runs it missed.
pub fn places(job: &Job) -> impl Iterator<Item = Vec<Place>> {
    let mut end = 0;
    job.firms.iter().map(move |firm| {
        let mut place = |shape: Shape, has_statement: bool| {
            let (book, statement) = (end, end + shape.book_bytes() / 8);
            end = statement + if has_statement { shape.statement_bytes() / 8 } else { 0 };
            Place { owner: firm.tag, shape, book, statement: has_statement.then_some(statement) }
        };
        let current = place(firm.shape, firm.history == History::Standing);
        [current].into_iter().chain(firm.missed().iter().map(|&shape| place(shape, true))).collect()
    })
}

/// Reads the fields of a list of books, one position for each slot.
pub struct Reader<'a> {
    input: &'a Rows,
    layout: &'a Layout,
    books: Vec<Place>,
    /// Each slot's book, and its place there.
    slots: Vec<(u32, u32)>,
}

/// What says which invoice a slot is. The owner and the side come from the servers, not the firm.
pub struct Names {
    pub owner: Vec<Bits>,
    pub is_receivable: Bits,
    pub counterparty: Vec<Bits>,
    pub reference: Vec<Bits>,
    /// The last slot of each account.
    pub ends_account: Bits,
    /// All zero on a well-formed side of a book, and on any other different for every slot. With
    /// these bits no two slots of a side have one name, and a malformed side matches nothing.
    pub spoiler: Vec<Bits>,
}

impl<'a> Reader<'a> {
    pub fn new(input: &'a Rows, layout: &'a Layout, books: Vec<Place>) -> Self {
        let slots = (0..)
            .zip(&books)
            .flat_map(|(book, place)| (0..place.shape.slots() as u32).map(move |slot| (book, slot)));
        Self { input, layout, slots: slots.collect(), books }
    }

    /// Each firm's present book.
    pub fn current(input: &'a Rows, layout: &'a Layout, job: &Job) -> Self {
        Self::new(input, layout, places(job).map(|places| places[0]).collect())
    }

    /// The statement's setoff. Where a book has no statement, it means nothing.
    pub fn setoff(&self) -> Int {
        self.amount(1)
    }

    /// What is open after the book's own last run.
    pub fn open(&self) -> Int {
        let (amount, books) = (self.amount(0), &self.books);
        let standing = self.layout.select(|book, _, _| books[book].statement.is_some());
        amount.changed_at(&standing, |open| (open - self.setoff().compress(&standing)).within(open.range()))
    }

    pub fn names(&self) -> Names {
        let (sides, next) = (&self.layout.slots, self.layout.slots.shift(1));
        let [counterparty, reference] =
            [0, 1].map(|word| self.pick(64, |book, slot| book.book + slot * BOOK_SLOT_WORDS + word));

        let name = Int::unsigned(&counterparty);
        let (this, following) = (name.compress(&next.early), name.compress(&next.late));
        let changes = Bits::differ(this.bits(), following.bits());
        let number = Int::unsigned(&reference);
        let ascends = changes.choose(
            &this.is_below(&following),
            &number.compress(&next.early).is_below(&number.compress(&next.late)),
        );
        let ends_account = !(!changes).expand(&next.early);

        let allowed: Vec<i64> =
            self.layout.sides().map(|(shape, side)| shape.accounts_on(side) as i64).collect();
        let allowed = Int::public(sides.outer(), 0..=sides.longest() as i128, |side| allowed[side]);
        let malformed = sides.any(&(!ascends).expand(&next.early))
            | allowed.is_below(&sides.sum(&Int::from(&ends_account)));
        let serial = Int::public(sides.inner(), 0..=sides.inner().len() as i128, |slot| slot as i64 + 1);

        let books = &self.books;
        let owner = sides
            .spread(&Int::public(sides.outer(), 0..=u64::MAX.into(), |side| books[side / 2].owner.0 as i64));
        Names {
            owner: owner.bits().to_vec(),
            is_receivable: Bits::marking(&self.layout.on_side[Side::Receivable]),
            counterparty,
            reference,
            ends_account,
            spoiler: serial.when(&sides.spread_bits(&malformed)).bits().to_vec(),
        }
    }

    /// A word of the statement, or the book's amount where there is no statement.
    fn amount(&self, word: usize) -> Int {
        Int::unsigned(&self.pick(AMOUNT_BITS, |book, slot| match book.statement {
            Some(statement) => statement + slot * STATEMENT_SLOT_WORDS + word,
            None => book.book + slot * BOOK_SLOT_WORDS + 2,
        }))
    }

    fn pick(&self, width: usize, word: impl Fn(&Place, usize) -> usize + Sync) -> Vec<Bits> {
        let (books, slots) = (&self.books, &self.slots);
        self.input.pick(self.layout.slots.inner(), width, |i| {
            word(&books[slots[i].0 as usize], slots[i].1 as usize)
        })
    }
}
