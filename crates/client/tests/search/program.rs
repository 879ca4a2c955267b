//! What a firm's program does around the real rules: it fetches, reads its files, and makes the next book.

use std::{
    array::from_fn,
    collections::BTreeMap,
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
    rc::Rc,
    sync::LazyLock,
};

use gridlock_book::{Day, Invoice, Side};
use gridlock_client::rules::{
    Change, Choosing, EInvoice, EvidenceKind, Export, Exported, Extent, Facts, Files, Hold, Key, Missing,
    Moment, OFFER_DAYS, Queued, Row, Sender, Setoff, Sheet, Which, apply, offer, start_afresh,
};
use gridlock_protocol::{RunId, date_of};

use crate::{
    accounts::{Accounts, Amounts, Entry, LINES, NUMBERS, Snapshot, sum},
    laws,
    oracles::Fault,
    steps::{Blind, Command},
    world::{Book, DEBTOR, KEPT, Slots, Statement, World},
};

const DAY_0: u16 = 20_000;
const DAY_MS: u64 = 86_400_000;
/// The receivable that never runs out.
const RECEIVABLE_CENTS: u64 = 100;
/// Numbers beyond the lines', for credit notes, corrections and that receivable.
const CREDIT_NOTES: usize = LINES;
const CORRECTIONS: usize = 2 * LINES;
const RECEIVABLE: usize = 3 * LINES;

pub struct Made {
    pub book: Book,
    /// By how much the account is below zero. None if statements are missing, which the firm is told.
    pub refund: Option<i8>,
    /// Why each number is held back.
    pub reasons: [Option<Hold>; NUMBERS],
}

pub fn real_day(day: i8) -> Day {
    Day(DAY_0 + OFFER_DAYS * day as u16)
}

pub fn model_day(Day(day): Day) -> i8 {
    (day.saturating_sub(DAY_0) / OFFER_DAYS) as i8
}

fn moment(day: i8, tick: u64) -> Moment {
    Moment { ms: u64::from(real_day(day).0) * DAY_MS + tick * 1000, day: real_day(day) }
}

/// It is on the debtor's side for both firms, since they differ only in what they may do.
fn invoice(number: usize, amount_cents: u64, issued: i8) -> Invoice {
    let side = if number == RECEIVABLE { Side::Receivable } else { Side::Payable };
    let issued = if issued > 0 { date_of(real_day(issued)).to_string() } else { String::new() };
    let [name, due] = Default::default();
    Invoice {
        side,
        counterparty: "B".into(),
        number: (number + 1).to_string(),
        amount_cents,
        name,
        issued,
        due,
    }
}

pub fn key(number: usize) -> Key {
    static KEYS: LazyLock<[Key; RECEIVABLE + 1]> =
        LazyLock::new(|| from_fn(|it| Key::of(&invoice(it, 0, 0))));
    KEYS[number]
}

pub fn thiefs_sheet(world: &World, amounts: Amounts) -> Sheet {
    let booked = RunId(world.published as u64);
    let row = |number: usize| {
        let cents = amounts[number] as u64;
        let row = Row {
            invoice: Some(invoice(number, cents, 0)),
            exported: (!world.scene.einvoices).then_some(Exported { cents, basis: booked, file: None }),
            einvoice: world.scene.einvoices.then_some(EInvoice {
                cents,
                basis: booked,
                is_in_files: true,
                ..EInvoice::default()
            }),
            dated: Some(real_day(world.today)),
            seen: real_day(1),
            ..Row::default()
        };
        (key(number), row)
    };
    Sheet { booked, rows: (0..NUMBERS).filter(|&it| amounts[it] > 0).map(row).collect(), ..Sheet::default() }
}

impl World {
    pub fn now(&self) -> Moment {
        moment(self.today, self.tick)
    }

    fn is_blind_to(&self, fact: Blind) -> bool {
        self.scene.blind == Some(fact)
    }

    /// Those on the computer that is in use.
    pub fn known_statements(&self, who: usize) -> Vec<(i8, Statement)> {
        let runs = (1..=self.published).filter(|run| self.firms[who].computers[0].fetched >> run & 1 == 1);
        runs.map(|run| (run, self.statements[run as usize])).collect()
    }

    /// What is left of the receivable after a run.
    fn receivable_after(&self, run: i8) -> u64 {
        RECEIVABLE_CENTS
            - self.statements[..=run as usize].iter().map(|it| sum(it.setoffs) as u64).sum::<u64>()
    }

