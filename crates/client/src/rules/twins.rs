//! A debt may be billed again under a new number, with no word of the old one. So a new invoice is in
//! [doubt](super::Doubt) if it has a *twin*: another with its partner, side and amount, whose cancellation nothing would
//! show. One that comes a month, a quarter or a year after its twin raises no doubt, and nor does an amount that is known to recur. Neither
//! excuses one with the very date of a twin that has gone, or that only another kind of file has. And a bill with the date
//! of one that is paid already may be its correction, whatever its amount.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, HashSet},
    ops::RangeInclusive,
};

use gridlock_book::{Day, normalise_number};

use super::{Closed, Doubt, Facts, Files, Key, Means, Row, Sheet, Trace, parse_day};

/// The days from one monthly, quarterly or yearly bill to the next.
const PERIODS: [RangeInclusive<u16>; 3] = [27..=35, 87..=96, 361..=370];
/// Weekly bills lie further apart.
const DAYS_TO_ENTER: i16 = 5;
/// So many amounts that recur are remembered beyond their invoices.
const MOST_RECURRING: usize = 128;

/// The invoices of one account with one amount, each with its date of issue.
#[derive(Default)]
struct Alike {
    new: BTreeMap<Key, Option<Day>>,
    earlier: BTreeMap<Key, Option<Day>>,
}

/// Which files have an invoice.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Kind {
    Row,
    EInvoice,
    Both,
    Gone,
}

impl Kind {
    fn of(row: &Row) -> Self {
        match (row.exported.is_some(), row.einvoice.is_some_and(|it| it.is_in_files)) {
            (true, false) => Self::Row,
            (false, true) => Self::EInvoice,
            (true, true) => Self::Both,
            (false, false) => Self::Gone,
        }
    }
}

pub(super) struct Twins {
    /// By account and amount.
    alike: HashMap<(Key, u64), Alike>,
    dated_like_a_paid_one: Vec<Key>,
}

impl Twins {
    /// Call it before the files are read.
    pub fn of(sheet: &Sheet, files: &Files, facts: &Facts) -> Self {
        let is_known =
            |row: &Row| row.exported.is_some() || row.lowest_cents.is_some() || row.einvoice.is_some();
        let mut all = HashMap::<_, Alike>::new();
        for invoice in files.invoices() {
            let key = Key::of(invoice);
            if !sheet.rows.get(&key).is_some_and(is_known) && !facts.setoffs.contains_key(&key) {
                let alike = all.entry((key.account(), invoice.amount_cents)).or_default();
                alike.new.insert(key, parse_day(&invoice.issued));
            }
        }
        let mut paid_dates = HashMap::new();
        for (key, (cents, issued)) in sheet.record.bills().filter_map(|it| Some((it.key, it.billed?))) {
            all.entry((key.account(), cents)).and_modify(|alike| alike.earlier.extend([(key, issued)]));
            paid_dates.extend(issued.map(|day| ((key.account(), day), key)));
        }
        let is_like_a_paid_one = |&(key, issued): &(&Key, &Option<Day>)| {
            issued.and_then(|day| paid_dates.get(&(key.account(), day))).is_some_and(|paid| paid != key)
        };
        let dated_like_a_paid_one =
            all.values().flat_map(|it| &it.new).filter(is_like_a_paid_one).map(|it| *it.0).collect();
        for (key, setoffs) in &facts.setoffs {
            let Some(first) = setoffs.first() else { continue };
            if let Some(alike) = all.get_mut(&(key.account(), first.cents.saturating_add(first.left_cents))) {
                alike.earlier.insert(*key, first.issued);
            }
        }
        for (key, row) in &sheet.rows {
            if let Some((cents, issued)) = row.billed()
                && let Some(alike) = all.get_mut(&(key.account(), cents))
            {
                alike.earlier.insert(*key, issued);
            }
        }
        all.retain(|_, alike| alike.earlier.len() + alike.new.len() > 1);
        Self { alike: all, dated_like_a_paid_one }
    }

