//! The changes that are in no saved book yet. Each is written before anything is sent, and any sending applies them all.

use std::{
    collections::HashSet,
    sync::{MutexGuard, PoisonError},
};

use gridlock_book::{Day, Invoice, Padding};
use gridlock_protocol::{RunId, decode};
use serde::{Deserialize, Serialize};

use super::Firm;
use crate::directory::{CHANGE_VERSION, QUEUE};
use crate::migrate::{EarlierChange, fourth};
use crate::rules::{Change, Export, Extent, Files, Key, Which};
use crate::{Choices, Error};

/// The extension of a change that should be sent now.
const PRESSING: &str = "change";
/// That of one which can wait for the next book.
const WAITING: &str = "setting";

/// Which setoffs an amount already shows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Basis {
    /// None: it is the amount as issued, less any ordinary payments.
    AsIssued,
    /// Those of this run and of all before it, because their statements have been booked.
    AfterRun(RunId),
}

impl From<Option<RunId>> for Basis {
    fn from(run: Option<RunId>) -> Self {
        run.filter(|run| run.0 > 0).map_or(Self::AsIssued, Self::AfterRun)
    }
}

impl Basis {
    /// Or 0.
    pub(crate) fn run(self) -> RunId {
        match self {
            Self::AsIssued => RunId(0),
            Self::AfterRun(run) => run,
        }
    }
}

/// One file of the queue.
#[derive(Clone)]
pub(super) struct Entry {
    pub name: String,
    /// The sequence number of the newest book that was known when it was made.
    pub base: u64,
    pub change: Change,
}

impl Entry {
    /// See [`Sheet::applied`](crate::rules::Sheet::applied).
    pub fn id(&self) -> u32 {
        Self::id_of(&self.name)
    }

    pub fn id_of(name: &str) -> u32 {
        let digest = gridlock_protocol::Digest::of_bytes(name.as_bytes()).0;
        u32::from_le_bytes([digest[0], digest[1], digest[2], digest[3]])
    }

    pub fn is_pressing(name: &str) -> bool {
        name.ends_with(PRESSING)
    }

    fn place(&self) -> (u64, &str) {
        (place_of(&self.name), &self.name)
    }
}

fn place_of(name: &str) -> u64 {
    name.split('-').next().and_then(|place| place.parse().ok()).unwrap_or(0)
}

fn path_of(name: &str) -> String {
    format!("{QUEUE}/{name}")
}

impl Firm {
    /// Puts a change in the queue. The next [`Self::send`] of this value or a clone fails if it is rejected.
    pub fn enqueue(&self, change: Change) -> Result<(), Error> {
        self.check_restoration_is_read(&change)?;
        let base = self.newest()?.map_or(0, |newest| newest.sequence);
        let is_pressing = match change {
            Change::Pad(_) => false,
            Change::Choose(_) | Change::DueWithin(_) => base > 0,
            // They would make an empty first book.
            Change::Files(ref files) if files.can_only_close() => base > 0,
            _ => true,
        };
        let entry = self.write_entry(change, base, is_pressing)?;
        self.remove_those_repeated_by(&entry)?;
        self.own_entries().push(entry);
        Ok(())
    }

    /// The cash change of a command that has failed is dropped, with the advice to repeat it. This is that repeat.
    fn remove_those_repeated_by(&self, new: &Entry) -> Result<(), Error> {
        let Change::Cash(change) = &new.change else { return Ok(()) };
        let is_repeated = |it: &Entry| {
            it.name != new.name && matches!(&it.change, Change::Cash(earlier) if change.repeats(earlier))
        };
        self.queue_with(&[])?.into_iter().filter(is_repeated).try_for_each(|it| self.remove_entry(&it.name))
    }

    pub(super) fn write_entry(&self, change: Change, base: u64, is_pressing: bool) -> Result<Entry, Error> {
        let place = self
            .directory
            .names(QUEUE)?
            .iter()
            .map(|name| place_of(name))
            .max()
            .unwrap_or(0)
            .saturating_add(1);
        // Two programs may take the same place.
        let own = getrandom::u64().unwrap_or_else(|_| self.now().ms);
        let extension = if is_pressing { PRESSING } else { WAITING };
        let name = format!("{place}-{own:016x}-{}.{extension}", self.now().ms);
        self.directory.write_versioned(&path_of(&name), CHANGE_VERSION, &(base, &change))?;
        Ok(Entry { name, base, change })
    }

    /// Takes the last change that was put in the queue since the last sending out again.
    pub fn dequeue(&self) -> Result<(), Error> {
        let last = self.own_entries().pop();
        last.map_or(Ok(()), |entry| self.remove_entry(&entry.name))
    }

    /// Release aeb6ae80 did not put it in the name.
    pub(super) fn given_ms(&self, Entry { name, .. }: &Entry) -> Option<u64> {
        let noted = name.split(['-', '.']).nth(2).and_then(|ms| ms.parse().ok());
        noted.or_else(|| self.directory.written_ms(&path_of(name)))
    }

    pub(super) fn remove_entry(&self, name: &str) -> Result<(), Error> {
        self.directory.remove(&path_of(name))
    }

