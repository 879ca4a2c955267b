//! The scaling of a Newton step, in logarithms: each account's barrier, dual slack and weight.
//!
//! A primal-dual method gives an account the weight room / slack, and pulls it off its bound by μ / room. We depart
//! from it in that μ is each account's own, in proportion to the lesser of the largest rooms at its two firms. So no size is
//! shared by the whole economy.

use gridlock_book::Side::{Payable, Receivable};
use gridlock_circuit::{Abort, Bits, Int, Machine};
use gridlock_graph::{Graph, Sides};

use super::schedule::{HEAVIEST, PRICE_FRACTION, Rule, SUMMED_WEIGHTS, TINY_SIZE};
use crate::numbers::{at_least, at_most, largest, log, low, plus};

/// Each payable's new scale. Both scales are logarithms, and `room_bits` is one in whole bits.
pub fn rescale(
    machine: &mut Machine,
    graph: &Graph,
    rule: &Rule,
    size: &Int,
    scale: &Int,
    room_bits: &Sides<Int>,
) -> Result<Int, Abort> {
    let widest = Sides::from_fn(|side| largest(graph, side, &room_bits[side]));
    let widest = widest[Payable].pipelined_max(&widest[Receivable]);
    let at_debtor = graph.accounts(Payable).spread(&widest);
    let at_creditor = graph.of_creditors(machine, &widest)?;
    let narrower = &at_debtor.min(&at_creditor) << 2;
    let least = at_least(&plus(scale, -rule.scale_fall), rule.least_scale);
    Ok(plus(&narrower, rule.scale_over).max(&least).min(size).assume_range(0..=*size.range().end()))
}

/// The slack follows the size of the gain, but falls slowly. Also returns the place of the gain's highest bit.
pub fn follow_gain(rule: &Rule, slack: &Int, gain: &Int, is_full: &Bits) -> (Int, Int) {
    let size = log(&gain.magnitude());
    let leads_inward = !(gain.is_negative() ^ is_full);
    let outward = Int::constant(gain.span(), -4 * PRICE_FRACTION as i128);
    let offset = Int::choose(&leads_inward, &plus(&outward, -rule.inward), &outward);
    ((&size + offset).max(&plus(slack, -rule.slack_fall)), &size >> 2)
}

/// The slack is at least the step's floor, and twice what the barrier is at the far bound.
pub fn floor_slack(rule: &Rule, slack: &Int, scale: &Int, size: &Int) -> Int {
    let below_size = (scale - size).assume_range(-size.range().end()..=0);
    let [usual, of_tiny] =
        [rule.least_slack, rule.least_tiny_slack].map(|floor| Int::constant(size.span(), floor.into()));
    let is_tiny = size.is_below(&Int::constant(size.span(), TINY_SIZE.into()));
    plus(&below_size, rule.barrier + 4).max(&slack.max(&Int::choose(&is_tiny, &of_tiny, &usual)))
}

/// In bits, room over slack. It is zero only where `size` is.
pub fn weight(rule: &Rule, room: &Int, slack: &Int, size: &Int) -> Int {
    let bits = &(plus(room, rule.boost + 2 + 4 * rule.weight_fraction) - slack) >> 2;
    clamped(&bits, &size.is_nonzero())
}

/// The nearest weight to so many bits.
pub fn clamped(bits: &Int, exists: &Bits) -> Int {
    at_most(&at_least(bits, 1), HEAVIEST).when(exists)
}

/// In bits, each firm's total weight over its gain: the diagonal of the Laplacian, as a Jacobi step divides by it.
pub fn firm_divisor(graph: &Graph, rule: &Rule, weight: &Sides<Int>) -> Int {
    let heaviest = Sides::from_fn(|side| largest(graph, side, &weight[side]));
    let heaviest = heaviest[Payable].pipelined_max(&heaviest[Receivable]);
    let gap_bits = SUMMED_WEIGHTS.ilog2() as usize;
    let totals = Sides::from_fn(|side| {
        let gap = graph.accounts(side).spread(&heaviest) - &weight[side];
        let gap = gap.assume_range(0..=HEAVIEST.into());
        let mut power = low(&gap, gap_bits).one_hot(&!gap.overflows(gap_bits));
        power.reverse();
        graph.accounts(side).sum(&Int::unsigned(&power).assume_range(0..=1 << (SUMMED_WEIGHTS - 1)))
    });
    let total = log(&(&totals[Payable] + &totals[Receivable]));
    let offset = 2 - rule.firm_gain - 4 * (SUMMED_WEIGHTS as i32 - 1);
    (&(total + plus(&(&heaviest << 2), offset)) >> 2).positive_part()
}
