//! The accounts' half of an iteration, on a narrow view of their wide flows.
//!
//! Amounts have dozens of bits, but a stint moves them at one scale. Its window measures the residual
//! capacity below and above each flow in *units* of that scale, up to a limit, so an iteration works on
//! short numbers. The unit is a secret power of two.

use gridlock_book::Side::{Payable, Receivable};
use gridlock_circuit::{Abort, Bits, Int, Key, Machine, SecretState, Vector, width_of};
use gridlock_graph::{Graph, Sides};

use super::strides::Strides;
use super::{GAIN_FRACTION, LEAST_STRIDE_BITS, Pdhg, STRIDE_BITS};
use crate::stints::Stint;

/// At a gain or a loss of 2 to this power, a flow jumps to the end of its window.
const JUMP_BITS: usize = 2;
/// The bits of a position. A window reaches two of the longest strides each way.
const WIDTH: usize = LEAST_STRIDE_BITS + STRIDE_BITS + 2;

/// One stint's view of the flows.
pub struct Window {
    /// For each payable, the units of residual capacity below its flow, and below and above together.
    position: Int,
    top: Int,
    strides: Strides,
    /// Each firm's [`net`] of positions, and what that lacks of its inflow in units.
    sum: Int,
    base: Int,
}

impl Window {
    /// Puts a new window in the state.
    pub fn begin(
        machine: &mut Machine,
        state: &mut SecretState,
        graph: &Graph,
        pdhg: &Pdhg,
        stint: &Stint,
        last_class: Option<&Int>,
    ) -> Result<(), Abort> {
        let Pdhg { capacity, flow, inflow, unit, .. } = pdhg;
        let (range, account_unit) = (0..=(1 << WIDTH) - 1, graph.accounts(Payable).spread(unit));
        let position = flow.shifted_right(&account_unit, WIDTH - 1).assume_range(range.clone());
        let top = match stint.rounds_up {
            true => &position - (flow - capacity).shifted_right(&account_unit, WIDTH),
            // No flow exceeds its capacity before a stint has rounded up.
            false => {
                let above = (capacity - flow).assume_range(capacity.range());
                &position + above.shifted_right(&account_unit, WIDTH - 1)
            }
        };
        let top = top.assume_range(range);

        let strides = Strides::begin(machine, graph, &top, stint, last_class)?;
        let sum = net(graph, &graph.copy_to_reverse_arcs(machine, &position)?);
        let base = inflow.shifted_right(unit, width_of(&sum.range())) - &sum;

        let mut parts = vec![POSITION.with(&position), FIRST_POSITION.with(&position), TOP.with(&top)];
        parts.extend([SUM.with(&sum), FIRST_SUM.with(&sum), BASE.with(&base)]);
        parts.extend(strides.fixed_parts().into_iter().chain(strides.moving_parts()));
        state.put(machine, &parts)
    }

    /// Moves every flow along its gain. If the stint measures them now, returns the firms' preconditioners, in shortest strides.
    pub fn iterate(
        &mut self,
        machine: &mut Machine,
        graph: &Graph,
        gain: &Int,
        stint: &Stint,
        iteration: usize,
    ) -> Result<Option<Int>, Abort> {
        let jump = 1 << (GAIN_FRACTION + JUMP_BITS);
        let small_gain = gain.assume_range(-jump..=jump - 1);
        let is_free = self.nudge(gain, &small_gain);
        let flags = Vec::from_iter(iteration.is_multiple_of(stint.measures_every).then(|| is_free.clone()));
        let (positions, flags) = graph.copy_to_reverse_arcs_with(machine, &self.position, &flags)?;
        self.sum = net(graph, &positions);
        let sum = |side| flags[side].first().map(|is_free| self.strides.sum(graph, side, is_free));
        let preconditioner =
            sum(Payable).zip(sum(Receivable)).map(|(payables, receivables)| payables + receivables);
        self.strides.adapt(machine, graph, &small_gain, &is_free, stint, iteration)?;
        Ok(preconditioner)
    }

