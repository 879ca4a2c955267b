//! A cooperative of seven real server processes on this machine, and ways to make them fail.

mod ports;
mod process;

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::{fs, io};

use gridlock_protocol::{
    Charter, CharterError, Limits, Operator, SERVERS, Schedule, SecretKey, ServerId, Terms, WorkerStatus,
};
use gridlock_server::{ServerDir, Settings};
use rustix::process::Signal;

use crate::Operators;
pub use ports::free_address;
pub use process::Lifetime;

const CHARTER: &str = "charter.toml";
const AUDITOR_KEY: &str = "auditor.key";
const PORTS_A_SERVER: u16 = 3;

/// A file or a process of a local cooperative could not be handled.
#[derive(Debug, thiserror::Error)]
#[error("cannot {action} {}: {cause}", path.display())]
pub struct ClusterError {
    action: &'static str,
    path: PathBuf,
    cause: Box<dyn std::error::Error + Send + Sync>,
}

fn attempt<T, E>(action: &'static str, path: &Path, outcome: Result<T, E>) -> Result<T, ClusterError>
where
    E: Into<Box<dyn std::error::Error + Send + Sync>>,
{
    outcome.map_err(|cause| ClusterError { action, path: path.into(), cause: cause.into() })
}

/// What a test cooperative is to be like.
#[derive(Clone, Debug)]
pub struct Founding {
    /// Seven machines, if the servers are not to run on this one.
    pub hosts: Option<Hosts>,
    /// The charter's version, if not the newest.
    pub version: Option<u8>,
    /// Whether the charter names an auditor.
    pub audited: bool,
    /// Whether it lets firms be told why an invoice did not match.
    pub gives_reasons: bool,
    /// Whether it gives firms the list of members.
    pub gives_members: bool,
    /// When runs close, if not only on request.
    pub schedule: Option<Schedule>,
    /// The charter's limits.
    pub limits: Limits,
    /// What each operator chooses. By default that is two threads, so that many cooperatives fit on one machine.
    pub settings: Settings,
    /// How many processes each operator is: its server, and its workers. Workers always run on this machine.
    pub machines: u16,
}

impl Default for Founding {
    fn default() -> Self {
        Self {
            hosts: None,
            version: None,
            audited: false,
            gives_reasons: false,
            gives_members: false,
            schedule: None,
            limits: Limits::default(),
            settings: Settings { threads: Some(2), ..Settings::default() },
            machines: 1,
        }
    }
}

impl Founding {
    /// A cooperative that has its machine, or its machines, to itself.
    pub fn on_all_cores() -> Self {
        Self { settings: Settings::default(), ..Self::default() }
    }
}

/// Where the servers of a cooperative on several machines listen.
#[derive(Clone, Debug)]
pub struct Hosts {
    /// A name or address for each server. They need not differ.
    pub names: [String; SERVERS],
    /// Server 1 has the three ports from this one, server 2 the next three, and so on.
    pub first_port: u16,
}

impl Hosts {
    /// This machine, on ports that are free.
    pub fn loopback() -> io::Result<Self> {
        let first_port = ports::free_block()?;
        Ok(Self { names: ServerId::ALL.map(|_| "127.0.0.1".into()), first_port })
    }
}

/// A folder with `charter.toml` and `server-1` to `server-7`. Whoever has it holds all seven keys,
/// so it is for tests and demonstrations only.
pub struct Cluster {
    binary: PathBuf,
    dir: PathBuf,
    lifetime: Lifetime,
    operators: Operators,
    _ports: Option<ports::Claim>,
}

impl Cluster {
    /// Makes keys, a charter and seven servers' folders in `dir`. It starts nothing.
    pub fn found(dir: &Path, founding: &Founding) -> Result<(), ClusterError> {
        let hosts = founding.hosts.clone().map_or_else(Hosts::loopback, Ok);
        let hosts = attempt("find free ports for", dir, hosts)?;
        attempt("create", dir, fs::create_dir_all(dir))?;
        let worker_ports = ports::free_ports(SERVERS * usize::from(founding.machines - 1));
        let worker_ports = attempt("find free ports for", dir, worker_ports)?;
        let operators = ServerId::ALL.into_iter().map(|server| {
            let ports = worker_ports.iter().skip(server.index()).step_by(SERVERS);
            init_server(
                dir,
                server,
                &hosts,
                founding,
                ports.map(|port| format!("127.0.0.1:{port}")).collect(),
            )
        });

        let mut terms = Terms::new("A test cooperative", "EUR", operators.collect::<Result<_, _>>()?);
        terms.version = founding.version.unwrap_or(terms.version);
        terms.limits = founding.limits;
        terms.gives_reasons = founding.gives_reasons;
        terms.hides_members.0 = founding.gives_members.then_some(false);
        terms.schedule = founding.schedule.clone().unwrap_or(terms.schedule);
        if founding.audited {
            let (key, path) = (SecretKey::generate(), dir.join(AUDITOR_KEY));
            attempt("write", &path, key.save(&path))?;
            terms.auditor = Some(key.public());
        }
        let text = attempt("make a charter in", dir, Charter::new(terms))?
            .in_force_at(jiff::Timestamp::now())
            .to_toml();
        // The topmost copy comes last, so that whoever finds it finds everything.
        let servers = ServerId::ALL.map(|server| server_dir(dir, server));
        for folder in servers.into_iter().chain(worker_dirs(dir)).chain([dir.into()]) {
            let (partial, path) = (folder.join("charter.partial"), folder.join(CHARTER));
            attempt("write", &path, fs::write(&partial, &text).and_then(|()| fs::rename(partial, &path)))?;
        }
        Ok(())
    }

    /// Whether a cooperative has been founded in `dir`.
    pub fn exists(dir: &Path) -> bool {
        dir.join(CHARTER).exists()
    }

    /// How many processes an operator of that cooperative is.
    pub fn machines(dir: &Path) -> usize {
        1 + ServerDir::new(server_dir(dir, ServerId::ALL[0])).settings().map_or(0, |it| it.workers.len())
    }

    /// Takes charge of a founded cooperative. With [`Lifetime::WithUs`], dropping it kills all its
    /// servers, also those that somebody else restarted.
    pub fn open(binary: &Path, dir: &Path, lifetime: Lifetime) -> Result<Self, ClusterError> {
        let dir = attempt("find", dir, std::path::absolute(dir))?;
        let operators = read_operators(&dir)?;
        let first_address = operators.charter().operator(ServerId::ALL[0]).address.parse::<SocketAddr>();
        let _ports = first_address.ok().and_then(|address| ports::Claim::take(address.port()));
        Ok(Self { binary: binary.into(), dir, lifetime, operators, _ports })
    }

    /// The charter, and the keys of all who signed it.
    pub fn operators(&self) -> &Operators {
        &self.operators
    }

    /// The charter's file.
    pub fn charter_path(&self) -> PathBuf {
        self.dir.join(CHARTER)
    }

    /// One server's folder. It has the files `pid` and `log`, and the folder `data`.
    pub fn server_dir(&self, server: ServerId) -> PathBuf {
        server_dir(&self.dir, server)
    }

    /// The folder of one of its workers, which count from 1. It has the files `pid` and `log`.
    pub fn worker_dir(&self, server: ServerId, worker: usize) -> PathBuf {
        worker_dir(&self.server_dir(server), worker)
    }

    /// Sends a worker a signal, if it is running.
    pub fn signal_worker(&self, server: ServerId, worker: usize, signal: Signal) {
        process::signal(&self.worker_dir(server, worker), signal);
    }

    /// Whether the server has a process, paused or not.
    pub fn is_running(&self, server: ServerId) -> bool {
        process::find(&self.server_dir(server)).is_some()
    }

    /// Starts a server, unless it is running. It does not wait for it to serve.
    pub fn start(&self, server: ServerId) -> Result<(), ClusterError> {
        if self.is_running(server) {
            return Ok(());
        }
        let dir = self.server_dir(server);
        attempt("start", &dir, process::start(&self.binary, "run", &dir, self.lifetime))
    }

    /// Starts all servers and workers that are not running.
    pub fn start_all(&self) -> Result<(), ClusterError> {
        for dir in worker_dirs(&self.dir).filter(|dir| process::find(dir).is_none()) {
            attempt("start", &dir, process::start(&self.binary, "work", &dir, self.lifetime))?;
        }
        ServerId::ALL.into_iter().try_for_each(|server| self.start(server))
    }

    /// Kills these servers at one moment and without warning, and waits until they are gone.
    pub fn kill(&self, servers: &[ServerId]) {
        process::kill(servers.iter().map(|&server| self.server_dir(server)));
    }

    /// The same for all servers and all workers.
    pub fn kill_all(&self) {
        self.kill(&ServerId::ALL);
        process::kill(worker_dirs(&self.dir));
    }

    /// Freezes a server. Its connections stay open.
    pub fn pause(&self, server: ServerId) {
        process::signal(&self.server_dir(server), Signal::STOP);
    }

    /// Wakes a frozen server.
    pub fn resume(&self, server: ServerId) {
        process::signal(&self.server_dir(server), Signal::CONT);
    }

    /// Kills a server and gives it an empty disk, as its operator would with `server recover`.
    pub fn wipe(&self, server: ServerId) -> Result<(), ClusterError> {
        self.kill(&[server]);
        let dir = self.server_dir(server);
        attempt("wipe", &dir, fs::remove_dir_all(ServerDir::new(&dir).data_path()))?;
        attempt("recover", &dir, ServerDir::new(&dir).recover())
    }

    /// Whether `dir` holds anything that founding makes.
    pub fn has_remains(dir: &Path) -> bool {
        parts_of(dir).any(|path| path.exists())
    }

    /// Removes all that founding and running made in `dir`, however far they came. No server may be running.
    pub fn erase(dir: &Path) -> Result<(), ClusterError> {
        parts_of(dir).filter(|path| path.exists()).try_for_each(|path| {
            attempt(
                "remove",
                &path,
                if path.is_dir() { fs::remove_dir_all(&path) } else { fs::remove_file(&path) },
            )
        })
    }

    /// The end of each server's log, to explain a failure.
    pub fn last_words(&self, lines: usize) -> String {
        let mut words = String::new();
        for server in ServerId::ALL {
            let log = fs::read_to_string(self.server_dir(server).join("log")).unwrap_or_default();
            let log: Vec<&str> = log.lines().collect();
            words.extend(
                log[log.len().saturating_sub(lines)..]
                    .iter()
                    .map(|line| format!("\nserver {server}: {line}")),
            );
        }
        words
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if self.lifetime == Lifetime::WithUs {
            self.kill_all();
        }
    }
}

/// Reads the charter and the keys of the cooperative that [`Cluster::found`] made in `dir`.
pub fn read_operators(dir: &Path) -> Result<Operators, ClusterError> {
    let key = |path: PathBuf| attempt("read", &path, SecretKey::load(&path));
    let charter = attempt("read", &dir.join(CHARTER), Charter::load_of_any_age(&dir.join(CHARTER)))?;
    let keys = ServerId::ALL.map(|server| key(ServerDir::new(server_dir(dir, server)).key_path()));
    let auditor = charter.terms().auditor.map(|_| key(dir.join(AUDITOR_KEY))).transpose()?;
    Ok(Operators::new(charter, keys.into_iter().collect::<Result<_, _>>()?, auditor))
}

fn server_dir(dir: &Path, server: ServerId) -> PathBuf {
    dir.join(format!("server-{server}"))
}

fn worker_dir(server_dir: &Path, worker: usize) -> PathBuf {
    server_dir.join(format!("worker-{worker}"))
}

fn worker_dirs(dir: &Path) -> impl Iterator<Item = PathBuf> {
    let of_server = move |server| {
        (1..=WorkerStatus::MOST).map(move |worker| worker_dir(&server_dir(dir, server), worker))
    };
    ServerId::ALL.into_iter().flat_map(of_server).filter(|dir| dir.exists())
}

fn parts_of(dir: &Path) -> impl Iterator<Item = PathBuf> {
    let files = [CHARTER, AUDITOR_KEY].map(|file| dir.join(file));
    files.into_iter().chain(ServerId::ALL.map(|server| server_dir(dir, server)))
}

fn init_server(
    dir: &Path,
    server: ServerId,
    hosts: &Hosts,
    founding: &Founding,
    workers: Vec<String>,
) -> Result<Operator, ClusterError> {
    let first_port = u32::from(hosts.first_port) + u32::from(PORTS_A_SERVER) * server.index() as u32;
    let addresses = |host: &str| [0, 1, 2].map(|offset| format!("{host}:{}", first_port + offset));
    let mut settings = Settings { workers, ..founding.settings.clone() };
    if founding.hosts.is_some() {
        // On the machine itself, its own name may stand for loopback.
        [settings.listen, settings.listen_peers, settings.listen_runs] = addresses("0.0.0.0").map(Some);
        // All seven keys have been in one folder, so these seeds are no secret either.
        settings.allow_swap = Some(true);
        // Nor is there another operator to guard against, and these names may be those of a local network.
        if hosts.names.iter().any(|name| name.trim_matches(['[', ']']).parse::<std::net::IpAddr>().is_err()) {
            settings.private_networks = gridlock_net::PrivateNetworks::of_a_trial();
        }
    } else {
        // Three members work on each hop of an exchange. More threads would only take turns at spinning.
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        settings.threads.get_or_insert(cores.div_ceil(3 * usize::from(founding.machines)).max(2));
    }
    let path = server_dir(dir, server);
    let dir = ServerDir::new(&path);
    let operator = dir.init(&format!("Operator {server}"), addresses(&hosts.names[server.index()]));
    let operator = attempt(
        "set up",
        &path,
        operator.and_then(|operator| dir.write_settings(&settings).map(|()| operator)),
    )?;
    for (number, address) in (1..).zip(settings.workers) {
        let path = worker_dir(&path, number);
        let worker = ServerDir::new(&path);
        attempt(
            "create",
            &path,
            fs::create_dir(&path).and_then(|()| fs::copy(dir.key_path(), worker.key_path())),
        )?;
        let own = Settings { listen_runs: Some(address), threads: settings.threads, ..Settings::default() };
        attempt("set up", &path, worker.write_settings(&own))?;
    }
    Ok(operator)
}

/// Edits the terms in a charter's file as an operator would, and leaves its history alone.
pub fn edit_charter(path: &Path, edit: impl FnOnce(&mut Terms)) -> Result<(), CharterError> {
    let (text, mut terms) = (fs::read_to_string(path)?, Terms::load(path)?);
    edit(&mut terms);
    let history = text.find("\n[history]").map_or("", |at| &text[at..]);
    Ok(fs::write(path, Charter::new(terms)?.to_toml() + history)?)
}
