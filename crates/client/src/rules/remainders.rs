//! A bank entry may be for a bill of which setoffs have left just its amount, whatever it names.
//!
//! The files are read before the fetch, so that servers cannot time that. So their reader compares only amounts as issued.

use std::collections::{BTreeSet, HashMap, HashSet};

use super::{Evidence, EvidenceKind, Facts, Key, Row, Sheet};

/// The cents of an invoice or of several: as billed, and as setoffs have left them.
type Amounts = [u64; 2];

/// The evidence as the rule takes it. Each guess here can only keep an entry from fitting, or stop another account.
pub(super) fn weigh(sheet: &Sheet, all: &[Evidence], facts: &Facts) -> Vec<Evidence> {
    let has_entries = all.iter().any(|it| it.entry_cents.is_some());
    let mut by_amount = HashMap::<_, BTreeSet<Key>>::new();
    let mut totals = HashMap::<Key, Amounts>::new();
    for (key, row) in sheet.rows.iter().filter(|it| has_entries && it.1.invoice.is_some()) {
        let amounts = amounts(key, row, facts);
        for cents in amounts.into_iter().filter(|&it| it > 0) {
            by_amount.entry((key.side, cents)).or_default().insert(*key);
        }
        let total = totals.entry(key.account()).or_default();
        *total = add(*total, amounts);
    }
    let none = BTreeSet::new();
    let with_amount = |side, cents| by_amount.get(&(side, cents)).unwrap_or(&none);
    let total = |account: Key| totals.get(&account).copied().unwrap_or_default();

    let (mut weighed, mut further) = (Vec::new(), Vec::new());
    for entry in all {
        let stopping = |account: Key| Evidence {
            kind: EvidenceKind::Payment,
            side: account.side,
            partner: Some(account.partner),
            cents: None,
            ..entry.clone()
        };
        let paid = entry.entry_cents.unwrap_or(0);
        if entry.kind == EvidenceKind::PassedOver {
            further.extend(with_amount(entry.side, paid).iter().map(|&key| stopping(key)));
            continue;
        }
        let Some(partner) = entry.partner.filter(|_| entry.entry_cents.is_some()) else {
            weighed.push(entry.clone());
            continue;
        };
        let account = Key { side: entry.side, partner, number: 0 }.account();
        let named = BTreeSet::from_iter(entry.words.iter().map(|&number| Key { number, ..account }));
        let named_cents = sum(sheet, &named, facts);
        let may_be_for_another = paid != named_cents[0]
            && with_amount(entry.side, paid).range(account.numbers()).any(|it| !named.contains(it));
        weighed.push(Evidence { cents: entry.cents.filter(|_| !may_be_for_another), ..entry.clone() });

        let opposite = account.on_the_other_side();
        let is_owed_back = |short: u64| {
            total(opposite).contains(&short)
                || with_amount(opposite.side, short).range(opposite.numbers()).next().is_some()
        };
        let gross = if named_cents[0] > 0 { named_cents } else { total(account) };
        if gross.into_iter().any(|it| it > paid && is_owed_back(it - paid)) {
            further.push(Evidence { words: Vec::new(), ..stopping(opposite) });
        }
    }
    let place = |it: &Evidence| (it.id, it.sighting, it.file, it.side, it.partner);
    let mut given = HashSet::<_>::from_iter(weighed.iter().map(place));
    weighed.extend(further.into_iter().filter(|it| given.insert(place(it))));
    weighed
}

/// Of those that are listed.
pub(super) fn sum(sheet: &Sheet, keys: &BTreeSet<Key>, facts: &Facts) -> Amounts {
    keys.iter().filter_map(|key| Some(amounts(key, sheet.rows.get(key)?, facts))).fold([0; 2], add)
}

fn amounts(key: &Key, row: &Row, facts: &Facts) -> Amounts {
    let Some(invoice) = &row.invoice else { return [0; 2] };
    let line = row.line(key, facts).and_then(|it| u64::try_from(it).ok()).unwrap_or(0);
    let last = facts.last_setoff(row.exported.map(|it| it.basis), key);
    [invoice.amount_cents, last.map_or(line, |it| it.left_cents.min(line))]
}

fn add(one: Amounts, other: Amounts) -> Amounts {
    [0, 1].map(|it| one[it].saturating_add(other[it]))
}
