//! The pay days of invoices that have left the firm's files. A bad file may only have hidden one, and its pay day must
//! then come back with it, whoever lists it again.

use anyhow::{Context, Result};
use gridlock_book::{Day, Invoice};
use gridlock_client::{Firm, Listed, PayDays};

/// Where an earlier release kept them.
const OLD_FILE: &str = "pay-days.json";
/// A pay day that is so far past is forgotten.
const KEPT_DAYS: u16 = 366;

/// Those that are stored, as far as `list` does not say otherwise.
fn known(firm: &Firm, list: Vec<Listed>) -> Result<PayDays> {
    let old = firm.read_file(OLD_FILE)?.map(|bytes| serde_json::from_slice::<Vec<(Invoice, Day)>>(&bytes));
    let old = old.transpose().with_context(|| format!("{OLD_FILE} is damaged"))?.unwrap_or_default();
    let mut known = firm.remembered()?.pay_days;
    old.iter().for_each(|(invoice, day)| known.set(invoice, known.of(invoice).or(Some(*day))));
    list.iter().for_each(|it| known.set(&it.invoice, it.pay_day));
    Ok(known)
}

fn store(firm: &Firm, known: &PayDays) -> Result<()> {
    firm.remember_pay_days(known)?;
    if firm.read_file(OLD_FILE)?.is_some_and(|bytes| bytes != b"[]") {
        firm.write_file(OLD_FILE, b"[]")?;
    }
    Ok(())
}

/// Keeps those of invoices that are about to be withdrawn or to give way to another computer's list, or of that list.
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
    list.iter_mut().for_each(|it| it.pay_day = known.of(&it.invoice));

    // All are stored first, so that no crash loses one.
    store(firm, &known)?;
    write(list)?;
    firm.invoices()?.iter().for_each(|it| known.set(&it.invoice, None));
    known.keep_from(Day(firm.today().0.saturating_sub(KEPT_DAYS)));
    store(firm, &known)
}
