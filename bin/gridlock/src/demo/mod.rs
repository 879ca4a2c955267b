//! `gridlock demo`: a whole night on one machine, with real servers and real clients.

mod summary;

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use gridlock_clearing::Coins;
use gridlock_client::Client;
use gridlock_cluster::{Cluster, Founding, Lifetime};
use gridlock_cluster::{Fetched, FirmOutcome, RunCosts, SimulatedFirms};
use gridlock_economies::generate::{Kind, Recipe, Variations};
use gridlock_economies::{Books, Economy, check, optimum};
use gridlock_protocol::{Limits, RunId, ServerId};
use serde::Serialize;

use crate::cash::Cash;
use crate::outcome::{Circuit, Options, Outcome};
use crate::progress::{Progress, follow_run};
use crate::words::grouped;

const RUN: RunId = RunId::FIRST;
/// Somebody may be killing servers on purpose, and the demo waits for them to come back.
const TIMEOUT: Duration = Duration::from_secs(24 * 3600);
/// The optimum is worked out in the clear where that takes about a second.
const MAX_ROWS_TO_SOLVE: usize = 1_500_000;
/// Marks a folder as a demo's own, and so safe to clear for the next.
const PROGRESS: &str = "progress";
/// This file is there while a demo erases or founds its cooperative, so that the next knows whose the remains are.
const FOUNDING: &str = "demo-is-founding";

/// What to demonstrate.
#[derive(clap::Args)]
pub struct Args {
    /// The economy, as CSV: invoice,debtor,creditor,amount_cents. Without it, a small one is made up.
    #[arg(long, value_name = "FILE")]
    invoices: Option<PathBuf>,
    #[command(flatten)]
    options: Options,
    /// Keep the servers' folders here, and not in a temporary folder.
    #[arg(long)]
    dir: Option<PathBuf>,
    // One by default, since on one computer more only share its cores. They gain what `docs/shards.md` says where each
    // has cores and a link of its own. Give more to try workers out. See `journal/shards/shards.md`.
    /// Make each operator so many processes: its server, and workers from 1 on.
    #[arg(long, value_name = "K", default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..=16))]
    machines: u16,
}

#[derive(Serialize)]
struct Report {
    #[serde(flatten)]
    outcome: Outcome,
    /// By the plaintext solver, for small economies.
    optimum_cents: Option<u128>,
    #[serde(skip_serializing_if = "Option::is_none")]
    optimum_without_cash_cents: Option<u128>,
    send_seconds: f64,
    run_seconds: f64,
    fetch_seconds: f64,
    bytes_sent_max: u64,
    peak_rss_bytes_max: u64,
    #[serde(flatten)]
    costs: RunCosts,
}

pub fn run(Args { invoices, mut options, dir, machines }: Args, json: bool) -> anyhow::Result<()> {
    options.check()?;
    options.audit |= invoices.is_none();
    let economy = invoices.as_deref().map_or_else(|| Ok(small_economy()), Economy::read)?;
    let with_fund = options.with_a_fund(&economy);
    let books = Books::of(with_fund.as_ref().unwrap_or(&economy));
    let scratch;
    let dir = match &dir {
        Some(dir) => dir,
        None => {
            scratch = tempfile::Builder::new().prefix("gridlock-demo-").tempdir()?;
            scratch.path()
        }
    };

    clear_earlier_demo(dir)?;
    // Whoever gives the economy chooses the size of the run.
    let limits = Limits {
        max_further_blocks: options.max_blocks,
        max_run_slots: u32::MAX,
        max_kept_megabytes: u32::MAX,
        ..Limits::default()
    };
    Cluster::found(dir, &Founding { audited: options.audit, limits, machines, ..Founding::on_all_cores() })?;
    write_progress(dir, 0.0)?;
    fs::remove_file(dir.join(FOUNDING))?;
    let cluster = Cluster::open(&std::env::current_exe()?, dir, Lifetime::WithUs)?;
    let night = Night { cluster: &cluster, dir, books: &books, options: &options, narrate: !json };
    let (setoffs, mut report) = crate::runtime::until_interrupted(night.play())?;
    drop(cluster);
    if let Some(with_fund) = &with_fund {
        let cash = Cash::of(&economy, with_fund, &setoffs);
        report.optimum_cents = report.optimum_cents.map(|best| best - cash.nominal.cleared_cents);
        report.optimum_without_cash_cents = report.optimum_cents.map(|_| optimum::total_cents(&economy));
        report.outcome.leave_out(cash, &economy);
    }

    let text = options.write(&economy, &setoffs, &report)?;
    if json {
        print!("{text}");
    } else {
        summary::print(&report);
        match &report.outcome.cash {
            Some(cash) => summary::print_a_statement_with(cash, &economy, &setoffs),
            None => summary::print_a_statement(&books, &setoffs),
        }
    }
    report.outcome.warn();
    Ok(())
}

