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
    /// An account's setoff goes to its invoices in the order of the creditor's due dates, and then of their references.
    pub due: Day,
    /// The invoice matches in no run with a later date.
    pub last_day: Day,
    /// If the charter allows, the other firm is told whether it has listed this invoice too, and at this amount.
    pub consents: bool,
}

impl Default for Options {
    fn default() -> Self {
        Self { due: Day::LAST, last_day: Day::LAST, consents: false }
    }
}

impl Options {
    /// The bits above the amount. The due date has none: it decides the slot's place.
    pub(crate) fn encode(self) -> u64 {
        u64::from(!self.last_day.0) << LAST_DAY_BITS.start | u64::from(self.consents) << CONSENT_BIT
    }
}
