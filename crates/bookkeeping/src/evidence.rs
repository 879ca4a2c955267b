//! What a file says beside its open items. It can only stop an offer, and the firm's rule decides which.

use gridlock_book::Side;
use jiff::civil::Date;

/// Something that may have lowered a debt.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Evidence {
    /// It is the same in every file that has it, whoever its party turns out to be.
    pub identity: String,
    /// What tells it from others with that identity.
    pub sighting: Sighting,
    /// What it is.
    pub kind: EvidenceKind,
    /// That of the invoices which it may lower.
    pub side: Side,
    /// The other firm's normalised id, if that is known exactly.
    pub counterparty: Option<String>,
    /// What it calls that firm. It may be empty.
    pub name: String,
    /// The normalised numbers that it gives as those of invoices.
    pub numbers: Vec<String>,
    /// Those that count only if there is such an invoice, such as the words of a payment's text.
    pub quotes: Vec<String>,
    /// Unless it is in another currency, or may be for other invoices than it names.
    pub cents: Option<u64>,
    /// Its own number, normalised, if it is a credit note of which nothing has been paid out.
    pub credit_note: Option<String>,
    /// The amount of a bank entry, even then.
    pub entry_cents: Option<u64>,
    /// All that a bank entry says of what it is for, but for the references of known invoices.
    pub text: String,
    /// Its day of booking or issue.
    pub date: Option<Date>,
    /// The place of its file among the sources.
    pub file: usize,
}

/// How one source tells of a piece of [`Evidence`]. Two references of one source stand for two pieces.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Sighting {
    /// The kind of message or document.
    pub source: String,
    /// The bank's reference for an entry, or else its statement's. For a note, its whole text.
    pub reference: String,
}

/// What [`Evidence`] is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EvidenceKind {
    /// An entry of a bank statement, or an e-invoice that may say that it is paid.
    Payment,
    /// An e-invoice that credits, corrects or follows earlier ones.
    Note,
    /// An entry or a file that cannot be read, or a page that is missing.
    Unread,
    /// An e-invoice whose amounts do not add up. It concerns only the invoice that it quotes, which is itself.
    Unexplained,
}

impl Evidence {
    /// Of which nothing is known but its side.
    pub fn new(kind: EvidenceKind, identity: String, side: Side, file: usize) -> Self {
        let (sighting, counterparty, name, numbers, quotes, cents, entry_cents, text, date) =
            Default::default();
        Self {
            identity,
            sighting,
            kind,
            side,
            counterparty,
            name,
            numbers,
            quotes,
            cents,
            credit_note: None,
            entry_cents,
            text,
            date,
            file,
        }
    }
}

pub(crate) fn other_side(side: Side) -> Side {
    match side {
        Side::Payable => Side::Receivable,
        Side::Receivable => Side::Payable,
    }
}
