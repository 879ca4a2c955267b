//! What faulty servers cost: one night on seven real processes for each kind of fault.
//!
//! `cargo bench -p gridlock-adversary --bench faults -- [--firms N] [--layer-ms N] [--later] [SCENARIO]...`
//!
//! Every night must publish the seed that the firms' books fix, and give the setoffs of a rehearsal with it.

use std::collections::BTreeMap;
use std::fs;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use clap::{Parser, ValueEnum};
use gridlock_adversary::{PLOT_FILE, TRUCE_FILE};
use gridlock_clearing::{Coins, Job, Mode, rehearse};
use gridlock_client::{Client, Options};
use gridlock_cluster::{BookVersion, SimulatedFirms, Watch};
use gridlock_cluster::{Cluster, Founding, Lifetime};
use gridlock_economies::generate::{Kind, Recipe};
use gridlock_economies::{Books, check};
use gridlock_protocol::{Charter, Publication, RunId, RunStatus, ScheduleMode, ServerId};
use gridlock_server::Settings;
use gridlock_sharing::Seeds;
use tokio::time::sleep;

const TIMEOUT: Duration = Duration::from_secs(3600);
const PAUSE: Duration = Duration::from_secs(2);
/// How long into a run a server dies.
const DEATH_AFTER: Duration = Duration::from_secs(5);
/// Servers 1 and 2 are at fault, and server 3 is the one whom they wrong.
const CULPRITS: [ServerId; 2] = [ServerId::ALL[0], ServerId::ALL[1]];
const VICTIM: ServerId = ServerId::ALL[2];

#[derive(Parser)]
struct Args {
    /// With 30 invoices each.
    #[arg(long, default_value_t = 2000)]
    firms: u32,
    /// Every server takes at least so long for each layer of the circuit, which steadies the times on a busy machine.
    #[arg(long, default_value_t = 0)]
    layer_ms: u64,
    /// Play a healthy night first, so that the pace is known.
    #[arg(long)]
    later: bool,
    /// By default, all.
    scenarios: Vec<Scenario>,
    /// Cargo passes this.
    #[arg(long, hide = true)]
    bench: bool,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Scenario {
    AllWell,
    /// One member stops for good, without a word.
    Frozen,
    /// One member loses its disk, and is started again.
    Wiped,
    /// One server stops for 2 s in every 10.
    Pausing,
    /// One server after another does.
    Roaming,
    /// One server after another stops for 2 s in every 3.
    RoamingFast,
    /// One server waits 3 ms before each message.
    Slow,
    /// One server waits 10 ms before each message to one other.
    OneSided,
    /// Two do.
    TwoOneSided,
    /// One server sends wrong shares.
    Liar,
    /// And another dies 5 s into the run.
    LiarAndCrash,
    /// Two send wrong shares.
    TwoLiars,
    /// Two take all the time that they can.
    ForTime,
}

impl Scenario {
    /// The culprits' arguments.
    fn plots(self) -> Vec<String> {
        let (culprits, plot) = match self {
            Self::AllWell | Self::Pausing | Self::Roaming | Self::RoamingFast => return Vec::new(),
            Self::Frozen | Self::Wiped => return Vec::new(),
            Self::ForTime => {
                return CULPRITS
                    .iter()
                    .rev()
                    .map(|other| format!("--plays-for-time 95 --accomplice {other}"))
                    .collect();
            }
            Self::Slow => (1, "--delay-ms 3".into()),
            Self::OneSided => (1, format!("--delay-ms 10 --delay-only-to {VICTIM}")),
            Self::TwoOneSided => (2, format!("--delay-ms 10 --delay-only-to {VICTIM}")),
            Self::Liar | Self::LiarAndCrash => (1, "--lies wrong-shares".into()),
            Self::TwoLiars => (2, "--lies wrong-shares".into()),
        };
        vec![plot; culprits]
    }

