//! The real runner beside each node, on [simulated threads](crate::os). Only the [`circuit`] and the [`network`]
//! beneath it stand in for others.

mod checks;
pub mod circuit;
mod files;
mod liar;
mod network;
pub mod workers;

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::{BoxFuture, ready};
use gridlock_book::{FirmTag, Shape};
use gridlock_circuit::Fabric;
use gridlock_clearing::{Error, Job, Mode, Outline};
use gridlock_platform::{clock, thread};
use gridlock_protocol::{
    AuditShare, BookId, Charter, Digest, Escrow, Forecast, Refusal, RunId, RunStatus, ServerId,
    StatementBundle, WorkerStatus,
};
use gridlock_rules::run::{Roster, RunEntry, RunState, Vote};
use gridlock_runner::{Circuit, Config, HeldBook, Host, Middleware, Runner, Start};
use gridlock_server::api::Runs;
use gridlock_server::node::Node;

use self::circuit::Mixer;
use self::files::Files;
pub use self::liar::Lie;
use self::network::{Endpoint, Port, Power};
use self::workers::Place;
use crate::disk::Disk;
use crate::os;
use crate::world::World;

/// One incarnation of a runner. Its threads cannot be killed. After a crash they reach no log, disk or peer, and end.
pub struct Process {
    world: Arc<World>,
    me: ServerId,
    /// Whether it is on a liar's second machine.
    is_a_twin: bool,
    charter: Arc<Charter>,
    node: Node,
    disk: Disk,
    files: Arc<Files>,
    endpoint: Arc<Endpoint>,
    started_at: Instant,
    power: Arc<Power>,
    runner: OnceLock<Weak<Runner>>,
    has_caught_up: AtomicBool,
}

impl Process {
    pub fn start(world: Arc<World>, node: Node, disk: Disk, is_a_twin: bool) -> Arc<Self> {
        let power = Arc::<Power>::default();
        let place = Place::of_server(node.core.me);
        let process = Arc::new(Self {
            endpoint: Endpoint::new(
                world.clone(),
                place,
                node.core.charter.clone(),
                Some(node.clone()),
                power.clone(),
            ),
            world,
            me: node.core.me,
            is_a_twin,
            charter: node.core.charter.clone(),
            node,
            files: Arc::new(Files::mount(&disk)),
            disk,
            started_at: clock::now(),
            power,
            runner: OnceLock::new(),
            has_caught_up: AtomicBool::new(false),
        });
        let main = process.clone();
        thread::spawn("process", move || main.run()).unwrap();
        process
    }

    fn run(self: Arc<Self>) {
        let files = self.files.clone();
        os::set_sync_handler(Arc::new(move |file| files.sync(file)));
        let mut runner = None;
        while self.is_alive() {
            // It fails to start on a full disk, and its operator tries again.
            runner = runner.or_else(|| self.start_runner().ok());
            if !self.has_caught_up() && runner.as_ref().is_some_and(|runner| runner.holds_all()) {
                self.has_caught_up.store(true, Ordering::Relaxed);
            }
            thread::sleep(Duration::from_millis(50));
        }
        self.endpoint.close();
    }

    fn start_runner(self: &Arc<Self>) -> io::Result<Arc<Runner>> {
        let config = Config {
            charter: self.charter.clone(),
            key: self.node.core.key.clone(),
            listener: Box::new(Port(self.endpoint.clone())) as _,
            dir: self.files.path().into(),
            interval: self.world.interval,
            workers: self.world.workers.of(self.me).map(Place::address).collect(),
            private_networks: Default::default(),
        };
        let runner = Arc::new(Runner::start_on(config, Arc::new(Log(self.clone())), self.clone())?);
        self.runner.get_or_init(|| Arc::downgrade(&runner));
        Ok(runner)
    }

    pub fn cut_power(&self) {
        self.power.cut();
        self.files.cut_power();
    }

    fn is_alive(&self) -> bool {
        self.power.is_on()
    }

    fn is_a_liar(&self) -> bool {
        self.world.liars.contains(&self.me)
    }

    /// Says whether it has. See [`World::holds_a_vote_back`].
    fn hold_back(&self, entry: &RunEntry) -> bool {
        let is_second = matches!(&entry.vote, Vote::Checkpoint { checkpoint, .. } if checkpoint.number == 2);
        if !is_second || self.is_a_liar() || !self.world.holds_a_vote_back.load(Ordering::Relaxed) {
            return false;
        }
        // Without books all parts are empty, and so are one file.
        if !self.node.roster(entry.run).is_ok_and(|roster| !roster.job.firms.is_empty()) {
            return false;
        }
        self.world.holds_a_vote_back.store(false, Ordering::Relaxed);
        // Fetching a later result syncs the folder, and with it the erasure of this run's files.
        let holds_through = || self.runner().and_then(|runner| runner.holds_results_through());
        while self.is_alive() && holds_through() <= Some(entry.run) {
            thread::sleep(Duration::from_millis(100));
        }
        true
    }

