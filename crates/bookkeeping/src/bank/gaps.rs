//! What a bank's files leave out, taken together: the payments of a batch, or a page.

use std::collections::{HashMap, HashSet};

use gridlock_book::Side;
use jiff::civil::Date;

use super::Message;

/// An entry, as another file would know it. A camt.054 often lists what a camt.053 only sums.
pub(super) struct Sum {
    pub side: Side,
    /// In the account's currency.
    pub cents: u64,
    pub date: Option<Date>,
    /// Of the entry, its batch, and the message that lists it.
    pub ids: Vec<String>,
}

/// One of the pages into which a bank has split a message or a statement.
pub(super) struct Page {
    pub line: usize,
    pub number: u32,
    pub is_last: bool,
    /// The other pages share one of these. Banks differ in which.
    pub ids: Vec<String>,
    /// What to call the whole.
    pub name: String,
    pub created: Option<Date>,
}

/// What the files have.
#[derive(Default)]
pub(super) struct Contents<'a> {
    /// What the entries with one id come to: each alone, those of one file, and all.
    by_id: HashSet<(Side, &'a str, u64)>,
    /// The files that list so much on a day.
    by_day: HashMap<(Side, Option<Date>, u64), HashSet<usize>>,
    pages: HashSet<(&'a str, u32)>,
}

impl<'a> Contents<'a> {
    pub fn of(messages: impl Iterator<Item = &'a Message>) -> Self {
        let mut contents = Self::default();
        let mut totals = HashMap::<_, u64>::new();
        for (file, message) in messages.enumerate() {
            for &Sum { side, cents, date, ref ids } in &message.listed {
                contents.by_day.entry((side, date, cents)).or_default().insert(file);
                for id in ids {
                    contents.by_id.insert((side, id, cents));
                    for within in [Some(file), None] {
                        let total = totals.entry((within, side, id.as_str())).or_default();
                        *total = total.saturating_add(cents);
                    }
                }
            }
            for page in &message.pages {
                contents.pages.extend(page.ids.iter().map(|id| (id.as_str(), page.number)));
            }
        }
        contents.by_id.extend(totals.into_iter().map(|((_, side, id), cents)| (side, id, cents)));
        contents
    }

    /// Whether the payments of this file's batch are listed elsewhere. Only one without ids is known by its day.
    pub fn lists(&self, batch: &Sum, file: usize) -> bool {
        let &Sum { side, cents, date, ref ids } = batch;
        if ids.is_empty() {
            return self
                .by_day
                .get(&(side, date, cents))
                .is_some_and(|files| files.iter().any(|&it| it != file));
        }
        ids.iter().any(|id| self.by_id.contains(&(side, id, cents)))
    }

    /// The numbers of the pages before and after this one that no file has.
    pub fn missing_beside(&self, page: &Page) -> Vec<u32> {
        let before = page.number.checked_sub(1).filter(|&it| it > 0);
        let after = page.number.checked_add(1).filter(|_| !page.is_last);
        let is_missing = |&number: &u32| !page.ids.iter().any(|id| self.pages.contains(&(id, number)));
        before.into_iter().chain(after).filter(is_missing).collect()
    }
}
