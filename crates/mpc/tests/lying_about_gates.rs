//! One or two members tamper with the messages of set-up, gates, coins, openings and seals.

mod lies;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use gridlock_circuit::{Backend, Column};
use gridlock_mpc::{Committee, Fault, LinkError, PLANES, Tag, Topic, Tuning};
use gridlock_mpc_harness::{And, Fate, Harness, Message, Secret};
use gridlock_sharing::{Label, Prg, Seeds, ServerId, planes_of};
use lies::{Address, Lie, address, in_parallel};
use proptest::prelude::*;
use proptest::sample::Index;

const NARROW: usize = 100;
const WIDE: usize = 64 * 600;
/// The channel of the first lane's gates. It fills one batch and starts another.
const LANE: usize = 1;

/// How a run with liars went.
struct Outcome {
    /// For each honest member, its fault if it had one. Whatever it was given before was right.
    honest: Vec<Option<Fault>>,
    /// Every message as it was before tampering.
    sent: Vec<Message>,
}

impl Outcome {
    fn aborted(&self) -> bool {
        self.honest.iter().any(Option::is_some)
    }

    fn reached(&self, topic: Topic) -> bool {
        self.sent.iter().any(|message| message.tag.topic == topic)
    }

    fn opened_anything(&self) -> bool {
        self.reached(Topic::OpenShares) || self.reached(Topic::OpenWide)
    }

    fn showed(&self, wanted: impl Fn(&Fault) -> bool) -> bool {
        self.honest.iter().flatten().any(wanted)
    }
}

/// Runs a circuit that takes every step, with every input word equal to `word`. `lie` gets each of
/// the liars' messages, and all that were sent before. Panics if an honest member is misled.
fn run(
    word: u64,
    liars: &[ServerId],
    lie: impl Fn(&mut Message, &[Message]) -> Fate + Send + Sync + 'static,
) -> Outcome {
    let log = Arc::new(Mutex::new(Vec::new()));
    let (sink, lying) = (log.clone(), liars.to_vec());
    let mut harness = Harness::new(2).tap(move |message| {
        let (mut log, original) = (sink.lock().unwrap(), message.clone());
        let fate = if lying.contains(&message.from) { lie(message, &log) } else { Fate::Deliver };
        log.push(original);
        fate
    });
    harness.tuning = Tuning {
        workers: 1,
        batch_words: 512,
        one_trip_words: 16,
        direct_words: 16,
        chunk_words: 120,
        ..harness.tuning
    };

    let [narrow, wide] = [NARROW, WIDE].map(|len| Secret::new(len, &[word; WIDE / 64]));
    let (seeds, label) = (Seeds::deal(), Label::new("checkpoint", &[]));
    let coins = Mutex::new(BTreeSet::new());
    let faults = harness.run(|me, member| {
        let (narrow, wide, honest) = (narrow.share(me), wide.share(me), !liars.contains(&me));
        let coin = member.coin()?;
        coins.lock().unwrap().extend(honest.then_some(coin));

        let mut product = narrow.clone();
        for lane in [0, 0, 0, 0, 0, 1] {
            product = member.lanes()[lane].and(&[(&product, &narrow)])?.remove(0);
        }
        let wide_product = member.lanes()[0].and(&[(&wide, &wide)])?.remove(0);
        let opened = member.open(&product)?;
        assert!(!honest || opened == Column::from_words(1, NARROW, vec![word; 2]).words(), "a wrong opening");

        let mut mask = Column::zeros(PLANES, WIDE);
        seeds.held_by(me).add_mask(&label, 0, planes_of(mask.words_mut(), 0..WIDE / 8));
        let mut blob = member.seal(&wide_product, mask)?;
        seeds.unseal(&label, &mut blob);
        assert!(!honest || blob == word.to_le_bytes().repeat(WIDE / 64), "a wrong seal");
        Ok(())
    });
    assert!(coins.into_inner().unwrap().len() <= 1, "the honest members have different coins");
    let honest = members().into_iter().zip(faults).filter(|(server, _)| !liars.contains(server));
    Outcome { honest: honest.map(|(_, fault)| fault.err()).collect(), sent: log.lock().unwrap().clone() }
}

