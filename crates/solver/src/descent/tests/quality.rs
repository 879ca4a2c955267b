//! What the schedules clear, and that no firm's debts steer those of firms that it has nothing to do with.

use rayon::prelude::*;

use super::super::DescentSchedule;
use super::measurements::total_and_imbalance;
use super::model::Network;
use super::plain_trees::settled;
use super::{Debts, descended, network, random_debts, schedule};
use crate::Census;

/// A flow is optimal if it balances and no cycle gains, so that longest paths come to rest.
fn is_optimal(network: &Network, flow: &[i64]) -> bool {
    let mut gained = vec![0; network.firms];
    let mut relax = |_| {
        let before = gained.clone();
        for ((from, to), (&flow, &capacity)) in network.ends().zip(flow.iter().zip(&network.capacity)) {
            if flow < capacity {
                gained[to] = gained[to].max(gained[from] + 1);
            }
            if flow > 0 {
                gained[from] = gained[from].max(gained[to] - 1);
            }
        }
        gained == before
    };
    network.imbalance(flow.iter().copied()).iter().all(|&sum| sum == 0) && (0..=network.firms).any(&mut relax)
}

/// How many of 200 economies of up to `most_firms` are not cleared exactly.
fn inexact(most_firms: usize, debts: impl Fn(usize, &mut fastrand::Rng) -> Debts) -> usize {
    let is_inexact = |&seed: &u64| {
        let random = &mut fastrand::Rng::with_seed(seed);
        let firms = random.usize(6..=most_firms);
        let debts = debts(firms, random);
        let network = &network(firms, &debts);
        !is_optimal(network, &settled(network, &schedule(firms, &debts), seed))
    };
    (0..200).filter(is_inexact).count()
}

#[test]
fn small_random_nights_are_exact_99_times_in_100() {
    let debts = |firms: usize, random: &mut fastrand::Rng| {
        random_debts(firms, random.usize(firms..8 * firms), 7..random.u32(8..40), random.u64(..))
    };
    assert_eq!(inexact(16, debts), 0);
    assert!(inexact(128, debts) <= 2);
}

/// A start near the capacities lost up to a fifth of these: the giants took all steps to fall.
#[test]
fn small_rings_are_exact_beside_giants_that_lead_nowhere() {
    let debts = |firms: usize, random: &mut fastrand::Rng| {
        let mut debts = vec![(firms - 1, 0, random.i64(100..1000))];
        for debtor in 0..firms - 1 {
            debts.push((debtor, debtor + 1, random.i64(10_000..1_000_000)));
            debts.extend((debtor + 3 < firms).then(|| (debtor, debtor + 3, 1 << random.u32(20..47))));
        }
        debts.sort();
        debts
    };
    assert_eq!(inexact(128, debts), 0);
}

/// The firms of `first` and then those of `second`.
fn side_by_side(first: &Debts, firms: usize, second: &Debts) -> Debts {
    let second = second.iter().map(|&(debtor, creditor, cents)| (firms + debtor, firms + creditor, cents));
    first.iter().copied().chain(second).collect()
}

/// So giants coarsen nobody's unit, and a firm's setoffs do not show the scale of the others.
#[test]
fn a_part_descends_alike_whatever_the_others_owe() {
    // Equal debts have many optima, and the choice among them would show any influence.
    let tangle =
        Vec::from_iter(random_debts(20, 80, 0..1, 1).into_iter().map(|(from, to, _)| (from, to, 1 << 52)));
    let market = random_debts(20, 80, 8..20, 2);
    let flows = |own: &Debts, shift: u32, is_first: bool| {
        let other = random_debts(30, 150, 0..8, 3).into_iter();
        let mut other = Vec::from_iter(other.map(|(from, to, cents)| (from, to, cents << shift)));
        // The width of the capacities is public, and must be the same.
        other[0].2 = 1 << 52;
        let debts = if is_first { side_by_side(own, 20, &other) } else { side_by_side(&other, 30, own) };
        let flow = descended(50, &debts, &schedule(50, &debts), 1).flow;
        let accounts = own.len() + 20;
        if is_first { flow[..accounts].to_vec() } else { flow[flow.len() - accounts..].to_vec() }
    };
    assert_eq!(flows(&tangle, 4, true), flows(&tangle, 20, true));
    assert_eq!(flows(&market, 0, false), flows(&market, 44, false));
}

