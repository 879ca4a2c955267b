//! A debtor's payment run.

use std::{thread, time::Duration};

use crate::{
    files::{self, money},
    ledger::{Claim, DEBTOR, Half, Kind, Number},
    office::Folder,
    world::{About, Files, Word, World},
};

/// What a firm asks `pay` about.
#[derive(Clone, Copy)]
struct Bill {
    number: Number,
    /// What is open in its accounts. Without this, its e-invoice counts.
    cents: Option<i64>,
}

impl World {
    pub fn pay_what_is_due(&mut self, firm: usize, computer: usize) {
        let habit = self.firms[firm].habit;
        let booked = if habit.files == Files::List { self.firms[firm].booked } else { self.published };
        let mut bills = Vec::new();
        for Half { debt, .. } in self.known(firm).into_iter().filter(|it| it.role == DEBTOR) {
            let uses_pay = self.chance(habit.uses_pay);
            let debt = &mut self.debts[debt];
            if debt.pay_day > self.today || debt.ended.is_some() {
                continue;
            }
            let cents = debt.believed_cents(DEBTOR, self.today, booked);
            let number = debt.invoice(debt.entered(DEBTOR, self.today)).0;
            if cents <= 0 {
                debt.ended = Some(self.today);
            } else if uses_pay {
                // `pay` does not know what has been paid since an earlier figure.
                let has_an_amount =
                    habit.files == Files::List || debt.events.iter().any(|it| it.kind == Kind::Payment);
                bills.push(Bill { number, cents: has_an_amount.then_some(cents) });
            } else {
                // A careless firm pays what its accounts show, whatever has been set off since.
                let through = if habit.errs > 0.0 { booked } else { self.published };
                let cents = debt.believed_cents(DEBTOR, self.today, through);
                self.transfer(number.debt, cents, false);
            }
        }
        let (with_amounts, einvoices): (Vec<_>, _) = bills.into_iter().partition(|it| it.cents.is_some());
        for bills in [with_amounts, einvoices].iter().filter(|it| !it.is_empty()) {
            self.pay(firm, computer, bills, booked);
        }
    }

    /// Where it gives no figure, the firm works one out from its statements. If it fails, nothing is paid.
    fn pay(&mut self, firm: usize, computer: usize, bills: &[Bill], booked: u64) {
        let line = self.ask(firm, bills, booked);
        let claims =
            bills.iter().map(|it| (Half { debt: it.number.debt, role: DEBTOR }, Claim::Pays(it.number)));
        let word = Word { claims: claims.collect(), whole: None };
        let office = &self.firms[firm].office;
        let before = office.sequence();
        let is_to_wait = self.published < self.closed && !self.firms[firm].is_cut_off;
        let report = thread::scope(|scope| {
            let paying = scope.spawn(|| office.run(computer, &line));
            if is_to_wait {
                while office.sequence() == before && !paying.is_finished() {
                    thread::sleep(Duration::from_millis(1));
                }
                self.cooperative.publish_with(|_| self.setoffs.clone());
            }
            paying.join().unwrap()
        });
        self.published += u64::from(is_to_wait);
        self.note(firm, computer, &line, word, before, &report);

        for bill in bills.iter().filter(|_| !report.list("bills").is_empty()) {
            let number = bill.number;
            let answer = report.list("bills").iter().find(|it| it["number"] == number.to_string()).unwrap();
            let figure = answer["pay_cents"].as_i64();
            let outcome = figure.map_or_else(|| answer["code"].to_string(), money);
            self.tell(
                About::Debt(number.debt),
                format!("`pay` of {number}, given {:?}: {outcome}", bill.cents),
            );
            match figure {
                Some(cents) => self.judge_figure(number, cents, bill.cents.is_some()),
                None => self.count(format!("no figure: {outcome}"), 1),
            }
            let believed = self.debts[number.debt].believed_cents(DEBTOR, self.today, self.published);
            self.transfer(number.debt, figure.unwrap_or(believed), true);
        }
    }

    /// The command for one bill, a table or a folder of e-invoices.
    fn ask(&mut self, firm: usize, bills: &[Bill], booked: u64) -> String {
        let office = &mut self.firms[firm].office;
        let debt = |bill: &Bill| &self.debts[bill.number.debt];
        match bills {
            [bill] => {
                let open = bill.cents.map(|it| format!(" --open {} --booked-through {booked}", money(it)));
                let creditor = files::id(debt(bill).firms[1]);
                format!("pay --counterparty {creditor} --number {}{}", bill.number, open.unwrap_or_default())
            }
            [Bill { cents: Some(_), .. }, ..] => {
                let row = |it: &Bill| files::row(debt(it), DEBTOR, &it.number.to_string(), it.cents.unwrap());
                office.write(
                    "to-pay.csv",
                    &files::export(firm, &String::from_iter(bills.iter().map(row)), None),
                );
                format!("pay ./to-pay.csv --booked-through {booked}")
            }
            _ => {
                let file = |bill: &Bill| {
                    let invoice = debt(bill).invoice(debt(bill).entered(DEBTOR, self.today));
                    (format!("{}.xml", bill.number), files::invoice(debt(bill), invoice))
                };
                office.fill("to-pay", Folder::from_iter(bills.iter().map(file)));
                "pay ./to-pay".into()
            }
        }
    }

    /// Sometimes half is paid, and the rest two weeks later.
    fn transfer(&mut self, debt: usize, cents: i64, went_through_pay: bool) {
        let is_a_part = self.debts[debt].luck.clone().fork().f64() < self.rates.part_payment && cents > 1;
        if cents > 0 {
            self.happen(debt, Kind::Payment, if is_a_part { cents / 2 } else { cents }, false);
            self.debts[debt].events.last_mut().unwrap().is_shown[DEBTOR] = went_through_pay;
        }
        match is_a_part {
            true => self.debts[debt].pay_day = self.today + 14,
            false => self.debts[debt].ended = Some(self.today),
        }
    }
}
