//! For how long a firm's invoices take part, and what their other firms are told. It does no I/O.
//!
//! An invoice is settled twice if it is set off after its payment, or so shortly before it that the debtor has not
//! read the statement. So each slot has a secret last day, after which it matches nothing.

use gridlock_book::{Day, Invoice, Options, Side, normalise_number};
use gridlock_protocol::day_of;
use serde::{Deserialize, Serialize};

use crate::Listed;

/// What a firm chooses once. By default its invoices take part for as long as the charter lets a book stand, and
/// nobody is told anything.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Choices {
    // Off by default, since the invoices of a firm that sends seldom would drop out. It ends what a forgotten book
    // can do. In a model of firms that look weekly, seven days gained nothing: 8.22% of setoffs were paid as well,
    // with or without. Turn it on if the firm may stop sending without notice. See `journal/paying-twice.md`.
    /// An invoice takes part for so many days after it was last listed.
    pub stands_days: Option<u16>,
    // Off by default, since only the firm knows how often it looks, and it cost 2% of the setoff in a model. There,
    // with weekly looks, seven days took the share of setoffs that were also paid from 8.22% to none. It was not
    // measured on real firms. Turn it on, with the days between two looks, if the firm pays by bank. See
    // `journal/paying-twice.md`.
    /// An invoice takes part only in runs that are at least so many days before its pay day. With this set, a
    /// payable's due date is its pay day unless it has [one of its own](Listed::pay_day).
    pub days_before_paying: Option<u16>,
    // Off by default, since it tells a partner something of this firm's book. The partner gains the reason why an
    // invoice did not match. How much more is cleared for it was not measured. Turn it on if the charter gives
    // reasons and the firm wants mistakes found. See `journal/reasons.md`.
    /// See [`Options::consents`].
    pub tells_partners: bool,
}

impl Default for Choices {
    fn default() -> Self {
        Self { stands_days: None, days_before_paying: Some(7), tells_partners: false }
    }
}

impl Choices {
    /// The last date of a run in which a row can be set off, unless it waits for newer files.
    pub fn last_day(&self, row: &crate::rules::Row) -> Option<Day> {
        let (invoice, Day(dated)) = (row.invoice.as_ref()?, row.dated?);
        let is_paid_when_due = invoice.side == Side::Payable && self.days_before_paying.is_some();
        let due = crate::rules::parse_day(&invoice.due).filter(|_| is_paid_when_due);
        let margin = self.days_before_paying.unwrap_or(0).max(1);
        // An invoice that is still listed well after its pay day was not paid then.
        let paid = row.pay_day.into_iter().chain(due).find(|paid| dated <= paid.0.saturating_add(margin));
        let stands = dated.saturating_add(self.stands_days.unwrap_or(u16::MAX).min(crate::rules::OFFER_DAYS));
        Some(Day(paid.map_or(stands, |paid| stands.min(paid.0.saturating_sub(margin)))))
    }

    /// The last date of a run in which an invoice can be set off.
    pub fn last_day_of_listed(&self, listed: &Listed) -> Day {
        let Listed { invoice, listed_on: Day(listed_on), pay_day, .. } = listed;
        let due =
            day(&invoice.due).filter(|_| invoice.side == Side::Payable && self.days_before_paying.is_some());
        let margin = self.days_before_paying.unwrap_or(0).max(1);
        // An invoice that is still listed well after its pay day was not paid then.
        let paid =
            pay_day.iter().copied().chain(due).find(|paid| *listed_on <= paid.0.saturating_add(margin));
        let limits = [
            paid.map(|paid| paid.0.saturating_sub(margin)),
            self.stands_days.map(|days| listed_on.saturating_add(days)),
        ];
        limits.into_iter().flatten().map(Day).fold(Day::LAST, Day::min)
    }

    /// With what `theirs` has in place of each choice that is still as in `before`.
    pub(crate) fn merged_with(self, theirs: Self, before: Self) -> Self {
        fn changed<T: PartialEq>(ours: T, theirs: T, before: T) -> T {
            if ours == before { theirs } else { ours }
        }
        Self {
            stands_days: changed(self.stands_days, theirs.stands_days, before.stands_days),
            days_before_paying: changed(
                self.days_before_paying,
                theirs.days_before_paying,
                before.days_before_paying,
            ),
            tells_partners: changed(self.tells_partners, theirs.tells_partners, before.tells_partners),
        }
    }

    /// With the limits of `other` where those end an invoice's part sooner.
    pub(crate) fn with_limits_of(self, other: Self) -> Self {
        Self {
            stands_days: self.stands_days.into_iter().chain(other.stands_days).min(),
            days_before_paying: self.days_before_paying.max(other.days_before_paying),
            ..self
        }
    }

    /// The other firm is not told of an invoice that is held back, or it would learn that its amount is in doubt.
    pub(crate) fn options(&self, listed: &Listed, is_held_back: bool) -> Options {
        let Listed { invoice, .. } = listed;
        let due = day(&invoice.due).or(day(&invoice.issued)).filter(|_| invoice.side == Side::Receivable);
        Options {
            due: due.unwrap_or(Day::LAST),
            last_day: self.last_day_of_listed(listed),
            consents: self.tells_partners && !is_held_back,
            ..Options::for_number(&normalise_number(&invoice.number))
        }
    }
}

/// Whether the pay day that was given for `old` holds for `new`, which has its side, firm and number. The date of issue
/// may have been added, left out or corrected, so only one after the pay day makes another invoice.
pub fn keeps_pay_day(old: &Invoice, pay_day: Day, new: &Invoice) -> bool {
    keeps_pay_day_of(&old.issued, pay_day, new)
}

pub(crate) fn keeps_pay_day_of(issued: &str, pay_day: Day, new: &Invoice) -> bool {
    issued == new.issued || issued.is_empty() || day(&new.issued).is_none_or(|issued| issued <= pay_day)
}

fn day(date: &str) -> Option<Day> {
    date.parse().ok().map(day_of)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Basis;

    #[test]
    fn an_invoice_drops_out_before_its_pay_day_and_comes_back_if_it_was_not_paid() {
        let last_day = |stands_days, days_before_paying, side, listed_on, pay_day: Option<u16>| {
            let [counterparty, number, name, issued] = Default::default();
            // Day 30.
            let invoice = Invoice {
                side,
                counterparty,
                number,
                amount_cents: 1,
                name,
                issued,
                due: "1970-01-31".into(),
            };
            let listed = Listed {
                listed_on: Day(listed_on),
                pay_day: pay_day.map(Day),
                ..Listed::new(invoice, Basis::AsIssued)
            };
            Choices { stands_days, days_before_paying, tells_partners: false }.last_day_of_listed(&listed).0
        };
        assert_eq!(last_day(None, None, Side::Payable, 10, None), Day::LAST.0);
        assert_eq!(last_day(None, None, Side::Receivable, 10, Some(20)), 19);
        assert_eq!(last_day(Some(9), Some(7), Side::Payable, 10, None), 19);
        assert_eq!(last_day(Some(9), Some(7), Side::Payable, 20, None), 23);
        assert_eq!(last_day(Some(9), Some(7), Side::Payable, 20, Some(33)), 26);
        assert_eq!(last_day(Some(9), Some(7), Side::Receivable, 20, None), 29);
        assert_eq!(last_day(Some(9), Some(7), Side::Payable, 37, None), 23);
        assert_eq!(last_day(Some(9), Some(7), Side::Payable, 38, None), 47);
        // A pay day that was missed leaves the due date in force.
        assert_eq!(last_day(None, Some(7), Side::Payable, 28, Some(19)), 23);
    }
}
