//! What is truly owed, what the debtor has been promised, and the faults. The rules are shown none of it.

use std::ops::RangeInclusive;

use gridlock_book::Day;
use gridlock_client::rules::{Doubt, Hold, Reason};

use crate::{
    accounts::{Accounts, Amounts, Entry, LINES, NUMBERS, Snapshot, sum},
    program::{Made, key, real_day},
    steps::{Command, Step},
    world::{DEBTOR, KEPT, LEASE, Slots, Statement, World},
};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    /// Setoffs exceed the debt, less the payments, that a truthful firm's latest saved files knew of.
    SetOffTwice,
    /// The debtor paid by the routine, and setoffs and payments exceed the debt.
    PaidAndSetOff,
    /// A number was set off for more than was ever billed under it, whatever anybody said. That is not promised once a
    /// statement of it is erased, or a thief's book has had it set off.
    NumberSetOffTwice,
    /// After a theft a book offers a bill on days that an earlier book had kept free.
    MarkLost,
    /// A number offers more than an export has shown it to have fallen to, without a person's word. So a copy of an
    /// older export would bring it back.
    CameBack,
    /// A firm whose accounts are up to date is not shown just the refund that is due.
    WrongRefund,
    /// A statement would show less as open than is.
    FalseAmount,
    /// Accounts that are in order are not offered whole.
    Stuck,
    /// An invoice waits for an answer, although no file has given cause for that question.
    NeedlessQuestion,
    /// A command or a file that is given twice does more than it did once.
    ChangedByRepeating,
    /// An invoice is on offer although it has been withdrawn, credited or paid.
    StillOffered,
}

/// The latest that a firm has saved.
#[derive(Clone, Copy, Default)]
pub struct Said {
    pub serial: i8,
    /// The balance before any setoff, and the credits in that.
    pub gross: i8,
    pub credited: i8,
    /// Invoices from after that export, which were added or lay beside it.
    pub since: Amounts,
    /// Of e-invoices: those that were shown, their credit notes, and those that have gone as paid or were corrected.
    pub invoices: Amounts,
    pub credits: Amounts,
    pub notes_seen: [Day; LINES],
    pub paid: [bool; LINES],
    /// An export and an e-invoice have had the number at once.
    pub was_in_both: [bool; LINES],
    /// The amounts of the last true export, and the least of each that has fallen.
    exported: Amounts,
    lowest: [Option<i8>; LINES],
}

/// The debtor may pay on these days, once it has booked that run.
#[derive(Clone)]
pub struct Promise {
    pub days: RangeInclusive<i8>,
    pub run: i8,
    /// The book that made it is in the folder that is in use.
    pub is_at_hand: bool,
}

#[derive(Clone, Default)]
pub struct Truth {
    pub debt: i8,
    pub paid: i8,
    pub credited: i8,
    pub billed: Amounts,
    /// The debtor's serial when each number was last entered anew.
    pub moved_at: Amounts,
    pub promises: [Option<Promise>; NUMBERS],
    /// Those from before the key was replaced and which no person has lifted.
    inherited: [Option<Promise>; NUMBERS],
    pub was_careless: bool,
    /// The accounts in all the files that each firm has given.
    pub given: [Vec<Accounts>; 2],
    pub has_lied: [bool; 2],
    /// A setoff has hit an e-invoice that the firm had thrown away, or a thief's book has overdrawn one. The folder is
    /// then no true account.
    is_folder_false: bool,
}

pub fn ensure(holds: bool, fault: Fault) -> Result<(), Fault> {
    if holds { Ok(()) } else { Err(fault) }
}

impl Truth {
    pub fn note(&mut self, entry: Entry) {
        match entry {
            Entry::Invoice(number, amount) => {
                self.billed[number] += amount;
                self.debt += amount;
            }
            Entry::Credit(_, amount) => {
                self.debt -= amount;
                self.credited += amount;
            }
            Entry::Move(from, to, most) => {
                self.billed[to] = self.billed[to].saturating_add(most.min(self.billed[from]))
            }
            Entry::Payment(_, amount) => self.paid += amount,
        }
    }

