//! Healthy servers whose run ports are far away.

use std::cell::Cell;
use std::sync::Arc;

use gridlock_protocol::ServerId;
use gridlock_rules::run::Servers;

use super::faults::find_a_member;
use super::scenarios::start_with_books;
use super::workers::aborts_of;
use super::world::World;
use super::{clients, simulate, until};

const FIRST: ServerId = ServerId::ALL[0];

async fn start(world: &Arc<World>, far: &[ServerId], one_way_ms: u64) {
    world.network_faults.lock().far_ms = far.iter().map(|&server| (server, one_way_ms)).collect();
    start_with_books(world).await;
    world.rng.pause(60_000..60_001).await;
}

/// Plays the open run, and gives all who sat in it.
async fn night(world: &World) -> Servers {
    let run = clients::runs(world).0;
    clients::close(world, run).await;
    let members = Cell::new(Servers::NONE);
    until(world, "the result", || {
        let runs = world.api(FIRST).unwrap().node.core.replica.runs.read().clone();
        members.set(members.get().and(Servers::ALL.iter().filter(|&it| runs.is_member(it)).collect()));
        runs.published().contains_key(&run)
    })
    .await;
    members.get()
}

#[test]
fn two_far_servers_stand_by_night_after_night() {
    simulate(0, 0, async |world| {
        let (near, far) = ServerId::ALL.split_at(5);
        start(world, far, 60).await;
        for _ in 0..2 {
            assert_eq!(Vec::from(night(world).await), near);
        }
    });
}

#[test]
fn routes_that_become_long_in_a_run_are_measured_once_each_committee_has_failed() {
    simulate(0, 0, async |world| {
        start(world, &[], 0).await;
        let run = clients::runs(world).0;
        clients::close(world, run).await;
        find_a_member(world, false).await;
        world.network_faults.lock().far_ms = ServerId::ALL.map(|server| (server, 1_500)).into();
        until(world, "the result", || aborts_of(world, run).is_some()).await;
        assert!(aborts_of(world, run) <= Some(2 * 21), "{:?}", aborts_of(world, run));
    });
}

/// The forecast shows which round trip a server goes by. A full disk keeps the run from ending.
#[test]
#[should_panic(expected = "known bug: a round trip that was measured under load stands for the run")]
fn a_server_that_restarts_in_a_run_soon_has_its_true_round_trips() {
    let mut forecasts = [0; 2];
    simulate(0, 0, async |world| {
        let forecast = || world.api(FIRST).unwrap().runs.forecast().unwrap().seconds;
        start(world, &[], 0).await;
        forecasts[0] = forecast();
        world.keep_off(&ServerId::ALL[5..]).await;
        world.disks(ServerId::ALL[1])[2].lock().is_full = true;
        clients::close(world, clients::runs(world).0).await;
        find_a_member(world, false).await;
        world.keep_off(&[FIRST]).await;
        world.network_faults.lock().far_ms.insert(FIRST, 40);
        world.start(FIRST);
        world.rng.pause(20_000..20_001).await;
        world.network_faults.lock().far_ms.clear();
        world.rng.pause(100_000..100_001).await;
        forecasts[1] = forecast();
    });
    let [before, after] = forecasts;
    assert!(after <= 2 * before, "known bug: a round trip that was measured under load stands for the run");
}
