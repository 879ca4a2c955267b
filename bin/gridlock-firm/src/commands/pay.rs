//! The `pay` command: the one safe step before a bill is paid.

use std::fmt::Write as _;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use gridlock_book::Side;
use gridlock_bookkeeping::{Money, Proposal, Severity, plain_number};
use gridlock_client::rules::{Change, NoFigure};
use gridlock_client::{BillToPay, LeftToPay, PayProgress, PaymentAdvice};
use gridlock_protocol::{RunId, date_of};
use jiff::civil::Date;
use serde_json::{Value, json};

use super::saving::{self, Told};
use super::{Output, count, edits, review};
use crate::bills::{bills_in, name, remedy};
use crate::failure::{Failure, code_of};
use crate::paths::Paths;
use crate::payment_run::{Plan, Request, Written};
use crate::reading::Given;
use crate::session::Session;

/// It waits for five receipts, and for every run that has closed. Pay only what it then says. Repeating it, on any
/// computer, gives the same answer, unless your files have shown less since.
#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("which").required(true).multiple(true))]
pub struct Args {
    /// Tables of the bills to pay, each with what is open on it in your accounts, or their e-invoices. With --out,
    /// also your ledger's payment proposal (pain.001).
    #[arg(value_name = "FILE", group = "which")]
    files: Vec<PathBuf>,
    /// The supplier of one bill.
    #[arg(long, value_name = "ID", group = "which", requires = "number", conflicts_with = "out")]
    counterparty: Option<String>,
    /// Its number.
    #[arg(long, requires = "counterparty", conflicts_with = "files")]
    number: Option<String>,
    /// What is open on it in your accounts, such as 700.00. Without this, the files that you last sent count.
    #[arg(long, value_name = "AMOUNT", value_parser = crate::typed::cents, requires = "number", conflicts_with = "files")]
    open: Option<u64>,
    /// The last run whose setoffs are booked in these amounts, or 0 for none. Later ones are subtracted for you.
    #[arg(long, value_name = "RUN")]
    booked_through: Option<u64>,
    /// Make a payment run, and write the file that is safe to give to the bank: `.xml` (pain.001) or `.csv`.
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
    /// Pay the bills in your book that are due by this day. Any e-invoices that you name then only give their accounts.
    #[arg(long, value_name = "DATE", group = "which", requires = "out")]
    due_by: Option<Date>,
    /// The account to pay from, unless a proposal has it. It is remembered.
    #[arg(long, value_name = "IBAN", requires = "out")]
    from: Option<String>,
    /// A supplier's new account, which you have checked with that supplier. Part several by commas.
    #[arg(long, value_name = "IBAN", requires = "out")]
    new_account: Vec<String>,
    /// Of a proposal's transfers that may have been paid already, those that are to be paid all the same: `none`,
    /// `all`, or their numbers, such as 2,5.
    #[arg(long, value_name = "WHICH", requires = "out")]
    again: Option<String>,
    /// Say that the bank has not carried out this payment run, and never will.
    #[arg(long, value_name = "NUMBER", group = "which", conflicts_with_all = ["files", "counterparty", "out", "booked_through"])]
    cancel: Option<u32>,
}

/// What the firm is about to pay.
struct Asked {
    bills: Vec<BillToPay>,
    booked_through: Option<u64>,
    /// What there is to say of its files.
    report: Value,
}

