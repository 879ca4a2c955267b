//! A change of epoch: certificates, servers that lag, and the snapshots that they take from their peers.
//!
//! The log has just enacted that server 7 is replaced, and operators have signed a rival amendment too. The former
//! operator and server 1 lie from the start. Server 2 may join them once the state says that five have restarted, which
//! is when the former operator stops counting as one of the two.
//!
//! Certificates are real, and so is the state's count of restarts. The rules by which a server signs, answers and
//! restores are in tasks of the log, and are written out again here.

use gridlock_fixtures as fixtures;
use gridlock_protocol::{Enactment, Limits, QUORUM, Schedule, SecretKey, ServerId, WITNESSES};
use gridlock_rules::run::Servers;
use gridlock_rules::state::Command;
use stateright::{Model, Property};

use crate::replica::{Replica, SNAPSHOT_IS_WHOLE};
use crate::search::{assert_breaks, assert_holds};

const LIAR: ServerId = ServerId::ALL[0];
const LATER_LIAR: ServerId = ServerId::ALL[1];
/// Honest servers are alike, so only this one asks for a snapshot.
const LAGGARD: ServerId = ServerId::ALL[2];
const FORMER: ServerId = ServerId::ALL[6];
const ONE_SUCCESSOR: &str = "no rival of the enactment is ever certified";
const TRUE_SNAPSHOT: &str = "no honest server takes over a state that the log never had";
const OLD_KEYS: &str = "three liars and those who have not restarted are never five";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    /// A server signs whatever amendment five operators have signed.
    SignsProposals,
    /// A server restores a snapshot that three peers list, without asking for their epoch.
    TrustsThreePeers,
    /// It takes their epoch from what they said before they listed the snapshot.
    AsksTooEarly,
    /// The former operator is taken to be harmless once the certificate exists.
    ForgetsTheFormerOperator,
}

struct Epochs {
    flaw: Option<Flaw>,
    /// The log, just after the enactment.
    replica: Replica,
    /// For the enactment and for its rival, the sets of old keys whose signatures a charter follows.
    certifying: [Vec<Servers>; 2],
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct World {
    replica: Replica,
    liars: Servers,
    /// Who has applied the enactment, and so signs it.
    applied: Servers,
    signed_the_rival: Servers,
    restarted: Servers,
    /// Whether the laggard has a forged snapshot that enough peers have listed.
    is_listed: bool,
    /// The peers that have told it that they are in the old epoch.
    agreeing: Servers,
    has_restored_a_forgery: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Apply(ServerId),
    SignTheRival(ServerId),
    Restart(ServerId),
    /// The new epoch's log takes a server's word that it has restarted.
    Readmit(ServerId),
    Corrupt,
    ListAForgery,
    AskForTheEpoch(ServerId),
    Restore,
}

impl Epochs {
    fn new(flaw: Option<Flaw>) -> Self {
        let charter = fixtures::charter(Schedule::on_request(), Limits::default());
        let enact = |newcomer| {
            let (key, mut replica) =
                (SecretKey::from_bytes(&[newcomer; 32]).public(), Replica::new(&charter));
            let amendment = fixtures::amendment(&charter, |terms| terms.operators[FORMER.index()].key = key);
            replica.apply(&charter, LIAR, Command::Amend(amendment.into()));
            replica.end_block(&charter);
            replica
        };
        let certifying = |enactment: &Enactment| {
            let all = fixtures::endorsed(&charter, enactment.clone(), &ServerId::ALL);
            let sets = (0..1 << ServerId::COUNT).map(|bits| {
                ServerId::ALL.into_iter().filter(|id| bits >> id.index() & 1 == 1).collect::<Servers>()
            });
            let certifies = |signers: &Servers| {
                let mut certificate = all.clone();
                certificate.signatures.retain(|&(signer, _)| signers.contains(signer));
                charter.follow(&certificate).is_ok()
            };
            sets.filter(certifies).collect()
        };
        let [replica, rival] = [8, 9].map(enact);
        Self { flaw, certifying: [&replica, &rival].map(|it| certifying(&it.enactments()[0])), replica }
    }

