//! A debtor and a creditor, a bank and the servers. Run n closes at the end of day n.

use std::{array::from_fn, rc::Rc};

use gridlock_client::rules::{Moment, Sheet};

use crate::{
    accounts::{Accounts, Amounts, Entry, LINES, NONE, NUMBERS, Snapshot, sum},
    oracles::{Fault, Promise, Said, Truth},
    program::thiefs_sheet,
    steps::{Blind, Scene, Step},
};

pub const DEBTOR: usize = 0;
pub const RUNS: usize = 12;
/// A day here stands for 30, so a file counts on its own day and the next.
pub const LEASE: i8 = 1;
/// Servers keep the statements of so many runs.
pub const KEPT: i8 = 2;

#[derive(Clone, Default)]
pub struct Book {
    pub sheet: Rc<Sheet>,
    pub slots: Slots,
    pub made_for: i8,
    pub is_overtaken: bool,
    /// When its key was replaced.
    pub disowned: Option<Moment>,
    /// The oracles': what saving it promises. A number, and a pay day or 0 for a withdrawal.
    pub promises: Option<(usize, i8)>,
}

#[derive(Clone, Copy, Default)]
pub struct Slots {
    /// Servers take off each setoff that was published after the book was made.
    pub amounts: Amounts,
    pub last_days: Amounts,
    pub exists: bool,
    pub is_unreadable: bool,
    /// Which of the firm's computers have it.
    pub is_on: [bool; 2],
    /// The oracles'.
    pub is_under_a_stolen_key: bool,
    pub said: Said,
}

#[derive(Clone, Default)]
pub struct Computer {
    /// One bit for each run whose statement it has.
    pub fetched: u16,
    /// The sheets of the books that were saved from here.
    pub sheets: Vec<Rc<Sheet>>,
}

#[derive(Clone, Default)]
pub struct Firm {
    pub accounts: Accounts,
    /// How much of the post it has entered.
    pub entered: usize,
    /// Counts its exports and additions.
    pub serial: i8,
    /// The last two, and the very first.
    pub snapshots: [Option<Snapshot>; 3],
    /// The first is in use.
    pub computers: [Computer; 2],
    /// The runs in which it had a book, and those in which that cannot be read.
    pub took_part: u16,
    pub unreadable: u16,
    /// The oracles': those in which it was under a stolen key.
    pub stolen: u16,
    pub newest: Book,
    pub sequence: usize,
    pub running: [Slots; 2],
    pub under_way: Option<Book>,
}

#[derive(Clone, Copy, Default)]
pub struct Statement {
    pub setoffs: Amounts,
    pub remainders: Amounts,
}

#[derive(Clone)]
pub struct World {
    pub scene: Scene,
    pub today: i8,
    /// Counts all that happens, so that no two things have the same time.
    pub tick: u64,
    pub published: i8,
    pub firms: [Firm; 2],
    pub statements: [Statement; RUNS],
    /// What a firm has yet to enter.
    pub post: Vec<Entry>,
    /// The day on which each number was last issued, or 0.
    pub issued: Amounts,
    /// The debtor's last export of its receivable.
    pub receivables: Option<Snapshot>,
    /// Its number, and whether a book has been saved since.
    pub queued_undo: Option<(usize, bool)>,
    pub is_stolen: bool,
    pub truth: Truth,
}

impl Slots {
    pub fn live(&self, day: i8) -> Amounts {
        from_fn(|number| if self.last_days[number] >= day { self.amounts[number] } else { 0 })
    }
}

impl World {
    /// Number 0 is open at 2, and number 1 at 1.
    pub fn new(scene: Scene) -> Self {
        let mut world = Self {
            scene: Scene { lag: false, ..scene },
            today: 1,
            tick: 1,
            published: 0,
            firms: Default::default(),
            statements: Default::default(),
            post: Vec::new(),
            issued: [0; LINES],
            receivables: None,
            queued_undo: None,
            is_stolen: false,
            truth: Truth::default(),
        };
        world.happen(Entry::Invoice(0, 2));
        world.happen(Entry::Invoice(1, 1));
        Self { scene, ..world }
    }

    /// How many runs are closed and not published.
    pub fn pending(&self) -> usize {
        (self.today - 1 - self.published) as usize
    }

    pub fn set_off(&self) -> Amounts {
        from_fn(|number| self.statements.iter().map(|it| it.setoffs[number]).sum())
    }

