//! The lists of invoices, a page at a time. The book is read once, so that a search takes no longer than a look at each row.

use std::collections::BTreeSet;

use anyhow::Result;
use gridlock_book::{Invoice, Side};
use gridlock_bookkeeping::Money;
use gridlock_client::{HeldBack, Listed};
use gridlock_protocol::date_of;
use serde::Deserialize;
use serde_json::{Value, json};

use super::App;
use super::draft::shown;

/// As it was last read.
#[derive(Default)]
pub struct Book {
    open: Vec<Listed>,
    held_back: Vec<HeldBack>,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum List {
    Open,
    HeldBack,
    ToSend,
}

#[derive(Deserialize)]
pub struct Query {
    list: List,
    /// Each of its words must be in the invoice's firm, id, number or amount.
    search: String,
    skip: usize,
    take: usize,
}

impl App {
    /// Reads the firm's invoices, less their setoffs so far, and those that its saved book holds back. Gives their totals.
    pub async fn read_book(&self) -> Result<Value> {
        let firm = &self.session.firm;
        let Book { open, held_back } = &mut *self.book.lock().await;
        *open = firm.offered()?;
        open.retain(|it| it.invoice.amount_cents > 0);
        *held_back = firm.saved_book()?.map(|book| firm.held_back(book)).transpose()?.unwrap_or_default();
        let total = |side| {
            let on_its_side = open.iter().map(|it| &it.invoice).filter(|it| it.side == side);
            Money::total(on_its_side.map(|it| u128::from(it.amount_cents)).sum()).to_string()
        };
        let reasons = BTreeSet::from_iter(held_back.iter().map(|it| it.reason));
        Ok(json!({
            "count": open.len(),
            "payables": total(Side::Payable),
            "receivables": total(Side::Receivable),
            "held_back": held_back.len(),
            "reasons": reasons,
            "undoable": held_back.iter().filter(|it| it.reason.can_be_undone()).count(),
        }))
    }

    pub async fn rows(&self, query: Query) -> Result<Value> {
        let today = self.session.firm.today();
        let open = |it: &Listed| {
            let mut row = shown(&it.invoice);
            row["pay_day"] = json!(it.pay_day.map(date_of));
            row["last_day"] = json!(it.last_day.map(date_of));
            row["has_dropped_out"] = json!(it.last_day.is_some_and(|day| day < today));
            row
        };
        let held_back = |it: &HeldBack| {
            let mut row = shown(&it.invoice);
            row["why"] = json!(it.to_string());
            row["may_undo"] = json!(it.reason.can_be_undone());
            row
        };
        Ok(match query.list {
            List::Open => query.page(&self.book.lock().await.open, |it| &it.invoice, open),
            List::HeldBack => query.page(&self.book.lock().await.held_back, |it| &it.invoice, held_back),
            List::ToSend => {
                query.page(self.draft.lock().await.items(), |it| &it.invoice, |it| shown(&it.invoice))
            }
        })
    }
}

impl Query {
    fn page<T>(&self, all: &[T], invoice: fn(&T) -> &Invoice, row: impl Fn(&T) -> Value) -> Value {
        let search = self.search.to_lowercase().replace(',', "");
        let is_found = |it: &&T| {
            let Invoice { name, counterparty, number, amount_cents, .. } = invoice(it);
            let text =
                format!("{name} {counterparty} {number} {}.{:02}", amount_cents / 100, amount_cents % 100);
            let text = text.to_lowercase().replace(',', "");
            search.split_whitespace().all(|word| text.contains(word))
        };
        let found = Vec::from_iter(all.iter().filter(|it| search.is_empty() || is_found(it)));
        let rows = Vec::from_iter(found.iter().skip(self.skip).take(self.take).map(|it| row(it)));
        json!({"found": found.len(), "rows": rows})
    }
}
