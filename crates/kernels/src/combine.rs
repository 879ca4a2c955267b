//! Many XORs of the same vectors: the product of a long bit matrix and a narrow one.

use crate::simd::{Block, Kernel, LANES, Level, Vector};

/// The words of a [`Strip`].
pub const STRIP_WORDS: usize = 2 * LANES;
/// So many XORs stay in registers together.
pub const SUMS: usize = 4;

/// A short part of one vector.
pub type Strip = [u64; STRIP_WORDS];

/// Sum `k` is the XOR of the `strips` whose mask `k` is all ones. The others' is zero.
pub fn combine(strips: &[Strip], masks: &[[u64; SUMS]]) -> [Strip; SUMS] {
    assert_eq!(strips.len(), masks.len());
    Level::current().run(Combine(strips, masks))
}

struct Combine<'a>(&'a [Strip], &'a [[u64; SUMS]]);

impl Kernel for Combine<'_> {
    type Output = [Strip; SUMS];

    #[inline(always)]
    fn run<V: Vector>(self) -> Self::Output {
        let mut sums = [[V::splat(0); 2]; SUMS];
        for (strip, masks) in self.0.iter().zip(self.1) {
            let blocks: &[Block] = strip.as_chunks().0;
            let (low, high) = (V::load(&blocks[0]), V::load(&blocks[1]));
            for (sum, &mask) in sums.iter_mut().zip(masks) {
                let mask = V::splat(mask);
                *sum = [sum[0].xor(low.and(mask)), sum[1].xor(high.and(mask))];
            }
        }
        let mut strips = [[0; STRIP_WORDS]; SUMS];
        for (strip, [low, high]) in strips.iter_mut().zip(sums) {
            strip.as_chunks_mut().0.copy_from_slice(&[low.store(), high.store()]);
        }
        strips
    }
}

#[cfg(test)]
mod tests {
    use std::array::from_fn;

    use super::*;

    #[test]
    fn every_level_adds_up_the_masked_strips() {
        let scattered = |seed: usize| (seed as u64 + 1).pow(3).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let strips: Vec<Strip> = (0..37).map(|i| from_fn(|word| scattered(16 * i + word))).collect();
        let masks: Vec<[u64; SUMS]> =
            (0..37).map(|i| from_fn(|k| (scattered(4 * i + k) >> 63).wrapping_neg())).collect();
        let sum = |k: usize, word: usize| {
            (0..37).filter(|&i| masks[i][k] != 0).fold(0, |sum, i| sum ^ strips[i][word])
        };
        for level in Level::available() {
            assert_eq!(level.run(Combine(&strips, &masks)), from_fn(|k| from_fn(|word| sum(k, word))));
        }
    }
}
