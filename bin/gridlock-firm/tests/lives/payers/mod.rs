//! Random lives of one honest firm that pays by payment runs. Its bank carries out every file, and its suppliers agree to
//! every setoff. Its files are true but late, and it answers questions truly.

mod judge;
mod runs;
mod upsets;

use std::collections::{HashMap, HashSet};

use fastrand::Rng;
use gridlock_book::{FirmTag, Side};

use crate::{
    files::{id, money},
    judge::Match,
    ledger::{CREDITOR, DEBTOR, Kind, Means, Number},
    search::{pick, rates},
    world::{About, Answers, Files, Habit, Rates, Word, World},
};

const DAYS: i32 = 40;
const PAYER: usize = 0;
const MEMBERS: [usize; 2] = [1, 2];
const NON_MEMBER: usize = 3;
/// It owes the payer so much that runs can set off any bill. For a payer with a deposit it is the fund too.
const CUSTOMER: usize = 4;

/// How a payer goes about it. All are chances, but for the last.
#[derive(Clone, Copy, Debug)]
struct Ways {
    /// That a run is made from its ledger's proposal, if it has a ledger.
    proposes: f64,
    /// That an office makes a run by the day.
    has_an_office: f64,
    /// That a supplier collects a bill. Its e-invoice says so, or else a person gives it a pay day.
    debits: f64,
    /// For each day, that a bill or a part of one is paid without the program.
    pays_outside: f64,
    /// This and the next are for each working day.
    new_key: f64,
    restore: f64,
    has_a_deposit: bool,
}

struct Life {
    world: World,
    ways: Ways,
    /// The run that closes next. A restore skips numbers.
    open_run: u64,
    have_pay_days: HashSet<Number>,
}

/// It ends on the day of its first fault.
pub fn play(seed: u64) -> World {
    let mut life = Life::new(Rng::with_seed(seed).fork());
    while life.world.today < DAYS && life.world.faults.is_empty() {
        life.trade();
        if life.world.today == 0 || life.world.chance(0.4) {
            life.work();
        }
        life.night();
    }
    life.world
}

impl Life {
    fn new(mut luck: Rng) -> Self {
        let habit = Habit {
            files: pick(&mut luck, &[Files::List, Files::List, Files::Folder, Files::Bank, Files::Bank]),
            watches: luck.bool(),
            answers: Answers::Each,
            says_booked: pick(&mut luck, &[true, true, false]),
            uses_pay: 1.0,
            strangers: 0.0,
            errs: 0.0,
            outages: 0.0,
            travels: pick(&mut luck, &[0.0, 0.4]),
        };
        let rates =
            Rates { slow_entry: 0.5, part_payment: 0.0, old_text: 0.0, slow_run: 0.0, ..rates(&mut luck) };
        let mut maybe = |rate| pick(&mut luck, &[0.0, rate]);
        let ways = Ways {
            proposes: maybe(0.7),
            has_an_office: maybe(0.4),
            debits: maybe(0.25),
            pays_outside: maybe(0.3),
            new_key: maybe(0.04),
            restore: maybe(0.06),
            has_a_deposit: luck.f64() < 0.25,
        };
        let partner = Habit { files: Files::None, travels: 0.0, ..habit };
        let mut world = World::new(luck, &[habit, partner, partner, partner, partner], rates);
        world.tell(About::Firm(PAYER), format!("{ways:?}"));
        world.rates.advance = 0.0;
        let luck = world.luck.fork();
        world.issue([CUSTOMER, PAYER], 100_000_000, luck);
        world.rates = rates;
        world.debts[0].due = 10 * DAYS;
        let mut life = Self { world, ways, open_run: 1, have_pay_days: HashSet::new() };
        life.set_up();
        life
    }

    fn computers(&self) -> usize {
        if self.world.firms[PAYER].habit.travels > 0.0 { 2 } else { 1 }
    }