    /// Call it afterwards.
    pub fn raise_doubts(self, sheet: &mut Sheet, facts: &Facts) {
        self.dated_like_a_paid_one.into_iter().for_each(|key| sheet.row(key).doubt(Doubt::BilledAnew));
        let recurring = HashSet::<_>::from_iter(sheet.recurring.iter().copied());
        for ((account, cents), Alike { new, earlier }) in self.alike {
            let mut twins = Vec::from_iter(earlier.iter().chain(&new).map(|(&key, &issued)| (key, issued)));
            twins.retain(|(key, _)| is_a_twin(sheet, key, facts));
            let kind_of = |key: &Key| sheet.rows.get(key).map_or(Kind::Gone, Kind::of);
            let others = HashSet::<_>::from_iter(twins.iter().map(|(key, issued)| (kind_of(key), *issued)));
            let old = twins.iter().filter(|it| !new.contains_key(&it.0));
            let old = HashSet::<_>::from_iter(old.map(|(key, issued)| (kind_of(key), *issued)));
            // A ledger's row may lack the date.
            let is_a_double = |&(key, &issued): &(&Key, &Option<Day>)| match kind_of(key) {
                _ if issued.is_some() && old.contains(&(Kind::Gone, issued)) => true,
                Kind::EInvoice => around(issued).chain([None]).any(|it| others.contains(&(Kind::Row, it))),
                Kind::Row => around(issued).any(|it| old.contains(&(Kind::EInvoice, it))),
                _ => false,
            };
            let doubles = Vec::from_iter(new.iter().filter(is_a_double).map(|it| *it.0));
            doubles.iter().for_each(|&key| sheet.row(key).doubt(Doubt::BilledAnew));
            let rows = Vec::from_iter(
                twins
                    .iter()
                    .map(|it| it.0)
                    .filter(|key| sheet.rows.get(key).is_some_and(|row| Kind::of(row) == Kind::Row)),
            );
            if doubles.iter().any(|key| sheet.rows[key].is_collected()) {
                rows.into_iter().for_each(|key| sheet.row(key).means = Means::Other);
            }
            twins.retain(|(key, _)| doubles.binary_search(key).is_err());
            if twins.iter().all(|(key, _)| new.contains_key(key)) {
                continue;
            }
            // Both firms should ask about the same one.
            twins.sort_by_cached_key(|(key, issued)| {
                let invoice = sheet.rows.get(key).and_then(|row| row.invoice.as_ref());
                let number = invoice.map_or(String::new(), |it| normalise_number(&it.number));
                (*issued, new.contains_key(key), number.len(), number)
            });
            let is_periodic = |pair: &[(Key, Option<Day>)]| {
                pair[0]
                    .1
                    .zip(pair[1].1)
                    .is_some_and(|(first, next)| PERIODS.iter().any(|it| it.contains(&(next.0 - first.0))))
            };
            let pairs = Vec::from_iter(twins.windows(2).filter(|pair| !is_periodic(pair)));
            let was_asked = |(key, _): &(Key, _)| sheet.rows.get(key).is_some_and(|row| row.recurs);
            if pairs.len() > 1
                || recurring.contains(&amount_in(account, cents))
                || twins.iter().any(was_asked)
            {
                for key in new.keys() {
                    sheet.rows.entry(*key).and_modify(|row| row.recurs = true);
                }
                continue;
            }
            let can_wait = |key: &Key| new.contains_key(key) && sheet.rows.get(key).is_some_and(Row::is_open);
            if let Some(key) = pairs.concat().into_iter().map(|(key, _)| key).rfind(can_wait) {
                let row = sheet.row(key);
                row.recurs = true;
                row.doubt(Doubt::BilledAnew);
            }
        }
    }
}

impl Sheet {
    /// Call it before files are read, which may take the rows with these answers out.
    pub(super) fn remember_what_recurs(&mut self) {
        let answered =
            self.rows.iter().filter(|(_, row)| row.recurs && !row.doubts.contains(&Doubt::BilledAnew));
        let amounts =
            BTreeSet::from_iter(answered.filter_map(|(key, row)| Some(amount_in(*key, row.billed()?.0))));
        self.recurring.retain(|it| !amounts.contains(it));
        self.recurring.extend(amounts);
        self.recurring.drain(..self.recurring.len().saturating_sub(MOST_RECURRING));
    }
}

/// A ledger may date a bill by the day on which it was entered.
fn around(day: Option<Day>) -> impl Iterator<Item = Option<Day>> {
    let near = move |step: i16| day.map(|it| Day(it.0.saturating_add_signed(step)));
    (-DAYS_TO_ENTER..=DAYS_TO_ENTER).map(near)
}

fn amount_in(account: Key, cents: u64) -> Trace {
    // A trace has the side in its lowest bit.
    Trace::of(&Key { number: cents << 1, ..account })
}

/// A number that has left the ledger is none unless it went through `pay`, since its setoffs bound its account until the
/// firm says that they are booked.
fn is_a_twin(sheet: &Sheet, key: &Key, facts: &Facts) -> bool {
    let stands = |row: &Row| {
        let has_an_einvoice = row.einvoice.is_some_and(|it| !it.was_exported || row.closed.is_none());
        (row.exported.is_some_and(|it| it.cents > 0) || has_an_einvoice || row.paid.is_some())
            && row.closed != Some(Closed::Credited { is_whole: true })
    };
    let unconfirmed = facts.setoffs_after(sheet.said_booked(), key);
    sheet.rows.get(key).map_or(sheet.record.has_paid(*key), stands)
        || unconfirmed.first().is_some_and(|it| it.run <= sheet.booked)
}
