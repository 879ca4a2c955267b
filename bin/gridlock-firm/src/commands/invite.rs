//! The `invite` command.

use std::fmt::Write as _;
use std::path::PathBuf;

use anyhow::{Result, bail, ensure};
use gridlock_book::normalise_firm_id;
use gridlock_bookkeeping::{Money, Settings};
use gridlock_client::{Firm, rules::Moment};
use jiff::tz::TimeZone;
use serde_json::json;

use super::{Output, output::write_file, printable, sending::Files};
use crate::failure::Failure;
use crate::invitations::{Inviter, Partner, Ranking};
use crate::session::Folder;

/// So many errors are listed in JSON.
const LISTED_ERRORS: usize = 100;

/// Without files it reads your last book, which lacks the partners that have no id.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    files: Files,
    /// The last run whose setoffs are booked in these files, or 0 for none. All, if not given.
    #[arg(long, value_name = "RUN")]
    booked_through: Option<u64>,
    /// How many partners to list.
    #[arg(long, value_name = "N", default_value_t = 20)]
    top: usize,
    /// Write the invitation to this partner instead.
    #[arg(long, value_name = "NAME|ID")]
    to: Option<String>,
    /// The file for that invitation.
    #[arg(long, value_name = "FILE", requires = "to")]
    out: Option<PathBuf>,
    /// Your own id, if you have no folder yet. E-invoices need it.
    #[arg(long)]
    id: Option<String>,
    /// Your currency, if you have no folder yet. EUR, if not given.
    #[arg(long, value_name = "CODE")]
    currency: Option<String>,
}

pub fn run(folder: &Folder, args: Args, out: &Output) -> Result<()> {
    let session = Firm::exists(&folder.path).then(|| folder.open()).transpose()?;
    let id = args.id.as_deref().map(normalise_firm_id);
    let currency = args.currency.map(|code| code.to_uppercase());
    let inviter = match &session {
        Some(session) => session.inviter()?,
        None => Inviter {
            id: id.clone().unwrap_or_default(),
            currency: currency.clone().unwrap_or("EUR".into()),
            cooperative: None,
            settings: Settings::default(),
            members: None,
            members_by_setoffs: Default::default(),
            now: Moment::in_zone(folder.host.now(), &TimeZone::UTC),
        },
    };
    for (given, own) in [(id, &inviter.id), (currency, &inviter.currency)] {
        let message =
            format!("the firm in {} has {own}, so leave out --id and --currency", folder.path.display());
        ensure!(given.is_none_or(|it| it == *own), Failure::new("bad_setting", message));
    }
    let mut ranking = match (args.files.paths().read()?, &session) {
        (Some(given), _) => {
            inviter.rank_files(session.as_ref().map(|it| &it.firm), &given, args.booked_through)?
        }
        (None, Some(session)) if session.firm.saved_book()?.is_some() => {
            inviter.rank_book(&session.firm.view(None)?)
        }
        (None, _) => bail!(Failure::new("no_invoices", "name the files with your open invoices")),
    };
    if let Some(first) = ranking.errors.first().filter(|_| ranking.partners.is_empty()) {
        bail!(Failure::new("findings", format!("no partner could be ranked. {first}")));
    }
    if let Some(to) = &args.to {
        return write_invitation(&inviter, find(&ranking, to)?, args.out, out);
    }
    let notes = ranking.notes();
    let count = ranking.partners.len();
    ranking.partners.truncate(args.top);
    ranking.errors.truncate(LISTED_ERRORS);
    let mut report = json!(ranking);
    report["more_partners"] = json!(count - ranking.partners.len());
    out.print(report, (table(&ranking, count)? + &notes.join("\n")).trim_end())
}

fn find<'a>(ranking: &'a Ranking, to: &str) -> Result<&'a Partner> {
    let wanted = normalise_firm_id(to);
    let with_the_id = ranking.partners.iter().find(|it| it.id.as_ref() == Some(&wanted));
    let with_the_name =
        Vec::from_iter(ranking.partners.iter().filter(|it| normalise_firm_id(&it.name) == wanted));
    match (with_the_id, with_the_name.as_slice()) {
        (Some(partner), _) | (None, &[partner]) => Ok(partner),
        (None, []) => {
            bail!(Failure::new("no_firm", format!("{to} is a member, or has no open invoice with you")))
        }
        (None, _) => bail!(Failure::new("no_firm", format!("several partners are called {to}: give its id"))),
    }
}

fn write_invitation(inviter: &Inviter, partner: &Partner, file: Option<PathBuf>, out: &Output) -> Result<()> {
    let invitation = inviter.invitation(partner);
    let report = json!({"partner": partner, "invitation": invitation, "file": file});
    let Some(path) = file else { return out.print(report, invitation.trim_end()) };
    write_file(&path, invitation)?;
    out.print(report, format!("Wrote the invitation to {}.", path.display()))
}

fn table(ranking: &Ranking, count: usize) -> Result<String> {
    let mut text = String::new();
    if count == 0 {
        return Ok(text);
    }
    let title = format!("In {}", ranking.currency);
    writeln!(
        text,
        "{title:<32} {:>14} {:>14} {:>14} {:>14}",
        "You owe", "You are owed", "Between you", "Via circles"
    )?;
    for it in &ranking.partners {
        let [owe, owed, direct, most] =
            [it.payable_cents, it.receivable_cents, it.direct_cents, it.at_most_cents].map(Money::cents);
        writeln!(text, "{:<32.32} {owe:>14} {owed:>14} {direct:>14} {most:>14}", printable(&it.name))?;
    }
    writeln!(
        text,
        "\nThese are {} of {count}. \"Between you\" is set off each way as soon as that firm joins. \"Via circles\" is the \
         most\nof both debts that could be. For a letter, add --to NAME.",
        ranking.partners.len()
    )?;
    Ok(text)
}
