//! A lie in a pass whose columns are split among several carriers is caught, even if it is undone.

#[allow(dead_code, reason = "it uses a part of them")]
mod lies;
#[allow(dead_code, reason = "it uses a part of them")]
mod tables;

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};

use gridlock_circuit::{Abort, Backend, Column, ColumnBatch};
use gridlock_mpc::{Fault, Member, PLANES, Topic};
use gridlock_mpc_harness::{Exchange, Fate, Harness, Message};
use gridlock_sharing::ServerId;
use lies::in_parallel;
use tables::open;

/// Six columns of so many rows get two carriers.
const ROWS: usize = 87_424;
const COLUMNS_A_SHARD: usize = 3;

/// Sends zeros along a route, and lets `lie` have each hand-over of the table.
fn exchange(
    (is_backward, is_short): (bool, bool),
    lie: impl Fn(&mut Message) + Send + Sync + 'static,
) -> Vec<Result<(), Fault>> {
    let mut harness = Harness::new(1).tap(move |message| {
        if message.tag.topic == Topic::ExchangeHop && message.payload.len() == COLUMNS_A_SHARD * ROWS / 8 {
            lie(message);
        }
        Fate::Deliver
    });
    harness.tuning.short_rows = if is_short { ROWS } else { 0 };
    let script = |_, member: &mut Member| -> Result<(), Abort> {
        let route = member.random_route(ROWS)?;
        member.aim(route, &Vec::from_iter((0..ROWS as u32).rev()))?;
        let zeros = Column::zeros(PLANES, member.fabric().even(ROWS).own().len());
        let way = if is_backward { route.inverse() } else { route };
        let arrived = member.exchange(vec![ColumnBatch::new(way, vec![zeros; 2 * COLUMNS_A_SHARD])])?;
        assert!(open(member, &arrived[0])?.iter().all(|&value| value == 0), "a wrong table was opened");
        Ok(())
    };
    harness.run_shards(2, script).concat()
}

/// The three copies of a hand-over to the whole last trio count as one.
fn link(message: &Message) -> (ServerId, Option<ServerId>) {
    (message.from, (!message.tag.from_king).then_some(message.to))
}

#[test]
fn a_leaver_who_sends_one_carrier_of_the_last_trio_another_share_is_caught_by_the_transcripts() {
    let members = Harness::new(1).committee.members();
    // These two are in the last trio in both directions.
    for (is_backward, shard, victim) in [(false, 0, 0), (false, 1, 2), (true, 0, 2), (true, 1, 0)] {
        let outcomes = exchange((is_backward, true), move |message| {
            message.payload[0] ^=
                u8::from(message.tag.from_king && (message.shard, message.to) == (shard, members[victim]));
        });
        assert!(outcomes.iter().all(Result::is_err) && !outcomes.contains(&Err(Fault::WrongExchange)));
        assert!(outcomes.iter().any(|outcome| matches!(outcome, Err(Fault::TranscriptsDiffer { .. }))));
    }
}

/// Two flips of every row leave the table undamaged, so only the offsets of the hops in between can tell.
#[test]
fn flipping_every_row_in_two_hand_overs_is_caught_in_either_carrier_or_both() {
    for way in [(false, false), (true, false), (false, true), (true, true)] {
        let hand_overs = Arc::new(Mutex::new(BTreeSet::new()));
        let sink = hand_overs.clone();
        let note = move |it: &mut Message| _ = sink.lock().unwrap().insert((it.shard, link(it)));
        assert!(exchange(way, note).iter().all(Result::is_ok));
        let hand_overs = hand_overs.lock().unwrap();
        let links = Vec::from_iter(hand_overs.iter().filter(|it| it.0 == 0).map(|it| it.1));
        assert!(links.len() > 5 && hand_overs.len() == 2 * links.len());

        let pairs = (0..links.len()).flat_map(|one| (0..one).map(move |other| [one, other]));
        let cases = Vec::from_iter(pairs.step_by(7).zip([0..1, 1..2, 0..2].into_iter().cycle()));
        in_parallel(&cases, |(pair, shards)| {
            let flipped = pair.map(|place| links[place]);
            let shards = shards.clone();
            let outcomes = exchange(way, move |message| {
                if flipped.contains(&link(message)) && shards.contains(&message.shard) {
                    message.payload.iter_mut().for_each(|byte| *byte = !*byte);
                }
            });
            assert!(outcomes.iter().all(Result::is_err), "{flipped:?}");
            assert!(outcomes.contains(&Err(Fault::WrongExchange)), "{flipped:?}");
        });
    }
}
