//! How long saves take in the rush before a cutoff. Simulated time counts no work, so this shows the protocol's part alone.

use std::sync::Arc;
use std::time::Duration;

use commonware_runtime::deterministic::Config;
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use gridlock_client::Owner;
use gridlock_fixtures as fixtures;
use gridlock_protocol::{
    Digest, Enrolment, FirmId, Health, Limits, Member, QUORUM, Request, Response, SERVERS, SecretKey,
    ServerId, Status,
};

use super::world::World;
use super::{LIMITS, simulate_on, until};

const SECOND: Duration = Duration::from_secs(1);
const CRASH_AFTER_S: u32 = 2;
/// The usual step of 1 ms between two tasks would be a third of a vote's time.
const STEP: Duration = Duration::from_micros(50);

/// The time of each save, in the order in which they began. Servers are 20 ms apart, have steady disks, and are an hour
/// from the cutoff. The `victims` crash on the way.
fn rush(firms_a_second: u32, seconds: u32, victims: &[ServerId]) -> Vec<Duration> {
    let (charter, mut times) = (super::charter(Limits { max_kept_megabytes: 100_000, ..LIMITS }), Vec::new());
    simulate_on(Config::new().with_cycle(STEP), charter, 1, 0, async |world| {
        world.network_faults.lock().is_one_region = true;
        ServerId::ALL.into_iter().flat_map(|it| world.disks(it)).for_each(|it| it.lock().is_steady = true);
        ServerId::ALL.into_iter().for_each(|server| world.set_skew(server, -3600));
        world.start_all();
        let (owners, platform) = (enrol(world, firms_a_second * seconds).await, &world.rng.0);
        let crash = async {
            platform.sleep(CRASH_AFTER_S * SECOND).await;
            victims.iter().for_each(|&server| world.crash(server));
        };
        let saves = (0..).zip(owners).map(|(place, owner)| {
            let (world, (reply, time)) = (world.clone(), tokio::sync::oneshot::channel());
            drop(platform.spawn(async move {
                world.rng.0.sleep(SECOND * place / firms_a_second).await;
                _ = reply.send(save(&world, &owner).await);
            }));
            time
        });
        times = futures::join!(join_all(saves), crash).0.into_iter().map(Result::unwrap).collect();
    });
    let mut sorted = times.clone();
    sorted.sort();
    let [median, slowest_in_a_hundred, slowest] =
        [50, 99, 100].map(|percent| sorted[(times.len() - 1) * percent / 100]);
    let slow = times.iter().filter(|&&time| time > SECOND).count();
    println!(
        "{firms_a_second} a second, {victims:?} crash: median {median:.2?}, 99% {slowest_in_a_hundred:.2?}, all {slowest:.2?}, {slow} over 1 s"
    );
    times
}

async fn enrol(world: &Arc<World>, firms: u32) -> Vec<Owner> {
    let firm = |number| {
        let id = FirmId::new(format!("F{number}")).unwrap();
        let key = SecretKey::from_bytes(&Digest::of("firm key", &number).0);
        (Member::new(id.clone(), key.public(), 64), Owner { tag: id.tag(), key })
    };
    let (members, owners): (Vec<_>, Vec<_>) = (0..firms).map(firm).unzip();
    let all_are = |holds: &dyn Fn(Status) -> bool| {
        world.honest().all(|server| world.api(server).is_some_and(|api| holds(api.status())))
    };
    until(world, "the calendar", || all_are(&|it| it.next_cutoff.is_some() && it.health == Health::Serving))
        .await;
    for members in members.chunks(Enrolment::MAX_MEMBERS) {
        world
            .call(ServerId::ALL[0], Request::Enrol(fixtures::enrolment(&world.charter, members.into())))
            .await;
    }
    until(world, "the enrolment", || all_are(&|it| it.firms == u64::from(firms))).await;
    owners
}

async fn save(world: &World, owner: &Owner) -> Duration {
    let (began, book) = (world.rng.0.now(), fixtures::book(&world.charter, owner, 1, None, 4));
    world.checker.saw_book(&book);
    let call = |server| world.call(server, Request::Save(book.deposit(server).into()));
    let answers = FuturesUnordered::from_iter(ServerId::ALL.map(call));
    let receipts = answers.filter(|answer| std::future::ready(matches!(answer, Some(Response::Receipt(_)))));
    assert_eq!(receipts.take(QUORUM).count().await, QUORUM);
    world.rng.0.since(began)
}

/// Only those that are under way as two leaders in a row crash, or begin within a second of that, take over a second.
fn survives_the_crash_of_two_from(first: usize) {
    let times = rush(500, 6, &[first, first + 1].map(|index| ServerId::ALL[index % SERVERS]));
    assert!(times.iter().all(|&time| time < 3 * SECOND));
    assert!(times[500 * (CRASH_AFTER_S as usize + 1)..].iter().all(|&time| time < SECOND));
}

#[test]
fn a_second_after_two_servers_crash_in_a_rush_saves_are_quick_again() {
    survives_the_crash_of_two_from(1);
}

/// With seven servers it takes 0.46 s. With five it takes 0.51, and 0.54 if a leader begins to wait afresh after a skipped view.
#[test]
fn two_absent_leaders_add_little_to_a_typical_save() {
    let times = rush(100, 30, &[1, 4].map(|index| ServerId::ALL[index]));
    let later = &times[100 * (CRASH_AFTER_S as usize + 2)..];
    let mean = later.iter().sum::<Duration>() / later.len() as u32;
    assert!(mean < Duration::from_millis(525), "{mean:?}");
}

#[test]
#[ignore = "a long campaign"]
fn so_they_are_whichever_two_crash_and_at_ten_times_the_rate() {
    (0..SERVERS).for_each(survives_the_crash_of_two_from);
    for firms_a_second in [500, 5000] {
        assert!(rush(firms_a_second, 4, &[]).iter().all(|&time| time < SECOND));
    }
}
