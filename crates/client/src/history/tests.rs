//! Random histories of one firm, whose partner agrees to whatever it offers. Its accounts are true, and it confirms a
//! doubt if that was unfounded when it was asked. Anything may happen between export, question, answer and admission.

use std::collections::BTreeMap;

use fastrand::Rng;

use super::*;

/// A row of the accounts.
#[derive(Clone)]
struct Debt {
    /// With no setoff booked.
    gross_cents: u64,
    /// The numbers under which it or a part of it has stood, with the present one first.
    numbers: Vec<u32>,
    /// How often its date of issue has been corrected.
    dates: u32,
}

struct Sent {
    book: OpenBook,
    /// The run for which it was admitted, if it was.
    run: Option<u64>,
    statements: Vec<(RunId, Vec<Line>)>,
}

#[derive(Default)]
struct World {
    debts: BTreeMap<u32, Debt>,
    last_number: u32,
    booked: u64,
    published: u64,
    closed: u64,
    /// Each with its run and number.
    setoffs: Vec<(u64, u32, u64)>,
    list: Vec<Listed>,
    /// The accounts when they were listed.
    exported: BTreeMap<u32, Debt>,
    sent: Vec<Sent>,
    /// The unfounded doubts that the last saved book has named.
    unfounded: Vec<Doubt>,
    confirmed: Vec<Doubt>,
    story: Vec<String>,
}

fn basis(run: u64) -> Basis {
    (run > 0).then_some(RunId(run)).into()
}

fn number(listed: &Listed) -> u32 {
    listed.invoice.number.parse().unwrap()
}

impl World {
    fn set_off_cents(&self, numbers: &[u32], after: Basis, through: u64) -> u64 {
        let is_in = |run| basis(run) > after && run <= through;
        self.setoffs.iter().filter(|it| is_in(it.0) && numbers.contains(&it.1)).map(|it| it.2).sum()
    }

    fn history(&self) -> History {
        let mut history = History::default();
        for Sent { book, run, statements } in &self.sent {
            history.add_book(book, run.is_some());
            statements.iter().for_each(|(run, lines)| history.add_statement(*run, book, lines));
        }
        history
    }

    /// The place of the book that is or will be in this run.
    fn standing(&self, run: u64) -> Option<usize> {
        self.sent.iter().rposition(|sent| sent.run.is_some_and(|first| first <= run))
    }

    fn sequence(&self, run: u64) -> u64 {
        self.standing(run).map_or(0, |place| self.sent[place].book.sequence)
    }

    /// Adds a debt, and perhaps enters it under the number of another, or takes another for it.
    fn edit(&mut self, rng: &mut Rng) {
        self.last_number += 1;
        let old = rng.choice(self.debts.keys().copied()).filter(|_| rng.bool());
        let old = old.and_then(|old| self.debts.remove(&old));
        let debt = old.unwrap_or(Debt { gross_cents: 100 * rng.u64(1..=4), numbers: Vec::new(), dates: 0 });
        let to = rng.choice(self.debts.keys().copied()).filter(|_| rng.bool()).unwrap_or(self.last_number);
        self.story.push(format!("{} of {:?} goes to {to}", debt.gross_cents, debt.numbers));
        let row = self.debts.entry(to).or_insert(Debt { gross_cents: 0, numbers: vec![to], dates: 0 });
        row.gross_cents += debt.gross_cents;
        row.numbers.extend(debt.numbers);
    }

    /// Pays a part of what is open on a debt, and sends that at once. What is paid during its run may be set off anyway.
    fn pay(&mut self, rng: &mut Rng) {
        let Some(number) = rng.choice(self.debts.keys().copied()) else { return };
        let Debt { gross_cents, numbers, .. } = &self.debts[&number];
        let open_cents = gross_cents - self.set_off_cents(numbers, Basis::AsIssued, self.published);
        let cents = open_cents.min(100 * rng.u64(1..=4));
        self.debts.entry(number).and_modify(|debt| debt.gross_cents -= cents);
        self.story.push(format!("{cents} of {number} are paid"));
        self.export();
        self.send(true);
    }

