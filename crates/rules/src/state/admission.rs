//! Which books the state takes. A server asks before it stores one, and the log asks again at each attestation.

use std::collections::VecDeque;

use gridlock_book::FirmTag;
use gridlock_protocol::{Admission, BookHeader, Charter, Invalid, Limits, Refusal, RunId, ServerId};
use serde::{Deserialize, Serialize};

use super::calendar::Period;
use super::{BookKey, Changed, Firm, SMALL_BOOK_BYTES, State, Summary};

/// How many of the latest runs a new book may leave out. Each adds an old book and a statement to the run.
const MAX_BRIDGED_RUNS: u32 = 10;

/// A server's attestation to a large book lapses once it has attested to this many bytes of later large ones.
pub(super) const PENDING_LARGE_BYTES: u64 = 1 << 30;

/// The large books for which one server has attested most recently, oldest first. Some may be admitted by now.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Attested {
    books: VecDeque<(BookKey, u64)>,
    bytes: u64,
}

impl Attested {
    /// Adds a book, and gives those that it displaces.
    fn push(&mut self, book: &Summary) -> Vec<BookKey> {
        let mut displaced = Vec::new();
        while self.bytes + book.bytes() > PENDING_LARGE_BYTES
            && let Some((key, bytes)) = self.books.pop_front()
        {
            self.bytes -= bytes;
            displaced.push(key);
        }
        self.books.push_back((book.key(), book.bytes()));
        self.bytes += book.bytes();
        displaced
    }
}

impl State {
    /// Counts `author`'s attestation that it has stored a book. Gives the firms for which that admits or
    /// displaces one.
    pub(super) fn count_stored(
        &mut self,
        charter: &Charter,
        author: ServerId,
        book: Summary,
        now_ms: i64,
    ) -> Vec<FirmTag> {
        if self.verdict(charter, &book) != Ok(None) {
            return Vec::new();
        }
        let mut changed = self.make_room_for_word(author, &book);
        self.firms.entry(book.firm).and_modify(|firm| {
            firm.count_holder(author, book, now_ms);
            firm.redate_pending(self.calendar.earliest_dates_ms());
        });
        changed.extend(self.try_to_admit(charter, book.firm));
        changed
    }

    /// After the cutoff has changed, admits the books on whose run their holders' clocks did not agree.
    pub(super) fn admit_undecided(&mut self, charter: &Charter) -> Changed {
        let undecided = self.firms.iter().filter(|(_, firm)| !firm.held_by_five().is_empty());
        let undecided: Vec<_> = undecided.map(|(&tag, _)| tag).collect();
        undecided.iter().for_each(|&tag| _ = self.try_to_admit(charter, tag));
        if undecided.is_empty() { Changed::Runs } else { Changed::Everything }
    }

    /// Five attestations to one book are its availability certificate. It admits the book, for the run
    /// that their clocks show it to be in time for. Gives the firm if it has such a book.
    fn try_to_admit(&mut self, charter: &Charter, tag: FirmTag) -> Option<FirmTag> {
        let firm = self.firms.get(&tag)?;
        let (book, period, run) = firm.held_by_five().into_iter().find_map(|(book, readings_ms)| {
            let period = self.calendar.period_of_book(&charter.terms().schedule, readings_ms)?;
            let run = match period {
                Period::OpenRun => self.open,
                Period::NextRun => self.open.next(),
                Period::Later => return None,
            };
            (self.verdict_for(charter, &book, run) == Ok(None)).then_some((book, period, run))
        })?;
        if period == Period::NextRun {
            self.calendar.note_late_book();
        }
        let limits = charter.limits();
        self.change_firm(limits, tag, |state| {
            state.firms.entry(tag).and_modify(|firm| firm.admit(book, run, limits.book_expiry_runs));
        });
        Some(tag)
    }

