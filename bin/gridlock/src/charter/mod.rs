//! `gridlock charter`: what the operators do together, and what the auditor does.

mod amendment;
mod disclosures;
mod enrolment;
mod firm_list;
mod founding;
mod proposal;
mod suspension;

use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, anyhow};
use gridlock_clearing::{Audit, Turnout, Volume};
use gridlock_client::Client;
use gridlock_protocol::{
    Abandonment, Charter, EarlyClose, Endorsed, QUORUM, Refresh, Rescheduling, RunId, SecretKey, Status,
    WITNESSES,
};
use jiff::Timestamp;
use serde_json::{Value, json};

use self::proposal::{Proposal, Signing};
use crate::mode_flags::ModeFlags;

const WITNESS_TIMEOUT: Duration = Duration::from_secs(30);
const NEWS_TIMEOUT: Duration = Duration::from_secs(5);

/// Which of the operators' common tasks to do.
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Put a charter together from the seven operators' entries.
    Assemble(founding::Assemble),
    /// Check a charter, and show its id and its terms.
    Show(CharterFile),
    /// Propose to make an edited copy of the charter the one in force. It may replace one operator.
    Amend(amendment::Amend),
    /// Add to a copy of the charter the amendments that it lacks.
    Update(CharterFile),
    /// Propose to enrol firms.
    Enrol(enrolment::Enrol),
    /// Propose a new key, or a new quota, for a firm.
    ReplaceKey(enrolment::ReplaceKey),
    /// Propose to leave a firm out of all runs from the open one on.
    Suspend(suspension::Args),
    /// Propose to let a suspended firm in again, from the open run on.
    Readmit(suspension::Args),
    /// Propose to close the open run now.
    Close(Close),
    /// Propose to give up the run in progress, for good. Its books stay for the next.
    Abandon(Abandon),
    /// Propose to put the calendar right: give the open run another of the charter's cutoffs.
    Reschedule(Reschedule),
    /// Propose to seal all that is kept under new seeds, at the end of the open run.
    Refresh(Signing),
    /// Sign a proposal. The signature that completes it also submits it.
    Sign(proposal::Sign),
    /// Make the auditor's key, and print its public half.
    AuditorKey {
        /// The new key file.
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
    /// Fetch a run's total and upper bound, as the auditor.
    Audit(AuditArgs),
}

#[derive(clap::Args)]
struct CharterFile {
    /// The cooperative's charter.
    #[arg(long, value_name = "FILE")]
    charter: PathBuf,
}

impl CharterFile {
    fn load(&self) -> anyhow::Result<Charter> {
        gridlock_firm::load_charter(&self.charter)
    }

    /// A client that has the amendments which the file lacks, as far as the servers can be reached.
    async fn connect(&self) -> anyhow::Result<Client> {
        let client = Client::new(self.load()?);
        follow_amendments(&client, &self.charter).await;
        Ok(client)
    }
}

/// For a client that was just made from `file`. If five servers say that the file is current, its date is renewed.
pub async fn follow_amendments(client: &Client, file: &Path) {
    let known = client.charter().amendments();
    if client.follow_amendments().await >= QUORUM && client.charter().amendments() == known {
        // The file may be somebody else's.
        renew_date(file).ok();
    }
}

/// Renews both dates by which [`Charter::load`] goes. Only the date in the text changes, so it is written in place.
fn renew_date(path: &Path) -> std::io::Result<()> {
    let mut file = std::fs::File::options().read(true).write(true).open(path)?;
    let modified = file.metadata()?.modified()?;
    if let Some(text) = Charter::redate(&std::io::read_to_string(&mut file)?, jiff::Timestamp::now()) {
        file.write_all_at(text.as_bytes(), 0)?;
        // A date that a person has written may have been longer.
        file.set_len(text.len() as u64)?;
    }
    file.set_modified(SystemTime::now().max(modified))
}

#[derive(clap::Args)]
struct Close {
    /// The run to close. By default, the one that is open.
    #[arg(long, value_name = "N")]
    run: Option<u64>,
    #[command(flatten)]
    mode: ModeFlags,
    #[command(flatten)]
    signing: Signing,
}

#[derive(clap::Args)]
struct Abandon {
    /// The run in progress.
    #[arg(long, value_name = "N")]
    run: u64,
    #[command(flatten)]
    signing: Signing,
}

