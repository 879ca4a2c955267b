//! `gridlock simulate`: plays a share of an economy's firms against a running cooperative.

mod tally;

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use gridlock_book::Side;
use gridlock_client::Client;
use gridlock_cluster::read_operators;
use gridlock_cluster::{Arrivals, BookVersion, FirmOutcome, Operators, RunCosts, SimulatedFirms, Watch};
use gridlock_economies::{Books, Economy};
use gridlock_protocol::{Charter, Digest, QUORUM, RunId, SecretKey, Status};
use serde::Serialize;

use self::tally::{History, Summary, Tally};
use crate::mode_flags::ModeFlags;
use crate::progress::{Progress, follow_run};

/// Whom to play, and how.
#[derive(clap::Args)]
pub struct Args {
    /// The cooperative's charter.
    #[arg(long, value_name = "FILE")]
    charter: PathBuf,
    /// The whole economy. Every machine must have the same file.
    #[arg(long, value_name = "FILE")]
    invoices: PathBuf,
    /// Play every Nth firm, starting from the Ith. I is from 1 to N, and 0 is the same as N.
    #[arg(long, value_name = "I/N", default_value = "1/1", value_parser = part)]
    part: (usize, usize),
    /// What to do. By default: enrol if the operators' keys are at hand, send, close if moreover this is
    /// the only part, and fetch if it closed or has --out.
    #[arg(long, value_name = "STEP,...", value_delimiter = ',')]
    steps: Option<Vec<Step>>,
    /// The folder of `gridlock local` with the operators' keys. By default, the charter's folder.
    #[arg(long, value_name = "DIR")]
    operators: Option<PathBuf>,
    /// The run to close or fetch. By default the open run, or if it only fetches, the last one closed.
    #[arg(long)]
    run: Option<u64>,
    #[command(flatten)]
    mode: ModeFlags,
    /// The file's amounts already show the setoffs of this run and those before.
    #[arg(long, value_name = "RUN")]
    after_run: Option<u64>,
    /// The firms' keys derive from this text. Whoever knows it can act for them.
    #[arg(long, value_name = "TEXT", default_value = "")]
    key_phrase: String,
    /// Start this many firms a second, however slowly the servers answer.
    #[arg(long, value_name = "FIRMS", value_parser = rate)]
    rate: Option<f64>,
    // Off by default, since one machine then pays for every firm's handshakes and sockets. It gains a load like the
    // real one, and what it adds was not measured by itself. Turn it on to measure the rush before a cutoff. See
    // `journal/log/the-log.md`.
    /// Give each firm its own seven connections, as real firms have.
    #[arg(long)]
    own_connections: bool,
    /// The most firms under way at one time.
    #[arg(long, value_name = "FIRMS", default_value = "1024")]
    at_once: std::num::NonZeroUsize,
    // Off by default, since real firms send a backup. It saves traffic and disk: at `0676f64`, 398,955 books
    // without it took 69 s and 1.5 GB a server. The saving itself was not measured. Turn it on to fit a full-size
    // economy on one machine. See `journal/log/the-log.md`.
    /// Leave out the encrypted backup, in which a real firm stores names and dates.
    #[arg(long)]
    no_backup: bool,
    // Off by default, so that a run equals `rehearse` without flags. It gains the shapes, and so the cost, of real
    // firms' books. Turn it on to time a night. See `journal/measurements/the-last-nights.md`.
    /// Pad books as firms' own programs do. See the same flag of `rehearse`.
    #[arg(long, value_name = "N", default_value_t = 0)]
    usual_slots: u32,
    /// How long a firm keeps trying.
    #[arg(long, value_name = "SECONDS", default_value_t = 300)]
    timeout: u32,
    /// Write `invoice,setoff_cents` for the rows whose debtor is in this part, as the debtors fetched them.
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
    /// Write counts, times and latencies to this JSON file.
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
    /// Write one line of JSON for each firm and step: when, how long, and all that it got.
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
enum Step {
    /// Enrol the firms, with the operators' keys.
    Enrol,
    /// Have each send its book.
    Send,
    /// Close the run, with the operators' keys.
    Close,
    /// Wait for the run to be published, and have each firm fetch its statement.
    Fetch,
}

fn part(text: &str) -> Result<(usize, usize), &'static str> {
    let numbers = text.split_once('/').and_then(|(i, n)| Some((i.parse().ok()?, n.parse().ok()?)));
    numbers.filter(|&(i, n)| n > 0 && i <= n).ok_or("write it like 2/5, for the second of five parts")
}

