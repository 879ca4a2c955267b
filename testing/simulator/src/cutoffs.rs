//! Late closes and wrong clocks. A liar here also lies by its clock, in every word that carries the time.

use std::sync::Arc;
use std::time::Duration;

use gridlock_protocol::{Refusal, Request, Rescheduling, Response, RunId, ServerId};
use gridlock_rules::state::Command;
use jiff::Timestamp;

use super::scenarios::{serving, start_with_books};
use super::world::World;
use super::{START, clients, settle, simulate, until, within_limit};
use gridlock_fixtures as fixtures;

const HOUR: i64 = 3_600;
const DAY: i64 = 24 * HOUR;
const YEAR: i64 = 365 * DAY;
/// The first cutoff, in seconds since 1970.
const CUTOFF: i64 = START.as_secs() as i64 + 20;

fn time(seconds_after_cutoff: i64) -> Timestamp {
    Timestamp::from_second(CUTOFF + seconds_after_cutoff).unwrap()
}

/// Sets these servers' clocks to so many seconds after the first cutoff.
fn set_clocks(world: &World, servers: &[ServerId], seconds: i64) {
    let skew_s = CUTOFF + seconds - world.rng.0.unix_ms() / 1000;
    servers.iter().for_each(|&server| world.set_skew(server, skew_s));
}

/// Every firm has saved its first book, and the cutoff is hours away. Gives the honest servers.
async fn start(world: &Arc<World>) -> Vec<ServerId> {
    let honest: Vec<_> = world.honest().collect();
    set_clocks(world, &ServerId::ALL, -3 * HOUR);
    start_with_books(world).await;
    serving(world, &honest).await;
    until_calendar_is(world, 1, 0).await;
    honest
}

/// The open run and its cutoff, by each honest server that is up.
fn calendars(world: &World) -> impl Iterator<Item = (u64, Option<Timestamp>)> {
    let statuses = world.honest().filter_map(|server| world.api(server)).map(|api| api.status());
    statuses.map(|status| (status.open_run.unwrap().0, status.next_cutoff.map(|cutoff| cutoff.at)))
}

async fn until_calendar_is(world: &World, open: u64, cutoff: i64) {
    until(world, "the calendar", || calendars(world).all(|it| it == (open, Some(time(cutoff))))).await;
}

/// Saves firm 1's book of this number, and gives the run on its receipts.
async fn save(world: &World, sequence: u64) -> u64 {
    let book = fixtures::book(&world.charter, &fixtures::firm(1, 0).1, sequence, None, 4);
    within_limit(world, "a receipt", clients::save(world, &ServerId::ALL, &book)).await.unwrap();
    world.checker.first_run_of(book.id()).0
}

/// Waits for `run` to begin, and checks its cutoff and the number of firm 1's book in it.
async fn expect_run(world: &World, run: u64, cutoff: i64, sequence: u64) {
    until(world, "the run", || world.checker.roster(RunId(run)).is_some()).await;
    let roster = world.checker.roster(RunId(run)).unwrap();
    let book = fixtures::book(&world.charter, &fixtures::firm(1, 0).1, sequence, None, 4);
    assert!(roster.sources.iter().any(|sources| sources.book == book.id()), "run {run} has another book");
    assert_eq!(roster.cutoff, time(cutoff));
}

/// Two servers are down or lie that it is early, and one clock is slow, so four cannot close the run.
#[test]
fn a_late_book_is_saved_for_the_next_run_while_the_close_is_held_up() {
    for (liars, is_closed_by_operators) in [(0, false), (0, true), (2, false), (2, true)] {
        simulate(20, liars, async |world| {
            let honest = start(world).await;
            let (up, down) = honest.split_at(5);
            down.iter().for_each(|&server| world.crash(server));
            assert_eq!(save(world, 2).await, 1);
            set_clocks(world, &up[1..], HOUR / 2);
            assert_eq!([save(world, 3).await, save(world, 4).await], [2, 2]);
            // Liars say now and then that all cutoffs have passed, which may close it.
            assert!(liars > 0 || clients::runs(world).0 == RunId::FIRST);
            if is_closed_by_operators {
                within_limit(world, "the close", clients::close(world, RunId::FIRST)).await;
            } else {
                set_clocks(world, up, HOUR);
            }
            until_calendar_is(world, 2, DAY).await;
            expect_run(world, 1, 0, 2).await;
            set_clocks(world, &honest, DAY);
            expect_run(world, 2, DAY, 4).await;
            settle(world).await;
        });
    }
}

