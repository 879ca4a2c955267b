//! The lists of invoices, a page at a time. The book is read once, so that a search takes no longer than a look at each row.

use std::collections::{BTreeSet, HashMap};

use anyhow::Result;
use gridlock_book::{Invoice, Side};
use gridlock_bookkeeping::Money;
use gridlock_client::rules::{Files, Key, Reason};
use gridlock_client::{Firm, Line, View};
use gridlock_protocol::{Account, Digest, RunId, date_of};
use serde::Deserialize;
use serde_json::{Value, json};

use super::review::shown;
use super::{App, names, paying};
use crate::participation::Participation;
use crate::session::Session;

/// As it was last read.
pub struct Book {
    /// The firm's view, in which a row keeps its list until its change is saved.
    view: View,
    /// What the queue does to an invoice.
    unsaved: HashMap<Key, Unsaved>,
    /// Of each bill that was taken out to be paid, its figure or why it has none.
    payments: HashMap<Key, String>,
    why_no_part: Option<&'static str>,
}

#[derive(Clone, Copy, serde::Serialize)]
#[serde(rename_all = "snake_case")]
enum Unsaved {
    Removal,
    Change,
}

impl Default for Book {
    fn default() -> Self {
        let view = View::of_files(Files::default());
        Self { view, unsaved: HashMap::new(), payments: HashMap::new(), why_no_part: None }
    }
}

impl Book {
    fn read(
        session @ Session { firm }: &Session,
        account: Option<&Account>,
        unconfirmed_run: Option<RunId>,
    ) -> Result<Self> {
        let mut book = Self { view: firm.view(account)?, ..Self::default() };
        book.show_what_is_saved(firm, account)?;
        names::make_legible(session, &mut book.view.lines)?;
        if let Some(account) = account {
            book.why_no_part = Participation::of(firm, account)?.why_no_part();
        }
        for (line, run) in book.view.lines.iter_mut().zip(unconfirmed_run.iter().copied().cycle()) {
            line.setoffs.extend(line.setoffs.iter().all(|it| it.0 != run).then_some((run, None)));
        }
        book.payments = paying::figures_of_the_paid(session, &book.view, account)?;
        Ok(book)
    }

    /// The view is that of the next book. The servers clear the saved one.
    fn show_what_is_saved(&mut self, firm: &Firm, account: Option<&Account>) -> Result<()> {
        let is_unsaved = firm.has_unsaved_changes()?;
        let mut saved = HashMap::new();
        if let Some(id) = firm.saved_book()? {
            if is_unsaved || !firm.is_under_present_key(id)? {
                saved.extend(firm.view_of(id, account)?.lines.into_iter().map(|line| (line.key, line)));
            } else {
                let mut holds = HashMap::<_, _>::from_iter(
                    firm.held_back(id)?.into_iter().map(|it| (Key::of(&it.invoice), it)),
                );
                // What a confirmation would answer is the view's to say.
                holds.retain(|_, it| !it.reason.is_confirmable() && !it.reason.is_final());
                for line in self.view.lines.iter_mut().filter(|it| !it.is_waiting() && !it.is_out()) {
                    line.held_back = holds.remove(&line.key).map(|it| line.held_back.take().unwrap_or(it));
                }
                return Ok(());
            }
        }
        let terms =
            |it: &Line| (it.left_cents, it.pay_day, it.last_day, it.held_back.as_ref().map(|it| it.reason));
        for line in &mut self.view.lines {
            match saved.remove(&line.key) {
                Some(old) if terms(&old) == terms(line) => {}
                Some(old) if List::of(&old) != List::of(line) || old.is_out() != line.is_out() => {
                    self.unsaved
                        .insert(line.key, if line.is_out() { Unsaved::Removal } else { Unsaved::Change });
                    *line = Line { pay_day: line.pay_day, ..old };
                }
                _ => _ = self.unsaved.insert(line.key, Unsaved::Change),
            }
        }
        self.unsaved.extend(saved.values().filter(|it| !it.is_out()).map(|it| (it.key, Unsaved::Removal)));
        self.unsaved.retain(|_, _| is_unsaved);
        self.view.lines.extend(saved.into_values());
        Ok(())
    }

    pub fn listed(&self) -> BTreeSet<Key> {
        self.view.lines.iter().map(|line| line.key).collect()
    }

