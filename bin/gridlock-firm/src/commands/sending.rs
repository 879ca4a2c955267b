//! From files to a saved book.

use std::collections::HashSet;
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use gridlock_book::Side;
use gridlock_bookkeeping::{Differences, Import, Severity};
use gridlock_client::rules::{self, Change, Extent, Key, Rejection};
use gridlock_client::{Error, Preview};
use serde_json::{Value, json};

use super::review::{describe, summary};
use super::saving::{Told, save};
use super::{Output, count};
use crate::failure::Failure;
use crate::paths::Paths;
use crate::reading::{self, Given};
use crate::report;
use crate::session::{Session, is_an_export};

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
    pub fn paths(&self) -> Paths {
        let groups = [
            (&self.files, None),
            (&self.payables, Some(Side::Payable)),
            (&self.receivables, Some(Side::Receivable)),
        ];
        Paths(
            groups.iter().flat_map(|(paths, side)| paths.iter().map(|path| (path.clone(), *side))).collect(),
        )
    }
}

/// It goes as far as [`send`] does before that seals a book, and leaves the queue alone.
pub async fn check(session: &Session, mut args: Send, out: &Output) -> Result<()> {
    let given = args.files.paths().read()?.context("name the files to check")?;
    let mut import = session.import(&given.sources)?;
    let fetched = session.fetch_briefly().await;
    session.check_members(&mut import).await?;
    args.check_against_the_book(session, &mut import)?;
    let account = fetched.ok().and_then(|it| it.account);
    let (changes, _) = args.changes(session, &import)?;
    let mut report = summary(&import, changes.as_ref());
    report["has_newer_book"] = json!(false);
    report["invoices"] = json!(import.items.iter().map(|item| &item.invoice).collect::<Vec<_>>());
    if !out.json {
        out.print((), describe(&import, changes.as_ref())?)?;
    }
    if let Some(refusal) = args.refusal(&import) {
        bail!(refusal.with_report(report));
    }

    let preview = |args: &Send| {
        session.firm.preview(Change::Files(args.files(session, &given, &import)), account.as_ref())
    };
    let mut lines = report::describe_superseded(&args.files(session, &given, &import));
    let overruled = args.overruled(&import);
    let mut previewed = preview(&args);
    // That is a question for the sending, and no fault of the files.
    if let Err(Error::Rejected(question @ Rejection::SayWhatIsBooked(run))) = &previewed {
        lines.push(format!("Before you send: {question}. This check takes all for booked."));
        report["say_what_is_booked"] = json!(run);
        args.booked_through = Some(run.0);
        previewed = preview(&args);
    }
    let Preview { held_back, refunds, over_quota, view } = match previewed {
        Ok(previewed) => previewed,
        Err(error) => {
            bail!(Failure::new(error.code(), format!("this would not be saved: {error}")).with_report(report))
        }
    };
    report["owed"] = report::owed(&view);
    lines.push(report::describe_owed(&view, session.currency()));
    report["held_back"] = report::held_back(&held_back);
    report["refunds"] = report::refunds(&refunds, session.currency());
    lines.extend(held_back.iter().map(report::warning_of_held_back));
    lines.extend(refunds.iter().map(|it| report::describe_refund(it, session.currency())));
    report["is_over_quota"] = json!(over_quota.is_some());
    lines.extend(
        over_quota
            .map(|it| format!("Unless the servers have spare room for you, they will refuse this: {it}.")),
    );
    if let Some(failure) = overruled {
        bail!(failure.with_report(report));
    }
    out.print(report, lines.join("\n"))
}

/// The files are all that is open: an invoice that is no longer in them counts as paid. They count for 30 days from
/// their own date. With no files, it sends what an earlier command failed to, and renews no date.
#[derive(clap::Args)]
pub struct Send {
    #[command(flatten)]
    files: Files,
    /// Add to the last list instead. An invoice with the same firm and number is corrected, and one that a
    /// correction names, or that a row shows as paid or cancelled, is closed. A credit or a payment takes out the
    /// invoices that it names, and otherwise holds back its account.
    #[arg(long)]
    add: bool,
    /// The last run whose setoffs are booked in these files, or 0 for none. Later ones are
    /// subtracted for you. Needed once any of the invoices has had a setoff.
    #[arg(long, value_name = "RUN")]
    booked_through: Option<u64>,
    // Off by default, since an old export brings back invoices that have been paid. It saves exporting again, a gain
    // that has no measure. Turn it on for one sending, if the file's time is wrong. See
    // `journal/offers/a-book-without-a-list.md`.
    /// The files are up to date, whatever their dates say, and although an earlier export showed less as open. They
    /// then count from now.
    #[arg(long)]
    as_stated: bool,
    // Off by default, since an invoice that cannot be read then counts as paid. It keeps one bad row
    // from holding up the rest, a gain that was not measured. Turn it on if the errors have been read and cannot be
    // mended before the cutoff. See `journal/reading-files/matching-and-importing.md` and
    // `journal/bugs/a-bad-file-costs-a-pay-day.md`.
    /// Send what could be read, even if some rows or files could not.
    #[arg(long)]
    despite_errors: bool,
}

