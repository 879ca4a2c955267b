//! The charter is amended, an operator replaced and the seeds refreshed, among all the other faults.

use std::sync::Arc;

use futures::future::{join, join_all, select_all};
use gridlock_fixtures as fixtures;
use gridlock_protocol::{
    Amendment, Charter, Endorsed, Health, Refusal, Request, Response, RunId, SecretKey, ServerId, Session,
};

use super::faults::{Faults, heal};
use super::scenarios::{play, run_campaign, serving, start_with_books};
use super::world::{Image, Part, World};
use super::{clients, settle, simulate, until, within_limit};

/// Operators 1 to 5 sign everything in these tests, so they stay.
pub const SEAT: ServerId = ServerId::ALL[6];

/// Asks all seven until one shows the certificate, and gives the amended charter.
async fn amend(world: &World, charter: &Charter, wish: Endorsed<Amendment>) -> Arc<Charter> {
    let ask = async |server| loop {
        if let Some(Response::Enactments(enactments)) =
            world.call(server, Request::Amend(wish.clone().into())).await
        {
            return Arc::new(charter.follow(&enactments[0]).unwrap());
        }
        world.rng.pause(200..600).await;
    };
    select_all(ServerId::ALL.map(|server| Box::pin(ask(server)))).await.0
}

/// The old operator takes part to the end, unless its key `is_lost`.
pub async fn replace(world: &Arc<World>, charter: &Arc<Charter>, is_lost: bool) -> Arc<Charter> {
    let key = SecretKey::from_bytes(&[100 + charter.epoch() as u8; 32]);
    world.checker.saw_wish_to_replace(charter.operator(SEAT).key);
    if is_lost {
        world.hand_over(SEAT, &key, charter.clone()).await;
    }
    let wish = fixtures::amendment(charter, |terms| terms.operators[SEAT.index()].key = key.public());
    let amended = amend(world, charter, wish).await;
    world.rng.pause(0..5_000).await;
    world.hand_over(SEAT, &key, amended.clone()).await;
    world.start_all();
    amended
}

/// Retention and the time between refreshes rise or fall, and a server may move.
pub async fn change_terms(world: &World, charter: &Charter) -> Arc<Charter> {
    let rng = &world.rng;
    let wish = fixtures::amendment(charter, |terms| {
        terms.limits.statement_retention_runs = 1 + rng.below(4) as u32;
        terms.limits.refresh_every_runs = 1 + rng.below(5) as u32;
        terms.operators[0].address = format!("nowhere:{}", rng.below(2));
    });
    amend(world, charter, wish).await
}

/// The terms change thrice, and one seat changes hands twice.
async fn be_amenders(world: &Arc<World>) {
    let (rng, mut charter) = (&world.rng, world.charter.clone());
    for step in 0..5 {
        rng.pause(0..8_000).await;
        charter = if step % 2 == 1 {
            replace(world, &charter, rng.one_in(2)).await
        } else {
            change_terms(world, &charter).await
        };
    }
}

fn trial(seed: u64) {
    // Every other seed has a liar, and every seventh of those in the seat that changes hands.
    simulate(seed, seed as usize % 2, async |world| {
        world.start_all();
        within_limit(world, "the enrolment", clients::enrol(world, 0, 0..clients::FIRMS)).await;
        let firms = join_all((0..clients::FIRMS).map(|firm| clients::be_a_firm(world.clone(), firm)));
        let injections = async {
            let mut faults = Faults::default();
            faults.reserved = Some(SEAT);
            loop {
                faults.inject(world).await;
                if world.rng.one_in(4) {
                    faults.roll_back(world).await;
                    heal(world);
                    world.rng.pause(0..6_000).await;
                }
            }
        };
        tokio::select! {
            biased;
            () = within_limit(world, "the amendments", be_amenders(world)) => {}
            _ = join(firms, clients::be_operators(world.clone())) => {}
            () = injections => {}
        }
        settle(world).await;
        assert!(world.honest().all(|server| world.api(server).unwrap().node.core.charter.epoch() == 2));
        // The last replacement's refresh may have waited for a book that had left out an earlier run.
        settle(world).await;
        let state = world.api(world.honest().next().unwrap()).unwrap().node.core.replica.state.read().clone();
        assert!(
            state.runs().refreshed() >= Some(world.newest_charter().epoch_changes().last().unwrap().open_run)
        );
    });
}

#[test]
fn a_few_seeds() {
    play(trial, 0..4);
}

