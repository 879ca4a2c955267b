//! All arcs of a block that join the same two firms become one. What cancels lies on closed circles.

use gridlock_circuit::{Bits, Blocks, Int, Terms};

use super::arcs::{Arcs, difference};
use super::lines::Lengths;
use crate::numbers::{complemented_when, low, wrapped};

/// The sorted arcs. The last between two firms stands for all.
pub struct Netted {
    /// What this arc and the earlier ones between its two firms bring to their owner, less what they take from it.
    pub sum: Int,
    is_first: Bits,
    /// Whether all those between the two take more than they bring.
    pub leaves: Bits,
    /// Whether this arc leads the other way.
    is_against: Bits,
    /// Whether the other firm is a real one, and not the outside.
    is_inside: Bits,
}

/// What the same sums tell of the owners.
pub struct Owners {
    /// Each one's first arc in each block.
    pub firsts: Bits,
    /// Whether its arcs there take more than they bring.
    pub lose: Bits,
}

impl Owners {
    /// The `terms` are the arcs' [`brought`].
    pub fn new(blocks: &Blocks, arcs: &Arcs, terms: &Terms) -> Self {
        let runs = blocks.runs_of(&arcs.owner());
        Self { lose: runs.last(&Int::from(&runs.sums(terms).is_negative())).bit(0), firsts: runs.firsts }
    }
}

/// What each arc brings to its owner, for sums along lines of so many bits.
pub fn brought(blocks: &Blocks, arcs: &Arcs, line_bits: usize) -> Terms {
    Terms::new(blocks, &complemented_when(&low(&arcs.size, line_bits), &arcs.leaves()), &arcs.leaves())
}

pub fn net(blocks: &Blocks, arcs: &Arcs, owners: &Owners, terms: &Terms) -> Netted {
    let other = arcs.other();
    let parallel = blocks.runs(&(&owners.firsts | Bits::differ(other.bits(), blocks.before(&other).bits())));
    let sum = parallel.sums(terms);
    let leaves = parallel.last(&Int::from(&sum.is_negative())).bit(0);
    let is_against = arcs.leaves() ^ &leaves;
    let is_inside = low(&other.complement(), other.bits().len()).is_nonzero();
    Netted { sum, is_first: parallel.firsts, leaves, is_against, is_inside }
}

impl Netted {
    pub fn packed(&self) -> Int {
        let flags = [&self.is_first, &self.leaves, &self.is_against, &self.is_inside].map(Bits::clone);
        Int::unsigned(&[&flags, self.sum.bits()].concat())
    }

    pub fn unpack(packed: &Int) -> Self {
        let (flags, sum) = packed.bits().split_first_chunk().expect("it has its flags");
        let [is_first, leaves, is_against, is_inside] = flags.clone();
        Self { sum: wrapped(&Int::unsigned(sum), sum.len()), is_first, leaves, is_against, is_inside }
    }

    /// The last of those between two firms has their sum, and the others nothing.
    pub fn lengths(&self, blocks: &Blocks) -> Lengths {
        let Self { sum, is_first, leaves, .. } = self;
        let is_last = blocks.runs(is_first).lasts;
        let size = low(&complemented_when(sum, leaves), sum.bits().len() - 1).when(&is_last);
        let terms = Terms::new(blocks, &size, &(leaves & &is_last));
        Lengths { terms, leaves: leaves.clone(), is_empty: !(is_last & sum.is_nonzero()) }
    }

    /// Shares out what is `dropped` of each netted arc.
    ///
    /// The sums so far are held between zero and that, and each arc drops what it changes of them. Those of arcs to or from
    /// the outside are not held, so these are dropped whole.
    pub fn undo(&self, blocks: &Blocks, dropped: &Int) -> Int {
        let most = blocks.runs(&self.is_first).last(dropped);
        let width = self.sum.bits().len();
        let minus_one = Int::unsigned(&vec![self.leaves.clone(); width]);
        let ahead = wrapped(&difference(&low(&self.sum, width).xor(&minus_one), &minus_one), width);
        let is_under = &self.is_inside & ahead.is_negative();
        let is_over = &self.is_inside & most.is_below(&ahead);
        let held = Int::select([(&!(is_under ^ &is_over), low(&ahead, most.bits().len())), (&is_over, most)]);
        let before = blocks.before(&held).when(&!&self.is_first);
        let [more, less] = [held, before].map(|held| held.moved(|bit| bit ^ &self.is_against));
        difference(&more, &less)
    }
}
