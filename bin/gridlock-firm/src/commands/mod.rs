//! The command line.

mod choices;
mod notices;
mod notifier;
mod partner;
mod process_tree;
mod records;
mod sending;
mod setup;
mod ui;
mod watch;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use gridlock_protocol::Charter;
use serde::Serialize;

use crate::failure;
use crate::process::printable;
use crate::session::Session;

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
    /// Read invoices and report what would be sent and what would not. Nothing is sent.
    Check(sending::Files),
    /// Send the firm's book, and wait for five receipts.
    Send(sending::Send),
    /// Keep running: send whenever the files change, and tell of each setoff.
    Watch(watch::Args),
    /// Choose for how long invoices take part and whether partners are told of them, or show what is chosen.
    Choose(choices::Choose),
    /// Say when invoices will be paid, so that they drop out before, and send the book again.
    PayDay(sending::PayDay),
    /// Take invoices out of the book, and send it again.
    Withdraw(sending::Withdraw),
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
    /// List the receipts of every book saved from here.
    Receipts,
    /// Check every receipt and statement against the charter, offline.
    Verify,
    /// Fetch the book and the statements again, after `init` in a new folder.
    Recover,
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
    /// Choose how much of the book's size to hide, from the next book on. It replaces the last choice.
    Padding(setup::Hide),
}

/// Runs one command, and prints its outcome as text or as JSON.
#[tokio::main]
pub async fn run(args: Args, json: bool) -> Result<()> {
    let out = Output::new(json);
    let outcome = dispatch(args, out).await;
    if let Some(error) = outcome.as_ref().err().filter(|_| json) {
        out.print(failure::as_json(error), "")?;
    }
    outcome
}

async fn dispatch(Args { dir, command }: Args, out: Output) -> Result<()> {
    let session = || Session::open(&dir);
    let reads_the_folder =
        matches!(command, Command::Statement(_) | Command::Notice(_) | Command::Receipts | Command::Verify);
    let outcome = match command {
        Command::Init(args) => setup::init(&dir, args, out),
        Command::Ui(args) => ui::serve(dir.clone(), args, out).await,
        Command::Check(files) => sending::check(&session()?, &files, out).await,
        Command::Watch(args) => watch::run(&dir, args, out).await,
        Command::Choose(args) => choices::choose(&session()?, args, out).await,
        Command::PayDay(args) => sending::pay_day(&session()?, args, out).await,
        Command::Notice(args) => notices::write(&session()?, args, out).await,
        Command::VerifyNotice(args) => notices::verify(&dir, args, out),
        Command::Send(args) => sending::send(&session()?, args, out).await,
        Command::Withdraw(args) => sending::withdraw(&session()?, args, out).await,
        Command::ListFor(args) => partner::list(&session()?, args, out).await,
        Command::Compare(args) => partner::compare(&session()?, args, out).await,
        Command::Encoding(args) => setup::encoding(&session()?, args, out),
        Command::Dates(args) => setup::dates(&session()?, args, out),
        Command::Statement(args) => records::statement(&session()?, args, out).await,
        Command::Status => records::status(&session()?, out).await,
        Command::Receipts => records::receipts(&session()?, out),
        Command::Verify => records::verify(&session()?, out),
        Command::Recover => records::recover(&session()?, out).await,
        Command::RenewCharter { file } => setup::renew_charter(&dir, &file, out),
        Command::Contact(args) => setup::contact(&session()?, args, out),
        Command::Columns(args) => setup::columns(&session()?, args, out),
        Command::Meaning(args) => setup::meaning(&session()?, args, out),
        Command::Padding(args) => setup::padding(&session()?, args, out),
    };
    if reads_the_folder && let Ok(Some(newer)) = session()?.firm.newer_book() {
        eprintln!("Take care: {}.", gridlock_client::Error::NewerBook(newer));
    }
    outcome
}

/// Each command prints one outcome, for a person or for a program.
#[derive(Clone, Copy)]
struct Output {
    json: bool,
    /// Where it is also left, since what is in a pipe is lost with its reader.
    outbox: Option<&'static Path>,
}

impl Output {
    fn new(json: bool) -> Self {
        Self { json, outbox: None }
    }

    fn print(self, json: impl Serialize, text: impl AsRef<str>) -> Result<()> {
        let text = if self.json { escaped(&serde_json::to_string(&json)?) } else { printable(text.as_ref()) };
        if let Some(folder) = self.outbox {
            leave_in(folder, &text).with_context(|| format!("cannot write to {}", folder.display()))?;
        }
        Ok(std::io::Write::write_all(&mut std::io::stdout(), format!("{text}\n").as_bytes())?)
    }
}

