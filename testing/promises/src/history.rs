//! What clients sent and got back, in the clear. On disk it is one JSON object a line.
//!
//! Firms are numbered from 0, and a book is known by its firm and its sequence number. The recorder
//! checks signatures and unseals statements; every other judgement is left to the checker.

use std::fmt;
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::Path;

use anyhow::Context;
use gridlock_book::{
    Book as Layout, BookError, Day, Entry, FirmTag, Options, Padding, ReferenceTag, Shape, Side,
};
use gridlock_protocol::{Digest, Limits, Refusal, ScheduleMode, ServerId, Status};
use serde::{Deserialize, Serialize};

/// A firm's place in [`Setting::firms`].
pub type Firm = usize;
/// A run's id.
pub type Run = u64;

/// Something that happened between two times, in milliseconds since 1970 by the recorder's clock.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Event {
    /// No later than it began.
    pub from_ms: u64,
    /// No earlier than it ended.
    pub to_ms: u64,
    /// What it was.
    pub what: What,
}

/// The kinds of event.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the variants explain their fields")]
pub enum What {
    /// The first event.
    Began(Setting),
    /// A firm sealed a book, and is about to send it.
    Wrote(Book),
    /// One server's answer to one request. The asker is the firm whose key signed, if any.
    Answered { server: ServerId, asker: Option<Firm>, asked: Asked, answer: Answer },
    /// The client library called a book saved for a run.
    Saved { firm: Firm, sequence: u64, run: Run },
    /// The client library told a firm the sequence number of its newest book.
    Account { firm: Firm, sequence: u64 },
    /// The client library gave a firm its statement, or said that it had no book in the run.
    Fetched { firm: Firm, run: Run, had_book: bool },
    /// The client library gave a firm a list of so many members, which lacks so many of the firms played.
    Members { firm: Firm, listed: usize, missing: usize },
    /// It gave so many under a charter that hides them.
    HiddenMembers { firm: Firm, listed: usize },
    /// A firm wrote a notice of its setoffs with another, and this is what a verifier made of it.
    Noticed { firm: Firm, run: Run, to: Firm, proved: Result<Proved, String> },
    /// The client library gave up on a request.
    Failed { firm: Firm, asked: Asked, refusal: Option<Refusal>, error: String },
    /// Operators began to ask that a run close, or its cutoff came, and by the end servers had said that it had.
    Closed { run: Run, mode: ScheduleMode },
    /// What the auditor learned of a run.
    Audited { run: Run, total_cents: u128, upper_bound_cents: u128 },
    /// A fault, in words. It is there for the reader.
    Fault(String),
    /// All this time no five servers could talk to each other, since these were dead, frozen or cut off.
    Outage { without: Vec<ServerId> },
    /// The only faults during this run, up to the next event of this kind, were so many crashes in all.
    Crashes { run: Run, count: u64 },
    /// Something that must happen by itself did not, in ample time.
    Stuck(String),
    /// All faults are over, and every server says that it has caught up. All is fetched once more.
    Calm,
}

/// What the checker must know of the cooperative.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Setting {
    /// The ids of the firms that were played.
    pub firms: Vec<String>,
    /// Whether the cooperative had no other firms.
    pub alone: bool,
    /// Whether it has an auditor.
    pub audited: bool,
    /// Whether its charter gives reasons.
    pub gives_reasons: bool,
    /// Its charter's limits.
    pub limits: Limits,
    /// Servers whose bare word is no evidence. What they hand out with a valid certificate still is.
    pub liars: Vec<ServerId>,
}

/// A book in the clear.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Book {
    /// Its owner.
    pub firm: Firm,
    /// Its sequence number.
    pub sequence: u64,
    /// The last run whose setoffs the amounts show, or 0.
    pub accounts_for: Run,
    /// Its invoices.
    pub items: Vec<Item>,
    /// Its shape, unless that is the least which holds them.
    pub padded_to: Option<Shape>,
}

impl Book {
    /// Its slots, with these amounts for its items.
    pub fn lay_out(&self, ids: &[String], cents: impl Iterator<Item = u64>) -> Result<Layout, BookError> {
        let entry = |(item, cents): (&Item, u64)| item.invoice.entry(self.firm, ids, cents);
        let entries = Vec::from_iter(self.items.iter().zip(cents).map(entry));
        let options = |place: usize| self.items[place].options();
        let least = |count: fn(&Shape, Side) -> usize| {
            Side::BOTH.map(|side| self.padded_to.map_or(0, |shape| count(&shape, side) as u32))
        };
        Layout::lay_out_at_least(
            &entries,
            options,
            Padding::default(),
            least(Shape::slots_on),
            least(Shape::accounts_on),
        )
    }
}

