//! Searches the histories of a debtor and a creditor for a fault of [`gridlock_client::rules`].
//!
//! The firms' true accounts and the servers are a model, with one account and four numbers. `apply`, `offer`,
//! `start_afresh` and the migration are the real ones. A run sets off any part of what matches, which stands for every
//! circle that other firms could close. [`Fault`] lists what must never happen.
//!
//! Histories come from fixed seeds. `GRIDLOCK_HISTORIES=1000000` searches longer. A fault is printed with a short history
//! that shows it. `journal/checks/searching-a-firms-rules.md` says what the oracles excuse.

mod accounts;
mod first_release;
mod laws;
mod oracles;
mod program;
mod seasons;
mod steps;
mod world;

use std::mem::discriminant;

use self::{
    oracles::Fault,
    steps::{Blind, Scene, Step},
    world::World,
};

const STEPS: usize = 60;
const USUAL_HISTORIES: u64 = 10_000;

#[derive(Debug)]
struct Failure {
    fault: Fault,
    path: Vec<Step>,
}

/// Each history has its own liking for each kind of step, so that some are nearly without it.
fn play(scene: Scene, seed: u64) -> Result<World, Failure> {
    let mut random = fastrand::Rng::with_seed(seed);
    let mut likings = Vec::new();
    let mut world = World::new(scene);
    let mut path = Vec::new();
    for turn in 1..=STEPS {
        let steps = world.steps();
        let mut time_of = |kind: &[Step]| {
            let known =
                likings.iter().find(|&&(it, _)| it == discriminant(&kind[0])).map(|&(_, liking)| liking);
            let liking = known.unwrap_or_else(|| [0.1, 1.0, 1.0, 2.0][random.usize(..4)]);
            likings.extend(known.is_none().then_some((discriminant(&kind[0]), liking)));
            -random.f64().ln() / (kind[0].usual_weight() * liking)
        };
        let mut kinds = Vec::<Vec<Step>>::new();
        for step in steps {
            match kinds.iter_mut().find(|kind| discriminant(&kind[0]) == discriminant(&step)) {
                Some(kind) => kind.push(step),
                None => kinds.push(vec![step]),
            }
        }
        let (_, kind) =
            kinds.iter().map(|kind| (time_of(kind), kind)).min_by(|a, b| a.0.total_cmp(&b.0)).unwrap();
        let step = kind[random.usize(..kind.len())];
        path.push(step);
        let taken =
            world.take(step).and_then(|()| if turn % 6 == 0 { world.check_the_end() } else { Ok(()) });
        if let Err(fault) = taken {
            return Err(shorten(scene, Failure { fault, path }));
        }
    }
    Ok(world)
}

fn replay(scene: Scene, path: &[Step]) -> Option<Failure> {
    let mut world = World::new(scene);
    for (place, &step) in path.iter().enumerate() {
        world.steps().contains(&step).then_some(())?;
        if let Err(fault) = world.take(step).and_then(|()| world.check_the_end()) {
            return Some(Failure { fault, path: path[..=place].to_vec() });
        }
    }
    None
}

/// Leaves out one or two steps at a time, for as long as a fault remains.
fn shorten(scene: Scene, failure: Failure) -> Failure {
    let length = failure.path.len();
    let mut pairs = (0..length).flat_map(|gap| (0..length - gap).map(move |first| [first, first + gap]));
    let without = |pair: [usize; 2]| {
        Vec::from_iter((0..length).filter(|it| !pair.contains(it)).map(|it| failure.path[it]))
    };
    match pairs.find_map(|pair| replay(scene, &without(pair))) {
        Some(shorter) => shorten(scene, shorter),
        None => failure,
    }
}

/// Every history of so many more steps.
fn visit(world: &World, depth: usize, path: &mut Vec<Step>) -> Result<(), Fault> {
    for step in if depth > 0 { world.steps() } else { Vec::new() } {
        let mut next = world.clone();
        path.push(step);
        next.take(step)?;
        visit(&next, depth - 1, path)?;
        path.pop();
    }
    Ok(())
}

fn histories() -> u64 {
    std::env::var("GRIDLOCK_HISTORIES").map_or(USUAL_HISTORIES, |it| it.parse().unwrap())
}