/// A hub owes and is owed 2^60 cents, which is more than an imbalance can hold. It and its ring owe firms of a market.
#[test]
fn a_firm_too_large_for_the_sums_does_not_harm_its_neighbours() {
    let market = random_debts(200, 1500, 10..20, 1);
    let giant = (1 << 53) - 1;
    let spokes = (1..=256).flat_map(|spoke| match spoke % 2 {
        0 => [(0, spoke, giant), (spoke, spoke - 1, giant >> (spoke % 5))],
        _ => [(spoke, 0, giant), (spoke, spoke % 256 + 1, giant >> 9)],
    });
    let mut debts = side_by_side(&market, 200, &spokes.collect());
    debts.extend((200..457).map(|colluder| (colluder, colluder % 200, 100_000)));
    debts.sort();
    let [alone, attacked] = [(200, &market), (457, &debts)].map(|(firms, debts)| {
        let network = &network(firms, debts);
        let flow = settled(network, &schedule(firms, debts), 0);
        let imbalance = network.imbalance(flow.iter().copied());
        assert!(imbalance[..200].iter().all(|&sum| sum == 0));
        network.ends().zip(flow).filter(|&((debtor, _), _)| debtor < 200).map(|(_, flow)| flow).sum::<i64>()
    });
    assert!(attacked >= alone - alone / 100_000, "{attacked} of {alone}");
}

/// The one exception is the first night that need not be exact to the cent.
#[test]
fn a_larger_night_never_gets_a_shorter_descent() {
    let counts = |firms: usize| {
        let schedule = DescentSchedule::for_census(Census { firms, accounts: 30 * firms });
        let steps = 0..schedule.steps;
        let rounds = steps.clone().filter_map(|step| schedule.mend(step)).map(|mend| mend.rounds).sum();
        let samples = steps.map(|step| schedule.rule(step, 50).probe.samples).sum();
        [schedule.steps, schedule.total_iterations(), rounds, samples, schedule.tightenings]
    };
    for firms in (1..5000).chain((13..22).map(|bits| 1 << bits)).filter(|&firms| firms != 128) {
        assert!(counts(firms).iter().zip(counts(firms + 1)).all(|(&small, large)| small <= large), "{firms}");
    }
}

/// Each firm owes the next two. Its bottleneck's gain is about its length, and must move as the flows change.
#[test]
fn a_circle_of_100_000_firms_comes_to_rest() {
    const FIRMS: usize = 100_000;
    let mut random = fastrand::Rng::with_seed(1);
    let debt = |i: usize| (i / 2, (i / 2 + 1 + i % 2) % FIRMS, random.i64(40_000..200_000));
    let debts = Vec::from_iter((0..2 * FIRMS).map(debt));
    let network = &network(FIRMS, &debts);
    let [one, other] = [1, 2].map(|seed| {
        let [total, imbalance] = total_and_imbalance(network, &schedule(FIRMS, &debts), seed);
        assert!(imbalance == 0.0, "coins {seed} leave {imbalance} of {total} cents out of balance");
        total
    });
    // The least amount on every debt is a valid flow.
    assert!(one > 4e4 * debts.len() as f64 && (one - other).abs() < 1e-5 * one, "{one} and {other}");
}

/// Every second debt of a ring is owed back, and those pairs clear one debt more than the ring.
#[test]
fn a_gain_of_one_debt_is_found_on_a_circle_of_any_length() {
    for (firms, cents) in
        [(125, 1 << 22), (1001, 255), (5001, 1 << 32), (50_001, 1 << 22), (100_001, (1 << 40) - 1)]
    {
        let ring = (0..firms).map(|firm| (firm, (firm + 1) % firms, cents));
        let debts =
            Vec::from_iter(ring.clone().step_by(2).map(|(from, to, _)| (to, from, cents)).chain(ring));
        let [total, imbalance] = total_and_imbalance(&network(firms, &debts), &schedule(firms, &debts), 1);
        let lost = (firms + 1) as f64 - total / cents as f64;
        assert!(
            lost < 0.01 && imbalance == 0.0,
            "{firms} firms lose {lost} of a debt, and leave {imbalance}"
        );
    }
}

/// Two rings with rungs, whose debts follow a ruler's marks, as in `tied-ruler` of `tools/attacks.py`.
fn ruler(firms: usize, seed: u64) -> Debts {
    let (half, mut random) = (firms / 2, fastrand::Rng::with_seed(seed));
    let mut debts = Vec::new();
    for (upper, lower) in (0..half).zip(half..) {
        let (next, mut rung) = ((upper + 1) % half, [upper, lower]);
        random.shuffle(&mut rung);
        for ([from, to], mark) in [([upper, next], 1), ([lower, half + next], 7), (rung, 3)] {
            let depth = (upper + mark).trailing_zeros() as i32;
            let cents = 2.7e13 / 2.5_f64.powi(depth) * (1.0 + random.f64() / 10.0);
            debts.push((from, to, (cents as i64).min((1 << 40) - 1)));
        }
    }
    debts.sort();
    debts
}

/// Its giants are held back, and then need many steps to find their bottleneck. The sweeps would push what they leave out of
/// balance through honest firms.
#[test]
fn rulers_of_9000_giants_come_to_rest() {
    const FIRMS: usize = 9000;
    let imbalance = |seed| {
        let debts = ruler(FIRMS, seed);
        total_and_imbalance(&network(FIRMS, &debts), &schedule(FIRMS, &debts), seed)[1]
    };
    let imbalances: Vec<_> = (0..48).into_par_iter().map(imbalance).collect();
    assert!(imbalances.iter().all(|&cents| cents == 0.0), "{imbalances:?}");
}