fn members() -> [ServerId; Committee::SIZE] {
    Harness::new(1).committee.members()
}

/// Every message of an honest run, in a fixed order.
fn honest_messages() -> Vec<Message> {
    let mut outcome = run(0, &[], |_, _| Fate::Deliver);
    assert!(!outcome.aborted());
    outcome.sent.sort_by_key(address);
    outcome.sent
}

/// Tells one lie in each of `targets`, for two opposite secrets, and judges the outcomes.
fn attack(targets: &[&Message], lie: Lie) {
    let liars: Vec<ServerId> = targets.iter().map(|target| target.from).collect();
    let addresses: Vec<Address> = targets.iter().map(|target| address(target)).collect();
    let what = format!("{lie:?} at {}, {addresses:?}", targets[0].tag);
    let outcomes = [0, u64::MAX].map(|word| {
        let addresses = addresses.clone();
        run(word, &liars, move |message, earlier| lie.tell_in(&addresses, message, earlier))
    });
    assert_eq!(outcomes[0].aborted(), outcomes[1].aborted(), "the abort depends on the secrets: {what}");

    // A repeated message spoils the step after its own. Two equal flips may cancel. A single flip
    // may hit the diagonal of a Gram matrix, which is never used.
    let topic = targets[0].tag.topic;
    let is_flip = matches!(lie, Lie::FlipFirstBit | Lie::FlipLastBit | Lie::FlipEverything);
    let may_pass = lie == Lie::Repeat
        || is_flip && (targets.len() > 1 || matches!(topic, Topic::BatchGram | Topic::ShrinkGram))
        // What two liars say to each other is their own affair.
        || targets.iter().all(|target| liars.contains(&target.to));
    for outcome in outcomes {
        assert!(outcome.aborted() || may_pass, "unnoticed: {what}");
        let before_the_verdict = topic < Topic::ClaimOpening || topic == Topic::Coin && lie != Lie::Repeat;
        assert!(!(before_the_verdict && outcome.aborted() && outcome.opened_anything()), "opened: {what}");
    }
}

/// The messages of an honest run, by what they are and whether they went through a king.
fn kinds(messages: &[Message]) -> BTreeMap<(Tag, bool), Vec<&Message>> {
    let mut kinds = BTreeMap::<_, Vec<_>>::new();
    for message in messages {
        let is_wide_layer = message.tag.topic == Topic::And && message.payload.len() > 16 * 8;
        kinds.entry((message.tag, is_wide_layer)).or_default().push(message);
    }
    kinds
}

#[test]
fn every_lie_at_every_step_is_caught_or_harmless() {
    let (messages, mut dice) = (honest_messages(), Prg::new(&[1; 32]));
    let kinds = kinds(&messages);
    let steps: BTreeSet<u8> = kinds.keys().map(|(tag, _)| tag.topic as u8).collect();
    assert!(steps.into_iter().eq(0..=Topic::Coin as u8), "the circuit must take every step");

    let mut cases = Vec::new();
    for (messages, lie) in kinds.values().flat_map(|messages| Lie::ALL.map(|lie| (messages, lie))) {
        let mut pick = || messages[dice.words(1)[0] as usize % messages.len()];
        let (alone, first) = (pick(), pick());
        let second = std::iter::repeat_with(pick).find(|second| second.from != first.from).unwrap();
        cases.extend([(vec![alone], lie), (vec![first, second], lie)]);
    }
    in_parallel(&cases, |(targets, lie)| attack(targets, *lie));
}

#[test]
#[ignore = "tells every lie in every single message, which takes minutes"]
fn every_lie_in_every_message_is_caught_or_harmless() {
    in_parallel(&honest_messages(), |message| Lie::ALL.into_iter().for_each(|lie| attack(&[message], lie)));
}

