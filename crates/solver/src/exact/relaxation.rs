//! Alternating ε-relaxation (after Bertsekas, 1986), made synchronous and oblivious.
//!
//! Every firm has a price. An account's *tension* is its debtor's price, less its creditor's, less
//! the `weight` that a cent of setoff is worth. Flow may fall where the tension is positive and rise
//! where it is negative. A balanced flow that can do neither is optimal; here the tension may be off
//! by one, so a larger weight comes closer to the optimum and takes longer to balance.
//!
//! Flows stay within their capacities whatever the prices do. Only balance takes time.

use gridlock_book::Side::{self, Payable, Receivable};
use gridlock_circuit::{Abort, Int, Machine, Segments};
use gridlock_graph::{Graph, Sides, opposite};

use crate::labels::{Direction, Labels};

/// Prices are kept to this many bits, sign included.
pub const PRICE_BITS: usize = 21;
/// Label passes at the start of a phase, and before each push.
const FIRST_LABELS: usize = 16;
const LABELS: usize = 4;
/// Accounts in a group, of which one can push at a time.
const GROUP_ACCOUNTS: usize = 16;

/// A flow on the payables, which need not balance, and each firm's price.
pub struct Solution {
    pub flow: Int,
    pub price: Int,
}

/// One phase: rounds of labelling and pushing, all in one direction.
pub fn phase(
    machine: &mut Machine,
    graph: &Graph,
    start: &Solution,
    weight: &Int,
    direction: Direction,
    rounds: usize,
) -> Result<Solution, Abort> {
    let tension = tension(machine, graph, &start.price, weight)?;
    let (too_tense, too_slack) = (!tension.plus(-2).is_negative(), tension.plus(1).is_negative());
    let flow = Int::choose(&too_slack, graph.capacity(Payable), &start.flow.when(&!too_tense));

    let labels = labels(machine, graph, &flow, &tension, direction, FIRST_LABELS + 2 * LABELS * rounds)?;
    let mut pusher = Pusher::new(graph, labels, &graph.copy_to_reverse_arcs(machine, &flow)?, direction);
    pusher.label(machine, FIRST_LABELS)?;
    for _ in 0..rounds {
        for side in [direction.lowering_side(), opposite(direction.lowering_side())] {
            pusher.label(machine, LABELS)?;
            pusher.push(machine, side)?;
        }
    }

    let residual = &pusher.residual[Payable];
    let (flow, price) = match direction {
        Direction::Surplus => (residual.clone(), &start.price + &pusher.label),
        Direction::Shortfall => (complement(graph, Payable, residual), &start.price - &pusher.label),
    };
    Ok(Solution { flow, price: price.saturate(PRICE_BITS) })
}

/// Each payable's tension. The weight is a scalar.
pub fn tension(machine: &mut Machine, graph: &Graph, price: &Int, weight: &Int) -> Result<Int, Abort> {
    let difference = graph.difference(machine, price)?;
    Ok(&difference - weight.fill(difference.span()))
}

/// An arc is admissible where a flow may fall or rise, as its tension says.
pub fn labels<'a>(
    machine: &mut Machine,
    graph: &'a Graph,
    flow: &Int,
    tension: &Int,
    direction: Direction,
    passes: usize,
) -> Result<Labels<'a>, Abort> {
    let can_move = [flow.is_nonzero(), flow.is_below(graph.capacity(Payable))];
    let (tension, can_move) = graph.copy_to_reverse_arcs_with(
        machine,
        &tension.saturate(Labels::slack_bits(passes + 1)),
        &can_move,
    )?;
    let lowers = |side| side == direction.lowering_side();
    let has_residual = Sides::from_fn(|side| can_move[side][usize::from(!lowers(side))].clone());
    let slack = Sides::from_fn(|side| if lowers(side) { -&tension[side] } else { tension[side].clone() });
    Ok(Labels::new(graph, has_residual, slack, passes))
}

