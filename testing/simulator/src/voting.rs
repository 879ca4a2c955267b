//! Whatever has happened to a server's clock, links or journal, it goes on voting or says that it does not.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use commonware_runtime::deterministic::Config;
use gridlock_consensus::log::rollback::vote_log::Ballot;
use gridlock_consensus::log::{Counter, Log};
use gridlock_fixtures as fixtures;
use gridlock_platform::sync::Mutex;
use gridlock_protocol::{Health, Schedule, ServerId, decode};

use super::amendments::replace;
use super::scenarios::{serving, start_with_books};
use super::world::{Image, World};
use super::{LIMITS, charter, clients, settle, simulate, simulate_on, until, within_limit};

const YEAR_S: i64 = 365 * 86_400;

async fn save(world: &Arc<World>, sequence: u64) {
    let book = fixtures::book(&world.charter, &fixtures::firm(1, 0).1, sequence, None, 4);
    within_limit(world, "a receipt", clients::save(world, &ServerId::ALL, &book)).await.unwrap();
}

#[test]
fn disks_are_replaced_while_every_clock_keeps_stepping_either_way() {
    simulate_on(Config::new(), fixtures::charter(Schedule::on_request(), LIMITS), 1, 0, async |world| {
        let steps = async {
            loop {
                let skew_s = world.rng.pick(&[-YEAR_S, -3_600, -1, 0, 1, 3_600, YEAR_S]);
                world.set_skew(world.rng.pick(&ServerId::ALL), skew_s);
                world.rng.pause(0..100).await;
            }
        };
        let story = async {
            start_with_books(world).await;
            for (pair, sequence) in ServerId::ALL.chunks(2).zip(2..) {
                world.keep_off(pair).await;
                save(world, sequence).await;
                for &server in pair {
                    world.restore(server, Image::default()).await;
                    world.start(server);
                }
                serving(world, pair).await;
            }
            settle(world).await;
        };
        tokio::select! {
            biased;
            () = story => {}
            () = steps => {}
        }
    });
}

/// Its queries are answered, so it follows the log and all its peers count as reachable.
#[test]
fn a_server_whose_votes_do_not_get_out_does_not_say_that_it_serves() {
    simulate(2, 0, async |world| {
        let server = ServerId::ALL[0];
        start_with_books(world).await;
        serving(world, &ServerId::ALL).await;
        world.network_faults.lock().unheard.insert(server);
        world.rng.pause(12_000..12_001).await;
        let health = world.api(server).unwrap().status().health;
        assert!(matches!(&health, Health::Paused(why) if why.contains("no vote")), "{health:?}");
        world.network_faults.lock().unheard.clear();
        serving(world, &ServerId::ALL).await;
    });
}

/// One server sleeps through the replacement, and then meets the others with the votes of the epoch before.
#[test]
fn no_honest_server_is_taken_for_a_liar_when_an_operator_is_replaced() {
    for seed in 0..3 {
        simulate(seed, 0, async |world| {
            let sleeper = ServerId::ALL[5];
            start_with_books(world).await;
            let watch = async {
                loop {
                    for api in world.honest().filter_map(|server| world.api(server)) {
                        let voter = &api.node.core.log.voter;
                        assert_eq!(ServerId::ALL.into_iter().find(|&peer| voter.is_muted(peer)), None);
                    }
                    world.rng.pause(10..11).await;
                }
            };
            let story = async {
                world.network_faults.lock().cuts = ServerId::ALL.map(|peer| (peer, sleeper)).into();
                within_limit(world, "the replacement", replace(world, &world.charter, false)).await;
                world.network_faults.lock().cuts.clear();
                let has_caught_up = || world.api(sleeper).is_some_and(|it| it.node.core.charter.epoch() == 1);
                until(world, "the sleeper", has_caught_up).await;
                serving(world, &ServerId::ALL).await;
            };
            tokio::select! {
                biased;
                () = story => {}
                () = watch => {}
            }
        });
    }
}

/// The library panics when it cannot list its journal, and a real server's runtime catches that.
#[test]
fn five_servers_come_back_although_their_journals_cannot_be_listed_at_first() {
    simulate_on(Config::new().with_catch_panics(true), charter(LIMITS), 3, 0, async |world| {
        let five = &ServerId::ALL[2..];
        start_with_books(world).await;
        // With three down, the others' last views stay open.
        world.keep_off(&ServerId::ALL[..3]).await;
        world.rng.pause(3_000..3_001).await;
        world.keep_off(five).await;
        world.fail_listings(true);
        five.iter().for_each(|&server| world.start(server));
        world.rng.pause(10_000..10_001).await;
        world.fail_listings(false);
        serving(world, five).await;
    });
}

