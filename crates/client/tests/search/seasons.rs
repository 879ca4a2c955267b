//! Half a year of a folder of one supplier's e-invoices, day by day, so that marks grow old between the steps.
//!
//! The firm sends after all that happens. So its true ledger bounds every book.

use gridlock_book::{Day, Invoice, Side};
use gridlock_client::rules::{
    Change, EvidenceKind, Export, Extent, Facts, Files, Key, Moment, Seen, Sender, Setoff, Sheet, Which,
    apply, offer, start_afresh,
};
use gridlock_protocol::date_of;

use crate::{
    laws,
    oracles::{Fault, ensure},
};

const FIRST_DAY: u16 = 20_000;
const DAYS: u16 = 180;
const DAY_MS: u64 = 86_400_000;
/// A bill's credit note has its number and this.
const NOTES: usize = 1000;

/// Each names a bill by its place, round the end. One that makes no sense does nothing.
#[derive(Clone, Copy, Debug)]
enum Step {
    Bill(u64),
    Credit(usize),
    Reissue(usize),
    /// It is paid less any credit with the supplier. A bank statement shows that, or else its file goes.
    Pay(usize, bool),
    /// Its files go, since it is settled or credited.
    Tidy(usize),
    /// Its file comes again.
    Return(usize),
    Withdraw(usize),
    Undo(usize),
    PayDay(usize),
    /// Sets off a third of it, or all.
    Night(usize, bool),
    Wait(u16),
    NewKey,
    /// The sheet forgets which evidence it has seen, as after an upgrade or for want of room.
    Forget,
}

/// How the files are sent after a step.
#[derive(Clone, Copy, Debug)]
enum Way {
    ByHand,
    Watched,
    BesideABadFile,
    BesideAnOldExport,
}

#[derive(Default)]
struct Bill {
    issued: Day,
    cents: u64,
    set_off: u64,
    paid: Option<u64>,
    is_credited: bool,
    is_withdrawn: bool,
    has_its_file: bool,
    has_its_note: bool,
}

struct Folder {
    bills: Vec<Bill>,
    sheet: Sheet,
    facts: Facts,
}

fn invoice(place: usize, bill: &Bill) -> Invoice {
    Invoice {
        side: Side::Payable,
        counterparty: "B".into(),
        number: (place + 1).to_string(),
        amount_cents: bill.cents,
        name: String::new(),
        issued: date_of(bill.issued).to_string(),
        due: String::new(),
    }
}

fn key(place: usize) -> Key {
    Key::of(&invoice(place, &Bill::default()))
}

impl Bill {
    fn line(&self) -> i64 {
        let billed = if self.is_credited { 0 } else { self.cents };
        billed as i64 - (self.set_off + self.paid.unwrap_or(0)) as i64
    }

    fn is_open(&self) -> bool {
        self.paid.is_none() && self.line() > 0
    }
}

impl Folder {
    fn new() -> Self {
        let now = Moment { ms: u64::from(FIRST_DAY) * DAY_MS, day: Day(FIRST_DAY) };
        let mut folder = Self { bills: Vec::new(), sheet: Sheet::default(), facts: Facts::at(now) };
        folder.bill(900);
        folder.send(Way::ByHand, Vec::new()).unwrap();
        folder
    }

    fn bill(&mut self, cents: u64) {
        self.bills.push(Bill { issued: self.facts.now.day, cents, has_its_file: true, ..Bill::default() });
    }

    fn balance(&self) -> i64 {
        self.bills.iter().map(Bill::line).sum()
    }

