//! What a reader is told beside the files.

use gridlock_book::Invoice;
use jiff::civil::Date;

/// What the firm knows beyond its files and its answers.
#[derive(Clone, Copy)]
pub struct Circumstances<'a> {
    /// No invoice was issued later.
    pub today: Option<Date>,
    /// The e-invoices that have had setoffs, each with their sum. It is called only if there is a bank statement.
    pub setoffs: &'a dyn Fn() -> Vec<(Invoice, u64)>,
    /// Likewise, those that statements have shown payments for. The statements may have gone since.
    pub payments: &'a dyn Fn() -> Vec<(Invoice, Vec<PaidSum>)>,
}

impl Default for Circumstances<'_> {
    fn default() -> Self {
        Self { today: None, setoffs: &Vec::new, payments: &Vec::new }
    }
}

/// Booked payments for one invoice.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PaidSum {
    /// What they have paid of it.
    pub cents: u64,
    /// The days of the first and the last.
    pub days: [Date; 2],
}
