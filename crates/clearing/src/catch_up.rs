//! Bringing up to date the books that do not account for every published run.
//!
//! Each slot of such a book meets the same invoice in each statement that it missed. A firm needs
//! only its own records for that, so the firms go in batches, which bounds the memory.
//! The books of firms that are far behind have batches of their own, and such a firm may be in several.
//!
//! A batch's records are the new books of all its firms that missed a first run, then of all that
//! missed a second, and so on, and then the old books in the same order.

use gridlock_book::AMOUNT_BITS;
use gridlock_circuit::{Abort, Bits, Int, Machine, Rows, Span};

use crate::books::{NAME_BITS, Names};
use crate::layout::{Layout, slots_of};
use crate::sizes::Sizes;
use crate::sort_join::{Matches, Records};
use crate::{Job, Missed};

/// One batch.
pub struct CatchUp<'a> {
    job: &'a Job,
    /// For each new book of the records, and so for each old one.
    pairs: Vec<Missed>,
    layout: Layout,
}

impl<'a> CatchUp<'a> {
    pub fn new(job: &'a Job, pairs: Vec<Missed>, lanes: usize) -> Self {
        let new = pairs.iter().map(|run| job.firms[run.firm].shape);
        let old = pairs.iter().map(|&run| job.shape_in(run));
        let layout = Layout::new(new.chain(old).collect(), lanes);
        Self { job, pairs, layout }
    }

    pub fn span(&self) -> &Span {
        self.layout.slots.inner()
    }

    /// One side of a new book and the same side of an old one are a group. `present` has
    /// the name of each slot of every firm's present book, and `missed` the names and setoffs of this batch's old books.
    pub fn records(&self, present: &Rows, missed: &Rows) -> Records {
        let [new, old] =
            [false, true].map(|is_old| self.layout.select(|book, _, _| (book >= self.pairs.len()) == is_old));
        let shapes = self.job.firms.iter().map(|firm| firm.shape);
        let rows = slots_of(shapes, self.pairs.iter().map(|run| run.firm));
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
        for turn in self.pairs.chunk_by(|a, b| a.turn == b.turn) {
            let mut has_missed_it = vec![false; self.job.firms.len()];
            turn.iter().for_each(|run| has_missed_it[run.firm] = true);
            let slots = layout.select(|firm, _, _| has_missed_it[firm]);
            let found = machine.regroup(std::slice::from_ref(&matches.found), start, slots.chosen())?;
            let setoff = Int::unsigned(&machine.regroup(&matches.payload, start, slots.chosen())?);
            outstanding = outstanding
                .changed_at(&slots, |outstanding| (outstanding - setoff.when(&found[0])).positive_part());
            start += slots.chosen().len() as isize;
        }
        Ok(outstanding)
    }
}

/// The missed runs of each batch, in order.
pub struct Batches {
    pub all: Vec<Vec<Missed>>,
    /// So many of the first have their old books in the input.
    pub in_input: usize,
}

impl Batches {
    /// Firms of like size go together, since the largest sets the sort's depth.
    pub fn of(job: &Job, sizes: Sizes) -> Self {
        let runs_of =
            |firm: usize| (0..job.firms[firm].missed().len()).map(move |turn| Missed { turn, firm });
        let records = |run: Missed| job.shape_in(run).slots() + job.firms[run.firm].shape.slots();
        let mut firms = Vec::from_iter((0..job.firms.len()).filter(|&firm| runs_of(firm).len() > 0));
        firms.sort_by_cached_key(|&firm| runs_of(firm).map(records).sum::<usize>());
        let (far, near): (Vec<_>, Vec<_>) = firms.into_iter().partition(|&it| job.firms[it].is_far_behind());

        let size = sizes.batch_records.max((job.slots() / 2).min(2 * sizes.slice_slots));
        let mut all = fill(near.into_iter().map(runs_of), records, size);
        let in_input = all.len();
        all.extend(fill(far.into_iter().flat_map(runs_of).map(std::iter::once), records, size));
        Self { all, in_input }
    }
}

/// Puts whole groups into a batch until it has `size` records.
fn fill(
    groups: impl Iterator<Item = impl Iterator<Item = Missed> + Clone>,
    records: impl Fn(Missed) -> usize,
    size: usize,
) -> Vec<Vec<Missed>> {
    let (mut batches, mut room) = (Vec::<Vec<Missed>>::new(), 0);
    for group in groups {
        match batches.last_mut() {
            Some(batch) if room > 0 => batch.extend(group.clone()),
            _ => {
                batches.push(group.clone().collect());
                room = size;
            }
        }
        room = room.saturating_sub(group.map(&records).sum());
    }
    batches.iter_mut().for_each(|batch| batch.sort_unstable());
    batches
}
