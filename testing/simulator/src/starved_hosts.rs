//! Nights of some minutes, in which hosts take processors away from honest members.

use commonware_runtime::deterministic::Config;
use gridlock_fixtures as fixtures;
use gridlock_protocol::{Limits, Member, Request, RunId, Schedule, ServerId};
use gridlock_rules::run::Servers;

use super::faults::find_a_member;
use super::runner::circuit::SLOTS_OF_A_LONG_NIGHT;
use super::scenarios::serving;
use super::{clients, simulate_on, until};

/// Half a minute into a night, so many members are starved and so many stand-bys die.
/// Gives the starved members that still sit a minute later, and the night's changes of committee.
fn night(starved: usize, dead: usize) -> (usize, u32) {
    let mut outcome = (0, 0);
    let charter = fixtures::charter(Schedule::on_request(), Limits::default());
    simulate_on(Config::new(), charter, 1, 0, async |world| {
        let (member, owner) = fixtures::firm(0, 0);
        let member = Member { max_slots: 1 << 20, ..member };
        world.network_faults.lock().far_ms = ServerId::ALL.map(|server| (server, 100)).into();
        world.start_all();
        serving(world, &ServerId::ALL).await;
        world.call(ServerId::ALL[0], Request::Enrol(fixtures::enrolment(&world.charter, vec![member]))).await;
        let book = fixtures::book(&world.charter, &owner, 1, None, SLOTS_OF_A_LONG_NIGHT as u32 / 2);
        clients::save(world, &ServerId::ALL, &book).await.unwrap();
        clients::close(world, RunId::FIRST).await;
        let witness = find_a_member(world, false).await;
        let runs = || world.api(witness).unwrap().node.core.replica.runs.read().clone();
        let members = || Servers::from_iter(Servers::ALL.iter().filter(|&it| runs().is_member(it)));
        world.rng.pause(30_000..30_001).await;

        let starved = Servers::from_iter(members().iter().take(starved));
        world.starved_since.lock().extend(starved.iter().map(|it| (it, world.rng.0.now())));
        world.keep_off(&Vec::from(members().others())[..dead]).await;
        world.rng.pause(60_000..60_001).await;
        assert!(!members().is_empty(), "nobody computes");
        outcome.0 = members().among(starved).len();

        until(world, "the result", || runs().published().contains_key(&RunId::FIRST)).await;
        let setbacks = runs().published()[&RunId::FIRST].setbacks.clone();
        assert_eq!(setbacks.aborts, []);
        outcome.1 = setbacks.handovers;
    });
    outcome
}

#[test]
fn a_starved_member_gives_way_within_a_minute() {
    assert_eq!(night(1, 0), (0, 1));
}

#[test]
fn two_give_way_in_one_change() {
    assert_eq!(night(2, 0), (0, 1));
}

#[test]
fn one_stand_by_is_enough() {
    assert_eq!(night(1, 1), (0, 1));
}

#[test]
fn a_starved_member_stays_if_both_stand_bys_have_died_unnoticed() {
    assert_eq!(night(1, 2), (1, 0));
}

#[test]
fn a_committee_stays_if_nobody_is_starved_or_most_are() {
    assert_eq!([night(0, 0), night(3, 0)], [(0, 0), (3, 0)]);
}
