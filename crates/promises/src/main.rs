//! `promises`: records histories and checks them. See `docs/promises.md`.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::Context;
use clap::Parser;
use gridlock_charter::ServerId;
use gridlock_promises::check::{Verdict, check};
use gridlock_promises::faults;
use gridlock_promises::history::{self, Event, What};
use gridlock_promises::record::{Load, Recording};
use gridlock_testbed::cluster::read_operators;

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
        #[command(flatten)]
        load: Load,
    },
    /// Play firms against a running cooperative, whose faults come from outside, and check the history.
    Record {
        /// The folder that `gridlock local` made: the charter, and the keys to enrol firms and close runs.
        #[arg(long)]
        dir: PathBuf,
        /// Where to write the history.
        #[arg(long)]
        out: PathBuf,
        /// How long books are taken before each close.
        #[arg(long, default_value_t = 10)]
        intake_s: u64,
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
    gridlock_testbed::allow_many_connections();
    let verdict = match Command::parse() {
        Command::Schedule { dir, gridlock, load } => {
            let gridlock = gridlock.unwrap_or(std::env::current_exe()?.with_file_name("gridlock"));
            return schedule(&gridlock, &dir, &load).await;
        }
        Command::Record { dir, out, intake_s, liars, load } => {
            let operators = read_operators(&dir)?;
            let recording = Recording::start(&operators, &load, &liars, &out).await?;
            if let Err(error) = recording.play(Duration::from_secs(intake_s)).await {
                eprintln!("{error:#}");
            }
            check(&history::read(&out)?)?
        }
        Command::Check { history, outage } => check(&[history::read(&history)?, outage].concat())?,
    };
    println!("{verdict}");
    Ok(exit_code(&verdict))
}

async fn schedule(gridlock: &Path, dir: &Path, load: &Load) -> anyhow::Result<ExitCode> {
    anyhow::ensure!(!dir.exists(), "{} exists: give --dir a new folder", dir.display());
    let (episodes, started) = (faults::episodes(load.seed, load.nights), Instant::now());
    let words: Vec<_> =
        episodes.iter().map(|night| format!("{:?} at {:?}", night.fault, night.moment)).collect();
    let title = format!("seed {} ({})", load.seed, words.join(", "));
    let verdict =
        faults::play(gridlock, dir, load, &episodes).await.with_context(|| format!("FAILED {title}"))?;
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
