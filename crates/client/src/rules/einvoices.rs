//! E-invoices. They show no setoff and no payment, so their amounts only fall, and one whose file has gone counts as paid.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use gridlock_book::{Day, FirmTag, Invoice, normalise_firm_id};
use gridlock_protocol::RunId;

use super::{
    Credit, CreditSource, EInvoice, Extent, Facts, Files, Key, Moment, Note, NoteKind, OFFER_DAYS, Row,
    Sender, Sheet, Trace, sheet::parse_day,
};

pub(super) fn read(sheet: &mut Sheet, files: &Files, left_the_ledger: &HashSet<Key>, facts: &Facts) {
    let today = files.given.day;
    let is_whole = files.extent != Extent::Addition;
    let credited = sheet.credits_by_number(|_, source| matches!(source, CreditSource::Note { .. }));
    let mut present = HashSet::new();
    let mut new = HashSet::new();
    mark_those_that_may_be_forgotten(sheet, files, &credited, facts);
    for invoice in &files.einvoices {
        let key = Key::of(invoice);
        let fresh_start = sheet.fresh_start;
        let row = sheet.row(key);
        let is_new = row.einvoice.is_none();
        let einvoice =
            row.einvoice.get_or_insert(EInvoice { cents: invoice.amount_cents, ..EInvoice::default() });
        if files.sender == Sender::Person && einvoice.is_reopened {
            *einvoice = EInvoice {
                cents: invoice.amount_cents,
                is_closed: false,
                is_reopened: false,
                was_exported: false,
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
            einvoice.cents = 0;
        }
        row.seen = row.seen.max(today);
        present.insert(key);
        new.extend(is_new.then_some(key));
        if row.exported.is_some_and(|it| it.cents > 0) {
            continue;
        }
        row.invoice = Some(invoice.clone());
        if files.sender == Sender::Person {
            row.dated = Some(today);
        } else if is_new {
            // The issuer's day may begin sooner than the charter's.
            let is_credible =
                |&issued: &Day| Some(issued) > fresh_start && issued.0 <= today.0.saturating_add(1);
            row.dated = parse_day(&invoice.issued).filter(is_credible).map(|issued| issued.min(today));
        }
    }

    // Setoffs beyond what a payment has left were settled twice, and take the line below zero.
    for &(key, cents) in &files.unpaid_cents {
        if let Some(einvoice) = sheet.rows.get_mut(&key).and_then(|row| row.einvoice.as_mut()) {
            einvoice.cents = einvoice.cents.min(cents);
        }
    }

    for (own, credit) in sheet.credits.iter_mut().filter(|_| is_whole) {
        if let CreditSource::Note { came_ms, is_in_files, .. } = &mut credit.source {
            *is_in_files &=
                sheet.exports.iter().any(|file| file.sides[own.side as usize] && file.date.ms < *came_ms);
        }
    }
    // What has gone was paid before the credit notes that come with these files, for all that is known.
    let has_only_exports = present.is_empty() && !sheet.exports.is_empty();
    let gone =
        note_those_gone(sheet, |key| is_whole && !present.contains(key), left_the_ledger, has_only_exports);
    let mut closing = Vec::from_iter(files.closed.iter().chain(left_the_ledger).chain(&gone).copied());
    closing.retain(|key| sheet.rows.get(key).is_some_and(|row| !row.einvoice.is_some_and(EInvoice::is_out)));
    close(sheet, &closing, facts);

    let corrections = files.notes.iter().filter(|note| matches!(note.kind, NoteKind::Correction(_)));
    let corrections = HashSet::from_iter(corrections.map(|note| note.key));
    let mut closing = Vec::new();
    for note in &files.notes {
        let is_new_credit =
            matches!(note.kind, NoteKind::Credit(_)) && !sheet.credits.contains_key(&note.key);
        if is_new_credit || new.contains(&note.key) {
            note_what_had_dropped_out(sheet, note, today);
        }
        // It may bill again what has been paid.
        let may_be_paid = |&number: &u64| {
            sheet.rows.get(&Key { number, ..note.key }).is_some_and(|row| !row.is_open() || row.may_be_paid())
        };
        if matches!(note.kind, NoteKind::Replacement)
            && new.contains(&note.key)
            && note.names.iter().any(may_be_paid)
        {
            closing.push(note.key);
        }
        closing.extend(read_note(sheet, note, &corrections, files.given));
        for partner in other_ids(sheet, note) {
            let note = Note { key: Key { partner, ..note.key }, ..note.clone() };
            closing.extend(read_note(sheet, &note, &corrections, files.given));
        }
    }
    // The amount of one that was closed unseen may be known by now.
    let out = sheet.rows.iter().filter(|(_, row)| row.einvoice.is_some_and(EInvoice::is_out));
    closing.extend(out.map(|(&key, _)| key));
    close(sheet, &closing, facts);
    for key in gone.iter().chain(&files.closed).filter(|key| !present.contains(key)) {
        sheet.rows.entry(*key).and_modify(|row| _ = row.invoice.take_if(|_| row.exported.is_none()));
    }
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
) {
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
        if sheet.rows.contains_key(&key) {
            continue;
        }
        let is_traced = traced.remove(&Trace::of(&key));
        if is_traced || may_be_old(invoice) {
            let row = sheet.row(key);
            // It takes up a credit that may have come before its payment, or that would show as a refund.
            let was_paid_first = credited.contains_key(&key) || (is_traced && !row.is_withdrawn);
            let cents = if was_paid_first { facts.cents_after(RunId(0), &key) } else { invoice.amount_cents };
            row.einvoice = Some(EInvoice { cents, ..EInvoice::closed() });
        }
    }
    sheet.traces.retain(|trace| traced.contains(trace));
}

