//! What one run did to a firm's invoices: as a page to print, as CSV or a bank's statement to book, and as JSON.

mod bank;
mod month;
mod page;
mod payments;

use gridlock_book::{Invoice, Line, Side, Told};
use serde::Serialize;

pub(crate) use self::bank::ACCOUNT;
pub use self::month::{Month, PartnerTotal};

/// Whose statement it is, and of which run.
#[derive(Clone, Serialize)]
pub struct Heading {
    /// The cooperative's name.
    pub cooperative: String,
    /// The firm's id.
    pub firm: String,
    /// An ISO 4217 code.
    pub currency: String,
    /// The run's number.
    pub run: u64,
    /// Present if this is the sum of erased statements, from that run up to `run`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub summed_from: Option<u64>,
    /// It is such a sum, and may lack some setoffs of those runs.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub incomplete: bool,
    /// The day of the run's cutoff, which the servers have signed, as `YYYY-MM-DD`.
    pub date: String,
}

impl Heading {
    /// What a bookkeeper has to know of a sum of erased statements.
    pub fn note(&self) -> Option<String> {
        let (first, last) = (self.summed_from?, self.run);
        let runs = if first < last { format!("runs {first} to {last}") } else { format!("run {last}") };
        if self.incomplete {
            return Some(format!(
                "INCOMPLETE: these may be only some of the setoffs of {runs}, whose own statements the servers no \
                 longer keep. Book only what brings each invoice to its remainder, and agree the other invoices of \
                 that time with your partners."
            ));
        }
        Some(format!(
            "These are all the setoffs of {runs}, whose own statements the servers no longer keep. \
             Book them like any other, less any that you have booked from those runs already."
        ))
    }
}

/// A statement whose sums have been checked. It serialises as the JSON that `docs/firm-commands.md` describes.
#[derive(Serialize)]
pub struct Statement {
    version: u32,
    #[serde(flatten)]
    heading: Heading,
    payables: Sums,
    receivables: Sums,
    invoices: Vec<Row>,
}

/// The three amounts of an invoice, or of a side.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize)]
pub struct Sums {
    /// What was open when the run began.
    pub open_cents: u64,
    /// What the run set off.
    pub setoff_cents: u64,
    /// What is still to be paid.
    pub remainder_cents: u64,
}

/// One invoice in a statement.
#[derive(Serialize)]
#[allow(missing_docs, reason = "as in `Invoice`")]
pub struct Row {
    #[serde(serialize_with = "serialize_side")]
    pub side: Side,
    pub counterparty: String,
    pub name: String,
    pub number: String,
    /// What the firm's own ledger calls it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub ledger_id: Option<String>,
    pub issued: String,
    pub due: String,
    #[serde(flatten)]
    pub sums: Sums,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reason: Option<Reason>,
    /// It is no invoice, but what the run has moved in an account with a fund.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_cash: bool,
}

/// Whether an invoice took part in a run, and if not then why.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Reason {
    /// Both firms listed it alike.
    Matched,
    /// The other firm listed it with another amount.
    AmountDiffers,
    /// The other firm did not list this number against this firm, has let it drop out, or does not tell.
    NotFound,
    /// The last day that this firm gave it had passed.
    DroppedOut,
}

impl std::fmt::Display for Reason {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(match self {
            Self::Matched => "matched",
            Self::AmountDiffers => "the other firm has another amount",
            Self::NotFound => "not found, or the other firm does not tell",
            Self::DroppedOut => "had dropped out",
        })
    }
}

/// Why nothing is shown that could be booked.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum StatementError {
    /// A setoff exceeds its invoice.
    #[error("the setoff of invoice {0} is more than was open. Do not book it, and tell the cooperative")]
    TooMuch(String),
    /// The firm's net position would change.
    #[error("the setoffs of payables and receivables differ. Do not book them, and tell the cooperative")]
    Unbalanced,
    /// No reference could keep a ledger from booking some of its setoffs twice.
    #[error(
        "a sum of erased statements may repeat setoffs that you have imported. Book it from its CSV instead"
    )]
    Sum,
}

impl Statement {
    /// Puts payables first, and each firm's invoices together in the order given.
    pub fn new(
        heading: Heading,
        lines: impl IntoIterator<Item = (Invoice, Line)>,
        explain: impl Fn(&Invoice, Line) -> Option<Reason>,
    ) -> Result<Self, StatementError> {
        let (mut payables, mut receivables) = (Sums::default(), Sums::default());
        let mut invoices = Vec::new();
        for (invoice, line @ Line { open_cents, setoff_cents, .. }) in lines {
            let reason = explain(&invoice, line);
            let Invoice { side, counterparty, name, number, issued, due, amount_cents } = invoice;
            if setoff_cents > open_cents || open_cents > amount_cents {
                return Err(StatementError::TooMuch(number));
            }
            let sums = Sums { open_cents, setoff_cents, remainder_cents: open_cents - setoff_cents };
            let total = if side == Side::Payable { &mut payables } else { &mut receivables };
            total.open_cents += sums.open_cents;
            total.setoff_cents += sums.setoff_cents;
            total.remainder_cents += sums.remainder_cents;
            invoices.push(Row {
                side,
                counterparty,
                name,
                number,
                ledger_id: None,
                issued,
                due,
                sums,
                reason,
                is_cash: line.told == Told::Cash,
            });
        }
        if !heading.incomplete && payables.setoff_cents != receivables.setoff_cents {
            return Err(StatementError::Unbalanced);
        }
        invoices.sort_by_cached_key(|row| (row.side, row.firm().to_lowercase()));
        Ok(Self { version: 1, heading, payables, receivables, invoices })
    }

    /// Adds what the firm's own ledger calls each invoice.
    pub fn with_ledger_ids(mut self, id_of: impl Fn(&Row) -> Option<String>) -> Self {
        self.invoices.iter_mut().for_each(|row| row.ledger_id = id_of(row));
        self
    }

    /// Whose it is, and of which run.
    pub fn heading(&self) -> &Heading {
        &self.heading
    }

    /// The totals of one side. Both sides have the same setoff, unless it is [incomplete](Heading::incomplete).
    pub fn total(&self, side: Side) -> Sums {
        match side {
            Side::Payable => self.payables,
            Side::Receivable => self.receivables,
        }
    }

    /// What was set off on each side, or in an incomplete sum on the larger.
    pub fn setoff_cents(&self) -> u64 {
        self.payables.setoff_cents.max(self.receivables.setoff_cents)
    }

    /// The invoices of one side.
    pub fn rows(&self, side: Side) -> impl Iterator<Item = &Row> {
        self.invoices.iter().filter(move |row| row.side == side)
    }
}

impl Row {
    /// The other firm's name, or else its id.
    pub fn firm(&self) -> &str {
        if self.name.is_empty() { &self.counterparty } else { &self.name }
    }
}

fn side_name(side: Side) -> &'static str {
    match side {
        Side::Payable => "payable",
        Side::Receivable => "receivable",
    }
}

fn serialize_side<S: serde::Serializer>(side: &Side, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_str(side_name(*side))
}
