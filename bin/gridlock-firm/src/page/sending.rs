//! Sending from the page. A change goes into the queue at once. One task sends that until it is empty, and any tab may
//! ask how far it is.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use gridlock_book::{Invoice, Padding, Side};
use gridlock_bookkeeping::Severity;
use gridlock_client::rules::{Change, Doubt, Files, Key, Rejection, Which};
use gridlock_client::{Choices, Error, News, Sent, View};
use gridlock_protocol::{Account, Receipt, Refusal, RunId};
use jiff::civil::Date;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::book::listing;
use super::{App, SHOWN, TIMEOUT, sentence};
use crate::reading;
use crate::report::{self, count};
use crate::session::{Session, is_an_export};
use crate::typed::cents;
use crate::watched::Done;

/// The longest that an open page waits from one try to the next.
const LAST_RETRY: Duration = Duration::from_secs(120);
const HAS_CHANGED: &str = "nothing was confirmed, since the list has just changed. Look at it again";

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

#[derive(Deserialize)]
pub struct Chosen {
    #[serde(flatten)]
    choices: Choices,
    due_within_days: Option<u16>,
}

#[derive(Clone, Default, Serialize)]
pub struct Progress {
    pub is_sending: bool,
    /// Counts the changes and the attempts.
    pub turn: u64,
    /// The changes that the page has made since the queue was last empty, in words.
    changes: Vec<String>,
    /// That of the files among them.
    revision: Option<u64>,
    /// What must be said of those, and of a fresh start.
    remarks: Vec<String>,
    /// The servers, from 1, whose receipts have come.
    receipts: Vec<u8>,
    /// Why each invoice was held back.
    held_back: Vec<String>,
    /// Whether the files look old, so that saying that they are up to date would help.
    may_confirm: bool,
    /// The news of which the outcome tells.
    #[serde(skip)]
    pub refusals: Vec<News>,
    /// The same in words. A sending that is stuck tells of them when it ends at last.
    #[serde(skip)]
    refused: Vec<String>,
    outcome: Option<Outcome>,
    /// The outcome is a failure that has left the queue as it was.
    pub is_stuck: bool,
}

impl Progress {
    /// Names one more change.
    pub fn add(&mut self, words: String) {
        self.changes.push(words);
    }
}

#[derive(Clone, Serialize)]
#[serde(rename_all = "snake_case")]
enum Outcome {
    Saved(RunId),
    Failed(String),
}

impl App {
    pub async fn start_sending(self: &Arc<Self>, order: Order) -> Result<Value> {
        let mut draft = self.draft.lock().await;
        draft.follow(&self.session)?;
        let import = draft.reviewed(order.revision, order.despite_errors)?;
        let given = draft.given();
        let files = reading::files(&self.session.firm, &given, import, order.booked_through);
        let files = Files { is_as_stated: order.as_stated, ..files };
        let padding = self.session.firm.padding()?;
        let answered = self.progress.borrow().refusals.clone();
        self.start(|session, progress| {
            if order.hide_partners != padding.hide_partners {
                session.firm.set_padding(Padding { hide_partners: order.hide_partners, ..padding })?;
            }
            progress.changes.push(count(given.sources.len(), "file"));
            progress.revision = Some(order.revision);
            progress.remarks = report::describe_superseded(&files);
            let overruled = report::describe_overruled(import.booked_through, order.booked_through);
            progress.remarks.extend(overruled.map(|words| sentence(&anyhow::Error::msg(words))));
            session.enqueue_files(files, &given, import)?;
            Ok(session.firm.forget_news(&answered)?)
        })
        .await?;
        draft.note_queued(&given);
        draft.booked_through = order.booked_through;
        Ok(Value::Null)
    }

    /// What `send --booked-through` does with the files that `watch` or `clients` sends. Answers once that is saved.
    pub async fn send_watched(&self, booked_through: u64) -> Result<Value> {
        let session = self.folder.open()?;
        let given =
            session.watched(&Done::of(&session.firm)?).read()?.context("there is no export in the inbox")?;
        let import = session.import(&given.sources)?;
        ensure!(import.files.iter().any(is_an_export), "there is no export in the inbox");
        ensure!(import.count(Severity::Error) == 0, "the files in the inbox have things to put right first");
        if let Some(words) = report::describe_overruled(import.booked_through, Some(booked_through)) {
            bail!(words);
        }
        let files = reading::files(&session.firm, &given, &import, Some(booked_through));
        session.enqueue_files(files, &given, &import)?;
        session.save(|_| {}).await?;
        Ok(Value::Null)
    }

    pub async fn send_again(self: &Arc<Self>) -> Result<Value> {
        self.start(|_, _| Ok(())).await
    }

    /// It sends no more often than `watch` would. Answers whether the queue is being sent.
    pub async fn send_unasked(self: &Arc<Self>) -> Result<Value> {
        let account = self.account.borrow().clone();
        match account {
            Some(account) if !self.session.may_send_unattended(&account, LAST_RETRY).await? => {
                Ok(false.into())
            }
            _ => self.send_again().await,
        }
    }

