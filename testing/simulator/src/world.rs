//! Seven servers, their disks and the network between them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use commonware_runtime::deterministic::Context;
use commonware_runtime::{Blob, Handle, Spawner, Storage, Supervisor, WriteOptions};
use futures::FutureExt;
use futures::future::BoxFuture;
use gridlock_consensus::runtime::platform_on;
use gridlock_platform::network::Transport;
use gridlock_platform::sync::Mutex;
use gridlock_protocol::{Charter, Request, Response, SERVERS, SecretKey, ServerId, Session, decode, encode};
use tokio::sync::oneshot;

use super::checker::Checker;
use super::disk::{Disk, DiskState, Mounted};
use super::runner::workers::Workers;
use super::runner::{Lie, Process};
use super::{Rng, liar};
use gridlock_consensus::halt::Halted;
use gridlock_consensus::log::{self, Gossip};
use gridlock_consensus::peers::Query;
use gridlock_fixtures::operator_key;
use gridlock_server::api::Api;
use gridlock_server::node::{Node, OpenError, Parts};

/// So small that every run takes many snapshots, and a short absence needs one.
const SNAPSHOT_EVERY_BYTES: u64 = 24 << 10;
/// As the [time for a snapshot](NetworkFaults::time_for_a_snapshot): no piece comes, and its query fails after a while.
pub const NEVER: Duration = Duration::MAX;
const FAILS_AFTER: Duration = Duration::from_secs(10);

pub struct World {
    context: Context,
    pub seed: u64,
    pub rng: Rng,
    /// As founded.
    pub charter: Arc<Charter>,
    pub liars: Vec<ServerId>,
    /// What they do in every attempt. Unless it is set, that is drawn for each.
    pub only_lie: OnceLock<Lie>,
    /// While it is set, the next honest vote for a run's second checkpoint waits until the next run is over.
    pub holds_a_vote_back: AtomicBool,
    /// Whether that vote has been cast.
    pub has_cast_a_late_vote: AtomicBool,
    /// A server whose state the test has altered, and which may therefore stop.
    pub altered: OnceLock<ServerId>,
    pub checker: Checker,
    pub network_faults: Mutex<NetworkFaults>,
    pub run_ports_are_far_apart: bool,
    /// Since when these have lost a quarter of their processors to their hosts.
    pub starved_since: Mutex<BTreeMap<ServerId, SystemTime>>,
    /// Between checkpoints, unless the runner chooses.
    pub interval: Option<Duration>,
    /// There are none unless a trial adds them.
    pub workers: Workers,
    /// The seven, and then a second machine for each liar, with the same key.
    machines: Vec<Mutex<Machine>>,
}

/// The state of the network.
#[derive(Default)]
pub struct NetworkFaults {
    /// Nothing gets from the first to the second.
    pub cuts: BTreeSet<(ServerId, ServerId)>,
    /// What these send and receive takes seconds.
    pub slow: BTreeSet<ServerId>,
    /// These show their blocks to nobody.
    pub withholding: BTreeSet<ServerId>,
    /// What these tell their peers is lost, but their queries are answered.
    pub unheard: BTreeSet<ServerId>,
    /// These cast no votes, and do all else.
    pub abstaining: BTreeSet<ServerId>,
    /// Added to the way of every message between servers.
    pub distance_ms: u64,
    /// Every way takes about 10 ms, in place of 10 to 40.
    pub is_one_region: bool,
    /// As the distance, but on run ports, for whatever these send or receive.
    pub far_ms: BTreeMap<ServerId, u64>,
    /// What each stream between two operators' run ports carries.
    pub run_bytes_a_second: Option<u32>,
    /// How long each piece of a run's file takes to trickle in. It stands for a thin link that several share.
    pub time_for_a_piece: Duration,
    /// These are sent no blocks, and their queries for some fail at once.
    pub denied_blocks: BTreeSet<ServerId>,
    /// How long a query for a piece of a snapshot is held up. It stands for a large state.
    pub time_for_a_snapshot: Duration,
    /// These hear of no entries, and so propose only their own.
    pub censoring: BTreeSet<ServerId>,
    /// How long the blocks of all others are held up, and every query for one. It stands for large blocks on thin links.
    pub time_for_a_block: Duration,
    /// How long a query for the contents of books is held up. It stands for a thin link.
    pub time_for_contents: Duration,
    /// A link that long answers of blocks share. Each under way holds a reference, and alone it would take this long.
    pub link_for_old_blocks: Option<Arc<Duration>>,
    pub loss_percent: u64,
}

