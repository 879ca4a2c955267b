//! From files to a saved book.

use std::collections::HashSet;
use std::fmt::Write;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use gridlock_book::{Invoice, Side, normalise_firm_id, normalise_number};
use gridlock_bookkeeping::{Differences, Import, Money, Problem, Severity, Source, one_line};
use gridlock_client::{Doubt, Error};
use gridlock_protocol::{Receipt, day_of};
use jiff::civil::Date;
use serde_json::{Value, json};

use super::count;
use super::{Output, printable};
use crate::failure::{Failure, only_unreachable};
use crate::partner_list::name;
use crate::session::{
    BRIEFLY, Booked, Earlier, REPLACES_A_NEWER_BOOK, Session, describe_doubt, report_doubts,
};
use crate::shown;
use crate::standing::SUSPENDED;
use crate::taking_part::{Sent, identity};
use crate::unlisted::{self, Unlisted};
use crate::unsent::Unsent;

/// How long the two slowest servers get after the book is saved.
const LINGER: Duration = Duration::from_millis(250);
const CHANGES_SHOWN: usize = 50;
/// A row may have four, and each takes kilobytes as JSON.
const FINDINGS_IN_JSON: usize = 10_000;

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
    async fn import(&self, session: &Session) -> Result<Option<Import>> {
        let Some(sources) = self.read()? else { return Ok(None) };
        session.import(&sources).await.map(Some)
    }

    fn is_empty(&self) -> bool {
        self.files.is_empty() && self.payables.is_empty() && self.receivables.is_empty()
    }

    /// Unless none is named.
    pub fn read(&self) -> Result<Option<Vec<Source>>> {
        let groups = [
            (&self.files, None),
            (&self.payables, Some(Side::Payable)),
            (&self.receivables, Some(Side::Receivable)),
        ];
        let mut sources = Vec::new();
        for (paths, side) in groups {
            for path in paths {
                sources.extend(Source::gather(path)?.into_iter().map(|source| Source { side, ..source }));
            }
        }
        Ok((!self.is_empty()).then_some(sources))
    }
}

pub async fn check(session: &Session, files: &Files, out: Output) -> Result<()> {
    let import = files.import(session).await?.context("name the files to check")?;
    let newer = session.look_for_a_newer_book().await.err();
    newer.iter().for_each(|error| eprintln!("Take care: {error}."));
    let changes = session.changes(&import.items)?;
    let mut report = summary(&import, changes.as_ref());
    report["has_newer_book"] = json!(matches!(newer, Some(Error::NewerBook(_))));
    report["invoices"] = json!(import.items.iter().map(|item| &item.invoice).collect::<Vec<_>>());
    let errors = import.count(Severity::Error);
    if errors == 0 || !out.json {
        out.print(&report, describe(&import, changes.as_ref(), session.currency())?)?;
    }
    let message = format!("{} to put right", count(errors, "thing"));
    ensure!(errors == 0, Failure::new("findings", message).with_report(report));
    Ok(())
}

/// The files are the whole book: an invoice that is no longer in them is withdrawn. With no files,
/// the last list is sent again.
#[derive(clap::Args)]
pub struct Send {
    #[command(flatten)]
    files: Files,
    /// Add to the last list instead. An invoice with the same firm and number is corrected, and one that a
    /// credit note or a correction names, or that a row shows as paid or cancelled, is withdrawn.
    #[arg(long)]
    add: bool,
    /// The last run whose setoffs are booked in these files, or 0 for none. Later ones are
    /// subtracted for you. Needed once any of the invoices has had a setoff.
    #[arg(long, value_name = "RUN")]
    booked_through: Option<u64>,
    // Off by default, since a wrong answer here at both firms sets a debt off twice. It frees invoices that were
    // held back in doubt, a gain that was not measured. Turn it on for one sending, after checking them. See
    // `journal/absences-and-wrong-answers.md`.
    /// The amounts are right and show just those setoffs, even where they look as if they did not.
    /// They are also up to date, if they were refused for a newer book. It answers only the doubts that
    /// the last sending has named, with their amounts and dates. Give it only after checking those.
    #[arg(long)]
    as_stated: bool,
    // Off by default, since an invoice that cannot be read is then withdrawn from the book. It keeps one bad row
    // from holding up the rest, a gain that was not measured. Turn it on if the errors have been read and cannot be
    // mended before the cutoff. See `journal/matching-and-importing.md` and
    // `journal/bug-a-bad-file-costs-a-pay-day.md`.
    /// Send what could be read, even if some rows or files could not.
    #[arg(long)]
    despite_errors: bool,
}

