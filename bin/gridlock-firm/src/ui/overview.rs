//! Where the firm stands, and its statements.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::time::Duration;

use axum::Json;
use axum::extract::{Path, State};
use axum::http::header;
use axum::response::IntoResponse;
use gridlock_book::Side;
use gridlock_bookkeeping::{Heading, Money};
use gridlock_client::{Error, Firm};
use gridlock_protocol::{Refusal, RunId, Saved};
use serde_json::{Value, json};
use tokio::task::block_in_place;

use super::guard::STATEMENT_POLICY;
use super::{Answer, Shared, sentence};
use crate::cooperative_status::CooperativeStatus;
use crate::records::Format;

/// The page soon asks again.
const TIMEOUT: Duration = Duration::from_secs(10);

/// What the page has learnt so far, so that it need not fetch and verify again every few seconds.
#[derive(Default)]
pub struct Fetched {
    /// The first unpublished run when the firm was last known to have all its statements.
    complete_before: Option<RunId>,
    summaries: BTreeMap<RunId, Value>,
}

pub async fn overview(State(app): Shared) -> Answer {
    let firm = &app.session.firm;
    let cooperative = CooperativeStatus::of(firm).await;
    let mut fetched = app.fetched.lock().await;
    let mut trouble = None;
    let unpublished = Some(RunId::after(cooperative.published));
    let mut has_news = fetched.summaries.is_empty();
    if cooperative.open_run.is_some() && fetched.complete_before != unpublished {
        has_news = true;
        match firm.clone().with_timeout(TIMEOUT).fetch_statements().await {
            Ok(outcome) => fetched.complete_before = unpublished.filter(|_| outcome.complete),
            Err(Error::Refused(Refusal::UnknownFirm)) => {
                let (id, key) = (firm.id(), firm.public_key());
                trouble = Some(format!(
                    "You are not enrolled yet. Give the operators this line, which is not secret: {id},{key}"
                ));
            }
            Err(error) => trouble = Some(sentence(&error.into())),
        }
    }
    let runs = if has_news { block_in_place(|| firm.runs())? } else { Vec::new() };
    for run in runs {
        if let Entry::Vacant(entry) = fetched.summaries.entry(run) {
            let statement = block_in_place(|| app.session.statement(run))?;
            let setoff = Money::cents(statement.total(Side::Payable).setoff_cents).to_string();
            let Heading { date, summed_from, .. } = statement.heading();
            entry.insert(json!({"run": run, "summed_from": summed_from, "date": date, "setoff": setoff}));
        }
    }

    let mut book = None;
    if let Some(Saved { admission, receipts }) = firm.receipts()?.pop() {
        let has_expired = has_expired(firm, admission.run, cooperative.open_run).await;
        book = Some(json!({"run": admission.run, "receipts": receipts.len(), "has_expired": has_expired}));
    }
    let mut overview = json!(cooperative);
    overview["trouble"] = json!(trouble);
    overview["book"] = json!(book);
    overview["statements"] = json!(fetched.summaries.values().rev().collect::<Vec<_>>());
    Ok(Json(overview))
}

/// Abandoned runs prolong a book, and a firm that thinks it expired may pay an invoice that is then set off.
async fn has_expired(firm: &Firm, first_run: RunId, open_run: Option<RunId>) -> bool {
    let is_past = |abandoned: &[RunId]| {
        open_run >= Some(firm.charter().terms_of(first_run).limits.expiry(first_run, abandoned))
    };
    let with_short_timeout = firm.clone().with_timeout(TIMEOUT);
    is_past(&[]) && with_short_timeout.account().await.is_ok_and(|account| is_past(&account.abandoned))
}

pub async fn statement(
    State(app): Shared,
    Path((run, format)): Path<(u64, Format)>,
) -> Answer<impl IntoResponse> {
    let media_type = match format {
        Format::Html => "text/html; charset=utf-8",
        Format::Csv => "text/csv; charset=utf-8",
        Format::Json => "application/json",
    };
    let bytes = block_in_place(|| format.render(&app.session.statement(RunId(run))?))?;
    Ok(([(header::CONTENT_TYPE, media_type), (header::CONTENT_SECURITY_POLICY, STATEMENT_POLICY)], bytes))
}
