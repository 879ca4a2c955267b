//! One night: the firms' and operators' business, and beside it one fault.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, bail};
use fastrand::Rng;
use gridlock_cluster::Cluster;
use gridlock_protocol::{RunId, RunStatus, ServerId};
use tokio::sync::watch;
use tokio::task::block_in_place;
use tokio::time::{sleep, timeout};

use super::{Episode, Fault, Moment, Network, disk};
use crate::history::{Run, What};
use crate::record::Recording;

/// Long enough for most firms to send a book that accounts for last night.
const INTAKE: Duration = Duration::from_millis(1500);
/// There are many ways to damage a disk, and a restart is quick.
const MORE_DAMAGE: usize = 7;
const SNAPSHOTS: usize = 3;
const PAUSE: Duration = Duration::from_secs(2);

/// How far the night's business has come.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    Intake,
    Closing,
    Fetched,
}

pub(super) struct Night<'a> {
    cluster: &'a Cluster,
    network: Option<&'a Network>,
    recording: &'a Recording<'a>,
    run: Run,
    episode: Episode,
    stage: watch::Sender<Stage>,
}

impl<'a> Night<'a> {
    pub fn new(
        cluster: &'a Cluster,
        network: Option<&'a Network>,
        recording: &'a Recording<'a>,
        run: Run,
        episode: Episode,
    ) -> Self {
        Self { cluster, network, recording, run, episode, stage: watch::Sender::new(Stage::Intake) }
    }

    /// At the end all seven are up again, and say that they have caught up.
    pub async fn play(self, rng: Rng) -> anyhow::Result<()> {
        self.recording.until_sent().await?;
        if self.episode.fault == Fault::RollBack {
            self.back_up(&ServerId::ALL).await?;
            sleep(INTAKE).await;
        }
        let business = async {
            sleep(INTAKE).await;
            self.stage.send_replace(Stage::Closing);
            self.recording.close(self.run).await?;
            self.recording.until_fetched(self.run).await?;
            self.stage.send_replace(Stage::Fetched);
            Ok(())
        };
        let (_, down) = tokio::try_join!(business, self.trouble(rng))?;
        if let Some(network) = self.network {
            network.heal();
        }
        self.start(&down)?;
        self.catch_up(&ServerId::ALL).await
    }

    /// Plays the fault, and returns the servers that it leaves dead. Any other death is the server's own.
    async fn trouble(&self, mut rng: Rng) -> anyhow::Result<Vec<ServerId>> {
        self.until(self.episode.moment).await?;
        let order = self.victims(&mut rng);
        let (two, two_others) = (&order[..2], &order[2..4]);
        match self.episode.fault {
            Fault::KillTwo => {
                self.kill(&two[..1]);
                sleep(Duration::from_millis(rng.u64(..2000) * rng.u64(..2))).await;
                self.kill(&two[1..]);
                self.note(What::Crashes { run: self.run, count: 2 });
                return Ok(two.into());
            }
            Fault::KillAll => {
                for count in 1..=3 {
                    self.note(What::Crashes { run: self.run, count });
                    self.kill(&order);
                    self.start(&order)?;
                    sleep(Duration::from_millis(rng.u64(..4000))).await;
                }
            }
            Fault::Churn => self.churn(&mut rng).await?,
            Fault::Pauses => self.pauses(|| order[0], 4 * PAUSE).await,
            Fault::RoamingPauses => self.pauses(|| order[rng.usize(..order.len())], Duration::ZERO).await,
            Fault::Outage => self.outage(&order[..rng.usize(3..=5)], &mut rng).await?,
            Fault::WipeTwo => {
                self.replace_disks(two).await?;
                self.wipe(two_others)?;
                return Ok(two_others.into());
            }
            Fault::ReplaceAll => {
                for pair in order.chunks(2) {
                    self.replace_disks(pair).await?;
                }
            }
            Fault::RollBack | Fault::Damage => {
                self.spoil_disks(two, &mut rng).await?;
                for _ in 0..if self.episode.fault == Fault::Damage { MORE_DAMAGE } else { 0 } {
                    self.spoil_disks(&self.victims(&mut rng)[..2], &mut rng).await?;
                }
                self.kill(two_others);
                return Ok(two_others.into());
            }
            Fault::Snapshots => {
                for _ in 0..SNAPSHOTS {
                    self.revert(&self.victims(&mut rng)[..2], &mut rng).await?;
                }
                self.kill(two_others);
                return Ok(two_others.into());
            }
            Fault::CutTwo => self.cut_off(two, &mut rng)?,
            Fault::Split => {
                self.cut_off(&order[..3], &mut rng)?;
                self.hold_outage(&order[..3], &mut rng).await;
                self.network()?.heal();
            }
            Fault::Flapping => self.flap(&mut rng).await?,
        }
        Ok(Vec::new())
    }