/// The disk takes writes. A real runtime is in that state after one failed sync, which it remembers while it runs.
#[test]
fn a_server_whose_journal_keeps_failing_to_open_stops_so_that_it_is_restarted() {
    simulate_on(Config::new().with_catch_panics(true), charter(LIMITS), 3, 0, async |world| {
        let server = ServerId::ALL[0];
        start_with_books(world).await;
        world.keep_off(&[server]).await;
        world.fail_listings(true);
        world.start(server);
        world.rng.pause(20_000..20_001).await;
        assert!(world.api(server).is_none(), "it neither votes nor stops");
        world.fail_listings(false);
        settle(world).await;
    });
}

#[test]
fn a_server_with_a_slow_disk_does_not_blame_the_others() {
    simulate(2, 0, async |world| {
        let [slow, others @ ..] = ServerId::ALL;
        start_with_books(world).await;
        serving(world, &ServerId::ALL).await;
        world.disks(slow)[0].lock().delay_ms = 60_000;
        world.rng.pause(15_000..15_001).await;
        let health = world.api(slow).unwrap().status().health;
        assert!(matches!(&health, Health::Paused(why) if why.contains("its disk")), "{health:?}");
        serving(world, &others).await;
    });
}

/// Only a liar may have shown it that those views are over. After a crash it would wait for that proof for ever.
#[test]
fn a_journal_is_dropped_only_when_the_disk_has_the_proof_that_its_views_are_over() {
    simulate(4, 0, async |world| {
        let server = ServerId::ALL[0];
        let floor = || {
            // A vote log begins with its counter and its floor.
            let record = world.disks(server)[0].lock().records[&b"record"[..]].clone();
            let whole = (1..record.len()).map(|end| decode::<(Counter, Option<Bytes>)>(&record[..end]));
            whole.into_iter().find_map(Result::ok).unwrap().1
        };
        start_with_books(world).await;
        world.keep_off(&[server]).await;
        world.rng.pause(5_000..5_001).await;
        let (old_floor, old_files) = (floor(), world.journal_files(server).await);
        world.disks(server)[0].lock().delay_ms = 1_000;
        world.start(server);
        while world.journal_files(server).await.contains(&old_files[0]) {
            world.rng.pause(1..2).await;
        }
        assert_ne!(floor(), old_floor);
    });
}

/// Scaled down: here the log is snapshotted every 24 KiB, and the whole snapshot is one piece that takes 8 s to fetch.
fn catch_up_while_two_liars_grow_the_log(is_wiped: bool) {
    let mut has_caught_up = false;
    simulate_on(Config::new(), fixtures::charter(Schedule::on_request(), LIMITS), 5, 0, async |world| {
        let [laggard, .., one, other] = ServerId::ALL;
        start_with_books(world).await;
        world.keep_off(&[laggard]).await;
        if is_wiped {
            world.restore(laggard, Image::default()).await;
            world.network_faults.lock().unheard.insert(laggard);
        }
        world.network_faults.lock().time_for_a_snapshot = Duration::from_secs(8);
        let grow = async |liar| loop {
            let log = world.api(liar).unwrap().node.core.log.clone();
            let ticket = log.submit(vec![u8::MAX; 32 << 10].into()).unwrap();
            log.applied(ticket).await;
            world.rng.pause(10..20).await;
        };
        let catch_up = async {
            world.rng.pause(10_000..10_001).await;
            world.start(laggard);
            let height = |server| world.api(server).map(|api| api.node.core.log.height());
            let draw_level = async {
                until(world, "the laggard", || height(laggard) >= height(one)).await;
                world.network_faults.lock().unheard.clear();
                serving(world, &[laggard]).await;
            };
            world.rng.0.within(Duration::from_secs(90), draw_level).await.is_some()
        };
        has_caught_up = tokio::select! {
            biased;
            has_caught_up = catch_up => has_caught_up,
            _ = futures::future::join(grow(one), grow(other)) => unreachable!(),
        };
    });
    assert!(has_caught_up, "liars outrun the download of a snapshot");
}

#[test]
fn a_server_catches_up_while_two_liars_grow_the_log_with_junk() {
    catch_up_while_two_liars_grow_the_log(false);
}

/// It is not readmitted until it has caught up. So it does not vote, and stores no block unless it sets out to.
#[test]
fn a_wiped_server_catches_up_while_two_liars_grow_the_log_with_junk() {
    catch_up_while_two_liars_grow_the_log(true);
}

