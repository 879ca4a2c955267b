//! Sealed values against the definition of a Shamir sharing.

use gridlock_sharing::{Commitments, Gf8, HeldSeeds, Label, Pair, Prg, Seed, Seeds, ServerId};
use proptest::prelude::*;

fn label() -> Label {
    Label::new("test", &[b"one"])
}

fn share_of(held: &HeldSeeds, offset: usize, part: &[u8]) -> [Vec<u8>; 3] {
    let mut planes = [(); 3].map(|()| vec![0; part.len()]);
    held.add_share_at(&label(), offset as u64, part, planes.each_mut().map(Vec::as_mut_slice));
    planes
}

fn element(share: &[Vec<u8>; 3], bit: usize) -> Gf8 {
    Gf8::new((0..3).fold(0, |bits, plane| bits | (share[plane][bit / 8] >> (bit % 8) & 1) << plane))
}

/// The polynomial through three servers' shares of one bit, at zero.
fn interpolate(trio: [ServerId; 3], share_of: impl Fn(ServerId) -> Gf8) -> Gf8 {
    trio.iter().fold(Gf8::ZERO, |sum, &server| {
        let others = trio.iter().filter(|&&other| other != server).map(|other| other.point());
        sum + Gf8::lagrange(server.point(), others, Gf8::ZERO) * share_of(server)
    })
}

#[test]
fn any_three_shares_give_the_secret() {
    let (seeds, secret) = (Seeds::deal(), *b"nineteen bytes long");
    let mut blob = secret;
    seeds.seal(&label(), &mut blob);
    let shares = ServerId::ALL.map(|server| share_of(&seeds.held_by(server), 0, &blob));

    for pair in Pair::all() {
        for third in pair.holders() {
            let trio = [pair.members()[0], pair.members()[1], third];
            for bit in 0..8 * secret.len() {
                let value = interpolate(trio, |server| element(&shares[server.index()], bit));
                assert_eq!(value, Gf8::new(secret[bit / 8] >> (bit % 8) & 1));
            }
        }
    }
}

#[test]
fn two_servers_lack_exactly_one_seed_and_the_blob_depends_on_it() {
    let seeds = Seeds::deal();
    for (index, pair) in Pair::all().enumerate() {
        assert_eq!(pair.index(), index);
        let held = pair.members().map(|server| seeds.held_by(server));
        let pooled = |wanted| held.iter().find_map(|held| held.get(wanted).cloned());
        assert!(Pair::all().all(|wanted| pooled(wanted).is_none() == (wanted == pair)));

        let guessed = Seeds::collect(|wanted| pooled(wanted).or_else(|| Some(Seed::random()))).unwrap();
        let mut blob = [0; 32];
        seeds.seal(&label(), &mut blob);
        guessed.unseal(&label(), &mut blob);
        assert_ne!(blob, [0; 32]);
    }
}

#[test]
fn commitments_bind_seed_owner_object_and_pair() {
    let (seeds, server) = (Seeds::deal(), ServerId::ALL[2]);
    let (commitments, held) = (seeds.commit(b"firm", b"book"), seeds.held_by(server));
    assert!(held.matches(b"firm", b"book", &commitments));
    assert!(!held.matches(b"other", b"book", &commitments));
    assert!(!held.matches(b"firm", b"other", &commitments));
    assert!(!held.matches(b"firmb", b"ook", &commitments));
    for wrong in server.held_pairs() {
        let seed_of = |pair| Some(if pair == wrong { Seed::random() } else { seeds.get(pair).clone() });
        assert!(!HeldSeeds::collect(server, seed_of).unwrap().matches(b"firm", b"book", &commitments));
    }
    let (seed, pairs) = (Seed::random(), Pair::all().collect::<Vec<_>>());
    assert_ne!(seed.commit(b"", b"", pairs[0]), seed.commit(b"", b"", pairs[1]));
}

#[test]
fn fresh_seeds_differ_and_never_pass_for_erased() {
    let ([first, second], server) = ([Seeds::deal(), Seeds::deal()], ServerId::ALL[0]);
    assert!(Pair::all().all(|pair| first.expose(pair) != second.expose(pair)));
    assert_ne!(gridlock_sharing::random_bytes(), gridlock_sharing::random_bytes());
    assert!(HeldSeeds::erased(server).is_erased() && !first.held_by(server).is_erased());
}

