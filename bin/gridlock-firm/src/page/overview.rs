//! Where the firm stands, and its statements.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::time::Duration;

use anyhow::{Context, Result};
use gridlock_book::Side;
use gridlock_bookkeeping::{Heading, Money};
use gridlock_client::{Error, Firm};
use gridlock_protocol::{Refusal, RunId, Saved};
use serde_json::{Value, json};

use super::draft::{SHOWN, shown};
use super::{App, sentence};
use crate::cooperative_status::CooperativeStatus;
use crate::session::{Format, SUSPENDED};

/// The page soon asks again.
const TIMEOUT: Duration = Duration::from_secs(10);

/// What the page has learnt so far, so that it need not fetch and verify again every few seconds.
#[derive(Default)]
pub struct Fetched {
    /// The first unpublished run when the firm was last known to have all its statements.
    complete_before: Option<RunId>,
    summaries: BTreeMap<RunId, Value>,
    is_suspended: bool,
}

impl App {
    pub async fn overview(&self) -> Result<Value> {
        let firm = &self.session.firm;
        let cooperative = CooperativeStatus::of(firm).await;
        let mut fetched = self.fetched.lock().await;
        let (mut trouble, mut is_enrolled) = (None, true);
        let unpublished = Some(RunId::after(cooperative.published));
        let mut has_news = fetched.summaries.is_empty();
        if cooperative.open_run.is_some() && fetched.complete_before != unpublished {
            has_news = true;
            let firm = firm.clone().with_timeout(TIMEOUT);
            match firm.fetch_statements().await {
                Ok(outcome) => {
                    fetched.complete_before = unpublished.filter(|_| outcome.complete);
                    fetched.is_suspended =
                        outcome.complete && firm.account().await.is_ok_and(|it| it.is_suspended);
                }
                Err(Error::Refused(Refusal::UnknownFirm)) => is_enrolled = false,
                Err(error) => trouble = Some(sentence(&error.into())),
            }
        }
        let runs = if has_news { firm.runs()? } else { Vec::new() };
        for run in runs {
            if let Entry::Vacant(entry) = fetched.summaries.entry(run) {
                let statement = self.session.statement(run)?;
                let setoff = Money::cents(statement.total(Side::Payable).setoff_cents).to_string();
                let Heading { date, summed_from, .. } = statement.heading();
                entry.insert(json!({"run": run, "summed_from": summed_from, "date": date, "setoff": setoff}));
            }
        }

        let mut book = None;
        if let Some(Saved { admission, receipts }) = firm.receipts()?.pop() {
            let has_expired = has_expired(firm, admission.run, cooperative.open_run).await;
            book = Some(json!({
                "run": admission.run, "sequence": admission.sequence, "receipts": receipts.len(), "has_expired": has_expired,
            }));
        }
        let mut overview = json!(cooperative);
        overview["is_enrolled"] = json!(is_enrolled);
        overview["trouble"] = json!(trouble.or(fetched.is_suspended.then(|| SUSPENDED.into())));
        overview["book"] = json!(book);
        overview["statements"] = json!(fetched.summaries.values().rev().collect::<Vec<_>>());
        Ok(overview)
    }

    /// The firm's invoices, less their setoffs so far.
    pub fn open_invoices(&self) -> Result<Value> {
        let mut open = self.session.firm.open_invoices()?;
        open.retain(|invoice| invoice.amount_cents > 0);
        Ok(json!({"count": open.len(), "first": open.iter().take(SHOWN).map(shown).collect::<Vec<_>>()}))
    }

    /// The text of a file such as `7.csv`.
    pub fn statement(&self, name: &str) -> Result<Value> {
        let (run, format) = name.split_once('.').context("there is no such statement")?;
        let format: Format = serde_json::from_value(format.into())?;
        Ok(String::from_utf8(format.render(&self.session.statement(RunId(run.parse()?))?)?)?.into())
    }
}

/// Abandoned runs prolong a book, and a firm that thinks it expired may pay an invoice that is then set off.
async fn has_expired(firm: &Firm, first_run: RunId, open_run: Option<RunId>) -> bool {
    let is_past = |abandoned: &[RunId]| {
        open_run >= Some(firm.charter().terms_of(first_run).limits.expiry(first_run, abandoned))
    };
    let with_short_timeout = firm.clone().with_timeout(TIMEOUT);
    is_past(&[]) && with_short_timeout.account().await.is_ok_and(|account| is_past(&account.abandoned))
}
