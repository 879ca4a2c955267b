//! A refresh erases no seed that is still needed, and leaves none that a former operator knows.
//!
//! One firm sends books, in time or late, which may leave out the last run. Nights close whether or not the run before
//! is done. Operators may ask for a refresh, replace a server and abandon a run, each once and at any moment. The servers
//! act as one here: `run` and `intake` have the liars.

use std::collections::BTreeMap;

use gridlock_fixtures as fixtures;
use gridlock_protocol::{
    Abandonment, BookId, Charter, CutoffRule, Digest, Limits, QUORUM, Refresh, RunId, Schedule, ScheduleMode,
    SecretKey, ServerId,
};
use gridlock_rules::run::{Outcome, Roster, RunStage, Vote};
use gridlock_rules::state::{Command, Sighting, Summary};
use jiff::civil::Time;
use stateright::{Model, Property};

use crate::replica::{Replica, SNAPSHOT_IS_WHOLE, books};
use crate::search::{assert_breaks, assert_holds};

const HOUR_MS: i64 = 3_600_000;
const SEAT: ServerId = ServerId::ALL[6];
const READABLE: &str = "a run can unseal all of its input";
const RECOVERABLE: &str = "the servers have seeds for every book that is kept";
const NONE_LEFT: &str = "once no refresh is due, a former operator knows no seed that is in use";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    /// After a refresh, a server erases the seeds of the books for later runs too.
    ErasesEveryBooksSeeds,
    /// The statements of a run that ends with a refresh are masked with the old seeds.
    MasksWithTheOldSeeds,
    /// A book that one refresh has covered keeps those seeds through the next.
    RefreshesOnlyOnce,
}

struct Refreshes {
    runs: u64,
    books: u64,
    flaw: Option<Flaw>,
    founding: Charter,
    book: Summary,
    replacement: Command,
    /// By run, and by whether it ends with a refresh.
    outcomes: BTreeMap<(RunId, bool), (Outcome, Vec<Vote>)>,
}

/// A set of seeds.
#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Seeds {
    /// The run whose refresh made them, unless they are a book's own.
    refresh: Option<RunId>,
    /// The epoch whose servers were given them.
    epoch: u32,
}

/// A book, as the servers can read it.
#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Sealed {
    seeds: Seeds,
    /// Or else only its escrow is under those.
    has_slots: bool,
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct World {
    replica: Replica,
    books: BTreeMap<BookId, Sealed>,
    /// What masks the firm's statement of each run.
    statements: BTreeMap<RunId, Seeds>,
    /// The epoch in which the run in progress last dealt seeds.
    dealt_in: Option<u32>,
    has_asked: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Send {
        is_late: bool,
        leaves_out_a_run: bool,
    },
    Close,
    /// The run in progress goes on to its next stage.
    Advance,
    Ask,
    Replace,
    Abandon,
}

impl World {
    fn say(&mut self, charter: &Charter, command: impl Fn(ServerId) -> Command) {
        ServerId::ALL[..QUORUM].iter().for_each(|&id| self.replica.apply(charter, id, command(id)));
    }

    /// Noon before the open run's cutoff, or the day after.
    fn noon_ms(&self, is_late: bool) -> i64 {
        (24 * (self.replica.open_run().0 as i64 + i64::from(is_late)) + 12) * HOUR_MS
    }

    fn kept(&self) -> impl Iterator<Item = BookId> {
        self.replica.firms().values().flat_map(|firm| &firm.books).map(|book| book.summary.id)
    }
}

impl Refreshes {
    fn new(runs: u64, most_books: u64, flaw: Option<Flaw>) -> Self {
        let nightly = Some(CutoffRule { cutoff: Time::midnight(), mode: ScheduleMode::Fixed });
        let founding = fixtures::charter(Schedule { nightly, ..Schedule::on_request() }, Limits::default());
        let newcomer = SecretKey::from_bytes(&[8; 32]).public();
        let replacement =
            fixtures::amendment(&founding, |terms| terms.operators[SEAT.index()].key = newcomer);
        let finish = |(run, refreshes): (RunId, bool)| {
            let plain = *fixtures::outcome(run, Digest([0; 32]));
            let outcome = Outcome { refresh: refreshes.then_some(plain.manifest), ..plain };
            let releases = ServerId::ALL.map(|id| fixtures::release(&founding, id, &outcome)).into();
            ((run, refreshes), (outcome, releases))
        };
        let outcomes =
            (1..=runs).flat_map(|run| [(RunId(run), false), (RunId(run), true)]).map(finish).collect();
        let (book, replacement) = (books(&founding)[0], Command::Amend(replacement.into()));
        Self { runs, books: most_books, flaw, founding, book, replacement, outcomes }
    }

