//! The firms, their habits, and what happens to their debts.

use std::collections::{BTreeMap, HashMap};

use fastrand::Rng;
use gridlock_in_process::{Cooperative, Key};
use gridlock_protocol::Limits;

use crate::{
    files::{id, money},
    ledger::{self, CREDITOR, Claim, DEBTOR, Debt, Event, Half, Kind, Means, Number},
    office::{Office, Report},
};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Files {
    /// An export of open items.
    List,
    /// Only the unpaid e-invoices, and notes.
    Folder,
    /// All e-invoices and notes, and bank statements.
    Bank,
    /// The ideal: no program, and every open debt takes part until it is paid.
    None,
}

/// What a person does once a week about invoices that wait.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Answers {
    Nothing,
    /// One `confirm --all`, without a look.
    All,
    /// Goes through them, by what the firm knows.
    Each,
}

#[derive(Clone, Copy, Debug)]
pub struct Habit {
    pub files: Files,
    /// `watch` looks daily. Otherwise a person sends once a week.
    pub watches: bool,
    pub answers: Answers,
    /// Whether a list that `watch` reads has a row that says what is booked.
    pub says_booked: bool,
    /// Each of the rest is a chance. This is that a bill goes through `pay`.
    pub uses_pay: f64,
    /// Of a bank entry with an unknown party, for each day and side.
    pub strangers: f64,
    /// Of each false word.
    pub errs: f64,
    /// That the servers are out of its reach for a day.
    pub outages: f64,
    /// That a person uses the second computer.
    pub travels: f64,
}

/// How trade goes. All but the first two are chances.
#[derive(Clone, Copy, Debug)]
pub struct Rates {
    /// The most days by which the second firm enters anything later.
    pub lag: i32,
    /// In percent, the bills that are paid just before they are due, and at any earlier time. The rest are paid late.
    pub punctual_and_early: [u8; 2],
    /// That a debtor enters its own payment nine days late.
    pub slow_entry: f64,
    /// This and the next are for each day of an open invoice.
    pub credit: f64,
    pub reissue: f64,
    pub part_payment: f64,
    pub advance: f64,
    pub on_account: f64,
    /// That a payment quotes an earlier bill.
    pub old_text: f64,
    /// That a run is still being cleared on the next day.
    pub slow_run: f64,
}

/// What one command says.
#[derive(Default)]
pub struct Word {
    pub claims: Vec<(Half, Claim)>,
    /// If it gives all files: how many such commands the firm had given by then.
    pub whole: Option<u32>,
}

/// An export as it was written, and what is true of it.
#[derive(Clone)]
pub struct Export {
    pub booked: u64,
    pub rows: Vec<Exported>,
}

#[derive(Clone, Copy)]
pub struct Exported {
    pub half: Half,
    pub number: Number,
    /// On that number.
    pub cents: i64,
    /// On a row of its own.
    pub on_account_cents: i64,
    /// How many of the debt's events these have in them.
    pub events: usize,
}

pub struct Firm {
    pub habit: Habit,
    pub office: Office,
    pub halves: Vec<Half>,
    pub weekday: i32,
    pub pays_on: i32,
    /// The last run that is in its accounts.
    pub booked: u64,
    /// Its last few, of which it may send a copy.
    pub exports: Vec<Export>,
    pub exported_on: i32,
    /// The days and roles of its bank's entries that concern no invoice.
    pub strangers: Vec<(i32, usize)>,
    pub is_cut_off: bool,
    /// For each computer, what an outage has left unsaved.
    pub queues: [Vec<Word>; 2],
    pub wholes_given: u32,
    pub last_whole_saved: u32,
}

/// What a line of the story concerns.
#[derive(Clone, Copy)]
pub enum About {
    Firm(usize),
    Debt(usize),
}

pub struct World {
    pub cooperative: Cooperative,
    pub luck: Rng,
    pub rates: Rates,
    pub firms: Vec<Firm>,
    pub debts: Vec<Debt>,
    pub today: i32,
    pub closed: u64,
    pub published: u64,
    /// Those of the run in progress.
    pub setoffs: HashMap<Key, u64>,
    /// Each debt's offers, as the story last gave them.
    pub last_offers: HashMap<usize, String>,
    pub story: Vec<(i32, About, String)>,
    /// Each with the firms of its account.
    pub faults: Vec<([usize; 2], String)>,
    pub tally: BTreeMap<String, i64>,
    /// That needs all debts in all lists, and so no archive.
    pub judges_refunds: bool,
}

