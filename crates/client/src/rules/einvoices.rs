//! E-invoices. They show no setoff and no payment, so their amounts only fall, and one whose file has gone counts as paid.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use gridlock_book::{Day, Invoice, MAX_AMOUNT_CENTS};
use gridlock_protocol::RunId;

use super::{
    CreditSource, EInvoice, Extent, Facts, Files, Key, OFFER_DAYS, Payments, Reason, Row, Sender, Sheet,
    Trace,
    deficits::{Deficit, Deficits},
    notes,
    sheet::{parse_day, take_the_earlier_due_date},
};

pub(super) fn read(sheet: &mut Sheet, files: &Files, left_the_ledger: &HashSet<Key>, facts: &Facts) {
    let today = files.given.day;
    let is_whole = files.extent != Extent::Addition;
    let credited = sheet.credits_by_number(|_, source| matches!(source, CreditSource::Note { .. }));
    let choices = sheet.choices;
    let margin = choices.margin();
    let mut present = HashSet::new();
    let mut new = HashSet::new();
    let forgotten = mark_those_that_may_be_forgotten(sheet, files, &credited, facts);
    for invoice in &files.einvoices {
        let key = Key::of(invoice);
        let fresh_start = sheet.fresh_start;
        let row = sheet.row(key);
        let is_new = row.einvoice.is_none();
        let last_open = row.dated.or(Some(row.seen).filter(|_| !is_new || row.pay_day.is_some()));
        let issued = parse_day(&invoice.issued);
        // The issuer's day may begin sooner than the charter's.
        let is_ahead_of = |day: Day| issued.is_some_and(|issued| issued.0 > day.0.saturating_add(1));
        let came_early = row.dated.is_none() && row.issued() == issued && is_ahead_of(row.seen);
        let einvoice =
            row.einvoice.get_or_insert(EInvoice { cents: invoice.amount_cents, ..EInvoice::default() });
        if files.sender == Sender::Person && einvoice.is_reopened && einvoice.is_closed {
            row.payments.clear();
            *einvoice = EInvoice {
                cents: invoice.amount_cents,
                is_closed: false,
                is_reopened: false,
                was_exported: false,
                is_shown_as_paid: false,
                ..*einvoice
            };
        }
        einvoice.cents = einvoice.cents.min(invoice.amount_cents);
        einvoice.is_only_named = false;
        // It may have been paid and forgotten, so it takes up no credit that came meanwhile.
        if is_new
            && has_run_out(invoice, today)
            && files.sender == Sender::Watch
            && credited.contains_key(&key)
        {
            einvoice.cents = einvoice.cents.min(facts.cents_after(RunId(0), &key));
        }
        row.seen = row.seen.max(today);
        let is_a_second_copy = !present.insert(key);
        new.extend(is_new.then_some(key));
        if row.exported.is_some_and(|it| it.cents > 0) {
            // A date that has long passed must not hide the later one that the ledger gives.
            let is_to_come =
                parse_day(&invoice.due).is_some_and(|due| today.0 < due.0.saturating_add(margin));
            if let Some(exported) = row.invoice.as_mut().filter(|it| it.due.is_empty() || is_to_come) {
                take_the_earlier_due_date(exported, invoice);
            }
            continue;
        }
        let mut invoice = invoice.clone();
        // It may be paid on any date that a copy has given, until a person sends it with only a later one.
        let is_its_word = files.sender == Sender::Person && !is_a_second_copy && !invoice.due.is_empty();
        if let Some(old) = row.invoice.as_ref().filter(|_| !is_its_word) {
            take_the_earlier_due_date(&mut invoice, old);
        }
        row.invoice = Some(invoice);
        if files.sender == Sender::Person {
            row.dated = Some(today);
            if last_open.is_some_and(|day| choices.passes_a_pay_day(row, day, today)) {
                row.doubts.raise_anew(Reason::PastPayDay);
            }
        } else if is_new || came_early {
            let is_credible = issued > fresh_start && !is_ahead_of(today);
            row.dated = issued.filter(|_| is_credible).map(|issued| issued.min(today));
        }
    }

    for key in &files.closed {
        sheet
            .rows
            .get_mut(key)
            .into_iter()
            .flat_map(|row| &mut row.einvoice)
            .for_each(|it| it.is_shown_as_paid = true);
    }

    // Setoffs beyond what a payment has left were settled twice, and take the line below zero.
    for &(key, cents) in &files.unpaid_cents {
        if let Some(einvoice) = sheet.rows.get_mut(&key).and_then(|row| row.einvoice.as_mut()) {
            einvoice.cents = einvoice.cents.min(cents);
        }
    }

    for &(key, payments) in &files.bank.payments {
        sheet.rows.entry(key).and_modify(|row| add_payments(row, payments));
    }

    for (own, credit) in sheet.credits.iter_mut().filter(|_| is_whole) {
        if let CreditSource::Note { came_ms, is_in_files, .. } = &mut credit.source {
            *is_in_files &=
                sheet.exports.iter().any(|file| file.sides[own.side as usize] && file.date.ms < *came_ms);
        }
    }
    // What has gone was paid before the credit notes that come with these files, for all that is known.
    // An empty export speaks for both sides, unless the ledger has only ever had the other.
    let has_only_exports = [0, 1].map(|side| {
        let may_have_it = sheet.exported_sides[side] || !sheet.exported_sides[1 - side];
        present.is_empty()
            && sheet.exports.iter().any(|file| file.sides[side] || (may_have_it && file.sides == [false; 2]))
    });
    let gone =
        note_those_gone(sheet, |key| is_whole && !present.contains(key), left_the_ledger, has_only_exports);
    // One that was reopened while its file was away has not gone since.
    let is_news = |key: &&Key| {
        let row = &sheet.rows[*key];
        row.invoice.is_some() || row.einvoice.is_some_and(|it| !it.is_closed)
    };
    let paid = files.closed.iter().chain(left_the_ledger).chain(gone.iter().filter(is_news));
    let is_in = |key: &&Key| sheet.rows.get(key).and_then(|row| row.einvoice).is_some_and(|it| !it.is_out());
    let paid = Vec::from_iter(BTreeSet::from_iter(paid.filter(is_in).copied()));
    let is_shown = HashSet::<_>::from_iter(files.unpaid_cents.iter().map(|(key, _)| key));
    let before = Deficits::of(sheet, facts);
    count_as_paid(sheet, &paid, facts, |key, deficit| {
        let owed = deficit.cents.saturating_sub(before.of_account(key).taken_up_cents);
        if is_shown.contains(key) { owed } else { owed.saturating_sub(deficit.cover_cents) }
    });

    let closing = [forgotten, notes::read(sheet, files, &new, facts)].concat();
    count_as_paid(sheet, &closing, facts, |_, _| 0);
    close_again(sheet, facts);
    for key in &gone {
        if let Some(row) = sheet.rows.get_mut(key).filter(|row| row.exported.is_none()) {
            row.last_billed = row.billed();
            row.invoice = None;
        }
    }
}

