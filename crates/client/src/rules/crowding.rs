//! Marks and stops take no room in a book's shape, so they have only what its backup leaves. When that is too
//! little they get coarser, step by step. No step for a mark raises an offer. The folder that saves the book keeps them
//! whole, so only the firm's other computers see that. `journal/offers/marks-outside-the-shape.md` has the argument.

use gridlock_book::Day;

use super::{Doubt, Key, Moment, Row, Sheet, Stop};

/// So many [barred](super::Barred) numbers take about the room of one mark.
const BARRED_A_MARK: usize = 5;

fn is_a_mark(key: &Key, row: &Row) -> bool {
    row.invoice.is_none() && !row.waits_for_a_slot() && *key != key.account()
}

impl Sheet {
    /// Takes the next step, and says whether there was one.
    pub(crate) fn make_room(&mut self, now: Moment) -> bool {
        !std::mem::take(&mut self.recurring).is_empty()
            || self.seen.forget_the_older_half()
            || self.give_up_the_older_quotes()
            || self.give_up_what_was_only_named(now)
            || !std::mem::take(&mut self.traces).is_empty()
            || self.bar_marks(now.day)
            || self.merge_stops()
            || self.forget_old_bars(now.day)
            || self.merge_taken_credits()
    }

    /// Their side is stopped instead.
    fn give_up_the_older_quotes(&mut self) -> bool {
        let Some((side, day)) = self.quoted.forget_the_older_half() else { return false };
        self.add_stop((side, None), Stop::for_those_to_come(day));
        true
    }

    /// Their accounts are stopped instead. So a supplier's documents cost only its own account.
    fn give_up_what_was_only_named(&mut self, now: Moment) -> bool {
        let was_only_named = |key: &Key, row: &mut Row| {
            let is_unknown = row.einvoice.is_none() && row.dated.is_none() && row.pay_day.is_none();
            is_a_mark(key, row)
                && is_unknown
                && row.closed.is_some()
                && !row.is_withdrawn
                && row.paid.is_none()
        };
        let mut accounts =
            Vec::from_iter(self.rows.extract_if(.., was_only_named).map(|(key, _)| key.scope()));
        accounts.dedup();
        for &account in &accounts {
            self.add_stop(account, Stop::new(Doubt::Note { day: now.day, cents: None }, now.day, now.ms));
        }
        !accounts.is_empty()
    }

    /// Their numbers then return as withdrawn.
    fn bar_marks(&mut self, today: Day) -> bool {
        let marks = Vec::from_iter(self.rows.extract_if(.., |key, row| is_a_mark(key, row)));
        for (key, row) in &marks {
            let is_a_persons =
                row.is_withdrawn || row.paid.is_some() || row.pay_day.is_some() || row.lacks_marks;
            if is_a_persons { self.bar(*key, row, today) } else { self.barred.add_as_the_oldest(*key) }
        }
        !marks.is_empty()
    }

    /// Those of accounts become their side's, unless the bars take more room.
    fn merge_stops(&mut self) -> bool {
        let has_most = 2 * BARRED_A_MARK * self.stops.len() > self.barred.len();
        let of_accounts =
            Vec::from_iter(self.stops.extract_if(.., |((_, partner), _), _| has_most && partner.is_some()));
        for &(((side, _), _), stop) in &of_accounts {
            self.add_stop((side, None), stop);
        }
        !of_accounts.is_empty()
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
