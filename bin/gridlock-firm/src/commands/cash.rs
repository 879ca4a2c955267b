//! A user's commands for its deposit with a fund.

use anyhow::Result;
use gridlock_bookkeeping::Money;
use gridlock_protocol::RunId;
use serde_json::json;

use super::Output;
use super::saving::{Told, save};
use crate::cash::Wish;
use crate::session::{BRIEFLY, Session};
use crate::typed::cents;

/// A deposit with a fund pays your bills in the runs, and your customers' deposits pay you. These commands move no money:
/// they keep your book in step with the fund's. Without a word it shows your deposit.
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Option<Command>,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Use a fund with which you have opened an account, change your limit, or take over the fund's balance.
    Join {
        /// The id under which the fund is enrolled.
        fund: String,
        /// No run raises your deposit above this. The fund must have the same figure.
        #[arg(long, value_name = "AMOUNT", value_parser = cents)]
        accept_up_to: u64,
        /// The deposit that the fund shows, if that differs from yours.
        #[arg(long, value_name = "AMOUNT", value_parser = cents)]
        balance: Option<u64>,
        /// The last run that this balance shows. The default is the latest.
        #[arg(long, value_name = "RUN", requires = "balance")]
        posted_through: Option<u64>,
    },
    /// Say that you have transferred money to the fund.
    PayIn {
        /// How much.
        #[arg(value_parser = cents)]
        amount: u64,
    },
    /// Take money out of the runs, and then ask the fund for it.
    PayOut {
        /// How much. The default is all.
        #[arg(value_parser = cents)]
        amount: Option<u64>,
    },
    /// Stop using the fund, once you have taken your deposit out.
    Leave,
}

pub async fn run(session: &Session, args: Args, out: &Output) -> Result<()> {
    let Some(command) = args.command else {
        let fetched = session.firm.clone().with_timeout(BRIEFLY).fetch_statements().await;
        if !fetched.is_ok_and(|it| it.complete) {
            out.warn("Five servers did not answer, so a later run may be missing.");
        }
        let (report, text) = session.cash()?;
        return out.print(json!({"cash": report}), text);
    };
    let is_a_pay_out = matches!(command, Command::PayOut { .. });
    let is_joining = matches!(command, Command::Join { .. });
    let wish = match command {
        Command::Join { fund, accept_up_to, balance, posted_through } => Wish::Join {
            fund,
            limit_cents: accept_up_to,
            balance_cents: balance,
            posted_through: posted_through.map(RunId),
        },
        Command::PayIn { amount } => Wish::PayIn { cents: amount },
        Command::PayOut { amount } => Wish::PayOut { cents: amount },
        Command::Leave => Wish::Leave,
    };
    let account = Session { firm: session.firm.clone().patient() }.fetch().await?.account;
    let asked_cents = session.wish(wish, account.as_ref())?;
    let sent = save(session, out).await?;
    let (cash, mut text) = session.cash()?;
    let mut report = json!({"cash": cash});
    if is_a_pay_out {
        report["ask_for_cents"] = json!(asked_cents);
        text += &format!("\nAsk the fund to pay out {} {}.", session.currency(), Money::cents(asked_cents));
    }
    if let Some(days) = session.firm.sheet()?.bills_due_within().filter(|_| is_joining) {
        text +=
            &format!("\nBills wait until they are due within {days} days: see `choose --bills-due-within`.");
    }
    let mut told = Told::of(session, &sent, report, false)?;
    told.text = format!("{text}\n{}", told.text);
    told.print(session, None, out)
}