    fn fetch(&mut self, who: usize) -> Facts {
        let pending = self.pending();
        let firm = &mut self.firms[who];
        for run in (self.published - KEPT + 1).max(1)..=self.published {
            firm.computers[0].fetched |= 1 << run & !firm.unreadable;
        }
        firm.newest.slots.is_on[0] = true;
        let mut at_stake = [0; LINES];
        let mut has_all_books = true;
        for (slots, run) in firm.running[..pending].iter_mut().zip(self.published + 1..) {
            slots.is_on[0] |= firm.newest.made_for <= run;
            let is_known = !slots.exists || (slots.is_on[0] && !slots.is_unreadable);
            has_all_books &= is_known;
            at_stake = from_fn(|it| at_stake[it].max(if is_known { slots.live(run)[it] } else { 0 }));
        }
        let lacking = firm.took_part & !firm.computers[0].fetched;
        let missing = (1..=self.published)
            .rfind(|run| lacking >> run & 1 == 1 && !self.is_blind_to(Blind::MissingStatements));
        let at_stake = (0..NUMBERS).filter(|&it| at_stake[it] > 0).map(|it| (key(it), at_stake[it] as u64));
        let at_stake = at_stake.filter(|_| !self.is_blind_to(Blind::RunsInProgress));
        Facts {
            published: RunId(self.published as u64),
            setoffs: if self.is_blind_to(Blind::Setoffs) { BTreeMap::new() } else { self.setoffs(who) },
            missing: missing.map(|run| Missing { run: RunId(run as u64), day: real_day(run) }),
            at_stake: (has_all_books || self.is_blind_to(Blind::MissingBooks)).then(|| at_stake.collect()),
            ..Facts::at(self.now())
        }
    }

    fn setoffs(&self, who: usize) -> BTreeMap<Key, Vec<Setoff>> {
        let mut setoffs = BTreeMap::<_, Vec<_>>::new();
        for (run, statement) in self.known_statements(who) {
            let mut add = |number, cents: i8, left_cents| {
                let setoff = Setoff { run: RunId(run as u64), cents: cents as u64, left_cents, issued: None };
                if cents > 0 {
                    setoffs.entry(key(number)).or_default().push(setoff);
                }
            };
            (0..NUMBERS).for_each(|it| add(it, statement.setoffs[it], statement.remainders[it] as u64));
            if self.scene.several_exports {
                add(RECEIVABLE, sum(statement.setoffs), self.receivable_after(run));
            }
        }
        setoffs
    }

    fn sheet_to_build_on(&self, who: usize) -> (Sheet, bool) {
        let firm = &self.firms[who];
        let noticed = firm.newest.disowned.filter(|_| !self.is_blind_to(Blind::Theft));
        let noticed = noticed.or(firm.newest.slots.is_unreadable.then(|| self.now()));
        let Some(noticed) = noticed else { return (Sheet::clone(&firm.newest.sheet), false) };
        let own = firm.computers[0].sheets.iter().filter(|_| !self.is_blind_to(Blind::BooksAtHand));
        let earlier = firm.computers[0].sheets.iter().filter(|it| !Rc::ptr_eq(it, &firm.newest.sheet));
        let lacks_a_book = earlier.count() + 1 < firm.sequence && !self.is_blind_to(Blind::LostBooks);
        let at_hand = own.chain([&firm.newest.sheet]).map(|sheet| Sheet::clone(sheet));
        (start_afresh(at_hand, lacks_a_book, noticed), true)
    }

    /// The files that a command is given.
    fn snapshot_for(&mut self, who: usize, command: Command) -> Option<Snapshot> {
        use Command::*;

        let mut snapshot = match command {
            SendFresh
            | SendAsStated
            | WatchFresh
            | WatchWithout(_)
            | WatchWithoutNotes
            | SendSayingAllIsBooked => self.export(who),
            SendOld(place) | WatchOld(place) | WatchTouched(place) => {
                let mut old = self.firms[who].snapshots[place]?;
                old.accounts.beside = self.firms[who].accounts.beside;
                old
            }
            Add(_) | Withdraw(_) | PayDay(_) | ChooseShort(_) | ChooseMargin(_) | EndTheDoubt | Retry => {
                return None;
            }
        };
        match command {
            WatchWithout(number) => snapshot.accounts.amounts[number] = 0,
            WatchWithoutNotes => {
                snapshot.accounts.credits = [0; LINES];
                snapshot.accounts.corrections = [None; NUMBERS];
            }
            SendSayingAllIsBooked => snapshot.accounts.booked = self.published,
            WatchTouched(_) => {
                self.firms[who].serial += 1;
                snapshot = Snapshot { accounts: snapshot.accounts, ..self.snapshot(who) };
            }
            _ => {}
        }
        self.truth.has_lied[who] |= matches!(command, SendSayingAllIsBooked | WatchTouched(_));
        self.truth.given[who].push(snapshot.accounts);
        Some(snapshot)
    }

