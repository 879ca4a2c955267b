//! What a person was last told is held back. A confirmation answers only for that, and a sending that has failed has
//! told nobody anything.

use std::collections::HashMap;

use anyhow::{Context, Result};
use gridlock_book::{Entry, Invoice};
use gridlock_client::{Doubt, Firm, Reason};

use crate::taking_part::identity;

const FILE: &str = "shown.json";

pub struct Shown(HashMap<Entry, (String, Reason)>);

impl Shown {
    pub fn of(firm: &Firm) -> Result<Self> {
        let stored = firm.read_file(FILE)?.map(|bytes| serde_json::from_slice(&bytes)).transpose();
        let stored: Option<Vec<(Invoice, Reason)>> = stored.with_context(|| format!("{FILE} is damaged"))?;
        let by_number = |(invoice, reason): (Invoice, _)| (identity(&invoice), (invoice.issued, reason));
        Ok(Self(stored.into_iter().flatten().map(by_number).collect()))
    }

    /// Call it after telling them.
    pub fn note(firm: &Firm, doubts: &[Doubt]) -> Result<()> {
        let shown = Vec::from_iter(doubts.iter().map(|doubt| (&doubt.invoice, doubt.reason)));
        Ok(firm.write_file(FILE, &serde_json::to_vec(&shown)?)?)
    }

    /// Why the invoice with this number and date was held back, if it was.
    pub fn reason(&self, invoice: &Invoice) -> Option<Reason> {
        let (issued, reason) = self.0.get(&identity(invoice))?;
        (*issued == invoice.issued).then_some(*reason)
    }
}
