//! Reads the *main cell* off the heat of the two [walks](super::diffusion), and what flow in it is worth.
//!
//! A firm is *warm* in a walk if it is not far below the median. Warm in both, it has wide and short ways from the
//! market and back to it, and PDHG is rewarded for flow through it. Those ways may lead through firms that are warm in
//! one walk only, so these are in the main cell too: to cut them off would strand the others. But flow through them
//! pays a *toll*. So PDHG uses them as far as others need it, and leaves a long structure of them empty.

use gridlock_book::Side;
use gridlock_circuit::{Abort, Bits, Int, Machine};
use gridlock_graph::Sides;

use super::median::median;
use super::weights::{OCTAVE, logarithm};
use crate::pdhg::FULL_REWARD;

/// A median heat under 16 is mostly rounding error. The main cell is then the largest cell, without tolls.
const MEASURABLE: i128 = 5 * OCTAVE;
/// A walk has *mixed* if its median deviation is at most a factor of 1.4.
const MIXED: i128 = OCTAVE / 2;
/// A warm firm then lags behind the median by no more than that deviation and a factor of 1.4.
const FENCE: i128 = OCTAVE / 2;
/// Otherwise it may lag by a factor of 5.7. In an economy of towns, warmth says less than merging did, and so it brings
/// in no firm from outside the largest cell.
const FENCE_IF_UNMIXED: i128 = 5 * OCTAVE / 2;
/// The bits of a deviation that matter.
const DEVIATION_BITS: usize = 4;
/// A toll is the full reward, and as much again for each halving of the heat beyond the fence, up to two.
const TOLL_BITS: usize = 6;

/// The firms of the main cell, and each firm's reward.
pub struct MainCell {
    pub is_member: Bits,
    pub reward: Int,
}

impl MainCell {
    /// These firms, without tolls.
    pub fn untolled(is_member: Bits) -> Self {
        Self { reward: Int::constant(is_member.span(), FULL_REWARD), is_member }
    }

    /// Medians are over the `is_counted`.
    pub fn find(
        machine: &mut Machine,
        is_in_largest: &Bits,
        is_counted: &Bits,
        heats: &Sides<Int>,
    ) -> Result<Self, Abort> {
        let firms = is_in_largest.span();
        let (mut is_member, mut worst) = (Bits::constant(firms, false), Int::constant(firms, 0));
        for side in Side::BOTH {
            let heat = logarithm(&heats[side]);
            let middle = median(machine, &heat, is_counted)?;
            let lag = &middle - &heat;
            let deviation = median(machine, &lag.abs().saturate(DEVIATION_BITS), is_counted)?;
            let is_measurable = !middle.plus(-MEASURABLE).is_negative();
            let has_mixed = &is_measurable & deviation.plus(-MIXED - 1).is_negative();

            let fence =
                Int::choose(&has_mixed, &deviation.plus(FENCE), &Int::constant(firms, FENCE_IF_UNMIXED));
            let beyond = (lag - fence).positive_part().when(&is_measurable);
            is_member = is_member | (!beyond.is_nonzero() & (has_mixed | is_in_largest));
            worst = worst.max(&beyond);
        }
        let per_step = (FULL_REWARD / OCTAVE).ilog2() as usize;
        let toll = (&worst << per_step).saturate(TOLL_BITS).plus(FULL_REWARD);
        let reward = Int::constant(firms, FULL_REWARD) - toll.when(&(&is_member & worst.is_nonzero()));
        Ok(Self { is_member, reward })
    }
}
