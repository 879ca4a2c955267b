//! Payment runs: sets of bills whose figures go to the bank in one file. No amount is in two.
//!
//! A run is *made* by the first book in which no bill of its request waits for anything. From then on that request gets
//! the same transfers or none. `journal/offers/a-payment-run.md` has the reasons.

use std::collections::{BTreeSet, HashSet};

use gridlock_book::{Day, Side};
use serde::{Deserialize, Serialize};

use super::{
    Bill, Closed, Doubt, Facts, Figure, NoFigure, OFFER_DAYS, Outcome, Paying, Rejection, Row, Sheet, Trace,
    Transfer, Way, other_transfers, parse_day,
};

/// So many can be repeated. The bills of earlier ones keep their marks.
const RUNS_KEPT: usize = 6;

/// One that has been made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PaymentRun {
    /// From 1.
    pub number: u32,
    /// See [`Paying::request`].
    pub request: u64,
    /// When it was made.
    pub day: Day,
    /// How many bills it has.
    pub bills: usize,
    /// Tells which [other transfers](Paying::other_transfers) it has.
    pub others_digest: u32,
}

/// What a request comes to.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Transfers {
    /// Unless it has nothing to pay.
    pub run: Option<PaymentRun>,
    /// For each bill, what is paid on it, or why it is left out.
    pub bills: Vec<Result<Transfer, NoFigure>>,
    /// The [places](super::OtherTransfer::place) of the other transfers that pass.
    pub others: BTreeSet<usize>,
}

/// Why a request gets no file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NoTransfers {
    /// Its run cannot be made yet.
    Waits(NoFigure),
    /// Its run was made, and some of its bills have since been paid, lowered, put in doubt or put back.
    Outdated(PaymentRun),
}

impl NoFigure {
    /// Whether the same request may get a figure later, or with another word on what is booked.
    fn holds_up_a_run(self) -> bool {
        matches!(
            self,
            Self::NotSaved | Self::WaitsForRun(_) | Self::SayWhatIsBooked(_) | Self::NotPublished(_)
        )
    }
}

impl Sheet {
    /// The run that was made for this request.
    pub fn payment_run(&self, request: u64) -> Option<PaymentRun> {
        self.payment_runs.iter().find(|it| it.request == request).copied()
    }

    /// The bills of that run. Before it is made, those that are to be paid by this day, and are not known to be
    /// settled. One without any date counts as due.
    pub fn due_by(&self, day: Day, request: u64) -> Vec<Bill> {
        let made = self.payment_run(request);
        let is_due = |row: &Row| {
            let due = row.invoice.as_ref().and_then(|it| parse_day(&it.due));
            let is_settled =
                matches!(row.closed, Some(Closed::Paid | Closed::Gone | Closed::Credited { is_whole: true }))
                    || row.paid.is_some_and(|it| it.way != Way::Reserved || it.figure.is_some());
            (!is_settled || row.waits_as_a_rest())
                && row.pay_day.or(due).or(row.issued()).is_none_or(|due| due <= day)
        };
        let is_meant = |row: &Row| {
            is_due(row) || made.zip(row.transfer()).is_some_and(|(made, it)| made.number == it.run)
        };
        let bills =
            self.listed().into_iter().filter(|(key, _, row)| key.side == Side::Payable && is_meant(row));
        bills.map(|(key, ..)| Bill { key, cents: None }).collect()
    }

