//! What a firm chooses about its invoices' part in the runs.

use anyhow::{Context, Result, ensure};
use gridlock_client::Choices;
use serde_json::json;

use super::{Output, count, sending};
use crate::failure::Failure;
use crate::session::Session;

/// What is not named stays as it is. A book that has been saved is sent again at once. A firm that looks at its
/// statements every week should choose `--book-stands-days 7 --drop-out-days 7`.
#[derive(clap::Args)]
pub struct Choose {
    /// An invoice takes part for so many days after you last sent it. `off`: as long as the charter allows.
    #[arg(long, value_name = "DAYS|off", value_parser = days)]
    book_stands_days: Option<Days>,
    /// A bill drops out so many days before its due date, and any invoice before the day given to `pay-day`.
    /// Choose at least the days between two looks at your statements.
    #[arg(long, value_name = "DAYS|off", value_parser = days)]
    drop_out_days: Option<Days>,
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

pub async fn choose(session: &Session, args: Choose, out: Output) -> Result<()> {
    let (firm, old) = (&session.firm, session.firm.choices()?);
    let is_named =
        args.book_stands_days.is_some() || args.drop_out_days.is_some() || args.tell_partners.is_some();
    let choices = Choices {
        stands_days: args.book_stands_days.map_or(old.stands_days, |days| days.0),
        days_before_paying: args.drop_out_days.map_or(old.days_before_paying, |days| days.0),
        tells_partners: args.tell_partners.map_or(old.tells_partners, |answer| answer == "yes"),
    };
    if choices.tells_partners && !old.tells_partners {
        firm.client().follow_amendments().await;
        let refusal =
            Failure::new("bad_setting", "the charter does not let firms tell each other of their invoices");
        ensure!(firm.charter().terms().gives_reasons, refusal);
    }
    firm.set_choices(choices)?;
    let (report, text) = (json!({"choices": choices}), describe(choices));
    if !is_named || firm.invoices()?.is_empty() {
        if is_named {
            session.look_for_a_newer_book().await.context("your choices are kept here, but were not sent")?;
        }
        return out.print(report, text);
    }
    if !out.json {
        out.print(&report, text)?;
    }
    sending::save(session, report, out).await
}

fn describe(choices: Choices) -> String {
    let stands = match choices.stands_days {
        Some(days) => format!("for {} after you last sent them", count(days.into(), "day")),
        None => "until you send others, or the charter ends your book".into(),
    };
    let drops = match choices.days_before_paying {
        Some(days) => format!("A bill's last run is {} before it is due.", count(days.max(1).into(), "day")),
        None => "Bills do not drop out before they are due.".into(),
    };
    let tells = if choices.tells_partners { "are" } else { "are not" };
    format!(
        "Your invoices take part {stands}.\n{drops}\nPartners {tells} told whether you have listed their invoices."
    )
}
