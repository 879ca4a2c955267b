//! Comparisons and sums in fewer layers than a ripple of carries.
//!
//! Ripple adders overlap, so a chain of them is as deep as one. But whatever needs the top bit of a number
//! ends such a chain, and the next starts afresh. These circuits are for those places.

use std::ops::RangeInclusive;

use crate::{Bits, Int, Span, width_of};

/// Whether a vector is so short that its gates take less time than their layers.
pub(crate) fn is_short(span: &Span) -> bool {
    span.len() <= 1 << 16
}

impl Int {
    /// Where it is less than `other`.
    pub fn is_below(&self, other: &Self) -> Bits {
        let ((min, max), (other_min, other_max)) = (self.range().into_inner(), other.range().into_inner());
        match max < other_min || min >= other_max {
            true => Bits::constant(self.span(), max < other_min),
            false => self.compare(other).0,
        }
    }

    /// Where it is less than `other`, and where they are equal.
    ///
    /// It costs one gate a bit, like a ripple, and is never deeper. If all `n` bits are there at once it takes about
    /// `√(2n)` layers: the carry skips blocks of growing length (Lehman and Burla, 1961), each in one sum of products.
    pub fn compare(&self, other: &Self) -> (Bits, Bits) {
        let ((min, max), (other_min, other_max)) = (self.range().into_inner(), other.range().into_inner());
        let both = min.min(other_min)..=max.max(other_max);
        let (width, is_signed) = (width_of(&both), *both.start() < 0);
        // Where two bits differ, either tells the outcome. A public one costs no product.
        let place = |i: usize| {
            let (own, other) = (self.bit(i), other.bit(i));
            let outcome = if own.as_constant().is_some() { !&own } else { other.clone() };
            Place {
                is_equal: !(own ^ other),
                outcome: if is_signed && i + 1 == width { !outcome } else { outcome },
            }
        };
        let mut places = Vec::from_iter((0..width).map(place));
        if is_short(self.span()) {
            places = paired(paired(paired(places)));
        }

        let (mut is_below, mut rest) = (Bits::constant(self.span(), false), &places[..]);
        let mut blocks_differ = Vec::new();
        while !rest.is_empty() {
            let is_in_time = |len: &usize| layers_to_compare(&rest[..*len]) <= is_below.depth();
            let len = (2..=rest.len()).take_while(is_in_time).last().unwrap_or(1);
            let are_equal;
            (is_below, are_equal) =
                skip(rest.split_off(..len).expect("a block is no longer than the rest"), &is_below);
            blocks_differ.push(!are_equal);
        }
        (is_below, !Bits::any(self.span(), &blocks_differ))
    }

    /// The sum in a logarithmic number of layers, for about three times the gates (Sklansky, 1960).
    pub fn shallow_add(&self, other: &Self) -> Self {
        /// Turns each bit's (generates a carry, passes one on) into that of all bits up to it.
        fn look_ahead(bits: &mut [(Bits, Bits)]) {
            if bits.len() > 1 {
                let (low, high) = bits.split_at_mut(bits.len() / 2);
                look_ahead(low);
                look_ahead(high);
                let (carry, passed) = &low[low.len() - 1];
                high.iter_mut().for_each(|(generates, passes)| {
                    (*generates, *passes) = (&*generates ^ (&*passes & carry), &*passes & passed)
                });
            }
        }
        let range = sum_range([self, other]);
        let mut carries: Vec<_> = (1..width_of(&range))
            .map(|i| (self.bit(i - 1) & other.bit(i - 1), self.bit(i - 1) ^ other.bit(i - 1)))
            .collect();
        look_ahead(&mut carries);
        let carry = |i: usize| {
            i.checked_sub(1).map_or(Bits::constant(self.span(), false), |below| carries[below].0.clone())
        };
        Self::from_fn(range, |i| self.bit(i) ^ other.bit(i) ^ carry(i))
    }

