//! The primal-dual hybrid gradient method (PDHG; Chambolle and Pock, 2011) in fixed point, from coarse
//! scales to fine.
//!
//! Every firm has a price. An account *gains* 1 a cent, plus its creditor's price, less its debtor's:
//! that is its reduced cost, negated. The 1 is its debtor's *reward*, which a toll may lower.
//!
//! In each iteration every flow moves along its gain, within a narrow [`window`], and every firm moves its
//! price against its imbalance ([`prices`]). Each stint begins a new window, at a finer scale.
//!
//! We depart from the paper in the step sizes. Each account adapts its own stride, as in Rprop (Riedmiller and
//! Braun, 1993): it doubles while the flow keeps its direction, and else it halves. A firm's is a Newton
//! stride: its imbalance over its diagonal *preconditioner*, the sum of the strides of its accounts that are
//! free to move. So prices converge alike for firms whose amounts are orders of magnitude apart.

mod prices;
mod strides;
mod window;

use std::ops::Range;

use gridlock_book::Side::Payable;
use gridlock_circuit::{Abort, Bits, Int, Key, Machine, SecretState, Vector};
use gridlock_graph::{Graph, Partition};

pub use self::prices::PRICE;
use self::prices::Prices;
use self::window::Window;
use crate::presolve::scale::Scale;
use crate::schedule::SolveSchedule;
use crate::stints::Stint;

/// Fraction bits of a flow, of a price, and of a price as the accounts see it.
pub const FLOW_FRACTION: usize = 4;
pub const PRICE_FRACTION: usize = 8;
pub const GAIN_FRACTION: usize = 5;
/// A gain of 1.
pub const FULL_REWARD: i128 = 1 << GAIN_FRACTION;
/// At a gain of 1, the shortest stride is 2 to this power units of the window.
const LEAST_STRIDE_BITS: usize = 2;
/// The longest stride is 2 to this power times the shortest.
const STRIDE_BITS: usize = 11;

/// The scale waits for a cell whose largest imbalance has more than this many bits, in units of the next window.
/// That is half of the window's reach.
const PENDING_BITS: i128 = 13;
/// It does not wait for a firm with more accounts than this on one side. The small errors of so many add up to
/// more than one window, and they can remove it together.
const HUB_ACCOUNTS: usize = 512;

/// The state between stints. Flows are on the payable side, and may exceed a capacity by a unit.
pub struct Pdhg {
    pub capacity: Int,
    pub flow: Int,
    /// What each firm's receivables carry beyond its payables.
    pub inflow: Int,
    pub price: Int,
    /// For each firm, what a cent on one of its payables gains at equal prices.
    pub reward: Int,
    /// For each firm, the bit lengths of its cell's typical and largest accounts.
    typical: Int,
    largest: Int,
    /// For each firm, the exponent of its cell's unit in the last window that was begun.
    pub unit: Int,
}

/// The state after some iterations.
pub struct Iterated {
    window: Window,
    prices: Prices,
}

impl Iterated {
    pub fn store(self, machine: &mut Machine, state: &mut SecretState) -> Result<(), Abort> {
        self.window.store(machine, state)?;
        state.put(machine, &self.prices.parts())
    }
}

impl Pdhg {
    /// Stores the starting point, beside the [`PRICE`] that is in the state. Flows and capacities are in cents, and `flow` counts as balanced.
    pub fn start(
        machine: &mut Machine,
        state: &mut SecretState,
        graph: &Graph,
        scale: &Scale,
        flow: &Int,
        capacity: &Int,
        reward: &Int,
    ) -> Result<(), Abort> {
        let capacity = capacity << FLOW_FRACTION;
        let flow = (flow << FLOW_FRACTION).assume_range(0..=2 * capacity.range().end());
        let [typical, largest] =
            [&scale.typical, &scale.largest].map(|size| size.plus(FLOW_FRACTION as i128));
        let (prices, inflow) = (Prices::new(state.get(PRICE, &graph.firms)), Int::constant(&graph.firms, 0));
        let mut parts =
            vec![CAPACITY.with(&capacity), FLOW.with(&flow), INFLOW.with(&inflow), UNIT.with(&inflow)];
        parts.push(REWARD.with(reward));
        parts.extend([TYPICAL.with(&typical), LARGEST.with(&largest)].into_iter().chain(prices.parts()));
        state.put(machine, &parts)
    }

    /// Ends the window of the stint before `iteration`, and begins that of its own, if there are such stints.
    pub fn change_window(
        machine: &mut Machine,
        state: &mut SecretState,
        graph: &Graph,
        partition: &Partition,
        schedule: &SolveSchedule,
        iteration: usize,
    ) -> Result<(), Abort> {
        let mut pdhg = Self::load(state, graph);
        let class = (iteration > 0).then(|| Window::load(state, graph).end(state, graph, &mut pdhg));
        if let Some(stint) = schedule.stint_of(iteration) {
            machine.schedule_early(pdhg.flow.bits());
            let most_delay = if iteration > 0 { schedule.most_delay_bits } else { 0 };
            pdhg.unit = pdhg.next_unit(machine, graph, partition, stint, most_delay)?;
            Window::begin(machine, state, graph, &pdhg, stint, class.as_ref())?;
        }
        state.put(machine, &[FLOW.with(&pdhg.flow), INFLOW.with(&pdhg.inflow), UNIT.with(&pdhg.unit)])
    }

