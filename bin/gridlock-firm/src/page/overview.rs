//! What the servers say of the cooperative and the firm, and its statements.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::time::Duration;

use anyhow::{Context, Result};
use gridlock_book::Side;
use gridlock_bookkeeping::{Heading, Money, Reason, Row, Statement};
use gridlock_client::Error;
use gridlock_client::runtime::Instant;
use gridlock_protocol::{BookId, Refusal, RunId};
use serde_json::{Value, json};

use super::names::natural_order;
use super::{App, SHOWN, TIMEOUT, sentence};
use crate::cooperative_status::CooperativeStatus;
use crate::notice::VerifiedNotice;
use crate::session::{Format, Session};

/// How often a page that stays open looks for amendments, and for attestations that it could not get.
const RECHECK: Duration = Duration::from_secs(60);

/// An invoice with the first did not match. One with the second may have, since its other firm may not tell.
const DOUBTS: [Reason; 2] = [Reason::AmountDiffers, Reason::NotFound];

/// What the page has learnt so far, so that it need not fetch and verify again every few seconds.
#[derive(Default)]
pub struct Fetched {
    /// The first unpublished run when the firm was last known to have all its statements.
    complete_before: Option<RunId>,
    has_begun: bool,
    summaries: BTreeMap<RunId, Value>,
    /// The open run and the newest book here when that fetch was made.
    asked_at: (Option<RunId>, Option<BookId>),
    checked_at: Option<Instant>,
}

impl App {
    pub async fn overview(&self) -> Result<Value> {
        let firm = &self.session.firm;
        let mut fetched = self.fetched.lock().await;
        if fetched.checked_at.is_none_or(|then| then.elapsed() > RECHECK) {
            // The servers may have moved, and then no status would come.
            firm.client().follow_amendments().await;
            fetched.checked_at = Some(Instant::now());
            fetched.complete_before = None;
        }
        let cooperative = CooperativeStatus::of(firm).await;
        let mut failure = None;
        let mut is_enrolled = true;
        let unpublished = Some(RunId::after(cooperative.published));
        let mut has_news = !std::mem::replace(&mut fetched.has_begun, true);
        let now = (cooperative.open_run, firm.saved_book()?);
        if std::mem::replace(&mut fetched.asked_at, now) != now {
            fetched.complete_before = None;
        }
        // One server is enough for a statement.
        if cooperative.servers_up > 0 && fetched.complete_before != unpublished {
            has_news = true;
            let session = Session { firm: firm.clone().with_timeout(TIMEOUT) };
            match session.fetch().await {
                Ok(outcome) => {
                    fetched.complete_before = unpublished.filter(|_| outcome.complete);
                    if let Some(account) = &outcome.account {
                        self.note_account(account);
                    }
                }
                Err(Error::Refused(Refusal::UnknownFirm | Refusal::Unauthorised)) => is_enrolled = false,
                Err(error) => failure = Some(sentence(&error.into())),
            }
        }
        self.note_unconfirmed_run(&cooperative)?;
        let runs = if has_news { firm.runs()? } else { Vec::new() };
        for run in runs {
            if let Entry::Vacant(entry) = fetched.summaries.entry(run) {
                let statement = self.session.statement(run)?;
                let setoff = Money::cents(statement.setoff_cents()).to_string();
                let Heading { date, summed_from, incomplete, .. } = statement.heading();
                let [unmatched, unknown] = DOUBTS.map(|reason| with_reason(&statement, reason).count());
                entry.insert(json!({"run": run, "summed_from": summed_from, "incomplete": incomplete, "date": date, "setoff": setoff, "unmatched": unmatched, "unknown": unknown}));
            }
        }

        let mut overview = json!(cooperative);
        for (key, value) in self.standing().await?.as_object().into_iter().flatten() {
            overview[key] = value.clone();
        }
        overview["is_enrolled"] = json!(is_enrolled);
        overview["was_enrolled"] = json!(firm.was_enrolled());
        overview["failure"] = json!(failure);
        overview["amendments"] = json!(firm.charter().amendments());
        overview["key"] = json!(firm.public_key());
        overview["new_page"] = json!(self.new_page()?);
        overview["statements"] = json!(fetched.summaries.values().rev().collect::<Vec<_>>());
        Ok(overview)
    }

    /// Of one run: the firms with which it set something off, and the invoices that did not match or may not have.
    pub fn details(&self, run: &str) -> Result<Value> {
        let statement = self.session.statement(RunId(run.parse()?))?;
        let rows = Side::BOTH.into_iter().flat_map(|side| statement.rows(side));
        let partners: BTreeMap<_, _> =
            rows.filter(|row| row.sums.setoff_cents > 0).map(|row| (&row.counterparty, row.firm())).collect();
        let [unmatched, unknown] = DOUBTS.map(|reason| {
            let line = |(side, row): (Side, &Row)| {
                json!([
                    side,
                    row.firm(),
                    row.number,
                    reason.to_string(),
                    Money::cents(row.sums.open_cents).to_string()
                ])
            };
            let mut rows = Vec::from_iter(with_reason(&statement, reason));
            rows.sort_by_cached_key(|&(side, row)| (side, row.firm(), natural_order(&row.number)));
            Vec::from_iter(rows.into_iter().take(SHOWN).map(line))
        });
        Ok(json!({"partners": partners, "unmatched": unmatched, "unknown": unknown}))
    }

    /// The text of a notice's file.
    pub fn notice(&self, (run, counterparty): (RunId, String)) -> Result<Value> {
        let firm = &self.session.firm;
        Ok(VerifiedNotice::new(firm.charter(), &firm.notice(run, &counterparty)?)?.to_file().into())
    }

    /// The text of a month's CSV, by what the page has fetched.
    pub fn month(&self, month: &str) -> Result<Value> {
        let account = self.account.borrow().clone();
        let mut csv = Vec::new();
        self.session.month(month, account.as_ref())?.write_csv(&mut csv)?;
        Ok(String::from_utf8(csv)?.into())
    }

    /// The text of a file such as `7.csv`.
    pub fn statement(&self, name: &str) -> Result<Value> {
        let (run, format) = name.split_once('.').context("there is no such statement")?;
        let format: Format = serde_json::from_value(format.into())?;
        Ok(String::from_utf8(format.render(&self.session.statement_to_book(RunId(run.parse()?))?)?)?.into())
    }
}

fn with_reason(statement: &Statement, reason: Reason) -> impl Iterator<Item = (Side, &Row)> {
    let rows = Side::BOTH.into_iter().flat_map(|side| std::iter::repeat(side).zip(statement.rows(side)));
    rows.filter(move |(_, row)| row.reason == Some(reason))
}
