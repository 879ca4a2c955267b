//! What a list must agree with: the lists before it.
//!
//! A file's time can be false, since a copy gets a new one. So amounts keep time too: no number rises or returns, and no
//! credit vanishes, but by a person's word. A payment that bounces gives the very same files as a copy, so it waits too.

use std::collections::{BTreeMap, HashMap, HashSet};

use gridlock_book::Side;

use super::{
    Closed, Doubt, Export, ExportFile, Extent, Facts, Files, Key, Row, Scope, Sheet, Trace, copies::Ages,
    exports,
};

/// What the lists among some files have done.
pub(super) struct Listed {
    /// The rows that they have stated, unless their files are untouched.
    pub restated: Vec<Key>,
    /// The rows that no list had just before.
    pub new: Vec<Key>,
    /// The rows of those with new contents, or that a person calls up to date.
    pub fresh: HashSet<Key>,
    /// The numbers that they no longer have, each with its last amount.
    pub gone: HashMap<Key, u64>,
    /// See [`Export::unclear`].
    pub unclear: HashSet<Scope>,
    /// See [`Export::ordered`].
    pub ordered: HashSet<Key>,
}

/// What the lists said before the ones that are being read.
struct Before {
    amounts: BTreeMap<Key, u64>,
    /// Those of the rows whose side was away.
    away: BTreeMap<Key, u64>,
    /// Of the rows that evidence has named, after all setoffs.
    lines: HashMap<Key, i128>,
    credits: BTreeMap<Key, u64>,
    files: Vec<ExportFile>,
}

impl Row {
    fn cents_while_away(&self) -> Option<u64> {
        self.lowest_cents.filter(|_| self.exported.is_none())
    }
}

/// `unread` are exports that were superseded before anybody sent them.
pub(super) fn read(sheet: &mut Sheet, files: &mut Files, unread: &[Export], facts: &Facts) -> Listed {
    let amounts = sheet.rows.iter().filter_map(|(&key, row)| Some((key, row.exported?.cents)));
    let named =
        sheet.rows.iter().filter(|(_, row)| row.closed.is_some() || row.doubts.contains(&Doubt::StillListed));
    let lines = named.filter_map(|(key, row)| Some((*key, row.line(key, facts)?))).collect();
    let mut before = Before {
        amounts: amounts.collect(),
        away: sheet.rows.iter().filter_map(|(&key, row)| Some((key, row.cents_while_away()?))).collect(),
        lines,
        credits: sheet.credits.clone(),
        files: sheet.exports.clone(),
    };
    let was_listed = before.amounts.clone();
    for export in unread {
        for invoice in &export.invoices {
            before.amounts.entry(Key::of(invoice)).or_insert(invoice.amount_cents);
        }
        for &(key, cents) in &export.credits {
            before.credits.entry(key).or_insert(cents);
        }
    }
    let unclear = files.exports.iter().flat_map(|it| &it.unclear).copied().collect();
    let ordered = files.exports.iter().flat_map(|it| &it.ordered).copied().collect();
    let may_be_older = exports::may_be_older(sheet, files);
    let mut ages = Ages::of(sheet, files, unread);
    let restated = exports::read(sheet, files, facts);
    if files.is_as_stated {
        ages.fresh.extend(&restated);
    }
    compare(sheet, &before, &restated, &ages.fresh, files, facts);
    ages.raise_doubts(sheet);
    if files.extent != Extent::Addition {
        note_those_gone(sheet, &before);
        note_lost_credits(sheet, &before);
    }
    let is_higher =
        |key: &&Key| sheet.rows[*key].exported.map(|it| it.cents) > before.amounts.get(*key).copied();
    let higher = Vec::from_iter(restated.iter().filter(|_| may_be_older).filter(is_higher).copied());
    sheet.wait_for_newer_files(&higher, facts.now.ms);

    let new = restated.iter().filter(|key| !was_listed.contains_key(key)).copied().collect();
    let has_gone = |(key, _): &(Key, u64)| sheet.rows.get(key).is_none_or(|row| row.exported.is_none());
    let gone = was_listed.into_iter().filter(has_gone).collect();
    Listed { restated, new, fresh: ages.fresh, gone, unclear, ordered }
}

