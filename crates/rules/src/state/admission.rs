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
/// Beyond a cap, a book may take one part in this many of what is left. See [`Room::admits`].
const PARTS_OF_THE_RESERVE: u64 = 256;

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
        let horizon = self.horizon();
        let firm = self.firms.get_mut(&tag)?;
        self.kept_bytes = self.kept_bytes - firm.bytes_replaced_in(run) + book.bytes();
        self.slots_in_open -= firm.slots_at_most(horizon, &self.abandoned);
        let outline_of_others = self.outline_of_open - firm.outline_in(self.open);
        firm.admit(book, run, charter.limits().book_expiry_runs);
        self.outline_of_open = outline_of_others + firm.outline_in(self.open);
        self.slots_in_open += firm.slots_at_most(horizon, &self.abandoned);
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
        if let Some(admitted) = firm.book(book.id) {
            let Summary { firm, id, sequence, .. } = admitted.summary;
            return Ok(Some(Admission { firm, book: id, sequence, run: admitted.first_run }));
        }
        let limits = charter.limits();
        let max_slots = firm.quota(limits);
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
        } else if book.counted_slots() > u64::from(max_slots) {
            Err(Refusal::OverQuota { max_slots })
        } else if firm.books_sent_for(run) >= limits.max_books_a_run {
            Err(Refusal::TooManyBooks)
        } else if book.accounts_for > self.published() {
            Err(Refusal::NotPublished)
        } else if let Some(run) =
            firm.last_run_before(first_bridged).filter(|&run| book.accounts_for < Some(run))
        {
            Err(Refusal::TooFarBehind { run })
        } else if !self.has_room(limits, firm, *book, run) {
            Err(Refusal::RunFull)
        } else {
            Ok(None)
        }
    }

    /// A run that is too large could never be published, and would hold up all later ones. A server whose
    /// disk is full stops.
    fn has_room(&self, limits: &Limits, firm: &Firm, book: Summary, run: RunId) -> bool {
        let firms = self.firms.len() as u64;
        let in_the_run = Room { cap: limits.max_run_slots.into(), used: self.slots_in_open, shares: firms };
        let on_the_disk = Room {
            cap: u64::from(limits.max_kept_megabytes) * 1_000_000,
            used: self.kept_bytes,
            shares: firms * (u64::from(limits.statement_retention_runs) + 1),
        };
        let old_slots = firm.slots_at_most(self.horizon(), &self.abandoned);
        let standing =
            if run > self.open { firm.slots_up_to(self.open, self.horizon(), &self.abandoned) } else { 0 };
        in_the_run.admits(old_slots, firm.slots_of_new(book, run, &self.abandoned).max(standing))
            && on_the_disk.admits(firm.bytes_replaced_in(run), book.bytes())
    }
}

/// Something that books use up. No more than twice the cap is ever used.
struct Room {
    cap: u64,
    used: u64,
    /// Into how many equal shares the cap is divided.
    shares: u64,
}

impl Room {
    /// Whether a book of size `new` may take the place of one of size `old`.
    ///
    /// Any book may fill the cap, first come, first served. Half as much again goes by Choudhury and Hahne's
    /// dynamic threshold: each book may take a small part of all the room that is left, so a hundred firms
    /// leave a third of that half. The last half is for books within an equal share.
    fn admits(&self, old: u64, new: u64) -> bool {
        let others = self.used - old;
        let reserve = (2 * self.cap).saturating_sub(others);
        new <= old
            || others + new <= self.cap
            || new <= reserve / PARTS_OF_THE_RESERVE && others + new <= self.cap + self.cap / 2
            || new <= self.cap / self.shares && others + new <= 2 * self.cap
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn middling_books_get_in_after_hostile_and_small_ones_but_not_into_the_last_half() {
        let room = |used| Room { cap: 378_000, used, shares: 2100 };
        assert!(room(500_000).admits(0, 900) && !room(500_000).admits(0, 1100));
        assert!(room(567_000).admits(0, 180) && !room(567_000).admits(0, 181));
    }
}
