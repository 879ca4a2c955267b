//! GF(2⁶³) = GF(2)\[X\] / (X⁶³ + X + 1), the largest field in a word that contains GF(8). Bit `j` of a word is the
//! coefficient of Xʲ, and the top bit of an element is clear.

use crate::simd::{Kernel, LANES, Level, Vector, padded};

const BITS: u64 = u64::MAX >> 1;

/// 1, t and t², where t³ + t + 1 = 0: the basis of GF(8) in which shares are kept.
pub const GF8_BASIS: [u64; 3] = [1, 0x6_120c_163b_4b12, 0x114_053d_165d_00e4];

/// Any word, modulo the field's polynomial. A uniform word gives a uniform element.
pub fn element(word: u64) -> u64 {
    reduce(word.into())
}

/// `a · b`.
pub fn mul(a: u64, b: u64) -> u64 {
    dot(&[a], &[b])
}

/// `Σ a[i] · b[i]`, with the shorter slice taken to continue in zeros. The words need not be reduced.
pub fn dot(a: &[u64], b: &[u64]) -> u64 {
    reduce(crate::gf64::carryless_dot(a, b))
}

/// `target[i] += factor · source[i]`, for as long as `source` lasts. The factor must be reduced.
///
/// # Panics
/// If `source` is longer than `target`.
pub fn add_scaled(target: &mut [u64], factor: u64, source: &[u64]) {
    Level::current().run(AddScaled(&mut target[..source.len()], factor, source));
}

/// An element β, at which polynomials over GF(2) are evaluated. That keeps their sums and their products.
pub struct Point([[u64; 64]; 2]);

impl Point {
    /// Tabulates the powers of `beta`.
    pub fn new(beta: u64) -> Self {
        let (mut powers, mut square) = ([[0; 64]; 2], beta);
        powers[0][0] = 1;
        for known in (0..7).map(|bit| 1 << bit) {
            let (lower, higher) = powers.as_flattened_mut().split_at_mut(known);
            add_scaled(higher, square, lower);
            square = mul(square, square);
        }
        Self(powers)
    }

    /// β⁰ to β⁶³.
    pub fn powers(&self) -> &[u64; 64] {
        &self.0[0]
    }

    /// The value of each word.
    pub fn of_words(&self, words: &[u64]) -> Vec<u64> {
        let mut values = vec![0; words.len()];
        Level::current().run(AddImages(&mut values, words, &self.0[0]));
        values
    }

    /// The value of each carry-less product of words.
    pub fn of_products(&self, products: &[u128]) -> Vec<u64> {
        let [low, high] = [0, 64].map(|shift| Vec::from_iter(products.iter().map(|it| (it >> shift) as u64)));
        let mut values = self.of_words(&low);
        Level::current().run(AddImages(&mut values, &high, &self.0[1]));
        values
    }
}

/// Adds to each target the images of its word's set bits.
struct AddImages<'a>(&'a mut [u64], &'a [u64], &'a [u64; 64]);

impl Kernel for AddImages<'_> {
    type Output = ();

    #[inline(always)]
    fn run<V: Vector>(self) {
        for (bit, &image) in self.2.iter().enumerate() {
            for (target, word) in self.0.iter_mut().zip(self.1) {
                *target ^= image & (word >> bit & 1).wrapping_neg();
            }
        }
    }
}

struct AddScaled<'a>(&'a mut [u64], u64, &'a [u64]);

impl Kernel for AddScaled<'_> {
    type Output = ();

    #[inline(always)]
    fn run<V: Vector>(self) {
        let factor = V::splat(self.1);
        let ((target, target_tail), (source, tail)) = (self.0.as_chunks_mut(), self.2.as_chunks::<LANES>());
        for (target, source) in target.iter_mut().zip(source) {
            V::prefetch_after(target);
            V::prefetch_after(source);
            *target = reduce_lanes(V::load(source).clmul(factor)).xor(V::load(target)).store();
        }
        let products = reduce_lanes(V::load(&padded(tail)).clmul(factor));
        for (target, product) in target_tail.iter_mut().zip(products.store()) {
            *target ^= product;
        }
    }
}

/// The field element of a carry-less product of words.
fn reduce(product: u128) -> u64 {
    let fold = |sum: u128| sum & u128::from(BITS) ^ sum >> 63 ^ sum >> 63 << 1;
    fold(fold(product)) as u64
}

/// The same in each lane, for products of two elements.
#[inline(always)]
pub(crate) fn reduce_lanes<V: Vector>(products: [V; 2]) -> V {
    let [low, high] = V::low_and_high(products);
    let overflow = high.shl(1).xor(low.shr(63));
    low.and(V::splat(BITS)).xor(overflow).xor(overflow.shl(1))
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;
    use crate::simd::noise;

    pub(crate) fn schoolbook(a: u64, b: u64) -> u64 {
        (0..64).rev().fold(0, |sum: u64, j| sum << 1 & BITS ^ ((sum >> 62) * 0b11) ^ ((b >> j & 1) * a))
    }

    pub(crate) fn elements(seed: u64, len: usize) -> Vec<u64> {
        noise(seed, len).into_iter().map(element).collect()
    }

    #[test]
    fn every_level_agrees_with_schoolbook_multiplication() {
        for (level, len) in Level::available().flat_map(|level| (0..40).map(move |len| (level, len))) {
            for (a, b) in [(elements(1, len), elements(2, len)), (vec![BITS; len], vec![BITS; len])] {
                let (mut target, factor) = (a.clone(), BITS ^ len as u64);
                level.run(AddScaled(&mut target, factor, &b));
                assert!((0..len).all(|i| target[i] == a[i] ^ schoolbook(factor, b[i])), "{level:?}");
            }
        }
        let [a, b] = [3, 4].map(|seed| [noise(seed, 20), vec![u64::MAX]].concat());
        assert_eq!(dot(&a, &b), a.iter().zip(&b).fold(0, |sum, (&a, &b)| sum ^ schoolbook(element(a), b)));
    }

    #[test]
    fn a_point_keeps_products() {
        let (beta, [a, b]) = (elements(1, 1)[0], [2, 3].map(|seed| noise(seed, 19)));
        let point = Point::new(beta);
        assert_eq!(point.of_words(&[1, 2, 7]), [1, beta, 1 ^ beta ^ schoolbook(beta, beta)]);
        let products = Vec::from_iter((0..19).map(|i| crate::gf64::carryless_dot(&a[i..=i], &b[i..=i])));
        let values = point.of_words(&a).into_iter().zip(point.of_words(&b));
        assert_eq!(point.of_products(&products), Vec::from_iter(values.map(|(a, b)| schoolbook(a, b))));
    }

    /// Rabin's test. The check is only sound in a field.
    #[test]
    fn the_modulus_is_irreducible() {
        let square_times = |times| (0..times).fold(2, |power, _| mul(power, power));
        assert_eq!(square_times(63), 2);
        for difference in [21, 9].map(|times| square_times(times) ^ 2) {
            assert_eq!((0..63).fold(1, |power, _| mul(mul(power, power), difference)), 1, "not a unit");
        }
    }

    #[test]
    fn the_basis_is_that_of_gf8() {
        let [one, t, square] = GF8_BASIS;
        assert_eq!([one, mul(t, t), mul(t, square)], [1, square, t ^ 1]);
    }
}