#[derive(clap::Args)]
struct Reschedule {
    /// Take the first cutoff after this time, such as 2027-03-01T12:00Z. By default, the first from now. It must
    /// still be to come when the last operator signs.
    #[arg(long, value_name = "TIME")]
    after: Option<Timestamp>,
    #[command(flatten)]
    signing: Signing,
}

#[derive(clap::Args)]
struct AuditArgs {
    #[command(flatten)]
    charter: CharterFile,
    /// The auditor's key file.
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// The run.
    #[arg(long, value_name = "N")]
    run: u64,
}

/// One outcome, for people and for programs.
struct Report {
    text: String,
    json: Value,
}

pub fn run(args: Args, json: bool) -> anyhow::Result<()> {
    let report = tokio::runtime::Runtime::new()?.block_on(async {
        match args.command {
            Command::Assemble(args) => founding::assemble(args),
            Command::Show(file) => {
                Ok(founding::describe(&gridlock_firm::load_charter_of_any_age(&file.charter)?))
            }
            Command::Amend(args) => amendment::amend(args).await,
            Command::Update(charter) => amendment::update(charter).await,
            Command::Enrol(args) => enrolment::enrol(args).await,
            Command::ReplaceKey(args) => enrolment::replace_key(args).await,
            Command::Suspend(args) => suspension::propose(args, true).await,
            Command::Readmit(args) => suspension::propose(args, false).await,
            Command::Close(args) => close(args).await,
            Command::Abandon(args) => abandon(args).await,
            Command::Reschedule(args) => reschedule(args).await,
            Command::Refresh(signing) => refresh(signing).await,
            Command::Sign(args) => proposal::sign(args).await,
            Command::AuditorKey { out } => founding::auditor_key(&out),
            Command::Audit(args) => audit(args).await,
        }
    })?;
    println!("{}", if json { report.json.to_string() } else { report.text });
    Ok(())
}

fn load_key(path: &Path) -> anyhow::Result<SecretKey> {
    SecretKey::load(path).with_context(|| path.display().to_string())
}

async fn close(args: Close) -> anyhow::Result<Report> {
    let client = args.signing.charter.connect().await?;
    let run = match args.run {
        Some(run) => RunId(run),
        None => witnessed(&client, |status| status.open_run)
            .await
            .context("fewer than three servers say which run is open: see `gridlock status`")?,
    };
    let mode = args.mode.mode();
    args.signing.begin(&client, Proposal::Close(Endorsed::new(EarlyClose { run, mode }))).await
}

async fn abandon(Abandon { run, signing }: Abandon) -> anyhow::Result<Report> {
    let wish = Endorsed::new(Abandonment { run: RunId(run) });
    signing.begin(&signing.charter.connect().await?, Proposal::Abandon(wish)).await
}

async fn reschedule(Reschedule { after, signing }: Reschedule) -> anyhow::Result<Report> {
    let client = signing.charter.connect().await?;
    let cutoff = client.charter().terms().schedule.cutoff_after(after.unwrap_or_else(Timestamp::now));
    let cutoff = cutoff.context("the charter has no cutoffs: use `gridlock charter close`")?.at;
    let calendar = witnessed(&client, |status| Some((status.open_run?, status.calendar_revision))).await;
    let (run, revision) = calendar.context("fewer than three servers answer: see `gridlock status`")?;
    signing.begin(&client, Proposal::Reschedule(Endorsed::new(Rescheduling { run, revision, cutoff }))).await
}

async fn refresh(signing: Signing) -> anyhow::Result<Report> {
    let client = signing.charter.connect().await?;
    let after = witnessed(&client, |status| Some(status.refreshed)).await;
    let after = after.context("fewer than three servers answer: see `gridlock status`")?;
    signing.begin(&client, Proposal::Refresh(Endorsed::new(Refresh { after }))).await
}

/// The last run of an amendment or an enrolment that is proposed now. Founders may enrol firms before any server runs.
async fn last_run_of_proposal(client: &Client) -> RunId {
    let is_any_up = client.statuses(Duration::from_secs(3)).await.iter().any(|(_, status)| status.is_ok());
    if !is_any_up {
        eprintln!("No server answers. Waiting {} s, in case they are restarting.", WITNESS_TIMEOUT.as_secs());
    }
    let open = witnessed(client, |status| status.open_run).await;
    if open.is_none() {
        eprintln!("warning: fewer than three servers say which run is open, so it is taken to be the first");
    }
    open.unwrap_or(RunId::FIRST).last_of_proposal()
}

