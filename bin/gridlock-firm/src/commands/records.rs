//! What the firm holds: statements and receipts.

use std::fmt::Write as _;
use std::path::PathBuf;

use anyhow::{Context, Result, bail};
use gridlock_book::Side;
use gridlock_bookkeeping::{Heading, Money, Month, Statement, Sums};
use gridlock_client::Error;
use gridlock_protocol::{RunId, Saved};
use serde_json::json;

use super::count;
use super::output::write_file;
use super::saving;
use super::{Output, printable};
use crate::Modes;
use crate::cooperative_status::CooperativeStatus;
use crate::failure::Failure;
use crate::participation::{Participation, describe_abandoned};
use crate::report;
use crate::session::{Format, Session};
use crate::standing::{Book, Standing};

#[derive(clap::Args)]
pub struct Show {
    /// Which run's. The latest, if not given.
    #[arg(long)]
    run: Option<u64>,
    /// All setoffs of a month such as 2027-01, with totals by partner and any missing run. Its file is `.csv` or `.json`.
    #[arg(long, conflicts_with = "run")]
    month: Option<String>,
    /// Write it to a file instead: `.html` to print, `.csv` to book as payments, `.xml` (camt.053) or `.ofx` to import
    /// as a bank statement, or `.json`.
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
    /// Do not ask the servers for new statements.
    #[arg(long)]
    offline: bool,
}

pub async fn statement(session: &Session, args: Show, out: &Output) -> Result<()> {
    if let Some(month) = &args.month {
        return show_month(session, month, &args, out).await;
    }
    let wanted = args.run.map(RunId);
    let is_here = wanted.is_some_and(|run| session.firm.statement(run).is_ok());
    let mut may_lack_some = false;
    if !args.offline && !is_here {
        let fetched = session.fetch().await.context("cannot fetch (--offline shows what is here)")?;
        may_lack_some = !fetched.complete;
        if may_lack_some {
            out.warn("Fewer than five servers agree, so there may be a newer statement.");
        }
        if let Some(account) = &fetched.account {
            if let Some(run) = wanted.filter(|run| account.abandoned.contains(run)) {
                bail!(Failure::new("abandoned", describe_abandoned(run)));
            }
            Participation::of(&session.firm, account)?
                .sentences()
                .iter()
                .for_each(|(_, text)| out.warn(text));
        }
        for run in &fetched.waiting {
            out.warn(format!(
                "Run {run} has a statement, but an earlier one may be missing. Try again, or see --run."
            ));
        }
        if let [first, .., last] = fetched.new.as_slice() {
            out.warn(format!("Runs {first} to {last} are new. Book each of them: see --run."));
        }
    }
    let restore = session.firm.restored()?;
    let warnings = session.unreadable()?.into_iter().chain(restore.as_ref().map(ToString::to_string));
    warnings.for_each(|warning| out.warn(format!("Take care: {warning}.")));
    let run = match wanted {
        Some(run) => run,
        None => session.firm.runs()?.pop().ok_or_else(|| {
            Failure::new(
                "no_statement",
                format!("there is no statement yet: see `{} status`", crate::program()),
            )
        })?,
    };
    let statement = session.statement_to_book(run)?;
    let Some(path) = args.out else {
        let mut report = json!(statement);
        if let Some(restore) = restore {
            report["restore"] = json!(restore);
        }
        if may_lack_some && wanted.is_none() {
            // `status` lists them too, but needs five servers.
            report["statements"] = json!(session.firm.runs()?);
        }
        return out.print(report, as_text(&statement)?);
    };
    let format = match path.extension().and_then(|extension| extension.to_str()) {
        Some("html") => Format::Html,
        Some("csv") => Format::Csv,
        Some("json") => Format::Json,
        Some("xml") => Format::Xml,
        Some("ofx") => Format::Ofx,
        _ => bail!("{} should end in .html, .csv, .xml, .ofx or .json", path.display()),
    };
    write_file(&path, format.render(&statement)?)?;
    let note = statement.heading().note().map(|note| format!(" {note}")).unwrap_or_default();
    out.print(
        json!({"run": run, "file": path, "incomplete": statement.heading().incomplete}),
        format!("Wrote the statement of run {run} to {}.{note}", path.display()),
    )
}

