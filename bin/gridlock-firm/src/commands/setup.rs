//! What a firm does once: its key, its contacts, its columns and its padding.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use gridlock_book::{Padding, Side, normalise_firm_id};
use gridlock_bookkeeping::{DateOrder, DecimalMark, Field, Mapping, Question, Scope, Source, check_vat_id};
use gridlock_client::{Firm, Preview, rules::Change};
use gridlock_protocol::{FirmId, SecretKey};
use serde_json::json;

use super::Output;
use super::count;
use crate::Modes;
use crate::failure::Failure;
use crate::session::{Folder, Session, contacts_in};

#[derive(clap::Args)]
pub struct Init {
    /// The cooperative's charter.
    #[arg(long)]
    charter: PathBuf,
    /// The id on the firm's invoices, such as its VAT number.
    #[arg(long)]
    id: String,
    /// Use this backed-up key instead of making one.
    #[arg(long)]
    key: Option<PathBuf>,
}

pub fn init(folder: &Folder, args: Init, out: &Output) -> Result<()> {
    let charter = super::load_charter_of_any_age(&args.charter)?;
    let id = FirmId::new(normalise_firm_id(&args.id))?;
    warn_if_mistyped(id.as_str(), out);
    let key = match &args.key {
        Some(path) => SecretKey::load(path).with_context(|| format!("cannot read {}", path.display()))?,
        None => SecretKey::generate(),
    };
    let firm = Firm::create_on(folder.host.clone(), &folder.path, &charter, id, &key)?;
    let (id, key, dir) = (firm.id(), firm.public_key(), folder.path.display());
    let next = match args.key {
        Some(_) => format!("Now run `{} recover --dir {dir}`.", crate::program()),
        None => format!(
            "Keep a copy of {dir}/firm.key somewhere safe, and give it to nobody.\n\
             To be enrolled, give the operators these two lines, which are not secret:\n\nid,key\n{id},{key}"
        ),
    };
    let modes = Modes::of(&charter);
    // Not its id, which an old copy has too, and so does one whose amendments former operators have forged.
    let check = format!(
        "The charter's fingerprint is {}. Compare it with the one that the operators publish.",
        charter.digest()
    );
    let text = format!("Made the folder {dir} for {id}.\n{check}\n\n{modes}\n\n{next}");
    out.print(json!({"id": id, "key": key, "modes": modes, "digest": charter.digest()}), text)
}

pub fn renew_charter(folder: &Folder, file: &Path, out: &Output) -> Result<()> {
    let charter = super::load_charter_of_any_age(file)?;
    folder
        .open()?
        .firm
        .renew_charter(&charter)
        .context("cannot take that charter: is it this cooperative's, and fresh?")?;
    let text =
        format!("Took the charter {}. Compare that with what the operators publish.", charter.digest());
    out.print(json!({"digest": charter.digest(), "amendments": charter.amendments()}), text)
}

#[derive(clap::Args)]
#[command(
    group = clap::ArgGroup::new("answer").requires("name"),
    override_usage = format!("{} contact [NAME <ID|--not-a-member|--forget> | --from FILE]", crate::program())
)]
pub struct Contact {
    /// The name, as your accounts have it.
    #[arg(requires = "answer")]
    name: Option<String>,
    /// The id under which that firm is enrolled.
    #[arg(group = "answer")]
    id: Option<String>,
    /// The firm is not in the cooperative: leave its invoices out without asking.
    #[arg(long, group = "answer")]
    not_a_member: bool,
    /// Forget the name.
    #[arg(long, group = "answer")]
    forget: bool,
    /// Take names and tax numbers from your accounts' list of contacts, as CSV.
    #[arg(long, conflicts_with = "name", value_name = "FILE")]
    from: Option<PathBuf>,
}