    pub fn lift(&mut self, number: usize) {
        self.promises[number] = None;
        self.inherited[number] = None;
    }

    pub fn replace_key(&mut self) {
        self.inherited = std::mem::take(&mut self.promises);
    }

    /// The firm has been told to repeat those whose books are lost.
    pub fn end_the_doubt(&mut self) {
        self.inherited.iter_mut().for_each(|promise| _ = promise.take_if(|it| !it.is_at_hand));
    }

    pub fn leave_the_folder(&mut self) {
        self.promises.iter_mut().chain(&mut self.inherited).flatten().for_each(|it| it.is_at_hand = false);
    }
}

impl Said {
    pub fn note_amounts(&mut self, amounts: Amounts) {
        for number in (0..NUMBERS).filter(|&it| amounts[it] < self.exported[it]) {
            self.lowest[number] = Some(self.lowest[number].unwrap_or(i8::MAX).min(amounts[number]));
        }
        self.exported = amounts;
    }

    pub fn forget_amounts(&mut self) {
        self.exported = [0; LINES];
        self.lowest = [None; LINES];
    }

    /// After these files have been taken. `shown` may lack some of what the firm has.
    pub fn note(&mut self, world: &World, who: usize, shown: &Snapshot) {
        let Accounts { amounts, credits, corrections, beside, gross, credited, .. } = shown.accounts;
        if world.scene.einvoices {
            for number in 0..LINES {
                let is_gone = world.firms[who].accounts.amounts[number] + amounts[number] == 0;
                let is_corrected = amounts[number] > 0 && corrections[number].is_some();
                self.paid[number] |= is_corrected || (is_gone && self.invoices[number] > 0);
                self.invoices[number] = self.invoices[number].max(amounts[number]);
                self.credits[number] = self.credits[number].max(credits[number]);
                if credits[number] > 0 {
                    self.notes_seen[number] = real_day(world.today);
                }
            }
            self.credited = sum(self.credits);
            self.gross = sum(world.truth.billed) - self.credited;
            return;
        }
        if shown.serial > self.serial {
            let was_in_both = std::array::from_fn(|it| beside[it] > 0 && amounts[it] > 0);
            *self = Self { serial: shown.serial, gross, credited, was_in_both, since: [0; LINES], ..*self };
        }
        for number in (0..LINES).filter(|&it| world.scene.mixed_kinds && !shown.accounts.has_entered[it]) {
            self.since[number] = self.since[number].max(beside[number]);
        }
    }
}

impl World {
    /// The run after which the debtor may pay: by a promise, or since even its newest export has run out.
    pub fn run_to_book(&self, number: usize) -> Option<i8> {
        let firm = &self.firms[DEBTOR];
        let promised = self.truth.promises[number].as_ref().filter(|it| it.days.contains(&self.today));
        let has_only_exports = !self.scene.einvoices && !self.scene.mixed_kinds;
        let is_own = has_only_exports && !firm.newest.slots.is_under_a_stolen_key && self.pending() == 0;
        let is_over = |it: Snapshot| {
            let is_saved = it.serial == firm.newest.slots.said.serial && firm.under_way.is_none();
            let is_short = is_saved && !self.scene.thief && firm.newest.sheet.choices.stands_days.is_some();
            it.serial == firm.serial && it.day + if is_short { 0 } else { LEASE } < self.today
        };
        let has_run_out = is_own && firm.snapshots[0].is_some_and(is_over);
        promised
            .map(|it| it.run)
            .or(has_run_out.then_some(self.published))
            .filter(|&run| run <= self.published)
    }

