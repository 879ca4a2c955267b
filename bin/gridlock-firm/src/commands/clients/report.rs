//! Where one client stands: whether it is saved, what it has to book, and what needs attention.

use std::sync::{Arc, Mutex};
use std::time::SystemTime;

use anyhow::Result;
use gridlock_bookkeeping::{Money, Source};
use gridlock_client::Firm;
use gridlock_protocol::{Account, RunId};
use jiff::civil::Date;
use serde::Serialize;

use super::board::Task;
use crate::commands::{Console, Output, count, notifier::Notifier, watch};
use crate::failure::{Failure, code_of};
use crate::page::sentence;
use crate::report;
use crate::session::{BRIEFLY, Folder, Session};
use crate::standing::Standing;
use crate::taking_part::Outlook;

const INBOX: &str = "inbox";
const TO_BOOK: &str = "to-book";

#[derive(Clone, Default, Serialize)]
pub struct Report {
    /// Unless its folder cannot be opened.
    pub id: Option<String>,
    /// Five servers say that its book is in the open run, and no change is waiting.
    pub is_saved: bool,
    /// The same in words.
    pub book: String,
    pub to_book: Vec<ToBook>,
    pub attention: Vec<Matter>,
    /// Something could not be done, which is among those.
    pub has_failed: bool,
}

#[derive(Clone, Serialize)]
pub struct ToBook {
    run: RunId,
    date: Date,
    setoff_cents: u64,
    pub message: String,
}

#[derive(Clone, PartialEq, Serialize)]
pub struct Matter {
    code: &'static str,
    pub message: String,
}

impl Report {
    pub fn of(folder: &Folder, task: Task) -> Self {
        let mut report = Self::unknown();
        report.fill_in(folder, task).unwrap_or_else(|error| report.note_failure(&error));
        report
    }

    pub fn failed(error: &anyhow::Error) -> Self {
        let mut report = Self::unknown();
        report.note_failure(error);
        report
    }

    fn unknown() -> Self {
        Self { book: "Not known".into(), ..Self::default() }
    }

    /// It calls the servers once, and hangs up before any work that takes longer after setoffs.
    fn fill_in(&mut self, folder: &Folder, task: Task) -> Result<()> {
        let session = Session { firm: folder.open()?.firm.at_pace() };
        self.id = Some(session.firm.id().to_string());
        let mut account = None;
        let outcome = match task {
            Task::Look => look(&session).map(|agreed| account = Some(agreed)),
            Task::Send => {
                let ask =
                    async |firm: &Firm| account = firm.clone().with_timeout(BRIEFLY).account().await.ok();
                send(folder, &session.firm, ask)
            }
        };
        outcome
            .and_then(|()| account.as_ref().map(drop).ok_or_else(unsure))
            .unwrap_or_else(|it| self.note_failure(&it));
        if let Some(account) = account {
            self.note_standing(&session, &account, has_newer_files(folder, &session)?)?;
        }
        self.note_what_is_here(&session)
    }

    fn note_standing(
        &mut self,
        Session { firm }: &Session,
        account: &Account,
        has_newer_files: bool,
    ) -> Result<()> {
        let standing = Standing::of(firm, account)?;
        let outlook = firm.saved_book()?.map(|book| Outlook::of(firm, book)).transpose()?;
        self.book = "Not saved".into();
        if firm.has_unsaved_changes()? || has_newer_files {
            self.note(
                "not_saved",
                "The last files or changes were not saved, so the servers may use an earlier book.",
            );
        } else if account.book.is_none() {
            self.note("no_book", "The servers hold no book. Send its open invoices.");
        } else if standing.why_no_part().is_some() {
            self.book = "Takes no part".into();
        } else {
            self.is_saved = true;
            self.book = format!("Saved for run {}", account.open_run);
        }
        if self.is_saved && outlook.is_some_and(|it| it.has_run_out()) {
            self.note("run_out", "All its invoices have dropped out. Send a new export.");
        }
        standing.sentences().into_iter().for_each(|(code, message)| self.note(code, message));
        if firm.is_from_elsewhere()? {
            self.note("from_elsewhere", report::FROM_ELSEWHERE);
        }
        Ok(())
    }

