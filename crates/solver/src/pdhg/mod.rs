//! The primal-dual hybrid gradient method (PDHG; Chambolle and Pock, 2011) in fixed point, from coarse
//! scales to fine.
//!
//! Every firm has a price. An account *gains* 1 a cent, plus its creditor's price, less its debtor's:
//! that is its reduced cost, negated.
//!
//! In each iteration every flow moves along its gain, within a narrow [`window`], and every firm moves its
//! price against its imbalance ([`prices`]). Each epoch begins a new window, at a finer scale.
//!
//! We depart from the paper in the step sizes. An account's step follows its size. A firm's is a
//! Newton step: its imbalance over its diagonal *preconditioner*, the sum of the steps of its accounts
//! that are free to move. So prices converge alike for firms whose amounts are orders of magnitude apart.

mod prices;
mod window;

use gridlock_book::Side::Payable;
use gridlock_circuit::{Abort, Int, Key, Machine, Scalar, SecretState, Vector};
use gridlock_graph::Graph;

pub use self::prices::PRICE;
use self::prices::Prices;
use self::window::Window;
use crate::schedule::{Epoch, Schedule};

/// Fraction bits of a flow, of a price, and of a price as the accounts see it.
pub const FLOW_FRACTION: usize = 4;
pub const PRICE_FRACTION: usize = 8;
pub const GAIN_FRACTION: usize = 5;
/// At a gain of 1, the shortest step is 2 to this power units of the window.
const LEAST_STEP_BITS: usize = 2;

/// The state between epochs. Flows are on the payable side, and may exceed a capacity by a unit.
pub struct Pdhg {
    pub capacity: Int,
    pub flow: Int,
    /// What each firm's receivables carry beyond its payables.
    pub inflow: Int,
    pub price: Int,
    /// Scalars: the bit length that one account in eight reaches, and that of the largest.
    typical: Int,
    largest: Int,
}

impl Pdhg {
    /// Stores the starting point and the first epoch's window.
    pub fn start(
        machine: &mut Machine,
        state: &mut SecretState,
        graph: &Graph,
        schedule: &Schedule,
        capacity: &Int,
        typical: &Int,
    ) -> Result<(), Abort> {
        let (capacity, typical) = (capacity << FLOW_FRACTION, typical.plus(FLOW_FRACTION as i128));
        let largest = machine.union(&capacity)?.bit_length();
        let prices = Prices::new(&graph.firms);
        let fixed = [CAPACITY.with(&capacity), TYPICAL.with(&typical), LARGEST.with(&largest)];
        state.put(machine, &[&fixed[..], &prices.parts()].concat())?;

        let flow = Int::constant(capacity.span(), 0).assume_range(0..=2 * capacity.range().end());
        let inflow = Int::constant(&graph.firms, 0);
        let pdhg = Self { capacity, flow, inflow, price: prices.price, typical, largest };
        pdhg.begin(machine, state, graph, schedule.epochs.first())
    }

    /// Runs a few iterations from `first` on, within one epoch. Returns the next iteration, if there is one.
    pub fn advance(
        machine: &mut Machine,
        state: &mut SecretState,
        graph: &Graph,
        schedule: &Schedule,
        first: usize,
    ) -> Result<Option<usize>, Abort> {
        let epoch = schedule.epoch_of(first).expect("no step returns an iteration beyond the last");
        let work = epoch.iterations.len() * graph.accounts(Payable).inner().len();
        let steps = work.div_ceil(schedule.sizes.step_work);
        let end = epoch.iterations.end.min(first + epoch.iterations.len().div_ceil(steps));

        let (mut window, mut prices) = (Window::load(state, graph), Prices::load(state, &graph.firms));
        for iteration in first..end {
            let gain = gain(machine, graph, &prices.price)?;
            let preconditioner = window.iterate(machine, graph, &gain)?;
            prices.iterate(epoch, iteration, &window.imbalance(), &preconditioner);
            prices.parts().iter().for_each(|part| machine.schedule_early(part.bits()));
        }

        if end < epoch.iterations.end {
            state.put(machine, &window.moving_parts())?;
        } else {
            let mut pdhg = Self::load(machine, state, graph);
            window.end(state, graph, &mut pdhg, epoch);
            pdhg.begin(machine, state, graph, schedule.epoch_of(end))?;
        }
        state.put(machine, &prices.parts())?;
        Ok(schedule.epoch_of(end).map(|_| end))
    }

    /// Keeps the flows, and begins a window on them if there is another epoch.
    fn begin(
        &self,
        machine: &mut Machine,
        state: &mut SecretState,
        graph: &Graph,
        epoch: Option<&Epoch>,
    ) -> Result<(), Abort> {
        if let Some(epoch) = epoch {
            Window::begin(machine, state, graph, self, epoch)?;
        }
        state.put(machine, &[FLOW.with(&self.flow), INFLOW.with(&self.inflow)])
    }

    /// A scalar: the exponent of an epoch's unit.
    fn unit(&self, epoch: &Epoch) -> Int {
        let longest_step = self.typical.plus(epoch.height).max(&self.largest.plus(-epoch.fall));
        longest_step.plus(-((LEAST_STEP_BITS + epoch.step_bits) as i128)).positive_part()
    }

    pub fn load(machine: &Machine, state: &mut SecretState, graph: &Graph) -> Self {
        let [capacity, flow] = [CAPACITY, FLOW].map(|key| state.get(key, graph.accounts(Payable).inner()));
        let [inflow, price] = [INFLOW, PRICE].map(|key| state.get(key, &graph.firms));
        let [typical, largest] = [TYPICAL, LARGEST].map(|key| state.get_scalar(key, machine.lanes()));
        Self { capacity, flow, inflow, price, typical, largest }
    }

    /// Forgets all but the prices.
    pub fn retire(state: &mut SecretState) {
        [CAPACITY, FLOW, INFLOW].into_iter().for_each(|key| state.remove(key));
        [TYPICAL, LARGEST].into_iter().for_each(|key| state.remove(key));
        Prices::retire(state);
    }
}

const CAPACITY: Key<Vector> = Key::new("descent: capacities");
const FLOW: Key<Vector> = Key::new("descent: flows");
const INFLOW: Key<Vector> = Key::new("descent: inflows");
const TYPICAL: Key<Scalar> = Key::new("descent: typical size");
const LARGEST: Key<Scalar> = Key::new("descent: largest size");

/// Each payable's gain, with [`GAIN_FRACTION`] fraction bits.
pub fn gain(machine: &mut Machine, graph: &Graph, price: &Int) -> Result<Int, Abort> {
    let price = price >> (PRICE_FRACTION - GAIN_FRACTION);
    let creditors = graph.of_creditors(machine, &price)?;
    Ok(creditors - graph.accounts(Payable).spread(&price.plus(-1 << GAIN_FRACTION)))
}