/// Tells the `story` of a server that is started while the log grows by a snapshot with each block of junk.
fn behind_a_growing_log(
    is_wiped: bool,
    time_for_a_snapshot: Duration,
    story: impl AsyncFn(&World, &Log, &Log) + Sync,
) {
    simulate_on(Config::new(), fixtures::charter(Schedule::on_request(), LIMITS), 6, 0, async |world| {
        let [laggard, .., liar] = ServerId::ALL;
        let log_of = |server| world.api(server).unwrap().node.core.log.clone();
        start_with_books(world).await;
        world.keep_off(&[laggard]).await;
        if is_wiped {
            world.restore(laggard, Image::default()).await;
            world.network_faults.lock().unheard.insert(laggard);
        }
        world.network_faults.lock().time_for_a_snapshot = time_for_a_snapshot;
        let ahead = log_of(liar);
        let grow = async {
            loop {
                ahead.applied(ahead.submit(vec![u8::MAX; 32 << 10].into()).unwrap()).await;
                world.rng.pause(10..20).await;
            }
        };
        let catch_up = async {
            // Peers keep the last few blocks of each leader in memory.
            world.rng.pause(20_000..20_001).await;
            world.start(laggard);
            until(world, "its start", || world.api(laggard).is_some()).await;
            let behind = log_of(laggard);
            story(world, &behind, &ahead).await;
            until(world, "the laggard", || behind.height() >= ahead.height()).await;
        };
        tokio::select! {
            biased;
            () = catch_up => {}
            () = grow => {}
        }
    });
}

/// Each peer fails after 10 s, so a download fails after a minute.
const TOO_SLOW: Duration = super::world::NEVER;

#[test]
fn a_download_is_given_up_once_a_block_after_its_snapshot_is_pruned() {
    behind_a_growing_log(true, TOO_SLOW, async |world, behind, ahead| {
        world.network_faults.lock().denied_blocks.insert(behind.env.me);
        world.rng.pause(18_000..18_001).await;
        world.network_faults.lock().denied_blocks.clear();
        world.network_faults.lock().time_for_a_snapshot = Duration::from_secs(8);
        until(world, "a snapshot", || behind.height() > 0).await;
        let height = ahead.height();
        world.rng.pause(5_000..5_001).await;
        assert!(behind.height() >= height, "it fetched a snapshot from which it cannot go on");
    });
}

/// The blocks of junk on its disk late in its first download, and early in its third.
async fn junk_while_downloads_fail(world: &World, behind: &Log) -> [BTreeSet<Vec<u8>>; 2] {
    let junk = || {
        let records = world.disks(behind.env.me)[0].lock().records.clone();
        records.into_iter().filter(|(_, value)| value.len() > 32 << 10).map(|(key, _)| key).collect()
    };
    world.rng.pause(55_000..55_001).await;
    let first = junk();
    world.rng.pause(90_000..90_001).await;
    world.network_faults.lock().time_for_a_snapshot = Duration::ZERO;
    [first, junk()]
}

#[test]
fn collected_blocks_do_not_pile_up_while_downloads_fail() {
    behind_a_growing_log(true, TOO_SLOW, async |world, behind, _| {
        let [first, third] = junk_while_downloads_fail(world, behind).await;
        assert!(third.len() < first.len(), "{} blocks, and {} at first", third.len(), first.len());
    });
}

#[test]
fn a_server_whose_downloads_fail_keeps_the_blocks_that_it_voted_for() {
    behind_a_growing_log(false, TOO_SLOW, async |world, behind, _| {
        let (me, tip) = (behind.env.me, behind.progress.position.read().tip);
        junk_while_downloads_fail(world, behind).await;
        assert!(behind.progress.position.read().tip == tip, "it has caught up, so this shows nothing");
        let (records, mut count) = (world.disks(me)[0].lock().records.clone(), 0);
        for (view, ballot) in world.checker.ballots_of(me).into_iter().filter(|&(view, _)| view > tip.view) {
            let Ballot::For(digest) = ballot else { continue };
            let key = [&b"block/"[..], &view.to_be_bytes(), &digest.0].concat();
            assert!(records.contains_key(&key), "the block of view {view} is gone");
            count += 1;
        }
        assert!(count > 10, "{count} votes show nothing");
    });
}

#[test]
fn blocks_do_not_pile_up_at_a_voting_server_whose_downloads_fail() {
    let counts = Mutex::new([0; 2]);
    behind_a_growing_log(false, TOO_SLOW, async |world, behind, _| {
        let junk = junk_while_downloads_fail(world, behind).await;
        *counts.lock() = junk.map(|blocks| blocks.len());
    });
    let [first, third] = *counts.lock();
    assert!(third <= first, "blocks pile up: {third}, and {first} at first");
}