/// Writes a file whose number is beyond those that are there.
fn leave_in(folder: &Path, text: &str) -> std::io::Result<()> {
    std::fs::create_dir_all(folder)?;
    let mut last = 0u64;
    for entry in std::fs::read_dir(folder)? {
        let number = entry?.file_name().to_str().and_then(|name| name.strip_suffix(".json")?.parse().ok());
        last = last.max(number.unwrap_or(0));
    }
    let partial = folder.join("partial");
    let mut file = std::fs::File::create(&partial)?;
    std::io::Write::write_all(&mut file, text.as_bytes())?;
    file.sync_all()?;
    std::fs::rename(partial, folder.join(format!("{}.json", last + 1)))?;
    if cfg!(unix) { std::fs::File::open(folder)?.sync_all() } else { Ok(()) }
}

/// JSON may hold some control characters as they are, and a terminal would obey them.
fn escaped(json: &str) -> String {
    let mut escaped = String::new();
    for c in json.chars() {
        if c.is_control() {
            escaped += &format!("\\u{:04x}", u32::from(c));
        } else {
            escaped.push(c);
        }
    }
    escaped
}

/// Reads a charter's file, or says which it could not.
pub fn load_charter(path: &Path) -> Result<Charter> {
    Charter::load(path).with_context(|| format!("cannot read the charter {}", path.display()))
}

/// For a copy that is only shown, or that has just come from the operators. A download may keep an old date.
pub fn load_charter_of_any_age(path: &Path) -> Result<Charter> {
    Charter::load_of_any_age(path).with_context(|| format!("cannot read the charter {}", path.display()))
}

/// `1 invoice`, `2 invoices`.
fn count(count: usize, noun: &str) -> String {
    format!("{count} {noun}{}", if count == 1 { "" } else { "s" })
}

#[cfg(test)]
pub(crate) mod tests {
    use gridlock_client::{Basis, Firm, Listed};
    use gridlock_protocol::{FirmId, Operator, SecretKey, ServerId, Terms};

    use super::*;

    /// A firm that has listed the bills 1 and 2, and whose servers are all down.
    pub fn without_servers(dir: &Path) -> Session {
        let operators = ServerId::ALL.map(|server| {
            let [address, peer_address, run_address] =
                [1, 2, 3].map(|port| format!("127.0.0.{server}:{port}"));
            let key = SecretKey::generate().public();
            Operator { name: String::new(), key, address, peer_address, run_address }
        });
        let charter = Charter::new(Terms::new("Test", "EUR", operators.into())).unwrap();
        let firm = Firm::create(&dir.join("A"), &charter, FirmId::new("A").unwrap(), &SecretKey::generate());
        let firm = firm.unwrap().with_timeout(std::time::Duration::from_millis(100));
        let bill = |number| {
            let bill = serde_json::json!({"side": "Payable", "counterparty": "B", "number": number, "amount_cents": 100, "name": "", "issued": "", "due": ""});
            Listed::new(serde_json::from_value(bill).unwrap(), Basis::AsIssued)
        };
        firm.replace_list(["1", "2"].map(bill).into()).unwrap();
        firm.write_file("unsaved.json", b"false").unwrap();
        Session { firm }
    }

    pub fn numbers(session: &Session) -> Vec<String> {
        session.firm.invoices().unwrap().into_iter().map(|listed| listed.invoice.number).collect()
    }

    #[tokio::test]
    async fn files_that_reach_no_server_are_listed_and_marked_as_unsaved() {
        use clap::{Args as _, FromArgMatches};

        let dir = tempfile::tempdir().unwrap();
        let (session, file) = (without_servers(dir.path()), dir.path().join("open.csv"));
        std::fs::write(&file, "side,counterparty,number,amount\npayable,B,2,1.00").unwrap();
        let command = sending::Send::augment_args(clap::Command::new("send"));
        let args = sending::Send::from_arg_matches(&command.get_matches_from([Path::new("send"), &file]));
        let error = sending::send(&session, args.unwrap(), Output::new(true)).await.unwrap_err();
        assert_eq!(failure::code_of(&error), "servers_unreachable");
        assert!(session.firm.has_unsaved_changes().unwrap());
        assert_eq!(numbers(&session), ["2"]);
    }