    /// After a run, in which the firms had these books.
    pub fn check_run(&mut self, setoffs: Amounts, ran: [Slots; 2]) -> Result<(), Fault> {
        let set_off = self.set_off();
        let truth = &self.truth;
        for number in (0..NUMBERS).filter(|&number| setoffs[number] > 0) {
            for who in self.scene.firms().filter(|&who| !ran[who].is_under_a_stolen_key) {
                let mut earlier =
                    (1..self.published).filter(|&run| self.statements[run as usize].setoffs[number] > 0);
                let is_kept = |run| run >= self.published - KEPT && self.firms[who].stolen >> run & 1 == 0;
                ensure(
                    set_off[number] <= truth.billed[number] || !earlier.all(is_kept),
                    Fault::NumberSetOffTwice,
                )?;
                if truth.has_lied[who] || truth.is_folder_false {
                    continue;
                }
                let said = ran[who].said;
                ensure(
                    sum(set_off) <= said.gross + sum(said.since) && !said.paid[number],
                    Fault::SetOffTwice,
                )?;
                let credited_since = truth.credited - said.credited;
                let fits = sum(set_off) + truth.paid <= truth.debt + credited_since;
                ensure(fits || who != DEBTOR || truth.was_careless, Fault::PaidAndSetOff)?;
            }
        }
        let is_beyond_the_folder = |number: usize| {
            let amount = self.firms[DEBTOR].accounts.amounts[number];
            setoffs[number] > 0
                && (amount == 0 || (ran[DEBTOR].is_under_a_stolen_key && set_off[number] > amount))
        };
        self.truth.is_folder_false |= self.scene.einvoices && (0..NUMBERS).any(is_beyond_the_folder);
        Ok(())
    }

    /// Of a book that has just been made, perhaps from these files.
    pub fn check_book(&self, who: usize, slots: &Slots, read: Option<&Snapshot>) -> Result<(), Fault> {
        for (number, promise) in
            self.truth.inherited.iter().enumerate().filter(|_| who == DEBTOR && !self.is_stolen)
        {
            let first_day =
                promise.as_ref().filter(|it| self.today <= *it.days.end()).map(|it| *it.days.start());
            ensure(
                first_day.is_none_or(|day| slots.live(day.max(self.today))[number] == 0),
                Fault::MarkLost,
            )?;
        }
        let is_within =
            |number: usize| slots.said.lowest[number].is_none_or(|it| slots.amounts[number] <= it);
        let has_einvoices = self.scene.einvoices || self.scene.mixed_kinds;
        ensure(has_einvoices || (0..NUMBERS).all(is_within), Fault::CameBack)?;
        let is_truthful = !self.scene.einvoices && !self.truth.has_lied[who] && !self.is_stolen;
        let Some(Snapshot { accounts, .. }) = read.filter(|_| is_truthful && !self.scene.mixed_kinds) else {
            return Ok(());
        };
        for number in (0..NUMBERS).filter(|_| self.scene.blind.is_none()) {
            let unbooked: i8 =
                self.statements[accounts.booked as usize + 1..].iter().map(|it| it.setoffs[number]).sum();
            let known = self.known_statements(who);
            let left = known
                .iter()
                .rfind(|(_, it)| it.setoffs[number] > 0)
                .map_or(0, |(_, it)| it.remainders[number]);
            let true_amounts = [0, left, accounts.amounts[number] - unbooked];
            ensure(true_amounts.contains(&slots.amounts[number]), Fault::FalseAmount)?;
        }
        Ok(())
    }

    /// An invoice has been raised by just its booked setoff. The rules then take that run for unbooked, which is safe.
    fn seems_not_to_have_booked(&self, who: usize) -> bool {
        let Accounts { amounts, booked, .. } = self.firms[who].accounts;
        let is_as_before = |it: &Statement, number: usize| {
            it.setoffs[number] > 0 && amounts[number] == it.setoffs[number] + it.remainders[number]
        };
        self.statements[..=booked as usize]
            .iter()
            .any(|it| (0..NUMBERS).any(|number| is_as_before(it, number)))
    }

