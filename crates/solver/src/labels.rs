//! Distance labels that rise one step at a time, and the arcs that are admissible under them.
//!
//! Each account is an arc from its firm to the counterparty. Instead of comparing labels, which
//! would send a whole label along every arc, each arc keeps the difference in a counter. A pass then
//! sends one bit each way.

use gridlock_book::Side::{self, Payable, Receivable};
use gridlock_circuit::{Abort, Bits, Int, Machine};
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
        let own = Sides::from_fn(|side| self.graph.accounts(side).spread_bits(firms));
        let theirs = self.graph.neighbours(machine, std::slice::from_ref(firms))?;
        for side in Side::BOTH {
            let (slack, minus_own) = (&mut self.slack[side], Int::from_fn(-1..=0, |_| own[side].clone()));
            *slack = slack.add_with_carry(&minus_own, &theirs[side][0]).assume_range(slack.range());
        }
        Ok(())
    }
}
