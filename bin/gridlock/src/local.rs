//! `gridlock local`: a cooperative to try things on, with all seven keys in one folder.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{anyhow, ensure};
use gridlock_client::Client;
use gridlock_cluster::Watch;
use gridlock_cluster::{Cluster, Founding, Hosts, Lifetime};
use gridlock_protocol::{Limits, ServerId, WorkerHealth, WorkerStatus};
use serde_json::json;

use crate::progress::Progress;

const STARTUP_TIMEOUT: Duration = Duration::from_secs(120);
const WORKERS_TIMEOUT: Duration = Duration::from_secs(10);

/// Which cooperative, and what to do with it.
#[derive(clap::Args)]
pub struct Args {
    /// Its folder. If there is a cooperative in it already, the servers that are down are restarted.
    #[arg(long)]
    dir: PathBuf,
    /// Stop its servers. Their folders stay.
    #[arg(long, conflicts_with_all = ["audit", "firms", "hosts"])]
    stop: bool,
    // Off by default, as in a charter, since an auditor learns totals and costs gates. `Terms::auditor` says what
    // it gains. Turn it on to try an auditor's commands. See `journal/guarantees/the-auditors-bound.md`.
    /// Name an auditor in the charter, whose key is `auditor.key` in the folder.
    #[arg(long)]
    audit: bool,
    // Off by default, as in a charter. `Terms::hides_members` says what it gains and when to turn it on.
    /// Have the charter give firms the list of members.
    #[arg(long, conflicts_with = "stop")]
    gives_members: bool,
    /// Size its limits for so many firms, as `charter assemble --firms` does.
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=i64::from(Limits::MOST_FIRMS)))]
    firms: Option<u32>,
    /// Found it for these seven machines, and start nothing. Each then needs a copy of its own folder.
    #[arg(long, value_name = "HOST,...", value_delimiter = ',')]
    hosts: Option<Vec<String>>,
    /// With --hosts: the first of the 21 ports, of which each server has three.
    #[arg(long, default_value_t = 7100, requires = "hosts")]
    first_port: u16,
    // One by default, since on one computer more only share its cores. They gain what `docs/shards.md` says where each
    // has cores and a link of its own. Give more to try workers out. See `journal/shards/shards.md`.
    /// Make each operator so many processes: its server, and workers from 1 on.
    #[arg(long, value_name = "K", value_parser = clap::value_parser!(u16).range(1..=16), conflicts_with_all = ["stop", "hosts"])]
    machines: Option<u16>,
}

pub fn run(
    Args { dir, stop, audit, gives_members, firms, hosts, first_port, machines }: Args,
    json: bool,
) -> anyhow::Result<()> {
    let seven =
        |names: Vec<String>| names.try_into().map_err(|_| anyhow!("--hosts takes exactly seven names"));
    let hosts = hosts.map(seven).transpose()?.map(|names| Hosts { names, first_port });
    let is_elsewhere = hosts.is_some();
    if Cluster::exists(&dir) {
        ensure!(
            !audit && !gives_members && firms.is_none() && !is_elsewhere,
            "{} has a charter already. Give --dir a new folder",
            dir.display()
        );
        let founded = Cluster::machines(&dir);
        ensure!(
            machines.is_none_or(|asked| usize::from(asked) == founded),
            "{} was founded with --machines {founded}. Give --dir a new folder",
            dir.display()
        );
    } else if !stop {
        let machines = machines.unwrap_or(1);
        let limits = firms.map_or_else(Limits::default, Limits::for_firms);
        Cluster::found(
            &dir,
            &Founding { limits, hosts, audited: audit, machines, gives_members, ..Founding::on_all_cores() },
        )?;
    }

    let cluster = Cluster::open(&std::env::current_exe()?, &dir, Lifetime::Detached)?;
    let (dir, charter) = (dir.display(), cluster.charter_path());
    let news = if stop {
        cluster.kill_all();
        format!("Stopped the servers in {dir}.")
    } else if is_elsewhere {
        format!("Founded. Copy {dir}/server-I to machine I, and there: gridlock server run --dir server-I")
    } else {
        crate::runtime::until_interrupted(start(&cluster))?;
        let charter = charter.display();
        format!(
            "Seven servers are running. Next:\n  \
             gridlock status --charter {charter}\n  \
             gridlock simulate --charter {charter} --invoices FILE\n  \
             gridlock local --dir {dir} --stop"
        )
    };
    if json {
        let running = ServerId::ALL.into_iter().filter(|&server| cluster.is_running(server)).count();
        println!("{}", json!({ "charter": charter, "running": running }));
    } else {
        println!("{news}");
    }
    Ok(())
}

/// Starts the servers that are down, and waits until the cooperative serves.
pub async fn start(cluster: &Cluster) -> anyhow::Result<()> {
    let _progress = Progress::start("Starting servers");
    cluster.start_all()?;
    let client = Client::new(cluster.operators().charter().clone());
    let serving = Watch::start(&client).until_serving(STARTUP_TIMEOUT).await;
    serving.map_err(|count| {
        anyhow!("only {count} of 7 servers started. Their logs end:{}", cluster.last_words(3))
    })?;
    // Or else a run that closes at once would go without the workers.
    let deadline = Instant::now() + WORKERS_TIMEOUT;
    for server in ServerId::ALL {
        let is_starting =
            |workers: Vec<WorkerStatus>| workers.iter().any(|it| it.health != WorkerHealth::Ready);
        while Instant::now() < deadline
            && client.workers(server, WORKERS_TIMEOUT).await.is_ok_and(is_starting)
        {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    }
    Ok(())
}
