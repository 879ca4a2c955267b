//! Economies on which a run has fallen far short of the largest setoff.

use fastrand::Rng;
use gridlock_book::MAX_AMOUNT_CENTS;
use gridlock_clearing::Mode;
use gridlock_economies::generate::{Kind, Recipe, Variations};
use gridlock_economies::{Economy, Row, optimum};

use crate::common::*;

/// The share of the optimum that a run clears, and whether it counts as settled.
pub fn share(rows: Vec<Row>, mode: Mode) -> (f64, bool) {
    let best = best_total(&rows);
    let audit = clear(&Economy::numbered(rows), mode).audit;
    (audit.total_cents as f64 / best as f64, !audit.fell_back)
}

/// A market, and colluders in layers, each of whom owes all in the next layer and trades with two honest firms.
/// A chain of further colluders hinders balancing. Returns what the honest firms keep of what an optimum leaves them.
fn share_beside_a_dense_band(firms: u32, depth: u32, width: u32, seed: u64) -> f64 {
    const TIE: u64 = 150_000;
    const CHAIN: u32 = 300;
    let market = Recipe::plain(Kind::Market, firms, 30 * firms as usize, seed).generate();
    let (honest, mut random) = (market.rows(), Rng::with_seed(seed));
    let (chain, band) = (market.firms().len() as u32, market.firms().len() as u32 + CHAIN);
    let mut debts = Vec::new();
    for place in 0..(depth - 1) * width {
        let next = band + (place / width + 1) * width;
        debts.extend((next..next + width).map(|to| (band + place, to, 6 * TIE / u64::from(width))));
    }
    for from in chain..band - 2 {
        debts.extend([(); 2].map(|()| (from, from + random.u32(1..=2), 3 * TIE / 2)));
    }
    for colluder in (band..band + depth * width).chain([chain, band - 1]) {
        let [one, other] = [(); 2].map(|()| &honest[random.usize(..honest.len())]);
        debts.extend([(one.creditor, colluder, TIE), (colluder, other.debtor, TIE)]);
    }
    let uneven =
        |(from, to, cents): (u32, u32, u64)| Row::new(from, to, random.u64(cents / 2..3 * cents / 2));
    let rows = Vec::from_iter(honest.iter().copied().chain(debts.into_iter().map(uneven)));
    let of_honest = |setoffs: Vec<u64>| setoffs[..honest.len()].iter().sum::<u64>() as f64;
    let best = of_honest(optimum::setoffs(&rows));
    of_honest(clear(&Economy::numbered(rows), Mode::Fixed).setoffs) / best
}

/// Firms in a circle, each of which owes the next two between 100.00 and 100,000.00.
pub fn two_ahead(firms: u32, seed: u64) -> Vec<Row> {
    let mut random = Rng::with_seed(seed);
    let row = |i: u32| Row::new(i / 2, (i / 2 + 1 + i % 2) % firms, (1e4 * 1e3f64.powf(random.f64())) as u64);
    (0..2 * firms).map(row).collect()
}

/// Firms in a circle, each of which owes two of the next four about 1,000.00.
fn band(firms: u32, seed: u64) -> Vec<Row> {
    let mut random = Rng::with_seed(seed);
    let mut rows = Vec::new();
    for firm in 0..firms {
        let mut steps = [1, 2, 3, 4];
        random.shuffle(&mut steps);
        rows.extend(
            steps[..2].iter().map(|step| Row::new(firm, (firm + step) % firms, random.u64(40_000..200_000))),
        );
    }
    rows
}

#[test]
fn a_dense_band_of_colluders_leaves_honest_firms_99_per_cent() {
    let share = share_beside_a_dense_band(1000, 17, 100, 1);
    assert!(share >= 0.99, "{share}");
}

/// Netting is the colluders' optimum, and the solver's least error on it is more than all honest circles.
#[test]
fn giant_mutual_debts_do_not_bring_honest_firms_down_to_pair_netting() {
    const COLLUDERS: u32 = 3000;
    let market = Recipe::plain(Kind::Market, 300, 9000, 1).generate();
    let (mut random, mut rows) = (Rng::with_seed(1), market.rows().to_vec());
    for one in (0..COLLUDERS).flat_map(|one| [one; 3]) {
        let other = (one + random.u32(1..COLLUDERS)) % COLLUDERS;
        let cents = random.u64(MAX_AMOUNT_CENTS / 16..MAX_AMOUNT_CENTS);
        rows.extend(
            [Row::new(300 + one, 300 + other, cents), Row::new(300 + other, 300 + one, cents)].repeat(4),
        );
    }
    for mode in [Mode::Fixed, Mode::UntilBalanced { max_blocks: 0 }] {
        let setoffs = clear(&Economy::numbered(rows.clone()), mode).setoffs;
        let share =
            setoffs[..market.rows().len()].iter().sum::<u64>() as f64 / best_total(market.rows()) as f64;
        assert!(share >= 0.999, "{mode:?}: {share}");
    }
}

