//! The floor under every result: no total is less than that of netting the pairs alone.
//!
//! A component whose solve ends below the floor takes that instead. Colluders who trade with honest firms could force
//! this: if they owe each other giant sums both ways, the solver's least error on those outweighs all honest circles. So
//! where the lead over the floor is in doubt before the cycle of sweeps that precedes the splitting, the large pairs are netted
//! for certain, and the balancing goes on with the rest. `journal/guarantees/the-floor.md` has the alternatives.

use gridlock_book::Side::Payable;
use gridlock_circuit::{Abort, Bits, Int, Machine};
use gridlock_graph::Forest;

use crate::components::{self, Negative};

/// The balancing seldom gives up more than 2 to this power times the imbalance that it removes.
const MARGIN_BITS: usize = 10;
/// A pair is large if each firm owes the other 2 to this power cents. Errors on smaller ones seldom add up to the lead
/// of honest firms, and those would lose by having them netted. See `journal/bugs/near-ties-forced-the-floor.md`.
const LARGE_BITS: usize = 22;

/// The part of the `floor` that the balancing of a `rough` flow with this `surplus` must keep. It is a valid flow.
pub fn certain_part(
    machine: &mut Machine,
    forest: &Forest,
    floor: &Int,
    rough: &Int,
    surplus: &Int,
) -> Result<Int, Abort> {
    let graph = forest.graph();
    // Surpluses and shortfalls have the same sum.
    let at_risk = &surplus.positive_part() << (MARGIN_BITS + 1);
    let lead = graph.accounts(Payable).sum(&(rough - floor));
    let is_in_doubt = components::is_negative_in_tree(machine, forest, &(lead - at_risk))?;
    let of_debtors = graph.accounts(Payable).spread_bits(&is_in_doubt);
    let of_creditors = graph.of_creditors(machine, &Int::from(&is_in_doubt))?.bit(0);
    Ok(floor.when(&(floor.overflows(LARGE_BITS) & of_debtors & of_creditors)))
}

/// A valid `flow`, or the `floor` in the components where that is more. Also returns a scalar: whether its total is more.
pub fn at_least(
    machine: &mut Machine,
    forest: &Forest,
    floor: &Int,
    flow: &Int,
) -> Result<(Int, Bits), Abort> {
    let lead = forest.graph().accounts(Payable).sum(&(flow - floor));
    let Negative { in_component, overall } = components::where_negative(machine, forest, &lead)?;
    Ok((Int::choose(&in_component, floor, flow), overall))
}
