//! A [`Cluster`] and the command line, on a clock that we set.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use gridlock_cluster::{Cluster, Founding, Hosts, Lifetime};
use gridlock_protocol::{CutoffRule, Limits, Operator, QUORUM, SERVERS, Schedule, ScheduleMode, ServerId};
use jiff::Timestamp;
use parking_lot::Mutex;
use serde_json::{Value, from_value, json};

use super::Plan;
use super::clock::Clock;
use super::history::{Event, What};

pub(super) const CHARTER: &str = "servers/charter.toml";
const AMENDED: &str = "amended.toml";
pub(super) const CUTOFF_HOUR: i8 = 18;
const POLL: Duration = Duration::from_millis(200);

/// What `gridlock status` says of some servers.
type Statuses = Vec<(ServerId, Value)>;

pub(super) struct Cooperative {
    pub dir: PathBuf,
    pub clock: Clock,
    pub cluster: Cluster,
    time_limit: Duration,
    /// Only these are ever started, so a server that ends by itself stays down, and is missed.
    stopped: Mutex<BTreeSet<ServerId>>,
    history: Mutex<File>,
    /// The first night since the founding and since each restore, with the number of its run.
    first_runs: Mutex<Vec<(u32, u64)>>,
}

impl Cooperative {
    /// Writes the charter and the servers' folders into `dir`. It starts nothing.
    pub fn found(binary: &Path, dir: &Path, plan: &Plan) -> anyhow::Result<Self> {
        fs::create_dir_all(dir)?;
        let dir = dir.canonicalize()?;
        // A history outlasts a rebuild of the binary.
        fs::copy(binary, dir.join("gridlock")).with_context(|| binary.display().to_string())?;
        let clock = Clock::new(&dir.join("gridlock"), &dir)?;
        let nightly =
            CutoffRule { cutoff: jiff::civil::time(CUTOFF_HOUR, 0, 0, 0), mode: ScheduleMode::Fixed };
        let founding = Founding {
            hosts: Some(Hosts::loopback()?),
            schedule: Some(Schedule { nightly: Some(nightly), ..Schedule::on_request() }),
            limits: Limits {
                book_expiry_runs: plan.expiry_runs,
                statement_retention_runs: plan.retention_runs,
                ..Limits::default()
            },
            ..Founding::on_all_cores()
        };
        Cluster::found(&dir.join("servers"), &founding)?;
        Ok(Self {
            cluster: Cluster::open(&clock.program, &dir.join("servers"), Lifetime::WithUs)?,
            clock,
            time_limit: Duration::from_secs(plan.patience_s),
            stopped: Mutex::new(ServerId::ALL.into()),
            history: Mutex::new(File::create(dir.join("history.jsonl"))?),
            first_runs: Mutex::new(vec![(0, 0)]),
            dir,
        })
    }

    /// The servers' number for the run of a night.
    pub fn number_of(&self, night: u32) -> u64 {
        let (first_night, first) =
            *self.first_runs.lock().iter().rfind(|it| it.0 <= night).unwrap_or(&(0, 0));
        first + u64::from(night - first_night)
    }

    /// The other way round. A number in a gap counts as the night before it ends.
    pub fn night_of(&self, number: &Value) -> anyhow::Result<u32> {
        let (number, first_runs) = (number.as_u64().context("no run")?, self.first_runs.lock());
        let (earlier, later) = first_runs.split_at(first_runs.partition_point(|it| it.1 <= number));
        let (first_night, first) = earlier[earlier.len() - 1];
        let night = u64::from(first_night) + number - first;
        Ok(later.first().map_or(night, |next| night.min(u64::from(next.0) - 1)).try_into()?)
    }

    pub fn back_up(&self, server: ServerId) -> anyhow::Result<()> {
        self.call(&format!("server backup --dir servers/server-{server} --to backup-{server}")).map(drop)
    }

    /// On the morning before `night`, all but the last two of the `victims` lose their disks, and operators do as the guide says.
    /// `charter` is the newest copy that they find.
    pub fn restore(&self, victims: [ServerId; SERVERS], night: u32, charter: &Path) -> anyhow::Result<()> {
        let (lost, last_published) = (&victims[..QUORUM], self.number_of(night - 1));
        lost.iter().for_each(|&server| self.kill(server));
        let backups = ServerId::ALL.map(|server| format!("backup-{server}"));
        let backups = backups.iter().filter(|backup| self.dir.join(backup).exists());
        let from: String = backups.map(|backup| format!(" --from {backup}")).collect();
        let restore = |server, words: &str| {
            self.call(&format!(
                "server restore --dir servers/server-{server} --proposal restore-{night}.json{words}"
            ))
        };
        let mut outcome = Value::Null;
        for &server in lost {
            fs::remove_dir_all(self.cluster.server_dir(server).join("data"))?;
            fs::copy(charter, self.cluster.server_dir(server).join("charter.toml"))?;
            outcome = restore(server, &format!("{from} --within 60 --sign"))?;
        }
        let (in_the_backup, first_run) = from_value(json!([outcome["run"], outcome["first_run"]]))?;
        self.first_runs.lock().push((night, first_run));
        self.record(What::Restored { last_published, in_the_backup, first_run });
        for &server in lost {
            restore(server, "")?;
            self.start(server)?;
        }
        self.until(SERVERS, "are restored", |it| it["open_run"] == first_run && it["health"] == "Serving")
            .map(drop)
    }