/// Pair netting alone comes near the optimum here, and yet many pairs must not be netted.
#[test]
fn neighbours_who_owe_each_other_large_sums_clear_more_than_their_pairs() {
    let mut random = Rng::with_seed(1);
    let links = (0..100).flat_map(|firm| [1, 2, 98, 99].map(|step| (firm, (firm + step) % 100)));
    let rows = links.map(|(from, to)| Row::new(from, to, random.u64(300_000_000..900_000_000)));
    let (share, _) = share(rows.collect(), Mode::Fixed);
    assert!(share >= 0.9999, "{share}");
}

#[test]
fn a_ring_whose_firms_owe_more_to_a_tax_office_is_cleared() {
    let ring = (0..100).map(|i| Row::new(i, (i + 1) % 100, 100_000 + u64::from(i * 7919 % 20_000)));
    let taxes = (0..300).map(|i| Row::new(i / 3, 100 + i % 3, 500_000));
    let (share, _) = share(ring.chain(taxes).collect(), Mode::Fixed);
    assert!(share >= 0.999, "{share}");
}

#[test]
fn so_is_one_with_a_debt_backwards_in_every_mode() {
    let ring = (0..300).map(|i| Row::new(i, (i + 1) % 300, 100_000 + u64::from(i * 7919 % 20_000)));
    let rows = Vec::from_iter(ring.chain([Row::new(1, 0, 150_000)]));
    for mode in [Mode::Fixed, Mode::UntilBalanced { max_blocks: 0 }, Mode::UntilOptimal { max_blocks: 0 }] {
        assert_eq!(share(rows.clone(), mode).0, 1.0, "{mode:?}");
    }
}

#[test]
fn so_is_a_circle_of_giants_that_owe_still_more_elsewhere() {
    let market = Recipe::plain(Kind::Market, 16, 200, 1).generate();
    let small =
        market.rows().iter().map(|row| Row::new(row.debtor, row.creditor, 1 + row.amount_cents / 100));
    let circle = (0..4).map(|firm| Row::new(firm, (firm + 1) % 4, 100_000_000_000 + u64::from(firm)));
    let links = (0..8).flat_map(|i| [(i / 2, 4 + i % 2), (6 + i % 2, i / 2)]);
    let larger = links.map(|(from, to)| Row::new(from, to, 900_000_000_000));
    let (share, _) = share(small.chain(circle).chain(larger).collect(), Mode::Fixed);
    assert!(share >= 0.999, "{share}");
}

/// Its optimum is made of many long circles through the same firms.
#[test]
fn so_is_a_band() {
    let (share, _) = share(band(500, 1), Mode::Fixed);
    assert!(share >= 0.999, "{share}");
}

/// A ring between dead ends. Each of its firms owes more to one that leads `out`, and is owed more from one that leads
/// `into` it. Those have so many firms abreast, each of which has so many `links` to the next: one makes chains.
fn ring_beside_dead_ends(len: u32, out: u32, into: u32, links: u32) -> Vec<Row> {
    ring_beside(len, &[(true, out, links), (false, into, links)])
}

/// The same for any dead ends: whether each leads out, its firms abreast, and their links.
fn ring_beside(len: u32, dead_ends: &[(bool, u32, u32)]) -> Vec<Row> {
    let firms = len + dead_ends.iter().map(|&(_, abreast, _)| len * abreast).sum::<u32>();
    let (mut random, mut names) = (Rng::with_seed(1), Vec::from_iter(0..firms));
    random.shuffle(&mut names);
    let (mut debts, mut first) = (Vec::from_iter((0..len).map(|i| (i, (i + 1) % len, 100_000))), len);
    for &(leads_out, abreast, links) in dead_ends {
        let tie = |place| {
            if leads_out { (place / abreast, first + place) } else { (first + place, place / abreast) }
        };
        debts.extend((0..len * abreast).map(tie).map(|(from, to)| (from, to, 400_000)));
        for place in 0..(len - 1) * abreast {
            let next = first + (place / abreast + 1) * abreast;
            debts.extend((0..links).map(|step| (first + place, next + (place + step) % abreast, 400_000)));
        }
        first += len * abreast;
    }
    let row = |(from, to, cents): (u32, u32, u64)| {
        Row::new(names[from as usize], names[to as usize], random.u64(cents..cents + cents / 5))
    };
    debts.into_iter().map(row).collect()
}