    fn some_computer(&mut self) -> usize {
        usize::from(self.world.chance(self.world.firms[PAYER].habit.travels))
    }

    fn run(&mut self, computer: usize, line: &str) -> crate::office::Report {
        let report = self.world.command(PAYER, computer, line, Word::default());
        if report.0.to_string().contains("final_check") {
            let fault = format!("the final check has refused a run: {}", report.0);
            self.world.faults.push(([PAYER, MEMBERS[0]], fault));
        }
        report
    }

    fn set_up(&mut self) {
        for computer in 0..self.computers() {
            self.run(computer, &format!("contact {} --not-a-member", id(NON_MEMBER)));
            let name = crate::files::name(NON_MEMBER).replace(' ', "");
            self.run(computer, &format!("contact {name} --not-a-member"));
        }
    }

    /// New bills, notes and reissues, direct debits, and payments that the program has no part in.
    fn trade(&mut self) {
        let Self { world, ways, .. } = self;
        for _ in 0..if world.today == 0 { 5 } else { usize::from(world.chance(0.6)) } {
            let supplier =
                pick(&mut world.luck, &[MEMBERS[0], MEMBERS[0], MEMBERS[1], MEMBERS[1], NON_MEMBER]);
            let cents =
                pick(&mut world.luck, &[20_000, 40_000, 0, 0, 0, 0]).max(100 * world.luck.i64(10..200));
            let luck = world.luck.fork();
            world.issue([PAYER, supplier], cents, luck);
            // Nothing but the ledger keeps a non-member's debit out of a proposal.
            let can_be_told = supplier != NON_MEMBER || world.firms[PAYER].habit.files != Files::List;
            let is_collected = can_be_told && world.chance(ways.debits);
            let debt = world.debts.last_mut().unwrap();
            debt.due = world.today + world.luck.i32(2..=20);
            debt.means = if is_collected { Means::Debit } else { Means::Transfer };
            let (about, line) =
                (About::Debt(debt.id), format!("it is due {} instead, by {:?}", debt.due, debt.means));
            world.tell(about, line);
        }
        world.correct();
        for debt in self.open_bills() {
            let debt = &self.world.debts[debt];
            if debt.means == Means::Debit && debt.due <= self.world.today {
                self.pay(debt.id, debt.true_cents(), "direct debits");
            }
        }
        let open = self.open_bills();
        if let Some(debt) = self.world.luck.choice(open).filter(|_| self.world.chance(self.ways.pays_outside))
        {
            let parts = if self.world.debts[debt].firms[CREDITOR] == NON_MEMBER {
                1
            } else {
                self.world.luck.i64(1..=3)
            };
            let what = if parts > 1 { "part payments" } else { "payments by hand" };
            self.pay(debt, self.world.debts[debt].true_cents() / parts, what);
        }
    }

    fn open_bills(&self) -> Vec<usize> {
        let bills = self.world.debts.iter().filter(|it| it.firms[DEBTOR] == PAYER);
        bills.filter(|it| it.true_cents() > 0).map(|it| it.id).collect()
    }

    fn pay(&mut self, debt: usize, cents: i64, what: &str) {
        if cents > 0 {
            self.world.count(what, 1);
            self.world.happen(debt, Kind::Payment, cents, false);
            let debt = &mut self.world.debts[debt];
            debt.ended = (debt.true_cents() <= 0).then_some(self.world.today);
        }
    }

