//! Where a firm stands. Every command and page shows this, and works out none of it for itself.

use anyhow::Result;
use gridlock_bookkeeping::Money;
use gridlock_client::rules::{Extent, Reason};
use gridlock_client::{Error, HeldBack, Line, News, Refund, UnbookedSetoff, View};
use gridlock_protocol::{Account, RunId, date_of};
use jiff::civil::Date;
use serde::Serialize;
use serde_json::{Value, json};

use crate::participation::Participation;
use crate::payment_file;
use crate::report::{self, count};
use crate::session::Session;
use crate::taking_part::Outlook;

pub struct Standing {
    pub book: Book,
    /// Changes wait in the queue.
    pub has_unsaved_changes: bool,
    /// The inbox, or what `watch` was last given, has news that no book has taken whole. Or refused files have.
    pub has_unsent_files: bool,
    /// The last of those were an addition, which only other files make good.
    has_a_refused_addition: bool,
    pub is_from_elsewhere: bool,
    /// It stays until [`Self::note_shown`].
    pub news: Vec<News>,
    pub participation: Participation,
    /// The runs that have closed with a book of the firm's, and are not published. No change reaches them.
    pub closed_runs: Vec<RunId>,
    pub to_book: Vec<ToBook>,
    /// With the changes in the queue.
    pub view: View,
    /// Of the saved book, with what the firm itself has taken out.
    pub held_back: Vec<HeldBack>,
    /// A sentence for each of the last exports that was left out for a newer one.
    pub left_out: Vec<String>,
    pub refunds: Vec<Refund>,
    pub run_in_doubt: Option<RunId>,
    pub unreadable_runs: Vec<RunId>,
    pub outlook: Option<Outlook>,
    /// See [`payment_file::unwritten`].
    unwritten_runs: Vec<(u32, String)>,
    currency: String,
}

/// Whether the open run has the firm's last word.
#[derive(Clone, Copy, PartialEq)]
pub enum Book {
    /// Five servers say that the book is in this run, and nothing newer is waiting.
    Saved(RunId),
    NotSaved,
    None,
    TakesNoPart,
    /// Nothing is waiting, but fewer than five servers agree.
    NotKnown,
}

/// A run with a setoff that the firm's accounts are not known to show.
#[derive(Clone, Serialize)]
pub struct ToBook {
    run: RunId,
    date: Date,
    setoff_cents: u64,
    pub message: String,
}

/// Something that needs attention.
#[derive(Clone, PartialEq, Serialize)]
pub struct Matter {
    pub code: &'static str,
    pub message: String,
}

impl Matter {
    pub fn of(news: &News) -> Self {
        match news {
            News::Dropped { reason, .. } => Self::new("dropped", report::describe_dropped(reason)),
            News::FromElsewhere => Self::new("from_elsewhere", report::WAS_FROM_ELSEWHERE),
            News::Restored(restore) => {
                let error = Error::Restored(restore.clone());
                Self::new(error.code(), format!("Take care: {error}."))
            }
            News::SecondResult { run } => Self::new("second_result", report::describe_second_result(*run)),
            &News::Restoration { kept_through, known_through, first_run } => {
                Self::new("restoration", report::describe_restoration(kept_through, known_through, first_run))
            }
        }
    }

    pub fn new(code: &'static str, message: impl AsRef<str>) -> Self {
        Self { code, message: message.as_ref().replace('\n', " ") }
    }
}

impl Standing {
    /// It needs no network. The account is that of the last fetch or sending, if five servers agreed.
    pub fn of(session: &Session, account: Option<&Account>) -> Result<Self> {
        let firm = &session.firm;
        let is_restored = firm.restored()?.is_some();
        let account = account.filter(|_| !is_restored);
        let has_unsaved_changes = firm.has_unsaved_changes()?;
        let pending = firm.pending(account)?;
        let has_unsent_files = pending.has_refused_files || session.has_unsent_files();
        let participation = account.map(|it| Participation::of(firm, it)).transpose()?.unwrap_or_default();
        let book = match account {
            _ if has_unsaved_changes || has_unsent_files => Book::NotSaved,
            None => Book::NotKnown,
            Some(account) if account.book.is_none() => Book::None,
            Some(_) if participation.why_no_part().is_some() => Book::TakesNoPart,
            Some(account) => Book::Saved(account.open_run),
        };
        let currency = session.currency();
        let to_book = |(run, day, setoff_cents)| {
            let date = date_of(day);
            let message = format!("{currency} {} from run {run} of {date}", Money::cents(setoff_cents));
            ToBook { run, date, setoff_cents, message }
        };
        let saved = firm.saved_book()?;
        let taken = session.taken();
        Ok(Self {
            book,
            has_unsaved_changes,
            has_unsent_files,
            has_a_refused_addition: matches!(taken.refused, Some((Extent::Addition, _))),
            is_from_elsewhere: firm.is_from_elsewhere()?,
            news: firm.news()?,
            participation,
            closed_runs: pending.closed_runs,
            to_book: pending.unbooked.into_iter().map(to_book).collect(),
            view: firm.view(account)?,
            held_back: saved.map(|book| firm.held_back(book)).transpose()?.unwrap_or_default(),
            left_out: taken.left_out,
            refunds: pending.refunds,
            run_in_doubt: pending.run_in_doubt,
            unreadable_runs: firm.unreadable_runs()?,
            outlook: saved.map(|book| Outlook::of(firm, book)).transpose()?,
            unwritten_runs: payment_file::unwritten(firm, &pending.payment_runs)?,
            currency: currency.to_owned(),
        })
    }