    fn row(&self, line: &Line) -> Value {
        let money = |cents| Money::cents(cents).to_string();
        let reason = line.held_back.as_ref().map(|it| it.reason);
        let unsaved = self.unsaved.get(&line.key);
        let is_leaving = matches!(unsaved, Some(Unsaved::Removal));
        let mut row = shown(&line.left());
        row["given"] = json!(money(line.invoice.amount_cents));
        row["setoffs"] = line.setoffs.iter().map(|&(run, cents)| json!((run, cents.map(money)))).collect();
        row["pay_day"] = json!(line.pay_day.map(date_of));
        row["last_day"] = json!(line.last_day.map(date_of));
        row["why_no_part"] = json!(self.why_no_part);
        row["why"] = json!(line.held_back.as_ref().map(ToString::to_string));
        row["unsaved"] = json!(unsaved);
        row["payment"] = json!(self.payments.get(&line.key));
        row["payment_run"] = json!(line.payment_run);
        row["may_pay"] = json!(line.key.side == Side::Payable && !is_leaving);
        // Whatever else holds an invoice back may end by itself.
        row["may_withdraw"] = json!(
            !is_leaving && (unsaved.is_some() || !matches!(reason, Some(Reason::Withdrawn | Reason::Paid)))
        );
        row["may_confirm"] = json!(unsaved.is_none() && (line.is_out() || line.is_waiting()));
        let needs_open = line.held_back.as_ref().is_some_and(|it| it.needs_open());
        row["asks_amount"] = json!(line.is_out() || needs_open);
        let may_be_set_off = line.setoffs.iter().any(|it| it.1.is_none());
        let may_be_less =
            needs_open || may_be_set_off || matches!(reason, Some(Reason::Closed | Reason::Credited));
        row["may_be_less"] = json!(may_be_less && line.left_cents > 0);
        row
    }
}

/// What "Confirm all" means in a view. A page confirms only what it has shown.
pub fn listing(view: &View) -> String {
    let waiting = view.lines.iter().filter(|it| it.is_confirmed_with_all()).map(|it| (it.key, it.left_cents));
    Digest::of("gridlock v2 listing", &BTreeSet::from_iter(waiting)).to_string()
}

#[derive(Clone, Copy, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
enum List {
    Open,
    HeldBack,
    SetOff,
    ToSend,
}

impl List {
    /// One that only offers less than it shows is open.
    fn of(line: &Line) -> Self {
        match &line.held_back {
            _ if !line.is_out() && line.left_cents == 0 => Self::SetOff,
            Some(held_back) if held_back.reason != Reason::Raised => Self::HeldBack,
            _ => Self::Open,
        }
    }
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
    /// Reads the firm's invoices, and gives their counts and totals.
    pub async fn read_book(&self) -> Result<Value> {
        let mut book = self.book.lock().await;
        let account = self.account.borrow().clone();
        *book = Book::read(&self.session, account.as_ref(), *self.unconfirmed_run.borrow())?;
        let view = &book.view;
        let total = |side| Money::cents(view.total(side).1).to_string();
        let count = |list| view.lines.iter().filter(|line| List::of(line) == list).count();
        let reasons =
            BTreeSet::from_iter(view.lines.iter().filter_map(|it| Some(it.held_back.as_ref()?.reason)));
        Ok(json!({
            "count": count(List::Open),
            "held_back": count(List::HeldBack),
            "set_off": count(List::SetOff),
            "payables": total(Side::Payable),
            "receivables": total(Side::Receivable),
            "reasons": reasons,
            "withdrawable": view.lines.iter().filter(|line| !line.is_out()).count(),
            "confirmable": view.lines.iter().filter(|line| line.is_confirmed_with_all()).count(),
            "listing": listing(view),
        }))
    }

    pub async fn rows(&self, query: Query) -> Result<Value> {
        if query.list == List::ToSend {
            let draft = self.draft.lock().await;
            return Ok(query.page(draft.view.iter().flat_map(View::owed), |line| shown(&line.left())));
        }
        let today = self.session.firm.today();
        let book = self.book.lock().await;
        Ok(query.page(book.view.lines.iter().filter(|line| List::of(line) == query.list), |line| {
            let mut row = book.row(line);
            row["has_dropped_out"] = json!(line.last_day.is_some_and(|day| day < today));
            row
        }))
    }
}

impl Query {
    fn page<'a>(&self, all: impl Iterator<Item = &'a Line>, row: impl Fn(&Line) -> Value) -> Value {
        let search = self.search.to_lowercase().replace(',', "");
        let is_found = |line: &Line| {
            let Invoice { name, counterparty, number, amount_cents, .. } = &line.invoice;
            let [given, left] = [*amount_cents, line.left_cents].map(Money::cents);
            let text =
                format!("{name} {counterparty} {number} {given} {left}").to_lowercase().replace(',', "");
            search.split_whitespace().all(|word| text.contains(word))
        };
        let found = Vec::from_iter(all.filter(|it| search.is_empty() || is_found(it)));
        let rows = Vec::from_iter(found.iter().skip(self.skip).take(self.take).map(|it| row(it)));
        json!({"found": found.len(), "rows": rows})
    }
}