/// Adds `errors` (word, bits) to what `liar` sends to the king of the first chunk of the wide
/// layer that it is not king of. All five then hold a consistent sharing of a wrong product.
fn add_errors(word: u64, liar: ServerId, errors: &[(usize, u64)]) -> Outcome {
    let (errors, is_wide) =
        (errors.to_vec(), |m: &Message| m.tag == Topic::And.into() && m.payload.len() > 16 * 8);
    run(word, &[liar], move |message, earlier| {
        if is_wide(message) && !earlier.iter().any(|old| old.from == liar && is_wide(old)) {
            for &(word, bits) in &errors {
                let bytes = &mut message.payload.as_chunks_mut().0[word];
                *bytes = (u64::from_le_bytes(*bytes) ^ bits).to_le_bytes();
            }
        }
        Fate::Deliver
    })
}

#[test]
fn errors_built_to_cancel_do_not() {
    // A tile has rows of eight words, so words 8 apart share a weight and words 1 apart share a row.
    let patterns: [&[(usize, u64)]; 7] = [
        &[(16, 1)],
        &[(16, 0b11)],
        &[(16, 8), (17, 8)],
        &[(16, 8), (24, 8)],
        &[(16, 8), (17, 8), (24, 8), (25, 8)],
        // X⁶³ + X + 1 is zero in the check's field, and X·X⁶³ equals X⁴ + X³ + X + 1 in GF(2⁶⁴).
        &[(16, 1 << 63 | 0b11)],
        &[(16, 1 << 63), (17, 0b11011)],
    ];
    for (errors, liar) in patterns.into_iter().flat_map(|errors| members().map(|liar| (errors, liar))) {
        for outcome in [0, u64::MAX].map(|word| add_errors(word, liar, errors)) {
            assert!(outcome.honest.iter().all(|fault| *fault == Some(Fault::WrongProduct)), "{errors:?}");
            assert!(!outcome.opened_anything());
        }
    }
}

/// The products of one gate share a weight. Two gates never may, whether they lie in one tile, in
/// two, or in a tile buffer that was not full.
#[test]
fn errors_in_sums_of_products_do_not_cancel() {
    const WORDS: usize = 1100;
    let ones = Secret::new(64 * WORDS, &[u64::MAX; WORDS]);
    let gaps = [0, 1, 8, 512, 1024, WORDS, WORDS + 512, 2 * WORDS];
    let caught = AtomicUsize::new(0);
    let cases: Vec<_> = gaps.into_iter().flat_map(|gap| members().map(|liar| (gap, liar))).collect();
    in_parallel(&cases, |&(gap, liar)| {
        let mut harness = Harness::new(1).tap(move |message| {
            if message.from == liar && message.tag.topic == Topic::And {
                BTreeSet::from([3, 3 + gap]).iter().for_each(|word| message.payload[8 * word] ^= 1);
            }
            Fate::Deliver
        });
        (harness.tuning.one_trip_words, harness.tuning.chunk_words) = (3 * WORDS, 3 * WORDS);
        let outcomes = harness.run(|me, member| {
            let ones = ones.share(me);
            let pairs = [(&ones, &ones); 3];
            let sums = member.lanes()[0].multiply(&[&pairs, &pairs[..2], &pairs[..1]])?;
            member.open(&sums[0])
        });
        assert!(outcomes.iter().all(Result::is_err), "{gap} {liar}");
        outcomes.contains(&Err(Fault::WrongProduct)).then(|| caught.fetch_add(1, Relaxed));
    });
    // A liar outside the trio is heard alike by all, and so gets as far as the verdict.
    assert!(caught.into_inner() >= 2 * gaps.len());
}