    /// A row that has not changed keeps its answers.
    fn export(&mut self) {
        let row = |(number, debt): (&u32, &Debt)| {
            let invoice = Invoice {
                side: Side::Payable,
                counterparty: "B".into(),
                number: number.to_string(),
                amount_cents: debt.gross_cents
                    - self.set_off_cents(&debt.numbers, Basis::AsIssued, self.booked),
                name: String::new(),
                issued: format!("{}-01-01", 2000 + debt.dates),
                due: String::new(),
            };
            let old = self.list.iter().find(|old| old.invoice == invoice && old.basis == basis(self.booked));
            let answers = old.map(|old| old.answers.clone()).unwrap_or_default();
            Listed { answers, is_from_ledger: true, ..Listed::new(invoice, basis(self.booked)) }
        };
        self.list = self.debts.iter().map(row).filter(|it| it.invoice.amount_cents > 0).collect();
        self.exported = self.debts.clone();
        let rows = Vec::from_iter(self.list.iter().map(|it| (number(it), it.invoice.amount_cents)));
        self.story.push(format!("export {rows:?}, booked through {}", self.booked));
    }

    /// Whether a part of this row was or may be set off under another number, in a run that its amount does not show.
    fn bills_anew(&self, doubt: &Doubt) -> bool {
        let earlier = &self.exported[&doubt.invoice.number.parse().unwrap()].numbers[1..];
        let running = (self.published + 1..=self.closed).filter_map(|run| self.standing(run));
        let mut rows = running.flat_map(|place| &self.sent[place].book.rows);
        self.set_off_cents(earlier, doubt.basis, self.published) > 0
            || rows.any(|row| !row.is_held_back && earlier.contains(&number(&row.listed)))
    }

    fn send(&mut self, is_admitted: bool) {
        let (history, now) = (self.history(), basis(self.published));
        let running = (self.published < self.closed).then(|| Running {
            runs: RunId(self.published + 1)..=RunId(self.closed),
            books: self.sequence(self.published + 1)..self.sequence(self.closed) + 1,
        });
        let offers = history.decide(&mut self.list, running, now).unwrap();
        let doubts = Vec::from_iter(offers.iter().flat_map(|offer| &offer.doubts));
        let told = Vec::from_iter(doubts.iter().map(|it| (&it.invoice.number, it.reason, it.run.0)));
        self.story.push(format!("send, admitted: {is_admitted}, held back: {told:?}"));

        // No doubt about an amount is hidden by another question, or by the answer to one.
        let mut plain = self.list.clone();
        for listed in &mut plain {
            listed.may_bill_anew = None;
            listed.answers.forget(Reason::MayBillAnew);
        }
        for doubt in history.review(&plain, now).unwrap().iter().flat_map(|offer| &offer.doubts) {
            assert!(doubts.contains(&doubt), "{doubt:?} is not shown: {:#?}", self.story);
        }
        for listed in self.list.iter().filter(|listed| listed.answers.cover_the_amount()) {
            let is_for_it = |it: &Doubt| {
                it.reason != Reason::MayBillAnew && (&it.invoice, it.basis) == (&listed.invoice, listed.basis)
            };
            assert!(self.confirmed.iter().any(is_for_it), "nobody confirmed {listed:?}: {:#?}", self.story);
        }

        let row = |((listed, offer), slot): ((&Listed, &Offer), u32)| Row {
            listed: listed.clone(),
            set_off: offer.set_off,
            shown_cents: offer.shown_cents,
            reused_after: offer.reused_after,
            is_held_back: !offer.doubts.is_empty(),
            slot,
        };
        let book = OpenBook {
            sequence: self.sequence(u64::MAX) + 1,
            basis: now,
            slots: offers.iter().map(|offer| offer.entry).collect(),
            rows: self.list.iter().zip(&offers).zip(0..).map(row).collect(),
            choices: Default::default(),
            padding: Default::default(),
            amended: None,
            remembered: Default::default(),
            stranded: StrandedWith::new(),
            is_cut_short: false,
            may_be_a_thiefs: false,
            is_under_an_earlier_key: false,
        };
        if is_admitted {
            let is_unfounded = |it: &&Doubt| match it.reason {
                Reason::MayBillAnew => !self.bills_anew(it),
                reason => !matches!(reason, Reason::Redated | Reason::RedatedInRun),
            };
            self.unfounded = doubts.into_iter().filter(is_unfounded).cloned().collect();
        }
        self.sent.push(Sent { book, run: is_admitted.then_some(self.closed + 1), statements: Vec::new() });
    }

