//! `promises`: records histories and checks them. See `docs/promises.md`.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::Context;
use clap::Parser;
use gridlock_cluster::{Cluster, Founding, Hosts, read_operators};
use gridlock_promises::check::{Verdict, check};
use gridlock_promises::faults::{self, Episode};
use gridlock_promises::history::{self, Event, What};
use gridlock_promises::nights;
use gridlock_promises::record::{Load, Recording};
use gridlock_protocol::{Charter, Cutoff, CutoffRule, Limits, Schedule, ScheduleMode, ServerId};
use jiff::Timestamp;

/// Holds a cooperative to its promises. It exits with 0 only if all were kept.
#[derive(Parser)]
enum Command {
    /// Play one seed's schedule of faults on seven processes on this machine, and check the history.
    Schedule {
        /// A new folder. It is removed if all is well.
        #[arg(long)]
        dir: PathBuf,
        /// The gridlock binary. By default, the one beside this one.
        #[arg(long)]
        gridlock: Option<PathBuf>,
        /// Play the seed's schedule of the second family, which restores snapshots of running servers.
        #[arg(long)]
        snapshots: bool,
        /// The charter's `refresh_every_runs`. With 1, each fault meets a refresh of the seeds.
        #[arg(long, default_value_t = faults::limits().refresh_every_runs)]
        refresh_every_runs: u32,
        #[command(flatten)]
        load: Load,
    },
    /// Play many nights by the clock through the command line, with each firm's accounts, and check them.
    Nights {
        /// A new folder. It is removed if all is well.
        #[arg(long)]
        dir: PathBuf,
        /// The gridlock binary, of any version. By default, the one beside this one.
        #[arg(long)]
        gridlock: Option<PathBuf>,
        #[command(flatten)]
        plan: nights::Plan,
    },
    /// Check a history that `nights` has left.
    CheckNights {
        /// Its file.
        history: PathBuf,
    },
    /// Found a cooperative for `record`, with all its keys in one folder. It starts nothing.
    Found {
        /// A new folder.
        #[arg(long)]
        dir: PathBuf,
        /// The seven servers' machines.
        #[arg(long, value_delimiter = ',', required = true)]
        hosts: Vec<String>,
        /// The first of the 21 ports, of which each server has three.
        #[arg(long, default_value_t = 7100)]
        first_port: u16,
        /// Give the charter a nightly cutoff, so many seconds from now.
        #[arg(long)]
        cutoff_in_s: Option<u32>,
        /// Let the charter give reasons.
        #[arg(long)]
        gives_reasons: bool,
    },
    /// Play firms against a running cooperative, whose faults come from outside, and check the history.
    Record {
        /// The folder that `found` or `gridlock local` made: the charter, and the keys to enrol firms and close runs.
        #[arg(long)]
        dir: PathBuf,
        /// Where to write the history.
        #[arg(long)]
        out: PathBuf,
        /// How long books are taken before each close.
        #[arg(long, default_value_t = 10)]
        intake_s: u64,
        /// Leave the first run to be closed by the charter's cutoff. This machine's clock must be right.
        #[arg(long)]
        timed: bool,
        /// Servers that lie.
        #[arg(long, value_delimiter = ',', value_parser = server)]
        liars: Vec<ServerId>,
        #[command(flatten)]
        load: Load,
    },
    /// Check a history.
    Check {
        /// Its file.
        history: PathBuf,
        /// A time without five servers, in seconds since 1970 by the recorder's clock, and who was missing.
        #[arg(long, value_name = "FROM-TO:SERVER,...", value_parser = outage)]
        outage: Vec<Event>,
    },
}

