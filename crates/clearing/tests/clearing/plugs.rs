//! One-way nets whose amounts rise and fall. If their flows start above what can circulate, their narrow stretches fill
//! before their prices slope, and drain too slowly. See `journal/interior-point/a-start-that-follows-the-amounts.md`.

use fastrand::Rng;
use gridlock_economies::generate::{Kind, Recipe};
use gridlock_economies::{Row, optimum};

use crate::gated_band::{by_default, share_beside};

const USUAL_CENTS: u64 = 75_000;

/// Six debts of each of these firms, most of them to the next three. Their amounts fall from `most_cents` by so many bits,
/// and rise again.
fn waves(first: u32, count: u32, most_cents: u64, depth_bits: f64, random: &mut Rng) -> Vec<(u32, u32, u64)> {
    let debt = |place: u32| {
        let farthest = if random.f64() < 0.22 { count } else { 4 };
        let ahead = random.u32(1..farthest);
        let fall = depth_bits * (4.5 * f64::from(place) / f64::from(count)).sin().abs();
        (first + place, first + (count - 1).min(place + ahead), (most_cents as f64 / fall.exp2()) as u64)
    };
    (0..count - 1).flat_map(|place| [place; 6]).map(debt).collect()
}

#[test]
fn a_plug_of_1000_colluders_leaves_honest_firms_99_per_cent() {
    for seed in 1..=2 {
        let economy = Recipe::plain(Kind::Market, 1000, 30_000, seed).generate();
        let (honest, first, mut random) =
            (economy.rows(), economy.firms().len() as u32, Rng::with_seed(seed));
        let mut debts = waves(first, 1000, 1 << 39, 12.6, &mut random);
        for _ in 0..450 {
            let [one, other] = [(); 2].map(|()| honest[random.usize(..honest.len())]);
            debts.push((one.creditor, first + random.u32(..10), 2 * USUAL_CENTS));
            debts.push((first + random.u32(990..1000), other.debtor, 2 * USUAL_CENTS));
        }
        let share = share_beside(honest, debts, random, by_default);
        assert!(share >= 0.99, "a plug leaves {share} in draw {seed}");
    }
}

/// The least share of the optimum in two draws of an honest supply chain, in which harvests are a thousand times the
/// lean months, and little is owed back.
fn share_of_a_seasonal_chain(firms: u32, lean_cents: u64) -> f64 {
    let share = |seed| {
        let mut random = Rng::with_seed(seed);
        let mut debts = waves(0, firms, lean_cents << 10, 10.0, &mut random);
        debts.extend([(); 3].map(|()| (random.u32(firms - 10..firms), random.u32(..10), lean_cents)));
        let row = |(from, to, cents): (_, _, u64)| Row::new(from, to, random.u64(cents / 2..3 * cents / 2));
        let rows = Vec::from_iter(debts.into_iter().map(row));
        let [best, cleared] =
            [optimum::setoffs(&rows), by_default(rows)].map(|it| it.iter().sum::<u64>() as f64);
        cleared / best
    };
    share(1).min(share(2))
}

#[test]
fn a_seasonal_chain_is_cleared_at_every_scale_of_amounts() {
    for lean_cents in
        [USUAL_CENTS / 4096, USUAL_CENTS / 64, USUAL_CENTS, 64 * USUAL_CENTS, 4096 * USUAL_CENTS]
    {
        let share = share_of_a_seasonal_chain(2000, lean_cents);
        assert!(share >= 0.999, "it clears {share} with lean months of {lean_cents} cents");
    }
}

#[test]
fn so_is_a_longer_one_on_the_schedule_of_a_large_night() {
    for lean_cents in [USUAL_CENTS / 4096, USUAL_CENTS / 64] {
        let share = share_of_a_seasonal_chain(8000, lean_cents);
        assert!(share >= 0.999, "it clears {share} with lean months of {lean_cents} cents");
    }
}
