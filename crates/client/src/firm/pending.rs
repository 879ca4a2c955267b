//! What runs have done to a firm's invoices, or may yet do, that its accounts do not show.

use std::collections::HashSet;

use gridlock_book::{Day, Invoice, Side};
use gridlock_protocol::{Account, RunId};

use super::{Firm, Refund, applied::Applied};
use crate::Error;
use crate::rules::{Key, REMAINDER_RUNS, Sheet, offer};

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
    /// See [`Sheet::refused`].
    pub has_refused_files: bool,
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
        for (run, setoffs) in self.setoffs_after(known_booked(&sheet, facts.published))? {
            let of_bills = setoffs.lines.iter().filter(|(key, _)| key.side == Side::Payable);
            if !setoffs.lines.is_empty() {
                unbooked.push((run, setoffs.day, of_bills.map(|(_, setoff)| setoff.cents).sum()));
            }
        }
        let mut closed_runs = Vec::new();
        if let Some(account) = account
            && self.in_closed_runs(account)?.is_none_or(|keys| !keys.is_empty())
        {
            closed_runs.extend(closed(account));
        }
        let refunds = Refund::all_of(&offer, &sheet, &partners);
        Ok(Pending {
            closed_runs,
            unbooked,
            refunds,
            run_in_doubt: offer.run_in_doubt,
            has_refused_files: sheet.refused.is_some(),
        })
    }

    /// Those of some listed invoices. Only an account tells of closed runs.
    pub fn unbooked_setoffs<'a>(
        &self,
        account: impl Into<Option<&'a Account>>,
        is_named: impl Fn(&Key) -> bool,
    ) -> Result<Vec<UnbookedSetoff>, Error> {
        let Applied { sheet, facts, .. } = self.applied()?;
        let account = account.into();
        let in_closed_runs = account.map(|it| self.in_closed_runs(it)).transpose()?.flatten();
        let missing =
            facts.missing.map(|it| it.run).filter(|&run| run > known_booked(&sheet, facts.published));
        let mut all = Vec::new();
        for (key, row) in sheet.rows.iter().filter(|(key, _)| is_named(key)) {
            let Some(invoice) = &row.invoice else { continue };
            // An e-invoice shows no setoff.
            let shown = row.exported.map_or(RunId(0), |it| it.basis);
            let setoffs = facts.setoffs.get(key).into_iter().flatten().map(|it| (it.run, Some(it.cents)));
            let closed = account
                .into_iter()
                .flat_map(closed)
                .filter(|_| in_closed_runs.as_ref().is_none_or(|it| it.contains(key)));
            let runs = setoffs.chain(missing.into_iter().chain(closed).map(|run| (run, None)));
            let unbooked =
                |(run, setoff_cents)| UnbookedSetoff { invoice: invoice.clone(), run, setoff_cents };
            all.extend(runs.filter(|&(run, _)| run > shown).map(unbooked));
        }
        Ok(all)
    }

    /// The numbers that closed runs can set off, unless one of their books is not here.
    fn in_closed_runs(&self, account: &Account) -> Result<Option<HashSet<Key>>, Error> {
        if closed(account).next().is_none() {
            return Ok(Some(HashSet::new()));
        }
        let recent = account.published.unwrap_or_default().0.saturating_sub(REMAINDER_RUNS);
        let (facts, last_day, _) = self.facts_after(RunId(recent))?;
        let at_stake = self.at_stake(account, &facts, last_day)?;
        Ok(at_stake.map(|all| all.into_iter().filter(|&(_, cents)| cents > 0).map(|(key, _)| key).collect()))
    }
}

/// The runs that have closed while the firm had a book, and are neither published nor abandoned.
fn closed(account: &Account) -> impl Iterator<Item = RunId> {
    let unpublished = (RunId::after(account.published).0..account.open_run.0).map(RunId);
    unpublished.filter(|run| !account.abandoned.contains(run) && Some(*run) <= account.last_run)
}

/// A firm without a ledger has no way to say what it has booked.
fn known_booked(sheet: &Sheet, published: RunId) -> RunId {
    let recent = if sheet.has_a_ledger() { 0 } else { published.0.saturating_sub(REMAINDER_RUNS) };
    sheet.booked.max(RunId(recent))
}
