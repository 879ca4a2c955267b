//! Estimates how stiff each subtree is: how much flow answers a change of its prices.
//!
//! That is the sum of the weights that leave it, each times the resistance of its path in the tree over that of the
//! subtree's link. Both sums of squares are estimated with random signs (Alon, Matias and Szegedy, 1996). Each link has a
//! random length near the root of its resistance, so an account's two ends lie about the root of its path's apart.

use gridlock_book::Side::Payable;
use gridlock_circuit::{Abort, Coins, Int, Machine};
use gridlock_graph::Sides;

use super::{Tree, WEIGHT_BITS};
use crate::numbers::{log, low, one_hot, wrapped};

/// Sums of lengths wrap around at this width. It takes a path of 10,000 of the lightest links to get there.
pub(super) const HEIGHT_BITS: usize = 24;
/// An account's size is a power of two. Its exponent is at most this.
pub(super) const LARGEST_SIZE: i128 = 25;
/// What is taken off that exponent first.
pub(super) const SIZE_OFFSET: i128 = 14;
/// Sums of sizes wrap around at this width.
pub(super) const SUM_BITS: usize = 33;
/// Turns the square of the sum of four samples into a weight, in quarters of a bit.
pub(super) const DIVISOR_OFFSET: i128 = 99;
pub(super) const LENGTHS: &str = "lengths of the probe";
pub(super) const SIGNS: &str = "signs of the probe";

/// The public settings of one probe.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Probe {
    /// How many sums over all subtrees it takes. There must be at least one.
    pub samples: usize,
    /// So many quarters of a bit are taken off each estimate.
    pub gain: i32,
    /// Probes of different numbers draw different coins.
    pub number: usize,
}

impl Tree<'_> {
    /// The logarithm of each subtree's stiffness, which many heavy accounts take far beyond the greatest weight. It is at
    /// least the weight of the subtree's link, and 63 for a tree that nothing leaves. Accounts of weight 0 count for nothing.
    ///
    /// This only records gates.
    pub fn probe(
        &self,
        machine: &mut Machine,
        weights: &Sides<Int>,
        probe: Probe,
        coins: Coins,
    ) -> Result<Int, Abort> {
        let graph = self.graph();
        let weights = Sides::from_fn(|side| low(&weights[side], WEIGHT_BITS));
        let own = self.at_parent_arc(&weights);
        let length =
            Int::unsigned(&Vec::from_iter((2..WEIGHT_BITS).map(|i| !own.bit(i) & self.has_parent())));
        let steps = (&coins.draw(LENGTHS, probe.number, &graph.firms, 2) << 1).plus(-3);
        let height = self.ancestor_sums(machine, &wrapped(&steps.shifted_left(&length), HEIGHT_BITS))?;

        let size = self.sizes(machine, &height, &weights[Payable])?;
        let signs = coins.draw(SIGNS, probe.number, size.span(), probe.samples);
        let (size, signs) = graph.copy_to_reverse_arcs_with(machine, &size, signs.bits())?;
        let size = Sides::from_fn(|side| one_hot(&size[side]));
        let samples = (0..probe.samples).map(|sample| {
            let sign = Sides::from_fn(|side| Int::from(&signs[side][sample]));
            let complemented = Sides::from_fn(|side| {
                let size = Int::unsigned(&size[side][1..]);
                Int::from_fn(-(2 << LARGEST_SIZE)..=(2 << LARGEST_SIZE) - 1, |i| {
                    size.bit(i) ^ sign[side].bit(0)
                })
            });
            wrapped(&(graph.imbalance(&complemented) + graph.imbalance(&sign)), SUM_BITS)
        });
        let mut terms = Vec::new();
        for sample in samples {
            let crossing = self.subtree_sums(machine, &sample)?;
            terms.extend([crossing.magnitude(), Int::from(&crossing.is_negative())]);
        }
        let sum = Int::shallow_sum(&terms);

        let fewer = (8.0 * (probe.samples as f64 / 4.0).log2()).round() as i128;
        let offset = (&length << 3).complement().plus(1 + DIVISOR_OFFSET - i128::from(probe.gain) - fewer);
        let estimate = (&((&log(&sum) << 1) + offset) >> 2).positive_part();
        let heaviest = Int::constant(&graph.firms, (1 << WEIGHT_BITS) - 1);
        Ok(Int::choose(&sum.is_nonzero(), &estimate.max(&own), &own.xor(&heaviest.when(&!self.has_parent()))))
    }

    /// One more than the exponent of each payable's size. Links and accounts of weight 0 get zero.
    fn sizes(&self, machine: &mut Machine, height: &Int, weights: &Int) -> Result<Int, Abort> {
        let apart = wrapped(&self.graph().difference(machine, height)?, HEIGHT_BITS).magnitude();
        let top = Int::reading(&apart.prompt_thermometer().bits()[1..]);
        let size = top + (weights >> 1).plus(1 - SIZE_OFFSET);
        let [least, most] = [1, LARGEST_SIZE + 1].map(|bound| Int::constant(size.span(), bound));
        let counts = weights.is_nonzero() & !self.is_link(Payable);
        let [is_under, is_over] = [size.is_below(&least), most.is_below(&size)].map(|is| is & &counts);
        let is_within = counts ^ &is_under ^ &is_over;
        Ok(Int::select([(&is_under, least), (&is_over, most), (&is_within, size)])
            .assume_range(0..=LARGEST_SIZE + 1))
    }
}
