//! For a book that has been refused as too large. Whatever keeps an invoice out is saved all the same.

use super::{Change, Extent, Facts, Files, Outcome, Queued, Rejection, Sheet, apply::apply_each};

/// What a book has room for.
pub(crate) struct Room<'a> {
    pub fits: &'a (dyn Fn(Sheet, &Facts) -> bool + Sync),
    /// What is said of a change that does not fit.
    pub rejection: &'a Rejection,
}

impl Room<'_> {
    fn holds(&self, sheet: &Sheet, facts: &Facts) -> bool {
        let mut sheet = sheet.clone();
        sheet.note_peak(facts.now.day);
        (self.fits)(sheet, facts)
    }

    /// Like [`apply`](super::apply()), but it rejects the files and the padding that do not fit.
    pub fn apply(&self, sheet: Sheet, queue: Vec<Queued>, facts: &Facts) -> (Sheet, Vec<Outcome>) {
        apply_each(sheet, queue, facts, |sheet, queued| {
            let mut next = sheet.clone();
            let outcome = next.change(queued.clone(), facts);
            match queued.change {
                Change::Files(files) if !self.holds(&next, facts) => {
                    self.take_what_keeps_out(sheet, files, facts)
                }
                Change::Pad(_) | Change::Cash(_) if !self.holds(&next, facts) && self.holds(sheet, facts) => {
                }
                _ => {
                    *sheet = next;
                    return outcome;
                }
            }
            outcome.and(Err(self.rejection.clone()))
        })
    }

    fn take_what_keeps_out(&self, sheet: &mut Sheet, mut files: Files, facts: &Facts) {
        files.take_the_superseded();
        if files.extent != Extent::Addition {
            sheet.end_what_exceeds(files.invoices());
        }
        let before = sheet.clone();
        sheet.read_what_they_close(files, self.rejection, facts);
        if !self.holds(sheet, facts) {
            sheet.rows.retain(|key, _| before.rows.contains_key(key));
            for (own, _) in sheet.credits.extract_if(.., |own, _| !before.credits.contains_key(own)) {
                sheet.rows.range_mut(own.numbers()).for_each(|(_, row)| row.dated = None);
            }
        }
    }

    /// The largest count up to `most` with which the sheet fits, or else 0.
    fn most_that_fits(
        &self,
        sheet: &Sheet,
        most: usize,
        set: impl Fn(&mut Sheet, usize),
        facts: &Facts,
    ) -> usize {
        Vec::from_iter(1..=most).partition_point(|&count| {
            let mut sheet = sheet.clone();
            set(&mut sheet, count);
            self.holds(&sheet, facts)
        })
    }

    /// Padding that no longer fits is lowered until it just does. Servers know that bound, so they learn nothing by it.
    /// Says whether it was.
    pub fn lower_the_padding(&self, sheet: &mut Sheet, facts: &Facts) -> bool {
        let empty = Sheet { padding: sheet.padding, ..Sheet::default() };
        let pad = |sheet: &mut Sheet, slots: usize| sheet.padding.min_slots_a_side = slots as u32;
        pad(sheet, self.most_that_fits(&empty, empty.padding.min_slots_a_side as usize, pad, facts));
        sheet.padding != empty.padding
    }

    /// For a sheet that is too large by itself, as after a cut in the quota. Its newest invoices give up their slots,
    /// and then its marks all but their traces. Says whether anything did.
    pub fn shed(&self, sheet: &mut Sheet, facts: &Facts) -> bool {
        if self.holds(sheet, facts)
            || !self.holds(&Sheet { padding: sheet.padding, ..Sheet::default() }, facts)
        {
            return false;
        }
        let listed = Vec::from_iter(sheet.listed().into_iter().map(|(key, ..)| key));
        let keep = |sheet: &mut Sheet, count: usize| {
            listed[count..].iter().for_each(|&key| sheet.row(key).invoice = None)
        };
        let count = self.most_that_fits(sheet, listed.len(), keep, facts);
        keep(sheet, count);
        if !self.holds(sheet, facts) {
            let out = std::mem::take(&mut sheet.rows).into_iter().filter(|(_, row)| row.may_be_paid());
            out.for_each(|(key, row)| sheet.bar(key, &row, facts.now.day));
            sheet.credits.clear();
            sheet.awaits_files = true;
            sheet.marks_lost_on = sheet.marks_lost_on.max(Some(facts.now.day));
        }
        true
    }
}
