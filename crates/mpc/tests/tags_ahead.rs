//! The tags and the probe of a route may travel before its table exists, beside other work and other checks.

mod tables;

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, LazyLock, Mutex};

use gridlock_circuit::{Abort, Backend, Column, ColumnBatch, Ways};
use gridlock_mpc::{Fault, Member, PLANES, Topic};
use gridlock_mpc_harness::{Exchange, Fate, Harness, Message};
use gridlock_sharing::ServerId;
use tables::{Table, moved, noise, open, permutation};

/// With so few rows a column is one word, so the length of a message tells whether it has tags.
const ROWS: usize = 64;
const TAG_BYTES: usize = 8 * 64;

fn harness(tap: impl Fn(&mut Message) + Send + Sync + 'static) -> Harness {
    let mut harness = Harness::new(1).tap(move |message| {
        tap(message);
        Fate::Deliver
    });
    harness.tuning.short_rows = 0;
    harness
}

fn has_tags(message: &Message) -> bool {
    matches!(message.tag.topic, Topic::ExchangeHop | Topic::ExchangeReturn)
        && message.payload.len() == TAG_BYTES
}

fn shuffled(me: ServerId, member: &mut Member, rows: usize) -> Result<Vec<u64>, Abort> {
    static NUMBERS: LazyLock<Table> = LazyLock::new(|| Table::new(6, &Vec::from_iter(0..ROWS as u64)));
    let table = member.shuffle(NUMBERS.share(me).iter().map(|column| column.window(0, rows)).collect())?;
    let opened = open(member, &table)?;
    assert!(BTreeSet::from_iter(opened.clone()).into_iter().eq(0..rows as u64));
    Ok(opened)
}

#[test]
fn tags_travel_once_and_before_their_table_exists() {
    let messages = Arc::new(AtomicUsize::new(0));
    let counter = messages.clone();
    let harness = harness(move |message| _ = counter.fetch_add(usize::from(has_tags(message)), Relaxed));
    harness.run_honestly(|me, member| {
        member.expect_shuffles(&[ROWS; 3])?;
        assert!((0..10_000).any(|_| {
            std::thread::sleep(std::time::Duration::from_millis(6));
            messages.load(Relaxed) >= 2 * 13
        }));
        (0..3).try_for_each(|_| shuffled(me, member, ROWS).map(drop))
    });
    assert_eq!(messages.load(Relaxed), 3 * 2 * 13);
}

#[test]
fn every_shuffle_has_an_order_of_its_own_whatever_was_expected() {
    let orders = harness(|_| ()).run_honestly(|me, member| {
        let mut orders = BTreeSet::new();
        for (expected, rows) in
            [(&[64, 64][..], 64), (&[64], 64), (&[63], 64), (&[64, 63], 64), (&[], 63), (&[], 64)]
        {
            member.expect_shuffles(expected)?;
            orders.insert(shuffled(me, member, rows)?);
        }
        Ok(orders.len())
    });
    assert_eq!(orders, 6);
}

#[test]
fn two_way_routes_that_went_ahead_together_carry_tables_there_and_back() {
    let (destinations, values) = (permutation(ROWS), noise(3, ROWS));
    let (index, table) = (Table::index(&destinations), Table::new(3, &values));
    harness(|_| ()).run_honestly(|me, member| {
        member.expect_two_way_routes(2, ROWS)?;
        shuffled(me, member, ROWS)?;
        let aimed = member.random_route(ROWS)?;
        member.aim(aimed, &Vec::from_iter(destinations.iter().map(|&row| row as u32)))?;
        let route = member.route(index.share(me), Ways::Both)?;
        for route in [aimed, route] {
            let there = member.exchange(vec![ColumnBatch::new(route, table.share(me))])?.remove(0);
            assert_eq!(open(member, &there)? == moved(&values, &destinations), route != aimed);
            let back = member.exchange(vec![ColumnBatch::new(route.inverse(), there)])?.remove(0);
            assert_eq!(open(member, &back)?, values);
        }
        Ok(())
    });
}

/// A check that ends while they are on their way does not cover them. The first after their table must.
#[test]
fn a_lie_in_any_message_that_goes_ahead_is_caught_before_the_table_is_opened() {
    let script = |me, member: &mut Member| {
        member.expect_shuffles(&[ROWS])?;
        let other = member.shuffle(vec![Column::zeros(PLANES, 1)])?;
        member.open(&other[0])?;
        shuffled(me, member, ROWS)
    };
    // The six last workers go ahead, and a pass sends one message with each tag on a link.
    let place = |message: &Message| (message.channel, message.from, message.to, message.tag);
    let places = Arc::new(Mutex::new(BTreeSet::new()));
    let (sink, first_channel) = (places.clone(), 3 + Harness::new(1).tuning.workers - 6);
    harness(move |message| {
        sink.lock()
            .unwrap()
            .extend((has_tags(message) && message.channel >= first_channel).then(|| place(message)));
    })
    .run_honestly(script);
    let places = places.lock().unwrap().clone();
    assert_eq!(places.len(), 2 * 13);
    for target in places {
        let outcomes =
            harness(move |message| message.payload[0] ^= u8::from(place(message) == target)).run(script);
        assert!(outcomes.iter().all(Result::is_err), "{target:?}");
        let is_caught = |fault: &Fault| match target.3.from_king {
            true => matches!(fault, Fault::TranscriptsDiffer { .. }),
            false => *fault == Fault::WrongExchange,
        };
        assert!(outcomes.iter().filter_map(|outcome| outcome.as_ref().err()).any(is_caught), "{outcomes:?}");
    }
}

/// The next check must compare what those workers were told before they left.
#[test]
fn a_two_faced_king_is_caught_though_the_worker_that_heard_it_has_gone_ahead() {
    let mut harness = harness(|message| {
        let is_an_answer = message.tag.topic == Topic::ExchangeReturn && message.tag.from_king;
        let victim = Harness::new(1).committee.members()[2];
        message.payload[0] ^=
            u8::from(is_an_answer && message.payload.len() == 8 * 5 && message.to == victim);
    });
    (harness.tuning.workers, harness.tuning.only_lineup) = (12, Some(0));
    let outcomes = harness.run(|_, member| {
        let route = member.random_route(ROWS)?;
        let batch = |width| ColumnBatch::new(route, vec![Column::zeros(PLANES, ROWS); width]);
        member.exchange(Vec::from([1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 5].map(batch)))?;
        member.expect_shuffles(&[ROWS])?;
        member.open(&Column::zeros(PLANES, 1))
    });
    assert!(
        outcomes.iter().any(|outcome| matches!(outcome, Err(Fault::TranscriptsDiffer { .. }))),
        "{outcomes:?}"
    );
}

#[test]
fn shards_send_tags_ahead_and_can_part_after_a_wrong_guess() {
    const ROWS: usize = 1 << 16;
    let outcomes = harness(|_| ()).run_shards(2, |_, member| {
        let zeros = vec![Column::zeros(PLANES, member.fabric().even(ROWS).own().len()); 10];
        member.expect_shuffles(&[ROWS; 3])?;
        for _ in 0..2 {
            let table = member.shuffle(zeros.clone())?;
            assert!(open(member, &table)?.iter().all(|&row| row == 0));
        }
        Ok(member.leave_the_other_shards()?)
    });
    assert!(outcomes.concat().iter().all(Result::is_ok));
}
