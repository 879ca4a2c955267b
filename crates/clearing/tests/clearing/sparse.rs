//! Random sparse economies with uneven amounts, which are harder than our models of trade.

use std::ops::RangeInclusive;

use gridlock_clearing::Mode;
use gridlock_economies::{Economy, Row};
use rayon::prelude::*;

use crate::common::*;

/// From 1.2 to 8 invoices a firm, with amounts spread evenly over 3 to 32 powers of two. Firms trade
/// with anybody, or mostly with a few hubs, or mostly with their neighbours on a circle.
fn sparse(sizes: &RangeInclusive<u32>, seed: u64) -> Economy {
    let mut dice = fastrand::Rng::with_seed(seed);
    let (least, most) = (f64::from(*sizes.start()), f64::from(sizes.end() + 1));
    let firms = (least * (most / least).powf(dice.f64())) as u32;
    let invoices = (f64::from(firms) * [1.2, 1.5, 2.0, 3.0, 5.0, 8.0][dice.usize(..6)]) as usize;
    let spread = [3.0, 10.0, 17.0, 24.0, 32.0][dice.usize(..5)];
    let (skew, locality) = [(1, 0.0), (3, 0.0), (1, 0.9)][dice.usize(..3)];
    let row = |_| {
        let [debtor, anybody] = [(); 2].map(|()| (dice.f64().powi(skew) * f64::from(firms)) as u32);
        let neighbour = (debtor + 6 * (firms - 1) + dice.u32(..13)) % firms;
        let creditor = if dice.f64() < locality { neighbour } else { anybody };
        Row::new(debtor, creditor, (4.0 + spread * dice.f64()).exp2() as u64)
    };
    Economy::numbered((0..invoices).map(row).filter(|row| row.debtor != row.creditor).collect())
}

/// The share of the optimum that the fixed schedule loses.
fn loss(economy: &Economy) -> f64 {
    let (total, best) = (clear(economy, Mode::Fixed).audit.total_cents, best_total(economy.rows()));
    (best - total) as f64 / best.max(1) as f64
}

#[test]
fn small_sparse_economies_come_within_a_thousandth() {
    for (sizes, seeds) in [(3..=8, 1..=8), (17..=63, 1..=4), (64..=512, 1..=4)] {
        for seed in seeds {
            let loss = loss(&sparse(&sizes, seed));
            assert!(loss < 1e-3, "{sizes:?} firms, seed {seed}: {loss}");
        }
    }
}

#[test]
fn the_short_descent_of_eight_firms_loses_no_more_than_a_long_one() {
    for seed in [192, 645, 1181] {
        assert!(loss(&sparse(&(3..=8), seed)) < 1e-5, "seed {seed}");
    }
}

/// Most of the optimum of these lies on one circle of a few debts, which is no ring.
#[test]
fn a_small_cooperative_clears_a_circle_of_debts_far_above_the_typical_one() {
    let cases =
        [(3..=8, 10673), (3..=8, 16463), (9..=16, 1921), (9..=16, 1940), (17..=63, 1016), (9..=16, 2339)];
    for (sizes, seed) in cases {
        let loss = loss(&sparse(&sizes, seed));
        assert!(loss < 1e-5, "{sizes:?} firms, seed {seed}: {loss}");
    }
}

#[test]
#[ignore = "prints the table in docs/clearing.md, which takes minutes"]
fn sweep() {
    for (sizes, graphs) in [(3..=8, 1500), (9..=16, 200), (17..=63, 200), (64..=512, 200), (513..=8192, 60)] {
        let losses: Vec<f64> = (1..=graphs).into_par_iter().map(|seed| loss(&sparse(&sizes, seed))).collect();
        let over =
            [0.0, 1e-4, 1e-3, 1e-2, 0.5].map(|limit| losses.iter().filter(|&&loss| loss > limit).count());
        let worst = (1..).zip(&losses).filter(|(_, loss)| **loss > 1e-3);
        worst.for_each(|(seed, loss)| println!("seed {seed} loses {loss:.1e}"));
        println!("{sizes:?} firms: of {graphs}, {over:?} lose more than 0, 1e-4, 1e-3, 1e-2 and a half");
    }
}
