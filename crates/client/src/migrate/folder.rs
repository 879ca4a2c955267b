//! A folder of release f74d5809 kept a list of its own. That goes into the queue, and its files stay.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use gridlock_book::Padding;
use gridlock_protocol::{BookId, RunId};
use serde::Deserialize;

use super::first::{Listed, Remembered, Row, Scope, Sent, State, read_backup};
use crate::directory::{Directory, PROFILE};
use crate::rules::{Key, Moment, Sheet};
use crate::{Choices, Error};

#[derive(Deserialize)]
struct Profile {
    padding: Padding,
    choices: Choices,
}

#[derive(Default, Deserialize)]
struct List {
    /// The admitted book that the list comes from, and then those made from it since, whatever became of them.
    follows: Vec<BookRef>,
    invoices: Vec<Listed>,
}

#[derive(Clone, Copy, PartialEq, Eq, Deserialize)]
struct BookRef {
    sequence: u64,
    id: Option<BookId>,
}

#[derive(Default, Deserialize)]
struct Amended {
    seen: BTreeSet<Scope>,
    inherited: BTreeSet<Scope>,
}

/// Files that were given, and were not on the list yet when the program ended.
#[derive(Deserialize)]
struct Unlisted {
    is_whole_book: bool,
    additions: BTreeMap<String, String>,
}

/// What such a folder holds.
pub struct Folder {
    pub sheet: Sheet,
    /// The sequence number of the last admitted book that the sheet knows all of.
    pub base: u64,
    /// The newest book that the folder has heard of.
    pub newest: Option<(u64, Option<BookId>)>,
    pub is_unsaved: bool,
}

/// Reads it, and changes nothing. `saved` is its last book with receipts.
pub fn folder(directory: &Directory, saved: Option<(u64, BookId)>, now: Moment) -> Result<Folder, Error> {
    let Profile { padding, choices } = directory.read_json(PROFILE)?;
    let List { follows, invoices } = directory.read_or_default("invoices.json")?;
    let Amended { seen, inherited } = directory.read_or_default("amended.json")?;
    let remembered = Remembered {
        pay_days: directory.read_or_default("unlisted-pay-days.json")?,
        taken_back: directory.read_or_default("taken-back.json")?,
        withdrawn: directory.read_or_default("withdrawals.json")?,
        incomplete_on: directory.read_or_default("incomplete.json")?,
        incomplete_with: directory.read_or_default("incomplete-with.json")?,
    };
    let heard: Option<BookRef> = directory.read_or_default("newest.json")?;
    let saved = saved.map(|(sequence, id)| BookRef { sequence, id: Some(id) });
    let admitted = [follows.first().copied(), saved, heard].into_iter().flatten();
    let base = admitted.filter(|book| follows.contains(book)).max_by_key(|book| book.sequence);

    let (mut sent, accounts_for) = rows_of(directory, base.and_then(|book| book.id))?;
    let row =
        |listed: Listed| Row { sent: sent.remove(&Key::of(&listed.invoice)).unwrap_or_default(), listed };
    let rows = invoices.into_iter().map(row).collect();
    let mut sheet = State { choices, padding, rows, amended: &seen | &inherited, remembered }
        .into_sheet(accounts_for, now);

    // It wrote its list whenever it was given an export, so any later export is newer.
    let listed_ms = directory.written_ms("invoices.json").filter(|&ms| ms > sheet.newest_ms);
    sheet.unattended_from_ms = listed_ms.map_or(now.ms, |ms| ms.min(now.ms));

    // That release too took this file for a whole book if it could not read it.
    let is_pending = |it: Unlisted| it.is_whole_book || !it.additions.is_empty();
    let unlisted = directory.read_if_there("unlisted.json")?;
    let lacks_files = unlisted.is_some_and(|bytes| serde_json::from_slice(&bytes).map_or(true, is_pending));
    if lacks_files {
        sheet.rows.values_mut().for_each(|row| row.dated = None);
    }
    let newest =
        saved.into_iter().chain(heard).max_by_key(|book| book.sequence).filter(|book| book.sequence > 0);
    Ok(Folder {
        sheet,
        base: base.map_or(0, |book| book.sequence),
        newest: newest.map(|book| (book.sequence, book.id)),
        is_unsaved: lacks_files || directory.read_or_default("unsaved.json")?,
    })
}

/// What a book adds to its rows, if it is here, and the last run that it accounts for.
fn rows_of(directory: &Directory, book: Option<BookId>) -> Result<(HashMap<Key, Sent>, RunId), Error> {
    let Some(id) = book.filter(|&id| directory.has_book(id)) else { return Ok(Default::default()) };
    let draft = directory.book(id)?.unseal();
    let rows = read_backup(&draft.backup).map(|(state, _)| state.rows).unwrap_or_default();
    let sent = rows.into_iter().map(|row| (Key::of(&row.listed.invoice), row.sent));
    Ok((sent.collect(), draft.accounts_for.unwrap_or_default()))
}