struct Machine {
    server: ServerId,
    key: SecretKey,
    /// The copy that its operator gave it.
    charter: Arc<Charter>,
    /// The amended one that it has stored.
    amended: Option<Arc<Charter>>,
    skew_s: Arc<AtomicI64>,
    disks: [Disk; 3],
    incarnations: u32,
    /// How often its power has been cut. The runtime takes a moment to end a process's tasks, which must do nothing meanwhile.
    power_cuts: u32,
    process: Option<Handle<()>>,
    api: Option<Api>,
    runner: Option<Arc<Process>>,
}

impl Machine {
    fn newest_charter(&self) -> Arc<Charter> {
        self.amended.clone().unwrap_or(self.charter.clone())
    }
}

/// A copy of all that a server stores.
#[derive(Clone, Default)]
pub struct Image {
    disk_states: [DiskState; 3],
    amended: Option<Arc<Charter>>,
    /// Each file's partition, name and bytes.
    journal: Vec<(String, Vec<u8>, Vec<u8>)>,
}

/// What an operator may restore by itself.
#[derive(Clone, Copy, Debug)]
pub enum Part {
    All,
    Journal,
    Log,
    Books,
    Runs,
}

impl Part {
    pub const EACH: [Self; 5] = [Self::All, Self::Journal, Self::Log, Self::Books, Self::Runs];
}

impl Image {
    /// This image, with `part` of an older one.
    pub fn with(mut self, part: Part, old: Self) -> Self {
        let [log, books, runs] = old.disk_states.clone();
        match part {
            Part::All => self = old,
            Part::Journal => self.journal = old.journal,
            Part::Log => self.disk_states[0] = log,
            Part::Books => self.disk_states[1] = books,
            Part::Runs => self.disk_states[2] = runs,
        }
        self
    }
}

impl World {
    /// Founds the servers, and starts none.
    pub async fn new(context: Context, seed: u64, charter: Charter, liars: Vec<ServerId>) -> Arc<Self> {
        let rng = Rng(platform_on(context.child("world")));
        let (charter, mut machines) = (Arc::new(charter), Vec::new());
        for server in ServerId::ALL.into_iter().chain(liars.clone()) {
            let disks: [Disk; 3] = Default::default();
            log::found(&*Mounted::new(&disks[0], &rng.0)).await.unwrap();
            let skew_s = Arc::new(AtomicI64::new(rng.below(21) as i64 - 10));
            machines.push(Mutex::new(Machine {
                server,
                key: operator_key(server),
                charter: charter.clone(),
                amended: None,
                skew_s,
                disks,
                incarnations: 0,
                power_cuts: 0,
                process: None,
                api: None,
                runner: None,
            }));
        }
        let (checker, network_faults) = Default::default();
        let (run_ports_are_far_apart, interval) = (rng.one_in(4), (!rng.one_in(4)).then_some(Duration::ZERO));
        Arc::new(Self {
            context,
            seed,
            rng,
            charter,
            liars,
            only_lie: OnceLock::new(),
            holds_a_vote_back: AtomicBool::new(false),
            has_cast_a_late_vote: AtomicBool::new(false),
            altered: OnceLock::new(),
            checker,
            network_faults,
            run_ports_are_far_apart,
            starved_since: Mutex::default(),
            interval,
            workers: Workers::default(),
            machines,
        })
    }

    pub fn honest(&self) -> impl Iterator<Item = ServerId> {
        ServerId::ALL.into_iter().filter(|server| !self.liars.contains(server))
    }

    /// The newest charter that any honest server has stored.
    pub fn newest_charter(&self) -> Arc<Charter> {
        let stored = self.honest().map(|server| self.machines[server.index()].lock().newest_charter());
        stored.max_by_key(|charter| charter.amendments()).unwrap()
    }

