//! All that can happen next.

use std::array::from_fn;

use gridlock_client::rules::Sheet;

use crate::{
    accounts::{Amounts, Entry, LINES, NONE, NUMBERS, sum},
    program::{key, model_day},
    world::{DEBTOR, LEASE, RUNS, World},
};

/// So many entries may wait for a firm to enter them.
const MAX_POST: usize = 6;

/// What may happen.
#[derive(Clone, Copy)]
pub struct Scene {
    /// Otherwise the creditor agrees to anything, which is the worst that it can do.
    pub two_firms: bool,
    pub einvoices: bool,
    /// Credit notes, corrections, reissues, merges, splits and reused numbers.
    pub corrections: bool,
    /// Withdrawals, pay days, payments by the routine, and files that lack invoices.
    pub routine: bool,
    /// Payments at any time.
    pub careless: bool,
    /// Sendings that are admitted later or never, a second computer, and lost folders.
    pub crashes: bool,
    pub thief: bool,
    /// A false `--booked-through`, and old files with new times.
    pub lies: bool,
    /// Each firm enters documents and payments when it likes.
    pub lag: bool,
    /// The account lies in two files. A third, which is written at its own times, has the receivable on which the runs
    /// set off as much.
    pub several_exports: bool,
    /// The ledger's invoices come as e-invoices too.
    pub mixed_kinds: bool,
    pub choices: bool,
    /// The newest book is one of release f74d5809.
    pub upgrade: bool,
    pub blind: Option<Blind>,
}

/// A fact that is kept from the rules, to show that the search then finds a fault.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Blind {
    Setoffs,
    RunsInProgress,
    MissingStatements,
    MissingBooks,
    DatesOfFiles,
    Credits,
    Theft,
    BooksAtHand,
    LostBooks,
    EarlierAmounts,
    LaterBooks,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Command {
    SendFresh,
    /// The same, and the person says that it is up to date.
    SendAsStated,
    WatchFresh,
    SendOld(usize),
    WatchOld(usize),
    WatchWithout(usize),
    WatchWithoutNotes,
    SendSayingAllIsBooked,
    WatchTouched(usize),
    Add(usize),
    Withdraw(usize),
    PayDay(usize),
    /// An offer that ends on its own day, or else the usual.
    ChooseShort(bool),
    /// For how many days before its pay day an invoice drops out.
    ChooseMargin(Option<u16>),
    /// Puts back what a fresh start has left in doubt.
    EndTheDoubt,
    Retry,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Happen(Entry),
    /// An e-invoice, the number that its credit note names, and whether the new one comes at once.
    Reissue(usize, usize, bool),
    /// An e-invoice, and the number that its correction names.
    Correct(usize, usize),
    PayByTheRoutine(usize),
    Enter(usize),
    Book(usize),
    Allocate(usize, usize),
    Tidy,
    /// An e-invoice beside the ledger is thrown away.
    Discard(usize),
    Export(usize),
    ExportReceivables,
    Do(usize, Command),
    /// The program dies with its book under way.
    Crash(usize, Command),
    Admit(usize),
    QueueUndo(usize),
    OtherComputer(usize),
    LoseFolder(usize),
    Steal {
        is_readable: bool,
    },
    NewKey,
    Upgrade,
    Close,
    Publish(Amounts),
    Night(Amounts),
}

impl Scene {
    pub const PLAIN: Self = Self {
        two_firms: false,
        einvoices: false,
        corrections: false,
        routine: false,
        careless: false,
        crashes: false,
        thief: false,
        lies: false,
        lag: false,
        several_exports: false,
        mixed_kinds: false,
        choices: false,
        upgrade: false,
        blind: None,
    };

    pub fn firms(&self) -> std::ops::Range<usize> {
        0..1 + usize::from(self.two_firms)
    }
}

impl Blind {
    pub const ALL: [Self; 11] = [
        Self::Setoffs,
        Self::RunsInProgress,
        Self::MissingStatements,
        Self::MissingBooks,
        Self::DatesOfFiles,
        Self::Credits,
        Self::Theft,
        Self::BooksAtHand,
        Self::LostBooks,
        Self::EarlierAmounts,
        Self::LaterBooks,
    ];
}

