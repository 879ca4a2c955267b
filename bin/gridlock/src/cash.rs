//! What `demo` and `rehearse` say of a night with a fund.

use gridlock_economies::{Economy, Totals};
use serde::Serialize;

use crate::words::money;

/// The fund's part in a result.
#[derive(Serialize)]
pub struct Cash {
    deposits_cents: u128,
    /// By how much the deposits that fell have fallen.
    moved_cents: u128,
    /// The fund's rows, which are no debts.
    #[serde(skip)]
    pub nominal: Totals,
    /// For each firm, by how much its deposit has fallen, and by how much it has risen.
    #[serde(skip)]
    pub net_lines: Vec<[u64; 2]>,
}

impl Cash {
    /// `with_fund` is `economy` [with a fund](Economy::with_a_fund), and has these setoffs.
    pub fn of(economy: &Economy, with_fund: &Economy, setoffs: &[u64]) -> Self {
        let fund = economy.firms().len();
        let mut nominal = Totals::default();
        let mut deposits_cents = 0;
        let mut lines = vec![[0_u64; 2]; fund];
        for (row, &cents) in with_fund.rows().iter().zip(setoffs).skip(economy.rows().len()) {
            nominal.confirmed_invoices += 1;
            nominal.confirmed_cents += u128::from(row.amount_cents);
            nominal.cleared_invoices += usize::from(cents > 0);
            nominal.cleared_cents += u128::from(cents);
            if row.debtor as usize == fund {
                deposits_cents += u128::from(row.amount_cents);
                lines[row.creditor as usize][0] = cents;
            } else {
                lines[row.debtor as usize][1] = cents;
            }
        }
        let net = |[fall, rise]: [u64; 2]| [fall.saturating_sub(rise), rise.saturating_sub(fall)];
        let net_lines = Vec::from_iter(lines.into_iter().map(net));
        let moved_cents = net_lines.iter().map(|it| u128::from(it[0])).sum();
        Self { deposits_cents, moved_cents, nominal, net_lines }
    }

    pub fn print(&self) {
        println!(
            "Of deposits of {} with a fund, {} changed hands. The fund's rows are not counted above.",
            money(self.deposits_cents),
            money(self.moved_cents)
        );
    }
}
