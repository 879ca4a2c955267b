//! A lie about a told gate stops every honest member, in every shard, before anything is opened or sealed. If they were
//! told different things, not even a verdict is opened, since it could depend on secrets.

#[allow(dead_code, reason = "it uses a part of them")]
mod lies;
#[allow(dead_code, reason = "it uses a part of them")]
mod tables;

use std::sync::{Arc, Mutex};
use std::thread;

use gridlock_circuit::{Abort, Backend, Bits, Column, FreshMask, Int, Leak, Opener, Span, Way};
use gridlock_mpc::{Fault, Member, PLANES, Topic, Tuning};
use gridlock_mpc_harness::{And, Fate, Harness, Message, Secret};
use gridlock_sharing::{Label, Seeds, ServerId};
use lies::{Lie, address, in_parallel};
use tables::noise;

const ROWS: usize = 256;
const BITS: usize = 8;

type Script<'a> = &'a (dyn Fn(ServerId, &mut Member) -> Result<Vec<u64>, Abort> + Sync);

#[derive(Clone, Copy, Debug)]
struct Setting {
    has_kings: bool,
    has_flights: bool,
    shards: usize,
}

const DIRECT: Setting = Setting { has_kings: false, has_flights: false, shards: 1 };
const SETTINGS: [Setting; 2] = [DIRECT, Setting { has_kings: true, ..DIRECT }];
const IN_FLIGHTS: [Setting; 2] =
    [Setting { has_flights: true, ..SETTINGS[0] }, Setting { has_flights: true, ..SETTINGS[1] }];
const WITH_SHARDS: [Setting; 2] =
    [Setting { shards: 2, ..SETTINGS[0] }, Setting { shards: 2, ..SETTINGS[1] }];

struct Run {
    /// Of each member's shards.
    outcomes: [Vec<Result<Vec<u64>, Fault>>; 5],
    sent: Vec<Message>,
}

impl Run {
    fn of(
        Setting { has_kings, has_flights, shards }: Setting,
        script: Script,
        tamper: impl Fn(&mut Message, &[Message]) -> Fate + Send + Sync + 'static,
    ) -> Self {
        let log = Arc::new(Mutex::new(Vec::new()));
        let sink = log.clone();
        let mut harness = Harness::new(1).tap(move |message| {
            let (mut log, original) = (sink.lock().unwrap(), message.clone());
            let fate = tamper(message, &log);
            log.push(original);
            fate
        });
        if has_kings {
            harness.tuning = Tuning { one_trip_words: 0, ..harness.tuning };
        }
        if has_flights {
            harness.tuning.trip_bits = if has_kings { 1 } else { 1 << 24 };
        }
        let outcomes = harness.run_shards(shards, script);
        Self { outcomes, sent: std::mem::take(&mut log.lock().unwrap()) }
    }

    /// The messages of gates in a run without lies, which must give the `expected` result.
    fn messages_of_gates(setting: Setting, script: Script, expected: &[u64]) -> Vec<Message> {
        let Self { outcomes, mut sent } = Self::of(setting, script, |_, _| Fate::Deliver);
        assert!(outcomes.concat().iter().all(|outcome| outcome.as_deref() == Ok(expected)), "{outcomes:?}");
        sent.retain(|message| message.tag.topic == Topic::And);
        sent
    }

    fn with_lie(setting: Setting, script: Script, target: &Message, lie: Lie) -> Self {
        let (shard, target) = (target.shard, address(target));
        Self::of(setting, script, move |message, earlier| match message.shard == shard {
            true => lie.tell_in(&[target], message, earlier),
            false => Fate::Deliver,
        })
    }

    fn of_the_honest(&self, liar: ServerId) -> impl Iterator<Item = &Result<Vec<u64>, Fault>> {
        members()
            .into_iter()
            .zip(&self.outcomes)
            .filter(move |(member, _)| *member != liar)
            .flat_map(|it| it.1)
    }

    fn has_shown(&self, liar: ServerId, topic: Topic) -> bool {
        self.sent.iter().any(|message| message.from != liar && message.tag.topic == topic)
    }

    fn has_stopped_all(&self, liar: ServerId) -> bool {
        self.of_the_honest(liar).all(Result::is_err) && !self.has_shown(liar, Topic::OpenShares)
    }
}

fn members() -> [ServerId; 5] {
    Harness::new(1).committee.members()
}

/// Sharings that differ from member to member, which cost no message.
fn numbers(opener: &mut Opener) -> Int {
    opener.random(&Span::even(opener.lanes(), ROWS), BITS)
}

