//! The flow that is being balanced, and how it changes when firms send imbalance to their parents.

use gridlock_book::Side::{self, Payable, Receivable};
use gridlock_circuit::{Abort, Bits, Int, Key, Machine, SecretState, Vector};
use gridlock_graph::{Forest, Graph, Sides};

use crate::labels::Direction;

const FLOW: Sides<Key<Vector>> =
    Sides([Key::new("balancing: payables' flows"), Key::new("balancing: receivables' flows")]);
const CAPACITY: Sides<Key<Vector>> =
    Sides([Key::new("balancing: payables' capacities"), Key::new("balancing: receivables' capacities")]);
const WIDTHS: Sides<Key<Vector>> =
    Sides([Key::new("balancing: payables' widths"), Key::new("balancing: receivables' widths")]);
const SURPLUS: Key<Vector> = Key::new("balancing: surpluses");

/// A flow within the capacities.
pub struct Flows<'a> {
    pub graph: &'a Graph,
    capacity: Sides<Int>,
    pub flow: Sides<Int>,
    /// The bit lengths of each flow and of what it leaves unused, side by side.
    widths: Sides<Int>,
    /// What each firm's payables carry beyond its receivables.
    pub surplus: Int,
}

/// For each firm, the account to its parent. A root has zeros.
pub struct Links {
    flow: Int,
    capacity: Int,
    widths: Int,
    /// Whether the firm sends excess by lowering the flow.
    lowers: Bits,
}

impl Links {
    /// How much excess each firm can send to its parent, and how much it can take back.
    pub fn bounds(&self) -> [Int; 2] {
        let Self { flow, capacity, lowers, .. } = self;
        let unused = capacity.complement().shallow_add(flow).complement().assume_range(flow.range());
        let ahead = Int::choose(lowers, flow, &unused);
        let back = ahead.xor(flow).xor(&unused);
        [ahead, back]
    }
}

impl<'a> Flows<'a> {
    /// From now on these count, and not the graph's.
    pub fn lower_capacities(
        machine: &mut Machine,
        state: &mut SecretState,
        capacity: &Sides<Int>,
    ) -> Result<(), Abort> {
        state.put(machine, &Side::BOTH.map(|side| CAPACITY[side].with(&capacity[side])))
    }

    /// The payables' `flow` must be within the capacities.
    pub fn begin(
        machine: &mut Machine,
        state: &mut SecretState,
        graph: &'a Graph,
        flow: &Int,
    ) -> Result<Self, Abort> {
        let capacity = capacities(state, graph);
        let flow = flow.assume_range(capacity[Payable].range());
        let widths = widths(&flow, &capacity[Payable]);
        Self::new(machine, graph, capacity, &flow, &widths)
    }

    fn new(
        machine: &mut Machine,
        graph: &'a Graph,
        capacity: Sides<Int>,
        flow: &Int,
        widths: &Int,
    ) -> Result<Self, Abort> {
        let flow = graph.copy_to_reverse_arcs(machine, flow)?;
        let widths = graph.copy_to_reverse_arcs(machine, widths)?;
        Ok(Self { graph, capacity, surplus: graph.imbalance(&flow), flow, widths })
    }

    pub fn load(state: &mut SecretState, graph: &'a Graph) -> Self {
        let capacity = capacities(state, graph);
        let [flow, widths] = [FLOW, WIDTHS]
            .map(|keys| Sides::from_fn(|side| state.get(keys[side], graph.accounts(side).inner())));
        Self { graph, capacity, flow, widths, surplus: state.get(SURPLUS, &graph.firms) }
    }

    pub fn schedule_early(&self, machine: &mut Machine) {
        machine.schedule_early(
            &[self.flow[Payable].bits(), self.widths[Receivable].bits(), self.surplus.bits()].concat(),
        );
    }

    pub fn store(&self, machine: &mut Machine, state: &mut SecretState) -> Result<(), Abort> {
        let of_side = |side| [FLOW[side].with(&self.flow[side]), WIDTHS[side].with(&self.widths[side])];
        let parts = Side::BOTH.into_iter().flat_map(of_side).chain([SURPLUS.with(&self.surplus)]);
        state.put(machine, &Vec::from_iter(parts))
    }

    pub fn remove(state: &mut SecretState) {
        [CAPACITY, FLOW, WIDTHS]
            .into_iter()
            .flat_map(|keys| keys.0)
            .chain([SURPLUS])
            .for_each(|key| state.remove(key));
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

    /// The bit length of the excess that can leave by each account.
    pub fn width(&self, side: Side, direction: Direction) -> Int {
        let both = self.widths[side].bits();
        let (of_flow, of_unused) = both.split_at(both.len() / 2);
        Int::unsigned(if side == direction.lowering_side() { of_flow } else { of_unused })
    }

    /// The accounts that lead to the parents in a `forest`, for sending excess of this `direction`.
    pub fn links(&self, forest: &Forest, direction: Direction) -> Links {
        let [flow, capacity, widths] =
            [&self.flow, &self.capacity, &self.widths].map(|values| forest.at_parent_arc(values));
        let is_payable = forest.link_is_payable();
        let lowers = if direction.lowering_side() == Payable { is_payable } else { !is_payable };
        Links { flow, capacity, widths, lowers }
    }

    /// The flow once each firm has `sent` so much excess to its parent, which must be within its [bounds](Links::bounds).
    pub fn after_sending(
        &self,
        machine: &mut Machine,
        forest: &Forest,
        links: Links,
        sent: &Int,
    ) -> Result<Self, Abort> {
        // Only links change. So their firms do the arithmetic, and tell the accounts which bits to flip.
        let Links { flow, capacity, widths: old_widths, lowers } = links;
        let moved = (&flow + sent.negated_when(&lowers)).assume_range(flow.range());
        let mut flip = |payables: &Int, flips: Int| {
            let of_debtors = self.graph.accounts(Payable).spread(&flips);
            let of_creditors = self.graph.of_creditors(machine, &flips)?;
            let links = [(&forest.to_parent(Payable), of_debtors), (forest.to_child(Payable), of_creditors)];
            Ok::<_, Abort>(payables.xor(&Int::select(links)).assume_range(payables.range()))
        };
        let new_flow = flip(&self.flow[Payable], flow.xor(&moved))?;
        let new_widths = flip(&self.widths[Payable], old_widths.xor(&widths(&moved, &capacity)))?;
        Self::new(machine, self.graph, self.capacity.clone(), &new_flow, &new_widths)
    }
}

fn capacities(state: &mut SecretState, graph: &Graph) -> Sides<Int> {
    Sides::from_fn(|side| match state.has(CAPACITY[side]) {
        true => state.get(CAPACITY[side], graph.accounts(side).inner()),
        false => graph.capacity(side).clone(),
    })
}

fn widths(flow: &Int, capacity: &Int) -> Int {
    let unused = (capacity - flow).assume_range(flow.range());
    Int::unsigned(&[flow.prompt_bit_length().bits(), unused.prompt_bit_length().bits()].concat())
}
