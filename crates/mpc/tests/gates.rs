//! Honest committees: gates, openings, coins and seals give what they would in the clear.

use std::collections::{BTreeMap, HashSet};
use std::sync::{Arc, Condvar, Mutex};
use std::thread;
use std::time::Duration;

use gridlock_circuit::{Abort, Backend, Clear, Column, Lane};
use gridlock_mpc::{Committee, Fault, Member, PLANES, Tag, Topic, Tuning};
use gridlock_mpc_harness::{And, Fate, Harness, Message, Secret};
use gridlock_sharing::{Label, Prg, Seed, Seeds, ServerId, planes_of};

/// Small enough that short tests go through kings, chunks and many batches.
fn small(lanes: usize) -> Harness {
    let mut harness = Harness::new(lanes);
    harness.tuning = Tuning {
        batch_words: 1024,
        one_trip_words: 16,
        direct_words: 16,
        term_layers: 3,
        chunk_words: 100,
        ..harness.tuning
    };
    harness
}

fn bits(seed: u8, len: usize) -> Vec<u64> {
    Column::from_words(1, len, Prg::new(&[seed; 32]).words(len.div_ceil(64))).into_words()
}

fn and(x: &[u64], y: &[u64]) -> Vec<u64> {
    x.iter().zip(y).map(|(x, y)| x & y).collect()
}

fn xor(x: &Column, y: &Column) -> Column {
    Column::from_words(x.planes(), x.len(), x.words().iter().zip(y.words()).map(|(x, y)| x ^ y).collect())
}

fn recorded(harness: Harness) -> (Harness, Arc<Mutex<Vec<Message>>>) {
    let log = Arc::new(Mutex::new(Vec::new()));
    let sink = log.clone();
    let harness = harness.tap(move |message| {
        sink.lock().unwrap().push(message.clone());
        Fate::Deliver
    });
    (harness, log)
}

/// A Feistel network, in which every layer needs the one before and no bit dies out.
fn scramble(lane: &mut dyn Lane, [mut x, mut y, key]: [Column; 3], layers: usize) -> Result<Column, Abort> {
    for _ in 0..layers {
        let product = lane.and(&[(&xor(&x, &key), &y)])?.remove(0);
        (x, y) = (xor(&y, &key), xor(&x, &product));
    }
    Ok(y)
}

#[test]
fn every_committee_multiplies_columns_of_any_length() {
    let lengths = [0, 1, 63, 64, 65, 1024, 1025, 0, 32_768, 100_003];
    let inputs = lengths.map(|len| [bits(1, len), bits(2, len)]);
    let secrets: Vec<_> = (lengths.iter().zip(&inputs))
        .map(|(&len, pair)| pair.each_ref().map(|words| Secret::new(len, words)))
        .collect();
    let expected: Vec<_> = inputs.iter().map(|[x, y]| and(x, y)).collect();

    for committee in Committee::all() {
        let mut harness = small(1);
        harness.committee = committee;
        let opened = harness.run_honestly(|me, member| {
            let shares: Vec<_> =
                secrets.iter().map(|pair| pair.each_ref().map(|secret| secret.share(me))).collect();
            let pairs: Vec<_> = shares.iter().map(|[x, y]| (x, y)).collect();
            let mut products = member.lanes()[0].and(&pairs)?;
            for layer in pairs.chunks(1).chain([&[][..]]) {
                products.extend(member.lanes()[0].and(layer)?);
            }
            products.iter().map(|product| member.open(product)).collect::<Result<Vec<_>, _>>()
        });
        assert_eq!(opened, [&expected[..], &expected[..]].concat(), "{committee}");
    }
}