#[test]
fn so_is_a_ring_beside_a_chain() {
    let (share, _) = share(ring_beside_dead_ends(200, 1, 0, 1), Mode::Fixed);
    assert!(share >= 0.999, "{share}");
}

#[test]
fn so_is_one_between_chains() {
    let (share, _) = share(ring_beside_dead_ends(250, 3, 3, 1), Mode::Fixed);
    assert!(share >= 0.999, "{share}");
}

#[test]
fn so_is_one_beside_a_wide_band() {
    let (share, _) = share(ring_beside_dead_ends(300, 4, 0, 2), Mode::Fixed);
    assert!(share >= 0.999, "{share}");
}

#[test]
fn so_is_one_between_two_bands() {
    let (share, _) = share(ring_beside_dead_ends(200, 2, 2, 2), Mode::Fixed);
    assert!(share >= 0.999, "{share}");
}

/// Four bands lead out of it, and four into it.
#[test]
fn so_is_one_between_several_dead_ends() {
    let dead_ends = [[(true, 2, 2); 4], [(false, 2, 2); 4]].concat();
    let (share, _) = share(ring_beside(200, &dead_ends), Mode::Fixed);
    assert!(share >= 0.999, "{share}");
}

/// The same, but the bands on each side go on in one chain of 1,100 firms.
#[test]
fn so_is_one_between_very_long_ones() {
    const LEN: u32 = 150;
    const TAIL: u32 = 1100;
    let dead_ends = [[(true, 2, 2); 4], [(false, 2, 2); 4]].concat();
    let (mut rows, firms) = (ring_beside(LEN, &dead_ends), 17 * LEN);
    let (out, into) = (firms, firms + TAIL);
    for firm in 0..firms {
        if rows.iter().all(|row| row.debtor != firm) {
            rows.push(Row::new(firm, out, 400_000));
        }
        if rows.iter().all(|row| row.creditor != firm) {
            rows.push(Row::new(into + TAIL - 1, firm, 400_000));
        }
    }
    let links = [out, into].into_iter().flat_map(|first| first..first + TAIL - 1);
    rows.extend(links.map(|firm| Row::new(firm, firm + 1, 400_000)));
    let (share, _) = share(rows, Mode::Fixed);
    assert!(share >= 0.999, "{share}");
}

/// A market, and twice as many firms in a band. Their giant debts all point one way, so each circle through them also
/// passes through the market's small ones.
fn band_of_giants(honest: u32) -> Vec<Row> {
    let mut random = Rng::with_seed(1);
    let mut rows = Recipe::plain(Kind::Uniform, honest, 5 * honest as usize, 1).generate().rows().to_vec();
    let market = rows.clone();
    for firm in honest..3 * honest {
        let ahead = [1, 2, 4].map(|step| firm + step).into_iter().filter(|&to| to < 3 * honest);
        rows.extend(ahead.map(|to| Row::new(firm, to, MAX_AMOUNT_CENTS >> random.u32(..20))));
        let [one, other] = [(); 2].map(|()| market[random.usize(..market.len())]);
        rows.extend([Row::new(one.creditor, firm, 100_000), Row::new(firm, other.debtor, 100_000)]);
    }
    rows
}

#[test]
fn so_are_the_circles_through_a_band_of_giants_of_any_size() {
    let (share, _) = share(band_of_giants(42), Mode::Fixed);
    assert!(share >= 0.999, "{share}");
}

#[test]
fn so_are_those_through_a_longer_one() {
    let (share, _) = share(band_of_giants(300), Mode::Fixed);
    assert!(share >= 0.999, "{share}");
}

#[test]
fn so_is_a_tangle_of_accounts_beyond_44_bits() {
    let links = (2..6).flat_map(|between| [(1, between), (between, 0)]).chain([(0, 1); 4]);
    let rows = links.flat_map(|(from, to)| [Row::new(from, to, MAX_AMOUNT_CENTS); 48]);
    let (share, _) = share(rows.collect(), Mode::Fixed);
    assert!(share >= 0.999, "{share}");
}

/// Forty firms, each of which owes three others from 10 to 80 of the largest invoices.
#[test]
fn so_is_a_larger_one() {
    let (mut random, mut rows) = (Rng::with_seed(1), Vec::new());
    for from in (0..40).flat_map(|firm| [firm; 3]) {
        let row = Row::new(from, (from + random.u32(1..40)) % 40, MAX_AMOUNT_CENTS);
        rows.extend(vec![row; random.usize(10..=80)]);
    }
    let (share, _) = share(rows, Mode::Fixed);
    assert!(share >= 0.999, "{share}");
}

