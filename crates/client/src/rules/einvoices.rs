//! E-invoices. They show no setoff and no payment, so the sheet takes the setoffs off, and one whose file has gone counts
//! as paid. Their place in the folder is the firm's word, which only a person renews.

use std::collections::HashSet;

use gridlock_book::{Day, Invoice, Side};
use gridlock_protocol::RunId;

use super::{
    Closed, Doubt, EInvoice, Extent, Facts, Files, Key, OFFER_DAYS, Row, Sender, Sheet, Trace,
    lists::Listed,
    sheet::{parse_day, take_the_earlier_due_date},
};

/// An e-invoice that is due at once may come so much later, and not have been paid.
const DAYS_TO_ARRIVE: u16 = 7;

/// Gives those that were not listed before.
pub(super) fn read(sheet: &mut Sheet, files: &Files, listed: &Listed, facts: &Facts) -> Vec<Key> {
    let today = files.given.day;
    let choices = sheet.choices;
    let mut present = HashSet::new();
    let mut arrived = Vec::new();
    close_those_that_return(sheet, files, listed, facts);
    for invoice in &files.einvoices {
        let key = Key::of(invoice);
        let fresh_start = sheet.fresh_start;
        let row = sheet.row(key);
        let is_new = row.einvoice.is_none();
        let issued = parse_day(&invoice.issued);
        // The issuer's day may begin sooner than the charter's.
        let is_ahead_of = |day: Day| issued.is_some_and(|issued| issued.0 > day.0.saturating_add(1));
        let came_early = row.dated.is_none() && row.issued() == issued && is_ahead_of(row.seen);
        let einvoice =
            row.einvoice.get_or_insert(EInvoice { cents: invoice.amount_cents, ..EInvoice::default() });
        einvoice.cents = einvoice.cents.min(invoice.amount_cents);
        einvoice.is_in_files = true;
        einvoice.was_exported |= row.exported.is_some() || listed.gone.contains_key(&key);
        row.seen = row.seen.max(today);
        let is_a_second_copy = !present.insert(key);
        if row.exported.is_some_and(|it| it.cents > 0) {
            // A date that has long passed must not hide the later one that the ledger gives.
            let is_to_come =
                parse_day(&invoice.due).is_some_and(|due| today.0 < due.0.saturating_add(choices.margin()));
            if let Some(exported) = row.invoice.as_mut().filter(|it| it.due.is_empty() || is_to_come) {
                take_the_earlier_due_date(exported, invoice);
            }
            continue;
        }
        let is_overdue =
            parse_day(&invoice.due).is_some_and(|due| due.0.saturating_add(DAYS_TO_ARRIVE) < today.0);
        let mut invoice = invoice.clone();
        // It may be paid on any date that a copy has given, until a person sends it with only a later one.
        let is_its_word = files.sender == Sender::Person && !is_a_second_copy && !invoice.due.is_empty();
        if let Some(old) = row.invoice.as_ref().filter(|_| !is_its_word) {
            take_the_earlier_due_date(&mut invoice, old);
        }
        arrived.extend(row.invoice.replace(invoice).is_none().then_some(key));
        if files.sender == Sender::Person {
            let pay_day = choices.next_pay_day(row, row.dated.unwrap_or_default());
            if pay_day.is_none_or(|day| today < day) || (is_new && row.pay_day.is_none()) {
                row.dated = Some(today);
                row.doubts.remove(&Doubt::CameOverdue);
            }
        } else if is_new || came_early {
            let is_credible = issued > fresh_start && !is_ahead_of(today);
            row.dated = issued.filter(|_| is_credible).map(|issued| issued.min(today));
            if is_overdue {
                row.doubt(Doubt::CameOverdue);
            }
        }
    }

    for key in &files.closed {
        let is_closed_by_it = |row: &&mut Row| {
            row.exported.map_or(row.einvoice.is_some(), |it| it.cents == 0 && row.invoice.is_some())
        };
        let Some(row) = sheet.rows.get_mut(key).filter(is_closed_by_it) else { continue };
        let is_a_part =
            files.lowered.get(key).is_some_and(|&cents| Some(cents.into()) < row.line(key, facts));
        row.close(if is_a_part { Closed::PartPaid } else { Closed::Paid }, facts);
    }
    let is_whole = files.extent != Extent::Addition;
    // The ledger speaks for what goes if it has that account, or is all that is given.
    let exported = sheet.rows.iter().filter(|(_, row)| row.exported.is_some());
    let in_the_ledger = HashSet::<_>::from_iter(
        exported.map(|(key, _)| key).chain(sheet.credits.keys()).map(|key| key.account()),
    );
    let has_only_lists = Side::BOTH.map(|side| {
        let may_have_it = sheet.exported_sides[side as usize] || sheet.exported_sides == [false; 2];
        present.is_empty() && may_have_it && sheet.exports.iter().any(|it| it.speaks_for(side))
    });
    for (key, row) in sheet.rows.iter_mut().filter(|(key, _)| is_whole && !present.contains(key)) {
        let Some(einvoice) = row.einvoice.as_mut() else { continue };
        let was_there = std::mem::take(&mut einvoice.is_in_files) || listed.gone.contains_key(key);
        einvoice.was_exported |= has_only_lists[key.side as usize] || in_the_ledger.contains(&key.account());
        if row.exported.is_some() {
            row.einvoice = None;
        } else if was_there {
            let seen = row.seen;
            row.close(Closed::Gone, facts);
            row.seen = seen;
            row.last_billed = row.billed();
            row.invoice = None;
        }
    }
    arrived
}

