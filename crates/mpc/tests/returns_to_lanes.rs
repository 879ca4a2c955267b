//! With five or ten lanes, each lane's rows of a long exchange are returned to its own trio.

mod lies;
mod tables;

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};

use gridlock_circuit::{Abort, Bits, Column, Evaluated, Int, Leak, Opener, Span};
use gridlock_mpc::{Fault, Member, PLANES, Topic};
use gridlock_mpc_harness::{Fate, Harness, Message};
use lies::{Lie, address, in_parallel};
use tables::{Table, moved, noise, open, permutation};

/// One column batch.
const WIDTH: usize = 3;

/// Sends a table along a route, and triples the rows that `kept` has room for.
fn circuit(
    member: &mut Member,
    index: Vec<Column>,
    values: Vec<Column>,
    kept: &Span,
) -> Result<Vec<u64>, Abort> {
    let mut machine = Opener::new(member)?;
    let span = Span::even(machine.lanes(), values[0].len());
    let on_span = |table: Vec<Column>| {
        let frozen = Evaluated::split(&Column::concat(PLANES, table.iter()), table.len());
        Int::unsigned(&frozen.into_iter().map(|mut bits| bits.on_span(&span)).collect::<Vec<Bits>>())
    };
    let route = machine.route(&on_span(index), kept, Leak::ShuffledPermutation)?;
    let arrived = machine.send(&route, &on_span(values))?;
    let tripled = Int::unsigned(&(&arrived + (&arrived << 1)).low_bits(WIDTH));
    let table: Vec<Column> = machine.evaluated(tripled.bits())?.chunks(1).map(Evaluated::concat).collect();
    open(member, &table)
}

/// Returns how it ended for each member, and every message as it was sent.
fn run(
    rows: usize,
    kept: &Span,
    tamper: impl Fn(&mut Message, &[Message]) -> Fate + Send + Sync + 'static,
) -> ([Result<Vec<u64>, Fault>; 5], Vec<Message>) {
    let log = Arc::new(Mutex::new(Vec::new()));
    let sink = log.clone();
    let mut harness = Harness::new(kept.ranges().len()).tap(move |message| {
        let (mut log, original) = (sink.lock().unwrap(), message.clone());
        let fate = tamper(message, &log);
        log.push(original);
        fate
    });
    (harness.tuning.workers, harness.tuning.short_rows) = (1, 0);
    let (index, table) = (Table::index(&permutation(rows)), Table::new(WIDTH, &noise(WIDTH, rows)));
    let outcomes = harness.run(|me, member| circuit(member, index.share(me), table.share(me), kept));
    let mut sent = std::mem::take(&mut *log.lock().unwrap());
    sent.sort_by_key(address);
    (outcomes, sent)
}

/// The messages with which the table is returned, in a run that gave the right result.
fn returns(rows: usize, kept: &Span) -> Vec<Message> {
    let is_routed = Mutex::new(false);
    let log = Arc::new(Mutex::new(Vec::new()));
    let sink = log.clone();
    let (outcomes, _) = run(rows, kept, move |message, _| {
        let mut is_routed = is_routed.lock().unwrap();
        *is_routed |= message.tag.topic == Topic::ExchangeVerdict;
        sink.lock()
            .unwrap()
            .extend((*is_routed && message.tag.topic == Topic::ExchangeReturn).then(|| message.clone()));
        Fate::Deliver
    });
    let arrived = moved(&noise(WIDTH, rows), &permutation(rows));
    let expected = Vec::from_iter(arrived[..kept.len()].iter().map(|value| 3 * value % (1 << WIDTH)));
    assert!(outcomes.iter().all(|outcome| outcome.as_ref() == Ok(&expected)));
    let mut returns = std::mem::take(&mut *log.lock().unwrap());
    returns.sort_by_key(address);
    returns
}

#[test]
fn lanes_may_be_empty_share_a_word_or_leave_rows_over() {
    for (rows, lanes) in [(300, vec![70, 0, 1, 57, 100]), (640, vec![64; 10]), (2000, vec![97; 20])] {
        let kept = Span::new(lanes.iter().copied());
        let portions = lanes.iter().filter(|&&rows| rows > 0).count() + usize::from(kept.len() < rows);
        let returns = returns(rows, &kept);
        assert_eq!(returns.len(), 4 * portions);
        let hearers = returns.iter().filter(|message| message.tag.from_king).map(|message| message.to);
        assert!(BTreeSet::from_iter(hearers).len() > 3, "the last trio alone was told");
    }
}

/// The first lane takes two messages.
#[test]
fn a_lane_may_be_longer_than_a_message() {
    let kept = Span::new([5 * 65_536 + 100, 1000, 1000, 1000, 1001]);
    assert_eq!(returns(kept.len(), &kept).len(), 4 * 6);
}

#[test]
fn every_lie_in_a_return_stops_everyone_before_anything_is_opened() {
    let kept = Span::new([64; 5]);
    let lies = Lie::ALL.into_iter().filter(|&lie| lie != Lie::Repeat).cycle();
    in_parallel(&Vec::from_iter(returns(6 * 64, &kept).into_iter().zip(lies)), |(target, lie)| {
        let (at, lie) = ([address(target)], *lie);
        let (outcomes, sent) = run(6 * 64, &kept, move |message, earlier| lie.tell_in(&at, message, earlier));
        assert!(outcomes.iter().all(Result::is_err), "unnoticed: {lie:?} at {at:?}");
        // The route was opened before the lie, as it should be.
        let openings = sent.iter().filter(|message| message.tag.topic == Topic::OpenShares).count();
        assert!(openings <= 5 * 4, "opened: {lie:?} at {at:?}");
        // A two-faced king is caught before a verdict on the table, which follows that on the route.
        let verdicts = sent.iter().filter(|message| message.tag.topic == Topic::ExchangeVerdict).count();
        assert!(!target.tag.from_king || verdicts <= 5 * 4, "a verdict: {lie:?} at {at:?}");
    });
}