/// The book races the close. With liars the missed cutoffs may make several runs, and it is in none of them.
#[test]
fn a_book_that_arrives_as_the_servers_come_back_is_late_for_every_cutoff_that_they_missed() {
    for (seed, (liars, days)) in (21..).zip([(0, 0), (0, 3), (2, 0), (2, 3)]) {
        simulate(seed, liars, async |world| {
            let honest = start(world).await;
            world.shut_down();
            world.rng.pause(50..60).await;
            set_clocks(world, &honest, days * DAY + HOUR);
            set_clocks(world, &world.liars, 0);
            world.start_all();
            let run = save(world, 2).await;
            assert!(run == 2 || liars > 0 && run > 2);
            until_calendar_is(world, run, (days + 1) * DAY).await;
            expect_run(world, 1, 0, 1).await;
            set_clocks(world, &honest, (days + 1) * DAY);
            expect_run(world, run, (days + 1) * DAY, 2).await;
            settle(world).await;
        });
    }
}

#[test]
fn two_liars_and_a_fast_clock_cannot_make_a_book_late() {
    simulate(25, 2, async |world| {
        let honest = start(world).await;
        set_clocks(world, &[&world.liars, &honest[..1]].concat(), HOUR);
        for sequence in 2..6 {
            assert_eq!(save(world, sequence).await, 1);
        }
    });
}

/// Two servers are down, and the other five are split. Then a third and a fourth clock pass the cutoff.
#[test]
fn a_book_on_which_the_clocks_disagree_is_saved_once_they_agree() {
    simulate(26, 0, async |world| {
        let honest = start(world).await;
        honest[5..].iter().for_each(|&server| world.crash(server));
        set_clocks(world, &honest[..2], 0);
        set_clocks(world, &honest[2..4], -5);
        assert_eq!(save(world, 2).await, 2);
        assert_eq!(clients::runs(world).0, RunId::FIRST);
    });
}

/// One server is down, and the others' clocks pass the cutoff at these seconds. While three have passed it and
/// three have not, no four agree on a book's run. The book then waits for the fourth clock.
#[test]
fn a_save_waits_at_a_cutoff_only_from_the_third_of_six_clocks_to_the_fourth() {
    for (seed, passes_at) in (40..).zip([[4, 4, 4, 4, 4, 4], [2, 3, 9, 9, 9, 30], [2, 3, 4, 8, 12, 30]]) {
        simulate(seed, 0, async |world| {
            let honest = start(world).await;
            world.crash(honest[6]);
            world.rng.pause(4_000..4_001).await;
            honest.iter().zip(passes_at).for_each(|(&server, at)| set_clocks(world, &[server], -at));
            let (mut waits, platform) = (Vec::new(), &world.rng.0);
            for sequence in 2.. {
                let began = platform.now();
                let run = save(world, sequence).await;
                waits.push(platform.since(began).as_secs());
                if run == 2 && clients::runs(world).0 == RunId(2) {
                    break;
                }
            }
            waits.sort_unstable();
            let (longest, split_s) = (waits.pop().unwrap(), (passes_at[3] - passes_at[2]) as u64);
            // Besides the split, it waits for an idle log's next block, at which the fourth server reads its clock.
            assert!((split_s.saturating_sub(1)..split_s + 3).contains(&longest), "{longest} s");
            assert!(waits.iter().all(|&seconds| seconds < 2), "{waits:?}");
        });
    }
}

/// Each honest clock in turn is a year out, and is set right with or without a restart. One more is out
/// at the cutoff itself.
#[test]
fn clocks_that_are_wrong_one_after_another_neither_close_a_run_nor_move_a_cutoff() {
    for (seed, (liars, error)) in (27..).zip([(0, YEAR), (2, YEAR), (2, -YEAR)]) {
        simulate(seed, liars, async |world| {
            let honest = start(world).await;
            set_clocks(world, &world.liars, error);
            for &server in &honest {
                set_clocks(world, &[server], error);
                world.rng.pause(2_000..2_100).await;
                if server.get() % 2 == 0 {
                    world.crash(server);
                    world.rng.pause(50..60).await;
                }
                set_clocks(world, &[server], -HOUR);
                world.start(server);
                serving(world, &[server]).await;
            }
            assert!(calendars(world).all(|calendar| calendar == (1, Some(time(0)))));
            set_clocks(world, &honest[..1], error);
            set_clocks(world, &honest[1..], 0);
            world.rng.pause(2_000..2_100).await;
            set_clocks(world, &honest[..1], 0);
            until_calendar_is(world, 2, DAY).await;
            expect_run(world, 1, 0, 1).await;
        });
    }
}

