//! Going on after the operators have restored the cooperative from a backup. The servers then have the books of the
//! published runs up to a gap, and none of those stands. `journal/sealing/backups-without-seeds.md` has the argument.

use gridlock_protocol::{Account, BookId, Gap, RunId};

use super::{Firm, News, books::Admitted};
use crate::Error;
use crate::directory::ADMITTED;
use crate::rules::{Change, REMAINDER_RUNS, Sheet};

/// The ids of lost books that the servers' newest need not follow from, until a book is saved from here.
const LOST_BOOKS: &str = "lost-books.json";

/// The one order of a firm's books. A sequence number tells two apart only between the same two restorations.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Place {
    restorations: usize,
    sequence: u64,
}

impl Firm {
    pub(super) fn place(&self, made_for: Option<RunId>, sequence: u64) -> Place {
        Place {
            restorations: self.charter().gaps().filter(|gap| Some(gap.before) <= made_for).count(),
            sequence,
        }
    }

    pub(super) fn place_of(&self, book: &Admitted) -> Place {
        self.place(book.made_for, book.sequence)
    }

    /// That of its newest book. One that servers no longer keep is as late as it can be.
    pub(super) fn place_in(&self, account: &Account) -> Place {
        self.place(
            account.book.as_ref().map_or(Some(account.open_run), |book| book.made_for),
            account.sequence,
        )
    }

    /// The account as it was before the servers lost this folder's newest book, unless a later one has been saved.
    /// So the next follows from that one, and has a sequence number that no lost book had.
    pub(super) fn with_lost_book(&self, account: Account) -> Result<Account, Error> {
        let theirs = self.place(account.book.as_ref().and_then(|book| book.made_for), account.sequence);
        let is_lost = |own: &Admitted| {
            self.is_from_before_a_restoration(own)
                && self.place_of(own) >= theirs
                && own.sequence >= account.sequence
        };
        let Some(own) = self.newest()?.filter(is_lost) else { return Ok(account) };
        let book = own.id.and_then(|id| self.directory.book(id).ok()).map(|book| book.header().clone());
        let theirs = account.book.clone().filter(|book| Some(book.id()) == own.id);
        Ok(Account { sequence: own.sequence, book: book.or(theirs), ..account })
    }

    /// If another computer has saved a book since a restoration, the numbers here are those of another history. They are
    /// forgotten, and the last book that they name is [taken into the next](Self::take_in_lost_books).
    pub(super) fn leave_lost_history(&self, account: &Account) -> Result<(), Error> {
        let Some(book) = &account.book else { return Ok(()) };
        let first = self.place(book.made_for, 0);
        let Some(newest) = self.newest()?.filter(|own| self.place_of(own) < first) else { return Ok(()) };
        let is_lost = |run| self.charter().gaps().any(|gap| gap.contains(run));
        let mut lost = self.lost_books()?;
        if let Some(id) = newest.id.filter(|id| newest.made_for.is_some_and(is_lost) && !lost.contains(id)) {
            lost.push(id);
            self.directory.write_json(LOST_BOOKS, &lost)?;
        }
        for sequence in
            self.directory.sequences_with_receipts()?.into_iter().filter(|&it| it >= account.sequence)
        {
            let run = self.directory.read_receipts(self.charter(), self.owner.tag, sequence)?.admission.run;
            if self.place(Some(run), sequence) < first {
                self.directory.remove_receipts(sequence)?;
            }
        }
        for sequence in self.directory.list(ADMITTED)? {
            if self.admitted(sequence)?.is_some_and(|book| self.place_of(&book) < first) {
                self.forget_admitted(sequence)?;
            }
        }
        Ok(())
    }

    pub(super) fn lost_books(&self) -> Result<Vec<BookId>, Error> {
        self.directory.read_or_default(LOST_BOOKS)
    }

    /// One under an earlier key may be a thief's, so it can only restrict.
    pub(super) fn take_in_lost_books(&self, sheet: &mut Sheet) -> Result<(), Error> {
        for id in self.lost_books()?.into_iter().filter(|&id| self.directory.has_book(id)) {
            match &*self.open_book(id)? {
                book if book.is_under_an_earlier_key => sheet.restrict_by(&book.sheet, self.today()),
                book => sheet.take_in_lost(book.sheet.clone(), self.today()),
            }
        }
        Ok(())
    }

    /// Call it once a book that has taken them in is saved.
    pub(super) fn forget_lost_books(&self) -> Result<(), Error> {
        if self.directory.has(LOST_BOOKS) { self.directory.remove(LOST_BOOKS) } else { Ok(()) }
    }

