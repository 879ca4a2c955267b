//! Seven real runners with real disks and TLS, around a log that is only a mutex.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs, io,
    net::TcpListener,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU16, Ordering},
    },
    thread,
    time::{Duration, Instant},
};

use gridlock_book::FirmTag;
use gridlock_circuit::Fabric;
use gridlock_clearing::{Error, Job, Run};
use gridlock_mpc::{Member, Transport};
use gridlock_mpc_harness::{Tamper, tampered, tampered_in_marks};
use gridlock_platform::{network::Connection, sync::Mutex};
use gridlock_protocol::{BookId, Charter, QUORUM, RunId, ServerId};
use gridlock_rules::run::{ActiveRun, Published, Roster, RunEntry, RunStage, RunState, Servers};
use gridlock_runner::{Circuit, Config, FileServer, HeldBook, Host, Middleware, Runner, Start, Wanted};

use crate::night::{Counted, Night, StoredBook, counted};
use crate::testing;

/// Only a hung test waits this long.
const TIME_LIMIT: Duration = Duration::from_secs(600);

/// Sees each entry before it is committed, and may change it or the state. `false` drops the entry.
pub type Meddler = Box<dyn FnMut(&Charter, &mut RunState, ServerId, &mut RunEntry) -> bool + Send>;

/// Sees each request for a file, and the server that has got it.
pub type BeforeServing = Arc<dyn Fn(ServerId, &Wanted) + Send + Sync>;

#[derive(Default)]
pub struct Log {
    pub state: Arc<RunState>,
    pub entries: Vec<(ServerId, RunEntry)>,
    pub meddler: Option<Meddler>,
    pub before_serving: Option<BeforeServing>,
    /// Those whose memory is at its limit.
    pub full: Servers,
    /// The nice values with which steps were taken.
    pub nice_of_steps: BTreeSet<i32>,
    up: Servers,
    resumed_at: BTreeSet<Counted>,
    roster: Option<Roster>,
    books: BTreeMap<BookId, StoredBook>,
}

struct TestHost {
    me: ServerId,
    charter: Arc<Charter>,
    log: Arc<Mutex<Log>>,
    is_alive: AtomicBool,
    tamper: Mutex<Option<Tamper>>,
    only_in_marks: AtomicBool,
}

impl Middleware for TestHost {
    fn transport(&self, links: Arc<dyn Transport>) -> Arc<dyn Transport> {
        match self.tamper.lock().clone() {
            Some(tamper) if self.only_in_marks.load(Ordering::Relaxed) => tampered_in_marks(links, tamper),
            Some(tamper) => tampered(links, tamper, |_, _, _| {}),
            None => links,
        }
    }

    fn resident_bytes(&self) -> Option<u64> {
        self.memory_limit_bytes().filter(|_| self.log.lock().full.contains(self.me))
    }

    fn step(&self, run: &mut dyn Circuit, member: &mut Member) -> Result<(), Error> {
        self.log.lock().nice_of_steps.extend(rustix::process::getpriority_process(None));
        run.step(member)
    }

    fn serve(
        &self,
        peer: ServerId,
        wanted: Wanted,
        wire: Connection,
        files: FileServer<'_>,
    ) -> io::Result<()> {
        let before = self.log.lock().before_serving.clone();
        before.inspect(|before| before(self.me, &wanted));
        files(peer, wanted, wire)
    }

    fn circuit(&self, fabric: &Fabric, job: &Job, start: Start) -> Result<Box<dyn Circuit>, Error> {
        let Start::Checkpoint { cursor, parts } = start else { return ().circuit(fabric, job, start) };
        let run = Run::resume_on(fabric, job, &cursor, parts)?;
        self.log.lock().resumed_at.insert(counted(run.cost()));
        Ok(Box::new(run))
    }
}

impl Host for TestHost {
    fn state(&self) -> Option<Arc<RunState>> {
        self.is_alive.load(Ordering::Relaxed).then(|| self.log.lock().state.clone())
    }

    fn submit(&self, mut entry: RunEntry) {
        let Log { state, entries, meddler, up, .. } = &mut *self.log.lock();
        let state = Arc::make_mut(state);
        if self.is_alive.load(Ordering::Relaxed)
            && up.len() >= QUORUM
            && meddler.as_mut().is_none_or(|meddle| meddle(&self.charter, state, self.me, &mut entry))
        {
            state.apply(&self.charter, self.me, &entry);
            entries.push((self.me, entry));
        }
    }

    fn roster(&self, _: RunId) -> io::Result<Roster> {
        Ok(self.log.lock().roster.clone().unwrap())
    }

    fn book(&self, _: FirmTag, book: BookId) -> io::Result<HeldBook> {
        let StoredBook { blob, seeds, .. } = &self.log.lock().books[&book];
        Ok(HeldBook { escrow: [0; 32], blob: blob.clone(), seeds: seeds.held_by(self.me) })
    }
}

