//! GF(2⁶⁴) = GF(2)\[X\] / (X⁶⁴ + X⁴ + X³ + X + 1). Bit `j` of a word is the coefficient of Xʲ.

use crate::simd::{Kernel, LANES, Level, Vector, padded};

/// `a · b`.
pub fn mul(a: u64, b: u64) -> u64 {
    dot(&[a], &[b])
}

/// `Σ a[i] · b[i]`, with the shorter slice taken to continue in zeros.
pub fn dot(a: &[u64], b: &[u64]) -> u64 {
    reduce(carryless_dot(a, b))
}

/// The same for polynomials over GF(2).
pub(crate) fn carryless_dot(a: &[u64], b: &[u64]) -> u128 {
    let len = a.len().min(b.len());
    Level::current().run(Dot(&a[..len], &b[..len]))
}

struct Dot<'a>(&'a [u64], &'a [u64]);

impl Kernel for Dot<'_> {
    type Output = u128;

    #[inline(always)]
    fn run<V: Vector>(self) -> u128 {
        let ((a, a_tail), (b, b_tail)) = (self.0.as_chunks::<LANES>(), self.1.as_chunks::<LANES>());
        let mut sum = V::load(&padded(a_tail)).clmul_add(V::load(&padded(b_tail)), V::empty_sum());
        for (a, b) in a.iter().zip(b) {
            V::prefetch_after(b);
            sum = V::load(a).clmul_add(V::load(b), sum);
        }
        V::total(sum)
    }
}

/// The field element of a carry-less product.
fn reduce(product: u128) -> u64 {
    let high = (product >> 64) as u64;
    let high = high ^ high >> 60 ^ high >> 61 ^ high >> 63;
    product as u64 ^ high ^ high << 1 ^ high << 3 ^ high << 4
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::simd::noise;

    fn schoolbook(a: u64, b: u64) -> u64 {
        (0..64).rev().fold(0, |sum: u64, j| sum << 1 ^ ((sum >> 63) * 0b11011) ^ ((b >> j & 1) * a))
    }

    #[test]
    fn every_level_agrees_with_schoolbook_multiplication() {
        for (level, len) in Level::available().flat_map(|level| (0..40).map(move |len| (level, len))) {
            for (a, b) in [(noise(1, len), noise(2, len)), (vec![u64::MAX; len], vec![u64::MAX; len])] {
                let expected = a.iter().zip(&b).fold(0, |sum, (&a, &b)| sum ^ schoolbook(a, b));
                assert_eq!(reduce(level.run(Dot(&a, &b))), expected, "{level:?}");
            }
        }
    }

    /// Rabin's test. The checks are only sound in a field.
    #[test]
    fn the_modulus_is_irreducible() {
        let square_times = |times| (0..times).fold(2, |power, _| mul(power, power));
        assert_eq!(square_times(64), 2);
        let difference = square_times(32) ^ 2;
        assert_eq!((0..64).fold(1, |power, _| mul(mul(power, power), difference)), 1, "not a unit");
    }
}
