//! Finds the invoices whose past rests on books that were sent with an earlier key.
//!
//! If that key was stolen, such a book may leave out old setoffs, and give or drop any pay day. If it was merely lost,
//! the same bytes are true. So they are neither believed nor ignored: the firm is asked, once for each invoice.

use std::collections::{HashMap, HashSet};

use gridlock_book::Day;
use gridlock_protocol::{RunId, day_of};

use super::{Basis, History, Key, Listed, Reason, key};
use crate::backup::OpenBook;

/// What such books have left in doubt, and what the firm has said since the last of them.
#[derive(Default)]
pub(super) struct Questions {
    has_such_book: bool,
    has_own_book: bool,
    /// The last run whose statement was erased unseen, and the date of a later run if one is known.
    erased: Option<(RunId, Option<Day>)>,
    /// The invoices to which one of them gave a pay day, each with the first run that it did not account for.
    with_pay_days: HashMap<Key, RunId>,
    asked: HashSet<Key>,
    answered: HashSet<Key>,
}

impl Questions {
    pub(super) fn add_book(&mut self, book: &OpenBook) {
        let rows = book.rows.iter().map(|row| (key(&book.slots[row.slot as usize]), row));
        if book.may_be_a_thiefs {
            self.has_such_book = true;
            self.asked.clear();
            self.answered.clear();
            // A folder that has sent books before has its own pay days.
            let with_pay_days = rows.filter(|(_, row)| row.listed.pay_day.is_some() && !self.has_own_book);
            self.with_pay_days
                .extend(with_pay_days.map(|(key, _)| (key, RunId::after(book.basis.last_run()))));
            return;
        }
        self.has_own_book = true;
        for (key, row) in rows.filter(|_| self.has_such_book) {
            if row.is_held_back {
                self.asked.insert(key);
            } else if row.listed.answers.run(Reason::EarlierKey).is_some() {
                self.answered.insert(key);
            }
        }
    }

    /// The run up to which this question is answered. After such books that counts only once it has been held back.
    pub(super) fn answered(&self, key: &Key, listed: &Listed, reason: Reason) -> Option<RunId> {
        listed.answers.run(reason).filter(|_| !self.has_such_book || self.asked.contains(key))
    }
}

impl History {
    /// Notes that the statements up to `run` were erased unseen. `later` is the date of the next that is here.
    pub fn add_erased(&mut self, run: RunId, later: Option<Day>) {
        self.questions.erased = Some((run, later));
    }

    pub(super) fn last_erased(&self) -> Option<RunId> {
        self.questions.erased.map(|(run, _)| run)
    }

    /// Present until the firm has answered for what an earlier book says of this invoice, or may have left out.
    pub(super) fn on_an_earlier_keys_word(&self, key: &Key, listed: &Listed) -> Option<RunId> {
        self.told_only_by_such_books(key, listed).or_else(|| self.may_be_forgotten(key, listed))
    }

    /// The run up to which only such books tell of this invoice's setoffs or pay day, until the firm has answered.
    fn told_only_by_such_books(&self, key: &Key, listed: &Listed) -> Option<RunId> {
        let Questions { has_such_book, erased, with_pay_days, answered, .. } = &self.questions;
        if !has_such_book || answered.contains(key) {
            return None;
        }
        let booked = self.listings.booked.filter(|_| listed.is_from_ledger);
        let may_hide_a_setoff = |&(run, later): &(RunId, Option<Day>)| {
            let issued = listed.invoice.issued.parse().ok().map(day_of);
            let is_newer = later.is_some() && issued > later;
            listed.basis.max(booked.into()) < Basis::AfterRun(run) && !is_newer
        };
        let run = erased.filter(may_hide_a_setoff).map(|(run, _)| run).or(with_pay_days.get(key).copied());
        run.filter(|_| self.questions.answered(key, listed, Reason::EarlierKey).is_none())
    }
}