    fn charter(&self, world: &World) -> Charter {
        self.founding.as_enacted(world.replica.enactments())
    }

    fn roster(&self, world: &World) -> Option<Roster> {
        world.replica.roster(&self.charter(world), world.replica.runs().active()?.run)
    }

    fn send(&self, world: &mut World, is_late: bool, leaves_out_a_run: bool) -> Option<()> {
        let (charter, published) = (self.charter(world), world.replica.published());
        let sequence = world.replica.firm(self.book.firm).ok()?.sequence + 1;
        let earlier = || Some(Some(RunId(published?.0 - 1)).filter(|&run| run >= RunId::FIRST));
        let accounts_for = if leaves_out_a_run { earlier()? } else { published };
        let (id, epoch, now_ms) = (BookId([sequence as u8; 32]), charter.epoch(), world.noon_ms(is_late));
        let book = Summary { id, sequence, accounts_for, epoch, ..self.book };
        world.say(&charter, |_| Command::Stored(vec![book]));
        world.say(&charter, |_| Command::Sighted(Sighting { completed: u64::MAX, at_ms: now_ms }));
        world.books.insert(id, Sealed { seeds: Seeds { refresh: None, epoch }, has_slots: true });
        (sequence <= self.books && world.kept().any(|kept| kept == id)).then_some(())
    }

    fn advance(&self, world: &mut World) -> Option<()> {
        let (charter, roster) = (self.charter(world), self.roster(world)?);
        let active = world.replica.runs().active()?.clone();
        let (outcome, releases) = &self.outcomes[&(active.run, roster.to_refresh.is_some())];
        match active.stage {
            RunStage::Selecting(_) => {
                world.say(&charter, |_| Command::Run(active.entry(Vote::ready([0; 32]))));
                world.say(&charter, |_| Command::Run(active.entry(Vote::Proceed)));
                world.dealt_in = Some(charter.epoch());
            }
            RunStage::Computing(_) => {
                world.say(&charter, |_| Command::Run(active.entry(Vote::Finish(outcome.clone().into()))));
            }
            RunStage::Releasing(_) => {
                world.say(&charter, |id| Command::Run(active.entry(releases[id.index()].clone())));
                self.publish(world, active.run, &roster);
            }
        }
        Some(())
    }

    /// What the committee has sealed takes the place of what the state says is refreshed.
    fn publish(&self, world: &mut World, run: RunId, roster: &Roster) {
        let (old, seeds) =
            (world.books.clone(), Seeds { refresh: Some(run), epoch: world.dealt_in.take().unwrap() });
        if let Some(covered) = &roster.to_refresh {
            let firm = world.replica.firm(self.book.firm).unwrap();
            let is_spared = |id| firm.book(id).is_some_and(|book| !world.replica.is_refreshed(book));
            world.books.retain(|&id, _| is_spared(id) && self.flaw != Some(Flaw::ErasesEveryBooksSeeds));
            for book in covered.iter().filter(|book| old.contains_key(&book.key.1)) {
                let before = old[&book.key.1].seeds;
                let is_kept = before.refresh.is_some() && self.flaw == Some(Flaw::RefreshesOnlyOnce);
                let seeds = if is_kept { before } else { seeds };
                world.books.insert(book.key.1, Sealed { seeds, has_slots: book.slot_bytes > 0 });
            }
        }
        let masks = if self.flaw == Some(Flaw::MasksWithTheOldSeeds) { &old } else { &world.books };
        let mask = roster.sources.first().and_then(|sources| masks.get(&sources.book));
        world.statements.extend(mask.map(|book| (run, book.seeds)));
    }

    fn can_read_its_input(&self, world: &World) -> bool {
        let Some(roster) = self.roster(world) else { return true };
        let firm = world.replica.firm(self.book.firm).unwrap();
        let seeds_of = |id| world.books.get(&id).filter(|book| book.has_slots).map(|book| book.seeds);
        let can_read_statement = |run: &RunId| {
            let seeds = firm.book_in(*run).and_then(|book| seeds_of(book.summary.id));
            seeds.is_some() && seeds == world.statements.get(run).copied()
        };
        roster
            .sources
            .iter()
            .all(|it| seeds_of(it.book).is_some() && it.earlier.iter().all(can_read_statement))
    }
}

