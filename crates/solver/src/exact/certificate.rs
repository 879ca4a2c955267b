//! Proof of optimality, by linear programming duality.
//!
//! Give every firm a whole-number *level*. An invoice's *gain* is 1, less its debtor's level, plus
//! its creditor's. Levels cancel around any balanced flow, so no result beats the sum of capacity
//! times gain over the invoices that gain. A result meets that bound exactly if it sets off whole
//! every invoice that gains, and nothing of any that loses.

use gridlock_circuit::{Abort, Bits, Int, Machine, Span};
use gridlock_graph::Graph;

use super::relaxation::{labels, tension};
use crate::labels::Direction;

/// Levels are kept to this many bits, sign included.
pub const LEVEL_BITS: usize = 12;

/// Mends a guess at the levels by Bellman-Ford passes, and returns whether they then prove `flow`
/// optimal, provided that it is valid.
pub fn certify(
    machine: &mut Machine,
    graph: &Graph,
    flow: &Int,
    guess: &Int,
    passes: usize,
) -> Result<Bits, Abort> {
    let one = Int::constant(&Span::scalar(machine.lanes()), 1);
    let residual = |machine: &mut Machine, level: &Int, passes| {
        let tension = tension(machine, graph, level, &one)?;
        labels(machine, graph, flow, &tension, Direction::Surplus, passes)
    };
    let (mut level, mut arcs) = (guess.clone(), residual(machine, guess, passes)?);
    for _ in 0..passes {
        let too_high = arcs.can_drain();
        arcs.relabel(machine, &!&too_high)?;
        level = level - Int::from(&too_high);
    }
    // The verdict is worked out afresh, so it rests on nothing that the search did.
    let violated = residual(machine, &level, 0)?.can_drain();
    Ok(!machine.any(&violated)?)
}

/// The least of the bounds that some guesses at the levels give, and of the sum of all capacities.
///
/// The capacities may be any that leave the set of valid results as it is.
pub fn upper_bound(
    machine: &mut Machine,
    graph: &Graph,
    capacity: &Int,
    guesses: &[Int],
) -> Result<Int, Abort> {
    let mut bounds = vec![capacity.clone()];
    for level in guesses {
        bounds.push(capacity.times(&(-&graph.difference(machine, level)?).plus(1).positive_part()));
    }
    let bounds = machine.totals(&bounds)?;
    Ok(bounds[1..].iter().fold(bounds[0].clone(), |least, bound| least.min(bound)))
}
