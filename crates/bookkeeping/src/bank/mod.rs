//! Bank statements, which tell what an e-invoice cannot: that it has been paid.
//!
//! `camt` reads one file, and `gaps` finds what all files together leave out. For each payment, `evidence` collects what
//! points to a firm or an invoice, and `weighing` gives the verdict: paid, or cannot tell. `matching` applies that,
//! and `shares` adds up, less the `returns`.

pub(crate) mod camt;
mod evidence;
mod gaps;
mod matching;
mod names;
mod purpose;
mod returns;
mod shares;
mod weighing;

use gridlock_book::Side;
use jiff::civil::Date;

use self::gaps::{Page, Sum};
pub use self::matching::Unexplained;
pub(crate) use self::matching::{Paid, Payments};
use self::purpose::Purpose;

/// What one file from a bank holds.
#[derive(Default)]
pub(crate) struct Message {
    payments: Vec<Payment>,
    /// Of each entry that lists all its payments.
    listed: Vec<Sum>,
    pages: Vec<Page>,
    /// What the bank marks as come back. Each has the names of both parties, since banks differ in which is which.
    returns: Vec<Payment>,
}

/// Money that has left the account, or come into it.
struct Payment {
    line: usize,
    /// That of the invoices which it may pay.
    side: Side,
    /// Unless it is in another currency than the cooperative's.
    cents: Option<u64>,
    /// Of its entry, in the account's currency.
    booked_cents: u64,
    /// A pending one may have none.
    date: Option<Date>,
    is_pending: bool,
    /// Of the other party, and of any for which that acts.
    names: Vec<String>,
    /// The other party's, or nothing.
    account: String,
    /// What the payer or the bank wrote about it, uncut.
    texts: Vec<String>,
    /// The payer's own id for it, which may be an invoice's number.
    id: String,
    /// The bank's reference for its entry in a camt.053. Other messages may give the same payment another.
    booking: Option<String>,
    purpose: Purpose,
    /// It stands for payments that its entry does not list.
    is_batch: bool,
    /// If another file may say more of it: how that would know it.
    sum: Option<Sum>,
}

impl Payment {
    fn has_a_party(&self) -> bool {
        !self.names.is_empty() || !self.account.is_empty()
    }

    /// It may be with anybody, or be a batch that is not marked as one.
    fn is_blank(&self) -> bool {
        !self.has_a_party() && self.texts.is_empty()
    }
}

/// What an e-invoice says of one of its parties and of its payment, beyond the invoice that goes into the book.
#[derive(Default)]
pub(crate) struct Clues {
    /// The legal name and the trading name.
    pub names: Vec<String>,
    pub accounts: Vec<String>,
    pub references: Vec<String>,
}