pub async fn send(session: &Session, args: Send, out: Output) -> Result<()> {
    if args.files.is_empty() {
        unlisted::ensure_none(&session.firm)?;
        if session.firm.invoices()?.is_empty() && !session.firm.has_unsaved_changes()? {
            session.look_for_a_newer_book().await?;
            bail!(Failure::new("no_invoices", "name the files to send"));
        }
        if args.as_stated {
            session.confirm_list()?;
        }
        return save_as(session, Sending::Again, json!({}), out).await;
    }
    let sources = args.files.read()?.unwrap_or_default();
    let given = if args.add { Unlisted::additions(&sources) } else { Unlisted::whole_book() };
    let (report, unreachable) =
        given.during(&session.firm, list_files(session, &sources, &args, out)).await?;
    if let Some(error) = unreachable {
        return Err(error).context("not saved");
    }
    if args.add {
        save(session, report, out).await
    } else {
        save_as(session, Sending::Whole, report, out).await
    }
}

/// Gives the report, and the error if no server could be reached.
async fn list_files(
    session: &Session,
    sources: &[Source],
    args: &Send,
    out: Output,
) -> Result<(Value, Option<Error>)> {
    let mut import = session.import(sources).await?;
    let earlier = if args.add { Earlier::Keep } else { Earlier::Withdraw };
    // The changes are shown against the servers' newest book.
    let fetched = session.fetch().await;
    if args.add {
        session.ensure_list_is_current().context("nothing was sent")?;
        import.check_against(session.firm.invoices()?.iter().map(|listed| &listed.invoice));
    }
    let closed: HashSet<_> = import.closed.iter().cloned().collect();
    let is_closed = |Invoice { side, counterparty, number, .. }: &Invoice| {
        closed.contains(&(*side, normalise_firm_id(counterparty), normalise_number(number)))
    };
    let mut changes = session.changes(&import.items)?;
    if let Some(changes) = changes.as_mut().filter(|_| args.add) {
        let named = session.named_by(&import.amendments)?;
        changes.dropped.retain(|old| is_closed(old) || named.contains(&identity(old)));
    }
    let report = summary(&import, changes.as_ref());
    if !out.json {
        out.print(&report, describe(&import, changes.as_ref(), session.currency())?)?;
    }
    if import.count(Severity::Error) > 0 && !args.despite_errors {
        let message = "nothing was sent. Put the errors right, or give --despite-errors";
        bail!(Failure::new("findings", message).with_report(report));
    }
    if import.items.is_empty() && (!args.add || (import.amendments.is_empty() && import.closed.is_empty())) {
        let message =
            "nothing was sent, since there are no invoices. To empty the book, use `withdraw --all`";
        bail!(Failure::new("no_invoices", message).with_report(report));
    }

    let unreachable = only_unreachable(fetched).context("not saved")?;
    let booked = Booked { through: args.booked_through, is_confirmed: args.as_stated };
    let tell = |doubts: &[Doubt]| {
        doubts.iter().for_each(|doubt| eprintln!("In doubt: {}.", printable(&describe_doubt(doubt))));
    };
    session.list(import.items, booked, earlier, tell).await.context("nothing was sent")?;
    if args.add {
        crate::withdrawn::withdraw(&session.firm, is_closed)?;
        session.amend_list(&import.amendments)?;
    }
    Ok((report, unreachable))
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("which").required(true))]
pub struct Withdraw {
    /// The invoices with the firm that has this id.
    #[arg(long, group = "which", value_name = "ID")]
    counterparty: Option<String>,
    /// Only the one with this number.
    #[arg(long, requires = "counterparty", conflicts_with = "all")]
    number: Option<String>,
    /// Only those on this side. It is needed if a bill and an invoice of yours have that number.
    #[arg(long, value_name = "payable|receivable", value_parser = side, conflicts_with = "all")]
    side: Option<Side>,
    /// Every invoice.
    #[arg(long, group = "which")]
    all: bool,
}

