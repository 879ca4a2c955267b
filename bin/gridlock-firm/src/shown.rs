//! What a person was last told is held back. A confirmation answers only for that, and a sending that has failed has
//! told nobody anything.

use std::collections::{HashMap, HashSet};

use anyhow::{Context, Result};
use gridlock_book::{Entry, FirmTag, Invoice};
use gridlock_client::{Doubt, Firm, Reason};

use crate::taking_part::identity;

const FILE: &str = "shown.json";

pub struct Shown(HashMap<Entry, (String, Reason)>);

fn read(firm: &Firm) -> Result<Vec<(Invoice, Reason)>> {
    let Some(bytes) = firm.read_file(FILE)? else { return Ok(Vec::new()) };
    serde_json::from_slice(&bytes).with_context(|| format!("{FILE} is damaged"))
}

impl Shown {
    pub fn of(firm: &Firm) -> Result<Self> {
        let by_number = |(invoice, reason): (Invoice, _)| (identity(&invoice), (invoice.issued, reason));
        Ok(Self(read(firm)?.into_iter().map(by_number).collect()))
    }

    /// Call it after telling them.
    pub fn note(firm: &Firm, doubts: &[Doubt]) -> Result<()> {
        let shown = Vec::from_iter(doubts.iter().map(|doubt| (&doubt.invoice, doubt.reason)));
        Ok(firm.write_file(FILE, &serde_json::to_vec(&shown)?)?)
    }

    /// After a new credit note from or to these firms, an answer to the earlier question would cover that one too.
    pub fn forget_credit_notes(firm: &Firm, with: &HashSet<FirmTag>) -> Result<()> {
        let mut shown = read(firm)?;
        shown.retain(|(invoice, reason)| {
            *reason != Reason::MayReplace || !with.contains(&invoice.entry().counterparty)
        });
        Ok(firm.write_file(FILE, &serde_json::to_vec(&shown)?)?)
    }

    /// Why the invoice with this number and date was held back, if it was.
    pub fn reason(&self, invoice: &Invoice) -> Option<Reason> {
        let (issued, reason) = self.0.get(&identity(invoice))?;
        (*issued == invoice.issued).then_some(*reason)
    }
}