impl World {
    pub fn new(mut luck: Rng, habits: &[Habit], rates: Rates) -> Self {
        let cooperative = Cooperative::new(Limits::default());
        let firm = |(firm, &habit): (usize, &Habit)| {
            let weekday = luck.i32(0..7);
            Firm {
                habit,
                office: Office::new(&cooperative, firm, if habit.travels > 0.0 { 2 } else { 1 }),
                halves: Vec::new(),
                weekday,
                pays_on: weekday,
                booked: 0,
                exports: Vec::new(),
                exported_on: 0,
                strangers: Vec::new(),
                is_cut_off: false,
                queues: Default::default(),
                wholes_given: 0,
                last_whole_saved: 0,
            }
        };
        Self {
            firms: habits.iter().enumerate().map(firm).collect(),
            cooperative,
            luck,
            rates,
            debts: Vec::new(),
            today: 0,
            closed: 0,
            published: 0,
            setoffs: HashMap::new(),
            last_offers: HashMap::new(),
            story: Vec::new(),
            faults: Vec::new(),
            tally: BTreeMap::new(),
            judges_refunds: false,
        }
    }

    pub fn chance(&mut self, chance: f64) -> bool {
        self.luck.f64() < chance
    }

    pub fn errs(&mut self, firm: usize) -> bool {
        self.chance(self.firms[firm].habit.errs)
    }

    pub fn count(&mut self, what: impl Into<String>, more: i64) {
        *self.tally.entry(what.into()).or_default() += more;
    }

    pub fn tell(&mut self, about: About, line: String) {
        self.story.push((self.today, about, line));
    }

    /// All that happened between two firms, and their commands.
    pub fn story_of(&self, firms: [usize; 2]) -> String {
        let concerns_them = |about| match about {
            About::Firm(firm) => firms.contains(&firm),
            About::Debt(debt) => self.debts[debt].firms == firms,
        };
        let habits = firms.map(|it| format!("{}: {:?}\n", id(it), self.firms[it].habit));
        let lines = self.story.iter().filter(|it| concerns_them(it.1));
        habits.into_iter().chain(lines.map(|(day, _, line)| format!("day {day}: {line}\n"))).collect()
    }

    /// The debts that a firm has entered.
    pub fn known(&self, firm: usize) -> Vec<Half> {
        let is_known = |it: &Half| self.debts[it.debt].entered[it.role] <= self.today;
        self.firms[firm].halves.iter().copied().filter(is_known).collect()
    }

    pub fn issue(&mut self, firms: [usize; 2], cents: i64, mut luck: Rng) {
        let Self { today, rates, .. } = *self;
        let due = today + [14, 30, 30, 30, 60][luck.usize(..5)];
        let [punctual, early] = rates.punctual_and_early;
        let pay_day = match luck.u8(..100) {
            percent if percent < punctual => due - 3,
            percent if percent < punctual + early => luck.i32(today..=due),
            _ => due + luck.i32(10..=60),
        };
        let is_paid_ahead = luck.f64() < rates.advance;
        let entered = match is_paid_ahead {
            true => [(); 2].map(|()| today + luck.i32(1..=9)),
            false => [today + luck.i32(0..=rates.lag), today],
        };
        let advance_cents = cents / luck.i64(1..=2);
        let debt = self.debts.len();
        self.debts.push(Debt {
            id: debt,
            firms,
            cents,
            issued: today,
            due,
            means: Means::Unsaid,
            entered,
            pay_day,
            ended: None,
            events: Vec::new(),
            setoffs: Vec::new(),
            told: Default::default(),
            was_removed: [false; 2],
            luck,
        });
        [DEBTOR, CREDITOR]
            .into_iter()
            .for_each(|role| self.firms[firms[role]].halves.push(Half { debt, role }));
        let number = Number { debt, edition: 0 };
        self.tell(
            About::Debt(debt),
            format!("{number} is issued: {}, due {due}, entered {entered:?}", money(cents)),
        );
        if is_paid_ahead {
            self.happen(debt, Kind::Payment, advance_cents, true);
        }
    }

    /// Credit notes and reissues.
    pub fn correct(&mut self) {
        for place in 0..self.debts.len() {
            let debt = &mut self.debts[place];
            let [kind, size] = [(); 2].map(|()| debt.luck.f64());
            let face = debt.invoice(&debt.events).1;
            let open = debt.true_cents();
            if debt.ended.is_none() && open > 1 && kind < self.rates.credit {
                self.happen(place, Kind::Credit, 1 + (size * (open / 2) as f64) as i64, false);
            } else if debt.ended.is_none() && 1.0 - kind < self.rates.reissue {
                self.happen(place, Kind::Reissue, if size < 1.0 / 3.0 { face / 10 } else { 0 }, false);
            }
        }
    }