fn rate(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|&rate| rate >= 0.001).ok_or("give a number above 0")
}

#[derive(Default, Serialize)]
struct Report {
    firms: usize,
    send: Option<Summary>,
    /// From the request to close until publication, if this process made that request.
    run_seconds: Option<f64>,
    #[serde(flatten)]
    costs: Option<RunCosts>,
    /// The one-way trips that the run waited for, as its members counted them.
    trips: Option<u64>,
    fetch: Option<Summary>,
    /// `rehearse --seed` repeats the run with this.
    seed: Option<Digest>,
}

pub fn run(args: Args, json: bool) -> anyhow::Result<()> {
    let path = &args.charter;
    let charter = gridlock_firm::load_charter(path)?;
    let operators = read_operators(args.operators.as_deref().or(path.parent()).unwrap_or(Path::new(".")));
    let steps = args.steps.clone().unwrap_or_else(|| usual_steps(&args, operators.is_ok()));
    let needs_keys = steps.contains(&Step::Enrol) || steps.contains(&Step::Close);
    let operators = needs_keys.then_some(operators).transpose();
    let operators = operators.context("enrolling and closing take the operators' keys: see --operators")?;
    let economy = Economy::read(&args.invoices)?;
    gridlock_cluster::allow_many_connections();

    let mut history = History::create(args.history.as_deref())?;
    let books = Books::of(&economy).padded_to(args.usual_slots);
    let report =
        crate::runtime::until_interrupted(play(&args, &steps, charter, operators, &books, &mut history))?;
    history.finish()?;
    let text = serde_json::to_string_pretty(&report)? + "\n";
    if let Some(path) = &args.report {
        fs::write(path, &text).with_context(|| format!("cannot write {}", path.display()))?;
    }
    if json {
        print!("{text}");
    } else {
        print_report(&report);
    }
    report.send.iter().chain(&report.fetch).try_for_each(Summary::check)
}

fn usual_steps(args: &Args, has_keys: bool) -> Vec<Step> {
    let closes = has_keys && args.part.1 == 1;
    let steps = [
        (Step::Enrol, has_keys),
        (Step::Send, true),
        (Step::Close, closes),
        (Step::Fetch, closes || args.out.is_some()),
    ];
    steps.into_iter().filter(|&(_, wanted)| wanted).map(|(step, _)| step).collect()
}

async fn play(
    args: &Args,
    steps: &[Step],
    charter: Charter,
    operators: Option<Operators>,
    books: &Books<'_>,
    history: &mut History,
) -> anyhow::Result<Report> {
    let timeout = Duration::from_secs(args.timeout.into());
    let client = Client::with_options(charter, gridlock_client::Options { timeout, connections: 2 });
    client.follow_amendments().await;
    let run = match args.run {
        Some(run) => RunId(run),
        None if steps == [Step::Fetch] => RunId((open_run(&client, timeout).await?.0 - 1).max(1)),
        None => open_run(&client, timeout).await?,
    };
    let simulated = simulated(args, books, run);
    let operators_for = |step| operators.as_ref().filter(|_| steps.contains(&step));
    let mut report = Report { firms: simulated.firms.len(), ..Report::default() };

    if let Some(operators) = operators_for(Step::Enrol) {
        let _progress = Progress::start("Enrolling firms");
        let turned_down = operators.enrol(&client, &simulated.members(client.charter())?).await?;
        let turned_down = operators.change_quotas(&client, turned_down).await?;
        ensure!(
            turned_down.is_empty(),
            "firm {} is enrolled with another key (see --key-phrase), or the charter's limits have no room for its book",
            turned_down[0].id
        );
    }
    if steps.contains(&Step::Send) {
        let mut tally = Tally::start(Step::Send, &simulated, history);
        simulated
            .send(&client, |visit| drop(tally.note(visit, |saved| serde_json::json!(saved.admission))))
            .await?;
        report.send = Some(tally.finish());
        client.linger(Duration::from_secs(5)).await;
    }
    let mut closed_at = None;
    if let Some(operators) = operators_for(Step::Close) {
        let mode = args.mode.mode();
        closed_at = Some(Instant::now());
        operators.close(&client, run, mode).await?;
    }
    if steps.contains(&Step::Fetch) {
        let costs = follow_run(&client, run, |_| {}).await;
        report.run_seconds = closed_at.map(|closed_at| (costs.published_at - closed_at).as_secs_f64());
        report.costs = Some(costs);
        report.trips = client.trips_of(run, crate::status::TIMEOUT).await;
        let (summary, seed) = fetch(&client, &simulated, run, args.out.as_deref(), history).await?;
        (report.fetch, report.seed) = (Some(summary), seed);
    }
    Ok(report)
}