    /// Puts a new server in the place of `server`, which is gone for good. It starts once `charter` lists its key.
    pub async fn hand_over(&self, server: ServerId, key: &SecretKey, charter: Arc<Charter>) {
        for (place, machine) in self.machines.iter().enumerate().filter(|(_, it)| it.lock().server == server)
        {
            self.switch_off(machine).await;
            let disks: [Disk; 3] = Default::default();
            {
                let mut machine = machine.lock();
                (machine.key, machine.charter, machine.amended) = (key.clone(), self.charter.clone(), None);
                machine.disks = disks.clone();
            }
            // A fault may fill the new disk meanwhile. The operator then makes room, as at any start.
            while let Err(error) = log::found(&*Mounted::new(&disks[0], &self.rng.0)).await {
                assert!(std::mem::take(&mut disks[0].lock().is_full), "{error}");
            }
            self.erase_journals(place).await;
            machine.lock().charter = charter.clone();
        }
        self.workers.of(server).for_each(|worker| self.workers.crash(worker));
    }

    /// What its operator copies to a worker.
    pub fn key_and_charter(&self, server: ServerId) -> (SecretKey, Arc<Charter>) {
        let machine = self.machines[server.index()].lock();
        (machine.key.clone(), machine.charter.clone())
    }

    /// The server, if it is running.
    pub fn api(&self, server: ServerId) -> Option<Api> {
        self.machines[server.index()].lock().api.clone()
    }

    /// Its runner, if it is running. Nobody calls a liar's twin.
    pub fn runner(&self, server: ServerId) -> Option<Arc<Process>> {
        self.machines[server.index()].lock().runner.clone()
    }

    /// The disks of its log, of its books and of its runs.
    pub fn disks(&self, server: ServerId) -> [Disk; 3] {
        self.machines[server.index()].lock().disks.clone()
    }

    /// Sets a server's clock so far ahead of the simulated time, and its twin's if it is a liar.
    pub fn set_skew(&self, server: ServerId, skew_s: i64) {
        let machines = self.machines.iter().map(Mutex::lock).filter(|machine| machine.server == server);
        machines.for_each(|machine| machine.skew_s.store(skew_s, Ordering::Relaxed));
    }

    /// Has every sync of every journal of votes fail, or none. The servers' own stores are not affected.
    pub fn fail_journals(&self, do_fail: bool) {
        self.context.storage_fault_config().write().sync_rate =
            do_fail.then_some(commonware_utils::probability!(1.0));
    }

    /// Has every listing of every journal of votes fail, or none.
    pub fn fail_listings(&self, do_fail: bool) {
        self.context.storage_fault_config().write().scan_rate =
            do_fail.then_some(commonware_utils::probability!(1.0));
    }

    /// The names of the files in a server's first journal of votes.
    pub async fn journal_files(&self, server: ServerId) -> Vec<Vec<u8>> {
        self.context.scan(&journals(server.index()).next().unwrap()).await.unwrap_or_default()
    }

    pub fn start_all(self: &Arc<Self>) {
        (0..self.machines.len()).for_each(|place| self.boot(place));
        self.workers.start_all(self);
    }

    /// Starts a server, unless it is running.
    pub fn start(self: &Arc<Self>, server: ServerId) {
        self.boot(server.index());
    }