#[test]
fn a_gate_sums_any_number_of_products_for_the_traffic_of_one() {
    let traffic = |shapes: [(usize, usize); 5]| {
        let inputs =
            shapes.map(|(len, products)| Vec::from_iter((0..2 * products as u8).map(|i| bits(i, len))));
        let sum = |columns: &Vec<Vec<u64>>| {
            let products = columns.chunks(2).map(|pair| and(&pair[0], &pair[1]));
            products.reduce(|a, b| a.iter().zip(b).map(|(a, b)| a ^ b).collect()).unwrap()
        };
        let secrets: Vec<Vec<_>> = (shapes.iter().zip(&inputs))
            .map(|(&(len, _), columns)| columns.iter().map(|words| Secret::new(len, words)).collect())
            .collect();
        let (harness, log) = recorded(small(1));
        let opened = harness.run_honestly(|me, member| {
            let shares: Vec<Vec<_>> =
                secrets.iter().map(|gate| gate.iter().map(|x| x.share(me)).collect()).collect();
            let gates: Vec<Vec<_>> =
                shares.iter().map(|gate| gate.chunks(2).map(|pair| (&pair[0], &pair[1])).collect()).collect();
            let sums = member.lanes()[0].multiply(&gates.iter().map(Vec::as_slice).collect::<Vec<_>>())?;
            sums.iter().map(|sum| member.open(sum)).collect::<Result<Vec<_>, _>>()
        });
        assert_eq!(opened, inputs.each_ref().map(sum));
        let log = log.lock().unwrap();
        log.iter().filter(|m| m.tag.topic == Topic::And).map(|m| m.payload.len()).sum::<usize>()
    };
    let shapes = [(65, 3), (0, 2), (100_003, 3), (70_000, 1), (1, 40)];
    assert_eq!(traffic(shapes), traffic(shapes.map(|(len, _)| (len, 1))));
}

#[test]
fn twenty_lanes_run_at_their_own_pace() {
    let shape = |lane: usize| (1 + 37 * lane * lane, lane % 7 * 15);
    let secrets: Vec<_> = (0..20)
        .map(|lane| shape(lane).0)
        .map(|len| [1, 2, 3].map(|seed| Secret::new(len, &bits(seed, len))))
        .collect();
    let opened = small(20).run_honestly(|me, member| {
        let results = thread::scope(|scope| {
            let threads: Vec<_> = (member.lanes().into_iter().zip(&secrets).enumerate())
                .map(|(index, (lane, inputs))| {
                    scope.spawn(move || {
                        scramble(lane, inputs.each_ref().map(|input| input.share(me)), shape(index).1)
                    })
                })
                .collect();
            threads.into_iter().map(|thread| thread.join().unwrap()).collect::<Result<Vec<_>, _>>()
        })?;
        results.iter().map(|result| member.open(result)).collect::<Result<Vec<_>, _>>()
    });
    for (lane, opened) in opened.iter().enumerate() {
        let (len, layers) = shape(lane);
        let inputs = [1, 2, 3].map(|seed| Column::from_words(1, len, bits(seed, len)));
        assert_eq!(opened, scramble(Clear::new(1).lanes()[0], inputs, layers).unwrap().words());
    }
}

/// Wider than a lane's window, a batch, and the window of an opening.
#[test]
fn a_very_wide_layer_stays_within_what_a_transport_must_buffer() {
    let (len, wider) = (64 * 600_000 + 5, 64 * 2_200_000);
    let [x, y] = [1, 2].map(|seed| Secret::new(len, &bits(seed, len)));
    let (opened, all_zero) = Harness::new(20).run_honestly(|me, member| {
        let product = member.lanes()[0].and(&[(&x.share(me), &y.share(me))])?;
        let zeros = member.open(&Column::zeros(PLANES, wider))?;
        Ok((member.open(&product[0])?, zeros.iter().all(|&word| word == 0)))
    });
    assert!(all_zero && opened == and(&bits(1, len), &bits(2, len)));
}

/// The trio is stuck in its first layer, for it hears nobody.
#[test]
fn non_receivers_run_32_layers_ahead_and_no_further() {
    let senders = Arc::new(Mutex::new(Vec::new()));
    let sink = senders.clone();
    let harness = Harness::new(1).tap(move |message| {
        sink.lock().unwrap().extend((message.tag.topic == Topic::And).then_some(message.from));
        if message.tag.topic == Topic::And { Fate::Withhold } else { Fate::Deliver }
    });
    let _ = harness
        .run(|_, member| scramble(member.lanes().remove(0), [(); 3].map(|()| Column::zeros(PLANES, 1)), 50));
    let sent = |server| senders.lock().unwrap().iter().filter(|&&sender| sender == server).count();
    assert_eq!(harness.committee.members().map(sent), [33, 0, 2, 0, 33]);
}

/// In each lane three tile buffers fill a batch, and the fourth must wait for its check. Each member's first
/// checker is held up until its second has begun.
#[test]
fn no_lane_waits_for_the_check_of_another() {
    let (begun, changed) = (Mutex::new(HashSet::new()), Condvar::new());
    let mut harness = Harness::new(2).tap(move |message| {
        if message.tag.topic == Topic::BatchTranscript {
            let mut begun = begun.lock().unwrap();
            begun.insert((message.from, message.channel));
            changed.notify_all();
            let second_checker = (message.from, 4);
            let wait = changed
                .wait_timeout_while(begun, Duration::from_secs(60), |begun| !begun.contains(&second_checker));
            if wait.unwrap().1.timed_out() {
                return Fate::Withhold;
            }
        }
        Fate::Deliver
    });
    harness.tuning.batch_words = 6 * 512;
    let zero = Column::zeros(PLANES, 1);
    let pairs = [(&zero, &zero); 4];
    harness.run_honestly(|_, member| {
        for lane in member.lanes() {
            lane.multiply(&[&pairs[..1], &pairs[..2], &pairs[..3], &pairs])?;
        }
        member.open(&zero)
    });
}

