//! Makes a valid flow of one that nearly balances. `docs/balancing.md` has the method and its limits.
//!
//! 1. *Settling* has each link of the descent's tree carry its subtree's imbalance, as far as it can.
//! 2. Each *sweep* finds short, wide paths from the firms with one kind of imbalance to those with the other, by a
//!    [`flood`], and then moves the imbalance along all of them at once, by a [`push`].
//! 3. [`splitting`] keeps only the circles of the flow. Its result counts only if the sweeps have failed.
//!
//! Amounts have all their bits throughout, so nothing is rounded.

mod flood;
mod flows;
mod lengths;
mod push;
mod schedule;
mod splitting;
mod stage;
#[cfg(test)]
mod tests;

use gridlock_book::Side::Payable;
use gridlock_circuit::{Abort, Bits, Coins, Int, Key, Scalar, SecretState, Span};
use gridlock_graph::{Forest, Graph, Oblivious};

use self::flood::{Codes, Flood};
use self::flows::Flows;
use self::lengths::{Lengths, wide_bits};
pub use self::schedule::{BalanceSchedule, Sweep};
pub use self::splitting::SplitStage;
use self::splitting::Splitting;
pub use self::stage::BalanceStage;
use crate::labels::Direction;
use crate::tree::Tree;

/// Whether the sweeps have failed. It is there once the splitting has begun.
const IS_UNBALANCED: Key<Scalar> = Key::new("balancing: failed");

/// What a step of the balancing works with.
pub struct Balancing<'s, 'a, 'b> {
    /// Runs the gates.
    pub machine: &'s mut Oblivious<'a, 'b>,
    /// Holds what one step leaves for the next.
    pub state: &'s mut SecretState,
    /// The run's graph.
    pub graph: &'a Graph,
    /// Between two sweeps it may be replaced by one with more.
    pub schedule: &'s BalanceSchedule,
    /// They break ties.
    pub coins: Coins,
}

/// What the balancing leaves.
pub struct Balanced {
    /// A valid flow on the payables.
    pub flow: Int,
    /// A scalar: whether the sweeps failed, so that the splitting gave up a part of the flow.
    pub was_split: Bits,
}

