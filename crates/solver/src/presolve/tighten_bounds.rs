//! Lowering capacities to what could ever be used, and finding their typical size.
//!
//! PDHG's steps follow the capacities, so a large account at a dead end would be all noise.

use gridlock_book::Side::{Payable, Receivable};
use gridlock_circuit::{Abort, Bits, Int, Machine};
use gridlock_graph::{Graph, Sides};

/// An account cannot carry more than its debtor can receive or its creditor can pay. Each pass takes
/// that one firm further, and none changes the set of valid results.
pub fn tighten(machine: &mut Machine, graph: &Graph, capacity: &Int, passes: usize) -> Result<Int, Abort> {
    (0..passes).try_fold(capacity.clone(), |capacity, _| {
        let (capacities, width) = (graph.copy_to_reverse_arcs(machine, &capacity)?, capacity.bits().len());
        let sums = Sides::from_fn(|side| graph.accounts(side).sum(&capacities[side]).saturate(width));
        let capacity = capacity.min(&graph.accounts(Payable).spread(&sums[Receivable]));
        machine.schedule_early(capacity.bits());
        Ok(capacity.min(&graph.of_creditors(machine, &sums[Payable])?))
    })
}

/// Scalars: for each `k`, the number of accounts of at least `2^k` cents.
pub struct LogHistogram(Vec<Int>);

impl LogHistogram {
    pub fn take(machine: &mut Machine, capacity: &Int) -> Result<Self, Abort> {
        let reached: Vec<Int> = capacity.thermometer().bits().iter().map(Int::from).collect();
        machine.totals(&reached).map(Self)
    }

    /// A thermometer of the size that one in eight reaches, of the accounts that are not zero.
    pub fn typical(&self) -> Vec<Bits> {
        self.0.iter().map(|count| self.0[0].is_below(&(count << 3))).collect()
    }

    /// A thermometer of the size that more than so many accounts reach.
    pub fn reached_by(&self, accounts: usize) -> Vec<Bits> {
        self.0.iter().map(|count| Int::constant(count.span(), accounts as i128).is_below(count)).collect()
    }
}
