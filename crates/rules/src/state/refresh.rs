//! Which runs end with a refresh of the seeds, and what those cover. `docs/refresh.md` has the protocol.
//!
//! A refresh seals again the slots of its own run's books, and no older slots or statements. So no later run may
//! need those: new books must account for all runs before it, and it waits while a book is admitted that does not.

use gridlock_protocol::{Charter, Endorsed, QUORUM, Refresh, RunId};
use serde::{Deserialize, Serialize};

use super::{Admitted, State};
use crate::run::{KeptBook, OwnSeeds};

/// The refreshes that are to come.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Refreshes {
    /// The earliest run whose refresh would cover what the operators' request, or a replacement, is about.
    wanted_from: Option<RunId>,
    /// The same for the books that were saved for later runs while that one, or a scheduled one, was awaited. A further request in that
    /// time cannot be told from a repeat of the first, and may have been about them.
    follows_from: Option<RunId>,
    /// Whether the run in progress ends with one.
    is_under_way: bool,
}

impl State {
    /// Whether the servers hold this book under the seeds of a refresh, and no longer under its own.
    pub fn is_refreshed(&self, book: &Admitted) -> bool {
        Some(book.first_run) <= self.runs.refreshed()
    }

    /// Whether a refresh is under way, asked for, or on the schedule for the open run.
    pub fn is_refresh_due(&self, charter: &Charter) -> bool {
        self.refreshes.is_under_way
            || self.refreshes.wanted_from.or(self.refreshes.follows_from).is_some()
            || self.is_scheduled(charter, self.open)
    }

    /// Whether the operators' wish would change anything.
    pub fn would_refresh(&self, wish: Refresh) -> bool {
        wish.after == self.runs.refreshed() && self.refreshes.wanted_from.is_none()
    }

    /// Whether the refresh that follows the one named in the wish is still to come, with the open run or a later one.
    pub fn can_grant(&self, wish: Refresh) -> bool {
        let has_closed = |from: RunId| from.max(self.first_undecided()) < self.open;
        wish.after == self.runs.refreshed() && !self.refreshes.wanted_from.is_some_and(has_closed)
    }

    pub(super) fn request_refresh(&mut self, charter: &Charter, request: &Endorsed<Refresh>) {
        if self.would_refresh(request.message) && request.verify(charter, QUORUM).is_ok() {
            self.want_refresh();
        }
    }

    /// Has a refresh cover every book admitted so far, even one that came too late for the open run.
    pub(super) fn want_refresh(&mut self) {
        self.refreshes.wanted_from = self.run_of_the_newest_book().max(Some(self.open));
    }

    fn run_of_the_newest_book(&self) -> Option<RunId> {
        self.firms.values().filter_map(|firm| Some(firm.books.last()?.first_run)).max()
    }

    /// Once no run is in progress: notes what the last has achieved, and decides for the `next`, if that has closed.
    pub(super) fn plan_refresh(&mut self, charter: &Charter, next: RunId) {
        let is_covered = |from: &mut RunId| Some(*from) <= self.runs.refreshed();
        let was_wanted = self.refreshes.wanted_from.take_if(is_covered).is_some();
        if was_wanted || self.has_just_refreshed_by_schedule(charter, next) {
            self.refreshes.follows_from = self.run_of_the_newest_book();
        }
        self.refreshes.follows_from.take_if(is_covered);
        let Refreshes { wanted_from, follows_from, .. } = self.refreshes;
        let is_wanted = wanted_from.or(follows_from).is_some_and(|from| from <= next);
        let needs_an_earlier_run = || {
            self.firms.values().any(|firm| {
                let mut waiting = firm.books.iter().filter(|book| book.first_run > next);
                waiting.any(|book| firm.missed_by(book, &self.abandoned).any(|(run, _)| run < next))
            })
        };
        self.refreshes.is_under_way =
            next < self.open && (is_wanted || self.is_scheduled(charter, next)) && !needs_an_earlier_run();
        if self.refreshes.is_under_way && charter.terms().version >= 4 {
            // A refresh needs every kept book, and one that is lost must not stop it once it is replaced.
            let abandoned = self.abandoned.clone();
            self.firms_mut().for_each(|firm| firm.erase_unused(next, &abandoned));
            self.divide_room(charter.terms());
        }
    }

    /// Under version 1 such a refresh had no second. A second has no third, or books would never let them end.
    fn has_just_refreshed_by_schedule(&self, charter: &Charter, next: RunId) -> bool {
        let Refreshes { follows_from, is_under_way, .. } = self.refreshes;
        let has_refreshed = is_under_way && self.runs.refreshed().map(RunId::next) == Some(next);
        has_refreshed && follows_from.is_none() && charter.terms().version >= 2
    }

    /// The first run that the refreshes let a new book leave out.
    pub(super) fn first_run_under_kept_seeds(&self, charter: &Charter) -> RunId {
        match self.is_refresh_due(charter) {
            true => RunId::after(self.published()),
            false => self.runs.refreshed().unwrap_or(RunId(0)),
        }
    }

    /// What the run in progress is to seal again, if it ends with a refresh.
    pub(super) fn books_to_refresh(&self, charter: &Charter, run: RunId) -> Option<Vec<KeptBook>> {
        let version = charter.terms_of(run).version;
        let begun = self.firms.values().flat_map(|firm| &firm.books).filter(|book| book.first_run <= run);
        let begun = begun.filter(|book| !charter.is_restored_since(book.first_run));
        let describe = |book: &Admitted| KeptBook {
            key: book.summary.key(),
            slot_bytes: if book.last_run >= run { book.summary.shape.book_bytes() } else { 0 },
            own_seeds: match self.is_refreshed(book) {
                _ if version < 3 => None,
                true => Some(OwnSeeds::InEscrow),
                false => Some(OwnSeeds::Held),
            },
        };
        let mut books: Vec<_> = self.refreshes.is_under_way.then(|| begun.map(describe).collect())?;
        books.sort_unstable_by_key(|book| book.key);
        Some(books)
    }

    fn is_scheduled(&self, charter: &Charter, run: RunId) -> bool {
        let since = run.0 - self.runs.refreshed().map_or(0, |last| last.0);
        since >= charter.terms_of(run).limits.refresh_every_runs.into()
    }
}