impl Model for Refreshes {
    type State = World;
    type Action = Action;

    /// The servers have agreed on the first cutoff.
    fn init_states(&self) -> Vec<World> {
        let (replica, (books, statements)) = (Replica::new(&self.founding), Default::default());
        let mut world = World { replica, books, statements, dealt_in: None, has_asked: false };
        let now_ms = world.noon_ms(false);
        world.say(&self.founding, |_| Command::Clock(now_ms));
        vec![world]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        actions.push(Action::Advance);
        if world.replica.open_run().0 <= self.runs {
            actions.push(Action::Close);
            for is_late in [false, true] {
                actions
                    .extend([false, true].map(|leaves_out_a_run| Action::Send { is_late, leaves_out_a_run }));
            }
            actions.extend((!world.has_asked).then_some(Action::Ask));
            actions.extend(world.replica.enactments().is_empty().then_some(Action::Replace));
        }
        actions.extend(world.replica.abandoned().is_empty().then_some(Action::Abandon));
    }

    fn next_state(&self, before: &World, action: Action) -> Option<World> {
        let (mut world, charter) = (before.clone(), self.charter(before));
        let (runs, five) = (before.replica.runs(), &ServerId::ALL[..QUORUM]);
        match action {
            Action::Send { is_late, leaves_out_a_run } => self.send(&mut world, is_late, leaves_out_a_run)?,
            Action::Close => world.say(&charter, |_| Command::Clock(before.noon_ms(true))),
            Action::Advance => self.advance(&mut world)?,
            Action::Ask => {
                let request = fixtures::endorsed(&charter, Refresh { after: runs.refreshed() }, five);
                world.replica.apply(&charter, SEAT, Command::Refresh(request));
                world.has_asked = true;
            }
            Action::Replace => world.replica.apply(&charter, SEAT, self.replacement.clone()),
            Action::Abandon => {
                let run = runs.active().map(|active| active.run).filter(|&run| runs.may_abandon(run))?;
                let request = fixtures::endorsed(&charter, Abandonment { run }, five);
                world.replica.apply(&charter, SEAT, Command::Abandon(request));
                world.dealt_in = None;
            }
        }
        world.replica.end_block(&charter);
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(READABLE, Self::can_read_its_input),
            Property::always(RECOVERABLE, |_, world: &World| {
                world.kept().all(|id| world.books.contains_key(&id))
            }),
            Property::always(NONE_LEFT, |model: &Self, world: &World| {
                let charter = model.charter(world);
                let is_new = |id| world.books.get(&id).is_none_or(|book| book.seeds.epoch == charter.epoch());
                world.replica.is_refresh_due(&charter) || world.kept().all(is_new)
            }),
            Property::always(SNAPSHOT_IS_WHOLE, |_, world: &World| world.replica.survives_a_snapshot()),
            Property::sometimes("a run reads a statement from a refresh", |model: &Self, world: &World| {
                let refreshed = world.replica.runs().refreshed();
                let reads_it =
                    |roster: Roster| roster.sources.iter().any(|it| it.earlier.first().copied() == refreshed);
                refreshed.is_some() && model.roster(world).is_some_and(reads_it)
            }),
            Property::sometimes("a replacement's refresh is over", |model: &Self, world: &World| {
                let charter = model.charter(world);
                charter.epoch() == 1 && !world.replica.is_refresh_due(&charter) && world.kept().count() > 1
            }),
        ]
    }
}

impl std::fmt::Debug for Refreshes {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "refreshes over {} runs, {:?}", self.runs, self.flaw)
    }
}

#[test]
fn a_refresh_keeps_what_is_needed_and_nothing_that_a_former_operator_knows() {
    assert_holds(Refreshes::new(3, 2, None));
}

#[test]
#[ignore = "takes minutes"]
fn so_it_does_over_four_runs() {
    assert_holds(Refreshes::new(4, 3, None));
}

#[test]
fn flaws_in_refreshing_are_found() {
    assert_breaks(Refreshes::new(2, 2, Some(Flaw::ErasesEveryBooksSeeds)), RECOVERABLE);
    assert_breaks(Refreshes::new(2, 1, Some(Flaw::MasksWithTheOldSeeds)), READABLE);
    assert_breaks(Refreshes::new(2, 1, Some(Flaw::RefreshesOnlyOnce)), NONE_LEFT);
}
