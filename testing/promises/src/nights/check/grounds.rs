//! When a firm's program may offer less than is outstanding, by `docs/held-back.md`.

use std::ops::RangeInclusive;

use super::{Book, Checker};
use crate::check::Promise;
use crate::nights::history::{Change, FirmIndex, Invoice};

impl Checker {
    /// Each invoice that a sending names as held back must have a ground.
    pub(super) fn check_grounds(&mut self, firm: FirmIndex, book: &Book) {
        // One such invoice makes its whole run look unbooked.
        let own = || self.traded.keys().filter(|invoice| invoice.firms().contains(&firm));
        let looks_unbooked = own().any(|&it| {
            self.raises(it).any(|(change, cents)| change == Change::Reused || self.is_a_setoff(it, cents))
        });
        let trusted = if looks_unbooked { 0 } else { book.booked_through.min(book.said_booked_through) };
        let is_in_a_run = self.published + 1 < book.first_run;
        let is_unbooked = |it: &Invoice| self.setoffs_in(*it, trusted + 1..=u32::MAX) > 0;
        let may_lack_a_statement = trusted + self.retention_runs < self.published;
        let has_a_ground = |invoice: &Invoice| {
            let mut account = own().filter(|it| it.firms() == invoice.firms());
            is_in_a_run
                || may_lack_a_statement
                || account.any(is_unbooked)
                || self.raises(*invoice).next().is_some()
        };
        let groundless = Vec::from_iter(book.held_back.iter().copied().filter(|it| !has_a_ground(it)));
        for invoice in groundless {
            self.require(false, Promise::NeverBlocked, (firm, invoice), || {
                format!("it is held back for run {}, and all is booked", book.first_run)
            });
        }
    }

    /// What a statement may show as open. A firm that names the wrong run may be off by the setoffs of the runs between.
    pub(super) fn allowed(&self, book: &Book, invoice: Invoice, outstanding: i64) -> RangeInclusive<i64> {
        let too_much = self.setoffs_in(invoice, book.booked_through + 1..=book.said_booked_through);
        // An invoice that is raised by just its setoff looks as if that were not booked.
        let hidden = self
            .raises(invoice)
            .filter(|&(change, cents)| change == Change::Reused || self.is_a_setoff(invoice, cents));
        let least = if book.held_back.contains(&invoice) {
            0
        } else {
            outstanding - hidden.map(|(_, cents)| cents).sum::<i64>()
        };
        least..=outstanding + too_much
    }

    fn setoffs_in(&self, invoice: Invoice, runs: RangeInclusive<u32>) -> i64 {
        self.setoffs
            .get(&invoice)
            .into_iter()
            .flatten()
            .filter(|(run, _)| runs.contains(run))
            .map(|(_, cents)| cents)
            .sum()
    }

    fn is_a_setoff(&self, invoice: Invoice, cents: i64) -> bool {
        self.setoffs.get(&invoice).is_some_and(|setoffs| setoffs.values().any(|&it| it == cents))
    }

    /// Those of an invoice that has had a setoff.
    fn raises(&self, invoice: Invoice) -> impl Iterator<Item = (Change, i64)> {
        let changes =
            self.changes.get(&invoice).filter(|_| self.setoffs.contains_key(&invoice)).into_iter().flatten();
        changes
            .filter(|(_, change, _)| matches!(change, Change::Raised | Change::Reused))
            .map(|&(_, change, cents)| (change, cents))
    }
}
