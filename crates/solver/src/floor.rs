//! The floor under every result: no total is less than that of netting the pairs alone.
//!
//! A solve that ends below the floor is replaced by it. That choice is for the whole economy, so colluders could force
//! it: if they owe each other giant sums both ways, the solver's least error on those outweighs all honest circles. So
//! if the lead over the floor is in doubt before the last cycle of sweeps, the large pairs are netted for certain, and
//! that cycle works on the rest. `journal/the-floor.md` has the alternatives.

use gridlock_book::Side::Payable;
use gridlock_circuit::{Abort, Bits, Int, Machine};
use gridlock_graph::Graph;

/// The balancing seldom gives up more than 2 to this power times the imbalance that it removes.
const MARGIN_BITS: usize = 10;
/// A pair is large if each firm owes the other 2 to this power cents. Errors on smaller ones are too small to matter.
const LARGE_BITS: usize = 26;

/// The part of the `floor` that the balancing of this `rough` flow must keep. It is a valid flow.
pub fn certain_part(machine: &mut Machine, graph: &Graph, floor: &Int, rough: &Int) -> Result<Int, Abort> {
    let imbalance = graph.imbalance(&graph.copy_to_reverse_arcs(machine, rough)?);
    // Surpluses and shortfalls have the same sum.
    let at_risk = &imbalance.positive_part() << (MARGIN_BITS + 1);
    let lead = graph.accounts(Payable).sum(&(rough - floor));
    let is_in_doubt = machine.total(&(lead - at_risk))?.is_negative();
    Ok(floor.when(&(floor.overflows(LARGE_BITS) & is_in_doubt.fill(floor.span()))))
}

/// A valid `flow`, or the `floor` if that is more. Also returns a scalar: whether it is.
pub fn at_least(machine: &mut Machine, floor: &Int, flow: &Int) -> Result<(Int, Bits), Abort> {
    let is_below = machine.total(&(flow - floor))?.is_negative();
    Ok((Int::choose(&is_below.fill(flow.span()), floor, flow), is_below))
}
