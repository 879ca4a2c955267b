//! Bringing up to date the books that do not account for every published run.
//!
//! Each slot of such a book meets the same invoice in each statement that it missed. A firm needs
//! only its own records for that, so the firms go in batches, which bounds the memory.
//!
//! A batch's records are the new books of all its firms that missed a first run, then of all that
//! missed a second, and so on, and then the old books in the same order.

use gridlock_book::AMOUNT_BITS;
use gridlock_circuit::{Abort, Bits, Int, Machine, Rows, Span};

use crate::books::{NAME_BITS, Names, Place};
use crate::layout::{Layout, slots_of};
use crate::sizes::Sizes;
use crate::sort_join::{Matches, Records};
use crate::{Job, Participant};

/// One batch.
pub struct CatchUp<'a> {
    job: &'a Job,
    /// For each firm of the job, the runs that it catches up on in this batch.
    turns: Vec<usize>,
    /// The firm and the turn of each new book of the records, and so of each old one.
    pairs: Vec<(usize, usize)>,
    layout: Layout,
}

impl<'a> CatchUp<'a> {
    pub fn new(job: &'a Job, sizes: Sizes, batch: usize, lanes: usize) -> Self {
        let mut turns = vec![0; job.firms.len()];
        batches(job, sizes)[batch].iter().for_each(|&firm| turns[firm] = job.firms[firm].missed().len());
        let mut pairs = Vec::new();
        for turn in 0..turns.iter().copied().max().unwrap_or(0) {
            pairs.extend((0..turns.len()).filter(|&firm| turn < turns[firm]).map(|firm| (firm, turn)));
        }
        let new = pairs.iter().map(|&(firm, _)| job.firms[firm].shape);
        let old = pairs.iter().map(|&(firm, turn)| job.firms[firm].missed()[turn]);
        let layout = Layout::new(new.chain(old).collect(), lanes);
        Self { job, turns, pairs, layout }
    }

    pub fn span(&self) -> &Span {
        self.layout.slots.inner()
    }

    /// Its old books, among the places of each firm's books.
    pub fn old_books(&self, places: &[Vec<Place>]) -> Vec<Place> {
        self.pairs.iter().map(|&(firm, turn)| places[firm][1 + turn]).collect()
    }

    /// One side of a new book and the same side of an old one are a group. `present` has
    /// the name of each slot of every firm's present book, and `missed` the names and setoffs of this batch's old books.
    pub fn records(&self, present: &Rows, missed: &Rows) -> Records {
        let [new, old] =
            [false, true].map(|is_old| self.layout.select(|book, _, _| (book >= self.pairs.len()) == is_old));
        let shapes = self.job.firms.iter().map(|firm| firm.shape);
        let rows = slots_of(shapes, self.pairs.iter().map(|&(firm, _)| firm));
        let present = present.pick(new.chosen(), NAME_BITS, |slot| rows[slot] as usize);
        let missed = missed.pick(old.chosen(), NAME_BITS + AMOUNT_BITS, |slot| slot);
        let (missed, setoffs) = missed.split_at(NAME_BITS);
        let both =
            present.iter().zip(missed).map(|(present, missed)| present.expand(&new) ^ missed.expand(&old));
        let names = Names::new(&self.layout, both.collect(), &Int::positions(self.span()), |_| false);

        let (sides, groups) = (&self.layout.slots, 2 * self.pairs.len());
        let group =
            sides.spread(&Int::public(sides.outer(), 0..=groups as i128 - 1, |side| (side % groups) as i64));
        Records {
            group: group.bits().to_vec(),
            position: Int::positions(self.span()),
            key: [&names.reference[..], &names.counterparty, &names.spoiler, group.bits()].concat(),
            party: Bits::marking(&old),
            consent: None,
            terms: Vec::new(),
            payload: setoffs.iter().map(|setoff| setoff.expand(&old)).collect(),
        }
    }

    /// Takes the setoffs that were found from the outstanding amounts. None goes below zero.
    pub fn subtract(
        &self,
        machine: &mut Machine,
        layout: &Layout,
        matches: &Matches,
        mut outstanding: Int,
    ) -> Result<Int, Abort> {
        let mut start = 0;
        for turn in 0..self.turns.iter().copied().max().unwrap_or(0) {
            let slots = layout.select(|firm, _, _| turn < self.turns[firm]);
            let found = machine.regroup(std::slice::from_ref(&matches.found), start, slots.chosen())?;
            let setoff = Int::unsigned(&machine.regroup(&matches.payload, start, slots.chosen())?);
            outstanding = outstanding
                .changed_at(&slots, |outstanding| (outstanding - setoff.when(&found[0])).positive_part());
            start += slots.chosen().len() as isize;
        }
        Ok(outstanding)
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
        (Vec::<Vec<usize>>::new(), 0, sizes.batch_records.max((job.slots() / 2).min(2 * sizes.slice_slots)));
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
