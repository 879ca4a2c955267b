//! A file's time can be false, since a copy gets a new one. So amounts keep time too: once one has fallen, it rises only
//! by a person's word.
//!
//! A payment that bounces gives the very same files as a copy of the export before it. So that invoice waits too.

use std::collections::{BTreeMap, HashSet};

use gridlock_book::{Day, Side};
use serde::{Deserialize, Serialize};

use super::{Credit, CreditSource, Export, Exported, Key, Row, Sheet};

/// A sheet keeps the latest traces: so many for each slot that it has needed, and [`SPARE_TRACES`] more.
const TRACES_A_SLOT: usize = 2;
const SPARE_TRACES: usize = 64;

/// What is kept of a number that has left the files. Unlike a mark it takes no room in the book's shape.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Trace([u8; 6]);

impl Trace {
    /// Tags are hashes already.
    pub(super) fn of(key: &Key) -> Self {
        let [digest @ .., _, _] =
            (key.partner.0.rotate_left(32) ^ key.number ^ key.side as u64).to_le_bytes();
        Self(digest)
    }
}

/// What the exports said before the ones that are being read.
pub(super) struct Ledger {
    amounts: BTreeMap<Key, u64>,
    credits: BTreeMap<Key, u64>,
    files: usize,
    /// The date of its newest export, unless it has a credit from any other file.
    day: Option<Day>,
}

impl Ledger {
    /// `unread` are exports that were superseded before anybody sent them.
    pub fn of(sheet: &Sheet, unread: &[Export]) -> Self {
        let amounts = sheet.rows.iter().filter_map(|(&key, row)| Some((key, row.exported?.cents)));
        let is_from_another_file = |it: &Credit| matches!(it.source, CreditSource::Ledger(id) if sheet.exports.iter().all(|file| Some(file.id) != id));
        let days = sheet.exports.iter().map(|it| it.date.day).chain(unread.iter().map(|it| it.written.day));
        let mut ledger = Self {
            amounts: amounts.collect(),
            credits: credits_of(sheet).collect(),
            files: sheet.exports.len(),
            day: days.max().filter(|_| !sheet.credits.values().any(is_from_another_file)),
        };
        for export in unread {
            for invoice in &export.invoices {
                ledger.amounts.entry(Key::of(invoice)).or_insert(invoice.amount_cents);
            }
            for &(key, cents) in &export.credits {
                ledger.credits.entry(key).or_insert(cents);
            }
        }
        ledger
    }

    /// The rows that are new to it, or higher.
    pub fn exceeded_in(&self, sheet: &Sheet) -> Vec<Key> {
        let exceeds =
            |(key, row): &(&Key, &Row)| row.exported.map(|it| it.cents) > self.amounts.get(key).copied();
        sheet.rows.iter().filter(exceeds).map(|(&key, _)| key).collect()
    }

    /// The exports that can be no older copies, since they have an invoice that was issued after it.
    fn plainly_newer_exports(&self, sheet: &Sheet) -> HashSet<u64> {
        let is_later =
            |row: &&Row| self.day.is_some() && self.day < row.issued() && row.issued() <= row.dated;
        let has_all_files = sheet.exports.len() >= self.files;
        sheet
            .rows
            .values()
            .filter(|_| has_all_files)
            .filter(is_later)
            .filter_map(|row| row.exported?.file)
            .collect()
    }

    /// The accounts that have lost more credits than their invoices have taken up.
    fn accounts_with_a_lost_credit(&self, sheet: &Sheet) -> HashSet<Key> {
        let mut lost = BTreeMap::<Key, i128>::new();
        for (key, &cents) in &self.credits {
            *lost.entry(key.account()).or_default() += i128::from(cents);
        }
        for (key, cents) in credits_of(sheet) {
            lost.entry(key.account()).and_modify(|lost| *lost -= i128::from(cents));
        }
        let fall = |(key, cents): (&Key, &u64)| {
            let now = sheet.rows.get(key).and_then(|row| row.exported).map_or(0, |it| it.cents);
            i128::from(cents.saturating_sub(now))
        };
        let taken_up = |account: Key| self.amounts.range(account.numbers()).map(fall).sum::<i128>();
        lost.into_iter().filter(|&(account, cents)| cents > taken_up(account)).map(|it| it.0).collect()
    }
}

