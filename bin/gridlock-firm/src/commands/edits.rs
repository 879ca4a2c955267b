//! Withdrawals and pay days.

use anyhow::Result;
use gridlock_book::{Side, normalise_firm_id};
use gridlock_bookkeeping::plain_number;
use gridlock_client::rules::{Change, Key, Which};
use jiff::civil::Date;
use serde_json::json;

use super::saving::{Told, save};
use super::{Output, count};
use crate::failure::{Failure, code_of};
use crate::report;
use crate::session::Session;

const DAYS_A_YEAR: u16 = 365;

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
    /// Lift the withdrawal instead, or reopen an e-invoice that counts as paid. The invoice takes part again once you
    /// send an export that is newer than this, or its e-invoice before that is due. `confirm` puts one back at once.
    #[arg(long)]
    undo: bool,
}

pub async fn withdraw(session: &Session, args: Withdraw, out: &Output) -> Result<()> {
    let partner = args.counterparty.map(|id| partner(session, id, args.number.as_deref()));
    let change = |number: Option<&str>| {
        let which = partner.as_ref().map_or(Which::All, |id| Which::with(id, number, args.side));
        if args.undo { Change::Undo(which) } else { Change::Withdraw(which) }
    };
    edit(session, change, args.number.as_deref(), if args.undo { "undone" } else { "withdrawn" }, out).await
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

pub async fn pay_day(session: &Session, args: PayDay, out: &Output) -> Result<()> {
    let day = args.date.map(|date| session.pay_day(date)).transpose()?;
    if day.is_some_and(|day| day.0.saturating_sub(session.firm.today().0) >= DAYS_A_YEAR) {
        out.warn(
            "That pay day is a year or more ahead, and takes the place of any due date. Check its year.",
        );
    }
    let partner = partner(session, args.counterparty, args.number.as_deref());
    let change = |number: Option<&str>| Change::PayDay(Which::with(&partner, number, args.side), day);
    edit(session, change, args.number.as_deref(), "invoices", out).await
}

/// The id under which files are read, unless such an invoice was listed before a contact redirected the one that is given.
pub(super) fn partner(session: &Session, id: String, number: Option<&str>) -> String {
    let mut contacts = session.settings().map(|it| it.contacts).unwrap_or_default().into_iter();
    let contact = contacts.find(|(name, _)| normalise_firm_id(name) == normalise_firm_id(&id));
    let given = Which::with(&id, number.map(plain_number).as_deref(), None);
    let is_unlisted =
        |_: &String| session.firm.sheet().is_ok_and(|it| !it.listed().iter().any(|it| given.names(&it.0)));
    contact.and_then(|(_, other)| other).filter(is_unlisted).unwrap_or(id)
}

pub(super) fn side(text: &str) -> Result<Side, &'static str> {
    match text {
        "payable" => Ok(Side::Payable),
        "receivable" => Ok(Side::Receivable),
        _ => Err("say payable or receivable"),
    }
}

/// Sends a change of the invoices with this firm, number and side, and reports their count under `key`.
async fn edit(
    session: &Session,
    change: impl Fn(Option<&str>) -> Change,
    number: Option<&str>,
    key: &str,
    out: &Output,
) -> Result<()> {
    // The importer keeps a number in a plainer spelling, and the library as it was given.
    let plain = number.map(plain_number);
    let first = change(plain.as_deref());
    let is_an_undo = matches!(first, Change::Undo(_));
    let what = match first {
        Change::Undo(_) => "Undone for",
        Change::PayDay(_, Some(_)) => "Gave a pay day to",
        Change::PayDay(_, None) => "Forgot the pay day of",
        _ => "Withdrew",
    };
    let empties_the_book = matches!(first, Change::Withdraw(Which::All));
    session.firm.enqueue(first)?;
    if empties_the_book {
        session.forget_refused().ok();
    }
    let mut sent = save(session, out).await;
    let may_be_the_other = match &sent {
        Ok(sent) => sent.count == 0 || is_an_undo,
        Err(error) => code_of(error) == "no_such_invoice",
    };
    if may_be_the_other && plain.as_deref() != number {
        // A change that is rejected would use up a book too.
        let preview = session.firm.preview(change(number), None);
        if !preview.is_err_and(|error| error.code() == "no_such_invoice") {
            session.firm.enqueue(change(number))?;
            sent = save(session, out).await;
        }
    }
    let sent = sent?;
    let unlisted = "no such invoice is listed, so check the firm and the number. If they are right, this holds \
        whenever you send that invoice";
    let failure = (sent.count == 0 && number.is_some()).then(|| Failure::new("no_such_invoice", unlisted));
    if !out.json && failure.is_none() {
        out.print((), format!("{what} {}.", count(sent.count, "invoice")))?;
    }
    if is_an_undo && sent.count == 0 && number.is_none() {
        out.warn("For a week after a question, this lifts no withdrawal. To lift one, give its --number.");
    }
    let named = [plain.as_deref(), number].map(|number| match change(number) {
        Change::Withdraw(which) | Change::PayDay(which, Some(_)) => Some(which),
        _ => None,
    });
    let is_named = |key: &Key| named.iter().flatten().any(|which| which.names(key));
    let setoffs = session.firm.unbooked_setoffs(&sent.account, is_named)?;
    let report = json!({key: sent.count, "setoffs": report::setoffs(&setoffs, session.currency())});
    let mut told = Told::of(session, &sent, report, false)?;
    told.warnings.extend(setoffs.iter().map(|it| report::describe_setoff(it, session.currency())));
    told.print(session, failure, out)
}