/// At a check, the short gates of one and of two products join those of four. Those of three do not fit.
#[test]
fn short_sums_that_share_a_tile_are_right_and_each_is_checked() {
    const WORDS: usize = 100;
    const PRODUCTS: [usize; 8] = [1, 2, 3, 3, 3, 3, 3, 4];
    let bits = Vec::from_iter((0..5).map(|seed| Prg::new(&[seed; 32]).words(WORDS)));
    let secrets = Vec::from_iter(bits.iter().map(|words| Secret::new(64 * WORDS, words)));
    let errors = (0..PRODUCTS.len()).flat_map(|gate| [0, WORDS - 1].map(|word| Some(gate * WORDS + word)));
    in_parallel(&Vec::from_iter(errors.chain([None])), |&error| {
        // It is outside the trio, so all hear it alike.
        let liar = members()[0];
        let harness = Harness::new(1).tap(move |message| {
            if let Some(word) = error.filter(|_| message.from == liar && message.tag.topic == Topic::And) {
                message.payload[8 * word] ^= 1;
            }
            Fate::Deliver
        });
        let outcomes = harness.run(|me, member| {
            let shares = Vec::from_iter(secrets.iter().map(|secret| secret.share(me)));
            let pairs = Vec::from_iter(shares.iter().zip(&shares[1..]));
            let sums = member.lanes()[0].multiply(&PRODUCTS.map(|count| &pairs[..count]))?;
            member.open(&sums[1])
        });
        let sum = |word: usize| bits[0][word] & bits[1][word] ^ bits[1][word] & bits[2][word];
        match error {
            None => assert!(outcomes.iter().all(|outcome| *outcome == Ok((0..WORDS).map(sum).collect()))),
            Some(word) => assert!(
                outcomes.iter().all(Result::is_err) && outcomes.contains(&Err(Fault::WrongProduct)),
                "{word}"
            ),
        }
    });
}

/// A shifter's gates have their operands in common, and so share the elements of a claim. Its last tile is padded.
#[test]
fn gates_with_common_operands_are_right_and_their_errors_do_not_cancel() {
    const WORDS: usize = 900;
    const GATES: usize = 8;
    let bits = Vec::from_iter((0..9).map(|seed| Prg::new(&[seed; 32]).words(WORDS)));
    let secrets = Vec::from_iter(bits.iter().map(|words| Secret::new(64 * WORDS, words)));
    let operands =
        |gate: usize| (0..3).map(move |shift| (shift, 3 + gate - shift)).filter(|it| (3..9).contains(&it.1));
    let one_error = (0..GATES).flat_map(|gate| [0, WORDS - 1].map(|word| vec![gate * WORDS + word]));
    let two_errors = (1..GATES).flat_map(|gate| [0, WORDS - 1].map(|word| vec![word, gate * WORDS + word]));
    let cases = Vec::from_iter(one_error.chain(two_errors).chain([Vec::new()]));
    in_parallel(&cases, |case| {
        // It is outside the trio, so all hear it alike.
        let liar = members()[0];
        let errors = case.clone();
        let mut harness = Harness::new(1).tap(move |message| {
            if message.from == liar && message.tag.topic == Topic::And {
                errors.iter().for_each(|word| message.payload[8 * word] ^= 1);
            }
            Fate::Deliver
        });
        harness.tuning.one_trip_words = GATES * WORDS;
        let outcomes = harness.run(|me, member| {
            let shares = Vec::from_iter(secrets.iter().map(|secret| secret.share(me)));
            let products = |gate| Vec::from_iter(operands(gate).map(|(x, y)| (&shares[x], &shares[y])));
            let gates = Vec::from_iter((0..GATES).map(products));
            let sums = member.lanes()[0].multiply(&Vec::from_iter(gates.iter().map(Vec::as_slice)))?;
            member.open(&sums[4])
        });
        let sum = |word: usize| operands(4).fold(0, |sum, (x, y)| sum ^ bits[x][word] & bits[y][word]);
        match case.is_empty() {
            true => assert!(outcomes.iter().all(|outcome| *outcome == Ok((0..WORDS).map(sum).collect()))),
            false => assert!(
                outcomes.iter().all(Result::is_err) && outcomes.contains(&Err(Fault::WrongProduct)),
                "{case:?}"
            ),
        }
    });
}