pub fn contact(session: &Session, args: Contact, out: &Output) -> Result<()> {
    if let Some(path) = &args.from {
        let settings = session.settings()?;
        let lists: Result<Vec<_>> =
            Source::gather(path)?.iter().map(|it| contacts_in(it, &settings)).collect();
        let contacts = lists?.concat();
        let learnt = session.change_settings(|settings| Ok(settings.learn_contacts(&contacts)))?;
        let without = contacts.len() - learnt;
        let text =
            format!("Remembered {}. {without} had no id, or a name with several.", count(learnt, "contact"));
        return out.print(json!({"remembered": learnt, "without_id": without}), text);
    }
    let Some(name) = &args.name else {
        let contacts = session.settings()?.contacts;
        let line = |(name, id): (&String, &Option<String>)| {
            format!("{:<18} {name}", id.as_deref().unwrap_or("not a member"))
        };
        let lines: Vec<String> = contacts.iter().map(line).collect();
        return out
            .print(&contacts, if lines.is_empty() { "No contacts yet.".into() } else { lines.join("\n") });
    };
    session.change_settings(|settings| {
        if args.forget {
            settings.forget_contact(name);
        } else {
            settings.set_contact(name, args.id.as_deref())?;
        }
        Ok(())
    })?;
    let id = args.id.as_deref().map(normalise_firm_id);
    id.iter().for_each(|id| warn_if_mistyped(id, out));
    let now = if args.forget { "forgotten" } else { id.as_deref().unwrap_or("not a member") };
    out.print(json!({"name": name, "id": id, "forgotten": args.forget}), format!("{name} is {now}."))
}

/// Each value is a column's header. The choice applies to every file that has all these columns.
#[derive(clap::Args)]
pub struct Columns {
    /// The invoice's number, as its creditor wrote it.
    #[arg(long, value_name = "HEADER")]
    number: String,
    /// The amount that is still open.
    #[arg(long, value_name = "HEADER")]
    amount: String,
    /// The other firm's name.
    #[arg(long, value_name = "HEADER", required_unless_present = "counterparty")]
    name: Option<String>,
    /// The other firm's id.
    #[arg(long, value_name = "HEADER")]
    counterparty: Option<String>,
    /// A column that says "payable" or "receivable".
    #[arg(long, value_name = "HEADER")]
    side: Option<String>,
    /// The currency's code.
    #[arg(long, value_name = "HEADER")]
    currency: Option<String>,
    /// The invoice's date.
    #[arg(long, value_name = "HEADER")]
    issued: Option<String>,
    /// The due date.
    #[arg(long, value_name = "HEADER")]
    due: Option<String>,
    /// Invoice, credit note, payment and so on.
    #[arg(long = "type", value_name = "HEADER")]
    kind: Option<String>,
    /// Draft, voided and so on.
    #[arg(long, value_name = "HEADER")]
    status: Option<String>,
    /// What your own ledger calls the invoice. Statements repeat it.
    #[arg(long, value_name = "HEADER")]
    ledger_id: Option<String>,
    /// What separates the cents, if the file does not show it.
    #[arg(long, value_parser = [".", ","])]
    decimal_mark: Option<String>,
    /// 03/04 is March 4.
    #[arg(long)]
    month_first: bool,
    /// Only for files with the same header as this one. It settles which of two layouts that fit is meant.
    #[arg(long = "for", value_name = "FILE")]
    file: Option<PathBuf>,
    /// What files with that header hold, if they do not show it. Never say it of a header that both sides have.
    #[arg(long, value_name = "SIDE", value_parser = ["payable", "receivable"], requires = "file", conflicts_with = "side")]
    side_is: Option<String>,
}

/// Of the table in this file that has these columns.
fn header_in(session: &Session, file: &Path, mapping: &Mapping) -> Result<Vec<String>> {
    let mut settings = session.settings()?;
    settings.add_mapping(mapping.clone())?;
    let firm = gridlock_bookkeeping::Firm {
        id: session.firm.id().as_str(),
        currency: session.currency(),
        is_outsider: &|_| false,
    };
    let import = gridlock_bookkeeping::import(&Source::gather(file)?, firm, &settings);
    let mut headers = import.files.into_iter().filter_map(|file| Some(file.preview?.header));
    let has = |header: &[String], name: &str| {
        header.iter().any(|it| normalise_firm_id(it) == normalise_firm_id(name))
    };
    (headers.find(|header| mapping.columns.values().all(|name| has(header, name))))
        .with_context(|| format!("{} has no header with all of these columns", file.display()))
}

