//! The replicated [`State`]: the firms, their admitted books and the runs.
//!
//! It is what the log's entries add up to. It is a pure function of them, with no clock, disk or
//! network, so all honest servers have the same one. It holds nothing secret.

mod admission;
mod amendments;
mod calendar;
mod census;
mod dating;
mod firm;
mod night;
mod refresh;
mod restoration;
mod room;
mod roster;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use crate::run::{RunEntry, RunState};
use gridlock_book::FirmTag;
use gridlock_clearing::Outline;
use gridlock_protocol::{
    Abandonment, Account, Amendment, Charter, Cutoff, Digest, EarlyClose, Endorsed, Enrolment, Member,
    MemberPrefix, Night, QUORUM, Refresh, Refusal, Rescheduling, RunId, SERVERS, ServerId, Signable,
};
use serde::{Deserialize, Serialize};

pub use self::calendar::Calendar;
pub use self::dating::{Sighting, Undated};
use self::firm::Horizon;
pub use self::firm::{Admitted, BookKey, Firm, PENDING_A_SERVER, SMALL_BOOK_BYTES, Summary, counted_slots};
pub use self::roster::circuit_mode;

/// The most books in one [`Command::Stored`]. A longer one is void, so that no entry takes long to apply.
pub const BOOKS_AN_ENTRY: usize = 4096;

/// What a server can say in the log. Variants are only ever added at the end.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    /// These books, and my seeds of them, are on my disk.
    Stored(Vec<Summary>),
    /// The operators have signed this.
    Enrol(Endorsed<Enrolment>),
    /// Five operators have signed this.
    Close(Endorsed<EarlyClose>),
    /// By my clock it is this many milliseconds after 1970.
    Clock(i64),
    /// My part in the run in progress.
    Run(RunEntry),
    /// Five operators have signed this.
    Abandon(Endorsed<Abandonment>),
    /// Five operators have signed this.
    Reschedule(Endorsed<Rescheduling>),
    /// Five operators have signed this.
    Amend(Box<Endorsed<Amendment>>),
    /// Five operators have signed this.
    Refresh(Endorsed<Refresh>),
    /// My state had this hash when this run had just closed. That changes no state, and is for peers to compare.
    Fingerprint(RunId, Digest),
    /// I have seen books that five servers hold, by this time.
    Sighted(Sighting),
    /// All seven servers have signed this.
    Upgraded(Endorsed<Upgraded>),
}

/// A server's word that it runs a later release than f74d5809, which cannot read today's votes for a run.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Upgraded {
    /// The word lapses when this run closes, since a server may go back.
    pub open_run: RunId,
}

impl Signable for Upgraded {
    const NAMESPACE: &'static str = "gridlock v1 upgraded";
}

/// What an entry may have changed.
#[derive(Debug, PartialEq, Eq)]
pub enum Changed {
    /// The records of these firms.
    Firms(Vec<FirmTag>),
    /// Which runs are closed, or how far one has come.
    Runs,
    /// Anything.
    Everything,
}

/// The cooperative's shared state. A clone shares each firm until that is changed, so it is quick to make.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct State {
    firms: BTreeMap<FirmTag, Arc<Firm>>,
    /// The same firms in order of enrolment, so that whoever has the list can fetch just its end.
    enrolled: Vec<MemberPrefix>,
    amendments: amendments::Amendments,
    calendar: Calendar,
    /// The run that closes next. Between its cutoff and its close, books are taken for the one after it.
    open: RunId,
    /// The sums over the books for it.
    outline_of_open: Outline,
    room: room::Room,
    #[serde(skip)]
    census: census::CachedCensus,
    /// For each server, the large books that it may be holding for want of five attestations.
    attested: [admission::Attested; ServerId::COUNT],
    undated: Undated,
    /// The runs that are closed, and waiting, in progress or still kept.
    closed: BTreeMap<RunId, ClosedRun>,
    /// The runs that the operators gave up. They set nothing off, so no book has missed them.
    abandoned: BTreeSet<RunId>,
    refreshes: refresh::Refreshes,
    runs: RunState,
    nights: VecDeque<Night>,
}

/// What a run's close fixes, besides its books.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct ClosedRun {
    cutoff: Cutoff,
    suspended: BTreeSet<FirmTag>,
}