    pub fn record_at(&self, at: Timestamp, what: What) {
        let line = serde_json::to_string(&Event { at, what }).expect("events are plain data") + "\n";
        self.history.lock().write_all(line.as_bytes()).expect("the history can be written");
    }

    pub fn record(&self, what: What) {
        self.record_at(self.clock.now(), what);
    }

    /// Runs `gridlock --json` with these words. Gives what it printed, and its complaint if it failed.
    pub fn try_call(&self, words: &str) -> anyhow::Result<(Value, Option<String>)> {
        let mut command = Command::new(&self.clock.program);
        let output = command.arg("--json").args(words.split_whitespace()).current_dir(&self.dir).output()?;
        let complaint = String::from_utf8_lossy(&output.stderr).trim().to_owned();
        let printed = serde_json::from_slice(&output.stdout).unwrap_or_default();
        Ok((printed, (!output.status.success()).then_some(complaint)))
    }

    pub fn call(&self, words: &str) -> anyhow::Result<Value> {
        match self.try_call(words)? {
            (printed, None) => Ok(printed),
            (_, Some(complaint)) => bail!("`{words}`: {complaint}"),
        }
    }

    /// Runs a `charter` command with five operators' keys.
    pub fn decide(&self, words: &str) -> anyhow::Result<()> {
        self.decide_without(ServerId::ALL[6], words)
    }

    fn decide_without(&self, absent: ServerId, words: &str) -> anyhow::Result<()> {
        let signers = ServerId::ALL.into_iter().filter(|&server| server != absent).take(5);
        let keys: String =
            signers.map(|server| format!(" --key servers/server-{server}/identity.key")).collect();
        self.call(&format!("charter {words} --charter {CHARTER}{keys}")).map(drop)
    }

    /// Gives the seat of a server that is down to a new operator, with nothing of the old one's, and starts it.
    pub fn replace(&self, server: ServerId) -> anyhow::Result<()> {
        fs::remove_dir_all(self.cluster.server_dir(server))?;
        let port = Hosts::loopback()?.first_port;
        let newcomer = self.call(&format!("server init --dir servers/server-{server} --port {port}"))?;
        let newcomer: Operator = serde_json::from_value(newcomer)?;
        self.amend(server, |operator| *operator = newcomer)?;
        fs::copy(self.dir.join(AMENDED), self.cluster.server_dir(server).join("charter.toml"))?;
        self.start(server)
    }

    pub fn move_to_other_ports(&self, server: ServerId) -> anyhow::Result<()> {
        // Its settings would have it go on listening where it was.
        fs::write(self.cluster.server_dir(server).join("server.toml"), "")?;
        let port = Hosts::loopback()?.first_port;
        self.amend(server, |Operator { address, peer_address, run_address, .. }| {
            [*address, *peer_address, *run_address] =
                [0, 1, 2].map(|offset| format!("127.0.0.1:{}", port + offset));
        })
    }

    /// Has the others amend one server's entry. Every other copy of the charter is left as it is.
    fn amend(&self, server: ServerId, edit: impl FnOnce(&mut Operator)) -> anyhow::Result<()> {
        let path = self.dir.join(AMENDED);
        fs::copy(self.dir.join(CHARTER), &path)?;
        self.call(&format!("charter update --charter {AMENDED}"))?;
        gridlock_cluster::edit_charter(&path, |terms| edit(&mut terms.operators[server.index()]))?;
        self.decide_without(server, &format!("amend --to {AMENDED}"))
    }

    /// The status of each server that answers.
    pub fn statuses(&self) -> anyhow::Result<Statuses> {
        let (printed, _) = self.try_call(&format!("status --charter {CHARTER}"))?;
        let status = |server: ServerId| (server, printed["servers"][server.index()]["status"].clone());
        Ok(ServerId::ALL.map(status).into_iter().filter(|(_, status)| status.is_object()).collect())
    }

    /// Waits until so many servers' statuses satisfy `holds`, and gives those.
    pub fn until(
        &self,
        count: usize,
        what: &str,
        holds: impl Fn(&Value) -> bool,
    ) -> anyhow::Result<Statuses> {
        let began = Instant::now();
        loop {
            let mut statuses = self.statuses()?;
            statuses.retain(|(_, status)| holds(status));
            if statuses.len() >= count {
                return Ok(statuses);
            }
            ensure!(began.elapsed() < self.time_limit, "waited {:?} until {count} {what}", self.time_limit);
            sleep(POLL);
        }
    }

    pub fn until_serving(&self, count: usize) -> anyhow::Result<Statuses> {
        self.until(count, "serve", |status| status["health"] == "Serving")
    }

    pub fn start(&self, server: ServerId) -> anyhow::Result<()> {
        if self.stopped.lock().remove(&server) {
            self.cluster.start(server)?;
        }
        Ok(())
    }

    pub fn kill(&self, server: ServerId) {
        self.stopped.lock().insert(server);
        self.cluster.kill(&[server]);
    }

    /// Kills a server, and replaces its disk as the guide says.
    pub fn lose_disk(&self, server: ServerId) -> anyhow::Result<()> {
        self.kill(server);
        fs::remove_dir_all(self.cluster.server_dir(server).join("data"))?;
        self.call(&format!("server recover --dir servers/server-{server}")).map(drop)
    }
}
