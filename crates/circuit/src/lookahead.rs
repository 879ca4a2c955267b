//! Carries by a tree that follows the times at which the bits come.
//!
//! Where they come one a layer it is a ripple, at one gate a bit. Where `n` are there at once it takes `log n` layers.

use std::ops::RangeInclusive;

use crate::{Bits, Int};

/// One bit of a comparison, or several. In a sum, a place *is equal* if it passes the carry on.
#[derive(Clone)]
pub(crate) struct Place {
    pub is_equal: Bits,
    /// The outcome, if this is the highest place that is not equal.
    pub outcome: Bits,
}

impl Place {
    fn depth(&self) -> u32 {
        self.is_equal.depth().max(self.outcome.depth())
    }

    fn above(&self, lower: &Self) -> Self {
        Self {
            is_equal: &self.is_equal & &lower.is_equal,
            outcome: self.is_equal.choose(&lower.outcome, &self.outcome),
        }
    }
}

/// The places so far.
pub(crate) struct Lookahead {
    /// From the lowest up. Each is ready sooner than the one below it.
    blocks: Vec<Place>,
    /// What [`Lookahead::carry`] has made since the last place: the highest block, the highest two together, and so on.
    joined: Vec<Place>,
}

impl Lookahead {
    pub fn new(carry: Bits) -> Self {
        let lowest = Place { is_equal: Bits::constant(carry.span(), false), outcome: carry };
        Self { blocks: vec![lowest], joined: Vec::new() }
    }

    /// Adds a place at the top. The blocks that are ready before it are first joined among themselves.
    pub fn push(&mut self, mut place: Place) {
        let early = self.blocks.iter().rev().take_while(|block| block.depth() < place.depth()).count();
        if early > 1 {
            let together = self.highest(early).clone();
            self.blocks.splice(self.blocks.len() - early.., [together]);
        }
        while let Some(lower) = self.blocks.pop_if(|lower| lower.depth() <= place.depth()) {
            place = place.above(&lower);
        }
        self.blocks.push(place);
        self.joined.clear();
    }

    /// What comes out at the top.
    pub fn carry(&mut self) -> Bits {
        self.highest(self.blocks.len()).outcome.clone()
    }

    /// So many of the highest blocks as one.
    fn highest(&mut self, count: usize) -> &Place {
        for lower in self.blocks.iter().rev().take(count).skip(self.joined.len()) {
            self.joined.push(self.joined.last().map_or_else(|| lower.clone(), |higher| higher.above(lower)));
        }
        &self.joined[count - 1]
    }
}

/// `left + right + carry`, wrapped around to the `range`.
pub(crate) fn sum(
    range: RangeInclusive<i128>,
    left: impl Fn(usize) -> Bits,
    right: &Int,
    carry: Bits,
) -> Int {
    let mut lookahead = Lookahead::new(carry);
    Int::from_fn(range, |i| {
        let (left, right) = (left(i), right.bit(i));
        let is_equal = &left ^ &right;
        let sum = &is_equal ^ lookahead.carry();
        lookahead.push(Place { is_equal, outcome: if left.as_constant().is_some() { left } else { right } });
        sum
    })
}
