//! Promise 1: whatever the log has admitted, and so whatever has a receipt, stays on three honest disks.
//!
//! Three servers hold all 21 seeds. A firm sends two books, to any servers, any number of times. Any number of disks are
//! lost, provided that the liars and the servers that have yet to recover are never more than two.

use gridlock_fixtures as fixtures;
use gridlock_protocol::{Charter, Limits, RunId, Schedule, ServerId, WITNESSES};
use gridlock_rules::state::{Command, Summary};
use stateright::{Model, Property};

use crate::replica::books;
use crate::search::{assert_breaks, assert_holds};
use crate::symmetry::{Anonymous, Unordered};

const MOST_FAULTY: usize = 2;
const ON_THREE_DISKS: &str = "an admitted book is on three honest disks";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    /// A server's attestations still count after it has come back with an empty disk.
    ReadmissionWithdrawsNothing,
    /// A server erases a book that is not admitted, although its attestation stands.
    ErasesPendingBooks,
}

struct Intake {
    liars: usize,
    flaw: Option<Flaw>,
    charter: Charter,
    books: [Summary; 2],
    close: Command,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Health {
    Serving,
    Wiped,
    /// Readmitted, and without some of the books that had been admitted by then.
    Repairing([bool; 2]),
    Lying,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Server {
    health: Health,
    holds: [bool; 2],
    has_attested: [bool; 2],
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct World {
    state: Anonymous,
    servers: Unordered<Server>,
    /// For each of two runs, the sequence number of the newest book that was ever admitted for it or an earlier one.
    saved: [u64; 2],
}

impl World {
    fn sequences(&self) -> [u64; 2] {
        [1, 2].map(|run| self.state.firm().book_in(RunId(run)).map_or(0, |book| book.summary.sequence))
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    /// An honest server has synced the book first. That it did so no sooner is the worst case.
    Attest(ServerId, usize),
    Wipe(ServerId),
    /// After any start, with the disk or without.
    Readmit(ServerId),
    Repair(ServerId, usize),
    Close,
}

impl Intake {
    fn new(liars: usize, flaw: Option<Flaw>) -> Self {
        let charter = fixtures::charter(Schedule::on_request(), Limits::default());
        let close = Command::Close(fixtures::early_close(&charter, RunId::FIRST));
        Self { liars, flaw, books: books(&charter), close, charter }
    }

    fn admitted(&self, world: &World) -> [bool; 2] {
        self.books.map(|book| world.state.firm().book(book.id).is_some())
    }

    /// As the server's `reconcile` does, and as soon as it may.
    fn erase_and_recover(&self, world: &mut World) {
        let admitted = self.admitted(world);
        for id in ServerId::ALL {
            let server = &mut world.servers[id.index()];
            server.has_attested = world.state.attestations(id);
            for (book, holds) in server.holds.iter_mut().enumerate() {
                let is_pending = server.has_attested[book] && self.flaw != Some(Flaw::ErasesPendingBooks);
                *holds &= admitted[book] || is_pending;
            }
            if let Health::Repairing(backlog) = server.health {
                let backlog = [0, 1].map(|book| backlog[book] && admitted[book] && !server.holds[book]);
                server.health =
                    if backlog == [false; 2] { Health::Serving } else { Health::Repairing(backlog) };
            }
        }
    }
}

impl Model for Intake {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        let health = |index| if index < self.liars { Health::Lying } else { Health::Serving };
        let servers = std::array::from_fn(|index| Server {
            health: health(index),
            holds: [false; 2],
            has_attested: [false; 2],
        });
        vec![World {
            state: Anonymous::new(&self.charter, self.books),
            servers: Unordered(servers),
            saved: [0; 2],
        }]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        let faulty = world.servers.iter().filter(|server| server.health != Health::Serving).count();
        for (id, &Server { health, holds, .. }) in world.servers.distinct() {
            actions.push(Action::Readmit(id));
            if matches!(health, Health::Serving | Health::Lying) {
                actions.extend([0, 1].map(|book| Action::Attest(id, book)));
            }
            if matches!(health, Health::Serving | Health::Repairing(_)) {
                let missing = (0..2).filter(|&book| self.admitted(world)[book] && !holds[book]);
                actions.extend(missing.map(|book| Action::Repair(id, book)));
                actions
                    .extend((health != Health::Serving || faulty < MOST_FAULTY).then_some(Action::Wipe(id)));
            }
        }
        actions.extend((world.state.replica.open_run() == RunId::FIRST).then_some(Action::Close));
    }

    fn next_state(&self, before: &World, action: Action) -> Option<World> {
        let (mut world, charter) = (before.clone(), &self.charter);
        match action {
            Action::Attest(id, book) => {
                let server = &mut world.servers[id.index()];
                server.holds[book] = server.health != Health::Lying;
                world.state.apply(charter, id, Command::Stored(vec![self.books[book]]));
            }
            Action::Wipe(id) => {
                let server = &mut world.servers[id.index()];
                (server.health, server.holds) = (Health::Wiped, [false; 2]);
            }
            Action::Readmit(id) => {
                if self.flaw != Some(Flaw::ReadmissionWithdrawsNothing) {
                    world.state.readmit(id);
                }
                if world.servers[id.index()].health == Health::Wiped {
                    world.servers[id.index()].health = Health::Repairing(self.admitted(before));
                }
            }
            Action::Repair(id, book) => world.servers[id.index()].holds[book] = true,
            Action::Close => {
                world.state.apply(charter, ServerId::ALL[0], self.close.clone());
                ServerId::ALL[..5].iter().for_each(|&id| world.state.apply(charter, id, Command::Clock(0)));
            }
        }
        self.erase_and_recover(&mut world);
        world.saved = [0, 1].map(|run| world.saved[run].max(world.sequences()[run]));
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ON_THREE_DISKS, |model: &Self, world: &World| {
                let holders = |book: usize| world.servers.iter().filter(|server| server.holds[book]).count();
                (0..2).all(|book| !model.admitted(world)[book] || holders(book) >= WITNESSES)
            }),
            Property::always("a saved book gives way only to a newer one", |_, world: &World| {
                world.sequences() == world.saved
            }),
            Property::sometimes("each run has a book of its own", |_, world: &World| world.saved == [1, 2]),
        ]
    }
}

impl std::fmt::Debug for Intake {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{} liars, {:?}", self.liars, self.flaw)
    }
}

#[test]
fn an_admitted_book_outlasts_two_liars() {
    assert_holds(Intake::new(2, None));
}

#[test]
fn an_admitted_book_outlasts_a_liar_and_one_lost_disk_after_another() {
    assert_holds(Intake::new(1, None));
}

#[test]
fn an_admitted_book_outlasts_two_lost_disks_after_two_others() {
    assert_holds(Intake::new(0, None));
}

#[test]
fn flaws_in_intake_are_found() {
    assert_breaks(Intake::new(1, Some(Flaw::ReadmissionWithdrawsNothing)), ON_THREE_DISKS);
    assert_breaks(Intake::new(2, Some(Flaw::ErasesPendingBooks)), ON_THREE_DISKS);
}
