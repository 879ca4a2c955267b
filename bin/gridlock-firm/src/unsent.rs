//! The invoices that files have given as open since the last book was admitted. When that book expires, they are all
//! that `watch` may keep of the list: the rest may have been paid since.

use std::collections::BTreeSet;

use anyhow::Result;
use gridlock_book::{Entry, Invoice};
use gridlock_client::{Firm, Scope};
use gridlock_protocol::Account;
use serde::{Deserialize, Serialize};

const FILE: &str = "unsent.json";

#[derive(Default, Serialize, Deserialize)]
pub struct Unsent {
    /// The sequence number of that book. A later one has had them, whoever sent it.
    after: u64,
    invoices: BTreeSet<Scope>,
}

fn scope(invoice: &Invoice) -> Scope {
    let Entry { side, counterparty, reference, .. } = invoice.entry();
    (side, counterparty, Some(reference.0))
}

impl Unsent {
    /// Without its file, none is known to be.
    fn after(firm: &Firm, sequence: u64) -> Result<Self> {
        let stored = firm.read_file(FILE)?.and_then(|bytes| serde_json::from_slice::<Self>(&bytes).ok());
        Ok(stored.filter(|it| it.after >= sequence).unwrap_or(Self { after: sequence, ..Self::default() }))
    }

    /// Since the newest book of this account.
    pub fn of(firm: &Firm, account: &Account) -> Result<Self> {
        Self::after(firm, account.sequence)
    }

    pub fn contains(&self, invoice: &Invoice) -> bool {
        self.invoices.contains(&scope(invoice))
    }

    /// Call it when the list has been saved. That may only have repeated the last book, under its old number.
    pub fn forget(firm: &Firm) -> Result<()> {
        Ok(firm.write_file(FILE, &serde_json::to_vec(&Self::default())?)?)
    }

    /// Call it when the listed invoices for which this is true have just been given.
    pub fn note(firm: &Firm, is_given: impl Fn(&Invoice) -> bool) -> Result<()> {
        let mut unsent = Self::after(firm, firm.last_admitted_sequence()?)?;
        unsent
            .invoices
            .extend(firm.invoices()?.iter().map(|it| &it.invoice).filter(|it| is_given(it)).map(scope));
        Ok(firm.write_file(FILE, &serde_json::to_vec(&unsent)?)?)
    }
}