    /// One invoice, or all.
    pub async fn withdraw(self: &Arc<Self>, invoice: Option<Invoice>) -> Result<Value> {
        let firm = &self.session.firm;
        // The next book knows none of an earlier key's invoices, though the page lists them.
        if let Some(id) = firm.saved_book()?.filter(|_| invoice.is_none())
            && !firm.is_under_present_key(id)?
            && let listed = self.book.lock().await.listed()
            && !listed.is_empty()
        {
            self.folder.open()?.firm.enqueue(Change::Withdraw(Which::These(listed)))?;
        }
        let (which, name) =
            invoice.map_or((Which::All, "all invoices".into()), |it| (self.to_mark(&it), it.number));
        self.edit(Change::Withdraw(which), format!("the withdrawal of {name}")).await
    }

    /// Its file may have been sent as the wrong side. So as by command, the number is marked on the other side too, unless
    /// that has an invoice or a pay day of its own.
    fn to_mark(&self, invoice: &Invoice) -> Which {
        let (own, sheet) = (Key::of(invoice), self.session.firm.sheet());
        let is_free = |key: &Key| {
            sheet.as_ref().is_ok_and(|sheet| {
                let pay_day = sheet.rows.get(&own).and_then(|row| row.pay_day);
                sheet
                    .rows
                    .get(key)
                    .is_none_or(|row| row.invoice.is_none() && row.pay_day.or(pay_day) == pay_day)
            })
        };
        let both = Side::BOTH.into_iter().map(|side| Key { side, ..own });
        Which::These(both.filter(|key| *key == own || is_free(key)).collect())
    }

    /// A person says that a row is open, for the amount that it shows or for one that they have typed.
    pub async fn confirm(self: &Arc<Self>, (shown, open): (Invoice, Option<String>)) -> Result<Value> {
        let open_cents = open.as_deref().map(cents).transpose().map_err(anyhow::Error::msg)?;
        let key = Key::of(&shown);
        let view = self.agreed_view().await?;
        let (change, lines) = view.confirm(&Which::only(key), open_cents)?;
        ensure!(lines.iter().all(|line| line.left_cents == shown.amount_cents), HAS_CHANGED);
        self.payments.send_modify(|payments| payments.forget(key));
        self.edit(change, format!("your word that {} is open", shown.number)).await
    }

    pub async fn confirm_listed(self: &Arc<Self>, shown: &str) -> Result<Value> {
        let view = self.agreed_view().await?;
        ensure!(shown == listing(&view), HAS_CHANGED);
        let (change, lines) = view.confirm(&Which::All, None)?;
        self.edit(change, format!("your word on {}", count(lines.len(), "invoice"))).await
    }

    /// A word on what is open must know of all setoffs, and of the other computers' files.
    async fn agreed_view(&self) -> Result<View> {
        let account = self
            .agreed_account()
            .await?
            .context("nothing was confirmed, since fewer than five servers agree. Try again")?;
        Ok(self.session.firm.view(Some(&account))?)
    }

    /// Fetches what is new, and gives the account if five servers agree.
    pub(super) async fn agreed_account(&self) -> Result<Option<Account>> {
        let session = Session { firm: self.session.firm.clone().with_timeout(TIMEOUT) };
        Ok(session.fetch().await?.account.inspect(|it| self.note_account(it)))
    }

    pub async fn set_pay_day(self: &Arc<Self>, (invoice, date): (Invoice, Option<Date>)) -> Result<Value> {
        let day = date.map(|date| self.session.pay_day(date)).transpose()?;
        self.edit(Change::PayDay(self.to_mark(&invoice), day), format!("the pay day of {}", invoice.number))
            .await
    }

    /// Answers whether a book is being sent for it.
    pub async fn choose(self: &Arc<Self>, Chosen { choices, due_within_days }: Chosen) -> Result<Value> {
        let firm = &self.session.firm;
        // The whole form comes, and another computer may have changed the rest of it.
        let sheet = firm.sheet()?;
        let (choosing, due_within) = (
            sheet.choices.changes_to(choices),
            Some(due_within_days).filter(|&it| it != sheet.due_within_days),
        );
        if firm.saved_book()?.is_some() || firm.has_unsaved_changes()? {
            let enqueue = |session: &Session, progress: &mut Progress| {
                progress.add("your choices".into());
                session.choose(choosing, due_within)
            };
            return self.start(enqueue).await.map(|_| true.into());
        }
        self.folder.open()?.choose(choosing, due_within)?;
        // Another computer may have saved one.
        let has_a_book = match firm.clone().with_timeout(TIMEOUT).account().await {
            Err(Error::Refused(Refusal::UnknownFirm | Refusal::Unauthorised)) => false,
            account => account.context("your choices are kept here, but not saved")?.book.is_some(),
        };
        if has_a_book {
            self.send_again().await?;
        }
        Ok(has_a_book.into())
    }

