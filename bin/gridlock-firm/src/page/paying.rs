//! `pay` on the page. The client gives every figure. This keeps what was asked, and words the answers.
//!
//! Servers see what they see of the command: one book, and one more once the runs that had closed by then are over.

use std::collections::HashMap;
use std::sync::Arc;

use anyhow::{Result, ensure};
use gridlock_book::Invoice;
use gridlock_bookkeeping::Money;
use gridlock_client::rules::{Bill, Change, Key, NoFigure, Paying, Reason};
use gridlock_client::{LeftToPay, View, closed_runs};
use gridlock_protocol::{Account, RunId, date_of};
use serde::Deserialize;
use serde_json::{Value, json};

use super::{App, sending::Progress};
use crate::bills::unsent_files;
use crate::report::partner_of;
use crate::session::Session;
use crate::typed::cents;

/// The bills whose figures the bar shows. Their rows show them too, also after a restart.
#[derive(Clone, Default, PartialEq)]
pub struct Payments {
    orders: Vec<Order>,
    stage: Stage,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Stage {
    /// No saved book has them all.
    Queued,
    /// Their figures are saved with a book that follows this run.
    Waiting(RunId),
    #[default]
    Over,
}

#[derive(Clone, PartialEq, Deserialize)]
pub struct Order {
    invoice: Invoice,
    /// What the firm's accounts have as open on it, as that was typed.
    open: Option<String>,
    booked_through: Option<RunId>,
}

impl Order {
    fn paying(&self) -> Result<Paying> {
        let cents = self.open.as_deref().map(cents).transpose().map_err(anyhow::Error::msg)?;
        Ok(Paying {
            bills: vec![Bill { key: Key::of(&self.invoice), cents }],
            booked: self.booked_through,
            ..Paying::default()
        })
    }
}

impl Payments {
    /// For a bill that is put back.
    pub fn forget(&mut self, key: Key) {
        self.orders.retain(|it| Key::of(&it.invoice) != key);
    }

    pub fn describe(&self, session: &Session, account: Option<&Account>) -> Result<Value> {
        let mut bills = Vec::new();
        for order @ Order { invoice, .. } in &self.orders {
            let left = session.firm.left_to_pay(&order.paying()?, account)?.remove(0);
            let bill = format!("bill {} from {}", invoice.number, partner_of(invoice));
            let message = match left.pay_cents {
                Ok(0) => format!("Nothing is left to pay on {bill}."),
                Ok(cents) => format!("Pay {} on {bill}.{}", money(session, cents), since(session, &left)),
                Err(why @ (NoFigure::NotSaved | NoFigure::WaitsForRun(_))) if self.stage == Stage::Over => {
                    format!("Do not pay {bill} yet: {why}. “Pay” asks again.")
                }
                Err(why @ NoFigure::InPaymentRun(_)) => format!("Do not pay {bill} again: {why}."),
                Err(why) => format!("Do not pay {bill} yet: {why}."),
            };
            let may_help = left.pay_cents.is_err_and(|it| {
                !matches!(it, NoFigure::NotSaved | NoFigure::WaitsForRun(_) | NoFigure::InPaymentRun(_))
            });
            bills.push(json!({"message": message, "has_figure": left.pay_cents.is_ok(), "needs_amount": may_help, "invoice": invoice}));
        }
        let runs = if bills.is_empty() { Default::default() } else { session.firm.runs_with_setoffs()? };
        let is_waiting = matches!(self.stage, Stage::Waiting(_));
        Ok(json!({"bills": bills, "runs": runs, "is_waiting": is_waiting}))
    }
}

/// A sentence for each line that was taken out to be paid.
pub fn figures_of_the_paid(
    session: &Session,
    view: &View,
    account: Option<&Account>,
) -> Result<HashMap<Key, String>> {
    let paid =
        view.lines.iter().filter(|it| it.held_back.as_ref().is_some_and(|it| it.reason == Reason::Paid));
    let paying =
        Paying { bills: paid.map(|it| Bill { key: it.key, cents: None }).collect(), ..Paying::default() };
    if paying.bills.is_empty() {
        return Ok(HashMap::new());
    }
    let sentence = |left: LeftToPay| match left.pay_cents {
        Ok(cents) => format!("{} was left to pay.{}", money(session, cents), since(session, &left)),
        Err(NoFigure::InPaymentRun(run)) => format!("It is in payment run {run}."),
        Err(why) => format!("Do not pay it yet: {why}. “Pay” asks again."),
    };
    let sentences = session.firm.left_to_pay(&paying, account)?.into_iter().map(sentence);
    Ok(paying.bills.iter().map(|it| it.key).zip(sentences).collect())
}

fn money(session: &Session, cents: u64) -> String {
    format!("{} {}", session.currency(), Money::cents(cents))
}

fn since(session: &Session, left: &LeftToPay) -> String {
    let day = left.since.filter(|&day| day < session.firm.today()).map(date_of);
    day.map_or(String::new(), |day| {
        format!(" It was taken out on {day}: see that you have not paid it since.")
    })
}

impl App {
    pub async fn pay(self: &Arc<Self>, order: Order) -> Result<Value> {
        let paying = order.paying()?;
        let words = format!("taking out {}", order.invoice.number);
        self.check_that_files_are_sent().await?;
        self.start(|session, progress| {
            session.firm.enqueue(Change::Pay(paying))?;
            progress.add(words);
            self.payments.send_modify(|payments| {
                payments.forget(Key::of(&order.invoice));
                payments.orders.push(order);
                payments.stage = Stage::Queued;
            });
            Ok(())
        })
        .await
    }

    /// Those on the page too, since they may show a bill as paid.
    pub async fn check_that_files_are_sent(&self) -> Result<()> {
        let mut draft = self.draft.lock().await;
        let is_sent = draft.sources.is_empty() || draft.is_sent(&self.session)?;
        ensure!(is_sent && !self.session.book_lacks_files()?, unsent_files());
        Ok(())
    }

    /// Call it when the queue has been saved.
    pub fn note_payments_saved(self: &Arc<Self>, account: &Account) {
        let last_closed = self.session.firm.run_to_wait_for(account).unwrap_or(closed_runs(account).last());
        if self.advance_payments(Stage::Queued, last_closed.map_or(Stage::Over, Stage::Waiting))
            && let Some(last) = last_closed
        {
            gridlock_client::runtime::spawn(self.clone().save_figures_after(last));
        }
    }

    fn advance_payments(&self, from: Stage, to: Stage) -> bool {
        self.payments.send_if_modified(|payments| {
            let is_at_it = payments.stage == from;
            if is_at_it {
                payments.stage = to;
            }
            is_at_it
        })
    }

    /// If this fails, the bar says that there is no figure yet, and the firm presses "Pay" again.
    async fn save_figures_after(self: Arc<Self>, last: RunId) {
        let waited = self.session.firm.wait_through(last).await;
        if self.advance_payments(Stage::Waiting(last), Stage::Over) && waited.is_ok() {
            let repeat = |session: &Session, progress: &mut Progress| {
                progress.add("the record of those figures".into());
                let orders = self.payments.borrow().orders.clone();
                orders.iter().try_for_each(|it| Ok(session.firm.enqueue(Change::Pay(it.paying()?))?))
            };
            self.start(repeat).await.ok();
        }
    }

    pub fn close_payments(&self) -> Value {
        self.payments.send_modify(|payments| {
            if !matches!(payments.stage, Stage::Waiting(_)) {
                payments.orders.clear();
            }
        });
        Value::Null
    }
}