fn simulated<'a>(args: &Args, books: &'a Books<'a>, run: RunId) -> SimulatedFirms<'a> {
    let (i, n) = args.part;
    SimulatedFirms {
        books,
        firms: ((i + n - 1) % n..books.member_ids().len()).step_by(n).collect(),
        master_key: SecretKey::from_bytes(&Digest::of("simulated firms", &args.key_phrase).0),
        version: BookVersion {
            sequence: run.0,
            accounts_for: args.after_run.map(RunId),
            with_backup: !args.no_backup,
        },
        arrivals: Arrivals {
            at_once: args.at_once.get(),
            rate: args.rate,
            own_connections: args.own_connections,
            own_addresses: false,
        },
    }
}

/// The middle one of five servers' answers, which lies between two honest ones.
async fn open_run(client: &Client, timeout: Duration) -> anyhow::Result<RunId> {
    let mut watch = Watch::start(client);
    let is_up = watch.until(QUORUM, |status: &Status| status.open_run.is_some(), timeout).await;
    ensure!(is_up, "fewer than {QUORUM} servers answer. `gridlock status` says which");
    let mut runs: Vec<RunId> = watch.statuses().filter_map(|status| status.open_run).collect();
    runs.sort();
    Ok(runs[runs.len() / 2])
}

async fn fetch(
    client: &Client,
    simulated: &SimulatedFirms<'_>,
    run: RunId,
    out: Option<&Path>,
    history: &mut History,
) -> anyhow::Result<(Summary, Option<Digest>)> {
    let (mut tally, mut setoffs) = (Tally::start(Step::Fetch, simulated, history), Vec::new());
    let mut seed = None;
    let on_outcome = |visit: FirmOutcome<_>| {
        let rows = simulated.books.rows_of(visit.firm);
        let told: Option<Option<gridlock_cluster::Fetched>> =
            tally.note(visit, |told| serde_json::json!(told));
        // A firm that had no book in the run had nothing set off.
        if let Some(told) = told {
            seed = seed.or(told.as_ref().map(|told| told.seed));
            let cents = told.into_iter().flat_map(|told| told.setoffs).chain(std::iter::repeat(0));
            let payables = rows.zip(cents).filter(|&((_, side), _)| side == Side::Payable);
            setoffs.extend(payables.map(|((row, _), cents)| (row, cents)));
        }
    };
    simulated.fetch(client, run, on_outcome).await?;
    let summary = tally.finish();

    if let Some(path) = out {
        let economy = simulated.books.economy();
        let is_played = |firm: u32| simulated.firms.binary_search(&(firm as usize)).is_ok();
        let left_out =
            economy.rows().iter().zip(0..).filter(|(row, _)| !row.debtor_confirms && is_played(row.debtor));
        setoffs.extend(left_out.map(|(_, place)| (place, 0)));
        setoffs.sort_unstable();
        economy.write_setoffs(path, setoffs)?;
    }
    Ok((summary, seed))
}

fn print_report(report: &Report) {
    if let Some(summary) = &report.send {
        println!("Books saved: {summary}");
    }
    if let Some(seconds) = report.run_seconds {
        println!("The run was published {seconds:.1} s after it was closed.");
    }
    if let Some(summary) = &report.fetch {
        println!("Statements fetched: {summary}");
    }
    if let Some(seed) = report.seed {
        println!("The solver's coins had the seed {seed}.");
    }
}
