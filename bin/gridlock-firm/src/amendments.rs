//! Credit notes and corrections of e-invoices, and the invoices that may take the place of what they name.
//!
//! Setoffs are remembered by an invoice's number. If one is credited and issued anew, nothing in the new e-invoice
//! need say so, and both firms would offer the debt again. So after a credit note for an invoice that was set off,
//! all invoices of that firm and side are held back until a person answers. The files may be gone by then, so the
//! firm's folder keeps what they said.

use std::collections::{BTreeSet, HashMap, HashSet};

use anyhow::{Context, Result};
use gridlock_book::{Entry, FirmTag, Invoice, ReferenceTag, Side};
use gridlock_bookkeeping::Amendment;
use gridlock_client::{Basis, Firm, Listed};
use gridlock_protocol::RunId;
use serde::{Deserialize, Serialize};

const FILE: &str = "amendments.json";

/// All that a firm has seen.
#[derive(Default, Serialize, Deserialize)]
pub struct Amendments {
    open: BTreeSet<Amendment>,
    /// Those that concerned no setoff, or that a person has answered for.
    settled: BTreeSet<Amendment>,
}

/// The invoices of one side with one firm, or only the one with this number.
type Scope = (Side, FirmTag, Option<ReferenceTag>);

/// Where the debts that it takes back may return.
fn scope(amendment: &Amendment) -> Scope {
    let number = amendment.is_correction.then(|| ReferenceTag::of(&amendment.number));
    (amendment.side, FirmTag::of(&amendment.counterparty), number)
}

/// The invoices that it names, each with an amount of 0.
pub fn named(amendment: &Amendment) -> impl Iterator<Item = Entry> {
    let (side, counterparty, _) = scope(amendment);
    let invoice = move |number: &String| Entry {
        side,
        counterparty,
        reference: ReferenceTag::of(number),
        amount_cents: 0,
    };
    amendment.amends.iter().map(invoice)
}

fn scopes(listed: &Listed) -> [Scope; 2] {
    let Entry { side, counterparty, reference, .. } = listed.invoice.entry();
    [None, Some(reference)].map(|number| (side, counterparty, number))
}

impl Amendments {
    pub fn of(firm: &Firm) -> Result<Self> {
        let Some(bytes) = firm.read_file(FILE)? else { return Ok(Self::default()) };
        serde_json::from_slice(&bytes).with_context(|| format!("{FILE} is damaged"))
    }

    pub fn store(&self, firm: &Firm) -> Result<()> {
        Ok(firm.write_file(FILE, &serde_json::to_vec(self)?)?)
    }

    /// Adds those that are new to the firm's folder.
    pub fn remember(firm: &Firm, seen: &[Amendment]) -> Result<()> {
        let mut all = Self::of(firm)?;
        let before = all.open.len();
        all.open.extend(seen.iter().filter(|it| !all.settled.contains(it)).cloned());
        if all.open.len() > before { all.store(firm) } else { Ok(()) }
    }

    /// For a list from elsewhere, whose marks are all that tells of the credit notes there.
    pub fn remember_marks(firm: &Firm) -> Result<()> {
        let mut all = Self::of(firm)?;
        let known: HashSet<_> = all.open.iter().map(scope).collect();
        let is_unexplained =
            |it: &Listed| it.may_replace.is_some() && !scopes(it).iter().any(|scope| known.contains(scope));
        let credit_note = |Listed { invoice: Invoice { side, counterparty, .. }, .. }| Amendment {
            side,
            counterparty,
            number: String::new(),
            amount_cents: 0,
            amends: Vec::new(),
            is_correction: false,
        };
        all.open.extend(firm.invoices()?.into_iter().filter(is_unexplained).map(credit_note));
        all.store(firm)
    }

    /// Takes a person's word for those that hold back something on the firm's list. Of others nobody has been asked.
    pub fn confirm(&mut self, firm: &Firm) -> Result<()> {
        let list = firm.invoices()?;
        let held_back = list.iter().filter(|listed| listed.may_replace.is_some());
        let asked: HashSet<_> = held_back.flat_map(scopes).collect();
        self.settled.extend(self.open.extract_if(.., |it| asked.contains(&scope(it))));
        Ok(())
    }

    /// Marks the invoices that may replace one whose setoff their amounts do not show.
    pub fn mark(&mut self, firm: &Firm, list: &mut [Listed]) -> Result<()> {
        if self.open.is_empty() {
            return Ok(());
        }
        let (by_invoice, unknown) = (firm.last_setoffs()?, firm.incomplete_through()?);
        let mut by_firm = HashMap::<_, Option<RunId>>::new();
        for (invoice, &run) in &by_invoice {
            let last = by_firm.entry((invoice.side, invoice.counterparty)).or_default();
            *last = run.max(*last);
        }
        let mut at_stake = HashMap::<Scope, Option<RunId>>::new();
        for amendment in std::mem::take(&mut self.open) {
            let scope @ (side, counterparty, _) = scope(&amendment);
            // A number that was never sent may be a correction's, so like no number at all it may stand for any.
            let of_any = by_firm.get(&(side, counterparty)).copied().flatten().max(unknown);
            let of_named =
                named(&amendment).map(|invoice| by_invoice.get(&invoice).copied().unwrap_or(of_any));
            let run = of_named.max().unwrap_or(of_any);
            let last = at_stake.entry(scope).or_default();
            *last = run.max(*last);
            if run.is_some() { &mut self.open } else { &mut self.settled }.insert(amendment);
        }
        for listed in list {
            let run = scopes(listed).iter().filter_map(|scope| *at_stake.get(scope)?).max();
            listed.may_replace = run.filter(|&run| listed.basis < Basis::AfterRun(run));
        }
        Ok(())
    }
}
