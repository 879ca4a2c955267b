//! The firms' prices, which follow their [steps](super::steps) with momentum (Polyak, 1964).

use gridlock_book::Side::Payable;
use gridlock_circuit::{Abort, Int, Machine};
use gridlock_graph::Graph;

use super::schedule::{GAIN_BITS, GAIN_FRACTION, PRICE_BITS, PRICE_FRACTION};
use super::steps::Step;
use crate::numbers::{complemented_when, wrapped};

/// Each payable's gain: 1, plus its creditor's price, less its debtor's. That is its reduced cost, negated.
pub fn gains(machine: &mut Machine, graph: &Graph, prices: &Int) -> Result<Int, Abort> {
    let prices = prices >> (PRICE_FRACTION - GAIN_FRACTION);
    let less_one = wrapped(&prices.plus(-(1 << GAIN_FRACTION)), GAIN_BITS);
    let gain = graph.of_creditors(machine, &prices)? - graph.accounts(Payable).spread(&less_one);
    Ok(wrapped(&gain, GAIN_BITS))
}

/// Some `eighths` of the last move of each price, and its steps.
pub fn velocity(last: &Int, eighths: i32, own: &Step, steps_from_above: &Int) -> Int {
    let steps = steps_from_above.add_with_carry(&complemented_when(&own.length, &own.falls), &own.falls);
    wrapped(&steps.plus_rounded(&times(last, eighths), 3), PRICE_BITS)
}

/// The product with a public number from 0 to 7.
fn times(value: &Int, factor: i32) -> Int {
    match factor {
        7 => (value << 3) - value,
        _ => value.times(&Int::constant(value.span(), factor.into())),
    }
}