pub async fn run(session: &Session, args: Args, out: &Output) -> Result<()> {
    if let Some(number) = args.cancel {
        return cancel(session, number, out).await;
    } else if let Some(path) = args.out.clone() {
        return write_a_run(session, args, &path, out).await;
    }
    let Asked { bills, booked_through, mut report } = match args.counterparty.zip(args.number) {
        Some((id, number)) => {
            let bills = vec![one_bill(session, id, number, args.open)];
            Asked { bills, booked_through: args.booked_through, report: json!({}) }
        }
        None => read(session, args.files, args.booked_through, out)?,
    };
    let say = |words: String| {
        if !out.json {
            out.warn(words);
        }
    };
    say(format!("Taking out {}. Pay nothing until the figures come.", count(bills.len(), "bill")));
    let advice = session.firm.pay(&bills, booked_through.map(RunId), |it| show(session, it, out)).await;
    saving::linger(session).await;
    let PaymentAdvice { sent, bills: mut left } = advice.context("pay nothing yet, and repeat this")?;
    if session.has_unsent_files() {
        left.iter_mut().for_each(|it| it.pay_cents = Err(NoFigure::OldFiles));
    }

    let lacking = left.iter().filter(|it| it.pay_cents.is_err()).count();
    let total: u128 = left.iter().filter_map(|it| it.pay_cents.ok()).map(u128::from).sum();
    report["bills"] = bills.iter().zip(&left).map(|(bill, left)| as_json(bill, left)).collect();
    if lacking == 0 {
        report["pay_cents"] = json!(total);
    }
    let mut told = Told::of(session, &sent, report, false)?;
    told.text = describe(session, &bills, &left)?;
    if bills.len() > 1 && lacking < bills.len() {
        let with_figures = count(bills.len() - lacking, "bill");
        write!(told.text, "\nIn all: {} {} on {with_figures}.", session.currency(), Money::total(total))?;
    }
    let failure = bills.iter().zip(&left).find_map(|(bill, left)| {
        let first = why_not(bill, left.pay_cents.err()?);
        Some(Failure::new(
            "no_figure",
            format!(
                "{} taken out, but must not be paid yet. {first}",
                match lacking {
                    1 => "1 bill was".into(),
                    _ => format!("{lacking} bills were"),
                }
            ),
        ))
    });
    told.print(session, failure, out)
}

/// The importer keeps a number in a plainer spelling, and the library as it was given.
fn one_bill(session: &Session, id: String, number: String, amount_cents: Option<u64>) -> BillToPay {
    let counterparty = edits::partner(session, id, Some(&number));
    let plain = BillToPay { counterparty, number: plain_number(&number).into(), amount_cents };
    let as_given = BillToPay { number, ..plain.clone() };
    let is_listed = |bill: &BillToPay| session.firm.sheet().is_ok_and(|it| it.rows.contains_key(&bill.key()));
    if as_given.key() != plain.key() && is_listed(&as_given) && !is_listed(&plain) { as_given } else { plain }
}

fn given(files: Vec<PathBuf>) -> Result<Option<Given>> {
    Paths(files.into_iter().map(|path| (path, Some(Side::Payable))).collect()).read()
}

fn read(session: &Session, files: Vec<PathBuf>, booked_through: Option<u64>, out: &Output) -> Result<Asked> {
    let given = given(files)?.context("name the bills to pay")?;
    let needs_out =
        Failure::new("usage", "nothing was taken out: give --out, for the file that goes to the bank");
    ensure!(!given.sources.iter().any(Proposal::is_meant), needs_out);
    let import = session.import_to_pay(&given)?;
    let mut report = review::summary(&import, None);
    let has_errors = import.count(Severity::Error) > 0;
    let bills = import.items.iter().filter(|it| it.invoice.side == Side::Payable).count();
    let passed_over = import.items.len() - bills + import.credits.len() + import.evidence.len();
    report["passed_over"] = json!(passed_over);
    if !out.json && has_errors {
        out.warn(review::describe(&import, None)?);
    } else if !out.json {
        import.findings.iter().for_each(|finding| out.warn(finding.to_string()));
        if passed_over > 0 {
            out.warn(format!("Credits, payments and your own invoices are in no figure: {passed_over}."));
        }
    }
    let with_report = |error: anyhow::Error| {
        Failure::new(code_of(&error), format!("{error:#}")).with_report(report.clone())
    };
    let bills = bills_in(&import).map_err(with_report)?.into_iter().map(|it| it.0).collect();
    let booked_through = session.take_in_to_pay(&given, &import, booked_through).map_err(with_report)?;
    Ok(Asked { bills, booked_through, report })
}

