//! Exchanges that run beside the gates: timing changes no message, and any lie stops every thread.

mod lies;
mod tables;

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use gridlock_circuit::{Abort, Bits, Column, Evaluated, Int, Leak, Opener, Span};
use gridlock_mpc::{Fault, Member, PLANES, Topic};
use gridlock_mpc_harness::{Fate, Harness, Message};
use lies::{Lie, address, in_parallel};
use tables::{Table, moved, noise, open, permutation};

const ROWS: usize = 192;
/// Two column batches.
const WIDTH: usize = 10;
/// More column batches than shuffle workers.
const ROUNDS: usize = 3;

/// Each round adds what arrives to three times what stayed, so that gates both feed the column batches,
/// run beside them and wait for them.
fn circuit(member: &mut Member, index: Vec<Column>, values: Vec<Column>) -> Result<Vec<u64>, Abort> {
    let mut machine = Opener::new(member)?;
    let span = Span::even(machine.lanes(), ROWS);
    let on_span = |table: Vec<Column>| {
        let frozen = Evaluated::split(&Column::concat(PLANES, table.iter()), table.len());
        Int::unsigned(&frozen.into_iter().map(|mut bits| bits.on_span(&span)).collect::<Vec<Bits>>())
    };
    let (route, mut values) =
        (machine.route(&on_span(index), &span, Leak::ShuffledPermutation)?, on_span(values));
    for _ in 0..ROUNDS {
        let (low, high) = values.bits().split_at(WIDTH / 2);
        let sum = Int::unsigned(&machine.exchange([(&route, low), (&route, high)])?.concat())
            + (&values + (&values << 1));
        values = Int::unsigned(&sum.low_bits(WIDTH));
    }
    let table: Vec<Column> = machine.evaluated(values.bits())?.chunks(1).map(Evaluated::concat).collect();
    open(member, &table)
}

/// Returns how it ended for each member, and every message as it was sent.
fn run(
    lanes: usize,
    values: &[u64],
    tamper: impl Fn(&mut Message, &[Message]) -> Fate + Send + Sync + 'static,
) -> ([Result<Vec<u64>, Fault>; 5], Vec<Message>) {
    let log = Arc::new(Mutex::new(Vec::new()));
    let sink = log.clone();
    let mut harness = Harness::new(lanes).tap(move |message| {
        let (mut log, original) = (sink.lock().unwrap(), message.clone());
        let fate = tamper(message, &log);
        log.push(original);
        fate
    });
    harness.tuning.workers = 4;
    let (index, table) = (Table::index(&permutation(ROWS)), Table::new(WIDTH, values));
    let outcomes = harness.run(|me, member| circuit(member, index.share(me), table.share(me)));
    let sent = std::mem::take(&mut *log.lock().unwrap());
    (outcomes, sent)
}

#[test]
fn neither_secrets_nor_delays_change_which_messages_are_sent() {
    let shape = |lanes: usize, values: Vec<u64>, slow_channels: usize| {
        let (outcomes, sent) = run(lanes, &values, move |message, _| {
            let is_slow = message.channel % 3 == slow_channels && message.from.index() == slow_channels;
            message.delay += Duration::from_millis(is_slow.into());
            Fate::Deliver
        });
        let round = |values: Vec<u64>, _| {
            let arrived = moved(&values, &permutation(ROWS));
            values
                .iter()
                .zip(arrived)
                .map(|(stayed, arrived)| (3 * stayed + arrived) % (1 << WIDTH))
                .collect()
        };
        let expected: Vec<u64> = (0..ROUNDS).fold(values, round);
        assert!(outcomes.iter().all(|outcome| outcome.as_ref() == Ok(&expected)));
        BTreeMap::from_iter(
            sent.iter().map(|message| (address(message), (message.tag, message.payload.len()))),
        )
    };
    for lanes in [1, 3] {
        let usual = shape(lanes, vec![0; ROWS], 0);
        assert!([1, 2].into_iter().all(|slow| shape(lanes, noise(WIDTH, ROWS), slow) == usual));
    }
}

#[test]
fn a_lie_in_a_column_batch_or_a_gate_beside_it_stops_everyone_before_anything_is_opened() {
    for lanes in [1, 3] {
        let (_, sent) = run(lanes, &noise(WIDTH, ROWS), |_, _| Fate::Deliver);
        let column_batch_bytes = WIDTH / 2 * ROWS / 8;
        let mut targets = Vec::from_iter(sent.iter().filter(|message| match message.tag.topic {
            Topic::ExchangeHop | Topic::ExchangeReturn => message.payload.len() == column_batch_bytes,
            topic => topic == Topic::And && message.index % 8 == 3 && message.from < message.to,
        }));
        targets.sort_by_key(|message| address(message));
        assert!(targets.iter().filter(|message| message.tag.topic != Topic::And).count() == 2 * ROUNDS * 15);
        let lies = Lie::ALL.into_iter().filter(|&lie| lie != Lie::Repeat).cycle();
        in_parallel(&Vec::from_iter(targets.into_iter().step_by(5).zip(lies)), |&(target, lie)| {
            let at = [address(target)];
            let (outcomes, sent) =
                run(lanes, &noise(WIDTH, ROWS), move |message, earlier| lie.tell_in(&at, message, earlier));
            assert!(outcomes.iter().all(Result::is_err), "unnoticed: {lie:?} at {at:?}");
            // The route was opened before the lie, as it should be.
            let openings = sent.iter().filter(|message| message.tag.topic == Topic::OpenShares).count();
            assert!(openings <= 5 * 4, "opened: {lie:?} at {at:?}");
        });
    }
}