    pub fn take(&mut self, step: Step) -> Result<(), Fault> {
        self.tick += 1;
        match step {
            Step::Happen(entry) => {
                self.truth.was_careless |= matches!(entry, Entry::Payment(..));
                self.happen(entry);
            }
            Step::Reissue(number, named, at_once) => {
                let amount = self.truth.billed[number];
                self.happen(Entry::Credit(named, amount));
                if at_once {
                    self.happen(Entry::Invoice(
                        self.issued.iter().position(|&day| day == 0).unwrap(),
                        amount,
                    ));
                }
            }
            Step::Correct(number, named) => self.firms[DEBTOR].accounts.corrections[number] = Some(named),
            Step::PayByTheRoutine(number) => self.pay_by_the_routine(number),
            Step::Enter(who) => self.enter(who),
            Step::Book(who) => self.book_through(who, self.firms[who].accounts.booked + 1),
            Step::Allocate(who, number) => {
                let accounts = &mut self.firms[who].accounts;
                let credit = std::mem::take(&mut accounts.credits[NONE]);
                accounts.lower(number, credit);
                self.tidy_beside_the_ledger(who, number);
            }
            Step::Tidy => {
                let lines = self.lines();
                let settled = (0..LINES).filter(|&number| lines[number] == 0 || sum(lines) == 0);
                settled.for_each(|number| self.firms[DEBTOR].accounts.discard(number));
            }
            Step::Discard(number) => self.firms[DEBTOR].accounts.beside[number] = 0,
            Step::Export(who) => _ = self.export(who),
            Step::ExportReceivables => self.receivables = Some(self.snapshot(DEBTOR)),
            Step::Do(who, command) => {
                let book = self.make(who, command)?.book;
                self.admit(who, book);
            }
            Step::Crash(who, command) => self.firms[who].under_way = Some(self.make(who, command)?.book),
            Step::Admit(who) => {
                let book = self.firms[who].under_way.take().unwrap();
                self.admit(who, book);
            }
            Step::QueueUndo(number) => {
                self.queued_undo = Some((number, false));
                self.truth.lift(number);
            }
            Step::OtherComputer(who) => self.change_computer(who, false),
            Step::LoseFolder(who) => self.change_computer(who, true),
            Step::Steal { is_readable } => self.steal(is_readable),
            Step::NewKey => {
                self.is_stolen = false;
                self.truth.replace_key();
                self.firms[DEBTOR].newest.disowned = Some(self.now());
                self.firms[DEBTOR].under_way = None;
            }
            Step::Upgrade => self.upgrade(),
            Step::Close => self.close(),
            Step::Publish(setoffs) => self.publish(setoffs)?,
            Step::Night(setoffs) => {
                self.close();
                self.publish(setoffs)?;
            }
        }
        Ok(())
    }

    /// What is left of each e-invoice in the folder.
    fn lines(&self) -> Amounts {
        let Accounts { amounts, credits, .. } = &self.firms[DEBTOR].accounts;
        let set_off = self.set_off();
        from_fn(|it| amounts[it] - credits[it] - if amounts[it] > 0 { set_off[it] } else { 0 })
    }

    pub fn payable(&self, number: usize) -> i8 {
        let accounts = &self.firms[DEBTOR].accounts;
        match self.scene.einvoices {
            true => self.lines()[number].min(sum(self.lines())),
            false => accounts.amounts[number].min(accounts.balance()),
        }
    }

    pub fn happen(&mut self, entry: Entry) {
        if let Entry::Invoice(number, _) | Entry::Move(_, number, _) = entry {
            self.issued[number] = self.today;
        }
        self.truth.note(entry);
        self.post.push(entry);
        if !self.scene.lag {
            self.scene.firms().for_each(|who| self.enter_all(who));
        }
    }

    pub fn enter_all(&mut self, who: usize) {
        while self.firms[who].entered < self.post.len() {
            self.enter(who);
        }
    }

    fn enter(&mut self, who: usize) {
        let balance = sum(self.lines());
        let firm = &mut self.firms[who];
        let entry = self.post[firm.entered];
        if self.scene.einvoices {
            firm.accounts.enter_in_the_folder(entry, balance);
        } else {
            firm.accounts.enter_in_the_ledger(entry);
        }
        if let (Entry::Move(from, to, _), DEBTOR) = (entry, who) {
            for number in [from, to] {
                self.truth.moved_at[number] = firm.serial + 1;
                self.truth.lift(number);
            }
        }
        firm.entered += 1;
        if let Entry::Credit(number, _) | Entry::Move(number, ..) | Entry::Payment(number, _) = entry {
            self.tidy_beside_the_ledger(who, number);
        }
        if self.scene.firms().all(|who| self.firms[who].entered > 0) {
            self.post.remove(0);
            self.scene.firms().for_each(|who| self.firms[who].entered -= 1);
        }
    }

    /// Only unpaid e-invoices are kept, unless a saved book has seen the ledger take one's place.
    fn tidy_beside_the_ledger(&mut self, who: usize, number: usize) {
        let firm = &mut self.firms[who];
        if self.scene.thief || !firm.newest.slots.said.was_in_both[number] {
            firm.accounts.beside[number] = 0;
        }
    }

    pub fn book_through(&mut self, who: usize, run: i8) {
        let accounts = &mut self.firms[who].accounts;
        while accounts.booked < run {
            accounts.booked += 1;
            let setoffs = self.statements[accounts.booked as usize].setoffs;
            (0..NUMBERS).for_each(|number| accounts.lower(number, setoffs[number]));
        }
    }

