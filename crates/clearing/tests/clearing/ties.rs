//! Honest economies with many optima, or nearly so. See `journal/settlement/the-other-misses.md`.

use fastrand::Rng;
use gridlock_clearing::Mode;
use gridlock_economies::{Economy, Row};

use crate::common::*;

/// The share of the optimum that a night with these coins loses.
fn loss(rows: Vec<Row>, coins: u32) -> f64 {
    let best = best_total(&rows);
    let coins = format!("{coins:x}").parse().unwrap();
    let total = clear_with_coins(&Economy::numbered(rows), Mode::Fixed, coins).audit.total_cents;
    (best - total) as f64 / best as f64
}

/// `whirl` of `tools/scales.py`: rings within rings, which turn against each other. All debts are round sums.
fn whirl() -> Vec<Row> {
    const RINGS: u32 = 15;
    const LEN: u32 = 126;
    const CENTS: u64 = 100_000;
    let (mut random, mut rows) = (Rng::with_seed(1), Vec::new());
    for (ring, place) in (0..RINGS).flat_map(|ring| (0..LEN).map(move |place| (ring, place))) {
        let (firm, ahead) = (ring * LEN + place, if ring % 2 == 0 { 1 } else { LEN - 1 });
        rows.push(Row::new(firm, ring * LEN + (place + ahead) % LEN, CENTS * random.u64(1..=3)));
        if ring + 1 < RINGS {
            let [from, to] = if random.bool() { [firm, firm + LEN] } else { [firm + LEN, firm] };
            rows.push(Row::new(from, to, CENTS));
        }
    }
    rows
}

/// Two chains lead from firm 0 to firm 1, which owes back what one of them can carry. One has a debt more.
fn chains_that_nearly_tie(len: u32, cents: u64) -> Vec<Row> {
    let chain = |firms: std::ops::Range<u32>| {
        let firms = Vec::from_iter([0].into_iter().chain(firms).chain([1]));
        Vec::from_iter(firms.windows(2).map(|link| Row::new(link[0], link[1], cents)))
    };
    [chain(2..len + 1), chain(len + 1..2 * len + 1), vec![Row::new(1, 0, cents)]].concat()
}

#[test]
fn a_whirl_comes_within_a_hundred_thousandth() {
    let loss = loss(whirl(), 1);
    assert!(loss <= 1e-5, "{loss}");
}

#[test]
fn the_longer_of_two_long_chains_is_taken() {
    assert_eq!(loss(chains_that_nearly_tie(2000, 300), 1), 0.0);
}

#[test]
#[should_panic(expected = "known bug: `until-optimal` gives up")]
fn and_is_proved_to_be_the_best() {
    let economy = Economy::numbered(chains_that_nearly_tie(1000, 100_000));
    let certified = clear(&economy, Mode::UntilOptimal { max_blocks: 4 }).certified;
    assert!(certified == Some(true), "known bug: `until-optimal` gives up on chains of 1,000 firms");
}

/// Its levels rise by one from each firm to the next.
#[test]
#[should_panic(expected = "known bug: a long circle is never certified")]
fn a_ring_of_5000_firms_is_proved_to_be_cleared() {
    let ring = (0..5000).map(|i| Row::new(i, (i + 1) % 5000, 100_000 + u64::from(i * 7919 % 20_000)));
    let mode = Mode::UntilOptimal { max_blocks: 0 };
    let cleared = clear_with_coins(&Economy::numbered(ring.collect()), mode, "1".parse().unwrap());
    assert!(cleared.certified == Some(true), "known bug: a long circle is never certified");
}
