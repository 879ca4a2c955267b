//! A person's word that invoices are open.

use anyhow::{Result, ensure};
use gridlock_book::Side;
use gridlock_bookkeeping::{Money, plain_number};
use gridlock_client::rules::Which;
use gridlock_client::{Error, Line};
use serde_json::json;

use super::edits::{partner, side};
use super::saving::{Told, explain, save};
use super::{Output, count};
use crate::failure::Failure;
use crate::session::Session;
use crate::typed::cents;

/// It prints what it confirms, with the amount that is left after all setoffs. Your word counts for 30 days.
#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("which").required(true))]
pub struct Confirm {
    /// Every invoice that waits, but for those that need --open.
    #[arg(long, group = "which")]
    all: bool,
    /// Only those with the firm that has this id.
    #[arg(long, group = "which", value_name = "ID")]
    counterparty: Option<String>,
    /// Only the one with this number, even if it was withdrawn, paid or credited.
    #[arg(long, requires = "counterparty", conflicts_with = "all")]
    number: Option<String>,
    /// Only those on this side. It is needed if a bill and an invoice of yours have that number.
    #[arg(long, value_name = "payable|receivable", value_parser = side, conflicts_with = "all")]
    side: Option<Side>,
    /// What is open on it after all payments, credits and published setoffs, such as 700.00.
    #[arg(long, value_name = "AMOUNT", value_parser = cents, requires = "number", conflicts_with = "all")]
    open: Option<u64>,
}

pub async fn confirm(session: &Session, args: Confirm, out: &Output) -> Result<()> {
    // A word on what is open must know of all setoffs, and of the other computers' files. So it is never queued unseen.
    let account = session.fetch().await.map_err(explain)?.account;
    let unheard = "nothing was confirmed, since fewer than five servers agree. Try again";
    ensure!(account.is_some(), Failure::new("servers_unreachable", unheard));
    let view = session.firm.view(account.as_ref())?;
    let partner = args.counterparty.map(|id| partner(session, id, args.number.as_deref()));
    let which =
        |number: Option<&str>| partner.as_ref().map_or(Which::All, |id| Which::with(id, number, args.side));
    // The importer keeps a number in a plainer spelling, and the library as it was given.
    let (change, lines) = view
        .confirm(&which(args.number.as_deref().map(plain_number).as_deref()), args.open)
        .or_else(|error: Error| view.confirm(&which(args.number.as_deref()), args.open).map_err(|_| error))
        .map_err(explain)?;
    // It saves a book even if nothing waits, so that servers cannot tell.
    session.firm.enqueue(change)?;
    let sent = save(session, out).await?;

    let open_cents = |line: &Line| args.open.unwrap_or(line.left_cents);
    if !out.json {
        let describe = |line: &&Line| {
            let amount = Money::cents(open_cents(line));
            let Line { invoice, .. } = line;
            let way = if invoice.side == Side::Payable { "from" } else { "to" };
            format!("\n  {} {way} {}: {} {amount}", invoice.number, invoice.counterparty, session.currency())
        };
        let list = String::from_iter(lines.iter().map(describe));
        out.print((), format!("Confirmed as open: {}.{list}", count(lines.len(), "invoice")))?;
    }
    let report = |line: &&Line| json!({"invoice": line.invoice, "open_cents": open_cents(line)});
    let report = json!({"confirmed": Vec::from_iter(lines.iter().map(report))});
    Told::of(session, &sent, report, false)?.print(session, None, out)
}
