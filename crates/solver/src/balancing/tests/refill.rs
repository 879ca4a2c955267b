//! Small firms whose circles pass through giants that the sweeps cannot balance.

use gridlock_book::Side::Payable;

use super::{BalanceSchedule, Case};

const SMALL_FIRMS: usize = 150;
const GIANTS: usize = 60;

/// The giants' flows are off by up to a half. Those of the small firms balance, and 100 of their circles visit two giants.
fn small_firms_tied_to_giants(seed: u64) -> Case {
    let (mut case, random) = (Case::default(), &mut fastrand::Rng::with_seed(seed));
    case.add_circles(SMALL_FIRMS, 14, 0.0, random);
    case.add_circles(GIANTS, 39, 0.5, random);
    for _ in 0..100 {
        let small = random.choose_multiple(0..SMALL_FIRMS, 2);
        let circle = [small, random.choose_multiple(SMALL_FIRMS..SMALL_FIRMS + GIANTS, 2)].concat();
        let cents = random.i64(1..1 << 14);
        case.debts.extend((0..4).map(|i| (circle[i], circle[(i + 1) % 4], cents)));
        case.flow.extend([cents; 4]);
    }
    case
}

/// One sweep comes before the splitting, and so many after it.
fn balance(case: &Case, refill_sweeps: usize) -> Vec<i64> {
    let schedule = BalanceSchedule { sweeps: 1, first_cycle: 1, refill_sweeps, ..case.schedule() };
    let (flow, was_split) = case.balance(&schedule, 2, true);
    assert!(was_split);
    flow
}

fn of_small_firms(case: &Case, flow: &[i64]) -> f64 {
    let payables = case.model().arcs[Payable].clone();
    payables.iter().filter(|arc| arc.firm < SMALL_FIRMS).map(|arc| flow[arc.account]).sum::<i64>() as f64
}

#[test]
fn small_firms_get_back_what_the_splitting_drops_for_giants() {
    for seed in 1..=3 {
        let case = small_firms_tied_to_giants(seed);
        let [split, refilled] = [0, case.schedule().refill_sweeps].map(|sweeps| {
            of_small_firms(&case, &balance(&case, sweeps)) / of_small_firms(&case, &case.model().flow)
        });
        assert!(split < 0.95 && refilled > 0.999, "{split} and {refilled} in draw {seed}");
    }
}

/// One round of splitting keeps only what pairs of firms owe each other.
#[test]
fn giant_circles_that_did_not_close_are_put_back_beside_a_small_imbalance() {
    let (mut case, random) = (Case::default(), &mut fastrand::Rng::with_seed(1));
    case.add_circles(SMALL_FIRMS, 14, 0.05, random);
    case.debts.extend((0..50).map(|firm| (firm, (firm + 1) % 50, 1 << 39)));
    case.flow.extend([1 << 38; 50]);
    let schedule = BalanceSchedule { sweeps: 1, first_cycle: 1, split_rounds: 1, ..case.schedule() };
    let (flow, was_split) = case.balance(&schedule, 1, false);
    assert!(!was_split && flow.iter().sum::<i64>() > 49 << 38);
}

#[test]
fn where_the_last_cycle_fails_the_splitting_counts() {
    let mut case = Case::default();
    case.add_circles(SMALL_FIRMS, 20, 0.9, &mut fastrand::Rng::with_seed(1));
    assert!(balance(&case, 1) == balance(&case, 0));
}
