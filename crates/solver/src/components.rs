//! Choices that each connected component makes for itself, so that firms which no debts connect do not affect each other.
//!
//! Each of two valid flows is valid in every component. The components are the trees of the spanning forest.

use gridlock_book::Side::Payable;
use gridlock_circuit::{Abort, Bits, Int, Machine};
use gridlock_graph::Forest;

/// Where the sum of some numbers is below zero.
pub struct Negative {
    /// For each payable, whether it is so in its component. All accounts with a debt at one firm have the same answer.
    pub in_component: Bits,
    /// A scalar: whether it is so in the whole economy.
    pub overall: Bits,
}

/// Adds up a number of each firm.
///
/// Nothing proves that the forest spans every component. So if a debt joins two trees whose answers differ, all take the
/// answer of the whole economy.
pub fn where_negative(machine: &mut Machine, forest: &Forest, values: &Int) -> Result<Negative, Abort> {
    let graph = forest.graph();
    let overall = machine.defer(|machine| {
        let overall = machine.total(values)?.is_negative();
        machine.schedule_early(std::slice::from_ref(&overall));
        Ok::<_, Abort>(overall)
    })?;
    let in_tree = is_negative_in_tree(machine, forest, values)?;
    let of_debtors = graph.accounts(Payable).spread_bits(&in_tree);
    let of_creditors = graph.of_creditors(machine, &Int::from(&in_tree))?.bit(0);
    let is_disputed = machine.any(&((&of_debtors ^ of_creditors) & graph.capacity(Payable).is_nonzero()))?;
    let span = of_debtors.span();
    Ok(Negative { in_component: is_disputed.fill(span).choose(&overall.fill(span), &of_debtors), overall })
}

/// For each firm, whether the sum over its tree is below zero.
pub fn is_negative_in_tree(machine: &mut Machine, forest: &Forest, values: &Int) -> Result<Bits, Abort> {
    let firms = values.span().len() as i128;
    let sums =
        values.assume_range(firms * values.range().start().min(&0)..=firms * values.range().end().max(&0));
    let at_roots = forest.subtree_sums(machine, &sums)?.is_negative() & !forest.has_parent();
    Ok(forest.ancestor_xors(machine, &Int::from(&at_roots))?.bit(0))
}
