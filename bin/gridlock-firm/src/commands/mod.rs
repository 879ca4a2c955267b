//! The command line.

mod cash;
mod choices;
mod clients;
mod confirm;
mod edits;
mod fund;
mod invite;
mod notices;
mod notifier;
mod output;
mod partner;
mod pay;
mod process_tree;
mod records;
mod review;
mod round;
mod saving;
mod sending;
mod setup;
mod ui;
mod watch;

pub(crate) use self::output::write_file;
use std::path::{Path, PathBuf};

use std::sync::Arc;

use anyhow::{Context, Result};
use gridlock_client::{Host, System};
use gridlock_protocol::Charter;

pub use self::output::Console;
use self::output::Output;
use crate::failure;
use crate::process::printable;
use crate::report::count;
use crate::session::{Folder, Session};

/// A firm's own tool: its key, its book, its statements and its web page.
#[derive(clap::Args)]
pub struct Args {
    /// The firm's folder: its key, contacts, receipts and statements.
    #[arg(long, global = true, default_value = "firm")]
    dir: PathBuf,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Make the firm's folder and key, and print what the operators need to enrol it.
    Init(setup::Init),
    /// Do the daily work on a page in your browser, served from this computer.
    Ui(ui::Args),
    /// Report what `send` would send, hold back or refuse. Nothing is sent.
    #[command(long_about = None)]
    Check(sending::Send),
    /// Send the firm's book, and wait for five receipts.
    Send(sending::Send),
    /// Keep running: send whenever the files change, and tell of each setoff.
    Watch(watch::Args),
    /// Choose for how long invoices take part and whether partners are told of them, or show what is chosen.
    Choose(choices::Choose),
    /// Take bills out for good, and say what is left to pay of each, or write a payment run for the bank.
    Pay(pay::Args),
    /// Let a deposit with a fund pay your bills in the runs, or show it.
    Cash(cash::Args),
    /// For a bank or fund: list your users' deposits, and write what the runs have moved.
    Fund(fund::Args),
    /// Say when invoices will be paid, so that they drop out before, and send the book again.
    PayDay(edits::PayDay),
    /// Keep invoices out of the book until you undo that, and send it again.
    Withdraw(edits::Withdraw),
    /// Say that invoices which wait are open, and send the book again.
    Confirm(confirm::Confirm),
    /// Write your open invoices with one partner to a file, for that partner to compare.
    ListFor(partner::List),
    /// Show how a partner's list differs from your invoices.
    Compare(partner::Compare),
    /// Fetch new statements, and show one.
    Statement(records::Show),
    /// Write a dated notice of your setoffs with one partner, which anybody can verify.
    Notice(notices::Write),
    /// Check a notice against a charter, offline. It needs no firm's folder.
    VerifyNotice(notices::Verify),
    /// Show the next cutoff, the saved book and the statements.
    Status,
    /// For an accountant: show for each client's folder whether it is saved, has something to book, or needs attention.
    Clients(clients::Args),
    /// Rank the partners that are no members by what could be set off with them, and write an invitation. It calls no
    /// server, and needs no firm's folder.
    Invite(invite::Args),
    /// List the receipts of the books from here that were in a run or may be, and of the last 20.
    Receipts,
    /// Check every receipt and statement against the charter, offline.
    Verify,
    /// Fetch the book and the statements again, after `init` in a new folder.
    Recover,
    /// Go on after the servers were put back from old copies. Read what `status` says first.
    AcceptRestore,
    /// Take a fresh copy of the charter from the operators, after most of a year without contact.
    RenewCharter {
        /// The copy.
        file: PathBuf,
    },
    /// Say which firm id belongs to a name in your accounts, or list what is remembered.
    Contact(setup::Contact),
    /// Say which columns hold what, for a CSV file that is not recognised.
    Columns(setup::Columns),
    /// Say whether a type, a status or a sign in your files marks a debt, or list what is remembered.
    Meaning(setup::Meaning),
    /// Say which letters your files use, if they are not in Unicode.
    Encoding(setup::Encoding),
    /// Say whether 03/04 has the day or the month first, for files that do not show it.
    Dates(setup::Dates),
    /// Choose how much of the book's size to hide, from the next book on, or show what is chosen.
    Padding(setup::Hide),
}

