//! Seven server processes and the command line, of whichever version, on a clock that we set.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::{Child, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use gridlock_cluster::Hosts;
use gridlock_protocol::Operator;
use jiff::Timestamp;
use parking_lot::Mutex;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use super::Plan;
use super::clock::Clock;
use super::history::{Event, What};

pub(super) const SERVERS: [usize; 7] = [1, 2, 3, 4, 5, 6, 7];
pub(super) const CHARTER: &str = "servers/charter.toml";
const AMENDED: &str = "amended.toml";
pub(super) const CUTOFF_HOUR: i8 = 18;
const POLL: Duration = Duration::from_millis(200);

/// What `gridlock status` says of some servers, by their numbers.
type Statuses = Vec<(usize, Value)>;

pub(super) struct Cooperative {
    pub dir: PathBuf,
    pub clock: Clock,
    binary: PathBuf,
    time_limit: Duration,
    processes: [Mutex<Option<Child>>; 7],
    history: Mutex<File>,
}

impl Cooperative {
    /// Writes the charter and the servers' folders into `dir`. It starts nothing.
    pub fn found(binary: &Path, dir: &Path, plan: &Plan) -> anyhow::Result<Self> {
        fs::create_dir_all(dir)?;
        let dir = dir.canonicalize()?;
        // A history outlasts a rebuild of the binary.
        fs::copy(binary, dir.join("gridlock")).with_context(|| binary.display().to_string())?;
        let this = Self {
            clock: Clock::new(&dir)?,
            binary: dir.join("gridlock"),
            time_limit: Duration::from_secs(plan.patience_s),
            processes: Default::default(),
            history: Mutex::new(File::create(dir.join("history.jsonl"))?),
            dir,
        };
        let Hosts { names, first_port } = Hosts::loopback()?;
        this.call(&format!("local --dir servers --hosts {} --first-port {first_port}", names.join(",")))?;
        let amend = |line: &str| match line.split(' ').next() {
            Some("time_zone") => {
                format!("{line}\nnightly = {{ cutoff = \"{CUTOFF_HOUR}:00\", mode = \"fixed\" }}\n")
            }
            Some(key @ "book_expiry_runs") => format!("{key} = {}\n", plan.expiry_runs),
            Some(key @ "statement_retention_runs") => format!("{key} = {}\n", plan.retention_runs),
            _ => format!("{line}\n"),
        };
        let charter: String = fs::read_to_string(this.dir.join(CHARTER))?.lines().map(amend).collect();
        fs::write(this.dir.join(CHARTER), &charter)?;
        for server in SERVERS {
            fs::write(this.server_dir(server).join("charter.toml"), &charter)?;
        }
        Ok(this)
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
        let mut command = self.clock.command(&self.binary);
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
        self.decide_without(SERVERS[6], words)
    }

    fn decide_without(&self, absent: usize, words: &str) -> anyhow::Result<()> {
        let signers = SERVERS.into_iter().filter(|&server| server != absent).take(5);
        let keys: String =
            signers.map(|server| format!(" --key servers/server-{server}/identity.key")).collect();
        self.call(&format!("charter {words} --charter {CHARTER}{keys}")).map(drop)
    }

    /// Gives the seat of a server that is down to a new operator, with nothing of the old one's, and starts it.
    pub fn replace(&self, server: usize) -> anyhow::Result<()> {
        fs::remove_dir_all(self.server_dir(server))?;
        let port = Hosts::loopback()?.first_port;
        let newcomer = self.call(&format!("server init --dir servers/server-{server} --port {port}"))?;
        let newcomer: Operator = serde_json::from_value(newcomer)?;
        self.amend(server, |operator| *operator = newcomer)?;
        fs::copy(self.dir.join(AMENDED), self.server_dir(server).join("charter.toml"))?;
        self.start(server)
    }

    pub fn move_to_other_ports(&self, server: usize) -> anyhow::Result<()> {
        // Its settings would have it go on listening where it was.
        fs::write(self.server_dir(server).join("server.toml"), "")?;
        let port = Hosts::loopback()?.first_port;
        self.amend(server, |Operator { address, peer_address, run_address, .. }| {
            [*address, *peer_address, *run_address] =
                [0, 1, 2].map(|offset| format!("127.0.0.1:{}", port + offset));
        })
    }

    /// Has the others amend one server's entry. Every other copy of the charter is left as it is.
    fn amend(&self, server: usize, edit: impl FnOnce(&mut Operator)) -> anyhow::Result<()> {
        let path = self.dir.join(AMENDED);
        fs::copy(self.dir.join(CHARTER), &path)?;
        self.call(&format!("charter update --charter {AMENDED}"))?;
        gridlock_cluster::edit_charter(&path, |terms| edit(&mut terms.operators[server - 1]))?;
        self.decide_without(server, &format!("amend --to {AMENDED}"))
    }

    /// The status of each server that answers.
    pub fn statuses(&self) -> anyhow::Result<Statuses> {
        let (printed, _) = self.try_call(&format!("status --charter {CHARTER}"))?;
        let status = |server: usize| (server, printed["servers"][server - 1]["status"].clone());
        Ok(SERVERS.map(status).into_iter().filter(|(_, status)| status.is_object()).collect())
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

    /// Starts a server, unless it has been started and not killed. It ends when this process does.
    pub fn start(&self, server: usize) -> anyhow::Result<()> {
        let mut process = self.processes[server - 1].lock();
        if process.is_none() {
            let dir = self.server_dir(server);
            let log = File::options().create(true).append(true).open(dir.join("log"))?;
            let mut command = self.clock.command(&self.binary);
            command.args(["server", "run", "--exit-with-stdin", "--dir"]).arg(dir);
            command.env("CLOCK_SERVER", server.to_string());
            *process = Some(command.stdin(Stdio::piped()).stdout(log.try_clone()?).stderr(log).spawn()?);
        }
        Ok(())
    }

    pub fn kill(&self, server: usize) {
        if let Some(mut child) = self.processes[server - 1].lock().take() {
            // Either fails only if the process has ended already.
            let _ = child.kill();
            let _ = child.wait();
        }
    }

    pub fn signal(&self, server: usize, signal: Signal) -> anyhow::Result<()> {
        let process = self.processes[server - 1].lock();
        Ok(process.as_ref().map_or(Ok(()), |child| kill_process(Pid::from_child(child), signal))?)
    }

    /// Kills a server, and replaces its disk as the guide says.
    pub fn lose_disk(&self, server: usize) -> anyhow::Result<()> {
        self.kill(server);
        fs::remove_dir_all(self.server_dir(server).join("data"))?;
        self.call(&format!("server recover --dir servers/server-{server}")).map(drop)
    }

    fn server_dir(&self, server: usize) -> PathBuf {
        self.dir.join(format!("servers/server-{server}"))
    }
}

impl Drop for Cooperative {
    fn drop(&mut self) {
        SERVERS.into_iter().for_each(|server| self.kill(server));
    }
}
