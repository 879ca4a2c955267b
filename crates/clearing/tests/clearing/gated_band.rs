//! A long, dense band that much could leave and little can enter. It is `gated` of `tools/attacks.py`.

use fastrand::Rng;
use gridlock_clearing::Mode;
use gridlock_economies::generate::{Kind, Recipe};
use gridlock_economies::{Economy, Row, optimum};

use crate::common::*;

const LAYERS: u32 = 120;
const WIDTH: u32 = 15;
const LAYERS_A_GATE: u32 = 12;

/// What the honest firms keep of what an optimum leaves them.
fn honest_share(seed: u64) -> f64 {
    let economy = Recipe::plain(Kind::Nightly, 1000, 30_000, seed).generate();
    let honest = economy.rows();
    let first = economy.firms().len() as u32;
    let mut random = Rng::with_seed(seed);
    let mut debts = Vec::new();
    for place in 0..LAYERS * WIDTH {
        let colluder = first + place;
        let layer = place / WIDTH;
        if layer + 1 < LAYERS {
            debts.extend((0..WIDTH).map(|next| (colluder, first + (layer + 1) * WIDTH + next, 16_500)));
        }
        let mut any_invoice = || honest[random.usize(..honest.len())];
        debts.extend((0..2).map(|_| (colluder, any_invoice().debtor, 150_000)));
        if layer.is_multiple_of(LAYERS_A_GATE) {
            debts.push((any_invoice().creditor, colluder, 44_000));
            debts.push((colluder, any_invoice().debtor, 44_000));
        }
    }
    share_beside(honest, debts, random, by_default)
}

/// Finds a setoff for each row.
pub type Solve = fn(Vec<Row>) -> Vec<u64>;

pub fn by_default(rows: Vec<Row>) -> Vec<u64> {
    clear(&Economy::numbered(rows), Mode::Fixed).setoffs
}

/// The same beside the colluders' debts, each of which is drawn within half of its cents.
pub fn share_beside(honest: &[Row], debts: Vec<(u32, u32, u64)>, mut random: Rng, solve: Solve) -> f64 {
    let row = |(debtor, creditor, cents): (_, _, u64)| {
        Row::new(debtor, creditor, random.u64(cents / 2..3 * cents / 2))
    };
    let rows = Vec::from_iter(honest.iter().copied().chain(debts.into_iter().map(row)));
    let of_honest = |setoffs: Vec<u64>| setoffs[..honest.len()].iter().sum::<u64>() as f64;
    let best = of_honest(optimum::setoffs(&rows));
    of_honest(solve(rows)) / best
}

#[test]
fn a_gated_band_leaves_honest_firms_99_per_cent() {
    for seed in 1..=3 {
        let share = honest_share(seed);
        assert!(share >= 0.99, "a gated band leaves {share} in draw {seed}");
    }
}
