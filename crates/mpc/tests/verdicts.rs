//! A failed check opens a whole field element, not just a bit. It must say nothing of the secrets.
//!
//! With every key fixed, the same lie must give the very same verdict whatever the inputs are.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};

use gridlock_circuit::Backend;
use gridlock_kernels::gf63::mul;
use gridlock_mpc::{PLANES, Topic};
use gridlock_mpc_harness::{And, Fate, Harness, Message, Secret};
use gridlock_sharing::{Gf8, Label, Seed, ServerId};

type Address = (usize, ServerId, ServerId, usize);

fn address(message: &Message) -> Address {
    (message.channel, message.from, message.to, message.index)
}

/// Gates that feed a shuffle that feeds gates, with one bit flipped in `target`. Every sum goes through
/// a king, so the error is the same for all. Returns all messages.
fn run(word: u64, target: Option<Address>) -> Vec<Message> {
    let log = Arc::new(Mutex::new(Vec::new()));
    let sink = log.clone();
    let mut harness = Harness::new(1).tap(move |message| {
        // The second word, where there is one: the first of a Gram matrix is never used.
        let byte = 8 % message.payload.len();
        message.payload[byte] ^= u8::from(Some(address(message)) == target);
        sink.lock().unwrap().push(message.clone());
        Fate::Deliver
    });
    (harness.tuning.workers, harness.tuning.direct_words, harness.tuning.batch_words) = (1, 0, 512);
    harness.tuning.one_trip_words = 0;
    let key = |key_use, holders: &[ServerId]| {
        Seed::from_bytes([0; 32]).derive(&Label::new(&format!("{key_use:?} {holders:?}"), &[]))
    };
    let secret = Secret::new(64, &[word]);
    let _ = harness.run_with(
        |me, transport| harness.member_with_keys(me, transport, key),
        |me, member| {
            let x = secret.share(me);
            // A gate for each word of a batch, so that the next batch is merged with this one.
            let square = member.lanes()[0].and(&[(&x, &x); 512])?.split_off(511);
            let shuffled = member.shuffle(square)?;
            let product = member.lanes()[0].and(&[(&shuffled[0], &x)])?;
            member.open(&product[0])
        },
    );
    std::mem::take(&mut log.lock().unwrap())
}

/// What was opened at `topic`, if anything.
fn opened(messages: &[Message], topic: Topic) -> Option<Vec<u64>> {
    let all: BTreeMap<_, _> =
        messages.iter().filter(|message| message.tag.topic == topic).map(|m| (m.from, &m.payload)).collect();
    let shares: Vec<_> = all.into_iter().take(3).collect();
    let mut value = vec![0; shares.get(2)?.1.len() / 8 / PLANES];
    for &(server, share) in &shares {
        let others = shares.iter().filter(|other| other.0 != server).map(|other| other.0.point());
        let weight = Gf8::lagrange(server.point(), others, Gf8::ZERO);
        let words: Vec<u64> = bytemuck::pod_collect_to_vec(share);
        for (unit, plane) in Gf8::BASIS.into_iter().zip(words.chunks(value.len())) {
            let counts = u64::from((weight * unit).bit(0));
            value.iter_mut().zip(plane).for_each(|(value, word)| *value ^= counts * word);
        }
    }
    Some(value)
}

/// The exchange's verdict, and the error of the gates' last claim.
fn verdicts(messages: &[Message]) -> [Option<u64>; 2] {
    let gates = opened(messages, Topic::ClaimOpening).map(|claim| mul(claim[0], claim[1]) ^ claim[2]);
    [opened(messages, Topic::ExchangeVerdict).map(|sum| sum[0]), gates]
}

#[test]
fn what_a_failed_check_opens_does_not_depend_on_the_secrets() {
    use Topic::*;
    let honest = run(0, None);
    assert_eq!(verdicts(&honest), [Some(0); 2]);
    // The tags' passes are wider. Lies in them are hidden by keys, so they are not for this test.
    let is_target = |message: &&Message| match message.tag.topic {
        ExchangeHop | ExchangeReturn => message.payload.len() == 8,
        topic => matches!(topic, And | BatchGram | ShrinkGram | MergeCrossTerm | ExchangeClaim),
    };
    let mut steps = BTreeSet::new();
    for target in honest.iter().filter(|message| !message.tag.from_king).filter(is_target) {
        let [first, others @ ..] =
            [0, u64::MAX, 0x0123_4567_89ab_cdef].map(|word| verdicts(&run(word, Some(address(target)))));
        assert_eq!(others, [first; 2], "at {}, {:?}", target.tag, address(target));
        assert!(first.into_iter().flatten().any(|verdict| verdict != 0), "unnoticed at {}", target.tag);
        steps.insert(target.tag.topic);
    }
    assert_eq!(steps.len(), 7);
}
