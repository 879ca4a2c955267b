//! One or two members tamper with the messages of shuffles, routes, exchanges and their check.

mod lies;
mod tables;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};

use gridlock_circuit::{Backend, Column, ColumnBatch, Ways};
use gridlock_kernels::transpose::to_rows;
use gridlock_mpc::{Fault, Tag, Topic};
use gridlock_mpc_harness::{Exchange, Fate, Harness, Message};
use gridlock_sharing::{Gf8, ServerId};
use lies::{Address, Lie, address, in_parallel};
use tables::{Table, moved, noise, open, permutation};

/// With at most 64 rows a column is one word, so the length of a message tells its pass.
const ROWS: usize = 64;
const TAG_BYTES: usize = 8 * 8;
const DATA_BYTES: usize = 8 * 3;

/// What is done with the secrets.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Script {
    /// Two exchanges along one route, which is then forgotten. Each starts a batch.
    Exchange,
    /// The same along the route's inverse.
    Inverse,
    Shuffle,
}

#[derive(Clone)]
struct Secrets {
    destinations: Vec<u64>,
    values: Vec<u64>,
}

/// Two inputs that have nothing in common but their size.
fn opposites(rows: usize) -> [Secrets; 2] {
    [
        Secrets { destinations: (0..rows as u64).collect(), values: vec![0; rows] },
        Secrets { destinations: permutation(rows), values: noise(3, rows) },
    ]
}

struct Outcome {
    /// For each honest member, its fault if it had one.
    honest: Vec<Option<Fault>>,
    /// Whether the first table arrived undamaged, as the test can tell from the shares.
    undamaged: bool,
    /// Every message as it was before tampering.
    sent: Vec<Message>,
}

impl Outcome {
    fn aborted(&self) -> bool {
        self.honest.iter().any(Option::is_some)
    }

    /// Whether the check caught it. Those who hear of it first hang up on the others.
    fn failed_the_check(&self) -> bool {
        self.honest.iter().all(Option::is_some) && self.honest.contains(&Some(Fault::WrongExchange))
    }

    /// How many columns honest members began to open.
    fn openings(&self, liars: &[ServerId]) -> usize {
        let mut counts = BTreeMap::new();
        for message in
            self.sent.iter().filter(|m| m.tag.topic == Topic::OpenShares && !liars.contains(&m.from))
        {
            *counts.entry((message.from, message.to)).or_insert(0) += 1;
        }
        counts.into_values().max().unwrap_or(0)
    }
}

/// `lie` gets each message from or to a liar, and all that were sent before. Changing what a liar
/// receives stands for its changing its own share. Panics if an honest member is misled.
fn run(
    script: Script,
    secrets: &Secrets,
    liars: &[ServerId],
    lie: impl Fn(&mut Message, &[Message]) -> Fate + Send + Sync + 'static,
) -> Outcome {
    let log = Arc::new(Mutex::new(Vec::new()));
    let (sink, lying) = (log.clone(), liars.to_vec());
    let mut harness = Harness::new(1).tap(move |message| {
        let (mut log, original) = (sink.lock().unwrap(), message.clone());
        let theirs = lying.contains(&message.from) || lying.contains(&message.to);
        let fate = if theirs { lie(message, &log) } else { Fate::Deliver };
        log.push(original);
        fate
    });
    harness.tuning.workers = 1;

    let (index, table) = (Table::index(&secrets.destinations), Table::new(3, &secrets.values));
    let is_right = |mut values: Vec<u64>| {
        let mut expected = match script {
            Script::Inverse => secrets.destinations.iter().map(|&to| secrets.values[to as usize]).collect(),
            _ => moved(&secrets.values, &secrets.destinations),
        };
        if script == Script::Shuffle {
            values.sort();
            expected.sort();
        }
        values == expected
    };
    let shares = Mutex::new(Vec::new());
    let faults = harness.run(|me, member| {
        let arrived = if script == Script::Shuffle {
            member.shuffle(table.share(me))?
        } else {
            let route = member.route(index.share(me), Ways::Both)?;
            let route = if script == Script::Inverse { route.inverse() } else { route };
            let filler = vec![table.share(me).remove(0); 61];
            let column_batches =
                [table.share(me), filler, table.share(me)].map(|table| ColumnBatch::new(route, table));
            let arrived = member.exchange(column_batches.into())?.remove(0);
            member.forget(route);
            arrived
        };
        shares.lock().unwrap().extend((!liars.contains(&me)).then(|| (me, arrived.clone())));
        let opened = open(member, &arrived)?;
        assert!(liars.contains(&me) || is_right(opened), "a wrong table was opened");
        Ok(())
    });
    let honest = members().into_iter().zip(faults).filter(|(server, _)| !liars.contains(server));
    Outcome {
        honest: honest.map(|(_, outcome)| outcome.err()).collect(),
        undamaged: shares.into_inner().unwrap().get(..3).is_some_and(|shares| is_right(reconstruct(shares))),
        sent: log.lock().unwrap().clone(),
    }
}