impl Default for State {
    fn default() -> Self {
        Self {
            firms: BTreeMap::new(),
            enrolled: Vec::new(),
            amendments: Default::default(),
            calendar: Calendar::default(),
            open: RunId::FIRST,
            outline_of_open: Outline::default(),
            room: Default::default(),
            census: Default::default(),
            attested: Default::default(),
            undated: Undated::default(),
            closed: BTreeMap::new(),
            abandoned: BTreeSet::new(),
            refreshes: Default::default(),
            runs: RunState::default(),
            nights: VecDeque::new(),
        }
    }
}

impl State {
    /// Applies what `author` said. Whatever is invalid, stale or repeated changes nothing.
    pub fn apply(&mut self, charter: &Charter, author: ServerId, command: Command) -> Changed {
        let open = self.open;
        let changed = self.apply_command(charter, author, command);
        let has_voided = self.open != open && self.void_pending();
        if has_voided { Changed::Everything } else { changed }
    }

    fn apply_command(&mut self, charter: &Charter, author: ServerId, command: Command) -> Changed {
        match command {
            Command::Stored(books) if books.len() > BOOKS_AN_ENTRY => Changed::Firms(Vec::new()),
            Command::Stored(books) => Changed::Firms(
                books.iter().flat_map(|&book| self.count_stored(charter, author, book)).collect(),
            ),
            Command::Sighted(sighting) => {
                self.undated.count(author, sighting);
                Changed::Firms(self.admit_dated(charter))
            }
            Command::Enrol(batch) if batch.message.last_run < self.open => Changed::Firms(Vec::new()),
            Command::Enrol(batch) => {
                let members = batch.check(charter).unwrap_or_default();
                self.enrol_all(charter, members)
            }
            Command::Close(request) => {
                if request.message.run == self.open && request.verify(charter, QUORUM).is_ok() {
                    self.calendar.request_close(request.message.mode);
                }
                Changed::Runs
            }
            Command::Clock(now_ms) if self.is_too_early(charter, now_ms) => Changed::Runs,
            Command::Clock(now_ms) => {
                let granted = self.calendar.last_rescheduling();
                if let Some(cutoff) = self.calendar.count_reading(&charter.terms().schedule, author, now_ms) {
                    self.amendments.note_close(charter, cutoff.at);
                    self.close(charter, cutoff);
                } else if self.calendar.last_rescheduling() == granted {
                    return Changed::Runs;
                }
                self.admit_undecided(charter)
            }
            Command::Reschedule(request) => {
                if request.message.run == self.open && request.verify(charter, QUORUM).is_ok() {
                    self.calendar.propose(&charter.terms().schedule, request.message);
                }
                Changed::Runs
            }
            Command::Amend(request) => {
                self.adopt(charter, *request);
                Changed::Runs
            }
            Command::Refresh(request) => {
                self.request_refresh(charter, &request);
                Changed::Runs
            }
            Command::Upgraded(proof) => {
                if proof.message.open_run == self.open && proof.verify(charter, SERVERS).is_ok() {
                    self.runs.end_former_rules();
                }
                Changed::Runs
            }
            Command::Fingerprint(..) => Changed::Firms(Vec::new()),
            Command::Run(entry) => match self.runs.apply(charter, author, &entry) {
                Some(published) => {
                    self.note_night(published);
                    self.erase_old_runs(charter, published);
                    self.count_open_run(charter);
                    self.begin_next_run(charter);
                    Changed::Everything
                }
                None => Changed::Runs,
            },
            Command::Abandon(request) => {
                let run = request.message.run;
                if self.runs.may_abandon(run)
                    && request.verify(charter, QUORUM).is_ok()
                    && self.runs.abandon(run)
                {
                    self.abandoned.insert(run);
                    self.set_last_runs(charter, run);
                    self.count_open_run(charter);
                    self.begin_next_run(charter);
                }
                Changed::Runs
            }
        }
    }

    /// A server that has restarted may have lost its disk, so its attestation to a pending book no longer
    /// counts. Nor do its readings of the clock.
    pub fn readmit(&mut self, server: ServerId) {
        self.amendments.unaware.remove(&server);
        self.calendar.withdraw(server);
        self.undated.withdraw(server);
        self.firms_with_pending_books().for_each(|firm| firm.withdraw(server, |_| true));
    }