pub async fn send(session: &Session, args: Send, out: &Output) -> Result<()> {
    let Some(given) = args.files.paths().read()? else {
        let has_options = args.add || args.booked_through.is_some() || args.as_stated || args.despite_errors;
        ensure!(
            !has_options,
            Failure::new("no_invoices", "nothing was sent. Name the files to which that option applies")
        );
        return send_again(session, out).await;
    };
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
    let fetched = session.fetch().await;
    // What an addition closes depends on the newest book.
    if args.add {
        if is_queued {
            session.firm.dequeue()?;
        }
        args.enqueue(session, &given, &mut import)?;
    }
    session.check_members(&mut import).await?;

    let (changes, changes_as_json) = match ahead {
        Some(Ok(ahead)) if session.firm.saved_book()? == book => ahead,
        _ => args.changes(session, &import)?,
    };
    let mut report = summary(&import, None);
    report["changes"] = changes_as_json;
    if !out.json {
        out.print((), describe(&import, changes.as_ref())?)?;
    }
    if let Some(refusal) = args.refusal(&import) {
        bail!(refusal.with_report(report));
    }
    fetched.context("not saved")?;
    superseded.iter().for_each(|sentence| out.warn(sentence));
    let sent = save(session, out).await?;
    Told::of(session, &sent, report, true)?.with_what_is_left(session).print(
        session,
        args.overruled(&import),
        out,
    )
}

impl Send {
    /// Gives a sentence for each export that is superseded, unless the files are refused.
    fn enqueue(&self, session: &Session, given: &Given, import: &mut Import) -> Result<Option<Vec<String>>> {
        self.check_against_the_book(session, import)?;
        if self.refusal(import).is_some() {
            let newest_ms = session.firm.sheet().map_or(0, |sheet| sheet.newest_ms);
            let adds_nothing = self.add && import.count(Severity::Error) == 0;
            if !adds_nothing && given.written.iter().any(|&time| session.firm.moment(time).ms > newest_ms) {
                session.note_refused(self.extent())?;
            }
            return Ok(None);
        }
        let files = self.files(session, given, import);
        let sentences = report::describe_superseded(&files);
        session.enqueue_files(files, given, import)?;
        Ok(Some(sentences))
    }

    /// A row that is added may close any invoice in the book, even one that is withdrawn or paid already.
    fn check_against_the_book(&self, session: &Session, import: &mut Import) -> Result<()> {
        if self.add {
            import.check_against(session.firm.sheet()?.listed().into_iter().map(|(_, invoice, _)| invoice));
        }
        Ok(())
    }

    fn extent(&self) -> Extent {
        if self.add { Extent::Addition } else { Extent::Whole }
    }

    fn files(&self, session: &Session, given: &Given, import: &Import) -> rules::Files {
        rules::Files {
            extent: self.extent(),
            is_as_stated: self.as_stated,
            ..reading::files(&session.firm, given, import, self.booked_through)
        }
    }

    /// The option is refused if a row of the files says less.
    fn overruled(&self, import: &Import) -> Option<Failure> {
        let message = report::describe_overruled(import.booked_through, self.booked_through)?;
        Some(Failure::new("say_what_is_booked", message))
    }

    fn changes(&self, session: &Session, import: &Import) -> Result<(Option<Differences>, Value)> {
        let mut changes = session.changes(import.items.iter().map(|item| &item.invoice))?;
        if let Some(changes) = changes.as_mut().filter(|_| self.add) {
            let open: HashSet<_> =
                session.firm.invoices()?.iter().map(|listed| Key::of(&listed.invoice)).collect();
            changes.dropped.retain(|old| !open.contains(&Key::of(old)));
        }
        let json = json!(changes);
        Ok((changes, json))
    }

    fn refusal(&self, import: &Import) -> Option<Failure> {
        let errors = import.count(Severity::Error);
        if errors > 0 && !self.despite_errors {
            let message = format!(
                "nothing was sent: {} to put right. Do that, or give --despite-errors",
                count(errors, "thing")
            );
            return Some(Failure::new("findings", message));
        }
        let is_all_booked =
            self.booked_through > Some(0) && !self.add && import.files.iter().any(is_an_export);
        let may_close_some = import.has_evidence()
            || !import.closed.is_empty()
            || !import.unclear.is_empty()
            || import.files.iter().any(|it| it.is_bank_statement() || it.is_unread());
        let is_meant = (self.add && may_close_some)
            || !import.amended.is_empty()
            || !import.contradicted.is_empty()
            || is_all_booked
            || import.booked_through.is_some();
        let is_empty = import.items.is_empty() && import.credits.is_empty() && !is_meant;
        let message =
            "nothing was sent, since there are no invoices. To empty the book, use `withdraw --all`";
        is_empty.then(|| Failure::new("no_invoices", message))
    }
}

async fn send_again(session: &Session, out: &Output) -> Result<()> {
    let firm = &session.firm;
    if firm.saved_book()?.is_none() && !firm.has_unsaved_changes()? {
        session.fetch_briefly().await.ok();
        ensure!(firm.saved_book()?.is_some(), Failure::new("no_invoices", "name the files to send"));
    }
    let has_changes = firm.has_unsaved_changes()?;
    let sent = save(session, out).await?;
    Told::of(session, &sent, json!({}), has_changes)?.with_what_is_left(session).print(session, None, out)
}
