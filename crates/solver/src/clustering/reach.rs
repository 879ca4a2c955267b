//! By how much each flow in the main cell may change: its *reach*, as a bit length.
//!
//! The walks vouch only for the flow that they followed. Debts that they did not see, because the first descent left them
//! alone, could still swing far more than their firms' ties can make up for. So each firm's accounts together get only a
//! few times its volume.

use gridlock_book::Side::{self, Payable};
use gridlock_circuit::{Abort, Int, Machine};
use gridlock_graph::Graph;

use super::weights::Weights;

/// A flow may change either way by so many bits more than its own weight.
const ABOVE_OWN: i128 = 1;
/// It may also rise by so many more than the mean weight of its firms' accounts, whichever firm's is less. A flow that
/// the first descent could have raised with gain and did not is held down by prices, but one that is free to fall is not.
const ABOVE_MEAN: i128 = 2;
/// The bits of a bit length.
const LENGTH_BITS: usize = 6;

/// For each payable, down and up. `length` is the bit length of its weight.
pub fn of_payables(
    machine: &mut Machine,
    graph: &Graph,
    weights: &Weights,
    length: &Int,
) -> Result<[Int; 2], Abort> {
    let (firms, payables) = (&graph.firms, graph.accounts(Payable));
    let [owed, owing] = Side::BOTH.map(|side| Vec::from_iter(graph.accounts(side).lengths()));
    let accounts = Int::public(firms, 0..=63, |firm| (owed[firm] + owing[firm]).max(1).ilog2().into());
    let mean = weights.in_common_unit(&weights.volume).bit_length() - accounts;
    let reach = mean.plus(ABOVE_MEAN).positive_part().saturate(LENGTH_BITS);
    let shared = payables.spread(&reach).min(&graph.of_creditors(machine, &reach)?);
    let own = length.plus(ABOVE_OWN);
    Ok([own.clone(), shared.max(&own)])
}
