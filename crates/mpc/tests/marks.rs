//! A mark is verified and sealed while later gates and passes run. No lie before it gets a blob, no lie after it spoils
//! one, and no later verdict overtakes its own.

mod lies;
mod tables;

use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use gridlock_circuit::{Abort, Backend, Column, ColumnBatch, RouteId, Ways};
use gridlock_kernels::transpose::to_rows;
use gridlock_mpc::{Fault, Mark, Member, Topic};
use gridlock_mpc_harness::{And, Exchange, Fate, Harness, Message};
use gridlock_sharing::{Label, Seeds};
use lies::{Address, Lie, address, in_parallel};
use tables::{Table, moved, noise, open, permutation};

const ROWS: usize = 192;
/// The rounds before and after the mark differ in width, and so in the lengths of their messages.
const WIDTH_BEFORE: usize = 7;
const WIDTH_AFTER: usize = 5;
const OWN_CHANNEL: usize = 0;

/// Moves a table along the route, and multiplies each column by the next.
fn round(member: &mut Member, route: RouteId, table: &[Column]) -> Result<Vec<Column>, Abort> {
    let table = member.exchange(vec![ColumnBatch::new(route, table.to_vec())])?.remove(0);
    member.lanes()[0].and(&Vec::from_iter(table.iter().zip(table.iter().cycle().skip(1))))
}

fn plain_round(values: &[u64], width: usize) -> Vec<u64> {
    let times_next = |value: u64| value & (value >> 1 | value << (width - 1));
    moved(values, &permutation(ROWS)).into_iter().map(|value| times_next(value % (1 << width))).collect()
}

fn label(column: usize) -> Label {
    Label::new("a column", &[&[column as u8]])
}

fn mark(member: &mut Member, table: &[Column]) -> Result<Mark, Fault> {
    member.mark((0..).map(label).zip(table.to_vec()).collect())
}

/// How it ended for one member: what its blobs hold, and what it opened after the later round.
type Outcome = (Option<Vec<u64>>, Option<Vec<u64>>);

/// The mark's check begins only when the later round is over, which is as late as liars could make it. It then races
/// the check of the opening.
fn run(
    values: &[u64],
    tamper: impl Fn(&mut Message, &[Message]) -> Fate + Send + Sync + 'static,
) -> ([Outcome; 5], Vec<Message>) {
    let log = Arc::new(Mutex::new(Vec::new()));
    let sink = log.clone();
    let harness = Harness::new(1).tap(move |message| {
        let mut log = sink.lock().unwrap();
        let original = message.clone();
        let fate = tamper(message, &log);
        log.push(original);
        fate
    });
    let seeds = Seeds::deal();
    let unseal = |blobs: Vec<Vec<u8>>| {
        let column = |(column, mut blob): (usize, Vec<u8>)| {
            seeds.seal(&label(column), &mut blob);
            Column::from_bytes(&blob)
        };
        let table = Vec::from_iter(blobs.into_iter().enumerate().map(column));
        let mut values = vec![0; ROWS];
        to_rows(&Vec::from_iter(table.iter().map(Column::words)), &mut values);
        values
    };
    let index = Table::index(&permutation(ROWS));
    let table = Table::new(WIDTH_BEFORE, values);
    let outcomes = harness.run(|me, member| {
        let route = member.route(index.share(me), Ways::Forward)?;
        let table = round(member, route, &table.share(me))?;
        let mark = mark(member, &table)?;
        let later = round(member, route, &table[..WIDTH_AFTER]);
        Ok(thread::scope(|scope| {
            let sealer = scope.spawn(|| mark.seal(&seeds.held_by(me)));
            let opened = later.and_then(|table| open(member, &table));
            (sealer.join().unwrap().ok().map(unseal), opened.ok())
        }))
    });
    let sent = std::mem::take(&mut *log.lock().unwrap());
    (outcomes.map(Result::unwrap_or_default), sent)
}

fn is_on_sealing_channel(message: &Message) -> bool {
    message.channel == Harness::new(1).tuning.channels() - 1
}

/// The messages of an honest run that `is_wanted` picks, each with some of the lies.
fn cases(is_wanted: impl Fn(&Message) -> bool) -> Vec<(Address, Lie)> {
    let (_, sent) = run(&noise(WIDTH_BEFORE, ROWS), |_, _| Fate::Deliver);
    let mut targets = Vec::from_iter(sent.iter().filter(|message| is_wanted(message)).map(address));
    targets.sort();
    assert!(targets.len() >= 13 + 8);
    // A repeated message shows only when the next is read.
    let lies = Lie::ALL.into_iter().filter(|&lie| lie != Lie::Repeat).cycle();
    targets
        .into_iter()
        .zip(lies)
        .flat_map(|(target, lie)| [(target, Lie::FlipFirstBit), (target, lie)])
        .collect()
}