    pub fn happen(&mut self, debt: usize, kind: Kind, cents: i64, is_an_advance: bool) {
        let Self { today, rates, .. } = *self;
        let earlier_bill = self.last_paid_bill(debt);
        let has_a_strange_name = self.debts[debt].firms.map(|firm| self.errs(firm));
        // Its own luck goes on as if this had not happened.
        let mut luck = Rng::with_seed(!self.debts[debt].luck.get_seed());
        let (number, face) = self.debts[debt].invoice(&self.debts[debt].events);
        let second = today + luck.i32(0..=rates.lag);
        let mut entered = match kind {
            Kind::Payment => [if luck.f64() < rates.slow_entry { today + 9 } else { today }, second],
            _ => [second, today],
        };
        if let Some(last) = self.debts[debt].events.last() {
            entered = [DEBTOR, CREDITOR].map(|role| entered[role].max(last.entered[role]));
        }
        let is_on_account = is_an_advance || (kind != Kind::Reissue && luck.f64() < rates.on_account);
        let has_old_text = kind == Kind::Payment && luck.f64() < rates.old_text;
        let names = if has_old_text { earlier_bill } else { Some(number) }.filter(|_| !is_on_account);
        self.debts[debt].events.push(Event {
            kind,
            day: today,
            cents,
            entered,
            names,
            stated_cents: if kind == Kind::Reissue { face } else { cents },
            is_on_account,
            has_a_strange_name,
            is_shown: [false; 2],
            is_in_evidence: [false; 2],
        });
        let names = names.map_or("nothing".into(), |it| it.to_string());
        let how = format!("names {names}, on account: {is_on_account}, strange name: {has_a_strange_name:?}");
        self.tell(
            About::Debt(debt),
            format!("{number}: {kind:?} of {}, entered {entered:?}, {how}", money(cents)),
        );
    }

    /// The one whose number a careless payment quotes. Firms that read their statements have seen it paid.
    fn last_paid_bill(&self, debt: usize) -> Option<Number> {
        let firms = self.debts[debt].firms;
        let is_read = |it: &Event| {
            (0..2).all(|role| it.is_shown[role] || self.firms[firms[role]].habit.files != Files::Bank)
        };
        let is_paid =
            |it: &&Debt| it.ended.is_some() && !it.events.is_empty() && it.events.iter().all(is_read);
        let bills = self.firms[firms[DEBTOR]].halves.iter().rev().map(|it| &self.debts[it.debt]);
        bills
            .filter(|it| it.firms == firms && it.id != debt)
            .find(is_paid)
            .map(|it| Number { debt: it.id, edition: 0 })
    }

    pub fn command(&mut self, firm: usize, computer: usize, line: &str, word: Word) -> Report {
        let before = self.firms[firm].office.sequence();
        let report = self.firms[firm].office.run(computer, line);
        self.note(firm, computer, line, word, before, &report);
        report
    }

    /// A word counts once the servers have admitted its book. Files that a later sending has overtaken never do.
    pub fn note(
        &mut self,
        firm: usize,
        computer: usize,
        line: &str,
        word: Word,
        before: Option<u64>,
        report: &Report,
    ) {
        let verb = line.split_whitespace().next().unwrap();
        let outcome = report.error().map_or(String::new(), |code| format!(": {code}"));
        let message = report.0["error"]["message"].as_str().unwrap_or_default();
        self.tell(
            About::Firm(firm),
            format!("{} on computer {computer}: {line}{outcome} {message:.200}", id(firm)),
        );
        self.count(format!("{verb}{outcome}"), 1);

        let firm = &mut self.firms[firm];
        if firm.is_cut_off {
            firm.queues[computer].push(word);
            return;
        }
        let has_saved = firm.office.sequence() != before;
        let queued = if has_saved { std::mem::take(&mut firm.queues[computer]) } else { Vec::new() };
        *self.tally.entry("changes saved from a queue".into()).or_default() += queued.len() as i64;
        let is_taken = report.error().is_none_or(|code| code == "no_figure");
        for Word { claims, whole } in queued.into_iter().chain(is_taken.then_some(word)) {
            if whole.is_none_or(|it| it > firm.last_whole_saved) {
                firm.last_whole_saved = whole.unwrap_or(firm.last_whole_saved);
                claims.into_iter().for_each(|(half, claim)| ledger::take(&mut self.debts, half, claim));
            }
        }
    }
}