    fn note_what_is_here(&mut self, session: &Session) -> Result<()> {
        let firm = &session.firm;
        for (run, setoff_cents) in firm.unbooked()? {
            let date = firm.publication(run)?.date(firm.charter());
            let message =
                format!("{} {} from run {run} of {date}", session.currency(), Money::cents(setoff_cents));
            self.to_book.push(ToBook { run, date, setoff_cents, message });
        }
        for refund in firm.refunds()? {
            self.note("refund", report::describe_refund(&refund, session.currency()));
        }
        if let Some(run) = firm.run_in_doubt()? {
            self.note("say_what_is_booked", report::describe_doubt(run));
        }
        let mut held_back =
            firm.saved_book()?.map(|book| firm.held_back(book)).transpose()?.unwrap_or_default();
        held_back.retain(|it| !it.reason.is_final());
        if let Some(first) = held_back.first().map(report::describe_held_back) {
            self.note(
                "held_back",
                format!("Held back: {}. The first: {first}.", count(held_back.len(), "invoice")),
            );
        }
        watch::superseded(firm)?.into_iter().take(1).for_each(|message| self.note("left_out", message));
        session
            .unreadable()?
            .into_iter()
            .for_each(|it| self.note("unreadable_book", format!("Take care: {it}.")));
        Ok(())
    }

    fn note_failure(&mut self, error: &anyhow::Error) {
        self.has_failed = true;
        self.note(code_of(error), sentence(error));
    }

    fn note(&mut self, code: &'static str, message: impl Into<String>) {
        let matter = Matter { code, message: message.into().replace('\n', " ") };
        if !self.attention.contains(&matter) {
            self.attention.push(matter);
        }
    }
}

fn look(Session { firm }: &Session) -> Result<Account> {
    let session = Session { firm: firm.clone().with_timeout(BRIEFLY) };
    // Every connection ends with this runtime.
    let network = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let fetched = network.block_on(session.fetch());
    network.block_on(firm.client().keep_pace());
    fetched?.account.ok_or_else(unsure)
}

fn send(folder: &Folder, firm: &Firm, before_hanging_up: impl AsyncFnOnce(&Firm)) -> Result<()> {
    let [stdout, stderr] = [(); 2].map(|()| Arc::new(Mutex::new(std::io::sink())));
    let silent = Output { json: true, console: Console { stdout, stderr }, outbox: None };
    // An inbox that was never used must not empty a book that was sent by hand.
    let is_in_use = newest_in_the_inbox(folder)?.is_some() || watch::has_sent_files(firm)?;
    let inbox = Some(folder.path.join(INBOX)).filter(|it| is_in_use && it.is_dir());
    let args = watch::Args::once(inbox, folder.path.join(TO_BOOK));
    watch::round(firm.clone(), &args, &silent, &mut Notifier::new(None, firm.clone())?, before_hanging_up)
}

fn unsure() -> anyhow::Error {
    Failure::new("servers_unreachable", "fewer than five servers agree, so try again later").into()
}

/// Whether something in its inbox was written after the files from which its book was made.
fn has_newer_files(folder: &Folder, Session { firm }: &Session) -> Result<bool> {
    let Some(newest) = newest_in_the_inbox(folder)? else { return Ok(false) };
    Ok(firm.moment(newest.try_into()?).ms > firm.sheet()?.given_ms)
}

fn newest_in_the_inbox(folder: &Folder) -> Result<Option<SystemTime>> {
    let mut newest = None;
    for entry in folder.path.join(INBOX).read_dir().into_iter().flatten() {
        let entry = entry?;
        if !Source::is_hidden(&entry.file_name().to_string_lossy()) {
            newest = newest.max(Some(entry.metadata()?.modified()?));
        }
    }
    Ok(newest)
}
