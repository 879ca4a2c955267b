//! The two properties of a payer's life: nothing is settled twice, and nothing that is due goes unnamed.

use super::{Life, NON_MEMBER, PAYER, runs::Transfers};
use crate::{
    files::{self, money},
    judge::Match,
    ledger::{self, CREDITOR, Claim, DEBTOR, Debt, Half, Kind, Means, Number},
    office::Report,
    world::Files,
};

/// By the manual, a bill that the files have as open so long after its day was not collected.
const DAYS_TO_COLLECT: i32 = 7;
pub const DEPOSIT_CENTS: i64 = 50_000;
/// In the tally.
pub const SPENT: &str = "cents of deposits spent";

impl Life {
    fn fault(&mut self, number: Number, fault: String) {
        self.world.faults.push((self.world.debts[number.debt].firms, fault));
    }

    /// Only a change that the program has not been shown excuses too much, and not on a bill that a run has paid.
    pub fn judge_transfer(&mut self, number: Number, cents: i64) {
        let debt = &self.world.debts[number.debt];
        if debt.means == Means::Debit {
            self.fault(number, format!("a direct debit is paid: {} on {number}", money(cents)));
        } else if cents > debt.true_cents() && debt.is_excused(DEBTOR, number) {
            self.world.count("transfers above the debt, by files that were late", 1);
        } else if cents > debt.true_cents() {
            let amounts = format!("{} on {number}, of {}", money(cents), money(debt.true_cents()));
            self.fault(number, format!("too much is paid: {amounts}"));
        }
    }

    pub fn judge_offers(&mut self, matches: &[Match], deposit_cents: i64) {
        self.world.judge_matches(matches);
        for &Match { number, .. } in matches {
            let debt = &self.world.debts[number.debt];
            if debt.means == Means::Debit && (0..DAYS_TO_COLLECT).contains(&(self.world.today - debt.due)) {
                self.fault(number, format!("a direct debit is on offer when it is due: {number}"));
            }
        }
        if deposit_cents > DEPOSIT_CENTS - self.world.tally.get(SPENT).unwrap_or(&0) {
            let fault = format!("too much of the deposit is on offer: {}", money(deposit_cents));
            self.world.faults.push((self.world.debts[0].firms, fault));
        }
    }

    /// Once the bank has carried a run out, each due bill of the sent files on which anything is owed must have been
    /// named. A computer that has not sent the files can name non-members' bills
    /// only as a whole.
    pub fn judge_what_is_due(&mut self, day: i32, named: &str, paid: &Transfers) {
        for debt in self.open_bills() {
            let debt = &self.world.debts[debt];
            let number = debt.invoice(&debt.events).0;
            let is_due = debt.due <= day && debt.told[DEBTOR].has(number);
            if !is_due {
                continue;
            }
            let is_outside = debt.firms[CREDITOR] == NON_MEMBER;
            if named.contains(&number.to_string()) || (is_outside && named.contains("can name them")) {
                self.world.count("due bills that were named", 1);
            } else {
                let whose = if is_outside { "non-member's" } else { "member's" };
                let (owed, is_in_the_file) = (money(debt.true_cents()), paid.iter().any(|it| it.0 == number));
                self.fault(
                    number,
                    format!(
                        "a {whose} due bill is not named: {number}, of {owed}, in the file: {is_in_the_file}"
                    ),
                );
            }
        }
    }

    /// Each transfer is in the file, or is named by its bill or its line.
    pub fn judge_what_was_proposed(&mut self, proposed: &Transfers, report: &Report, paid: &Transfers) {
        for (line, &(number, _)) in (files::FIRST_TRANSFERS_LINE..).zip(proposed) {
            let is_named = report
                .list("left_out")
                .iter()
                .any(|it| it["line"] == line || it["number"] == number.to_string());
            if !is_named && paid.iter().all(|it| it.0 != number) {
                self.fault(number, format!("a proposed transfer is not named: {number}"));
            }
        }
    }

    /// A person who knows that some of a bill is open types the bare `confirm`. That must not bring back a part that the
    /// bank's statement has shown as paid.
    pub fn confirm_without_amounts(&mut self, computer: usize) {
        if self.world.firms[PAYER].habit.files != Files::Bank {
            return;
        }
        let is_partly_paid = |debt: &Debt| {
            let is_seen = debt.events.iter().all(|it| it.kind == Kind::Payment && it.is_in_evidence[DEBTOR]);
            is_seen && debt.events.iter().any(|it| !it.is_on_account)
        };
        for line in
            self.world.firms[PAYER].office.view(computer).lines.iter().filter(|it| it.held_back.is_some())
        {
            let number = Number::parse(&line.invoice.number);
            if !self.open_bills().contains(&number.debt) || !is_partly_paid(&self.world.debts[number.debt]) {
                continue;
            }
            let command = format!("confirm --counterparty {} --number {number}", line.invoice.counterparty);
            let report = self.run(computer, &command);
            self.world.count("bare confirmations of a part payment", 1);
            let Some(confirmed) = report.list("confirmed").first().filter(|_| report.error().is_none())
            else {
                continue;
            };
            let (cents, owed) =
                (confirmed["open_cents"].as_i64().unwrap(), self.world.debts[number.debt].true_cents());
            if cents > owed {
                self.fault(
                    number,
                    format!("a part payment is undone: {number} is at {} of {}", money(cents), money(owed)),
                );
            }
            let confirms = Claim::Confirms { number, is_by_number: true };
            ledger::take(&mut self.world.debts, Half { debt: number.debt, role: DEBTOR }, confirms);
        }
    }
}