async fn show_month(session: &Session, month: &str, args: &Show, out: &Output) -> Result<()> {
    let account = match args.offline {
        true => None,
        false => session.fetch().await.context("cannot fetch (--offline shows what is here)")?.account,
    };
    let month = session.month(month, account.as_ref())?;
    let Month { currency, statements, partners, missing, .. } = &month;
    let total = Money::total(statements.iter().map(|it| u128::from(it.setoff_cents())).sum());
    let mut text = format!(
        "{}: {currency} {total} set off on each side, in {}.",
        month.month,
        count(statements.len(), "run")
    );
    missing.iter().try_for_each(|sentence| write!(text, "\n{sentence}"))?;
    let Some(path) = &args.out else {
        write!(text, "\n\n{:<40} {:>16} {:>16}", "", "On its bills", "On yours")?;
        for it in partners {
            let [payable, receivable] = [it.payable_cents, it.receivable_cents].map(Money::cents);
            write!(text, "\n{:<40.40} {payable:>16} {receivable:>16}", printable(&it.name))?;
        }
        return out.print(&month, text);
    };
    let mut bytes = Vec::new();
    match path.extension().and_then(|extension| extension.to_str()) {
        Some("csv") => month.write_csv(&mut bytes)?,
        Some("json") => serde_json::to_writer_pretty(&mut bytes, &month)?,
        _ => bail!("{} should end in .csv or .json", path.display()),
    }
    write_file(path, bytes)?;
    out.print(
        json!({"month": month.month, "file": path, "missing": missing}),
        format!("{text}\nWrote {}.", path.display()),
    )
}

fn as_text(statement: &Statement) -> Result<String> {
    let Heading { firm, currency, run, .. } = statement.heading();
    let mut text = format!("Statement of run {run} for {firm}, in {currency}\n");
    if let Some(note) = statement.heading().note() {
        writeln!(text, "{note}")?;
    }
    let line = |firm: &str, number: &str, sums: Sums| {
        let [open, setoff, remainder] =
            [sums.open_cents, sums.setoff_cents, sums.remainder_cents].map(Money::cents);
        format!("  {:<26.26} {number:<16} {open:>14} {setoff:>14} {remainder:>14}", printable(firm))
    };
    for (side, title) in [(Side::Payable, "You owe"), (Side::Receivable, "You are owed")] {
        write!(
            text,
            "\n{title:<28} {:<16} {:>14} {:>14} {:>14}\n",
            "Invoice", "Open", "Setoff", "Remainder"
        )?;
        for row in statement.rows(side) {
            let reason = row.reason.map(|reason| format!("  {reason}")).unwrap_or_default();
            writeln!(text, "{}{reason}", line(row.firm(), &row.number, row.sums))?;
        }
        writeln!(text, "{}", line("Total", "", statement.total(side)))?;
    }
    Ok(text.trim_end().to_owned())
}

pub async fn status(session: &Session, out: &Output) -> Result<()> {
    // This brings the charter up to date, with which the open run is then compared.
    let fetch = async {
        let account = saving::account(session, out).await?;
        // Only the statements themselves tell whether erased ones had setoffs.
        Ok::<_, Error>(session.fetch().await?.account.unwrap_or(account))
    };
    let account = match fetch.await {
        Ok(account) => account,
        Err(error) => {
            // The folder knows some things without the servers.
            let mut report = json!({});
            if let Ok(standing) = Standing::of(session, None) {
                let others = standing.matters().into_iter().filter(|matter| matter.code != error.code());
                others.for_each(|matter| out.warn(matter.message));
                standing.add_to(&mut report);
            }
            bail!(Failure::new(error.code(), error.to_string()).with_report(report));
        }
    };
    let mut cooperative = CooperativeStatus::of(&session.firm).await;
    let statements = session.firm.runs()?;
    // Three servers may be behind the five, or ahead of them.
    let is_known = cooperative.open_run == Some(account.open_run);
    if !is_known {
        cooperative.open_run = None;
        cooperative.next_cutoff = None;
    }
    let closes = match cooperative.next_cutoff {
        None if !is_known => "at a time on which too few servers agree just now: ask again".to_owned(),
        Some(at) => at.to_zoned(session.time_zone()).strftime("on %a %-d %b at %H:%M %Z").to_string(),
        None => "when the operators ask".to_owned(),
    };
    let mut text = format!(
        "{} of 7 servers answer. Run {} closes {closes}.\n",
        cooperative.servers_up, account.open_run
    );
    if cooperative.next_cutoff.is_some_and(|at| at <= session.firm.client().now()) {
        text += "That cutoff has passed: a book sent now is for the next run.\n";
    }
    if let Some(running) = &cooperative.running {
        writeln!(text, "Run {} is being cleared: {:.0}%.", running.run, 100.0 * running.progress)?;
    }
    let modes = Modes::of(session.firm.charter());
    writeln!(text, "{modes}")?;
    cooperative.earlier_mode.iter().try_for_each(|warning| writeln!(text, "{warning}"))?;
    let standing = Standing::of(session, Some(&account))?;
    let mut lines =
        Vec::from_iter(matches!(standing.book, Book::Saved(_)).then(|| "The servers hold your book.".into()));
    lines.extend(standing.matters().into_iter().map(|matter| matter.message));
    lines.extend(standing.outlook.iter().flat_map(|it| it.sentences()));
    lines.extend(standing.sentences_on_runs());
    lines.extend(standing.sentences_on_marked());
    lines.iter().try_for_each(|line| writeln!(text, "{line}"))?;
    let runs: Vec<String> = statements.iter().map(RunId::to_string).collect();
    text += &if runs.is_empty() {
        "There are no statements yet.".into()
    } else {
        format!("Runs with a statement: {}.", runs.join(", "))
    };
    let mut report = json!({"cooperative": cooperative, "modes": modes, "has_book": account.book.is_some(), "has_newer_book": false, "statements": statements});
    standing.add_to(&mut report);
    out.print(report, text)
}

