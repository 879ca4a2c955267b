//! Read back, the file has just the transfers that the firm is told of, in their order.

use std::collections::BTreeSet;

use gridlock_bookkeeping::{Proposal, ReadTransfer, read_back};
use gridlock_client::BillToPay;

use super::{Claim, Fault};

/// ISO 20022 cuts an id after so many characters.
const ID_CHARS: usize = 35;

pub(super) fn check(claim: Claim, currency: &str) -> Result<(), Fault> {
    let read = claim.file.map(read_back).transpose().map_err(|it| Fault::Unreadable(it.to_string()))?;
    let read = read.unwrap_or_default();
    let matches = match claim.proposal {
        Some((proposal, others)) => of_a_proposal(claim, proposal, others, &read, currency),
        None => of_our_own(claim, &read, currency),
    };
    let surplus = (read.len() > matches.len()).then_some(matches.len());
    matches.iter().position(|it| !it).or(surplus).map_or(Ok(()), |at| Err(Fault::WrongTransfer(at + 1)))
}

/// For each transfer that the file should have, whether it has. There is one for each bill.
fn of_our_own(claim: Claim, read: &[ReadTransfer], currency: &str) -> Vec<bool> {
    let is_csv = claim.file.is_some_and(|it| !it.starts_with('<'));
    let names = |it: &ReadTransfer, BillToPay { counterparty, number, .. }: &BillToPay| match is_csv {
        true => it.payees.iter().any(|id| are_alike(id, counterparty)) && are_alike(&it.id, number),
        false => are_alike(&it.id, &String::from_iter(number.chars().take(ID_CHARS))),
    };
    let matches = claim.paid().enumerate().map(|(at, (bill, transfer))| {
        let account = claim.paying.accounts.get(&bill.key()).map_or("", String::as_str);
        let expected = (transfer.cents, currency, account);
        read.get(at).is_some_and(|it| (it.cents, &*it.currency, &*it.account) == expected && names(it, bill))
    });
    matches.collect()
}

/// Neither kind of file keeps every other character.
fn are_alike(one: &str, other: &str) -> bool {
    one.chars().filter(char::is_ascii_alphanumeric).eq(other.chars().filter(char::is_ascii_alphanumeric))
}

/// Likewise. A transfer passes unchanged, or has what is paid on its bills, which is net of all its credits.
fn of_a_proposal(
    claim: Claim,
    proposal: &Proposal,
    others: &BTreeSet<usize>,
    read: &[ReadTransfer],
    currency: &str,
) -> Vec<bool> {
    let mut figures = claim.transfers.iter().map(|it| it.unwrap_or_default());
    let mut matches = Vec::new();
    for (place, asked) in (1..).zip(&proposal.transfers) {
        let own = Vec::from_iter(figures.by_ref().take(asked.bills().len()));
        let found = read.get(matches.len()).filter(|it| it.payees.contains(&asked.payee));
        let paid = sum(own.iter().map(|it| it.cents));
        if others.contains(&place) && asked.cents > 0 {
            matches.push(own.is_empty() && found.is_some_and(|it| it.cents == asked.cents));
        } else if paid > 0 {
            let shares = Vec::from_iter(own.iter().map(|it| it.cents + it.credit_cents).filter(|&it| it > 0));
            let is_net = paid + sum(asked.credits.iter().map(|it| it.cents)) <= sum(shares.iter().copied());
            let has_its_shares = |found: &Vec<u64>| found.iter().filter(|&&it| it > 0).eq(&shares);
            matches.push(found.is_some_and(|it| {
                (u128::from(it.cents), &*it.currency) == (paid, currency)
                    && is_net
                    && it.shares.as_ref().is_none_or(has_its_shares)
            }));
        }
    }
    matches
}

fn sum(cents: impl Iterator<Item = u64>) -> u128 {
    cents.map(u128::from).sum()
}
