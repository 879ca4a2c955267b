//! The true debts, each firm's late view of them, and what it has told its program. The product is shown none of this.

use std::collections::BTreeSet;

use fastrand::Rng;

/// Whatever has a value for each of a debt's firms has the debtor's first, as `Side::BOTH` does.
pub const DEBTOR: usize = 0;
pub const CREDITOR: usize = 1;

/// One firm's side of a debt.
#[derive(Clone, Copy, PartialEq)]
pub struct Half {
    pub debt: usize,
    pub role: usize,
}

/// A debt's number, and how often it had been billed anew by then.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Number {
    pub debt: usize,
    pub edition: usize,
}

impl std::fmt::Display for Number {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(f, "RE{}{:02}", 1000 + self.debt, self.edition)
    }
}

impl Number {
    pub fn parse(text: &str) -> Self {
        let digits: usize = text.strip_prefix("RE").unwrap().parse().unwrap();
        Self { debt: digits / 100 - 1000, edition: digits % 100 }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    Payment,
    Credit,
    /// A note cancels the invoice, and another takes its place.
    Reissue,
}

/// How an e-invoice asks to be paid.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Means {
    Unsaid,
    Transfer,
    /// Its supplier collects what is left on the day when it is due.
    Debit,
}

pub struct Event {
    pub kind: Kind,
    pub day: i32,
    /// By which the debt falls.
    pub cents: i64,
    /// The day from which each firm's accounts or folder have it.
    pub entered: [i32; 2],
    /// The number that its note or bank entry gives, which for a payment may be wrong.
    pub names: Option<Number>,
    /// The amount of that note or entry.
    pub stated_cents: i64,
    /// It is entered on no invoice.
    pub is_on_account: bool,
    /// The firm's bank gives a party that it does not know.
    pub has_a_strange_name: [bool; 2],
    /// A saved book knew of it, in any way.
    pub is_shown: [bool; 2],
    /// One knew of its note or bank entry.
    pub is_in_evidence: [bool; 2],
}

/// What a firm's saved books have been told of a debt.
#[derive(Default)]
pub struct Told {
    /// Its last word made the debt larger than it was.
    pub is_false: bool,
    listed: BTreeSet<Number>,
    last_listed: Option<Number>,
    /// Those of the listed that have left the files, and have not been confirmed since.
    left: BTreeSet<Number>,
    /// Likewise those that went through `pay`.
    paid: BTreeSet<Number>,
}

impl Told {
    /// Whether its last files have this number.
    pub fn has(&self, number: Number) -> bool {
        self.last_listed == Some(number)
    }
}

/// What a command says of one debt.
#[derive(Clone, Copy)]
pub enum Claim {
    /// An amount, which was too high or not when it was given.
    States {
        is_false: bool,
    },
    /// All the files, in which it has this number or none.
    Lists(Option<Number>),
    /// An amount that has this event in it.
    Shows(usize),
    /// The note or bank entry of this event.
    Evidence(usize),
    Pays(Number),
    Confirms {
        number: Number,
        is_by_number: bool,
    },
}

pub struct Debt {
    pub id: usize,
    pub firms: [usize; 2],
    pub cents: i64,
    pub issued: i32,
    pub due: i32,
    pub means: Means,
    pub entered: [i32; 2],
    pub pay_day: i32,
    /// When its debtor was done with it.
    pub ended: Option<i32>,
    pub events: Vec<Event>,
    /// Runs and cents, from each run's close on.
    pub setoffs: Vec<(u64, i64)>,
    pub told: [Told; 2],
    /// It has been taken out of the firm's folder as paid.
    pub was_removed: [bool; 2],
    /// Its own, so that what happens to it does not depend on what was set off elsewhere.
    pub luck: Rng,
}

impl Debt {
    pub fn true_cents(&self) -> i64 {
        self.cents - self.events.iter().map(|it| it.cents).sum::<i64>() - self.set_off_after(0)
    }

    pub fn set_off_after(&self, run: u64) -> i64 {
        self.setoffs.iter().filter(|it| it.0 > run).map(|it| it.1).sum()
    }

    pub fn set_off_through(&self, run: u64) -> i64 {
        self.set_off_after(0) - self.set_off_after(run)
    }

    /// A firm enters a debt's events in their order.
    pub fn entered(&self, role: usize, today: i32) -> &[Event] {
        &self.events[..self.events.partition_point(|it| it.entered[role] <= today)]
    }

    pub fn has_entered_all(&self, role: usize, today: i32) -> bool {
        self.entered[role] <= today && self.entered(role, today).len() == self.events.len()
    }

    /// Its number and face value after these events.
    pub fn invoice(&self, events: &[Event]) -> (Number, i64) {
        let reissues = || events.iter().filter(|it| it.kind == Kind::Reissue);
        let face = self.cents - reissues().map(|it| it.cents).sum::<i64>();
        (Number { debt: self.id, edition: reissues().count() }, face)
    }

    pub fn numbers(&self) -> impl Iterator<Item = Number> {
        (0..=self.invoice(&self.events).0.edition).map(|edition| Number { debt: self.id, edition })
    }

    /// What a person takes for open after the setoffs through `run`. A debtor knows its payments before it enters them.
    pub fn believed_cents(&self, role: usize, today: i32, run: u64) -> i64 {
        let is_known =
            |it: &&Event| it.entered[role] <= today || (role == DEBTOR && it.kind == Kind::Payment);
        self.cents
            - self.events.iter().filter(is_known).map(|it| it.cents).sum::<i64>()
            - self.set_off_through(run)
    }

    /// The word that `cents` are open after the setoffs through `run`.
    pub fn claim(&self, cents: i64, run: u64) -> Claim {
        Claim::States { is_false: cents - self.set_off_after(run) > self.true_cents().max(0) }
    }

    /// The firm's last word was false, or its program has not been shown a change.
    pub fn is_misinformed(&self, role: usize) -> bool {
        self.told[role].is_false || self.events.iter().any(|it| !it.is_shown[role])
    }

    /// Nothing excuses a number that went through `pay` or left the files.
    pub fn is_excused(&self, role: usize, number: Number) -> bool {
        let Told { left, paid, .. } = &self.told[role];
        self.is_misinformed(role) && !left.contains(&number) && !paid.contains(&number)
    }
}

/// Notes what a saved book has been told.
pub fn take(debts: &mut [Debt], Half { debt, role }: Half, claim: Claim) {
    let quotes_a_false_word = |event: usize| {
        let quoted = debts[debt].events[event].names.filter(|it| it.debt != debt);
        quoted.is_some_and(|it| debts[it.debt].told[role].is_false)
    };
    let is_misled = matches!(claim, Claim::Evidence(event) if quotes_a_false_word(event));
    let Debt { told, events, .. } = &mut debts[debt];
    let told = &mut told[role];
    match claim {
        Claim::States { is_false } => told.is_false = is_false,
        Claim::Lists(number) => {
            told.left.extend(told.listed.iter().filter(|&&it| Some(it) != number));
            told.listed.extend(number);
            told.last_listed = number;
        }
        Claim::Shows(event) => events[event].is_shown[role] = true,
        Claim::Evidence(event) => {
            events[event].is_shown[role] = true;
            // It overrules the word before it, unless it quotes another bill that the firm has falsely called open.
            if !std::mem::replace(&mut events[event].is_in_evidence[role], true) {
                told.is_false = is_misled;
            }
        }
        Claim::Pays(number) => _ = told.paid.insert(number),
        Claim::Confirms { number, is_by_number } => {
            told.left.remove(&number);
            told.paid.retain(|&it| it != number || !is_by_number);
        }
    }
}
