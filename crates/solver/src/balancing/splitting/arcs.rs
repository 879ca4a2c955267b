//! The rows of the splitting's table.

use gridlock_circuit::{Bits, Int};

use crate::numbers::{log_by, low};

/// In a table up to this long, a ripple's layers cost more than a shallow adder's gates.
const SHORT_TABLE: usize = 1 << 21;

/// Firms go by their ranks. That of the outside is all ones, and an empty row has the rank 0 at both ends.
pub struct Arcs {
    /// Whether the arc leaves its owner, its other firm, and its owner with all bits flipped. In the order of this number
    /// the highest owners come first, and the empty rows last.
    pub ends: Int,
    pub size: Int,
}

impl Arcs {
    /// Arcs from one firm to another, or the reverse. A row `is_empty` where its `size` is zero.
    ///
    /// An arc from a firm to itself is a closed circle. Its row becomes empty too, but keeps its size.
    pub fn between([one, other]: [&Int; 2], is_reversed: &Bits, size: Int, is_empty: &Bits) -> Self {
        let (one_owns, is_closed) = one.compare(other);
        let is_open = !(is_empty | is_closed);
        let higher = Int::choose(&one_owns, other, one);
        let [higher, owner] = [&higher, &one.xor(other).xor(&higher)].map(|rank| rank.when(&is_open));
        let flipped = owner.complement().low_bits(higher.bits().len());
        Self { ends: Int::unsigned(&[&[one_owns ^ is_reversed], higher.bits(), &flipped].concat()), size }
    }

    pub fn leaves(&self) -> Bits {
        self.ends.bit(0)
    }

    /// The keys of a sort, and the other columns. A light round needs only about how far the other firm is from the top.
    pub fn columns(&self, is_light: bool) -> [Vec<Bits>; 2] {
        if !is_light {
            return [self.ends.bits().to_vec(), self.size.bits().to_vec()];
        }
        let (unsorted, owner) = self.ends.bits().split_at(1 + self.rank_bits());
        let from_top = low(&self.other().complement(), self.rank_bits());
        let roughly = &log_by(&from_top, &from_top.prompt_thermometer()) >> 1;
        let roughly = Vec::from_iter(roughly.bits().iter().map(|bit| !bit));
        [[&roughly, owner].concat(), [unsorted, self.size.bits()].concat()]
    }

    /// Undoes [`Arcs::columns`].
    pub fn from_columns([keys, others]: [Int; 2], is_light: bool, size_bits: usize) -> Self {
        if !is_light {
            return Self { ends: keys, size: others };
        }
        let (unsorted, size) = others.bits().split_at(others.bits().len() - size_bits);
        let owner = &keys.bits()[keys.bits().len() - (unsorted.len() - 1)..];
        Self { ends: Int::unsigned(&[unsorted, owner].concat()), size: Int::unsigned(size) }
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
