//! Invoices that a person has withdrawn. The firm's files may go on listing them, and `watch` must not send them again.

use std::collections::HashSet;

use anyhow::{Context, Result};
use gridlock_book::{Entry, Invoice};
use gridlock_bookkeeping::Item;
use gridlock_client::Firm;

use crate::taking_part::identity;

const FILE: &str = "withdrawn.json";

fn read(firm: &Firm) -> Result<Vec<Invoice>> {
    let Some(bytes) = firm.read_file(FILE)? else { return Ok(Vec::new()) };
    serde_json::from_slice(&bytes).with_context(|| format!("{FILE} is damaged"))
}

fn listed(firm: &Firm) -> Result<HashSet<Entry>> {
    Ok(firm.invoices()?.iter().map(|listed| identity(&listed.invoice)).collect())
}

fn note(firm: &Firm, more: impl Iterator<Item = Invoice>) -> Result<()> {
    let mut all = read(firm)?;
    let mut known: HashSet<_> = all.iter().map(identity).collect();
    all.extend(more.filter(|invoice| known.insert(identity(invoice))));
    Ok(firm.write_file(FILE, &serde_json::to_vec(&all)?)?)
}

/// `watch` makes its new list from the old one in several steps, and would undo an edit that came between them.
#[cfg(not(target_family = "wasm"))]
pub fn lock_edits(firm: &Firm) -> Result<gridlock_client::Lock> {
    Ok(firm.lock_file("edits.lock")?)
}

/// No `watch` shares a browser's files.
#[cfg(target_family = "wasm")]
pub fn lock_edits(_: &Firm) -> Result<()> {
    Ok(())
}

/// Takes invoices off the list, and says how many.
pub fn withdraw(firm: &Firm, is_unwanted: impl Fn(&Invoice) -> bool) -> Result<usize> {
    let _lock = lock_edits(firm)?;
    note(firm, firm.invoices()?.into_iter().map(|listed| listed.invoice).filter(&is_unwanted))?;
    Ok(firm.withdraw_invoices(is_unwanted)?)
}

/// Notes those of `before` that are no longer listed, after a newer book was taken over.
pub fn note_those_gone(firm: &Firm, before: impl Iterator<Item = Invoice>) -> Result<()> {
    let listed = listed(firm)?;
    note(firm, before.filter(|invoice| !listed.contains(&identity(invoice))))
}

/// Call it when a person has given the whole list.
pub fn forget(firm: &Firm) -> Result<()> {
    Ok(firm.write_file(FILE, b"[]")?)
}

/// Those that were withdrawn and have not been listed again.
pub fn gone(firm: &Firm) -> Result<HashSet<Entry>> {
    let listed = listed(firm)?;
    Ok(read(firm)?.iter().map(identity).filter(|it| !listed.contains(it)).collect())
}

/// Takes out those that are [`gone`], and gives a sentence for each.
pub fn leave_out(firm: &Firm, items: &mut Vec<Item>) -> Result<Vec<String>> {
    let gone = gone(firm)?;
    let describe = |Item { invoice: Invoice { number, counterparty, .. }, .. }| {
        format!(
            "invoice {number} with {counterparty} was withdrawn, and is still in your files. If it is open, send them \
             yourself"
        )
    };
    Ok(items.extract_if(.., |item| gone.contains(&identity(&item.invoice))).map(describe).collect())
}