impl Step {
    pub fn usual_weight(self) -> f64 {
        match self {
            Self::Do(..) | Self::PayByTheRoutine(_) => 5.0,
            Self::Enter(_) | Self::NewKey => 3.0,
            Self::Steal { .. } | Self::Upgrade => 0.15,
            _ => 1.0,
        }
    }
}

impl World {
    pub fn steps(&self) -> Vec<Step> {
        let scene = self.scene;
        let mut steps = Vec::with_capacity(64);
        if self.post.len() <= MAX_POST {
            self.trade(&mut steps);
        }
        steps.extend(scene.einvoices.then_some(Step::Tidy));
        steps.extend(scene.several_exports.then_some(Step::ExportReceivables));
        let beside =
            (0..NUMBERS).filter(|&it| scene.mixed_kinds && self.firms[DEBTOR].accounts.beside[it] > 0);
        steps.extend(beside.map(Step::Discard));
        scene.firms().for_each(|who| self.office_work(who, &mut steps));
        if scene.thief {
            steps.extend([true, false].map(|is_readable| Step::Steal { is_readable }));
            steps.extend(self.is_stolen.then_some(Step::NewKey));
        }
        steps.extend((scene.upgrade && self.could_be_of_the_first_release()).then_some(Step::Upgrade));
        self.runs(&mut steps);
        steps
    }

    fn unused(&self) -> Option<usize> {
        (0..NUMBERS).find(|&number| self.issued[number] == 0)
    }

    fn open(&self) -> impl Iterator<Item = usize> {
        (0..NUMBERS).filter(|&number| self.firms[DEBTOR].accounts.amounts[number] > 0)
    }

    fn trade(&self, steps: &mut Vec<Step>) {
        let scene = self.scene;
        let debtor = &self.firms[DEBTOR];
        for amount in 1..=1 + i8::from(scene.einvoices) {
            steps.extend(self.unused().map(|number| Step::Happen(Entry::Invoice(number, amount))));
        }
        for number in self.open() {
            match (scene.corrections, scene.einvoices) {
                (true, true) => self.notes(number, steps),
                (true, false) => self.moves(number, steps),
                (false, _) => {}
            }
            let all = if scene.einvoices { self.payable(number) } else { debtor.accounts.amounts[number] };
            let amounts = (1..=all).filter(|&it| it == all || (it == 1 && !scene.einvoices));
            let amounts = amounts.filter(|_| scene.careless && self.truth.paid < 6);
            steps.extend(amounts.map(|amount| Step::Happen(Entry::Payment(number, amount))));
            if scene.routine && debtor.entered == self.post.len() && self.run_to_book(number).is_some() {
                steps.push(Step::PayByTheRoutine(number));
            }
        }
    }

    fn notes(&self, number: usize, steps: &mut Vec<Step>) {
        let debtor = &self.firms[DEBTOR];
        if self.truth.debt >= self.truth.billed[number] {
            let has_none =
                |&it: &usize| debtor.accounts.credits[it] + debtor.newest.slots.said.credits[it] == 0;
            for named in [number, usize::from(number == 0), NONE].into_iter().filter(has_none) {
                steps.push(Step::Reissue(number, named, false));
                steps.extend(self.unused().map(|_| Step::Reissue(number, named, true)));
            }
        }
        if debtor.accounts.corrections[number].is_none() {
            steps.extend([number, NONE].map(|named| Step::Correct(number, named)));
        }
    }

    fn moves(&self, number: usize, steps: &mut Vec<Step>) {
        if self.truth.debt > 0 {
            steps.extend([number, NONE].map(|it| Step::Happen(Entry::Credit(it, 1))));
        }
        for to in (0..NUMBERS).filter(|&to| to != number && self.unused().is_none_or(|it| to <= it)) {
            steps.push(Step::Happen(Entry::Move(number, to, 9)));
            if self.firms[DEBTOR].accounts.amounts[number] > 1 {
                steps.push(Step::Happen(Entry::Move(number, to, 1)));
            }
        }
    }

