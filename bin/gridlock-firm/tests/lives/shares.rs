//! What honest firms clear, against an ideal in which every open debt takes part until it is paid.
//!
//! All firms of an economy have one habit, so both sides of each invoice bear its cost.

use std::collections::{BTreeMap, HashMap};

use fastrand::Rng;
use gridlock_economies::{Row, optimum};

use crate::{
    days::Offers,
    judge::Match,
    ledger::{CREDITOR, DEBTOR, Number},
    world::{Answers, Files, Habit, Rates, World},
};

const SUPPLIERS: usize = 6;
const DAYS: i32 = 130;
const WARM_UP: i32 = 60;

/// Credits and reissues come to about 5% and 1% of invoices.
const RATES: Rates = Rates {
    lag: 2,
    punctual_and_early: [60, 15],
    slow_entry: 0.0,
    credit: 0.0015,
    reissue: 0.0003,
    part_payment: 0.04,
    advance: 0.01,
    on_account: 0.05,
    old_text: 0.01,
    slow_run: 0.0,
};

const UNATTENDED: Habit = Habit {
    files: Files::List,
    watches: true,
    answers: Answers::Nothing,
    says_booked: true,
    uses_pay: 1.0,
    strangers: 0.0,
    errs: 0.0,
    outages: 0.0,
    travels: 0.0,
};
const IDEAL: Habit = Habit { files: Files::None, uses_pay: 0.0, ..UNATTENDED };

/// By these weights.
fn draw(luck: &mut Rng, weights: &[f64]) -> usize {
    let mut left = luck.f64() * weights.iter().sum::<f64>();
    let is_reached = |weight: &f64| {
        left -= weight;
        left < 0.0
    };
    weights.iter().position(is_reached).unwrap_or(0)
}

/// Firms' sizes are Pareto's, and amounts are log-normal. Gives the tally after the warm-up.
fn play(habit: Habit, firms: usize, seed: u64) -> BTreeMap<String, i64> {
    let mut trade = Rng::with_seed(seed).fork();
    let sizes = Vec::from_iter((0..firms).map(|_| (1.0 - trade.f64()).powf(-1.0 / 1.3)));
    let appetites = Vec::from_iter(sizes.iter().map(|it| it.sqrt()));
    let suppliers_of =
        |firm| Vec::from_iter((0..SUPPLIERS).map(|_| draw(&mut trade, &sizes)).filter(|&it| it != firm));
    let suppliers = Vec::from_iter((0..firms).map(suppliers_of));
    let mut world = World::new(trade.fork(), &vec![habit; firms], RATES);
    while world.today < DAYS {
        if world.today == WARM_UP {
            world.tally.clear();
        }
        for _ in 0..firms / 2 {
            let debtor = draw(&mut trade, &appetites);
            let normal: f64 = (0..12).map(|_| trade.f64() - 0.5).sum();
            if let Some(&creditor) = trade.choice(&suppliers[debtor]) {
                world.issue([debtor, creditor], 100 + (10.5 + 1.1 * normal).exp() as i64, trade.fork());
            }
        }
        world.work();
        let matches = if habit.files == Files::None {
            let open = world.debts.iter().filter(|it| it.ended.is_none_or(|day| day + 21 > world.today));
            open.map(|it| Match { number: it.invoice(&it.events).0, cents: it.true_cents().max(0) }).collect()
        } else {
            let offers = world.offers();
            if world.today >= WARM_UP && world.today % 10 == 0 {
                count_what_stays_out(&mut world, &offers);
            }
            world.matches(&offers)
        };
        let row = |it: &Match| {
            let [debtor, creditor] = world.debts[it.number.debt].firms;
            Row::new(debtor as u32, creditor as u32, it.cents as u64)
        };
        let setoffs = optimum::setoffs(&Vec::from_iter(matches.iter().map(row)));
        world.close(matches.iter().zip(setoffs).map(|(&it, cents)| Match { cents: cents as i64, ..it }));
        // Three weeks after their end, debts are archived.
        for firm in &mut world.firms {
            firm.halves.retain(|it| world.debts[it.debt].ended.is_none_or(|day| day + 21 > world.today));
        }
        world.story.clear();
    }
    world.count("wrong figures", world.faults.len() as i64);
    world.tally
}

/// Adds the true debts up by why they do not match, as the firms' pages give it. It explains a share, and judges nothing.
fn count_what_stays_out(world: &mut World, offers: &Offers) {
    let mut reasons = HashMap::new();
    for line in world.firms.iter().flat_map(|it| it.office.view(0).lines) {
        let reason = line.held_back.map_or("dropped out".into(), |it| format!("{:?}", it.reason));
        reasons.insert((Number::parse(&line.invoice.number), line.key.side as usize), reason);
    }
    for debt in 0..world.debts.len() {
        let debt = &world.debts[debt];
        let (number, cents) = (debt.invoice(&debt.events).0, debt.true_cents().max(0));
        let offered = [DEBTOR, CREDITOR].map(|role| offers.get(&world.key(number, role)));
        let why = match offered.iter().position(Option::is_none) {
            Some(role) => reasons.get(&(number, role)).map_or("not in the files", String::as_str),
            None if offered[DEBTOR] == offered[CREDITOR] => "matched",
            None => "amounts differ",
        };
        world.count(format!("open cents: {why}"), cents);
    }
}

/// Each economy has a thread, and takes about seven seconds of it for each firm.
fn measure(habit: Habit) {
    let firms = std::env::var("FIRMS").map_or(100, |it| it.parse().unwrap());
    let measure = move |seed| {
        let [ideal, real] = [IDEAL, habit].map(|habit| play(habit, firms, seed));
        let share = 100.0 * real["cents cleared"] as f64 / ideal["cents cleared"] as f64;
        println!("seed {seed} clears {share:.1}% of the ideal's {} cents: {real:#?}", ideal["cents cleared"]);
    };
    std::thread::scope(|scope| {
        crate::seeds::from_the_environment().for_each(|seed| _ = scope.spawn(move || measure(seed)));
    });
}

#[test]
#[ignore = "a measurement: SEEDS=first..end"]
fn of_unattended_firms_with_exports() {
    measure(UNATTENDED);
}

#[test]
#[ignore = "a measurement: SEEDS=first..end"]
fn of_firms_with_einvoices_and_one_confirm_a_week() {
    measure(Habit { files: Files::Folder, answers: Answers::All, ..UNATTENDED });
}

#[test]
#[ignore = "a measurement: SEEDS=first..end"]
fn of_firms_with_einvoices_that_answer_each_wait_weekly() {
    measure(Habit { files: Files::Folder, answers: Answers::Each, ..UNATTENDED });
}

#[test]
#[ignore = "a measurement: SEEDS=first..end"]
fn of_firms_that_send_einvoices_weekly_by_hand() {
    measure(Habit { files: Files::Folder, answers: Answers::Each, watches: false, ..UNATTENDED });
}