fn has_run_out(invoice: &Invoice, today: Day) -> bool {
    parse_day(&invoice.issued).is_none_or(|issued| issued.0.saturating_add(OFFER_DAYS) < today.0)
}

/// An e-invoice counts as paid if its number has left the list or a trace, or it is as old as one whose mark has ended.
/// Traces make room for newer ones, and know it under any date. The date takes no room, and lasts.
///
/// One that first comes just as all the list's rows of its side go may have taken its place, and only waits.
fn close_those_that_return(sheet: &mut Sheet, files: &Files, listed: &Listed, facts: &Facts) {
    if files.einvoices.is_empty() {
        return;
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
        let has_left = listed.gone.contains_key(&key);
        if mark.is_some_and(|row| row.exported.is_some() || (row.einvoice.is_some() && !has_left)) {
            continue;
        }
        let basis = sheet.basis_of(key.side).min(sheet.said_booked());
        let booked = facts.cents_after(RunId(0), &key) - facts.cents_after(basis, &key);
        let last_cents = mark.and_then(|row| row.lowest_cents).or(listed.gone.get(&key).copied());
        let had_fallen = last_cents.is_some_and(|it| it.saturating_add(booked) < invoice.amount_cents);
        let is_traced = traced.remove(&Trace::of(&key)) || had_fallen || has_left;
        let is_side_listed = sheet.exports.iter().any(|it| !it.is_away() && it.sides[key.side as usize]);
        if has_left && !had_fallen && !is_side_listed && mark.is_some_and(|row| row.einvoice.is_none()) {
            sheet.row(key).doubt(Doubt::LeftTheList);
        } else if is_traced || (mark.is_none_or(|row| row.pay_day.is_some()) && may_be_old(invoice)) {
            sheet.row(key).close(Closed::Gone, facts);
        }
    }
    sheet.traces.retain(|trace| traced.contains(trace));
}

/// Takes each new setoff into the sheet, so that a later folder needs no old statement. One that came after its
/// e-invoice was paid or credited has settled that twice, and stops its account.
pub(super) fn count_setoffs(sheet: &mut Sheet, facts: &Facts) {
    let mut late = Vec::new();
    for (key, row) in sheet.rows.iter_mut().filter(|(_, row)| row.unknown_run(facts).is_none()) {
        let Some(einvoice) = &mut row.einvoice else { continue };
        if row.closed.is_some() && row.exported.is_none() {
            late.extend(
                facts.setoffs_after(einvoice.basis.max(row.out_after), key).last().map(|it| (*key, it.run)),
            );
        }
        einvoice.set_off_cents = einvoice.all_set_off_cents(key, facts);
        einvoice.basis = einvoice.basis.max(facts.published);
    }
    for (key, run) in late {
        sheet.stop(key.scope(), Doubt::LateSetoff(run), facts.now);
    }
}
