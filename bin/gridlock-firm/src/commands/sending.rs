//! From files to a saved book.

use std::collections::HashSet;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use gridlock_book::Side;
use gridlock_bookkeeping::{Differences, Import, Problem, Severity, Source};
use gridlock_client::Sent;
use gridlock_client::rules::{self, Change, Extent, Key, Reason};
use gridlock_protocol::Receipt;
use jiff::Timestamp;
use serde_json::{Value, json};

use super::review::{describe, summary};
use super::{Output, count};
use crate::failure::Failure;
use crate::reading::{self, Given};
use crate::report;
use crate::session::{BRIEFLY, Session};
use crate::standing::SUSPENDED;
use crate::taking_part::Outlook;

/// How long the two slowest servers get after the book is saved.
const LINGER: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub struct Files {
    /// CSV or XLSX files, e-invoices as XML or PDF, or folders of them.
    #[arg(value_name = "FILE")]
    files: Vec<PathBuf>,
    /// A file of what you owe, if it does not say so itself.
    #[arg(long, value_name = "FILE")]
    payables: Vec<PathBuf>,
    /// A file of what you are owed, likewise.
    #[arg(long, value_name = "FILE")]
    receivables: Vec<PathBuf>,
}

impl Files {
    pub fn of(paths: impl IntoIterator<Item = PathBuf>) -> Self {
        Self { files: paths.into_iter().collect(), payables: Vec::new(), receivables: Vec::new() }
    }

    fn is_empty(&self) -> bool {
        self.files.is_empty() && self.payables.is_empty() && self.receivables.is_empty()
    }

    /// Unless none is named.
    pub fn read(&self) -> Result<Option<Given>> {
        let groups = [
            (&self.files, None),
            (&self.payables, Some(Side::Payable)),
            (&self.receivables, Some(Side::Receivable)),
        ];
        let mut sources = Vec::new();
        let mut found = HashSet::new();
        for (paths, side) in groups {
            for path in paths {
                let gathered = Source::gather(path)?;
                if path.is_dir() {
                    found.extend(gathered.iter().map(|source| source.name.clone()));
                }
                sources.extend(gathered.into_iter().map(|source| Source { side, ..source }));
            }
        }
        let written = |source: &Source| {
            let time = std::fs::metadata(&source.name).and_then(|it| it.modified());
            Ok(Timestamp::try_from(
                time.with_context(|| format!("cannot tell when {:?} was written", source.name))?,
            )?)
        };
        let written = sources.iter().map(written).collect::<Result<_>>()?;
        Ok((!self.is_empty()).then_some(Given { sources, written, found }))
    }
}

pub async fn check(session: &Session, files: &Files, out: &Output) -> Result<()> {
    let mut import = session.import(&files.read()?.context("name the files to check")?.sources)?;
    session.check_members(&mut import).await?;
    session.firm.clone().with_timeout(BRIEFLY).fetch_statements().await.ok();
    let changes = session.changes(&import.items)?;
    let mut report = summary(&import, changes.as_ref());
    report["has_newer_book"] = json!(false);
    report["invoices"] = json!(import.items.iter().map(|item| &item.invoice).collect::<Vec<_>>());
    let errors = import.count(Severity::Error);
    if errors == 0 || !out.json {
        out.print(&report, describe(&import, changes.as_ref(), session.currency())?)?;
    }
    let message = format!("{} to put right", count(errors, "thing"));
    ensure!(errors == 0, Failure::new("findings", message).with_report(report));
    Ok(())
}

