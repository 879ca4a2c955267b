//! Finds the invoices that may have a pay day or a credit note of which this directory knows nothing.
//!
//! That is so once it has taken over a book that [may lack some](crate::Remembered::incomplete_on). An invoice that is
//! dated later is not concerned. Any other is asked about when it comes on the list, and then not while it stays.

use std::collections::HashSet;

use gridlock_book::Day;
use gridlock_protocol::{RunId, day_of};

use super::{History, Key, Listed, Reason, key};
use crate::backup::OpenBook;

/// For so long an invoice without a date may be an old one. Without a limit, every new one would wait for ever.
const UNDATED_DAYS: u16 = 31;

#[derive(Default)]
pub(super) struct Forgotten {
    incomplete_on: Option<Day>,
    /// Those of the last book that have gone ahead in one under the present key.
    vouched_for: HashSet<Key>,
    has_vouched_for_any: bool,
    /// Those of the last book that it held back, and that were in question.
    asked: HashSet<Key>,
}

impl Forgotten {
    pub(super) fn add_book(&mut self, book: &OpenBook) {
        let mut next = Self { incomplete_on: self.incomplete_on, ..Self::default() };
        if self.incomplete_on.is_some() && !book.is_under_an_earlier_key {
            for row in &book.rows {
                let key = key(&book.slots[row.slot as usize]);
                if !row.is_held_back || (self.vouched_for.contains(&key) && row.listed.may_replace.is_none())
                {
                    next.vouched_for.insert(key);
                } else if self.asked.contains(&key) || self.may_be_old(&row.listed) {
                    next.asked.insert(key);
                }
            }
            next.has_vouched_for_any = self.has_vouched_for_any || !next.vouched_for.is_empty();
        }
        *self = next;
    }

    fn may_be_old(&self, listed: &Listed) -> bool {
        self.incomplete_on.is_some_and(|day| match listed.invoice.issued.parse() {
            Ok(issued) => day_of(issued) <= day,
            Err(_) => !self.has_vouched_for_any || listed.listed_on.0 <= day.0.saturating_add(UNDATED_DAYS),
        })
    }
}

impl History {
    /// Sets [`Remembered::incomplete_on`](crate::Remembered::incomplete_on). Do so before any book is added.
    pub fn set_incomplete_on(&mut self, day: Option<Day>) {
        self.forgotten.incomplete_on = day;
    }

    /// The next run, if the firm has yet to answer for this invoice. It can only once a book has held it back.
    pub(super) fn may_be_forgotten(&self, key: &Key, listed: &Listed) -> Option<RunId> {
        let Forgotten { vouched_for, asked, .. } = &self.forgotten;
        let is_open = if asked.contains(key) {
            listed.answers.run(Reason::EarlierKey).is_none()
        } else {
            !vouched_for.contains(key) && self.forgotten.may_be_old(listed)
        };
        is_open.then(|| RunId::after(self.runs.last().copied()))
    }
}
