//! Lists of open items. A newer one replaces the last, and no other is taken.

use std::collections::{HashMap, HashSet};

use gridlock_book::{Invoice, Side};
use gridlock_protocol::RunId;

use super::{
    Doubt, Export, ExportFile, Exported, Extent, Facts, Files, Key, Moment, OFFER_DAYS, Rejection, Sender,
    Sheet, booked, sheet::take_the_earlier_due_date,
};

/// A file server's clock may be so far ahead of this machine's.
const CLOCK_SLACK_MS: u64 = 5 * 60 * 1000;
/// Exports that are written within this time of each other are of one sitting.
pub(super) const SITTING_MS: u64 = 60 * 60 * 1000;

impl Files {
    pub(super) fn date_of(&self, export: &Export) -> Moment {
        if self.is_as_stated { self.given } else { export.written.min(self.given) }
    }

    /// For each export, whether it is left out as an earlier one of the same ledger as another, as in a folder that gets
    /// a file each day. It is, if a newer one has any of its rows. It may be, if one from a later sitting speaks for
    /// its side, and then it is left out unless a person has said that it is meant.
    fn which_are_superseded(&self) -> Vec<bool> {
        if let [_] = self.exports[..] {
            return vec![false];
        }
        let keys = Vec::from_iter(self.exports.iter().map(|it| Vec::from_iter(it.keys())));
        // A list of what was paid may lie beside that of what is open.
        let paid = HashSet::<_>::from_iter(&self.closed);
        let mut newest_with = HashMap::<Key, u64>::new();
        for (export, keys) in self.exports.iter().zip(&keys) {
            let others = export.other_rows.iter().filter(|key| !paid.contains(key));
            for &key in keys[..export.invoices.len()].iter().chain(others) {
                let newest = newest_with.entry(key).or_default();
                *newest = export.written.ms.max(*newest);
            }
        }
        let newest_on = Side::BOTH.map(|side| {
            self.exports.iter().filter(|it| it.speaks_for(side)).map(|it| it.written.ms).max().unwrap_or(0)
        });
        let is_superseded = |(export, keys): (&Export, &Vec<Key>)| {
            let ms = export.written.ms;
            let is_meant = !export.is_from_a_folder || self.is_as_stated || self.extent == Extent::Addition;
            let is_outdated = |side: Side| ms.saturating_add(SITTING_MS) < newest_on[side as usize];
            let sides = keys.iter().chain(export.credits.iter().map(|it| &it.0)).map(|key| key.side);
            keys.iter().any(|key| Some(&ms) < newest_with.get(key))
                || (!is_meant && sides.into_iter().any(is_outdated))
        };
        self.exports.iter().zip(&keys).map(is_superseded).collect()
    }

    /// The names of the exports that are left out for newer ones.
    pub fn superseded(&self) -> Vec<&str> {
        let exports = self.exports.iter().zip(self.which_are_superseded());
        exports.filter_map(|(export, is_superseded)| is_superseded.then_some(&*export.name)).collect()
    }

    /// For each export, its invoices that another of the very same time lacks, although the two share some. Either may
    /// be the newer, as in a folder that was copied.
    fn disputed(&self) -> Vec<HashSet<Key>> {
        let has_a_twin = |export: &Export| {
            !self.is_as_stated && self.exports.iter().filter(|it| it.written == export.written).count() > 1
        };
        let keys_of = |export: &Export| {
            let invoices = if has_a_twin(export) { &export.invoices[..] } else { &[] };
            HashSet::<Key>::from_iter(invoices.iter().map(Key::of))
        };
        let all = Vec::from_iter(self.exports.iter().map(|export| (export.written, keys_of(export))));
        let disputed_in = |(written, keys): &(Moment, HashSet<Key>)| {
            let rivals = all.iter().filter(|(other, theirs)| other == written && !keys.is_disjoint(theirs));
            rivals.flat_map(|(_, theirs)| keys.difference(theirs)).copied().collect()
        };
        all.iter().map(disputed_in).collect()
    }

    /// The names of the other exports, of which such invoices are left out.
    pub fn partly_superseded(&self) -> Vec<&str> {
        let exports = self.exports.iter().zip(self.which_are_superseded()).zip(self.disputed());
        let partly = exports.filter(|((_, is_superseded), disputed)| !is_superseded && !disputed.is_empty());
        partly.map(|((export, _), _)| &*export.name).collect()
    }