/// Whether a server catches up within a minute, while two liars add junk and offer no snapshots or old blocks.
/// Its four honest peers take so many seconds to store one.
fn catches_up_with_peers_that_store_a_snapshot_in(seconds: [u64; 4]) -> bool {
    let mut has_caught_up = false;
    simulate_on(Config::new(), fixtures::charter(Schedule::on_request(), LIMITS), 7, 0, async |world| {
        let [laggard, .., liar] = ServerId::ALL;
        start_with_books(world).await;
        world.keep_off(&[laggard]).await;
        // The liars never finish one.
        let seconds = seconds.into_iter().chain([3_600; 2]);
        for (&peer, seconds) in ServerId::ALL[1..].iter().zip(seconds) {
            world.disks(peer)[0].lock().time_for_a_snapshot = Some(Duration::from_secs(seconds));
        }
        let ahead = world.api(liar).unwrap().node.core.log.clone();
        let grow = async {
            loop {
                ahead.applied(ahead.submit(vec![u8::MAX; 32 << 10].into()).unwrap()).await;
                world.rng.pause(10..20).await;
            }
        };
        let catch_up = async {
            world.rng.pause(40_000..40_001).await;
            for &liar in &ServerId::ALL[5..] {
                world.disks(liar)[0].lock().records.retain(|key, _| !key.starts_with(b"block/"));
            }
            world.start(laggard);
            let height = || world.api(laggard).map(|api| api.node.core.log.height());
            let draw_level = until(world, "the laggard", || height() >= Some(ahead.height()));
            world.rng.0.within(Duration::from_secs(60), draw_level).await.is_some()
        };
        has_caught_up = tokio::select! {
            biased;
            has_caught_up = catch_up => has_caught_up,
            _ = grow => unreachable!(),
        };
    });
    has_caught_up
}

#[test]
fn a_server_catches_up_among_two_liars_although_two_peers_store_snapshots_slowly() {
    assert!(catches_up_with_peers_that_store_a_snapshot_in([0; 4]));
    let has_caught_up = catches_up_with_peers_that_store_a_snapshot_in([0, 0, 7, 11]);
    assert!(has_caught_up, "no snapshot that three list");
}

/// The most blocks of junk that are on a server's disk at any time in so many seconds.
async fn most_junk_within(world: &World, server: ServerId, seconds: u32) -> usize {
    let mut most = 0;
    for _ in 0..seconds {
        world.rng.pause(1_000..1_001).await;
        let [disk, ..] = world.disks(server);
        most = most.max(disk.lock().records.values().filter(|value| value.len() > 32 << 10).count());
    }
    most
}

/// Three peers list the same snapshot only if it is ordered, and every download fails after a minute.
#[test]
fn blocks_do_not_pile_up_at_a_server_whose_ordered_snapshots_cannot_be_fetched() {
    let counts = Mutex::new([0; 2]);
    behind_a_growing_log(false, TOO_SLOW, async |world, behind, _| {
        let store_snapshots_in = |seconds: [u64; 6]| {
            for (&peer, seconds) in ServerId::ALL[1..].iter().zip(seconds) {
                world.disks(peer)[0].lock().time_for_a_snapshot = Some(Duration::from_secs(seconds));
            }
        };
        store_snapshots_in([0, 0, 3, 5, 7, 11]);
        let first = most_junk_within(world, behind.env.me, 85).await;
        // Six downloads, so that even a few blocks left by each would show.
        let later = most_junk_within(world, behind.env.me, 360).await;
        *counts.lock() = [first, later];
        store_snapshots_in([0; 6]);
        world.network_faults.lock().time_for_a_snapshot = Duration::ZERO;
    });
    let [first, later] = *counts.lock();
    assert!(later < first * 3 / 2, "fetched blocks pile up: {later}, and {first} at first");
}

/// It fetches new blocks in the hope of a way back to its own. Only two peers ever store a snapshot, and the
/// others offer no old blocks.
#[test]
fn blocks_do_not_pile_up_at_a_server_that_finds_no_snapshot() {
    simulate_on(Config::new(), fixtures::charter(Schedule::on_request(), LIMITS), 6, 0, async |world| {
        let [laggard, _, _, stuck @ ..] = ServerId::ALL;
        start_with_books(world).await;
        world.keep_off(&[laggard]).await;
        let stuck_disks = stuck.map(|peer| world.disks(peer)[0].clone());
        stuck_disks
            .iter()
            .for_each(|disk| disk.lock().time_for_a_snapshot = Some(Duration::from_secs(3_600)));
        let ahead = world.api(stuck[0]).unwrap().node.core.log.clone();
        let grow = async {
            loop {
                ahead.applied(ahead.submit(vec![u8::MAX; 32 << 10].into()).unwrap()).await;
                world.rng.pause(10_000..10_001).await;
                for disk in &stuck_disks {
                    disk.lock().records.retain(|key, _| !key.starts_with(b"block/"));
                }
            }
        };
        let story = async {
            world.rng.pause(60_000..60_001).await;
            world.start(laggard);
            let first = most_junk_within(world, laggard, 610).await;
            let later = most_junk_within(world, laggard, 60).await;
            assert!(first > 50 && later < first / 2, "fetched blocks pile up: {later}, and {first} at first");
        };
        tokio::select! {
            biased;
            () = story => {}
            () = grow => {}
        }
    });
}