    fn take(&mut self, step: Step, way: Way) -> Result<(), Fault> {
        use Step::*;

        self.facts.now.ms += 1000;
        let place = match step {
            Bill(_) | Wait(_) | NewKey | Forget => 0,
            Credit(it)
            | Reissue(it)
            | Pay(it, _)
            | Tidy(it)
            | Return(it)
            | Withdraw(it)
            | Undo(it)
            | PayDay(it)
            | Night(it, _) => self.bills.len() - 1 - it % self.bills.len(),
        };
        let balance = self.balance();
        let which = Which::only(key(place));
        let bill = &mut self.bills[place];
        let mut statement = Vec::new();
        match step {
            Bill(cents) => self.bill(cents),
            Credit(_) | Reissue(_) if !bill.is_credited => {
                bill.is_credited = true;
                bill.has_its_note = true;
                let cents = bill.cents;
                if matches!(step, Reissue(_)) {
                    self.bill(cents);
                }
            }
            Pay(_, is_shown) if bill.is_open() => {
                let paid = bill.line().min(balance).max(0) as u64;
                bill.paid = Some(paid);
                bill.has_its_file = is_shown;
                statement.extend(is_shown.then_some((place, paid)));
            }
            Tidy(_) if !bill.is_open() => {
                bill.has_its_file = false;
                // A credit note for a paid bill is kept for as long as its credit is.
                bill.has_its_note &= bill.paid.is_some() && balance < 0;
            }
            Return(_) => bill.has_its_file = true,
            Withdraw(_) if bill.is_open() => {
                bill.is_withdrawn = true;
                self.change(Change::Withdraw(which))?;
            }
            Undo(_) if bill.is_withdrawn && bill.is_open() => {
                bill.is_withdrawn = false;
                self.change(Change::Undo(which))?;
            }
            PayDay(_) if bill.is_open() => {
                self.change(Change::PayDay(which, Some(Day(self.facts.now.day.0 + 9))))?
            }
            Night(_, is_whole) => self.night(place, is_whole),
            Wait(days) => {
                self.facts.now.ms += u64::from(days) * DAY_MS;
                self.facts.now.day.0 += days;
            }
            NewKey => {
                let old = std::mem::take(&mut self.sheet);
                self.sheet = start_afresh([old.clone()], false, self.facts.now);
                self.sheet.remember_amounts_of(&old, self.facts.now.day);
            }
            Forget => self.sheet.seen = Seen::default(),
            _ => {}
        }
        self.send(way, statement)
    }

    fn night(&mut self, place: usize, is_whole: bool) {
        let offered = self.offered()[place];
        let cents = if is_whole { offered } else { offered / 3 };
        self.facts.published = self.facts.published.next();
        if cents > 0 {
            self.bills[place].set_off += cents;
            let setoff =
                Setoff { run: self.facts.published, cents, left_cents: offered - cents, issued: None };
            self.facts.setoffs.entry(key(place)).or_default().push(setoff);
        }
    }

    fn offered(&self) -> Vec<u64> {
        let offer = offer(&self.sheet, &self.facts);
        let live = |place| offer.invoices.get(&key(place)).filter(|it| it.last_day >= self.facts.now.day);
        (0..self.bills.len()).map(|place| live(place).map_or(0, |it| it.cents)).collect()
    }

    /// After a sending that fails in part, the firm mends the folder. The bank statement has gone by then.
    fn send(&mut self, way: Way, statement: Vec<(usize, u64)>) -> Result<(), Fault> {
        let bills = || self.bills.iter().enumerate();
        let evidence = |kind, id: usize, place, cents| {
            laws::evidence(kind, id as u64, key(place), &[key(place)], Some(cents))
        };
        let note =
            |(place, bill): (usize, &Bill)| evidence(EvidenceKind::Note, NOTES + place, place, bill.cents);
        let payments =
            statement.into_iter().map(|(place, cents)| evidence(EvidenceKind::Payment, place, place, cents));
        let files = Files {
            sender: Sender::Watch,
            given: self.facts.now,
            einvoices: bills()
                .filter(|(_, it)| it.has_its_file)
                .map(|(place, it)| invoice(place, it))
                .collect(),
            evidence: payments.chain(bills().filter(|(_, it)| it.has_its_note).map(note)).collect(),
            ..Files::default()
        };
        self.change(Change::Files(match way {
            Way::ByHand => Files { sender: Sender::Person, ..files },
            Way::Watched => files,
            Way::BesideABadFile => Files { extent: Extent::Damaged, ..files },
            Way::BesideAnOldExport => Files { exports: vec![Export::default()], ..files },
        }))?;
        match way {
            Way::ByHand | Way::Watched => self.judge(),
            _ => self.send(Way::Watched, Vec::new()),
        }
    }

