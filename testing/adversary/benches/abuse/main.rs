//! A night on seven real processes, with 100 hostile firms and two hostile servers doing their worst.
//!
//! `cargo bench -p gridlock-adversary --bench abuse -- [--only ATTACK,...]`
//!
//! It passes if 99% of the honest firms save within 2 s, the run is published, and 99% fetch their statements.
//! It needs Linux, for its many loopback addresses.

mod firms;

use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{env, fs, io};

use anyhow::{Context, bail, ensure};
use clap::Parser;
use futures::future::{join_all, try_join_all};
use gridlock_adversary::PLOT_FILE;
use gridlock_client::{Client, Options};
use gridlock_cluster::{Arrivals, FirmOutcome, SimulatedFirms, Watch};
use gridlock_cluster::{Cluster, Founding, Lifetime, read_operators};
use gridlock_economies::Books;
use gridlock_economies::generate::{Kind, Recipe};
use gridlock_protocol::{Charter, Health, Limits, Member, RunId, SERVERS, ScheduleMode, ServerId};
use gridlock_server::Settings;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::process::{Child, Command};
use tokio::time::{sleep, timeout};

use self::firms::{Attack, Firm};

const HOSTILE_FIRMS: u8 = 100;
/// They are spread over processes, so that neither their sockets nor their work burden the honest firms'.
const HOSTILE_PROCESSES: u8 = 4;
const HONEST: [ServerId; 5] = *ServerId::ALL.first_chunk().expect("there are seven");
const LIARS: [ServerId; 2] = *ServerId::ALL.last_chunk().expect("there are seven");
const SAVE_TIME: Duration = Duration::from_secs(2);
const PASS_MARK: f64 = 0.99;
const INVOICES_A_FIRM: usize = 30;
/// The default cap on a run, for each of 400,000 firms.
const RUN_SLOTS_A_FIRM: u32 = 180;
/// How long the attack goes on before the first honest firm comes.
const HEAD_START: Duration = Duration::from_secs(15);
const FIRM_PATIENCE: Duration = Duration::from_secs(30);
const OPERATOR_PATIENCE: Duration = Duration::from_secs(120);

#[derive(Parser)]
struct Load {
    /// Honest firms, with 30 invoices each on average.
    #[arg(long, default_value_t = 2000)]
    firms: u32,
    /// How many of them come each second, each on connections of its own.
    #[arg(long, default_value_t = 100.0)]
    rate: f64,
    /// Each honest firm calls from an address of its own. By default all share one, as if behind one gateway.
    #[arg(long)]
    own_addresses: bool,
    /// Only these attacks. By default, all at once.
    #[arg(long, value_delimiter = ',')]
    only: Vec<Attack>,
    /// All attacks but these.
    #[arg(long, value_delimiter = ',')]
    without: Vec<Attack>,
    /// Stop once the honest firms have saved.
    #[arg(long)]
    saves_only: bool,
    /// Runs that are published before the attack.
    #[arg(long, default_value_t = 5)]
    kept_runs: u64,
    /// Each hostile firm's, in slots. The cap on a run is raised by them.
    #[arg(long, default_value_t = 8192)]
    quota: u32,
    /// How often each hostile firm sends a book.
    #[arg(long, default_value_t = 10)]
    seconds_a_book: u64,
    /// From each hostile firm to each honest server.
    #[arg(long, default_value_t = 200)]
    questions_a_second: usize,
    /// The test fails if the run is not published in so many seconds.
    #[arg(long, default_value_t = 900)]
    run_seconds: u64,
    /// Or if an honest server takes more disk.
    #[arg(long, default_value_t = 4096)]
    disk_mib: u64,
    /// For the processes that play hostile firms: the cooperative's folder, and which process this is.
    #[arg(long, hide = true)]
    hostile_in: Option<PathBuf>,
    #[arg(long, hide = true, default_value_t = 0)]
    process: u8,
    /// Cargo passes this.
    #[arg(long, hide = true)]
    bench: bool,
}

