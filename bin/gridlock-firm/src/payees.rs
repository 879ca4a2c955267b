//! How each e-invoice asks to be paid, and to which of its accounts it may be.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use gridlock_book::FirmTag;
use gridlock_bookkeeping::{Import, Payee, Proposal, one_line, plain_iban};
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
        let accepted = payee.all_accounts().find(|it| accepted.contains(it));
        accepted.or_else(|| payee.accounts.iter().find(|it| self.allows(record, supplier, it))).cloned()
    }

    fn allows(&self, record: &Record, supplier: &str, account: &String) -> bool {
        let tag = FirmTag::of(supplier);
        let was_known = self.known.get(supplier).is_none_or(|it| it.contains(account));
        record.allows(tag, account) && (was_known || record.has_paid_to(tag, account))
    }

    /// Fails unless each IBAN at which a proposal pays bills is `accepted`, or allowed by the record. A ledger may have
    /// taken it from a forged document.
    pub fn check(&self, record: &Record, proposal: &Proposal, accepted: &[String]) -> Result<()> {
        let doubtful = BTreeMap::from_iter(proposal.transfers.iter().filter_map(|it| {
            let (supplier, account) = (&it.bills().first()?.counterparty, plain_iban(it.account.as_ref()?)?);
            let is_sound = accepted.contains(&account) || self.allows(record, supplier, &account);
            (!is_sound).then(|| (account, one_line(&it.payee)))
        }));
        if doubtful.is_empty() {
            return Ok(());
        }
        let named = Vec::from_iter(doubtful.iter().map(|(account, payee)| format!("{account} for {payee}")));
        let message = format!(
            "nothing was taken out, so pay nothing. These accounts may not be their suppliers': {}. Documents or earlier \
             payments have others, or this computer lacks some. Ask the suppliers, and then correct your ledger, or give \
             them as new accounts (--new-account)",
            named.join(", ")
        );
        Err(Failure::new("changed_account", message).into())
    }
}

/// The accounts that a person has accepted. One text may have several, parted by commas.
pub fn accepted(texts: &[String]) -> Result<Vec<String>> {
    let all = texts.iter().flat_map(|it| it.split(',')).map(|it| iban(it.trim()));
    all.collect::<Result<_>>().context("nothing was taken out")
}

/// One that a person has typed.
pub fn iban(text: &str) -> Result<String> {
    plain_iban(text).ok_or_else(|| Failure::new("bad_account", format!("{text:?} is no valid IBAN")).into())
}
