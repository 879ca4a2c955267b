//! The accounts' half of an iteration, on a narrow view of their wide flows.
//!
//! Amounts have dozens of bits, but an epoch moves them at one scale. Its window measures the residual
//! capacity below and above each flow in *units* of that scale, up to a limit, so an iteration works on
//! short numbers. The unit is a secret power of two.

use gridlock_book::Side::{Payable, Receivable};
use gridlock_circuit::{Abort, Bits, Entry, Int, Key, Machine, SecretState, Vector, width_of};
use gridlock_graph::{Graph, Sides};

use super::{GAIN_FRACTION, LEAST_STEP_BITS, Pdhg};
use crate::schedule::Epoch;

/// At a gain or a loss of 2 to this power, a flow jumps to the end of its window.
const JUMP_BITS: usize = 2;

/// One epoch's view of the flows.
pub struct Window {
    /// For each payable, the units of residual capacity below its flow, and below and above together.
    position: Int,
    top: Int,
    /// A thermometer for each account. Its step is the shortest times four to the power of the reading.
    class: Sides<Int>,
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
        epoch: &Epoch,
    ) -> Result<(), Abort> {
        let (Pdhg { capacity, flow, inflow, .. }, unit) = (pdhg, pdhg.unit(epoch));
        let width = LEAST_STEP_BITS + epoch.step_bits + epoch.reach_bits + 1;
        let (range, account_unit) = (0..=(1 << width) - 1, unit.fill(flow.span()));
        let position = flow.shifted_right(&account_unit, width - 1).assume_range(range.clone());
        // This rounds the residual capacity above up, so that an account smaller than a unit can still
        // take part.
        let top = (&position - (flow - capacity).shifted_right(&account_unit, width)).assume_range(range);

        // A flow at one of its bounds has half a window at most, and in most epochs not the longest step.
        let size = top.plus(-1).positive_part().shallow_thermometer();
        let thresholds =
            (1..=epoch.step_bits / 2).map(|class| LEAST_STEP_BITS + 2 * class + epoch.stride_bits);
        let class = Int::unsigned(&thresholds.map(|bit| size.bit(bit)).collect::<Vec<_>>());
        let (class, sum) = (
            graph.copy_to_reverse_arcs(machine, &class)?,
            net(graph, &graph.copy_to_reverse_arcs(machine, &position)?),
        );
        let base = inflow.shifted_right(&unit.fill(&graph.firms), width_of(&sum.range())) - &sum;

        state.put(
            machine,
            &[
                POSITION.with(&position),
                FIRST_POSITION.with(&position),
                TOP.with(&top),
                CLASS[Payable].with(&class[Payable]),
                CLASS[Receivable].with(&class[Receivable]),
                SUM.with(&sum),
                FIRST_SUM.with(&sum),
                BASE.with(&base),
            ],
        )
    }

    /// Moves every flow along its gain. Returns each firm's preconditioner, in shortest steps.
    pub fn iterate(&mut self, machine: &mut Machine, graph: &Graph, gain: &Int) -> Result<Int, Abort> {
        let is_free = self.nudge(gain);
        let (positions, is_free) = graph.copy_to_reverse_arcs_with(machine, &self.position, &[is_free])?;
        self.sum = net(graph, &positions);
        let preconditioner = |side| graph.accounts(side).sum(&step(&self.class[side], &is_free[side][0]));
        Ok(preconditioner(Payable) + preconditioner(Receivable))
    }

    /// Returns which flows are free: those that neither end of the window has stopped.
    ///
    /// The sum starts on the gain's low bits while its high bits are still on their way. Saturating the
    /// gain instead of jumping would make one wait for the other.
    fn nudge(&mut self, gain: &Int) -> Bits {
        let jump = 1 << (GAIN_FRACTION + JUMP_BITS);
        let (small_gain, jumps) =
            (gain.assume_range(-jump..=jump - 1), gain.overflows(GAIN_FRACTION + JUMP_BITS + 1));
        let classes = self.class[Payable].readings(&Bits::constant(gain.span(), true));
        let request =
            Int::select(classes.iter().enumerate().map(|(class, is)| (is, &small_gain << (2 * class))));
        let wanted = self.position.plus_rounded(&request, GAIN_FRACTION - LEAST_STEP_BITS);

        let below_top = wanted.is_below(&self.top);
        let is_free = (&below_top ^ wanted.is_negative()) & !&jumps;
        let to_top = !jumps.choose(&gain.is_negative(), &below_top);
        self.position =
            Int::select([(&is_free, wanted.assume_range(self.top.range())), (&to_top, self.top.clone())]);
        is_free
    }

    /// Each firm's inflow now, in units.
    pub fn imbalance(&self) -> Int {
        // No position has moved by more than half a window, so this needs no more bits than the base.
        let bound = 1 << (self.base.bits().len() - 1);
        (&self.base + &self.sum).assume_range(-bound..=bound - 1)
    }

    /// Takes the window out of the state, and adds all that has moved to the wide flows and inflows.
    pub fn end(self, state: &mut SecretState, graph: &Graph, pdhg: &mut Pdhg, epoch: &Epoch) {
        let first_position = state.get(FIRST_POSITION, self.position.span());
        let first_sum = state.get(FIRST_SUM, &graph.firms);
        PARTS.into_iter().for_each(|key| state.remove(key));

        let (unit, Pdhg { flow, inflow, .. }) = (pdhg.unit(epoch), pdhg);
        let widened = |moved: Int| moved.shifted_left(&unit.fill(moved.span()));
        let bound = flow.range().end() * graph.most_accounts() as i128;
        *flow = (&*flow + widened(self.position - first_position)).assume_range(flow.range());
        *inflow = inflow.shallow_add(&widened(self.sum - first_sum)).assume_range(-bound..=bound);
    }

    pub fn load(state: &mut SecretState, graph: &Graph) -> Self {
        let [position, top] = [POSITION, TOP].map(|key| state.get(key, graph.accounts(Payable).inner()));
        let class = Sides::from_fn(|side| state.get(CLASS[side], graph.accounts(side).inner()));
        let [sum, base] = [SUM, BASE].map(|key| state.get(key, &graph.firms));
        Self { position, top, class, sum, base }
    }

    /// What an iteration changes. A checkpoint need not seal the other parts again.
    pub fn moving_parts(&self) -> [Entry<'_>; 2] {
        [POSITION.with(&self.position), SUM.with(&self.sum)]
    }
}

