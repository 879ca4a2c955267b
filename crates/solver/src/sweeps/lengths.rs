//! The lengths of the arcs, which make a sweep's forest follow wide and cheap paths.
//!
//! An arc is *thin* if its residual capacity has no more bits than twice its cell's mean imbalance. The
//! thinner it is, the longer it is and the later the flood may use it. Early sweeps also add what a cent
//! loses along it at PDHG's prices. Later ones ignore that, to finish sooner.

use gridlock_circuit::{Abort, Bits, Int, Machine};
use gridlock_graph::{Graph, Partition, Sides};

use super::RESIDUAL_BITS;
use crate::labels::Direction;
use crate::schedule::{MAX_WEIGHT, Sweep};

/// The arcs of one width.
pub struct Class {
    /// In passes of the flood.
    pub length: usize,
    /// The flood uses them only after this many times [`Sweep::wait`] passes.
    pub waits: usize,
}

/// The widest have at least two bits more than a thin arc. Each further class has one bit fewer, and the
/// last has all the rest.
pub const CLASSES: [Class; 7] = [
    Class { length: 1, waits: 0 },
    Class { length: 1, waits: 1 },
    Class { length: 2, waits: 2 },
    Class { length: 2, waits: 3 },
    Class { length: 3, waits: 4 },
    Class { length: 3, waits: 5 },
    Class { length: 4, waits: 5 },
];
/// The first class that is thin.
const THIN: usize = 2;
/// In a two-way sweep, what it adds to an arc's length that its reverse arc is thin.
const THIN_REVERSE_PENALTY: i128 = 2;
/// The bits of all that is added to the length of an arc's class.
const PENALTY_BITS: usize = 4;

/// The arcs of one side, as a flood sees them. Both are one-hot.
pub struct Arcs {
    /// None is set if the arc has no residual capacity.
    pub class: Vec<Bits>,
    pub penalty: Vec<Bits>,
}

/// The start of one sweep.
pub struct Lengths<'a> {
    pub graph: &'a Graph,
    pub sweep: &'a Sweep,
    pub direction: Direction,
}

impl Lengths<'_> {
    pub fn measure(
        &self,
        machine: &mut Machine,
        residuals: &Sides<Int>,
        gains: &Sides<Int>,
        thin_bits: &Int,
    ) -> Result<Sides<Arcs>, Abort> {
        let Self { graph, sweep, direction } = *self;
        let reaches = Sides::from_fn(|side| residuals[side].thermometer());
        let thin_bits = thin_bits.one_hot(&Bits::constant(&graph.firms, true));

        // For each class, the arcs that are in it or in a wider one.
        let within = Sides::from_fn(|side| {
            let thin_bits = Vec::from_iter(thin_bits.iter().map(|is| graph.accounts(side).spread_bits(is)));
            let within = |class: usize| {
                let cases = thin_bits.iter().enumerate().map(|(bits, is)| {
                    is & reaches[side].bit((bits + THIN - 1).saturating_sub(class).min(RESIDUAL_BITS - 2))
                });
                Bits::parity_of(residuals[side].span(), cases)
            };
            Vec::from_iter((0..CLASSES.len() - 1).map(within).chain([reaches[side].bit(0)]))
        });
        let unit = MAX_WEIGHT.checked_div(sweep.weight);
        let flags = Sides::from_fn(|side| {
            let is_wide = sweep.two_way.then(|| within[side][THIN - 1].clone());
            Vec::from_iter(is_wide.into_iter().chain(unit.map(|_| reaches[side].bit(0))))
        });
        let reverse = graph.swap(machine, &flags)?;

        Ok(Sides::from_fn(|side| {
            let span = residuals[side].span();
            let mut penalty = Int::constant(span, 0);
            if sweep.two_way {
                penalty = Int::constant(span, THIN_REVERSE_PENALTY).when(&!&reverse[side][0]);
            }
            if let Some(unit) = unit {
                // To lower a flow loses what to raise it gains. If that gain could still be had, the
                // prices are off there, and we do not trust them.
                let loses = gains[side].bit(0) ^ Bits::constant(span, side == direction.lowering_side());
                let is_at_bound = !&reverse[side][usize::from(sweep.two_way)];
                let loss = (&gains[side] >> (1 + unit.ilog2() as usize)).saturate(PENALTY_BITS);
                penalty = (penalty + loss.when(&(loses & is_at_bound))).saturate(PENALTY_BITS);
            }
            let wider = [Bits::constant(span, false)].into_iter().chain(within[side].iter().cloned());
            Arcs {
                class: within[side].iter().zip(wider).map(|(within, wider)| within ^ wider).collect(),
                penalty: penalty.one_hot(&Bits::constant(span, true)),
            }
        }))
    }
}

/// For each firm, the most bits that a thin arc has in its cell.
pub fn thin_bits(machine: &mut Machine, partition: &Partition, excess: &Int) -> Result<Int, Abort> {
    let size = excess.magnitude().saturate(RESIDUAL_BITS);
    // The magnitude of a negative number lacks one.
    let size = size + Int::from(&excess.is_negative());
    let sums = partition.sums(machine, &[size, Int::from(&excess.is_nonzero())])?;
    let bits = (sums[0].bit_length() - sums[1].bit_length()).plus(1).positive_part();
    Ok(bits.min(&Int::constant(bits.span(), RESIDUAL_BITS as i128 - 2)))
}
