//! One or two members are in no lane's trio, and which they are changes between programs.

mod lies;
mod tables;

use std::sync::{Arc, Mutex};

use gridlock_circuit::{Abort, Bits, Column, Evaluated, Int, Leak, Opener, Span};
use gridlock_mpc::{Fault, Member, PLANES, Topic};
use gridlock_mpc_harness::{Fate, Harness, Message};
use gridlock_sharing::ServerId;
use lies::{Lie, address, in_parallel};
use tables::{Table, moved, noise, open, permutation};

const WIDTH: usize = 8;
const ROWS: usize = 5 * 64;

/// For each of the `turns`, spares those seats, sends a table along a route and triples it. Nothing is verified in between.
fn circuit(
    me: ServerId,
    member: &mut Member,
    tables: &[Table; 2],
    turns: &[Vec<ServerId>],
) -> Result<Vec<u64>, Abort> {
    let on_span = |table: &[Column]| {
        let frozen = Evaluated::split(&Column::concat(PLANES, table.iter()), table.len());
        let span = Span::even(5, ROWS);
        Int::unsigned(&frozen.into_iter().map(|mut bits| bits.on_span(&span)).collect::<Vec<Bits>>())
    };
    let index = on_span(&tables[0].share(me));
    let route = Opener::new(member)?.route(&index, &Span::even(5, ROWS), Leak::ShuffledPermutation)?;
    let mut table = tables[1].share(me);
    for slow in turns {
        member.spare(slow)?;
        let mut machine = Opener::new(member)?;
        let arrived = machine.send(&route, &on_span(&table))?;
        let tripled = Int::unsigned(&(&arrived + (&arrived << 1)).low_bits(WIDTH));
        table = machine.evaluated(tripled.bits())?.chunks(1).map(Evaluated::concat).collect();
    }
    open(member, &table)
}

/// Returns how it ended for each member, and every message as it was sent.
fn run(
    turns: &[&[usize]],
    tamper: impl Fn(&mut Message, &[Message]) -> Fate + Send + Sync + 'static,
) -> ([Result<Vec<u64>, Fault>; 5], Vec<Message>) {
    let log = Arc::new(Mutex::new(Vec::new()));
    let sink = log.clone();
    let mut harness = Harness::new(5).tap(move |message| {
        let (mut log, original) = (sink.lock().unwrap(), message.clone());
        let fate = tamper(message, &log);
        log.push(original);
        fate
    });
    (harness.tuning.workers, harness.tuning.short_rows) = (1, 0);
    let turns = Vec::from_iter(turns.iter().map(|seats| seats.iter().map(|&it| in_seat(it)).collect()));
    let tables = [Table::index(&permutation(ROWS)), Table::new(WIDTH, &noise(WIDTH, ROWS))];
    let outcomes = harness.run(|me, member| circuit(me, member, &tables, &turns));
    let mut sent = std::mem::take(&mut *log.lock().unwrap());
    sent.sort_by_key(address);
    (outcomes, sent)
}

fn in_seat(seat: usize) -> ServerId {
    Harness::new(5).committee.members()[seat]
}

/// The messages of a run that gave the right result.
fn honestly(turns: &[&[usize]]) -> Vec<Message> {
    let (outcomes, sent) = run(turns, |_, _| Fate::Deliver);
    let expected = turns.iter().fold(noise(WIDTH, ROWS), |values, _| {
        moved(&values, &permutation(ROWS)).iter().map(|value| 3 * value % (1 << WIDTH)).collect()
    });
    assert!(outcomes.iter().all(|outcome| outcome.as_ref() == Ok(&expected)), "{turns:?}");
    sent
}

#[test]
fn the_result_is_the_same_whoever_is_spared_and_whenever_that_changes() {
    for (one, other) in (0..5).flat_map(|one| (0..one).map(move |other| (one, other))) {
        honestly(&[&[], &[one], &[one, other], &[other], &[], &[0, 1, 2, 3, 4]]);
    }
}

#[test]
fn a_spared_member_hears_no_gate_and_no_row() {
    let heard = |sent: Vec<Message>, seat| {
        let is_an_answer =
            |it: &&Message| it.tag.topic == Topic::And || it.tag.topic == Topic::ExchangeReturn;
        sent.iter().filter(is_an_answer).filter(|it| it.to == in_seat(seat)).count()
    };
    for spared in [&[3][..], &[0, 4]] {
        let for_the_route = heard(honestly(&[]), spared[0]);
        assert_eq!(heard(honestly(&[spared]), spared[0]), for_the_route);
        assert!(heard(honestly(&[&[]]), spared[0]) > for_the_route);
    }
}

#[test]
fn a_lie_in_a_gate_or_a_return_stops_everyone() {
    const TURNS: &[&[usize]] = &[&[2], &[0, 2]];
    let is_a_target = |it: &Message| it.tag.topic == Topic::And || it.tag.topic == Topic::ExchangeReturn;
    let targets = honestly(TURNS).into_iter().filter(is_a_target).step_by(7);
    let lies = Lie::ALL.into_iter().filter(|&lie| lie != Lie::Repeat).cycle();
    in_parallel(&Vec::from_iter(targets.zip(lies)), |(target, lie)| {
        let (at, lie) = ([address(target)], *lie);
        let (outcomes, _) = run(TURNS, move |message, earlier| lie.tell_in(&at, message, earlier));
        assert!(outcomes.iter().all(Result::is_err), "unnoticed: {lie:?} at {at:?}");
    });
}
