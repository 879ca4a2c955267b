//! A short trial for long campaigns. It has fewer firms and faults than the others, and aims half the faults at a
//! committee. Every seed has an amendment, and in about half of them that replaces an operator.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use commonware_runtime::deterministic::Config;
use futures::future::{join, join_all};
use gridlock_protocol::{Limits, RunId, ServerId};
use gridlock_rules::run::{RunStage, RunState};
use gridlock_runner::Host;

use super::amendments::{SEAT, change_terms, replace};
use super::disk::DiskState;
use super::faults::{Faults, find_a_member, heal, make_room};
use super::runner::Lie;
use super::scenarios::{play, run_campaign, serving, start_with_books};
use super::world::World;
use super::{LIMITS, charter, clients, settle, simulate, simulate_on, until, within_limit};

const FAULTS: usize = 10;
/// The hostile one, two that send often, and the one that stays away.
const FIRMS: [u8; 4] = [0, 1, 2, clients::FIRMS - 1];

fn trial(seed: u64) -> String {
    trial_with(seed, async |world| story(world).await)
}

/// Runs `story` with this trial's limits and liars.
pub fn trial_with(seed: u64, story: impl AsyncFnOnce(&Arc<World>) + Send) -> String {
    let [every, retention] = [seed / 3, seed / 9].map(|draw| 1 + (draw % 3) as u32);
    let limits = Limits { refresh_every_runs: every, statement_retention_runs: retention, ..LIMITS };
    simulate_on(Config::new(), charter(limits), seed, [0, 0, 1, 2][seed as usize % 4], story)
}

pub async fn story(world: &Arc<World>) {
    // An operator who is being replaced counts as one of the two faulty servers.
    let replaces = (world.liars.len() < 2 || world.liars.contains(&SEAT)) && !world.rng.one_in(3);
    world.start_all();
    within_limit(world, "the enrolment", clients::enrol(world, 0, FIRMS.into_iter())).await;
    let firms = join_all(FIRMS.map(|firm| clients::be_a_firm(world.clone(), firm)));
    let amendment = async {
        world.rng.pause(0..20_000).await;
        match replaces {
            true => replace(world, &world.charter, world.rng.one_in(2)).await,
            false => change_terms(world, &world.charter).await,
        }
    };
    let faults = async {
        inject(world, replaces).await;
        // The amendment needs five servers.
        make_room(world);
        loop {
            heal(world);
            world.rng.pause(100..200).await;
            if world.newest_charter().amendments() > 0 {
                break;
            }
        }
    };
    tokio::select! {
        biased;
        _ = within_limit(world, "the amendment", join(amendment, faults)) => {}
        _ = join(firms, close_run_after_run(world)) => {}
    }
    settle(world).await;
    let due = world.newest_charter().epoch_changes().last().map(|replacement| replacement.open_run);
    let refreshed =
        || world.api(world.honest().next().unwrap()).unwrap().node.core.replica.runs.read().refreshed();
    if refreshed() < due {
        // It may have waited for a book that had left out an earlier run.
        settle(world).await;
        assert!(refreshed() >= due, "no refresh has followed the replacement");
    }
}

async fn inject(world: &Arc<World>, replaces: bool) {
    let mut faults = Faults::default();
    faults.reserved = replaces.then_some(SEAT);
    world.rng.pause(1_000..4_000).await;
    for _ in 0..FAULTS {
        match world.rng.below(16) {
            0..8 => faults.strike_a_member(world).await,
            8..14 => faults.inject(world).await,
            14 => faults.roll_back(world).await,
            _ => clients::abandon(world).await,
        }
    }
}

/// Operators close the next run as soon as the last is published, and now and then sooner.
async fn close_run_after_run(world: &World) {
    world.rng.pause(500..2_000).await;
    loop {
        let (open, published) = clients::runs(world);
        if RunId::after(published) >= open || world.rng.one_in(100) {
            clients::close(world, open).await;
        }
        world.rng.pause(100..300).await;
    }
}