fn reconstruct(shares: &[(ServerId, Vec<Column>)]) -> Vec<u64> {
    let mut values = vec![0; shares[0].1[0].len()];
    for (server, table) in shares {
        let others = shares.iter().filter(|(other, _)| other != server).map(|(other, _)| other.point());
        let factor = Gf8::lagrange(server.point(), others, Gf8::ZERO);
        for plane in (0..3).filter(|&plane| (factor * Gf8::BASIS[plane]).bit(0)) {
            let mut rows = vec![0_u64; values.len()];
            to_rows(&table.iter().map(|column| column.plane(plane)).collect::<Vec<_>>(), &mut rows);
            values.iter_mut().zip(rows).for_each(|(value, row)| *value ^= row);
        }
    }
    values
}

fn members() -> [ServerId; 5] {
    Harness::new(1).committee.members()
}

/// The messages of an honest run, sorted by where they belong.
struct Map {
    /// One pass each of the tags, the probe, the destinations (if any) and the data.
    passes: Vec<Vec<Message>>,
    /// The other pass of the data, if any.
    again: Vec<Message>,
    check: Vec<Message>,
}

impl Map {
    fn of(script: Script, rows: usize) -> Self {
        let mut outcome = run(script, &opposites(rows)[0], &[], |_, _| Fate::Deliver);
        assert!(!outcome.aborted() && outcome.undamaged);
        outcome.sent.sort_by_key(address);
        // A pass sends at most one message with each tag from one member to another.
        let mut links = BTreeMap::<(ServerId, ServerId, Tag), Vec<&Message>>::new();
        for message in
            outcome.sent.iter().filter(|m| matches!(m.tag.topic, Topic::ExchangeHop | Topic::ExchangeReturn))
        {
            links.entry((message.from, message.to, message.tag)).or_default().push(message);
        }
        let [mut tags, mut probe, mut index, mut data, mut again] = [const { Vec::new() }; 5];
        let index_bytes = 8 * (rows.ilog2() as usize + 1);
        let is_index = |message: &&Message| message.payload.len() == index_bytes;
        for messages in links.values() {
            let set_up = messages.iter().take_while(|message| message.payload.len() == TAG_BYTES).count();
            let mut rest = messages[set_up..].iter().map(|&message| message.clone());
            // The passes of the set-up show which directions use this link.
            let has_index = script != Script::Shuffle && messages.get(set_up).is_some_and(is_index);
            let is_forward = if script == Script::Inverse { has_index } else { rest.len() > 0 };
            tags.extend((!is_forward || set_up == 16).then(|| messages[2].clone()));
            probe.extend(is_forward.then(|| messages[set_up - 1].clone()));
            index.extend(if has_index { rest.next() } else { None });
            data.extend(rest.next());
            again.extend(rest.next_back());
        }
        assert!(data.iter().chain(&again).all(|message| message.payload.len() == DATA_BYTES));
        let passes: Vec<_> = [tags, probe, index, data].into_iter().filter(|pass| !pass.is_empty()).collect();
        assert!(passes.iter().all(|pass| pass.len() == 13), "nine hops and four to return");
        let check =
            outcome.sent.into_iter().filter(|message| message.tag.topic > Topic::ExchangeProgress).collect();
        Self { passes, again, check }
    }

