//! What runs have done to a firm's invoices, or may yet do, that its accounts do not show.

use gridlock_book::{Day, Invoice, Side};
use gridlock_protocol::{Account, RunId};

use super::{
    Firm,
    applied::Applied,
    view::{ClosedRuns, Line, Refund, known_booked},
};
use crate::Error;
use crate::rules::{Key, PaymentRun, Reason, offer};

/// See [`Firm::pending`].
pub struct Pending {
    /// The runs that have closed with invoices of the firm's, and are not published.
    pub closed_runs: Vec<RunId>,
    /// The runs with a setoff that are not known to be booked, each with its date and its total in cents.
    pub unbooked: Vec<(RunId, Day, u64)>,
    /// See [`Firm::refunds`].
    pub refunds: Vec<Refund>,
    /// See [`Firm::run_in_doubt`].
    pub run_in_doubt: Option<RunId>,
    /// See [`Sheet::lacks_files`](crate::rules::Sheet::lacks_files).
    pub has_refused_files: bool,
    /// See [`Sheet::all_payment_runs`](crate::rules::Sheet::all_payment_runs).
    pub payment_runs: Vec<PaymentRun>,
}

/// A reason not to pay an invoice in full.
pub struct UnbookedSetoff {
    /// As it is listed.
    pub invoice: Invoice,
    /// The run that has set some of it off, or may have.
    pub run: RunId,
    /// How much, unless that run is not published or its statement is missing.
    pub setoff_cents: Option<u64>,
}

impl Firm {
    /// By the newest sheet and all statements fetched so far. Only an account tells of closed runs.
    pub fn pending(&self, account: Option<&Account>) -> Result<Pending, Error> {
        let Applied { sheet, facts, partners, .. } = self.applied()?;
        let offer = offer(&sheet, &facts);
        let mut unbooked = Vec::new();
        // Amounts may look booked, while an invoice still waits for the firm to say so.
        let holds = offer.invoices.values().filter_map(|it| it.held_back);
        let before_those =
            holds.filter(|it| it.reason == Reason::MayBeBooked).map(|it| RunId(it.run.0.saturating_sub(1)));
        let booked = before_those.fold(known_booked(&sheet, &facts), RunId::min);
        for (run, setoffs) in self.setoffs_after(booked)? {
            let of_bills = setoffs.lines.iter().filter(|(key, _)| key.side == Side::Payable);
            if !setoffs.lines.is_empty() {
                unbooked.push((run, setoffs.day, of_bills.map(|(_, setoff)| setoff.cents).sum()));
            }
        }
        let ClosedRuns { runs: mut closed_runs, keys } = self.closed_runs(account)?;
        closed_runs.retain(|_| keys.as_ref().is_none_or(|keys| !keys.is_empty()));
        let refunds = Refund::all_of(&offer, &sheet, &partners);
        Ok(Pending {
            closed_runs,
            unbooked,
            refunds,
            run_in_doubt: offer.run_in_doubt,
            has_refused_files: sheet.lacks_files(),
            payment_runs: sheet.all_payment_runs(),
        })
    }

    /// Those of some listed invoices. Only an account tells of closed runs.
    pub fn unbooked_setoffs<'a>(
        &self,
        account: impl Into<Option<&'a Account>>,
        is_named: impl Fn(&Key) -> bool,
    ) -> Result<Vec<UnbookedSetoff>, Error> {
        let lines = self.view(account.into())?.lines.into_iter().filter(|line| is_named(&line.key));
        let unbooked = |Line { invoice, setoffs, .. }| {
            setoffs.into_iter().map(move |(run, setoff_cents)| UnbookedSetoff {
                invoice: invoice.clone(),
                run,
                setoff_cents,
            })
        };
        Ok(lines.flat_map(unbooked).collect())
    }

    /// The runs that have closed with a book of the firm's, by what the servers have said.
    pub(super) fn closed_runs(&self, account: Option<&Account>) -> Result<ClosedRuns, Error> {
        let runs = Vec::from_iter(account.into_iter().flat_map(closed));
        let Some(account) = account.filter(|_| !runs.is_empty()) else { return Ok(ClosedRuns::default()) };
        let recent = self.before_recent_runs(account.published.unwrap_or_default());
        let (facts, last_day, _) = self.facts_after(recent)?;
        let at_stake = self.at_stake(account, &facts, last_day)?;
        let keys =
            at_stake.map(|all| all.into_iter().filter(|&(_, cents)| cents > 0).map(|(key, _)| key).collect());
        Ok(ClosedRuns { runs, keys })
    }
}

/// The runs that have closed while the firm had a book, and are neither published nor abandoned.
pub fn closed(account: &Account) -> impl Iterator<Item = RunId> {
    let unpublished = (RunId::after(account.published).0..account.open_run.0).map(RunId);
    unpublished.filter(|run| !account.abandoned.contains(run) && Some(*run) <= account.last_run)
}
