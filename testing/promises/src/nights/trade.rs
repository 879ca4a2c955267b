//! What firms do outside Gridlock: invoice, pay, correct and stay away.

use std::collections::BTreeMap;

use fastrand::Rng;
use jiff::tz::TimeZone;

use super::Plan;
use super::cooperative::Cooperative;
use super::firm::{Firm, Habit};
use super::history::{Change, FirmIndex, Invoice, Line, What};

/// What is known of an invoice by somebody who has seen every statement.
#[derive(Clone, Copy, Default)]
struct Debt {
    issued_cents: i64,
    open_cents: i64,
    last_setoff_cents: i64,
}

pub(super) struct Trade {
    rng: Rng,
    debts: BTreeMap<Invoice, Debt>,
    /// For each firm, the first day on which it is not away.
    back_on: Vec<u32>,
}

impl Trade {
    pub fn new(plan: &Plan) -> Self {
        Self { rng: Rng::with_seed(plan.seed), debts: BTreeMap::new(), back_on: vec![1; plan.firms] }
    }

    /// Draws how each firm works today. Firms 0 and 1 always miss the first statement until it is erased.
    pub fn habits(&mut self, plan: &Plan, day: u32) -> Vec<Habit> {
        let firms = self.back_on.len();
        if day == 1 {
            return vec![Habit::Careful; firms];
        }
        if day == 2 {
            self.back_on[..2].fill(day + plan.retention_runs);
        } else if self.back_on.iter().filter(|&&back| back > day).count() < firms / 3 && self.rng.bool() {
            let back = day + self.rng.u32(1..=plan.expiry_runs + plan.retention_runs + 3);
            let partly_set_off = self.pick(|debt| debt.last_setoff_cents > 0 && debt.open_cents > 0);
            let mut leaving = partly_set_off.map_or([0, 1], Invoice::firms);
            self.rng.shuffle(&mut leaving);
            for &firm in &leaving[..self.rng.usize(1..=2)] {
                if self.back_on[firm] < day {
                    self.back_on[firm] = back;
                }
            }
        }
        let habit = |&back: &u32| match self.rng.u8(..20) {
            _ if back > day => Habit::Away,
            _ if day == 2 + plan.retention_runs => Habit::Careful,
            0 => Habit::Recovers,
            1 | 2 => Habit::Behind,
            3 | 4 => Habit::Stale,
            5 | 6 => Habit::Understates(self.rng.u32(1..=3)),
            7 => Habit::Overstates,
            _ => Habit::Careful,
        };
        self.back_on.iter().map(habit).collect()
    }

    /// A day's business. The guide has one of an invoice's firms send its book after a payment, so only
    /// an invoice with a firm that books and sends today is lowered.
    pub fn do_business(&mut self, cooperative: &Cooperative, firms: &mut [Firm], habits: &[Habit]) {
        let mut changes = Vec::new();
        if self.debts.is_empty() {
            // An invoice between the first two absentees that is set off in part, and for each firm one
            // to a non-member, so that no book is ever empty. None of these is ever paid.
            for (debtor, creditor, cents) in [(0, 1, 100_000), (1, 2, 60_000), (2, 0, 60_000)] {
                self.issue(cooperative, firms, debtor, creditor, cents);
            }
            for firm in 0..firms.len() {
                self.issue(cooperative, firms, firm, firms.len(), 100);
            }
        }
        let first_ordinary = 4 + firms.len() as u32;
        for (&invoice, debt) in self.debts.iter().filter(|(invoice, _)| invoice.number >= first_ordinary) {
            let attentive = invoice.firms().map(|firm| habits[firm].books());
            let is_settled = invoice.firms().iter().all(|&firm| firms[firm].open_cents(invoice) == 0);
            let Debt { issued_cents, open_cents, last_setoff_cents } = *debt;
            let may_lower = open_cents > 0 && attentive.contains(&true);
            let may_reuse = open_cents == 0 && is_settled && attentive == [true; 2];
            changes.extend(match self.rng.u8(..100) {
                0..12 if may_lower => Some((invoice, Change::Lowered, -open_cents)),
                12..18 if may_lower => Some((invoice, Change::Lowered, -self.rng.i64(1..=open_cents))),
                18..22 if open_cents > 0 => Some((invoice, Change::Raised, self.rng.i64(1..=5_000))),
                // The next three give amounts that also fit a statement that was booked twice or not at all.
                22..24 if may_lower && (1..open_cents).contains(&last_setoff_cents) => {
                    Some((invoice, Change::Lowered, -last_setoff_cents))
                }
                24..26 if open_cents > 0 && last_setoff_cents > 0 => {
                    Some((invoice, Change::Raised, last_setoff_cents))
                }
                0 if may_reuse => Some((invoice, Change::Reused, issued_cents)),
                1 if may_reuse => Some((invoice, Change::Reused, self.rng.i64(1_000..200_000))),
                _ => None,
            });
        }
        for (invoice, change, cents) in changes {
            self.enter(cooperative, firms, invoice, change, cents);
        }
        for _ in 0..firms.len().div_ceil(4) {
            let mut circle: Vec<_> = (0..firms.len()).collect();
            self.rng.shuffle(&mut circle);
            circle.truncate(self.rng.usize(2..=4));
            self.issue_circle(cooperative, firms, &circle);
        }
    }

    /// Has each of these firms invoice the one before it.
    pub fn issue_circle(&mut self, cooperative: &Cooperative, firms: &mut [Firm], circle: &[FirmIndex]) {
        for (place, &debtor) in circle.iter().enumerate() {
            let cents = self.rng.i64(1_000..200_000);
            self.issue(cooperative, firms, debtor, circle[(place + 1) % circle.len()], cents);
        }
    }

    /// Takes note of the setoffs on a firm's payables.
    pub fn note_setoffs(&mut self, firm: FirmIndex, lines: &[Line]) {
        for line in lines.iter().filter(|line| line.invoice.debtor == firm && line.setoff_cents > 0) {
            let debt = self.debts.entry(line.invoice).or_default();
            debt.open_cents -= line.setoff_cents;
            debt.last_setoff_cents = line.setoff_cents;
        }
    }

    fn issue(
        &mut self,
        cooperative: &Cooperative,
        firms: &mut [Firm],
        debtor: FirmIndex,
        creditor: FirmIndex,
        cents: i64,
    ) {
        let invoice = Invoice { debtor, creditor, number: self.debts.len() as u32 + 1 };
        self.debts.insert(invoice, Debt { issued_cents: cents, ..Debt::default() });
        self.enter(cooperative, firms, invoice, Change::Issued, cents);
    }

    fn enter(
        &mut self,
        cooperative: &Cooperative,
        firms: &mut [Firm],
        invoice: Invoice,
        change: Change,
        cents: i64,
    ) {
        cooperative.record(What::Traded { invoice, change, cents });
        self.debts.entry(invoice).or_default().open_cents += cents;
        let today = cooperative.clock.now().to_zoned(TimeZone::UTC).date();
        for index in invoice.firms() {
            if let Some(member) = firms.get_mut(index) {
                member.enter(invoice, change, cents, today);
            }
        }
    }

    fn pick(&mut self, fits: impl Fn(&Debt) -> bool) -> Option<Invoice> {
        let fitting: Vec<_> = self.debts.iter().filter(|(_, debt)| fits(debt)).collect();
        self.rng.choice(fitting).map(|(&invoice, _)| invoice)
    }
}
