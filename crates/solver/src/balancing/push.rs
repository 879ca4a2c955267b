//! How much each firm sends to its parent.
//!
//! In a sweep, a firm would send its own excess plus all that its children send, within its link's bounds. That
//! recurrence is as deep as the forest. So each firm assumes that it gets what those below it can send of their own excess,
//! which is one sum over all subtrees. Where a link in between is full, later sweeps make up for it.

use gridlock_circuit::{Abort, Int, Machine};
use gridlock_graph::Forest;

use super::flows::Links;
use crate::numbers::wrapped;

/// Sums over subtrees have so many bits more than a firm's imbalance. One that outgrew them would wrap around. That would
/// misguide the links above it, which still keep to their bounds.
const SPARE_BITS: usize = 2;

/// Each link carries its subtree's surplus, as far as it can. What it cannot is left at its two ends, with opposite signs.
/// So the sweeps need only find a short way round.
pub fn subtree_surpluses(
    machine: &mut Machine,
    tree: &Forest,
    links: &Links,
    surplus: &Int,
) -> Result<Int, Abort> {
    let [ahead, back] = links.bounds();
    let wish = tree.subtree_sums(machine, &wrapped(surplus, surplus.bits().len() + SPARE_BITS))?;
    Ok(clamp(&wish, &-&back, &ahead))
}

/// The excess that goes up each link in a sweep. It is within the link's bounds, however wrong the sums are.
pub fn amounts(machine: &mut Machine, forest: &Forest, links: &Links, excess: &Int) -> Result<Int, Abort> {
    let [most, _] = &links.bounds();
    let zero = Int::constant(excess.span(), 0);
    let added = wrapped(&clamp(excess, &zero, most), excess.bits().len() + SPARE_BITS);
    let wish = forest.descendant_sums(machine, &added)? + excess;
    Ok(clamp(&wish, &zero, most))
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
    .assume_range(*low.range().start()..=*high.range().end())
}
