//! Credit notes, corrections and e-invoices that name earlier ones.

use std::collections::{BTreeSet, HashSet};

use gridlock_book::{Day, FirmTag, normalise_firm_id};

use super::{Credit, CreditSource, EInvoice, Facts, Files, Key, Moment, Note, NoteKind, Reason, Row, Sheet};

/// Of the numbers in a note that no file has had, so many get a mark. Or one document could fill the book.
const MOST_UNKNOWN_NAMES: usize = 8;

impl Files {
    /// The credit notes whose side is plain, since an export has a row with their number and amount.
    pub(super) fn notes_that_exports_have(&self) -> HashSet<Key> {
        let rows = HashSet::<_>::from_iter(self.exports.iter().flat_map(|it| &it.credits));
        let has_a_row =
            |note: &&Note| matches!(note.kind, NoteKind::Credit(cents) if rows.contains(&(note.key, cents)));
        self.notes.iter().filter(has_a_row).map(|note| note.key).collect()
    }
}

/// Gives the e-invoices that they close. `new` are those that were read for the first time.
pub(super) fn read(sheet: &mut Sheet, files: &Files, new: &HashSet<Key>, facts: &Facts) -> Vec<Key> {
    let today = files.given.day;
    let corrections = files
        .notes
        .iter()
        .filter(|note| matches!(note.kind, NoteKind::Correction(_) | NoteKind::CorrectionTo(..)));
    let corrections = HashSet::from_iter(corrections.map(|note| note.key));
    let mut closing = Vec::new();
    // A correction of a correction comes after that.
    let mut notes = Vec::from_iter(&files.notes);
    notes.sort_by_key(|note| {
        note.names.iter().any(|&number| corrections.contains(&Key { number, ..note.key }))
    });
    for note in notes {
        if matches!(note.kind, NoteKind::Doubt) {
            sheet.row(note.key).doubts.raise_anew(Reason::UnclearPayment);
            continue;
        }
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
        let open_cents = open_on_a_new_correction(sheet, note, facts);
        closing.extend(read_note(sheet, note, &corrections, new, files.given));
        if let Some(einvoice) = sheet.rows.get_mut(&note.key).and_then(|row| row.einvoice.as_mut()) {
            einvoice.cents = einvoice.cents.min(open_cents.unwrap_or(u64::MAX));
        }
        for partner in other_ids(sheet, note) {
            let note = Note { key: Key { partner, ..note.key }, ..note.clone() };
            closing.extend(read_note(sheet, &note, &corrections, new, files.given));
        }
    }
    closing
}

/// A correction bills the debt of those that it names. So it takes up a credit note only as far as that is open.
fn open_on_a_new_correction(sheet: &Sheet, note: &Note, facts: &Facts) -> Option<u64> {
    let NoteKind::CorrectionTo(_, cents) = note.kind else { return None };
    if sheet.rows.get(&note.key).and_then(|row| row.einvoice).is_some_and(|it| !it.is_only_named) {
        return None;
    }
    let settled = |&number: &u64| {
        let key = Key { number, ..note.key };
        let einvoice = sheet.rows.get(&key)?.einvoice.filter(|it| !it.is_only_named)?;
        let open = einvoice.cents.saturating_sub(einvoice.all_set_off_cents(&key, facts));
        Some(if einvoice.is_closed { cents.saturating_sub(open) } else { einvoice.cents - open })
    };
    Some(note.names.iter().filter_map(settled).fold(cents, u64::saturating_sub))
}