/// This is the first seed whose liar has that seat.
#[test]
fn the_operator_who_is_replaced_is_a_liar() {
    trial(25);
}

#[test]
#[ignore = "a seed takes seconds; see tools/simulate"]
fn campaign() {
    run_campaign(trial);
}

/// The newcomer is the fifth vote of the new epoch, and the two that slept have only the founding charter.
#[test]
fn an_operator_is_replaced_while_two_others_are_down() {
    simulate(3, 0, async |world| {
        start_with_books(world).await;
        let sleepers = [ServerId::ALL[1], ServerId::ALL[5]];
        sleepers.iter().for_each(|&server| world.crash(server));
        let key = SecretKey::from_bytes(&[100; 32]);
        let wish =
            fixtures::amendment(&world.charter, |terms| terms.operators[SEAT.index()].key = key.public());
        let amended = within_limit(world, "the replacement", amend(world, &world.charter, wish)).await;
        world.hand_over(SEAT, &key, amended).await;
        world.start(SEAT);
        let status = || world.api(SEAT).map(|api| api.status());
        let is_up = || {
            status().is_some_and(|it| it.health == Health::Serving && it.unaware_of_replacement == sleepers)
        };
        until(world, "the newcomer", is_up).await;

        world.start_all();
        serving(world, &ServerId::ALL).await;
        until(world, "all to know", || status().is_some_and(|it| it.unaware_of_replacement.is_empty())).await;
        settle(world).await;
    });
}

#[test]
fn a_newcomers_signature_counts_before_the_servers_have_restarted() {
    simulate(3, 0, async |world| {
        start_with_books(world).await;
        let not_restarted = world.api(ServerId::ALL[0]).unwrap();
        let key = SecretKey::from_bytes(&[100; 32]);
        let wish =
            fixtures::amendment(&world.charter, |terms| terms.operators[SEAT.index()].key = key.public());
        let amended = within_limit(world, "the replacement", amend(world, &world.charter, wish)).await;
        until(world, "its enactment", || not_restarted.node.core.has_a_former_peer()).await;

        let too_early = fixtures::early_close(&amended, RunId(99)).message;
        let mut request = fixtures::endorsed(&amended, too_early, &ServerId::ALL[..4]);
        request.endorse(&amended, &key).unwrap();
        let answer = not_restarted.handle(Session([0; 32]), Request::Close(request)).await;
        assert!(matches!(answer, Response::Refused(Refusal::NotPublished)));
    });
}

/// The library would take the votes and certificates in it for those of the new epoch's views of the same number.
#[test]
fn a_journal_of_votes_from_an_earlier_epoch_is_never_read() {
    simulate(5, 0, async |world| {
        start_with_books(world).await;
        let old = join_all(ServerId::ALL.map(|server| world.back_up(server))).await;
        within_limit(world, "the replacement", replace(world, &world.charter, false)).await;
        serving(world, &ServerId::ALL).await;
        for (server, old) in ServerId::ALL.into_iter().zip(old).filter(|(server, _)| *server != SEAT) {
            // Nobody can finish the open views without it, so it would have to read its journal.
            let votes = world.checker.votes_of(server);
            while world.checker.votes_of(server) == votes {
                world.rng.pause(1..2).await;
            }
            world.shut_down();
            world.rng.pause(50..60).await;
            world.restore(server, world.back_up(server).await.with(Part::Journal, old)).await;
            world.start(server);
            ServerId::ALL
                .into_iter()
                .filter(|&other| other != server)
                .take(4)
                .for_each(|other| world.start(other));
            world.rng.pause(6_000..6_001).await;
            heal(world);
            serving(world, &ServerId::ALL).await;
        }
        settle(world).await;
    });
}

/// To a server that has missed a replacement, the former operator and two liars would be three peers.
#[test]
fn no_snapshot_is_taken_on_the_word_of_three_peers_alone() {
    simulate(4, 0, async |world| {
        start_with_books(world).await;
        let (laggard, unheard) = (ServerId::ALL[0], &ServerId::ALL[4..]);
        world.crash(laggard);
        world.rng.pause(60_000..60_001).await;
        world.restore(laggard, Image::default()).await;
        world.network_faults.lock().cuts = unheard.iter().map(|&peer| (peer, laggard)).collect();
        world.start(laggard);
        world.rng.pause(30_000..30_001).await;
        assert_eq!(world.api(laggard).unwrap().node.core.log.height(), 0);
        settle(world).await;
    });
}
