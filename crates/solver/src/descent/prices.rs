//! The firms' prices, which follow their [steps](super::steps) with momentum (Polyak, 1964).

use gridlock_book::Side::Payable;
use gridlock_circuit::{Abort, Int, Machine};
use gridlock_graph::Graph;

use super::schedule::{PRICE_BITS, PRICE_FRACTION, Rule};
use crate::numbers::wrapped;

/// Each payable's gain: 1, plus its creditor's price, less its debtor's. That is its reduced cost, negated.
pub fn gains(machine: &mut Machine, graph: &Graph, prices: &Int) -> Result<Int, Abort> {
    let less_one = wrapped(&prices.plus(-(1 << PRICE_FRACTION)), PRICE_BITS);
    let gain = graph.of_creditors(machine, prices)? - graph.accounts(Payable).spread(&less_one);
    Ok(wrapped(&gain, PRICE_BITS))
}

/// The prices, with some eighths of their change since `earlier` repeated.
pub fn extrapolate(rule: &Rule, prices: &Int, earlier: &Int) -> Int {
    let change = wrapped(&(prices - earlier), PRICE_BITS);
    wrapped(&(prices + (&times(&change, rule.lead) >> 3)), PRICE_BITS)
}

/// Some `eighths` of the last move of each price, and its steps.
pub fn velocity(last: &Int, eighths: i32, own_step: &Int, steps_from_above: &Int) -> Int {
    wrapped(&(own_step.plus_rounded(&times(last, eighths), 3) + steps_from_above), PRICE_BITS)
}

/// The product with a public number from 0 to 7.
fn times(value: &Int, factor: i32) -> Int {
    match factor {
        7 => (value << 3) - value,
        _ => value.times(&Int::constant(value.span(), factor.into())),
    }
}