/// Runs one command, and prints its outcome as text or as JSON.
#[tokio::main]
pub async fn run(args: Args, json: bool) -> Result<()> {
    run_on(Arc::new(System), args, json, Console::default()).await
}

/// The same, with another clock, network and console than those of this process.
pub async fn run_on(host: Arc<dyn Host>, args: Args, json: bool, console: Console) -> Result<()> {
    let out = Output { json, console, outbox: None };
    let outcome = dispatch(Folder { host, path: args.dir }, args.command, &out).await;
    if let Some(error) = outcome.as_ref().err().filter(|_| json) {
        out.print(failure::as_json(error), "")?;
    }
    outcome
}

async fn dispatch(folder: Folder, command: Command, out: &Output) -> Result<()> {
    match command {
        Command::Init(args) => setup::init(&folder, args, out),
        Command::Ui(args) => ui::serve(folder, args, out).await,
        Command::Watch(args) => watch::run(&folder, args, out).await,
        Command::Clients(args) => clients::run(folder.host, args, out).await,
        Command::Invite(args) => invite::run(&folder, args, out),
        Command::VerifyNotice(args) => notices::verify(&folder, args, out),
        Command::RenewCharter { file } => setup::renew_charter(&folder, &file, out),
        command => {
            let session = Session { firm: folder.open()?.firm.at_pace() };
            let outcome = run_in(&session, command, out).await;
            session.firm.client().keep_pace().await;
            outcome
        }
    }
}

async fn run_in(session: &Session, command: Command, out: &Output) -> Result<()> {
    match command {
        Command::Check(args) => sending::check(session, args, out).await,
        Command::Choose(args) => choices::choose(session, args, out).await,
        Command::Pay(args) => pay::run(session, args, out).await,
        Command::Cash(args) => cash::run(session, args, out).await,
        Command::Fund(args) => fund::run(session, args, out).await,
        Command::PayDay(args) => edits::pay_day(session, args, out).await,
        Command::Notice(args) => notices::write(session, args, out).await,
        Command::Send(args) => sending::send(session, args, out).await,
        Command::Withdraw(args) => edits::withdraw(session, args, out).await,
        Command::Confirm(args) => confirm::confirm(session, args, out).await,
        Command::ListFor(args) => partner::list(session, args, out).await,
        Command::Compare(args) => partner::compare(session, args, out).await,
        Command::Encoding(args) => setup::encoding(session, args, out),
        Command::Dates(args) => setup::dates(session, args, out),
        Command::Statement(args) => records::statement(session, args, out).await,
        Command::Status => records::status(session, out).await,
        Command::Receipts => records::receipts(session, out),
        Command::Verify => records::verify(session, out),
        Command::Recover => records::recover(session, out).await,
        Command::AcceptRestore => records::accept_restore(session, out).await,
        Command::Contact(args) => setup::contact(session, args, out),
        Command::Columns(args) => setup::columns(session, args, out),
        Command::Meaning(args) => setup::meaning(session, args, out),
        Command::Padding(args) => setup::padding(session, args, out).await,
        Command::Init(_)
        | Command::Ui(_)
        | Command::Watch(_)
        | Command::Clients(_)
        | Command::Invite(_)
        | Command::VerifyNotice(_)
        | Command::RenewCharter { .. } => {
            unreachable!("it needs no session")
        }
    }
}

/// Reads a charter's file, or says which it could not.
pub fn load_charter(path: &Path) -> Result<Charter> {
    Charter::load(path).with_context(|| format!("cannot read the charter {}", path.display()))
}

/// For a copy that is only shown, or that has just come from the operators. A download may keep an old date.
pub fn load_charter_of_any_age(path: &Path) -> Result<Charter> {
    Charter::load_of_any_age(path).with_context(|| format!("cannot read the charter {}", path.display()))
}