/// The files are all that is open: an invoice that is no longer in them counts as paid. They count for 30 days from
/// their own date. With no files, it sends what an earlier command failed to, and renews no date.
#[derive(clap::Args)]
pub struct Send {
    #[command(flatten)]
    files: Files,
    /// Add to the last list instead. An invoice with the same firm and number is corrected, and one that a
    /// correction names, or that a row shows as paid or cancelled, is closed. A credit lowers its account.
    #[arg(long)]
    add: bool,
    /// The last run whose setoffs are booked in these files, or 0 for none. Later ones are
    /// subtracted for you. Needed once any of the invoices has had a setoff.
    #[arg(long, value_name = "RUN")]
    booked_through: Option<u64>,
    // Off by default, since an old export brings back invoices that have been paid. It saves exporting again, a gain
    // that has no measure. Turn it on for one sending, if the file's time is wrong. See
    // `journal/a-book-without-a-list.md`.
    /// The files are up to date, whatever their dates say, and although an earlier export showed less as open. They
    /// then count from now.
    #[arg(long)]
    as_stated: bool,
    // Off by default, since an invoice that cannot be read then counts as paid. It keeps one bad row
    // from holding up the rest, a gain that was not measured. Turn it on if the errors have been read and cannot be
    // mended before the cutoff. See `journal/matching-and-importing.md` and
    // `journal/bug-a-bad-file-costs-a-pay-day.md`.
    /// Send what could be read, even if some rows or files could not.
    #[arg(long)]
    despite_errors: bool,
}

pub async fn send(session: &Session, args: Send, out: &Output) -> Result<()> {
    let Some(given) = args.files.read()? else { return send_again(session, out).await };
    let mut import = std::thread::scope(|scope| {
        scope.spawn(|| session.firm.read_ahead());
        session.import(&given.sources)
    })?;
    // The fetch may hang until it is interrupted, and the old book must not then pass for the firm's last word.
    let superseded = args.enqueue(session, &given, &mut import)?;
    let is_queued = superseded.is_some();
    let superseded = superseded.unwrap_or_default();
    // This takes the longer the more has changed, so it comes before servers can time it.
    let book = session.firm.saved_book()?;
    let ahead = (!args.add).then(|| args.changes(session, &import));
    session.check_members(&mut import).await?;
    let fetched = session.fetch().await;
    if args.add {
        // What an addition closes depends on the newest book.
        if is_queued {
            session.firm.dequeue()?;
        }
        args.enqueue(session, &given, &mut import)?;
    }

    let (changes, changes_as_json) = match ahead {
        Some(Ok(ahead)) if session.firm.saved_book()? == book => ahead,
        _ => args.changes(session, &import)?,
    };
    let mut report = summary(&import, None);
    report["changes"] = changes_as_json;
    if !out.json {
        out.print((), describe(&import, changes.as_ref(), session.currency())?)?;
    }
    if let Some(refusal) = args.refusal(&import) {
        bail!(refusal.with_report(report));
    }
    fetched.context("not saved")?;
    superseded.iter().for_each(|sentence| out.warn(sentence));
    let sent = save(session, out).await?;
    tell(session, &sent, report, true, out).map(drop)
}

impl Send {
    /// Gives a sentence for each export that is superseded, unless the files are refused.
    fn enqueue(&self, session: &Session, given: &Given, import: &mut Import) -> Result<Option<Vec<String>>> {
        if self.add {
            import.check_against(session.firm.invoices()?.iter().map(|listed| &listed.invoice));
        }
        if self.refusal(import).is_some() {
            return Ok(None);
        }
        session.keep_ledger_ids(import)?;
        let files = rules::Files {
            extent: if self.add { Extent::Addition } else { Extent::Whole },
            is_as_stated: self.as_stated,
            ..reading::files(&session.firm, given, import, self.booked_through)
        };
        let sentences = report::describe_superseded(&files);
        session.firm.enqueue(Change::Files(files))?;
        Ok(Some(sentences))
    }

    fn changes(&self, session: &Session, import: &Import) -> Result<(Option<Differences>, Value)> {
        let mut changes = session.changes(&import.items)?;
        if let Some(changes) = changes.as_mut().filter(|_| self.add) {
            let open: HashSet<_> =
                session.firm.invoices()?.iter().map(|listed| Key::of(&listed.invoice)).collect();
            changes.dropped.retain(|old| !open.contains(&Key::of(old)));
        }
        let json = json!(changes);
        Ok((changes, json))
    }

