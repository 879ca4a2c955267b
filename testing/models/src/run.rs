//! Promise 4, and one result a run: from the first committee until every firm can fetch its statement.
//!
//! A run takes one checkpoint and then its result, and each attempt seals its own. An honest member attests to what it
//! has synced, and its vote may reach the log attempts later. Servers 1 and 2 lie: they keep nothing, and may vote for
//! any attempt's files or for their own, complain, or sign. Operators may ask to abandon the run at any moment.

use std::collections::BTreeSet;

use gridlock_fixtures as fixtures;
use gridlock_protocol::{Charter, Digest, Limits, QUORUM, RunId, Schedule, ServerId, WITNESSES};
use gridlock_rules::run::{
    ActiveRun, Artifact, BlobRef, Checkpoint, Outcome, RunEntry, RunFault, RunStage, Servers, Timing, Vote,
};
use gridlock_rules::state::Command;
use stateright::{Model, Property};

use crate::replica::Replica;
use crate::search::{assert_breaks, assert_holds};

const RUN: RunId = RunId::FIRST;
const LIARS: usize = 2;
const ON_THREE_DISKS: &str = "three honest servers hold whatever the log refers to";
const ONE_RESULT: &str = "a result that anybody can read is the run's only one";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    /// A server erases what the log does not refer to yet, although it has attested to it.
    ErasesWhatItAttestedTo,
    /// A member gives out the seeds of the release pad with its vote for the result.
    ReleasesBeforeTheResultIsFixed,
}

/// Who sealed a checkpoint and a result: the attempt of this number, or after the last the liars.
type Author = usize;

struct Run {
    attempts: usize,
    flaw: Option<Flaw>,
    charter: Charter,
    /// By author.
    outcomes: Vec<Outcome>,
    /// By author and server.
    releases: Vec<[Vote; ServerId::COUNT]>,
    abandon: Command,
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct World {
    replica: Replica,
    /// The manifests on each honest disk.
    disks: [BTreeSet<Digest>; ServerId::COUNT],
    /// Each attempt's committee.
    committees: Vec<Vec<ServerId>>,
    /// The results whose release seeds an honest server has given out.
    readable: BTreeSet<Author>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    /// These five report ready, and stop waiting for the others.
    Select(Servers),
    Checkpoint(ServerId, Author),
    Finish(ServerId, Author),
    /// An honest member's vote for the result of an attempt that has ended.
    FinishLate(ServerId, Author),
    Complain(ServerId),
    Fetch(ServerId),
    Release(ServerId, Author),
    Abandon,
}

fn is_liar(server: ServerId) -> bool {
    server.index() < LIARS
}

fn checkpoint(author: Author) -> Checkpoint {
    let manifest = BlobRef { digest: Digest::of("a checkpoint", &author), bytes: 0 };
    Checkpoint { number: 1, manifest, progress_ppm: 0 }
}

impl World {
    fn active(&self) -> Option<&ActiveRun> {
        self.replica.runs().active()
    }

    fn holds(&self, server: ServerId, manifest: BlobRef) -> bool {
        self.disks[server.index()].contains(&manifest.digest)
    }

    /// The result, once it is fixed.
    fn outcome(&self) -> Option<&Outcome> {
        match self.active().map(|active| &active.stage) {
            Some(RunStage::Releasing(release)) => Some(&release.outcome),
            _ => self.replica.runs().published().get(&RUN).map(|published| &published.outcome),
        }
    }
}

impl Run {
    fn new(attempts: usize, flaw: Option<Flaw>) -> Self {
        let charter = fixtures::charter(Schedule::on_request(), Limits::default());
        let outcome = |author: Author| *fixtures::outcome(RUN, Digest::of("a result", &author));
        let outcomes = Vec::from_iter((0..=attempts).map(outcome));
        let releases =
            outcomes.iter().map(|it| ServerId::ALL.map(|id| fixtures::release(&charter, id, it))).collect();
        let abandon = Command::Abandon(fixtures::abandonment(&charter, RUN));
        Self { attempts, flaw, charter, outcomes, releases, abandon }
    }

    fn forgery(&self) -> Author {
        self.attempts
    }