    /// Call it once the firm has been shown the [matters](Self::matters), unless it has only looked.
    pub fn note_shown(&self, session: &Session) -> Result<()> {
        Ok(session.firm.forget_news(&self.news)?)
    }

    /// What is held back although the firm has not taken it out.
    pub fn held_back_unasked(&self) -> Vec<HeldBack> {
        self.held_back.iter().filter(|it| !it.reason.is_final()).cloned().collect()
    }

    /// All that needs attention.
    pub fn matters(&self) -> Vec<Matter> {
        let mut matters = Vec::new();
        let mut note = |code, message: &str| matters.push(Matter::new(code, message));
        match self.book {
            Book::NotSaved => note("not_saved", &self.describe_unsaved()),
            Book::None => note("no_book", "The servers hold no book of yours. Send your open invoices."),
            Book::Saved(_) if self.outlook.as_ref().is_some_and(Outlook::has_run_out) => {
                note("run_out", "All your invoices have dropped out. Send a new export.");
            }
            _ => {}
        }
        self.participation.sentences().iter().for_each(|(code, sentence)| note(code, sentence));
        if self.is_from_elsewhere {
            note("from_elsewhere", report::FROM_ELSEWHERE);
        }
        self.news.iter().map(Matter::of).for_each(|matter| note(matter.code, &matter.message));
        self.unwritten_runs.iter().for_each(|(_, sentence)| note("not_paid", sentence));
        self.refunds.iter().for_each(|it| note("refund", &report::describe_refund(it, &self.currency)));
        self.run_in_doubt
            .into_iter()
            .for_each(|run| note("say_what_is_booked", &report::describe_doubt(run)));
        let held_back = self.held_back_unasked();
        if !held_back.is_empty() {
            // The next matter tells of those that wait.
            let first = held_back.iter().find(|it| !it.reason.is_confirmable());
            let first = first.map_or(String::new(), |it| format!(" One of them: {it}."));
            note("held_back", &format!("Held back: {}.{first}", count(held_back.len(), "invoice")));
        }
        report::describe_waiting(&self.view).iter().for_each(|sentence| note("confirm", sentence));
        self.left_out.iter().take(1).for_each(|sentence| note("left_out", sentence));
        if let Some(warning) = report::describe_unreadable(&self.unreadable_runs) {
            note("unreadable_book", &format!("Take care: {warning}."));
        }
        matters
    }

    /// What a firm must know of the runs before it pays.
    pub fn sentences_on_runs(&self) -> Vec<String> {
        let closed = self.closed_runs.iter().copied().map(report::describe_closed);
        closed.chain(self.to_book.iter().map(|it| format!("To book: {}", it.message))).collect()
    }

    /// What runs have or may have set off, and is not booked, of invoices that are withdrawn or have a pay day. Their firm
    /// may be about to settle them in full.
    pub fn sentences_on_marked(&self) -> Vec<String> {
        let is_withdrawn =
            |line: &Line| line.held_back.as_ref().is_some_and(|it| it.reason == Reason::Withdrawn);
        let mut sentences = Vec::new();
        for line in
            self.view.lines.iter().filter(|it| is_withdrawn(it) || (it.pay_day.is_some() && !it.is_out()))
        {
            for &(run, setoff_cents) in &line.setoffs {
                let setoff = UnbookedSetoff { invoice: line.invoice.clone(), run, setoff_cents };
                sentences.push(report::describe_setoff(&setoff, &self.currency));
            }
        }
        sentences
    }

    /// Adds all this to a command's JSON.
    pub fn add_to(&self, report: &mut Value) {
        report["is_saved"] = json!(matches!(self.book, Book::Saved(_)));
        report["has_unsaved_changes"] = json!(self.has_unsaved_changes);
        report["has_unsent_files"] = json!(self.has_unsent_files);
        report["is_from_elsewhere"] = json!(self.is_from_elsewhere);
        report["is_suspended"] = json!(self.participation.is_suspended);
        report["standing"] = json!(self.participation);
        report["closed_runs"] = json!(self.closed_runs);
        report["owed"] = report::owed(&self.view);
        report["to_book"] = json!(self.to_book);
        report["held_back"] = report::held_back(&self.held_back_unasked());
        report["refunds"] = report::refunds(&self.refunds, &self.currency);
        report["run_in_doubt"] = json!(self.run_in_doubt);
        report["unreadable_runs"] = json!(self.unreadable_runs);
        report["outlook"] = json!(self.outlook);
        report["attention"] = json!(self.matters());
        let mut dropped = Vec::new();
        for news in &self.news {
            match news {
                News::Dropped { code, reason } => {
                    dropped.push(json!({"code": code, "message": report::describe_dropped(reason)}));
                }
                News::FromElsewhere => report["was_from_elsewhere"] = json!(true),
                News::Restored(restore) => report["restore"] = json!(restore),
                News::SecondResult { .. } => report["has_a_second_result"] = json!(true),
                News::Restoration { .. } => report["restoration"] = json!(news)["restoration"].take(),
            }
        }
        if !dropped.is_empty() {
            report["dropped"] = json!(dropped);
            report["dropped_unsaved_changes"] = json!(true);
        }
    }

    fn describe_unsaved(&self) -> String {
        if self.has_a_refused_addition && !self.has_unsaved_changes {
            return "The files that you last added were NOT saved, since they have errors. Put those right and add \
                them again, or send all your files."
                .into();
        }
        let what = if self.has_unsaved_changes {
            "Your last changes were NOT saved"
        } else {
            "Your files have changes that were NOT saved"
        };
        let has_ended = self.participation.has_expired || self.participation.was_ended;
        format!(
            "{what}{}. Send again.",
            if has_ended { "" } else { ": the servers may use your earlier book" }
        )
    }
}
