//! For a book that has been refused as too large. Whatever keeps an invoice out is saved all the same.

use gridlock_book::Day;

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
                Change::Pad(_) if !self.holds(&next, facts) && self.holds(sheet, facts) => {}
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
        sheet.read_what_they_close(files, facts);
        if !self.holds(sheet, facts) {
            sheet.rows.retain(|key, _| before.rows.contains_key(key));
            for (own, _) in sheet.credits.extract_if(.., |own, _| !before.credits.contains_key(own)) {
                sheet.rows.range_mut(own.numbers()).for_each(|(_, row)| row.dated = None);
            }
        }
    }

    /// For a sheet that is too large by itself, as after a cut in the quota. Its newest invoices give up their slots,
    /// and at last all marks go as at a fresh start. Gives the number of those invoices.
    pub fn shed(&self, sheet: &mut Sheet, facts: &Facts) -> usize {
        let emptied = sheet.emptied(facts.now.day);
        if !self.holds(&emptied, facts) {
            return 0;
        }
        let listed = sheet.listed().into_iter().filter(|(.., row)| !row.is_withdrawn);
        let mut kept = Vec::from_iter(listed.map(|(key, ..)| key));
        let count = kept.len();
        while !self.holds(sheet, facts) {
            if kept.is_empty() {
                *sheet = emptied;
                break;
            }
            kept.drain(kept.len() / 2..).for_each(|key| sheet.row(key).invoice = None);
        }
        count - kept.len()
    }
}

impl Sheet {
    fn emptied(&self, today: Day) -> Self {
        let mut sheet = Self { awaits_files: true, marks_lost_on: Some(today), ..self.clone() };
        sheet.credits.clear();
        for (key, _) in std::mem::take(&mut sheet.rows).into_iter().filter(|(_, row)| !row.is_open()) {
            sheet.barred.add(key);
        }
        sheet
    }
}
