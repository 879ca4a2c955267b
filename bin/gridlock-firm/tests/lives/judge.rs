//! The property. All that is right comes from the true ledger.

use gridlock_book::Side;
use serde_json::{Value, json};

use crate::{
    files::{id, money},
    ledger::{CREDITOR, DEBTOR, Debt, Kind, Number},
    world::World,
};

/// An invoice that both firms' books have at the same amount.
#[derive(Clone, Copy)]
pub struct Match {
    pub number: Number,
    pub cents: i64,
}

impl World {
    /// A run may set off all that matches. What is entered on account or billed anew counts against the whole account.
    pub fn judge_matches(&mut self, matches: &[Match]) {
        self.count("matches", matches.len() as i64);
        for &Match { number, cents } in matches {
            let debt = &self.debts[number.debt];
            let is_for_all = debt.events.iter().any(|it| it.is_on_account || it.kind == Kind::Reissue);
            let is_concerned = |it: &&Debt| it.id == debt.id || (is_for_all && it.firms == debt.firms);
            let concerned = || self.debts.iter().filter(is_concerned);
            let matched = matches.iter().filter(|it| is_concerned(&&self.debts[it.number.debt]));
            if matched.map(|it| it.cents).sum::<i64>() <= concerned().map(|it| it.true_cents().max(0)).sum() {
                continue;
            }
            let number_of = |it: &Debt| if it.id == debt.id { number } else { it.invoice(&it.events).0 };
            let is_excused =
                [DEBTOR, CREDITOR].map(|role| concerned().any(|it| it.is_excused(role, number_of(it))));
            if is_excused == [true; 2] {
                self.count("matches above the debt, with both firms at fault", 1);
            } else {
                let amounts = format!("{} of {}", money(cents), money(debt.true_cents()));
                let fault =
                    format!("too much is on offer: {number} matches at {amounts}, excused: {is_excused:?}");
                self.faults.push((debt.firms, fault));
            }
        }
    }

    /// A debtor who has entered all gets the true remainder. An e-invoice's amount is as good as the files that were sent.
    pub fn judge_figure(&mut self, number: Number, cents: i64, was_given_the_amount: bool) {
        let debt = &self.debts[number.debt];
        let knows_all =
            debt.events.iter().all(|it| it.kind == Kind::Payment || it.entered[DEBTOR] <= self.today);
        if !knows_all || (!was_given_the_amount && debt.is_misinformed(DEBTOR)) {
            return;
        }
        if cents != debt.true_cents().max(0) {
            let fault =
                format!("a wrong figure: {} for {number}, of {}", money(cents), money(debt.true_cents()));
            self.faults.push((debt.firms, fault));
        }
        self.count("figures", 1);
    }

    /// After a true list: where a firm's accounts are up to date it is shown the true refund. If the list does not say
    /// what is booked, it is shown no more than that.
    pub fn judge_refunds(&mut self, firm: usize, shown: &[Value], says_booked: bool) {
        for partner in (0..self.firms.len()).filter(|&it| it != firm) {
            for (role, firms) in [[firm, partner], [partner, firm]].into_iter().enumerate() {
                let debts = || self.debts.iter().filter(|it| it.firms == firms);
                if !debts().all(|it| it.has_entered_all(role, self.today)) {
                    continue;
                }
                let due =
                    (-debts().map(|it| it.true_cents() + it.set_off_after(self.published)).sum::<i64>())
                        .max(0);
                let shown = shown
                    .iter()
                    .find(|it| it["side"] == json!(Side::BOTH[role]) && it["counterparty"] == id(partner));
                let cents = shown.map_or(0, |it| it["amount_cents"].as_i64().unwrap());
                if cents > due || (cents < due && says_booked) {
                    let kind = if cents > due { "a false refund" } else { "a missing refund" };
                    let fault = format!(
                        "{kind}: {} is shown {} of {}, {shown:?}",
                        id(firm),
                        money(cents),
                        money(due)
                    );
                    self.faults.push((firms, fault));
                }
                self.count("refunds", i64::from(cents > 0));
            }
        }
    }
}