/// An e-invoice whose last day had passed when a note named it may have been paid by then, as if that were its pay day.
fn note_what_had_dropped_out(sheet: &mut Sheet, note: &Note, today: Day) {
    for &number in &note.names {
        if let Some(row) = sheet.rows.get_mut(&Key { number, ..note.key })
            && row.exported.is_none()
            && sheet.choices.last_day(row).is_some_and(|last_day| last_day < today)
        {
            row.pay_day.get_or_insert(today);
        }
    }
}

/// Gives the e-invoices whose files have gone, and notes for which the ledger speaks from now on.
fn note_those_gone(
    sheet: &mut Sheet,
    has_gone: impl Fn(&Key) -> bool,
    left_the_ledger: &HashSet<Key>,
    has_only_exports: bool,
) -> Vec<Key> {
    let exported = sheet.rows.iter().filter(|(_, row)| row.exported.is_some());
    let accounts_in_the_ledger: HashSet<Key> = exported.map(|(key, _)| key.account()).collect();
    let mut gone = Vec::new();
    for (key, row) in &mut sheet.rows {
        let Some(einvoice) = &mut row.einvoice else { continue };
        einvoice.was_exported |= row.exported.is_some() || left_the_ledger.contains(key);
        if has_gone(key) {
            einvoice.was_exported |= has_only_exports || accounts_in_the_ledger.contains(&key.account());
            gone.push(*key);
        }
    }
    gone
}

/// A firm may have several ids. So a note under one that has no invoice also counts for each firm with its name, or
/// with a number that it names.
fn other_ids(sheet: &Sheet, note: &Note) -> BTreeSet<FirmTag> {
    let has_an_invoice = |own: Key| sheet.rows.range(own.numbers()).any(|(_, row)| row.invoice.is_some());
    if has_an_invoice(note.key) || has_an_invoice(note.key.on_the_other_side()) {
        return BTreeSet::new();
    }
    let has_its_name =
        |row: &Row| row.invoice.as_ref().is_some_and(|it| normalise_firm_id(&it.name) == note.partner_name);
    let may_be_meant = |(key, row): &(&Key, &Row)| {
        key.side == note.key.side
            && (note.names.contains(&key.number) || (!note.partner_name.is_empty() && has_its_name(row)))
    };
    sheet
        .rows
        .iter()
        .filter(may_be_meant)
        .map(|(key, _)| key.partner)
        .filter(|&it| it != note.key.partner)
        .collect()
}

