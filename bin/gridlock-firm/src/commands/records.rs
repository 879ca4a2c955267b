//! What the firm holds: statements and receipts.

use std::fmt::Write as _;
use std::path::PathBuf;

use anyhow::{Context, Result, bail};
use gridlock_book::Side;
use gridlock_bookkeeping::{Heading, Money, Statement, Sums};
use gridlock_protocol::{RunId, Saved};
use serde_json::{Value, json};

use super::count;
use super::{Output, printable};
use crate::Modes;
use crate::cooperative_status::CooperativeStatus;
use crate::failure::Failure;
use crate::report;
use crate::session::{Format, Session};
use crate::standing::{Standing, describe_abandoned};
use crate::taking_part::Outlook;

#[derive(clap::Args)]
pub struct Show {
    /// Which run's. The latest, if not given.
    #[arg(long)]
    run: Option<u64>,
    /// Write it to a file instead: `.html` to print, `.csv` to book as payments, `.xml` (camt.053) or `.ofx` to import
    /// as a bank statement, or `.json`.
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
    /// Do not ask the servers for new statements.
    #[arg(long)]
    offline: bool,
}

pub async fn statement(session: &Session, args: Show, out: &Output) -> Result<()> {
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
            Standing::of(&session.firm, account)?.sentences().iter().for_each(|(_, text)| out.warn(text));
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
    session.unreadable()?.iter().for_each(|warning| out.warn(format!("Take care: {warning}.")));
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
    let bytes = format.render(&statement)?;
    std::fs::write(&path, bytes).with_context(|| format!("cannot write {}", path.display()))?;
    let note = statement.heading().note().map(|note| format!(" {note}")).unwrap_or_default();
    out.print(
        json!({"run": run, "file": path, "incomplete": statement.heading().incomplete}),
        format!("Wrote the statement of run {run} to {}.{note}", path.display()),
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
    let account = session.firm.account().await?;
    let mut cooperative = CooperativeStatus::of(&session.firm).await;
    // Only the statements themselves tell whether erased ones had setoffs.
    session.fetch().await?;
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
    let has_unsaved_changes = session.firm.has_unsaved_changes()?;
    let standing = Standing::of(&session.firm, &account)?;
    text += match (&account.book, has_unsaved_changes) {
        (Some(_), false) if standing.has_expired || standing.is_ending || standing.was_ended => "",
        (Some(_), false) => "The servers hold your book.\n",
        (Some(_), true) if standing.has_expired || standing.was_ended => {
            "Your last changes were NOT saved.\n"
        }
        (Some(_), true) => {
            "Your last changes were NOT saved: the servers may use your earlier book. Send again.\n"
        }
        (None, _) => "The servers hold no book of yours.\n",
    };
    let is_from_elsewhere = session.firm.is_from_elsewhere()?;
    if is_from_elsewhere {
        writeln!(text, "{}", report::FROM_ELSEWHERE)?;
    }
    let outlook = session.firm.saved_book()?.map(|book| Outlook::of(&session.firm, book)).transpose()?;
    outlook.iter().flat_map(|it| it.sentences()).try_for_each(|sentence| writeln!(text, "{sentence}"))?;
    standing.sentences().iter().try_for_each(|(_, sentence)| writeln!(text, "{sentence}"))?;
    session.unreadable()?.iter().try_for_each(|warning| writeln!(text, "Take care: {warning}."))?;
    let refunds = session.firm.refunds()?;
    refunds
        .iter()
        .try_for_each(|it| writeln!(text, "{}", report::describe_refund(it, session.currency())))?;
    let run_in_doubt = session.firm.run_in_doubt()?;
    run_in_doubt.into_iter().try_for_each(|run| writeln!(text, "{}", report::describe_doubt(run)))?;
    let runs: Vec<String> = statements.iter().map(RunId::to_string).collect();
    text += &if runs.is_empty() {
        "There are no statements yet.".into()
    } else {
        format!("Runs with a statement: {}.", runs.join(", "))
    };
    out.print(
        json!({"cooperative": cooperative, "modes": modes, "has_book": account.book.is_some(), "unreadable_runs": session.firm.unreadable_runs()?, "has_newer_book": false, "is_from_elsewhere": is_from_elsewhere, "refunds": report::refunds(&refunds, session.currency()), "run_in_doubt": run_in_doubt, "has_unsaved_changes": has_unsaved_changes, "is_suspended": account.is_suspended, "standing": standing, "outlook": outlook, "statements": statements}),
        text,
    )
}

pub fn describe_saved(saved: &Saved) -> Value {
    let servers: Vec<u8> = saved.receipts.iter().map(|receipt| receipt.server.get()).collect();
    json!({"run": saved.admission.run, "sequence": saved.admission.sequence, "book": saved.admission.book, "servers": servers})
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
    out.print(books.iter().map(describe_saved).collect::<Vec<_>>(), text)
}

pub fn verify(session: &Session, out: &Output) -> Result<()> {
    let verified = session.firm.verify()?;
    let (books, statements) =
        (count(verified.saved_books, "book"), count(verified.statements.len(), "statement"));
    out.print(&verified, format!("The receipts of {books}, and {statements}, check against the charter."))
}

pub async fn recover(session: &Session, out: &Output) -> Result<()> {
    session.firm.recover().await?;
    let book = session.firm.saved_book()?;
    let invoices = book.map(|book| session.firm.sent_as(book)).transpose()?.unwrap_or_default().0;
    let runs = session.firm.runs()?;
    // No contact is learnt from the book: its names may come from suppliers' e-invoices, or from a thief of the key.
    let mut text =
        format!("Recovered {} and {}.", count(invoices.len(), "invoice"), count(runs.len(), "statement"));
    let standing = Standing::of(&session.firm, &session.firm.account().await?)?;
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
