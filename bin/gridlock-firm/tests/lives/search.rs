//! Random lives of three firms, in which amounts are often equal and much goes wrong.

use std::collections::BTreeMap;

use fastrand::Rng;

use crate::{
    judge::Match,
    ledger::{CREDITOR, DEBTOR},
    payers,
    world::{Answers, Files, Habit, Rates, World},
};

const DAYS: i32 = 70;
const FIRMS: usize = 3;

pub fn pick<T: Copy>(luck: &mut Rng, all: &[T]) -> T {
    all[luck.usize(..all.len())]
}

fn habit(luck: &mut Rng) -> Habit {
    Habit {
        files: pick(luck, &[Files::List, Files::List, Files::Folder, Files::Bank]),
        watches: pick(luck, &[true, true, false]),
        answers: pick(luck, &[Answers::Each, Answers::Each, Answers::Nothing]),
        says_booked: pick(luck, &[true, true, false]),
        uses_pay: pick(luck, &[0.0, 0.5, 1.0]),
        strangers: pick(luck, &[0.0, 0.0, 0.05]),
        errs: pick(luck, &[0.0, 0.0, 0.1, 0.3]),
        outages: pick(luck, &[0.0, 0.2]),
        travels: pick(luck, &[0.0, 0.3]),
    }
}

pub fn rates(luck: &mut Rng) -> Rates {
    let lag = pick(luck, &[0, 4]);
    let mut maybe = |rate| pick(luck, &[0.0, rate]);
    Rates {
        lag,
        punctual_and_early: [20, 60],
        slow_entry: 0.25,
        credit: maybe(0.01),
        reissue: maybe(0.015),
        part_payment: maybe(0.2),
        advance: maybe(0.1),
        on_account: maybe(0.2),
        old_text: maybe(0.6),
        slow_run: maybe(0.4),
    }
}

/// A statement's two sides must be equal. So a run sets off any part of a few circles of two or three matches.
fn some_circles(world: &mut World, matches: &[Match]) -> Vec<Match> {
    let mut setoffs = Vec::from_iter(matches.iter().map(|&it| Match { cents: 0, ..it }));
    for _ in 0..world.luck.usize(..4) {
        let mut firms = [0, 1, 2];
        world.luck.shuffle(&mut firms);
        let circle = &firms[..world.luck.usize(2..=FIRMS)];
        let step = |place: usize| {
            let account = [DEBTOR, CREDITOR].map(|role| circle[(place + role) % circle.len()]);
            let in_it =
                (0..matches.len()).filter(|&it| world.debts[matches[it].number.debt].firms == account);
            world.luck.choice(Vec::from_iter(in_it))
        };
        let Some(steps) = (0..circle.len()).map(step).collect::<Option<Vec<_>>>() else { continue };
        let most = steps.iter().map(|&it| matches[it].cents - setoffs[it].cents).min().unwrap();
        let cents = pick(&mut world.luck, &[0, most, most / 2, most.min(10_000), most.min(3_333)]);
        steps.into_iter().for_each(|it| setoffs[it].cents += cents);
    }
    setoffs
}

/// It ends on the day of its first fault.
fn play(seed: u64) -> World {
    let mut luck = Rng::with_seed(seed).fork();
    let habits = [(); FIRMS].map(|()| habit(&mut luck));
    let rates = rates(&mut luck);
    let mut world = World { judges_refunds: true, ..World::new(luck, &habits, rates) };
    for firm in &mut world.firms {
        firm.pays_on = world.luck.i32(0..7);
    }
    while world.today < DAYS && world.faults.is_empty() {
        for _ in 0..if world.today == 0 { 6 } else { usize::from(world.chance(0.7)) } {
            let debtor = world.luck.usize(..FIRMS);
            let creditor = (debtor + world.luck.usize(1..FIRMS)) % FIRMS;
            let cents = pick(&mut world.luck, &[20_000, 20_000, 40_000, 40_000, 100_000, 73_137]);
            let luck = world.luck.fork();
            world.issue([debtor, creditor], cents, luck);
        }
        world.work();
        let matches = world.matches(&world.offers());
        world.judge_matches(&matches);
        let setoffs = some_circles(&mut world, &matches);
        world.close(setoffs);
    }
    world
}

/// Gives what was judged and run, over all lives.
fn search(play: fn(u64) -> World, seeds: impl IntoIterator<Item = u64>) -> BTreeMap<String, i64> {
    let mut tally = BTreeMap::new();
    let mut failures = Vec::new();
    for seed in seeds {
        let world = play(seed);
        if let Some((firms, fault)) = world.faults.first() {
            println!("{:?}\n{}", world.rates, world.story_of(*firms));
            failures.push(seed);
            println!("seed {seed} fails on day {}: {fault}", world.today - 1);
        } else {
            println!("seed {seed} passes");
        }
        world.tally.into_iter().for_each(|(what, count)| *tally.entry(what).or_default() += count);
    }
    println!("{tally:#?}");
    assert!(failures.is_empty(), "these seeds fail: {failures:?}");
    tally
}

#[test]
fn a_few_lives_have_no_wrong_answer() {
    let tally = search(play, [0, 1, 8, 3003]);
    for what in ["matches", "cents cleared", "figures", "refunds", "confirm", "changes saved from a queue"] {
        assert!(tally.get(what) > Some(&0), "these lives have no {what}");
    }
}

#[test]
#[ignore = "a campaign: SEEDS=first..end"]
fn campaign() {
    search(play, crate::seeds::from_the_environment());
}

#[test]
fn a_few_payers_pay_nothing_twice_and_name_all_that_is_due() {
    let tally = search(payers::play, 30..60);
    for what in [
        "runs by the day",
        "proposals",
        "offices' files",
        "cancelled runs",
        "part payments",
        "direct debits",
        "due bills that were named",
        "non-members' bills that were named",
        "bare confirmations of a part payment",
        "new keys",
        "restores",
        "cents of deposits spent",
    ] {
        assert!(tally.get(what) > Some(&0), "these lives have no {what}");
    }
}

#[test]
#[ignore = "a campaign: SEEDS=first..end"]
fn campaign_of_payers() {
    search(payers::play, crate::seeds::from_the_environment());
}

#[test]
fn so_do_the_payers_that_once_failed() {
    search(payers::play, [18, 10_641, 11_117, 20_014, 20_405, 20_410, 20_760, 200_932, 201_627]);
}

#[test]
#[should_panic(expected = "known bug: a non-member's debt under another number and amount is paid again")]
fn a_non_members_debt_that_is_billed_anew_is_paid_once() {
    let is_paid_again = payers::play(201_738).faults.iter().any(|it| it.1.starts_with("too much is paid"));
    assert!(!is_paid_again, "known bug: a non-member's debt under another number and amount is paid again");
}
