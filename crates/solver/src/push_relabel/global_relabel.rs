//! How far each firm is from where its excess is wanted.
//!
//! An arc's length is one, plus what a cent loses along it at PDHG's prices, plus a penalty
//! if it is too thin to be of much use. Later phases ignore the losses, to finish sooner.

use gridlock_book::Side;
use gridlock_circuit::{Abort, Bits, Int, Machine};
use gridlock_graph::{Graph, Sides};

use super::PUSH_BITS;
use super::push::RELABELS;
use crate::labels::{Direction, Labels};
use crate::schedule::{MAX_WEIGHT, Phase};

/// The bits of what a loss adds to an arc's length.
const LOSS_BITS: usize = 4;
/// What being thin adds.
const THIN_PENALTY: i128 = 3;

/// The arcs of one side, as a global relabel sees them.
pub struct Arcs {
    has_residual: Bits,
    /// By how much each is longer than one.
    delay: Int,
}

/// The start of one phase.
pub struct GlobalRelabel<'a> {
    pub graph: &'a Graph,
    pub phase: &'a Phase,
    pub direction: Direction,
}

impl<'a> GlobalRelabel<'a> {
    /// Measures the arcs. `excess` is that of the firms which set the scale.
    pub fn arcs(
        &self,
        machine: &mut Machine,
        residuals: &Sides<Int>,
        gains: &Sides<Int>,
        excess: &Int,
    ) -> Result<Sides<Arcs>, Abort> {
        let Self { graph, phase, direction } = *self;
        let reaches = Sides::from_fn(|side| residuals[side].thermometer());
        let reverse_has_residual = graph.swap(machine, &Sides::from_fn(|side| vec![reaches[side].bit(0)]))?;
        let levels = thin_bits(machine, excess)?;
        Ok(Sides::from_fn(|side| {
            let span = residuals[side].span();
            let at_level =
                levels.iter().enumerate().map(|(i, level)| level.fill(span) & reaches[side].bit(i));
            let mut delay = Int::constant(span, THIN_PENALTY).when(&!Bits::parity_of(span, at_level));
            if let Some(unit) = MAX_WEIGHT.checked_div(phase.weight) {
                // To lower a flow loses what to raise it gains. If that gain could still be had, the
                // prices are off there, and we do not trust them.
                let loses = gains[side].bit(0) ^ Bits::constant(span, side == direction.lowering_side());
                let loss = (&gains[side] >> (1 + unit.ilog2() as usize)).saturate(LOSS_BITS);
                delay = delay + loss.when(&(loses & !&reverse_has_residual[side][0]));
            }
            Arcs { has_residual: reaches[side].bit(0), delay }
        }))
    }

    /// Labels each firm with its distance to the nearest of `targets`, or the number of passes if that is
    /// less (Dial, 1969).
    ///
    /// In each pass an arc hears whether its far end has been reached, and passes on what it heard
    /// `delay` passes ago, which is one gate. A firm that [`Graph::likely_any`] misses gets too high
    /// a label, which only makes more of its arcs admissible.
    pub fn labels(
        &self,
        machine: &mut Machine,
        arcs: &Sides<Arcs>,
        targets: &Bits,
    ) -> Result<Labels<'a>, Abort> {
        let Self { graph, phase, .. } = *self;
        let taps = Sides::from_fn(|side| arcs[side].delay.one_hot(&arcs[side].has_residual));
        let (mut reached, mut told, mut heard) = (targets.clone(), Vec::new(), Sides::<Vec<Bits>>::default());
        for _ in 0..phase.first_labels {
            let mut news = graph.neighbours(machine, std::slice::from_ref(&reached))?;
            Side::BOTH.into_iter().for_each(|side| heard[side].append(&mut news[side]));
            told.push(reached.clone());
            reached = graph.likely_any(&reached, |side| {
                let delayed = taps[side].iter().zip(heard[side].iter().rev()).map(|(tap, heard)| tap & heard);
                Bits::parity_of(arcs[side].delay.span(), delayed)
            });
        }

        // A label is the number of passes before its firm was reached, so the arcs know both already.
        let label =
            |history: &[Bits]| Int::reading(&history.iter().map(|reached| !reached).collect::<Vec<_>>());
        let slack = Sides::from_fn(|side| {
            &arcs[side].delay + label(&heard[side]) - graph.accounts(side).spread(&label(&told))
        });
        Ok(Labels::new(
            graph,
            Sides::from_fn(|side| arcs[side].has_residual.clone()),
            slack,
            RELABELS * phase.rounds,
        ))
    }
}

/// An arc is thin if its residual capacity has no more bits than the mean excess. Returns that number,
/// one-hot.
fn thin_bits(machine: &mut Machine, excess: &Int) -> Result<Vec<Bits>, Abort> {
    let sums = machine.totals(&[excess.positive_part(), Int::from(&excess.is_positive())])?;
    let mean = (sums[0].bit_length() - sums[1].bit_length()).plus(1).positive_part();
    let bits = mean.min(&Int::constant(mean.span(), PUSH_BITS as i128 - 1));
    Ok(bits.one_hot(&Bits::constant(bits.span(), true)))
}
