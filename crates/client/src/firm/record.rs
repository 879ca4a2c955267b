//! The folder's copy of the [record](crate::rules::Record), and all else that the newest book has had no room for.

use std::{collections::BTreeMap, io::ErrorKind, sync::PoisonError};

use gridlock_protocol::BookId;
use serde::{Deserialize, Serialize};

use super::Firm;
use crate::Error;
use crate::backup::{self, OpenBook};
use crate::directory::{OVERFLOW, PAYMENTS};
use crate::rules::{Entry, EntryId, Record, Sheet};

pub(super) type Entries = BTreeMap<EntryId, Entry>;

/// It is written before its book is sent, since that may be admitted unheard.
#[derive(Serialize, Deserialize)]
pub(super) struct Overflow {
    /// Those that `payments` lacks.
    pub entries: Entries,
    /// The book's sheet before more than its record was cut.
    pub sheet: Option<Sheet>,
}

impl Overflow {
    pub fn add_to(self, sheet: &mut Sheet) {
        if let Some(whole) = self.sheet {
            *sheet = whole;
        }
        sheet.record.merge(self.entries);
    }
}

fn file_of((place, hash): EntryId) -> String {
    format!("{PAYMENTS}/{place}-{hash:08x}")
}

fn id_of(name: &str) -> Option<EntryId> {
    let (place, hash) = name.split_once('-')?;
    Some((place.parse().ok()?, u32::from_str_radix(hash, 16).ok()?))
}

/// The firm is asked about what a damaged file may have had.
fn unless_damaged<T>(read: Result<T, Error>) -> Result<Option<T>, Error> {
    match read {
        Err(Error::File { problem, .. })
            if matches!(problem.kind(), ErrorKind::InvalidData | ErrorKind::NotFound) =>
        {
            Ok(None)
        }
        read => read.map(Some),
    }
}

impl Firm {
    /// Makes those that an earlier release has not.
    pub fn create_folders(&self) -> Result<(), Error> {
        self.directory.create_folders()
    }

    /// No entry ever changes, so each is read once.
    pub(super) fn stored_entries(&self) -> Result<Entries, Error> {
        let mut read = self.read_entries.lock().unwrap_or_else(PoisonError::into_inner);
        let mut entries = Entries::new();
        for id in self.directory.names(PAYMENTS)?.iter().filter_map(|name| id_of(name)) {
            let entry = match read.get(&id) {
                Some(entry) => Some(entry.clone()),
                None => unless_damaged(self.directory.read_checked(&file_of(id)))?,
            };
            entries.extend(entry.map(|it| (id, it)));
        }
        read.clone_from(&entries);
        Ok(entries)
    }

    pub(super) fn unstored_entries(&self, record: &Record) -> Result<Entries, Error> {
        let stored = self.stored_entries()?;
        let unstored = record.entries.iter().filter(|(id, _)| !stored.contains_key(id));
        Ok(unstored.map(|(&id, entry)| (id, entry.clone())).collect())
    }

    pub(super) fn write_overflow(&self, book: BookId, overflow: &Overflow) -> Result<(), Error> {
        self.directory.create_folders()?;
        self.directory.write_checked(&overflow_file(book), overflow)
    }

    /// Call it once that book is saved.
    pub(super) fn store_entries(&self, book: BookId, entries: &Entries) -> Result<(), Error> {
        entries.iter().try_for_each(|(&id, entry)| self.directory.write_checked(&file_of(id), entry))?;
        let mut earlier =
            self.directory.names(OVERFLOW)?.into_iter().map(|name| format!("{OVERFLOW}/{name}"));
        earlier.try_for_each(
            |file| if file == overflow_file(book) { Ok(()) } else { self.directory.remove(&file) },
        )
    }

    pub(super) fn add_overflow_to(&self, book: &mut OpenBook) -> Result<(), Error> {
        let overflow =
            unless_damaged(self.directory.read_checked::<Overflow>(&overflow_file(book.header.id())))?;
        overflow.into_iter().for_each(|it| it.add_to(&mut book.sheet));
        Ok(())
    }
}

/// It holds a sheet, so it is of one version of the backup.
fn overflow_file(book: BookId) -> String {
    format!("{OVERFLOW}/{book}.{}", backup::VERSION)
}