const POSITION: Key<Vector> = Key::new("descent: positions");
const FIRST_POSITION: Key<Vector> = Key::new("descent: first positions");
const TOP: Key<Vector> = Key::new("descent: tops");
const CLASS: Sides<Key<Vector>> =
    Sides([Key::new("descent: payables' classes"), Key::new("descent: receivables' classes")]);
const SUM: Key<Vector> = Key::new("descent: sums");
const FIRST_SUM: Key<Vector> = Key::new("descent: first sums");
const BASE: Key<Vector> = Key::new("descent: bases");
const PARTS: [Key<Vector>; 8] = [POSITION, FIRST_POSITION, TOP, CLASS.0[0], CLASS.0[1], SUM, FIRST_SUM, BASE];

/// Each firm's sum over its receivables, less that over its payables.
fn net(graph: &Graph, values: &Sides<Int>) -> Int {
    graph.accounts(Receivable).sum(&values[Receivable]) - graph.accounts(Payable).sum(&values[Payable])
}

/// An account's step in shortest steps, or zero if it is not free.
fn step(class: &Int, is_free: &Bits) -> Int {
    let (cases, zero) = (class.readings(is_free), Bits::constant(class.span(), false));
    Int::from_fn(0..=1 << (2 * class.bits().len()), |i| {
        if i % 2 == 0 { &cases[i / 2] } else { &zero }.clone()
    })
}