    /// Whether enrolling `member` would change anything.
    pub fn would_enrol(&self, charter: &Charter, member: &Member) -> bool {
        member.follows(self.firms.get(&member.id.tag()).map(|firm| &firm.member))
            && self.has_room_for_member(charter.terms(), member)
    }

    /// What is known of a firm.
    pub fn firm(&self, tag: FirmTag) -> Result<&Firm, Refusal> {
        self.firms.get(&tag).map(Arc::as_ref).ok_or(Refusal::UnknownFirm)
    }

    /// All firms, in the order of their tags.
    pub fn firms(&self) -> &BTreeMap<FirmTag, Arc<Firm>> {
        &self.firms
    }

    /// The next firms in order of enrolment, for one who has the first `known`, up to `most`.
    pub fn enrolled_after(&self, known: u32, most: usize) -> &[MemberPrefix] {
        let rest = self.enrolled.get(known as usize..).unwrap_or_default();
        &rest[..rest.len().min(most)]
    }

    /// The run for which books are being taken.
    pub fn open_run(&self) -> RunId {
        self.open
    }

    /// When and in which mode a run closed, for as long as it is kept.
    pub fn cutoff_of(&self, run: RunId) -> Option<Cutoff> {
        self.closed.get(&run).map(|closed| closed.cutoff)
    }

    /// How many books would be in the open run if it closed now.
    pub fn books_in_open_run(&self) -> u64 {
        self.outline_of_open.firms
    }

    /// The latest published run, or the end of a [gap](gridlock_protocol::Gap) after that.
    pub fn published(&self) -> Option<RunId> {
        self.runs.published().keys().next_back().copied().max(self.runs.refreshed())
    }

    /// What a firm is told of its standing, but for the header of its newest book, which is not in the state.
    pub fn account(&self, charter: &Charter, firm: &Firm) -> Account {
        Account {
            amendments: self.enactments().len() as u32,
            generation: firm.generation,
            max_slots: self.quota(charter.limits(), firm),
            is_suspended: firm.member.is_suspended,
            sequence: firm.sequence,
            book: None,
            last_run: firm.books.last().map(|book| book.last_run),
            open_run: self.open_run(),
            published: self.published(),
            statements: self.statements_of(firm),
            abandoned: self.abandoned().iter().copied().collect(),
            ended: firm.ended.clone(),
        }
    }

    /// The runs whose statements `firm` can fetch, oldest first.
    pub fn statements_of(&self, firm: &Firm) -> Vec<RunId> {
        let retained = self.runs.published().keys().copied().filter(|&run| firm.book_in(run).is_some());
        let last = self.published().into_iter().flat_map(|run| firm.last_statements(run, &self.abandoned));
        last.map(|(_, run)| run).chain(retained).collect::<BTreeSet<_>>().into_iter().collect()
    }

    /// The book that `firm` had in `run`, as long as that statement can be fetched.
    pub fn book_of_statement(&self, run: RunId, firm: FirmTag) -> Option<&Admitted> {
        let firm = self.firms.get(&firm)?;
        let is_kept = self.runs.published().contains_key(&run) || self.statements_of(firm).contains(&run);
        firm.book_in(run).filter(|_| is_kept)
    }