/// Small enough for two cores, and untidy enough to show that unconfirmed invoices are left out.
fn small_economy() -> Economy {
    let variations = Variations { no_shows: 0.03, disagree: 0.01, ..Variations::default() };
    Recipe { variations, ..Recipe::plain(Kind::Market, 60, 1_500, 1) }.generate()
}

fn clear_earlier_demo(dir: &Path) -> anyhow::Result<()> {
    let was_interrupted = dir.join(FOUNDING).exists();
    let is_free = if Cluster::exists(dir) {
        let earlier = Cluster::open(&std::env::current_exe()?, dir, Lifetime::Detached)?;
        let is_running = ServerId::ALL.into_iter().any(|server| earlier.is_running(server));
        (was_interrupted || dir.join(PROGRESS).exists()) && !is_running
    } else {
        was_interrupted || !Cluster::has_remains(dir)
    };
    ensure!(is_free, "{} holds a cooperative that is in use. Give --dir a new folder", dir.display());
    let marked = fs::create_dir_all(dir).and_then(|()| fs::write(dir.join(FOUNDING), ""));
    marked.with_context(|| format!("cannot write to {}", dir.display()))?;
    Ok(Cluster::erase(dir)?)
}

/// Replaces the file whole, so that a reader never finds half a number.
fn write_progress(dir: &Path, progress: f64) -> anyhow::Result<()> {
    let (partial, path) = (dir.join("progress.partial"), dir.join(PROGRESS));
    fs::write(&partial, format!("{progress:.4}\n"))
        .and_then(|()| fs::rename(&partial, &path))
        .with_context(|| format!("cannot write {}", path.display()))
}

struct Night<'a> {
    cluster: &'a Cluster,
    dir: &'a Path,
    books: &'a Books<'a>,
    options: &'a Options,
    narrate: bool,
}

