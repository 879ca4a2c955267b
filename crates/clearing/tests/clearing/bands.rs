//! Long bands whose debts are far larger than what can circulate through them. `journal/checks/attacks-on-the-interior-point-solver.md`
//! says how they were found.

use fastrand::Rng;
use gridlock_clearing::Mode;
use gridlock_economies::generate::{Kind, Recipe};
use gridlock_economies::{Economy, Row, optimum};

use crate::common::*;

const TIED: u32 = 3000;
const TIE_CENTS: std::ops::Range<u64> = 75_000..225_000;

/// Colluders in layers, each of whom owes three in the next a giant sum. So many per cent of those debts point back. Some
/// colluders trade with two honest firms. Returns what the honest firms keep of what an optimum leaves them.
fn share_beside_a_tube(colluders: u32, width: u32, per_cent_back: u32, seed: u64) -> f64 {
    let market = Recipe::plain(Kind::Market, 1000, 15_000, seed).generate();
    let (honest, first) = (market.rows(), market.firms().len() as u32);
    let (mut random, mut rows) = (Rng::with_seed(seed), honest.to_vec());
    for (place, turn) in (0..colluders - width).flat_map(|place| [0, 1, 2].map(|turn| (place, turn))) {
        let ahead = (place / width + 1) * width + (place + turn) % width;
        let [from, to] = if random.u32(..100) < per_cent_back { [ahead, place] } else { [place, ahead] };
        rows.push(Row::new(first + from, first + to, random.u64(1 << 27..1 << 28)));
    }
    for colluder in (first..first + colluders).step_by((colluders / TIED) as usize) {
        let [one, other] = [(); 2].map(|()| &honest[random.usize(..honest.len())]);
        rows.push(Row::new(one.creditor, colluder, random.u64(TIE_CENTS)));
        rows.push(Row::new(colluder, other.debtor, random.u64(TIE_CENTS)));
    }
    let of_honest = |setoffs: Vec<u64>| setoffs[..honest.len()].iter().sum::<u64>() as f64;
    let best = of_honest(optimum::setoffs(&rows));
    of_honest(clear(&Economy::numbered(rows), Mode::Fixed).setoffs) / best
}

#[test]
fn a_tube_of_giants_leaves_honest_firms_99_per_cent() {
    let share = share_beside_a_tube(3000, 3, 0, 1);
    assert!(share >= 0.99, "{share}");
}

#[test]
fn so_does_a_longer_one_with_some_debts_back() {
    let share = share_beside_a_tube(18_000, 2, 5, 1);
    assert!(share >= 0.99, "{share}");
}

/// Each firm owes six of the next six about `cents`, and a few debts lead far back.
fn share_of_a_supply_chain(cents: f64, seed: u64) -> f64 {
    const FIRMS: u32 = 12_000;
    let mut random = Rng::with_seed(seed);
    let mut links = Vec::new();
    for _ in 0..6 * FIRMS {
        let from = random.u32(..FIRMS - 6);
        links.push((from, from + random.u32(1..=6)));
    }
    for _ in 0..7 {
        let from = random.u32(1..FIRMS);
        links.push((from, random.u32(..from)));
    }
    let row = |(from, to)| Row::new(from, to, (cents * (5.0 * random.f64() - 2.5).exp()).ceil() as u64);
    let rows = Vec::from_iter(links.into_iter().map(row));
    let best = best_total(&rows);
    clear(&Economy::numbered(rows), Mode::Fixed).audit.total_cents as f64 / best as f64
}

#[test]
fn a_long_supply_chain_of_large_debts_is_cleared() {
    for seed in [2, 8] {
        let share = share_of_a_supply_chain(5e8, seed);
        assert!(share >= 0.999, "a supply chain of large debts clears {share} in draw {seed}");
    }
}

/// Each draw takes over a minute, most of it for the optima, so each is a test of its own.
macro_rules! draws {
    ($($name:ident: $seed:literal),*) => {$(
        #[test]
        fn $name() {
            let shares = [share_beside_a_tube(18_000, 2, 5, $seed), share_of_a_supply_chain(5e8, $seed)];
            assert!(shares[0] >= 0.99 && shares[1] >= 0.999, "{shares:?}");
        }
    )*};
}

mod long_tubes_and_supply_chains_are_cleared_in_each_of_eight_draws {
    use super::*;

    draws!(first: 1, second: 2, third: 3, fourth: 4, fifth: 5, sixth: 6, seventh: 7, eighth: 8);
}

/// Each firm of a lattice in three dimensions owes each neighbour a cent, or is owed one.
#[test]
fn so_is_a_lattice_of_single_cents() {
    const SIDE: u32 = 12;
    let (mut random, mut rows) = (Rng::with_seed(1), Vec::new());
    for (firm, stride) in
        (0..SIDE.pow(3)).flat_map(|firm| [1, SIDE, SIDE * SIDE].map(|stride| (firm, stride)))
    {
        let next = (firm + stride) % SIDE.pow(3);
        rows.push(if random.bool() { Row::new(firm, next, 1) } else { Row::new(next, firm, 1) });
    }
    let best = best_total(&rows);
    let share = clear(&Economy::numbered(rows), Mode::Fixed).audit.total_cents as f64 / best as f64;
    assert!(share >= 0.999, "debts of a cent clear {share}");
}