    fn refusal(&self, import: &Import) -> Option<Failure> {
        if import.count(Severity::Error) > 0 && !self.despite_errors {
            return Some(Failure::new(
                "findings",
                "nothing was sent. Put the errors right, or give --despite-errors",
            ));
        }
        let closes_some = !import.amendments.is_empty() || !import.closed.is_empty();
        let are_paid = import.findings.iter().any(|it| matches!(it.problem, Problem::Paid { .. }));
        let is_meant = (self.add && closes_some) || are_paid || import.booked_through.is_some();
        let is_empty = import.items.is_empty() && import.credits.is_empty() && !is_meant;
        let message =
            "nothing was sent, since there are no invoices. To empty the book, use `withdraw --all`";
        is_empty.then(|| Failure::new("no_invoices", message))
    }
}

async fn send_again(session: &Session, out: &Output) -> Result<()> {
    let firm = &session.firm;
    if firm.saved_book()?.is_none() && !firm.has_unsaved_changes()? {
        firm.clone().with_timeout(BRIEFLY).fetch_statements().await.ok();
        ensure!(firm.saved_book()?.is_some(), Failure::new("no_invoices", "name the files to send"));
    }
    let has_changes = firm.has_unsaved_changes()?;
    let sent = save(session, out).await?;
    tell(session, &sent, json!({}), has_changes, out).map(drop)
}

/// Sends the queue, and shows each receipt to a person.
pub async fn save(session: &Session, out: &Output) -> Result<Sent> {
    let show = |receipt: &Receipt| {
        if !out.json {
            out.warn(format!("  receipt from {}", session.firm.charter().operator(receipt.server).name));
        }
    };
    save_showing(session, show).await
}

pub async fn save_showing(session: &Session, show: impl FnMut(&Receipt)) -> Result<Sent> {
    let sent = session.firm.send_and_report(show).await.map_err(|error| {
        let is_rejected = matches!(error, gridlock_client::Error::Rejected(_));
        anyhow::Error::from(error).context(if is_rejected { "nothing was sent" } else { "not saved" })
    })?;
    session.firm.client().linger(LINGER).await;
    Ok(sent)
}

/// Prints `report` with the outcome of a sending added, and gives its warnings. What a person has withdrawn or closed
/// is worth a warning only if files have it again.
pub fn tell(
    session: &Session,
    sent: &Sent,
    mut report: Value,
    has_files: bool,
    out: &Output,
) -> Result<Vec<String>> {
    let Sent { saved, dropped, refunds, is_a_fresh_start, is_suspended, .. } = sent;
    let firm = &session.firm;
    let mut held_back = firm.held_back(saved.admission.book)?;
    let outlook = Outlook::of(firm, saved.admission.book)?;
    let offered = outlook.invoices
        - held_back.iter().filter(|it| !it.reason.is_final() && it.reason != Reason::Raised).count();
    held_back.retain(|it| has_files || !it.reason.is_final());

    let mut warnings = Vec::from_iter(held_back.iter().map(report::warning_of_held_back));
    warnings.extend(dropped.iter().map(report::describe_dropped));
    warnings.extend(report::describe_book_before(sent));
    warnings.iter().for_each(|warning| out.warn(warning));
    refunds.iter().for_each(|refund| out.warn(report::describe_refund(refund, session.currency())));
    if *is_suspended {
        out.warn(SUSPENDED);
    }

    report["is_suspended"] = json!(is_suspended);
    report["has_unsaved_changes"] = json!(firm.has_unsaved_changes()?);
    report["held_back"] = report::held_back(&held_back);
    report["refunds"] = report::refunds(refunds, session.currency());
    report["saved"] = super::records::describe_saved(saved);
    report["outlook"] = json!(outlook);
    if !dropped.is_empty() {
        report["dropped"] = report::dropped(dropped);
        report["dropped_unsaved_changes"] = json!(true);
    }
    if sent.was_from_elsewhere {
        report["was_from_elsewhere"] = json!(true);
    }
    if *is_a_fresh_start {
        report["is_a_fresh_start"] = json!(true);
    }
    let run = saved.admission.run;
    let text = format!(
        "Saved for run {run}: {}, with receipts from {} of 7 servers.",
        count(offered, "invoice"),
        saved.receipts.len()
    );
    out.print(report, [vec![text], outlook.sentences()].concat().join("\n"))?;
    Ok(warnings)
}
