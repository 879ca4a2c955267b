//! The second pass over a batch of AND gates, which turns it into one inner product over [GF(2⁶³)](crate::gf63).
//!
//! No address and no branch depends on a share.

#[cfg(target_arch = "x86_64")]
mod affine;
mod tables;

use self::tables::Tables;
use crate::gf63::reduce_lanes;
use crate::simd::{Block, Kernel, Level, Vector};
use crate::tiles::{ROWS, Row, Term};

/// What a tile is blended to: for each bit `j` and each word `w` of a row, one element.
pub type Elements = [Block; 64];

/// What a set bit counts for, in each row and plane.
pub type Factors = [[u64; 3]; ROWS];

/// Blends the rows of tiles.
pub struct Blender(Method);

enum Method {
    Tables(Level, Box<Tables>),
    #[cfg(target_arch = "x86_64")]
    Affine(Box<affine::Matrices>),
}

impl Blender {
    /// For public factors.
    pub fn new(factors: &Factors) -> Self {
        Self::at(Level::current(), factors)
    }

    fn at(level: Level, factors: &Factors) -> Self {
        Self(match level {
            #[cfg(target_arch = "x86_64")]
            Level::Avx512 => Method::Affine(Box::new(affine::Matrices::new(factors))),
            _ => Method::Tables(level, Box::new(Tables::new(factors))),
        })
    }

    /// Each element is the sum of the factors of its set bits. Meanwhile it fetches the tile that follows in memory.
    pub fn blend(&self, tile: &[Row], elements: &mut Elements) {
        match &self.0 {
            Method::Tables(level, tables) => level.run(tables::Blend(tables, tile, elements)),
            // SAFETY: that level has the instructions.
            #[cfg(target_arch = "x86_64")]
            Method::Affine(matrices) => unsafe { matrices.blend(tile, elements) },
        }
    }
}

/// All that multiplies one tile of `y`, from its `terms`: the sum of their blended `x`, each times the `weights` of its
/// `z` for word `w`, and times `of_bits[j]`.
pub fn collect(terms: &[Term], x: &[Elements], weights: &[Block], of_bits: &[u64; 64], sum: &mut Elements) {
    Level::current().run(Collect { terms, x, weights, of_bits, sum });
}

struct Collect<'a> {
    terms: &'a [Term],
    x: &'a [Elements],
    weights: &'a [Block],
    of_bits: &'a [u64; 64],
    sum: &'a mut Elements,
}

impl Kernel for Collect<'_> {
    type Output = ();

    #[inline(always)]
    fn run<V: Vector>(self) {
        /// So many sums stay in registers.
        const BITS: usize = 8;
        let of_bits = self.of_bits.as_chunks::<BITS>().0;
        for (part, (sum, of_bits)) in self.sum.as_chunks_mut::<BITS>().0.iter_mut().zip(of_bits).enumerate() {
            let mut products = [[V::splat(0); 2]; BITS];
            for term in self.terms {
                let weight = V::load(&self.weights[term.z]);
                for (sum, x) in products.iter_mut().zip(&self.x[term.x].as_chunks::<BITS>().0[part]) {
                    let product = V::load(x).clmul(weight);
                    *sum = [sum[0].xor(product[0]), sum[1].xor(product[1])];
                }
            }
            for j in 0..BITS {
                V::prefetch_after(&sum[j]);
                sum[j] = reduce_lanes(reduce_lanes(products[j]).clmul(V::splat(of_bits[j]))).store();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::array::from_fn;

    use super::*;
    use crate::gf63::tests::{elements, schoolbook};
    use crate::tiles::tests::example;

    #[test]
    fn every_level_blends_tiles_of_every_height() {
        let factors: Factors = elements(1, 3 * ROWS).as_chunks().0.try_into().unwrap();
        for section in example(Level::Portable).sections() {
            let tile = &section.x[..section.height];
            let bits =
                |j: usize, w: usize| tile.iter().flat_map(move |row| row.0.map(|plane| plane[w] >> j & 1));
            let element =
                |j, w| bits(j, w).zip(factors.as_flattened()).fold(0, |sum, (bit, it)| sum ^ (bit * it));
            let expected: Elements = from_fn(|j| from_fn(|w| element(j, w)));
            for level in Level::available() {
                let mut blended = [[7; 8]; 64];
                Blender::at(level, &factors).blend(tile, &mut blended);
                assert!(blended == expected, "{level:?}, {} rows", tile.len());
            }
        }
    }

    #[test]
    fn every_level_collects_terms() {
        let (x, weights, of_bits) = (elements(1, 3 * 512), elements(2, 16), elements(3, 64));
        let (x, weights): (&[Elements], &[Block]) = (x.as_chunks().0.as_chunks().0, weights.as_chunks().0);
        let terms = [[2, 0], [0, 1], [2, 1]].map(|[x, z]| Term { x, y: 0, z });
        let sum = |j: usize, w: usize| {
            terms.iter().fold(0, |sum, it| sum ^ schoolbook(x[it.x][j][w], weights[it.z][w]))
        };
        let expected: Elements = from_fn(|j| from_fn(|w| schoolbook(sum(j, w), of_bits[j])));
        for level in Level::available() {
            let (mut sum, of_bits) = ([[7; 8]; 64], of_bits.first_chunk().unwrap());
            level.run(Collect { terms: &terms, x, weights, of_bits, sum: &mut sum });
            assert!(sum == expected, "{level:?}");
        }
    }
}
