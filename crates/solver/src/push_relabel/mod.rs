//! Balancing a flow to the cent, by synchronous push-relabel (after Goldberg and Tarjan, 1988).
//!
//! In each *phase* the firms with one kind of imbalance, their *excess*, push it towards firms with the
//! other kind. Every account is an arc from its firm to the counterparty, with some *residual capacity*.
//!
//! 1. A [`global_relabel`] labels every firm with its distance from where excess is wanted.
//! 2. In each round of [`push`], every firm moves its excess along one admissible arc.
//! 3. At the end of the phase, what has passed along an arc becomes residual capacity the other way.

mod global_relabel;
mod push;

use gridlock_book::Side::{self, Payable, Receivable};
use gridlock_circuit::{Abort, Bits, Int, Key, Machine, Scalar, SecretState, Vector};
use gridlock_graph::{Graph, Sides};

use self::global_relabel::GlobalRelabel;
use self::push::Pusher;
use crate::labels::{Direction, Labels};
use crate::pdhg::{FLOW_FRACTION, GAIN_FRACTION, Pdhg, gain};
use crate::schedule::{MAX_WEIGHT, Phase, Schedule};

/// The bits of the largest imbalance at the start, at most.
const IMBALANCE_BITS: i128 = 16;
/// The bits of what a firm pushes in one round.
const PUSH_BITS: usize = 17;
/// The bits of an account's residual capacity, both ways together.
const RESIDUAL_BITS: usize = 20;
/// The bits of an excess, sign included. One that outgrew them could not drain in time anyway, and
/// would only wrap around: the flows stay valid, and the fallback sums them afresh.
const EXCESS_BITS: usize = 27;
/// The bits of an account's gain, in units of `1 / MAX_WEIGHT`, that any phase looks at.
const GAIN_BITS: usize = 6;

/// What a step of push-relabel works with. Residual capacities and excesses count *flow units*.
pub struct PushRelabel<'a, 'b> {
    machine: &'a mut Machine<'b>,
    state: &'a mut SecretState,
    graph: &'a Graph,
}

impl<'a, 'b> PushRelabel<'a, 'b> {
    pub fn new(machine: &'a mut Machine<'b>, state: &'a mut SecretState, graph: &'a Graph) -> Self {
        Self { machine, state, graph }
    }

    /// Rounds PDHG's flow to the flow unit: whole cents, or more if the main component's imbalance
    /// would be too wide. The first phase must move surpluses.
    pub fn start(&mut self, pdhg: &Pdhg, main_component: &Bits) -> Result<(), Abort> {
        let graph = self.graph;
        let largest = self.machine.union(&(&pdhg.inflow >> FLOW_FRACTION).abs().when(main_component))?;
        let flow_unit = largest.bit_length().plus(-IMBALANCE_BITS).positive_part();
        let one = Int::constant(flow_unit.span(), 1).shifted_left(&flow_unit);
        let (span, fraction) = (pdhg.flow.span(), one.plus(-1));
        let round_down = |value: &Int| {
            let value = value >> FLOW_FRACTION;
            Int::from_fn(value.range(), |i| value.bit(i) & !fraction.bit(i).fill(span))
        };
        let capacity = round_down(&pdhg.capacity);
        let flow = round_down(&(&pdhg.flow + (&one << (FLOW_FRACTION - 1)).fill(span))).min(&capacity);

        // Each way gets half of the range, since all that passes one way is added to the other.
        let residual = |cents: &Int| {
            cents
                .shifted_right(&flow_unit.fill(span), RESIDUAL_BITS - 1)
                .assume_range(0..=(1 << RESIDUAL_BITS) - 1)
        };
        let (below, above) = (residual(&flow), residual(&(&capacity - &flow).assume_range(capacity.range())));
        let above = graph.copy_to_reverse_arcs(self.machine, &above)?;
        let imbalance = graph.imbalance(&graph.copy_to_reverse_arcs(self.machine, &flow)?);
        let excess = imbalance.shifted_right(&flow_unit.fill(&graph.firms), EXCESS_BITS);

        let gain = gain(self.machine, graph, &pdhg.price)?;
        let size = (&gain.abs() >> (GAIN_FRACTION - MAX_WEIGHT.ilog2() as usize)).saturate(GAIN_BITS);
        let gain = graph.copy_to_reverse_arcs(
            self.machine,
            &Int::unsigned(&[&[gain.is_negative()], size.bits()].concat()),
        )?;

        let mut parts = vec![
            FIRST_FLOW.with(&flow),
            FIRST_RESIDUAL.with(&below),
            FLOW_UNIT.with(&flow_unit),
            EXCESS.with(&excess),
        ];
        parts.extend([RESIDUAL[Payable].with(&below), RESIDUAL[Receivable].with(&above[Receivable])]);
        parts.extend(Side::BOTH.map(|side| GAIN[side].with(&gain[side])));
        self.state.put(self.machine, &parts)
    }

