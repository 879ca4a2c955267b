//! The `pay` command: the one safe step before a bill is paid.

use std::fmt::Write as _;
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use gridlock_book::Side;
use gridlock_bookkeeping::{Item, Money, Problem, Severity, one_line, plain_number};
use gridlock_client::rules::{Change, Files, NoFigure};
use gridlock_client::{BillToPay, LeftToPay, PayProgress, PaymentAdvice};
use gridlock_protocol::{RunId, date_of};
use serde_json::{Value, json};

use super::saving::{self, Told};
use super::{Output, count, edits, review};
use crate::failure::Failure;
use crate::paths::Paths;
use crate::reading;
use crate::session::Session;

/// It waits for five receipts, and for every run that has closed. Pay only what it then says. Repeating it, on any
/// computer, gives the same answer, unless your files have shown less since.
#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("which").required(true))]
pub struct Args {
    /// Tables of the bills to pay, each with what is open on it in your accounts, or their e-invoices.
    #[arg(value_name = "FILE", group = "which")]
    files: Vec<PathBuf>,
    /// The supplier of one bill.
    #[arg(long, value_name = "ID", group = "which", requires = "number")]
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
}

/// What the firm is about to pay.
struct Asked {
    bills: Vec<BillToPay>,
    booked_through: Option<u64>,
    /// What there is to say of its files.
    report: Value,
}

pub async fn run(session: &Session, args: Args, out: &Output) -> Result<()> {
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
    let show = |progress: PayProgress| match progress {
        PayProgress::Receipt(receipt) => saving::show(session, receipt, out),
        PayProgress::Waiting(run) => out.warn(format!(
            "Run {run} had closed before, so this waits for its result. You can stop it, and repeat it later."
        )),
    };
    let advice = session.firm.pay(&bills, booked_through.map(RunId), show).await;
    saving::linger(session).await;
    let PaymentAdvice { sent, bills: left } = advice.context("pay nothing yet, and repeat this")?;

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

/// A row that cannot be read may be any bill, so nothing is taken out beside one. What else the files say to lower a
/// debt goes into the queue, ahead of the bills.
fn read(session: &Session, files: Vec<PathBuf>, booked_through: Option<u64>, out: &Output) -> Result<Asked> {
    let paths = Paths(files.into_iter().map(|path| (path, Some(Side::Payable))).collect());
    let given = paths.read()?.context("name the bills to pay")?;
    let mut import = session.import(&given.sources)?;
    import.findings.retain(|it| !matches!(it.problem, Problem::NotEnrolled(_)));
    let mut report = review::summary(&import, None);
    if let errors @ 1.. = import.count(Severity::Error) {
        if !out.json {
            out.warn(review::describe(&import, None)?);
        }
        let message =
            format!("nothing was taken out, so pay nothing: {} to put right", count(errors, "thing"));
        bail!(Failure::new("findings", message).with_report(report));
    }
    // An e-invoice shows no setoff, whatever is booked.
    let bill = |Item { invoice, is_as_issued, .. }: &Item| BillToPay {
        counterparty: invoice.counterparty.clone(),
        number: invoice.number.clone(),
        amount_cents: (!is_as_issued).then_some(invoice.amount_cents),
    };
    let bills = Vec::from_iter(import.items.iter().filter(|it| it.invoice.side == Side::Payable).map(bill));
    let passed_over = import.items.len() - bills.len() + import.credits.len() + import.evidence.len();
    report["passed_over"] = json!(passed_over);
    if !out.json {
        import.findings.iter().for_each(|finding| out.warn(finding.to_string()));
        if passed_over > 0 {
            out.warn(format!("Credits, payments and your own invoices are in no figure: {passed_over}."));
        }
    }
    ensure!(
        !bills.is_empty(),
        Failure::new("no_invoices", "those files have no bill to pay").with_report(report)
    );
    if let Some((row, said)) = import.booked_through.zip(booked_through).filter(|(row, said)| row != said) {
        let message = format!(
            "nothing was taken out: a row says that run {row} is the last booked, and you say {said}"
        );
        bail!(Failure::new("say_what_is_booked", message));
    }
    let files = reading::files(&session.firm, &given, &import, None);
    if let Some(name) = files.superseded().first() {
        let message =
            format!("nothing was taken out: a newer table has taken the place of {name}. Leave that out");
        bail!(Failure::new("old_files", message));
    }
    // A table of bills to pay is no list of all that is open.
    if let Some(files) = (Files { exports: Vec::new(), ..files }).only_what_they_close_or_lack(|_| false) {
        session.firm.enqueue(Change::Files(files))?;
    }
    Ok(Asked { bills, booked_through: booked_through.or(import.booked_through), report })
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

fn name(bill: &BillToPay) -> String {
    format!("bill {} from {}", one_line(&bill.number), one_line(&bill.counterparty))
}

fn why_not(bill: &BillToPay, why: NoFigure) -> String {
    let remedy = match why {
        NoFigure::NotSaved | NoFigure::WaitsForRun(_) => "Repeat this command".into(),
        NoFigure::NotListed | NoFigure::NeedsAmount => {
            "Give what your accounts have as open on it as --open, with --booked-through".into()
        }
        NoFigure::LowerSince => {
            "Give what is open on it now as --open, with --booked-through. If that is no less, first run `withdraw --undo` with its number".into()
        }
        NoFigure::SayWhatIsBooked(_) | NoFigure::NotPublished(_) => {
            "Give the last run that you have booked, or 0, as --booked-through".into()
        }
        NoFigure::MissingStatement(run) => {
            format!("Agree its amount with that firm, and give that with --booked-through {run} or later")
        }
        NoFigure::SetOffElsewhere(run) => {
            format!("Book that run, and give the amount that is then open with --booked-through {run} or later")
        }
        NoFigure::AboveRemainder { .. } => {
            "Check its amount and what you have booked. If it was raised, give its amount without the raise, and pay that on top".into()
        }
    };
    format!("No figure for {}: {why}. {remedy}.", name(bill))
}