#[tokio::main(worker_threads = 4)]
async fn main() -> anyhow::Result<ExitCode> {
    gridlock_cluster::allow_many_connections();
    let verdict = match Command::parse() {
        Command::Schedule { dir, gridlock, snapshots, refresh_every_runs, load } => {
            let gridlock = gridlock.unwrap_or(std::env::current_exe()?.with_file_name("gridlock"));
            let family = if snapshots { faults::snapshot_episodes } else { faults::episodes };
            let limits = Limits { refresh_every_runs, ..faults::limits() };
            return schedule(&gridlock, &dir, &load, limits, &family(load.seed, load.nights)).await;
        }
        Command::Nights { dir, gridlock, plan } => {
            let gridlock = gridlock.unwrap_or(std::env::current_exe()?.with_file_name("gridlock"));
            anyhow::ensure!(!dir.exists(), "{} exists: give --dir a new folder", dir.display());
            let verdict = nights::play(&gridlock, &dir, &plan)?;
            if verdict.violations.is_empty() {
                std::fs::remove_dir_all(dir)?;
            }
            verdict
        }
        Command::CheckNights { history } => nights::check(&nights::history::read(&history)?)?,
        Command::Found { dir, hosts, first_port, cutoff_in_s, gives_reasons } => {
            let names = hosts.try_into().ok().context("--hosts takes exactly seven names")?;
            return found(&dir, Hosts { names, first_port }, cutoff_in_s, gives_reasons)
                .map(|()| ExitCode::SUCCESS);
        }
        Command::Record { dir, out, intake_s, timed, liars, load } => {
            let operators = read_operators(&dir)?;
            let cutoff = timed.then(|| coming_cutoff(operators.charter())).transpose()?;
            let recording = Recording::start(&operators, &load, &liars, &out).await?;
            if let Err(error) = recording.play(Duration::from_secs(intake_s), cutoff).await {
                eprintln!("{error:#}");
            }
            check(&history::read(&out)?)?
        }
        Command::Check { history, outage } => check(&[history::read(&history)?, outage].concat())?,
    };
    println!("{verdict}");
    Ok(exit_code(&verdict))
}

fn found(dir: &Path, hosts: Hosts, cutoff_in_s: Option<u32>, gives_reasons: bool) -> anyhow::Result<()> {
    anyhow::ensure!(!dir.exists(), "{} exists: give --dir a new folder", dir.display());
    let mut schedule = Schedule::on_request();
    if let Some(seconds) = cutoff_in_s {
        let at = Timestamp::from_second(Timestamp::now().as_second() + i64::from(seconds))?;
        schedule.nightly = Some(CutoffRule {
            cutoff: at.to_zoned(schedule.zone().context("the charter has no time zone")?).time(),
            mode: ScheduleMode::Fixed,
        });
        println!("The cutoff is at {}.", at.as_second());
    }
    let (hosts, schedule, limits) = (Some(hosts), Some(schedule), faults::limits());
    Ok(Cluster::found(
        dir,
        &Founding {
            hosts,
            audited: true,
            gives_reasons,
            gives_members: true,
            schedule,
            limits,
            ..Founding::on_all_cores()
        },
    )?)
}

fn coming_cutoff(charter: &Charter) -> anyhow::Result<Cutoff> {
    let now = Timestamp::now();
    let is_soon = |cutoff: &Cutoff| cutoff.at < now + Duration::from_secs(3600);
    charter.terms().schedule.cutoff_after(now).filter(is_soon).context("no cutoff comes within an hour")
}

async fn schedule(
    gridlock: &Path,
    dir: &Path,
    load: &Load,
    limits: Limits,
    episodes: &[Episode],
) -> anyhow::Result<ExitCode> {
    anyhow::ensure!(!dir.exists(), "{} exists: give --dir a new folder", dir.display());
    let started = Instant::now();
    let words: Vec<_> =
        episodes.iter().map(|night| format!("{:?} at {:?}", night.fault, night.moment)).collect();
    let title = format!("seed {} ({})", load.seed, words.join(", "));
    let verdict = faults::play(gridlock, dir, load, limits, episodes)
        .await
        .with_context(|| format!("FAILED {title}"))?;
    let outcome = if verdict.violations.is_empty() { "ok" } else { "FAILED" };
    println!("{outcome} {title} in {} s: {verdict}", started.elapsed().as_secs());
    if verdict.violations.is_empty() {
        std::fs::remove_dir_all(dir)?;
    }
    Ok(exit_code(&verdict))
}

fn exit_code(verdict: &Verdict) -> ExitCode {
    if verdict.violations.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn server(text: &str) -> anyhow::Result<ServerId> {
    Ok(ServerId::new(text.parse()?)?)
}

fn outage(text: &str) -> anyhow::Result<Event> {
    let (times, servers) = text.split_once(':').context("the servers are missing")?;
    let (from, to) = times.split_once('-').context("the end is missing")?;
    let ms = |seconds: &str| seconds.parse::<f64>().map(|seconds| (1000.0 * seconds) as u64);
    let without = servers.split(',').map(server).collect::<Result<_, _>>()?;
    Ok(Event { from_ms: ms(from)?, to_ms: ms(to)?, what: What::Outage { without } })
}
