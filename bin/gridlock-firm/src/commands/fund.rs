//! A fund's daily command.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use gridlock_bookkeeping::{FundAccount, Money, fund_table};
use gridlock_client::rules::{Cash, CashAccount, CashChange, CashRejection, Change, Rejection, Totals};
use gridlock_client::{Error, Posting};
use gridlock_protocol::{RunId, date_of};
use serde_json::json;

use super::output::{read_file, write_file};
use super::saving::{Told, save};
use super::{Output, count};
use crate::failure::Failure;
use crate::session::Session;

/// Run it once a run is published, and again whenever money has come in or is asked for. It lists each user's deposit and
/// room, and writes what to post and what may be paid out. If it fails, pay nothing out.
#[derive(clap::Args)]
pub struct Args {
    /// A CSV file with the columns user,total_paid_in,total_asked_for,total_posted,accept_up_to, and perhaps corrections.
    accounts: PathBuf,
    /// The last run whose postings the file shows, or 0.
    #[arg(long, value_name = "RUN")]
    posted_through: u64,
    /// Where to write the postings of later runs.
    #[arg(long, value_name = "FILE")]
    postings: PathBuf,
    /// Where to write each user's balance, and all that has been released for paying out.
    #[arg(long, value_name = "FILE")]
    balances: Option<PathBuf>,
    /// Where to write each run's total on deposits and rooms, for the manager's `report --fund-totals`.
    #[arg(long, value_name = "FILE")]
    totals: Option<PathBuf>,
    /// Take the file's word on what is posted: for the first file, and after a new key or a restore. Never give it from a script.
    #[arg(long)]
    restate: bool,
}

pub async fn run(session: &Session, args: Args, out: &Output) -> Result<()> {
    let firm = &session.firm;
    let posted_through = RunId(args.posted_through);
    let users = read(session, &args.accounts)?;
    firm.enqueue(Change::Cash(CashChange::Accounts { users, posted_through, is_restated: args.restate }))?;
    let sent = save(session, out).await?;
    let is_reliable = |cash: &Cash| cash.is_fund && cash.basis.is_some();
    let not_stated = || Error::from(Rejection::from(CashRejection::NotStated));
    let cash = firm.cash()?.filter(is_reliable).ok_or_else(not_stated)?;
    let (postings, through) = firm.postings(posted_through)?;

    let posting = |it: &Posting| {
        ([it.run.to_string(), date_of(it.day).to_string(), it.user.clone()], [it.cents.into()])
    };
    write_file(&args.postings, fund_table("run,date,user,amount", postings.iter().map(posting)))?;
    let mut accounts = Vec::from_iter(cash.accounts.values());
    accounts.sort_by_key(|it| &it.id);
    if let Some(path) = &args.balances {
        let row = |it: &&CashAccount| {
            (
                [it.id.clone()],
                [it.balance_cents(), it.totals.deposit_cents().into(), it.released_cents.into()],
            )
        };
        write_file(path, fund_table("user,balance,deposit,total_released", accounts.iter().map(row)))?;
    }

    if let Some(path) = &args.totals {
        write_file(path, serde_json::to_vec_pretty(&firm.fund_totals()?)?)?;
    }

    accounts.retain(|it| it.is_listed);
    let deposits: u64 = accounts.iter().map(|it| it.totals.deposit_cents()).sum();
    let waiting = accounts.iter().filter(|it| it.released_cents < it.totals.asked_cents).count();
    let report = json!({
        "users": accounts.len(),
        "deposits_cents": deposits,
        "postings": postings.len(),
        "posted_through": through,
        "waiting_pay_outs": waiting,
    });
    let mut told = Told::of(session, &sent, report, false)?;
    told.text = format!(
        "Saved for run {}: {}, with deposits of {} {}.\nWrote {}. Once they are posted, give --posted-through {through}.",
        sent.saved.admission.run,
        count(accounts.len(), "user"),
        session.currency(),
        Money::cents(deposits),
        count(postings.len(), "posting"),
    );
    if waiting > 0 {
        told.text += &format!(
            "\nNot released in full, for a run in progress or for want of money: {}.",
            count(waiting, "pay-out")
        );
    }
    told.print(session, None, out)
}

fn read(session: &Session, path: &Path) -> Result<Vec<(String, Totals)>> {
    let refused =
        |why: &str| Failure::new("findings", format!("nothing was sent. {}: {why}", path.display()));
    let file = read_file(path)?.with_context(|| refused("it is too large"))?;
    let accounts = FundAccount::read_all(&file).map_err(|error| refused(&error.to_string()))?;
    let is_own = |it: &FundAccount| it.user == session.firm.id().as_str();
    ensure!(!accounts.iter().any(is_own), refused("it lists the fund itself"));
    let totals =
        |FundAccount { user, paid_in_cents, asked_cents, posted_cents, limit_cents, corrections }| {
            (user, Totals { paid_in_cents, asked_cents, posted_cents, limit_cents, corrections })
        };
    Ok(accounts.into_iter().map(totals).collect())
}
