//! An amendment takes effect at one point of the log, whatever is under way.
//!
//! Operators have signed two rival amendments. One names an auditor, and the other replaces server 1. Either may reach the
//! log at any moment of a run, while a book is being attested to under the old keys or the new. Only the first five
//! servers act, so every quorum needs the seat that changes hands.

use gridlock_fixtures as fixtures;
use gridlock_protocol::{Charter, Digest, Limits, QUORUM, RunId, Schedule, SecretKey, ServerId, Terms};
use gridlock_rules::run::{Outcome, RunStage, Vote};
use gridlock_rules::state::{Command, Summary};
use stateright::{Model, Property};

use crate::replica::{Replica, SNAPSHOT_IS_WHOLE, books};
use crate::search::{assert_breaks, assert_holds};

const RUN: RunId = RunId::FIRST;
const SEAT: ServerId = ServerId::ALL[0];
const ONE_SUCCESSOR: &str = "only one of two rival amendments is enacted";
const EPOCH_OF_BOOKS: &str = "a book is admitted only by the servers for which it was sealed";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    /// A server applies entries under the charter with which it was started.
    CharterOfTheStart,
}

struct Amend {
    flaw: Option<Flaw>,
    founding: Charter,
    rivals: [Command; 2],
    close: Command,
    /// The same book, sealed for each epoch.
    books: [Summary; 2],
    outcome: Outcome,
    /// For each epoch, by server.
    releases: [[Vote; ServerId::COUNT]; 2],
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct World {
    replica: Replica,
    /// How many amendments had been enacted when the run closed, and whether it was to be audited.
    at_the_close: Option<(usize, bool)>,
    /// The epochs in which the seat last voted for the result, in which that was fixed, and in which a book was admitted.
    voted_in: Option<u32>,
    fixed_in: Option<u32>,
    admitted_in: Option<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Propose(usize),
    EndBlock,
    Close,
    /// The seat alone, or else the other four.
    Attest {
        is_the_seat: bool,
        epoch: usize,
    },
    Vote {
        is_the_seat: bool,
    },
}

fn speakers(is_the_seat: bool) -> impl Iterator<Item = ServerId> {
    ServerId::ALL.into_iter().take(QUORUM).filter(move |&id| (id == SEAT) == is_the_seat)
}

impl Amend {
    fn new(flaw: Option<Flaw>) -> Self {
        let (founding, newcomer) =
            (fixtures::charter(Schedule::on_request(), Limits::default()), SecretKey::from_bytes(&[8; 32]));
        let amend = |edit: &dyn Fn(&mut Terms)| Command::Amend(fixtures::amendment(&founding, edit).into());
        let rivals = [
            amend(&|terms| terms.auditor = Some(newcomer.public())),
            amend(&|terms| terms.operators[SEAT.index()].key = newcomer.public()),
        ];
        // The replaced seat does not sign this, so that it holds in both epochs.
        let close = fixtures::early_close(&founding, RUN).message;
        let close = Command::Close(fixtures::endorsed(&founding, close, &ServerId::ALL[2..]));
        let ([book, other], outcome) = (books(&founding), *fixtures::outcome(RUN, Digest([0; 32])));
        let old = ServerId::ALL.map(|id| fixtures::release(&founding, id, &outcome));
        let mut new = old.clone();
        new[SEAT.index()] = fixtures::release_with(&founding, SEAT, &newcomer, &outcome);
        let books = [book, Summary { id: other.id, epoch: 1, ..book }];
        Self { flaw, founding, rivals, close, books, outcome, releases: [old, new] }
    }

    fn charter(&self, world: &World) -> Charter {
        self.founding.as_enacted(world.replica.enactments())
    }

    fn is_audited(&self, world: &World) -> Option<bool> {
        Some(world.replica.roster(&self.charter(world), RUN)?.job.audited)
    }

    fn admitted(&self, world: &World) -> Option<Summary> {
        Some(world.replica.firm(self.books[0].firm).ok()?.books.first()?.summary)
    }

