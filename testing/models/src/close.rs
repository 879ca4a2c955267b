//! Promise 2: the cutoff, and no server's word, decides which run a book is in. And a run has one input.
//!
//! A firm sends one book before the cutoff, and another after it. An honest server reads its clock once it has seen
//! five attestations, and the entry reaches the log at any later time. A liar gives a time too early or too late, and may change its mind.

use gridlock_fixtures as fixtures;
use gridlock_protocol::{
    BookId, Charter, CutoffRule, Limits, QUORUM, RunId, Schedule, ScheduleMode, ServerId,
};
use gridlock_rules::state::{Command, Sighting, Summary};
use jiff::civil::Time;
use stateright::{Model, Property};

use crate::replica::books;
use crate::search::{assert_breaks, assert_holds};
use crate::symmetry::{Anonymous, Unordered};

const LIARS: usize = 2;
const HOUR_MS: i64 = 3_600_000;
const LATE_BOOK_IS_OUT: &str = "a book that was sent after the cutoff is not in the run";
const LATE_COMPLETION_IS_OUT: &str =
    "a book that gets its fifth attestation after the cutoff is not in the run";
const NOT_EARLY: &str = "no run closes before its cutoff";

/// Cutoffs are at midnight.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Day {
    BeforeTheCutoff,
    AfterTheCutoff,
    NextWeek,
}

use Day::*;

