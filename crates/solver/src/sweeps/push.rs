//! How much each firm sends to its parent.
//!
//! A firm would send its own excess plus all that its children send, within its arc's bounds. That
//! recurrence is as deep as the forest, so it is solved by a few Jacobi iterations, called *looks*. Each is
//! one sum over all subtrees, and corrects the arcs below which the look before was right.

use gridlock_circuit::{Abort, Bits, Int, Machine};
use gridlock_graph::Forest;

use super::wrapped;

/// Every amount is at most `most`, and at least `-most_back` or zero, however wrong the looks are.
pub fn amounts(
    machine: &mut Machine,
    forest: &Forest,
    excess: &Int,
    most: &Int,
    most_back: Option<&Int>,
    looks: usize,
) -> Result<Int, Abort> {
    let (firms, is_two_way) = (excess.span(), most_back.is_some());
    let least = most_back.map_or(Int::constant(firms, 0), |most_back| -most_back);
    let [excess, most, least] = forest.gather(machine, [excess, most, &least])?;
    let least = if is_two_way { least } else { Int::constant(least.span(), 0) };

    // What each firm adds to what it gets from its children. The sum of that over its descendants is what it gets.
    let mut added = clamp(&excess, &least, &most);
    for _ in 1..looks {
        let inflow = forest.descendant_sums(machine, &wrapped(&added))?;
        let (lowest, highest) = (&least - &inflow, &most - &inflow);
        added = match is_two_way {
            true => clamp(&excess, &lowest, &highest),
            // A negative inflow is an error of the last look, which is not to be made up for. Both cases are worked
            // out side by side, since its sign comes last.
            false => {
                let is_error = inflow.is_negative();
                let is_under = is_error.choose(&excess.is_negative(), &excess.is_below(&lowest));
                choose_among(
                    &excess,
                    (is_under, &lowest.when(&!is_error)),
                    (highest.is_below(&excess), &highest),
                )
            }
        };
    }
    let wish = wrapped(&(forest.descendant_sums(machine, &wrapped(&added))? + &excess));
    let amount = clamp(&wish, &least, &most).assume_range(*least.range().start()..=*most.range().end());
    Ok(amount.with_bits(&machine.regroup(amount.bits(), 0, firms)?))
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