    async fn until(&self, moment: Moment) -> anyhow::Result<()> {
        let reached = |is_far: &dyn Fn(&RunStatus) -> bool| {
            self.recording.statuses().iter().flatten().any(|status| {
                let run = status.run.as_ref().filter(|run| run.run.0 == self.run);
                status.published >= Some(RunId(self.run)) || run.is_some_and(is_far)
            })
        };
        let has_come = || match moment {
            Moment::Intake => true,
            Moment::Close => *self.stage.borrow() >= Stage::Closing,
            Moment::Progress(percent) => reached(&|run| 100.0 * run.progress >= f64::from(percent)),
            Moment::Release => reached(&|run| run.phase.starts_with("releasing")),
            Moment::Publication => reached(&|_| false),
        };
        self.recording.until(&format!("reaching {moment:?} of run {}", self.run), has_come).await
    }

    /// All seven in a random order. Half the time, those that compute or have published come first.
    /// The log's leader changes with every block, so any victim is the leader within seven blocks.
    fn victims(&self, rng: &mut Rng) -> [ServerId; 7] {
        let (mut order, statuses) = (ServerId::ALL, self.recording.statuses());
        rng.shuffle(&mut order);
        if rng.bool() {
            let runs = || statuses.iter().flatten().filter_map(|status| status.run.as_ref());
            order.sort_by_key(|server| {
                let published = statuses[server.index()].as_ref().and_then(|status| status.published);
                (published < Some(RunId(self.run)), !runs().any(|run| run.committee.contains(server)))
            });
        }
        order
    }

    async fn churn(&self, rng: &mut Rng) -> anyhow::Result<()> {
        for _ in 0..6 {
            let two = &self.victims(rng)[..2];
            self.kill(two);
            sleep(Duration::from_millis(rng.u64(..500))).await;
            self.start(two)?;
            sleep(Duration::from_millis(rng.u64(..2000))).await;
        }
        Ok(())
    }

    async fn pauses(&self, mut victim: impl FnMut() -> ServerId, gap: Duration) {
        let mut stage = self.stage.subscribe();
        loop {
            let server = victim();
            self.note(What::Fault(format!("pause {server}")));
            self.cluster.pause(server);
            sleep(PAUSE).await;
            self.cluster.resume(server);
            if timeout(gap, stage.wait_for(|&stage| stage == Stage::Fetched)).await.is_ok() {
                return;
            }
        }
    }

    async fn outage(&self, servers: &[ServerId], rng: &mut Rng) -> anyhow::Result<()> {
        let (dead, frozen) = servers.split_at(rng.usize(..=servers.len()));
        self.note(What::Fault(format!("pause {frozen:?}")));
        frozen.iter().for_each(|&server| self.cluster.pause(server));
        self.kill(dead);
        self.hold_outage(servers, rng).await;
        frozen.iter().for_each(|&server| self.cluster.resume(server));
        self.start(dead)
    }

    async fn hold_outage(&self, without: &[ServerId], rng: &mut Rng) {
        let from_ms = self.recording.recorder().now_ms();
        sleep(Duration::from_secs(if rng.bool() { 15 } else { rng.u64(1..8) })).await;
        self.recording.recorder().note_since(from_ms, What::Outage { without: without.into() });
    }

    fn cut_off(&self, servers: &[ServerId], rng: &mut Rng) -> anyhow::Result<()> {
        let (mute, deaf) = [(true, true), (true, false), (false, true)][rng.usize(..3)];
        self.note(What::Fault(format!("cut off {servers:?}: mute {mute}, deaf {deaf}")));
        self.network()?.cut(|from, to| match (servers.contains(&from), servers.contains(&to)) {
            (true, false) => mute,
            (false, true) => deaf,
            _ => false,
        });
        Ok(())
    }

