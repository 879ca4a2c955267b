//! The auditor's [`Turnout`](crate::Turnout), which is added up slice by slice.

use gridlock_book::AMOUNT_BITS;
use gridlock_book::Side::Payable;
use gridlock_circuit::{Abort, Bits, Int, Key, Scalar};

use super::StepContext;
use super::joining::HAS_DROPPED_OUT;
use crate::slices::Slice;

/// Numbered: the rows and the cents that were sent, and those that matched.
const TURNOUT: Key<Scalar> = Key::new("turnout");

impl StepContext<'_, '_> {
    /// Adds one slice, if the run is audited.
    pub(super) fn count(&mut self, slice: &Slice) -> Result<(), Abort> {
        if !self.job.audited || self.job.matching.withholds_turnout {
            return Ok(());
        }
        let layout = &slice.layout;
        let has_dropped_out =
            self.state.get(HAS_DROPPED_OUT, slice.slots.whole()).bit(0).compress(&slice.slots);
        let takes_part = layout.select(|book, _, _| !self.job.firms[slice.books[book]].is_suspended);
        let is_offered = (!has_dropped_out).compress(&takes_part).expand(&takes_part);
        let sent = self.outstanding_amounts().compress(&slice.slots).when(&is_offered);
        // The creditor's copy of a match has the same amount.
        let matched = self.confirmed(slice, Payable);
        let volumes = [(&*layout.slots, sent), (&layout.slots_on(Payable), matched)]
            .map(|(books, cents)| [books.sum(&Int::from(&cents.is_nonzero())), books.sum(&cents)]);
        let all: Vec<Bits> = volumes.iter().flatten().flat_map(Int::bits).cloned().collect();
        self.machine.schedule_early(&all);

        let mut totals = self.machine.totals(&volumes[0])?;
        totals.extend(self.machine.totals(&volumes[1])?.iter().map(|total| total << 1));
        if let Some(earlier) = self.turnout() {
            totals = totals.iter().zip(&earlier).map(|(own, earlier)| own.shallow_add(earlier)).collect();
        }
        let most = (slice.slots.whole().len() as i128) << AMOUNT_BITS;
        totals.iter_mut().for_each(|total| *total = total.assume_range(0..=most));
        let entries = totals.iter().enumerate().map(|(i, total)| TURNOUT.numbered(i).with(total));
        self.state.put(self.machine, &Vec::from_iter(entries))
    }

    /// What has been counted, if anything.
    pub(super) fn turnout(&mut self) -> Option<[Int; 4]> {
        self.state.has(TURNOUT.numbered(0)).then(|| std::array::from_fn(|i| self.scalar(TURNOUT.numbered(i))))
    }
}
