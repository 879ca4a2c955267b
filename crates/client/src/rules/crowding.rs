//! Marks and credit notes take no room in a book's shape, so they have only what its backup leaves. When that is too
//! little they get coarser, step by step. No step for a mark raises an offer. `journal/marks-outside-the-shape.md` has the argument.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use gridlock_book::Day;

use super::{CreditSource, Key, Row, Sheet};

/// So many [barred](super::Barred) numbers take about the room of one mark or credit note.
const BARRED_A_MARK: usize = 5;

fn is_a_mark(key: &Key, row: &Row) -> bool {
    row.invoice.is_none() && !row.waits_for_a_slot() && *key != key.account()
}

impl Sheet {
    /// Takes the next step, and says whether there was one.
    pub(crate) fn make_room(&mut self, today: Day) -> bool {
        !std::mem::take(&mut self.recurring).is_empty()
            || self.forget_early_payments()
            || self.give_up_what_lingers()
            || !std::mem::take(&mut self.traces).is_empty()
            || self.bar_plain_marks()
            || self.give_up_crowded_accounts(today)
            || self.forget_old_bars(today)
    }

    /// Those that only keep their own number out. It then returns as withdrawn.
    fn bar_plain_marks(&mut self) -> bool {
        let credited =
            BTreeSet::from_iter(self.credits.iter().map(|(own, it)| Key { number: it.number, ..*own }));
        let is_plain = |key: &Key, row: &mut Row| {
            is_a_mark(key, row)
                && !credited.contains(key)
                && row.counted_einvoice().is_none_or(|it| it.cents >= it.set_off_cents)
        };
        let before = self.rows.len();
        for (key, row) in self.rows.extract_if(.., is_plain) {
            if row.may_be_paid() { self.barred.add(key) } else { self.barred.add_as_the_oldest(key) }
        }
        self.rows.len() < before
    }

    /// Half of the other marks and credit notes go, of the accounts with most, unless the bars take more room. All
    /// invoices of those accounts then wait for a person. So a supplier's documents cost only its own account.
    fn give_up_crowded_accounts(&mut self, today: Day) -> bool {
        let is_a_note = |source| matches!(source, CreditSource::Note { .. });
        let marks = self.rows.iter().filter(|(key, row)| is_a_mark(key, row)).map(|it| it.0);
        let notes = self.credits.iter().filter(|it| is_a_note(it.1.source)).map(|it| it.0);
        let mut counts = BTreeMap::<Key, usize>::new();
        marks.chain(notes).for_each(|key| *counts.entry(key.account()).or_default() += 1);
        let total: usize = counts.values().sum();
        if BARRED_A_MARK * total <= self.barred.len() {
            return false;
        }
        let mut counts = Vec::from_iter(counts);
        counts.sort_by_key(|&(_, count)| Reverse(count));
        let mut left = total;
        for (account, count) in counts {
            if 2 * left <= total {
                break;
            }
            left -= count;
            self.credits.extract_if(account.numbers(), |_, it| is_a_note(it.source)).for_each(drop);
            for (key, row) in self.rows.extract_if(account.numbers(), |key, row| is_a_mark(key, row)) {
                if row.may_be_paid() {
                    self.barred.add(key);
                }
            }
            self.rows.range_mut(account.numbers()).for_each(|(_, row)| row.lacks_marks = true);
            self.rows.insert(account, Row { is_withdrawn: true, seen: today, ..Row::default() });
        }
        self.einvoices_forgotten_through = self.einvoices_forgotten_through.max(Some(today));
        true
    }

    /// Any invoice that is not dated later may have been among them.
    fn forget_old_bars(&mut self, today: Day) -> bool {
        let accounts = self.rows.keys().filter(|key| **key == key.account()).count();
        if BARRED_A_MARK * accounts > self.barred.len() {
            self.rows.retain(|key, _| *key != key.account());
        } else if self.barred.len() > 0 {
            self.barred.forget_the_older_half();
        } else {
            return false;
        }
        self.marks_lost_on = self.marks_lost_on.max(Some(today));
        true
    }
}
