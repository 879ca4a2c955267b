//! A withdrawal lasts until a person lifts it, but most withdrawn invoices are paid and never seen again. So once no
//! file has had a withdrawn or credited number for a month, only its [`Trace`] is kept. If it returns, it is withdrawn.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::Key;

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

/// Among payables and among receivables: such numbers, each with its place by age. Only their order is stored.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "OldestFirst", into = "OldestFirst")]
pub struct Barred([BTreeMap<Trace, usize>; 2]);

type OldestFirst = [Vec<Trace>; 2];

impl From<OldestFirst> for Barred {
    fn from(sides: OldestFirst) -> Self {
        Self(sides.map(|traces| traces.into_iter().zip(1..).collect()))
    }
}

impl From<Barred> for OldestFirst {
    fn from(barred: Barred) -> Self {
        barred.0.map(|places| {
            let mut traces = Vec::from_iter(places.keys().copied());
            traces.sort_by_cached_key(|trace| places[trace]);
            traces
        })
    }
}

impl Barred {
    pub(crate) fn add(&mut self, key: Key) {
        self.0[key.side as usize].insert(Trace::of(&key), usize::MAX);
    }

    pub(super) fn add_as_the_oldest(&mut self, key: Key) {
        self.0[key.side as usize].entry(Trace::of(&key)).or_insert(0);
    }

    pub(super) fn add_all(&mut self, other: &Self) {
        self.0.iter_mut().zip(&other.0).for_each(|(ours, theirs)| ours.extend(theirs));
    }

    pub(super) fn has(&self, key: Key) -> bool {
        self.0[key.side as usize].contains_key(&Trace::of(&key))
    }

    /// Says whether it was there.
    pub(super) fn remove(&mut self, key: Key) -> bool {
        self.0[key.side as usize].remove(&Trace::of(&key)).is_some()
    }

    pub(super) fn len(&self) -> usize {
        self.0.iter().map(BTreeMap::len).sum()
    }

    pub(crate) fn forget_the_older_half(&mut self) {
        let sides = OldestFirst::from(std::mem::take(self));
        *self = sides.map(|mut traces| traces.split_off(traces.len().div_ceil(2))).into();
    }
}

#[cfg(test)]
mod tests {
    use gridlock_book::{Invoice, Side};

    use super::*;
    use crate::rules::{Change, Facts, Files, Moment, Sheet, apply};

    #[test]
    fn a_number_stays_barred_when_it_is_read_without_its_label() {
        let invoice = |number: &str| Invoice {
            side: Side::Payable,
            counterparty: "B".into(),
            number: number.into(),
            amount_cents: 100,
            name: String::new(),
            issued: String::new(),
            due: String::new(),
        };
        let [old, new] = ["Rechnungsnummer 41", "41"].map(|number| Key::of(&invoice(number)));
        let mut sheet = Sheet::default();
        sheet.barred.add(old);
        let files = Files {
            einvoices: vec![invoice("41")],
            respelled: [(new.number, old.number)].into(),
            ..Files::default()
        };
        let (sheet, _) = apply(sheet, vec![Change::Files(files).into()], &Facts::at(Moment::default()));
        assert!(sheet.rows[&new].is_withdrawn);
    }
}