    fn data(&self) -> &[Message] {
        self.passes.last().unwrap()
    }
}

/// Adds each error to the first column of its message.
fn add_errors(script: Script, secrets: &Secrets, liars: &[ServerId], errors: &[(&Message, u64)]) -> Outcome {
    let errors: BTreeMap<Address, u64> =
        errors.iter().map(|&(message, error)| (address(message), error)).collect();
    run(script, secrets, liars, move |message, _| {
        let error = errors.get(&address(message)).unwrap_or(&0).to_le_bytes();
        message.payload.iter_mut().zip(error).for_each(|(byte, error)| *byte ^= error);
        Fate::Deliver
    })
}

/// Tells one lie in each of `targets`, for opposite secrets. At most `openings` may come of it.
fn attack(script: Script, targets: &[&Message], lie: Lie, openings: usize) {
    let liars: Vec<ServerId> = targets.iter().map(|target| target.from).collect();
    let addresses: Vec<Address> = targets.iter().map(|target| address(target)).collect();
    let what = format!("{lie:?} at {}, {addresses:?}", targets[0].tag);
    let outcomes = opposites(ROWS).map(|secrets| {
        let addresses = addresses.clone();
        run(script, &secrets, &liars, move |message, earlier| lie.tell_in(&addresses, message, earlier))
    });
    assert_eq!(outcomes[0].aborted(), outcomes[1].aborted(), "the abort depends on the secrets: {what}");
    // A repeated message spoils only the next one, if there is one.
    if lie != Lie::Repeat {
        for outcome in outcomes {
            assert!(outcome.aborted(), "unnoticed: {what}");
            assert!(outcome.openings(&liars) <= openings, "opened: {what}");
        }
    }
}

#[test]
fn every_lie_in_every_kind_of_pass_is_caught_before_anything_is_opened() {
    let mut cases = Vec::new();
    let [exchange, inverse, shuffle] =
        [Script::Exchange, Script::Inverse, Script::Shuffle].map(|script| Map::of(script, ROWS));
    for (script, pass, openings) in [
        (Script::Exchange, &exchange.passes[0][..], 0),
        (Script::Exchange, &exchange.passes[1], 0),
        (Script::Exchange, &exchange.passes[2], 0),
        // By now the route has been opened, as it should be.
        (Script::Exchange, exchange.data(), 1),
        (Script::Inverse, inverse.data(), 1),
        (Script::Shuffle, shuffle.data(), 0),
    ] {
        cases.extend(pass.iter().flat_map(|message| Lie::ALL.map(|lie| (script, message, lie, openings))));
    }
    in_parallel(&cases, |&(script, message, lie, openings)| attack(script, &[message], lie, openings));
}

#[test]
fn every_lie_in_the_check_is_caught() {
    let check = Map::of(Script::Shuffle, ROWS).check;
    let steps: BTreeSet<Topic> = check.iter().map(|message| message.tag.topic).collect();
    assert_eq!(steps.len(), 5);
    let mut cases = Vec::new();
    for (topic, (turn, lie)) in
        steps.into_iter().flat_map(|topic| (0..).zip(Lie::ALL).map(move |lie| (topic, lie)))
    {
        let [victim, liar, accomplice] = [0, 1, 3].map(|offset| members()[(turn + offset) % 5]);
        let from =
            |liar| check.iter().find(|m| (m.tag.topic, m.from, m.to) == (topic, liar, victim)).unwrap();
        cases.push((vec![from(liar)], lie));
        // Two equal flips cancel in a sum, which changes nothing.
        if topic != Topic::ExchangeClaim
            || !matches!(lie, Lie::FlipFirstBit | Lie::FlipLastBit | Lie::FlipEverything)
        {
            cases.push((vec![from(liar), from(accomplice)], lie));
        }
    }
    // A liar can spoil the verdict for one member alone. It was a true one, so the others may go on.
    let openings = |topic| usize::from(topic == Topic::ExchangeVerdict);
    in_parallel(&cases, |(targets, lie)| {
        attack(Script::Shuffle, targets, *lie, openings(targets[0].tag.topic))
    });
}

