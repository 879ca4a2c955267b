//! Deterministic simulation testing, as in FoundationDB (Zhou et al., 2021).
//!
//! The real log, replicated state, intake, repair, API and runner of seven servers, in one thread and in simulated
//! time, under faults drawn from a seed. A failure names its seed, and replays from it:
//!
//! ```text
//! SEEDS=17..18 GRIDLOCK_LOG=info cargo test -p gridlock-simulator nights::campaign -- --ignored --nocapture
//! ```
//!
//! Sockets, TLS, fjall and the clearing's circuit are not in it; tests on real processes cover those.
//! The runner's files are in `/dev/shm`, so it has tests only on Linux.

#![cfg(all(test, target_os = "linux"))]
#![deny(clippy::disallowed_methods)]

mod amendments;
mod bad_reads;
mod checker;
mod clients;
mod cutoffs;
mod disk;
mod far_servers;
mod faults;
mod forgeries;
mod hard_nights;
mod liar;
mod log_limits;
mod nights;
mod os;
mod questions;
mod results;
mod runner;
mod rush;
mod scenarios;
mod slow_links;
mod starved_hosts;
mod voting;
mod workers;
mod world;

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use commonware_runtime::{Runner as _, deterministic};
use gridlock_protocol::{Charter, CutoffRule, Limits, Schedule, ScheduleMode, ServerId};
use jiff::civil::Time;

use self::world::World;
use gridlock_fixtures as fixtures;
use gridlock_platform::Platform;
use gridlock_server::node::Node;

/// Twenty seconds before a midnight, which is the charter's cutoff.
const START: Duration = Duration::from_secs(20_000 * 86_400 - 20);
const FAULTS: usize = 24;
/// They come after the other faults, so as not to use up the servers that those may make forget.
const ROLLBACKS: usize = 4;
/// In simulated time, so it says nothing of the machine that runs the test.
const RECOVERY_LIMIT: Duration = Duration::from_secs(600);
const LIMITS: Limits = Limits {
    max_kept_megabytes: 1000,
    book_expiry_runs: 3,
    statement_retention_runs: 2,
    max_book_slots: 64,
    max_run_slots: 1 << 27,
    max_books_a_run: 100,
    enrolment_signatures: 3,
    max_further_blocks: 4,
    refresh_every_runs: u32::MAX,
    usual_slots_a_side: 32,
};

/// Runs `story` in a new world, and gives a hash of all that happened.
pub fn simulate(seed: u64, liars: usize, story: impl AsyncFnOnce(&Arc<World>) + Send) -> String {
    simulate_on(deterministic::Config::new(), charter(LIMITS), seed, liars, story)
}

fn charter(limits: Limits) -> Charter {
    let nightly = Some(CutoffRule { cutoff: Time::midnight(), mode: ScheduleMode::Fixed });
    fixtures::charter(Schedule { nightly, ..Schedule::on_request() }, limits)
}

fn simulate_on(
    config: deterministic::Config,
    charter: Charter,
    seed: u64,
    liars: usize,
    story: impl AsyncFnOnce(&Arc<World>) + Send,
) -> String {
    let config = config.with_seed(seed).with_start_time(SystemTime::UNIX_EPOCH + START);
    let main = async |context: deterministic::Context| {
        let auditor = context.auditor();
        let liars =
            (0..liars as u64).map(|nth| ServerId::ALL[((seed / 4 + nth * (1 + seed / 28 % 6)) % 7) as usize]);
        let world = World::new(context, seed, charter, liars.collect()).await;
        let power = Power(world.clone());
        let watch = async {
            loop {
                let unaltered = world.honest().filter(|server| world.altered.get() != Some(server));
                let running = unaltered.filter_map(|server| world.api(server));
                running.for_each(|api| world.checker.saw_state(&api.node));
                results::fetch_new(&world).await;
                assert!(!os::has_a_thread_panicked());
                world.rng.pause(100..200).await;
            }
        };
        tokio::select! {
            biased;
            () = story(&world) => {}
            () = watch => {}
            () = os::drive(world.rng.0.clone()) => {}
        }
        drop(power);
        os::wait_for_all();
        auditor.state()
    };
    os::run(seed, START, || deterministic::Runner::new(config).start(main))
}

/// Shuts a world down when it is dropped, so that its threads end even after a panic.
struct Power(Arc<World>);

impl Drop for Power {
    fn drop(&mut self) {
        self.0.shut_down();
    }
}

