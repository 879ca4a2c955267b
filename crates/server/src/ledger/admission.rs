//! Which books the ledger takes. A server asks before it stores one, and the log asks again at each word.

use gridlock_book::FirmTag;
use gridlock_charter::{Admission, BookHeader, Charter, Invalid, Refusal, RunId, ServerId};

use super::calendar::Period;
use super::{Changed, Firm, Ledger, Summary};

/// How many of the latest runs a new book may leave out. Each adds an old book and a statement to the run.
const MAX_BRIDGED_RUNS: u32 = 10;

impl Ledger {
    /// Counts `author`'s word that it has stored a book. Gives the firm if that admits one.
    pub(super) fn count_stored(
        &mut self,
        charter: &Charter,
        author: ServerId,
        book: Summary,
        now_ms: i64,
    ) -> Option<FirmTag> {
        if self.verdict(charter, &book) != Ok(None) {
            return None;
        }
        self.firms.get_mut(&book.firm)?.count_holder(author, book, now_ms);
        self.try_to_admit(charter, book.firm)
    }

    /// After the cutoff has changed, admits the books on whose run their holders' clocks did not agree.
    pub(super) fn admit_undecided(&mut self, charter: &Charter) -> Changed {
        let undecided = self.firms.iter().filter(|(_, firm)| !firm.held_by_five().is_empty());
        let undecided: Vec<_> = undecided.map(|(&tag, _)| tag).collect();
        undecided.iter().for_each(|&tag| _ = self.try_to_admit(charter, tag));
        if undecided.is_empty() { Changed::Runs } else { Changed::Everything }
    }

    /// Five servers' word on one book is its availability certificate. It admits the book, for the run that
    /// their clocks show it to be in time for. Gives the firm if it has such a book.
    fn try_to_admit(&mut self, charter: &Charter, tag: FirmTag) -> Option<FirmTag> {
        let firm = self.firms.get(&tag)?;
        let (book, period, run) = firm.held_by_five().into_iter().find_map(|(book, readings_ms)| {
            let period = self.calendar.period_of_book(&charter.terms().schedule, readings_ms)?;
            let run = match period {
                Period::OpenRun => firm.earliest_run(self.open),
                Period::NextRun => self.open.next(),
                Period::Later => return None,
            };
            (self.verdict_for(charter, &book, run) == Ok(None)).then_some((book, period, run))
        })?;
        if period == Period::NextRun {
            self.calendar.note_late_book();
        }
        let firm = self.firms.get_mut(&tag)?;
        self.books_in_open += u64::from(run == self.open && firm.book_in(run).is_none());
        self.slots_in_open -= firm.slots_from(self.open, &self.abandoned);
        firm.admit(book, run, charter.limits().book_expiry_runs);
        self.slots_in_open += firm.slots_from(self.open, &self.abandoned);
        Some(tag)
    }

    /// Where a book stands: admitted, `None` if five servers' word would admit it now, or refused.
    pub fn verdict(&self, charter: &Charter, book: &Summary) -> Result<Option<Admission>, Refusal> {
        self.verdict_for(charter, book, self.firm(book.firm)?.earliest_run(self.open))
    }

    /// The same, where a new book would be for `run`.
    fn verdict_for(
        &self,
        charter: &Charter,
        book: &Summary,
        run: RunId,
    ) -> Result<Option<Admission>, Refusal> {
        let firm = self.firm(book.firm)?;
        if let Some(admitted) = firm.book(book.id) {
            let Summary { firm, id, sequence, .. } = admitted.summary;
            return Ok(Some(Admission { firm, book: id, sequence, run: admitted.first_run }));
        }
        let limits = charter.limits();
        let max_slots = firm.quota(limits);
        let bridged_runs = MAX_BRIDGED_RUNS.min(limits.statement_retention_runs);
        let first_bridged = RunId(RunId::after(self.published()).0.saturating_sub(bridged_runs.into()));

        if book.generation != firm.generation {
            Err(Refusal::Unauthorised)
        } else if book.sequence <= firm.sequence {
            Err(Refusal::Superseded { newest: firm.sequence })
        } else if !book.shape.is_valid() || book.sequence - firm.sequence > BookHeader::MAX_SEQUENCE_STEP {
            Err(Invalid::Shape.into())
        } else if book.shape.slots() > max_slots as usize {
            Err(Refusal::OverQuota { max_slots })
        } else if firm.books_sent_for(run) >= limits.max_books_a_run {
            Err(Refusal::TooManyBooks)
        } else if book.accounts_for > self.published() {
            Err(Refusal::NotPublished)
        } else if let Some(run) =
            firm.last_run_before(first_bridged).filter(|&run| book.accounts_for < Some(run))
        {
            Err(Refusal::TooFarBehind { run })
        } else if !self.has_room(limits.max_run_slots.into(), firm, *book, run) {
            Err(Refusal::RunFull)
        } else {
            Ok(None)
        }
    }

    /// A run that is too large could never be published, and would hold up all later ones. Large books
    /// fill it up to `max_slots`, first come, first served. As much again is kept for books within an
    /// equal share, so that a greedy few cannot shut out the rest.
    fn has_room(&self, max_slots: u64, firm: &Firm, book: Summary, run: RunId) -> bool {
        let old = firm.slots_from(self.open, &self.abandoned);
        let standing = if run > self.open { firm.slots_in(self.open, &self.abandoned) } else { 0 };
        let new = firm.slots_of_new(book, run, &self.abandoned).max(standing);
        let is_modest = new <= old.max(max_slots / self.firms.len() as u64);
        self.slots_in_open - old + new <= if is_modest { 2 * max_slots } else { max_slots }
    }
}
