//! Operators that are several machines. The trial is that of [`nights`], during which workers fail too.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use gridlock_protocol::{QUORUM, RunId, SERVERS, ServerId};

use super::faults::find_a_member;
use super::runner::workers::Defect;
use super::scenarios::{play, run_campaign, start_with_books};
use super::world::World;
use super::{clients, nights, settle, simulate, until};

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

#[test]
fn a_seed_in_which_workers_go_on_from_a_checkpoint_replays_exactly() {
    let first @ (_, [_, resumed]) = trial(1);
    assert!(resumed > 0);
    assert_eq!(trial(1), first);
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
#[ignore = "a seed takes seconds; see tools/simulate"]
fn campaign() {
    run_campaign(trial);
}