    fn ask<T: Send + 'static>(
        &self,
        question: impl FnOnce(&Runner) -> Result<T, Refusal>,
    ) -> BoxFuture<'static, Result<T, Refusal>> {
        ready(self.runner().map_or(Err(Refusal::NotYet), |runner| question(&runner))).boxed()
    }

    fn runner(&self) -> Option<Arc<Runner>> {
        self.runner.get()?.upgrade()
    }
}

impl Middleware for Process {
    /// Computing takes no simulated time.
    fn processor_time(&self) -> Duration {
        Duration::ZERO
    }

    fn stolen_time(&self) -> Duration {
        self.world
            .starved_since
            .lock()
            .get(&self.me)
            .map_or(Duration::ZERO, |&since| self.world.rng.0.since(since) / 4)
    }

    fn time_in_queues(&self) -> Duration {
        Duration::ZERO
    }

    fn raise_priority(&self) -> Option<gridlock_runner::RaisedPriority> {
        None
    }

    fn resident_bytes(&self) -> Option<u64> {
        None
    }

    fn circuit(&self, fabric: &Fabric, job: &Job, start: Start) -> Result<Box<dyn Circuit>, Error> {
        Ok(Box::new(Mixer::new(fabric, job, start)?))
    }
}

/// The node, as its runner sees it.
struct Log(Arc<Process>);

impl Host for Log {
    fn state(&self) -> Option<Arc<RunState>> {
        let state = self.0.node.state().filter(|_| self.0.is_alive())?;
        if os::one_in(4) && !self.0.is_a_liar() {
            self.0.check_attested_files(&state);
        }
        os::maybe_stall();
        Some(state)
    }

    fn wait_for_change(&self, seen: &Arc<RunState>, limit: Duration) {
        self.0.node.wait_for_change(seen, limit);
    }

    fn submit(&self, entry: RunEntry) {
        os::maybe_stall();
        let is_late = self.0.hold_back(&entry);
        match &self.0 {
            process if !process.is_alive() => {}
            process if process.is_a_liar() => liar::submit(process, entry),
            process => {
                process.check_vote(&entry.vote);
                process.check_lineage(&entry);
                process.check_signature(&entry);
                process.node.submit(entry);
                process.world.has_cast_a_late_vote.fetch_or(is_late, Ordering::Relaxed);
            }
        }
    }

    fn outlook(&self) -> (Outline, Mode, u64) {
        self.0.node.outlook()
    }

    fn shape_of_statement(&self, run: RunId, firm: FirmTag) -> Option<Shape> {
        self.0.node.shape_of_statement(run, firm)
    }

    fn roster(&self, run: RunId) -> io::Result<Roster> {
        let roster = self.0.node.roster(run)?;
        self.0.world.checker.saw_roster(run, &roster);
        checks::check_sources(&self.0.node.core.replica.state.read(), &roster);
        Ok(roster)
    }

    fn book(&self, firm: FirmTag, book: BookId) -> io::Result<HeldBook> {
        self.0.node.book(firm, book)
    }

    fn book_without_slots(&self, firm: FirmTag, book: BookId) -> io::Result<HeldBook> {
        self.0.node.book_without_slots(firm, book)
    }
}

impl Runs for Process {
    fn statement(&self, run: RunId, firm: FirmTag) -> BoxFuture<'static, Result<StatementBundle, Refusal>> {
        self.ask(|runner| runner.statement(run, firm))
    }

    fn root_of_shares(&self, run: RunId, firm: FirmTag) -> BoxFuture<'static, Result<Digest, Refusal>> {
        self.ask(|runner| runner.root_of_shares(run, firm))
    }

    fn audit(&self, run: RunId) -> BoxFuture<'static, Result<AuditShare, Refusal>> {
        self.ask(|runner| runner.audit(run))
    }

    fn escrow(&self, firm: FirmTag, book: BookId) -> BoxFuture<'static, Result<Escrow, Refusal>> {
        self.ask(|runner| runner.escrow(firm, book))
    }

    fn status(&self) -> Option<RunStatus> {
        self.runner()?.status()
    }

    fn forecast(&self) -> Option<Forecast> {
        self.runner()?.forecast()
    }

    fn workers(&self) -> Vec<WorkerStatus> {
        self.runner().map_or(Vec::new(), |runner| runner.workers())
    }

    fn has_caught_up(&self) -> bool {
        self.has_caught_up.load(Ordering::Relaxed)
    }
}