#[track_caller]
fn search(scene: Scene) {
    let histories = histories();
    let mut with_setoffs = 0;
    for seed in 0..histories {
        let world =
            play(scene, seed).unwrap_or_else(|it| panic!("seed {seed}: {:?} after {:?}", it.fault, it.path));
        with_setoffs += u64::from(world.set_off() != [0; accounts::LINES]);
    }
    assert!(with_setoffs > histories / 10, "only {with_setoffs} histories had a setoff");
    let mut path = Vec::new();
    visit(&World::new(scene), 3, &mut path).unwrap_or_else(|fault| panic!("{fault:?} after {path:?}"));
}

const CAREFUL: Scene = Scene { corrections: true, routine: true, crashes: true, thief: true, ..Scene::PLAIN };
const CARELESS: Scene = Scene { careless: true, ..CAREFUL };

macro_rules! scenes {
    ($($name:ident: $scene:expr,)*) => {
        $(
            #[test]
            fn $name() {
                search($scene);
            }
        )*
    };
}

scenes! {
    ledger_with_corrections: Scene { corrections: true, careless: true, ..Scene::PLAIN },
    ledger_with_the_routine: Scene { routine: true, ..Scene::PLAIN },
    ledger_with_crashes_and_a_thief: Scene { crashes: true, thief: true, careless: true, ..Scene::PLAIN },
    ledger_of_a_careful_firm: CAREFUL,
    ledger_of_a_careless_firm: CARELESS,
    ledger_of_a_lying_firm: Scene { lies: true, ..CARELESS },
    ledger_in_several_exports: Scene { several_exports: true, ..CAREFUL },
    ledger_in_several_exports_of_a_careless_firm: Scene { several_exports: true, ..CARELESS },
    ledger_beside_its_einvoices: Scene { mixed_kinds: true, ..CAREFUL },
    ledger_beside_its_einvoices_of_a_careless_firm: Scene { mixed_kinds: true, ..CARELESS },
    ledger_with_choices: Scene { choices: true, ..CAREFUL },
    ledger_of_the_first_release: Scene { upgrade: true, ..CAREFUL },
    einvoices_with_corrections: Scene { einvoices: true, corrections: true, careless: true, ..Scene::PLAIN },
    einvoices_of_a_careful_firm: Scene { einvoices: true, ..CAREFUL },
    einvoices_of_a_careless_firm: Scene { einvoices: true, ..CARELESS },
    einvoices_with_choices: Scene { einvoices: true, choices: true, ..CAREFUL },
    einvoices_of_the_first_release: Scene { einvoices: true, upgrade: true, ..CAREFUL },
    two_careful_firms: Scene { two_firms: true, lag: true, ..CAREFUL },
    two_lying_firms: Scene { two_firms: true, lag: true, lies: true, ..CARELESS },
}

/// The oracles have teeth.
#[test]
fn a_fault_is_found_if_the_rules_are_kept_from_any_one_fact() {
    for blind in Blind::ALL {
        let scene = Scene { blind: Some(blind), ..CAREFUL };
        assert!((0..100_000).any(|seed| play(scene, seed).is_err()), "{blind:?}");
    }
}

/// That release dated a list only by its day. A longer search of `ledger_of_the_first_release` finds this too.
#[test]
fn an_earlier_export_of_the_same_day_is_refused_after_an_upgrade() {
    use self::{accounts::Entry, steps::Command::*};

    let mut world = World::new(Scene { upgrade: true, ..CAREFUL });
    let (send, credit) = (Step::Do(0, SendFresh), Step::Happen(Entry::Credit(0, 1)));
    for step in [send, credit, send, Step::Upgrade, Step::Do(0, SendOld(1))] {
        world.take(step).unwrap();
    }
    let night = Step::Night(world.matched());
    assert_eq!(world.take(night), Ok(()));
}

/// See `journal/checks/the-last-search-of-firms.md`.
#[test]
fn an_old_export_does_no_more_the_second_time_after_an_upgrade() {
    let fault = play(Scene { upgrade: true, ..CAREFUL }, 16_284).err().map(|it| it.fault);
    assert_eq!(fault, None);
}
