//! Whether a type, a status or a sign marks a debt. What is not known here is asked of the firm, never guessed.

use std::fmt;

use gridlock_book::Side;
use serde::{Deserialize, Serialize};

use crate::settings::key;

/// Types of an invoice, by [`key`]. Only the whole text counts: a "Sales order" is no sales invoice.
const INVOICE_TYPES: [&str; 22] = [
    "INVOICE",
    "TAXINVOICE",
    "SALESINVOICE",
    "CUSTOMERINVOICE",
    "OUTINVOICE",
    "ACCREC",
    "BILL",
    "VENDORBILL",
    "SUPPLIERBILL",
    "PURCHASEINVOICE",
    "VENDORINVOICE",
    "SUPPLIERINVOICE",
    "ININVOICE",
    "ACCPAY",
    "RECHNUNG",
    "EINGANGSRECHNUNG",
    "AUSGANGSRECHNUNG",
    "RACUN",
    "FAKTURA",
    "FACTURE",
    "FACTURA",
    "FATTURA",
];
/// Words in the type of a credit.
const CREDIT_WORDS: [&str; 4] = ["CREDIT", "REFUND", "DOBROPIS", "AVOIR"];
/// Words in a type, which mean that money has moved or that there is no invoice behind the entry.
const OTHER_WORDS: [&str; 7] = ["PAYMENT", "PMT", "JOURNAL", "DEPOSIT", "CHECK", "CHEQUE", "EXPENSE"];
/// The status of a row that counts in its account, and is held back.
pub(crate) const MAY_BE_PAID: &str = "MAYBEPAID";
/// Statuses of an invoice that is owed. An empty one takes nothing back.
const OWED_STATUSES: [&str; 23] = [
    "",
    MAY_BE_PAID,
    "OPEN",
    "UNPAID",
    "NOTPAID",
    "OUTSTANDING",
    "DUE",
    "OVERDUE",
    "AUTHORISED",
    "AUTHORIZED",
    "APPROVED",
    "POSTED",
    "SENT",
    "AWAITINGPAYMENT",
    "PARTIALLYPAID",
    "PARTLYPAID",
    "PARTIAL",
    "OFFEN",
    "UNBEZAHLT",
    "NICHTBEZAHLT",
    "TEILBEZAHLT",
    "FÄLLIG",
    "ÜBERFÄLLIG",
];
const UNOWED_STATUSES: [&str; 10] = [
    "DRAFT",
    "SUBMITTED",
    "AWAITINGAPPROVAL",
    "VOID",
    "VOIDED",
    "DELETED",
    "CANCELLED",
    "CANCELED",
    "REVERSED",
    "PAID",
];
/// Of code list UNTDID 1001: invoices and debit notes that are owed to the seller.
const INVOICE_CODES: [&str; 16] = [
    "80", "82", "84", "218", "219", "326", "380", "383", "386", "388", "389", "575", "780", "875", "876",
    "877",
];
const CREDIT_CODES: [&str; 13] =
    ["81", "83", "261", "262", "296", "308", "381", "396", "420", "458", "502", "503", "532"];
/// Corrections: plain, self-billed, factored, and both.
pub(crate) const CORRECTION_CODES: [&str; 4] = ["384", "471", "472", "473"];

/// What a type or a status says of a document.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Meaning {
    Debt,
    Credit,
    NoDebt,
}

impl Meaning {
    pub fn of_type(text: &str) -> Option<Self> {
        let text = key(text);
        let has = |words: &[&str]| words.iter().any(|word| text.contains(word));
        if INVOICE_TYPES.contains(&text.as_str()) {
            Some(Self::Debt)
        } else if has(&CREDIT_WORDS) {
            Some(Self::Credit)
        } else {
            has(&OTHER_WORDS).then_some(Self::NoDebt)
        }
    }

    pub fn of_status(text: &str) -> Option<Self> {
        if OWED_STATUSES.contains(&spelling(text).as_str()) {
            Some(Self::Debt)
        } else {
            UNOWED_STATUSES.contains(&key(text).as_str()).then_some(Self::NoDebt)
        }
    }

    pub fn of_type_code(code: &str) -> Option<Self> {
        if INVOICE_CODES.contains(&code) {
            Some(Self::Debt)
        } else {
            CREDIT_CODES.contains(&code).then_some(Self::Credit)
        }
    }
}

/// Where an answer holds. The sides are apart because a debit is a debt on one, and a credit on the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Scope {
    /// Rows of payables.
    Payables,
    /// Rows of receivables.
    Receivables,
    /// E-invoices, on either side.
    EInvoices,
}

impl From<Side> for Scope {
    fn from(side: Side) -> Self {
        match side {
            Side::Payable => Self::Payables,
            Side::Receivable => Self::Receivables,
        }
    }
}

impl fmt::Display for Scope {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Payables => "payables",
            Self::Receivables => "receivables",
            Self::EInvoices => "e-invoices",
        })
    }
}

/// Is a document with this value in this column a debt?
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Question {
    /// Which documents.
    pub among: Scope,
    /// The column's header, or [`Self::TYPE_CODE`].
    pub column: String,
    /// The cell's text, or [`Self::NEGATIVE`].
    pub value: String,
}

impl Question {
    /// The value that stands for any amount below zero. If those are debts, the others are credits.
    pub const NEGATIVE: &str = "negative";
    /// The value that stands for any date, amount or number other than zero.
    pub const FILLED: &str = "filled";
    /// The value that stands for any amount below the row's own.
    pub const LESS: &str = "less";
    /// The column that stands for an e-invoice's type code.
    pub const TYPE_CODE: &str = "type";
    /// The column that stands for text about the amounts, such as a title. They are debts if they are as they stand.
    pub const NOTE: &str = "note";

    /// The column that stands for rows with one number and one amount. The value is the header of a column in which they
    /// differ. They are debts if each is a part of the invoice, and none if each repeats the whole.
    pub const REPEATED: &str = "repeated";
    /// The column that stands for unchosen dates. The value is their header. They are debts if they are due dates.
    pub const DUE: &str = "due";
    /// The column under which release 3c86571f stored answers about a bank's entry or page, which the value names. The
    /// answer "debt" says that it has paid nothing beyond what it names.
    pub const PAYMENT: &str = "bank-entry";

    pub(crate) fn new(among: impl Into<Scope>, column: &str, value: &str) -> Self {
        Self { among: among.into(), column: column.to_owned(), value: value.to_owned() }
    }

    pub(crate) fn is_same_as(&self, other: &Self) -> bool {
        self.among == other.among
            && key(&self.column) == key(&other.column)
            && spelling(&self.value) == spelling(&other.value)
    }
}

/// Unlike a [`key`], it keeps `+`, `-` and an empty cell apart.
fn spelling(value: &str) -> String {
    value.split_whitespace().flat_map(|word| word.split('_')).collect::<String>().to_uppercase()
}