    /// Has all wait that a lost book may have paid or withdrawn, or a lost run set off. A firm of which the servers have no
    /// book may have had one too.
    pub(super) fn doubt_after_a_restoration(&self, sheet: &mut Sheet, newest: Option<&Admitted>) {
        match (newest, self.charter().gaps().next_back()) {
            (Some(book), _) if self.is_from_before_a_restoration(book) => sheet.doubt_all(self.today()),
            (None, Some(gap)) => sheet.doubt_all(self.moment(gap.before.minute()).day.min(self.today())),
            _ => {}
        }
    }

    /// Call it before the statements of an agreed account count as all that there are. It drops the confirmations that
    /// wait in the queue, and then fails.
    pub(super) fn note_restoration(&self) -> Result<(), Error> {
        let agreed = self.directory.coverage()?.agreed_through;
        let Some(gap) = self.charter().gaps().next_back().filter(|gap| agreed < Some(gap.last())) else {
            return Ok(());
        };
        let known_through = self.gapless_through()?.unwrap_or_default().max(gap.after);
        self.note_news(&News::Restoration { kept_through: gap.after, known_through, first_run: gap.before })?;
        // Later members may have the places of lost ones.
        self.directory.write_members(&[])?;
        let mut unaware = self.queue_with(&[])?;
        unaware.retain(|entry| is_a_word(&entry.change));
        unaware.iter().try_for_each(|entry| self.remove_entry(&entry.name))?;
        if unaware.is_empty() { Ok(()) } else { Err(Error::UnreadRestoration) }
    }

    /// A confirmation answers for a restoration, so the firm must have been shown that first.
    pub(super) fn check_restoration_is_read(&self, change: &Change) -> Result<(), Error> {
        let is_unread = |news: &News| matches!(news, News::Restoration { .. });
        if is_a_word(change) && self.news()?.iter().any(is_unread) {
            return Err(Error::UnreadRestoration);
        }
        Ok(())
    }

    /// Whether the newest book was ended by a restoration, and would stand otherwise.
    pub(super) fn is_to_be_sent_again(&self, account: Option<&Account>) -> Result<bool, Error> {
        let Some(newest) = self.newest()? else { return Ok(false) };
        let Some(gap) = self.gap_after(newest.made_for) else { return Ok(false) };
        // Nobody knows how many runs were lost, so each day counts as one.
        let expiry = u64::from(self.charter().limits().book_expiry_runs);
        let days = u64::from(self.today().0.saturating_sub(newest.noticed.day.0));
        let runs = gap.after.next().0.saturating_sub(newest.made_for.unwrap_or_default().0);
        let was_ended = account.is_some_and(|it| it.ended.iter().any(|it| it.0 == newest.sequence));
        Ok(days.max(runs) < expiry && !was_ended)
    }

    /// Then a computer that this one has never seen may have paid its bills, and a lost run may have set them off.
    fn is_from_before_a_restoration(&self, book: &Admitted) -> bool {
        self.gap_after(book.made_for).is_some()
    }

    /// Whether a restoration may have taken later books of a computer that is known to send.
    pub(super) fn may_have_lost_successors(&self, newest: &Admitted) -> Result<bool, Error> {
        if !self.is_from_before_a_restoration(newest) {
            return Ok(false);
        }
        let mut has_a_rival = self.is_a_strangers(newest)?;
        for sequence in self.directory.list(ADMITTED)? {
            has_a_rival |= self.admitted(sequence)?.is_some_and(|book| book.overtaken_on.is_some());
        }
        Ok(has_a_rival)
    }

    /// The last run whose setoffs are no longer [recent](REMAINDER_RUNS), once `published` is.
    pub(super) fn before_recent_runs(&self, published: RunId) -> RunId {
        self.charter().runs_before(published.next(), REMAINDER_RUNS + 1)
    }

    /// See [`Facts::skipped_runs`](crate::rules::Facts::skipped_runs).
    pub(super) fn skipped_runs(&self, published: RunId) -> u64 {
        published.0.saturating_sub(REMAINDER_RUNS).saturating_sub(self.before_recent_runs(published).0)
    }

    /// The last gap, if a book that was made for this run is from before it.
    fn gap_after(&self, made_for: Option<RunId>) -> Option<Gap> {
        self.charter().gaps().next_back().filter(|gap| made_for < Some(gap.before))
    }
}

/// Whether it says that invoices are open, and so would end their wait after a restoration.
fn is_a_word(change: &Change) -> bool {
    matches!(change, Change::Confirm(_) | Change::Undo(_))
}