/// The third highest value that the servers name, which two malicious servers cannot raise.
/// Servers that are starting are waited for, as they are when a proposal is submitted.
async fn witnessed<T: Ord>(client: &Client, value: impl Fn(Status) -> Option<T>) -> Option<T> {
    let deadline = Instant::now() + WITNESS_TIMEOUT;
    loop {
        let answers = client.statuses(Duration::from_secs(3)).await;
        let statuses: Vec<_> = answers.into_iter().filter_map(|(_, status)| status.ok()).collect();
        let up_to_date = statuses.iter().filter(|status| crate::status::saves_books(status)).count();
        if up_to_date >= QUORUM || Instant::now() > deadline {
            let mut values: Vec<T> = statuses.into_iter().filter_map(&value).collect();
            values.sort();
            return values.into_iter().nth_back(WITNESSES - 1);
        }
        tokio::time::sleep(Duration::from_millis(250)).await;
    }
}

/// Whether three servers, and so an honest one, say this. They get a moment to hear of what has just happened.
async fn is_witnessed(client: &Client, claim: impl Fn(&Status) -> bool) -> bool {
    let began = Instant::now();
    loop {
        if witnessed(client, |status| Some(claim(&status))).await == Some(true) {
            return true;
        }
        if began.elapsed() > NEWS_TIMEOUT {
            return false;
        }
        tokio::time::sleep(Duration::from_millis(250)).await;
    }
}

/// Reads the auditor's key, and checks that the charter names it.
pub fn auditor_key(charter: &Charter, path: &Path) -> anyhow::Result<SecretKey> {
    let key = load_key(path)?;
    anyhow::ensure!(
        charter.terms().auditor == Some(key.public()),
        "{}: the charter does not name this key as the auditor's",
        path.display()
    );
    Ok(key)
}

pub async fn fetch_audit(client: &Client, key: &SecretKey, run: RunId) -> anyhow::Result<Audit> {
    let bytes = client.audit(key, run).await?;
    Audit::from_bytes(&bytes).ok_or_else(|| anyhow!("the audit comes from another release"))
}

async fn audit(args: AuditArgs) -> anyhow::Result<Report> {
    let (client, run) = (args.charter.connect().await?, RunId(args.run));
    let charter = client.charter();
    let (key, currency) = (auditor_key(charter, &args.key)?, charter.terms().currency.clone());
    let Audit { total_cents, upper_bound_cents, fell_back, turnout } =
        fetch_audit(&client, &key, run).await?;
    let money = |cents: u128| format!("{} {currency}", crate::words::money(cents));
    let mut text = format!(
        "Run {run} set off {}. No valid result sets off more than {}.\nThe solver {}.",
        money(total_cents),
        money(upper_bound_cents),
        if fell_back {
            "fell back: some part of the economy did not balance, or the bound is over 1% above the total"
        } else {
            "did not fall back"
        },
    );
    if let Some(Turnout { sent, matched }) = turnout {
        let told = |it: Volume| format!("{} rows for {}", crate::words::grouped(it.rows), money(it.cents));
        text += &format!(
            "\nFirms sent {}, and {} matched. Each invoice counts in both its firms' books.",
            told(sent),
            told(matched)
        );
    }
    // JSON numbers stop at 2^64, which is 16 million invoices of the largest amount.
    let number = |cents: u128| u64::try_from(cents).map_or_else(|_| json!(cents.to_string()), Value::from);
    let json = json!({
        "run": run,
        "total_cents": number(total_cents),
        "upper_bound_cents": number(upper_bound_cents),
        "fell_back": fell_back,
        "sent_rows": turnout.map(|it| number(it.sent.rows)),
        "sent_cents": turnout.map(|it| number(it.sent.cents)),
        "matched_rows": turnout.map(|it| number(it.matched.rows)),
        "matched_cents": turnout.map(|it| number(it.matched.cents)),
    });
    Ok(Report { text, json })
}
