//! How much each firm sends to its parent.
//!
//! In a sweep, a firm would send its own excess plus all that its children send, within its link's bounds. That
//! recurrence is as deep as the forest. So each firm assumes that it gets what those below it can send of their own excess,
//! which is one sum over all subtrees. Where a link in between is full, later sweeps make up for it.

use gridlock_circuit::{Abort, Int, Machine};
use gridlock_graph::Forest;

use super::flows::Flows;
use crate::labels::Direction;

/// Sums over subtrees have so many bits more than a capacity, with their sign. One that outgrew them would wrap
/// around. That would misguide the links above it, which still keep to their bounds.
const SPARE_BITS: usize = 3;

/// Each link carries its subtree's surplus, as far as it can. What it cannot is left at its two ends, with opposite signs.
/// So the sweeps need only find a short way round.
pub fn subtree_surpluses(machine: &mut Machine, tree: &Forest, flows: &Flows) -> Result<Int, Abort> {
    let [ahead, back] = flows.bounds(tree, Direction::Surplus);
    let wish = tree.subtree_sums(machine, &wrapped(&flows.surplus, &ahead))?;
    Ok(clamp(&wish, &-&back, &ahead))
}

/// The excess that goes up each link in a sweep. It is between zero and `most`, however wrong the sums are.
pub fn amounts(machine: &mut Machine, forest: &Forest, excess: &Int, most: &Int) -> Result<Int, Abort> {
    let excess = wrapped(excess, most);
    let zero = Int::constant(excess.span(), 0);
    let added = clamp(&excess, &zero, most);
    let wish = forest.descendant_sums(machine, &wrapped(&added, most))? + &excess;
    Ok(clamp(&wish, &zero, most))
}

fn wrapped(value: &Int, capacity: &Int) -> Int {
    let magnitude = capacity.bits().len() + SPARE_BITS - 1;
    value.assume_range(-1 << magnitude..=(1 << magnitude) - 1)
}

/// Both comparisons run side by side. `low` must not exceed `high`.
fn clamp(value: &Int, low: &Int, high: &Int) -> Int {
    let is_under = value.is_below(low);
    let is_over = high.is_below(value);
    Int::select([
        (&is_under, low.clone()),
        (&is_over, high.clone()),
        (&!(&is_under ^ &is_over), value.clone()),
    ])
}
