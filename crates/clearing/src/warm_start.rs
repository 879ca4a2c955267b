//! First prices, by a noisy ascent on the dual with momentum.
//!
//! In each pass an invoice is set off whole or not at all, as its tension and some public noise
//! decide, and each firm moves its price against the imbalance that results. The noise stands in for
//! partial setoffs, and dies away together with the step.

use std::ops::Range;

use gridlock_book::Side::{Payable, Receivable};
use gridlock_circuit::{Abort, Bits, Int, Machine};

use crate::graph::Graph;
use crate::layout::Sides;
use crate::schedule::WEIGHT;

#[derive(Clone)]
pub struct Ascent {
    pub price: Int,
    pub velocity: Int,
}

impl Ascent {
    pub fn new(graph: &Graph) -> Self {
        Self { price: Int::constant(&graph.firms, 0), velocity: Int::constant(&graph.firms, 0) }
    }

    /// Runs some of `all_passes` passes.
    pub fn run(
        mut self,
        machine: &mut Machine,
        graph: &Graph,
        passes: Range<usize>,
        all_passes: usize,
    ) -> Result<Self, Abort> {
        let turnover = graph.slots(Payable).sum(graph.capacity(Payable))
            + graph.slots(Receivable).sum(graph.capacity(Receivable));
        for pass in passes {
            let (left, all) = ((all_passes - pass) as i64, all_passes as i64);
            let (noise, step) = (WEIGHT * left * left / (all * all), (WEIGHT * left / (2 * all)).max(1));

            let difference = graph.difference(machine, &self.price)?;
            let range = (WEIGHT - noise).into()..=(WEIGHT + noise).into();
            let bar = Int::public(difference.span(), range, |slot| WEIGHT + dither(pass, slot, noise));
            let set_off = graph.share(machine, &Int::from(&!bar.is_below(&difference)))?;
            let imbalance =
                graph.imbalance(&Sides::from_fn(|side| graph.capacity(side).when(&set_off[side].bit(0))));

            let constant = |value: i64| Int::constant(&graph.firms, value.into());
            let force = ratio(&(&imbalance.abs() << (2 * WEIGHT).ilog2() as usize), &turnover)
                + constant((step + 2) / 4);
            let force = force.when(&imbalance.is_nonzero()).negated_when(&imbalance.is_negative());
            let halved = &(&self.velocity + Int::from(&self.velocity.is_negative())) >> 1;
            self.velocity = (halved + force).saturate(9);
            let speed = self.velocity.abs().min(&constant(step));
            self.price = self.price + speed.negated_when(&self.velocity.is_negative());
        }
        Ok(self)
    }
}

/// The quotient to within a quarter, up to 48. The comparisons run side by side, unlike a division's.
fn ratio(dividend: &Int, divisor: &Int) -> Int {
    let mut reached: Vec<Bits> = (0..6).map(|power| !dividend.is_below(&(divisor << power))).collect();
    reached.push(Bits::constant(dividend.span(), false));
    let leading = Int::unsigned(&reached.windows(2).map(|pair| &pair[0] ^ &pair[1]).collect::<Vec<_>>());
    leading.merge(&(&leading >> 1))
}

/// Public noise from `-bound` to `bound`.
fn dither(pass: usize, slot: usize, bound: i64) -> i64 {
    let hash = ((pass as u64) << 32 | slot as u64).wrapping_mul(0x9E37_79B9_7F4A_7C15);
    let hash = (hash ^ hash >> 31).wrapping_mul(0xD6E8_FEB8_6659_FD93);
    (((hash >> 32) as i64 * (2 * bound + 1)) >> 32) - bound
}