/// Statements need not lie together. Of those that may show the same payment, the larger sum counts. One that
/// spans all the others was added up with them, and is less if a payment has come back.
fn add_payments(row: &mut Row, new: Payments) {
    let sum = |all: &mut dyn Iterator<Item = &Payments>| all.fold(0, |sum, it| it.cents.saturating_add(sum));
    let spans_all = row.payments.iter().all(|it| new.days[0] <= it.days[0] && it.days[1] <= new.days[1]);
    if spans_all || new.cents > sum(&mut row.payments.iter().filter(|it| !it.are_apart_from(new))) {
        row.payments.retain(|it| it.are_apart_from(new));
        row.payments.push(new);
    }
    if let (Some(einvoice), Some(invoice), None) = (&mut row.einvoice, &row.invoice, row.exported) {
        einvoice.cents =
            einvoice.cents.min(invoice.amount_cents.saturating_sub(sum(&mut row.payments.iter())));
    }
}

/// The amount of one that was closed unseen may be known by now, and a deficit may have ended.
pub(super) fn close_again(sheet: &mut Sheet, facts: &Facts) {
    let out = sheet.rows.iter().filter(|(_, row)| row.einvoice.is_some_and(EInvoice::is_out));
    let out = Vec::from_iter(out.map(|(&key, _)| key));
    count_as_paid(sheet, &out, facts, |_, deficit| deficit.cents);
}

fn has_run_out(invoice: &Invoice, today: Day) -> bool {
    parse_day(&invoice.issued).is_none_or(|issued| issued.0.saturating_add(OFFER_DAYS) < today.0)
}

