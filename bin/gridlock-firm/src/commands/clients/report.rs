//! Where one client stands: whether it is saved, what it has to book, and what needs attention.

use std::time::Duration;

use anyhow::Result;
use gridlock_client::News;
use gridlock_protocol::{Account, CharterId, FirmId, RunId};
use serde::Serialize;

use super::board::Task;
use super::orders::{Orders, Paying};
use crate::commands::{round, watch};
use crate::failure::{Failure, code_of};
use crate::page::sentence;
use crate::session::{BRIEFLY, Folder, Session};
use crate::standing::{Book, Matter, Standing, ToBook};
use crate::watched::Done;

const TO_BOOK: &str = "to-book";
/// Nobody says when the next round comes. With this, each in the hour before a cutoff counts as the last.
const EVERY: Duration = Duration::from_secs(30 * 60);

/// A firm in its cooperative.
pub type Identity = (CharterId, FirmId);

pub fn identity_of(folder: &Folder) -> Option<Identity> {
    let firm = folder.open().ok()?.firm;
    Some((firm.charter().id(), firm.id().clone()))
}

#[derive(Clone, Default, Serialize)]
pub struct Report {
    /// Unless its folder cannot be opened.
    pub id: Option<String>,
    /// Likewise, when this was made, in the cooperative's time zone.
    pub at: Option<String>,
    /// Five servers say that its book is in the open run, and no change is waiting.
    pub is_saved: bool,
    /// The same in words.
    pub book: String,
    pub closed_runs: Vec<RunId>,
    pub to_book: Vec<ToBook>,
    /// The file of a payment run that has just been written.
    pub to_bank: Option<String>,
    /// Closed runs and what is to book, in words.
    #[serde(skip)]
    pub sentences_on_runs: Vec<String>,
    pub attention: Vec<Matter>,
    /// Something could not be done, which is among those.
    pub has_failed: bool,
    /// So is this. Whoever shows it after a sending has the folder forget it.
    #[serde(skip)]
    pub news: Vec<News>,
}

impl Report {
    pub fn of(folder: &Folder, task: Task, orders: &Orders) -> Self {
        let mut report = Self::unknown();
        report.fill_in(folder, task, orders).unwrap_or_else(|error| report.note_failure(&error));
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
    fn fill_in(&mut self, folder: &Folder, task: Task, orders: &Orders) -> Result<()> {
        let session = Session { firm: folder.open()?.firm.at_pace() };
        self.id = Some(session.firm.id().to_string());
        let now = session.firm.client().now().to_zoned(session.time_zone());
        self.at = Some(now.strftime("%Y-%m-%d %H:%M").to_string());
        let mut account = None;
        let mut remarks = Vec::new();
        let outcome = match task {
            Task::Look => look(&session).map(|agreed| account = Some(agreed)),
            Task::Send => self.send(&session, orders, &mut account, &mut remarks),
        };
        outcome
            .and_then(|()| account.as_ref().map(drop).ok_or_else(unsure))
            .unwrap_or_else(|it| self.note_failure(&it));
        let standing = Standing::of(&session, account.as_ref())?;
        self.is_saved = matches!(standing.book, Book::Saved(_));
        self.book = match standing.book {
            Book::Saved(run) => format!("Saved for run {run}"),
            Book::NotSaved | Book::None => "Not saved".into(),
            Book::TakesNoPart => "Takes no part".into(),
            Book::NotKnown => "Not known".into(),
        };
        let failure = self.attention.first().map(|it| it.code);
        self.attention.extend(remarks);
        self.attention.extend(empty_inbox(&session, &standing));
        self.attention.extend(standing.matters().into_iter().filter(|it| Some(it.code) != failure));
        for matter in self.attention.iter_mut().filter(|it| it.code == "confirm") {
            matter.message += " Give this client's folder as --dir.";
        }
        self.sentences_on_runs = standing.sentences_on_runs();
        self.closed_runs = standing.closed_runs;
        self.to_book = standing.to_book;
        self.news = standing.news;
        Ok(())
    }

    /// It leaves the telling to a `watch` on the same folder.
    fn send(
        &mut self,
        session: &Session,
        orders: &Orders,
        account: &mut Option<Account>,
        remarks: &mut Vec<Matter>,
    ) -> Result<()> {
        let mut done = Done::of(&session.firm)?;
        let outcome = round::run(session, &session.inbox(&done), EVERY, orders.booked(), &mut done)?;
        *account = outcome.account;
        remarks.extend(outcome.why_not_booked.map(|why| Matter::new("not_booked", why)));
        let paid = outcome.saved.and_then(|()| {
            let Some(day) = orders.pay_due_by else { return Ok(()) };
            let paying = Paying::start(session, day, account)?;
            let (file, unpaid) = paying.finish(session, account.as_ref().ok_or_else(unsure)?)?;
            self.to_bank = file;
            remarks.extend(unpaid);
            Ok(())
        });
        paid.and(file_statements(session, done))
    }

    fn note_failure(&mut self, error: &anyhow::Error) {
        self.has_failed = true;
        self.attention.push(Matter::new(code_of(error), sentence(error)));
    }
}

/// Its last invoice may have been paid, or its export only moved. No file tells which, so a person is told.
fn empty_inbox(session: &Session, standing: &Standing) -> Option<Matter> {
    let files = session.inbox(&Done::of(&session.firm).ok()?).read().ok()??;
    let outcome = match standing.outlook.as_ref()?.invoices {
        _ if !files.sources.is_empty() => return None,
        0 => "its book is empty too",
        _ if standing.has_unsent_files => "sending will empty its book",
        _ => return None,
    };
    let message = format!(
        "Its inbox is empty, so {outcome}. If invoices are open, put a new export or their files there."
    );
    Some(Matter::new("empty_inbox", message))
}

fn look(Session { firm }: &Session) -> Result<Account> {
    let session = Session { firm: firm.clone().with_timeout(BRIEFLY) };
    // Every connection ends with this runtime.
    let network = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let fetched = network.block_on(session.fetch());
    network.block_on(firm.client().keep_pace());
    fetched?.account.ok_or_else(unsure)
}

fn file_statements(session: &Session, mut done: Done) -> Result<()> {
    let firm = &session.firm;
    let folder = firm.path().join(TO_BOOK);
    // Release aeb6ae80 noted a run as told once it had written it there.
    let filed_through = done.filed_through.or(done.told_through.filter(|_| folder.exists()));
    for run in firm.runs()?.into_iter().filter(|&run| Some(run) > filed_through) {
        let statement = session.statement_to_book(run)?;
        if statement.setoff_cents() > 0 {
            watch::file_in(&folder, &statement)?;
        }
        done.filed_through = Some(run);
        done.store(firm)?;
    }
    Ok(())
}

fn unsure() -> anyhow::Error {
    Failure::new("servers_unreachable", "fewer than five servers agree, so try again later").into()
}
