//! Seeded schedules of faults, played on seven real server processes while firms are at work.
//!
//! A seed fixes the faults, their victims and the invoices. It cannot fix how real processes interleave,
//! so a failure is kept as its history and the servers' logs.

pub(crate) mod disk;
mod network;
mod night;
mod schedule;

use std::path::Path;

use fastrand::Rng;
use gridlock_cluster::{Cluster, Founding, Lifetime};
use gridlock_protocol::Limits;

use self::network::Network;
use self::night::Night;
pub use self::schedule::{Episode, Fault, Moment, episodes, snapshot_episodes};
use crate::check::{Verdict, check};
use crate::history::{self, What};
use crate::record::{Load, Recording};

/// The history's name in a schedule's folder.
const HISTORY: &str = "history.jsonl";

/// Books expire soon enough for a history to show it, and a firm may send as many as it likes. A month end
/// has time to be exact, which the checker demands.
pub fn limits() -> Limits {
    Limits { book_expiry_runs: 2, max_books_a_run: 10_000, max_further_blocks: 200, ..Limits::default() }
}

/// Founds a cooperative in `dir`, plays one night for each episode, and checks what the clients saw.
/// `binary` is `gridlock`. The load's seed chooses the victims.
pub async fn play(
    binary: &Path,
    dir: &Path,
    load: &Load,
    limits: Limits,
    episodes: &[Episode],
) -> anyhow::Result<Verdict> {
    let mut founding = Founding { audited: load.seed.is_multiple_of(2), limits, ..Founding::default() };
    founding.gives_members = load.extras;
    founding.gives_reasons = load.extras && !load.seed.is_multiple_of(5);
    Cluster::found(dir, &founding)?;
    let cluster = Cluster::open(binary, dir, Lifetime::WithUs)?;
    let needs_relays = episodes.iter().any(|episode| episode.fault.needs_relays());
    let network = if needs_relays { Some(Network::interpose(&cluster).await?) } else { None };
    cluster.start_all()?;

    let load = Load { nights: episodes.len() as u64, ..load.clone() };
    let recording = Recording::start(cluster.operators(), &load, &[], &dir.join(HISTORY)).await?;
    let mut rng = Rng::with_seed(!load.seed);
    let nights = async {
        for (run, &episode) in recording.runs().zip(episodes) {
            recording.recorder().note(What::Fault(format!("run {run}: {episode:?}")));
            Night::new(&cluster, network.as_ref(), &recording, run, episode).play(rng.fork()).await?;
        }
        anyhow::Ok(())
    };
    let outcome = match nights.await {
        Ok(()) => recording.finish().await,
        failure => {
            drop(recording);
            failure
        }
    };
    drop(cluster);
    let verdict = check(&history::read(&dir.join(HISTORY))?)?;
    // If the scenario broke off, what led to that matters more than the bare fact.
    outcome.map_err(|error| error.context(verdict.to_string()))?;
    Ok(verdict)
}
