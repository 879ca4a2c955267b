//! Sending from the page. It goes on in a task of its own, even if the tab is closed.

use std::sync::Arc;

use anyhow::{Context, Result, anyhow, ensure};
use axum::Json;
use axum::extract::State;
use gridlock_book::Padding;
use gridlock_bookkeeping::{Item, Severity};
use gridlock_protocol::{Receipt, RunId};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::{Answer, App, Shared, sentence};
use crate::session::{Booked, Earlier, describe_doubt};

#[derive(Deserialize)]
pub struct Order {
    revision: u64,
    despite_errors: bool,
    hide_partners: bool,
    booked_through: Option<u64>,
    #[serde(default)]
    as_stated: bool,
}

#[derive(Default, Serialize)]
pub struct Progress {
    #[serde(skip)]
    is_sending: bool,
    /// The servers, from 1, whose receipts have come.
    receipts: Vec<u8>,
    /// Why each invoice that was held back is.
    held_back: Vec<String>,
    outcome: Option<Outcome>,
}

#[derive(Serialize)]
#[serde(rename_all = "snake_case")]
enum Outcome {
    Saved(RunId),
    Failed(String),
}

pub async fn start(State(app): Shared, Json(order): Json<Order>) -> Answer {
    let draft = app.draft.lock().await;
    let import = draft
        .reviewed(order.revision)
        .context("the files have changed. Load the page again, and review them")?;
    if import.count(Severity::Error) > 0 && !order.despite_errors {
        return Err(anyhow!("there are things to put right first").into());
    }
    if app.progress.borrow().is_sending {
        return Err(anyhow!("a book is being sent already").into());
    }
    app.progress.send_replace(Progress { is_sending: true, ..Progress::default() });
    let (app, items) = (Arc::clone(&app), import.items.clone());
    tokio::spawn(async move {
        let outcome = send(&app, items, order)
            .await
            .map_or_else(|error| Outcome::Failed(sentence(&error)), Outcome::Saved);
        app.progress.send_modify(|progress| (progress.is_sending, progress.outcome) = (false, Some(outcome)));
    });
    Ok(Json(Value::Null))
}

async fn send(app: &App, items: Vec<Item>, order: Order) -> Result<RunId> {
    let firm = &app.session.firm;
    firm.fetch_statements().await?;
    let is_answered = order.booked_through.is_some() || app.session.runs_to_book(&items)?.is_empty();
    ensure!(is_answered, "a new statement has just come. Say whether you have booked it, and send again");
    firm.set_padding(Padding { hide_partners: order.hide_partners, ..firm.padding()? })?;
    let booked = Booked { through: order.booked_through, is_confirmed: order.as_stated };
    app.session.list(items, booked, Earlier::Withdraw)?;
    let show = |receipt: &Receipt| {
        app.progress.send_modify(|progress| {
            let server = receipt.server.get();
            if !progress.receipts.contains(&server) {
                progress.receipts.push(server);
            }
        });
    };
    let saved = firm.send(show).await?;
    let held_back = firm.doubts()?.iter().map(describe_doubt).collect();
    app.progress.send_modify(|progress| progress.held_back = held_back);
    Ok(saved.admission.run)
}

pub async fn progress(State(app): Shared) -> Json<Value> {
    Json(json!(*app.progress.borrow()))
}
