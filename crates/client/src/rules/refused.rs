//! Files that are not taken, since one of them is old or faulty, or the book has no room. They put no invoice in,
//! but all that they say to keep one out holds as if they had been taken.

use std::collections::{HashMap, HashSet};

use gridlock_book::Side;

use super::{Doubt, Export, Files, Key, Row, Sheet, sheet::take_the_earlier_due_date};

/// It leaves in `files` only the evidence, and what is closed.
pub(super) fn read(sheet: &mut Sheet, files: &mut Files) {
    let closed = HashSet::<_>::from_iter(&files.closed);
    for invoice in files.einvoices.extract_if(.., |invoice| !closed.contains(&Key::of(invoice))) {
        if let Some(Row { invoice: Some(own), exported: None, einvoice: Some(einvoice), .. }) =
            sheet.rows.get_mut(&Key::of(&invoice))
        {
            take_the_earlier_due_date(own, &invoice);
            einvoice.cents = einvoice.cents.min(invoice.amount_cents);
        }
    }
    read_exports(sheet, std::mem::take(&mut files.exports), &closed);
}

/// An invoice that they lack or show lower waits for newer files. Their credits count until the next whole ones.
fn read_exports(sheet: &mut Sheet, mut exports: Vec<Export>, closed: &HashSet<&Key>) {
    let listed = HashSet::<_>::from_iter(exports.iter().flat_map(|it| &it.invoices).map(Key::of));
    let is_partial =
        Side::BOTH.map(|side| exports.iter().any(|it| it.id == Export::PARTIAL && it.has_invoices_on(side)));
    let is_listed = Side::BOTH.map(|side| exports.iter().any(|it| it.has_invoices_on(side)));
    exports.retain(|export| export.written.ms > sheet.newest_ms);

    let mut shown = HashMap::<Key, u64>::new();
    for side in Side::BOTH.into_iter().filter(|&side| !is_partial[side as usize]) {
        if exports.iter().any(|export| speaks_for(sheet, export, side)) {
            let lacking = sheet.rows.keys().filter(|key| key.side == side && !listed.contains(key));
            shown.extend(lacking.filter(|key| sheet.rows[key].exported.is_some()).map(|&key| (key, 0)));
        }
    }
    let mut is_amended = false;
    let unclear = HashSet::<_>::from_iter(exports.iter().flat_map(|it| &it.unclear));
    for (_, row) in sheet.rows.iter_mut().filter(|it| it.0.scopes().iter().any(|it| unclear.contains(it))) {
        row.doubt(Doubt::UnclearRow);
    }
    for invoice in exports.iter().flat_map(|export| &export.invoices) {
        let key = Key::of(invoice);
        if let Some(own) = sheet.rows.get_mut(&key).and_then(|row| row.invoice.as_mut()) {
            is_amended |= take_the_earlier_due_date(own, invoice);
            let cents = shown.entry(key).or_insert(u64::MAX);
            *cents = invoice.amount_cents.min(*cents);
        }
    }
    for (key, cents) in shown {
        let row = sheet.row(key);
        if row.invoice.as_ref().is_some_and(|it| it.amount_cents > cents) {
            row.dated = None;
            row.doubt(Doubt::LowerSince);
            is_amended = true;
            // The export of a side that has no invoices may be one that could not be read.
            if row.exported.is_some() && is_listed[key.side as usize] {
                row.lowest_cents = row.lowest_cents.into_iter().chain([cents]).min();
            }
        }
    }
    if is_amended {
        sheet.amended_ms = sheet.amended_ms.max(sheet.newest_ms.saturating_add(1));
    }
    read_credits(sheet, exports, closed);
}

/// Whether it would list the open invoices on this side. It may have none there, since the last was paid.
fn speaks_for(sheet: &Sheet, export: &Export, side: Side) -> bool {
    let had_side = |id| sheet.exports.iter().any(|file| file.id == id && file.sides[side as usize]);
    let mut replaced = export.invoices.iter().filter_map(|it| sheet.rows.get(&Key::of(it))?.exported?.file);
    export.id != Export::PARTIAL && (export.speaks_for(side) || replaced.any(had_side))
}

fn read_credits(sheet: &mut Sheet, exports: Vec<Export>, closed: &HashSet<&Key>) {
    for export in exports {
        for (key, cents) in export.credits {
            let is_its_payment = closed.contains(&key) && sheet.rows.contains_key(&key);
            if !is_its_payment && sheet.rows.range(key.numbers()).next().is_some() {
                let credit = sheet.credits.entry(key).or_default();
                *credit = cents.max(*credit);
                sheet.guessed.insert(key.account());
            }
        }
    }
}
