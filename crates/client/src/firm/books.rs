//! The books in the directory: which is the newest, which may be in a run, and which can go.
//!
//! Each book has the sequence number after the servers' newest, and servers admit one book for each number. That makes
//! a sending a compare-and-swap: of two computers that race, one is refused, and begins again from the other's book.

use std::{
    collections::{HashMap, HashSet},
    sync::{Arc, PoisonError},
};

use gridlock_book::Day;
use gridlock_protocol::{Account, BookHeader, BookId, Invalid, RunId, Saved};
use serde::{Deserialize, Serialize};

use super::Firm;
use crate::backup::{Format, OpenBook};
use crate::directory::{ADMITTED, MEMBER};
use crate::rules::{Facts, Key, Moment, OFFER_DAYS, REMAINDER_RUNS, Sheet, start_afresh};
use crate::{Error, SealedBook};

/// So many of the latest receipts are kept even if their books were in no run.
const RECENT_RECEIPTS: usize = 20;
/// The ids of the last books that were made here. One may be admitted although no receipts came.
const SEALED: &str = "sealed.json";
const RECENT_BOOKS: usize = 256;

/// A book that five servers have named.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Admitted {
    pub sequence: u64,
    /// Unless servers no longer kept it.
    pub id: Option<BookId>,
    /// The books from this sequence number on were saved from here, and it replaced them before they were in a run.
    pub replaces_from: u64,
    /// Its first run, if it was saved from here.
    pub run: Option<RunId>,
    /// Its first run is no later than this.
    pub made_for: Option<RunId>,
    /// When the directory learnt of it.
    pub noticed: Moment,
    /// When a book from elsewhere followed it. That may be a thief's, so this one is kept for its marks.
    pub overtaken_on: Option<Day>,
}

fn file_of(sequence: u64) -> String {
    format!("{ADMITTED}/{sequence}.json")
}

impl Firm {
    pub(super) fn admitted(&self, sequence: u64) -> Result<Option<Admitted>, Error> {
        self.directory.read_or_default(&file_of(sequence))
    }

    pub(super) fn write_admitted(&self, book: &Admitted) -> Result<(), Error> {
        self.directory.write_json(&file_of(book.sequence), book)
    }

    pub(super) fn forget_admitted(&self, sequence: u64) -> Result<(), Error> {
        self.directory.remove(&file_of(sequence))
    }

    /// As of the last fetch or sending.
    pub(super) fn newest(&self) -> Result<Option<Admitted>, Error> {
        self.directory.list(ADMITTED)?.pop().map_or(Ok(None), |sequence| self.admitted(sequence))
    }

    pub(super) fn is_saved_from_here(&self, sequence: u64) -> Result<bool, Error> {
        Ok(self.admitted(sequence)?.is_some_and(|book| book.run.is_some()))
    }

    /// Whether the newest book, as of the last fetch, was made in another directory. If none of the firm's own computers
    /// has sent it, somebody else has its key.
    pub fn is_from_elsewhere(&self) -> Result<bool, Error> {
        self.newest()?.map_or(Ok(false), |newest| self.is_a_strangers(&newest))
    }

    pub(super) fn is_a_strangers(&self, book: &Admitted) -> Result<bool, Error> {
        let Admitted { id, run: None, .. } = *book else { return Ok(false) };
        let sealed: Vec<BookId> = self.directory.read_or_default(SEALED)?;
        Ok(id.is_none_or(|id| !sealed.contains(&id)))
    }

    pub(super) fn note_sealed(&self, id: BookId) -> Result<(), Error> {
        let mut sealed: Vec<BookId> = self.directory.read_or_default(SEALED)?;
        sealed.insert(0, id);
        sealed.truncate(RECENT_BOOKS);
        self.directory.write_json(SEALED, &sealed)
    }

