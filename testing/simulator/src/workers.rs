//! Operators that are several machines. The trial is that of [`nights`], during which workers fail too.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use commonware_runtime::deterministic::Config;
use gridlock_fixtures as fixtures;
use gridlock_platform::sync::Mutex;
use gridlock_protocol::{QUORUM, RunId, SERVERS, Schedule, ServerId, WorkerHealth};

use super::faults::find_a_member;
use super::runner::workers::{Defect, Place};
use super::scenarios::{play, run_campaign, start_with_books};
use super::world::World;
use super::{LIMITS, clients, nights, settle, simulate, simulate_on, until, within_limit};

const FAULTS: usize = 6;

/// Gives the hash of all that happened, and how many shards workers began from the input and from a checkpoint.
fn trial(seed: u64) -> (String, [usize; 2]) {
    let mut shards = [0; 2];
    let hash = nights::trial_with(seed, async |world| {
        let (rng, workers) = (&world.rng, &world.workers);
        let usual = 1 + rng.below(3);
        workers.add(ServerId::ALL.map(|_| if rng.one_in(4) { rng.below(5) } else { usual } as usize));
        let faults = async {
            for _ in 0..FAULTS {
                strike_a_worker(world).await;
            }
            std::future::pending().await
        };
        tokio::select! {
            biased;
            () = nights::story(world) => {}
            () = faults => {}
        }
        shards = [&workers.begun, &workers.resumed].map(|count| count.load(Relaxed));
        tracing::info!(?shards, "begun and resumed on workers");
    });
    (hash, shards)
}

/// Does one thing to a worker of an honest member, half the time once that has attested. One defect in four stays for good.
async fn strike_a_worker(world: &Arc<World>) {
    let rng = &world.rng;
    let must_have_attested = rng.one_in(2);
    let workers = Vec::from_iter(world.workers.of(find_a_member(world, must_have_attested).await));
    rng.pause(0..if must_have_attested { 300 } else { 2_000 }).await;
    if workers.is_empty() {
        return;
    }
    let victim = rng.pick(&workers);
    let defect = rng.pick(if rng.one_in(2) { &[Defect::Off, Defect::Paused] } else { &Defect::EACH });
    tracing::info!(?victim, ?defect, "striking a worker");
    world.workers.damage(victim, defect);
    rng.pause(0..rng.pick(&[100, 2_000, 12_000])).await;
    if !rng.one_in(4) {
        tracing::info!(?victim, "mending a worker");
        world.workers.mend(world, victim);
    }
}

#[test]
fn a_few_nights_with_workers() {
    play(|seed| assert!(trial(seed).1[0] > 0, "no worker has had a shard"), 0..4);
}

/// About half of all seeds get there, and any change to a server's timing changes which. All up to the first must replay.
#[test]
fn a_seed_in_which_workers_go_on_from_a_checkpoint_replays_exactly() {
    let replays_and_resumes = |seed| {
        let first @ (_, [_, resumed]) = trial(seed);
        assert_eq!(trial(seed), first);
        resumed > 0
    };
    assert!((1..=16).any(replays_and_resumes));
}

#[test]
fn a_worker_that_was_paused_for_a_minute_in_a_run_has_a_shard_again() {
    simulate(0, 0, async |world| {
        let workers = &world.workers;
        workers.add([1; SERVERS]);
        start_with_books(world).await;
        clients::close(world, RunId::FIRST).await;
        until(world, "a shard", || workers.begun.load(Relaxed) > 0).await;
        workers.all().for_each(|worker| workers.damage(worker, Defect::Paused));
        world.rng.pause(60_000..61_000).await;
        settle(world).await;

        workers.all().for_each(|worker| workers.mend(world, worker));
        world.rng.pause(5_000..5_001).await;
        workers.begun.store(0, Relaxed);
        settle(world).await;
        assert!(workers.begun.load(Relaxed) >= QUORUM);
    });
}

#[test]
fn a_worker_that_has_had_shares_starts_afresh_once_and_works_again() {
    simulate(0, 0, async |world| {
        let workers = &world.workers;
        workers.add([1; SERVERS]);
        start_with_books(world).await;
        settle(world).await;
        world.rng.pause(660_000..660_001).await;
        assert!((QUORUM..=SERVERS).contains(&workers.fresh_starts.load(Relaxed)));
        workers.begun.store(0, Relaxed);
        settle(world).await;
        assert!(workers.begun.load(Relaxed) >= QUORUM);
    });
}

/// There are none to tell before the run is published.
pub fn aborts_of(world: &World, run: RunId) -> Option<u32> {
    let runs = world.api(ServerId::ALL[0])?.node.core.replica.runs.read().clone();
    Some(runs.published().get(&run)?.setbacks.intervals_redone)
}

/// The server and the number of each worker that the status names.
fn not_ready(world: &World) -> Vec<(u8, usize)> {
    let mut named = Vec::new();
    for server in ServerId::ALL {
        let workers = (1..).zip(world.api(server).map_or(Vec::new(), |api| api.runs.workers()));
        named.extend(
            workers.filter(|(_, it)| it.health != WorkerHealth::Ready).map(|(nth, _)| (server.get(), nth)),
        );
    }
    named
}

