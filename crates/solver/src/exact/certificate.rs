//! Proof of optimality, by linear programming duality.
//!
//! A result meets the [bound](crate::bound) that some levels give exactly if it sets off whole every account
//! that gains, and nothing of any that loses.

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
