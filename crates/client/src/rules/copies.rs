//! Exports that may be older than their times say: a copy, or one that was left beside its successor.

use std::collections::{HashMap, HashSet};

use gridlock_book::{Day, Side};

use super::{Doubt, Export, Extent, Files, Key, Sheet, exports::SITTING_MS, parse_day};

/// The contents of so many exports are remembered.
const REMEMBERED: usize = 32;

/// What is suspected of the rows of the exports that are about to be read.
#[derive(Default)]
pub(super) struct Ages {
    /// Those of an export with new contents.
    pub fresh: HashSet<Key>,
    /// Those of one whose contents are known or lie beside it, each with the last day on which it was known to be open.
    copied: HashMap<Key, Day>,
    /// Those of one beside which a further, newer export has come on their side, and the new ones of one that ends early.
    suspect: HashSet<Key>,
}

impl Ages {
    /// It also remembers their contents. `unread` are exports that were superseded before anybody sent them.
    pub fn of(sheet: &mut Sheet, files: &Files, unread: &[Export]) -> Self {
        let mut ages = Self { suspect: left_beside(sheet, files), ..Self::default() };
        ages.suspect.extend(new_in_an_earlier_one(sheet, files));
        for export in &files.exports {
            let keys = export.invoices.iter().map(Key::of);
            let known = sheet.contents.extract_if(.., |it| Some(it.0) == export.contents).min();
            let known = known.filter(|_| !files.is_as_stated).map(|(_, day)| day);
            if known.is_none() && sheet.untouched(export, files).is_none() {
                ages.fresh.extend(keys.clone());
            }
            let originals =
                unread.iter().filter(|it| it.contents.is_some() && it.contents == export.contents);
            let since = known.or(originals.map(|it| files.date_of(it).day).min());
            if let Some(day) = since.filter(|_| !files.is_as_stated) {
                let dated =
                    |key| sheet.rows.get(&key).and_then(|row| row.dated).map_or(day, |it| it.max(day));
                ages.copied.extend(keys.map(|key| (key, dated(key))));
            }
            sheet.contents.extend(export.contents.zip(since.or(Some(files.date_of(export).day))));
        }
        sheet.contents.drain(..sheet.contents.len().saturating_sub(REMEMBERED));
        ages
    }

    /// Call it once they have been read. A copy renews no word.
    pub fn raise_doubts(&self, sheet: &mut Sheet) {
        for (key, &day) in &self.copied {
            sheet.rows.entry(*key).and_modify(|row| row.dated = row.dated.min(Some(day)));
        }
        for key in &self.suspect {
            sheet.rows.entry(*key).and_modify(|row| row.doubt(Doubt::OldList));
        }
    }
}

/// Two exports of one side that share no invoice may be of two ledgers, or of one in which all has been paid. That is
/// asked when their number grows, unless they are new and of one sitting.
fn left_beside(sheet: &Sheet, files: &Files) -> HashSet<Key> {
    let mut keys = HashSet::new();
    for side in Side::BOTH.into_iter().filter(|_| files.extent != Extent::Addition) {
        let on_side = Vec::from_iter(files.exports.iter().filter(|it| it.speaks_for(side)));
        if on_side.len() <= sheet.exports.iter().filter(|file| file.speaks_for(side)).count() {
            continue;
        }
        let newest_ms = on_side.iter().map(|it| it.written.ms).max().unwrap_or(0);
        let is_older = |export: &&Export| {
            let slack_ms = if sheet.untouched(export, files).is_some() { 0 } else { SITTING_MS };
            export.written.ms.saturating_add(slack_ms) < newest_ms
        };
        let invoices = on_side.into_iter().filter(is_older).flat_map(|export| &export.invoices);
        keys.extend(invoices.filter(|it| it.side == side).map(Key::of));
    }
    keys
}

/// Exports that lack the newest invoice of the last ones on a side, and have none as new, may be from before those. What
/// only they have may then have come and been paid in between.
fn new_in_an_earlier_one(sheet: &Sheet, files: &Files) -> Vec<Key> {
    let mut known_through = [None; 2];
    for (key, row) in sheet.rows.iter().filter(|(_, row)| row.exported.is_some_and(|it| it.file.is_some())) {
        known_through[key.side as usize] = row.issued().max(known_through[key.side as usize]);
    }
    let invoices =
        || files.exports.iter().filter(|_| files.extent != Extent::Addition).flat_map(|it| &it.invoices);
    let newest = invoices().filter_map(|it| parse_day(&it.issued)).max();
    let early = invoices().filter(|it| newest.is_some() && newest < known_through[it.side as usize]);
    early.map(Key::of).filter(|key| !sheet.rows.contains_key(key)).collect()
}
