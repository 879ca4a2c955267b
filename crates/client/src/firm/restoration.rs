//! Going on after the operators have restored the cooperative from a backup. The servers then have the books of the
//! published runs up to a gap, and none of those stands. `journal/sealing/backups-without-seeds.md` has the argument.

use gridlock_protocol::{Account, Gap, RunId};

use super::{Firm, News, books::Admitted};
use crate::Error;
use crate::directory::ADMITTED;
use crate::rules::REMAINDER_RUNS;

impl Firm {
    /// The account as it was before the servers lost this folder's newest book, unless a book has been saved since.
    /// So the next follows from that one, and has a sequence number that no lost book had.
    pub(super) fn with_lost_book(&self, account: Account) -> Result<Account, Error> {
        let is_unchanged = account.book.as_ref().is_none_or(|book| self.gap_after(book.made_for).is_some());
        let is_lost =
            |own: &Admitted| self.gap_after(own.made_for).is_some() && own.sequence >= account.sequence;
        let Some(own) = self.newest()?.filter(|own| is_unchanged && is_lost(own)) else { return Ok(account) };
        let book = own.id.and_then(|id| self.directory.book(id).ok()).map(|book| book.header().clone());
        let theirs = account.book.clone().filter(|book| Some(book.id()) == own.id);
        Ok(Account { sequence: own.sequence, book: book.or(theirs), ..account })
    }

    /// Call it before the statements of an agreed account count as all that there are.
    pub(super) fn note_restoration(&self, account: &Account) -> Result<(), Error> {
        let agreed = self.directory.coverage()?.agreed_through;
        // A firm that has joined since has lost nothing.
        let is_news = |gap: &Gap| account.sequence > 0 && agreed < Some(gap.last());
        let Some(gap) = self.charter().gaps().next_back().filter(is_news) else { return Ok(()) };
        let known_through = self.gapless_through()?.unwrap_or_default().max(gap.after);
        self.note_news(&News::Restoration { kept_through: gap.after, known_through, first_run: gap.before })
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
    pub(super) fn is_from_before_a_restoration(&self, book: &Admitted) -> bool {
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