impl Night<'_> {
    async fn play(&self) -> anyhow::Result<(Vec<u64>, Report)> {
        let (economy, operators) = (self.books.economy(), self.cluster.operators());
        let options = gridlock_client::Options { timeout: TIMEOUT, connections: 4 };
        let client = Client::with_options(operators.charter().clone(), options);
        let simulated = SimulatedFirms::everyone(self.books);
        let (firms, invoices) =
            (grouped(simulated.firms.len() as u128), grouped(economy.rows().len() as u128));

        crate::local::start(self.cluster).await?;
        self.say("Started 7 servers, each with its own keys, disk and sockets.");
        self.enrol(&client, &simulated).await?;
        let began = Instant::now();
        self.send(&client, &simulated).await?;
        let send_seconds = began.elapsed().as_secs_f64();
        self.say(&format!(
            "{firms} firms split their books of {invoices} invoices and sent them: {send_seconds:.1} s."
        ));

        let began = Instant::now();
        let costs = self.clear(&client).await?;
        let run_seconds = (costs.published_at - began).as_secs_f64();
        self.say(&format!("The servers cleared them on shares and published the run: {run_seconds:.1} s."));

        let began = Instant::now();
        let told = self.fetch(&client, &simulated).await?;
        let fetch_seconds = began.elapsed().as_secs_f64();
        self.say(&format!("Each firm fetched its own statement: {fetch_seconds:.1} s."));

        ensure!(
            told.iter().all(|other| other.publication == told[0].publication),
            "run {RUN} has two results"
        );
        let circuit = Circuit {
            audit: operators.audit(&client, RUN).await?,
            is_bounded: true,
            certified: told.first().and_then(|told| told.certified),
            coins: Coins { seed: told.first().map_or([0; 32], |told| told.seed.0) },
            blocks: told.first().map_or(0, |told| told.blocks),
            and_gates: costs.and_gates,
            layers: costs.layers,
            trips: client.trips_of(RUN, crate::status::TIMEOUT).await,
        };
        let setoffs = self.books.reconcile(&told.into_iter().map(|told| told.setoffs).collect::<Vec<_>>())?;
        let totals = check(economy, &setoffs).context("the result is wrong. Please report this bug")?;
        let solve = || optimum::total_cents(economy);
        let report = Report {
            outcome: Outcome::new(economy, totals, circuit)?,
            optimum_cents: (economy.rows().len() <= MAX_ROWS_TO_SOLVE).then(solve),
            optimum_without_cash_cents: None,
            send_seconds,
            run_seconds,
            fetch_seconds,
            bytes_sent_max: costs.bytes_sent.into_iter().fold(0, u64::max),
            peak_rss_bytes_max: costs.peak_rss_bytes.into_iter().fold(0, u64::max),
            costs,
        };
        Ok((setoffs, report))
    }

    async fn enrol(&self, client: &Client, simulated: &SimulatedFirms<'_>) -> anyhow::Result<()> {
        let _progress = Progress::start("Enrolling firms");
        let turned_down =
            self.cluster.operators().enrol(client, &simulated.members(client.charter())?).await?;
        match turned_down.first() {
            Some(member) => bail!("the servers would not enrol firm {}", member.id),
            None => Ok(()),
        }
    }

    async fn send(&self, client: &Client, simulated: &SimulatedFirms<'_>) -> anyhow::Result<()> {
        let mut gathering = Gathering::new("Sending books", simulated);
        simulated.send(client, |visit| gathering.note(visit.map(|saved| saved.admission.run))).await?;
        ensure!(gathering.finish()?.iter().all(|&run| run == RUN), "a receipt names the wrong run");
        client.linger(Duration::from_secs(5)).await;
        Ok(())
    }

    async fn clear(&self, client: &Client) -> anyhow::Result<RunCosts> {
        let mode = self.options.mode.mode();
        let mut written = 0.0;
        let report = |done: f64| {
            // A write that fails is tried again with the next news.
            if done > written && write_progress(self.dir, done).is_ok() {
                written = done;
            }
        };
        let published = async { Ok(follow_run(client, RUN, report).await) };
        Ok(tokio::try_join!(self.cluster.operators().close(client, RUN, mode), published)?.1)
    }

    async fn fetch(&self, client: &Client, simulated: &SimulatedFirms<'_>) -> anyhow::Result<Vec<Fetched>> {
        let mut gathering = Gathering::new("Fetching statements", simulated);
        simulated.fetch(client, RUN, |visit| gathering.note(visit)).await?;
        gathering.finish()?.into_iter().collect::<Option<_>>().context("a saved book was left out of the run")
    }

    fn say(&self, news: &str) {
        if self.narrate {
            println!("{news}");
        }
    }
}

/// Collects one outcome from every firm, and shows how many are in.
struct Gathering<'a, T> {
    firms: &'a [String],
    visits: Vec<FirmOutcome<T>>,
    progress: Progress,
}

impl<'a, T> Gathering<'a, T> {
    fn new(stage: &'static str, simulated: &SimulatedFirms<'a>) -> Self {
        Self {
            firms: simulated.books.economy().firms(),
            visits: Vec::new(),
            progress: Progress::start(stage),
        }
    }

    fn note(&mut self, visit: FirmOutcome<T>) {
        self.visits.push(visit);
        self.progress.set(self.visits.len() as f64 / self.firms.len() as f64);
    }

    /// The outcomes in the firms' order.
    fn finish(mut self) -> anyhow::Result<Vec<T>> {
        self.visits.sort_by_key(|visit| visit.firm);
        let outcome =
            |visit: FirmOutcome<T>| visit.outcome.with_context(|| format!("firm {}", self.firms[visit.firm]));
        self.visits.into_iter().map(outcome).collect()
    }
}