/// Its vote outlives the restart, so the liars can still make that checkpoint or result count.
#[test]
fn a_member_that_restarts_keeps_what_it_has_attested_to() {
    for seed in 0..12 {
        simulate(seed, 2, async |world| {
            world.only_lie.get_or_init(|| Lie::AttestLate);
            start_with_books(world).await;
            clients::close(world, RunId::FIRST).await;
            // If no liar sits, all five votes may share a block. Committees take turns, so one will in a later run.
            let member = tokio::select! {
                biased;
                member = within_limit(world, "a vote", find_a_member(world, true)) => member,
                () = close_run_after_run(world) => unreachable!(),
            };
            world.crash(member);
            world.rng.pause(20..100).await;
            world.start(member);
            serving(world, &[member]).await;
            world.rng.pause(500..501).await;
        });
    }
}

/// Once it has caught up, another server may lose its disk. With a liar's, that would be all three copies of some seed.
#[test]
fn a_member_that_has_lost_what_it_attested_to_has_not_caught_up_while_its_vote_can_count() {
    simulate(0, 1, async |world| {
        world.only_lie.get_or_init(|| Lie::AttestLate);
        start_with_books(world).await;
        let losses = async {
            for _ in 0..2 {
                while !lose_the_files_of_a_vote(world).await {}
            }
        };
        tokio::select! {
            biased;
            () = within_limit(world, "votes that outlive their files", losses) => {}
            () = close_run_after_run(world) => unreachable!(),
        }
        settle(world).await;
    });
}

/// Waits until that member has caught up. Says whether its vote could still count when it was back.
async fn lose_the_files_of_a_vote(world: &Arc<World>) -> bool {
    let member = find_a_member(world, true).await;
    let vote_in = |runs: Arc<RunState>| match &runs.active()?.stage {
        RunStage::Computing(attempt) => attempt.attested.get(&member).cloned(),
        _ => None,
    };
    let vote = vote_in(world.api(member).unwrap().node.core.replica.runs.read().clone());
    world.crash(member);
    world.rng.pause(20..100).await;
    *world.disks(member)[2].lock() = DiskState::default();
    world.start(member);

    let can_count = || world.api(member).and_then(|api| vote_in(api.node.state()?)) == vote;
    let mut could_count = false;
    while !world.api(member).is_some_and(|api| api.runs.has_caught_up()) {
        could_count |= can_count();
        world.rng.pause(5..6).await;
    }
    assert!(!can_count(), "server {member} has caught up too soon");
    could_count
}

#[test]
fn a_run_is_published_although_twins_vote_in_every_attempt() {
    simulate(2, 1, async |world| {
        world.only_lie.get_or_init(|| Lie::Twins);
        start_with_books(world).await;
        settle(world).await;
    });
}

/// Else the copies would go one by one, unnoticed.
#[test]
fn damage_to_a_file_that_nobody_reads_is_found() {
    simulate(3, 0, async |world| {
        let server = ServerId::ALL[0];
        start_with_books(world).await;
        settle(world).await;
        world.crash(server);
        world.disks(server)[2].lock().records.values_mut().for_each(|bytes| *bytes = world.rng.garble(bytes));
        world.start(server);
        until(world, "the repairs", || world.runner(server).is_some_and(|it| it.has_the_right_files())).await;
    });
}

#[test]
fn a_few_nights() {
    play(trial, 0..4);
}

/// A member stalls just before it votes, and meanwhile the run ends.
#[test]
fn a_member_holds_the_older_parts_of_a_checkpoint_when_it_votes() {
    simulate(1, 0, async |world| {
        assert!(world.interval.is_some(), "the seed must give a checkpoint after each step");
        world.holds_a_vote_back.store(true, Ordering::Relaxed);
        start_with_books(world).await;
        tokio::select! {
            biased;
            () = until(world, "the late vote", || world.has_cast_a_late_vote.load(Ordering::Relaxed)) => {}
            _ = join(clients::be_a_firm(world.clone(), 1), close_run_after_run(world)) => unreachable!(),
        }
        settle(world).await;
    });
}

#[test]
#[ignore = "a seed takes seconds; see tools/simulate"]
fn campaign() {
    run_campaign(trial);
}