pub fn receipts(session: &Session, out: &Output) -> Result<()> {
    let books = session.firm.receipts()?;
    let line = |Saved { admission, receipts }: &Saved| {
        let signers: Vec<&str> =
            receipts.iter().map(|receipt| &*session.firm.charter().operator(receipt.server).name).collect();
        format!(
            "Book {} was saved for run {}, signed by {}.",
            admission.sequence,
            admission.run,
            signers.join(", ")
        )
    };
    let lines: Vec<String> = books.iter().map(line).collect();
    let text = if lines.is_empty() { "No book has been saved from here.".into() } else { lines.join("\n") };
    out.print(books.iter().map(report::saved).collect::<Vec<_>>(), text)
}

pub fn verify(session: &Session, out: &Output) -> Result<()> {
    let verified = session.firm.verify()?;
    let (books, statements) =
        (count(verified.saved_books, "book"), count(verified.statements.len(), "statement"));
    out.print(&verified, format!("The receipts of {books}, and {statements}, check against the charter."))
}

/// It sends at once, since the servers' book may offer what has been paid or withdrawn since.
pub async fn accept_restore(session: &Session, out: &Output) -> Result<()> {
    let Some(restore) = session.firm.restored()? else {
        return out.print(json!({"accepted": null}), "No restore of the servers is waiting to be read.");
    };
    session.firm.accept_restore()?;
    let copy = session.firm.path().join(&restore.copy);
    out.warn(format!(
        "Take care: {restore}. Your earlier receipts and statements are in {}.",
        copy.display()
    ));
    let report = json!({"accepted": restore});
    if !session.firm.has_unsaved_changes()? {
        return out.print(report, "This folder follows the servers again.");
    }
    let sent = saving::save(session, out).await?;
    saving::Told::of(session, &sent, report, false)?.print(session, None, out)
}

pub async fn recover(session: &Session, out: &Output) -> Result<()> {
    session.recover().await?;
    let book = session.firm.saved_book()?;
    let invoices = book.map(|book| session.firm.sent_as(book)).transpose()?.unwrap_or_default().0;
    let runs = session.firm.runs()?;
    // No contact is learnt from the book: its names may come from suppliers' e-invoices, or from a thief of the key.
    let mut text =
        format!("Recovered {} and {}.", count(invoices.len(), "invoice"), count(runs.len(), "statement"));
    let standing = Participation::of(&session.firm, &session.firm.account().await?)?;
    standing.sentences().iter().try_for_each(|(_, sentence)| write!(text, "\n{sentence}"))?;
    let mut report = json!({"invoices": invoices.len(), "statements": runs});
    if !standing.sentences().is_empty() {
        report["standing"] = json!(standing);
    }
    if session.firm.has_unsaved_changes()? {
        out.warn("This folder has changes that are not saved yet. Send again.");
    }
    if let Some(book) = book
        && !session.firm.is_under_present_key(book)?
    {
        out.warn("That book was sent with an earlier key. If that key was stolen, its invoices may be the thief's, so they \
             are not taken over. Export your open invoices now, and send them at once. If you still have your old \
             folder, copy this one's firm.key into it, and send from there.");
    }
    if let Some(warning) = session.unreadable()? {
        out.warn(format!("Take care: {warning}."));
        report["unreadable_runs"] = json!(session.firm.unreadable_runs()?);
    }
    out.print(report, text)
}