    /// If that is a question, whether the firm's files have given the cause that the manual names for it.
    fn cause_of_question(&self, who: usize, number: usize, hold: Hold) -> Option<bool> {
        let given = &self.truth.given[who];
        let setoffs = |number: usize| self.statements.iter().filter(move |it| it.setoffs[number] > 0);
        let amounts = |number: usize| {
            let offered = setoffs(number).map(move |it| it.setoffs[number] + it.remainders[number]);
            given
                .iter()
                .flat_map(move |it| [it.amounts[number], it.beside[number]])
                .chain(offered)
                .filter(|&it| it > 0)
        };
        let contents = |it: &Accounts| (it.amounts, it.credits, it.booked);
        Some(match (hold.reason, hold.doubt) {
            (Reason::DoesNotAddUp, Some(Doubt::Risen { .. } | Doubt::CreditGone | Doubt::Beside)) => true,
            (Reason::BilledAnew, _) => {
                let mut of_others = (0..NUMBERS).filter(|&it| it != number).flat_map(amounts);
                of_others.any(|other| amounts(number).any(|own| own == other))
            }
            (Reason::AwaitsFiles, _) | (_, Some(Doubt::OldList)) => {
                given.iter().filter(|it| Some(contents(it)) == given.last().map(contents)).count() > 1
            }
            (Reason::DoesNotAddUp, Some(Doubt::NotItsRemainder { .. })) => {
                let last = given.last().map(|it| it.amounts[number]);
                setoffs(number).next_back().is_some_and(|it| last != Some(it.remainders[number]))
            }
            _ => return None,
        })
    }

    /// Gives a person's word where a book asks for it.
    fn do_as_told(&mut self, who: usize, mut made: Made) -> Result<Made, Fault> {
        if made.reasons.iter().flatten().any(|it| it.reason == Reason::MissingMarks) {
            self.take(Step::Do(who, Command::SendFresh))?;
            self.take(Step::Do(who, Command::EndTheDoubt))?;
            made = self.make(who, Command::SendFresh)?;
        }
        let mut is_asked = false;
        for (number, reason) in made.reasons.into_iter().enumerate() {
            if let Some(has_a_cause) = reason.and_then(|it| self.cause_of_question(who, number, it)) {
                ensure(has_a_cause, Fault::NeedlessQuestion)?;
                is_asked = true;
            }
        }
        if is_asked {
            made = self.make(who, Command::SendAsStated)?;
        }
        Ok(made)
    }

    /// Whatever has happened, each firm that brings its accounts up to date is shown the true refund, before and after
    /// booking, and then offers all that is open.
    pub fn check_the_end(&self) -> Result<(), Fault> {
        if self.scene.einvoices || self.scene.blind.is_some() || self.pending() > 0 {
            return Ok(());
        }
        let mut world = self.clone();
        if self.is_stolen {
            world.take(Step::NewKey)?;
        }
        let refund = (sum(self.set_off()) + self.truth.paid - self.truth.debt).max(0);
        for who in self.scene.firms() {
            world.enter_all(who);
            world.firms[who].accounts.beside = [0; LINES];
            if world.seems_not_to_have_booked(who) {
                continue;
            }
            if world.firms[who].accounts.booked < self.published {
                world.receivables = None;
                let shown = world.make(who, Command::SendFresh)?.refund;
                ensure(shown.is_none_or(|it| it == refund), Fault::WrongRefund)?;
                world.book_through(who, self.published);
            }
            (0..NUMBERS).try_for_each(|number| world.take(Step::Allocate(who, number)))?;
            if world.seems_not_to_have_booked(who) {
                continue;
            }
            world.receivables = None;
            let made = world.make(who, Command::SendFresh)?;
            ensure(made.refund == Some(refund), Fault::WrongRefund)?;
            let made = world.do_as_told(who, made)?;
            for number in 0..NUMBERS {
                let known = world.known_statements(who);
                let most = known
                    .iter()
                    .rfind(|(_, it)| it.setoffs[number] > 0)
                    .map_or(i8::MAX, |(_, it)| it.remainders[number]);
                let is_whole =
                    made.book.slots.amounts[number] >= world.firms[who].accounts.amounts[number].min(most);
                let is_withdrawn = made.book.sheet.rows.get(&key(number)).is_some_and(|row| row.is_withdrawn);
                ensure(is_whole || is_withdrawn, Fault::Stuck)?;
            }
        }
        Ok(())
    }
}