    fn boot(self: &Arc<Self>, place: usize) {
        let mut machine = self.machines[place].lock();
        let (charter, key) = (machine.newest_charter(), machine.key.clone());
        if machine.process.is_some() || charter.server_with(&key.public()).is_none() {
            return;
        }
        machine.incarnations += 1;
        let (world, me, disks, skew_s) =
            (self.clone(), machine.server, machine.disks.clone(), machine.skew_s.clone());
        for mut disk_state in disks.iter().map(|disk| disk.lock()) {
            (disk_state.is_full, disk_state.has_refused) = (false, false);
        }
        let context = self
            .context
            .child("server")
            .with_attribute("incarnation", format!("{place}_{}", machine.incarnations));
        machine.process = Some(context.spawn(move |context| async move {
            let platform = platform_on(context.child("node")).with_skew(skew_s);
            let open = || {
                Node::open(Parts {
                    charter: charter.clone(),
                    me,
                    key: key.clone(),
                    platform: platform.clone(),
                    transport: Arc::new(Wires {
                        world: Arc::downgrade(&world),
                        place,
                        me,
                        charter: charter.clone(),
                    }),
                    log_store: Mounted::new(&disks[0], &platform),
                    book_store: Mounted::new(&disks[1], &platform),
                    journal: format!("votes-{place}"),
                    snapshot_every_bytes: SNAPSHOT_EVERY_BYTES,
                })
            };
            let node = open().unwrap_or_else(|error| {
                assert!(matches!(error, OpenError::Log(_)), "{error}");
                disks[0].lock().records.clear();
                open().unwrap()
            });
            let runner = Process::start(world.clone(), node.clone(), disks[2].clone(), place >= SERVERS);
            world.machines[place].lock().api = Some(Api { node: node.clone(), runs: runner.clone() });
            world.machines[place].lock().runner = Some(runner);
            drop(platform.spawn(world.clone().follow_amendments(place, node.clone())));
            if world.liars.contains(&me) {
                drop(platform.spawn(liar::make_false_commands(world.clone(), node.clone())));
                // A liar does not stop when it finds that it has a twin.
                node.run(log::Engine::new(context.child("log"))).await;
                return std::future::pending().await;
            }
            let reason = node.run(log::Engine::new(context.child("log"))).await;
            if world.altered.get() == Some(&me) && matches!(reason, Halted::OtherState) {
                return Self::cut_power(&world.machines[place]);
            }
            let faults = context.storage_fault_config().read().clone();
            let has_journal_failed = faults.sync_rate.is_some() || faults.scan_rate.is_some();
            let was_refused = has_journal_failed || disks.iter().any(|disk| disk.lock().has_refused);
            assert!(was_refused && matches!(reason, Halted::Store(_)), "server {me} stopped: {reason}");
            Self::cut_power(&world.machines[place]);
        }));
    }

    /// What the real process does: it stores each amended charter, and starts again when the seats change.
    async fn follow_amendments(self: Arc<Self>, place: usize, node: Node) {
        let power_cuts = self.machines[place].lock().power_cuts;
        let mut charter = node.core.charter.clone();
        while charter.has_the_seats_of(&node.core.charter) {
            charter = node.amendments.after(&charter).await;
            self.rng.pause(1..200).await;
            let mut machine = self.machines[place].lock();
            if machine.power_cuts != power_cuts {
                return;
            }
            machine.amended = Some(charter.clone());
        }
        Self::cut_power(&self.machines[place]);
        drop(self.rng.0.clone().spawn(async move {
            self.rng.pause(20..500).await;
            // Else somebody has switched it off, and may be at work on its disks.
            if self.machines[place].lock().power_cuts == power_cuts + 1 {
                self.boot(place);
            }
        }));
    }

    /// Cuts a server's power.
    pub fn crash(&self, server: ServerId) {
        Self::cut_power(&self.machines[server.index()]);
    }

    /// Returns once none of `servers` runs, although others may be starting them, so that their disks can be changed.
    pub async fn keep_off(&self, servers: &[ServerId]) {
        let machines = || servers.iter().map(|server| &self.machines[server.index()]);
        while let Some(machine) = machines().find(|machine| machine.lock().process.is_some()) {
            self.switch_off(machine).await;
        }
    }

    /// Cuts the power, and waits until the process's tasks have ended.
    async fn switch_off(&self, machine: &Mutex<Machine>) {
        loop {
            Self::cut_power(machine);
            let incarnations = machine.lock().incarnations;
            self.rng.pause(20..21).await;
            if machine.lock().incarnations == incarnations {
                return;
            }
        }
    }

    pub fn shut_down(&self) {
        self.machines.iter().for_each(Self::cut_power);
        self.workers.all().for_each(|worker| self.workers.crash(worker));
    }

    fn cut_power(machine: &Mutex<Machine>) {
        let mut machine = machine.lock();
        machine.api = None;
        machine.power_cuts += 1;
        machine.runner.take().inspect(|runner| runner.cut_power());
        machine.process.take().inspect(|process| process.abort());
    }

    /// Copies the disks of a server, which may be running.
    pub async fn back_up(&self, server: ServerId) -> Image {
        let mut journal = Vec::new();
        for partition in journals(server.index()) {
            for name in self.context.scan(&partition).await.unwrap_or_default() {
                journal.extend(
                    self.context
                        .logical_blob(&partition, &name)
                        .map(|bytes| (partition.clone(), name, bytes)),
                );
            }
        }
        let amended = self.machines[server.index()].lock().amended.clone();
        Image { disk_states: self.disks(server).map(|disk| disk.lock().clone()), amended, journal }
    }

