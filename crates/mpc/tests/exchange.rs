//! Shuffles and exchanges among honest members give what a plain permutation gives.

mod tables;

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use gridlock_circuit::{Abort, Backend, Column, ColumnBatch, Ways};
use gridlock_mpc::{Committee, Fault, Member, Topic};
use gridlock_mpc_harness::{And, Exchange, Fate, Harness};
use tables::{Table, moved, noise, open, permutation};

fn exchange_matches_the_plain_permutation(harness: &Harness, rows: usize, widths: &[usize]) {
    let destinations = permutation(rows);
    let index = Table::index(&destinations);
    let values: Vec<Vec<u64>> = widths.iter().map(|&width| noise(width, rows)).collect();
    let tables: Vec<Table> =
        widths.iter().zip(&values).map(|(&width, values)| Table::new(width, values)).collect();
    let opened = harness.run_honestly(|me, member| {
        let route = member.route(index.share(me), Ways::Both)?;
        let there_and_back =
            |table: &Table| [route, route.inverse()].map(|route| ColumnBatch::new(route, table.share(me)));
        let arrived = member.exchange(tables.iter().flat_map(there_and_back).collect())?;
        arrived.iter().map(|table| open(member, table)).collect::<Result<Vec<_>, _>>()
    });
    let origins = moved(&Vec::from_iter(0..rows as u64), &destinations);
    let expected: Vec<_> =
        values.iter().flat_map(|values| [&destinations, &origins].map(|to| moved(values, to))).collect();
    assert!(opened == expected, "{rows} rows on committee {}", harness.committee);
}

#[test]
fn every_committee_exchanges_alike() {
    for committee in Committee::all() {
        let mut harness = Harness::new(1);
        harness.committee = committee;
        for short_rows in [130, 131] {
            harness.tuning.short_rows = short_rows;
            exchange_matches_the_plain_permutation(&harness, 131, &[1, 11]);
        }
    }
}

#[test]
fn any_size_will_do() {
    for rows in [0, 1, 2, 63, 64, 65, 2049, 65_536, 140_001] {
        exchange_matches_the_plain_permutation(&Harness::new(1), rows, &[1, 2, 3, 8, 9, 41]);
    }
}

#[test]
fn any_number_of_workers_will_do() {
    for workers in [1, 2, 7] {
        let mut harness = Harness::new(1);
        harness.tuning.workers = workers;
        exchange_matches_the_plain_permutation(&harness, 100, &[64, 1, 30]);
    }
}

#[test]
fn shuffles_keep_rows_whole_and_differ_from_each_other() {
    let values = noise(50, 1000);
    let table = Table::new(50, &values);
    let [mut first, mut second] = Harness::new(1).run_honestly(|me, member| {
        let (first, second) = (member.shuffle(table.share(me))?, member.shuffle(table.share(me))?);
        assert!(member.shuffle(Vec::new())?.is_empty());
        Ok([open(member, &first)?, open(member, &second)?])
    });
    assert!(first != values && second != values && first != second);
    let mut sorted = values;
    [&mut first, &mut second, &mut sorted].into_iter().for_each(|values| values.sort());
    assert!(first == sorted && second == sorted);
}

/// Five routes cover every turn of the path, and 70 exchanges cross the end of a batch.
#[test]
fn routes_serve_many_exchanges_with_gates_between() {
    let (there, values) = (permutation(300), noise(1, 300));
    let back = moved(&(0..300).collect::<Vec<_>>(), &there);
    let (there, back, table) = (Table::index(&there), Table::index(&back), Table::new(1, &values));
    let opened = Harness::new(1).run_honestly(|me, member| {
        let (mut table, mut outward) = (table.share(me), member.route(there.share(me), Ways::Forward)?);
        let homeward = member.route(back.share(me), Ways::Forward)?;
        for _ in 0..4 {
            for route in [outward, homeward].repeat(70) {
                table = member
                    .exchange(vec![ColumnBatch::new(route, table), ColumnBatch::new(route, Vec::new())])?
                    .remove(0);
                table = member.lanes()[0].and(&[(&table[0], &table[0])])?;
            }
            member.forget(outward);
            outward = member.route(there.share(me), Ways::Forward)?;
        }
        open(member, &table)
    });
    assert_eq!(opened, values);
}

/// The numbers of the rows, sent both ways along a random route before it is aimed, and again afterwards.
fn along_a_random_route(
    member: &mut Member,
    numbers: &[Column],
    onward: &[u64],
) -> Result<Vec<Vec<u64>>, Abort> {
    let route = member.random_route(onward.len())?;
    let both_ways = || [route, route.inverse()].map(|route| ColumnBatch::new(route, numbers.to_vec())).into();
    let mut arrived = member.exchange(both_ways())?;
    member.aim(route, &Vec::from_iter(onward.iter().map(|&row| row as u32)))?;
    arrived.extend(member.exchange(both_ways())?);
    arrived.iter().map(|table| open(member, table)).collect()
}

#[test]
fn a_random_route_can_be_aimed_and_a_lie_before_or_after_that_is_caught() {
    let onward = permutation(70);
    let numbers = Vec::from_iter(0..70);
    let table = Table::index(&numbers);
    let liar = Harness::new(1).committee.members()[1];
    let lying_in = |number: usize, sent: Arc<AtomicUsize>| {
        Harness::new(1).tap(move |message| {
            let is_a_pass = matches!(message.tag.topic, Topic::ExchangeHop | Topic::ExchangeReturn);
            if message.from == liar && is_a_pass && sent.fetch_add(1, Ordering::Relaxed) == number {
                message.payload[0] ^= 1;
            }
            Fate::Deliver
        })
    };
    let sent = Arc::new(AtomicUsize::new(0));
    let opened = lying_in(usize::MAX, sent.clone())
        .run_honestly(|me, member| along_a_random_route(member, &table.share(me), &onward));
    assert!(opened[0] != numbers && opened[2] == moved(&opened[0], &onward));
    assert!(opened[0] == moved(&numbers, &opened[1]) && opened[2] == moved(&numbers, &opened[3]));

    let messages = sent.load(Ordering::Relaxed);
    assert!(messages >= 10);
    for number in 0..messages {
        let outcomes = lying_in(number, Arc::default())
            .run(|me, member| along_a_random_route(member, &table.share(me), &onward));
        assert!(outcomes.iter().all(Result::is_err), "message {number}");
    }
}

#[test]
fn destinations_must_be_a_permutation() {
    for index in
        [Table::new(2, &[0, 2, 2]), Table::new(2, &[0, 1, 3]), Table::new(40, &[0, 1, 2 + (1 << 35)])]
    {
        let outcomes = Harness::new(1).run(|me, member| member.route(index.share(me), Ways::Forward));
        assert!(outcomes.iter().all(Result::is_err));
        assert!(outcomes.contains(&Err(Fault::NotAPermutation)));
    }
    let wide = Table::new(40, &[2, 0, 1]);
    assert!(
        Harness::new(1)
            .run(|me, member| member.route(wide.share(me), Ways::Forward))
            .iter()
            .all(Result::is_ok)
    );
}

/// Long tables go in narrower batches, and their bit matrices are larger than a sender may send unasked.
#[test]
#[ignore = "takes a minute of CPU and 8 GB"]
fn nine_million_rows() {
    exchange_matches_the_plain_permutation(&Harness::new(1), 9_000_001, &[1, 40]);
}
