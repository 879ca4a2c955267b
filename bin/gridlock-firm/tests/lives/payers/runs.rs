//! A payer's payment runs, and its bank.

use serde_json::Value;

use super::{Life, NON_MEMBER, PAYER};
use crate::{
    files::{self, money},
    ledger::{self, CREDITOR, Claim, DEBTOR, Half, Means, Number},
    office::Report,
    world::{About, Files},
};

/// What a bank reads in a file.
pub type Transfers = Vec<(Number, i64)>;

/// The text of the first element with this name.
fn text<'a>(xml: &'a str, name: &str) -> &'a str {
    let after = xml.split_once(&format!("<{name}")).unwrap().1;
    after.split_once('>').unwrap().1.split_once('<').unwrap().0
}

fn read(file: &str) -> Transfers {
    let transfer = |number: &str, euros: &str| {
        (Number::parse(number.trim_matches('"')), euros.replace('.', "").parse().unwrap())
    };
    if file.starts_with('<') {
        let all = file.split("<CdtTrfTxInf>").skip(1);
        return all.map(|it| transfer(text(it, "Ustrd"), text(it, "InstdAmt"))).collect();
    }
    let rows = file.lines().skip(1).map(|it| Vec::from_iter(it.split(',')));
    rows.map(|cells| transfer(cells[3], cells[5])).collect()
}

impl Life {
    pub fn make_a_payment_run(&mut self) {
        let day = self.world.today + self.world.luck.i32(0..=7);
        let has_a_ledger = self.world.firms[PAYER].habit.files == Files::List;
        if has_a_ledger && self.world.chance(self.ways.proposes) {
            self.pay_by_a_proposal(day);
        } else if self.world.chance(self.ways.has_an_office) {
            self.pay_by_an_office(day);
        } else {
            let out = match has_a_ledger || self.world.luck.bool() {
                true => "./run.csv".to_owned(),
                false => format!("./run.xml --from {}", files::account(PAYER)),
            };
            let line = format!("pay --due-by {} --out {out}", files::day(day));
            let Some((report, paid)) = self.ask_twice(&line, "runs by the day") else { return };
            self.judge_what_is_due(day, &report.0["left_out"].to_string(), &paid);
            self.pay_non_members(&report.0["left_out"].to_string());
        }
    }

    /// The ledger proposes what it has as open, or half of it. So it proposes again what it has not booked as paid.
    fn pay_by_a_proposal(&mut self, day: i32) {
        let export = self.world.export(PAYER);
        let mut proposed = Transfers::new();
        for row in export.rows.iter().filter(|it| it.half.role == DEBTOR) {
            let debt = &self.world.debts[row.half.debt];
            let parts = if debt.firms[CREDITOR] != NON_MEMBER && self.world.luck.f64() < 0.2 { 2 } else { 1 };
            let cents = (row.cents - row.on_account_cents) / parts;
            proposed.extend((debt.due <= day && cents > 0).then_some((row.number, cents)));
        }
        if proposed.is_empty() {
            return;
        }
        let transfers =
            proposed.iter().map(|&(it, cents)| (self.world.debts[it.debt].firms[CREDITOR], it, cents));
        self.world.firms[PAYER].office.write("proposal.xml", &files::proposal(self.world.today, transfers));
        for &(number, cents) in &proposed {
            self.world
                .tell(About::Debt(number.debt), format!("the ledger proposes {} on {number}", money(cents)));
        }
        let line =
            format!("pay ./proposal.xml --booked-through {} --again none --out ./run.xml", export.booked);
        let Some((report, paid)) = self.ask_twice(&line, "proposals") else { return };
        self.judge_what_was_proposed(&proposed, &report, &paid);
    }

    /// Nobody reads an office's files, so the bank gets each that is there.
    fn pay_by_an_office(&mut self, day: i32) {
        for is_the_first in [true, false] {
            let computer = self.some_computer();
            let line = format!("clients ./computer-{computer} --send --pay-due-by {}", files::day(day));
            let report = self.run(computer, &line);
            let files = self.world.firms[PAYER].office.take_all(&format!("computer-{computer}/to-bank"));
            let paid = Vec::from_iter(files.iter().flat_map(|it| read(it)));
            self.carry_out(&paid);
            self.world.count("offices' files", files.len() as i64);
            let attention = report.0["clients"][0]["attention"].to_string();
            self.world.tell(About::Firm(PAYER), format!("the office is told {attention:.600}"));
            if is_the_first && !files.is_empty() {
                self.judge_what_is_due(day, &attention, &paid);
                self.pay_non_members(&attention);
            }
            if self.world.chance(0.7) {
                break;
            }
        }
    }

    /// Gives the report of a request that was answered, and what it has paid. Sometimes the bank refuses its file, and
    /// sometimes a colleague asks again. A file that is said to be a repeat goes to no bank.
    fn ask_twice(&mut self, line: &str, kind: &str) -> Option<(Report, Transfers)> {
        let computer = self.some_computer();
        let (report, paid) = self.ask(computer, line);
        if report.0["left_out"].is_null() {
            return None;
        } else if !paid.is_empty() && self.world.chance(0.1) {
            self.run(computer, &format!("pay --cancel {}", report.0["payment_run"]));
            self.world.count("cancelled runs", 1);
            return None;
        }
        self.world.count(kind, i64::from(!paid.is_empty()));
        self.carry_out(&paid);
        let is_repeated = report.0["is_repeated"] == true;
        let mut paid = paid;
        if self.world.chance(0.2) {
            let computer = self.some_computer();
            let more = self.ask(computer, line).1;
            self.carry_out(&more);
            paid.extend(more);
        }
        (!is_repeated).then_some((report, paid))
    }

    fn ask(&mut self, computer: usize, line: &str) -> (Report, Transfers) {
        let report = self.run(computer, line);
        let office = &self.world.firms[PAYER].office;
        let file = office.take("run.csv").or(office.take("run.xml"));
        let is_new = report.0["is_repeated"] != true;
        let why = |it: &Value| format!("{}:{}", it["number"].as_str().unwrap_or(""), it["code"]);
        let left_out = Vec::from_iter(report.list("left_out").iter().map(why)).join(" ");
        self.world.tell(About::Firm(PAYER), format!("is new: {is_new}, left out: {left_out}"));
        (report, file.filter(|_| is_new).map_or(Vec::new(), |it| read(&it)))
    }

    /// The payer's program knows of these, whenever its books enter them. They name their bills.
    fn carry_out(&mut self, transfers: &Transfers) {
        let on_account = std::mem::take(&mut self.world.rates.on_account);
        for &(number, cents) in transfers {
            self.judge_transfer(number, cents);
            self.pay(number.debt, cents, "transfers");
            self.world.debts[number.debt].events.last_mut().unwrap().is_shown[DEBTOR] = true;
            ledger::take(
                &mut self.world.debts,
                Half { debt: number.debt, role: DEBTOR },
                Claim::Pays(number),
            );
        }
        self.world.rates.on_account = on_account;
    }

    /// "Pay it as usual."
    fn pay_non_members(&mut self, named: &str) {
        for debt in self.open_bills() {
            let debt = &self.world.debts[debt];
            let is_named = debt.numbers().any(|it| named.contains(&it.to_string()));
            if is_named && debt.firms[CREDITOR] == NON_MEMBER && debt.means != Means::Debit {
                self.pay(debt.id, debt.true_cents(), "non-members' bills that were named");
            }
        }
    }
}