/// Flipping every row twice is an error that cancels whatever the permutations are.
#[test]
fn errors_built_to_cancel_within_a_pass_do_not() {
    let [forward, backward] = [Script::Exchange, Script::Inverse].map(|script| Map::of(script, ROWS));
    let secrets = opposites(ROWS);
    let passes = forward.passes.iter().map(|pass| (Script::Exchange, &pass[..]));
    let pairs = passes.chain([(Script::Inverse, backward.data())]).flat_map(|(script, pass)| {
        (0..13).flat_map(move |a| (0..a).map(move |b| (script, [&pass[a], &pass[b]])))
    });
    in_parallel(&pairs.collect::<Vec<_>>(), |&(script, pair)| {
        let to_the_king = pair.iter().all(|message| message.tag == Topic::ExchangeReturn.into());
        for secrets in &secrets {
            let outcome = add_errors(script, secrets, &pair.map(|m| m.from), &pair.map(|m| (m, u64::MAX)));
            assert_eq!(outcome.aborted(), !to_the_king, "{:?}", pair.map(address));
        }
    });
}

#[test]
fn the_same_error_in_two_batches_does_not_cancel() {
    for script in [Script::Exchange, Script::Inverse] {
        let map = Map::of(script, ROWS);
        assert_eq!(map.again.len(), 13);
        for (first, second) in map.data().iter().zip(&map.again).filter(|(first, _)| !first.tag.from_king) {
            let outcome = add_errors(script, &opposites(ROWS)[1], &[first.from], &[(first, 1), (second, 1)]);
            assert!(outcome.failed_the_check());
        }
    }
}

#[test]
fn a_two_faced_king_is_caught_before_the_coin() {
    for pass in Map::of(Script::Shuffle, ROWS).passes {
        for answer in pass.iter().filter(|message| message.tag.from_king) {
            let outcome = add_errors(Script::Shuffle, &opposites(ROWS)[1], &[answer.from], &[(answer, 1)]);
            assert!(outcome.honest.iter().all(Option::is_some));
            assert!(outcome.sent.iter().all(|message| message.tag.topic != Topic::ExchangeClaim));
        }
    }
}

/// The attack that breaks the obvious check. Two liars flip a row as it enters the one hop that
/// they do not know, and flip back the row where they guess that it comes out. With two rows, half
/// the guesses are right and leave the table undamaged. The check must fail all the same.
#[test]
fn a_right_guess_of_a_mate_fails_like_a_wrong_one() {
    let secrets = Secrets { destinations: vec![1, 0], values: vec![0, 6] };
    for script in [Script::Exchange, Script::Inverse, Script::Shuffle] {
        let map = Map::of(script, 2);
        let hop = |from: usize, to: usize| {
            let link = (members()[from], members()[to], Topic::ExchangeHop);
            map.data().iter().find(|message| (message.from, message.to, message.tag.topic) == link).unwrap()
        };
        // The hand-overs in the order of the path. The leaver before a hop and the joiner after it
        // are the two who are not in its trio, or one of them twice.
        let mut path = [(0, 4), (1, 3), (2, 1), (4, 2), (2, 0), (1, 4), (3, 1), (1, 2), (4, 3)];
        if script == Script::Inverse {
            path = path.map(|(from, to)| (to, from));
            path.reverse();
        }
        let path = path.map(|(from, to)| hop(from, to));
        in_parallel(&path.windows(2).collect::<Vec<_>>(), |around| {
            let (liars, mut seen) = ([around[0].from, around[1].to], BTreeSet::new());
            // The keys are new in every run, so it takes a few to see both. Forty fail once in 2³⁹.
            for _ in 0..40 {
                let outcome = add_errors(script, &secrets, &liars, &[(around[0], 1), (around[1], 1)]);
                assert!(outcome.failed_the_check(), "undamaged: {}", outcome.undamaged);
                assert_eq!(outcome.openings(&liars), usize::from(script != Script::Shuffle));
                seen.insert(outcome.undamaged);
                if seen.len() == 2 {
                    return;
                }
            }
            panic!("the guess was always {seen:?}");
        });
    }
}