    /// The newest of `firm`'s books, and those that a run which is not published yet may read. Its older ones
    /// are kept only for its statements, and in case a later book leaves out their runs.
    pub fn books_in_use<'a>(&self, firm: &'a Firm) -> &'a [Admitted] {
        let unread = firm.books.iter().rev().take_while(|book| Some(book.first_run) > self.published());
        let first_run = unread
            .map(|book| RunId::after(book.summary.accounts_for))
            .fold(self.first_undecided(), RunId::min);
        let older = firm.books.partition_point(|book| book.last_run < first_run);
        &firm.books[older.min(firm.books.len().saturating_sub(1))..]
    }

    /// The runs that the operators gave up.
    pub fn abandoned(&self) -> &BTreeSet<RunId> {
        &self.abandoned
    }

    /// The run in progress, and the published ones.
    pub fn runs(&self) -> &RunState {
        &self.runs
    }

    /// When the open run closes.
    pub fn calendar(&self) -> &Calendar {
        &self.calendar
    }

    /// The books that wait for their date.
    pub fn undated(&self) -> &Undated {
        &self.undated
    }

    fn firm_mut(&mut self, tag: FirmTag) -> Option<&mut Firm> {
        self.firms.get_mut(&tag).map(Arc::make_mut)
    }

    /// It copies all that a clone still shares.
    fn firms_mut(&mut self) -> impl Iterator<Item = &mut Firm> {
        self.firms.values_mut().map(Arc::make_mut)
    }

    fn firms_with_pending_books(&mut self) -> impl Iterator<Item = &mut Firm> {
        self.firms.values_mut().filter(|firm| firm.has_pending()).map(Arc::make_mut)
    }

    fn enrol_all(&mut self, charter: &Charter, members: &[Member]) -> Changed {
        let (known, mut replaced) = (self.firms.len(), Vec::new());
        for member in members {
            if self.would_enrol(charter, member) {
                let tag = member.id.tag();
                // This voids books that the firm had under way. A new one has none.
                replaced.extend(self.firms.contains_key(&tag).then_some(tag));
                self.change_firm(charter.terms(), tag, |state| state.enrol(charter, member));
            }
        }
        if self.firms.len() > known || !replaced.is_empty() {
            self.update_shares(charter.terms());
        }
        Changed::Firms(replaced)
    }

    fn enrol(&mut self, charter: &Charter, member: &Member) {
        let (tag, horizon) = (member.id.tag(), self.horizon());
        if let Some(firm) = self.firm_mut(tag) {
            firm.re_enrol(member.clone());
            firm.end_large_books(charter.limits(), horizon);
        } else {
            self.firms.insert(tag, Arc::new(Firm::new(member.clone())));
            self.enrolled.push(MemberPrefix::of(tag));
        }
    }

    /// From here on, no book is admitted for this run. That alone fixes its input.
    fn close(&mut self, charter: &Charter, cutoff: Cutoff) {
        let suspended = self.firms.iter().filter(|(_, firm)| firm.member.is_suspended);
        let suspended = suspended.map(|(&tag, _)| tag).collect();
        self.closed.insert(self.open, ClosedRun { cutoff, suspended });
        self.open = self.open.next();
        self.count_open_run(charter);
        self.begin_next_run(charter);
    }

    fn count_open_run(&mut self, charter: &Charter) {
        self.outline_of_open = self.firms.values().map(|firm| firm.outline_in(self.open)).sum();
        self.divide_room(charter.terms());
    }

    fn set_last_runs(&mut self, charter: &Charter, from: RunId) {
        let abandoned: Vec<_> = self.abandoned.iter().copied().collect();
        self.firms_mut().for_each(|firm| firm.set_last_runs(charter, from, &abandoned));
    }

    fn horizon(&self) -> Horizon {
        Horizon { published: self.published(), undecided: self.first_undecided(), open: self.open }
    }

    /// The first run that is neither published nor abandoned.
    fn first_undecided(&self) -> RunId {
        RunId::after(self.published().max(self.abandoned.last().copied()))
    }

    /// Each run starts from the statements of the one before, so they take turns.
    fn begin_next_run(&mut self, charter: &Charter) {
        let next = self.first_undecided();
        if self.runs.active().is_none() {
            self.plan_refresh(charter, next);
        }
        if next < self.open {
            self.runs.begin(next);
        }
    }

    /// Ends the retention of old runs, except those that a book not yet cleared has missed.
    fn erase_old_runs(&mut self, charter: &Charter, published: RunId) {
        let retained = charter.oldest_retained(published);
        let first_missed = self.firms.values().flat_map(|firm| {
            let waiting = firm.books.iter().filter(|book| book.first_run > published);
            waiting.filter_map(|book| Some(firm.missed_by(book, &self.abandoned).next()?.0))
        });
        let oldest_kept = first_missed.fold(retained, RunId::min);
        let kept = self.closed.split_off(&oldest_kept);
        for run in std::mem::replace(&mut self.closed, kept).into_keys() {
            self.runs.forget(run);
        }
        let abandoned = self.abandoned.clone();
        self.firms_mut().for_each(|firm| firm.erase_before(oldest_kept, published, &abandoned));
    }
}
