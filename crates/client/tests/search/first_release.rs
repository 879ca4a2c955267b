//! Makes the newest book one that release f74d5809 could have sent, so that the next is made from its migration.

use gridlock_book::{Day, FirmTag, Side};
use gridlock_client::{
    Basis, Draft,
    rules::{Closed, Key, Row, Sheet},
};
use gridlock_protocol::{RunId, encode};
use miniz_oxide::deflate::compress_to_vec;

use crate::{
    accounts::NUMBERS,
    program::key,
    world::{DEBTOR, World},
};

/// An invoice, as that release named it in what it remembered.
type Scope = (Side, FirmTag, Option<u64>);
const NOTHING: [u8; 0] = [];

fn scope(key: &Key) -> Scope {
    (key.side, key.partner, Some(key.number).filter(|_| *key != key.account()))
}

impl World {
    /// That release kept no credits, so it promised nothing about them.
    pub fn could_be_of_the_first_release(&self) -> bool {
        let newest = &self.firms[DEBTOR].newest;
        let is_own = newest.slots.exists && !newest.slots.is_under_a_stolen_key && !newest.sheet.awaits_files;
        let is_sure =
            newest.sheet.marks_lost_on.is_none() && newest.sheet.rows.values().all(|row| !row.lacks_marks);
        is_own
            && is_sure
            && newest.made_for == self.today
            && self.pending() == 0
            && newest.sheet.credits.is_empty()
            && newest.sheet.stops.is_empty()
            && newest.sheet.rows.values().all(|row| !matches!(row.closed, Some(Closed::Credited { .. })))
    }

    pub fn upgrade(&mut self) {
        let backup = self.backup_of(&self.firms[DEBTOR].newest.sheet);
        let draft = Draft { backup, ..Draft::blank(1, Some(RunId(self.published as u64)), 4).unwrap() };
        let sheet = draft.sheet(self.now()).expect("the backup is that release's");
        let firm = &mut self.firms[DEBTOR];
        firm.newest.sheet = sheet.into();
        firm.newest.slots.said.forget_amounts();
        firm.under_way = None;
    }

    fn backup_of(&self, sheet: &Sheet) -> Vec<u8> {
        let slots = self.firms[DEBTOR].newest.slots;
        let listed = |number: usize| {
            let row = sheet.rows.get(&key(number)).filter(|row| row.is_open())?;
            let basis = row.exported.map_or(RunId(0), |it| it.basis);
            let setoffs = self.statements.iter().map(|it| it.setoffs[number] as u64);
            let last = setoffs
                .clone()
                .rposition(|cents| cents > 0)
                .map(|run| (RunId(run as u64), setoffs.clone().sum::<u64>()));
            let shown: u64 = setoffs.take(basis.0 as usize + 1).sum();
            let listed_on = row.dated.unwrap_or(Day(0));
            let no_run = None::<RunId>;
            let listed = (
                row.invoice.clone()?,
                Basis::from(Some(basis)),
                &NOTHING[..],
                listed_on,
                row.pay_day,
                no_run,
            );
            let is_held_back = slots.amounts[number] == 0;
            Some((listed, row.exported.is_some(), no_run, (last, shown, no_run, is_held_back, number as u32)))
        };
        let rows = Vec::from_iter((0..NUMBERS).filter_map(listed));
        let marks = |is_so: fn(&Row) -> bool| sheet.rows.iter().filter(move |(_, row)| is_so(row));
        let unlisted = marks(|row| row.invoice.is_none() || !row.is_open());
        let pay_days = Vec::from_iter(
            unlisted.filter_map(|(key, row)| Some((scope(key), (String::new(), row.pay_day?)))),
        );
        let taken_back = Vec::from_iter(marks(|row| row.closed.is_some()).map(|(key, _)| scope(key)));
        let withdrawn = Vec::from_iter(marks(|row| row.is_withdrawn).map(|(key, _)| scope(key)));
        let remembered = (pay_days, taken_back, withdrawn, None::<Day>, &NOTHING[..]);

        let start = compress_to_vec(&encode(&(sheet.choices, sheet.padding, rows, Some(&NOTHING[..]))), 1);
        let end = compress_to_vec(&encode(&(remembered, false, &NOTHING[..])), 1);
        [&start[..], &end, &(end.len() as u32).to_le_bytes()].concat()
    }
}