impl Load {
    fn has(&self, attack: Attack) -> bool {
        (self.only.is_empty() || self.only.contains(&attack)) && !self.without.contains(&attack)
    }

    /// The arguments of the first or second liar. Neither gives a true receipt.
    fn plot(&self, place: usize) -> String {
        let parts = [
            (Attack::Entries, ["--costly-entries", "--costly-entries --reincarnates"][place]),
            (Attack::Stalls, ["--block-delay-ms 500", "--block-delay-ms 5000"][place]),
            (Attack::Pulls, "--pulls --lies jammer"),
        ];
        let parts: Vec<_> =
            parts.into_iter().filter(|&(attack, _)| self.has(attack)).map(|it| it.1).collect();
        format!("--lies false-receipts --accomplice {} {}", LIARS[1 - place], parts.join(" "))
    }
}

fn main() -> anyhow::Result<()> {
    let load = Load::parse();
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build()?;
    match &load.hostile_in {
        Some(dir) => runtime.block_on(be_hostile(dir, &load)),
        None => runtime.block_on(test(&load)),
    }
}

/// Goes on until the parent has gone.
async fn be_hostile(dir: &Path, load: &Load) -> anyhow::Result<()> {
    std::thread::spawn(|| {
        io::copy(&mut io::stdin(), &mut io::sink()).ok();
        std::process::exit(0);
    });
    let charter = Arc::new(read_operators(dir)?.charter().clone());
    let numbers = (0..HOSTILE_FIRMS).filter(|number| number / 2 % HOSTILE_PROCESSES == load.process);
    join_all(numbers.map(async |number| Firm { charter: charter.clone(), number }.attack(load).await)).await;
    Ok(())
}

async fn test(load: &Load) -> anyhow::Result<()> {
    let dir = tempfile::tempdir()?;
    let max_run_slots = RUN_SLOTS_A_FIRM * load.firms + load.quota * u32::from(HOSTILE_FIRMS);
    let founding = Founding {
        limits: Limits { max_run_slots, ..Limits::default() },
        settings: Settings { threads: Some(4), ..Settings::default() },
        ..Founding::default()
    };
    Cluster::found(dir.path(), &founding)?;
    let cluster = Cluster::open(env!("CARGO_BIN_EXE_liar").as_ref(), dir.path(), Lifetime::WithUs)?;
    let options = Options { timeout: OPERATOR_PATIENCE, ..Options::default() };
    let client = Client::with_options(cluster.operators().charter().clone(), options);
    let economy =
        Recipe::plain(Kind::Market, load.firms, INVOICES_A_FIRM * load.firms as usize, 1).generate();
    let books = Books::of(&economy);
    let arrivals = Arrivals {
        at_once: 2000,
        rate: Some(load.rate),
        own_connections: true,
        own_addresses: load.own_addresses,
    };
    let simulated = SimulatedFirms { arrivals, ..SimulatedFirms::everyone(&books) };

    // The honest firms share what the hostile ones' quotas leave.
    let mut terms = client.charter().terms().clone();
    terms.limits.max_run_slots = RUN_SLOTS_A_FIRM * load.firms;
    let members = simulated.members(&Charter::new(terms)?)?;
    let prepared = timeout(5 * OPERATOR_PATIENCE, prepare(load, &cluster, &client, &members)).await;
    prepared.context("the preparation took too long")?.with_context(|| cluster.last_words(8))?;
    let attackers = (0..HOSTILE_PROCESSES).map(|process| start_attacker(dir.path(), process));
    let mut attackers = attackers.collect::<io::Result<Vec<_>>>()?;

    let mut peaks = Peaks::default();
    let outcome = tokio::select! {
        outcome = night(load, &cluster, &client, &simulated) => outcome,
        failure = peaks.follow(load, &cluster) => Err(failure),
    };
    println!("honest servers' peak memory: {:?} MiB", peaks.memory_mib);
    println!("honest servers' peak disk: {:?} MiB", peaks.disk_mib);
    println!("the machine's load: {}", fs::read_to_string("/proc/loadavg")?.trim());
    if env::var_os("GRIDLOCK_LOG").is_some() || !ServerId::ALL.iter().all(|&it| cluster.is_running(it)) {
        eprintln!("{}", cluster.last_words(20));
    }
    for attacker in &mut attackers {
        ensure!(attacker.try_wait()?.is_none(), "hostile firms gave up, so the test shows nothing");
    }
    ensure!(LIARS.iter().all(|&it| cluster.is_running(it)), "a liar died, so the test shows nothing");
    cluster.kill(&ServerId::ALL);
    outcome
}