pub fn columns(session: &Session, args: Columns, out: &Output) -> Result<()> {
    let columns = [
        (Field::Number, Some(args.number)),
        (Field::Amount, Some(args.amount)),
        (Field::Name, args.name),
        (Field::Counterparty, args.counterparty),
        (Field::Side, args.side),
        (Field::Currency, args.currency),
        (Field::Issued, args.issued),
        (Field::Due, args.due),
        (Field::Type, args.kind),
        (Field::Status, args.status),
        (Field::LedgerId, args.ledger_id),
    ];
    let mut mapping = Mapping {
        columns: columns.into_iter().filter_map(|(field, header)| Some((field, header?))).collect(),
        decimal_mark: args
            .decimal_mark
            .map(|mark| if mark == "," { DecimalMark::Comma } else { DecimalMark::Point }),
        date_order: args.month_first.then_some(DateOrder::MonthFirst),
        side: args.side_is.map(|it| if it == "payable" { Side::Payable } else { Side::Receivable }),
        ..Mapping::default()
    };
    let mut which = "these columns";
    if let Some(file) = args.file {
        (mapping.header, which) = (header_in(session, &file, &mapping)?, "that header");
    }
    session.change_settings(|settings| Ok(settings.add_mapping(mapping.clone())?))?;
    out.print(mapping, format!("Remembered, for every file that has {which}."))
}

/// For example: `meaning payables Type PC no-debt`, or `meaning payables "Amount Due Signed" negative debt`.
#[derive(clap::Args)]
pub struct Meaning {
    /// Where it holds: payables, receivables or e-invoices.
    #[arg(requires = "answer", value_parser = |text: &str| serde_json::from_value::<Scope>(text.into()))]
    among: Option<Scope>,
    /// The column's header. For an e-invoice's type code, `type`. For a title or a footnote, `note`. For dates, `due`.
    /// For all the marks that one question lists, `marks`. For an e-invoice's words, `text`, and for its payee, `payee`.
    /// For a means of payment that you make by one transfer, `means`.
    column: Option<String>,
    /// What the column holds. For the sign of an amount, `negative`.
    #[arg(allow_hyphen_values = true)]
    value: Option<String>,
    /// Whether such a row is an invoice that is owed.
    #[arg(value_parser = ["debt", "no-debt", "forget"])]
    answer: Option<String>,
}

pub fn meaning(session: &Session, args: Meaning, out: &Output) -> Result<()> {
    if let Meaning { among: Some(among), column: Some(column), value: Some(value), answer: Some(answer) } =
        args
    {
        let successor = format!(
            "a bank's entries are no longer asked about. Withdraw what this one paid, and then say that the rest is open: \
             `{} confirm --all`",
            crate::program()
        );
        let is_obsolete =
            normalise_firm_id(&column) == normalise_firm_id(Question::PAYMENT) && answer != "forget";
        ensure!(!is_obsolete, Failure::new("usage", successor));
        session.change_settings(|settings| {
            settings.set_meaning(
                Question { among, column, value },
                (answer != "forget").then_some(answer == "debt"),
            );
            Ok(())
        })?;
    }
    let meanings = session.settings()?.meanings;
    let line = |(Question { among, column, value }, is_debt): &(Question, bool)| {
        if column == Question::PAYMENT {
            let which = if *is_debt { "none" } else { "all" };
            return format!("The bank's \"{value}\" paid {which} of the {among} that it held back.");
        } else if column == Question::MARKS && *is_debt {
            return format!("Among {among}, these are debts unless they have their own answer: {value}.");
        } else if column == Question::MEANS {
            return format!(
                "Among {among}, a bill with \"{value}\" is {}paid by runs.",
                if *is_debt { "" } else { "not " }
            );
        } else if column == Question::DUE {
            return format!(
                "Among {among}, \"{value}\" holds {}due dates.",
                if *is_debt { "" } else { "no " }
            );
        }
        format!("Among {among}, {column} \"{value}\" is {}.", if *is_debt { "a debt" } else { "no debt" })
    };
    let lines: Vec<String> = meanings.iter().map(line).collect();
    out.print(&meanings, if lines.is_empty() { "No meanings yet.".into() } else { lines.join("\n") })
}