    /// Takes the bills out. A change that [is late](super::Queued::is_late) makes no run, since nobody would write its file.
    pub(super) fn pay_in_a_run(
        &mut self,
        paying: &Paying,
        request: u64,
        is_late: bool,
        facts: &Facts,
    ) -> Outcome {
        if self.payment_run(request).is_some() {
            return Ok(0);
        }
        let free =
            paying.bills.iter().zip(self.why_each_is_in_no_run(paying, facts)).filter(|it| it.1.is_none());
        let paying = Paying { bills: free.map(|it| *it.0).collect(), ..paying.clone() };
        let figures = self.take_out_to_pay(&paying, facts);
        if is_late || figures.iter().any(|it| it.is_err_and(NoFigure::holds_up_a_run)) {
            return Ok(paying.bills.len());
        }
        let day = facts.now.day;
        let others = self.other_transfers.passing(&paying.other_transfers, day);
        let others_digest = other_transfers::digest(&others);
        let mut run = PaymentRun {
            number: self.payment_runs_made.saturating_add(1),
            request,
            day,
            bills: 0,
            others_digest,
        };
        let mut credits = self.credits_to_take_off(facts);
        for (bill, cents) in paying.bills.iter().zip(figures) {
            let Ok(cents) = cents else { continue };
            // An amount that the firm gives has its credits already.
            let credit_cents = match bill.cents {
                Some(_) => 0,
                None => {
                    let own = self.rows[&bill.key].credit_note().map_or(0, |(_, it)| it.min(cents));
                    let pool = credits.entry(bill.key.account()).or_default();
                    let pooled = (cents - own).min(*pool);
                    *pool -= pooled;
                    own + pooled
                }
            };
            let row = self.row(bill.key);
            let line = row.line(&bill.key, facts).and_then(|it| u64::try_from(it).ok()).unwrap_or(0);
            let Some(paid) = &mut row.paid else { continue };
            paid.figure = Some(Figure { cents, open_cents: bill.cents, booked: paying.booked });
            if cents > 0 {
                let cents = cents - credit_cents;
                let rest_cents = line.saturating_sub(cents);
                paid.way = Way::InRun(Transfer { run: run.number, cents, credit_cents, rest_cents });
                run.bills += 1;
            }
        }
        if run.bills > 0 || !others.is_empty() {
            self.note_taken_credits(run.number, &paying, facts);
            self.other_transfers.note(run.number, &paying.other_transfers, &others, day);
            self.payment_runs_made = run.number;
            self.payment_runs.push(run);
            self.payment_runs.drain(..self.payment_runs.len().saturating_sub(RUNS_KEPT));
        }
        Ok(paying.bills.len())
    }

    /// Of a saved sheet that has taken this request.
    pub fn transfers(&self, paying: &Paying, facts: &Facts) -> Result<Transfers, NoTransfers> {
        let run = paying.request.and_then(|it| self.payment_run(it));
        let verdict = |((bill, why), figure): ((&Bill, Option<NoFigure>), Result<u64, NoFigure>)| {
            let row = self.rows.get(&bill.key).filter(|row| row.paid.is_some_and(|it| it.figure.is_some()));
            if let Some(own) =
                row.and_then(Row::transfer).filter(|it| Some(it.run) == run.map(|it| it.number))
            {
                return Ok(own);
            }
            match why.map_or(figure, Err)? {
                0 => Ok(Transfer::default()),
                _ => Err(if run.is_some() { NoFigure::TooLate } else { NoFigure::NotSaved }),
            }
        };
        let all = paying
            .bills
            .iter()
            .zip(self.why_each_is_in_no_run(paying, facts))
            .zip(self.figures(paying, facts));
        let bills = Vec::from_iter(all.map(verdict));
        let Some(run) = run else {
            let others = self.other_transfers.passing(&paying.other_transfers, facts.now.day);
            let why = bills.iter().filter_map(|it| it.err()).find(|it| it.holds_up_a_run());
            return match why.or(others.first().map(|_| NoFigure::NotSaved)) {
                Some(why) => Err(NoTransfers::Waits(why)),
                None => Ok(Transfers { run, bills, others: BTreeSet::new() }),
            };
        };
        let has_its_bills = bills.iter().flatten().filter(|it| it.run == run.number).count() == run.bills;
        let others = self.other_transfers.passed_by(run.number, run.others_digest, &paying.other_transfers);
        let others = others.filter(|_| has_its_bills).ok_or(NoTransfers::Outdated(run))?;
        Ok(Transfers { run: Some(run), bills, others: others.iter().map(|it| it.place).collect() })
    }

