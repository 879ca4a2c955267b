//! Balancing a flow to the cent, by synchronous push-relabel (after Goldberg and Tarjan, 1988).
//!
//! An arc's length is one, plus what a cent loses along it at the descent's prices, plus a penalty
//! if it is too thin to be of much use. In each phase the firms with one kind of imbalance push it
//! along short paths to firms with the other. Later phases ignore the losses, to finish sooner.

use gridlock_book::Side::{self, Payable, Receivable};
use gridlock_circuit::{Abort, Bits, Int, Machine, width_of};

use super::descent::{Descent, FLOW_FRACTION, GAIN_FRACTION, gain};
use super::schedule::{MAX_WEIGHT, Phase};
use super::window::Window;
use crate::graph::Graph;
use crate::layout::{Sides, opposite};
use crate::slopes::{Direction, Slopes};
use crate::vault::Vault;

/// The largest imbalance is at least this many bits shorter than the window.
const HEADROOM_BITS: i128 = 4;
const LOSS_BITS: usize = 4;
const THIN_PENALTY: i128 = 3;

/// The state between phases. Everything on accounts is on the payable side.
pub struct Settlement {
    window: Window,
    /// Each firm's excess in the direction of the next phase, in units of the window.
    excess: Int,
    /// The same, less what the window's positions add to it.
    base: Int,
    /// Each account's gain, in units of `1 / MAX_WEIGHT`: its size and then its sign.
    gain: Int,
}

impl Settlement {
    /// Rounds the descent's flow to a *grain*: whole cents, or more if the mainland's imbalance
    /// would not fit the window.
    pub fn start(
        machine: &mut Machine,
        vault: &mut Vault,
        graph: &Graph,
        mainland: &Bits,
        descent: &Descent,
        width: usize,
    ) -> Result<Self, Abort> {
        let largest = machine.union(&(&descent.inflow >> FLOW_FRACTION).abs().when(mainland))?.bit_length();
        let grain = largest.plus(HEADROOM_BITS - width as i128).positive_part();
        let one = Int::constant(grain.span(), 1).shifted_left(&grain);
        let (span, fraction) = (descent.flow.span(), one.plus(-1));
        let round_down = |value: &Int| {
            let value = value >> FLOW_FRACTION;
            Int::from_fn(value.range(), |i| value.bit(i) & !fraction.bit(i).fill(span))
        };
        let capacity = round_down(&descent.capacity);
        let flow = round_down(&(&descent.flow + (&one << (FLOW_FRACTION - 1)).fill(span))).min(&capacity);
        let window = Window::open(&capacity, &flow, &grain, width);
        machine.hurry(window.top.bits());

        let flows = graph.share(machine, &flow)?;
        let excess = graph.imbalance(&flows).shifted_right(&grain.fill(&graph.firms), graph.sum_bits(width));
        let base = &excess - graph.imbalance(&graph.share(machine, &window.position)?);
        let gain = gain(machine, graph, &descent.price)?;
        let size = (&gain.abs() >> (GAIN_FRACTION - MAX_WEIGHT.ilog2() as usize)).saturate(LOSS_BITS + 2);
        let gain = Int::unsigned(&[size.bits(), &[gain.is_negative()]].concat());
        let fixed = [
            (FIRST_FLOW, &flow),
            (GRAIN, &grain),
            (OPENED_AT, &window.position),
            (TOP, &window.top),
            (GAIN, &gain),
        ];
        machine.hurry(base.bits());
        vault.put(machine, &fixed)?;
        Ok(Self { window, excess, base, gain })
    }

