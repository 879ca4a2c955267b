//! Bills that are about to be paid.

use gridlock_book::Day;
use gridlock_protocol::RunId;
use serde::{Deserialize, Serialize};

use super::{Doubt, Facts, Key, Outcome, Sheet};

/// See [`Change::Pay`](super::Change::Pay).
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Paying {
    /// The bills.
    pub bills: Vec<Bill>,
    /// The last run whose setoffs their amounts show, if the firm has said so.
    pub booked: Option<RunId>,
}

/// One of those.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Bill {
    /// Which.
    pub key: Key,
    /// What the firm was about to pay, if it says.
    pub cents: Option<u64>,
}

/// The mark of a bill that has gone through `pay`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Paid {
    /// When it first did.
    pub on: Day,
    /// The sheet could speak for it until then.
    pub was_clear: bool,
    /// It explains one bank entry, unless evidence has failed to fit in its account since.
    pub awaits_entry: bool,
}

impl Sheet {
    /// An unknown number may be mistyped, or bill another anew. So it stops its account.
    pub(super) fn pay(&mut self, paying: &Paying, facts: &Facts) -> Outcome {
        for &Bill { key, cents } in &paying.bills {
            let row = self.row(key);
            if !row.is_in_files() && row.is_open() {
                self.stop(key.scope(), Doubt::Payment { day: facts.now.day, cents }, facts.now);
            }
        }
        for bill in &paying.bills {
            let row = self.row(bill.key);
            let was_clear = row.is_in_files() && row.is_open() && row.doubts.is_empty();
            row.note_going_out(facts);
            row.paid.get_or_insert(Paid { on: facts.now.day, was_clear, awaits_entry: true });
        }
        Ok(paying.bills.len())
    }
}
