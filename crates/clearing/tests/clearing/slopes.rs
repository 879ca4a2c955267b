//! Nets with amounts of very different sizes that the descent does not serve. A search found each of them.
//! See `journal/interior-point/a-start-that-follows-the-amounts.md`.

use fastrand::Rng;
use gridlock_economies::Row;

use crate::plugs::{Debts, share_beside_a_net, share_of_the_optimum};

/// The value at a share of the way along these evenly spaced corners.
fn along(corners: &[f64], share: f64) -> f64 {
    let place = share * (corners.len() - 1) as f64;
    let before = place as usize;
    corners[before] + place.fract() * (corners[before + 1] - corners[before])
}

/// Half as much again still fits an invoice.
fn cents(bits: f64) -> u64 {
    (bits.exp2() as u64).clamp(1, (1 << 41) / 3)
}

/// As many as take a debt of this size to the cap, if it is beyond.
fn invoices(from: u32, to: u32, bits: f64) -> Debts {
    vec![(from, to, cents(bits)); if bits > 40.0 { 3 } else { 1 }]
}

fn honest_share(debts: Debts) -> f64 {
    share_of_the_optimum(debts.into_iter().map(|(from, to, cents)| Row::new(from, to, cents)).collect())
}

/// The first firm owes most others, and most owe the last.
#[test]
#[should_panic(expected = "known bug: a fed line")]
fn a_fed_line_of_3000_firms_is_cleared() {
    for seed in 1..=3 {
        let mut random = Rng::with_seed(seed);
        let mut debts = vec![(2995, 5, cents(28.0))];
        for firm in 0..2999 {
            let bits = along(&[22.7, 31.1, 31.3, 20.8, 4.0, 17.8], f64::from(firm) / 3000.0);
            for _ in 0..6 {
                let ahead = if random.f64() < 0.066 { random.u32(1..39) } else { 1 };
                let (next, bits) = ((firm + ahead).min(2999), bits - 0.6 * random.f64());
                debts.push((firm, next, cents(bits)));
                debts.extend((random.f64() < 0.034).then_some((next, firm, cents(bits - 8.5))));
            }
            debts.push((0, random.u32(1..3000), cents(28.5 - random.f64())));
            debts.push((random.u32(..2999), 2999, cents(28.5 - random.f64())));
        }
        let share = honest_share(debts);
        assert!(share >= 0.999, "known bug: a fed line clears {share} in draw {seed}");
    }
}

/// A third of its debts are owed back a hundredfold, and most of its firms owe the last.
#[test]
#[should_panic(expected = "known bug: a drained funnel")]
fn a_drained_funnel_of_1000_colluders_leaves_honest_firms_99_per_cent() {
    for seed in 1..=3 {
        let mut random = Rng::with_seed(seed);
        let mut debts = Vec::from_iter((0..3).map(|firm| (999 - firm, firm, cents(13.0))));
        for firm in 0..999 {
            let share = f64::from(firm) / 1000.0;
            let bits = along(&[41.0, 30.4, 25.0, 41.8, 42.1, 23.5], share) + 2.0 * random.f64();
            for _ in 0..2 {
                let ahead = 1 + (6.0 * random.f64() * (60.0 * share).sin().abs().powi(3)) as u32;
                let next = (firm + ahead).min(999);
                debts.extend(invoices(firm, next, bits));
                if random.f64() < 0.36 {
                    debts.extend(invoices(next, firm, bits + 7.0));
                }
            }
            debts.extend((random.f64() < 0.89).then(|| (random.u32(..999), 999, cents(29.0))));
            debts.extend((random.f64() < 0.04).then(|| (0, random.u32(1..1000), cents(29.0))));
        }
        let share = share_beside_a_net(debts, 1000, 68, 31_000, seed, random);
        assert!(share >= 0.99, "known bug: a drained funnel leaves {share} in draw {seed}");
    }
}

/// Each firm owes six debts near the cap, most of them to firms nearby, and a few cents are owed back.
#[test]
#[should_panic(expected = "known bug: a chain of giants")]
fn a_chain_of_giants_around_which_only_cents_circulate_is_cleared() {
    for seed in 1..=3 {
        let mut random = Rng::with_seed(seed);
        let debt = |firm: u32| {
            let ahead = (1.23 * random.f64().powf(-1.8) - 0.23).min(2000.0) as u32;
            let fall = 4.5 * (f64::from(firm) / 400.0).sin().abs();
            Row::new(firm, (firm + ahead).min(1999), cents(42.9 - fall))
        };
        let mut rows = Vec::from_iter((0..1999).flat_map(|firm| [firm; 6]).map(debt));
        rows.extend([(); 4].map(|()| Row::new(random.u32(1990..2000), random.u32(..10), random.u64(18..36))));
        let share = share_of_the_optimum(rows);
        assert!(share >= 0.999, "known bug: a chain of giants clears {share} in draw {seed}");
    }
}

/// A tenth of the short debts near its crests are owed back, and fill long before its prices slope.
#[test]
#[should_panic(expected = "known bug: a plug with giant loops")]
fn a_plug_with_giant_loops_leaves_honest_firms_99_per_cent() {
    for seed in 1..=6 {
        let mut random = Rng::with_seed(seed);
        let mut debts = Vec::new();
        for place in (0..2499).flat_map(|place| [place; 7]) {
            let farthest = if random.f64() < 0.2 { 1675 } else { 3 };
            let ahead = random.u32(1..farthest);
            let fall = (9.0 * f64::from(place) / 2500.0 + 0.27).sin().abs();
            let (next, owed) = ((place + ahead).min(2499), cents(42.0 - 13.0 * fall));
            debts.push((place, next, owed));
            debts.extend((ahead < 3 && fall < 0.71 && random.f64() < 0.1).then_some((next, place, owed)));
        }
        let share = share_beside_a_net(debts, 2500, 308, 28_000, seed, random);
        assert!(share >= 0.99, "known bug: a plug with giant loops leaves {share} in draw {seed}");
    }
}

/// A small night's flows start high, and so above what passes its trough.
#[test]
#[should_panic(expected = "known bug: a small net")]
fn a_small_net_with_a_trough_is_cleared() {
    for seed in 1..=8 {
        let mut random = Rng::with_seed(seed);
        let mut debts = vec![(122, 5, cents(15.0))];
        for firm in (0..127).flat_map(|firm| [firm; 8]) {
            let farthest = if random.f64() < 0.44 { 92 } else { 3 };
            let next = (firm + random.u32(1..farthest)).min(127);
            let bits = along(&[36.6, 35.2, 18.0, 18.1, 41.9, 38.4], f64::from(next) / 128.0);
            debts.push((firm, next, cents(bits - random.f64())));
        }
        debts.extend([(); 38].map(|()| (0, random.u32(1..128), cents(32.5))));
        let share = honest_share(debts);
        assert!(share >= 0.999, "known bug: a small net clears {share} in draw {seed}");
    }
}