    fn fixed(&self, world: &World) -> Option<Author> {
        self.outcomes.iter().position(|outcome| Some(outcome) == world.outcome())
    }

    fn vote(&self, world: &mut World, server: ServerId, vote: Vote) {
        if let Some(entry) = world.active().map(|active| active.entry(vote)) {
            world.replica.apply(&self.charter, server, Command::Run(entry));
        }
    }

    /// What one server may do while the attempt of `author` computes.
    fn while_computing(&self, active: &ActiveRun, author: Author, server: ServerId) -> Vec<Action> {
        let due = if active.checkpoint.is_none() { Action::Checkpoint } else { Action::Finish };
        if !is_liar(server) {
            return vec![due(server, author)];
        }
        let votes = (0..=self.forgery())
            .flat_map(|any| [Action::Checkpoint(server, any), Action::Finish(server, any)]);
        votes.chain([Action::Release(server, author)]).collect()
    }

    /// Whether the five honest servers would publish a fixed result by themselves.
    fn honest_five_publish(&self, world: &World, author: Author) -> bool {
        let mut world = world.clone();
        for server in ServerId::ALL.into_iter().filter(|&server| !is_liar(server)) {
            self.vote(&mut world, server, self.releases[author][server.index()].clone());
        }
        world.replica.published() == Some(RUN)
    }

    /// As the runner's file sync does, and as soon as it may.
    fn sweep(&self, world: &mut World) {
        for (server, disk) in ServerId::ALL.into_iter().zip(&mut world.disks) {
            let runs = world.replica.runs();
            let is_flawed = self.flaw == Some(Flaw::ErasesWhatItAttestedTo);
            let kept = if is_flawed { runs.artifacts() } else { runs.worth_keeping(server) };
            disk.retain(|&digest| !is_liar(server) && kept.iter().any(|it| it.manifest().digest == digest));
        }
    }
}

impl Model for Run {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        let mut replica = Replica::new(&self.charter);
        replica.apply(
            &self.charter,
            ServerId::ALL[0],
            Command::Close(fixtures::early_close(&self.charter, RUN)),
        );
        ServerId::ALL[..QUORUM].iter().for_each(|&id| replica.apply(&self.charter, id, Command::Clock(0)));
        vec![World { replica, disks: Default::default(), committees: Vec::new(), readable: BTreeSet::new() }]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        let Some(active) = world.active() else { return };
        let attempt = active.attempt_number as usize;
        let is_ready =
            |id| is_liar(id) || active.checkpoint.is_none_or(|last| world.holds(id, last.manifest));
        match &active.stage {
            // A committee with two liars, with one and with none.
            RunStage::Selecting(_) if attempt < self.attempts => {
                let committees =
                    ServerId::ALL.windows(QUORUM).filter(|five| five.iter().all(|&id| is_ready(id)));
                actions.extend(committees.map(|five| Action::Select(five.iter().copied().collect())));
            }
            RunStage::Selecting(_) => return,
            RunStage::Computing(computing) => {
                // Honest members are alike, so they attest in order.
                let waiting = computing.members().iter().filter(|id| !computing.attested.contains_key(id));
                let speakers =
                    ServerId::ALL[..LIARS].iter().copied().chain(waiting.filter(|&id| !is_liar(id)).take(1));
                actions.extend(speakers.flat_map(|id| self.while_computing(active, attempt, id)));
                actions.extend(computing.members().iter().take(1).map(Action::Complain));
            }
            RunStage::Releasing(release) => {
                let signers = ServerId::ALL.into_iter().filter(|id| !release.signatures.contains_key(id));
                let signers = signers.filter(|&id| is_liar(id) || world.holds(id, release.outcome.manifest));
                actions.extend(signers.filter_map(|id| Some(Action::Release(id, self.fixed(world)?))));
                actions.extend(ServerId::ALL[..LIARS].iter().map(|&id| Action::Release(id, self.forgery())));
            }
        }
        for (author, committee) in world.committees.iter().enumerate().take(attempt) {
            actions.extend(
                committee.iter().filter(|&&id| !is_liar(id)).map(|&id| Action::FinishLate(id, author)),
            );
        }
        actions.extend(ServerId::ALL[LIARS..].iter().map(|&id| Action::Fetch(id)));
        actions.push(Action::Abandon);
    }

