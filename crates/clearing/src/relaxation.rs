//! Alternating ε-relaxation (after Bertsekas, 1986), made synchronous and oblivious.
//!
//! Every firm has a price. An invoice's *tension* is its debtor's price, less its creditor's, less
//! the `weight` that a cent of setoff is worth. Flow may fall where the tension is positive and rise
//! where it is negative. A balanced flow that can do neither is optimal; here the tension may be off
//! by one, so a larger weight comes closer to the optimum and takes longer to balance.
//!
//! Flows stay within their capacities whatever the prices do. Only balance takes time.

use gridlock_book::Side::{self, Payable, Receivable};
use gridlock_circuit::{Abort, Bits, Int, Machine};

use crate::graph::Graph;
use crate::layout::{Sides, opposite};

/// Prices are kept to this many bits, sign included.
pub const PRICE_BITS: usize = 21;
/// Label passes at the start of a phase, and before each push.
const FIRST_LABELS: usize = 16;
const LABELS: usize = 4;

/// A flow on the payables, which need not balance, and each firm's price.
#[derive(Clone)]
pub struct Solution {
    pub flow: Int,
    pub price: Int,
}

/// Which kind of imbalance goes looking for the other kind.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Direction {
    /// Firms that set off more payables than receivables. Their prices rise.
    Surplus,
    /// Firms that set off fewer. Their prices fall.
    Shortfall,
}

impl Direction {
    /// Phases take turns: a lone surplus finds one of many shortfalls quickly, but not the reverse.
    pub fn of_phase(phase: usize) -> Self {
        if phase.is_multiple_of(2) { Self::Surplus } else { Self::Shortfall }
    }

    /// The side on which a firm sheds its excess by lowering a flow. On the other it raises one.
    fn lowering_side(self) -> Side {
        if self == Self::Surplus { Payable } else { Receivable }
    }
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
    let span = tension.span();
    let (too_tense, too_slack) =
        (Int::constant(span, 1).is_below(&tension), tension.is_below(&Int::constant(span, -1)));
    let flow = Int::choose(&too_slack, graph.capacity(Payable), &start.flow.when(&!too_tense));

    let residual =
        Residual::new(machine, graph, &flow, &tension, direction, FIRST_LABELS + 2 * LABELS * rounds)?;
    let mut pusher = Pusher::new(graph, residual, direction);
    pusher.label(machine, FIRST_LABELS)?;
    for _ in 0..rounds {
        for side in [direction.lowering_side(), opposite(direction.lowering_side())] {
            pusher.label(machine, LABELS)?;
            pusher.push(machine, side)?;
        }
    }

    let room = &pusher.residual.arcs[Payable].room;
    let (flow, price) = match direction {
        Direction::Surplus => (room.clone(), &start.price + &pusher.label),
        Direction::Shortfall => (complement(graph, Payable, room), &start.price - &pusher.label),
    };
    Ok(Solution { flow, price: price.saturate(PRICE_BITS) })
}

/// Each payable's tension. The weight is a scalar.
pub fn tension(machine: &mut Machine, graph: &Graph, price: &Int, weight: &Int) -> Result<Int, Abort> {
    let difference = graph.difference(machine, price)?;
    Ok(&difference - weight.fill(difference.span()))
}

fn complement(graph: &Graph, side: Side, amount: &Int) -> Int {
    (graph.capacity(side) - amount).within(graph.capacity(side).range())
}

/// The ways in which excess can leave a firm: one arc for each slot.
pub struct Residual<'a> {
    graph: &'a Graph,
    arcs: Sides<Arcs>,
}

struct Arcs {
    /// How much more can pass. An arc's room and its mate's add up to the capacity.
    room: Int,
    has_room: Bits,
    /// The arc leads downhill when this is negative. Its mate's is the opposite.
    slack: Int,
}

impl<'a> Residual<'a> {
    /// The slack is kept just wide enough for its sign to stay right through `passes` moves.
    pub fn new(
        machine: &mut Machine,
        graph: &'a Graph,
        flow: &Int,
        tension: &Int,
        direction: Direction,
        passes: usize,
    ) -> Result<Self, Abort> {
        let width = (passes + 2).next_power_of_two().ilog2() as usize + 1;
        let tension = tension.saturate(width);
        let flags = [flow.is_nonzero(), Bits::differ(flow.bits(), graph.capacity(Payable).bits())];
        let payables = [flow.bits(), tension.bits(), &flags].concat();
        let [receivables] = machine.exchange([(&graph.sides[Payable].to_mates, &payables)])?;

        let tables = Sides([payables, receivables]);
        let arcs = Sides::from_fn(|side| {
            let (flow_bits, rest) = tables[side].split_at(flow.bits().len());
            let (tension_bits, flags) = rest.split_at(tension.bits().len());
            let (flow, tension) = (flow.with_bits(flow_bits), tension.with_bits(tension_bits));
            let (room, has_room, slack) = match side == direction.lowering_side() {
                true => (flow, flags[0].clone(), -&tension),
                false => (complement(graph, side, &flow), flags[1].clone(), tension),
            };
            Arcs { room, has_room, slack: slack.within(-1 << width..=(1 << width) - 1) }
        });
        Ok(Self { graph, arcs })
    }