#[test]
fn the_committee_can_change_at_every_checkpoint() {
    for len in [77, 5003] {
        let inputs = [1, 2, 3].map(|seed| Column::from_words(1, len, bits(seed, len)));
        let [_, y, key] = inputs.each_ref().map(|input| Secret::new(len, input.words()));
        let (label, mut seeds) = (Label::new("checkpoint", &[]), Seeds::deal());
        let mut expected = inputs[0].clone();
        let mut blob = bytemuck::cast_slice(expected.words())[..len.div_ceil(8)].to_vec();
        seeds.seal(&label, &mut blob);

        for committee in Committee::all() {
            let (mut harness, next_seeds) = (small(1), Seeds::deal());
            harness.committee = committee;
            blob = harness.run_honestly(|me, member| {
                let (mut x, mut mask) = (Column::zeros(PLANES, len), Column::zeros(PLANES, len));
                seeds.held_by(me).add_share(&label, &blob, planes_of(x.words_mut(), 0..blob.len()));
                x.clear_tail();
                let state = scramble(member.lanes().remove(0), [x, y.share(me), key.share(me)], 4)?;
                next_seeds.held_by(me).add_mask(&label, 0, planes_of(mask.words_mut(), 0..blob.len()));
                Ok(member.seal(&state, mask)?)
            });
            seeds = next_seeds;
            expected =
                scramble(Clear::new(1).lanes()[0], [expected, inputs[1].clone(), inputs[2].clone()], 4)
                    .unwrap();
        }
        seeds.unseal(&label, &mut blob);
        blob.resize(8 * len.div_ceil(64), 0);
        assert_eq!(Column::from_words(1, len, bytemuck::pod_collect_to_vec(&blob)), expected);
    }
}

#[test]
fn coins_are_common_and_never_repeat() {
    let tosses = [(); 2].map(|()| small(1).run_honestly(|_, member| Ok([member.coin()?, member.coin()?])));
    assert_eq!(tosses.as_flattened().iter().collect::<HashSet<_>>().len(), 4);
}

/// With shares that are all zero, a message is nothing but its mask. Both runs have the same
/// attempt id, as when an old attempt is replayed to a server that was rolled back.
#[test]
fn no_mask_is_used_twice_in_any_lane_or_attempt() {
    let (harness, log) = recorded(small(3));
    for _ in 0..2 {
        harness.run_honestly(|_, member| {
            for lane in member.lanes() {
                for zeros in [1, 1, 3, 16, 17, 700, 700, 1].map(|words| Column::zeros(PLANES, 64 * words)) {
                    lane.and(&[(&zeros, &zeros)])?;
                }
            }
            member.open(&Column::zeros(PLANES, 1))
        });
    }
    let mut seen = HashSet::new();
    for message in log.lock().unwrap().iter().filter(|message| message.tag.topic == Topic::And) {
        assert!(message.payload.as_chunks::<8>().0.iter().all(|&word| seen.insert((message.to, word))));
    }
    assert!(seen.len() > 50_000);
}

/// Only the keys of pairs differ between the two runs, so this sees the sharing of zero alone.
#[test]
fn every_part_of_a_sum_is_masked() {
    let [first, second] = [0, 1].map(|run: u8| {
        let (harness, log) = recorded(small(1));
        let key = |key_use, holders: &[ServerId]| {
            let root = Seed::from_bytes([run * u8::from(holders.len() == 2); 32]);
            root.derive(&Label::new(&format!("{key_use:?} {holders:?}"), &[]))
        };
        let script = |_, member: &mut Member| {
            for zeros in [1, 500].map(|words| Column::zeros(PLANES, 64 * words)) {
                member.lanes()[0].and(&[(&zeros, &zeros)])?;
            }
            member.open(&Column::zeros(PLANES, 1))
        };
        let outcomes = harness.run_with(|me, transport| harness.member_with_keys(me, transport, key), script);
        assert!(outcomes.iter().all(Result::is_ok));
        let log = log.lock().unwrap();
        let sums = [Topic::And, Topic::BatchGram, Topic::ShrinkGram, Topic::MergeCrossTerm].map(Tag::from);
        let parts = log.iter().filter(|message| sums.contains(&message.tag));
        BTreeMap::from_iter(parts.map(|m| ((m.channel, m.from, m.to, m.index), m.payload.clone())))
    });
    let mut masks = HashSet::new();
    for (address @ (_, _, to, _), part) in &first {
        let words = part.as_chunks().0.iter().zip(second[address].as_chunks().0);
        for mask in words.map(|(one, other)| u64::from_le_bytes(*one) ^ u64::from_le_bytes(*other)) {
            assert!(mask != 0 && masks.insert((to, mask)), "{address:?}");
        }
    }
    assert!(masks.len() > 4 * 500);
}