    fn files(&self, snapshot: &Snapshot, sender: Sender) -> Files {
        let accounts = &snapshot.accounts;
        let mut files = Files {
            sender,
            given: self.now(),
            is_as_stated: self.is_blind_to(Blind::DatesOfFiles),
            ..Files::default()
        };
        let invoices = |amounts: Amounts, is_dated: bool, is_in: &dyn Fn(usize) -> bool| {
            let open = (0..NUMBERS).filter(|&it| amounts[it] > 0 && is_in(it));
            Vec::from_iter(
                open.map(|it| invoice(it, amounts[it] as u64, if is_dated { self.issued[it] } else { 0 })),
            )
        };
        let credits = (0..LINES).filter(|&it| accounts.credits[it] > 0 && !self.is_blind_to(Blind::Credits));
        if self.scene.einvoices {
            files.einvoices = invoices(accounts.amounts, true, &|_| true);
            let note = |id: usize, names: &[Key], cents| {
                laws::evidence(EvidenceKind::Note, id as u64, key(0), names, cents)
            };
            // Each credit note is one of its own, so the sum on a number stands for the last.
            let credit = |it: usize| {
                let cents = accounts.credits[it] as usize;
                note(
                    CREDIT_NOTES + it + 100 * cents,
                    Vec::from_iter((it < NUMBERS).then(|| key(it))).as_slice(),
                    Some(cents as u64),
                )
            };
            let correction = |it: usize| {
                let named = accounts.corrections[it].filter(|_| accounts.amounts[it] > 0)?;
                Some(note(CORRECTIONS + it, &[key(named), key(CORRECTIONS + it)], None))
            };
            files.evidence = credits.map(credit).chain((0..NUMBERS).filter_map(correction)).collect();
            return files;
        }

        let export = |snapshot: &Snapshot, part: u64, invoices: Vec<Invoice>| {
            let written = moment(snapshot.day, snapshot.tick);
            Export {
                name: String::new(),
                is_from_a_folder: true,
                // A real one is a hash of the contents too, so a file that lacks a row is another file.
                id: 3 * snapshot.tick + part + ((invoices.len() as u64) << 32),
                written,
                contents: Some(BuildHasherDefault::<DefaultHasher>::new().hash_one((
                    part,
                    snapshot.accounts.amounts,
                    snapshot.accounts.credits,
                    snapshot.accounts.booked,
                )) as u32),
                invoices,
                ..Export::default()
            }
        };
        let parts = 1 + usize::from(self.scene.several_exports);
        let part =
            |part| export(snapshot, part as u64, invoices(accounts.amounts, false, &|it| it % parts == part));
        files.exports = (0..parts).map(part).collect();
        files.exports[0].credits = credits.map(|it| (key(it), accounts.credits[it] as u64)).collect();
        let mut booked = accounts.booked;
        if self.scene.several_exports {
            let other = self.receivables.as_ref().unwrap_or(snapshot);
            files.exports.push(export(
                other,
                2,
                vec![invoice(RECEIVABLE, self.receivable_after(other.accounts.booked), 0)],
            ));
            booked = booked.min(other.accounts.booked);
        }
        if self.scene.mixed_kinds {
            files.einvoices = invoices(accounts.beside, true, &|_| true);
        }
        Files { booked: (sender == Sender::Person).then_some(RunId(booked as u64)), ..files }
    }