    /// The sum of several numbers, by carry-save adders and one [`Int::shallow_add`]. The XORs of a chain of full
    /// adders are free, so each layer halves the number of terms.
    pub fn shallow_sum(terms: &[Self]) -> Self {
        let range = sum_range(terms);
        let mut terms = Vec::from_iter(terms.iter().map(|term| term.assume_range(range.clone())));
        while terms.len() > 2 {
            let (pairs, odd) = terms[1..].as_chunks::<2>();
            let (mut sum, mut carries) = (terms[0].clone(), odd.to_vec());
            for [left, right] in pairs {
                let differs = left.xor(right);
                let majority = |i| differs.bit(i).choose(&sum.bit(i), &left.bit(i));
                carries.push((&Self::from_fn(range.clone(), majority) << 1).assume_range(range.clone()));
                sum = sum.xor(&differs);
            }
            terms = [vec![sum], carries].concat();
        }
        terms
            .into_iter()
            .reduce(|sum, term| sum.shallow_add(&term))
            .expect("there is a term")
            .assume_range(range)
    }
}

/// One bit of a comparison, or several. In a sum, a place *is equal* if it passes the carry on.
#[derive(Clone)]
struct Place {
    is_equal: Bits,
    /// The outcome, if this is the highest place that is not equal.
    outcome: Bits,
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

/// Halves the number of places, if many are there at once.
fn paired(places: Vec<Place>) -> Vec<Place> {
    let last = places.iter().map(Place::depth).max().unwrap_or(0);
    if places.iter().filter(|place| place.depth() == last).count() < 12 {
        return places;
    }
    places.chunks(2).map(|pair| pair.get(1).map_or(pair[0].clone(), |high| high.above(&pair[0]))).collect()
}

/// An adder that is never deeper than a ripple, and is one where its bits come one a layer. Bits that wait for their carry
/// form a block meanwhile, for two more gates each (Tyagi, 1993). So `n` that are there at once take `√(2n)` layers.
pub(crate) fn carry_increment(
    range: RangeInclusive<i128>,
    left: impl Fn(usize) -> Bits,
    right: &Int,
    mut carry: Bits,
) -> Int {
    let mut last: Option<(Place, Bits)> = None;
    Int::from_fn(range, |i| {
        let (left, right) = (left(i), right.bit(i));
        let is_equal = &left ^ &right;
        let sum = &is_equal ^ &carry;
        let place = Place { is_equal, outcome: if left.as_constant().is_some() { left } else { right } };
        let is_sooner = |(block, into): &(Place, Bits)| {
            into.depth().max(1 + block.depth().max(place.depth())) < carry.depth()
        };
        let (block, into) = match last.take().filter(is_sooner) {
            Some((block, into)) => (place.above(&block), into),
            None => (place, carry.clone()),
        };
        carry = block.is_equal.choose(&into, &block.outcome);
        last = Some((block, into));
        sum
    })
}

/// The outcome of a block of places, or `lower` where all are equal; and where they are. It costs one gate
/// for each.
fn skip(block: &[Place], lower: &Bits) -> (Bits, Bits) {
    let mut outcome = block[block.len() - 1].outcome.clone();
    let mut are_equal = Bits::constant(lower.span(), true);
    for (i, place) in block.iter().enumerate().rev() {
        let next = i.checked_sub(1).map_or(lower, |below| &block[below].outcome);
        are_equal = are_equal & &place.is_equal;
        outcome = outcome ^ (&are_equal & (&place.outcome ^ next));
    }
    (outcome, are_equal)
}

/// When [`skip`] knows whether a whole block is equal.
fn layers_to_compare(block: &[Place]) -> u32 {
    let depths = block.iter().rev().map(|place| place.is_equal.depth());
    depths.reduce(|higher, own| higher.max(own) + 1).unwrap_or(0)
}

fn sum_range<'a>(terms: impl IntoIterator<Item = &'a Int>) -> RangeInclusive<i128> {
    let add = |sum: RangeInclusive<i128>, term: &Int| {
        sum.start() + term.range().start()..=sum.end() + term.range().end()
    };
    terms.into_iter().fold(0..=0, add)
}