/// Ripples, whose layers are paired, and then the halves of a split. Both cross the lanes, and so the shards. It opens
/// zeros.
fn circuit(_: ServerId, member: &mut Member) -> Result<Vec<u64>, Abort> {
    let opener = &mut Opener::new(member)?;
    let values = numbers(opener);
    let product = opener.running_sums(&values, &values.bit(0))?.bit(BITS - 1) & values.bit(1);
    let difference =
        running_xor_of_halves(opener, &product)? ^ opener.running_xors(&Int::from(&product))?.bit(0);
    opener.open_rows(&[difference & values.bit(2)], Leak::Optimality)
}

fn running_xor_of_halves(opener: &mut Opener, bits: &Bits) -> Result<Bits, Abort> {
    let (public, mask) = bits.split();
    let halves = opener.running_xors(&Int::unsigned(&[public, mask]))?;
    Ok(halves.bit(0) ^ halves.bit(1))
}

fn assert_every_wrong_message_stops_all(settings: [Setting; 2]) {
    for setting in settings {
        let messages = Run::messages_of_gates(setting, &circuit, &[0; ROWS]);
        assert!(messages.len() >= 40 * setting.shards, "{}", messages.len());
        let others = [Lie::FlipEverything, Lie::Shorten, Lie::Lengthen, Lie::Mislabel, Lie::Silence];
        let others = others.into_iter().cycle();
        // The first word of a message is told to all five, and the last to a trio.
        let lies = |(message, other)| [Lie::FlipFirstBit, Lie::FlipLastBit, other].map(|lie| (message, lie));
        in_parallel(&Vec::from_iter(messages.iter().zip(others).flat_map(lies)), |&(target, lie)| {
            let run = Run::with_lie(setting, &circuit, target, lie);
            assert!(run.has_stopped_all(target.from), "{lie:?} in {target:?}, {setting:?}");
        });
    }
}

#[test]
fn every_wrong_message_of_a_told_circuit_stops_all_honest_members() {
    assert_every_wrong_message_stops_all(SETTINGS);
}

#[test]
fn every_wrong_message_to_one_shard_stops_all_honest_shards() {
    assert_every_wrong_message_stops_all(WITH_SHARDS);
}

#[test]
fn every_wrong_message_of_a_flight_stops_all_honest_members() {
    assert_every_wrong_message_stops_all(IN_FLIGHTS);
}

/// Each gate has five words, so that every fifth has one. One is told, and both are on their way at once.
#[test]
fn what_only_some_hear_of_a_flight_reaches_no_verdict() {
    let x = Secret::new(5 * 64, &noise(64, 5));
    for (setting, way) in IN_FLIGHTS.into_iter().zip([Way::Direct, Way::ThroughKings]) {
        let script = |me, member: &mut Member| {
            let (x, lane) = (x.share(me), member.lanes().remove(0));
            let (mask, _) = FreshMask::draw(lane, x.len());
            let (flights, gates): (_, &[&[_]]) = (lane.flights().unwrap(), &[&[(&x, &x)]]);
            flights.send(gates, vec![mask], way)?;
            flights.send(gates, Vec::new(), way)?;
            (0..2).filter(|_| setting.has_kings).try_for_each(|_| flights.answer())?;
            (0..2).try_for_each(|_| flights.receive(gates).map(drop))?;
            member.open(&Column::zeros(PLANES, 1))
        };
        for target in Run::messages_of_gates(setting, &script, &[0]) {
            let (liar, run) = (target.from, Run::with_lie(setting, &script, &target, Lie::FlipLastBit));
            assert!(run.has_stopped_all(liar), "{target:?}, {setting:?}");
            let is_heard_by_all = setting.has_kings && !target.tag.from_king;
            assert_eq!(run.has_shown(liar, Topic::ClaimOpening), is_heard_by_all, "{target:?}, {setting:?}");
        }
    }
}

