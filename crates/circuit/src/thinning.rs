//! Carry-save sums within segments: each level halves the terms of every segment in one layer, until two are left.
//!
//! One term of a segment takes up the later ones two by two, in a chain of full adders whose XORs are free. If the count is
//! even, an odd one out comes before it. Those two are left, followed by the carries.
//!
//! This is a third of all that a small night records, so it is written in few operations: see `journal/circuit/fewer-cycles.md`.

use crate::{Bits, Int, Selection, width_of};

/// The public plan for some segments.
pub(crate) struct Thinning {
    longest: usize,
    levels: Vec<Level>,
    /// Among the terms that are left.
    firsts: Selection,
    seconds: Selection,
    /// The segments that have a second term.
    have_two: Selection,
    /// For each bit of a length, the segments that have it set.
    lengths: Vec<Selection>,
}

struct Level {
    /// Among the terms before it: where each chain starts, and ends. An odd one out is a chain by itself.
    starts: Selection,
    ends: Selection,
    /// The two terms that each adder takes up.
    left: Selection,
    right: Selection,
    /// Among those after it.
    sums: Selection,
    carries: Selection,
}

/// How many terms a segment of some length has, and which of them are selected.
type Count<'a> = &'a (dyn Fn(usize) -> usize + Sync);
type Keep<'a> = &'a (dyn Fn(usize, usize) -> bool + Sync);

impl Thinning {
    /// `select` picks term `i` of a segment of `len` by `keep(i, len)`, among its `count(len)`.
    pub fn new(longest: usize, select: impl Fn(Count, Keep) -> Selection) -> Self {
        let count = |level: usize, len: usize| (0..level).fold(len, |count, _| count / 2 + 1);
        let depth = (0..).take_while(|&level| count(level, longest) > 2).count();
        // `keep` gets a term's number, and its segment's count before the level.
        let among = |terms: usize, level: usize, keep: fn(usize, usize) -> bool| {
            select(&|len| count(terms, len), &|i, len| keep(i, count(level, len)))
        };
        let level = |level: usize| Level {
            starts: among(level, level, |i, count| i < chains(count)),
            ends: among(level, level, |i, count| i + 1 < chains(count) || i + 1 == count),
            left: among(level, level, |i, count| i >= chains(count) && (count - i) % 2 == 0),
            right: among(level, level, |i, count| i >= chains(count) && (count - i) % 2 == 1),
            sums: among(level + 1, level, |i, count| i < chains(count)),
            carries: among(level + 1, level, |i, count| i >= chains(count)),
        };
        Self {
            longest,
            levels: (0..depth).map(level).collect(),
            firsts: among(depth, 0, |i, _| i == 0),
            seconds: among(depth, 0, |i, _| i == 1),
            have_two: select(&|_| 1, &|_, len| len > 1),
            lengths: (0..=longest.ilog2()).map(|bit| select(&|_| 1, &|_, len| len >> bit & 1 == 1)).collect(),
        }
    }

    /// See [`Segments::terms`](crate::Segments::terms).
    pub fn terms(&self, values: &Int) -> Vec<Int> {
        // With its sign inverted, a number is too large by the sign's place value.
        let (is_signed, top) = (*values.range().start() < 0, values.bits().len() - 1);
        let raised = Int::from_fn(0..=values.range().end() + (i128::from(is_signed) << top), |i| {
            values.bit(i) ^ Bits::constant(values.span(), is_signed && i == top)
        });
        let width = width_of(&(0..=raised.range().end() * self.longest as i128));
        let left = self.levels.iter().fold(raised, |terms, level| level.thin(&terms, width));
        let mut terms =
            vec![left.compress(&self.firsts), left.compress(&self.seconds).expand(&self.have_two)];
        if is_signed {
            let lengths = Int::unsigned(&Vec::from_iter(self.lengths.iter().map(Bits::marking)));
            terms.push(&-&lengths << top);
        }
        terms
    }
}

fn chains(terms: usize) -> usize {
    2 - terms % 2
}

impl Level {
    /// No term is negative, and no sum has more than `width` bits.
    fn thin(&self, terms: &Int, width: usize) -> Int {
        let mut carry = Bits::constant(self.left.chosen(), false);
        Int::from_fn(0..=(1 << width.min(terms.bits().len() + 1)) - 1, |i| {
            let bit = terms.bit(i);
            let running = bit.running_parity(&self.starts);
            let next = running.compress(&self.ends).expand(&self.sums) ^ carry.expand(&self.carries);
            // If the left term differs from the sum before it, the right one decides.
            carry =
                running.compress(&self.left).choose(&bit.compress(&self.right), &bit.compress(&self.left));
            next
        })
    }
}
