//! Rival proposals to restore, among five honest operators and two liars who sign, vote for and certify them all.
//!
//! Each honest operator has a real [`Pledge`]. It may sign, start, give up and learn of certificates in any order, and
//! no deadline stops it. A start counts as all the votes that its server could cast, so three of them decide.

use std::collections::BTreeSet;

use gridlock_fixtures as fixtures;
use gridlock_protocol::{
    Charter, Digest, Endorsed, Limits, QUORUM, RestorePoint, RestoreProposal, RunId, SERVERS, Schedule,
    ServerId,
};
use gridlock_rules::pledge::{Bound, Pledge};
use stateright::{Model, Property};

use crate::search::{assert_breaks, assert_holds};

const LIARS: usize = SERVERS - QUORUM;
const HONEST: usize = SERVERS - LIARS;
/// So many honest operators and the liars are five.
const ENOUGH: u8 = (QUORUM - LIARS) as u8;
const PROPOSALS: usize = 3;

/// Each proposal's round, and the earlier one that it extends.
type Plan = [(u64, Option<usize>); PROPOSALS];

const RIVAL_IS_EXTENDED: Plan = [(1, None), (2, None), (3, Some(1))];

const ONE_SUCCESSOR: &str = "no two rivals are ever certified";
const OLD_LOG_ENDS: &str = "five can vote in the old log only while nothing is certified";
const CAN_GO_ON: &str = "the honest five can all sign one further proposal";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    /// The operators' signatures are the certificate.
    ProposalsCertify,
    /// An operator signs a rival of what it has started.
    NoLock,
    /// It starts a proposal after it has signed another, or has given up.
    StartsWhatItLeft,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    /// It `knows` the certificates up to that proposal, and may have forgotten them by its next step.
    Sign {
        proposal: usize,
        knows: Option<usize>,
    },
    Start(usize),
    GiveUp,
}

/// One pledge. Hashing charters is slow, so all that follows from it is worked out once.
struct Node {
    steps: Vec<(Step, usize)>,
    lock: Option<u64>,
    may_be_in_the_old_log: bool,
    /// By the round of the base, whether it would sign a proposal of a new round.
    would_sign: [bool; 4],
}

struct Restores {
    plan: Plan,
    flaw: Option<Flaw>,
    founded: Charter,
    /// Each with the charter that its certificates give.
    proposals: Vec<(Endorsed<RestoreProposal>, Charter)>,
    nodes: Vec<Node>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct World {
    /// The honest operators are alike, so their nodes are sorted.
    operators: [usize; HONEST],
    /// How many of them have signed each proposal, up to enough.
    signed: [u8; PROPOSALS],
    started: [u8; PROPOSALS],
}

impl Restores {
    fn new(plan: Plan, flaw: Option<Flaw>) -> Self {
        let founded = fixtures::charter(Schedule::on_request(), Limits::default());
        let mut model = Self { plan, flaw, founded, proposals: Vec::new(), nodes: Vec::new() };
        // The first and the last may differ only in their rounds.
        for (first_run, (round, base)) in [100, 101, 100].map(RunId).into_iter().zip(plan) {
            let (before, point) =
                (model.charter(base), RestorePoint { run: RunId(1), state: Digest([0; 32]) });
            let last = before.restoration(point, first_run, 1).in_round(round);
            let charter = before.follow(&fixtures::endorsed(before, last, &ServerId::ALL)).unwrap();
            let restorations = charter.enactments().iter().map(|it| it.message.clone()).collect();
            model.proposals.push((Endorsed::new(RestoreProposal { round, restorations }), charter));
        }
        let logs = BTreeSet::from_iter(model.proposals.iter().map(|it| it.1.log_id()));
        assert_eq!(logs.len(), PROPOSALS, "starts are counted by proposal, so each needs a log of its own");
        let mut pledges = vec![Pledge::default()];
        while let Some(pledge) = pledges.get(model.nodes.len()).cloned() {
            let mut place_of = |next: Pledge| {
                pledges.iter().position(|known| *known == next).unwrap_or_else(|| {
                    pledges.push(next);
                    pledges.len() - 1
                })
            };
            let signs = |proposal| [None, Some(0), Some(1)].map(|knows| Step::Sign { proposal, knows });
            let steps =
                (0..PROPOSALS).flat_map(signs).chain((0..PROPOSALS).map(Step::Start)).chain([Step::GiveUp]);
            let steps =
                steps.filter_map(|step| Some((step, place_of(model.after(&pledge, step)?)))).collect();
            let holds_one = model.proposals.iter().any(|it| pledge.holds(&it.0.message));
            let would_sign = |base| pledge.check(&model.founded, 4, base).is_ok();
            let node = Node {
                steps,
                lock: pledge.lock(&model.founded).map(|it| it.message.round),
                may_be_in_the_old_log: !holds_one && pledge.charter(&model.founded).epoch() == 0,
                would_sign: [None, Some(1), Some(2), Some(3)].map(would_sign),
            };
            model.nodes.push(node);
        }
        model
    }

    fn charter(&self, certified: Option<usize>) -> &Charter {
        certified.map_or(&self.founded, |it| &self.proposals[it].1)
    }