pub struct Cooperative {
    pub charter: Arc<Charter>,
    pub log: Arc<Mutex<Log>>,
    running: BTreeMap<ServerId, (Arc<TestHost>, Runner)>,
    interval: Duration,
    dir: tempfile::TempDir,
}

/// A loopback address of its own where the system has many, so that a stopped server's port stays free.
fn free_ports() -> [TcpListener; 7] {
    static NEXT: AtomicU16 = AtomicU16::new(2);
    let [.., high, low] = std::process::id().to_be_bytes();
    let own = format!("127.{}.{low}.{}:0", high | 1, NEXT.fetch_add(1, Ordering::Relaxed));
    [(); 7].map(|()| TcpListener::bind(&own).or_else(|_| TcpListener::bind("127.0.0.1:0")).unwrap())
}

impl Cooperative {
    pub fn new(up: Servers, interval: Duration) -> Self {
        let charter = testing::charter(free_ports().map(|port| port.local_addr().unwrap().to_string()));
        let (log, running) = Default::default();
        let mut cooperative = Self { charter, log, running, interval, dir: tempfile::tempdir().unwrap() };
        up.iter().for_each(|server| cooperative.start(server));
        cooperative
    }

    pub fn start(&mut self, me: ServerId) {
        let charter = self.charter.clone();
        let listener = TcpListener::bind(&charter.operator(me).run_address).unwrap();
        let host = Arc::new(TestHost {
            me,
            charter: charter.clone(),
            log: self.log.clone(),
            is_alive: true.into(),
            tamper: Mutex::default(),
            only_in_marks: false.into(),
        });
        let config = Config {
            charter,
            key: testing::key(me),
            listener,
            dir: self.dir(me),
            interval: Some(self.interval),
            workers: Vec::new(),
            private_networks: Default::default(),
        };
        self.log.lock().up.insert(me);
        self.running.insert(me, (host.clone(), Runner::start_with(config, host.clone(), host).unwrap()));
    }

    /// The servers get no last word in the log, and their memory is gone.
    pub fn crash(&mut self, servers: Servers) {
        let mut log = self.log.lock();
        let crashed: Vec<_> = servers.iter().filter_map(|server| self.running.remove(&server)).collect();
        crashed.iter().for_each(|(host, _)| host.is_alive.store(false, Ordering::Relaxed));
        log.up = self.running.keys().copied().collect();
        drop(log);
    }

    pub fn runner(&self, server: ServerId) -> &Runner {
        &self.running[&server].1
    }

    /// Makes `server` lie in every committee that it joins from now on.
    pub fn tamper(&self, server: ServerId, tamper: Tamper) {
        *self.running[&server].0.tamper.lock() = Some(tamper);
    }

    /// The same, but only where checkpoints are sealed.
    pub fn tamper_in_marks(&self, server: ServerId, tamper: Tamper) {
        self.running[&server].0.only_in_marks.store(true, Ordering::Relaxed);
        self.tamper(server, tamper);
    }

    pub fn up(&self) -> Servers {
        self.log.lock().up
    }

    pub fn dir(&self, server: ServerId) -> PathBuf {
        self.dir.path().join(server.to_string())
    }

    /// A server's `blobs` or `keys`.
    pub fn files(&self, server: ServerId, kind: &str) -> Vec<PathBuf> {
        fs::read_dir(self.dir(server).join(kind)).unwrap().map(|file| file.unwrap().path()).collect()
    }

    pub fn close(&self, night: &Night) {
        let mut log = self.log.lock();
        log.books.extend(night.books());
        log.roster = Some(night.roster.clone());
        Arc::make_mut(&mut log.state).begin(night.run);
    }

    pub fn state(&self) -> Arc<RunState> {
        self.log.lock().state.clone()
    }

    pub fn until<T>(&self, mut outcome: impl FnMut() -> Option<T>) -> T {
        let began = Instant::now();
        loop {
            if let Some(outcome) = outcome() {
                return outcome;
            }
            assert!(began.elapsed() < TIME_LIMIT, "stuck at {:#?}", self.state());
            thread::sleep(Duration::from_millis(5));
        }
    }

    /// Waits for a committee to log a checkpoint beyond those logged so far.
    pub fn next_checkpoint(&self) -> (ActiveRun, Servers) {
        let active = || self.state().active().expect("the run ended too soon for this test").clone();
        let before = active().checkpoint;
        self.until(|| {
            let now = active();
            let RunStage::Computing(attempt) = &now.stage else { return None };
            (now.checkpoint != before).then(|| (now.clone(), attempt.members()))
        })
    }

    /// Waits for publication, and checks that each of `servers` alone gives every firm the statement
    /// that the circuit gives in the clear.
    pub fn check(&self, night: &Night, servers: Servers) -> Published {
        let published = self.until(|| self.state().published().get(&night.run).cloned());
        let resumed_at = self.log.lock().resumed_at.clone();
        night.check_cost(&published, resumed_at);
        for server in servers.iter() {
            night.check(&self.charter, |firm| {
                self.until(|| self.runner(server).statement(night.run, firm).ok())
            });
        }
        published
    }
}
