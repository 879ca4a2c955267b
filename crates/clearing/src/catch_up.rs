//! Bringing up to date the books that do not account for every published run.
//!
//! Each slot of such a book meets the same invoice in each statement that it missed. The records are
//! the new books of all firms that missed a first run, then of all that missed a second, and so on,
//! and then the old books in the same order.

use gridlock_circuit::{Abort, Bits, Int, Machine, Rows, Span};

use crate::Job;
use crate::books::{Place, Reader, places};
use crate::layout::Layout;
use crate::meeting::{Records, Twins};

pub struct CatchUp {
    /// Each book of the records, and which missed run it stands for.
    books: Vec<(Place, usize)>,
    turns: usize,
    layout: Layout,
}

impl CatchUp {
    /// `None` if no book is behind, which is public.
    pub fn new(job: &Job, lanes: usize) -> Option<Self> {
        let behind: Vec<Vec<Place>> = places(job).filter(|places| places.len() > 1).collect();
        let turns = behind.iter().map(|places| places.len() - 1).max()?;
        let mut books = Vec::new();
        for is_old in [false, true] {
            for turn in 0..turns {
                let firms = behind.iter().filter(|places| turn + 1 < places.len());
                books.extend(firms.map(|places| (places[if is_old { turn + 1 } else { 0 }], turn)));
            }
        }
        let layout = Layout::new(books.iter().map(|(place, _)| place.shape).collect(), lanes);
        Some(Self { books, turns, layout })
    }

    pub fn span(&self) -> &Span {
        self.layout.slots.inner()
    }

    pub fn records(&self, input: &Rows) -> Records {
        let (books, sides) = (&self.books, &self.layout.slots);
        let reader = Reader::new(input, &self.layout, books.iter().map(|&(place, _)| place).collect());
        let names = reader.names();
        let turn = sides
            .spread(&Int::public(sides.outer(), 0..=self.turns as i128, |side| books[side / 2].1 as i64));
        Records {
            key: [
                &names.reference[..],
                &names.counterparty,
                &names.owner,
                &names.spoiler,
                &[names.is_receivable],
                turn.bits(),
            ]
            .concat(),
            party: Bits::marking(&self.layout.select(|book, _, _| book >= books.len() / 2)),
            terms: Vec::new(),
            payload: reader.setoff().bits().to_vec(),
        }
    }

    /// Takes the setoffs that were found from the open amounts. None goes below zero.
    pub fn subtract(
        &self,
        machine: &mut Machine,
        job: &Job,
        layout: &Layout,
        twins: &Twins,
        mut open: Int,
    ) -> Result<Int, Abort> {
        let (mut start, found) = (0, Int::unsigned(&twins.payload).when(&twins.found));
        for turn in 0..self.turns {
            let slots = layout.select(|firm, _, _| turn < job.firms[firm].missed().len());
            let setoff = Int::unsigned(&machine.regroup(found.bits(), start, slots.chosen())?);
            open = (open - setoff.expand(&slots)).positive_part();
            start += slots.chosen().len() as isize;
        }
        Ok(open)
    }
}
