//! Bank statements, which tell what an e-invoice cannot: that it has been paid.

pub(crate) mod camt;
mod matching;

use gridlock_book::Side;
use jiff::civil::Date;

pub(crate) use self::matching::{Paid, Payments};

/// Money that has left the account, or come into it.
pub(crate) struct Payment {
    pub line: usize,
    /// That of the invoices which it may pay.
    pub side: Side,
    /// Unless it is in another currency than the cooperative's.
    pub cents: Option<u64>,
    /// A pending one may have none.
    pub date: Option<Date>,
    /// Of the other party, and of any for which that acts.
    pub names: Vec<String>,
    /// All that may name an invoice.
    pub texts: Vec<String>,
}
