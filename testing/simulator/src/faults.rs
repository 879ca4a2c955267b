//! The schedule of faults. Crashes and cuts know no limit, since they may only cost time. Servers that lie
//! and servers that have lost data they have not yet fetched again are never more than two together.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use gridlock_protocol::ServerId;
use gridlock_rules::run::RunStage;

use super::disk::DiskState;
use super::world::{Image, NetworkFaults, Part, World};

#[derive(Default)]
pub struct Faults {
    forgetful: BTreeSet<ServerId>,
    /// The server whose operator is to be replaced. It counts as forgetful throughout, and forgets nothing else.
    pub reserved: Option<ServerId>,
    backups: BTreeMap<ServerId, Image>,
}

impl Faults {
    /// Does one thing to the world, and waits a little.
    pub async fn inject(&mut self, world: &Arc<World>) {
        let rng = &world.rng;
        let honest: Vec<_> = world.honest().collect();
        let victim = rng.pick(&honest);
        let may_forget = self.may_forget(world, victim);

        let fault = rng.below(16);
        tracing::info!(fault, %victim, may_forget, "striking");
        match fault {
            0 => world.crash(victim),
            1 | 2 => {
                self.stop(world, &[victim]).await;
                world.start(victim);
            }
            3 => {
                self.stop(world, &honest).await;
                world.start_all();
            }
            4..=7 if may_forget => {
                self.forgetful.insert(victim);
                let old = self.backups.get(&victim).cloned();
                self.stop(world, &[victim]).await;
                match (fault, old) {
                    (4 | 5, Some(old)) => world.restore(victim, old).await,
                    (6, _) => world.disks(victim).iter().for_each(|disk| disk.lock().rot(rng)),
                    _ => world.restore(victim, Image::default()).await,
                }
                world.start(victim);
            }
            8 => world.disks(victim)[rng.below(2) as usize].lock().is_full = true,
            9 => {
                let (side, is_one_way) = (ServerId::ALL.map(|_| rng.one_in(3)), rng.one_in(2));
                let pairs = ServerId::ALL.into_iter().flat_map(|from| ServerId::ALL.map(|to| (from, to)));
                let is_cut = |&(from, to): &(ServerId, ServerId)| {
                    side[from.index()] != side[to.index()] && (side[from.index()] || !is_one_way)
                };
                world.network_faults.lock().cuts = pairs.filter(is_cut).collect();
            }
            10 => _ = world.network_faults.lock().slow.insert(victim),
            11 => world.network_faults.lock().loss_percent = rng.below(25),
            _ => heal(world),
        }
        rng.pause(0..3_000).await;
    }

    /// Puts back a snapshot that was taken while the server ran, or a part of one. It may be moments old,
    /// and the others may lose power too, so that the log cannot move on without this server.
    pub async fn roll_back(&mut self, world: &Arc<World>) {
        let (rng, honest) = (&world.rng, world.honest().collect::<Vec<_>>());
        let (victim, part) = (rng.pick(&honest), rng.pick(&Part::EACH));
        let snapshot = world.back_up(victim).await;
        let oldest_ms = rng.pick(&[100, 600, 4_000]);
        rng.pause(0..oldest_ms).await;
        if rng.one_in(3) {
            self.inject(world).await;
        }
        if self.may_forget(world, victim) {
            tracing::info!(?part, %victim, "rolling back");
            self.forgetful.insert(victim);
            let stopped = if rng.one_in(2) { honest } else { vec![victim] };
            self.stop(world, &stopped).await;
            world.restore(victim, self.backups[&victim].clone().with(part, snapshot)).await;
            stopped.into_iter().for_each(|server| world.start(server));
        }
        rng.pause(0..3_000).await;
    }

    /// Waits a few seconds at most for a committee, and does one thing to an honest member. Half the time it
    /// also waits for that member to attest.
    pub async fn strike_a_member(&mut self, world: &Arc<World>) {
        let (rng, must_have_attested) = (&world.rng, world.rng.one_in(2));
        let find = find_a_member(world, must_have_attested);
        let Some(victim) = rng.0.within(Duration::from_secs(3), find).await else { return heal(world) };
        rng.pause(0..if must_have_attested { 20 } else { 1_000 }).await;
        let (fault, may_forget, [.., disk]) =
            (rng.below(8), self.may_forget(world, victim), world.disks(victim));
        tracing::info!(fault, %victim, may_forget, "striking a member");
        match fault {
            0 => disk.lock().is_full = true,
            1 => {
                disk.lock().delay_ms = 400;
                rng.pause(0..3_000).await;
                disk.lock().delay_ms = 0;
            }
            _ => {
                self.stop(world, &[victim]).await;
                if fault < 5 && may_forget {
                    self.forgetful.insert(victim);
                    let mut disk = disk.lock();
                    if fault == 2 { disk.rot(rng) } else { *disk = DiskState::default() }
                }
                world.start(victim);
            }
        }
        rng.pause(0..1_000).await;
    }

    fn may_forget(&mut self, world: &World, victim: ServerId) -> bool {
        self.forgetful.retain(|&server| {
            !world.api(server).is_some_and(|api| api.node.books.is_complete() && api.runs.has_caught_up())
        });
        let reserved = self.reserved.iter().filter(|server| !world.liars.contains(server)).count();
        Some(victim) != self.reserved
            && (self.forgetful.contains(&victim) || self.forgetful.len() + world.liars.len() + reserved < 2)
    }

    /// Cuts the power of `servers` at one moment, and keeps a copy of their disks.
    async fn stop(&mut self, world: &World, servers: &[ServerId]) {
        servers.iter().for_each(|&server| world.crash(server));
        world.rng.pause(20..500).await;
        world.keep_off(servers).await;
        for &server in servers {
            self.backups.insert(server, world.back_up(server).await);
        }
    }
}

/// Waits for an honest server to be in a committee.
pub async fn find_a_member(world: &World, must_have_attested: bool) -> ServerId {
    let is_such = |&server: &ServerId| {
        let runs = world.api(server).map(|api| api.node.core.replica.runs.read().clone()).unwrap_or_default();
        let Some(RunStage::Computing(attempt)) = runs.active().map(|active| &active.stage) else {
            return false;
        };
        runs.is_member(server) && (attempt.attested.contains_key(&server) || !must_have_attested)
    };
    loop {
        world.rng.pause(1..100).await;
        let members: Vec<_> = world.honest().filter(is_such).collect();
        if !members.is_empty() {
            return world.rng.pick(&members);
        }
    }
}

/// A full disk lasts until this, or until its server starts again.
pub fn make_room(world: &World) {
    world.honest().flat_map(|server| world.disks(server)).for_each(|disk| disk.lock().is_full = false);
}

/// Ends all faults but that and the lying.
pub fn heal(world: &Arc<World>) {
    *world.network_faults.lock() = NetworkFaults::default();
    world.start_all();
}
