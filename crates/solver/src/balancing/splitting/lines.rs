//! Each owner joins the arcs that enter it to those that leave it, within each block.

use gridlock_circuit::{Bits, Blocks, Int, Terms};

use super::arcs::{Arcs, difference};
use crate::numbers::low;

/// What each row adds to its line.
pub struct Lengths {
    pub terms: Terms,
    /// Whether its arc leaves the owner.
    pub leaves: Bits,
    /// Whether it has none, though its owner is a real firm.
    pub is_empty: Bits,
}

/// Names the line of each arc: whether it is its owner's shorter one, and where that owner's arcs begin in the block.
pub fn names(blocks: &Blocks, owners_firsts: &Bits, is_shorter: &Bits) -> Int {
    let first_row =
        blocks.runs(owners_firsts).first(&low(&Int::positions(blocks.span()), blocks.place_bits()));
    Int::unsigned(&[std::slice::from_ref(is_shorter), first_row.bits()].concat())
}

/// The low bits of what [`lay`] returns.
pub fn key_bits(blocks: &Blocks, line_bits: usize) -> usize {
    1 + line_bits + blocks.place_bits()
}

/// Lays the arcs end to end. The shorter lines must have been folded to the back of each block.
///
/// Returns each arc's key: whether it is empty, where it ends on its line, and where its owner's arcs began. Those rise and
/// then fall in each block. Above the key is whether the arc leaves its owner, and its `other` firm.
pub fn lay(blocks: &Blocks, lengths: Lengths, names: &Int, other: &Int) -> Int {
    let Lengths { terms, leaves, is_empty } = lengths;
    let end = blocks.runs_of(names).sums_either_way(&terms, &names.bit(0));
    // An empty arc must come after the one that ends at the same point, or it would take that one's piece.
    Int::unsigned(&[&[is_empty], end.bits(), (names >> 1).bits(), &[leaves], other.bits()].concat())
}

/// Cuts both lines wherever an arc ends. The merge has left each `owner` the rows that it had before the fold.
///
/// Returns the pieces, and a record for [`undo`]: whether each begins a stretch, whether that follows another of its owner,
/// and the merge's ways back.
pub fn cut(
    blocks: &Blocks,
    merged: &Int,
    owner: &Int,
    owners_firsts: &Bits,
    [size_bits, line_bits]: [usize; 2],
) -> (Arcs, Int) {
    // No piece is longer than an arc, so the high bits of the ends have done their work.
    let end = low(&(merged >> 1), size_bits);
    let (leaves, rest) =
        merged.bits()[key_bits(blocks, line_bits)..].split_first().expect("a row has more than its key");
    let (other, ways_back) = rest.split_at(owner.bits().len());
    let other = Int::unsigned(other);

    // A piece lies between two ends.
    let has_same_owner = !owners_firsts;
    let start = blocks.before(&end).when(&has_same_owner);
    let is_empty = !Bits::differ(end.bits(), start.bits());

    // It is part of the arc that ends with it, and of the next to end on the other line. That one follows the *stretch*
    // of ends on the same line. If there is none, the owner stays the piece's tail, or its head.
    let turns = has_same_owner & (leaves ^ blocks.before(&Int::from(leaves)).bit(0));
    let stretches = blocks.runs(&(owners_firsts ^ &turns));
    let far_end = stretches.last(&blocks.after(&other.xor(owner).when(&turns))).xor(owner);
    let record = Int::unsigned(&[&[stretches.firsts, turns], ways_back].concat());
    (Arcs::between([&other, &far_end], leaves, difference(&end, &start), &is_empty), record)
}

/// Takes what is `dropped` of the pieces back to the arcs, as they were laid.
pub fn undo(blocks: &Blocks, record: &Int, dropped: &Int) -> Int {
    let [begins_stretch, turns] = [0, 1].map(|i| record.bit(i));
    // An arc has its own piece, and those of the stretch before it.
    let so_far = blocks.runs(&begins_stretch).sums(&Terms::new(
        blocks,
        dropped,
        &Bits::constant(blocks.span(), false),
    ));
    let merged = low(&(blocks.before(&so_far).when(&turns) + dropped), dropped.bits().len());
    super::merge::undo(blocks, &merged, &(record >> 2))
}