/// With shares of zero, the two parts of each word are nothing but their senders' common pad.
#[test]
fn every_part_of_an_announcement_is_masked() {
    let (harness, log) = recorded(small(1));
    harness.run_honestly(|_, member| member.open(&Column::zeros(PLANES, 64 * 500)));
    let log = log.lock().unwrap();
    let parts = log.iter().filter(|message| message.tag == Topic::OpenWide.into());
    let words: Vec<_> = parts.flat_map(|part| part.payload.as_chunks::<8>().0).collect();
    assert_eq!((words.len(), HashSet::<_>::from_iter(&words).len()), (2 * 500, 500));
}

/// Unblinded, the claim about gates on shares of zero would be zero.
#[test]
fn the_last_claim_is_blinded_before_it_is_opened() {
    let ((harness, log), zeros) = (recorded(small(1)), Column::zeros(PLANES, 640));
    harness.run_honestly(|_, member| {
        let product = member.lanes()[0].and(&[(&zeros, &zeros)])?;
        member.open(&product[0])
    });
    let log = log.lock().unwrap();
    let shares: Vec<_> = log.iter().filter(|message| message.tag.topic == Topic::ClaimOpening).collect();
    assert_eq!(shares.len(), 20);
    assert!(shares.iter().all(|share| !share.payload.as_chunks().0.contains(&[0; 8])));
}

#[test]
fn steps_and_lengths_do_not_depend_on_the_secrets() {
    let traffic = [0, u64::MAX].map(|word| {
        let (secret, (harness, log)) = (Secret::new(40_000, &[word; 625]), recorded(small(1)));
        harness.run_honestly(|me, member| {
            let result = scramble(member.lanes().remove(0), [(); 3].map(|()| secret.share(me)), 5)?;
            member.open(&result)
        });
        let log = log.lock().unwrap();
        log.iter()
            .map(|m| ((m.channel, m.from, m.to, m.index), (m.tag, m.payload.len())))
            .collect::<BTreeMap<_, _>>()
    });
    assert_eq!(traffic[0], traffic[1]);
}

#[test]
fn a_verified_gate_costs_each_server_under_one_and_a_quarter_bits() {
    let ((mut harness, log), words, layers) = (recorded(Harness::new(20)), 1 << 15, 40);
    harness.tuning.term_layers = layers / Committee::SIZE;
    harness.run_honestly(|_, member| {
        scramble(member.lanes().remove(0), [(); 3].map(|()| Column::zeros(PLANES, 64 * words)), layers)?;
        member.open(&Column::zeros(PLANES, 1))
    });
    let log = log.lock().unwrap();
    for server in harness.committee.members() {
        let bytes: usize = log.iter().filter(|m| m.from == server).map(|m| m.payload.len()).sum();
        assert!(
            8.0 * bytes as f64 <= 1.25 * (64 * words * layers) as f64,
            "server {server} sent {bytes} bytes"
        );
    }
}

/// A dealer cannot bring this about, because of the commitments. A damaged disk could.
#[test]
fn inconsistent_inputs_are_never_opened_as_if_they_were_right() {
    for (len, damaged) in
        [64, 6400].into_iter().flat_map(|len| small(1).committee.members().map(|server| (len, server)))
    {
        let secret = Secret::new(len, &bits(1, len));
        for plane in 0..PLANES {
            let outcomes = small(1).run(|me: ServerId, member: &mut Member| {
                let mut share = secret.share(me);
                share.plane_mut(plane)[0] ^= u64::from(me == damaged);
                member.open(&share)
            });
            assert!(outcomes.iter().all(|outcome| matches!(outcome, Err(Fault::InconsistentShares(_)))));
        }
    }
}
