//! Each owner joins the arcs that enter it to those that leave it, within each block.

use gridlock_circuit::{Abort, BLOCK_LEN, Bits, Int, Key, Vector};

use super::arcs::Arcs;
use super::merge::{Merged, Network};
use super::netting::{self, NETTING, Netted};
use super::{DROPPED, Splitting};
use crate::numbers::low;

const PLACE_BITS: usize = BLOCK_LEN.ilog2() as usize;

/// For each netted arc, the key of the merge: whether it is empty, where it ends on its line, and where its owner's arcs
/// begin in the block. Then whether it leaves its owner, and its other firm.
const LINES: Key<Vector> = Key::new("splitting: lines");
/// The merge leaves each owner the same rows.
const OWNER: Key<Vector> = Key::new("splitting: owners");
/// Numbered by round, for the way back: whether each piece begins a stretch, whether that follows another of its owner,
/// and [`Merged::ways_back`].
const PIECES: Key<Vector> = Key::new("splitting: pieces");

impl Splitting<'_, '_, '_> {
    /// Nets the arcs, and lays them end to end.
    pub(super) fn lay(&mut self, round: usize) -> Result<(), Abort> {
        let blocks = self.blocks(round);
        let arcs = Arcs::take(self.state, blocks.span());
        let netted = Netted::of(&blocks, &arcs);
        let owner = arcs.owner();
        let by_owner = blocks.runs_of(&owner);

        let leaves = &netted.is_last & netted.sum.is_negative();
        let enters = &netted.is_last ^ &leaves;
        let on_line = |size: &Int, is_on: &Bits| low(size, self.size_bits()).when(is_on);
        let never = Bits::constant(blocks.span(), false);
        let entering = by_owner.sums(&on_line(&netted.sum, &enters), &never);
        let leaving = by_owner.sums(&on_line(&netted.sum.complement(), &leaves), &leaves);
        let end = Int::choose(&leaves, &leaving, &entering);

        // An empty arc must come after the one that ends at the same point, or it would take that one's piece.
        let is_empty = !(&netted.is_last & netted.sum.is_nonzero());
        let first_row = by_owner.first(&low(&Int::positions(blocks.span()), PLACE_BITS));
        let lines = Int::unsigned(
            &[&[is_empty], end.bits(), first_row.bits(), &[leaves], arcs.other().bits()].concat(),
        );
        let record = netted.record();
        let parts = [LINES.with(&lines), OWNER.with(&owner), NETTING.numbered(round).with(&record)];
        self.state.put(self.machine, &parts)
    }

    /// Cuts both lines wherever an arc ends, and makes the pieces the next round's arcs.
    pub(super) fn cut(&mut self, round: usize) -> Result<(), Abort> {
        let blocks = self.blocks(round);
        let [lines, owner] = [LINES, OWNER].map(|key| self.state.take(key, blocks.span()));
        let key_bits = 1 + self.size_bits() + PLACE_BITS;
        let Merged { table, ways_back } = Network::new(&blocks).merge(&lines, key_bits, &lines.bit(key_bits));
        let end = low(&(&table >> 1), self.size_bits());
        let leaves = table.bit(key_bits);
        let other = &table >> (key_bits + 1);

        // A piece lies between two ends.
        let has_same_owner = !blocks.runs_of(&owner).firsts;
        let start = blocks.before(&end).when(&has_same_owner);
        let size = low(&end.complement().shallow_add(&start).complement(), self.size_bits());
        let is_empty = !Bits::differ(end.bits(), start.bits());

        // It is part of the arc that ends with it, and of the next to end on the other line. That one follows the *stretch*
        // of ends on the same line. If there is none, the owner stays the piece's tail, or its head.
        let turns = &has_same_owner & (&leaves ^ blocks.before(&Int::from(&leaves)).bit(0));
        let stretches = blocks.runs(&(!has_same_owner ^ &turns));
        let far_end = stretches.last(&blocks.after(&other.xor(&owner).when(&turns))).xor(&owner);
        let pieces = Int::unsigned(&[&[stretches.firsts, turns], ways_back.bits()].concat());
        let arcs = Arcs::between([&other, &far_end], &leaves, size, &is_empty);
        arcs.store(self.machine, self.state, vec![PIECES.numbered(round).with(&pieces)])
    }

    /// Nets the arcs for the last time, and drops all that does not cancel.
    pub(super) fn drop_the_rest(&mut self, round: usize) -> Result<(), Abort> {
        let blocks = self.blocks(round);
        let netted = Netted::of(&blocks, &Arcs::take(self.state, blocks.span()));
        self.state.put(self.machine, &[NETTING.numbered(round).with(&netted.record())])?;
        let all = low(&netted.sum.abs(), self.size_bits());
        let dropped = netting::undo(self.state, &blocks, round, &all);
        self.state.put(self.machine, &[DROPPED.with(&dropped)])
    }

    /// Takes what is dropped of the pieces back to the sorted arcs.
    pub(super) fn undo_pieces(&mut self, round: usize) -> Result<(), Abort> {
        let blocks = self.blocks(round);
        let [pieces, dropped] =
            [PIECES.numbered(round), DROPPED].map(|key| self.state.take(key, blocks.span()));
        let [begins_stretch, turns] = [0, 1].map(|i| pieces.bit(i));

        // An arc has its own piece, and those of the stretch before it.
        let so_far = blocks.runs(&begins_stretch).sums(&dropped, &Bits::constant(blocks.span(), false));
        let merged = low(&(blocks.before(&so_far).when(&turns) + dropped), self.size_bits());
        let netted = Network::new(&blocks).undo(&merged, &(&pieces >> 2));
        let dropped = netting::undo(self.state, &blocks, round, &netted);
        self.state.put(self.machine, &[DROPPED.with(&dropped)])
    }
}