/// Notes what has risen or returned. A list with new contents also speaks for what evidence has taken out.
fn compare(
    sheet: &mut Sheet,
    before: &Before,
    restated: &[Key],
    fresh: &HashSet<Key>,
    files: &Files,
    facts: &Facts,
) {
    let mut traced = HashSet::<_>::from_iter(sheet.traces.iter().copied());
    for key in restated {
        let Some(row) = sheet.rows.get_mut(key) else { continue };
        let Some(exported) = row.exported else { continue };
        let earlier = before.amounts.get(key).copied();
        let had_gone = row.closed.take_if(|it| *it == Closed::Gone).is_some();
        let returned = (earlier.is_none() && (traced.remove(&Trace::of(key)) || had_gone)).then_some(0);
        let lowest = row.lowest_cents.into_iter().chain(earlier).chain(returned).min();
        row.lowest_cents = lowest.filter(|&it| it < exported.cents && !files.is_as_stated);
        row.einvoice.iter_mut().for_each(|it| it.was_exported = true);
        if !fresh.contains(key) {
            continue;
        }
        row.is_confirmed = false;
        row.doubts.retain(|it| !matches!(it, Doubt::OldList | Doubt::LeftTheList | Doubt::CameOverdue));
        let has_fallen = before.lines.get(key).is_some_and(|&line| row.line(key, facts) < Some(line));
        let is_later =
            sheet.exports.iter().any(|it| Some(it.id) == exported.file && it.date.ms >= sheet.amended_ms);
        if (is_later || files.extent == Extent::Addition) && row.closed.take().is_some() {
            row.doubt(Doubt::StillListed);
        }
        if has_fallen {
            row.doubts.remove(&Doubt::StillListed);
        }
    }
    sheet.traces.retain(|trace| traced.contains(trace));
}

/// The sum of each account's credits, where that is above 0.
pub(super) fn by_account(credits: &BTreeMap<Key, u64>) -> BTreeMap<Key, u64> {
    let mut sums = BTreeMap::<Key, u64>::new();
    for (key, &cents) in credits.iter().filter(|(_, cents)| **cents > 0) {
        let sum = sums.entry(key.account()).or_default();
        *sum = sum.saturating_add(cents);
    }
    sums
}

/// A credit that has gone may have been the payment of any earlier invoice, unless those have fallen by as much. Those
/// of a side that is away have not fallen, so that is judged when it is back. Call it after [`note_those_gone`].
fn note_lost_credits(sheet: &mut Sheet, before: &Before) {
    let [last, now] = [&before.credits, &sheet.credits].map(by_account);
    let mut had = last.clone();
    for (key, row) in &sheet.rows {
        for doubt in &row.doubts {
            let &Doubt::CreditAway { cents } = doubt else { continue };
            had.entry(key.account()).and_modify(|it| *it = cents.max(*it)).or_insert(cents);
        }
    }
    let mut earlier = before.away.clone();
    earlier.extend(&before.amounts);
    for (account, cents) in had {
        let fall = |(key, cents): (&Key, &u64)| {
            let now = sheet.rows.get(key).and_then(|row| row.exported).map_or(0, |it| it.cents);
            u128::from(cents.saturating_sub(now))
        };
        let lost = cents.saturating_sub(now.get(&account).copied().unwrap_or(0));
        let is_away = sheet.rows.range(account.numbers()).any(|(_, row)| row.cents_while_away().is_some());
        let doubt = match is_away {
            true => (last.get(&account) > now.get(&account)).then_some(Doubt::CreditAway { cents }),
            false => (u128::from(lost) > earlier.range(account.numbers()).map(fall).sum())
                .then_some(Doubt::CreditGone),
        };
        for (key, row) in sheet.rows.range_mut(account.numbers()) {
            row.doubts.retain(|it| is_away || !matches!(it, Doubt::CreditAway { .. }));
            if let Some(doubt) = doubt.filter(|_| earlier.contains_key(key) || row.einvoice.is_some()) {
                row.doubt(doubt);
            }
        }
    }
}

/// A number that has left the ledger leaves a trace. But a side whose file is missing has lost no invoice, for all that
/// is known, so its numbers keep their amounts until it is back.
fn note_those_gone(sheet: &mut Sheet, before: &Before) {
    let present = || sheet.exports.iter().filter(|file| !file.is_away());
    // A file of only that side cannot have become one of only the other.
    let lacks_a_file = Side::BOTH.map(|side| {
        let had_its_own = before.files.iter().any(|file| file.sides == Side::BOTH.map(|it| it == side));
        present().count() < before.files.len() || had_its_own
    });
    let lacks_side = Side::BOTH.map(|side| !present().any(|file| file.speaks_for(side)));
    let is_the_first = before.files.is_empty() && present().next().is_some();
    let has_any = present().next().is_some();
    sheet.listed_sides =
        [0, 1].map(|side| !lacks_side[side] || (sheet.listed_sides[side] && has_any && !lacks_a_file[side]));
    let mut left = Vec::new();
    for (key, row) in sheet.rows.iter_mut().filter(|(_, row)| row.exported.is_none()) {
        let last = before.amounts.get(key).copied();
        let lowest = row.lowest_cents.take().into_iter().chain(last).min();
        if lacks_side[key.side as usize]
            && (lacks_a_file[key.side as usize] || (last.is_none() && !is_the_first))
        {
            row.lowest_cents = lowest;
        } else if lowest.is_some() {
            left.push(Trace::of(key));
        }
    }
    left.extend(before.amounts.keys().filter(|key| !sheet.rows.contains_key(key)).map(Trace::of));
    sheet.add_traces(left);
}
