//! The lists of invoices, a page at a time. The book is read once, so that a search takes no longer than a look at each row.

use std::collections::{BTreeSet, HashMap, HashSet};

use anyhow::{Result, ensure};
use gridlock_book::{Day, Invoice, Side};
use gridlock_bookkeeping::Money;
use gridlock_client::rules::{Change, Choosing, Key, Reason, Which};
use gridlock_client::{HeldBack, Listed};
use gridlock_protocol::{Account, Digest, RunId, date_of};
use serde::Deserialize;
use serde_json::{Value, json};

use super::App;
use super::names::{Names, place_in_a_list};
use super::review::shown;
use crate::participation::Participation;
use crate::session::Session;

/// As it was last read.
#[derive(Default)]
pub struct Book {
    /// What the next book would offer, and what the saved one still does.
    open: Vec<Listed>,
    held_back: Vec<HeldBack>,
    pay_days: HashMap<Key, Day>,
    /// What the queue does to an invoice.
    unsaved: HashMap<Key, Unsaved>,
    /// The runs that have or may have set some of it off, and are not booked.
    setoffs: HashMap<Key, Vec<(RunId, Option<String>)>>,
    why_no_part: Option<&'static str>,
}

#[derive(Clone, Copy, serde::Serialize)]
#[serde(rename_all = "snake_case")]
enum Unsaved {
    Removal,
    Change,
}

impl Book {
    fn read(
        session @ Session { firm }: &Session,
        account: Option<&Account>,
        unconfirmed_run: Option<RunId>,
    ) -> Result<Self> {
        let mut book = Self::default();
        let is_unsaved = firm.has_unsaved_changes()?;
        let mut saved = Vec::new();
        if let Some(id) = firm.saved_book()? {
            saved = keyed(firm.sent_as(id)?.0);
            book.held_back = firm.held_back(id)?;
        }
        let queued = if is_unsaved { Some(keyed(firm.invoices()?)) } else { None };
        let pay_days =
            queued.as_ref().unwrap_or(&saved).iter().filter_map(|(key, it)| Some((*key, it.pay_day?)));
        book.pay_days = pay_days.collect();
        book.unsaved = queued.map(|queued| differences(&saved, &queued)).unwrap_or_default();

        // A row keeps its list and its place until its change is saved.
        let held_whole = book.held_back.iter().filter(|it| it.reason != Reason::Raised);
        let mut placed = HashSet::<_>::from_iter(held_whole.map(|it| Key::of(&it.invoice)));
        let offered = keyed(firm.offered()?);
        let offers = HashMap::<_, _>::from_iter(offered.iter().map(|(key, it)| (*key, it)));
        let remainders = firm.remainders()?;
        for (key, mut listed) in saved.into_iter().filter(|(key, _)| placed.insert(*key)) {
            let cents = &mut listed.invoice.amount_cents;
            *cents = remainders.get(&key).map_or(*cents, |&left| left.min(*cents));
            book.open.push(offers.get(&key).map_or(listed, |&it| it.clone()));
        }
        book.open.extend(offered.into_iter().filter(|(key, _)| placed.insert(*key)).map(|(_, it)| it));
        book.open.retain(|it| it.invoice.amount_cents > 0);
        if is_unsaved {
            let next = firm.preview(Change::Choose(Choosing::default()), None)?;
            book.held_back
                .extend(next.held_back.into_iter().filter(|it| placed.insert(Key::of(&it.invoice))));
        }

        let invoices =
            book.open.iter().map(|it| &it.invoice).chain(book.held_back.iter().map(|it| &it.invoice));
        let names = Names::of(session, invoices)?;
        book.open.iter_mut().for_each(|it| names.fill_in(&mut it.invoice));
        book.held_back.iter_mut().for_each(|it| names.fill_in(&mut it.invoice));
        book.open.sort_by_cached_key(|it| place_in_a_list(&it.invoice));
        book.held_back.sort_by_cached_key(|it| place_in_a_list(&it.invoice));

        if let Some(account) = account {
            book.why_no_part = Participation::of(firm, account)?.why_no_part();
        }
        for it in firm.unbooked_setoffs(account, |_| true)? {
            let amount = it.setoff_cents.map(|cents| Money::cents(cents).to_string());
            book.setoffs.entry(Key::of(&it.invoice)).or_default().push((it.run, amount));
        }
        if let Some(run) = unconfirmed_run {
            for key in book.listed() {
                let runs = book.setoffs.entry(key).or_default();
                runs.extend(runs.iter().all(|it| it.0 != run).then_some((run, None)));
            }
        }
        Ok(book)
    }