    fn after(&self, before: &Pledge, step: Step) -> Option<Pledge> {
        let (mut pledge, has) = (before.clone(), |flaw| self.flaw == Some(flaw));
        match step {
            Step::Sign { proposal, knows } => {
                let (message, (round, base)) = (&self.proposals[proposal].0.message, self.plan[proposal]);
                let certified = self.charter(knows);
                certified.under(message).filter(|it| !it.is_certified())?;
                let base_round = base.filter(|_| base != knows).map(|base| self.plan[base].0);
                let verdict = pledge.check(certified, round, base_round);
                (verdict.is_ok() || verdict == Err(Bound::Started) && has(Flaw::NoLock)).then_some(())?;
                pledge.sign(message);
            }
            Step::Start(proposal) => {
                let finished = &self.proposals[proposal].0;
                let has_none = pledge.lock(&self.founded).is_none();
                if has(Flaw::StartsWhatItLeft) && has_none && finished.message.round < pledge.next_round() {
                    pledge.sign(&finished.message);
                }
                pledge.start(finished);
            }
            Step::GiveUp => pledge.give_up(),
        }
        Some(pledge).filter(|pledge| pledge != before)
    }

    /// The log of a proposal also certifies those that it extends.
    fn is_certified(&self, world: &World, proposal: usize) -> bool {
        let counts = if self.flaw == Some(Flaw::ProposalsCertify) { world.signed } else { world.started };
        counts[proposal] == ENOUGH
            || (0..PROPOSALS).any(|it| self.plan[it].1 == Some(proposal) && self.is_certified(world, it))
    }

    fn certified(&self, world: &World) -> impl Iterator<Item = usize> {
        (0..PROPOSALS).filter(|&it| self.is_certified(world, it))
    }

    fn operators(&self, world: &World) -> impl Iterator<Item = &Node> {
        world.operators.into_iter().map(|node| &self.nodes[node])
    }
}

impl Model for Restores {
    type State = World;
    /// Who, what it does, and the node that this leads to.
    type Action = (usize, Step, usize);

    fn init_states(&self) -> Vec<World> {
        vec![World::default()]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Self::Action>) {
        let is_finished = |proposal: usize| world.signed[proposal] == ENOUGH;
        let is_possible = |&&(step, _): &&(Step, usize)| match step {
            Step::Sign { proposal, knows } => {
                self.plan[proposal].1.is_none_or(is_finished)
                    && knows.is_none_or(|it| self.is_certified(world, it))
            }
            Step::Start(proposal) => is_finished(proposal),
            Step::GiveUp => true,
        };
        for (who, node) in self.operators(world).enumerate() {
            actions.extend(node.steps.iter().filter(is_possible).map(|&(step, next)| (who, step, next)));
        }
    }

    fn next_state(&self, before: &World, (who, step, next): Self::Action) -> Option<World> {
        let mut world = *before;
        world.operators[who] = next;
        world.operators.sort_unstable();
        let count = |count: &mut u8| *count = ENOUGH.min(*count + 1);
        match step {
            Step::Sign { proposal, .. } => count(&mut world.signed[proposal]),
            Step::Start(proposal) => count(&mut world.started[proposal]),
            Step::GiveUp => {}
        }
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_SUCCESSOR, |model: &Self, world: &World| {
                let mut replaced = Vec::from_iter(model.certified(world).map(|it| model.plan[it].1));
                replaced.sort_unstable();
                replaced.windows(2).all(|pair| pair[0] != pair[1])
            }),
            Property::always(OLD_LOG_ENDS, |model: &Self, world: &World| {
                let voters = model.operators(world).filter(|it| it.may_be_in_the_old_log).count() + LIARS;
                voters < QUORUM || model.certified(world).next().is_none()
            }),
            Property::always(CAN_GO_ON, |model: &Self, world: &World| {
                let last_lock = model.operators(world).filter_map(|it| it.lock).max().unwrap_or(0);
                model.operators(world).all(|it| it.would_sign[last_lock as usize])
            }),
            Property::sometimes(
                "the last proposal is certified, after another was started",
                |model: &Self, world: &World| model.is_certified(world, 2) && world.started[..2] != [0, 0],
            ),
        ]
    }
}

impl std::fmt::Debug for Restores {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "restores, {:?}, {:?}", self.plan, self.flaw)
    }
}

#[test]
fn two_liars_cannot_have_rival_restorations_certified() {
    for second in [(1, None), (2, None), (2, Some(0))] {
        for base in [None, Some(0), Some(1)] {
            assert_holds(Restores::new([(1, None), second, (3, base)], None));
        }
    }
}

#[test]
fn flaws_in_restoring_are_found() {
    assert_breaks(Restores::new(RIVAL_IS_EXTENDED, Some(Flaw::ProposalsCertify)), ONE_SUCCESSOR);
    assert_breaks(Restores::new(RIVAL_IS_EXTENDED, Some(Flaw::ProposalsCertify)), OLD_LOG_ENDS);
    assert_breaks(Restores::new(RIVAL_IS_EXTENDED, Some(Flaw::NoLock)), ONE_SUCCESSOR);
    assert_breaks(Restores::new(RIVAL_IS_EXTENDED, Some(Flaw::StartsWhatItLeft)), ONE_SUCCESSOR);
}