    /// The first phase must move surpluses, and each later one the opposite of the last.
    pub fn phase(
        &mut self,
        machine: &mut Machine,
        graph: &Graph,
        mainland: &Bits,
        phase: &Phase,
        direction: Direction,
    ) -> Result<(), Abort> {
        let (lowering, raising) = (direction.lowering_side(), opposite(direction.lowering_side()));
        let (mut excess, width) = (self.excess.clone(), self.window.width());
        let (has_room, lengths) = self.arcs(machine, graph, phase, direction, &excess.when(mainland))?;
        let shed = |positions: &Sides<Int>| {
            graph.accounts(lowering).sum(&positions[lowering])
                - graph.accounts(raising).sum(&positions[raising])
        };

        let label =
            distances(machine, graph, &excess.is_negative(), &has_room, &lengths, phase.first_labels)?;
        let neighbours = graph.neighbours(machine, label.bits())?;
        let slack = Sides::from_fn(|side| {
            &lengths[side] + label.with_bits(&neighbours[side]) - graph.accounts(side).spread(&label)
        });
        let mut slopes = Slopes::new(graph, has_room, slack, 2 * phase.rounds);

        for _ in 0..phase.rounds {
            // Each firm offers all its excess to its first downhill arc. To lower a flow by `a` is
            // to add the complement of `a` and carry one.
            let (chosen, can_drain) = graph.first(|side| slopes.downhill(side));
            let amount = excess.positive_part().saturate(width - 1);
            let complement = Int::from_fn(-1 << (width - 1)..=0, |i| !amount.bit(i));
            let request = Sides::from_fn(|side| {
                graph
                    .accounts(side)
                    .spread(if side == lowering { &complement } else { &amount })
                    .when(&chosen[side])
            });

            let stuck = |can_drain: Bits| !(excess.is_negative() | can_drain);
            let arrived = slopes.lift_carrying(
                machine,
                &stuck(can_drain),
                Sides([Vec::new(), request[Receivable].bits().to_vec()]),
            )?;
            let request = request[Payable].merge(&request[Receivable].with_bits(&arrived[Payable]));
            let at_top = self.window.nudge(&request, &request.is_negative());

            let news = [self.window.position.bits(), std::slice::from_ref(&at_top)].concat();
            let mut arrived =
                slopes.lift_carrying(machine, &stuck(slopes.can_drain()), Sides([news, Vec::new()]))?;
            let at_top = Sides([at_top, arrived[Receivable].remove(self.window.position.bits().len())]);
            let positions =
                Sides([self.window.position.clone(), self.window.position.with_bits(&arrived[Receivable])]);
            excess = (&self.base + shed(&positions)).within(excess.range());
            (slopes.has_room[lowering], slopes.has_room[raising]) =
                (!positions[lowering].is_negative(), !&at_top[raising]);
        }
        (self.excess, self.base) =
            ((-&excess).within(excess.range()), (-&self.base).within(self.base.range()));
        Ok(())
    }

    /// Which arcs have room, and by how much each is longer than one.
    fn arcs(
        &self,
        machine: &mut Machine,
        graph: &Graph,
        phase: &Phase,
        direction: Direction,
        excess: &Int,
    ) -> Result<(Sides<Bits>, Sides<Int>), Abort> {
        let Window { position, top } = &self.window;
        let (span, width) = (position.span(), self.window.width());
        // An arc is thin if its room is no longer, in bits, than the mean excess.
        let sums = machine.totals(&[excess.positive_part(), Int::from(&excess.is_positive())])?;
        let enough = (sums[0].bit_length() - sums[1].bit_length())
            .plus(1)
            .positive_part()
            .min(&Int::constant(sums[0].span(), width as i128 - 2));
        let wide_bits = -&Int::constant(enough.span(), 1).shifted_left(&enough);

        let (size, is_loss) = self.gain.bits().split_at(self.gain.bits().len() - 1);
        let size = match phase.weight {
            0 => Int::constant(span, 0),
            weight => (&Int::unsigned(size) >> (MAX_WEIGHT / weight).ilog2() as usize).saturate(LOSS_BITS),
        };
        let rooms = [position.plus(1), top - position].map(|room| room.within(0..=(1 << width) - 1));
        let has_room = [!position.is_negative(), rooms[1].is_nonzero()];
        // No arc with room may have a negative length, so a gain that could still be had is ignored.
        let size = size.when(&!is_loss[0].choose(&has_room[0], &has_room[1]));
        let [lowering, raising] = [0, 1].map(|way| {
            let wide: Vec<Bits> =
                (0..width).map(|i| rooms[way].bit(i) & wide_bits.bit(i).fill(span)).collect();
            let penalty = Int::constant(span, THIN_PENALTY).when(&!Bits::any(span, &wide));
            let is_negative = if way == 0 { is_loss[0].clone() } else { !&is_loss[0] };
            (
                has_room[way].clone(),
                if phase.weight == 0 { penalty } else { size.negated_when(&is_negative) + penalty },
            )
        });

        let (own, theirs) =
            if direction.lowering_side() == Payable { (lowering, raising) } else { (raising, lowering) };
        let (lengths, flags) = graph.share_with(machine, &theirs.1, &[theirs.0])?;
        Ok((Sides([own.0, flags[Receivable][0].clone()]), Sides([own.1, lengths[Receivable].clone()])))
    }