    /// Overwrites the disks of a server that is down.
    pub async fn restore(&self, server: ServerId, image: Image) {
        self.erase_journals(server.index()).await;
        for (partition, name, bytes) in image.journal {
            let (blob, _) = self.context.open(&partition, &name).await.unwrap();
            blob.write_at(0, bytes, WriteOptions::SYNC).await.unwrap();
        }
        self.machines[server.index()].lock().amended = image.amended;
        self.disks(server)
            .iter()
            .zip(image.disk_states)
            .for_each(|(disk, disk_state)| *disk.lock() = disk_state);
    }

    async fn erase_journals(&self, place: usize) {
        for partition in journals(place) {
            let _ = self.context.remove(&partition, None).await;
        }
    }

    /// A client's request. `None` if the server is down or goes down.
    pub async fn call(&self, server: ServerId, request: Request) -> Option<Response> {
        self.rng.pause(1..40).await;
        let (api, (reply, response)) = (self.api(server)?, oneshot::channel());
        let platform = api.node.core.platform.clone();
        drop(platform.spawn(async move { drop(reply.send(api.handle(Session([0; 32]), request).await)) }));
        response.await.ok()
    }

    /// Waits while a message travels. False if it is lost.
    async fn travel(&self, from: ServerId, to: ServerId) -> bool {
        let (is_lost, is_slow) = {
            let network_faults = self.network_faults.lock();
            let is_lost = network_faults.cuts.contains(&(from, to))
                || self.rng.below(100) < network_faults.loss_percent;
            (is_lost, network_faults.slow.contains(&from) || network_faults.slow.contains(&to))
        };
        let distance_ms = self.network_faults.lock().distance_ms;
        let way_ms = if self.network_faults.lock().is_one_region { 9..12 } else { 10..40 };
        self.rng
            .pause(if is_slow { 300..2500 } else { distance_ms + way_ms.start..distance_ms + way_ms.end })
            .await;
        !is_lost
    }

    /// A liar's twin deals with the even servers and the liar with the odd, so each half hears another story.
    fn receiver(&self, from_place: usize, from: ServerId, to: ServerId) -> Option<Node> {
        let twin_of = |server| self.liars.iter().position(|&liar| liar == server).map(|at| SERVERS + at);
        let is_even = |server: ServerId| server.get().is_multiple_of(2);
        let place = match (twin_of(from), twin_of(to)) {
            (Some(twin), Some(other_twin)) if from_place == twin => other_twin,
            (Some(twin), None) if (from_place == twin) != is_even(to) => return None,
            (None, Some(twin)) if is_even(from) => twin,
            _ => to.index(),
        };
        Some(self.machines[place].lock().api.as_ref()?.node.clone())
    }
}

/// Where a machine may have journals of votes. No trial has more than three epochs.
fn journals(place: usize) -> impl Iterator<Item = String> {
    (0..3).map(move |epoch| log::journal_of_epoch(&format!("votes-{place}"), epoch))
}

struct Wires {
    world: Weak<World>,
    place: usize,
    me: ServerId,
    charter: Arc<Charter>,
}

/// Whether TLS would connect `peer` with the server `from` that has `charter`: each must have the other's key.
fn connects(from: ServerId, charter: &Charter, peer: &Node) -> bool {
    [from, peer.core.me].iter().all(|&it| charter.operator(it).key == peer.core.charter.operator(it).key)
}