#[test]
fn a_wrong_gate_is_caught_in_any_batch_of_any_lane() {
    // This party index is outside the trio of the second lane's only layer, so it never sees its own lie.
    let (liar, second_lane) = (members()[1], LANE + 2);
    let mut outcomes = vec![run(1, &[liar], move |message, _| {
        message.payload[0] ^= u8::from(message.channel == second_lane);
        Fate::Deliver
    })];
    for part in kinds(&honest_messages())[&(Topic::And.into(), true)].iter().map(|part| address(part)) {
        outcomes.push(run(1, &[part.1], move |message, _| {
            *message.payload.last_mut().unwrap() ^= u8::from(address(message) == part);
            Fate::Deliver
        }));
    }
    assert!(
        outcomes.iter().flat_map(|outcome| &outcome.honest).all(|fault| *fault == Some(Fault::WrongProduct))
    );
}

/// The classic leak: spoil a product that is later multiplied by a secret, and see if it matters.
/// With inputs of zero this error is gone one layer later, and the abort must come all the same.
#[test]
fn an_error_that_the_secrets_would_wipe_out_still_aborts() {
    // The first layer's trio is party indices 1 to 3. Party index 0 is outside it, so it never sees its own lie.
    let [liar, .., non_receiver] = members();
    for word in [0, u64::MAX] {
        let outcome = run(word, &[liar], move |message, _| {
            message.payload[0] ^=
                u8::from(message.channel == LANE && message.index == 0 && message.to != non_receiver);
            Fate::Deliver
        });
        assert!(
            outcome.honest.iter().all(|fault| *fault == Some(Fault::WrongProduct)),
            "{:?}",
            outcome.honest
        );
    }
}

#[test]
fn two_liars_whose_errors_cancel_change_nothing() {
    let [a, b, king, ..] = members();
    let outcome = run(1, &[a, b], move |message, _| {
        let to_the_king =
            message.tag == Topic::And.into() && message.to == king && message.payload.len() > 16 * 8;
        message.payload[3] ^= u8::from(to_the_king);
        Fate::Deliver
    });
    assert!(!outcome.aborted());
}

/// Inconsistent shares would make the verdict depend on the secrets, so it must never be opened.
#[test]
fn a_two_faced_king_is_caught_before_any_verdict() {
    for answer in honest_messages().iter().filter(|message| message.tag.from_king) {
        let (target, topic) = (address(answer), answer.tag.topic);
        let outcome = run(1, &[answer.from], move |message, _| {
            message.payload[7] ^= u8::from(address(message) == target);
            Fate::Deliver
        });
        assert!(outcome.honest.iter().all(Option::is_some), "{target:?}");
        assert!(!outcome.reached(if topic == Topic::OpenWide {
            Topic::OpenError
        } else {
            Topic::ClaimOpening
        }));
    }
}

/// Without a king, each of the trio adds up what the other two tell it, and any of them can be two-faced.
#[test]
fn a_two_faced_member_of_a_trio_is_caught_before_any_verdict() {
    let messages = honest_messages();
    let parts = &kinds(&messages)[&(Topic::And.into(), false)];
    let is_answered = |part: &&&Message| {
        parts.iter().any(|other| (other.channel, other.from, other.to) == (part.channel, part.to, part.from))
    };
    let within_trios: Vec<_> = parts.iter().filter(is_answered).map(|part| address(part)).collect();
    assert_eq!(within_trios.len(), 6 * 6, "six narrow layers of six such messages");
    in_parallel(&within_trios, |&target| {
        let outcome = run(1, &[target.1], move |message, _| {
            message.payload[7] ^= u8::from(address(message) == target);
            Fate::Deliver
        });
        assert!(outcome.honest.iter().all(Option::is_some), "{target:?}");
        assert!(!outcome.reached(Topic::ClaimOpening));
    });
}