    fn office_work(&self, who: usize, steps: &mut Vec<Step>) {
        let scene = self.scene;
        let firm = &self.firms[who];
        let accounts = &firm.accounts;
        if !scene.einvoices {
            steps.extend((accounts.booked < self.published).then_some(Step::Book(who)));
            let fits = |&number: &usize| accounts.credits[NONE] > 0 && accounts.amounts[number] > 0;
            steps.extend((0..NUMBERS).filter(fits).map(|number| Step::Allocate(who, number)));
        }
        let rows = self.open().filter_map(|number| Some((number, firm.newest.sheet.rows.get(&key(number))?)));
        for (number, row) in rows.filter(|_| scene.routine && who == DEBTOR) {
            let is_corrected = accounts.corrections[number].is_some();
            steps.extend((!row.is_open() && !is_corrected).then_some(Step::QueueUndo(number)));
        }
        let commands = self.commands(who);
        steps.extend(commands.iter().map(|&command| Step::Do(who, command)));
        steps.push(Step::Export(who));
        steps.extend((firm.entered < self.post.len()).then_some(Step::Enter(who)));
        if scene.crashes {
            match firm.under_way {
                None => steps.extend(commands.iter().map(|&command| Step::Crash(who, command))),
                Some(_) => steps.push(Step::Admit(who)),
            }
            steps.extend([Step::OtherComputer(who), Step::LoseFolder(who)]);
        }
    }

    fn commands(&self, who: usize) -> Vec<Command> {
        use Command::*;

        let scene = self.scene;
        let firm = &self.firms[who];
        let mut commands = vec![SendFresh, WatchFresh, Retry];
        let Sheet { rows, marks_lost_on, .. } = &*firm.newest.sheet;
        commands.extend(rows.values().any(|row| row.lowest_cents.is_some()).then_some(SendAsStated));
        commands.extend((marks_lost_on.is_some() && firm.newest.disowned.is_none()).then_some(EndTheDoubt));
        for place in (0..3).filter(|&place| firm.snapshots[place].is_some()) {
            commands.push(WatchOld(place));
            commands.extend((!scene.einvoices).then_some(SendOld(place)));
            commands.extend(scene.lies.then_some(WatchTouched(place)));
        }
        commands
            .extend((scene.lies && firm.accounts.booked < self.published).then_some(SendSayingAllIsBooked));
        if scene.einvoices && self.may_lack_its_notes(who) {
            commands.push(WatchWithoutNotes);
        }
        commands.extend(
            self.unused()
                .filter(|_| !scene.einvoices && scene.crashes && self.post.len() <= MAX_POST)
                .map(Add),
        );
        let is_listed =
            |&number: &usize| firm.newest.sheet.rows.get(&key(number)).is_some_and(|it| it.invoice.is_some());
        for number in self.open().filter(is_listed).filter(|_| scene.routine && who == DEBTOR) {
            commands.extend([Withdraw(number), PayDay(number), WatchWithout(number)]);
        }
        if scene.choices {
            commands.extend([true, false].map(ChooseShort));
            commands.extend([None, Some(7), Some(40)].map(ChooseMargin));
        }
        commands
    }

    /// A folder that has lacked a credit note for longer than the lease is no true account.
    fn may_lack_its_notes(&self, who: usize) -> bool {
        let firm = &self.firms[who];
        let is_recent = |it: usize| model_day(firm.newest.slots.said.notes_seen[it]) + LEASE >= self.today;
        let has_notes =
            sum(firm.accounts.credits) > 0 || firm.accounts.corrections.iter().any(Option::is_some);
        has_notes && (0..LINES).all(|it| firm.accounts.credits[it] == 0 || is_recent(it))
    }

    fn runs(&self, steps: &mut Vec<Step>) {
        let may_close = (self.today as usize) < RUNS;
        steps.extend((may_close && self.pending() < 2).then_some(Step::Close));
        if may_close || self.pending() > 0 {
            let matched = self.matched();
            let mut results = vec![[0; LINES]];
            for (number, &most) in matched.iter().enumerate().take(NUMBERS) {
                let with =
                    |result: &Amounts, amount| from_fn(|it| if it == number { amount } else { result[it] });
                let more = (1..=most).flat_map(|amount| results.iter().map(move |it| with(it, amount)));
                results.extend(Vec::from_iter(more));
            }
            steps.extend(results.into_iter().map(if self.pending() > 0 {
                Step::Publish
            } else {
                Step::Night
            }));
        }
    }
}