    /// Leaves all that out, and gives the exports that go whole.
    pub fn take_the_superseded(&mut self) -> Vec<Export> {
        let mut verdicts = self.which_are_superseded().into_iter();
        let newest_on =
            |side| self.exports.iter().filter(|it| it.speaks_for(side)).map(|it| it.written.ms).max();
        let newest_on = Side::BOTH.map(newest_on);
        for (disputed, export) in self.disputed().into_iter().zip(&mut self.exports) {
            // An export of a later sitting may have allocated its credits.
            let ms = Some(export.written.ms.saturating_add(SITTING_MS));
            let old_credits = export.credits.iter().filter(|(key, _)| ms < newest_on[key.side as usize]);
            export.guessed.extend(old_credits.map(|(key, _)| key.account()));
            export.invoices.retain(|invoice| disputed.is_empty() || !disputed.contains(&Key::of(invoice)));
        }
        self.exports.extract_if(.., |_| verdicts.next() == Some(true)).collect()
    }
}

impl Sheet {
    pub(super) fn untouched(&self, export: &Export, files: &Files) -> Option<ExportFile> {
        let is_whole = files.extent != Extent::Addition;
        self.exports.iter().copied().find(|file| file.id == export.id && is_whole && !files.is_as_stated)
    }
}

/// A computer whose clock was ahead has left a time that no export can pass. Then a person's word overrides it.
pub(super) fn corrects_a_clock(sheet: &Sheet, files: &Files, facts: &Facts) -> bool {
    files.is_as_stated && sheet.newest_ms > facts.now.ms
}

/// Release f74d5809 kept only the day of its last export. So one that is no later, and is from before the upgrade, may
/// be older than that.
pub(super) fn may_be_older(sheet: &Sheet, files: &Files) -> bool {
    let is_no_later = |date: Moment| {
        date.ms < sheet.unattended_from_ms && sheet.last_listed.is_some_and(|day| date.day <= day)
    };
    files.exports.iter().any(|export| is_no_later(files.date_of(export)))
}

/// Whether these files may be read.
pub(super) fn check(sheet: &Sheet, files: &Files, facts: &Facts) -> Result<(), Rejection> {
    if files.can_only_close() {
        return Ok(());
    }
    if let Some(run) = files.booked.filter(|&run| run > facts.published) {
        return Err(Rejection::NotPublished(run));
    }
    let has_run_out = |day: gridlock_book::Day| day.0.saturating_add(OFFER_DAYS) < facts.now.day.0;
    let adds_some = files.exports.iter().any(|it| !it.invoices.is_empty())
        || files.einvoices.iter().any(|it| !files.closed.contains(&Key::of(it)));
    if files.extent == Extent::Addition
        && adds_some
        && (sheet.awaits_files || sheet.exports.iter().any(|it| has_run_out(it.date.day)))
    {
        return Err(Rejection::NothingToAddTo);
    }
    let unattended_from_ms = if files.sender == Sender::Watch { sheet.unattended_from_ms } else { 0 };
    for export in files.exports.iter().filter(|export| sheet.untouched(export, files).is_none()) {
        let date = files.date_of(export);
        let why = if !files.is_as_stated && export.written.ms > files.given.ms + CLOCK_SLACK_MS {
            "is dated ahead"
        } else if has_run_out(date.day) {
            "is over 30 days old"
        } else if date.ms < sheet.newest_ms.max(unattended_from_ms) && !corrects_a_clock(sheet, files, facts)
        {
            "is older than what your book already knows"
        } else {
            continue;
        };
        return Err(Rejection::OldFiles { name: export.name.clone(), why });
    }
    if files.booked.is_none() && files.sender == Sender::Person && !facts.setoffs.is_empty() {
        let invoices = files.exports.iter().flat_map(|export| &export.invoices);
        let last_runs = invoices.filter_map(|it| Some(facts.setoffs.get(&Key::of(it))?.last()?.run));
        // An invoice that was set off in full is in no export once that is booked.
        let replaces_exports = files.extent != Extent::Addition && !files.exports.is_empty();
        let unbooked = |key| Some(facts.setoffs_after(sheet.rows.get(key)?.exported?.basis, key).last()?.run);
        let of_the_last_exports = facts.setoffs.keys().filter(|_| replaces_exports).filter_map(unbooked);
        return last_runs
            .chain(of_the_last_exports)
            .max()
            .map_or(Ok(()), |run| Err(Rejection::SayWhatIsBooked(run)));
    }
    Ok(())
}