fn is_in_round(message: &Message, width: usize) -> bool {
    matches!(message.tag.topic, Topic::And | Topic::ExchangeHop | Topic::ExchangeReturn)
        && message.payload.len() == width * ROWS / 8
}

fn run_with_lie(&(target, lie): &(Address, Lie)) -> ([Outcome; 5], Vec<Message>) {
    run(&noise(WIDTH_BEFORE, ROWS), move |message, earlier| lie.tell_in(&[target], message, earlier))
}

/// How many shares of `topic` went out on the members' own channel, beyond those for setting up the route.
fn later_shares(sent: &[Message], topic: Topic) -> usize {
    let shares = sent.iter().filter(|message| (message.channel, message.tag.topic) == (OWN_CHANNEL, topic));
    shares.count() - if topic == Topic::ClaimOpening { 0 } else { 5 * 4 }
}

#[test]
fn a_blob_holds_the_state_at_its_mark_and_no_later_verdict_overtakes_it() {
    let values = noise(WIDTH_BEFORE, ROWS);
    let (outcomes, sent) = run(&values, |message, _| {
        message.delay += Duration::from_millis(20) * is_on_sealing_channel(message).into();
        Fate::Deliver
    });
    let at_mark = plain_round(&values, WIDTH_BEFORE);
    let expected = (Some(at_mark.clone()), Some(plain_round(&at_mark, WIDTH_AFTER)));
    assert!(outcomes.iter().all(|outcome| *outcome == expected));

    let is_verdict =
        |message: &Message| is_on_sealing_channel(message) && message.tag.topic == Topic::ClaimOpening;
    let before = &sent[..sent.iter().rposition(is_verdict).unwrap()];
    for topic in [Topic::ExchangeWeights, Topic::ExchangeVerdict, Topic::ClaimOpening, Topic::OpenShares] {
        assert_eq!(later_shares(before, topic), 0, "{topic:?}");
        assert!(later_shares(&sent, topic) > 0, "{topic:?}");
    }
}

#[test]
fn a_lie_before_the_mark_gets_no_blob_and_no_later_verdict() {
    in_parallel(&cases(|message| is_in_round(message, WIDTH_BEFORE)), |case| {
        let (outcomes, sent) = run_with_lie(case);
        assert!(outcomes.iter().all(|outcome| *outcome == (None, None)), "unnoticed: {case:?}");
        let is_blob =
            |message: &Message| is_on_sealing_channel(message) && message.tag.topic == Topic::OpenShares;
        assert!(!sent.iter().any(is_blob), "sealed: {case:?}");
        for topic in [Topic::ExchangeVerdict, Topic::ClaimOpening, Topic::OpenShares] {
            assert_eq!(later_shares(&sent, topic), 0, "{topic:?}: {case:?}");
        }
    });
}

#[test]
fn a_lie_after_the_mark_spoils_no_blob_and_does_not_pass_on_its_check() {
    let at_mark = plain_round(&noise(WIDTH_BEFORE, ROWS), WIDTH_BEFORE);
    in_parallel(&cases(|message| is_in_round(message, WIDTH_AFTER)), |case| {
        let (outcomes, sent) = run_with_lie(case);
        for (sealed, opened) in outcomes {
            assert!(sealed.is_none_or(|sealed| sealed == at_mark), "spoilt: {case:?}");
            assert_eq!(opened, None, "unnoticed: {case:?}");
        }
        assert_eq!(later_shares(&sent, Topic::OpenShares), 0, "opened: {case:?}");
    });
}

#[test]
fn a_lie_in_the_check_or_the_seal_gets_its_hearer_no_blob_and_nobody_a_wrong_one() {
    let at_mark = plain_round(&noise(WIDTH_BEFORE, ROWS), WIDTH_BEFORE);
    in_parallel(&cases(is_on_sealing_channel), |case @ &((_, _, hearer, _), _)| {
        for (member, (sealed, _)) in Harness::new(1).committee.members().into_iter().zip(run_with_lie(case).0)
        {
            assert!(sealed.is_none_or(|sealed| sealed == at_mark && member != hearer), "{case:?}");
        }
    });
}

#[test]
fn nothing_is_opened_after_a_mark_that_was_dropped() {
    let table = Table::new(2, &noise(2, ROWS));
    let outcomes = Harness::new(1).run(|me, member| {
        let table = table.share(me);
        drop(mark(member, &table)?);
        assert!(member.open(&table[0]).is_err());
        member.open(&table[0])
    });
    assert!(outcomes.iter().all(|outcome| *outcome == Err(Fault::CheckAbandoned)));
}
