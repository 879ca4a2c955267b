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

use crate::graph::Graph;
use crate::layout::{Sides, opposite};
use crate::slopes::{Direction, Slopes};

/// Prices are kept to this many bits, sign included.
pub const PRICE_BITS: usize = 21;
/// Label passes at the start of a tide, and before each push.
const FIRST_LABELS: usize = 16;
const LABELS: usize = 4;
/// Accounts in a group, of which one can push at a time.
const GROUP_ACCOUNTS: usize = 16;

/// A flow on the payables, which need not balance, and each firm's price.
pub struct Solution {
    pub flow: Int,
    pub price: Int,
}

/// One tide: rounds of labelling and pushing, all in one direction.
pub fn tide(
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

    let slopes = slopes(machine, graph, &flow, &tension, direction, FIRST_LABELS + 2 * LABELS * rounds)?;
    let mut pusher = Pusher::new(graph, slopes, &graph.share(machine, &flow)?, direction);
    pusher.label(machine, FIRST_LABELS)?;
    for _ in 0..rounds {
        for side in [direction.lowering_side(), opposite(direction.lowering_side())] {
            pusher.label(machine, LABELS)?;
            pusher.push(machine, side)?;
        }
    }

    let room = &pusher.room[Payable];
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

/// Downhill is where a flow may fall or rise, as its tension says.
pub fn slopes<'a>(
    machine: &mut Machine,
    graph: &'a Graph,
    flow: &Int,
    tension: &Int,
    direction: Direction,
    passes: usize,
) -> Result<Slopes<'a>, Abort> {
    let can_move = [flow.is_nonzero(), flow.is_below(graph.capacity(Payable))];
    let (tension, can_move) =
        graph.share_with(machine, &tension.saturate(Slopes::slack_bits(passes + 1)), &can_move)?;
    let lowers = |side| side == direction.lowering_side();
    let has_room = Sides::from_fn(|side| can_move[side][usize::from(!lowers(side))].clone());
    let slack = Sides::from_fn(|side| if lowers(side) { -&tension[side] } else { tension[side].clone() });
    Ok(Slopes::new(graph, has_room, slack, passes))
}

fn complement(graph: &Graph, side: Side, amount: &Int) -> Int {
    (graph.capacity(side) - amount).assume_range(graph.capacity(side).range())
}

struct Pusher<'a> {
    graph: &'a Graph,
    slopes: Slopes<'a>,
    /// The accounts by group, and the groups by firm.
    groups: Sides<(Segments, Segments)>,
    /// How much more can pass along each arc. An arc's room and its mate's add up to the capacity.
    room: Sides<Int>,
    /// The same by firm. A firm's excess is the sum of its two sides, less `balanced_room`.
    firm_room: Sides<Int>,
    balanced_room: Int,
    excess: Int,
    /// How far each firm has been lifted in this tide.
    label: Int,
}

impl<'a> Pusher<'a> {
    fn new(graph: &'a Graph, slopes: Slopes<'a>, flow: &Sides<Int>, direction: Direction) -> Self {
        let raising = opposite(direction.lowering_side());
        let room = Sides::from_fn(|side| {
            if side == raising { complement(graph, side, &flow[side]) } else { flow[side].clone() }
        });
        let firm_room = Sides::from_fn(|side| graph.accounts(side).sum(&room[side]));
        let balanced_room = graph.accounts(raising).sum(graph.capacity(raising));
        let excess = &firm_room[Payable] + &firm_room[Receivable] - &balanced_room;
        let groups = Sides::from_fn(|side| graph.accounts(side).groups(GROUP_ACCOUNTS));
        Self {
            graph,
            slopes,
            groups,
            room,
            firm_room,
            balanced_room,
            excess,
            label: Int::constant(&graph.firms, 0),
        }
    }

    /// A firm that wants nothing and cannot drain is lifted, until it can.
    fn label(&mut self, machine: &mut Machine, passes: usize) -> Result<(), Abort> {
        for _ in 0..passes {
            let stuck = !(self.excess.is_negative() | self.slopes.can_drain());
            self.slopes.lift(machine, &stuck)?;
            self.label = &self.label + Int::from(&stuck);
        }
        Ok(())
    }

    /// Firms shed their excess through one side. Each group offers its first downhill arc, and the
    /// groups take their fill in order.
    fn push(&mut self, machine: &mut Machine, side: Side) -> Result<(), Abort> {
        let ((groups, firm_groups), other) = (&self.groups[side], opposite(side));
        let chosen = groups.first(&self.slopes.downhill(side));
        let offer = groups.xor(&self.room[side].when(&chosen));

        let (surfeit, offered) = firm_groups.prefix_sums(&-&self.excess, &offer);
        let used = surfeit.is_negative();
        let left =
            Int::choose(&used, &(surfeit + &offer).positive_part().assume_range(offer.range()), &offer);
        self.room[side] = self.room[side].xor(&groups.spread(&offer.xor(&left)).when(&chosen));
        let has_room = &mut self.slopes.has_room;
        has_room[side] = &has_room[side] ^ (&chosen & groups.spread_bits(&!left.is_nonzero()));
        let shed = self.excess.positive_part().min(&offered);
        self.firm_room[side] = (&self.firm_room[side] - shed).assume_range(self.firm_room[side].range());

        let mut news = Sides::default();
        news[side] = [&[chosen & groups.spread_bits(&used)], self.room[side].bits()].concat();
        let news = &self.graph.swap(machine, &news)?[other];
        has_room[other] = &has_room[other] | &news[0];
        self.room[other] = complement(self.graph, other, &self.room[side].with_bits(&news[1..]));
        self.firm_room[other] = self.graph.accounts(other).sum(&self.room[other]);
        self.excess = &self.firm_room[Payable] + &self.firm_room[Receivable] - &self.balanced_room;
        Ok(())
    }
}
