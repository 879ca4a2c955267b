//! A debt may be billed again under a new number, with no word of the old one. So a new invoice is in
//! [doubt](super::Doubts) if it has a *twin*: an earlier one with its partner, side and amount, whose cancellation
//! nothing would show. An amount that plainly recurs raises no doubt.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    ops::RangeInclusive,
};

use gridlock_book::Day;

use super::{Facts, Files, Key, Reason, Row, Sheet};

/// The days from one monthly bill to the next.
const A_MONTH: RangeInclusive<u16> = 27..=35;

/// The invoices of one account with one amount.
#[derive(Default)]
struct Alike {
    new: BTreeSet<Key>,
    /// Each with its date of issue.
    earlier: BTreeMap<Key, Option<Day>>,
}

/// By account and amount.
pub(super) struct Twins(HashMap<(Key, u64), Alike>);

impl Twins {
    /// Call it before the files are read.
    pub fn of(sheet: &Sheet, files: &Files, facts: &Facts) -> Self {
        let is_known = |row: &Row| {
            row.exported.is_some()
                || row.lowest_cents.is_some()
                || row.einvoice.is_some_and(|it| !it.is_only_named)
        };
        let mut all = HashMap::<_, Alike>::new();
        for invoice in files.invoices() {
            let key = Key::of(invoice);
            if !sheet.rows.get(&key).is_some_and(is_known) && !facts.setoffs.contains_key(&key) {
                all.entry((key.account(), invoice.amount_cents)).or_default().new.insert(key);
            }
        }
        for (key, setoffs) in &facts.setoffs {
            let Some(first) = setoffs.first() else { continue };
            if let Some(alike) = all.get_mut(&(key.account(), first.cents.saturating_add(first.left_cents))) {
                alike.earlier.insert(*key, first.issued);
            }
        }
        for (key, row) in &sheet.rows {
            if let Some(alike) =
                row.invoice.as_ref().and_then(|it| all.get_mut(&(key.account(), it.amount_cents)))
            {
                alike.earlier.insert(*key, row.issued());
            }
        }
        all.retain(|_, alike| !alike.earlier.is_empty());
        Self(all)
    }

    /// Call it afterwards.
    pub fn raise_doubts(self, sheet: &mut Sheet, facts: &Facts) {
        let credited = sheet.credited();
        for ((_, cents), Alike { new, mut earlier }) in self.0 {
            earlier.retain(|key, _| credited.get(key) < Some(&cents) && is_a_twin(sheet, key, facts));
            for key in new.iter().filter(|_| !earlier.is_empty()) {
                let Some(issued) = sheet.rows.get(key).map(Row::issued) else { continue };
                let recurs = new.len() > 1 || recurs(sheet, &earlier, issued);
                let doubts = &mut sheet.row(*key).doubts;
                if recurs {
                    doubts.note_answered(Reason::BilledAnew)
                } else {
                    doubts.raise(Reason::BilledAnew)
                }
            }
        }
    }
}

/// A number that has left the ledger is none, since its setoffs bound its account until the firm says that they are booked.
fn is_a_twin(sheet: &Sheet, key: &Key, facts: &Facts) -> bool {
    let stands = |row: &Row| row.exported.is_some_and(|it| it.cents > 0) || row.counted_einvoice().is_some();
    let unconfirmed = facts.setoffs_after(sheet.said_booked(), key);
    sheet.rows.get(key).is_some_and(stands) || unconfirmed.first().is_some_and(|it| it.run <= sheet.booked)
}

/// It does if a month lies between the two, or if this is at least the third.
fn recurs(sheet: &Sheet, twins: &BTreeMap<Key, Option<Day>>, issued: Option<Day>) -> bool {
    twins.len() > 1
        || twins.iter().any(|(key, &theirs)| {
            let days = issued.zip(theirs).map_or(0, |(ours, theirs)| ours.0.saturating_sub(theirs.0));
            A_MONTH.contains(&days)
                || sheet.rows.get(key).is_some_and(|row| row.doubts.has_had(Reason::BilledAnew))
        })
}
