//! Where the firm stands, and its statements.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::time::Duration;

use anyhow::{Context, Result};
use gridlock_book::Side;
use gridlock_bookkeeping::{Heading, Money, Reason, Row, Statement};
use gridlock_client::Error;
use gridlock_client::runtime::Instant;
use gridlock_protocol::{BookId, Refusal, RunId, Saved, date_of};
use serde_json::{Value, json};

use super::draft::SHOWN;
use super::{App, sentence};
use crate::cooperative_status::CooperativeStatus;
use crate::notice::VerifiedNotice;
use crate::participation::Participation;
use crate::report;
use crate::session::{Format, Session};
use crate::taking_part::Outlook;

/// The page soon asks again.
const TIMEOUT: Duration = Duration::from_secs(10);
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
    /// As of the last fetch on which five servers agreed.
    standing: Participation,
    /// The open run and the newest book here when that fetch was made.
    asked_at: (Option<RunId>, Option<BookId>),
    checked_at: Option<Instant>,
    /// As of the last fetch, as sentences. So is a run in doubt, which may hide one.
    refunds: Vec<String>,
    outlook: Vec<String>,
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
        let mut trouble = None;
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
                        fetched.standing = Participation::of(firm, account)?;
                    }
                }
                Err(Error::Refused(Refusal::UnknownFirm | Refusal::Unauthorised)) => is_enrolled = false,
                Err(error) => trouble = Some(sentence(&error.into())),
            }
        }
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

        if has_news {
            let refunds = firm.refunds()?;
            fetched.refunds =
                refunds.iter().map(|it| report::describe_refund(it, self.session.currency())).collect();
            fetched.refunds.extend(firm.run_in_doubt()?.map(report::describe_doubt_on_the_page));
            let outlook = firm.saved_book()?.map(|book| Outlook::of(firm, book)).transpose()?;
            fetched.outlook = outlook.map(|it| it.sentences()).unwrap_or_default();
        }
        let trouble =
            trouble.or(self.session.unreadable()?.map(|warning| sentence(&anyhow::Error::msg(warning))));
        let (mut book, newest) = (None, firm.saved_book()?);
        let own = firm
            .first_and_last_receipts()?
            .map(|[_, last]| last)
            .filter(|saved| Some(saved.admission.book) == newest);
        if let Some(Saved { admission, receipts }) = own {
            let has_expired = fetched.standing.has_expired;
            book = Some(json!({
                "run": admission.run, "sequence": admission.sequence, "receipts": receipts.len(), "has_expired": has_expired,
                "was_ended": fetched.standing.was_ended,
                "outlook": fetched.outlook,
            }));
        }
        let mut overview = json!(cooperative);
        overview["is_enrolled"] = json!(is_enrolled);
        overview["was_enrolled"] = json!(firm.was_enrolled());
        let standing = fetched.standing.sentences().into_iter().map(|(_, sentence)| sentence);
        overview["trouble"] = json!(
            trouble
                .into_iter()
                .chain(standing)
                .chain(fetched.refunds.clone())
                .reduce(|a, b| format!("{a} {b}"))
        );
        overview["is_from_elsewhere"] = json!(book.is_none() && newest.is_some());
        overview["is_unsaved"] = json!(!self.progress.borrow().is_sending && firm.has_unsaved_changes()?);
        overview["takes_no_part"] = json!(fetched.standing.why_no_part());
        // The invoices are shown anew when this changes.
        overview["sheet"] = json!((newest, date_of(firm.today())));
        overview["amendments"] = json!(firm.charter().amendments());
        overview["new_page"] = json!(self.new_page()?);
        overview["book"] = json!(book);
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
            let line = |row: &Row| {
                json!([
                    row.firm(),
                    row.number,
                    reason.to_string(),
                    Money::cents(row.sums.open_cents).to_string()
                ])
            };
            Vec::from_iter(with_reason(&statement, reason).take(SHOWN).map(line))
        });
        Ok(json!({"partners": partners, "unmatched": unmatched, "unknown": unknown}))
    }

    /// The text of a notice's file.
    pub fn notice(&self, (run, counterparty): (RunId, String)) -> Result<Value> {
        let firm = &self.session.firm;
        Ok(VerifiedNotice::new(firm.charter(), &firm.notice(run, &counterparty)?)?.to_file().into())
    }

    /// The text of a file such as `7.csv`.
    pub fn statement(&self, name: &str) -> Result<Value> {
        let (run, format) = name.split_once('.').context("there is no such statement")?;
        let format: Format = serde_json::from_value(format.into())?;
        Ok(String::from_utf8(format.render(&self.session.statement_to_book(RunId(run.parse()?))?)?)?.into())
    }
}

fn with_reason(statement: &Statement, reason: Reason) -> impl Iterator<Item = &Row> {
    Side::BOTH.into_iter().flat_map(|side| statement.rows(side)).filter(move |row| row.reason == Some(reason))
}