/// An invoice, as one book lists it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Item {
    /// Which invoice.
    pub invoice: Invoice,
    /// What this firm believes it was issued for.
    pub face_cents: u64,
    /// What the book lists: the face, less the setoffs that it accounts for.
    pub cents: u64,
    /// What this firm chose for it, if anything.
    pub choice: Option<Choice>,
}

impl Item {
    /// What its slot says besides the amount.
    pub fn options(&self) -> Options {
        let plain = Options::for_number(&self.invoice.number.to_string());
        self.choice.map_or(plain, |Choice { due, last_day, consents }| Options {
            due,
            last_day,
            consents,
            ..plain
        })
    }
}

/// A slot's [`Options`], which the product neither prints nor stores in the clear.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[expect(missing_docs, reason = "these mirror the options")]
pub struct Choice {
    pub due: Day,
    pub last_day: Day,
    pub consents: bool,
}

/// What a notice proves.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proved {
    /// Its date.
    pub day: Day,
    /// Each invoice, with what earlier runs had set off since the book, what was open, and the setoff.
    pub lines: Vec<(Invoice, [u64; 3])>,
}

/// Names an invoice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Invoice {
    /// Who owes.
    pub debtor: Firm,
    /// Who is owed.
    pub creditor: Firm,
    /// Its number.
    pub number: u32,
}

impl fmt::Display for Invoice {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "invoice {} (firm {} owes firm {})", self.number, self.debtor, self.creditor)
    }
}

impl Invoice {
    /// The debtor and the creditor.
    pub fn firms(self) -> [Firm; 2] {
        [self.debtor, self.creditor]
    }

    /// Its debtor if `firm` is the creditor, and else its creditor.
    pub fn other_than(&self, firm: Firm) -> Firm {
        if firm == self.creditor { self.debtor } else { self.creditor }
    }

    /// The entry for it in `firm`'s book.
    pub fn entry(&self, firm: Firm, ids: &[String], amount_cents: u64) -> Entry {
        let side = if firm == self.debtor { Side::Payable } else { Side::Receivable };
        let reference = ReferenceTag::of(&self.number.to_string());
        Entry { side, counterparty: FirmTag::of(&ids[self.other_than(firm)]), reference, amount_cents }
    }
}

/// A request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "these mirror the public requests")]
pub enum Asked {
    Status,
    Enrol,
    Close { run: Run },
    Save { firm: Firm, sequence: u64 },
    Account { firm: Firm },
    Book { firm: Firm, sequence: u64 },
    Statement { firm: Firm, run: Run },
    Audit { run: Run },
    Members { firm: Firm },
    Attestation { firm: Firm, run: Run },
}

/// An answer.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the variants explain their fields")]
pub enum Answer {
    /// None came.
    Silence(String),
    /// The server said no.
    Refused(Refusal),
    /// An answer that fails verification, or does not fit the request.
    Invalid(String),
    /// The server's status.
    Status(Box<Status>),
    /// A valid receipt by this server for the book that was sent, naming this run.
    Receipt { run: Run },
    /// The sequence number of the firm's newest book.
    Account { sequence: u64 },
    /// A valid, certified statement.
    Statement(Statement),
    /// The enrolment or close was done, or what else was asked for came and is valid.
    Granted,
}

/// One firm's slice of a run, unsealed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Statement {
    /// The hash of the certified publication.
    pub publication: Digest,
    /// The run that it names.
    pub run: Run,
    /// The date that it names.
    pub day: Day,
    /// How many firms it says had a book.
    pub firms: usize,
    /// The seed of the solver's coins that it names.
    pub seed: Digest,
    /// Whether it says that the result was proved optimal.
    pub certified: Option<bool>,
    /// Whose slice this is.
    pub firm: Firm,
    /// Of which book.
    pub sequence: u64,
    /// For each item of that book, what was outstanding and what was set off.
    pub lines: Vec<(u64, u64)>,
    /// The places of the items that it gives a reason for, and whether the other firm's amount is the same.
    pub told: Vec<(usize, bool)>,
    /// Whether a padding slot shows anything but zeros.
    pub dirty_padding: bool,
}

/// Reads a history's file.
pub fn read(path: &Path) -> anyhow::Result<Vec<Event>> {
    let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
    let parse = |(place, line): (usize, std::io::Result<String>)| {
        serde_json::from_str(&line?).with_context(|| format!("{}:{}", path.display(), place + 1))
    };
    BufReader::new(file).lines().enumerate().map(parse).collect()
}