/// An e-invoice whose last day had passed when a note named it may have been paid by then, as if that were its pay day.
/// So may one of which a bank statement could not tell.
fn note_what_had_dropped_out(sheet: &mut Sheet, note: &Note, today: Day) {
    for &number in &note.names {
        if let Some(row) = sheet.rows.get_mut(&Key { number, ..note.key })
            && row.exported.is_none()
            && (sheet.choices.last_day(row).is_some_and(|last_day| last_day < today)
                || row.doubts.is_open(Reason::PastPayDay)
                || row.doubts.is_open(Reason::UnansweredPayment))
        {
            row.pay_day.get_or_insert(today);
        }
    }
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
fn read_note(
    sheet: &mut Sheet,
    note: &Note,
    corrections: &HashSet<Key>,
    new: &HashSet<Key>,
    given: Moment,
) -> Vec<Key> {
    let today = given.day;
    let was_seen = |row: &Row| row.exported.is_some() || !row.einvoice.is_some_and(|it| it.is_only_named);
    let is_seen = |key: Key| sheet.rows.get(&key).is_some_and(was_seen) || corrections.contains(&key);
    let mut unknown = 0..MOST_UNKNOWN_NAMES;
    let mut names = note.names.clone();
    names.retain(|&number| {
        let key = Key { number, ..note.key };
        is_seen(key) || is_seen(key.on_the_other_side()) || unknown.next().is_some()
    });
    let named = |own: Key| names.iter().map(move |&number| Key { number, ..own });
    // A person's mark may be on both sides.
    let is_bare = |key: Key| {
        sheet
            .rows
            .get(&key)
            .is_some_and(|row| row.invoice.is_none() && row.einvoice.is_none() && row.dated.is_none())
    };
    let is_known = |own| named(own).any(|key| is_seen(key) && !is_bare(key));
    // A buyer who writes a note may well appear in it as the seller. Only what it names can tell.
    let swapped = note.key.on_the_other_side();
    let has_an_invoices_number =
        [note.key, swapped].iter().any(|key| sheet.rows.get(key).and_then(Row::billed).is_some());
    let (sides, is_astray) = match (is_known(note.key), is_known(swapped)) {
        (true, _) => (vec![note.key], false),
        // But both firms may use that number.
        (false, true) if matches!(note.kind, NoteKind::Credit(_)) => (vec![swapped, note.key], false),
        (false, true) => (vec![swapped], false),
        (false, false) => (vec![note.key, swapped], true),
    };
    let mut closing = Vec::new();
    if matches!(note.kind, NoteKind::Credit(_)) && sheet.credits.get(&swapped).is_some_and(Credit::is_a_guess)
    {
        sheet.credits.remove(&swapped);
    }
    for &own in &sides {
        let closed = named(own).skip(usize::from(matches!(note.kind, NoteKind::Credit(_))));
        closed.filter(|&key| key != own).for_each(|key| close_its_export(sheet, key, given));
        match note.kind {
            NoteKind::Credit(cents) => {
                credit(sheet, own, &names, cents, own != sides[0], given);
                // Which of several it lowers by how much is not said, so none of them is offered again.
                for key in named(own).skip(1) {
                    mark(sheet, key, today);
                    closing.push(key);
                }
            }
            NoteKind::Correction(issued) | NoteKind::CorrectionTo(issued, _) => {
                let its_mark = sheet.rows.get(&own).and_then(|row| row.einvoice);
                let is_new = its_mark.is_none_or(|it| it.is_only_named || !it.is_closed);
                // Its reference may be missing, or be mistyped: into no known number, or into that of another invoice.
                let may_be_meant = |(key, row): &(&Key, &mut Row)| {
                    (is_new || new.contains(key))
                        && !(names.is_empty() && has_an_invoices_number)
                        && (issued.is_none() || row.issued() <= issued)
                };
                for (&key, row) in sheet.rows.range_mut(own.numbers()).filter(may_be_meant) {
                    if is_astray && !names.is_empty() {
                        closing.push(key);
                    } else if row.invoice.is_some() && row.exported.is_none() && !names.contains(&own.number)
                    {
                        row.doubts.raise_anew(Reason::MayBeCorrected);
                    }
                }
                for key in named(own).chain([own]) {
                    mark(sheet, key, today).is_only_named &= key != own;
                    closing.push(key);
                }
            }
            NoteKind::Doubt => {}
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

/// Spreads a credit note over the e-invoices that it names, each up to its amount. The first has what is left.
fn credit(sheet: &mut Sheet, own: Key, names: &[u64], cents: u64, is_a_guess: bool, given: Moment) {
    let first = names.first().copied().unwrap_or(own.number);
    let amount =
        |number| Some(sheet.rows.get(&Key { number, ..own })?.einvoice.filter(|it| !it.is_only_named)?.cents);
    // Two notes may have one number, as when both firms write some.
    let is_anothers = |old: &Credit| {
        old.number != first && matches!(old.source, CreditSource::Note { is_a_guess: false, .. })
    };
    let is_apart =
        sheet.credits.get(&own).is_some_and(is_anothers) || sheet.credits.contains_key(&own.part(first));
    let main = if is_apart { own.part(first) } else { own };

    let noted = sheet.credits.get(&main).filter(|old| matches!(old.source, CreditSource::Note { .. }));
    let mut beyond_the_first =
        cents.saturating_sub(noted.map(|old| old.cents).or(amount(first)).unwrap_or(0));
    let mut parts = Vec::new();
    for number in BTreeSet::from_iter(names).into_iter().copied().filter(|&it| it != first) {
        let Some(amount) = amount(number) else { continue };
        let old = sheet.credits.get(&own.part(number)).map_or(0, |old| old.cents);
        let part = amount.min(beyond_the_first).max(old);
        beyond_the_first = beyond_the_first.saturating_sub(part);
        parts.push((own.part(number), number, part));
    }
    let spread = parts.iter().fold(0, |sum, &(.., part)| part.saturating_add(sum));
    let old = sheet.credits.get(&main).filter(|old| !old.is_a_guess()).map_or(0, |old| match old.source {
        CreditSource::Ledger(_) => old.cents.saturating_sub(spread),
        CreditSource::Note { .. } => old.cents,
    });
    parts.push((main, first, cents.saturating_sub(spread).max(old)));

    for (key, number, cents) in parts {
        let came_ms = match sheet.credits.get(&key).map(|old| old.source) {
            Some(CreditSource::Note { came_ms, .. }) if came_ms > 0 => came_ms,
            _ => given.ms,
        };
        let source = CreditSource::Note { came_ms, seen: given.day, is_in_files: true, is_a_guess };
        sheet.credits.insert(key, Credit { number, cents, source });
        sheet.rows.entry(Key { number, ..own }).and_modify(|row| row.seen = row.seen.max(given.day));
    }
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
    let was_exported = row.exported.is_some();
    row.einvoice.get_or_insert(EInvoice { is_only_named: true, was_exported, ..EInvoice::closed() })
}