    /// The oldest give way, and not the newest, so that books which never reach five cannot shut others out.
    fn make_room_for_word(&mut self, author: ServerId, book: &Summary) -> Vec<FirmTag> {
        if book.bytes() <= SMALL_BOOK_BYTES {
            return Vec::new();
        }
        let displaced = self.attested[author.index()].push(book);
        for (tag, id) in &displaced {
            self.firms.entry(*tag).and_modify(|firm| firm.withdraw(author, |pending| pending.id == *id));
        }
        displaced.into_iter().map(|(tag, _)| tag).collect()
    }

    /// Voids all books that are not admitted, except those that wait only for further overdue closes. True if
    /// there were any.
    pub(super) fn void_pending(&mut self, charter: &Charter) -> bool {
        let (calendar, schedule) = (&self.calendar, &charter.terms().schedule);
        let waits = |readings_ms| calendar.period_of_book(schedule, readings_ms) == Some(Period::Later);
        self.attested = Default::default();
        self.firms.values_mut().fold(false, |any, firm| firm.void_pending(waits) | any)
    }

    /// Where a book stands: admitted, `None` if five attestations would admit it now, or refused.
    pub fn verdict(&self, charter: &Charter, book: &Summary) -> Result<Option<Admission>, Refusal> {
        self.verdict_for(charter, book, self.firm(book.firm)?.likely_run(self.open))
    }

    /// The same, where a new book would be for `run`.
    fn verdict_for(
        &self,
        charter: &Charter,
        book: &Summary,
        run: RunId,
    ) -> Result<Option<Admission>, Refusal> {
        let firm = self.firm(book.firm)?;
        // One that was ended before it was in any run gets no further receipts.
        if let Some(admitted) = firm.book(book.id).filter(|book| book.first_run <= book.last_run) {
            let Summary { firm, id, sequence, .. } = admitted.summary;
            return Ok(Some(Admission { firm, book: id, sequence, run: admitted.first_run }));
        }
        let limits = charter.limits();
        let first_bridged = RunId(RunId::after(self.published()).0.saturating_sub(MAX_BRIDGED_RUNS.into()));
        let first_bridged = first_bridged.max(charter.oldest_retained(self.published().unwrap_or(RunId(0))));
        let first_bridged = first_bridged.max(self.first_run_under_kept_seeds(charter));

        if book.generation != firm.generation {
            Err(Refusal::Unauthorised)
        } else if book.epoch != charter.epoch() {
            Err(if book.epoch < charter.epoch() { Refusal::OldEpoch } else { Refusal::NotYet })
        } else if book.sequence <= firm.sequence {
            Err(Refusal::Superseded { newest: firm.sequence })
        } else if !book.shape.is_valid() || book.sequence - firm.sequence > BookHeader::MAX_SEQUENCE_STEP {
            Err(Invalid::Shape.into())
        } else if !self.allows_book(limits, firm, book.counted_slots()) {
            Err(Refusal::OverQuota { slots: book.counted_slots(), max_slots: self.quota(limits, firm) })
        } else if firm.books_sent_for(run) >= limits.max_books_a_run {
            Err(Refusal::TooManyBooks)
        } else if book.accounts_for > self.published() {
            Err(Refusal::NotPublished)
        } else if let Some(run) =
            firm.last_run_before(first_bridged).filter(|&run| book.accounts_for < Some(run))
        {
            Err(Refusal::TooFarBehind { run })
        } else {
            self.check_catch_up(limits, firm, *book, run).map(|()| None)
        }
    }

    /// The runs that a book missed may take it over its quota. If the firm could have accounted for more of them, it
    /// must. If they are all waiting to be published, the book gets what room is spare.
    fn check_catch_up(&self, limits: &Limits, firm: &Firm, book: Summary, run: RunId) -> Result<(), Refusal> {
        let slots = firm.slots_of_new(book, run, &self.abandoned);
        match self.published().filter(|&latest| book.accounts_for < Some(latest)) {
            _ if slots <= book.counted_slots().max(self.quota(limits, firm).into()) => Ok(()),
            Some(run) => Err(Refusal::TooFarBehind { run }),
            None if self.has_room_for_book(limits, firm, slots) => Ok(()),
            None => Err(Refusal::RunFull),
        }
    }
}