/// Enrols everybody, publishes the runs to ask about, and turns two servers into liars.
async fn prepare(load: &Load, cluster: &Cluster, client: &Client, honest: &[Member]) -> anyhow::Result<()> {
    let (operators, mut watch) = (cluster.operators(), Watch::start(client));
    let charter = Arc::new(client.charter().clone());
    let hostile: Vec<_> =
        (0..HOSTILE_FIRMS).map(|number| Firm { charter: charter.clone(), number }).collect();
    let member = |firm: &Firm| Member {
        id: firm.id(),
        key: firm.owner().key.public(),
        max_slots: load.quota,
        ..honest[0].clone()
    };
    let all_serve = async |watch: &mut Watch| {
        watch.until(SERVERS, |status| status.health == Health::Serving, OPERATOR_PATIENCE).await
    };
    cluster.start_all()?;
    ensure!(all_serve(&mut watch).await, "the servers did not start");
    let (latecomers, founders) = honest.split_at(4);
    let founders: Vec<_> = hostile.iter().map(member).chain(founders.iter().cloned()).collect();
    ensure!(operators.enrol(client, &founders).await?.is_empty());
    try_join_all(hostile.iter().map(async |firm| client.save(&firm.first_book()).await)).await?;
    for run in (1..=load.kept_runs).map(RunId) {
        operators.close(client, run, ScheduleMode::Fixed).await?;
        watch.until_published(run, |_, _| {}).await;
    }

    cluster.kill(&LIARS);
    for (place, liar) in LIARS.into_iter().enumerate() {
        fs::write(cluster.server_dir(liar).join(PLOT_FILE), load.plot(place))?;
    }
    cluster.start_all()?;
    ensure!(all_serve(&mut watch).await, "the liars did not return");
    // These give the liars a short enrolment to repeat.
    for member in latecomers.chunks(1) {
        ensure!(operators.enrol(client, member).await?.is_empty());
    }
    println!("{} runs are published, and the attack begins", load.kept_runs);
    Ok(())
}

fn start_attacker(dir: &Path, process: u8) -> io::Result<Child> {
    let mut command = Command::new(env::current_exe()?);
    command.args(env::args_os().skip(1)).arg("--hostile-in").arg(dir).arg(format!("--process={process}"));
    command.stdin(Stdio::piped()).kill_on_drop(true).spawn()
}

