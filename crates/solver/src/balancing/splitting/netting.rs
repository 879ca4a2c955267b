//! All arcs of a block that join the same two firms become one. What cancels lies on closed circles.

use gridlock_circuit::{Bits, Blocks, Int, Key, SecretState, Vector};

use super::arcs::Arcs;
use crate::numbers::{complemented_when, low, wrapped};

/// Numbered by round, for the way back: [`Netted::record`].
pub const NETTING: Key<Vector> = Key::new("splitting: netting");

/// The sorted arcs. The last between two firms stands for all.
pub struct Netted {
    /// What this arc and the earlier ones between its two firms bring to their owner, less what they take from it.
    pub sum: Int,
    pub is_last: Bits,
    is_first: Bits,
    leaves: Bits,
}

impl Netted {
    pub fn of(blocks: &Blocks, arcs: &Arcs) -> Self {
        let parallel = blocks.runs_of(&arcs.firms());
        let leaves = arcs.leaves();
        let sum = parallel.sums(&complemented_when(&arcs.size, &leaves), &leaves);
        Self { sum, is_last: parallel.lasts, is_first: parallel.firsts, leaves }
    }

    pub fn record(&self) -> Int {
        Int::unsigned(&[&[self.leaves.clone(), self.is_first.clone()], self.sum.bits()].concat())
    }
}

/// Shares out what is `dropped` of each netted arc.
pub fn undo(state: &mut SecretState, blocks: &Blocks, round: usize, dropped: &Int) -> Int {
    let size_bits = dropped.bits().len();
    let record = state.take(NETTING.numbered(round), blocks.span());
    let [leaves, is_first] = [0, 1].map(|i| record.bit(i));
    let sum = wrapped(&(&record >> 2), size_bits + 1);
    let parallel = blocks.runs(&is_first);
    let netted_leaves = parallel.last(&Int::from(&sum.is_negative())).bit(0);

    // The sums so far are held between zero and what their netted arc drops. Each arc drops what it adds to those.
    let ahead = low(&sum.negated_when(&netted_leaves).positive_part(), size_bits);
    let held = ahead.min(&parallel.last(dropped));
    let before = blocks.before(&held).when(&!is_first);
    let is_against = leaves ^ netted_leaves;
    let [more, less] = [held, before].map(|held| complemented_when(&held, &is_against));
    low(&more.complement().shallow_add(&less).complement(), size_bits)
}
