//! Adds up the payments that are plainly for one invoice. Several files may show the same one.

use std::collections::HashMap;

use jiff::civil::Date;

use super::Payment;

/// A payment may be pending in one file, and be booked so much later in the next.
const BOOKING_DAYS: i32 = 6;
/// Further equal payments count as the same, which bounds the work.
const MAX_EQUAL: usize = 64;

#[derive(Default)]
pub(super) struct Shares<'a> {
    /// For each amount: each payment, and the last file that showed it.
    seen: HashMap<u64, Vec<(&'a Payment, usize)>>,
    pub cents: u64,
    pub last_day: Option<Date>,
}

impl<'a> Shares<'a> {
    /// Says whether it is a further payment. Files come in order. An amount that `has_come_back` counts once.
    pub fn add(&mut self, cents: u64, payment: &'a Payment, file: usize, has_come_back: bool) -> bool {
        let equal = self.seen.entry(cents).or_default();
        let may_be_the_same = |other: &Payment| {
            other.date.zip(payment.date).is_none_or(|(a, b)| (a - b).get_days().abs() <= BOOKING_DAYS)
                && other.booking.as_ref().zip(payment.booking.as_ref()).is_none_or(|(a, b)| a == b)
        };
        if let Some(same) =
            equal.iter_mut().find(|it| has_come_back || (it.1 != file && may_be_the_same(it.0)))
        {
            same.1 = file;
            return false;
        }
        let is_further = equal.len() < MAX_EQUAL;
        if is_further {
            equal.push((payment, file));
            self.cents = self.cents.saturating_add(cents);
            self.last_day = self.last_day.max(payment.date.or(Some(Date::MAX)));
        }
        is_further
    }
}