/// Plays a night on the first so many `servers`, while the first so many have a worker with this `defect`. Gives its aborts,
/// and the workers that were [`not_ready`] in it.
fn night_with(
    defect: Defect,
    servers: usize,
    workers_each: usize,
    operators_struck: usize,
) -> (u32, Vec<(u8, usize)>) {
    let mut aborts = None;
    let blamed = Mutex::new(BTreeSet::new());
    simulate(0, 0, async |world| {
        world.workers.add([workers_each; SERVERS]);
        start_with_books(world).await;
        world.rng.pause(60_000..60_001).await;
        settle(world).await;
        for &operator in &ServerId::ALL[..operators_struck] {
            world.workers.damage(Place { operator, machine: 1 }, defect);
        }
        world.keep_off(&ServerId::ALL[servers..]).await;
        let run = clients::runs(world).0;
        clients::close(world, run).await;
        let so_far = || {
            blamed.lock().extend(not_ready(world));
            aborts_of(world, run)
        };
        until(world, "the result", || so_far().is_some()).await;
        aborts = so_far();
        settle(world).await;
    });
    (aborts.unwrap(), Vec::from_iter(blamed.lock().clone()))
}

#[test]
fn five_servers_end_a_night_although_a_worker_cannot_reach_its_counterparts() {
    assert_eq!(night_with(Defect::CutFromItsCounterparts, 5, 1, 1), (1, vec![(1, 1)]));
}

#[test]
fn a_worker_that_cannot_reach_its_siblings_costs_one_attempt() {
    assert_eq!(night_with(Defect::CutFromItsSiblings, 5, 3, 1), (1, vec![(1, 1)]));
}

#[test]
fn so_does_one_that_loses_large_packets() {
    assert_eq!(night_with(Defect::LosesLargePackets, 5, 1, 1), (1, vec![(1, 1)]));
}

#[test]
fn so_does_one_that_is_cut_off_from_a_single_operator() {
    assert_eq!(night_with(Defect::CutFromWorkersOf(ServerId::ALL[1]), 5, 2, 1), (1, vec![(1, 1)]));
}

#[test]
fn seven_servers_end_a_night_although_three_workers_cannot_reach_their_counterparts() {
    assert_eq!(night_with(Defect::CutFromItsCounterparts, SERVERS, 1, 3).0, 1);
}

#[test]
#[should_panic(expected = "known bug: single broken links between workers cost several attempts")]
fn three_broken_links_between_workers_cost_three_attempts_at_most() {
    let mut aborts = 0;
    simulate_on(Config::new(), fixtures::charter(Schedule::on_request(), LIMITS), 0, 0, async |world| {
        world.workers.add([1; SERVERS]);
        for &[operator, other] in ServerId::ALL.as_chunks().0 {
            world.workers.damage(Place { operator, machine: 1 }, Defect::CutFromWorkersOf(other));
        }
        start_with_books(world).await;
        world.rng.pause(10_000..10_001).await;
        clients::close(world, RunId::FIRST).await;
        until(world, "the result", || aborts_of(world, RunId::FIRST).is_some()).await;
        aborts = aborts_of(world, RunId::FIRST).unwrap();
    });
    assert!(aborts <= 21 + 1);
    assert!(aborts <= 3, "known bug: single broken links between workers cost several attempts");
}

#[test]
fn workers_have_shards_at_a_round_trip_of_one_and_a_half_seconds() {
    simulate_on(Config::new(), fixtures::charter(Schedule::on_request(), LIMITS), 0, 0, async |world| {
        world.workers.add([1; SERVERS]);
        world.network_faults.lock().far_ms = ServerId::ALL.map(|server| (server, 750)).into();
        start_with_books(world).await;
        world.rng.pause(60_000..60_001).await;
        assert_eq!(not_ready(world), []);
        clients::close(world, RunId::FIRST).await;
        until(world, "the result", || aborts_of(world, RunId::FIRST).is_some()).await;
        assert_eq!(aborts_of(world, RunId::FIRST), Some(0));
        assert!(world.workers.begun.load(Relaxed) >= QUORUM);
    });
}

/// With two servers down, each is a member's failure before any checkpoint.
#[test]
fn restarts_and_outages_of_servers_idle_no_worker() {
    simulate(0, 0, async |world| {
        world.workers.add([1; SERVERS]);
        start_with_books(world).await;
        world.rng.pause(60_000..60_001).await;
        settle(world).await;
        world.keep_off(&ServerId::ALL[5..]).await;
        clients::close(world, clients::runs(world).0).await;
        for (nth, &member) in ServerId::ALL[..5].iter().enumerate() {
            world.workers.begun.store(0, Relaxed);
            let shards = async {
                while world.workers.begun.load(Relaxed) < QUORUM {
                    world.rng.pause(1..2).await;
                }
            };
            within_limit(world, "a shard on each worker", shards).await;
            if nth % 2 == 0 {
                world.keep_off(&[member]).await;
                world.start(member);
            } else {
                let others = ServerId::ALL.into_iter().filter(|&other| other != member);
                world.network_faults.lock().cuts = others.map(|other| (member, other)).collect();
                world.rng.pause(20_000..20_001).await;
                world.network_faults.lock().cuts.clear();
            }
        }
    });
}

#[test]
#[ignore = "a seed takes seconds; see tools/simulate"]
fn campaign() {
    run_campaign(trial);
}