/// Non-receivers are ahead, and reach the end of a batch first. They must not let a coin go while a
/// liar has yet to choose any of its parts, also if it is a non-receiver or a non-receiver's proxy.
#[test]
fn no_coin_is_tossed_while_a_part_of_a_narrow_layer_is_kept_back() {
    let messages = honest_messages();
    let parts = kinds(&messages).remove(&(Topic::And.into(), false)).unwrap();
    let only_layer: Vec<_> = parts.into_iter().map(address).filter(|part| part.0 == LANE + 2).collect();
    assert_eq!(only_layer.len(), 8);
    for target in only_layer {
        let outcome = run(1, &[target.1], move |message, _| Lie::Silence.tell_in(&[target], message, &[]));
        assert!(outcome.honest.iter().all(Option::is_some), "{target:?}");
        assert!(!outcome.sent.iter().any(|m| m.channel == LANE + 3 && m.tag.topic == Topic::BatchWeights));
    }
}

/// The liars' own copies of the protocol would notice too, and hang up. So this checks that the
/// two honest members who were told different things find out from each other.
#[test]
fn honest_members_catch_a_two_faced_king_by_themselves() {
    let [_, king, first, second, _] = members();
    let outcome = run(1, &[king], move |message, _| {
        message.payload[0] ^=
            u8::from(message.tag == Tag { topic: Topic::And, from_king: true } && message.to == second);
        Fate::Deliver
    });
    let batch_digests = |from, to| -> Vec<&[u8]> {
        let between = |m: &&Message| (m.from, m.to, m.channel) == (from, to, LANE + 1);
        let digests = outcome.sent.iter().filter(between).filter(|m| m.tag.topic == Topic::BatchTranscript);
        digests.map(|m| &m.payload[..]).collect()
    };
    assert_ne!(batch_digests(first, second)[0], batch_digests(second, first)[0]);
    assert!(!outcome.sent.iter().any(|m| m.from == second && m.tag.topic == Topic::BatchWeights));
}

/// Two members hear nothing of a gate. If they let their shares of the coin go, a king that had
/// kept its answer back could fit its error to the coin.
#[test]
fn no_coin_is_tossed_while_a_king_keeps_its_answer_back() {
    let answers =
        honest_messages().into_iter().filter(|m| m.tag == Tag { topic: Topic::And, from_king: true });
    let kings: BTreeSet<ServerId> = answers.map(|answer| answer.from).collect();
    assert_eq!(kings.len(), 3, "each member of the wide layer's trio is a king");
    for king in kings {
        let outcome = run(1, &[king], |message, _| {
            if message.tag == (Tag { topic: Topic::And, from_king: true }) {
                Fate::Withhold
            } else {
                Fate::Deliver
            }
        });
        assert!(outcome.showed(|fault| matches!(fault, Fault::Link { error: LinkError::Silent, .. })));
        assert!(!outcome.reached(Topic::BatchWeights));
    }
}

#[test]
fn inconsistent_key_contributions_only_cause_an_abort() {
    for contribution in honest_messages().iter().filter(|m| m.tag.topic == Topic::KeyContribution) {
        let target = address(contribution);
        let outcome = run(1, &[contribution.from], move |message, _| {
            message.payload[31] ^= u8::from(address(message) == target);
            Fate::Deliver
        });
        assert!(outcome.showed(|fault| matches!(fault, Fault::KeysDiffer(_))), "{target:?}");
        assert!(outcome.honest.iter().all(Option::is_some) && !outcome.reached(Topic::And));
    }
}