/// Gives the e-invoices that it closes.
fn read_note(sheet: &mut Sheet, note: &Note, corrections: &HashSet<Key>, given: Moment) -> Vec<Key> {
    let today = given.day;
    let named = |own: Key| note.names.iter().map(move |&number| Key { number, ..own });
    let was_seen = |row: &Row| row.exported.is_some() || !row.einvoice.is_some_and(|it| it.is_only_named);
    let is_known =
        |own| named(own).any(|key| sheet.rows.get(&key).is_some_and(was_seen) || corrections.contains(&key));
    // A buyer who writes a note may well appear in it as the seller. Only what it names can tell.
    let swapped = note.key.on_the_other_side();
    let (sides, is_astray) = match (is_known(note.key), is_known(swapped)) {
        (true, _) => (vec![note.key], false),
        (false, true) => (vec![swapped], false),
        (false, false) => (vec![note.key, swapped], true),
    };
    let mut closing = Vec::new();
    if matches!(note.kind, NoteKind::Credit(_)) && sheet.credits.get(&swapped).is_some_and(Credit::is_a_guess)
    {
        sheet.credits.remove(&swapped);
    }
    for own in sides {
        let closed = named(own).skip(usize::from(matches!(note.kind, NoteKind::Credit(_))));
        closed.filter(|&key| key != own).for_each(|key| close_its_export(sheet, key, given));
        match note.kind {
            NoteKind::Credit(cents) => {
                // Which of several it lowers by how much is not said, so none of them is offered again.
                let number = note.names.first().copied().unwrap_or(own.number);
                for key in named(own).skip(1) {
                    mark(sheet, key, today);
                    closing.push(key);
                }
                let came_ms = match sheet.credits.get(&own).map(|old| old.source) {
                    Some(CreditSource::Note { came_ms, .. }) if came_ms > 0 => came_ms,
                    _ => given.ms,
                };
                let source = CreditSource::Note {
                    came_ms,
                    seen: today,
                    is_in_files: true,
                    is_a_guess: is_astray && own == swapped,
                };
                let cents = sheet
                    .credits
                    .get(&own)
                    .filter(|old| !old.is_a_guess())
                    .map_or(cents, |old| old.cents.max(cents));
                sheet.credits.insert(own, Credit { number, cents, source });
                sheet.rows.entry(Key { number, ..own }).and_modify(|row| row.seen = row.seen.max(today));
            }
            NoteKind::Correction(issued) => {
                if is_astray && !note.names.is_empty() {
                    let account = sheet.rows.range(own.numbers());
                    let earlier = account.filter(|(_, row)| issued.is_none() || row.issued() <= issued);
                    closing.extend(earlier.map(|(&key, _)| key));
                }
                for key in named(own).chain([own]) {
                    mark(sheet, key, today).is_only_named &= key != own;
                    closing.push(key);
                }
            }
            NoteKind::Replacement => {
                // Nothing of them counts as paid, so their setoffs lower the account in which the new one stands.
                for key in named(own).filter(|&key| key != note.key && own == note.key) {
                    let einvoice = mark(sheet, key, today);
                    *einvoice = EInvoice { cents: 0, is_closed: true, is_reopened: false, ..*einvoice };
                }
            }
        }
    }
    closing
}

/// The export may be from before the note, so only a newer one brings its row back.
fn close_its_export(sheet: &mut Sheet, key: Key, given: Moment) {
    let Some(row) = sheet.rows.get_mut(&key) else { return };
    if let Some(exported) = row.exported.as_mut().filter(|it| it.cents > 0) {
        exported.cents = 0;
        row.invoice = None;
        sheet.amended_ms = sheet.amended_ms.max(given.ms);
    }
}

/// The e-invoice of this number. One that has not come yet is known by then, and can only fall.
fn mark(sheet: &mut Sheet, key: Key, today: Day) -> &mut EInvoice {
    let row = sheet.row(key);
    row.seen = row.seen.max(today);
    row.einvoice.get_or_insert(EInvoice { is_only_named: true, ..EInvoice::closed() })
}

/// What is left counts as paid. So a later setoff or credit takes the line below zero.
fn close(sheet: &mut Sheet, keys: &[Key], facts: &Facts) {
    let credits = sheet.credits_by_number(|_, source| matches!(source, CreditSource::Note { .. }));
    for key in keys {
        let Some(einvoice) = sheet.rows.get_mut(key).and_then(|row| row.einvoice.as_mut()) else { continue };
        let set_off = einvoice.set_off_cents.saturating_add(facts.cents_after(einvoice.basis, key));
        einvoice.cents = einvoice.cents.min(set_off.saturating_add(credits.get(key).copied().unwrap_or(0)));
        einvoice.is_closed = true;
    }
}

/// Takes each new setoff into the sheet, so that a later folder needs no old statement.
pub(super) fn count_setoffs(sheet: &mut Sheet, facts: &Facts) {
    for (key, row) in &mut sheet.rows {
        if row.unknown_run(facts).is_none()
            && let Some(einvoice) = &mut row.einvoice
        {
            einvoice.set_off_cents =
                einvoice.set_off_cents.saturating_add(facts.cents_after(einvoice.basis, key));
            einvoice.basis = einvoice.basis.max(facts.published);
        }
    }
}