    /// Returns which flows are free: those that neither end of the window has stopped.
    ///
    /// The sum starts on the gain's low bits while its high bits are still on their way. Saturating the
    /// gain instead of jumping would make one wait for the other.
    fn nudge(&mut self, gain: &Int, small_gain: &Int) -> Bits {
        let jumps = gain.overflows(GAIN_FRACTION + JUMP_BITS + 1);
        let request = self.strides.times(small_gain);
        let wanted = self.position.plus_rounded(&request, GAIN_FRACTION - LEAST_STRIDE_BITS);

        // No request is longer than the range of a position, so one more bit shows an overflow either way.
        let (overflows, wanted) = (wanted.bit(WIDTH) | jumps, wanted.assume_range(self.top.range()));
        let is_free = wanted.is_below(&self.top) & !&overflows;
        let to_top = !(overflows & gain.is_negative()) ^ &is_free;
        self.position = Int::select([(&is_free, wanted), (&to_top, self.top.clone())]);
        is_free
    }

    /// Each firm's inflow now, in units.
    pub fn imbalance(&self) -> Int {
        // No position has moved by more than half a window, so this needs no more bits than the base.
        let bound = 1 << (self.base.bits().len() - 1);
        (&self.base + &self.sum).assume_range(-bound..=bound - 1)
    }

    /// Takes the window out of the state, and adds all that has moved to the wide flows and inflows.
    /// Returns the classes of the payables' strides.
    pub fn end(self, state: &mut SecretState, graph: &Graph, pdhg: &mut Pdhg) -> Int {
        let first_position = state.get(FIRST_POSITION, self.position.span());
        let first_sum = state.get(FIRST_SUM, &graph.firms);
        PARTS.into_iter().for_each(|key| state.remove(key));

        let Pdhg { flow, inflow, unit, .. } = pdhg;
        let moved = (self.position - first_position).shifted_left(&graph.accounts(Payable).spread(unit));
        let bound = flow.range().end() * graph.most_accounts() as i128;
        *flow = (&*flow + moved).assume_range(flow.range());
        *inflow = inflow.shallow_add(&(self.sum - first_sum).shifted_left(unit)).assume_range(-bound..=bound);
        self.strides.end(state)
    }

    pub fn load(state: &mut SecretState, graph: &Graph) -> Self {
        let [position, top] = [POSITION, TOP].map(|key| state.get(key, graph.accounts(Payable).inner()));
        let [sum, base] = [SUM, BASE].map(|key| state.get(key, &graph.firms));
        Self { position, top, strides: Strides::load(state, graph), sum, base }
    }

    /// Keeps what an iteration changes. A checkpoint need not seal the other parts again.
    pub fn store(&self, machine: &mut Machine, state: &mut SecretState) -> Result<(), Abort> {
        let own = [POSITION.with(&self.position), SUM.with(&self.sum)];
        state.put(machine, &[&own[..], &self.strides.moving_parts()].concat())
    }
}

const POSITION: Key<Vector> = Key::new("descent: positions");
const FIRST_POSITION: Key<Vector> = Key::new("descent: first positions");
const TOP: Key<Vector> = Key::new("descent: tops");
const SUM: Key<Vector> = Key::new("descent: sums");
const FIRST_SUM: Key<Vector> = Key::new("descent: first sums");
const BASE: Key<Vector> = Key::new("descent: bases");
const PARTS: [Key<Vector>; 6] = [POSITION, FIRST_POSITION, TOP, SUM, FIRST_SUM, BASE];

/// Each firm's sum over its receivables, less that over its payables.
fn net(graph: &Graph, values: &Sides<Int>) -> Int {
    graph.accounts(Receivable).sum(&values[Receivable]) - graph.accounts(Payable).sum(&values[Payable])
}
