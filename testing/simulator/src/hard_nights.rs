//! Five honest servers save every book and publish every night, under hardships that nobody mends.
//!
//! The other two are dead or lie. A seed draws round trips of up to 1.5 s, thin links, defects of workers and failed
//! writes. The other trials ask for a result only once their faults have ended.

use std::sync::Arc;
use std::time::Duration;

use commonware_runtime::deterministic::Config;
use futures::future::join_all;
use gridlock_fixtures as fixtures;
use gridlock_protocol::{RunId, Schedule, ServerId};

use super::runner::workers::Defect;
use super::scenarios::{play, run_campaign};
use super::world::World;
use super::{LIMITS, clients, settle, simulate_on, until, within, within_limit};

const NIGHTS: u64 = 2;
const LONGEST_WAY_MS: u64 = 750;
/// In simulated time. Twenty committees can be spoilt, and at the longest round trip each takes a minute to fail.
const LONGEST_NIGHT: Duration = Duration::from_hours(1);

fn trial(seed: u64) -> String {
    let (charter, liars) = (fixtures::charter(Schedule::on_request(), LIMITS), seed as usize % 3);
    simulate_on(Config::new(), charter, seed, liars, async |world| {
        let rng = &world.rng;
        let usual = rng.below(3);
        world.workers.add(ServerId::ALL.map(|_| if rng.one_in(4) { rng.below(4) } else { usual } as usize));
        world.start_all();
        clients::enrol_everywhere(world).await;
        let mut five = Vec::from_iter(world.honest());
        for _ in liars..2 {
            let dead = five.remove(rng.below(five.len() as u64) as usize);
            world.keep_off(&[dead]).await;
        }
        draw_links(world);
        damage_workers(world, &five);
        tokio::select! {
            biased;
            () = save_and_clear(world, &five) => {}
            () = fail_writes(world, &five) => {}
            () = restart_those_that_exit(world, &five) => {}
        }
        settle(world).await;
    })
}

fn draw_links(world: &World) {
    let (rng, mut faults) = (&world.rng, world.network_faults.lock());
    let way_ms = rng.pick(&[0, 20, rng.below(LONGEST_WAY_MS), LONGEST_WAY_MS]);
    let are_all_far = rng.one_in(2);
    let far = ServerId::ALL.into_iter().filter(|_| are_all_far || rng.one_in(3));
    faults.far_ms = far.map(|server| (server, way_ms)).collect();
    faults.distance_ms = way_ms;
    if rng.one_in(2) {
        faults.run_bytes_a_second = Some(rng.pick(&[30_000, 100_000, 1_000_000]));
        faults.time_for_a_block = Duration::from_millis(rng.below(1_500));
        faults.time_for_contents = Duration::from_secs(rng.below(20));
        faults.time_for_a_snapshot = Duration::from_secs(rng.below(25));
    }
    tracing::info!(way_ms, ?faults.far_ms, faults.run_bytes_a_second, ?faults.time_for_a_block, "drew the links");
}

fn damage_workers(world: &World, five: &[ServerId]) {
    let rng = &world.rng;
    for worker in five.iter().flat_map(|&operator| world.workers.of(operator)).filter(|_| rng.one_in(3)) {
        let of_links = [
            Defect::CutFromItsCounterparts,
            Defect::CutFromWorkersOf(rng.pick(five)),
            Defect::LosesLargePackets,
        ];
        let defect = rng.pick(if rng.one_in(2) { &of_links } else { &Defect::EACH });
        tracing::info!(?worker, ?defect, "damaging a worker");
        world.workers.damage(worker, defect);
    }
}

async fn save_and_clear(world: &World, five: &[ServerId]) {
    let mut published = None;
    for sequence in 1..=NIGHTS {
        let save = async |firm| {
            let book = fixtures::book(&world.charter, &fixtures::firm(firm, 0).1, sequence, published, 4);
            clients::save(world, five, &book).await.unwrap();
        };
        within_limit(world, "the books", join_all((0..clients::FIRMS).map(save))).await;
        let run = RunId::after(published);
        within_limit(world, "the close", clients::close(world, run)).await;
        published = Some(run);
        let night = async {
            while clients::runs(world).1 < published {
                world.rng.pause(100..200).await;
            }
        };
        within(LONGEST_NIGHT, world, "the result", night).await;
        let knows = |&it| {
            world.api(it).is_some_and(|api| api.node.core.replica.state.read().published() == published)
        };
        until(world, "all five to know of it", || five.iter().all(knows)).await;
    }
}

/// A few times, the disk of a log, of books or of runs refuses to write for some seconds.
async fn fail_writes(world: &World, five: &[ServerId]) {
    let rng = &world.rng;
    for _ in 0..rng.below(6) {
        rng.pause(0..rng.pick(&[2_000, 10_000, 60_000])).await;
        let victim = rng.pick(five);
        let part = rng.below(3) as usize;
        tracing::info!(%victim, part, "failing writes");
        world.disks(victim)[part].lock().is_full = true;
        rng.pause(100..5_000).await;
        world.disks(victim)[part].lock().is_full = false;
    }
    std::future::pending().await
}

async fn restart_those_that_exit(world: &Arc<World>, five: &[ServerId]) {
    loop {
        world.rng.pause(1_000..2_000).await;
        five.iter().for_each(|&server| world.start(server));
    }
}

#[test]
fn a_few_hard_nights() {
    play(trial, 0..8);
}

#[test]
#[ignore = "a seed takes seconds; see tools/simulate"]
fn campaign() {
    run_campaign(trial);
}
