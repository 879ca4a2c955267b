//! Sending from the page. It goes on in a task of its own, and the page asks how far it is.

use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use gridlock_book::{Invoice, Padding};
use gridlock_bookkeeping::{Import, Severity};
use gridlock_client::rules::{Change, Files, Key, Reason, Rejection, Which};
use gridlock_client::{Choices, Error};
use gridlock_protocol::{Receipt, RunId};
use jiff::civil::Date;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::{App, sentence};
use crate::reading::{self, Given};
use crate::report;

#[derive(Deserialize)]
pub struct Order {
    revision: u64,
    // These are off by default, as on the command line. `commands::sending::Send` and `Padding` say what each
    // gains, why it is off and when to turn it on, and name the journal's entries.
    despite_errors: bool,
    hide_partners: bool,
    booked_through: Option<u64>,
    #[serde(default)]
    as_stated: bool,
}

#[derive(Default, Serialize)]
pub struct Progress {
    #[serde(skip)]
    pub is_sending: bool,
    /// The servers, from 1, whose receipts have come.
    receipts: Vec<u8>,
    /// Why each invoice was held back.
    held_back: Vec<String>,
    /// Refunds, changes that were dropped, and a fresh start.
    warnings: Vec<String>,
    /// Whether the files look old, so that saying that they are up to date would help.
    may_confirm: bool,
    outcome: Option<Outcome>,
}

#[derive(Serialize)]
#[serde(rename_all = "snake_case")]
enum Outcome {
    Saved(RunId),
    Failed(String),
}

impl App {
    pub async fn start_sending(self: &Arc<Self>, order: Order) -> Result<Value> {
        let firm = &self.session.firm;
        let mut draft = self.draft.lock().await;
        let import = draft
            .reviewed(order.revision)
            .context("the files have changed. Load the page again, and review them")?;
        ensure!(
            import.count(Severity::Error) == 0 || order.despite_errors,
            "there are things to put right first"
        );
        let given = draft.given();
        let files = reading::files(firm, &given, import, order.booked_through);
        let padding = firm.padding()?;
        let pad = Change::Pad(Padding { hide_partners: order.hide_partners, ..padding });
        let pad = (order.hide_partners != padding.hide_partners).then_some(pad);
        let files = Files { is_as_stated: order.as_stated, ..files };
        self.start(pad, Some((files, &given, import))).inspect(|_| draft.is_sent = true)
    }

    pub async fn send_again(self: &Arc<Self>) -> Result<Value> {
        self.edit(None).await
    }

    /// One invoice, or all.
    pub async fn withdraw(self: &Arc<Self>, invoice: Option<Invoice>) -> Result<Value> {
        self.edit(Some(Change::Withdraw(which(invoice)))).await
    }

    /// Likewise.
    pub async fn undo(self: &Arc<Self>, invoice: Option<Invoice>) -> Result<Value> {
        self.edit(Some(Change::Undo(which(invoice)))).await
    }

    pub async fn set_pay_day(self: &Arc<Self>, (invoice, date): (Invoice, Option<Date>)) -> Result<Value> {
        let day = date.map(|date| self.session.pay_day(date)).transpose()?;
        self.edit(Some(Change::PayDay(which(Some(invoice)), day))).await
    }

    /// Answers whether a book is being sent for it.
    pub async fn choose(self: &Arc<Self>, choices: Choices) -> Result<Value> {
        let firm = &self.session.firm;
        // The whole form comes, and another computer may have changed the rest of it.
        let change = Change::Choose(firm.choices()?.changes_to(choices));
        let has_a_book = firm.saved_book()?.is_some();
        if has_a_book {
            self.edit(Some(change)).await.map(drop)?
        } else {
            firm.enqueue(change)?
        }
        Ok(has_a_book.into())
    }

    async fn edit(self: &Arc<Self>, change: Option<Change>) -> Result<Value> {
        let _one_at_a_time = self.draft.lock().await;
        self.start(change, None)
    }

    /// The changes are in the queue before anything is sent, since the tab may be closed while that hangs.
    fn start(
        self: &Arc<Self>,
        change: Option<Change>,
        files: Option<(Files, &Given, &Import)>,
    ) -> Result<Value> {
        ensure!(!self.progress.borrow().is_sending, "a book is being sent already");
        let has_files = files.is_some();
        let mut warnings = Vec::new();
        change.map(|change| self.session.firm.enqueue(change)).transpose()?;
        if let Some((files, given, import)) = files {
            warnings = report::describe_superseded(&files);
            self.session.enqueue_files(files, given, import)?;
        }
        self.progress.send_replace(Progress { is_sending: true, warnings, ..Progress::default() });
        let app = self.clone();
        gridlock_client::runtime::spawn(async move {
            let sent = app.send(has_files).await;
            let is_old = |error: &anyhow::Error| crate::failure::code_of(error) == "old_files";
            app.progress.send_modify(|progress| {
                progress.may_confirm |= sent.as_ref().is_err_and(is_old);
                progress.outcome =
                    Some(sent.map_or_else(|error| Outcome::Failed(sentence(&error)), Outcome::Saved));
                progress.is_sending = false;
            });
        });
        Ok(Value::Null)
    }

    async fn send(&self, has_files: bool) -> Result<RunId> {
        let firm = &self.session.firm;
        let show = |receipt: &Receipt| {
            self.progress.send_modify(|progress| {
                let server = receipt.server.get();
                if !progress.receipts.contains(&server) {
                    progress.receipts.push(server);
                }
            });
        };
        let sent = match self.session.save(show).await {
            Err(Error::Rejected(Rejection::SayWhatIsBooked(_))) => {
                bail!("a new statement has just come. Say whether you have booked it, and send again")
            }
            sent => sent?,
        };
        let mut held_back = firm.held_back(sent.saved.admission.book)?;
        held_back.retain(|it| has_files || !it.reason.is_final());
        let mut warnings = Vec::from_iter(sent.dropped.iter().map(report::describe_dropped));
        warnings.extend(sent.refunds.iter().map(|it| report::describe_refund(it, self.session.currency())));
        warnings.extend(report::describe_book_before(&sent));
        self.progress.send_modify(|progress| {
            progress.held_back = held_back.iter().map(ToString::to_string).collect();
            progress.warnings.extend(warnings);
            progress.may_confirm = has_files && held_back.iter().any(|it| it.reason == Reason::CameBack);
        });
        Ok(sent.saved.admission.run)
    }
}

fn which(invoice: Option<Invoice>) -> Which {
    invoice.map_or(Which::All, |invoice| Which::only(Key::of(&invoice)))
}