impl Day {
    fn noon_ms(self) -> i64 {
        (12 + 24 * [0, 1, 7][self as usize]) * HOUR_MS
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    /// An honest server dates its sighting by the last reading that it logged, and not by its clock.
    StaleDates,
    /// The log does not check who signed an entry, so liars can tell the time for anybody.
    ForgedReadings,
}

struct Close {
    /// The days on which a book is sent.
    sent: &'static [Day],
    flaw: Option<Flaw>,
    charter: Charter,
    /// The one for each of those days.
    books: [Summary; 2],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Server {
    is_liar: bool,
    /// Its last, until the run closes.
    reading: Option<Day>,
    sighting: Option<Sighting>,
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct World {
    state: Anonymous,
    servers: Unordered<Server>,
    /// How many servers hold each book while it is pending. Which they are plays no part in its date.
    holders: [usize; 2],
    today: Day,
    was_saved_in_time: bool,
    /// Whether the early book had five attestations before the cutoff.
    was_complete_in_time: bool,
    /// The first run's books, as they were when it closed.
    input: Option<Vec<BookId>>,
}

impl World {
    fn book_in_first_run(&self) -> Option<Summary> {
        Some(self.state.firm().book_in(RunId::FIRST)?.summary)
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    /// One more server stores the book that was sent on this day.
    Attest(Day),
    Sight {
        server: ServerId,
        completed: u64,
        dated: Day,
    },
    TellTime(ServerId, Day),
    Midnight,
}

impl Close {
    fn new(sent: &'static [Day], flaw: Option<Flaw>) -> Self {
        let nightly = Some(CutoffRule { cutoff: Time::midnight(), mode: ScheduleMode::Fixed });
        let charter = fixtures::charter(Schedule { nightly, ..Schedule::on_request() }, Limits::default());
        Self { sent, flaw, books: books(&charter), charter }
    }

    fn input(&self, world: &World) -> Option<Vec<BookId>> {
        let roster = world.state.replica.roster(&self.charter, RunId::FIRST)?;
        Some(roster.sources.iter().map(|sources| sources.book).collect())
    }

    fn has_receipts(&self, world: &World, sent: Day) -> bool {
        matches!(world.state.replica.verdict(&self.charter, &self.books[sent as usize]), Ok(Some(_)))
    }

    /// The days that a server may give, if an honest clock was read on the day `since` or later.
    fn dates(server: &Server, since: Day, today: Day) -> Vec<Day> {
        let could_be_read =
            [BeforeTheCutoff, AfterTheCutoff].into_iter().filter(|day| (since..=today).contains(day));
        if server.is_liar { vec![BeforeTheCutoff, NextWeek] } else { could_be_read.collect() }
    }
}

impl Model for Close {
    type State = World;
    type Action = Action;

    /// The servers have agreed on the first cutoff. If the search sends no early book, one may be saved already.
    fn init_states(&self) -> Vec<World> {
        let (mut state, today) = (Anonymous::new(&self.charter, self.books), BeforeTheCutoff);
        ServerId::ALL
            .into_iter()
            .for_each(|id| state.apply(&self.charter, id, Command::Clock(today.noon_ms())));
        let server = |index| Server { is_liar: index < LIARS, reading: Some(today), sighting: None };
        let servers = Unordered(std::array::from_fn(server));
        let empty = World {
            state,
            servers,
            today,
            holders: [0; 2],
            was_saved_in_time: false,
            was_complete_in_time: false,
            input: None,
        };
        let attestations = [Action::Attest(today); QUORUM];
        let sightings = ServerId::ALL.map(|server| Action::Sight { server, completed: 1, dated: today });
        let mut saving = attestations.into_iter().chain(sightings);
        let saved = saving.try_fold(empty.clone(), |world, action| self.next_state(&world, action));
        [empty].into_iter().chain(saved.filter(|_| !self.sent.contains(&today))).collect()
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        for (id, server) in world.servers.distinct() {
            let speaker =
                Server { is_liar: server.is_liar || self.flaw == Some(Flaw::ForgedReadings), ..*server };
            let readings = Self::dates(&speaker, world.today, world.today).into_iter();
            actions.extend(readings.filter(|_| world.input.is_none()).map(|day| Action::TellTime(id, day)));
            for completed in 1..=world.state.replica.undated().completed().unwrap_or(0) {
                let is_early = completed == 1 && world.was_complete_in_time;
                let since = if is_early { BeforeTheCutoff } else { AfterTheCutoff };
                let dates = match self.flaw {
                    Some(Flaw::StaleDates) => Vec::from_iter(server.reading),
                    _ => Self::dates(server, since, world.today),
                };
                actions.extend(dates.into_iter().map(|dated| Action::Sight { server: id, completed, dated }));
            }
        }
        let sent =
            self.sent.iter().filter(|&&sent| sent <= world.today && world.holders[sent as usize] < QUORUM);
        actions.extend(sent.map(|&sent| Action::Attest(sent)));
        actions.extend((world.today == BeforeTheCutoff).then_some(Action::Midnight));
    }

    fn next_state(&self, before: &World, action: Action) -> Option<World> {
        let mut world = before.clone();
        match action {
            Action::Attest(sent) => {
                let server = ServerId::ALL[world.holders[sent as usize]];
                world.state.apply(&self.charter, server, Command::Stored(vec![self.books[sent as usize]]));
            }
            Action::Sight { server, completed, dated } => {
                let sighting = Sighting { completed, at_ms: dated.noon_ms() };
                world.state.apply(&self.charter, server, Command::Sighted(sighting));
            }
            Action::TellTime(server, day) => {
                world.state.apply(&self.charter, server, Command::Clock(day.noon_ms()));
                world.servers[server.index()].reading = Some(day);
            }
            Action::Midnight => world.today = AfterTheCutoff,
        }
        world.was_saved_in_time |=
            world.today == BeforeTheCutoff && self.has_receipts(&world, BeforeTheCutoff);
        let holders =
            |book: usize| ServerId::ALL.iter().filter(|&&id| world.state.attestations(id)[book]).count();
        world.holders = [0, 1].map(holders);
        world.was_complete_in_time |= world.today == BeforeTheCutoff && world.holders[0] >= QUORUM;
        world.input = before.input.clone().or_else(|| self.input(&world));
        for (id, server) in ServerId::ALL.into_iter().zip(world.servers.iter_mut()) {
            server.sighting = world.state.replica.undated().sighting_by(id);
            server.reading = server.reading.filter(|_| world.input.is_none());
        }
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NOT_EARLY, |_, world: &World| {
                world.input.is_none() || world.today == AfterTheCutoff
            }),
            Property::always(LATE_BOOK_IS_OUT, |model: &Self, world: &World| {
                world.book_in_first_run() != Some(model.books[1])
            }),
            Property::always(LATE_COMPLETION_IS_OUT, |model: &Self, world: &World| {
                world.was_complete_in_time || world.book_in_first_run() != Some(model.books[0])
            }),
            Property::always(
                "a book that was saved before the cutoff is in the run",
                |model: &Self, world: &World| {
                    !world.was_saved_in_time || world.book_in_first_run() == Some(model.books[0])
                },
            ),
            Property::always("nothing changes the input of a closed run", |model: &Self, world: &World| {
                model.input(world) == world.input
            }),
            Property::sometimes(
                "each book is saved while the close is late",
                |model: &Self, world: &World| {
                    let is_late = world.today == AfterTheCutoff && world.input.is_none();
                    is_late && model.sent.iter().all(|&sent| model.has_receipts(world, sent))
                },
            ),
            Property::sometimes("the run closes with the early book", |model: &Self, world: &World| {
                world.input == Some(vec![model.books[0].id])
            }),
        ]
    }
}

impl std::fmt::Debug for Close {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "books sent {:?}, {:?}", self.sent, self.flaw)
    }
}

#[test]
fn two_liars_move_no_book_across_the_cutoff() {
    assert_holds(Close::new(&[BeforeTheCutoff], None));
    assert_holds(Close::new(&[AfterTheCutoff], None));
}

#[test]
#[ignore = "many times the states of the test above"]
fn nor_can_they_with_two_books_under_way() {
    assert_holds(Close::new(&[BeforeTheCutoff, AfterTheCutoff], None));
}

#[test]
fn flaws_in_the_close_are_found() {
    assert_breaks(Close::new(&[AfterTheCutoff], Some(Flaw::StaleDates)), LATE_BOOK_IS_OUT);
    assert_breaks(Close::new(&[], Some(Flaw::ForgedReadings)), NOT_EARLY);
}