impl Transport<ServerId> for Wires {
    fn tell(&self, to: ServerId, mut message: Bytes) {
        let (Some(world), place, from) = (self.world.upgrade(), self.place, self.me) else { return };
        if world.network_faults.lock().unheard.contains(&from) {
            return;
        }
        let abstains = world.network_faults.lock().abstaining.contains(&from);
        if abstains && matches!(decode(&message), Ok(Gossip::Consensus(..))) {
            return;
        }
        let is_withheld = world.network_faults.lock().withholding.contains(&from);
        let is_denied = world.network_faults.lock().denied_blocks.contains(&to);
        if (is_withheld || is_denied) && matches!(decode(&message), Ok(Gossip::Block(_))) {
            return;
        }
        let censoring = world.network_faults.lock().censoring.clone();
        if censoring.contains(&to) && matches!(decode(&message), Ok(Gossip::Entry(_))) {
            return;
        }
        let delay = Some(world.network_faults.lock().time_for_a_block).filter(|delay| {
            !delay.is_zero() && !censoring.contains(&from) && matches!(decode(&message), Ok(Gossip::Block(_)))
        });
        if world.liars.contains(&from) {
            // A liar needs no witnesses. With them, its twins would expose each other and fall silent.
            if let Some(answer) = decode::<Gossip>(&message).unwrap().acknowledgement() {
                let api = world.machines[place].lock().api.clone();
                return api.into_iter().for_each(|api| api.node.hear(to, &encode(&answer)));
            }
            if let Some((view, vote)) = decode::<Gossip>(&message).unwrap().vote() {
                world.checker.saw_liars_vote(from, view, vote);
            }
            message = liar::maybe_garble(&world.rng, message);
        } else if let Some((view, vote)) = decode::<Gossip>(&message).unwrap().vote() {
            world.checker.saw_vote(from, view, vote);
        }
        let charter = self.charter.clone();
        drop(world.rng.0.clone().spawn(async move {
            if let Some(delay) = delay {
                world.rng.0.sleep(delay).await;
            }
            for _ in 0..1 + u32::from(world.rng.one_in(50)) {
                if world.travel(from, to).await
                    && !(world.liars.contains(&to) && liar::censors(&message))
                    && let Some(node) = world.receiver(place, from, to)
                    && connects(from, &charter, &node)
                {
                    node.hear(from, &message);
                }
            }
        }));
    }

    fn ask(&self, to: ServerId, query: Bytes) -> BoxFuture<'static, Option<Bytes>> {
        let (world, place, from) = (self.world.upgrade(), self.place, self.me);
        let charter = self.charter.clone();
        async move {
            let world = world?;
            let is_for_blocks = matches!(decode(&query), Ok(Query::Log(log::Query::Blocks { .. })));
            if is_for_blocks && world.network_faults.lock().denied_blocks.contains(&from) {
                return None;
            }
            let is_withheld = is_for_blocks && world.network_faults.lock().withholding.contains(&to);
            let delay = world.network_faults.lock().time_for_a_block;
            if is_for_blocks && !delay.is_zero() {
                world.rng.0.sleep(delay).await;
            }
            let is_for_many = matches!(decode(&query), Ok(Query::Log(log::Query::Blocks { newest, above_view })) if newest.view > above_view + 4);
            let link = world.network_faults.lock().link_for_old_blocks.clone();
            if let Some(link) = link.filter(|_| is_for_many) {
                for _ in 0..100 {
                    world.rng.0.sleep(*link / 100 * (Arc::strong_count(&link) as u32 - 1)).await;
                }
            }
            let delay = world.network_faults.lock().time_for_a_snapshot;
            if !delay.is_zero() && matches!(decode(&query), Ok(Query::Log(log::Query::Chunk { .. }))) {
                if delay == NEVER {
                    world.rng.0.sleep(FAILS_AFTER).await;
                    return None;
                }
                world.rng.0.sleep(delay).await;
            }
            let delay = world.network_faults.lock().time_for_contents;
            if !delay.is_zero()
                && matches!(decode(&query), Ok(Query::Books { contents: true, .. } | Query::Piece { .. }))
            {
                world.rng.0.sleep(delay).await;
            }
            if !is_withheld && world.travel(from, to).await {
                // Both twins may ask anybody, or they would not hear from enough peers to vote.
                let peer = world.receiver(place, from, to).or_else(|| Some(world.api(to)?.node))?;
                connects(from, &charter, &peer).then_some(())?;
                let mut answer = Bytes::from(peer.answer(from, &query));
                if world.liars.contains(&to) {
                    answer = liar::maybe_garble(&world.rng, liar::hide_counter(&query, answer));
                }
                world.checker.saw_answer(from, &charter, &query, &answer);
                if world.travel(to, from).await {
                    return Some(answer);
                }
            }
            std::future::pending().await
        }
        .boxed()
    }
}
