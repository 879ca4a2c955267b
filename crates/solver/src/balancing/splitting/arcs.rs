//! The rows of the splitting's table.

use gridlock_circuit::{Abort, Bits, Entry, Int, Key, Machine, SecretState, Span, Vector};

use crate::numbers::low;

const ENDS: Key<Vector> = Key::new("splitting: ends");
const SIZE: Key<Vector> = Key::new("splitting: sizes");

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

    /// The same for all arcs between two firms.
    pub fn firms(&self) -> Int {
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

    /// Also stores `more`, in the same layers.
    pub fn store(
        &self,
        machine: &mut Machine,
        state: &mut SecretState,
        more: Vec<Entry>,
    ) -> Result<(), Abort> {
        let own = [ENDS.with(&self.ends), SIZE.with(&self.size)];
        state.put(machine, &Vec::from_iter(more.into_iter().chain(own)))
    }

    pub fn take(state: &mut SecretState, span: &Span) -> Self {
        Self { ends: state.take(ENDS, span), size: state.take(SIZE, span) }
    }
}
