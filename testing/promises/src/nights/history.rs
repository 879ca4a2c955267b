//! The record of a long history: what firms owed, sent, were shown and booked, in order.

use std::collections::BTreeMap;
use std::path::Path;

use jiff::civil::Date;
use jiff::{SignedDuration, Timestamp};
use serde::{Deserialize, Serialize};

/// An invoice that reuses a number continues the old one's account.
pub use crate::history::{Firm as FirmIndex, Invoice};

/// Why an amount changed, other than by a setoff.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    /// A new invoice.
    Issued,
    /// A payment or a credit note.
    Lowered,
    /// A fee, or a payment that bounced.
    Raised,
    /// A new invoice under the number of one that is settled.
    Reused,
}

/// One invoice on a statement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "named as in the statement")]
pub struct Line {
    pub invoice: Invoice,
    pub open_cents: i64,
    pub setoff_cents: i64,
    pub remainder_cents: i64,
}

/// What `firm statement` printed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "named as in the statement")]
pub struct Statement {
    pub run: u32,
    pub summed_from: Option<u32>,
    pub date: Date,
    pub lines: Vec<Line>,
}

/// One entry of the record.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Event {
    /// The true time. For a command, that of its start.
    pub at: Timestamp,
    /// What happened.
    pub what: What,
}

/// What can happen.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each variant explains its fields")]
pub enum What {
    /// The charter's terms. There is a cutoff every 24 hours.
    Founded { first_cutoff: Timestamp, expiry_runs: u32, retention_runs: u32 },
    /// A firm chose that its invoices take part for so many days after it last sent them.
    Chose { firm: FirmIndex, stands_days: u32 },
    /// Both firms entered a change in their accounts.
    Traded { invoice: Invoice, change: Change, cents: i64 },
    /// A firm entered these setoffs as payments, and has now booked all that it was shown up to a run.
    Booked { firm: FirmIndex, through: u32, payments: Vec<(Invoice, i64)> },
    /// A firm wrote these outstanding amounts to the file that it sends from now on.
    Exported { firm: FirmIndex, booked_through: u32, rows: Vec<(Invoice, i64)> },
    /// `firm send` succeeded, with receipts for a run from these servers, and named the invoices that it held back.
    Saved {
        firm: FirmIndex,
        said_booked_through: u32,
        as_stated: bool,
        run: u32,
        servers: Vec<u8>,
        held_back: Vec<Invoice>,
    },
    /// `firm send` refused or held back something, and the firm looked at its accounts again.
    Asked { firm: FirmIndex, question: String },
    /// `firm send` kept failing although the firm told the truth.
    Blocked { firm: FirmIndex, error: String },
    /// A firm read a statement.
    Read { firm: FirmIndex, statement: Statement },
    /// What a stranger learned from a firm's notice of a run to another: a date, and each number's setoff.
    Noticed { firm: FirmIndex, to: FirmIndex, run: u32, date: Date, setoffs: BTreeMap<u32, i64> },
    /// A copy of the firm's folder fetched its statement on the night of the run. The firm does not see it.
    Observed { firm: FirmIndex, statement: Statement },
    /// Every firm's copy has been asked for this run's statement.
    Published { run: u32 },
    /// What a server said while all clocks were right, and before the open run's cutoff.
    Calendar { server: u8, open_run: u32, next_cutoff: Option<Timestamp> },
    /// What the servers said after fewer than five had been up since before a cutoff.
    Outage { published: u32 },
    /// The operators restored the cooperative from a backup, which ended every book. Only here runs have the numbers
    /// that the servers give them: elsewhere they count the nights.
    Restored { last_published: u64, in_the_backup: u64, first_run: u64 },
    /// A fault of servers or a mishap of a firm, for the reader.
    Note(String),
    /// Something that should have worked did not, however often it was tried.
    Failed(String),
}

/// The cutoff of a run, where the first is 1.
pub fn cutoff(first_cutoff: Timestamp, run: u32) -> Timestamp {
    first_cutoff + SignedDuration::from_hours(24 * (i64::from(run) - 1))
}

/// Reads a file with one event a line.
pub fn read(path: &Path) -> anyhow::Result<Vec<Event>> {
    Ok(std::fs::read_to_string(path)?.lines().map(serde_json::from_str).collect::<Result<_, _>>()?)
}
