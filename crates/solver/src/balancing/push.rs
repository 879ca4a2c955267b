//! How much each firm sends to its parent.
//!
//! In a sweep, a firm would send its own excess plus all that its children send, within its link's bounds. That
//! recurrence is as deep as the forest, so it is solved by a few Jacobi iterations, called *looks*. Each is
//! one sum over all subtrees, and corrects the links below which the look before was right.

use gridlock_circuit::{Abort, Bits, Int, Machine};
use gridlock_graph::Forest;

use super::flows::Flows;
use crate::labels::Direction;

/// Sums over subtrees have so many bits more than a capacity, with their sign. One that outgrew them would wrap
/// around. That would misguide the links above it, which still keep to their bounds.
const SPARE_BITS: usize = 3;
pub const LOOKS: usize = 2;

/// Each link carries its subtree's surplus, as far as it can. What it cannot is left at its two ends, with opposite signs.
/// So the sweeps need only find a short way round.
pub fn subtree_surpluses(machine: &mut Machine, tree: &Forest, flows: &Flows) -> Result<Int, Abort> {
    let [ahead, back] = flows.bounds(tree, Direction::Surplus);
    let wish = tree.subtree_sums(machine, &wrapped(&flows.surplus, &ahead))?;
    Ok(clamp(&wish, &-&back, &ahead))
}

/// The excess that goes up each link in a sweep. It is between zero and `most`, however wrong the looks are.
pub fn amounts(machine: &mut Machine, forest: &Forest, excess: &Int, most: &Int) -> Result<Int, Abort> {
    let excess = wrapped(excess, most);
    let zero = Int::constant(excess.span(), 0);

    // What each firm adds to what it gets from its children. The sum of that over its descendants is what it gets.
    let mut added = clamp(&excess, &zero, most);
    for _ in 1..LOOKS {
        let inflow = forest.descendant_sums(machine, &wrapped(&added, most))?;
        let (lowest, highest) = (-&inflow, most - &inflow);
        // A negative inflow is an error of the last look, which is not to be made up for. Both cases are worked
        // out side by side, since its sign comes last.
        let is_error = inflow.is_negative();
        let is_under = is_error.choose(&excess.is_negative(), &excess.is_below(&lowest));
        added = choose_among(
            &excess,
            (is_under, &lowest.when(&!is_error)),
            (highest.is_below(&excess), &highest),
        );
    }
    let wish = forest.descendant_sums(machine, &wrapped(&added, most))? + &excess;
    Ok(clamp(&wish, &zero, most))
}

fn wrapped(value: &Int, capacity: &Int) -> Int {
    let magnitude = capacity.bits().len() + SPARE_BITS - 1;
    value.assume_range(-1 << magnitude..=(1 << magnitude) - 1)
}

/// Both comparisons run side by side. `low` must not exceed `high`.
fn clamp(value: &Int, low: &Int, high: &Int) -> Int {
    choose_among(value, (value.is_below(low), low), (high.is_below(value), high))
}

/// Either bound where its condition is set, and elsewhere the value.
fn choose_among(value: &Int, (is_under, low): (Bits, &Int), (is_over, high): (Bits, &Int)) -> Int {
    Int::select([
        (&is_under, low.clone()),
        (&is_over, high.clone()),
        (&!(&is_under ^ &is_over), value.clone()),
    ])
}
