//! The flow that is being balanced, and how it changes when firms send imbalance to their parents.

use gridlock_book::Side::{self, Payable};
use gridlock_circuit::{Abort, Bits, Int, Key, Machine, SecretState, Vector};
use gridlock_graph::{Forest, Graph, Sides};

use crate::labels::Direction;

const FLOW: Sides<Key<Vector>> =
    Sides([Key::new("balancing: payables' flows"), Key::new("balancing: receivables' flows")]);
const CAPACITY: Sides<Key<Vector>> =
    Sides([Key::new("balancing: payables' capacities"), Key::new("balancing: receivables' capacities")]);
const SURPLUS: Key<Vector> = Key::new("balancing: surpluses");

/// A flow within the capacities.
pub struct Flows<'a> {
    pub graph: &'a Graph,
    capacity: Sides<Int>,
    pub flow: Sides<Int>,
    /// What each firm's payables carry beyond its receivables.
    pub surplus: Int,
}

impl<'a> Flows<'a> {
    /// Stores the payables' `capacity`, and returns a flow within it.
    pub fn begin(
        machine: &mut Machine,
        state: &mut SecretState,
        graph: &'a Graph,
        capacity: &Int,
        flow: &Int,
    ) -> Result<Self, Abort> {
        let capacity = graph.copy_to_reverse_arcs(machine, capacity)?;
        state.put(machine, &Side::BOTH.map(|side| CAPACITY[side].with(&capacity[side])))?;
        Self::new(machine, graph, capacity, flow)
    }

    fn new(machine: &mut Machine, graph: &'a Graph, capacity: Sides<Int>, flow: &Int) -> Result<Self, Abort> {
        let flow = graph.copy_to_reverse_arcs(machine, &flow.assume_range(capacity[Payable].range()))?;
        Ok(Self { graph, capacity, surplus: graph.imbalance(&flow), flow })
    }

    pub fn load(state: &mut SecretState, graph: &'a Graph) -> Self {
        let [capacity, flow] = [CAPACITY, FLOW]
            .map(|keys| Sides::from_fn(|side| state.get(keys[side], graph.accounts(side).inner())));
        Self { graph, capacity, flow, surplus: state.get(SURPLUS, &graph.firms) }
    }

    pub fn schedule_early(&self, machine: &mut Machine) {
        machine.schedule_early(&[self.flow[Payable].bits(), self.surplus.bits()].concat());
    }

    pub fn store(&self, machine: &mut Machine, state: &mut SecretState) -> Result<(), Abort> {
        let [payables, receivables] = Side::BOTH.map(|side| FLOW[side].with(&self.flow[side]));
        state.put(machine, &[payables, receivables, SURPLUS.with(&self.surplus)])
    }

    pub fn remove(state: &mut SecretState) {
        CAPACITY.0.into_iter().chain(FLOW.0).chain([SURPLUS]).for_each(|key| state.remove(key));
    }

    /// Each firm's imbalance, with the sign that makes this `direction`'s kind positive.
    pub fn excess(&self, direction: Direction) -> Int {
        match direction {
            Direction::Surplus => self.surplus.clone(),
            Direction::Shortfall => {
                self.surplus.complement().shallow_add(&Int::constant(&self.graph.firms, 1))
            }
        }
    }

    /// The firms whose excess is negative.
    pub fn sinks(&self, direction: Direction) -> Bits {
        if direction == Direction::Surplus { self.surplus.is_negative() } else { self.surplus.is_positive() }
    }

    /// How much excess can leave by each account.
    pub fn residual(&self, side: Side, direction: Direction) -> Int {
        let flow = &self.flow[side];
        match side == direction.lowering_side() {
            true => flow.clone(),
            false => (&self.capacity[side] - flow).assume_range(flow.range()),
        }
    }

    /// How much excess each firm can send to its parent, and how much it can take back. A root can do neither.
    pub fn bounds(&self, forest: &Forest, direction: Direction) -> [Int; 2] {
        let flow = forest.at_parent_arc(&self.flow);
        let capacity = forest.at_parent_arc(&self.capacity);
        let unused = capacity.complement().shallow_add(&flow).complement().assume_range(flow.range());
        let ahead = Int::choose(&lowers(forest, direction), &flow, &unused);
        let back = ahead.xor(&flow).xor(&unused);
        [ahead, back]
    }

    /// The flow once each firm has `sent` so much excess to its parent, which must be within its [bounds](Self::bounds).
    pub fn after_sending(
        &self,
        machine: &mut Machine,
        forest: &Forest,
        sent: &Int,
        direction: Direction,
    ) -> Result<Self, Abort> {
        let flow = &self.flow[Payable];
        // The new flow is within its range, so the change may wrap around.
        let change =
            Int::unsigned(&sent.negated_when(&lowers(forest, direction)).low_bits(flow.bits().len()));
        let of_debtors = self.graph.accounts(Payable).spread(&change);
        let of_creditors = self.graph.of_creditors(machine, &change)?;
        let change =
            Int::select([(&forest.to_parent(Payable), of_debtors), (forest.to_child(Payable), of_creditors)]);
        Self::new(machine, self.graph, self.capacity.clone(), &(flow + change))
    }
}

/// The firms that send excess to their parents by lowering the flows of their links.
fn lowers(forest: &Forest, direction: Direction) -> Bits {
    let is_payable = forest.link_is_payable();
    if direction.lowering_side() == Payable { is_payable } else { !is_payable }
}