async fn write_a_run(session: &Session, args: Args, path: &Path, out: &Output) -> Result<()> {
    let is_csv = match path.extension().and_then(|it| it.to_str()) {
        Some("csv") => true,
        Some("xml") => false,
        _ => bail!(Failure::new("usage", format!("{} should end in .xml or .csv", path.display()))),
    };
    let is_given = |it: &PathBuf| {
        it.canonicalize().is_ok_and(|it| {
            std::path::absolute(path).is_ok_and(|out| out.canonicalize().unwrap_or(out).starts_with(it))
        })
    };
    ensure!(
        !args.files.iter().any(is_given),
        Failure::new("usage", "--out must not be among the files that are read")
    );
    let request = Request {
        due_by: args.due_by,
        booked_through: args.booked_through,
        is_csv,
        from: args.from,
        new_accounts: args.new_account,
        again: args.again,
        is_unattended: false,
    };
    let earlier = set_aside(path)?;
    let given = given(args.files)?.unwrap_or_default();
    // Another computer may have sent bills, or made this run.
    session.fetch().await.context("nothing was taken out, so pay nothing")?;
    let plan = Plan::of(session, request, given)?;
    let sent = session.firm.take_out_to_pay(&plan.paying, |progress| show(session, progress, out)).await;
    saving::linger(session).await;
    let sent = sent.context("no file was written, so pay nothing yet, and repeat this")?;
    let Written { file, mut report, mut sentences, why_no_file, .. } = plan.finish(session, &sent.account)?;
    if let Some(file) = &file {
        file.write(&session.firm, path)?;
        earlier.map(std::fs::remove_file);
        report["file"] = json!(path);
        sentences.push(format!(
            "Wrote {}. Give it to the bank once, and pay nothing else on these bills.",
            path.display()
        ));
    }
    let failure = file.is_none().then(|| Failure::new("nothing_to_pay", why_no_file));
    Told { text: sentences.join("\n"), ..Told::of(session, &sent, report, false)? }
        .print(session, failure, out)
}

/// If this run fails, an older file under its name would be ready for the bank again. Gives its new path.
fn set_aside(path: &Path) -> Result<Option<PathBuf>> {
    let Some(older) = path.canonicalize().ok().filter(|it| it.is_file()) else { return Ok(None) };
    let aside = older.with_added_extension("earlier");
    std::fs::rename(&older, &aside)
        .with_context(|| format!("nothing was taken out: cannot set the older {} aside", path.display()))?;
    Ok(Some(aside))
}

async fn cancel(session: &Session, number: u32, out: &Output) -> Result<()> {
    session.firm.enqueue(Change::CancelPaymentRun(number))?;
    let sent = saving::save(session, out).await?;
    let told = Told::of(session, &sent, json!({"cancelled": number, "count": sent.count}), false)?;
    let text = format!(
        "Payment run {number} is cancelled, so its file must never reach the bank. The next one can take its {}.",
        count(sent.count, "bill")
    );
    Told { text, ..told }.print(session, None, out)
}

fn show(session: &Session, progress: PayProgress, out: &Output) {
    match progress {
        PayProgress::Receipt(receipt) => saving::show(session, receipt, out),
        PayProgress::Waiting(run) => out.warn(format!(
            "Run {run} had closed before, so this waits for its result. You can stop it, and repeat it later."
        )),
    }
}

fn as_json(bill: &BillToPay, left: &LeftToPay) -> Value {
    let mut json = json!({
        "counterparty": bill.counterparty,
        "number": bill.number,
        "pay_cents": left.pay_cents.ok(),
        "since": left.since.map(date_of),
    });
    if let Err(why) = left.pay_cents {
        json["code"] = json!(why.code());
        json["message"] = json!(why_not(bill, why));
    }
    json
}

fn describe(session: &Session, bills: &[BillToPay], left: &[LeftToPay]) -> Result<String> {
    let today = session.firm.today();
    let mut text = "Taken out for good, with five receipts.".to_owned();
    for (bill, left) in bills.iter().zip(left) {
        match left.pay_cents {
            Ok(cents) => {
                write!(text, "\nPay {} {} on {}.", session.currency(), Money::cents(cents), name(bill))?
            }
            Err(why) => write!(text, "\n{}", why_not(bill, why))?,
        }
        if let Some(day) = left.since.filter(|&day| day < today && left.pay_cents.is_ok()) {
            write!(text, " It was taken out on {}: see that you have not paid it since.", date_of(day))?;
        }
    }
    Ok(text)
}

fn why_not(bill: &BillToPay, why: NoFigure) -> String {
    format!("No figure for {}: {why}. {}.", name(bill), remedy(why))
}