/// Takes the exports out of `files` and into the sheet. Gives the rows that they have stated anew.
pub(super) fn read(sheet: &mut Sheet, files: &mut Files, facts: &Facts) -> Vec<Key> {
    let exports = std::mem::take(&mut files.exports);
    let has_exports = !exports.is_empty();
    let is_addition = files.extent == Extent::Addition;
    let stated = files.booked.unwrap_or(sheet.booked);
    let said_before = sheet.said_booked();
    let mut open = Vec::new();
    let mut restated = Vec::new();
    let mut read = Vec::new();
    if !is_addition {
        take_credits(sheet, &exports, files, facts);
    }
    for export in exports {
        let date = files.date_of(&export);
        let untouched = sheet.untouched(&export, files);
        // An untouched file is no news. But a person may have learnt to read more of it, or may say what it shows.
        let is_read_again = files.sender == Sender::Person && date.ms >= sheet.amended_ms;
        if let Some(file) = untouched.filter(|_| !is_read_again) {
            open.extend(read_untouched(sheet, export, file));
            read.push(file);
            continue;
        }
        let known = sheet.exports.iter().find(|file| file.id == export.id);
        let latest_basis =
            known.filter(|_| !files.is_as_stated).map_or(facts.published, |file| file.latest_basis);
        let has_side = |side| {
            export.keys().chain(export.credits.iter().map(|it| it.0)).any(|key| key.side == side)
                || export.side == Some(side)
        };
        let file = ExportFile {
            id: export.id,
            date: untouched.map_or(date, |file| file.date),
            basis: stated.min(latest_basis),
            latest_basis,
            sides: Side::BOTH.map(has_side),
        };
        sheet.exported_sides = [0, 1].map(|side| sheet.exported_sides[side] || file.sides[side]);
        open.sort();
        let of_other_exports = open.len();
        for (key, mut invoice) in in_order_of_keys(export.invoices) {
            let row = sheet.row(key);
            if let Some(old) = &row.invoice {
                let is_in_another = open[..of_other_exports].binary_search(&key).is_ok();
                if is_in_another {
                    invoice.amount_cents = invoice.amount_cents.min(old.amount_cents);
                }
                if is_in_another || invoice.due.is_empty() {
                    take_the_earlier_due_date(&mut invoice, old);
                }
            }
            // What an addition changes stays with the export that had it, so that this does not change it back.
            let source = if is_addition { row.exported.and_then(|old| old.file) } else { Some(file.id) };
            // A confirmation may have said that this row shows more runs than the others.
            let confirmed = row.exported.map(|old| old.basis.min(row.agreed_through));
            let basis = file.basis.max(confirmed.filter(|_| files.booked.is_none()).unwrap_or_default());
            // A word on one amount does not say whether another shows a booking.
            let has_moved = row.exported.is_some_and(|old| old.cents != invoice.amount_cents);
            if Some(basis) < confirmed || (has_moved && files.booked.is_none()) {
                row.agreed_through = row.agreed_through.min(basis);
            }
            row.exported = Some(Exported { cents: invoice.amount_cents, basis, file: source });
            row.invoice = Some(invoice);
            row.on_account_cents = 0;
            row.dated = row.dated.filter(|_| row.is_confirmed).max(Some(file.date.day));
            row.seen = row.seen.max(file.date.day);
            open.push(key);
            restated.push(key);
        }
        if untouched.is_none() {
            sheet.newest_ms = sheet.newest_ms.max(date.ms);
        }
        if is_addition {
            sheet.amended_ms = sheet.amended_ms.max(files.given.ms);
        }
        read.push(file);
    }

    if is_addition {
        close(sheet, &files.closed, stated);
    } else {
        open.sort();
        let mut has_one_gone = false;
        for (_, row) in sheet.rows.iter_mut().filter(|(key, _)| open.binary_search(key).is_err()) {
            if row.exported.take().is_some() {
                row.last_billed = row.billed().filter(|_| row.paid.is_some()).or(row.last_billed);
                row.invoice = None;
                has_one_gone = true;
            }
        }
        // Files without an export are news too, if they take its rows out.
        if !has_exports && has_one_gone {
            sheet.newest_ms = sheet.newest_ms.max(files.given.ms);
        }
        // A ledger whose export is away still bounds its accounts, for as long as that would have counted.
        let is_current = |file: &&ExportFile| {
            !has_exports && files.given.day.0 <= file.date.day.0.saturating_add(OFFER_DAYS)
        };
        read.extend(
            sheet.exports.iter().filter(is_current).map(|file| ExportFile { id: ExportFile::AWAY, ..*file }),
        );
        sheet.exports = read;
    }
    if has_exports {
        sheet.booked = if is_addition { stated.max(sheet.booked) } else { stated };
        booked::note_what_may_be_booked(sheet, files);
        if files.booked.is_none() {
            booked::raise_to_what_is_borne_out(sheet, facts);
        }
        booked::lower_to_what_is_not_denied(sheet, facts);
        booked::note_who_says_so(sheet, files, said_before, facts);
    } else {
        sheet.ticked_off = files.booked.unwrap_or(sheet.ticked_off);
    }
    restated
}

