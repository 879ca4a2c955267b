//! For each debt, set off + paid + credited + this transfer ≤ billed.
//!
//! Up to four sources say what is billed, each as of some run, and the sum must fit under each: the request, the ledger's
//! list, the e-invoice, and what the last setoff has left. A payment on account counts for each e-invoice that it may be for.

use std::collections::HashSet;

use gridlock_client::BillToPay;
use gridlock_client::rules::{Closed, Facts, Key, Row, Setoff, Transfer};
use gridlock_protocol::RunId;

use super::{Books, Claim, Fault};
use crate::bills::name;

pub(super) fn check(claim: Claim, books: &Books) -> Result<(), Fault> {
    let are_net = HashSet::<_>::from_iter(claim.paying.net_transfers.iter().flat_map(|it| &it.bills));
    let overpaid = claim.paid().find(|&(bill, it)| !fits(bill, it, are_net.contains(&bill.key()), books));
    if let Some((bill, _)) = overpaid {
        return Err(Fault::Overpaid(name(bill)));
    }
    let short = claim.paid().find(|&(bill, it)| claim.is_new && may_fall_short(bill, it, books));
    short.map_or(Ok(()), |(bill, _)| Err(Fault::Unnamed(format!("the rest of {}", name(bill)))))
}

/// A bill that is paid by its list is paid whole. If nobody has said which setoffs that shows, it may have any of them off
/// already, and is then open for more.
fn may_fall_short(bill: &BillToPay, transfer: Transfer, Books { sheet, facts, .. }: &Books) -> bool {
    let key = bill.key();
    let Some((row, list)) = sheet.rows.get(&key).and_then(|row| Some((row, row.exported?))) else {
        return false;
    };
    let is_said = bill.amount_cents.is_some()
        || row.paid.and_then(|it| it.figure?.booked).is_some()
        || row.is_confirmed
        || sheet.inferred_after.is_none();
    let all = setoffs(&key, facts);
    let Some((first, last)) = all.iter().find(|it| it.run > list.basis).zip(all.last()) else { return false };
    let credited = sheet.credits.get(&key).copied().unwrap_or(0);
    !is_said && transfer.cents + transfer.credit_cents + credited + first.cents <= last.left_cents
}

/// A transfer that `is_net` lists credits, which need not be its bills' own. `file` checks that as a whole.
fn fits(bill: &BillToPay, transfer: Transfer, is_net: bool, books: &Books) -> bool {
    let Books { sheet, facts, paid_cents, .. } = books;
    let key = bill.key();
    let unlisted = Row::default();
    let row = sheet.rows.get(&key).unwrap_or(&unlisted);
    // What the firm said when the run was made.
    let booked = row.paid.and_then(|it| it.figure?.booked).unwrap_or_default();
    let paid = i128::from(paid_cents.get(&key).copied().unwrap_or(0)) + i128::from(row.on_account_cents);
    let net = paid + i128::from(transfer.cents);
    let gross = net + i128::from(transfer.credit_cents);
    let credited = i128::from(sheet.credits.get(&key).copied().unwrap_or(0));

    let by_request = bill.amount_cents.map(|it| i128::from(it) - set_off_after(booked, &key, facts));
    let by_files = left_by_the_files(&key, row, booked, facts).map(|it| it - credited);
    let by_setoff = setoffs(&key, facts).last().filter(|it| it.run > facts.before_recent_runs());
    let note = row.credited.zip(row.einvoice).filter(|_| row.exported.is_none());
    let noted = note.map_or(0, |(note, einvoice)| einvoice.cents.saturating_sub(note.net_cents));
    let is_closed = row.closed.is_some_and(|it| note.is_none() || it != Closed::Credited { is_whole: false });

    let Some(left) = by_request.into_iter().chain(by_files).min() else { return false };
    gross <= left
        && by_setoff.is_none_or(|it| gross <= it.left_cents.into())
        && (is_net || by_files.is_none_or(|it| net + i128::from(noted) <= it))
        && !is_closed
}

/// The least that its list and its e-invoice leave after setoffs. The list shows those up to `booked`, or more.
pub(super) fn left_by_the_files(key: &Key, row: &Row, booked: RunId, facts: &Facts) -> Option<i128> {
    let list = row.exported.filter(|it| it.cents > 0 || row.invoice.is_some());
    let by_list = list.map(|it| i128::from(it.cents) - set_off_after(it.basis.max(booked), key, facts));
    let einvoice = row.einvoice.filter(|it| it.is_in_files || row.invoice.is_some());
    let by_einvoice = einvoice
        .map(|it| i128::from(it.cents) - i128::from(it.set_off_cents) - set_off_after(it.basis, key, facts));
    by_list.into_iter().chain(by_einvoice).min()
}

pub(super) fn setoffs<'a>(key: &Key, facts: &'a Facts) -> &'a [Setoff] {
    facts.setoffs.get(key).map_or(&[], Vec::as_slice)
}

/// A sum of erased statements counts only if all its runs are later.
fn set_off_after(run: RunId, key: &Key, facts: &Facts) -> i128 {
    let is_later = |it: &&Setoff| facts.sums.get(&it.run).copied().unwrap_or(it.run) > run;
    setoffs(key, facts).iter().filter(is_later).map(|it| i128::from(it.cents)).sum()
}
