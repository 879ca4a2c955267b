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
use lies::in_parallel;
use tables::open;

/// Six columns of so many rows get two carriers.
const ROWS: usize = 87_424;
const COLUMNS_A_SHARD: usize = 3;

/// Sends zeros along a route, and lets `lie` have each hand-over of the table.
fn exchange(is_backward: bool, lie: impl Fn(&mut Message) + Send + Sync + 'static) -> Vec<Result<(), Fault>> {
    let harness = Harness::new(1).tap(move |message| {
        if message.tag.topic == Topic::ExchangeHop && message.payload.len() == COLUMNS_A_SHARD * ROWS / 8 {
            lie(message);
        }
        Fate::Deliver
    });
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

/// Two flips of every row leave the table undamaged, so only the offsets of the hops in between can tell.
#[test]
fn flipping_every_row_in_two_hand_overs_is_caught_in_either_carrier_or_both() {
    for is_backward in [false, true] {
        let hand_overs = Arc::new(Mutex::new(BTreeSet::new()));
        let sink = hand_overs.clone();
        let note = move |it: &mut Message| _ = sink.lock().unwrap().insert((it.shard, it.from, it.to));
        assert!(exchange(is_backward, note).iter().all(Result::is_ok));
        let hand_overs = hand_overs.lock().unwrap();
        let links = Vec::from_iter(hand_overs.iter().filter(|it| it.0 == 0).map(|it| (it.1, it.2)));
        assert!(links.len() > 5 && hand_overs.len() == 2 * links.len());

        let pairs = (0..links.len()).flat_map(|one| (0..one).map(move |other| [one, other]));
        let cases = Vec::from_iter(pairs.step_by(7).zip([0..1, 1..2, 0..2].into_iter().cycle()));
        in_parallel(&cases, |(pair, shards)| {
            let flipped = pair.map(|place| links[place]);
            let shards = shards.clone();
            let outcomes = exchange(is_backward, move |message| {
                if flipped.contains(&(message.from, message.to)) && shards.contains(&message.shard) {
                    message.payload.iter_mut().for_each(|byte| *byte = !*byte);
                }
            });
            assert!(outcomes.iter().all(Result::is_err), "{flipped:?}");
            assert!(outcomes.contains(&Err(Fault::WrongExchange)), "{flipped:?}");
        });
    }
}
