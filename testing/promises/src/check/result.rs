//! One run's result, in any kind of history: both sides agree, and it is the largest and above the floor.

use std::collections::BTreeMap;

use gridlock_book::MAX_AMOUNT_CENTS;
use gridlock_economies::{Row, optimum};

use super::{Promise, Verdict};
use crate::history::{Firm, Invoice, Run};

/// What one firm's statement says of one invoice: what was outstanding, and the setoff.
pub(crate) type Lines = BTreeMap<(Invoice, Firm), (u64, u64)>;

/// In cents.
pub(crate) struct Totals {
    pub cleared: u128,
    pub best: u128,
}

/// Judges the lines that took part in a run.
pub(crate) fn check(run: Run, lines: &Lines, must_be_optimal: bool, verdict: &mut Verdict) -> Totals {
    both_sides(run, lines, verdict);
    let mut accounts = Accounts::default();
    let mut rows = Vec::new();
    let mut cleared = 0;
    for (&(invoice, firm), &(outstanding, setoff)) in
        lines.iter().filter(|((it, firm), _)| *firm == it.debtor)
    {
        cleared += u128::from(setoff);
        if counterpart(lines, invoice, firm).is_some() {
            accounts.add(invoice.debtor, invoice.creditor, outstanding, setoff);
            rows.push(Row::new(invoice.debtor as u32, invoice.creditor as u32, outstanding));
        }
    }
    accounts.check_floor(run, verdict);
    let best: u128 = optimum::setoffs(&rows).into_iter().map(u128::from).sum();
    let shortfall = if must_be_optimal { 0 } else { best / 10_000 };
    verdict.require(cleared + shortfall >= best, Promise::Largest, || {
        format!("run {run} cleared {cleared} of {best}")
    });
    verdict.runs += 1;
    verdict.cleared_cents += cleared;
    verdict.optimum_cents += best;
    Totals { cleared, best }
}

/// What the other side's statement says of an invoice, if its book agrees on the outstanding amount.
pub(super) fn counterpart(lines: &Lines, invoice: Invoice, firm: Firm) -> Option<(u64, u64)> {
    lines
        .get(&(invoice, invoice.other_than(firm)))
        .copied()
        .filter(|&(outstanding, _)| outstanding == lines[&(invoice, firm)].0)
}

fn both_sides(run: Run, lines: &Lines, verdict: &mut Verdict) {
    for (&(invoice, firm), &(_, setoff)) in lines {
        let counterpart = counterpart(lines, invoice, firm);
        verdict.require(setoff == counterpart.map_or(0, |(_, setoff)| setoff), Promise::BothSides, || {
            format!("run {run} set off {setoff} on {invoice:?} for firm {firm}; the other side has {counterpart:?}")
        });
    }
}

/// The invoices of one run that both sides confirmed, summed for each debtor and creditor.
#[derive(Default)]
struct Accounts(BTreeMap<(usize, usize), Account>);

#[derive(Clone, Copy, Default)]
struct Account {
    /// As far as one night may set it off.
    owed_cents: u128,
    setoff_cents: u128,
}

impl Accounts {
    fn add(&mut self, debtor: usize, creditor: usize, owed_cents: u64, setoff_cents: u64) {
        let account = self.0.entry((debtor, creditor)).or_default();
        account.owed_cents = (account.owed_cents + u128::from(owed_cents)).min(MAX_AMOUNT_CENTS.into());
        account.setoff_cents += u128::from(setoff_cents);
    }

    /// No two firms are left owing each other, and the total is at least that of netting between pairs.
    fn check_floor(&self, run: u64, verdict: &mut Verdict) {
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