    /// Call it once the account's book has been fetched.
    pub(super) fn note_admitted(&self, account: &Account) -> Result<(), Error> {
        if !self.directory.has(MEMBER) {
            self.directory.write_json(MEMBER, &true)?;
        }
        let sequence = account.sequence;
        let header = account.book.as_ref();
        let id = header.map(BookHeader::id);
        if sequence == 0 || self.admitted(sequence)?.is_some_and(|known| id.is_none() || known.id == id) {
            return Ok(());
        }
        if let Some(own) = self.newest()?.filter(|last| last.sequence < sequence && last.run.is_some()) {
            self.write_admitted(&Admitted { overtaken_on: Some(self.today()), ..own })?;
        }
        let made_for = header.and_then(|header| header.made_for);
        self.write_admitted(&Admitted {
            sequence,
            id,
            replaces_from: sequence,
            run: None,
            made_for,
            noticed: self.now(),
            overtaken_on: None,
        })
    }

    pub(super) fn note_saved(&self, Saved { admission, .. }: &Saved) -> Result<(), Error> {
        let sequence = admission.sequence;
        let replaced = self.admitted(sequence - 1)?.filter(|last| last.run >= Some(admission.run));
        self.write_admitted(&Admitted {
            sequence,
            id: Some(admission.book),
            replaces_from: replaced.map_or(sequence, |last| last.replaces_from),
            run: Some(admission.run),
            made_for: Some(admission.run),
            noticed: self.now(),
            overtaken_on: None,
        })
    }

    /// The books from `sequence` down that were not replaced at once, and whether no earlier one is unknown.
    fn books_from(
        &self,
        mut sequence: u64,
        is_last: impl Fn(&Admitted) -> bool,
    ) -> Result<(Vec<Admitted>, bool), Error> {
        let mut books = Vec::new();
        while sequence > 0 {
            let Some(book) = self.admitted(sequence)? else { return Ok((books, false)) };
            books.push(book);
            sequence = if is_last(&book) { 0 } else { book.replaces_from.min(sequence).saturating_sub(1) };
        }
        Ok((books, true))
    }

    /// Whether a book after `base`, up to `newest`, was not saved from here.
    pub(super) fn has_a_strangers_book_between(&self, base: u64, newest: u64) -> Result<bool, Error> {
        // The number of a lost book says nothing.
        if !self.lost_books()?.is_empty() {
            return Ok(true);
        } else if newest <= base {
            return Ok(false);
        }
        let (books, is_whole) = self.books_from(newest, |book| book.replaces_from <= base + 1)?;
        books.iter().try_fold(!is_whole, |has_one, book| Ok(has_one || self.is_a_strangers(book)?))
    }

    /// The most that the runs in progress can set off on each number, unless one of their books is not here.
    /// None of those runs has a date before `not_before`.
    pub(super) fn at_stake(
        &self,
        account: &Account,
        facts: &Facts,
        not_before: Day,
    ) -> Result<Option<HashMap<Key, u64>>, Error> {
        let mut closed = (RunId::after(account.published).0..account.open_run.0).map(RunId);
        let mut at_stake = HashMap::new();
        let Some(first) = closed.find(|run| !account.abandoned.contains(run)) else {
            return Ok(Some(at_stake));
        };
        let (books, is_whole) =
            self.books_from(account.sequence, |book| book.made_for.is_some_and(|run| run <= first))?;
        if !is_whole {
            return Ok(None);
        }
        for book in books.iter().filter(|book| book.run < Some(account.open_run)) {
            let Some(id) = book.id.filter(|&id| self.directory.has_book(id)) else { return Ok(None) };
            let book = self.open_book(id)?;
            for (entry, _) in book.slots.iter().filter(|(it, last_day)| {
                it.amount_cents > 0 && *last_day >= not_before && !Key::from(it).is_cash()
            }) {
                // Servers take off what was published after the book was made.
                let set_off =
                    facts.cents_after(book.header.accounts_for.unwrap_or_default(), &Key::from(entry));
                let most: &mut u64 = at_stake.entry(Key::from(entry)).or_default();
                *most = entry.amount_cents.saturating_sub(set_off).max(*most);
            }
        }
        Ok(Some(at_stake))
    }

