//! Bringing up to date the books that do not account for every published run.
//!
//! Each slot of such a book meets the same invoice in each statement that it missed. A firm needs
//! only its own records for that, so the firms go in batches, which bounds the memory.
//!
//! A batch's records are the new books of all its firms that missed a first run, then of all that
//! missed a second, and so on, and then the old books in the same order.

use gridlock_circuit::{Abort, Bits, Int, Machine, Rows, Span};

use crate::books::{Place, Reader, places};
use crate::layout::Layout;
use crate::meeting::{Records, Twins};
use crate::sizes::Sizes;
use crate::{Job, Participant};

/// One batch.
pub struct CatchUp {
    /// For each firm of the job, the runs that it catches up on in this batch.
    turns: Vec<usize>,
    /// Each book of the records.
    books: Vec<Place>,
    layout: Layout,
}

impl CatchUp {
    pub fn new(job: &Job, sizes: Sizes, batch: usize, lanes: usize) -> Self {
        let mut turns = vec![0; job.firms.len()];
        batches(job, sizes)[batch].iter().for_each(|&firm| turns[firm] = job.firms[firm].missed().len());
        let behind: Vec<Vec<Place>> =
            places(job).zip(&turns).filter(|(_, turns)| **turns > 0).map(|(places, _)| places).collect();
        let mut books = Vec::new();
        for is_old in [false, true] {
            for turn in 1..=turns.iter().copied().max().unwrap_or(0) {
                let firms = behind.iter().filter(|places| turn < places.len());
                books.extend(firms.map(|places| places[if is_old { turn } else { 0 }]));
            }
        }
        let layout = Layout::new(books.iter().map(|place| place.shape).collect(), lanes);
        Self { turns, books, layout }
    }

    pub fn span(&self) -> &Span {
        self.layout.slots.inner()
    }

    /// One side of a new book and the same side of an old one are a group.
    pub fn records(&self, input: &Rows) -> Records {
        let (reader, sides) = (Reader::new(input, &self.layout, self.books.clone()), &self.layout.slots);
        let (names, groups) = (reader.names(), sides.outer().len() / 2);
        let group =
            sides.spread(&Int::public(sides.outer(), 0..=groups as i128 - 1, |side| (side % groups) as i64));
        Records {
            group: group.bits().to_vec(),
            key: [&names.reference[..], &names.counterparty, &names.spoiler, group.bits()].concat(),
            party: Bits::marking(&self.layout.select(|book, _, _| book >= self.books.len() / 2)),
            terms: Vec::new(),
            payload: reader.setoff().bits().to_vec(),
        }
    }

    /// Takes the setoffs that were found from the open amounts. None goes below zero.
    pub fn subtract(
        &self,
        machine: &mut Machine,
        layout: &Layout,
        twins: &Twins,
        mut open: Int,
    ) -> Result<Int, Abort> {
        let mut start = 0;
        for turn in 0..self.turns.iter().copied().max().unwrap_or(0) {
            let slots = layout.select(|firm, _, _| turn < self.turns[firm]);
            let found = machine.regroup(std::slice::from_ref(&twins.found), start, slots.chosen())?;
            let setoff = Int::unsigned(&machine.regroup(&twins.payload, start, slots.chosen())?);
            open = open.changed_at(&slots, |open| (open - setoff.when(&found[0])).positive_part());
            start += slots.chosen().len() as isize;
        }
        Ok(open)
    }
}

/// The firms of each batch. Those of like size go together, since the largest sets the sort's depth.
pub fn batches(job: &Job, sizes: Sizes) -> Vec<Vec<usize>> {
    let records =
        |firm: &Participant| firm.missed().iter().map(|old| old.slots() + firm.shape.slots()).sum::<usize>();
    let mut behind: Vec<(usize, usize)> = job.firms.iter().map(records).zip(0..).collect();
    behind.retain(|&(records, _)| records > 0);
    behind.sort_unstable();

    let (mut batches, mut room, size) =
        (Vec::<Vec<usize>>::new(), 0, sizes.batch_records.max(job.slots() / 2));
    for (records, firm) in behind {
        match batches.last_mut() {
            Some(batch) if room > 0 => batch.push(firm),
            _ => {
                batches.push(vec![firm]);
                room = size;
            }
        }
        room = room.saturating_sub(records);
    }
    batches
}