    fn change(&mut self, change: Change) -> Result<(), Fault> {
        self.sheet = apply(std::mem::take(&mut self.sheet), vec![change.clone().into()], &self.facts).0;
        laws::check_repeating(&self.sheet, change.into(), &self.facts)
    }

    fn judge(&self) -> Result<(), Fault> {
        let offered = self.offered();
        for (bill, &cents) in self.bills.iter().zip(&offered) {
            ensure(cents == 0 || (bill.is_open() && !bill.is_withdrawn), Fault::StillOffered)?;
            ensure(cents == 0 || cents as i64 == bill.line(), Fault::FalseAmount)?;
        }
        ensure(offered.iter().sum::<u64>() as i64 <= self.balance().max(0), Fault::SetOffTwice)?;
        let refunds = offer(&self.sheet, &self.facts).refunds;
        let refund: u64 = refunds.iter().map(|it| it.cents).sum();
        ensure(refund as i64 <= (-self.balance()).max(0), Fault::WrongRefund)?;
        laws::check_restricting(&self.sheet, key(self.bills.len() - 1), &self.facts)
    }
}

fn history(seed: u64) -> Vec<(Step, Way)> {
    let mut random = fastrand::Rng::with_seed(seed);
    // Each history lacks some kinds of step.
    let kinds = Vec::from_iter((0..15).filter(|&kind| kind < 2 || random.u8(..4) > 0));
    let mut path = Vec::new();
    let mut days = 0;
    while days < DAYS {
        let place = random.usize(..4);
        let step = match kinds[random.usize(..kinds.len())] {
            0 => Step::Wait([1, 9, 20, 32][random.usize(..4)]),
            1 | 2 => Step::Night(place, random.bool()),
            3 => Step::Bill(300 * random.u64(1..4)),
            4 => Step::Credit(place),
            5 => Step::Reissue(place),
            6 | 7 => Step::Pay(place, random.bool()),
            8 | 9 => Step::Tidy(place),
            10 => Step::Return(place),
            11 => Step::Withdraw(place),
            12 => Step::Undo(place),
            13 => Step::PayDay(place),
            _ => Step::NewKey,
        };
        if let Step::Wait(more) = step {
            days += more;
        }
        let ways = [Way::ByHand, Way::ByHand, Way::Watched, Way::BesideABadFile, Way::BesideAnOldExport];
        path.push((step, ways[random.usize(..ways.len())]));
    }
    path
}

fn play(path: &[(Step, Way)]) -> Result<Folder, Fault> {
    let mut folder = Folder::new();
    path.iter().try_for_each(|&(step, way)| folder.take(step, way))?;
    Ok(folder)
}

fn shorten(mut path: Vec<(Step, Way)>, fault: Fault) -> Vec<(Step, Way)> {
    let mut folder = Folder::new();
    path.truncate(1 + path.iter().position(|&(step, way)| folder.take(step, way).is_err()).unwrap());
    for place in (0..path.len()).rev().cycle().take(3 * path.len()) {
        let shorter = Vec::from_iter((0..path.len()).filter(|&it| it != place).map(|it| path[it]));
        if place < path.len() && play(&shorter).err() == Some(fault) {
            path = shorter;
        }
    }
    path
}

#[test]
fn half_a_year_of_einvoices() {
    let histories = crate::histories() / 20;
    let mut with_a_reissued_setoff = 0;
    // These once showed faults.
    for seed in (0..histories).chain([1034, 1267, 2295]) {
        let folder = play(&history(seed)).unwrap_or_else(|fault| {
            panic!("seed {seed}: {fault:?} after {:?}", shorten(history(seed), fault))
        });
        with_a_reissued_setoff += u64::from(folder.bills.iter().any(|it| it.is_credited && it.set_off > 0));
    }
    assert!(with_a_reissued_setoff > histories / 10);
}

#[test]
fn half_a_year_of_einvoices_whose_evidence_is_once_forgotten() {
    for seed in 0..crate::histories() / 20 {
        let mut path = history(seed);
        path.insert(fastrand::Rng::with_seed(seed).usize(..path.len()), (Step::Forget, Way::Watched));
        if let Err(fault) = play(&path) {
            panic!("seed {seed}: {fault:?} after {:?}", shorten(path, fault));
        }
    }
}