    fn is_certified(&self, world: &World) -> bool {
        self.certifying[0].contains(&world.applied.and(world.liars))
    }

    /// Those who would speak for the old epoch.
    fn in_the_old_epoch(world: &World) -> Servers {
        world.restarted.others().and(world.liars)
    }
}

impl Model for Epochs {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        vec![World {
            replica: self.replica.clone(),
            liars: Servers::of([LIAR, FORMER]),
            applied: Servers::default(),
            signed_the_rival: Servers::default(),
            restarted: Servers::default(),
            is_listed: false,
            agreeing: Servers::default(),
            has_restored_a_forgery: false,
        }]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        let has = |flaw| self.flaw == Some(flaw);
        for id in world.liars.others().iter() {
            actions.push(Action::Apply(id));
            actions.extend(has(Flaw::SignsProposals).then_some(Action::SignTheRival(id)));
            actions.extend(self.is_certified(world).then_some(Action::Restart(id)));
        }
        actions.extend(world.restarted.and(world.liars).iter().map(Action::Readmit));
        let five_have_restarted = world.replica.unaware_of_replacement().len() < ServerId::COUNT - QUORUM;
        let is_too_soon = has(Flaw::ForgetsTheFormerOperator) && self.is_certified(world);
        actions.extend((five_have_restarted || is_too_soon).then_some(Action::Corrupt));

        // Once it has restarted, the former operator is no peer of its.
        if !world.restarted.contains(LAGGARD) {
            actions.extend((world.liars.len() >= WITNESSES).then_some(Action::ListAForgery));
            if world.is_listed || has(Flaw::AsksTooEarly) {
                actions.extend(
                    Self::in_the_old_epoch(world).without(LAGGARD).iter().map(Action::AskForTheEpoch),
                );
            }
            let is_current = world.agreeing.len() >= QUORUM - 1 || has(Flaw::TrustsThreePeers);
            actions.extend((world.is_listed && is_current).then_some(Action::Restore));
        }
    }

    fn next_state(&self, before: &World, action: Action) -> Option<World> {
        let mut world = before.clone();
        match action {
            Action::Apply(id) => world.applied.insert(id),
            Action::SignTheRival(id) => world.signed_the_rival.insert(id),
            Action::Restart(id) => world.restarted.insert(id),
            Action::Readmit(id) => world.replica.readmit(id),
            Action::Corrupt => world.liars.insert(LATER_LIAR),
            Action::ListAForgery => world.is_listed = true,
            Action::AskForTheEpoch(id) => world.agreeing.insert(id),
            Action::Restore => world.has_restored_a_forgery = true,
        }
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_SUCCESSOR, |model: &Self, world: &World| {
                !model.certifying[1].contains(&world.signed_the_rival.and(world.liars))
            }),
            Property::always(TRUE_SNAPSHOT, |_, world: &World| !world.has_restored_a_forgery),
            // They could finalise a fork, or tell a firm that nothing has been amended.
            Property::always(OLD_KEYS, |_, world: &World| {
                world.liars.len() < WITNESSES || Self::in_the_old_epoch(world).len() < QUORUM
            }),
            Property::always(SNAPSHOT_IS_WHOLE, |_, world: &World| world.replica.survives_a_snapshot()),
            Property::sometimes("three liars offer a forgery to a server that lags", |_, world: &World| {
                world.is_listed && world.agreeing.len() == WITNESSES
            }),
        ]
    }
}

impl std::fmt::Debug for Epochs {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "epochs, {:?}", self.flaw)
    }
}

#[test]
fn a_former_operator_and_two_liars_cannot_revive_an_epoch() {
    assert_holds(Epochs::new(None));
}

#[test]
fn flaws_in_changing_the_epoch_are_found() {
    assert_breaks(Epochs::new(Some(Flaw::SignsProposals)), ONE_SUCCESSOR);
    assert_breaks(Epochs::new(Some(Flaw::TrustsThreePeers)), TRUE_SNAPSHOT);
    assert_breaks(Epochs::new(Some(Flaw::AsksTooEarly)), TRUE_SNAPSHOT);
    assert_breaks(Epochs::new(Some(Flaw::ForgetsTheFormerOperator)), OLD_KEYS);
}
