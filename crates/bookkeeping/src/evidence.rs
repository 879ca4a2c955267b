//! What a file says beside its open items. It can only stop an offer, and the firm's rule decides which.

use gridlock_book::Side;
use jiff::civil::Date;

/// A payment, a credit note, a correction, or something that is not understood and may lower a debt.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Evidence {
    /// What tells it from other evidence. It is the same in every file that has it, whoever its party turns out to be.
    pub identity: String,
    /// What it is.
    pub kind: EvidenceKind,
    /// That of the invoices which it may lower.
    pub side: Side,
    /// The other firm's normalised id, if that is known exactly.
    pub counterparty: Option<String>,
    /// The normalised numbers that it gives as those of invoices.
    pub numbers: Vec<String>,
    /// Those that count only if there is such an invoice, such as the words of a payment's text.
    pub quotes: Vec<String>,
    /// Unless it is in another currency, or not known.
    pub cents: Option<u64>,
    /// Its day of booking or issue.
    pub date: Option<Date>,
    /// The place of its file among the sources.
    pub file: usize,
}

/// What [`Evidence`] is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EvidenceKind {
    /// An entry of a bank statement.
    Payment,
    /// An e-invoice that lowers what is owed.
    CreditNote,
    /// An e-invoice that takes the place of earlier ones, or follows them.
    Correction,
    /// It may be for any invoice of its account, whatever it names.
    Unclear,
}

impl Evidence {
    /// Of which nothing is known but its account, or its side.
    pub(crate) fn unclear(identity: String, side: Side, counterparty: Option<String>, file: usize) -> Self {
        let (kind, numbers, quotes) = (EvidenceKind::Unclear, Vec::new(), Vec::new());
        Self { identity, kind, side, counterparty, numbers, quotes, cents: None, date: None, file }
    }
}

pub(crate) fn other_side(side: Side) -> Side {
    match side {
        Side::Payable => Side::Receivable,
        Side::Receivable => Side::Payable,
    }
}