/// A lone lane has no other gate than the told one, which has no product. With shards, what the first was told goes
/// into gates of the second, whose own comparison finds nothing.
#[test]
fn a_wrong_bit_that_all_hear_fails_the_verdict_and_one_that_some_hear_does_not_reach_it() {
    let script = |_, member: &mut Member| {
        let opener = &mut Opener::new(member)?;
        let values = numbers(opener);
        let sums = running_xor_of_halves(opener, &values.bit(0))?;
        let difference = sums ^ opener.running_xors(&values)?.bit(0);
        let products = [1, 2].map(|bit| &difference & values.bit(bit));
        let result = if opener.lanes() > 1 { products.into() } else { vec![difference] };
        opener.open_rows(&result, Leak::Optimality)
    };
    for setting in SETTINGS.into_iter().chain(WITH_SHARDS) {
        let mut messages = Run::messages_of_gates(setting, &script, &[0; ROWS]);
        messages.retain(|message| message.shard == 0 && message.payload.len() == ROWS / setting.shards / 8);
        assert_eq!(messages.len(), if setting.has_kings { 8 } else { 20 });
        for target in &messages {
            let (liar, run) = (target.from, Run::with_lie(setting, &script, target, Lie::FlipFirstBit));
            assert!(run.has_stopped_all(liar), "{target:?}, {setting:?}");
            // A king passes a wrong part on to all.
            let is_heard_by_all = setting.has_kings && !target.tag.from_king;
            assert_eq!(run.has_shown(liar, Topic::ClaimOpening), is_heard_by_all, "{target:?}, {setting:?}");
            assert_eq!(run.outcomes.concat().contains(&Err(Fault::WrongProduct)), is_heard_by_all);
        }
    }
}

/// Tells `x·x`, and returns both halves as sharings.
fn halves(member: &mut Member, x: &Column) -> Result<[Column; 2], Abort> {
    let lane = member.lanes().remove(0);
    let (mask, secret) = FreshMask::draw(lane, x.len());
    let public = lane.tell(&[&[(x, x)]], vec![mask])?;
    Ok([Column::concat(PLANES, public.iter()), secret])
}

#[test]
fn stray_bits_past_an_operands_length_are_masked_too() {
    let script = |_, member: &mut Member| {
        let mut ones = Column::zeros(PLANES, 1);
        ones.plane_mut(0).fill(u64::MAX);
        halves(member, &ones)?;
        member.open(&Column::zeros(PLANES, 1))
    };
    let parts = Run::messages_of_gates(SETTINGS[0], &script, &[0]);
    let of_each = members().map(|member| parts.iter().find(|part| part.from == member).unwrap());
    let told = of_each.iter().fold(0, |sum, part| sum ^ bytemuck::pod_read_unaligned::<u64>(&part.payload));
    assert_ne!(told | 1, u64::MAX);
}

/// The mark's check begins only when the later gates are over. It then races that of the opening.
#[test]
fn a_lie_before_a_mark_gets_no_blob_and_one_after_it_spoils_none() {
    let (words, seeds) = (noise(64, ROWS / 64), Seeds::deal());
    let (secret, labels) =
        (Secret::new(ROWS, &words), ["public", "secret"].map(|half| Label::new(half, &[])));
    let sealed = Mutex::new(Vec::new());
    let script = |me, member: &mut Member| {
        let x = secret.share(me);
        let before = halves(member, &x)?;
        let mark = member.mark(labels.into_iter().zip(before).collect())?;
        let later = halves(member, &x.window(0, 64)).and_then(|[e, r]| member.lanes()[0].and(&[(&e, &r)]));
        thread::scope(|scope| {
            let sealer = scope.spawn(|| mark.seal(&seeds.held_by(me)));
            let opened = later.and_then(|_| member.open(&x));
            sealed.lock().unwrap().extend(sealer.join().unwrap().ok().map(|blobs| (me, blobs)));
            opened
        })
    };
    let sum_of = |mut blobs: Vec<Vec<u8>>| {
        blobs.iter_mut().zip(&labels).for_each(|(blob, label)| seeds.unseal(label, blob));
        Vec::from_iter(blobs[0].iter().zip(&blobs[1]).map(|(public, secret)| public ^ secret))
    };
    let is_right = |(_, blobs): (ServerId, _)| sum_of(blobs) == bytemuck::cast_slice::<_, u8>(&words);
    let take_sealed = || std::mem::take(&mut *sealed.lock().unwrap());
    for setting in SETTINGS {
        let messages = Run::messages_of_gates(setting, &script, &words);
        assert_eq!(take_sealed().into_iter().map(is_right).collect::<Vec<_>>(), [true; 5]);
        for target in &messages {
            let (liar, run) = (target.from, Run::with_lie(setting, &script, target, Lie::FlipFirstBit));
            assert!(run.of_the_honest(liar).all(Result::is_err), "unnoticed: {target:?}");
            let is_opened =
                |message: &Message| (message.channel, message.tag.topic) == (0, Topic::OpenShares);
            assert!(!run.sent.iter().any(is_opened), "opened: {target:?}");
            let is_before_the_mark = target.payload.len() == ROWS / 8;
            assert!(!is_before_the_mark || run.has_stopped_all(liar), "sealed: {target:?}");
            assert!(take_sealed().into_iter().all(is_right), "spoilt: {target:?}");
        }
    }
}
