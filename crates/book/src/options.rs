//! What a slot says besides its name and amount, in the bits of its third word that the amount leaves free.
//! If they are all zero, the invoice never drops out, and tells the other firm nothing.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::AMOUNT_BITS;

/// The complement of [`Options::last_day`].
pub const LAST_DAY_BITS: Range<usize> = AMOUNT_BITS..AMOUNT_BITS + 16;
/// [`Options::consents`].
pub const CONSENT_BIT: usize = LAST_DAY_BITS.end;

/// A date in the charter's time zone, as the number of days since 1 January 1970.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Day(pub u16);

impl Day {
    /// No run has a later date.
    pub const LAST: Self = Self(u16::MAX);
}

/// What a firm chooses for one invoice. It is as secret as the amount, and the two firms need not agree on it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Options {
    /// An account's setoff goes to its invoices in the order of the creditor's due dates.
    pub due: Day,
    /// Then in this order, and then in that of their references. See [`Self::for_number`].
    pub serial: u64,
    /// The invoice matches in no run with a later date.
    pub last_day: Day,
    /// If the charter allows, the other firm is told whether it has listed this invoice too, and at this amount.
    pub consents: bool,
}

impl Default for Options {
    fn default() -> Self {
        Self { due: Day::LAST, serial: 0, last_day: Day::LAST, consents: false }
    }
}

impl Options {
    /// The default, with the serial that the digits of a [normalised](crate::normalise_number) number make, so that the
    /// oldest invoice mostly comes first.
    ///
    /// Groups of digits are padded for that, the last to four places and the others to two, so that
    /// `2026-999` comes before `2027-1`. The last 18 digits count.
    pub fn for_number(number: &str) -> Self {
        let mut groups = number.split('-').peekable();
        let mut serial = 0;
        while let Some(group) = groups.next() {
            let digits = group.chars().filter_map(|symbol| symbol.to_digit(10));
            let places: usize = if groups.peek().is_some() { 2 } else { 4 };
            let zeros = std::iter::repeat_n(0, places.saturating_sub(digits.clone().count()));
            let append = |serial, digit| (10 * serial + u64::from(digit)) % 10u64.pow(18);
            serial = zeros.chain(digits).fold(serial, append);
        }
        Self { serial, ..Self::default() }
    }

    /// The bits above the amount. The due date and the serial have none: they decide the slot's place.
    pub(crate) fn encode(self) -> u64 {
        u64::from(!self.last_day.0) << LAST_DAY_BITS.start | u64::from(self.consents) << CONSENT_BIT
    }
}