pub async fn withdraw(session: &Session, args: Withdraw, out: Output) -> Result<()> {
    let withdrawn = crate::withdrawn::withdraw(
        &session.firm,
        named(session, args.counterparty.as_deref(), args.number.as_deref(), args.side)?,
    )?;
    let missing = format!(
        "no such invoice is listed. If withdrawing it failed before, `{} status` says what to do",
        crate::program()
    );
    if withdrawn == 0 && !args.all {
        session.look_for_a_newer_book().await?;
        if session.firm.has_unsaved_changes()?
            && let Ok(account) = session.firm.clone().with_timeout(BRIEFLY).account().await
        {
            session.ensure_book_has_not_expired(&account).context("no such invoice is listed")?;
        }
        bail!(Failure::new("no_such_invoice", missing));
    }
    if args.all {
        unlisted::forget(&session.firm)?;
    }
    let report = json!({"withdrawn": withdrawn});
    if args.all {
        save_as(session, Sending::Whole, report, out).await
    } else {
        save(session, report, out).await
    }
}

#[derive(clap::Args)]
pub struct PayDay {
    /// The invoices with the firm that has this id.
    #[arg(long, value_name = "ID")]
    counterparty: String,
    /// Only the one with this number.
    #[arg(long)]
    number: Option<String>,
    /// Only those on this side. It is needed if a bill and an invoice of yours have that number.
    #[arg(long, value_name = "payable|receivable", value_parser = side)]
    side: Option<Side>,
    /// The day on which they will be paid or collected, as YYYY-MM-DD.
    #[arg(required_unless_present = "forget")]
    date: Option<Date>,
    /// Take back the day that you gave.
    #[arg(long, conflicts_with = "date")]
    forget: bool,
}

pub async fn pay_day(session: &Session, args: PayDay, out: Output) -> Result<()> {
    let which = named(session, Some(&args.counterparty), args.number.as_deref(), args.side)?;
    let lock = crate::withdrawn::lock_edits(&session.firm)?;
    let invoices = session.firm.set_pay_day(which, args.date.map(day_of))?;
    drop(lock);
    if invoices == 0 {
        session.look_for_a_newer_book().await?;
        bail!(Failure::new("no_such_invoice", "no such invoice is listed"));
    }
    save(session, json!({"invoices": invoices}), out).await
}

fn side(text: &str) -> Result<Side, &'static str> {
    match text {
        "payable" => Ok(Side::Payable),
        "receivable" => Ok(Side::Receivable),
        _ => Err("say payable or receivable"),
    }
}

/// Picks the invoices with this firm, number and side, as far as those are given. A number must name only one.
fn named(
    session: &Session,
    id: Option<&str>,
    number: Option<&str>,
    side: Option<Side>,
) -> Result<impl Fn(&Invoice) -> bool + use<>> {
    let (id, number, has_number) =
        (id.map(normalise_firm_id), number.map(normalise_number), number.is_some());
    let is_named = move |invoice: &Invoice| {
        id.as_ref().is_none_or(|id| *id == normalise_firm_id(&invoice.counterparty))
            && number.as_ref().is_none_or(|number| *number == normalise_number(&invoice.number))
            && side.is_none_or(|side| side == invoice.side)
    };
    let count = session.firm.invoices()?.iter().filter(|listed| is_named(&listed.invoice)).count();
    let message = "nothing was changed, since both you and that firm have issued an invoice with this number. Give \
        --side payable or --side receivable";
    ensure!(!has_number || count < 2, Failure::new("which_side", message));
    Ok(is_named)
}

