//! Promise 2: the cutoff, and no server's word, decides which run a book is in. And a run has one input.
//!
//! A firm sends one book before the cutoff, and another after it. An honest server reads its clock, and its entry
//! reaches the log at any later time. A liar gives any time that it likes, and may change its mind.

use gridlock_fixtures as fixtures;
use gridlock_protocol::{BookId, Charter, CutoffRule, Limits, RunId, Schedule, ScheduleMode, ServerId};
use gridlock_rules::state::{Command, Summary};
use jiff::civil::Time;
use stateright::{Model, Property};

use crate::replica::{Replica, books};
use crate::search::{assert_breaks, assert_holds, one_of_each};

const HOUR_MS: i64 = 3_600_000;
const LATE_BOOK_IS_OUT: &str = "a book that was sent after the cutoff is not in the run";
const NOT_EARLY: &str = "no run closes before its cutoff";

/// Cutoffs are at midnight.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd, Hash)]
enum Day {
    BeforeTheCutoff,
    AfterTheCutoff,
    /// Only liars say so.
    NextWeek,
}

impl Day {
    fn noon_ms(self) -> i64 {
        (12 + 24 * [0, 1, 7][self as usize]) * HOUR_MS
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    /// An honest server dates its attestation by the last reading that it logged, and not by its clock.
    StaleDates,
    /// The log does not check who signed an entry, so liars can tell the time for anybody.
    ForgedReadings,
}

struct Close {
    liars: usize,
    flaw: Option<Flaw>,
    charter: Charter,
    /// The early one and the late one.
    books: [Summary; 2],
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct World {
    replica: Replica,
    today: Day,
    /// Each server's last reading, which the state does not show.
    readings: [Option<Day>; ServerId::COUNT],
    was_saved_in_time: bool,
    /// The first run's books, as they were when it closed.
    input: Option<Vec<BookId>>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Attest(ServerId, usize, Day),
    TellTime(ServerId, Day),
    Midnight,
}

impl Close {
    fn new(liars: usize, flaw: Option<Flaw>) -> Self {
        let nightly = Some(CutoffRule { cutoff: Time::midnight(), mode: ScheduleMode::Fixed });
        let charter = fixtures::charter(Schedule { nightly, ..Schedule::on_request() }, Limits::default());
        Self { liars, flaw, books: books(&charter), charter }
    }

    fn input(&self, world: &World) -> Option<Vec<BookId>> {
        let roster = world.replica.roster(&self.charter, RunId::FIRST)?;
        Some(roster.sources.iter().map(|sources| sources.book).collect())
    }

    fn book_in_first_run(&self, world: &World) -> Option<Summary> {
        Some(world.replica.firm(self.books[0].firm).ok()?.book_in(RunId::FIRST)?.summary)
    }
}

impl Model for Close {
    type State = World;
    type Action = Action;

    /// The servers have agreed on the first cutoff.
    fn init_states(&self) -> Vec<World> {
        let (mut replica, today) = (Replica::new(&self.charter), Day::BeforeTheCutoff);
        ServerId::ALL.into_iter().for_each(|id| replica.apply(&self.charter, id, Command::Clock(today.noon_ms())));
        vec![World { replica, today, readings: [Some(today); ServerId::COUNT], was_saved_in_time: false, input: None }]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        let firm = world.replica.firm(self.books[0].firm).unwrap();
        let is_liar = |id: ServerId| id.index() < self.liars;
        let attested = |id| self.books.map(|book| firm.stored_at_ms(id, book.id));
        let all_days = [Day::BeforeTheCutoff, Day::AfterTheCutoff, Day::NextWeek];
        for id in one_of_each(|id| (is_liar(id), world.readings[id.index()], attested(id))) {
            for day in all_days {
                if is_liar(id) || day == world.today || self.flaw == Some(Flaw::ForgedReadings) {
                    actions.push(Action::TellTime(id, day));
                }
                for (book, sent) in all_days.into_iter().take(2).enumerate().filter(|&(_, sent)| sent <= world.today) {
                    let could_read = match self.flaw {
                        Some(Flaw::StaleDates) => world.readings[id.index()] == Some(day),
                        _ => sent <= day && day <= world.today,
                    };
                    actions.extend((is_liar(id) || could_read).then_some(Action::Attest(id, book, day)));
                }
            }
        }
        actions.extend((world.today == Day::BeforeTheCutoff).then_some(Action::Midnight));
    }

    fn next_state(&self, before: &World, action: Action) -> Option<World> {
        let mut world = before.clone();
        match action {
            Action::Attest(id, book, day) => {
                world.replica.apply(&self.charter, id, Command::Stored(vec![self.books[book]], day.noon_ms()));
            }
            Action::TellTime(id, day) => {
                world.replica.apply(&self.charter, id, Command::Clock(day.noon_ms()));
                world.readings[id.index()] = Some(day);
            }
            Action::Midnight => world.today = Day::AfterTheCutoff,
        }
        if world.replica.open_run() != before.replica.open_run() {
            world.readings = [None; ServerId::COUNT];
        }
        let has_receipts = matches!(world.replica.verdict(&self.charter, &self.books[0]), Ok(Some(_)));
        world.was_saved_in_time |= has_receipts && world.today == Day::BeforeTheCutoff;
        world.input = world.input.take().or(self.input(&world));
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NOT_EARLY, |_, world: &World| world.replica.open_run().0 <= 1 + world.today as u64),
            Property::always(LATE_BOOK_IS_OUT, |model: &Self, world: &World| {
                model.book_in_first_run(world) != Some(model.books[1])
            }),
            Property::always("a book that was saved before the cutoff is in the run", |model: &Self, world: &World| {
                !world.was_saved_in_time || model.book_in_first_run(world) == Some(model.books[0])
            }),
            Property::always("nothing changes the input of a closed run", |model: &Self, world: &World| {
                model.input(world) == world.input
            }),
            Property::sometimes("the late book is saved for the next run", |model: &Self, world: &World| {
                let verdict = world.replica.verdict(&model.charter, &model.books[1]);
                world.input.is_none() && verdict.is_ok_and(|verdict| verdict.is_some())
            }),
            Property::sometimes("the run closes with the early book", |model: &Self, world: &World| {
                world.input == Some(vec![model.books[0].id])
            }),
        ]
    }
}

impl std::fmt::Debug for Close {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{} liars, {:?}", self.liars, self.flaw)
    }
}

#[test]
fn two_liars_move_no_book_across_the_cutoff() {
    assert_holds(Close::new(2, None));
}

#[test]
fn flaws_in_the_close_are_found() {
    assert_breaks(Close::new(2, Some(Flaw::StaleDates)), LATE_BOOK_IS_OUT);
    assert_breaks(Close::new(2, Some(Flaw::ForgedReadings)), NOT_EARLY);
}
