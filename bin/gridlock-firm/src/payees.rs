//! The account numbers that e-invoices give, and those that payment runs have paid to. They are only in the folder.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use gridlock_bookkeeping::{Import, Payee, plain_iban};
use gridlock_client::{Firm, rules::Extent};
use serde::{Deserialize, Serialize};

use crate::failure::Failure;

const PAYEES: &str = "payees.json";
const ACCOUNTS: &str = "accounts.json";

/// By each bill's firm and number, both normalised.
pub type Payees = BTreeMap<(String, String), Payee>;

/// Those of the e-invoices that were last sent from here. If that file is damaged, the next sending mends it.
pub fn stored(firm: &Firm) -> Payees {
    firm.read_json::<Vec<_>>(PAYEES).ok().flatten().into_iter().flatten().collect()
}

/// For files that are being sent.
pub fn store(firm: &Firm, extent: Extent, import: &Import) -> Result<()> {
    let before = stored(firm);
    let mut payees = if extent == Extent::Whole { Payees::new() } else { before.clone() };
    payees.extend(import.payees.clone());
    if payees != before {
        firm.write_json(PAYEES, &Vec::from_iter(payees))?;
    }
    Ok(())
}

/// What a payment run remembers for the next.
#[derive(Default, Serialize, Deserialize)]
pub struct Accounts {
    /// The firm's own.
    pub own: Option<String>,
    /// For each supplier, the ones that it has been paid to.
    known: BTreeMap<String, BTreeSet<String>>,
}

impl Accounts {
    pub fn of(firm: &Firm) -> Result<Self> {
        Ok(firm.read_json(ACCOUNTS)?.unwrap_or_default())
    }

    pub fn store(&self, firm: &Firm) -> Result<()> {
        Ok(firm.write_json(ACCOUNTS, self)?)
    }

    /// The account to pay a bill to. Anybody can forge an e-invoice, so it must be one that its supplier has had, or
    /// that the firm has `accepted`. A new supplier has those of its first bill.
    pub fn choose(&mut self, supplier: &str, payee: &Payee, accepted: &[String]) -> Option<String> {
        payee.accounts.first()?;
        let known =
            self.known.entry(supplier.to_owned()).or_insert_with(|| payee.accounts.iter().cloned().collect());
        known.extend(payee.accounts.iter().filter(|it| accepted.contains(it)).cloned());
        payee.accounts.iter().find(|it| known.contains(*it)).cloned()
    }
}

/// One that a person has typed.
pub fn iban(text: &str) -> Result<String> {
    plain_iban(text).ok_or_else(|| Failure::new("bad_account", format!("{text:?} is no valid IBAN")).into())
}