/// Whether a sending may replace a newer book than the folder knows.
#[derive(Clone, Copy)]
pub enum Sending {
    /// It may unless it undoes that book's changes, and says so: the whole list has just been given.
    Whole,
    /// It may not: it builds on the list here.
    Edit,
    /// Likewise, but it renews a book that has expired or ended, since that is asked for in so many words.
    Again,
    /// It may not, since nobody is there to be told. Nor is anybody asked about what it holds back.
    Unattended,
}

/// Sends the list after an edit, and prints `report` with the receipts added.
pub async fn save(session: &Session, report: Value, out: Output) -> Result<()> {
    save_as(session, Sending::Edit, report, out).await
}

async fn save_as(session: &Session, sending: Sending, report: Value, out: Output) -> Result<()> {
    let show = |receipt: &Receipt| {
        if !out.json {
            eprintln!("  receipt from {}", printable(&session.firm.charter().operator(receipt.server).name));
        }
    };
    save_showing(session, sending, report, out, show).await.map(drop)
}

/// The same, showing each receipt as it comes. Gives a sentence for each invoice that was held back.
pub async fn save_showing(
    session: &Session,
    sending: Sending,
    mut report: Value,
    out: Output,
    show: impl Fn(&Receipt),
) -> Result<Vec<String>> {
    let tell = |changes: Differences| {
        eprint!("{REPLACES_A_NEWER_BOOK}{}", printable(&describe_changes(&changes)?));
        report["replaced_newer_book"] = json!(changes);
        Ok(())
    };
    let saved = match sending {
        Sending::Whole => session.send_whole(tell, show).await.context("not saved")?,
        Sending::Edit => session.send_edit(show).await.context("not saved")?,
        Sending::Again | Sending::Unattended => session.firm.send(show).await.context("not saved")?,
    };
    Unsent::forget(&session.firm)?;
    session.firm.client().linger(LINGER).await;
    let account = session.firm.clone().with_timeout(BRIEFLY).account().await.ok();
    let is_suspended = account.map(|account| account.is_suspended);
    report["is_suspended"] = json!(is_suspended);
    if is_suspended == Some(true) {
        eprintln!("{SUSPENDED}");
    }
    // An edit goes ahead without such files, since a withdrawal must not wait for them.
    let lacking = unlisted::describe(&session.firm)?;
    lacking.iter().for_each(|what| eprintln!("This book is not up to date, since {}.", printable(what)));
    report["has_unsaved_changes"] = json!(lacking.is_some());
    let doubts = session.firm.held_back(saved.admission.book)?;
    let is_unattended = matches!(sending, Sending::Unattended);
    let advice = if is_unattended {
        "Send the files yourself with the --booked-through that is true, and to confirm do it again with --as-stated."
    } else {
        "Send with the --booked-through that is true, and to confirm add --as-stated."
    };
    let warn = |doubt| format!("Held back: {}. {advice}", printable(&describe_doubt(doubt)));
    let warnings: Vec<String> = doubts.iter().map(warn).collect();
    warnings.iter().for_each(|warning| eprintln!("{warning}"));
    report["held_back"] = report_doubts(&doubts);
    let held_back = doubts.chunk_by(|a, b| a.invoice == b.invoice).count();
    let (run, listed) = (saved.admission.run, count(session.firm.invoices()?.len() - held_back, "invoice"));
    let text =
        format!("Saved for run {run}: {listed}, with receipts from {} of 7 servers.", saved.receipts.len());
    report["saved"] = super::records::describe_saved(&saved);
    let outlook = Sent::of(&session.firm, saved.admission.book)?.outlook(session.firm.today());
    report["outlook"] = json!(outlook);
    out.print(report, [vec![text], outlook.sentences()].concat().join("\n"))?;
    if is_unattended {
        shown::forget_all_but(&session.firm, &doubts)?;
    } else {
        shown::note(&session.firm, &doubts)?;
    }
    Ok(warnings)
}

pub fn summary(import: &Import, changes: Option<&Differences>) -> Value {
    json!({
        "changes": changes,
        "payables": import.total(Side::Payable),
        "receivables": import.total(Side::Receivable),
        "files": import.files,
        "findings": import.findings[..import.findings.len().min(FINDINGS_IN_JSON)],
        "more_findings": import.findings.len().saturating_sub(FINDINGS_IN_JSON),
        "unknown_contacts": import.unknown_contacts,
    })
}