    fn downhill(&self, side: Side) -> Bits {
        &self.arcs[side].has_room & self.arcs[side].slack.is_negative()
    }

    /// The firms from which an arc with room leads downhill.
    pub fn can_drain(&self) -> Bits {
        self.graph.any(|side| self.downhill(side))
    }

    /// Lifts some firms by one above the rest.
    pub fn lift(&mut self, machine: &mut Machine, firms: &Bits) -> Result<(), Abort> {
        let neighbours = self.graph.neighbours(machine, std::slice::from_ref(firms))?;
        for side in [Payable, Receivable] {
            let (own, slack) = (self.graph.slots(side).spread_bits(firms), &mut self.arcs[side].slack);
            let minus_own = Int::from_fn(-1..=0, |_| own.clone());
            *slack = slack.add_with_carry(&minus_own, &neighbours[side][0]).within(slack.range());
        }
        Ok(())
    }
}

struct Pusher<'a> {
    graph: &'a Graph,
    residual: Residual<'a>,
    /// Each firm's room on each side. Its excess is the sum of the two, less `balanced_room`.
    room: Sides<Int>,
    balanced_room: Int,
    excess: Int,
    /// How far each firm has been lifted in this phase.
    label: Int,
}

impl<'a> Pusher<'a> {
    fn new(graph: &'a Graph, residual: Residual<'a>, direction: Direction) -> Self {
        let raising = opposite(direction.lowering_side());
        let room = Sides::from_fn(|side| graph.slots(side).sum(&residual.arcs[side].room));
        let balanced_room = graph.slots(raising).sum(graph.capacity(raising));
        let excess = &room[Payable] + &room[Receivable] - &balanced_room;
        Self { graph, residual, room, balanced_room, excess, label: Int::constant(&graph.firms, 0) }
    }

    /// A firm that wants nothing and cannot drain is lifted, until it can.
    fn label(&mut self, machine: &mut Machine, passes: usize) -> Result<(), Abort> {
        for _ in 0..passes {
            let stuck = !(self.excess.is_negative() | self.residual.can_drain());
            self.residual.lift(machine, &stuck)?;
            self.label = &self.label + Int::from(&stuck);
        }
        Ok(())
    }

    /// Firms shed their excess through one side. Each block offers its first downhill arc, and the
    /// blocks take their fill in order.
    fn push(&mut self, machine: &mut Machine, side: Side) -> Result<(), Abort> {
        let (graph, other) = (&self.graph.sides[side], opposite(side));
        let chosen = graph.blocks.first(&self.residual.downhill(side));
        let arcs = &mut self.residual.arcs[side];
        let offer = graph.blocks.only(&arcs.room.when(&chosen));

        let (surfeit, offered) = graph.firm_blocks.prefix_sums(&-&self.excess, &offer);
        let used = surfeit.is_negative();
        let left = Int::choose(&used, &(surfeit + &offer).positive_part().within(offer.range()), &offer);
        arcs.room = arcs.room.merge(&graph.blocks.spread(&offer.merge(&left)).when(&chosen));
        arcs.has_room = &arcs.has_room ^ (&chosen & graph.blocks.spread_bits(&!left.is_nonzero()));
        let shed = self.excess.positive_part().min(&offered);
        self.room[side] = (&self.room[side] - shed).within(self.room[side].range());

        let news = [arcs.room.bits(), &[chosen & graph.blocks.spread_bits(&used)]].concat();
        let [news] = machine.exchange([(&graph.to_mates, &news)])?;
        let room = complement(self.graph, other, &arcs.room.with_bits(&news));
        self.room[other] = self.graph.slots(other).sum(&room);
        let mates = &mut self.residual.arcs[other];
        (mates.room, mates.has_room) = (room, &mates.has_room | &news[news.len() - 1]);
        self.excess = &self.room[Payable] + &self.room[Receivable] - &self.balanced_room;
        Ok(())
    }
}
