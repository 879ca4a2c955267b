//! Payment runs on the page. It does not wait for a closed run: the firm asks again once that is published.

use std::sync::Arc;

use anyhow::{Context, Result, bail};
use gridlock_book::Side;
use gridlock_bookkeeping::{Money, Source};
use gridlock_client::rules::Change;
use gridlock_protocol::date_of;
use serde::Deserialize;
use serde_json::{Value, json};

use super::{App, SHOWN, sentence};
use crate::failure;
use crate::payees::Accounts;
use crate::payment_file::{Stage, Ticket};
use crate::payment_run::{Plan, Request, Written};
use crate::reading::Given;

#[derive(Deserialize)]
pub struct Order {
    #[serde(flatten)]
    request: Request,
    /// That of a proposal or a table, if one comes with it.
    file_name: Option<String>,
}

impl App {
    /// What the form needs.
    pub fn payment_runs(&self) -> Result<Value> {
        let firm = &self.session.firm;
        let sheet = firm.sheet()?;
        let mut made = Vec::new();
        for run in sheet.payment_runs.iter().rev() {
            let own = sheet.record.payments().filter(|it| it.1.is_some_and(|it| it.number == run.number));
            let sum = own.map(|it| it.2.iter().filter_map(|bill| bill.cents).map(u128::from).sum()).next();
            let sum = sum.map(|cents| format!("{} {}", self.session.currency(), Money::total(cents)));
            let due_by = Ticket::of(firm, run)?.and_then(|it| it.due_by);
            made.push(json!({"number": run.number, "date": date_of(run.day), "bills": run.bills, "sum": sum, "due_by": due_by}));
        }
        Ok(json!({"made": made, "runs": firm.runs_with_setoffs()?, "from": Accounts::of(firm)?.own}))
    }

    pub async fn make_payment_run(
        self: &Arc<Self>,
        Order { request, file_name }: Order,
        bytes: Vec<u8>,
    ) -> Result<Value> {
        let mut given = Given::default();
        if let Some(name) = file_name {
            given.sources.push(Source { side: Some(Side::Payable), ..Source::new(name, bytes) });
            given.written.push(self.session.firm.client().now());
        }
        self.agreed_account()
            .await?
            .context("nothing was taken out, since fewer than five servers agree. Try again")?;
        self.check_that_files_are_sent().await?;
        let mut plan = None;
        let started = self.start(|session, progress| {
            let paying = plan.insert(Plan::of(session, request, given)?).paying.clone();
            progress.add("taking out the bills of a payment run".into());
            Ok(session.firm.enqueue(Change::Pay(paying))?)
        });
        match started.await.map_err(|error| (failure::as_json(&error), error)) {
            Err((report, _))
                if ["unknown_payees", "repeated_transfers"].iter().any(|it| report[it].is_array()) =>
            {
                return Ok(report);
            }
            started => started.map_err(|it| it.1)?,
        };
        self.progress.subscribe().wait_for(|it| !it.is_sending).await?;
        let account = self.account.borrow().clone().context("the servers have not answered")?;
        // Whether or not it has one of these bills, or servers would see which by the firm's asking again.
        if let Some(run) = self.session.firm.run_to_wait_for(&account)? {
            bail!("run {run} has closed, so pay nothing yet. Ask again once it is published");
        }
        let Written { file, mut sentences, why_no_file, .. } =
            plan.context("nothing was asked")?.finish(&self.session, &account)?;
        sentences.drain(..sentences.len().saturating_sub(SHOWN));
        let (text, number) = file.map(|it| (it.text, it.run.number)).unzip();
        let why_no_file = sentence(&anyhow::Error::msg(why_no_file));
        Ok(json!({"file": text, "sentences": sentences, "payment_run": number, "why_no_file": why_no_file}))
    }

    /// The page asks just before it saves a file, since another tab or computer may have cancelled that run.
    pub async fn save_payment_run(self: &Arc<Self>, number: u32) -> Result<Value> {
        self.agreed_account().await?;
        let firm = &self.session.firm;
        let run = firm.sheet()?.all_payment_runs().into_iter().find(|it| it.number == number);
        let run = run.with_context(|| {
            format!("payment run {number} is cancelled, so its file must never reach the bank")
        })?;
        Ticket::advance(firm, &run, Stage::Written)?;
        Ok(Value::Null)
    }

    pub async fn cancel_payment_run(self: &Arc<Self>, number: u32) -> Result<Value> {
        self.edit(Change::CancelPaymentRun(number), format!("cancelling payment run {number}")).await
    }
}
