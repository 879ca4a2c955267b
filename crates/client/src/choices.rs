//! For how long a firm's invoices take part, and what their other firms are told. It does no I/O.
//!
//! An invoice is settled twice if it is set off after its payment, or so shortly before it that the debtor has not
//! read the statement. So each slot has a secret last day, after which it matches nothing.

use gridlock_book::{Day, Side};
use serde::{Deserialize, Serialize};

use crate::rules::{OFFER_DAYS, Row, parse_day};

/// What a firm chooses once. The default is safe for a firm that looks at its statements every week.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Choices {
    // Off by default, since the invoices of a firm that sends seldom would drop out. It ends what a forgotten book
    // can do. In a model of firms that look weekly, seven days gained nothing: 8.22% of setoffs were paid as well,
    // with or without. Turn it on if the firm may stop sending without notice. See `journal/offers/paying-twice.md`.
    /// An invoice takes part for so many days from its file's date, and never for more than [`OFFER_DAYS`].
    pub stands_days: Option<u16>,
    // Seven by default. In a model of firms that look weekly, that took the share of setoffs that were also paid from
    // 8.22% to none, for 2% less setoff. See `journal/offers/paying-twice.md`.
    /// An invoice takes part only in runs that are at least so many days before its pay day. With this set, a
    /// payable's due date is its pay day unless it has [one of its own](Row::pay_day).
    pub days_before_paying: Option<u16>,
    // Off by default, since it tells a partner something of this firm's book. The partner gains the reason why an
    // invoice did not match. How much more is cleared for it was not measured. Turn it on if the charter gives
    // reasons and the firm wants mistakes found. See `journal/offers/reasons.md`.
    /// See [`gridlock_book::Options::consents`].
    pub tells_partners: bool,
}

impl Default for Choices {
    fn default() -> Self {
        Self { stands_days: None, days_before_paying: Some(7), tells_partners: false }
    }
}

impl Choices {
    /// An invoice is out for so many days before its pay day, and after it.
    pub(crate) fn margin(&self) -> u16 {
        self.days_before_paying.unwrap_or(0).max(1)
    }

    /// The last date of a run in which a row can be set off, unless it waits for newer files.
    pub fn last_day(&self, row: &Row) -> Option<Day> {
        self.last_day_from(row, row.dated?)
    }

    /// The same after a word on this day.
    pub(crate) fn last_day_from(&self, row: &Row, dated: Day) -> Option<Day> {
        row.invoice.as_ref()?;
        let stands = dated.0.saturating_add(self.stands_days.unwrap_or(OFFER_DAYS).min(OFFER_DAYS));
        let paid = self.next_pay_day(row, dated);
        Some(Day(paid.map_or(stands, |paid| stands.min(paid.0.saturating_sub(self.for_row(row).margin())))))
    }

    /// When a row is paid that was open on this day.
    pub(crate) fn next_pay_day(&self, row: &Row, Day(dated): Day) -> Option<Day> {
        let invoice = row.invoice.as_ref()?;
        let own = self.for_row(row);
        let is_paid_when_due = invoice.side == Side::Payable && own.days_before_paying.is_some();
        let due = parse_day(&invoice.due).filter(|_| is_paid_when_due);
        // An invoice that is still listed well after its pay day was not paid then.
        row.pay_day.into_iter().chain(due).find(|paid| dated < paid.0.saturating_add(own.margin()))
    }

    /// A direct debit goes through no `pay`, so it drops out even if other bills do not.
    fn for_row(&self, row: &Row) -> Self {
        let of_a_debit = Self::default().days_before_paying.filter(|_| row.is_collected());
        Self { days_before_paying: self.days_before_paying.or(of_a_debit), ..*self }
    }
}

#[cfg(test)]
mod tests {
    use gridlock_book::Invoice;

    use super::*;

    #[test]
    fn an_invoice_drops_out_before_its_pay_day_and_comes_back_if_it_was_not_paid() {
        let last_day = |stands_days, days_before_paying, side, dated, pay_day: Option<u16>| {
            let [counterparty, number, name, issued] = Default::default();
            // Day 30.
            let due = "1970-01-31".into();
            let invoice = Some(Invoice { side, counterparty, number, amount_cents: 1, name, issued, due });
            let row = Row { invoice, dated: Some(Day(dated)), pay_day: pay_day.map(Day), ..Row::default() };
            Choices { stands_days, days_before_paying, tells_partners: false }.last_day(&row).unwrap().0
        };
        assert_eq!(last_day(None, None, Side::Payable, 10, None), 40);
        assert_eq!(last_day(Some(90), None, Side::Payable, 10, None), 40);
        assert_eq!(last_day(None, None, Side::Receivable, 10, Some(20)), 19);
        assert_eq!(last_day(Some(9), Some(7), Side::Payable, 10, None), 19);
        assert_eq!(last_day(Some(9), Some(7), Side::Payable, 20, None), 23);
        assert_eq!(last_day(Some(9), Some(7), Side::Payable, 20, Some(33)), 26);
        assert_eq!(last_day(Some(9), Some(7), Side::Receivable, 20, None), 29);
        assert_eq!(last_day(Some(9), Some(7), Side::Payable, 36, None), 23);
        assert_eq!(last_day(Some(9), Some(7), Side::Payable, 37, None), 46);
        // A pay day that was missed leaves the due date in force.
        assert_eq!(last_day(None, Some(7), Side::Payable, 28, Some(19)), 23);
    }
}
