//! Distance labels that rise one step at a time, and the arcs that are admissible under them.
//!
//! Each account is an arc from its firm to the counterparty. Instead of comparing labels, which
//! would send a whole label along every arc, each arc keeps the difference in a counter. A pass then
//! sends one bit each way.

use gridlock_book::Side::{self, Payable, Receivable};
use gridlock_circuit::{Abort, Bits, Int, Key, Machine, SecretState, Vector};
use gridlock_graph::{Graph, Sides};

/// Which kind of imbalance goes looking for the other kind.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Direction {
    /// Firms that set off more payables than receivables.
    Surplus,
    /// Firms that set off fewer.
    Shortfall,
}

impl Direction {
    /// Phases take turns: a lone surplus finds one of many shortfalls quickly, but not the reverse.
    pub fn of_phase(phase: usize) -> Self {
        if phase.is_multiple_of(2) { Self::Surplus } else { Self::Shortfall }
    }

    /// The side on which a firm sheds its excess by lowering a flow. On the other it raises one.
    pub fn lowering_side(self) -> Side {
        if self == Self::Surplus { Payable } else { Receivable }
    }
}

/// For every arc, whether it has residual capacity and how far it is from being admissible.
pub struct Labels<'a> {
    graph: &'a Graph,
    pub has_residual: Sides<Bits>,
    /// An arc with residual capacity is admissible when this is negative.
    slack: Sides<Int>,
}

impl<'a> Labels<'a> {
    /// The counters are just wide enough for their signs to stay right through `passes` passes.
    pub fn new(graph: &'a Graph, has_residual: Sides<Bits>, slack: Sides<Int>, passes: usize) -> Self {
        let width = Self::slack_bits(passes);
        let slack =
            Sides::from_fn(|side| slack[side].saturate(width).assume_range(-1 << width..=(1 << width) - 1));
        Self { graph, has_residual, slack }
    }

    /// The bits of a slack that matter in `passes` passes.
    pub fn slack_bits(passes: usize) -> usize {
        (passes + 1).next_power_of_two().ilog2() as usize + 1
    }

    /// The arcs that have residual capacity and lead to a lower label.
    pub fn admissible(&self, side: Side) -> Bits {
        &self.has_residual[side] & self.slack[side].is_negative()
    }

    /// The firms that have such an arc.
    pub fn can_drain(&self) -> Bits {
        self.graph.any(|side| self.admissible(side))
    }

    /// Raises the labels of some firms by one.
    pub fn relabel(&mut self, machine: &mut Machine, firms: &Bits) -> Result<(), Abort> {
        self.relabel_carrying(machine, firms, Sides::default()).map(drop)
    }

    /// [`Labels::relabel`], with other tables going ahead of it to their reverse arcs. Returns what arrives.
    pub fn relabel_carrying(
        &mut self,
        machine: &mut Machine,
        firms: &Bits,
        mut tables: Sides<Vec<Bits>>,
    ) -> Result<Sides<Vec<Bits>>, Abort> {
        let own = Sides::from_fn(|side| self.graph.accounts(side).spread_bits(firms));
        Side::BOTH.into_iter().for_each(|side| tables[side].push(own[side].clone()));
        let mut arrived = self.graph.swap(machine, &tables)?;
        for side in Side::BOTH {
            let (slack, minus_own) = (&mut self.slack[side], Int::from_fn(-1..=0, |_| own[side].clone()));
            let theirs = arrived[side].pop().expect("it was sent last");
            *slack = slack.add_with_carry(&minus_own, &theirs).assume_range(slack.range());
        }
        Ok(arrived)
    }

    pub fn load(state: &mut SecretState, graph: &'a Graph) -> Self {
        let mut get = |key, side| state.get(key, graph.accounts(side).inner());
        let has_residual = Sides::from_fn(|side| get(HAS_RESIDUAL[side], side).bit(0));
        Self { graph, has_residual, slack: Sides::from_fn(|side| get(SLACK[side], side)) }
    }

    pub fn store(&self, machine: &mut Machine, state: &mut SecretState) -> Result<(), Abort> {
        let has_residual = Sides::from_fn(|side| Int::from(&self.has_residual[side]));
        let parts = Side::BOTH
            .map(|side| [HAS_RESIDUAL[side].with(&has_residual[side]), SLACK[side].with(&self.slack[side])]);
        state.put(machine, parts.as_flattened())
    }

    pub fn retire(state: &mut SecretState) {
        HAS_RESIDUAL.0.into_iter().chain(SLACK.0).for_each(|key| state.remove(key));
    }
}

const HAS_RESIDUAL: Sides<Key<Vector>> =
    Sides([Key::new("slopes: payables with room"), Key::new("slopes: receivables with room")]);
const SLACK: Sides<Key<Vector>> =
    Sides([Key::new("slopes: payables' slacks"), Key::new("slopes: receivables' slacks")]);
