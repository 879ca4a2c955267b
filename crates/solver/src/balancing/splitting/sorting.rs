//! The start of a round: brings each owner's arcs together, and cuts the table to its new length.

use gridlock_circuit::{Abort, Int, Key, Span, Vector};
use gridlock_graph::Order;

use super::arcs::Arcs;
use super::{DROPPED, Splitting};

/// Numbered by round, for the way back: how the arcs were sorted.
const SORTING: Key<Vector> = Key::new("splitting: sorting");
/// Likewise the sizes of those that were cut off.
const CUT_OFF: Key<Vector> = Key::new("splitting: cut off");

impl Splitting<'_, '_, '_> {
    pub(super) fn sort(&mut self, round: usize) -> Result<(), Abort> {
        let span = self.unsorted_span(round);
        let arcs = Arcs::take(self.state, &span);
        let in_use = self.sorted_span(round);
        let [ends, size] =
            [arcs.ends, arcs.size].map(|column| self.machine.regroup(column.bits(), 0, &in_use));
        let (sorting, ends, size) = Order::by_key(self.machine, &ends?, &size?)?;
        sorting.store(self.machine, self.state, SORTING.numbered(round))?;
        let kept = self.span(round);
        if let Some(rest) = self.cut_off(round) {
            let cut_off = Int::unsigned(&self.machine.regroup(&size, kept.len() as isize, &rest)?);
            self.state.put(self.machine, &[CUT_OFF.numbered(round).with(&cut_off)])?;
        }
        let [ends, size] = [ends, size].map(|column| self.machine.regroup(&column, 0, &kept));
        Arcs { ends: Int::unsigned(&ends?), size: Int::unsigned(&size?) }.store(
            self.machine,
            self.state,
            vec![],
        )
    }

    /// Takes what is dropped of the sorted arcs back to their rows. One that was cut off is dropped whole.
    pub(super) fn undo_sorting(&mut self, round: usize) -> Result<(), Abort> {
        let [kept, unsorted] = [self.span(round), self.unsorted_span(round)];
        let sorted = self.sorted_span(round);
        let dropped = self.state.take(DROPPED, &kept);
        let mut dropped = dropped.with_bits(&self.machine.regroup(dropped.bits(), 0, &sorted)?);
        if let Some(rest) = self.cut_off(round) {
            let cut_off = self.state.take(CUT_OFF.numbered(round), &rest);
            let cut_off = self.machine.regroup(cut_off.bits(), -(kept.len() as isize), &sorted)?;
            dropped = dropped.xor(&Int::unsigned(&cut_off));
        }
        let sorting = Order::take(self.machine, self.state, SORTING.numbered(round), &sorted)?;
        let dropped = sorting.undo(self.machine, &dropped, &sorted)?;
        let dropped = dropped.with_bits(&self.machine.regroup(dropped.bits(), 0, &unsorted)?);
        self.state.put(self.machine, &[DROPPED.with(&dropped)])
    }

    /// There are never more arcs than payables. So the rest of a last block stays empty, and need not be sorted.
    fn sorted_span(&self, round: usize) -> Span {
        Span::even(self.machine.lanes(), self.unsorted_span(round).len().min(self.unsorted_span(0).len()))
    }

    /// The rows by which the table shrinks in this round, if any.
    fn cut_off(&self, round: usize) -> Option<Span> {
        let rows = self.sorted_span(round).len().saturating_sub(self.span(round).len());
        (rows > 0).then(|| Span::even(self.machine.lanes(), rows))
    }
}