pub(super) fn credits_of(sheet: &Sheet) -> impl Iterator<Item = (Key, u64)> {
    let of_the_ledger = sheet.credits.iter().filter(|(_, it)| matches!(it.source, CreditSource::Ledger(_)));
    of_the_ledger.map(|(&key, it)| (key, it.cents))
}

/// Call it once the exports have been read. A person has said that the `stated` rows are up to date.
pub(super) fn note(sheet: &mut Sheet, before: &Ledger, stated: &HashSet<Key>) {
    let traced = HashSet::<_>::from_iter(sheet.traces.iter().copied());
    let with_a_lost_credit = before.accounts_with_a_lost_credit(sheet);
    let newer =
        if with_a_lost_credit.is_empty() { HashSet::new() } else { before.plainly_newer_exports(sheet) };
    let mut back = HashSet::new();
    for (key, row) in &mut sheet.rows {
        let Some(Exported { cents, file, .. }) = row.exported else { continue };
        let may_be_older = file.is_none_or(|id| !newer.contains(&id));
        let fallen_to = match before.amounts.get(key) {
            // That credit may have been their payment.
            Some(_) if may_be_older && with_a_lost_credit.contains(&key.account()) => Some(0),
            Some(&earlier) => (cents < earlier).then_some(cents),
            None if traced.contains(&Trace::of(key)) => {
                back.insert(Trace::of(key));
                Some(0)
            }
            None => row.lowest_cents.and(Some(cents)),
        };
        let lowest = row.lowest_cents.into_iter().chain(fallen_to).min();
        row.lowest_cents = if stated.contains(key) { lowest.and(Some(cents)) } else { lowest };
    }
    sheet.traces.retain(|trace| !back.contains(trace));
}

/// Call it after that, if the files are whole. A number that has left the ledger leaves a trace. But a side whose file
/// is missing has lost no invoice, for all that is known, so its numbers keep their amounts until it is back.
pub(super) fn note_those_gone(sheet: &mut Sheet, before: &Ledger) {
    let present = || sheet.exports.iter().filter(|file| !file.is_away());
    let lacks_a_file = present().count() < before.files;
    let lacks_side = Side::BOTH.map(|side| !present().any(|file| file.sides[side as usize]));
    let is_the_first = before.files == 0 && present().next().is_some();
    let mut left = Vec::new();
    for (key, row) in sheet.rows.iter_mut().filter(|(_, row)| row.exported.is_none()) {
        let last = before.amounts.get(key).copied();
        let lowest = row.lowest_cents.take().into_iter().chain(last).min();
        if lacks_side[key.side as usize] && (lacks_a_file || (last.is_none() && !is_the_first)) {
            row.lowest_cents = lowest;
        } else if lowest.is_some() {
            left.push(Trace::of(key));
        }
    }
    left.extend(before.amounts.keys().filter(|key| !sheet.rows.contains_key(key)).map(Trace::of));
    add_traces(sheet, left);
}

/// The oldest make room for them.
pub(super) fn add_traces(sheet: &mut Sheet, traces: Vec<Trace>) {
    let new = HashSet::<_>::from_iter(traces.iter().copied());
    sheet.traces.retain(|trace| !new.contains(trace));
    sheet.traces.extend(traces);

    let slots = sheet.peaks.iter().map(|peak| peak.slots[0] as usize + peak.slots[1] as usize).max();
    let most = TRACES_A_SLOT * slots.unwrap_or(0) + SPARE_TRACES;
    sheet.traces.drain(..sheet.traces.len().saturating_sub(most));
}