async fn night(
    load: &Load,
    cluster: &Cluster,
    client: &Client,
    simulated: &SimulatedFirms<'_>,
) -> anyhow::Result<()> {
    let (run, firms) = (RunId(load.kept_runs + 1), client.with_timeout(FIRM_PATIENCE));
    sleep(HEAD_START).await;
    let mut saves = Vec::new();
    simulated.send(&firms, |visit| saves.push(visit.map(|_| true))).await?;
    let saved = report("saved within 2 s", saves, SAVE_TIME);
    if load.saves_only {
        ensure!(saved >= PASS_MARK, "under 99% of the honest firms saved in time");
        return Ok(());
    }

    let began = Instant::now();
    let publication = async {
        cluster
            .operators()
            .close(client, run, ScheduleMode::Fixed)
            .await
            .context("the run was not closed")?;
        anyhow::Ok(Watch::start(client).until_published(run, |_, _| {}).await)
    };
    let Ok(costs) = timeout(Duration::from_secs(load.run_seconds), publication).await else {
        let status = client.status(HONEST[4], FIRM_PATIENCE).await.map(|status| status.run);
        bail!("the run was not published in time: {status:#?}");
    };
    let costs = costs?;
    println!(
        "published after {:.0?}, with {} intervals redone",
        costs.published_at - began,
        costs.segments_redone
    );

    let mut fetches = Vec::new();
    simulated.fetch(&firms, run, |visit| fetches.push(visit.map(|told| told.is_some()))).await?;
    let fetched = report("fetched", fetches, Duration::MAX);
    ensure!(saved >= PASS_MARK && fetched >= PASS_MARK, "under 99% of the honest firms were served");
    println!("passed");
    Ok(())
}

/// Gives the share of firms that got what they came for in time, and prints why the others did not.
fn report(what: &str, visits: Vec<FirmOutcome<bool>>, limit: Duration) -> f64 {
    let mut latencies: Vec<_> = visits.iter().map(|visit| visit.latency).collect();
    latencies.sort();
    let mut failures = BTreeMap::<String, usize>::new();
    for visit in visits {
        let failure = match visit.outcome {
            Ok(true) if visit.latency <= limit => continue,
            Ok(true) => "too late".into(),
            Ok(false) => "not in the run".into(),
            Err(error) => error.to_string().chars().take(200).collect(),
        };
        *failures.entry(failure).or_default() += 1;
    }
    let share = 1.0 - failures.values().sum::<usize>() as f64 / latencies.len() as f64;
    let [median, high, most] = [50, 99, 100].map(|percent| latencies[(latencies.len() - 1) * percent / 100]);
    println!(
        "{what}: {:.2}% (median {median:.2?}, 99th percentile {high:.2?}, most {most:.2?})",
        100.0 * share
    );
    let mut failures: Vec<_> = failures.into_iter().map(|(failure, count)| (count, failure)).collect();
    failures.sort();
    failures.iter().rev().take(5).for_each(|(count, failure)| println!("    {count}: {failure}"));
    share
}

#[derive(Default)]
struct Peaks {
    memory_mib: [u64; HONEST.len()],
    disk_mib: [u64; HONEST.len()],
}

impl Peaks {
    /// Returns only if an honest server dies, or takes too much disk.
    async fn follow(&mut self, load: &Load, cluster: &Cluster) -> anyhow::Error {
        loop {
            for (place, server) in HONEST.into_iter().enumerate() {
                if let Some(kib) = peak_memory_kib(&cluster.server_dir(server)) {
                    self.memory_mib[place] = kib >> 10;
                }
                self.disk_mib[place] =
                    self.disk_mib[place].max(bytes_on_disk(&cluster.server_dir(server)) >> 20);
                if !cluster.is_running(server) {
                    return anyhow::anyhow!("server {server} died");
                }
                if self.disk_mib[place] > load.disk_mib {
                    return anyhow::anyhow!("server {server} took over {} MiB of disk", load.disk_mib);
                }
            }
            sleep(Duration::from_millis(500)).await;
        }
    }
}

/// From the kernel, since a server under attack may not answer.
fn peak_memory_kib(server_dir: &Path) -> Option<u64> {
    let pid = fs::read_to_string(server_dir.join("pid")).ok()?;
    let status = fs::read_to_string(format!("/proc/{}/status", pid.trim())).ok()?;
    status.lines().find_map(|line| line.strip_prefix("VmHWM:"))?.split_whitespace().next()?.parse().ok()
}

fn bytes_on_disk(path: &Path) -> u64 {
    match fs::read_dir(path) {
        Ok(files) => files.flatten().map(|file| bytes_on_disk(&file.path())).sum(),
        Err(_) => fs::metadata(path).map_or(0, |file| file.blocks() * 512),
    }
}
