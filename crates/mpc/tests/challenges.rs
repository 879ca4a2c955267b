//! Every check is sound only if its challenge is unknown until the liars have moved. Honest runs and blind
//! lies go the same way with a fixed challenge, so this looks at the challenges themselves.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};

use gridlock_circuit::Backend;
use gridlock_mpc::{PLANES, Topic};
use gridlock_mpc_harness::{And, Fate, Harness, Message, Secret};
use gridlock_sharing::{Gf8, Label, Seed, ServerId};

/// The steps that open a coin for a check.
const COINS: [Topic; 6] = [
    Topic::BatchWeights,
    Topic::BatchBlend,
    Topic::MergeCoin,
    Topic::ShrinkCoin,
    Topic::ExchangeWeights,
    Topic::OpenWeights,
];
const COIN_BYTES: usize = 32;
/// So many of them key the stream from which the challenges are taken.
const KEY_BYTES: usize = 16;

/// Every message, by channel, sender, receiver and index.
type Transcript = BTreeMap<(usize, ServerId, ServerId, usize), (Topic, Vec<u8>)>;

/// Gates, a shuffle and a wide opening. With `fixed_keys`, the messages depend on `secret` and `alter` alone.
fn transcript(
    secret: &Secret,
    fixed_keys: bool,
    alter: impl Fn(&mut Message) + Send + Sync + 'static,
) -> Transcript {
    let log = Arc::new(Mutex::new(Transcript::new()));
    let sink = log.clone();
    let mut harness = Harness::new(1).tap(move |message| {
        let address = (message.channel, message.from, message.to, message.index);
        sink.lock().unwrap().insert(address, (message.tag.topic, message.payload.clone()));
        alter(message);
        Fate::Deliver
    });
    harness.tuning.workers = 1;
    harness.tuning.direct_words = 0;
    harness.tuning.batch_words = 512;
    let key = |key_use, holders: &[ServerId]| {
        Seed::from_bytes([0; 32]).derive(&Label::new(&format!("{key_use:?} {holders:?}"), &[]))
    };
    let script = |me, member: &mut gridlock_mpc::Member| {
        let x = secret.share(me);
        // More than a batch, so that two are merged.
        let square = member.lanes()[0].and(&[(&x, &x); 257])?.split_off(256);
        let shuffled = member.shuffle(square)?;
        member.open(&shuffled[0])
    };
    let outcomes = match fixed_keys {
        true => harness.run_with(|me, transport| harness.member_with_keys(me, transport, key), script),
        false => harness.run(script),
    };
    assert!(outcomes.iter().all(Result::is_ok), "{outcomes:?}");
    std::mem::take(&mut log.lock().unwrap())
}

/// Flips one bit of a coin for all five alike. Each receiver's shares move by the line that is 1 at zero
/// and 0 at its own point, so they still lie on one polynomial.
fn flip_coin(message: &mut Message, byte: usize) {
    let offset = Gf8::lagrange(Gf8::ZERO, [message.to.point()], message.from.point());
    for plane in 0..PLANES {
        message.payload[plane * COIN_BYTES + byte] ^= u8::from(offset.bit(plane));
    }
}

#[test]
fn every_check_depends_on_its_coin() {
    let secret = Secret::new(128, &[0x0123_4567_89ab_cdef, 7]);
    let unaltered = transcript(&secret, true, |_| {});
    assert!(
        unaltered == transcript(&secret, true, |_| {}),
        "something else is random, so this shows nothing"
    );
    for topic in COINS {
        for byte in [0, 5, 10, KEY_BYTES - 1] {
            let altered = transcript(&secret, true, move |message| {
                if message.tag.topic == topic {
                    flip_coin(message, byte);
                }
            });
            assert!(altered != unaltered, "the check goes the same way whatever byte {byte} of {topic:?} is");
        }
    }
}

#[test]
fn no_coin_of_a_check_comes_twice_in_one_attempt_or_in_two() {
    let (secret, mut seen) = (Secret::new(128, &[0, 0]), BTreeSet::new());
    for _attempt in 0..2 {
        let mut steps = BTreeSet::new();
        for ((_, from, to, _), (topic, share)) in transcript(&secret, false, |_| {}) {
            if COINS.contains(&topic) {
                assert!(seen.insert((from, to, share)), "{from} opens the same share again at {topic:?}");
                steps.insert(topic);
            }
        }
        assert_eq!(steps, COINS.into(), "a check drew no coin");
    }
}