    /// What the run waits for. Each server signs with the key that it has now.
    fn due(&self, world: &World, server: ServerId, epoch: u32) -> Option<Command> {
        let active = world.replica.runs().active()?;
        Some(Command::Run(active.entry(match &active.stage {
            RunStage::Selecting(call) if call.ready.contains_key(&server) => Vote::Proceed,
            RunStage::Selecting(_) => Vote::ready([0; 32]),
            RunStage::Computing(_) => Vote::Finish(self.outcome.clone().into()),
            RunStage::Releasing(_) => self.releases.get(epoch as usize)?[server.index()].clone(),
        })))
    }
}

impl Model for Amend {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        let replica = Replica::new(&self.founding);
        vec![World { replica, at_the_close: None, voted_in: None, fixed_in: None, admitted_in: None }]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        actions.extend([Action::Propose(0), Action::Propose(1), Action::EndBlock]);
        actions.extend(world.at_the_close.is_none().then_some(Action::Close));
        for is_the_seat in [true, false] {
            actions.push(Action::Vote { is_the_seat });
            actions.extend([0, 1].map(|epoch| Action::Attest { is_the_seat, epoch }));
        }
    }

    fn next_state(&self, before: &World, action: Action) -> Option<World> {
        let (mut world, enacted) = (before.clone(), self.charter(before));
        let charter = if self.flaw == Some(Flaw::CharterOfTheStart) { &self.founding } else { &enacted };
        match action {
            Action::Propose(rival) => world.replica.apply(charter, SEAT, self.rivals[rival].clone()),
            Action::EndBlock => world.replica.end_block(charter),
            Action::Close => {
                world.replica.apply(charter, SEAT, self.close.clone());
                ServerId::ALL
                    .into_iter()
                    .take(QUORUM)
                    .for_each(|id| world.replica.apply(charter, id, Command::Clock(0)));
                world.at_the_close = Some((before.replica.enactments().len(), self.is_audited(&world)?));
            }
            Action::Attest { is_the_seat, epoch } => {
                let stored = Command::Stored(vec![self.books[epoch]]);
                speakers(is_the_seat).for_each(|id| world.replica.apply(charter, id, stored.clone()));
                world.admitted_in = world.admitted_in.or(self.admitted(&world).map(|_| enacted.epoch()));
            }
            Action::Vote { is_the_seat } => {
                let stage = &before.replica.runs().active()?.stage;
                if let RunStage::Computing(attempt) = stage
                    && is_the_seat
                    && !attempt.attested.contains_key(&SEAT)
                {
                    world.voted_in = Some(enacted.epoch());
                }
                for id in speakers(is_the_seat) {
                    world.replica.apply(charter, id, self.due(before, id, enacted.epoch())?);
                }
                let is_fixed = !world.replica.runs().may_abandon(RUN);
                world.fixed_in = world.fixed_in.or(is_fixed.then_some(enacted.epoch()));
            }
        }
        Some(world)
    }

    fn within_boundary(&self, world: &World) -> bool {
        world.replica.enactments().len() <= self.rivals.len()
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_SUCCESSOR, |_, world: &World| world.replica.enactments().len() <= 1),
            Property::always(EPOCH_OF_BOOKS, |model: &Self, world: &World| {
                model.admitted(world).map(|book| book.epoch) == world.admitted_in
            }),
            Property::always("a closed run keeps its terms", |model: &Self, world: &World| {
                model
                    .is_audited(world)
                    .is_none_or(|now| world.at_the_close.is_some_and(|(_, then)| now == then))
            }),
            Property::always("a former operator's vote fixes no result", |_, world: &World| {
                world.fixed_in.is_none() || world.fixed_in == world.voted_in
            }),
            Property::always(
                "a publication verifies under the amended charter",
                |model: &Self, world: &World| {
                    let charter = model.charter(world);
                    world
                        .replica
                        .runs()
                        .published()
                        .values()
                        .all(|run| run.certificate.check(&charter).is_ok())
                },
            ),
            Property::always(SNAPSHOT_IS_WHOLE, |_, world: &World| world.replica.survives_a_snapshot()),
            Property::sometimes("the newcomer signs a run that closed before it came", |_, world: &World| {
                let was_before = world.at_the_close.is_some_and(|(amendments, _)| amendments == 0);
                was_before && world.fixed_in == Some(1) && world.replica.published().is_some()
            }),
        ]
    }
}

impl std::fmt::Debug for Amend {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "amendments, {:?}", self.flaw)
    }
}

#[test]
fn an_amendment_takes_effect_at_one_point() {
    assert_holds(Amend::new(None));
}

#[test]
fn a_flaw_in_amending_is_found() {
    assert_breaks(Amend::new(Some(Flaw::CharterOfTheStart)), ONE_SUCCESSOR);
    assert_breaks(Amend::new(Some(Flaw::CharterOfTheStart)), EPOCH_OF_BOOKS);
}
