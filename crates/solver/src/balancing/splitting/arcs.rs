//! The rows of the splitting's table.

use gridlock_circuit::{Bits, Int};

use crate::numbers::low;

/// In a table up to this long, a ripple's layers cost more than a shallow adder's gates.
const SHORT_TABLE: usize = 1 << 21;

/// Firms go by their ranks, which count from 1. An empty row has the rank 0 at both ends.
pub struct Arcs {
    /// Whether the arc leaves its owner, its other firm, and its owner with all bits flipped. In the order of this number
    /// the highest owners come first, and the empty rows last.
    pub ends: Int,
    pub size: Int,
}

impl Arcs {
    /// Arcs from one firm to another, or the reverse. The `size` must be zero just where a row `is_empty`.
    pub fn between([one, other]: [&Int; 2], is_reversed: &Bits, size: Int, is_empty: &Bits) -> Self {
        let one_owns = one.is_below(other);
        let higher = Int::choose(&one_owns, other, one);
        let [higher, owner] = [&higher, &one.xor(other).xor(&higher)].map(|rank| rank.when(&!is_empty));
        let flipped = owner.complement().low_bits(higher.bits().len());
        Self { ends: Int::unsigned(&[&[one_owns ^ is_reversed], higher.bits(), &flipped].concat()), size }
    }

    pub fn leaves(&self) -> Bits {
        self.ends.bit(0)
    }

    fn firms(&self) -> Int {
        &self.ends >> 1
    }

    pub fn other(&self) -> Int {
        low(&self.firms(), self.rank_bits())
    }

    pub fn owner(&self) -> Int {
        low(&(&self.firms() >> self.rank_bits()).complement(), self.rank_bits())
    }

    fn rank_bits(&self) -> usize {
        self.ends.bits().len() / 2
    }
}

/// `more - less`, wrapped around to the width of `more`.
pub fn difference(more: &Int, less: &Int) -> Int {
    let is_short = more.span().len() <= SHORT_TABLE;
    let difference = if is_short { more.complement().shallow_add(less).complement() } else { more - less };
    low(&difference, more.bits().len())
}
