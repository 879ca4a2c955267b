//! The floor under every result, which holds whatever anybody books.

use std::collections::BTreeMap;

use super::{Promise, Verdict};

/// The invoices of one run that both sides confirmed, summed for each debtor and creditor.
#[derive(Default)]
pub(crate) struct Accounts(BTreeMap<(usize, usize), Account>);

#[derive(Clone, Copy, Default)]
struct Account {
    owed_cents: u128,
    setoff_cents: u128,
}

impl Accounts {
    pub fn add(&mut self, debtor: usize, creditor: usize, owed_cents: u64, setoff_cents: u64) {
        let account = self.0.entry((debtor, creditor)).or_default();
        account.owed_cents += u128::from(owed_cents);
        account.setoff_cents += u128::from(setoff_cents);
    }

    /// No two firms are left owing each other, and the total is at least that of netting between pairs.
    pub fn check_floor(&self, run: u64, verdict: &mut Verdict) {
        let is_open = |account: Account| account.setoff_cents < account.owed_cents;
        let (mut cleared, mut by_pairs) = (0, 0);
        for (&(debtor, creditor), &there) in &self.0 {
            let back = self.0.get(&(creditor, debtor)).copied().unwrap_or_default();
            verdict.require(debtor > creditor || !is_open(there) || !is_open(back), Promise::Floor, || {
                format!("run {run} left firms {debtor} and {creditor} owing each other")
            });
            cleared += there.setoff_cents;
            by_pairs += there.owed_cents.min(back.owed_cents);
        }
        verdict.require(cleared >= by_pairs, Promise::Floor, || {
            format!("run {run} cleared {cleared}, and netting between pairs clears {by_pairs}")
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Firms 0 and 1 owe each other 50 and 30, and so do 2 and 3. Firm 4 lies on a circle with 0 and 1.
    fn violations(setoffs: [u64; 6]) -> usize {
        let debts = [(0, 1, 50), (1, 0, 30), (2, 3, 50), (3, 2, 30), (1, 4, 50), (4, 0, 50)];
        let (mut accounts, mut verdict) = (Accounts::default(), Verdict::default());
        for ((debtor, creditor, cents), setoff) in debts.into_iter().zip(setoffs) {
            accounts.add(debtor, creditor, cents, setoff);
        }
        accounts.check_floor(1, &mut verdict);
        verdict.violations.len()
    }

    #[test]
    fn a_cent_left_both_ways_or_a_total_below_the_pairs() {
        assert_eq!(violations([30, 30, 30, 30, 0, 0]), 0);
        assert_eq!(violations([50, 0, 30, 30, 50, 50]), 0);
        assert_eq!(violations([50, 0, 29, 29, 50, 50]), 1);
        assert_eq!(violations([50, 0, 0, 30, 0, 0]), 1);
    }
}
