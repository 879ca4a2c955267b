//! Moving secretly chosen positions to the front of their segments, and back.

use crate::{Bits, Int, Segments, Shift};

/// An order-preserving compaction network (Goodrich, 2011).
///
/// Each chosen position must move forward past the gaps before it. Stage `j` moves by `2^j` those
/// whose count of gaps has bit `j` set, and no two ever collide. A bit costs about `log2(len) - 1`
/// ANDs a position, which for short segments is less than setting up a secret route.
pub struct Compaction {
    /// For each stage, who moves, among the positions that can.
    stages: Vec<(Shift, Bits)>,
    chosen: Bits,
}

impl Compaction {
    /// Works out the moves.
    pub fn new(segments: &Segments, chosen: &Bits) -> Self {
        let gaps = segments.prefix_sums(&Int::constant(segments.outer(), 0), &Int::from(&!chosen)).0;
        let stages = segments.longest().next_power_of_two().ilog2() as usize;
        let mut distance = gaps.when(chosen).low_bits(stages);
        let stage = |j: usize| {
            let shift = segments.shift(1 << j);
            let moves = distance[j].compress(&shift.late);
            distance[j + 1..].iter_mut().for_each(|bit| *bit = advance(&shift, &moves, bit));
            (shift, moves)
        };
        Self { stages: (0..stages).map(stage).collect(), chosen: chosen.clone() }
    }

    /// The chosen values at the front of each segment, and zeros behind them.
    pub fn gather(&self, values: &Int) -> Int {
        values.when(&self.chosen).moved(|bit| {
            self.stages.iter().fold(bit.clone(), |bit, (shift, moves)| advance(shift, moves, &bit))
        })
    }

    /// Undoes [`Compaction::gather`]. The values behind the front must be zero.
    pub fn scatter(&self, values: &Int) -> Int {
        let retreat = |bit: Bits, (shift, moves): &(Shift, Bits)| {
            carry(shift, &(bit.compress(&shift.early) & moves), &bit)
        };
        values.moved(|bit| self.stages.iter().rfold(bit.clone(), retreat))
    }
}

fn advance(shift: &Shift, moves: &Bits, bits: &Bits) -> Bits {
    carry(shift, &(bits.compress(&shift.late) & moves), bits)
}

/// Takes `moving` out of one end of the shift and puts it into the other.
fn carry(shift: &Shift, moving: &Bits, bits: &Bits) -> Bits {
    bits ^ moving.expand(&shift.early) ^ moving.expand(&shift.late)
}