    /// The sheet from which the next book is made.
    pub(super) fn sheet_of(&self, newest: Option<Admitted>) -> Result<Sheet, Error> {
        let mut sheet = self.known_sheet(newest)?;
        self.take_in_lost_books(&mut sheet)?;
        sheet.complete_record(self.stored_entries()?);
        self.doubt_after_a_restoration(&mut sheet, newest.as_ref());
        Ok(sheet)
    }

    /// It offers nothing, and has the restrictions of all books here.
    pub(super) fn sheet_after_old_copies(&self, noticed: Moment) -> Result<Sheet, Error> {
        let at_hand = self.books_at_hand()?;
        let mut sheet = start_afresh(at_hand.iter().map(|book| book.sheet.clone()), false, noticed);
        at_hand.last().iter().for_each(|book| sheet.remember_amounts_of(&book.sheet, noticed.day));
        at_hand
            .last()
            .into_iter()
            .filter(|book| !book.is_under_an_earlier_key)
            .for_each(|book| sheet.keep_payments_of(&book.sheet));
        Ok(sheet)
    }

    fn known_sheet(&self, newest: Option<Admitted>) -> Result<Sheet, Error> {
        if let Some(noticed) = self.books_lost_at()? {
            return self.sheet_after_old_copies(noticed);
        }
        let Some(newest) = newest else { return Ok(Sheet::default()) };
        let book = match newest.id {
            Some(id) if !self.directory.unreadable()?.books.contains(&id) => Some(self.open_book(id)?),
            _ => None,
        };
        let may_be_outdated = self.may_have_lost_successors(&newest)?;
        match book.as_deref().filter(|book| !book.is_under_an_earlier_key && !may_be_outdated) {
            Some(OpenBook { format: Format::Current, sheet, .. }) => Ok(sheet.clone()),
            Some(OpenBook { format: Format::Later, .. }) => Err(Error::LaterBook),
            Some(OpenBook { format: Format::First, sheet, .. }) => {
                let mut sheet = Sheet {
                    unattended_from_ms: newest.noticed.ms,
                    fresh_start: Some(newest.noticed.day),
                    ..sheet.clone()
                };
                // That release takes a sheet for empty, so a computer that still runs it has dropped the marks.
                if let Some(book) = self.books_at_hand()?.iter().rfind(|book| book.format == Format::Current)
                {
                    sheet.restrict_by(&book.sheet, newest.noticed.day);
                }
                Ok(sheet)
            }
            _ => {
                let at_hand = self.books_at_hand()?;
                let lacks_marks = may_be_outdated || self.lacks_a_book(&at_hand, newest.sequence)?;
                let sheets = at_hand.iter().map(|book| book.sheet.clone());
                let mut sheet = start_afresh(sheets, lacks_marks, newest.noticed);
                if let Some(own) =
                    book.as_deref().filter(|it| !it.is_under_an_earlier_key && it.format == Format::Current)
                {
                    sheet.keep_payments_of(&own.sheet);
                }
                // Earlier books have amounts that have rightly risen since.
                let own = self.directory.sequences_with_receipts()?.pop();
                for sequence in [newest.sequence].into_iter().chain(own) {
                    for book in at_hand.iter().filter(|book| book.header.sequence == sequence) {
                        sheet.remember_amounts_of(&book.sheet, newest.noticed.day);
                    }
                }
                Ok(sheet)
            }
        }
    }

    /// Whether a book is neither here nor known to be from here. No thief can close such a gap in their numbers.
    fn lacks_a_book(&self, at_hand: &[Arc<OpenBook>], newest: u64) -> Result<bool, Error> {
        let mut known = HashSet::<u64>::from_iter(self.directory.sequences_with_receipts()?);
        known.extend(at_hand.iter().map(|book| book.header.sequence));
        Ok((1..=newest).any(|sequence| !known.contains(&sequence)))
    }