#[test]
fn a_peer_is_offered_the_ten_seeds_that_it_holds_too_and_the_log_all_fifteen() {
    let (seeds, [me, peer, ..]) = (Seeds::deal(), ServerId::ALL);
    let offered = seeds.held_by(me).for_peer(peer);
    assert!(offered.iter().map(|it| it.pair()).eq(me.held_pairs().filter(|pair| !pair.contains(peer))));
    assert!(offered.iter().all(|it| it.as_bytes() == seeds.expose(it.pair())));
    let all = me.held_pairs().map(|pair| (pair, *seeds.expose(pair)));
    assert!(seeds.held_by(me).for_release().into_iter().eq(all));
}

/// Stored blobs must stay readable, so the derivation may never change by accident.
#[test]
fn the_encoding_is_pinned() {
    // AES-128 of the zero block under the zero key, from the GCM specification.
    let mut block = [0; 16];
    Prg::new(&[0; 32]).fill_bytes(&mut block);
    assert_eq!(u128::from_be_bytes(block), 0x66e94bd4_ef8a2c3b_884cfa59_ca342b2e);

    let (seeds, mut blob) = (Seeds::derive(&Seed::from_bytes([7; 32]), &label()), [0; 24]);
    seeds.seal(&label(), &mut blob);
    let held = seeds.held_by(ServerId::ALL[0]);
    let stored = (blob, seeds.commit(b"firm", b"book"), held.for_disk());
    assert_eq!(
        blake3::hash(&postcard::to_stdvec(&stored).unwrap()).to_hex().as_str(),
        "bda92587b15310e8ec46149ba24a784e761c7c726f364f14b608a183c36c3979"
    );
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]

    #[test]
    fn any_part_can_be_handled_alone(len in 0..150_000usize, cuts: (prop::sample::Index, prop::sample::Index)) {
        let (a, b) = (cuts.0.index(len + 1), cuts.1.index(len + 1));
        let part = a.min(b)..a.max(b);
        let (seeds, mut blob) = (Seeds::deal(), vec![0x5a; len]);
        seeds.seal(&label(), &mut blob);

        let held = seeds.held_by(ServerId::ALL[len % 7]);
        let whole = share_of(&held, 0, &blob).map(|plane| plane[part.clone()].to_vec());
        prop_assert_eq!(share_of(&held, part.start, &blob[part.clone()]), whole);
        let shares = ServerId::ALL.map(|server| share_of(&seeds.held_by(server), part.start, &blob[part.clone()]));
        let trio = [0, 1, 3].map(|ahead| ServerId::ALL[(len + ahead) % 7]);
        for bit in 0..8 * part.len() {
            let value = interpolate(trio, |server| element(&shares[server.index()], bit));
            prop_assert_eq!(value, Gf8::new(0x5a >> (bit % 8) & 1));
        }
        seeds.unseal(&label(), &mut blob);
        prop_assert!(blob.iter().all(|&byte| byte == 0x5a));
    }
}

proptest! {
    #[test]
    fn decoders_take_any_bytes(first in 0..30u8, rest in prop::collection::vec(any::<u8>(), 0..700)) {
        let bytes = [&[first], &rest[..]].concat();
        prop_assert_eq!(postcard::from_bytes::<ServerId>(&bytes).is_ok(), (1..=7).contains(&first));
        prop_assert_eq!(postcard::from_bytes::<Pair>(&bytes).is_ok(), first < 21);
        prop_assert_eq!(postcard::from_bytes::<Commitments>(&bytes).is_ok(), bytes.len() >= 21 * 32);
        if let Ok(held) = postcard::from_bytes::<HeldSeeds>(&bytes) {
            prop_assert_eq!(held.iter().count(), HeldSeeds::COUNT);
        }
    }
}

#[test]
fn any_three_shares_give_the_pool_and_every_seed_counts() {
    let objects = [Seeds::deal(), Seeds::deal(), Seeds::deal()];
    let pool = Seeds::pool(&objects, &label());
    let share = |server| HeldSeeds::pool(server, &objects.each_ref().map(|it| it.held_by(server)), &label());
    let shares = ServerId::ALL.map(|server| share(server).map(Vec::from));
    for pair in Pair::all() {
        let trio = [pair.members()[0], pair.members()[1], pair.holders().next().unwrap()];
        for bit in 0..256 {
            let value = interpolate(trio, |server| element(&shares[server.index()], bit));
            assert_eq!(value, Gf8::new(pool[bit / 8] >> (bit % 8) & 1));
        }
        // The pair would hold the same seeds if this one were another.
        for object in 0..objects.len() {
            let mut others = objects.clone();
            let seed_of =
                |of| Some(if of == pair { Seed::random() } else { objects[object].get(of).clone() });
            others[object] = Seeds::collect(seed_of).unwrap();
            assert_ne!(Seeds::pool(&others, &label()), pool);
        }
    }
    assert_ne!(Seeds::pool(&objects, &Label::new("test", &[b"two"])), pool);
}