    pub(super) fn own_entries(&self) -> MutexGuard<'_, Vec<Entry>> {
        self.own_entries.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// The queue in order, with these entries whether or not another program has sent them.
    pub(super) fn queue_with(&self, own: &[Entry]) -> Result<Vec<Entry>, Error> {
        let mut entries = own.to_vec();
        for name in self.directory.names(QUEUE)? {
            let is_an_entry = name.ends_with(PRESSING) || name.ends_with(WAITING);
            if is_an_entry && own.iter().all(|entry| entry.name != name) {
                let read = |version, bytes: &[u8]| match version {
                    CHANGE_VERSION => decode(bytes),
                    3 => decode(bytes).map(|(base, change): (u64, fourth::Change)| (base, change.into())),
                    _ => decode(bytes).map(|(base, change): (u64, EarlierChange)| (base, change.into())),
                };
                match self.directory.read_versioned(&path_of(&name), CHANGE_VERSION, read) {
                    Ok((base, change)) => entries.push(Entry { name, base, change }),
                    Err(error) if self.directory.has(&path_of(&name)) => return Err(error),
                    Err(_) => {}
                }
            }
        }
        entries.sort_by(|a, b| a.place().cmp(&b.place()));
        Ok(entries)
    }

    /// Whether the queue holds a change that should be sent. The servers use the earlier book until [`Self::send`] succeeds.
    pub fn has_unsaved_changes(&self) -> Result<bool, Error> {
        if self.directory.names(QUEUE)?.iter().any(|name| Entry::is_pressing(name))
            || self.books_lost_at()?.is_some()
            || self.is_to_be_sent_again(None)?
            || !self.lost_books()?.is_empty()
        {
            return Ok(true);
        }
        // A choice, and files that only close, can wait only as long as no book is known.
        let is_due = |entry: &Entry| matches!(entry.change, Change::Choose(_) | Change::Files(_));
        Ok(self.newest()?.is_some() && self.queue_with(&[])?.iter().any(is_due))
    }

    /// Makes these all that is open, as of now. Whatever is left out counts as paid.
    pub fn replace_invoices(&self, invoices: Vec<Invoice>, basis: Basis) -> Result<(), Error> {
        self.enqueue_invoices(invoices, basis, Extent::Whole)
    }

    /// Adds invoices. One with the side, counterparty and number of a listed one corrects that one.
    pub fn add_invoices(&self, invoices: Vec<Invoice>, basis: Basis) -> Result<(), Error> {
        self.enqueue_invoices(invoices, basis, Extent::Addition)
    }

    fn enqueue_invoices(&self, invoices: Vec<Invoice>, basis: Basis, extent: Extent) -> Result<(), Error> {
        let mut seen = HashSet::new();
        if let Some(Invoice { counterparty, number, .. }) =
            invoices.iter().find(|it| !seen.insert(Key::of(it)))
        {
            return Err(Error::Duplicate { counterparty: counterparty.clone(), number: number.clone() });
        }
        if let Some(entry) = invoices.iter().position(|it| it.amount_cents > gridlock_book::MAX_AMOUNT_CENTS)
        {
            return Err(gridlock_book::BookError::AmountTooLarge { entry }.into());
        }
        let given = self.now();
        let export =
            Export { name: "the list".into(), id: given.ms, written: given, invoices, ..Export::default() };
        let booked = Some(basis.run());
        self.enqueue(Change::Files(Files {
            given,
            extent,
            booked,
            is_as_stated: true,
            exports: vec![export],
            ..Files::default()
        }))
    }

    /// Says when these listed invoices will be paid, or with `None` takes that back. Gives their number.
    pub fn set_pay_day(
        &self,
        which: impl FnMut(&Invoice) -> bool,
        pay_day: Option<Day>,
    ) -> Result<usize, Error> {
        self.enqueue_for(which, |which| Change::PayDay(which, pay_day))
    }

    /// Keeps listed invoices out until a [`Change::Undo`], whatever is listed later. Says how many.
    pub fn withdraw_invoices(&self, unwanted: impl FnMut(&Invoice) -> bool) -> Result<usize, Error> {
        self.enqueue_for(unwanted, Change::Withdraw)
    }

    fn enqueue_for(
        &self,
        mut which: impl FnMut(&Invoice) -> bool,
        change: impl FnOnce(Which) -> Change,
    ) -> Result<usize, Error> {
        let chosen = self.invoices()?.into_iter().filter(|listed| which(&listed.invoice));
        let keys = std::collections::BTreeSet::from_iter(chosen.map(|listed| Key::of(&listed.invoice)));
        let count = keys.len();
        if count > 0 {
            self.enqueue(change(Which::These(keys)))?;
        }
        Ok(count)
    }

    /// Sets how much of its size the firm hides, from the next book on.
    pub fn set_padding(&self, padding: Padding) -> Result<(), Error> {
        self.enqueue(Change::Pad(padding))
    }

    /// Sets for how long its invoices take part and what their other firms are told, from the next book on.
    pub fn set_choices(&self, choices: Choices) -> Result<(), Error> {
        self.enqueue(Change::Choose(choices.into()))
    }
}
