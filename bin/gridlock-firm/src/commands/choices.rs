//! What a firm chooses about its invoices' part in the runs.

use anyhow::{Context, Result, ensure};
use gridlock_client::Error;
use gridlock_client::rules::{Choosing, OFFER_DAYS, Sheet};
use gridlock_protocol::Refusal;
use serde_json::{Value, json};

use super::saving::{Told, account, save};
use super::{Output, count};
use crate::failure::Failure;
use crate::session::Session;

/// What is not named stays as it is. A book that has been saved is sent again at once. The defaults suit a firm that
/// looks at its statements every week.
#[derive(clap::Args)]
pub struct Choose {
    /// An invoice takes part for so many days from its file's date, and 30 at most. `off`, the default: 30.
    #[arg(long, value_name = "DAYS|off", value_parser = days)]
    book_stands_days: Option<Days>,
    /// A bill drops out so many days before its due date, and any invoice before the day given to `pay-day`.
    /// Choose at least the days between two looks at your statements. The default is 7. If you pay only through `pay`,
    /// choose `off`: bills then stay in until they are paid, but for e-invoices that are collected by direct debit.
    #[arg(long, value_name = "DAYS|off", value_parser = days)]
    drop_out_days: Option<Days>,
    /// A bill takes part only once it is due within so many days, so that your cash comes in first. Less is then set off.
    /// It must be more than the days by which bills drop out. `off` is the default.
    #[arg(long, value_name = "DAYS|off", value_parser = days)]
    bills_due_within: Option<Days>,
    /// Let each partner learn whether you have listed its invoices, and at its amounts. Your own statements then
    /// say why an invoice did not take part, as far as partners choose the same.
    #[arg(long, value_name = "yes|no", value_parser = ["yes", "no"])]
    tell_partners: Option<String>,
}

#[derive(Clone)]
struct Days(Option<u16>);

fn days(text: &str) -> Result<Days, std::num::ParseIntError> {
    (text != "off").then(|| text.parse()).transpose().map(Days)
}

pub async fn choose(session: &Session, args: Choose, out: &Output) -> Result<()> {
    let firm = &session.firm;
    let choosing = Choosing {
        stands_days: args.book_stands_days.map(|days| days.0),
        days_before_paying: args.drop_out_days.map(|days| days.0),
        tells_partners: args.tell_partners.map(|answer| answer == "yes"),
    };
    if choosing.tells_partners == Some(true) && !firm.charter().terms().gives_reasons {
        firm.client().follow_amendments().await;
        let refusal =
            Failure::new("bad_setting", "the charter does not let firms tell each other of their invoices");
        ensure!(firm.charter().terms().gives_reasons, refusal);
    }
    let due_within = args.bills_due_within.map(|days| days.0);
    let is_named = choosing != Choosing::default() || due_within.is_some();
    if is_named {
        session.choose(choosing, due_within)?;
    } else {
        session.fetch_briefly().await.ok();
    }
    if !is_named || !has_a_book(session, out).await.context("your choices are kept here, but not saved")? {
        let (report, text) = describe(&firm.sheet()?);
        return out.print(report, text);
    }
    let sent = save(session, out).await.context("your choices are kept here")?;
    let (report, text) = describe(&firm.sheet()?);
    if !out.json {
        out.print((), text)?;
    }
    Told::of(session, &sent, report, false)?.print(session, None, out)
}

/// Another computer may have saved one, unless five servers say otherwise or the firm is not enrolled.
async fn has_a_book(session: &Session, out: &Output) -> Result<bool, Error> {
    if session.firm.saved_book()?.is_some() {
        return Ok(true);
    }
    match account(session, out).await {
        Err(Error::Refused(Refusal::UnknownFirm)) => Ok(false),
        account => Ok(account?.book.is_some()),
    }
}

fn describe(sheet @ &Sheet { choices, due_within_days, .. }: &Sheet) -> (Value, String) {
    let stands = count(choices.stands_days.unwrap_or(OFFER_DAYS).min(OFFER_DAYS).into(), "day");
    let drops = match choices.days_before_paying {
        Some(days) => format!("A bill's last run is {} before it is due.", count(days.max(1).into(), "day")),
        None => "Bills do not drop out before they are due.".into(),
    };
    let tells = if choices.tells_partners { "are" } else { "are not" };
    let waits = sheet
        .bills_due_within()
        .map(|days| format!(" Bills wait until they are due within {}.", count(days.into(), "day")));
    let waits = waits.unwrap_or_default();
    let text = format!(
        "Your invoices take part for {stands} from the date of their file.\n{drops}{waits}\nPartners {tells} told whether you have listed their invoices."
    );
    (json!({"choices": choices, "due_within_days": due_within_days}), text)
}
