//! The pay days of invoices that have left the firm's files. A bad file may only have hidden one, and its pay day must
//! then come back with it, whoever lists it again.

use std::collections::HashMap;

use anyhow::{Context, Result};
use gridlock_book::{Day, Entry, Invoice};
use gridlock_client::{Firm, Listed, keeps_pay_day};

use crate::taking_part::identity;

const FILE: &str = "pay-days.json";
/// A pay day that is so far past is forgotten.
const KEPT_DAYS: u16 = 366;

type Known = HashMap<Entry, (Invoice, Day)>;

/// The stored pay day that holds for this invoice. One that does not stays stored, since the invoice may be misdated.
fn pay_day_of(known: &Known, invoice: &Invoice) -> Option<Day> {
    let (old, day) = known.get(&identity(invoice))?;
    keeps_pay_day(old, *day, invoice).then_some(*day)
}

fn forget(known: &mut Known, invoice: &Invoice) {
    if pay_day_of(known, invoice).is_some() {
        known.remove(&identity(invoice));
    }
}

/// Those that are stored, as far as `list` does not say otherwise.
fn known(firm: &Firm, list: Vec<Listed>) -> Result<Known> {
    let stored = firm.read_file(FILE)?.map(|bytes| serde_json::from_slice::<Vec<(Invoice, Day)>>(&bytes));
    let stored = stored.transpose().with_context(|| format!("{FILE} is damaged"))?.unwrap_or_default();
    let mut known: Known = stored.into_iter().map(|it| (identity(&it.0), it)).collect();
    for Listed { invoice, pay_day, .. } in list {
        match pay_day {
            Some(day) => _ = known.insert(identity(&invoice), (invoice, day)),
            None => forget(&mut known, &invoice),
        }
    }
    Ok(known)
}

fn store(firm: &Firm, known: &Known) -> Result<()> {
    if known.is_empty() && firm.read_file(FILE)?.is_none() {
        return Ok(());
    }
    Ok(firm.write_file(FILE, &serde_json::to_vec(&Vec::from_iter(known.values()))?)?)
}

/// Keeps those of a list that is about to give way to another computer's, or of that computer's.
pub fn keep(firm: &Firm, list: Vec<Listed>) -> Result<()> {
    store(firm, &known(firm, list)?)
}

/// Has `write` put `list` on the firm's list, with the pay days of those that are back, and keeps those of the
/// invoices that this takes off it.
pub fn keeping(
    firm: &Firm,
    mut list: Vec<Listed>,
    write: impl FnOnce(Vec<Listed>) -> Result<()>,
) -> Result<()> {
    let mut known = known(firm, firm.invoices()?)?;
    list.iter_mut().for_each(|it| it.pay_day = pay_day_of(&known, &it.invoice));

    // All are stored first, so that no crash loses one.
    store(firm, &known)?;
    write(list)?;
    firm.invoices()?.iter().for_each(|it| forget(&mut known, &it.invoice));
    known.retain(|_, (_, day)| day.0.saturating_add(KEPT_DAYS) >= firm.today().0);
    store(firm, &known)
}
