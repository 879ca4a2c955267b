//! Judges a result in the clear. It shares no code with the circuit.

use crate::Economy;

/// The sums of a valid result.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Totals {
    /// Invoices with an amount that both sides confirmed.
    pub confirmed_invoices: usize,
    /// Their sum.
    pub confirmed_cents: u128,
    /// Invoices that were set off, in whole or in part.
    pub cleared_invoices: usize,
    /// The sum of the setoffs.
    pub cleared_cents: u128,
}

/// How a result breaks the promises.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say what each field is")]
pub enum Violation {
    #[error("there are {setoffs} setoffs for {rows} invoices")]
    WrongCount { setoffs: usize, rows: usize },
    #[error(
        "invoice {invoice} has a setoff of {setoff_cents} cents, but both sides confirmed {capacity_cents}"
    )]
    OverInvoice { invoice: String, setoff_cents: u64, capacity_cents: u64 },
    #[error("the net position of firm {firm} changes by {change_cents} cents")]
    Unbalanced { firm: String, change_cents: i128 },
}

/// Checks that each setoff is within what both sides confirmed, and that every firm balances.
pub fn check(economy: &Economy, setoffs: &[u64]) -> Result<Totals, Violation> {
    if setoffs.len() != economy.rows().len() {
        return Err(Violation::WrongCount { setoffs: setoffs.len(), rows: economy.rows().len() });
    }
    let (mut totals, mut changes) = (Totals::default(), vec![0_i128; economy.firms().len()]);
    let capacities = economy.capacities_cents();
    for (place, (row, &setoff_cents)) in economy.rows().iter().zip(setoffs).enumerate() {
        let capacity_cents = capacities[place];
        if setoff_cents > capacity_cents {
            let invoice = economy.invoice_id(place).into();
            return Err(Violation::OverInvoice { invoice, setoff_cents, capacity_cents });
        }
        changes[row.debtor as usize] += i128::from(setoff_cents);
        changes[row.creditor as usize] -= i128::from(setoff_cents);
        totals.confirmed_invoices += usize::from(capacity_cents > 0);
        totals.confirmed_cents += u128::from(capacity_cents);
        totals.cleared_invoices += usize::from(setoff_cents > 0);
        totals.cleared_cents += u128::from(setoff_cents);
    }
    match changes.iter().zip(economy.firms()).find(|&(&change, _)| change != 0) {
        Some((&change_cents, firm)) => Err(Violation::Unbalanced { firm: firm.clone(), change_cents }),
        None => Ok(totals),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Row;

    #[test]
    fn each_broken_promise_is_caught() {
        let economy = Economy::numbered(vec![
            Row::new(0, 1, 10),
            Row::new(1, 0, 7),
            Row { creditor_confirms: false, ..Row::new(1, 0, 3) },
            Row { creditor_amount_cents: 4, ..Row::new(1, 0, 3) },
            Row::new(1, 1, 3),
        ]);
        assert_eq!(check(&economy, &[7, 7, 0, 0, 0]).unwrap().cleared_cents, 14);
        for over in [[8, 8, 0, 0, 0], [8, 7, 1, 0, 0], [8, 7, 0, 1, 0], [7, 7, 0, 0, 1]] {
            assert!(matches!(check(&economy, &over), Err(Violation::OverInvoice { .. })));
        }
        assert!(matches!(check(&economy, &[7, 6, 0, 0, 0]), Err(Violation::Unbalanced { .. })));
        assert!(matches!(check(&economy, &[7, 7]), Err(Violation::WrongCount { .. })));
    }
}