    /// Nobody looks at each line of a run's file. So it takes no bill that may be paid, disputed or in doubt.
    fn why_each_is_in_no_run(&self, paying: &Paying, facts: &Facts) -> Vec<Option<NoFigure>> {
        let have_left = HashSet::<_>::from_iter(&self.traces);
        let was_another = self.other_transfers.may_have_paid(facts.now.day);
        let why = |&Bill { key, cents }: &Bill| {
            let Some(row) = self.rows.get(&key) else {
                let may_be_paid = cents.is_some_and(|it| was_another(&key, it, ""));
                return (may_be_paid || self.bars(key) || have_left.contains(&Trace::of(&key)))
                    .then_some(NoFigure::PaidBefore);
            };
            let may_be_paid = row.paid.is_some_and(|it| it.way == Way::ByHand)
                || row.doubts.contains(&Doubt::WentThroughPay)
                || matches!(row.closed, Some(Closed::Paid | Closed::Gone))
                || row.has_risen();
            let is_out_of_date = row.exported.is_some_and(|it| {
                let file = self.exports.iter().find(|file| it.file == Some(file.id));
                let last_word = row.dated.max(file.map(|file| file.date.day)).unwrap_or(row.seen);
                last_word.0.saturating_add(OFFER_DAYS) < facts.now.day.0
            });
            match row.transfer() {
                Some(transfer) => Some(NoFigure::InPaymentRun(transfer.run)),
                None if self.may_lack_marks(&key) => Some(NoFigure::MissingMarks),
                None if may_be_paid => Some(NoFigure::PaidBefore),
                None if row.is_withdrawn => Some(NoFigure::Withdrawn),
                None if row.is_collected => Some(NoFigure::Collected),
                None => {
                    (cents.is_none() && (is_out_of_date || !row.is_plain())).then_some(NoFigure::NeedsAmount)
                }
            }
        };
        let beside_credits = self.bills_beside_taken_credits(paying, facts);
        let why =
            |bill: &Bill| why(bill).or(beside_credits.contains(&bill.key).then_some(NoFigure::CreditTaken));
        paying.bills.iter().map(why).collect()
    }

    /// For a file that the bank has not carried out. Its bills then wait for newer files, or for the next run.
    pub(super) fn cancel_payment_run(&mut self, number: u32, given_ms: u64) -> Outcome {
        let is_in_it = |row: &Row| row.transfer().is_some_and(|it| it.run == number);
        let keys = Vec::from_iter(self.rows.iter().filter(|it| is_in_it(it.1)).map(|it| *it.0));
        let had_others = self.other_transfers.cancel(number);
        if self.payment_runs.extract_if(.., |it| it.number == number).count() == 0
            && keys.is_empty()
            && !had_others
        {
            return Err(Rejection::NoSuchPaymentRun(number));
        }
        self.taken_credits.retain(|it| it.run != number);
        for &key in &keys {
            let row = self.row(key);
            row.paid = None;
            row.doubts.retain(|it| !matches!(it, Doubt::RestOfARun(_)));
        }
        self.wait_for_newer_files(&keys, given_ms);
        Ok(keys.len())
    }

    /// A bill that a run has paid in part waits for a confirmation once its list has fallen to the rest. Another payment,
    /// a credit note or a booked setoff may have brought it there, while the run's own payment is not booked yet.
    pub(super) fn ask_about_the_rests(&mut self, facts: &Facts) {
        for (key, row) in &mut self.rows {
            let Some(Transfer { run, credit_cents, rest_cents, .. }) = row.transfer() else { continue };
            let line = row.line(key, facts).filter(|_| row.exported.is_some() && rest_cents > credit_cents);
            row.doubts.remove(&Doubt::RestOfARun(run));
            if line.is_some_and(|it| (1..=rest_cents.into()).contains(&it)) {
                row.doubt(Doubt::RestOfARun(run));
                row.paid.iter_mut().for_each(|it| it.figure = None);
            }
        }
    }
}

impl Row {
    /// See [`Doubt::RestOfARun`].
    pub(super) fn waits_as_a_rest(&self) -> bool {
        self.transfer().is_some_and(|it| self.doubts.contains(&Doubt::RestOfARun(it.run)))
    }
}