    /// The flow in whole cents. It is within every capacity, whether or not it balances.
    pub fn finish(self, machine: &Machine, vault: &mut Vault) -> Int {
        let [first, opened_at] = [FIRST_FLOW, OPENED_AT].map(|name| vault.get(name, self.gain.span()));
        let flow = self.window.apply(&opened_at, &first, &vault.get_scalar(GRAIN, machine.lanes()));
        [FIRST_FLOW, GRAIN, OPENED_AT, TOP, GAIN, POSITION, EXCESS, EXCESS_BASE]
            .into_iter()
            .for_each(|name| vault.remove(name));
        flow
    }

    pub fn load(vault: &mut Vault, graph: &Graph) -> Self {
        let [position, top, gain] =
            [POSITION, TOP, GAIN].map(|name| vault.get(name, graph.accounts(Payable).inner()));
        let [excess, base] = [EXCESS, EXCESS_BASE].map(|name| vault.get(name, &graph.firms));
        Self { window: Window { position, top }, excess, base, gain }
    }

    pub fn store(&self, machine: &mut Machine, vault: &mut Vault) -> Result<(), Abort> {
        vault.put(
            machine,
            &[(POSITION, &self.window.position), (EXCESS, &self.excess), (EXCESS_BASE, &self.base)],
        )
    }
}

const FIRST_FLOW: &str = "settlement: first flows";
const GRAIN: &str = "settlement: grain";
const OPENED_AT: &str = "settlement: first positions";
const TOP: &str = "settlement: tops";
const GAIN: &str = "settlement: gains";
const POSITION: &str = "settlement: positions";
const EXCESS: &str = "settlement: excesses";
const EXCESS_BASE: &str = "settlement: bases";

/// Each firm's distance to the nearest of `targets`, or `passes` if that is less (Dial, 1969).
///
/// Once the firm at its far end is reached, an arc counts down its length. This gives the labels of
/// as many passes of [`Slopes::lift`], with far shorter counters. A firm that [`Graph::likely_any`]
/// misses gets too high a label, which only makes its arcs steeper.
fn distances(
    machine: &mut Machine,
    graph: &Graph,
    targets: &Bits,
    has_room: &Sides<Bits>,
    lengths: &Sides<Int>,
    passes: usize,
) -> Result<Int, Abort> {
    let mut wait = Sides::from_fn(|side| {
        let limit = 1 << width_of(&(0..=*lengths[side].range().end()));
        lengths[side].plus(-1).within(-limit..=limit - 1).when(&has_room[side])
    });
    let (mut reached, mut unreached) = (targets.clone(), Vec::new());
    for _ in 0..passes {
        // The counters run one pass ahead, so that their borrows hold up nothing.
        machine.hurry(&Side::BOTH.map(|side| wait[side].bits()).concat());
        unreached.push(!&reached);
        let neighbours = graph.neighbours(machine, std::slice::from_ref(&reached))?;
        reached = graph.likely_any(&reached, |side| &neighbours[side][0] & wait[side].is_negative());
        for side in Side::BOTH {
            let tick = Int::from(&(&neighbours[side][0] & &has_room[side]));
            wait[side] = (&wait[side] - tick).within(wait[side].range());
        }
    }
    Ok(Int::reading(&unreached))
}
