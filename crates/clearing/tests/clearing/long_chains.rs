//! Chains of tens of thousands of firms, along which prices fall by one from each firm to the next.

use fastrand::Rng;
use gridlock_clearing::Mode;
use gridlock_economies::Economy;
use gridlock_economies::generate::{Kind, Recipe};

use crate::common::*;
use crate::gated_band::{Solve, share_beside};
use crate::shortfalls::{share, two_ahead};

/// `wrap` of `tools/attacks.py`: every fifth colluder has ties, which are a thousandth of the chain's debts.
fn share_beside_a_chain(seed: u64, solve: Solve) -> f64 {
    const TIE: u64 = 75_000;
    let economy = Recipe::plain(Kind::Regions, 1000, 30_000, seed).generate();
    let honest = economy.rows();
    let first = economy.firms().len() as u32;
    let mut random = Rng::with_seed(seed);
    let mut chain = Vec::from_iter(first..first + 20_000);
    random.shuffle(&mut chain);
    let mut debts = Vec::from_iter(chain.windows(2).map(|link| (link[0], link[1], 1000 * TIE)));
    let mut any_invoice = || honest[random.usize(..honest.len())];
    for &colluder in chain.iter().step_by(5) {
        debts.extend([(any_invoice().creditor, colluder, TIE), (colluder, any_invoice().debtor, TIE)]);
    }
    share_beside(honest, debts, random, solve)
}

#[test]
fn a_chain_of_20_000_colluders_leaves_honest_firms_99_per_cent() {
    let share = share_beside_a_chain(11, |rows| {
        // As `gridlock rehearse --seed 2` does it. A file lacks the firms that have no invoice.
        let file = tempfile::NamedTempFile::new().unwrap();
        Economy::numbered(rows).write(file.path()).unwrap();
        clear_with_coins(&Economy::read(file.path()).unwrap(), Mode::Fixed, "2".parse().unwrap()).setoffs
    });
    assert!(share >= 0.99, "a long chain leaves {share}");
}

#[test]
fn a_band_of_30_000_honest_firms_in_a_circle_is_cleared() {
    for seed in 1..=3 {
        let (share, _) = share(two_ahead(30_000, seed), Mode::Fixed);
        assert!(share >= 0.999, "a long circle clears {share} in draw {seed}");
    }
}