/// An e-invoice that seems new counts as paid if it has left a trace, or is as old as one whose mark has ended. Traces
/// make room for newer ones, and know it under any date. The date takes no room, and lasts.
fn mark_those_that_may_be_forgotten(
    sheet: &mut Sheet,
    files: &Files,
    credited: &BTreeMap<Key, u64>,
    facts: &Facts,
) -> Vec<Key> {
    let mut forgotten = Vec::new();
    if files.einvoices.is_empty() {
        return forgotten;
    }
    let last_day = sheet.einvoices_forgotten_through;
    let mut traced = HashSet::<_>::from_iter(sheet.traces.iter().copied());
    let today = files.given.day;
    let may_be_old = |invoice: &Invoice| match parse_day(&invoice.issued) {
        _ if last_day.is_none() => false,
        // A mistyped year does not show that it is new.
        Some(issued) if Some(issued) > last_day => issued.0 > today.0.saturating_add(OFFER_DAYS),
        _ => has_run_out(invoice, today),
    };
    for invoice in &files.einvoices {
        let key = Key::of(invoice);
        let mark = sheet.rows.get(&key);
        if mark.is_some_and(|row| row.einvoice.is_some() || row.exported.is_some()) {
            continue;
        }
        let basis = sheet.basis_of(key.side).min(sheet.said_booked());
        let booked = facts.cents_after(RunId(0), &key) - facts.cents_after(basis, &key);
        let had_fallen = mark
            .and_then(|row| row.lowest_cents)
            .is_some_and(|it| it.saturating_add(booked) < invoice.amount_cents);
        let is_traced = traced.remove(&Trace::of(&key)) || had_fallen;
        if is_traced || (mark.is_none_or(|row| row.pay_day.is_some()) && may_be_old(invoice)) {
            let row = sheet.row(key);
            // It takes up a credit that may have come before its payment, or that would show as a refund.
            let was_paid_first = credited.contains_key(&key) || (is_traced && !row.is_withdrawn);
            let cents = if was_paid_first { facts.cents_after(RunId(0), &key) } else { invoice.amount_cents };
            row.einvoice = Some(EInvoice { cents, ..EInvoice::closed() });
            forgotten.push(key);
        }
    }
    sheet.traces.retain(|trace| traced.contains(trace));
    forgotten
}

/// Gives the e-invoices whose files have gone, and notes for which the ledger speaks from now on.
fn note_those_gone(
    sheet: &mut Sheet,
    has_gone: impl Fn(&Key) -> bool,
    left_the_ledger: &HashSet<Key>,
    has_only_exports: [bool; 2],
) -> Vec<Key> {
    let exported = sheet.rows.iter().filter(|(_, row)| row.exported.is_some());
    let accounts_in_the_ledger: HashSet<Key> = exported.map(|(key, _)| key.account()).collect();
    let mut gone = Vec::new();
    for (key, row) in &mut sheet.rows {
        let Some(einvoice) = &mut row.einvoice else { continue };
        einvoice.was_exported |= row.exported.is_some() || left_the_ledger.contains(key);
        if has_gone(key) {
            einvoice.was_exported |=
                has_only_exports[key.side as usize] || accounts_in_the_ledger.contains(&key.account());
            gone.push(*key);
        }
    }
    gone
}

/// What is left counts as paid. So a later setoff or credit takes the line below zero.
///
/// Up to `taken_off` of its account's deficit counts as taken off that payment, and stays on the line. That shows no
/// refund, and frees no other invoice.
fn count_as_paid(sheet: &mut Sheet, keys: &[Key], facts: &Facts, taken_off: impl Fn(&Key, Deficit) -> u64) {
    for key in keys {
        if let Some(einvoice) = sheet.rows.get_mut(key).and_then(|row| row.einvoice.as_mut()) {
            *einvoice = EInvoice { is_closed: true, is_reopened: false, ..*einvoice };
        }
    }
    if keys.is_empty() {
        return;
    }
    let mut deficits = Deficits::of(sheet, facts);
    for key in keys {
        let Some(einvoice) = sheet.rows.get_mut(key).and_then(|row| row.einvoice.as_mut()) else { continue };
        let settled = deficits.settled_cents(key, *einvoice, facts);
        let mut taken_up = 0;
        let is_known = einvoice.cents < MAX_AMOUNT_CENTS && !einvoice.was_exported;
        if let Some(deficit) = deficits.accounts.get_mut(&key.account()).filter(|_| is_known) {
            taken_up = taken_off(key, *deficit).min(einvoice.cents.saturating_sub(settled));
            deficit.cents -= taken_up;
        }
        einvoice.cents = einvoice.cents.min(settled.saturating_add(taken_up));
    }
}

/// Takes each new setoff into the sheet, so that a later folder needs no old statement.
pub(super) fn count_setoffs(sheet: &mut Sheet, facts: &Facts) {
    for (key, row) in &mut sheet.rows {
        if row.unknown_run(facts).is_none()
            && let Some(einvoice) = &mut row.einvoice
        {
            einvoice.set_off_cents = einvoice.all_set_off_cents(key, facts);
            einvoice.basis = einvoice.basis.max(facts.published);
        }
    }
}
