//! Lowering capacities to what could ever be used.
//!
//! The strides of the search for prices follow the capacities, so a large account at a dead end would be all noise.

use gridlock_book::Side::{Payable, Receivable};
use gridlock_circuit::{Abort, Int, Machine};
use gridlock_graph::{Graph, Sides};

/// An account cannot carry more than its debtor can receive or its creditor can pay. Each pass takes
/// that one firm further, and none changes the set of valid results.
pub fn tighten(machine: &mut Machine, graph: &Graph, capacity: &Int, passes: usize) -> Result<Int, Abort> {
    (0..passes).try_fold(capacity.clone(), |capacity, _| {
        let (capacities, width) = (graph.copy_to_reverse_arcs(machine, &capacity)?, capacity.bits().len());
        // A sum travels as its low bits and whether it has more, so that the comparisons need not wait for its top.
        let sums = Sides::from_fn(|side| {
            let sum = graph.accounts(side).sum(&capacities[side]);
            Int::unsigned(&[sum.low_bits(width), vec![sum.overflows(width)]].concat())
        });
        let capacity = capacity.min(&graph.accounts(Payable).spread(&sums[Receivable]));
        machine.schedule_early(capacity.bits());
        Ok(capacity.min(&graph.of_creditors(machine, &sums[Payable])?))
    })
}