/// A seed's two trials. The second goes on where the first ends, and cannot stand in for it: its restarts and
/// abandoned runs would cure a run that the other faults had left stuck.
fn trials(seed: u64) -> [String; 2] {
    [0, ROLLBACKS].map(|rollbacks| trial(seed, rollbacks))
}

/// Firms send and operators close while faults are injected. Then the faults end, and all must come right.
fn trial(seed: u64, rollbacks: usize) -> String {
    simulate(seed, [0, 0, 1, 2][seed as usize % 4], async |world| {
        world.start_all();
        within_limit(world, "the enrolment", clients::enrol(world, 0, 0..clients::FIRMS)).await;
        let firms = futures::future::join_all(
            (0..clients::FIRMS).map(|firm| clients::be_a_firm(world.clone(), firm)),
        );
        let injections = async {
            let mut faults = faults::Faults::default();
            for _ in 0..FAULTS {
                faults.inject(world).await;
            }
            for _ in 0..rollbacks {
                if world.rng.one_in(3) {
                    clients::abandon(world).await;
                }
                faults.roll_back(world).await;
            }
        };
        tokio::select! {
            biased;
            () = injections => {}
            _ = firms => {}
            () = clients::be_operators(world.clone()) => {}
        }
        settle(world).await;
    })
}

/// With the faults over, a last run must be published and every honest server must be whole.
async fn settle(world: &Arc<World>) {
    let is_true_of_all = |holds: &dyn Fn(&Node) -> bool| {
        faults::heal(world);
        world.honest().all(|server| world.api(server).is_some_and(|api| holds(&api.node)))
    };
    faults::make_room(world);
    until(world, "all serving", || is_true_of_all(&|node| node.books.is_complete())).await;
    let last = clients::runs(world).0;
    within_limit(world, "the last close", clients::close(world, last)).await;
    until(world, "the last run", || {
        is_true_of_all(&|node| node.core.replica.state.read().published() >= Some(last))
    })
    .await;
    until(world, "the right books", || {
        is_true_of_all(&|node| world.checker.has_the_right_books(world, node))
    })
    .await;
    results::fetch_all(world).await;
    let has_the_right_files =
        |node: &Node| world.runner(node.core.me).is_some_and(|it| it.has_the_right_files());
    until(world, "the right files", || is_true_of_all(&has_the_right_files)).await;
    world.checker.check_rosters(LIMITS.book_expiry_runs);
    results::fetch_new(world).await;
    world.checker.check_results();
    let (books, runs) = world.checker.tally();
    let seconds = (world.rng.0.since(SystemTime::UNIX_EPOCH) - START).as_secs();
    tracing::info!(seconds, books, runs, equivocations = world.checker.equivocations(), "settled");
}

async fn until(world: &World, what: &str, holds: impl Fn() -> bool) {
    let poll = async {
        while !holds() {
            world.rng.pause(100..200).await;
        }
    };
    within_limit(world, what, poll).await;
}

async fn within_limit<T>(world: &World, what: &str, future: impl Future<Output = T>) -> T {
    within(RECOVERY_LIMIT, world, what, future).await
}

async fn within<T>(limit: Duration, world: &World, what: &str, future: impl Future<Output = T>) -> T {
    world.rng.0.within(limit, future).await.unwrap_or_else(|| {
        let statuses: Vec<_> =
            world.honest().map(|server| (server, world.api(server).map(|api| api.status()))).collect();
        panic!("waited in vain for {what}: {statuses:?}")
    })
}

/// The seed's randomness.
#[derive(Clone)]
pub struct Rng(Platform);

impl Rng {
    fn below(&self, bound: u64) -> u64 {
        u64::from_le_bytes(self.0.random()) % bound
    }

    fn one_in(&self, odds: u64) -> bool {
        self.below(odds) == 0
    }

    fn pick<T: Copy>(&self, among: &[T]) -> T {
        among[self.below(among.len() as u64) as usize]
    }

    async fn pause(&self, ms: Range<u64>) {
        self.0.sleep(Duration::from_millis(ms.start + self.below(ms.end - ms.start))).await;
    }

    /// Flips one bit.
    fn garble(&self, bytes: &[u8]) -> Bytes {
        let mut bytes = bytes.to_vec();
        let place = self.below(bytes.len().max(1) as u64) as usize;
        if let Some(byte) = bytes.get_mut(place) {
            *byte ^= 1 << self.below(8);
        }
        bytes.into()
    }
}
