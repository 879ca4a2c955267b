//! Saving the queue, and telling where the firm then stands.

use std::time::Duration;

use anyhow::Result;
use gridlock_client::rules::Reason;
use gridlock_client::{Error, Sent};
use gridlock_protocol::{Account, Receipt, Refusal};
use serde_json::{Value, json};

use super::Output;
use crate::failure::Failure;
use crate::report::{self, count};
use crate::session::{BRIEFLY, Session};
use crate::standing::{Matter, Standing};

/// How long the two slowest servers get after the book is saved.
const LINGER: Duration = Duration::from_millis(250);
/// How long a command that has no book to save waits for five servers.
const PATIENCE: Duration = Duration::from_secs(30);

/// Sends the queue, and shows each receipt to a person.
pub async fn save(session: &Session, out: &Output) -> Result<Sent> {
    let show = |receipt: &Receipt| show(session, receipt, out);
    let slow = "Not saved yet: waiting for five servers. If you stop this, `send` saves it later.";
    let sent = saying_if_slow(slow, out, save_showing(session, show)).await;
    // This is also most of the work that follows a success, so servers do not see a rejection in an early hang-up.
    if sent.is_err()
        && let Ok(standing) = Standing::of(session, None)
    {
        standing.news.iter().for_each(|news| out.warn(Matter::of(news).message));
    }
    sent
}

pub fn show(session: &Session, receipt: &Receipt, out: &Output) {
    if !out.json {
        out.warn(format!("  receipt from {}", session.firm.charter().operator(receipt.server).name));
    }
}

/// What five servers say of the firm, for a person who is waiting.
pub async fn account(session: &Session, out: &Output) -> Result<Account, Error> {
    let firm = session.firm.clone().with_timeout(PATIENCE);
    saying_if_slow("Waiting for five servers to agree.", out, firm.account()).await
}

async fn saying_if_slow<T>(words: &str, out: &Output, work: impl Future<Output = T>) -> T {
    let mut work = Box::pin(work);
    if let Ok(outcome) = tokio::time::timeout(BRIEFLY, &mut work).await {
        return outcome;
    }
    if !out.json {
        out.warn(words);
    }
    work.await
}

pub async fn save_showing(session: &Session, show: impl FnMut(&Receipt)) -> Result<Sent> {
    let sent = session.save(show).await;
    linger(session).await;
    sent.map_err(explain)
}

/// Call it whatever came of a sending. A book is saved after a rejection too, and servers must not tell the two apart.
pub async fn linger(session: &Session) {
    session.firm.client().linger(LINGER).await;
    // The sending may have fetched statements. This comes when the hang-up would, so it shows no more than that.
    session.fetch_attestations().await;
}

pub fn explain(error: Error) -> anyhow::Error {
    let context = match error {
        Error::Rejected(_) => "refused",
        Error::Refused(Refusal::TooManyBooks) => {
            "not saved until the cutoff has passed, or the operators amend the charter to version 3"
        }
        _ => "not saved",
    };
    anyhow::Error::from(error).context(context)
}

/// What a command says once its book is saved.
pub struct Told {
    pub standing: Standing,
    pub report: Value,
    pub text: String,
    /// One for each invoice that is held back, and one for a fresh start.
    pub warnings: Vec<String>,
}

impl Told {
    /// It adds to `report`. What a person has withdrawn or closed is worth a warning only if files have it again.
    pub fn of(session: &Session, sent: &Sent, mut report: Value, has_files: bool) -> Result<Self> {
        let standing = Standing::of(session, Some(&sent.account))?;
        let unasked = standing.held_back_unasked();
        let held_back = if has_files { &standing.held_back } else { &unasked };
        let mut warnings = Vec::from_iter(held_back.iter().map(report::warning_of_held_back));
        standing.add_to(&mut report);
        report["held_back"] = report::held_back(held_back);
        report["saved"] = report::saved(&sent.saved);
        if sent.was_from_elsewhere {
            report["was_from_elsewhere"] = json!(true);
        }
        if sent.is_a_fresh_start {
            report["is_a_fresh_start"] = json!(true);
            warnings.push(report::FRESH_START.into());
        }
        let open = standing.outlook.as_ref().map_or(0, |outlook| outlook.invoices);
        let offered = open.saturating_sub(unasked.iter().filter(|it| it.reason != Reason::Raised).count());
        let mut lines = vec![format!(
            "Saved for run {}: {}, with receipts from {} of 7 servers.",
            sent.saved.admission.run,
            count(offered, "invoice"),
            sent.saved.receipts.len()
        )];
        lines.extend(standing.outlook.iter().flat_map(|outlook| outlook.sentences()));
        lines.extend(standing.sentences_on_runs());
        Ok(Self { standing, report, text: lines.join("\n"), warnings })
    }

    /// For a person who has sent the files, or changes that an earlier command could not save.
    pub fn with_what_is_left(mut self, session: &Session) -> Self {
        self.text =
            format!("{}\n{}", report::describe_owed(&self.standing.view, session.currency()), self.text);
        self.warnings.extend(self.standing.sentences_on_marked());
        self
    }

    /// Those for which neither the warnings nor the text speak.
    pub fn other_matters(&self) -> impl Iterator<Item = Matter> {
        self.standing
            .matters()
            .into_iter()
            .filter(|it| !["held_back", "confirm", "left_out", "run_out"].contains(&it.code))
    }

    /// A command may `fail` although its book is saved, and then tells no less.
    pub fn print(self, session: &Session, fail: Option<Failure>, out: &Output) -> Result<()> {
        self.warnings.iter().for_each(|warning| out.warn(warning));
        self.other_matters().for_each(|matter| out.warn(matter.message));
        if fail.is_none() || !out.json {
            out.print(&self.report, &self.text)?;
        }
        match fail {
            // A script may read no more of it than the code.
            Some(failure) => Err(failure.with_report(self.report).into()),
            None => self.standing.note_shown(session),
        }
    }
}
