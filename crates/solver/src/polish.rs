//! A *polish* is one more solve on the whole economy, within a trust region around the best flow.
//!
//! The first solve takes its scale from the capacities. Where most of them are far above what any circle can carry, its
//! steps are all noise, and pivots alone would need thousands of rounds. But they do find the size of the flows. So here
//! each flow may change by only a few times what passes through its firms, and that sets the scale. Later polishes
//! also have a public limit, so that no number of giants can keep the scale coarse.
//!
//! Each starts from the prices of the one before, and its prices have a wider range. So they travel further than those
//! of any one descent.

use gridlock_book::Side::Payable;
use gridlock_circuit::{Abort, Bits, Int};
use gridlock_graph::Partition;

use crate::pdhg::FULL_REWARD;
use crate::solve::{Problem, Solve, SolveStage, Solved};
use crate::solves::{PRICE, TIGHT};
use crate::stages::{BEST, Solver, SolverStage};

/// A flow may change by so many bits more than the larger volume of its two firms.
const ABOVE_VOLUME: i128 = 1;

impl Solver<'_, '_> {
    /// Sets up the first polish, at the prices of the first solve.
    pub(crate) fn begin_polishes(&mut self, solves: u32) -> Result<SolverStage, Abort> {
        let price = self.state.get(PRICE, &self.graph.firms);
        self.before_polish(solves, 0, price)
    }

    pub(crate) fn polish(
        &mut self,
        solves: u32,
        number: usize,
        stage: SolveStage,
    ) -> Result<SolverStage, Abort> {
        let Self { graph, schedule, coins, .. } = *self;
        let (partition, schedule) = (&Partition::whole(&graph.firms), &schedule.polishes.solve);
        let mut solve = Solve { machine: self.machine, state: self.state, graph, partition, schedule, coins };
        if let Some(stage) = solve.step(stage)? {
            return Ok(SolverStage::Polish { solves, number, stage });
        }
        let Solved { flow, price, .. } = Solved::take(self.state, graph);
        self.state.put(self.machine, &[BEST.with(&flow)])?;
        self.before_polish(solves, number + 1, price)
    }

    /// Sets up the polish of this number, or else goes on with the pivots.
    fn before_polish(&mut self, solves: u32, number: usize, price: Int) -> Result<SolverStage, Abort> {
        let (graph, polishes) = (self.graph, &self.schedule.polishes);
        let Some(limit) = polishes.reaches.get(number).map(|&bits| bits as i128) else {
            return Ok(self.before_pivot(solves, polishes.after_pivots, false));
        };
        let (payables, capacity, flow) = (graph.accounts(Payable), self.payables(TIGHT), self.flow());
        let reach = payables.sum(&flow).bit_length().plus(ABOVE_VOLUME);
        let reach = reach.min(&Int::constant(&graph.firms, limit)).assume_range(0..=limit);
        let reach = payables.spread(&reach).max(&graph.of_creditors(self.machine, &reach)?);
        let is_inside = Bits::constant(flow.span(), true);
        let reward = Int::constant(&graph.firms, FULL_REWARD);
        let problem = Problem { flow, capacity, is_inside, reward, price, reach: [reach.clone(), reach] };
        Ok(SolverStage::Polish { solves, number, stage: Solve::begin(self.machine, self.state, problem)? })
    }
}