#[test]
fn clocks_that_were_wrong_while_the_log_was_stalled_do_not_close_a_run() {
    simulate(30, 0, async |world| {
        start(world).await;
        // No vote leaves a server, but entries still reach every leader.
        let delay_syncs = |ms| world.honest().for_each(|server| world.disks(server)[0].lock().delay_ms = ms);
        delay_syncs(20_000);
        for server in ServerId::ALL {
            world.rng.pause(1_000..1_100).await;
            set_clocks(world, &[server], YEAR);
            world.rng.pause(1_000..1_100).await;
            set_clocks(world, &[server], -HOUR);
        }
        delay_syncs(0);
        assert_eq!(save(world, 2).await, 1);
        world.rng.pause(3_000..3_100).await;
        assert!(calendars(world).all(|calendar| calendar == (1, Some(time(0)))));
    });
}

#[test]
fn two_liars_cannot_set_the_date_of_a_run_that_the_operators_close() {
    for error in [-YEAR, YEAR] {
        simulate(31, 2, async |world| {
            start(world).await;
            set_clocks(world, &world.liars, error);
            within_limit(world, "the close", clients::close(world, RunId::FIRST)).await;
            until(world, "the run", || world.checker.roster(RunId::FIRST).is_some()).await;
            let cutoff = world.checker.roster(RunId::FIRST).unwrap().cutoff;
            assert!((time(-3 * HOUR)..time(-3 * HOUR) + Duration::from_secs(60)).contains(&cutoff));
            until_calendar_is(world, 2, 0).await;
        });
    }
}

/// All seven clocks are wrong at once, which no rule can tell from the truth.
#[test]
fn five_operators_put_the_calendar_right_and_a_replay_does_not_undo_it() {
    simulate(32, 0, async |world| {
        let honest = start(world).await;
        set_clocks(world, &honest, YEAR);
        until_calendar_is(world, 2, YEAR + DAY).await;
        set_clocks(world, &honest, -HOUR);
        let wish = |run, revision, cutoff, signers| {
            let wish = Rescheduling { run: RunId(run), revision, cutoff: time(cutoff) };
            fixtures::endorsed(&world.charter, wish, &honest[..signers])
        };
        for granted in [wish(2, 0, 5 * DAY, 5), wish(2, 1, 0, 5)] {
            let answer = world.call(honest[0], Request::Reschedule(granted)).await;
            assert!(matches!(answer, Some(Response::Rescheduled)), "{answer:?}");
        }
        for void in [wish(2, 0, 5 * DAY, 5), wish(1, 2, DAY, 5), wish(2, 2, HOUR, 5), wish(2, 2, DAY, 4)] {
            world
                .api(honest[1])
                .unwrap()
                .node
                .core
                .submit(&gridlock_rules::state::Command::Reschedule(void.clone()));
            let answer = world.call(honest[0], Request::Reschedule(void)).await;
            assert!(matches!(
                answer,
                Some(Response::Refused(Refusal::CannotReschedule | Refusal::Invalid(_)))
            ));
        }
        world.rng.pause(1_000..1_100).await;
        until_calendar_is(world, 2, 0).await;
        set_clocks(world, &honest, 0);
        until_calendar_is(world, 3, DAY).await;
    });
}

/// As a release with other rules would, one server takes an entry that the others never saw.
#[test]
fn a_server_whose_state_differs_from_its_peers_stops() {
    simulate(20, 0, async |world| {
        let honest = start(world).await;
        let altered = *world.altered.get_or_init(|| honest[0]);
        let enrolment = Command::Enrol(fixtures::enrolment(&world.charter, vec![fixtures::firm(200, 0).0]));
        let replica = world.api(altered).unwrap().node.core.replica.clone();
        replica.state.update(|state| state.apply(&world.charter, altered, enrolment));
        set_clocks(world, &ServerId::ALL, HOUR);
        until(world, "its stop", || world.api(altered).is_none()).await;
        until_calendar_is(world, 2, DAY).await;
        assert_eq!(save(world, 2).await, 2);
    });
}