    async fn flap(&self, rng: &mut Rng) -> anyhow::Result<()> {
        for _ in 0..8 {
            let percent = rng.u8(..40);
            self.note(What::Fault(format!("cut {percent}% of all directions")));
            self.network()?.cut(|_, _| rng.u8(..100) < percent);
            sleep(Duration::from_millis(rng.u64(..3000))).await;
        }
        self.network()?.heal();
        Ok(())
    }

    async fn replace_disks(&self, servers: &[ServerId]) -> anyhow::Result<()> {
        self.wipe(servers)?;
        self.start(servers)?;
        self.catch_up(servers).await
    }

    /// Takes a snapshot of each server's disk, freezing the server meanwhile.
    async fn back_up(&self, servers: &[ServerId]) -> anyhow::Result<()> {
        for &server in servers {
            let (data, backup) = self.data_and_backup(server);
            self.cluster.pause(server);
            // A signal takes a moment to stop every thread.
            sleep(Duration::from_millis(50)).await;
            fs::remove_dir_all(&backup).ok();
            let copied = block_in_place(|| disk::copy(&data, &backup));
            self.cluster.resume(server);
            copied.context("cannot back up a disk")?;
        }
        Ok(())
    }

    /// The servers live on after their snapshots, for a few votes, for seconds, or until the result is out.
    async fn revert(&self, servers: &[ServerId], rng: &mut Rng) -> anyhow::Result<()> {
        self.note(What::Fault(format!("snapshot {servers:?}")));
        self.back_up(servers).await?;
        match rng.u8(..8) {
            0 => self.until(Moment::Publication).await?,
            1..4 => sleep(Duration::from_millis(rng.u64(..4000))).await,
            _ => sleep(Duration::from_millis(rng.u64(..300))).await,
        }
        self.spoil_disks(servers, rng).await
    }

    async fn spoil_disks(&self, servers: &[ServerId], rng: &mut Rng) -> anyhow::Result<()> {
        self.kill(servers);
        for &server in servers {
            let (data, backup) = self.data_and_backup(server);
            let done = if self.episode.fault != Fault::Damage {
                fs::remove_dir_all(&data)
                    .and_then(|()| fs::rename(backup, data))
                    .map(|()| "rolled back".into())
            } else {
                block_in_place(|| disk::damage(&data, rng)).map(|done| done.join(", "))
            };
            self.note(What::Fault(format!("server {server}: {}", done.context("cannot spoil a disk")?)));
        }
        self.start(servers)?;
        self.catch_up(servers).await
    }

    async fn catch_up(&self, servers: &[ServerId]) -> anyhow::Result<()> {
        for &server in servers {
            let exit = async {
                while self.cluster.is_running(server) {
                    sleep(Duration::from_millis(100)).await;
                }
            };
            tokio::select! {
                caught_up = self.recording.until_caught_up(server) => caught_up?,
                () = exit => bail!("server {server} exited by itself"),
            }
        }
        Ok(())
    }

    fn kill(&self, servers: &[ServerId]) {
        self.note(What::Fault(format!("kill {servers:?}")));
        block_in_place(|| self.cluster.kill(servers));
    }

    fn wipe(&self, servers: &[ServerId]) -> anyhow::Result<()> {
        self.kill(servers);
        self.note(What::Fault(format!("wipe {servers:?}")));
        Ok(block_in_place(|| servers.iter().try_for_each(|&server| self.cluster.wipe(server)))?)
    }

    fn start(&self, servers: &[ServerId]) -> anyhow::Result<()> {
        self.note(What::Fault(format!("start {servers:?}")));
        Ok(block_in_place(|| servers.iter().try_for_each(|&server| self.cluster.start(server)))?)
    }

    fn data_and_backup(&self, server: ServerId) -> (PathBuf, PathBuf) {
        let dir = self.cluster.server_dir(server);
        (dir.join("data"), dir.join("backup"))
    }

    fn network(&self) -> anyhow::Result<&Network> {
        self.network.context("this fault needs relays")
    }

    fn note(&self, what: What) {
        self.recording.recorder().note(what);
    }
}
