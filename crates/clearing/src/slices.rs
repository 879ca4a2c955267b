//! The books in *slices*, so that no step has to work on all slots. All of it is public.

use gridlock_book::{Shape, Side};
use gridlock_circuit::{Int, Selection, Span};

use crate::layout::Layout;

/// Which slice each book is in. That does not depend on the lanes, and each lane has about its share of each slice.
pub struct Slices<'a> {
    whole: &'a Layout,
    of_book: Vec<usize>,
    /// The number of slots in each.
    pub lengths: Vec<usize>,
}

/// Some whole books, each in the lane that it has among all books.
pub struct Slice {
    pub number: usize,
    pub layout: Layout,
    /// The number of each of its books among all.
    pub books: Vec<usize>,
    /// Its slots among all.
    pub slots: Selection,
}

impl<'a> Slices<'a> {
    /// As few as have about `slots` each at most. Each book in turn goes to the shortest so far.
    pub fn new(whole: &'a Layout, slots: usize) -> Self {
        let mut lengths = vec![0; whole.slots.inner().len().div_ceil(slots).min(whole.firms.len())];
        let place = |shape: &Shape| {
            let slice = (0..lengths.len()).min_by_key(|&slice| lengths[slice]).expect("a book has slots");
            lengths[slice] += shape.slots();
            slice
        };
        Self { of_book: whole.shapes().iter().map(place).collect(), whole, lengths }
    }

    /// The slice after this one, if there is one.
    pub fn after(&self, number: usize) -> Option<usize> {
        Some(number + 1).filter(|&next| next < self.lengths.len())
    }

    pub fn get(&self, number: usize) -> Slice {
        Slice {
            number,
            layout: self.whole.only(|book| self.of_book[book] == number),
            books: (0..self.of_book.len()).filter(|&book| self.of_book[book] == number).collect(),
            slots: self.slots(number),
        }
    }

    /// One slice's slots among all.
    pub fn slots(&self, number: usize) -> Selection {
        self.whole.select(|book, _, _| self.of_book[book] == number)
    }

    /// The same for those on one side.
    pub fn slots_on(&self, number: usize, wanted: Side) -> Selection {
        self.whole.select(|book, side, _| side == wanted && self.of_book[book] == number)
    }

    /// One slice's accounts among all of one side.
    pub fn accounts(&self, number: usize, side: Side) -> Selection {
        let shapes = self.whole.shapes();
        Selection::from_lanes(&self.whole.firms, |books| {
            books.flat_map(|book| {
                std::iter::repeat_n(self.of_book[book] == number, shapes[book].accounts_on(side))
            })
        })
    }

    /// One vector from that of each slice. `part` gives it for the span of the slice's `places`.
    pub fn joined(
        &self,
        places: impl Fn(usize) -> Selection,
        mut part: impl FnMut(usize, &Span) -> Int,
    ) -> Int {
        let placed = |number| {
            let places = places(number);
            part(number, places.chosen()).expand(&places)
        };
        (0..self.lengths.len()).map(placed).reduce(|all, one| all.xor(&one)).expect("there is a slice")
    }
}

impl Slice {
    /// Its part of a vector over all slots, on one side.
    pub fn on_side(&self, side: Side, slots: &Int) -> Int {
        slots.compress(&self.slots).compress(&self.layout.on_side[side])
    }
}