    /// Runs a step's worth of a phase from `substep` on, and returns the next substep if there is one.
    /// A phase is cut into *substeps*: the first is the global relabel, and each other one is a few rounds.
    pub fn advance(
        &mut self,
        schedule: &Schedule,
        phase: usize,
        substep: usize,
        main_component: &Bits,
    ) -> Result<Option<usize>, Abort> {
        let (direction, phase, sizes) = (Direction::of_phase(phase), &schedule.phases[phase], schedule.sizes);
        let last = phase.rounds.div_ceil(sizes.rounds_per_substep);
        let until =
            if self.graph.accounts(Payable).inner().len() > sizes.many_accounts { substep } else { last };
        for substep in substep..=until {
            match substep {
                0 => self.global_relabel(phase, direction, main_component)?,
                // These parts of the rounds differ by one at most, and add up to all of them.
                _ => self.push((phase.rounds + substep - 1) / last, substep == 1, substep == last)?,
            }
        }
        Ok((until < last).then_some(until + 1))
    }

    fn global_relabel(
        &mut self,
        phase: &Phase,
        direction: Direction,
        main_component: &Bits,
    ) -> Result<(), Abort> {
        let (residuals, gains, excess) = (self.accounts(RESIDUAL), self.accounts(GAIN), self.excess());
        let global_relabel = GlobalRelabel { graph: self.graph, phase, direction };
        let arcs = global_relabel.arcs(self.machine, &residuals, &gains, &excess.when(main_component))?;
        global_relabel.labels(self.machine, &arcs, &excess.is_negative())?.store(self.machine, self.state)
    }

    fn push(&mut self, rounds: usize, is_first: bool, is_last: bool) -> Result<(), Abort> {
        let (residuals, excess) =
            (self.accounts(if is_first { RESIDUAL } else { RESIDUAL_LEFT }), self.excess());
        let mut pusher = Pusher::new(self.graph, Labels::load(self.state, self.graph), &residuals, excess);
        for _ in 0..rounds {
            pusher.round(self.machine)?;
        }
        let (labels, left, excess) = pusher.finish();
        if is_last { self.end_phase(&left, &excess) } else { self.pause(&labels, &left, &excess) }
    }

    /// Keeps the state of a phase that has rounds to go.
    fn pause(&mut self, labels: &Labels, left: &Sides<Int>, excess: &Int) -> Result<(), Abort> {
        let mut parts = vec![EXCESS.with(excess)];
        parts.extend(Side::BOTH.map(|side| RESIDUAL_LEFT[side].with(&left[side])));
        parts.iter().for_each(|value| self.machine.schedule_early(value.bits()));
        labels.store(self.machine, self.state)?;
        self.state.put(self.machine, &parts)
    }

    /// Ends a phase. An arc now stands for what its reverse arc stood for: it has the residual capacity
    /// that its reverse arc has left, and residual capacity to take back what it carried itself.
    fn end_phase(&mut self, left: &Sides<Int>, excess: &Int) -> Result<(), Abort> {
        let (before, excess) = (self.accounts(RESIDUAL), (-excess).assume_range(excess.range()));
        let reverse_arcs =
            self.graph.swap(self.machine, &Sides::from_fn(|side| left[side].bits().to_vec()))?;
        let residuals = Sides::from_fn(|side| {
            (&before[side] - &left[side] + Int::unsigned(&reverse_arcs[side]))
                .assume_range(before[side].range())
        });
        Labels::retire(self.state);
        RESIDUAL_LEFT.0.into_iter().for_each(|key| self.state.remove(key));
        let mut parts = vec![EXCESS.with(&excess)];
        parts.extend(Side::BOTH.map(|side| RESIDUAL[side].with(&residuals[side])));
        self.state.put(self.machine, &parts)
    }

    /// The flow in whole cents, after an even number of phases. It is within every capacity,
    /// whether or not it balances.
    pub fn finish(&mut self) -> Int {
        let span = self.graph.accounts(Payable).inner();
        let [flow, first_residual, residual] =
            [FIRST_FLOW, FIRST_RESIDUAL, RESIDUAL[Payable]].map(|key| self.state.get(key, span));
        let flow_unit = self.state.get_scalar(FLOW_UNIT, self.machine.lanes());
        self.state.remove(FLOW_UNIT);
        let keys = [FIRST_FLOW, FIRST_RESIDUAL, EXCESS].into_iter().chain(RESIDUAL.0).chain(GAIN.0);
        keys.for_each(|key| self.state.remove(key));
        (&flow + (residual - first_residual).shifted_left(&flow_unit.fill(span))).assume_range(flow.range())
    }

    fn accounts(&mut self, keys: Sides<Key<Vector>>) -> Sides<Int> {
        Sides::from_fn(|side| self.state.get(keys[side], self.graph.accounts(side).inner()))
    }

    fn excess(&mut self) -> Int {
        self.state.get(EXCESS, &self.graph.firms)
    }
}

const FIRST_FLOW: Key<Vector> = Key::new("settlement: first flows");
const FIRST_RESIDUAL: Key<Vector> = Key::new("settlement: payables' first rooms");
const FLOW_UNIT: Key<Scalar> = Key::new("settlement: grain");
/// Each account's gain: its sign, and then its size.
const GAIN: Sides<Key<Vector>> =
    Sides([Key::new("settlement: payables' gains"), Key::new("settlement: receivables' gains")]);
/// In the direction of the phase that is under way, or is next.
const EXCESS: Key<Vector> = Key::new("settlement: excesses");
/// When that phase begins, and after its rounds so far.
const RESIDUAL: Sides<Key<Vector>> =
    Sides([Key::new("settlement: payables' rooms"), Key::new("settlement: receivables' rooms")]);
const RESIDUAL_LEFT: Sides<Key<Vector>> =
    Sides([Key::new("settlement: payables' rooms left"), Key::new("settlement: receivables' rooms left")]);