    fn edit(&mut self, who: usize, command: Command) -> Option<Queued> {
        let only = |number| Which::only(key(number));
        let change = match command {
            Command::Add(number) => {
                self.happen(Entry::Invoice(number, 1));
                self.enter_all(who);
                self.firms[who].serial += 1;
                let amounts = from_fn(|it| i8::from(it == number));
                self.truth.given[who].push(Accounts { amounts, ..Accounts::default() });
                let given = self.now();
                let export = Export {
                    id: 3 * self.tick,
                    written: given,
                    invoices: vec![invoice(number, 1, 0)],
                    ..Export::default()
                };
                Change::Files(Files {
                    given,
                    extent: Extent::Addition,
                    exports: vec![export],
                    ..Files::default()
                })
            }
            Command::Withdraw(number) => Change::Withdraw(only(number)),
            Command::PayDay(number) => {
                self.truth.lift(number);
                Change::PayDay(only(number), Some(real_day(self.today + 1)))
            }
            Command::EndTheDoubt => {
                self.truth.end_the_doubt();
                Change::Undo(Which::All)
            }
            Command::ChooseShort(is_short) => {
                Change::Choose(Choosing { stands_days: Some(is_short.then_some(7)), ..Choosing::default() })
            }
            Command::ChooseMargin(days) => {
                Change::Choose(Choosing { days_before_paying: Some(days), ..Choosing::default() })
            }
            _ => {
                let (number, is_overtaken) = self.queued_undo.filter(|_| who == DEBTOR)?;
                return Some(Queued { is_overtaken, ..Change::Undo(only(number)).into() });
            }
        };
        Some(change.into())
    }

    /// Reads the newest book, applies one change, and makes the next.
    pub fn make(&mut self, who: usize, command: Command) -> Result<Made, Fault> {
        let (mut sheet, is_a_fresh_start) = self.sheet_to_build_on(who);
        if self.is_blind_to(Blind::EarlierAmounts) {
            sheet.traces.clear();
        }
        if command == Command::SendAsStated {
            self.receivables = None;
        }
        let snapshot = self.snapshot_for(who, command);
        self.tick += 1;
        let by_person = matches!(
            command,
            Command::SendFresh | Command::SendAsStated | Command::SendOld(_) | Command::SendSayingAllIsBooked
        );
        let change = match &snapshot {
            Some(snapshot) => {
                let mut files = self.files(snapshot, if by_person { Sender::Person } else { Sender::Watch });
                files.is_as_stated |= command == Command::SendAsStated;
                Some(Change::Files(files).into())
            }
            None => self.edit(who, command),
        };
        let facts = self.fetch(who);
        let (sheet, outcomes) = apply(sheet, change.iter().cloned().collect(), &facts);
        if self.scene.blind.is_none() && self.tick.is_multiple_of(3) {
            change.map_or(Ok(()), |change| laws::check_repeating(&sheet, change, &facts))?;
            laws::check_restricting(&sheet, key(self.tick as usize % NUMBERS), &facts)?;
        }
        let is_taken = outcomes.iter().all(Result::is_ok);
        let offer = offer(&sheet, &facts);

        let mut said = self.firms[who].newest.slots.said;
        if is_a_fresh_start {
            said.credits = [0; LINES];
            said.notes_seen = Default::default();
            // The folder in use may not have the books that knew of corrections.
            (0..NUMBERS).for_each(|it| said.paid[it] &= self.firms[who].accounts.corrections[it].is_none());
        }
        if is_a_fresh_start || self.is_stolen || matches!(command, Command::SendAsStated | Command::Retry) {
            said.forget_amounts();
        }
        let read = snapshot.as_ref().filter(|_| is_taken);
        if let (Some(snapshot), Command::SendFresh | Command::WatchFresh) = (read, command) {
            said.note_amounts(snapshot.accounts.amounts);
        }
        read.inspect(|snapshot| said.note(self, who, snapshot));
        if let Command::Add(number) = command {
            said.since[number] = 1;
        }
        let offered = |number| offer.invoices.get(&key(number));
        let slots = Slots {
            amounts: from_fn(|it| offered(it).map_or(0, |it| it.cents as i8)),
            last_days: from_fn(|it| offered(it).map_or(0, |it| model_day(it.last_day))),
            exists: true,
            is_unreadable: false,
            is_on: [true, false],
            is_under_a_stolen_key: self.is_stolen && who == DEBTOR,
            said,
        };
        self.check_book(who, &slots, read.filter(|it| it.serial == self.firms[who].serial))?;

        let promises = match command {
            Command::Withdraw(number) if is_taken => Some((number, 0)),
            Command::PayDay(number) if is_taken => Some((number, self.today + 1)),
            _ => None,
        };
        let refund = offer.refunds.iter().find(|it| it.side == Side::Payable).map_or(0, |it| it.cents as i8);
        let is_known = facts.missing.is_none_or(|it| it.run <= sheet.booked);
        let book = Book { sheet: sheet.into(), slots, made_for: self.today, promises, ..Book::default() };
        let reasons = from_fn(|it| offered(it)?.held_back);
        Ok(Made { book, refund: is_known.then_some(refund), reasons })
    }
}
