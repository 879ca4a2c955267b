//! One-way nets whose amounts rise and fall. If their flows start above what can circulate, their narrow stretches fill
//! before their prices slope, and drain too slowly. See `journal/interior-point/a-start-that-follows-the-amounts.md`.

use fastrand::Rng;
use gridlock_economies::generate::{Kind, Recipe};
use gridlock_economies::{Row, optimum};

use crate::gated_band::{by_default, share_beside};

const USUAL_CENTS: u64 = 75_000;

pub type Debts = Vec<(u32, u32, u64)>;

/// Six debts of each of these firms, most of them to the next three. Their amounts fall from `most_cents` by so many bits,
/// and rise again.
fn waves(count: u32, most_cents: u64, depth_bits: f64, random: &mut Rng) -> Debts {
    let debt = |place: u32| {
        let farthest = if random.f64() < 0.22 { count } else { 4 };
        let ahead = random.u32(1..farthest);
        let fall = depth_bits * (4.5 * f64::from(place) / f64::from(count)).sin().abs();
        (place, (count - 1).min(place + ahead), (most_cents as f64 / fall.exp2()) as u64)
    };
    (0..count - 1).flat_map(|place| [place; 6]).map(debt).collect()
}

/// What a market keeps that has so many `ties` to the first ten of a net's `count` firms, and as many from its last ten.
pub fn share_beside_a_net(
    net: Debts,
    count: u32,
    ties: usize,
    tie_cents: u64,
    seed: u64,
    mut random: Rng,
) -> f64 {
    let economy = Recipe::plain(Kind::Market, 1000, 30_000, seed).generate();
    let (honest, first) = (economy.rows(), economy.firms().len() as u32);
    let mut debts =
        Vec::from_iter(net.into_iter().map(|(from, to, cents)| (first + from, first + to, cents)));
    for _ in 0..ties {
        let [one, other] = [(); 2].map(|()| honest[random.usize(..honest.len())]);
        debts.push((one.creditor, first + random.u32(..10), tie_cents));
        debts.push((first + random.u32(count - 10..count), other.debtor, tie_cents));
    }
    share_beside(honest, debts, random, by_default)
}

pub fn share_of_the_optimum(rows: Vec<Row>) -> f64 {
    let [best, cleared] = [optimum::setoffs(&rows), by_default(rows)].map(|it| it.iter().sum::<u64>() as f64);
    cleared / best
}

#[test]
fn a_plug_of_1000_colluders_leaves_honest_firms_99_per_cent() {
    for seed in 1..=2 {
        let mut random = Rng::with_seed(seed);
        let net = waves(1000, 1 << 39, 12.6, &mut random);
        let share = share_beside_a_net(net, 1000, 450, 2 * USUAL_CENTS, seed, random);
        assert!(share >= 0.99, "a plug leaves {share} in draw {seed}");
    }
}

/// The least share of the optimum in two draws of an honest supply chain, in which harvests are a thousand times the
/// lean months, and little is owed back.
fn share_of_a_seasonal_chain(firms: u32, lean_cents: u64) -> f64 {
    let share = |seed| {
        let mut random = Rng::with_seed(seed);
        let mut debts = waves(firms, lean_cents << 10, 10.0, &mut random);
        debts.extend([(); 3].map(|()| (random.u32(firms - 10..firms), random.u32(..10), lean_cents)));
        let row = |(from, to, cents): (_, _, u64)| Row::new(from, to, random.u64(cents / 2..3 * cents / 2));
        share_of_the_optimum(debts.into_iter().map(row).collect())
    };
    share(1).min(share(2))
}

fn assert_cleared(firms: u32, lean_cents: &[u64]) {
    for &cents in lean_cents {
        let share = share_of_a_seasonal_chain(firms, cents);
        assert!(share >= 0.999, "it clears {share} with lean months of {cents} cents");
    }
}

#[test]
fn a_seasonal_chain_of_large_debts_is_cleared() {
    assert_cleared(2000, &[64 * USUAL_CENTS, 4096 * USUAL_CENTS]);
}

#[test]
fn so_is_one_of_usual_debts() {
    assert_cleared(2000, &[USUAL_CENTS]);
}

#[test]
fn so_is_one_of_small_debts() {
    assert_cleared(2000, &[USUAL_CENTS / 4096, USUAL_CENTS / 64]);
}

#[test]
fn so_is_a_longer_one_on_the_schedule_of_a_large_night() {
    assert_cleared(8000, &[USUAL_CENTS / 4096, USUAL_CENTS / 64]);
}
