//! A day's work, and the night's run.

use std::collections::HashMap;

use gridlock_book::{FirmTag, ReferenceTag, Side};
use gridlock_client::Host;
use gridlock_in_process::{
    Conduct::{Honest, Liar},
    Key,
};
use gridlock_protocol::Refusal;
use jiff::{SignedDuration, Timestamp};

use crate::{
    files::{self, id, money},
    judge::Match,
    ledger::{CREDITOR, DEBTOR, Number},
    world::{About, Answers, Files, Word, World},
};

/// The cents of all live slots.
pub type Offers = HashMap<Key, i64>;

impl World {
    pub fn work(&mut self) {
        self.correct();
        for firm in 0..self.firms.len() {
            let is_cut_off = self.chance(self.firms[firm].habit.outages);
            self.firms[firm].is_cut_off = is_cut_off;
            // They refuse, since silence would take a timeout for each command.
            self.cooperative.faults().conduct.fill(if is_cut_off {
                Liar(|_| Refusal::Malformed.into())
            } else {
                Honest
            });
            self.work_in(firm);
        }
        self.cooperative.faults().conduct.fill(Honest);
        self.publish();
    }

    fn work_in(&mut self, firm: usize) {
        let habit = self.firms[firm].habit;
        let is_its_day = self.today % 7 == self.firms[firm].weekday;
        if is_its_day && !self.errs(firm) {
            self.firms[firm].booked = self.published;
        }
        for role in [DEBTOR, CREDITOR] {
            if habit.files == Files::Bank && self.chance(habit.strangers) {
                self.firms[firm].strangers.push((self.today, role));
            }
        }
        for computer in 0..2 {
            if !self.firms[firm].queues[computer].is_empty() && self.chance(0.2) {
                self.command(firm, computer, "send", Word::default());
            }
        }
        let computer = usize::from(self.chance(habit.travels));
        if habit.files != Files::None && (is_its_day || habit.watches) {
            self.send(firm, computer);
            if is_its_day && habit.answers != Answers::Nothing && !self.firms[firm].is_cut_off {
                self.answer(firm, computer);
            }
        } else if habit.files == Files::List && self.errs(firm) {
            self.add_evidence(firm, computer);
        }
        if self.today % 7 == self.firms[firm].pays_on {
            let computer = usize::from(self.chance(habit.travels));
            self.pay_what_is_due(firm, computer);
        }
    }

    pub fn key(&self, number: Number, role: usize) -> Key {
        let firms = self.debts[number.debt].firms;
        let [firm, counterparty] = [role, 1 - role].map(|it| FirmTag::of(&id(firms[it])));
        Key { firm, side: Side::BOTH[role], counterparty, reference: ReferenceTag::of(&number.to_string()) }
    }

    pub fn offers(&self) -> Offers {
        let slots = self.firms.iter().flat_map(|it| it.office.offer());
        slots.map(|it| (it.key, it.open_cents as i64)).collect()
    }

    pub fn matches(&mut self, offers: &Offers) -> Vec<Match> {
        let mut matches = Vec::new();
        for debt in 0..self.debts.len() {
            let mut told = String::new();
            for number in self.debts[debt].numbers() {
                let [ours, theirs] =
                    [DEBTOR, CREDITOR].map(|role| *offers.get(&self.key(number, role)).unwrap_or(&0));
                matches.extend((ours > 0 && ours == theirs).then_some(Match { number, cents: ours }));
                told += &format!(" {number} by {} and {}", money(ours), money(theirs));
            }
            if self.last_offers.insert(debt, told.clone()).as_ref() != Some(&told) {
                self.tell(About::Debt(debt), format!("on offer:{told}"));
            }
        }
        matches
    }

    /// Closes a run that sets off so much of each match, and begins the next day.
    pub fn close(&mut self, setoffs: impl IntoIterator<Item = Match>) {
        self.closed += 1;
        self.setoffs.clear();
        for Match { number, cents } in setoffs.into_iter().filter(|it| it.cents > 0) {
            let twice = cents.min(cents - self.debts[number.debt].true_cents()).max(0);
            self.count("cents cleared", cents - twice);
            self.count("cents set off twice", twice);
            self.debts[number.debt].setoffs.push((self.closed, cents));
            let keys = [DEBTOR, CREDITOR].map(|role| self.key(number, role));
            if self.firms[self.debts[number.debt].firms[DEBTOR]].habit.files != Files::None {
                self.setoffs.extend(keys.map(|key| (key, cents as u64)));
            }
            self.tell(
                About::Debt(number.debt),
                format!("run {} sets off {} of {number}", self.closed, money(cents)),
            );
        }
        self.cooperative.close();
        self.begin_a_day();
        if !self.chance(self.rates.slow_run) {
            self.publish();
        }
    }

    /// Call it after each close.
    pub fn begin_a_day(&mut self) {
        self.today += 1;
        // The seconds that commands took would add up to days.
        let morning: Timestamp = format!("{}T09:00:00Z", files::day(self.today)).parse().unwrap();
        let to_go: SignedDuration = morning.duration_since(self.cooperative.now());
        assert!(to_go.abs() < SignedDuration::from_hours(12));
        self.cooperative.pass(to_go);
    }

    fn publish(&mut self) {
        if self.published < self.closed {
            self.cooperative.publish_with(|_| self.setoffs.clone());
            self.published = self.closed;
        }
    }
}