    /// What is done to the processes from outside. Never returns.
    async fn meddle(self, cluster: &Cluster, member: ServerId) {
        let (servers, period_s) = match self {
            Self::Pausing => (&[member][..], 10),
            Self::Roaming => (&ServerId::ALL[..], 10),
            Self::RoamingFast => (&ServerId::ALL[..], 3),
            _ => (&[][..], 0),
        };
        for &server in servers.iter().cycle() {
            cluster.pause(server);
            sleep(PAUSE).await;
            cluster.resume(server);
            sleep(Duration::from_secs(period_s) - PAUSE).await;
        }
        sleep(DEATH_AFTER).await;
        match self {
            Self::LiarAndCrash => cluster.kill(&[VICTIM]),
            Self::Frozen => cluster.pause(member),
            Self::Wiped => {
                cluster.wipe(member).and_then(|()| cluster.start(member)).expect("it can start again")
            }
            _ => {}
        }
        std::future::pending().await
    }
}

struct Night {
    took: Duration,
    status: RunStatus,
    coins: Coins,
    setoffs: Vec<u64>,
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let args = Args::parse();
    let Args { firms, ref scenarios, .. } = args;
    let scenarios = if scenarios.is_empty() { Scenario::value_variants() } else { scenarios };
    let economy = Recipe::plain(Kind::Market, firms, 30 * firms as usize, 1).generate();
    let books = Books::of(&economy);
    for &scenario in scenarios {
        let Night { took, status, coins, setoffs } = loop {
            if let Some(night) = play(&args, scenario, &books).await? {
                break night;
            }
        };
        check(&economy, &setoffs)?;
        ensure!(setoffs == rehearsal(&books, coins)?, "the result differs from its rehearsal");
        println!("{scenario:?}: {took:.1?}, {} intervals redone", status.segments_redone);
        status.strikes.iter().for_each(|setback| println!("    {setback}"));
    }
    Ok(())
}

/// The coins that the books fix, from what the firms alone know. The roster is in the order of their tags.
fn expected_coins(simulated: &SimulatedFirms<'_>, charter: &Charter, run: RunId) -> anyhow::Result<Coins> {
    let mut roster = BTreeMap::new();
    for &firm in &simulated.firms {
        let (owner, book) = (simulated.owner(firm), simulated.sealed_book(charter, firm)?);
        roster.insert(owner.tag, owner.seeds(book.header().salt));
    }
    Ok(Coins { seed: Seeds::pool(roster.values(), &Publication::seed_label(run)) })
}

fn rehearsal(books: &Books<'_>, coins: Coins) -> anyhow::Result<Vec<u64>> {
    let (job, input) = books.job(Mode::Fixed, false)?;
    let job = Job { coins, ..job };
    let statements = rehearse(&job, &input, |_| {})?.statements;
    Ok(books.reconcile(&books.read_statements(&job, &statements)?)?)
}

/// Gives up if the first committee happens to leave the first liar or the victim out of a first night.
async fn play(args: &Args, scenario: Scenario, books: &Books<'_>) -> anyhow::Result<Option<Night>> {
    let dir = tempfile::tempdir()?;
    let settings = Settings { threads: Some(2), ..Settings::default() };
    Cluster::found(dir.path(), &Founding { settings, ..Founding::default() })?;
    let cluster = Cluster::open(env!("CARGO_BIN_EXE_liar").as_ref(), dir.path(), Lifetime::WithUs)?;
    let plots = scenario.plots();
    for server in ServerId::ALL {
        let lies = plots.get(server.index()).map_or("", String::as_str);
        fs::write(
            cluster.server_dir(server).join(PLOT_FILE),
            format!("--layer-ms {} {lies}", args.layer_ms),
        )?;
    }
    cluster.start_all()?;
    let operators = cluster.operators();
    let mut simulated = SimulatedFirms::everyone(books);
    let client =
        Client::with_options(operators.charter().clone(), Options { timeout: TIMEOUT, connections: 4 });
    let mut watch = Watch::start(&client);
    ensure!(watch.until_serving(TIMEOUT).await.is_ok(), "the servers did not start");
    operators.enrol(&client, &simulated.members(client.charter())?).await?;
    simulated.send(&client, |_| {}).await?;
    client.linger(Duration::from_secs(5)).await;

    let mut run = RunId::FIRST;
    if args.later {
        let truces = CULPRITS.map(|culprit| cluster.server_dir(culprit).join(TRUCE_FILE));
        truces.iter().try_for_each(|truce| fs::write(truce, ""))?;
        let began = Instant::now();
        operators.close(&client, run, ScheduleMode::Fixed).await?;
        let costs = watch.until_published(run, |_, _| {}).await;
        println!("Before {scenario:?}: {:.1?}, {} layers", costs.published_at - began, costs.layers);
        simulated.version = BookVersion { sequence: 2, accounts_for: Some(run), ..simulated.version };
        simulated.send(&client, |_| {}).await?;
        client.linger(Duration::from_secs(5)).await;
        truces.iter().try_for_each(fs::remove_file)?;
        run = run.next();
    }

    let began = Instant::now();
    operators.close(&client, run, ScheduleMode::Fixed).await?;
    let mut status = run_status(&client, run).await?;
    while status.committee.is_empty() && status.segments_redone == 0 {
        sleep(Duration::from_millis(20)).await;
        status = run_status(&client, run).await?;
    }
    let both_sit = [CULPRITS[0], VICTIM].iter().all(|server| status.committee.contains(server));
    if status.segments_redone == 0 && !both_sit && !plots.is_empty() && !args.later {
        return Ok(None);
    }
    let took = tokio::select! {
        costs = watch.until_published(run, |_, _| {}) => costs.published_at - began,
        () = scenario.meddle(&cluster, status.committee.first().copied().unwrap_or(CULPRITS[0])) => unreachable!("meddling never ends"),
    };

    ServerId::ALL.into_iter().filter(|&it| cluster.is_running(it)).for_each(|it| cluster.resume(it));
    let mut visits = Vec::new();
    simulated.fetch(&client, run, |visit| visits.push(visit)).await?;
    visits.sort_by_key(|visit| visit.firm);
    let told = visits.into_iter().map(|visit| visit.outcome?.context("a firm was left out"));
    let told = told.collect::<anyhow::Result<Vec<_>>>()?;
    let coins = expected_coins(&simulated, client.charter(), run)?;
    ensure!(told.iter().all(|told| told.seed.0 == coins.seed), "the published seed is not the books'");
    let setoffs = books.reconcile(&Vec::from_iter(told.into_iter().map(|told| told.setoffs)))?;
    Ok(Some(Night { took, status: run_status(&client, run).await?, coins, setoffs }))
}

/// As the last server sees it, which is honest.
async fn run_status(client: &Client, run: RunId) -> anyhow::Result<RunStatus> {
    let status = client.status(ServerId::ALL[ServerId::COUNT - 1], TIMEOUT).await?;
    Ok(status.run.filter(|it| it.run == run).unwrap_or(RunStatus::new(run)))
}