    fn pay_by_the_routine(&mut self, number: usize) {
        self.enter_all(DEBTOR);
        if !self.scene.einvoices {
            self.book_through(DEBTOR, self.run_to_book(number).unwrap());
        }
        let amount = self.payable(number);
        if amount > 0 {
            self.truth.was_careless |= self.is_stolen;
            self.happen(Entry::Payment(number, amount));
            self.enter_all(DEBTOR);
        }
    }

    pub fn snapshot(&mut self, who: usize) -> Snapshot {
        self.tick += 1;
        let firm = &self.firms[who];
        Snapshot { accounts: firm.accounts, serial: firm.serial, day: self.today, tick: self.tick }
    }

    pub fn export(&mut self, who: usize) -> Snapshot {
        self.firms[who].serial += 1;
        let snapshot = self.snapshot(who);
        let [last, before, first] = self.firms[who].snapshots;
        self.firms[who].snapshots = [Some(snapshot), last, first.or(before)];
        snapshot
    }

    fn change_computer(&mut self, who: usize, is_lost: bool) {
        let firm = &mut self.firms[who];
        if is_lost {
            firm.computers[0] = Computer::default()
        } else {
            firm.computers.reverse()
        }
        let books = firm.under_way.iter_mut().chain([&mut firm.newest]).map(|book| &mut book.slots);
        for slots in books.chain(&mut firm.running) {
            if is_lost { slots.is_on[0] = false } else { slots.is_on.reverse() }
        }
        if who == DEBTOR {
            self.truth.leave_the_folder();
        }
    }

    /// The thief offers all that was ever billed, drops every mark, and says that all is booked.
    fn steal(&mut self, is_readable: bool) {
        let amounts = self.truth.billed.map(|it| it.min(3));
        let slots = Slots {
            amounts,
            last_days: [i8::MAX; LINES],
            exists: true,
            is_unreadable: !is_readable,
            is_on: [false; 2],
            is_under_a_stolen_key: true,
            said: self.firms[DEBTOR].newest.slots.said,
        };
        let sheet = if is_readable { thiefs_sheet(self, amounts) } else { Sheet::default() };
        self.is_stolen = true;
        self.admit(DEBTOR, Book { sheet: sheet.into(), slots, made_for: self.today, ..Book::default() });
    }

    /// Servers take a book only for the open run, and only on top of the one that it was made from.
    fn admit(&mut self, who: usize, mut book: Book) {
        if book.made_for < self.today || (book.is_overtaken && self.scene.blind != Some(Blind::LaterBooks)) {
            return;
        }
        if let Some((number, day)) = book.promises.take()
            && self.truth.moved_at[number] <= book.slots.said.serial
        {
            let (days, run) = if day == 0 {
                (self.today..=self.today + LEASE, self.today - 1)
            } else {
                (day..=day, day - 1)
            };
            self.truth.promises[number] = Some(Promise { days, run, is_at_hand: book.slots.is_on[0] });
        }
        let firm = &mut self.firms[who];
        for (computer, _) in firm.computers.iter_mut().zip(book.slots.is_on).filter(|(_, has_it)| *has_it) {
            computer.sheets.push(book.sheet.clone());
        }
        firm.sequence += 1;
        firm.newest = Book { is_overtaken: false, ..book };
        firm.under_way.iter_mut().for_each(|it| it.is_overtaken = true);
        self.queued_undo.iter_mut().for_each(|(_, is_overtaken)| *is_overtaken |= who == DEBTOR);
    }

    fn close(&mut self) {
        let pending = self.pending();
        self.firms.iter_mut().for_each(|firm| firm.running[pending] = firm.newest.slots);
        self.today += 1;
    }

    /// What the next run to be published can set off.
    pub fn matched(&self) -> Amounts {
        let slots = |firm: &Firm| if self.pending() > 0 { firm.running[0] } else { firm.newest.slots };
        let [ours, theirs] = self.firms.each_ref().map(|firm| slots(firm).live(self.published + 1));
        from_fn(
            |number| if !self.scene.two_firms || ours[number] == theirs[number] { ours[number] } else { 0 },
        )
    }

    fn publish(&mut self, setoffs: Amounts) -> Result<(), Fault> {
        let matched = self.matched();
        let ran = self.firms.each_ref().map(|firm| firm.running[0]);
        self.published += 1;
        let remainders = from_fn(|number| matched[number] - setoffs[number]);
        self.statements[self.published as usize] = Statement { setoffs, remainders };
        for firm in &mut self.firms {
            firm.took_part |= u16::from(firm.running[0].exists) << self.published;
            firm.unreadable |= u16::from(firm.running[0].is_unreadable) << self.published;
            firm.stolen |= u16::from(firm.running[0].is_under_a_stolen_key) << self.published;
            firm.running = [firm.running[1], Slots::default()];
            let under_way = firm.under_way.iter_mut().map(|book| &mut book.slots);
            for slots in under_way.chain([&mut firm.running[0], &mut firm.newest.slots]) {
                slots.amounts = from_fn(|number| (slots.amounts[number] - setoffs[number]).max(0));
            }
        }
        self.check_run(setoffs, ran)
    }
}