    fn work(&mut self) {
        if self.world.today > 0 && self.world.chance(self.ways.new_key) {
            self.get_a_new_key();
        }
        let is_restored = self.world.today > 0 && self.world.chance(self.ways.restore);
        let backup = is_restored.then(|| self.world.cooperative.back_up());
        if self.world.chance(0.4) {
            self.world.firms[PAYER].booked = self.world.published;
        }
        if self.world.today == 0 || self.world.chance(0.8) {
            let computer = self.some_computer();
            self.send(computer);
            if self.world.chance(0.4) {
                self.confirm_without_amounts(computer);
                self.world.answer(PAYER, computer);
            }
        } else if self.world.firms[PAYER].habit.files == Files::List {
            let computer = self.some_computer();
            self.world.add_evidence(PAYER, computer);
        }
        if self.world.today == 0 && self.ways.has_a_deposit {
            self.run(0, &format!("cash join {} --accept-up-to 5000", id(CUSTOMER)));
            self.run(0, &format!("cash pay-in {}", money(judge::DEPOSIT_CENTS)));
        }
        if is_restored || self.world.chance(0.5) {
            self.make_a_payment_run();
        }
        backup.into_iter().for_each(|it| self.restore(&it));
    }

    /// A list does not say which bills are collected, so each of those then gets a pay day.
    fn send(&mut self, computer: usize) {
        self.world.send(PAYER, computer);
        let has_a_list = self.world.firms[PAYER].habit.files == Files::List;
        let debits = self.world.debts.iter().filter(|it| has_a_list && it.means == Means::Debit);
        let listed = debits.flat_map(|debt| debt.numbers().filter(|&it| debt.told[DEBTOR].has(it)));
        for number in Vec::from_iter(listed.filter(|&it| self.have_pay_days.insert(it))) {
            let debt = &self.world.debts[number.debt];
            let (supplier, day) = (id(debt.firms[CREDITOR]), crate::files::day(debt.due));
            let which = format!("--counterparty {supplier} --number {number}");
            // One that has long passed is refused, with this advice.
            if self.run(computer, &format!("pay-day {which} {day}")).error().is_some() {
                self.run(computer, &format!("withdraw {which}"));
            }
        }
    }

    /// A run sets off parts of a few bills, against the deposit and then the sale.
    fn night(&mut self) {
        let world = &mut self.world;
        let offers = world.offers();
        let bills = world.debts.iter().filter(|it| it.firms[DEBTOR] == PAYER).flat_map(|it| it.numbers());
        let offered = |number| Some(Match { number, cents: *offers.get(&world.key(number, DEBTOR))? });
        let matches = Vec::from_iter(bills.filter_map(offered));
        let sale = world.debts[0].invoice(&world.debts[0].events).0;
        let of_the_sale = world.key(sale, CREDITOR);
        let is_the_deposit = |key: &&gridlock_in_process::Key| {
            let own = gridlock_client::rules::Key {
                side: key.side,
                partner: key.counterparty,
                number: key.reference.0,
            };
            key.side == Side::Receivable && key.counterparty == FirmTag::of(&id(CUSTOMER)) && own.is_cash()
        };
        let deposit = offers.keys().find(is_the_deposit).copied();
        self.judge_offers(&matches, deposit.map_or(0, |it| offers[&it]));

        let world = &mut self.world;
        let against = deposit.unwrap_or(of_the_sale);
        let mut room = offers.get(&against).copied().unwrap_or(0);
        let mut setoffs = HashMap::new();
        for Match { number, cents } in matches {
            let cents = pick(&mut world.luck, &[cents, cents / 2, cents.min(3_333)]).min(room);
            if cents > 0 && world.chance(0.1) {
                room -= cents;
                setoffs.insert(world.key(number, DEBTOR), cents as u64);
                *setoffs.entry(against).or_default() += cents as u64;
                world.debts[number.debt].setoffs.push((self.open_run, cents));
                match deposit {
                    Some(_) => world.count(judge::SPENT, cents),
                    None => world.debts[0].setoffs.push((self.open_run, cents)),
                }
                world.count("cents cleared", cents);
                let line = format!("run {} sets off {} of {number}", self.open_run, money(cents));
                world.tell(About::Debt(number.debt), line);
            }
        }
        world.cooperative.close();
        world.cooperative.publish_with(|_| setoffs);
        (world.closed, world.published) = (self.open_run, self.open_run);
        self.open_run += 1;
        world.begin_a_day();
    }
}