fn describe(import: &Import, changes: Option<&Differences>, currency: &str) -> Result<String> {
    let mut text = String::new();
    let (einvoices, others): (Vec<_>, Vec<_>) =
        import.files.iter().partition(|file| file.format.starts_with("e-invoice"));
    for file in others {
        write!(
            text,
            "{}: {}, {} to send",
            one_line(&file.name),
            file.format,
            count(file.invoices, "invoice")
        )?;
        match file.other_lines.len() {
            0 | 1 => writeln!(text)?,
            lines => writeln!(text, ", {lines} lines of headings, totals or further items")?,
        }
    }
    if !einvoices.is_empty() {
        let used: usize = einvoices.iter().map(|file| file.invoices).sum();
        writeln!(text, "{}, {used} to send", count(einvoices.len(), "e-invoice"))?;
    }
    for findings in import.findings.chunk_by(|a, b| a.problem.severity() == b.problem.severity()) {
        text += match findings[0].problem.severity() {
            Severity::Error => "\nErrors:\n",
            Severity::Warning => "\nWarnings:\n",
            Severity::LeftOut => "\nLeft out:\n",
            Severity::Note => "\nNotes:\n",
        };
        findings.iter().try_for_each(|finding| writeln!(text, "  {finding}"))?;
    }

    let has = |problem| import.findings.iter().any(|finding| finding.problem == problem);
    let mut hints = Vec::new();
    if !import.unknown_contacts.is_empty() {
        hints.push(format!(
            "{} contact NAME ID    (or NAME --not-a-member, or --from CONTACTS.csv)",
            crate::program()
        ));
    }
    if has(Problem::UnknownColumns) {
        hints.push(format!(
            "{} columns --name HEADER --number HEADER --amount HEADER --for FILE",
            crate::program()
        ));
    }
    if import.findings.iter().any(|finding| matches!(finding.problem, Problem::UnknownEncoding { .. })) {
        hints.push(format!("{} encoding windows-1250    (or windows-1252)", crate::program()));
    }
    if import.findings.iter().any(|finding| matches!(finding.problem, Problem::UnknownDateOrder(_))) {
        hints.push(format!("{} dates day-first    (or month-first)", crate::program()));
    }
    if has(Problem::UnknownSide) {
        hints.push("put --payables or --receivables before the file's name".into());
    }
    if !hints.is_empty() {
        writeln!(text, "\nTo put these right:\n  {}", hints.join("\n  "))?;
    }
    if let Some(changes) = changes {
        text += &describe_changes(changes)?;
    }
    for (side, words) in [(Side::Payable, "You owe"), (Side::Receivable, "You are owed")] {
        let total = import.total(side);
        write!(
            text,
            "\n{words} {currency} {} on {}.",
            Money::cents(total.amount_cents),
            count(total.count, "invoice")
        )?;
    }
    Ok(text)
}

fn describe_changes(changes: &Differences) -> Result<String> {
    let Differences { agreed, added, changed, dropped } = changes;
    let mut text = format!(
        "\nAgainst your last book: {} new, {} changed, {} dropped, {agreed} unchanged.\n",
        added.len(),
        changed.len(),
        dropped.len()
    );
    let money = |invoice: &Invoice| Money::cents(invoice.amount_cents).to_string();
    let lines = (dropped.iter().map(|it| ("Dropped", it, money(it))))
        .chain(changed.iter().map(|(old, new)| ("Changed", new, format!("{} to {}", money(old), money(new)))))
        .chain(added.iter().map(|it| ("New", it, money(it))));
    for (what, invoice, amounts) in lines.take(CHANGES_SHOWN) {
        writeln!(text, "  {what:<8} {} with {}, {amounts}", name(invoice), invoice.counterparty)?;
    }
    if added.len() + changed.len() + dropped.len() > CHANGES_SHOWN {
        text += "  --json lists them all.\n";
    }
    Ok(text)
}
