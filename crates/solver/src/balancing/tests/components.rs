//! Firms that no debts connect do not share a failure.

use gridlock_book::Side::Payable;

use super::{BalanceSchedule, Case};

const FIRMS: usize = 40;

/// Two components, whose flows are off by these shares. The second has circles of so many bits.
fn two_components(errors: [f64; 2], bits: u32) -> Case {
    let (mut case, random) = (Case::default(), &mut fastrand::Rng::with_seed(4));
    case.add_circles(FIRMS, 20, errors[0], random);
    case.add_circles(FIRMS, bits, errors[1], random);
    case
}

fn of_first_component(case: &Case, flow: &[i64]) -> Vec<i64> {
    case.model().arcs[Payable].iter().filter(|arc| arc.firm < FIRMS).map(|arc| flow[arc.account]).collect()
}

/// One round of splitting keeps only what pairs of firms owe each other.
fn assert_first_component_is_not_split(case: &Case) {
    let (flow, was_split) =
        case.balance(&BalanceSchedule { sweeps: 0, split_rounds: 1, ..case.schedule() }, 2, false);
    assert!(was_split);
    assert!(of_first_component(case, &flow) == of_first_component(case, &case.model().flow));
}

#[test]
fn a_component_that_balances_is_not_split_with_one_that_does_not() {
    assert_first_component_is_not_split(&two_components([0.0, 0.9], 20));
}

#[test]
fn nor_is_it_if_the_tree_does_not_span_the_other() {
    let mut case = Case { stray: Some(2 * FIRMS), ..two_components([0.0, 0.9], 20) };
    case.price.push(0);
    case.debts.push((2 * FIRMS, FIRMS, 1));
    case.flow.push(0);
    assert_first_component_is_not_split(&case);
}

#[test]
fn a_component_is_swept_alike_whatever_the_imbalance_of_another() {
    let [beside_cents, beside_giants] = [4, 50].map(|bits| {
        let case = two_components([0.2, 0.9], bits);
        of_first_component(&case, &case.balance(&case.schedule(), 1, false).0)
    });
    assert!(beside_cents == beside_giants);
}
