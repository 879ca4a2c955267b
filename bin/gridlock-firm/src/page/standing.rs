//! Where the firm stands, as the page shows it. It needs no network, so a page that has just been loaded has it at once.

use anyhow::Result;
use gridlock_book::Day;
use gridlock_client::News;
use gridlock_protocol::{Account, BookId, RunId, Saved};
use serde_json::{Value, json};

use super::paying::Payments;
use super::{App, SHOWN, reworded};
use crate::cooperative_status::CooperativeStatus;
use crate::report;
use crate::standing::{Matter, Standing};

const NOT_BELIEVED: &str = "The book that the servers hold was sent with an earlier key, perhaps by a thief, or cannot \
    be read. It is set off until you save another: send your open invoices, or withdraw all.";

/// The page has other places for these.
const SHOWN_ELSEWHERE: [&str; 9] = [
    "not_saved",
    "no_book",
    "held_back",
    "dropped",
    "from_elsewhere",
    "left_out",
    "refund",
    "servers_restored",
    "second_result",
];
const UNSENT_FILES: &str = "Your inbox or watched files have changes that were NOT saved.";

/// A standing takes long for a large book, so it is worked out anew only when one of these has changed.
#[derive(PartialEq)]
pub struct Signs {
    book: Option<BookId>,
    is_unsaved: bool,
    today: Day,
    fetched_through: Option<RunId>,
    account: Option<Account>,
    unconfirmed_run: Option<RunId>,
    turn: u64,
    payments: Payments,
    /// For what only another program knows to have changed.
    minute: u64,
}

impl App {
    /// A slow fetch may end after a later sending.
    pub fn note_account(&self, account: &Account) {
        self.unconfirmed_run.send_replace(None);
        let age = |it: &Account| (it.open_run, it.sequence);
        self.account.send_modify(|known| {
            if known.as_ref().is_none_or(|known| age(known) <= age(account)) {
                *known = Some(account.clone());
            }
        });
    }

    /// Three servers can tell of a closed run, but it takes five to tell whether the firm is in it.
    pub fn note_unconfirmed_run(&self, cooperative: &CooperativeStatus) -> Result<()> {
        let firm = &self.session.firm;
        let confirmed = self.account.borrow().as_ref().map(|it| it.open_run);
        let run = match cooperative.open_run {
            None if confirmed.is_some() => return Ok(()),
            None => {
                let first = firm.first_and_last_receipts()?.map(|[first, _]| first.admission.run);
                first.max(Some(RunId::after(firm.gapless_through()?)))
            }
            open => cooperative.running.as_ref().map(|it| it.run).filter(|_| confirmed < open),
        };
        self.unconfirmed_run.send_replace(firm.saved_book()?.and(run));
        Ok(())
    }

    pub async fn standing(&self) -> Result<Value> {
        let firm = &self.session.firm;
        let mut last = self.standing.lock().await;
        // First, so that nothing else is older than an outcome.
        let progress = self.progress.borrow().clone();
        let signs = Signs {
            is_unsaved: firm.has_unsaved_changes()?,
            book: firm.saved_book()?,
            today: firm.today(),
            fetched_through: firm.gapless_through()?,
            account: self.account.borrow().clone(),
            unconfirmed_run: *self.unconfirmed_run.borrow(),
            turn: progress.turn,
            payments: self.payments.borrow().clone(),
            minute: firm.now().ms / 60_000,
        };
        let mut shown = match last.take() {
            Some((before, shown)) if before == signs => shown,
            _ => self.describe_standing(&signs)?,
        };
        *last = Some((signs, shown.clone()));
        let news = firm.news()?.into_iter().filter(|it| !progress.refusals.contains(it));
        shown["news"] = news.map(|it| json!({"message": reworded(&Matter::of(&it)), "news": it})).collect();
        shown["progress"] = json!(progress);
        Ok(shown)
    }

    pub fn forget_news(&self, read: News) -> Result<Value> {
        match read {
            News::Restored(_) => self.session.firm.accept_restore()?,
            read => self.session.firm.forget_news(&[read])?,
        }
        Ok(Value::Null)
    }

    fn describe_standing(&self, signs: &Signs) -> Result<Value> {
        let firm = &self.session.firm;
        let standing = Standing::of(&self.session, signs.account.as_ref())?;
        let takes_no_part = standing.participation.why_no_part();
        let is_restored = firm.restored()?.is_some();
        let receipts = firm.first_and_last_receipts()?.map(|[_, last]| last).filter(|_| !is_restored);
        let own = receipts.filter(|saved| Some(saved.admission.book) == signs.book);
        let book = own.map(|Saved { admission, receipts }| {
            json!({
                "run": admission.run,
                "sequence": admission.sequence,
                "receipts": receipts.len(),
                "is_empty": standing.outlook.as_ref().is_some_and(|it| it.invoices == 0),
                "has_expired": standing.participation.has_expired,
                "was_ended": standing.participation.was_ended,
                "outlook": standing.outlook.as_ref().map(|it| it.sentences()).unwrap_or_default(),
            })
        });

        let mut trouble = Vec::new();
        let held = signs.account.as_ref().and_then(|it| Some(it.book.as_ref()?.id()));
        if let Some(id) = signs.book.or(held)
            && takes_no_part.is_none()
            && !firm.is_under_present_key(id)?
        {
            trouble.push(NOT_BELIEVED.to_owned());
        }
        let is_not_believed = !trouble.is_empty();
        trouble.extend(standing.has_unsent_files.then(|| UNSENT_FILES.to_owned()));
        trouble
            .extend(standing.matters().iter().filter(|it| !SHOWN_ELSEWHERE.contains(&it.code)).map(reworded));
        let mut closed_runs = standing.sentences_on_runs()[..standing.closed_runs.len()].to_vec();
        closed_runs.extend(signs.unconfirmed_run.map(|run| {
            format!("Run {run} may have closed with your book in it, and too few servers answer to tell. Wait for it before you pay.")
        }));
        let currency = self.session.currency();
        let setoffs = Vec::from_iter(standing.sentences_on_marked().into_iter().take(SHOWN));
        let Signs { is_unsaved, today, fetched_through, turn, .. } = signs;
        Ok(json!({
            "trouble": trouble.into_iter().reduce(|a, b| format!("{a} {b}")),
            "is_not_believed": is_not_believed,
            "is_from_elsewhere": book.is_none() && signs.book.or(held).is_some(),
            "is_unsaved": is_unsaved,
            "is_restored": is_restored,
            "closed_runs": closed_runs,
            "has_unsent_files": standing.has_unsent_files,
            "setoffs": setoffs,
            "payments": signs.payments.describe(&self.session, signs.account.as_ref())?,
            "refunds": report::refunds(&standing.refunds, currency),
            "book": book,
            // The invoices are shown anew when this changes.
            "sheet": (signs.book, is_unsaved, today, fetched_through, turn, &closed_runs, takes_no_part, held),
        }))
    }
}