    #[tokio::test]
    async fn the_old_list_is_not_sent_for_files_whose_sending_was_cut_short() {
        use clap::{Args as _, FromArgMatches};

        let dir = tempfile::tempdir().unwrap();
        let (session, file) = (without_servers(dir.path()), dir.path().join("open.csv"));
        std::fs::write(&file, "side,counterparty,number,amount\npayable,B,2,1.00").unwrap();
        let send = async |words: &[&str]| {
            let command = sending::Send::augment_args(clap::Command::new("send").no_binary_name(true));
            let args = sending::Send::from_arg_matches(&command.get_matches_from(words)).unwrap();
            failure::code_of(&sending::send(&session, args, Output::new(true)).await.unwrap_err())
        };
        let file = [file.to_str().unwrap()];
        tokio::select! {
            biased;
            _ = send(&file) => panic!("it did not wait for the servers"),
            () = async {} => {}
        }
        assert_eq!(send(&[]).await, "no_invoices");
        // Neither a refusal nor an addition takes the place of those files.
        assert_eq!(send(&["missing.csv"]).await, "file");
        assert_eq!(send(&["--add", file[0]]).await, "servers_unreachable");
        assert_eq!(send(&[]).await, "no_invoices");

        assert_eq!(send(&file).await, "servers_unreachable");
        assert_eq!(send(&["missing.csv"]).await, "file");
        assert_eq!(send(&[]).await, "servers_unreachable");
        // Whether this run is published only the servers can say.
        assert_eq!(send(&["--booked-through", "1", file[0]]).await, "servers_unreachable");
        assert_eq!(send(&[]).await, "no_invoices");
    }

    #[tokio::test]
    async fn an_unsaved_withdrawal_of_the_last_invoice_can_be_sent_again() {
        use clap::{Args as _, FromArgMatches};

        let dir = tempfile::tempdir().unwrap();
        let session = without_servers(dir.path());
        crate::withdrawn::withdraw(&session.firm, |_| true).unwrap();
        let words = sending::Send::augment_args(clap::Command::new("send")).get_matches_from(["send"]);
        let args = sending::Send::from_arg_matches(&words).unwrap();
        let error = sending::send(&session, args, Output::new(true)).await.unwrap_err();
        assert_eq!(failure::code_of(&error), "servers_unreachable");
    }

    /// Every sending takes the folder's lock before its first question. One that came earlier would find no server.
    #[tokio::test]
    async fn an_edit_asks_the_servers_nothing_before_its_sending() {
        let dir = tempfile::tempdir().unwrap();
        let session = without_servers(dir.path());
        let _lock = session.firm.lock_file("lock").unwrap();
        let error = sending::save(&session, serde_json::json!({}), Output::new(true)).await.unwrap_err();
        assert_eq!(failure::code_of(&error), "in_use");
    }

    #[tokio::test]
    async fn files_that_met_another_command_are_still_asked_for() {
        use clap::{Args as _, FromArgMatches};

        let dir = tempfile::tempdir().unwrap();
        let (session, file) = (without_servers(dir.path()), dir.path().join("open.csv"));
        std::fs::write(&file, "side,counterparty,number,amount\npayable,B,2,1.00").unwrap();
        let command = sending::Send::augment_args(clap::Command::new("send"));
        let args = sending::Send::from_arg_matches(&command.get_matches_from([Path::new("send"), &file]));
        let _lock = crate::withdrawn::lock_edits(&session.firm).unwrap();
        let error = sending::send(&session, args.unwrap(), Output::new(true)).await.unwrap_err();
        assert_eq!(failure::code_of(&error), "in_use");
        assert!(crate::unlisted::ensure_none(&session.firm).is_err());
    }

    #[tokio::test]
    async fn no_other_addition_takes_the_place_of_one_that_was_cut_short() {
        use clap::{Args as _, FromArgMatches};

        let dir = tempfile::tempdir().unwrap();
        let session = without_servers(dir.path());
        let add = async |number: &str| {
            let file = dir.path().join("export.csv");
            std::fs::write(&file, format!("side,counterparty,number,amount\npayable,B,{number},0.40"))
                .unwrap();
            let command = sending::Send::augment_args(clap::Command::new("send").no_binary_name(true));
            let words = command.get_matches_from([Path::new("--add"), &file]);
            let args = sending::Send::from_arg_matches(&words).unwrap();
            failure::code_of(&sending::send(&session, args, Output::new(true)).await.unwrap_err())
        };
        tokio::select! {
            biased;
            _ = add("3") => panic!("it did not wait for the servers"),
            () = async {} => {}
        }
        assert_eq!(add("4").await, "servers_unreachable");
        let is_asked_for = crate::unlisted::ensure_none(&session.firm).is_err();
        let is_listed = numbers(&session).contains(&"3".to_owned());
        assert!(is_asked_for || is_listed, "an interrupted addition is forgotten");

        assert_eq!(add("3").await, "servers_unreachable");
        crate::unlisted::ensure_none(&session.firm).unwrap();
        assert_eq!(numbers(&session), ["1", "2", "4", "3"]);
    }
}
