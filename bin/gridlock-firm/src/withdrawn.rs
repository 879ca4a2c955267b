//! Invoices that a person has withdrawn. The firm's files may go on listing them, and `watch` must not send them again.
//! Each book carries them, so that they outlast the folder.

use std::collections::{BTreeSet, HashSet};

use anyhow::{Context, Result};
use gridlock_book::{Entry, Invoice, ReferenceTag};
use gridlock_bookkeeping::Item;
use gridlock_client::{Firm, Scope};

use crate::{pay_days, taking_part::identity};

/// Where an earlier release kept them.
const OLD_FILE: &str = "withdrawn.json";

fn scope(invoice: &Invoice) -> Scope {
    let Entry { side, counterparty, reference, .. } = invoice.entry();
    (side, counterparty, Some(reference.0))
}

fn read(firm: &Firm) -> Result<BTreeSet<Scope>> {
    let old = firm.read_file(OLD_FILE)?.map(|bytes| serde_json::from_slice::<Vec<Invoice>>(&bytes));
    let old = old.transpose().with_context(|| format!("{OLD_FILE} is damaged"))?.unwrap_or_default();
    let mut all = firm.remembered()?.withdrawn;
    all.extend(old.iter().map(scope));
    Ok(all)
}

fn store(firm: &Firm, all: &BTreeSet<Scope>) -> Result<()> {
    firm.remember_withdrawn(all)?;
    if firm.read_file(OLD_FILE)?.is_some_and(|bytes| bytes != b"[]") {
        firm.write_file(OLD_FILE, b"[]")?;
    }
    Ok(())
}

fn listed(firm: &Firm) -> Result<HashSet<Entry>> {
    Ok(firm.invoices()?.iter().map(|listed| identity(&listed.invoice)).collect())
}

fn note(firm: &Firm, more: impl Iterator<Item = Invoice>) -> Result<()> {
    let mut all = read(firm)?;
    all.extend(more.map(|invoice| scope(&invoice)));
    store(firm, &all)
}

/// A new list is made from the old one in several steps, and would undo whatever came between them.
#[cfg(not(target_family = "wasm"))]
pub fn lock_edits(firm: &Firm) -> Result<gridlock_client::Lock> {
    Ok(firm.lock_file("edits.lock")?)
}

/// No `watch` shares a browser's files.
#[cfg(target_family = "wasm")]
pub fn lock_edits(_: &Firm) -> Result<()> {
    Ok(())
}

/// Takes invoices off the list, and says how many. Their pay days are kept, since files may list them again.
pub fn withdraw(firm: &Firm, is_unwanted: impl Fn(&Invoice) -> bool) -> Result<usize> {
    let _lock = lock_edits(firm)?;
    let mut leaving = firm.invoices()?;
    leaving.retain(|listed| is_unwanted(&listed.invoice));
    note(firm, leaving.iter().map(|listed| listed.invoice.clone()))?;
    if !leaving.is_empty() {
        pay_days::keep(firm, leaving)?;
    }
    Ok(firm.withdraw_invoices(is_unwanted)?)
}

/// Notes those of `before` that are no longer listed, after a newer book was taken over.
pub fn note_those_gone(firm: &Firm, before: impl Iterator<Item = Invoice>) -> Result<()> {
    let listed = listed(firm)?;
    note(firm, before.filter(|invoice| !listed.contains(&identity(invoice))))
}

/// Call it when a person has given the whole list. What that lacks stays withdrawn. Where only the firm is known, the
/// list answers for that firm and side by having any invoice of theirs.
pub fn forget_listed(firm: &Firm) -> Result<()> {
    let listed: BTreeSet<_> = firm.invoices()?.iter().map(|it| scope(&it.invoice)).collect();
    let firms: BTreeSet<Scope> =
        listed.iter().map(|&(side, counterparty, _)| (side, counterparty, None)).collect();
    let mut all = read(firm).unwrap_or_default();
    all.retain(|it| !listed.contains(it) && !firms.contains(it));
    store(firm, &all)
}

/// Those that are known to be withdrawn, and have not been listed again.
pub fn gone(firm: &Firm) -> Result<HashSet<Entry>> {
    let listed = listed(firm)?;
    let entry = |(side, counterparty, number): Scope| {
        Some(Entry { side, counterparty, reference: ReferenceTag(number?), amount_cents: 0 })
    };
    Ok(read(firm)?.into_iter().filter_map(entry).filter(|it| !listed.contains(it)).collect())
}

/// Takes out those that are or may be [`gone`], and gives a sentence for each.
pub fn leave_out(firm: &Firm, items: &mut Vec<Item>) -> Result<Vec<String>> {
    let (withdrawn, listed) = (read(firm)?, listed(firm)?);
    let may_be_gone = |Item { invoice, .. }: &mut Item| {
        let it @ (side, counterparty, _) = scope(invoice);
        !listed.contains(&identity(invoice))
            && (withdrawn.contains(&it) || withdrawn.contains(&(side, counterparty, None)))
    };
    let describe = |Item { invoice, .. }| {
        let was = if withdrawn.contains(&scope(&invoice)) { "was" } else { "may have been" };
        let Invoice { number, counterparty, .. } = invoice;
        format!(
            "invoice {number} with {counterparty} {was} withdrawn, and is still in your files. If it is open, send them \
             yourself"
        )
    };
    Ok(items.extract_if(.., may_be_gone).map(describe).collect())
}
