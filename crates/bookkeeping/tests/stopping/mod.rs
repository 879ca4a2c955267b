//! What a firm's rule makes of evidence, where no bill has had a setoff. The scenes of `gridlock-firm` run the rule itself.

use std::collections::BTreeSet;

use gridlock_book::{Invoice, normalise_firm_id, normalise_number};
use gridlock_bookkeeping::Evidence;

/// The places of the bills that are taken out, and of the others that wait.
pub fn stopped(bills: &[&Invoice], evidence: &[Evidence]) -> [BTreeSet<usize>; 2] {
    let [mut out, mut waiting] = [BTreeSet::new(), BTreeSet::new()];
    for it in evidence {
        let is_with = |bill: &Invoice| {
            bill.side == it.side
                && it.counterparty.iter().all(|id| *id == normalise_firm_id(&bill.counterparty))
        };
        let account = Vec::from_iter((0..bills.len()).filter(|&at| is_with(bills[at])));
        let is_named = |at: &&usize| {
            let number = normalise_number(&bills[**at].number);
            it.numbers.contains(&number) || it.quotes.contains(&number)
        };
        let room: u64 = account
            .iter()
            .filter(is_named)
            .filter(|&&at| out.insert(at))
            .map(|&at| bills[at].amount_cents)
            .sum();
        if it.counterparty.is_none() || it.cents.is_none_or(|cents| cents > room) {
            waiting.extend(account);
        }
    }
    let waiting = &waiting - &out;
    [out, waiting]
}
