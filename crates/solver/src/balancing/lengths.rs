//! The lengths of the arcs, which make a sweep's paths wide and cheap.
//!
//! An arc is *wide* if its residual capacity is several times the mean imbalance in its component, or as large as the largest
//! flow at its two firms. The second test keeps giant imbalances elsewhere from making all arcs look alike. Each bit that an
//! arc lacks puts it in a later *class*, and so does a loss at the descent's prices.

use gridlock_book::Side::{self, Payable, Receivable};
use gridlock_circuit::{Abort, Bits, Int, Key, Machine, Reduction, SecretState, Vector};
use gridlock_graph::{Forest, Graph, Sides};

use super::flows::Flows;
use super::schedule::Sweep;
use crate::components;
use crate::descent::{GAIN_FRACTION, gains};
use crate::labels::Direction;

/// The last class has all arcs that lack more.
pub const CLASSES: usize = 7;
/// The same for the sinks, by the bits that they lack of the mean imbalance.
pub const SINK_CLASSES: usize = 5;
/// A wide arc has so many bits more than the mean imbalance.
pub const BITS_OVER_MEAN: i128 = 2;
/// An arc's toll is twice what a cent loses along it, as far as so many bits can tell.
const TOLL_BITS: usize = 2;

/// The last result of [`mean_bits`].
const MEAN_BITS: Key<Vector> = Key::new("balancing: bits of the mean imbalance");
/// For each account, the bits of the largest flow that its two firms had at the start.
const LARGEST_BITS: Sides<Key<Vector>> = Sides([
    Key::new("balancing: largest beside payables"),
    Key::new("balancing: largest beside receivables"),
]);
/// Whether it loses to raise an account's flow, rather than to lower it; and then its toll.
const TOLL: Sides<Key<Vector>> =
    Sides([Key::new("balancing: payables' tolls"), Key::new("balancing: receivables' tolls")]);

/// All that the classes of one sweep depend on.
pub struct Lengths {
    mean_bits: Int,
    largest_bits: Sides<Int>,
    toll: Sides<Int>,
}

impl Lengths {
    /// Stores what is the same in all sweeps.
    pub fn prepare(
        machine: &mut Machine,
        state: &mut SecretState,
        flows: &Flows,
        price: &Int,
    ) -> Result<(), Abort> {
        let graph = flows.graph;
        let union = |left: &Int, right: &Int| Reduction::Union.pipelined(left, right);
        let unions = Sides::from_fn(|side| graph.accounts(side).reduce(&flows.flow[side], union));
        let largest = union(&unions[Payable], &unions[Receivable]).bit_length();
        let own = graph.accounts(Payable).spread(&largest).max(&graph.of_creditors(machine, &largest)?);
        let own = graph.copy_to_reverse_arcs(machine, &own)?;

        let gain = gains(machine, graph, price, &Int::constant(&graph.firms, 1 << GAIN_FRACTION))?;
        let quarters = (&gain.magnitude() >> (GAIN_FRACTION - 2)).saturate(TOLL_BITS + 1);
        let toll = (&quarters.plus(1) >> 1).saturate(TOLL_BITS);
        let toll = Int::unsigned(&[&[gain.is_negative()], toll.bits()].concat());
        let toll = graph.copy_to_reverse_arcs(machine, &toll)?;
        let parts =
            Side::BOTH.map(|side| [LARGEST_BITS[side].with(&own[side]), TOLL[side].with(&toll[side])]);
        state.put(machine, parts.as_flattened())
    }

    /// Stores the result of [`mean_bits`] for the next sweep.
    pub fn set_mean(machine: &mut Machine, state: &mut SecretState, mean_bits: &Int) -> Result<(), Abort> {
        state.put(machine, &[MEAN_BITS.with(mean_bits)])
    }

    pub fn load(state: &mut SecretState, graph: &Graph) -> Self {
        let [largest_bits, toll] = [LARGEST_BITS, TOLL]
            .map(|keys| Sides::from_fn(|side| state.get(keys[side], graph.accounts(side).inner())));
        Self { mean_bits: state.get(MEAN_BITS, &graph.firms), largest_bits, toll }
    }

    pub fn remove(state: &mut SecretState) {
        state.remove(MEAN_BITS);
        [LARGEST_BITS, TOLL].into_iter().flat_map(|keys| keys.0).for_each(|key| state.remove(key));
    }

    /// For each class, the arcs that are in it. One without residual capacity is in none.
    pub fn classes(&self, flows: &Flows, sweep: &Sweep, direction: Direction) -> Sides<Vec<Bits>> {
        Sides::from_fn(|side| {
            let width = &flows.width(side, direction);
            let toll = &self.toll[side];
            let over_mean = flows.graph.accounts(side).spread(&self.mean_bits.plus(BITS_OVER_MEAN));
            let mut lacking = self.largest_bits[side].min(&over_mean) - width;
            if sweep.heeds_prices {
                let loses = toll.bit(0) ^ Bits::constant(width.span(), side == direction.lowering_side());
                lacking = lacking + (toll >> 1).when(&loses);
            }
            by_class(&lacking, &width.is_nonzero(), CLASSES)
        })
    }

    /// For each class, the sinks that are in it.
    pub fn sinks(&self, flows: &Flows, direction: Direction) -> Vec<Bits> {
        let lacking = &self.mean_bits - flows.surplus.magnitude().bit_length();
        by_class(&lacking, &flows.sinks(direction), SINK_CLASSES)
    }
}

/// Vector `k` is `condition` where `k` bits are `lacking`. The first also has fewer, and the last more.
fn by_class(lacking: &Int, condition: &Bits, count: usize) -> Vec<Bits> {
    let never = Bits::constant(lacking.span(), false);
    let mut classes = lacking.positive_part().saturate(count.ilog2() as usize + 1).one_hot(condition);
    classes.resize(classes.len().max(count), never);
    let last = Bits::parity_of(lacking.span(), classes.drain(count - 1..));
    classes.push(last);
    classes
}

/// For each firm, about the bits of the mean imbalance of the firms in its tree that have any.
pub fn mean_bits(machine: &mut Machine, tree: &Forest, surplus: &Int) -> Result<Int, Abort> {
    let sum = components::sums_at_roots(machine, tree, &surplus.magnitude())?;
    let count = components::sums_at_roots(machine, tree, &Int::from(&surplus.is_nonzero()))?;
    let bits = components::of_root(machine, tree, &(sum.bit_length() - count.bit_length()).positive_part())?;
    machine.schedule_early(bits.bits());
    Ok(bits)
}