/// Gives the rows that are still its own.
fn read_untouched(sheet: &mut Sheet, export: Export, file: ExportFile) -> Vec<Key> {
    let mut open = Vec::new();
    for (key, invoice) in in_order_of_keys(export.invoices) {
        let Some(row) = sheet.rows.get_mut(&key) else { continue };
        let Some(exported) = row.exported.filter(|it| it.file == Some(file.id)) else { continue };
        // The firm may have corrected how it is read.
        if let Some(listed) = row.invoice.as_mut().filter(|_| file.date.ms >= sheet.amended_ms) {
            take_the_earlier_due_date(listed, &invoice);
            row.dated.take_if(|_| invoice.amount_cents < exported.cents);
        }
        // It may have had no slot for want of room, or beside a bad file.
        if exported.cents == invoice.amount_cents {
            row.invoice.get_or_insert(invoice);
        }
        open.push(key);
    }
    open
}

/// Those of whole files take the place of the last, and so does what they say of their guesses and unclear rows.
fn take_credits(sheet: &mut Sheet, exports: &[Export], files: &Files, facts: &Facts) {
    // Files that were refused may have had credits that these are too old to know of.
    let is_stale =
        |side| exports.iter().any(|it| it.speaks_for(side) && files.date_of(it).ms < sheet.amended_ms);
    let is_stale = Side::BOTH.map(is_stale);
    sheet.guessed.retain(|account| is_stale[account.side as usize]);
    let mut credits = std::mem::take(&mut sheet.credits);
    credits.retain(|key, _| sheet.guessed.contains(&key.account()));
    for &(key, cents) in exports.iter().flat_map(|it| &it.credits) {
        let credit = credits.entry(key).or_default();
        *credit = cents.max(*credit);
    }
    // A payment under an e-invoice's own number closes that, and is no credit beside it as far as it has room.
    let closed = HashSet::<_>::from_iter(&files.closed);
    for invoice in files.einvoices.iter().filter(|it| closed.contains(&Key::of(it))) {
        let key = Key::of(invoice);
        let room = invoice.amount_cents.saturating_sub(facts.cents_after(RunId(0), &key));
        // It keeps its place, since the room goes by the setoffs and the shape must not.
        credits.get_mut(&key).filter(|cents| **cents <= room).into_iter().for_each(|cents| *cents = 0);
    }
    let at_stake = facts.at_stake.iter().flat_map(|it| it.keys());
    let may_be_short = credits.keys().chain(facts.setoffs.keys()).chain(at_stake).map(|it| it.account());
    let unclear = HashSet::<_>::from_iter(exports.iter().flat_map(|it| &it.unclear));
    let is_unclear = |key: &Key| key.scopes().iter().any(|it| unclear.contains(it));
    let is_guessed = |key: &Key| is_unclear(key) || exports.iter().any(|it| it.guessed.contains(key));
    sheet.guessed.extend(may_be_short.filter(is_guessed));
    sheet.credits = credits;
    sheet.ids_of_credits = exports.iter().flat_map(|it| &it.ids_of_credits).cloned().collect();
    for (_, row) in sheet.rows.iter_mut().filter(|(key, _)| !exports.is_empty() && !is_unclear(key)) {
        row.doubts.remove(&Doubt::UnclearRow);
    }
}

/// In that order the rows of a large sheet are found in the cache.
fn in_order_of_keys(invoices: Vec<Invoice>) -> impl Iterator<Item = (Key, Invoice)> {
    let mut places = Vec::from_iter(invoices.iter().map(Key::of).zip(0_usize..));
    places.sort_unstable();
    let mut invoices = Vec::from_iter(invoices.into_iter().map(Some));
    places.into_iter().filter_map(move |(key, place)| Some((key, invoices[place].take()?)))
}

fn close(sheet: &mut Sheet, closed: &[Key], basis: RunId) {
    for key in closed {
        let Some(row) = sheet.rows.get_mut(key) else { continue };
        if let Some(exported) = &mut row.exported {
            *exported = Exported { cents: 0, basis, ..*exported };
            row.invoice = None;
            sheet.guessed.insert(key.account());
        }
    }
}
