//! Payment runs: sets of bills whose figures go to the bank in one file. No amount is in two.
//!
//! A run is *made* by the first book in which no bill of its request waits for anything. From then on that request gets
//! the same transfers or none. `journal/offers/a-payment-run.md` has the reasons.

use std::collections::BTreeSet;

use gridlock_book::{Day, Side};
use serde::{Deserialize, Serialize};

use super::{
    Bill, Doubt, Event, Facts, Figure, Key, NoFigure, Outcome, Paying, Rejection, Row, Sheet, Transfer, Way,
    parse_day, verdict::Verdicts,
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
    /// How many [other transfers](Paying::other_transfers) it has.
    pub others: usize,
    /// The ticket with which it was made. It is random, so it tells its file from those of other firms.
    pub id: u32,
    /// The folder that holds this ticket answers for its file. It passes to whoever has last asked for that again.
    pub ticket: u32,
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
    fn holds_up_a_run(self, facts: &Facts) -> bool {
        matches!(self, Self::NotSaved | Self::OldFiles | Self::SayWhatIsBooked(_) | Self::NotPublished(_))
            || (matches!(self, Self::WaitsForRun(_)) && !facts.is_paused)
    }
}

impl Sheet {
    /// The run that was made for this request.
    pub fn payment_run(&self, request: u64) -> Option<PaymentRun> {
        self.payment_runs.iter().find(|it| it.request == request).copied()
    }

    /// The bills of that run, and all others that are to be paid by this day and are not [settled](Row::is_settled). One
    /// without any date counts as due.
    pub fn due_by(&self, day: Day, request: u64, facts: &Facts) -> Vec<Bill> {
        let made = self.payment_run(request);
        let is_meant = |key: &Key, row: &Row| {
            let due = row.pay_day.or(row.invoice.as_ref().and_then(|it| parse_day(&it.due))).or(row.issued());
            (due <= Some(day) && !row.is_settled(key, facts))
                || made.zip(row.transfer()).is_some_and(|(made, it)| made.number == it.run)
        };
        let bills =
            self.listed().into_iter().filter(|(key, _, row)| key.side == Side::Payable && is_meant(key, row));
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
        let all = paying.bills.iter().copied().zip(self.figures_of_a_run(paying, facts));
        let free = all.filter(|(_, it)| it.err().is_none_or(|it| it.holds_up_a_run(facts)));
        let (bills, figures): (Vec<_>, Vec<_>) = free.unzip();
        let paying = Paying { bills, ..paying.clone() };
        self.take_out_to_pay(&paying.bills, facts);
        if is_late || self.lacks_files() || figures.iter().any(Result::is_err) {
            return Ok(paying.bills.len());
        }
        let day = facts.now.day;
        let others = self.record.passing(&paying.other_transfers, day);
        let mut run = PaymentRun {
            number: self.payment_runs_made.saturating_add(1),
            request,
            day,
            bills: 0,
            others: others.len(),
            id: paying.ticket,
            ticket: paying.ticket,
        };
        let verdicts = Verdicts::new(self, facts);
        let open = Vec::from_iter(paying.bills.iter().map(|Bill { key, .. }| {
            let row = &self.rows[key];
            let line = row.line(key, facts).and_then(|it| u64::try_from(it).ok()).unwrap_or(0);
            line.max(row.left_if_booked(key, paying.booked, &verdicts))
        }));
        for ((bill, cents), open_cents) in paying.bills.iter().zip(figures.into_iter().flatten()).zip(open) {
            let row = self.row(bill.key);
            // An amount that the firm gives has its credits already.
            let credit_cents =
                row.credit_note().filter(|_| bill.cents.is_none()).map_or(0, |it| it.1.min(cents));
            let Some(paid) = &mut row.paid else { continue };
            paid.figure = Some(Figure { cents, open_cents: bill.cents, booked: paying.booked });
            if cents > 0 {
                let cents = cents - credit_cents;
                let rest_cents = open_cents.saturating_sub(cents);
                paid.way = Way::InRun(Transfer { run: run.number, cents, credit_cents, rest_cents });
                run.bills += 1;
            }
        }
        if run.bills > 0 || !others.is_empty() {
            self.note_taken_credits(run.number, &paying, facts);
            self.payment_runs_made = run.number;
            self.payment_runs.push(run);
            self.payment_runs.drain(..self.payment_runs.len().saturating_sub(RUNS_KEPT));
        }
        Ok(paying.bills.len())
    }

    /// Of a saved sheet that has taken this request.
    pub fn transfers(&self, paying: &Paying, facts: &Facts) -> Result<Transfers, NoTransfers> {
        let run = paying.request.and_then(|it| self.payment_run(it));
        let verdict = |(bill, figure): (&Bill, Result<u64, NoFigure>)| {
            let row = self.rows.get(&bill.key).filter(|row| row.paid.is_some_and(|it| it.figure.is_some()));
            if let Some(own) =
                row.and_then(Row::transfer).filter(|it| Some(it.run) == run.map(|it| it.number))
            {
                return Ok(own);
            }
            match figure? {
                0 => Ok(Transfer::default()),
                _ => Err(if run.is_some() { NoFigure::TooLate } else { NoFigure::NotSaved }),
            }
        };
        let bills =
            Vec::from_iter(paying.bills.iter().zip(self.figures_of_a_run(paying, facts)).map(verdict));
        let Some(run) = run else {
            let others = self.record.passing(&paying.other_transfers, facts.now.day);
            let why = bills.iter().filter_map(|it| it.err()).find(|it| it.holds_up_a_run(facts));
            return match why.or(others.first().map(|_| NoFigure::NotSaved)) {
                Some(why) => Err(NoTransfers::Waits(why)),
                None => Ok(Transfers { run, bills, others: BTreeSet::new() }),
            };
        };
        let has_its_bills = bills.iter().flatten().filter(|it| it.run == run.number).count() == run.bills;
        let others = self.record.passed_by(run, &paying.other_transfers);
        let others = others.filter(|_| has_its_bills).ok_or(NoTransfers::Outdated(run))?;
        Ok(Transfers { run: Some(run), bills, others: others.iter().map(|it| it.place).collect() })
    }

    /// A bill that is not listed may have been paid while its supplier was no member.
    fn figures_of_a_run(&self, paying: &Paying, facts: &Facts) -> Vec<Result<u64, NoFigure>> {
        let was_another = self.record.may_have_paid();
        let figure = |(Bill { key, cents }, figure): (&Bill, _)| match cents {
            Some(cents) if !self.rows.contains_key(key) && was_another(key, *cents, "") => {
                Err(NoFigure::PaidBefore)
            }
            _ => figure,
        };
        paying.bills.iter().zip(self.figures(paying, facts)).map(figure).collect()
    }

    /// For a file that the bank has not carried out. Its bills then wait for newer files, or for the next run.
    pub(super) fn cancel_payment_run(&mut self, number: u32, given_ms: u64, today: Day) -> Outcome {
        let is_in_it = |row: &Row| row.transfer().is_some_and(|it| it.run == number);
        let keys = Vec::from_iter(self.rows.iter().filter(|it| is_in_it(it.1)).map(|it| *it.0));
        let is_recorded = self.record.payments().any(|it| it.1.is_some_and(|run| run.number == number));
        if self.payment_runs.extract_if(.., |it| it.number == number).count() == 0
            && keys.is_empty()
            && !is_recorded
        {
            return Err(Rejection::NoSuchPaymentRun(number));
        }
        self.record.add(today, Event::Cancelled(number));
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