/// The last to speak can make an XOR sharing add up to anything, and tell everybody so.
#[test]
fn a_wrong_announcement_that_everybody_agrees_on_is_caught() {
    for (liar, words) in members().into_iter().flat_map(|liar| [(liar, 1), (liar, 2)]) {
        let outcome = run(1, &[liar], move |message, _| {
            if message.tag == Topic::OpenWide.into() {
                (0..words).for_each(|word| message.payload[8 * word] ^= 1);
            }
            Fate::Deliver
        });
        assert!(outcome.honest.iter().all(|fault| *fault == Some(Fault::WrongOpening)));
    }
}

/// Two liars can move their shares to another polynomial through any two honest ones, but not three.
#[test]
fn two_liars_cannot_steer_an_opening() {
    let [_, a, _, b, _] = members();
    for errors in 1..64u8 {
        let outcome = run(1, &[a, b], move |message, _| {
            if message.tag.topic == Topic::Coin {
                let error = if message.from == a { errors } else { errors >> 3 };
                (0..PLANES).for_each(|plane| message.payload[32 * plane] ^= error >> plane & 1);
            }
            Fate::Deliver
        });
        assert!(outcome.honest.iter().all(|fault| *fault == Some(Fault::InconsistentShares(Topic::Coin))));
    }
}

/// The weights are drawn in strides, and the pieces announced apart. None may repeat another's.
#[test]
fn two_errors_in_a_long_opening_do_not_cancel() {
    const WORDS: usize = 1 << 14;
    // The liar is king of neither piece, so all five hear the same wrong bits.
    let (liar, zeros) = (members()[2], Secret::new(64 * WORDS, &[0; WORDS]));
    let within_a_piece = [1, 512, 1024, 2048, 4096].map(|gap| vec![0, gap]);
    for words in within_a_piece.into_iter().chain([vec![0]]) {
        let mut harness = Harness::new(2).tap(move |message| {
            if message.from == liar && message.tag.topic == Topic::OpenWide {
                words.iter().for_each(|word| message.payload[8 * word] ^= 1);
            }
            Fate::Deliver
        });
        (harness.tuning.workers, harness.tuning.batch_words) = (4, 512);
        let outcomes = harness.run(|me, member| member.open(&zeros.share(me)));
        assert!(outcomes.contains(&Err(Fault::WrongOpening)) && outcomes.iter().all(Result::is_err));
    }
}

#[test]
fn a_member_that_has_failed_stays_failed() {
    let harness = Harness::new(2)
        .tap(|message| if message.tag.topic == Topic::Coin { Fate::Withhold } else { Fate::Deliver });
    harness.run_honestly(|_, member| {
        let (empty, first) = (Column::zeros(PLANES, 0), member.coin().unwrap_err().to_string());
        assert_eq!(member.lanes()[1].and(&[]).unwrap_err().to_string(), first);
        assert_eq!(member.open(&empty).unwrap_err().to_string(), first);
        assert_eq!(member.seal(&empty, empty.clone()).unwrap_err().to_string(), first);
        assert_eq!(member.coin().unwrap_err().to_string(), first);
        Ok(())
    });
}

#[test]
fn arbitrary_bytes_from_two_liars_never_panic_or_mislead() {
    let messages = honest_messages();
    let edit = (any::<Index>(), any::<Index>(), prop::collection::vec(any::<u8>(), 0..40), any::<bool>());
    proptest!(ProptestConfig::with_cases(128), |(liars: [Index; 2], edits in prop::collection::vec(edit, 1..4), word: u64)| {
        let liars = liars.map(|liar| *liar.get(&members()));
        let theirs: Vec<Address> = messages.iter().filter(|m| liars.contains(&m.from)).map(address).collect();
        run(word, &liars, move |message, _| {
            for (target, start, bytes, keep_length) in &edits {
                if *target.get(&theirs) == address(message) {
                    let (len, start) = (message.payload.len(), start.index(message.payload.len() + 1));
                    message.payload.splice(start..start, bytes.iter().copied());
                    message.payload.truncate(if *keep_length { len } else { start + bytes.len() });
                }
            }
            Fate::Deliver
        });
    });
}