    fn next_state(&self, before: &World, action: Action) -> Option<World> {
        let mut world = before.clone();
        match action {
            Action::Select(five) => {
                for vote in [Vote::ready([0; 32]), Vote::Proceed] {
                    five.iter().for_each(|id| self.vote(&mut world, id, vote.clone()));
                }
                let RunStage::Computing(attempt) = &world.active()?.stage else { return None };
                world.committees.push(attempt.members().into());
            }
            Action::Checkpoint(id, author) => {
                let checkpoint = checkpoint(author);
                world.disks[id.index()].insert(checkpoint.manifest.digest);
                let vote = Vote::Checkpoint { checkpoint, timing: Timing::default() };
                self.vote(&mut world, id, vote);
            }
            Action::Finish(id, author) => {
                world.disks[id.index()].insert(self.outcomes[author].manifest.digest);
                self.vote(&mut world, id, Vote::Finish(self.outcomes[author].clone().into()));
                let releases = self.flaw == Some(Flaw::ReleasesBeforeTheResultIsFixed) && !is_liar(id);
                world.readable.extend(releases.then_some(author));
            }
            Action::FinishLate(id, author) => {
                let vote = Vote::Finish(self.outcomes[author].clone().into());
                let entry = RunEntry { run: RUN, attempt_number: author as u32, vote };
                world.replica.apply(&self.charter, id, Command::Run(entry));
            }
            Action::Complain(id) => {
                self.vote(&mut world, id, Vote::Complain(RunFault::CheckFailed.by_someone()))
            }
            Action::Fetch(id) => {
                let due = before.replica.runs().artifacts();
                world.disks[id.index()].extend(due.iter().map(|it| it.manifest().digest));
            }
            Action::Release(id, author) => {
                self.vote(&mut world, id, self.releases[author][id.index()].clone());
                world.readable.extend((!is_liar(id)).then_some(author));
            }
            Action::Abandon => world.replica.apply(&self.charter, ServerId::ALL[0], self.abandon.clone()),
        }
        self.sweep(&mut world);
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ON_THREE_DISKS, |_, world: &World| {
                let holders = |it: &Artifact| {
                    ServerId::ALL.iter().filter(|&&id| world.holds(id, it.manifest())).count()
                };
                world.replica.runs().artifacts().iter().all(|it| holders(it) >= WITNESSES)
            }),
            Property::always(ONE_RESULT, |model: &Self, world: &World| {
                world.readable.iter().all(|&author| model.fixed(world) == Some(author))
            }),
            Property::always("the result is one that a committee sealed", |model: &Self, world: &World| {
                model.fixed(world) != Some(model.forgery())
            }),
            Property::always(
                "a fixed result can be published without the liars",
                |model: &Self, world: &World| {
                    model.fixed(world).is_none_or(|author| model.honest_five_publish(world, author))
                },
            ),
            Property::always("five have signed what is published", |model: &Self, world: &World| {
                let mut published = world.replica.runs().published().values();
                published
                    .all(|it| it.certificate.verify(&model.charter, QUORUM) == Ok(&it.outcome.publication))
            }),
            Property::sometimes("the last attempt's result is published", |model: &Self, world: &World| {
                world.replica.published().is_some() && model.fixed(world) == Some(model.attempts - 1)
            }),
            Property::sometimes("the run is abandoned", |_, world: &World| {
                !world.replica.abandoned().is_empty()
            }),
        ]
    }
}

impl std::fmt::Debug for Run {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{} attempts, {:?}", self.attempts, self.flaw)
    }
}

#[test]
fn a_run_has_one_result_and_all_firms_can_fetch_it() {
    assert_holds(Run::new(2, None));
}

#[test]
fn flaws_in_a_run_are_found() {
    assert_breaks(Run::new(1, Some(Flaw::ErasesWhatItAttestedTo)), ON_THREE_DISKS);
    assert_breaks(Run::new(1, Some(Flaw::ReleasesBeforeTheResultIsFixed)), ONE_RESULT);
}