    /// Checks that no more is offered of any debt than is open, and sets some of it off.
    fn publish(&mut self, rng: &mut Rng) {
        self.published += 1;
        let run = self.published;
        let Some(place) = self.standing(run) else { return };
        let book = &self.sent[place].book;
        let line = |(row, slot): (&Row, &Entry)| {
            let number = number(&row.listed);
            let open_cents = slot.amount_cents.saturating_sub(self.set_off_cents(&[number], book.basis, run));
            (
                number,
                Line { open_cents, setoff_cents: open_cents.min(100 * rng.u64(0..3)), told: Told::Nothing },
            )
        };
        let lines = Vec::from_iter(book.rows.iter().zip(&book.slots).map(line));
        let figures =
            Vec::from_iter(lines.iter().map(|(number, it)| (number, it.open_cents, it.setoff_cents)));
        self.story.push(format!("publish {run}: {figures:?}"));
        for Debt { gross_cents, numbers, .. } in self.debts.values() {
            let offered = lines.iter().filter(|it| numbers.contains(&it.0)).map(|it| it.1.open_cents);
            let cents = offered.sum::<u64>() + self.set_off_cents(numbers, Basis::AsIssued, run);
            assert!(cents <= *gross_cents, "{numbers:?} can be set off twice: {:#?}", self.story);
        }
        self.setoffs.extend(lines.iter().map(|(number, line)| (run, *number, line.setoff_cents)));
        self.sent[place].statements.push((RunId(run), lines.into_iter().map(|(_, line)| line).collect()));
    }

    fn confirm(&mut self, doubts: Vec<Doubt>) {
        let told = Vec::from_iter(doubts.iter().map(|it| (&it.invoice.number, it.reason, it.run.0)));
        self.story.push(format!("confirm {told:?}"));
        let history = self.history();
        let open =
            |list: &[Listed]| history.review(list, EVERY_RUN).unwrap().into_iter().map(|it| it.doubts.len());
        let before = open(&self.list);
        Listed::confirm(&mut self.list, &doubts);
        let is_no_more = open(&self.list).zip(before).all(|(after, before)| after <= before);
        assert!(is_no_more, "an answer has raised a doubt: {:#?}", self.story);
        self.confirmed.extend(doubts);
    }

    fn step(&mut self, rng: &mut Rng) {
        match rng.u8(0..17) {
            0..3 => self.edit(rng),
            3 => self.booked = rng.u64(self.booked..=self.published),
            4 => self.export(),
            5..8 => {
                self.export();
                self.send(true);
            }
            8..10 => self.send(rng.bool()),
            10..12 => self.confirm(self.unfounded.iter().filter(|_| rng.u8(0..4) > 0).cloned().collect()),
            12..14 if self.closed < self.published + 2 => {
                self.closed += 1;
                self.story.push(format!("close {}", self.closed));
            }
            14 => {
                if let Some(debt) = rng.choice(self.debts.values_mut()) {
                    debt.dates += 1;
                    self.story.push(format!("{} gets another date", debt.numbers[0]));
                }
            }
            _ if self.published < self.closed => self.publish(rng),
            _ => {}
        }
    }
}

#[test]
fn a_firm_that_answers_truly_what_it_is_asked_offers_no_cent_twice() {
    play(World::step);
}

#[test]
fn nor_does_one_that_also_pays_between_runs() {
    play(
        |world, rng| {
            if world.published == world.closed && rng.u8(0..5) == 0 {
                world.pay(rng)
            } else {
                world.step(rng)
            }
        },
    );
}

fn play(step: impl Fn(&mut World, &mut Rng)) {
    for seed in 0..5000 {
        let (mut world, mut rng) = (World::default(), Rng::with_seed(seed));
        world.story.push(format!("seed {seed}"));
        (0..60).for_each(|_| step(&mut world, &mut rng));

        // Nor does anything wait for good, once all is booked and each doubt is confirmed.
        (world.published..world.closed).for_each(|_| world.publish(&mut rng));
        world.booked = world.published;
        world.export();
        for _ in 0..3 {
            world.send(true);
            world.confirm(world.unfounded.clone());
        }
        let rows = &world.sent.last().unwrap().book.rows;
        assert!(rows.iter().all(|row| !row.is_held_back), "{:#?}", world.story);
    }
}