    /// All but those of old statements, oldest first.
    fn books_at_hand(&self) -> Result<Vec<Arc<OpenBook>>, Error> {
        let of_statements = self.books_of_statements()?;
        let (old, recent) =
            of_statements.split_at(of_statements.len().saturating_sub(REMAINDER_RUNS as usize));
        let ids =
            self.directory.book_ids()?.into_iter().filter(|id| recent.contains(id) || !old.contains(id));
        let mut books = ids.map(|id| self.open_book(id)).collect::<Result<Vec<_>, _>>()?;
        books.sort_by_key(|book| self.place(book.header.made_for, book.header.sequence));
        Ok(books)
    }

    pub(super) fn sealed_book(&self, id: BookId) -> Result<SealedBook, Error> {
        let book = self.directory.book(id)?;
        if book.header().firm == self.owner.tag {
            Ok(book)
        } else {
            Err(self.directory.damaged_book(id, Invalid::Mismatch))
        }
    }

    /// A book under an earlier key may be a thief's, unless it was saved from here.
    pub(super) fn open_book(&self, id: BookId) -> Result<Arc<OpenBook>, Error> {
        let last = self.last_opened.lock().unwrap_or_else(PoisonError::into_inner).clone();
        if let Some(book) = last.filter(|book| book.header.id() == id) {
            return Ok(book);
        }
        let sealed = self.sealed_book(id)?;
        let mut book = OpenBook::of(&sealed, self.now())?;
        self.add_overflow_to(&mut book)?;
        book.is_under_an_earlier_key = !sealed.is_under(&self.owner);
        if book.is_under_an_earlier_key
            && !self.directory.has_receipts(self.charter(), self.owner.tag, &sealed)?
        {
            book.distrust();
        }
        Ok(self.keep_open(book))
    }

    pub(super) fn keep_open(&self, book: OpenBook) -> Arc<OpenBook> {
        let book = Arc::new(book);
        *self.last_opened.lock().unwrap_or_else(PoisonError::into_inner) = Some(book.clone());
        book
    }

    /// After a book is saved, removes the earlier ones that were in no run and will be in none, and their receipts.
    pub(super) fn remove_replaced_books(&self, saved: &Saved, published: Option<RunId>) -> Result<(), Error> {
        let newest = saved.admission.sequence;
        let (needed, is_whole) =
            self.books_from(newest, |book| book.made_for.is_some_and(|run| run <= RunId::after(published)))?;
        let mut kept = HashSet::<BookId>::from_iter(self.books_of_statements()?);
        // Beyond a book that was never here, any may still be in a run.
        let first_needed = if is_whole { newest } else { 0 };
        for sequence in self.directory.list::<u64>(ADMITTED)? {
            let Some(book) = self.admitted(sequence)? else { continue };
            let has_marks =
                book.overtaken_on.is_some_and(|day| self.today().0 <= day.0.saturating_add(OFFER_DAYS));
            let is_beyond_a_gap =
                needed.last().is_some_and(|last| (first_needed..last.replaces_from).contains(&sequence));
            if sequence > newest
                || has_marks
                || is_beyond_a_gap
                || needed.iter().any(|it| it.sequence == sequence)
            {
                kept.extend(book.id);
            } else {
                self.forget_admitted(sequence)?;
            }
        }
        let mut with_receipts = self.directory.sequences_with_receipts()?;
        with_receipts.truncate(with_receipts.len().saturating_sub(RECENT_RECEIPTS));
        for id in self.directory.book_ids()?.into_iter().filter(|id| !kept.contains(id)) {
            self.directory.remove_book(id)?;
        }
        // Those before have been looked at by earlier sendings.
        for &sequence in with_receipts.iter().rev().take(2) {
            if !kept.contains(
                &self.directory.read_receipts(self.charter(), self.owner.tag, sequence)?.admission.book,
            ) {
                self.directory.remove_receipts(sequence)?;
            }
        }
        Ok(())
    }
}
