//! `gridlock firm`: a firm's own tool. Everything that it reads stays on the firm's machine.

mod desk;
mod outlook;
mod records;
mod sending;
mod setup;
mod ui;

use std::path::PathBuf;

use anyhow::Result;
use serde::Serialize;

use self::desk::Desk;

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
    /// Read invoices and report what would be sent and what would not. Nothing is sent.
    Check(sending::Files),
    /// Send the firm's book, and wait for five receipts.
    Send(sending::Send),
    /// Take invoices out of the book, and send it again.
    Withdraw(sending::Withdraw),
    /// Fetch new statements, and show one.
    Statement(records::Show),
    /// Show the next cutoff, the saved book and the statements.
    Status,
    /// List the receipts of every book saved from here.
    Receipts,
    /// Check every receipt and statement against the charter, offline.
    Verify,
    /// Fetch the book and the statements again, after `init` in a new folder.
    Recover,
    /// Say which firm id belongs to a name in your accounts, or list what is remembered.
    Contact(setup::Contact),
    /// Say which columns hold what, for a CSV file that is not recognised.
    Columns(setup::Columns),
    /// Say whether a type, a status or a sign in your files marks a debt, or list what is remembered.
    Meaning(setup::Meaning),
    /// Choose how much of the book's size to hide, from the next book on. It replaces the last choice.
    Padding(setup::Hide),
}

#[tokio::main]
pub async fn run(Args { dir, command }: Args, json: bool) -> Result<()> {
    let desk = || Desk::open(&dir);
    let out = Output { json };
    match command {
        Command::Init(args) => setup::init(&dir, args, out),
        Command::Ui(args) => ui::serve(desk()?, args, out).await,
        Command::Check(files) => sending::check(&desk()?, &files, out),
        Command::Send(args) => sending::send(&desk()?, args, out).await,
        Command::Withdraw(args) => sending::withdraw(&desk()?, args, out).await,
        Command::Statement(args) => records::statement(&desk()?, args, out).await,
        Command::Status => records::status(&desk()?, out).await,
        Command::Receipts => records::receipts(&desk()?, out),
        Command::Verify => records::verify(&desk()?, out),
        Command::Recover => records::recover(&desk()?, out).await,
        Command::Contact(args) => setup::contact(&desk()?, args, out),
        Command::Columns(args) => setup::columns(&desk()?, args, out),
        Command::Meaning(args) => setup::meaning(&desk()?, args, out),
        Command::Padding(args) => setup::padding(&desk()?, args, out),
    }
}

/// Each command prints one outcome, for a person or for a program.
#[derive(Clone, Copy)]
struct Output {
    json: bool,
}

impl Output {
    fn print(self, json: impl Serialize, text: impl AsRef<str>) -> Result<()> {
        let text = if self.json { serde_json::to_string(&json)? } else { printable(text.as_ref()) };
        Ok(std::io::Write::write_all(&mut std::io::stdout(), format!("{text}\n").as_bytes())?)
    }
}

/// Names and numbers come from other firms' files, and must not steer the terminal.
fn printable(text: &str) -> String {
    text.replace(|c: char| c.is_control() && c != '\n', " ")
}
