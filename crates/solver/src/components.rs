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
/// Nothing proves that the forest spans every component. So the trees that are only parts of one all count as one
/// component. No other tree is affected by that.
pub fn where_negative(machine: &mut Machine, forest: &Forest, values: &Int) -> Result<Negative, Abort> {
    let in_tree = machine.defer(|machine| is_negative_in_tree(machine, forest, values))?;
    machine.schedule_early(std::slice::from_ref(&in_tree));
    let is_part = has_debt_outside_tree(machine, forest)?;
    let totals = machine.totals(&[values.when(&is_part), values.clone()])?;
    let of_firms = is_part.choose(&totals[0].is_negative().fill(values.span()), &in_tree);
    let in_component = forest.graph().accounts(Payable).spread_bits(&of_firms);
    Ok(Negative { in_component, overall: totals[1].is_negative() })
}

/// For each firm, whether a debt joins its tree to another.
fn has_debt_outside_tree(machine: &mut Machine, forest: &Forest) -> Result<Bits, Abort> {
    let graph = forest.graph();
    let root = of_root(machine, forest, &Int::positions(&graph.firms))?;
    let differs = graph.accounts(Payable).spread(&root).xor(&graph.of_creditors(machine, &root)?);
    let joins = differs.is_nonzero() & graph.capacity(Payable).is_nonzero();
    let joins = graph.copy_to_reverse_arcs(machine, &Int::from(&joins))?;
    is_negative_in_tree(machine, forest, &-&Int::from(&graph.any(|side| joins[side].bit(0))))
}

/// For each firm, whether the sum over its tree is below zero.
pub fn is_negative_in_tree(machine: &mut Machine, forest: &Forest, values: &Int) -> Result<Bits, Abort> {
    let is_negative = sums_at_roots(machine, forest, values)?.is_negative();
    Ok(of_root(machine, forest, &Int::from(&is_negative))?.bit(0))
}

/// At each root, the sum over its tree.
pub fn sums_at_roots(machine: &mut Machine, forest: &Forest, values: &Int) -> Result<Int, Abort> {
    let firms = values.span().len() as i128;
    let range = firms * values.range().start().min(&0)..=firms * values.range().end().max(&0);
    forest.subtree_sums(machine, &values.assume_range(range))
}

/// For each firm, the number of its tree's root, which must not be negative.
pub fn of_root(machine: &mut Machine, forest: &Forest, values: &Int) -> Result<Int, Abort> {
    forest.ancestor_xors(machine, &values.when(&!forest.has_parent()))
}
