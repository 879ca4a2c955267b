//! What a reader hands to the review: a file's content, understood but not yet judged.

use std::collections::BTreeSet;

use gridlock_book::{Invoice, Side, normalise_firm_id, normalise_number};
use jiff::civil::Date;

use crate::bank::camt::Message;
use crate::evidence::Sighting;
use crate::meaning::Meaning;
use crate::{Preview, Problem, Question, Settings};

/// What makes two records the same invoice: side, counterparty and number, all normalised.
pub(crate) type Identity = (Side, String, String);

pub(crate) fn identity(invoice: &Invoice) -> Identity {
    (invoice.side, normalise_firm_id(&invoice.counterparty), normalise_number(&invoice.number))
}

/// Whether it is an e-invoice that credits or corrects others.
pub(crate) fn is_amendment(record: &Record) -> bool {
    matches!(record.parties, Parties::Document { .. })
        && (matches!(record.kind, Kind::Correction | Kind::Credit) || !record.amends.is_empty())
}

/// One file, read.
#[derive(Default)]
pub(crate) struct Reading {
    /// What kind of file it turned out to be.
    pub format: &'static str,
    pub records: Vec<Record>,
    /// If it is a bank's.
    pub message: Option<Message>,
    /// For each record of an e-invoice, those of its seller and its buyer.
    pub clues: Vec<[Clues; 2]>,
    /// Of an e-invoice that may lower earlier ones.
    pub sighting: Option<Sighting>,
    /// Each with its line.
    pub problems: Vec<(usize, Problem)>,
    /// Those on which it may have a row that was not read. Such a row may be anything, with any firm.
    pub unread_sides: BTreeSet<Side>,
    /// Titles, headings, totals and the further items of an invoice.
    pub other_lines: Vec<usize>,
    /// The top of a table, for choosing its columns.
    pub preview: Option<Preview>,
    /// The day that its titles say it is of.
    pub printed: Option<Date>,
}

impl Reading {
    pub const NOT_READ: &str = "not read";

    pub fn failed(line: usize, problem: Problem) -> Self {
        Self { format: Self::NOT_READ, problems: vec![(line, problem)], ..Self::default() }
    }
}

/// What an e-invoice says of one of its parties and of its payment, beyond the invoice that goes into the book.
#[derive(Default)]
pub(crate) struct Clues {
    /// The legal name and the trading name.
    pub names: Vec<String>,
    pub accounts: Vec<String>,
    pub references: Vec<String>,
    /// It is not known to be paid by a plain transfer. See [`Way`].
    pub is_collected: bool,
}

/// One document: usually an invoice.
#[derive(Clone)]
pub(crate) struct Record {
    /// Its ledger cannot tell what is open in its account, or this row may lower that by any amount.
    pub may_be_paid: bool,
    /// What it does to its account is a guess, so that account's balance shows no refund.
    pub is_guessed: bool,
    pub line: usize,
    pub kind: Kind,
    pub parties: Parties,
    pub number: String,
    /// What the firm's ledger calls it. It may be empty.
    pub ledger_id: String,
    pub amount_cents: i64,
    /// A code or a sign. Empty means the cooperative's own.
    pub currency: String,
    /// What keeps it out even if it is a debt to a known firm. Most are questions, and all are told at once.
    pub doubts: Vec<Problem>,
    pub issued: Option<Date>,
    pub due: Option<Date>,
    /// The numbers of earlier invoices that this document corrects or credits.
    pub amends: Vec<String>,
    /// Those of earlier ones that a plain invoice names. It may replace them, or they may be its instalments.
    pub follows: Vec<String>,
    /// What an e-invoice has taken off its amount as paid or allocated.
    pub prepaid_cents: i64,
    /// What does not add up in an e-invoice. Its amount is then only the most that may be open.
    pub unexplained: Option<String>,
    pub way: Way,
}

/// How a bill is paid. A payment run pays only a plain transfer to the seller's own account.
#[derive(Clone)]
pub(crate) enum Way {
    /// Nothing speaks against that.
    Transfer,
    /// Its row says so, or the firm has said that it makes one all the same.
    Stated,
    /// By a transfer that the ledger has ordered already.
    Ordered,
    /// With the question whose answer may change that, if there is one.
    Other(Option<Question>),
}

impl Way {
    /// Of a bill with these signs of another way, each as the question about it.
    pub fn of(signs: impl IntoIterator<Item = Question>, settings: &Settings) -> Self {
        let mut way = Self::Transfer;
        for question in signs {
            match settings.meaning(&question) {
                Some(Meaning::Debt) => way = Self::Stated,
                answer => return Self::Other(answer.is_none().then_some(question)),
            }
        }
        way
    }
}

impl Record {
    /// Only the firm's answer can tell whether it is a debt or a credit.
    pub fn is_undecided(&self) -> bool {
        matches!(self.kind, Kind::Excluded(Problem::UnknownMeaning(_)))
            || self.doubts.iter().any(|it| matches!(it, Problem::UnknownMeaning(_)))
    }
}

#[derive(Clone, PartialEq)]
pub(crate) enum Kind {
    Invoice,
    /// An e-invoice that may replace or include earlier ones.
    Correction,
    Credit,
    /// Not a debt between the two parties, for this reason.
    Excluded(Problem),
}

#[derive(Clone)]
pub(crate) enum Parties {
    /// A ledger is kept from its owner's point of view.
    Ledger { side: Side, other: Party },
    /// An e-invoice is the same file for both firms.
    Document { seller: Party, buyer: Party },
}

#[derive(Clone, Default)]
pub(crate) struct Party {
    pub name: String,
    /// A VAT number or the like. It may be empty.
    pub id: String,
}