#[derive(clap::Args)]
pub struct Encoding {
    /// Such as windows-1252 (western Europe), windows-1250 (central Europe) or windows-1251 (Cyrillic).
    name: String,
}

pub fn encoding(session: &Session, args: Encoding, out: &Output) -> Result<()> {
    session.change_settings(|settings| Ok(settings.set_encoding(&args.name)?))?;
    out.print(
        json!({"encoding": session.settings()?.encoding}),
        "Remembered, for every file that is not in Unicode.",
    )
}

#[derive(clap::Args)]
pub struct Dates {
    /// With day-first, 03/04 is 3 April.
    #[arg(value_parser = ["day-first", "month-first"])]
    order: String,
}

pub fn dates(session: &Session, args: Dates, out: &Output) -> Result<()> {
    let order = if args.order == "day-first" { DateOrder::DayFirst } else { DateOrder::MonthFirst };
    session.change_settings(|settings| Ok(settings.date_order.replace(order)))?;
    out.print(json!({"date_order": order}), "Remembered, for every file whose dates do not show their order.")
}

/// An id may be any text, so a wrong check digit is only a warning.
fn warn_if_mistyped(id: &str, out: &Output) {
    if check_vat_id(id) == Some(false) {
        out.warn(format!("warning: {id} is not a valid VAT id. Check it for a typing mistake."));
    }
}

/// Any option replaces the last choice whole, so `--at-least 0` ends it.
#[derive(clap::Args)]
pub struct Hide {
    // Both are off by default, since every run pays for padding. `Padding` says what each gains and when to turn it
    // on. See `journal/join/join.md` and `journal/bugs/shape-shows-the-size-of-a-book.md`.
    /// Appear to have at least this many payables, and as many receivables.
    #[arg(long, value_name = "N")]
    at_least: Option<u32>,
    /// Do not show roughly how many firms you trade with.
    #[arg(long)]
    hide_partners: bool,
}

pub async fn padding(session: &Session, args: Hide, out: &Output) -> Result<()> {
    let most = session.firm.charter().limits().sendable_slots() / 2;
    ensure!(args.at_least <= Some(most), "the charter allows {most} at most");
    let mut padding =
        Padding { min_slots_a_side: args.at_least.unwrap_or(0), hide_partners: args.hide_partners };
    let fetch = async || session.fetch_briefly().await.ok()?.account;
    if args.at_least.is_some() || args.hide_partners {
        session.firm.set_padding(padding)?;
        let account = fetch().await;
        if let Ok(Preview { over_quota: Some(refusal), .. }) =
            session.firm.preview(Change::Pad(padding), account.as_ref())
        {
            out.warn(format!("Unless the servers have spare room for you, your next book goes without this padding: {refusal}."));
        }
    } else {
        // Another computer may have chosen.
        fetch().await;
        padding = session.firm.padding()?;
    }
    // Each choice replaces the last one whole, so the user is told both halves.
    let size = match padding.min_slots_a_side {
        0 => "roughly how many invoices you have".to_owned(),
        least => format!("roughly how many invoices you have, but never fewer than {least} on a side"),
    };
    let partners = if padding.hide_partners { "They do not see" } else { "They also see roughly" };
    let usual = session.firm.charter().limits().usual_slots_a_side;
    out.print(
        padding,
        format!(
            "From your next book on, servers see {size}.\n{partners} how many firms you trade with.\n\
             A book that fits the charter's usual {usual} slots a side, or fewer if your quota is small, shows only that it does."
        ),
    )
}