#[test]
fn so_is_a_tangle_of_accounts_beyond_53_bits() {
    let links = [(0, 1), (0, 1), (1, 2), (1, 3), (2, 0), (3, 0)];
    let rows = links.map(|(from, to)| Row::new(from, to, MAX_AMOUNT_CENTS)).repeat(9000);
    let (share, is_settled) = share(rows, Mode::Fixed);
    assert!(share >= 0.99 || !is_settled);
    assert!(share >= 0.999, "accounts beyond 53 bits clear {share}");
}

#[test]
fn until_optimal_clears_no_less_than_the_default() {
    let variations = Variations { any_size: true, ..Variations::default() };
    let rows = Recipe { variations, ..Recipe::plain(Kind::Plane, 600, 3600, 1) }.generate().rows().to_vec();
    let [fixed, until_optimal] =
        [Mode::Fixed, Mode::UntilOptimal { max_blocks: 0 }].map(|mode| share(rows.clone(), mode).0);
    assert!(until_optimal >= fixed, "{until_optimal} and {fixed}");
}

#[test]
fn a_night_that_lost_over_a_hundredth_is_not_settled() {
    for mode in [Mode::Fixed, Mode::UntilBalanced { max_blocks: 2 }] {
        for seed in 0..4 {
            let (share, is_settled) = share(two_ahead(100, seed), mode);
            assert!(share >= 0.99 || !is_settled, "{mode:?}, seed {seed}: {share}");
        }
    }
}

#[test]
fn deep_supply_chains_come_within_a_ten_thousandth() {
    let economy = Recipe::plain(Kind::Deep, 2000, 60_000, 3).generate();
    let (share, _) = share(economy.rows().to_vec(), Mode::Fixed);
    assert!(share >= 0.9999, "{share}");
}

#[test]
fn so_does_a_plane() {
    let variations = Variations { any_size: true, ..Variations::default() };
    let economy = Recipe { variations, ..Recipe::plain(Kind::Plane, 2000, 12_000, 8102) }.generate();
    let (share, _) = share(economy.rows().to_vec(), Mode::Fixed);
    assert!(share >= 0.9999, "{share}");
}

/// Each firm owes three others 10 to 80 of the largest invoices.
fn share_of_a_tangle_of_giants(firms: u32) -> f64 {
    let mut random = Rng::with_seed(1);
    let mut rows = Vec::new();
    for debtor in (0..firms).flat_map(|firm| [firm; 3]) {
        let creditor = (debtor + random.u32(1..firms)) % firms;
        rows.extend(vec![Row::new(debtor, creditor, MAX_AMOUNT_CENTS); random.usize(10..=80)]);
    }
    share(rows, Mode::Fixed).0
}

#[test]
fn a_subtree_can_be_further_from_balance_than_any_book_can_hold() {
    let share = share_of_a_tangle_of_giants(1000);
    assert!(share >= 0.9999, "{share}");
}

#[test]
fn two_thousand_firms_that_all_owe_giant_sums_are_cleared() {
    let share = share_of_a_tangle_of_giants(2000);
    assert!(share >= 0.999, "{share}");
}

/// Each firm of a cube has a debt of one cent, in either direction, with each of its six neighbours.
fn share_of_a_lattice(side: u32, seed: u64) -> f64 {
    let firms = side.pow(3);
    let mut random = Rng::with_seed(seed);
    let row = |place: u32| {
        let mut ends = [place / 3, (place / 3 + side.pow(place % 3)) % firms];
        random.shuffle(&mut ends);
        Row::new(ends[0], ends[1], 1)
    };
    share((0..3 * firms).map(row).collect(), Mode::Fixed).0
}

#[test]
fn a_lattice_of_single_cents_is_cleared() {
    let share = share_of_a_lattice(16, 1);
    assert!(share >= 0.999, "{share}");
}

#[test]
fn so_is_one_with_a_side_of_24() {
    let share = share_of_a_lattice(24, 1);
    assert!(share >= 0.999, "{share}");
}

#[test]
fn so_is_a_large_lattice() {
    for seed in 1..=8 {
        let share = share_of_a_lattice(24, seed);
        assert!(share >= 0.999, "a large lattice of cents cleared {share}");
    }
}

#[test]
fn a_lattice_of_cents_comes_within_a_hundred_thousandth() {
    for seed in 1..=8 {
        let share = share_of_a_lattice(24, seed);
        assert!(share >= 0.99999, "a lattice of cents clears {share} in draw {seed}");
    }
}
