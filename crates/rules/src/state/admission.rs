//! Which books the state takes. A server asks before it stores one, and the log asks again at each attestation.

use std::collections::VecDeque;

use gridlock_book::FirmTag;
use gridlock_protocol::{Admission, BookHeader, Charter, Invalid, Limits, Refusal, RunId, ServerId, Terms};
use serde::{Deserialize, Serialize};

use super::calendar::Period;
use super::{BookKey, Changed, Firm, SMALL_BOOK_BYTES, Sighting, State, Summary};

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
    ) -> Vec<FirmTag> {
        if self.verdict(charter, &book) != Ok(None) {
            return Vec::new();
        }
        let mut changed = self.make_room_for_word(author, &book);
        if self.firm_mut(book.firm).is_some_and(|firm| firm.count_holder(author, book)) {
            self.undated.push(book.key());
            changed.extend(self.admit_dated(charter));
        }
        changed
    }

    /// What `server` should tell the log at this time of the books that wait for their date, unless it has.
    pub fn sighting_due(&self, charter: &Charter, server: ServerId, now_ms: i64) -> Option<Sighting> {
        let sighting = Sighting { completed: self.undated.completed()?, at_ms: now_ms };
        let gist =
            |it: Sighting| (it.completed, self.calendar.period_of(&charter.terms().schedule, it.at_ms));
        (self.undated.sighting_by(server).map(gist) != Some(gist(sighting))).then_some(sighting)
    }

    /// Five attestations to one book are its availability certificate. It admits the book, for the run that it
    /// was in time for by the clocks of those who have seen it. Gives the firms whose books are so decided on.
    pub(super) fn admit_dated(&mut self, charter: &Charter) -> Vec<FirmTag> {
        let (schedule, mut decided) = (&charter.terms().schedule, Vec::new());
        while let Some(((tag, id), period)) = self
            .undated
            .pop(|times_ms| self.calendar.period_of_book(schedule, times_ms).filter(|&it| it < Period::Later))
        {
            let run = if period == Period::OpenRun { self.open } else { self.open.next() };
            if let Some(book) = self.firm_mut(tag).and_then(|firm| firm.take_complete(id)) {
                match self.verdict_for(charter, &book, run) {
                    Ok(None) => self.admit(charter.terms(), book, run),
                    Err(Refusal::Late { .. }) if run > self.open => self.calendar.note_late_book(),
                    _ => {}
                }
            }
            decided.push(tag);
        }
        decided
    }

    /// The same, after the cutoff has changed.
    pub(super) fn admit_undecided(&mut self, charter: &Charter) -> Changed {
        if self.admit_dated(charter).is_empty() { Changed::Runs } else { Changed::Everything }
    }

    fn admit(&mut self, terms: &Terms, book: Summary, run: RunId) {
        if run > self.open {
            self.calendar.note_late_book();
        }
        self.change_firm(terms, book.firm, |state| {
            if let Some(firm) = state.firm_mut(book.firm) {
                firm.admit(book, run, terms.limits.book_expiry_runs);
            }
        });
    }

    /// Whether `firm` has saved [`Limits::max_books_a_run`] books for the run that its next would be for.
    pub fn has_sent_many(&self, limits: &Limits, firm: FirmTag) -> bool {
        self.firm(firm).is_ok_and(|firm| firm.books_sent_for(self.open) >= limits.max_books_a_run)
    }

    /// The oldest give way, and not the newest, so that books which never reach five cannot shut others out.
    fn make_room_for_word(&mut self, author: ServerId, book: &Summary) -> Vec<FirmTag> {
        if book.bytes() <= SMALL_BOOK_BYTES {
            return Vec::new();
        }
        let displaced = self.attested[author.index()].push(book);
        for (tag, id) in &displaced {
            if let Some(firm) = self.firm_mut(*tag) {
                firm.withdraw(author, |pending| pending.id == *id);
            }
        }
        displaced.into_iter().map(|(tag, _)| tag).collect()
    }

    /// Voids all books that are not admitted, except those that wait only for their date. True if there were any.
    pub(super) fn void_pending(&mut self) -> bool {
        self.attested = Default::default();
        self.firms_with_pending_books().fold(false, |any, firm| firm.void_pending(true) | any)
    }

    /// Where a book stands: admitted, `None` if five attestations would admit it now, or refused.
    pub fn verdict(&self, charter: &Charter, book: &Summary) -> Result<Option<Admission>, Refusal> {
        // One that was dropped as late leaves no other trace, and its firm must be told although the run is still open.
        let is_late = book.made_for == Some(self.open) && self.calendar.has_late_books();
        let open = if is_late { self.open.next() } else { self.open };
        self.verdict_for(charter, book, self.firm(book.firm)?.likely_run(open))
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
        // Any book may be a withdrawal, and if it is refused, the book before it goes on offering what is paid.
        let saves_withdrawals = charter.terms().version >= 3;
        let takes_the_same_room =
            saves_withdrawals && firm.fits_in_its_standing_book(book, limits, self.horizon());

        if book.generation != firm.generation {
            Err(Refusal::Unauthorised)
        } else if book.epoch != charter.epoch() {
            Err(if book.epoch < charter.epoch() { Refusal::OldEpoch } else { Refusal::NotYet })
        } else if book.sequence <= firm.sequence {
            Err(Refusal::Superseded { newest: firm.sequence })
        } else if charter.terms().version >= 3
            && firm.books.last().is_some_and(|it| book.is_blind_to(&it.summary))
        {
            Err(Refusal::Version { supported: charter.terms().version })
        } else if book.made_for.is_some_and(|made_for| made_for < run) {
            Err(Refusal::Late { run })
        } else if !book.shape.is_valid() || book.sequence - firm.sequence > BookHeader::MAX_SEQUENCE_STEP {
            Err(Invalid::Shape.into())
        } else if !takes_the_same_room && !self.allows_book(charter.terms(), firm, book.counted_slots()) {
            Err(Refusal::OverQuota { slots: book.counted_slots(), max_slots: self.quota(limits, firm) })
        } else if charter.caps_books() && firm.books_sent_for(run) >= limits.max_books_a_run {
            Err(Refusal::TooManyBooks)
        } else if book.accounts_for > self.published() {
            Err(Refusal::NotPublished)
        } else if let Some(run) =
            firm.last_run_before(first_bridged).filter(|&run| book.accounts_for < Some(run))
        {
            Err(Refusal::TooFarBehind { run })
        } else {
            self.check_catch_up(charter.terms(), firm, *book, run).map(|()| None)
        }
    }

    /// The runs that a book missed may take it over its quota. If the firm could have accounted for more of them, it
    /// must. If they are all waiting to be published, the book gets what room is spare. From version 3 on it needs
    /// none for their number.
    fn check_catch_up(&self, terms: &Terms, firm: &Firm, book: Summary, run: RunId) -> Result<(), Refusal> {
        let load = firm.load_of_new(book, run, &self.abandoned);
        let allowed = book.counted_slots().max(self.quota(&terms.limits, firm).into());
        let memory = load.memory(terms);
        match self.published().filter(|&latest| book.accounts_for < Some(latest)) {
            Some(run) if load.work() > allowed => Err(Refusal::TooFarBehind { run }),
            _ if memory <= allowed || self.has_room_for_book(terms, firm, memory) => Ok(()),
            _ => Err(Refusal::RunFull),
        }
    }
}
