//! Which books the ledger takes. A server asks before it stores one, and the log asks again at each word.

use gridlock_book::FirmTag;
use gridlock_charter::{Admission, BookHeader, Charter, Invalid, Refusal, RunId, ServerId};

use super::{Firm, Ledger, Summary};

/// How many of the latest runs a new book may leave out. Each adds an old book and a statement to the run.
const MAX_BRIDGED_RUNS: u32 = 10;

impl Ledger {
    /// Five servers' word on one book is its availability certificate, and admits it.
    /// Gives the firm if this word was the fifth.
    pub(super) fn count_stored(
        &mut self,
        charter: &Charter,
        author: ServerId,
        book: Summary,
    ) -> Option<FirmTag> {
        if self.verdict(charter, &book) != Ok(None) {
            return None;
        }
        let firm = self.firms.get_mut(&book.firm)?;
        if !firm.count_holder(author, book) {
            return None;
        }
        self.books_in_open += u64::from(firm.book_in(self.open).is_none());
        self.slots_in_open -= firm.slots_in(self.open, &self.abandoned);
        firm.admit(book, self.open, charter.limits().book_expiry_runs);
        self.slots_in_open += firm.slots_in(self.open, &self.abandoned);
        Some(book.firm)
    }

    /// Where a book stands: admitted, `None` if five servers' word would admit it now, or refused.
    pub fn verdict(&self, charter: &Charter, book: &Summary) -> Result<Option<Admission>, Refusal> {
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
        } else if firm.books_sent_for(self.open) >= limits.max_books_a_run {
            Err(Refusal::TooManyBooks)
        } else if book.accounts_for > self.published() {
            Err(Refusal::NotPublished)
        } else if let Some(run) =
            firm.last_run_before(first_bridged).filter(|&run| book.accounts_for < Some(run))
        {
            Err(Refusal::TooFarBehind { run })
        } else if !self.has_room(limits.max_run_slots.into(), firm, *book) {
            Err(Refusal::RunFull)
        } else {
            Ok(None)
        }
    }

    /// A run that is too large could never be published, and would hold up all later ones. Large books
    /// fill it up to `max_slots`, first come, first served. As much again is kept for books within an
    /// equal share, so that a greedy few cannot shut out the rest.
    fn has_room(&self, max_slots: u64, firm: &Firm, book: Summary) -> bool {
        let old = firm.slots_in(self.open, &self.abandoned);
        let new = firm.slots_of_new(book, self.open, &self.abandoned);
        let is_modest = new <= old.max(max_slots / self.firms.len() as u64);
        self.slots_in_open - old + new <= if is_modest { 2 * max_slots } else { max_slots }
    }
}
