//! How each e-invoice asks to be paid, and to which of its accounts it may be.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use gridlock_book::FirmTag;
use gridlock_bookkeeping::{Import, Payee, plain_iban};
use gridlock_client::Firm;
use gridlock_client::rules::{Extent, Record};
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

/// A later copy of a bill does not replace the accounts of an earlier one.
pub fn with(mut payees: Payees, import: &Import) -> Payees {
    for (bill, new) in &import.payees {
        let earlier = payees.insert(bill.clone(), new.clone());
        payees
            .entry(bill.clone())
            .and_modify(|it| earlier.iter().for_each(|earlier| it.compare_with(earlier)));
    }
    payees
}

/// See [`Files::accounts`](gridlock_client::rules::Files::accounts).
pub fn accounts_in(payees: &Payees) -> BTreeSet<(FirmTag, Vec<String>)> {
    let with_accounts = payees.iter().filter(|(_, it)| it.all_accounts().next().is_some());
    with_accounts.map(|((id, _), it)| (FirmTag::of(id), it.accounts.clone())).collect()
}

/// For files that are being sent.
pub fn store(firm: &Firm, extent: Extent, import: &Import) -> Result<()> {
    let before = stored(firm);
    let mut payees = with(before.clone(), import);
    payees.retain(|bill, _| extent != Extent::Whole || import.payees.contains_key(bill));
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
    /// For each supplier, those that release 63808975 had trusted. They count as one more document.
    known: BTreeMap<String, BTreeSet<String>>,
}

impl Accounts {
    pub fn of(firm: &Firm) -> Result<Self> {
        Ok(firm.read_json(ACCOUNTS)?.unwrap_or_default())
    }

    pub fn store(&self, firm: &Firm) -> Result<()> {
        Ok(firm.write_json(ACCOUNTS, self)?)
    }

    /// The account to pay a bill to: one that a person has `accepted`, or else that the record allows.
    pub fn choose(
        &self,
        record: &Record,
        supplier: &str,
        payee: &Payee,
        accepted: &[String],
    ) -> Option<String> {
        let tag = FirmTag::of(supplier);
        let is_allowed = |account: &&String| {
            let was_known = self.known.get(supplier).is_none_or(|it| it.contains(*account));
            record.allows(tag, account) && (was_known || record.has_paid_to(tag, account))
        };
        let accepted = payee.all_accounts().find(|it| accepted.contains(it));
        accepted.or_else(|| payee.accounts.iter().find(is_allowed)).cloned()
    }
}

/// One that a person has typed.
pub fn iban(text: &str) -> Result<String> {
    plain_iban(text).ok_or_else(|| Failure::new("bad_account", format!("{text:?} is no valid IBAN")).into())
}