    /// Records some iterations of one stint. They run when their result is stored, or before.
    pub fn iterate(
        machine: &mut Machine,
        state: &mut SecretState,
        graph: &Graph,
        stint: &Stint,
        iterations: Range<usize>,
    ) -> Result<Iterated, Abort> {
        let (mut window, mut prices) = (Window::load(state, graph), Prices::load(state, &graph.firms));
        let reward = state.get(REWARD, &graph.firms);
        for iteration in iterations {
            let gain = gain(machine, graph, &prices.price, &reward)?;
            let preconditioner = window.iterate(machine, graph, &gain, stint, iteration)?;
            if let Some(preconditioner) = preconditioner {
                prices.precondition(preconditioner, stint, iteration);
            }
            prices.iterate(stint, iteration, &window.imbalance());
            prices.parts().iter().for_each(|part| machine.schedule_early(part.bits()));
        }
        Ok(Iterated { window, prices })
    }

    /// About how many cents each flow is from `start`, either way, within its capacity.
    pub fn distance_from(&self, start: &Int) -> Int {
        ((&self.flow >> FLOW_FRACTION).min(&(&self.capacity >> FLOW_FRACTION)) - start).magnitude()
    }

    /// The flows that have risen at least half way from `start`, which is in cents, to their capacity.
    pub fn is_half_full(&self, start: &Int) -> Bits {
        !(&self.flow >> (FLOW_FRACTION - 1)).is_below(&((&self.capacity >> FLOW_FRACTION) + start))
    }

    /// For each firm, the exponent of its cell's unit in a stint.
    ///
    /// An imbalance that is wider than the window could never be removed. So while there is one, the unit stays
    /// where it is, up to `most_delay` bits above the schedule.
    fn next_unit(
        &self,
        machine: &mut Machine,
        graph: &Graph,
        partition: &Partition,
        stint: &Stint,
        most_delay: usize,
    ) -> Result<Int, Abort> {
        let for_largest = self.largest.plus(-stint.fall - STRIDE_BITS as i128);
        let shortest_stride = self.typical.plus(stint.least).max(&for_largest);
        let scheduled = shortest_stride.plus(-(LEAST_STRIDE_BITS as i128)).positive_part();
        if most_delay == 0 {
            return Ok(scheduled);
        }
        let coarsest = self.unit.min(&scheduled.plus(most_delay as i128));
        machine.schedule_early(&[coarsest.bits(), scheduled.bits()].concat());
        let is_hub =
            graph.any(|side| Bits::marking(&graph.accounts(side).select(|place, _| place == HUB_ACCOUNTS)));
        let pending = partition.union(machine, &self.inflow.magnitude().when(&!is_hub))?;
        let needed = pending.bit_length().plus(-PENDING_BITS);
        Ok(needed.min(&coarsest).max(&scheduled))
    }

    /// For each firm, the bit length of the largest inflow in its cell, either way.
    pub fn imbalance_bits(&self, machine: &mut Machine, partition: &Partition) -> Result<Int, Abort> {
        Ok(partition.union(machine, &self.inflow.magnitude())?.bit_length())
    }

    pub fn load(state: &mut SecretState, graph: &Graph) -> Self {
        let [capacity, flow] = [CAPACITY, FLOW].map(|key| state.get(key, graph.accounts(Payable).inner()));
        let [inflow, price, reward, typical, largest, unit] =
            [INFLOW, PRICE, REWARD, TYPICAL, LARGEST, UNIT].map(|key| state.get(key, &graph.firms));
        Self { capacity, flow, inflow, price, reward, typical, largest, unit }
    }

    /// Forgets all but the prices.
    pub fn retire(state: &mut SecretState) {
        [CAPACITY, FLOW, INFLOW, REWARD, TYPICAL, LARGEST, UNIT]
            .into_iter()
            .for_each(|key| state.remove(key));
        Prices::retire(state);
    }
}

const CAPACITY: Key<Vector> = Key::new("descent: capacities");
const FLOW: Key<Vector> = Key::new("descent: flows");
const INFLOW: Key<Vector> = Key::new("descent: inflows");
const REWARD: Key<Vector> = Key::new("descent: rewards");
const TYPICAL: Key<Vector> = Key::new("descent: typical size");
const LARGEST: Key<Vector> = Key::new("descent: largest size");
const UNIT: Key<Vector> = Key::new("descent: units");

/// Each payable's gain, with [`GAIN_FRACTION`] fraction bits.
pub fn gain(machine: &mut Machine, graph: &Graph, price: &Int, reward: &Int) -> Result<Int, Abort> {
    let price = price >> (PRICE_FRACTION - GAIN_FRACTION);
    let creditors = graph.of_creditors(machine, &price)?;
    Ok(creditors - graph.accounts(Payable).spread(&(&price - reward)))
}
