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
    /// The other party's, or nothing.
    pub account: String,
    /// All that may name an invoice.
    pub texts: Vec<String>,
}

/// An account or a reference that an e-invoice asks its payment to have. It tells the firm under any name.
pub(crate) struct Alias {
    /// That of the payments in which it does.
    pub side: Side,
    pub text: String,
    /// The firm's, as the e-invoice has it.
    pub name: String,
}