    pub(super) async fn edit(self: &Arc<Self>, change: Change, words: String) -> Result<Value> {
        self.start(|session, progress| {
            progress.changes.push(words);
            Ok(session.firm.enqueue(change)?)
        })
        .await
    }

    /// The changes are in the queue before anything is sent, since the tab may be closed while that hangs.
    pub(super) async fn start(
        self: &Arc<Self>,
        enqueue: impl FnOnce(&Session, &mut Progress) -> Result<()>,
    ) -> Result<Value> {
        let _gate = self.gate.lock().await;
        let is_sending = self.progress.borrow().is_sending;
        let has_earlier_changes = self.session.firm.has_unsaved_changes()?;
        let mut new = Progress::default();
        // A session sends its own changes even if another program has sent them since, so none outlasts its sending.
        let session = self.folder.open()?;
        enqueue(&session, &mut new)?;
        self.progress.send_modify(|progress| {
            let goes_on = is_sending || (progress.is_stuck && has_earlier_changes);
            if !goes_on {
                *progress = Progress { turn: progress.turn, ..Progress::default() };
                progress.changes.extend(has_earlier_changes.then(|| "your earlier changes".into()));
            }
            if new.revision.is_some() {
                progress.refused.clear();
            }
            progress.changes.extend(new.changes);
            progress.revision = new.revision.or(progress.revision);
            progress.remarks.extend(new.remarks);
            progress.turn += 1;
            progress.is_sending = true;
            progress.is_stuck = false;
            progress.outcome = None;
        });
        if !is_sending {
            gridlock_client::runtime::spawn(self.clone().send_the_queue(session));
        }
        Ok(Value::Null)
    }

    async fn send_the_queue(self: Arc<Self>, session: Session) {
        let firm = &session.firm;
        loop {
            let turn = self.progress.borrow().turn;
            let sent = self.send(&session).await;
            let _gate = self.gate.lock().await;
            let is_stuck = firm.has_unsaved_changes().unwrap_or(true);
            if is_stuck && self.progress.borrow().turn != turn {
                continue;
            }
            return self.progress.send_modify(|progress| {
                progress.is_stuck = is_stuck && sent.is_err();
                let mut refusals = progress.refused.clone();
                if !is_stuck && !refusals.is_empty() && progress.changes.len() > refusals.len() {
                    refusals.push("Your other changes were saved.".into());
                }
                refusals.extend(sent.as_ref().err().map(sentence));
                progress.outcome = Some(match sent {
                    Ok(Some(run)) if refusals.is_empty() => Outcome::Saved(run),
                    _ => Outcome::Failed(refusals.join(" ")),
                });
                progress.turn += 1;
                progress.is_sending = false;
            });
        }
    }

    /// Saves one book, and adds a sentence for each change that is refused. Gives its run, unless one of its own is.
    async fn send(self: &Arc<Self>, session: &Session) -> Result<Option<RunId>> {
        self.progress.send_modify(|progress| progress.receipts.clear());
        let show = |receipt: &Receipt| {
            self.progress.send_modify(|progress| {
                let server = receipt.server.get();
                if !progress.receipts.contains(&server) {
                    progress.receipts.push(server);
                }
            });
        };
        let (run, rejections) = match session.save(show).await {
            Ok(sent) => {
                self.note_sent(&sent)?;
                (Some(sent.saved.admission.run), sent.dropped)
            }
            Err(Error::Rejected(rejection)) => (None, vec![rejection]),
            Err(error) => return Err(error.into()),
        };
        for rejection in rejections {
            // Nobody may be looking, so the folder keeps it.
            let news = News::Dropped { code: rejection.code().into(), reason: rejection.to_string() };
            self.progress.send_modify(|progress| {
                progress.may_confirm |= matches!(rejection, Rejection::OldFiles { .. });
                progress.refusals.push(news.clone());
                progress.refused.push(sentence(&Error::Rejected(rejection).into()));
            });
            session.firm.note_news(&news)?;
        }
        Ok(run)
    }

    fn note_sent(self: &Arc<Self>, sent: &Sent) -> Result<()> {
        let firm = &self.session.firm;
        self.note_account(&sent.account);
        if !firm.has_unsaved_changes()? {
            self.note_payments_saved(&sent.account);
        }
        let revision = self.progress.borrow().revision;
        let mut held_back = firm.held_back(sent.saved.admission.book)?;
        held_back.retain(|it| revision.is_some() || !it.reason.is_final());
        self.progress.send_modify(|progress| {
            progress.held_back = held_back.iter().take(SHOWN).map(ToString::to_string).collect();
            progress.remarks.extend(sent.is_a_fresh_start.then(|| report::FRESH_START.into()));
            progress.may_confirm |= held_back.iter().any(|it| matches!(it.doubt, Some(Doubt::Risen { .. })));
        });
        Ok(())
    }
}
