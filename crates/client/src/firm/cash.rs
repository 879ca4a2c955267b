//! What a folder knows of [cash](Cash).

use std::collections::BTreeMap;

use gridlock_book::Day;
use gridlock_protocol::{Gap, RunId};
use serde::{Deserialize, Serialize};

use super::{Firm, setoffs::RunSetoffs};
use crate::Error;
use crate::rules::{Cash, CashChange, CashFacts, Change, Missing, Rejection, Totals, movement};

/// What one run has moved in one account of a fund's.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Posting {
    /// With the user it names the posting.
    pub run: RunId,
    /// The run's date.
    pub day: Day,
    /// The user's id.
    pub user: String,
    /// By how much its balance rises.
    pub cents: i64,
}

/// All that runs have set off on a fund's deposits and rooms. An auditor's totals include that.
#[derive(Debug, Serialize, Deserialize)]
pub struct FundTotals {
    /// It covers the runs after this one,
    pub after: RunId,
    /// and up to this one.
    pub through: RunId,
    /// For each that the fund was in.
    pub setoff_cents: BTreeMap<RunId, u128>,
}

impl Firm {
    /// Those of the runs that servers still keep. It needs no network.
    pub fn fund_totals(&self) -> Result<FundTotals, Error> {
        let through = self.gapless_through()?.unwrap_or_default();
        let erased = RunId(self.charter().oldest_retained(through).0.saturating_sub(1));
        let after = erased.max(self.incomplete_through()?.unwrap_or_default());
        let total = |(run, setoffs): (RunId, RunSetoffs)| {
            (run, setoffs.lines.iter().filter(|it| it.0.is_cash()).map(|it| u128::from(it.1.cents)).sum())
        };
        let setoff_cents =
            self.gross_setoffs_after(after)?.map(|it| it.map(total)).collect::<Result<_, _>>()?;
        Ok(FundTotals { after, through, setoff_cents })
    }

    /// The accounts of the newest saved book, after all statements fetched so far. It needs no network. What it shows as
    /// released may be paid out.
    pub fn cash(&self) -> Result<Option<Cash>, Error> {
        self.check_not_restored()?;
        let Some(mut cash) = self.sheet_of(self.newest()?)?.cash else { return Ok(None) };
        if let Some(basis) = cash.basis {
            cash.catch_up(self.facts_after(basis)?.0.runs());
        }
        Ok(Some(cash))
    }

    /// What the last [amendment](CashChange::Amend) in the queue asks. Its book may have been saved without a word of that.
    pub fn queued_amendment(&self) -> Result<Option<(Totals, Totals)>, Error> {
        Ok(self.queue_with(&[])?.into_iter().rev().find_map(|entry| match entry.change {
            Change::Cash(CashChange::Amend { from, to }) => Some((from, to)),
            _ => None,
        }))
    }

    /// A fund's postings after this run, oldest first, and the last run that they cover. It needs no network.
    pub fn postings(&self, after: RunId) -> Result<(Vec<Posting>, RunId), Error> {
        self.check_not_restored()?;
        let (facts, ..) = self.facts_after(after)?;
        facts.runs().check(after).map_err(Rejection::from)?;
        let mut postings = Vec::new();
        for (run, setoffs) in self.setoffs_after(after)?.into_iter().filter(|it| it.0 <= facts.published) {
            postings.extend(setoffs.lines.iter().filter(|(key, _)| key.is_cash()).map(|(key, setoff)| {
                Posting {
                    run,
                    day: setoffs.day,
                    user: setoffs.partners.get(&key.partner).cloned().unwrap_or_default(),
                    cents: movement(true, key.side, setoff.cents),
                }
            }));
        }
        Ok((postings, facts.published))
    }

    /// Without the setoffs. A restoration may have lost any run up to the end of its gap.
    pub(super) fn cash_facts(&self, missing: Option<Missing>) -> Result<CashFacts, Error> {
        let lost = self.charter().gaps().next_back().map(Gap::last);
        let known_after = lost.max(missing.map(|it| it.run)).unwrap_or_default();
        Ok(CashFacts { known_after, put_back_ms: self.put_back_ms()?, ..CashFacts::default() })
    }
}
