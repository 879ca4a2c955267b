//! The first half of a round: all arcs between the same two firms become one. What cancels lies on closed circles.

use gridlock_circuit::{Abort, Bits, Int, Key, Reduction, Runs, Vector};
use gridlock_graph::Order;

use super::columns::{difference, flipped, is_new, last_of_runs};
use super::{DROPPED, FROM, IS_JOINED, SIZE, Splitting, TO};

/// Arcs are netted only within blocks of so many rows, which saves layers. Lanes end only where blocks do.
const BLOCK_ROWS: usize = 64;

/// For each sorted arc: whether it leaves its owner, its other firm, and its owner with all bits flipped.
const ENDS: Key<Vector> = Key::new("splitting: ends");
/// Numbered by round, for the way back: how the arcs were sorted.
const SORTING: Key<Vector> = Key::new("splitting: sorting");
/// Likewise for each sorted arc, [`Netted::size`]…
const SUM: Key<Vector> = Key::new("splitting: sums");
/// …and whether it leaves its owner, is the first between its two firms, and went on to the lines.
const FLAGS: Key<Vector> = Key::new("splitting: flags of arcs");

/// The sorted arcs. The last between two firms stands for all.
pub struct Netted {
    /// With all bits flipped, so that the highest owners come first.
    pub owner: Vec<Bits>,
    pub other: Vec<Bits>,
    /// What this arc and the earlier ones between its two firms bring to their owner, less what they take from it.
    pub size: Int,
    /// The last arcs between two firms, where something is left.
    pub goes_on: Bits,
    leaves: Bits,
    is_first: Bits,
}

impl Splitting<'_, '_, '_> {
    pub(super) fn sort(&mut self, round: usize) -> Result<(), Abort> {
        let span = self.span(round);
        let [from, to, size, is_joined] = [FROM, TO, SIZE, IS_JOINED].map(|key| self.state.take(key, &span));
        let leaves = from.is_below(&to);
        let other = Int::choose(&leaves, &to, &from);
        let owner = from.xor(&to).xor(&other);
        // Of the arcs between the same firms, the first are dropped first. Those that were just joined are longer.
        let keys = [&[is_joined.bit(0), leaves], other.bits(), &flipped(owner.bits())].concat();
        let (sorting, keys, size) = Order::by_key(self.machine, &keys, size.bits())?;
        sorting.store(self.machine, self.state, SORTING.numbered(round))?;
        self.state
            .put(self.machine, &[ENDS.with(&Int::unsigned(&keys[1..])), SIZE.with(&Int::unsigned(&size))])
    }

    pub(super) fn net(&mut self, round: usize) -> Result<Netted, Abort> {
        let span = self.sorted_span(round);
        let [ends, size] = [ENDS, SIZE].map(|key| self.state.take(key, &span));
        let (leaves, firms) = (ends.bit(0), &ends.bits()[1..]);
        let (other, owner) = firms.split_at(firms.len() / 2);

        // Arcs that the end of a block kept apart may have been joined to a loop, which is closed.
        let size = size.when(&Bits::differ(other, &flipped(owner)));
        let is_first = is_new(self.machine, firms, BLOCK_ROWS)?;
        let is_last = last_of_runs(self.machine, &is_first)?;
        let size = self.signed(&size.negated_when(&leaves));
        let earlier = Runs::in_blocks(&is_first, BLOCK_ROWS).scan(self.machine, Reduction::Sum, &size)?;
        let size = self.signed(&(earlier + size));
        let goes_on = is_last & size.is_nonzero();
        Ok(Netted { owner: owner.to_vec(), other: other.to_vec(), size, goes_on, leaves, is_first })
    }

    pub(super) fn keep_netting(
        &mut self,
        round: usize,
        netted: &Netted,
        is_packed: Bits,
    ) -> Result<(), Abort> {
        let flags = Int::unsigned(&[netted.leaves.clone(), netted.is_first.clone(), is_packed]);
        let parts = [SUM.numbered(round).with(&netted.size), FLAGS.numbered(round).with(&flags)];
        self.state.put(self.machine, &parts)
    }

    /// Shares out what is dropped of each netted arc. That is `of_packed` if it went on to the lines, and else all of it.
    pub(super) fn undo_netting(&mut self, round: usize, of_packed: Option<Int>) -> Result<(), Abort> {
        let span = self.sorted_span(round);
        let [sum, flags] = [SUM, FLAGS].map(|key| self.state.take(key.numbered(round), &span));
        let [leaves, is_first, is_packed] = [0, 1, 2].map(|i| flags.bit(i));
        let is_lost = last_of_runs(self.machine, &is_first)? ^ &is_packed;
        let cases =
            [(&is_lost, sum.clone())].into_iter().chain(of_packed.map(|dropped| (&is_packed, dropped)));
        let runs = Runs::in_blocks(&is_first, BLOCK_ROWS);
        let most = runs.reduce(self.machine, &[(Reduction::Xor, Int::select(cases))])?.remove(0);

        // The sums so far are held between zero and what their netted arc drops. Each arc drops what it adds to those.
        let is_alike = !(sum.is_negative() ^ most.is_negative());
        let is_within = &is_alike & (sum.is_below(&most) ^ most.is_negative());
        let held = Int::select([(&(is_alike ^ &is_within), most), (&is_within, sum)]);
        let before = Int::unsigned(&self.machine.regroup(held.bits(), -1, &span)?).when(&!is_first);
        let dropped =
            Int::unsigned(&difference(held.bits(), before.bits(), &leaves).low_bits(self.size_bits()));
        let sorting = Order::take_sorting(self.machine, self.state, SORTING.numbered(round), &span)?;
        let arcs = self.span(round);
        let dropped = sorting.undo(self.machine, &dropped, &arcs)?;
        self.state.put(self.machine, &[DROPPED.with(&dropped)])
    }
}