impl<'a, 'b> Balancing<'_, 'a, 'b> {
    /// Takes the payables' `flow`, which keeps to the capacities, and the descent's prices. The descent's [`Tree`] must
    /// be in the state, and is removed from it later.
    pub fn begin(
        machine: &mut Oblivious,
        state: &mut SecretState,
        flow: &Int,
        price: &Int,
    ) -> Result<BalanceStage, Abort> {
        let graph = machine.graph();
        let flows = Flows::new(machine, graph, flow)?;
        flows.schedule_early(machine);
        Lengths::prepare(machine, state, &flows, price)?;
        flows.store(machine, state)?;
        Ok(BalanceStage::Settle)
    }

    /// Does one stage and returns the next. After the last comes [`Balancing::take`].
    pub fn step(&mut self, stage: BalanceStage) -> Result<Option<BalanceStage>, Abort> {
        Ok(Some(match stage {
            BalanceStage::Settle => self.settle()?,
            BalanceStage::Flood { sweep, pass: 0 } if sweep >= self.schedule.sweeps => {
                self.begin_splitting()?
            }
            BalanceStage::Flood { sweep, pass } => self.flood(sweep, pass)?,
            BalanceStage::Push { sweep } => self.push(sweep)?,
            BalanceStage::Split(stage) => return self.split(stage),
        }))
    }

    /// The payables' flow, [between two sweeps](BalanceStage::sweeps_done).
    pub fn flow(&mut self) -> Int {
        Flows::load(self.state, self.graph).flow[Payable].clone()
    }

    /// A scalar: whether every firm balances under [`Balancing::flow`].
    pub fn is_balanced(&mut self) -> Result<Bits, Abort> {
        let surplus = Flows::load(self.state, self.graph).surplus;
        Ok(!self.machine.any(&surplus.is_nonzero())?)
    }

    /// Takes all of the balancing out of the state: after the last stage, or between two sweeps if every firm balances.
    pub fn take(&mut self) -> Balanced {
        let lanes = self.machine.lanes();
        let mut balanced =
            Balanced { flow: self.flow(), was_split: Bits::constant(&Span::scalar(lanes), false) };
        if self.state.has(IS_UNBALANCED) {
            let was_split = self.state.get_scalar(IS_UNBALANCED, lanes).bit(0);
            let dropped = self.splitting().take_dropped().when(&was_split.fill(balanced.flow.span()));
            let flow = (&balanced.flow - dropped).assume_range(balanced.flow.range());
            balanced = Balanced { flow, was_split };
        }
        self.state.remove(IS_UNBALANCED);
        Flows::remove(self.state);
        Lengths::remove(self.state);
        balanced
    }

    fn settle(&mut self) -> Result<BalanceStage, Abort> {
        let tree = Tree::load(self.machine, self.state)?;
        let before = Flows::load(self.state, self.graph);
        let sent = push::subtree_surpluses(self.machine, &tree, &before)?;
        let after = before.after_sending(self.machine, &tree, &sent, Direction::Surplus)?;
        let wide_bits = self.machine.defer(|machine| wide_bits(machine, &after.surplus))?;
        let next = self.before_sweep(0, &after, &wide_bits)?;
        Tree::remove(self.machine, self.state);
        Ok(next)
    }

    /// Runs a step's worth of a sweep's flood, from pass `first` on.
    fn flood(&mut self, number: usize, first: usize) -> Result<BalanceStage, Abort> {
        let (sweep, direction) = (self.schedule.sweep(number), Direction::of_phase(number));
        let classes = Lengths::load(self.state, self.graph, self.machine.lanes()).classes(&sweep, direction);
        let mut flood = match first {
            0 => Flood::new(self.graph, &sweep, &Flows::load(self.state, self.graph).sinks(direction)),
            _ => Flood::take(self.state, self.graph, &sweep),
        };
        let steps = sweep.passes.div_ceil(self.schedule.passes_a_step);
        let end = sweep.passes.min(first + sweep.passes.div_ceil(steps));
        flood.advance(self.machine, &classes, &Codes::draw(self.coins, self.graph, number), first..end)?;
        flood.store(self.machine, self.state, end)?;
        Ok(match end < sweep.passes {
            true => BalanceStage::Flood { sweep: number, pass: end },
            false => BalanceStage::Push { sweep: number },
        })
    }

    fn push(&mut self, number: usize) -> Result<BalanceStage, Abort> {
        let (looks, direction) = (self.schedule.sweep(number).looks, Direction::of_phase(number));
        let before = Flows::load(self.state, self.graph);
        // The next sweep goes by the imbalance before this one, which can be measured in layers that are there anyway.
        let wide_bits = self.machine.defer(|machine| wide_bits(machine, &before.surplus))?;
        let (candidates, height) = Flood::take_paths(self.state, self.graph);
        let forest = Forest::new(self.machine, &candidates, &height)?;
        let sent = push::amounts(self.machine, &forest, &before, direction, looks)?;
        let after = before.after_sending(self.machine, &forest, &sent, direction)?;
        self.before_sweep(number + 1, &after, &wide_bits)
    }

    fn before_sweep(&mut self, sweep: usize, flows: &Flows, wide_bits: &Int) -> Result<BalanceStage, Abort> {
        flows.schedule_early(self.machine);
        Lengths::measure(self.machine, self.state, flows, Direction::of_phase(sweep), wide_bits)?;
        flows.store(self.machine, self.state)?;
        Ok(BalanceStage::Flood { sweep, pass: 0 })
    }

    fn begin_splitting(&mut self) -> Result<BalanceStage, Abort> {
        let is_unbalanced = Int::from(&!self.is_balanced()?);
        self.state.put(self.machine, &[IS_UNBALANCED.with(&is_unbalanced)])?;
        Lengths::remove(self.state);
        let (flows, coins) = (Flows::load(self.state, self.graph), self.coins);
        self.splitting().begin(&flows.flow, coins).map(BalanceStage::Split)
    }

    fn split(&mut self, stage: SplitStage) -> Result<Option<BalanceStage>, Abort> {
        Ok(self.splitting().step(stage)?.map(BalanceStage::Split))
    }

    fn splitting(&mut self) -> Splitting<'_, 'a, 'b> {
        Splitting {
            machine: self.machine,
            state: self.state,
            graph: self.graph,
            rows: &self.schedule.split_rows,
        }
    }
}
