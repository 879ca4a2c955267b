//! Finds the invoices that may have a pay day or a credit note of which this directory knows nothing.
//!
//! That is so once it has taken over a book that [may lack some](crate::Remembered::incomplete_on). An invoice that is
//! dated later is not concerned, unless something else shows that it may be old. Any other is asked about when it comes on the list, and then not while it stays.

use std::collections::{HashMap, HashSet};

use gridlock_book::Day;
use gridlock_protocol::{RunId, day_of};

use super::{History, Key, Listed, Reason, key};
use crate::{
    PartnerDays,
    backup::{OpenBook, Row},
};

/// For so long an invoice without a date, or dated ahead, may be an old one. Without a limit, every new one would wait for ever.
const UNDATED_DAYS: u16 = 31;

#[derive(Default)]
pub(super) struct Forgotten {
    incomplete_on: Option<Day>,
    incomplete_with: PartnerDays,
    /// The sequence number of a book that was gone when it was taken over. It may have changed what any earlier one says.
    gone: u64,
    /// Those of the last book that have gone ahead in one under the present key.
    vouched_for: HashSet<Key>,
    has_vouched_for_any: bool,
    /// The last book's [`Remembered::incomplete_on`](crate::Remembered::incomplete_on).
    last_said: Option<Day>,
    /// The sequence number of the last book that is known to be admitted.
    last_admitted: u64,
    /// Those of the last book that it held back, and that were in question.
    asked: HashSet<Key>,
    /// Those of all books that were or may have been listed by that day, each with its latest date of issue.
    old: HashMap<Key, Day>,
}

fn issued(listed: &Listed) -> Option<Day> {
    listed.invoice.issued.parse().ok().map(day_of)
}

impl Forgotten {
    /// When a book was last taken over that may lack something of this invoice.
    fn day(&self, &(side, firm, _): &Key) -> Option<Day> {
        self.incomplete_on.max(self.incomplete_with.of(side, firm))
    }

    pub(super) fn add_book(&mut self, book: &OpenBook, is_admitted: bool) {
        if self.incomplete_on.is_none() && self.incomplete_with.is_empty() {
            return;
        }
        let can_vouch = !book.is_under_an_earlier_key && book.sequence > self.gone;
        // Its folder has come to doubt earlier books, so those do not answer for what it holds back. Nor do they
        // across a book that was never here, which may have lacked the invoice and had no room to say why.
        if book.remembered.incomplete_on > self.last_said
            || book.sequence > self.last_admitted.saturating_add(1)
        {
            self.vouched_for.clear();
        }
        if is_admitted {
            self.last_admitted = book.sequence;
        }
        self.last_said = book.remembered.incomplete_on;
        let (mut vouched_for, mut asked) = (HashSet::new(), HashSet::new());
        for Row { listed, is_held_back, slot, .. } in &book.rows {
            let key = key(&book.slots[*slot as usize]);
            if can_vouch {
                if !is_held_back || (self.vouched_for.contains(&key) && listed.may_replace.is_none()) {
                    vouched_for.insert(key);
                } else if self.asked.contains(&key) || self.may_be_old(&key, listed) {
                    asked.insert(key);
                }
            }
            if book.may_be_a_thiefs || Some(listed.listed_on) <= self.day(&key) || asked.contains(&key) {
                let latest = self.old.entry(key).or_default();
                *latest = issued(listed).unwrap_or(Day::LAST).max(*latest);
            }
        }
        self.has_vouched_for_any &= can_vouch;
        self.has_vouched_for_any |= !vouched_for.is_empty();
        (self.vouched_for, self.asked) = (vouched_for, asked);
    }

    fn may_be_old(&self, key: &Key, listed: &Listed) -> bool {
        let Some(day) = self.day(key) else { return false };
        let issued = issued(listed);
        // What is not on the firm's list yet has no day of listing.
        let is_ahead = listed.listed_on > Day::default() && issued > Some(listed.listed_on);
        let was_listed = self.old.get(key).is_some_and(|&latest| issued <= Some(latest) || is_ahead);
        // A new invoice comes without a pay day.
        let is_known = was_listed || listed.pay_day.is_some();
        let is_soon = !self.has_vouched_for_any || listed.listed_on.0 <= day.0.saturating_add(UNDATED_DAYS);
        is_known || issued.map_or(is_soon, |issued| issued <= day || (is_soon && is_ahead))
    }
}

impl History {
    /// Sets [`Remembered::incomplete_on`](crate::Remembered::incomplete_on) and the same for single firms, and the
    /// last book that was gone when it was taken over. Do so before any book is added.
    pub fn set_incomplete(&mut self, days: (Option<Day>, PartnerDays), gone: u64) {
        self.forgotten.gone = gone;
        (self.forgotten.incomplete_on, self.forgotten.incomplete_with) = days;
    }

    /// The next run, if the firm has yet to answer for this invoice. It can only once a book has held it back.
    pub(super) fn may_be_forgotten(&self, key: &Key, listed: &Listed) -> Option<RunId> {
        let Forgotten { vouched_for, asked, .. } = &self.forgotten;
        let is_open = if asked.contains(key) {
            listed.answers.run(Reason::EarlierKey).is_none()
        } else {
            !vouched_for.contains(key) && self.forgotten.may_be_old(key, listed)
        };
        is_open.then(|| RunId::after(self.runs.last().copied()))
    }
}
