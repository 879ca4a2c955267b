//! Lets excess leave a firm by many arcs at once: the *discharge* of push-relabel (Goldberg and Tarjan, 1988).
//!
//! A forest gives each firm one arc. So without this, a firm whose excess must leave by a thousand thin arcs
//! would take a thousand sweeps.

use gridlock_book::Side::{self, Payable};
use gridlock_circuit::{Abort, Int, Machine};
use gridlock_graph::{Graph, Sides};

use super::modulo;

/// A firm spills only if it is left with over 2 to this power times what its arc to its parent could carry. To break up
/// smaller lumps puts them behind thin arcs, which takes more sweeps than it saves.
const LUMP_BITS: usize = 2;

/// What moves along each payable, or against it if negative. A firm fills its arcs that lead to no lower `height`,
/// in their order, until it has no excess left.
///
/// `lack` is each firm's excess, negated, and `carried` is the residual capacity that its arc to its parent had.
pub fn amounts(
    machine: &mut Machine,
    graph: &Graph,
    residuals: &Sides<Int>,
    lack: &Int,
    carried: &Int,
    height: &Int,
) -> Result<Int, Abort> {
    let mut lack = lack.when(&(lack + (carried << LUMP_BITS)).is_negative());
    let far_end = graph.neighbours(machine, height.bits())?;
    let [along, against] = Side::BOTH.map(|side| {
        let falls = height.with_bits(&far_end[side]).is_below(&graph.accounts(side).spread(height));
        let residual = residuals[side].when(&!falls);
        let (before, sum) = graph.accounts(side).prefix_sums(&lack, &residual);
        lack = &lack + sum;
        modulo(&(-&before).positive_part().min(&residual))
    });
    let arrived = graph.swap(machine, &Sides([Vec::new(), against.bits().to_vec()]))?;
    Ok(along - against.with_bits(&arrived[Payable]))
}
