//! A link that is long or thin costs time, but no deadline fails on it for ever.

use std::sync::Arc;
use std::time::Duration;

use commonware_runtime::deterministic::Config;
use gridlock_consensus::log::leader_of;
use gridlock_consensus::log::rollback::vote_log::Ballot;
use gridlock_fixtures as fixtures;
use gridlock_protocol::{Limits, Member, Request, Schedule, ServerId};

use super::scenarios::{serving, start_with_books};
use super::world::{Image, World};
use super::{LIMITS, clients, settle, simulate_on, until};

fn without_runs(limits: Limits, story: impl AsyncFnOnce(&Arc<World>) + Send) {
    simulate_on(Config::new(), fixtures::charter(Schedule::on_request(), limits), 1, 0, story);
}

/// Peers repeat only the last view's certificate, so it must ask for the one before.
#[test]
fn a_far_server_fetches_a_view_that_was_skipped_without_it() {
    without_runs(LIMITS, async |world| {
        let [first, second, .., last] = ServerId::ALL;
        start_with_books(world).await;
        world.keep_off(&[first, second]).await;
        world.rng.pause(10_000..10_001).await;
        let has_just_skipped_both = || {
            let newest = world.checker.ballots_of(last).into_iter().max_by_key(|&(view, _)| view);
            matches!(newest, Some((view, Ballot::Skip)) if leader_of(view) == second)
        };
        while !has_just_skipped_both() {
            world.rng.pause(10..11).await;
        }
        world.keep_off(&[last]).await;
        world.rng.pause(2_000..2_001).await;
        world.network_faults.lock().distance_ms = 750;
        world.start(first);
        serving(world, &[first]).await;
    });
}

#[test]
fn a_server_comes_back_at_a_round_trip_of_four_seconds() {
    without_runs(LIMITS, async |world| {
        let server = ServerId::ALL[0];
        start_with_books(world).await;
        world.keep_off(&[server]).await;
        world.network_faults.lock().distance_ms = 2_000;
        world.start(server);
        serving(world, &[server]).await;
    });
}

#[test]
fn a_new_disk_is_filled_over_a_thin_link() {
    without_runs(LIMITS, async |world| {
        let [wiped, dead, ..] = ServerId::ALL;
        start_with_books(world).await;
        world.keep_off(&[wiped, dead]).await;
        world.restore(wiped, Image::default()).await;
        // The peers prune their first blocks meanwhile.
        world.rng.pause(60_000..60_001).await;
        world.network_faults.lock().time_for_contents = Duration::from_secs(20);
        world.network_faults.lock().time_for_a_snapshot = Duration::from_secs(25);
        world.start(wiped);
        serving(world, &[wiped]).await;
    });
}

#[test]
fn the_files_of_a_run_are_copied_over_a_thin_link() {
    without_runs(LIMITS, async |world| {
        let [wiped, dead, ..] = ServerId::ALL;
        start_with_books(world).await;
        settle(world).await;
        world.keep_off(&[wiped, dead]).await;
        world.restore(wiped, Image::default()).await;
        world.network_faults.lock().time_for_a_piece = Duration::from_secs(30);
        world.start(wiped);
        until(world, "the files", || world.runner(wiped).is_some_and(|it| it.has_the_right_files())).await;
    });
}

/// The first is too slow on average, and the second for any piece.
#[test]
fn a_large_book_is_copied_over_a_thin_link() {
    for seconds_a_piece in [14, 40] {
        without_runs(Limits::default(), async |world| {
            let [peers @ .., latecomer] = ServerId::ALL;
            let (member, owner) = fixtures::firm(1, 0);
            let member = Member { max_slots: 1 << 20, ..member };
            peers.into_iter().for_each(|peer| world.start(peer));
            serving(world, &peers).await;
            world.call(peers[0], Request::Enrol(fixtures::enrolment(&world.charter, vec![member]))).await;
            let book = fixtures::book(&world.charter, &owner, 1, None, 1 << 17);
            clients::save(world, &peers, &book).await.unwrap();
            world.network_faults.lock().time_for_contents = Duration::from_secs(seconds_a_piece);
            world.start(latecomer);
            serving(world, &[latecomer]).await;
        });
    }
}

/// One copy takes 8 s, and six at once take 48.
#[test]
fn a_link_that_has_proved_thin_is_not_filled_with_copies_of_the_same_blocks() {
    without_runs(LIMITS, async |world| {
        let [behind, ahead, ..] = ServerId::ALL;
        let height = |server| world.api(server).unwrap().node.core.log.height();
        world.start_all();
        serving(world, &ServerId::ALL).await;
        for server in ServerId::ALL {
            world.disks(server)[0].lock().time_for_a_snapshot = Some(Duration::from_secs(3_600));
        }
        world.network_faults.lock().link_for_old_blocks = Some(Duration::from_secs(8).into());
        let time_to_catch_up = async || {
            world.network_faults.lock().cuts = ServerId::ALL.map(|peer| (peer, behind)).into();
            world.rng.pause(20_000..20_001).await;
            world.network_faults.lock().cuts.clear();
            let began = world.rng.0.now();
            let goal = height(ahead);
            until(world, "the missed blocks", || height(behind) >= goal).await;
            world.rng.0.since(began).as_secs()
        };
        time_to_catch_up().await;
        let seconds = time_to_catch_up().await;
        assert!((8..30).contains(&seconds), "{seconds} s");
    });
}