fn complement(graph: &Graph, side: Side, amount: &Int) -> Int {
    (graph.capacity(side) - amount).assume_range(graph.capacity(side).range())
}

struct Pusher<'a> {
    graph: &'a Graph,
    labels: Labels<'a>,
    /// The accounts by group, and the groups by firm.
    groups: Sides<(Segments, Segments)>,
    /// How much more can pass along each arc. An arc's residual capacity and its reverse arc's add up to
    /// the capacity.
    residual: Sides<Int>,
    /// The same by firm. A firm's excess is the sum of its two sides, less `balanced_residual`.
    firm_residual: Sides<Int>,
    balanced_residual: Int,
    excess: Int,
    /// How far each firm has been relabelled in this phase.
    label: Int,
}

impl<'a> Pusher<'a> {
    fn new(graph: &'a Graph, labels: Labels<'a>, flow: &Sides<Int>, direction: Direction) -> Self {
        let raising = opposite(direction.lowering_side());
        let residual = Sides::from_fn(|side| {
            if side == raising { complement(graph, side, &flow[side]) } else { flow[side].clone() }
        });
        let firm_residual = Sides::from_fn(|side| graph.accounts(side).sum(&residual[side]));
        let balanced_residual = graph.accounts(raising).sum(graph.capacity(raising));
        let excess = &firm_residual[Payable] + &firm_residual[Receivable] - &balanced_residual;
        let groups = Sides::from_fn(|side| graph.accounts(side).groups(GROUP_ACCOUNTS));
        Self {
            graph,
            labels,
            groups,
            residual,
            firm_residual,
            balanced_residual,
            excess,
            label: Int::constant(&graph.firms, 0),
        }
    }

    /// A firm that wants nothing and cannot drain is relabelled, until it can.
    fn label(&mut self, machine: &mut Machine, passes: usize) -> Result<(), Abort> {
        for _ in 0..passes {
            let stuck = !(self.excess.is_negative() | self.labels.can_drain());
            self.labels.relabel(machine, &stuck)?;
            self.label = &self.label + Int::from(&stuck);
        }
        Ok(())
    }

    /// Firms shed their excess through one side. Each group offers its first admissible arc, and the
    /// groups take their fill in order.
    fn push(&mut self, machine: &mut Machine, side: Side) -> Result<(), Abort> {
        let ((groups, firm_groups), other) = (&self.groups[side], opposite(side));
        let chosen = groups.first(&self.labels.admissible(side));
        let offer = groups.xor(&self.residual[side].when(&chosen));

        let (surfeit, offered) = firm_groups.prefix_sums(&-&self.excess, &offer);
        let used = surfeit.is_negative();
        let left =
            Int::choose(&used, &(surfeit + &offer).positive_part().assume_range(offer.range()), &offer);
        self.residual[side] = self.residual[side].xor(&groups.spread(&offer.xor(&left)).when(&chosen));
        let has_residual = &mut self.labels.has_residual;
        has_residual[side] = &has_residual[side] ^ (&chosen & groups.spread_bits(&!left.is_nonzero()));
        let shed = self.excess.positive_part().min(&offered);
        self.firm_residual[side] =
            (&self.firm_residual[side] - shed).assume_range(self.firm_residual[side].range());

        let mut news = Sides::default();
        news[side] = [&[chosen & groups.spread_bits(&used)], self.residual[side].bits()].concat();
        let news = &self.graph.swap(machine, &news)?[other];
        has_residual[other] = &has_residual[other] | &news[0];
        self.residual[other] = complement(self.graph, other, &self.residual[side].with_bits(&news[1..]));
        self.firm_residual[other] = self.graph.accounts(other).sum(&self.residual[other]);
        self.excess =
            &self.firm_residual[Payable] + &self.firm_residual[Receivable] - &self.balanced_residual;
        Ok(())
    }
}