    /// What "Undo all" means on a page that shows this listing.
    pub fn undoable(&self, listing: &str) -> Result<Which> {
        ensure!(listing == self.listing(), "the list has just changed. Look at it again");
        // Only so does the doubt end for invoices that come later. It then lifts no withdrawal.
        let is_in_doubt = self.held_back.iter().any(|it| it.reason == Reason::MissingMarks);
        Ok(if is_in_doubt { Which::All } else { Which::These(self.liftable().map(|(key, _)| key).collect()) })
    }

    pub fn listed(&self) -> BTreeSet<Key> {
        let open = self.open.iter().map(|it| &it.invoice);
        open.chain(self.held_back.iter().map(|it| &it.invoice)).map(Key::of).collect()
    }

    fn liftable(&self) -> impl Iterator<Item = (Key, Reason)> {
        self.held_back.iter().filter(|it| may_undo(it)).map(|it| (Key::of(&it.invoice), it.reason))
    }

    fn listing(&self) -> String {
        Digest::of("gridlock v1 listing", &Vec::from_iter(self.liftable())).to_string()
    }

    fn row(&self, invoice: &Invoice) -> Value {
        let key = Key::of(invoice);
        let mut row = shown(invoice);
        row["pay_day"] = json!(self.pay_days.get(&key).copied().map(date_of));
        row["unsaved"] = json!(self.unsaved.get(&key));
        row["setoffs"] = json!(self.setoffs.get(&key).map_or(&[][..], Vec::as_slice));
        row
    }
}

fn keyed(all: Vec<Listed>) -> Vec<(Key, Listed)> {
    all.into_iter().map(|it| (Key::of(&it.invoice), it)).collect()
}

fn differences(saved: &[(Key, Listed)], queued: &[(Key, Listed)]) -> HashMap<Key, Unsaved> {
    let terms = |(key, it): &(Key, Listed)| (*key, (it.invoice.amount_cents, it.pay_day, it.last_day));
    let mut saved = HashMap::<_, _>::from_iter(saved.iter().map(terms));
    let changed = queued.iter().map(terms).filter(|(key, terms)| saved.remove(key) != Some(*terms));
    let mut all = HashMap::from_iter(changed.map(|(key, _)| (key, Unsaved::Change)));
    all.extend(saved.into_keys().map(|key| (key, Unsaved::Removal)));
    all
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
        let mut book = self.book.lock().await;
        let account = self.account.borrow().clone();
        *book = Book::read(&self.session, account.as_ref(), *self.unconfirmed_run.borrow())?;
        let Book { open, held_back, .. } = &*book;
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
            "withdrawable": open.len() + held_back.iter().filter(|it| may_withdraw(it)).count(),
            "undoable": book.liftable().count(),
            "listing": book.listing(),
        }))
    }

    pub async fn rows(&self, query: Query) -> Result<Value> {
        let today = self.session.firm.today();
        Ok(match query.list {
            List::Open => {
                let book = self.book.lock().await;
                let row = |it: &Listed| {
                    let mut row = book.row(&it.invoice);
                    row["last_day"] = json!(it.last_day.map(date_of));
                    row["has_dropped_out"] = json!(it.last_day.is_some_and(|day| day < today));
                    row["why_no_part"] = json!(book.why_no_part);
                    row
                };
                query.page(&book.open, |it| &it.invoice, row)
            }
            List::HeldBack => {
                let book = self.book.lock().await;
                let row = |it: &HeldBack| {
                    let mut row = book.row(&it.invoice);
                    row["why"] = json!(it.to_string());
                    row["may_undo"] = json!(may_undo(it));
                    row["may_withdraw"] = json!(may_withdraw(it) || !row["unsaved"].is_null());
                    row
                };
                query.page(&book.held_back, |it| &it.invoice, row)
            }
            List::ToSend => {
                query.page(&self.draft.lock().await.to_send, |it| &it.invoice, |it| shown(&it.invoice))
            }
        })
    }
}

/// Whatever else holds an invoice back may end by itself. One that is held back in part is among the open ones too.
fn may_withdraw(held_back: &HeldBack) -> bool {
    !matches!(held_back.reason, Reason::Withdrawn | Reason::Raised)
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

fn may_undo(it: &HeldBack) -> bool {
    !it.needs_open() && (it.reason.is_final() || it.reason.is_confirmable())
}
