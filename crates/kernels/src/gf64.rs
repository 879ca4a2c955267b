//! GF(2⁶⁴) = GF(2)\[X\] / (X⁶⁴ + X⁴ + X³ + X + 1). Bit `j` of a word is the coefficient of Xʲ.

use crate::simd::{Kernel, LANES, Level, Vector, padded};

/// `a · b`.
pub fn mul(a: u64, b: u64) -> u64 {
    dot(&[a], &[b])
}

/// `Σ a[i] · b[i]`, with the shorter slice taken to continue in zeros.
pub fn dot(a: &[u64], b: &[u64]) -> u64 {
    let len = a.len().min(b.len());
    Level::current().run(Dot(&a[..len], &b[..len]))
}

/// `target[i] += factor · source[i]`, for as long as `source` lasts.
///
/// # Panics
/// If `source` is longer than `target`.
pub fn add_scaled(target: &mut [u64], factor: u64, source: &[u64]) {
    Level::current().run(AddScaled(&mut target[..source.len()], factor, source));
}

struct Dot<'a>(&'a [u64], &'a [u64]);

impl Kernel for Dot<'_> {
    type Output = u64;

    #[inline(always)]
    fn run<V: Vector>(self) -> u64 {
        let ((a, a_tail), (b, b_tail)) = (self.0.as_chunks::<LANES>(), self.1.as_chunks::<LANES>());
        let mut sum = V::load(&padded(a_tail)).clmul_add(V::load(&padded(b_tail)), V::empty_sum());
        for (a, b) in a.iter().zip(b) {
            sum = V::load(a).clmul_add(V::load(b), sum);
        }
        reduce(V::total(sum))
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
            *target = mul_lanes(V::load(source), factor).xor(V::load(target)).store();
        }
        for (target, product) in target_tail.iter_mut().zip(mul_lanes(V::load(&padded(tail)), factor).store())
        {
            *target ^= product;
        }
    }
}

/// The field element of a carry-less product.
#[inline(always)]
pub(crate) fn reduce(product: u128) -> u64 {
    let high = (product >> 64) as u64;
    let high = high ^ high >> 60 ^ high >> 61 ^ high >> 63;
    product as u64 ^ high ^ high << 1 ^ high << 3 ^ high << 4
}

#[inline(always)]
pub(crate) fn mul_lanes<V: Vector>(a: V, b: V) -> V {
    let (low, high) = a.clmul(b);
    reduce_lanes(low, high)
}

#[inline(always)]
pub(crate) fn reduce_lanes<V: Vector>(low: V, high: V) -> V {
    // A product has degree 126 at most, so the `high >> 63` of `reduce` is zero.
    low.xor(times_x64(high.xor(high.shr(60)).xor(high.shr(61))))
}

/// `a · Xʲ`, for `j` below 64.
#[inline(always)]
pub(crate) fn times_power_of_x<V: Vector>(a: V, j: u32) -> V {
    reduce_lanes(a.shl(j), a.shr(1).shr(63 - j))
}

/// The low word of `a · (X⁴ + X³ + X + 1)`.
#[inline(always)]
fn times_x64<V: Vector>(a: V) -> V {
    let twice = a.xor(a.shl(1));
    twice.xor(twice.shl(3))
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;
    use crate::simd::noise;

    pub(crate) fn schoolbook(a: u64, b: u64) -> u64 {
        (0..64).rev().fold(0, |sum: u64, j| sum << 1 ^ ((sum >> 63) * 0b11011) ^ ((b >> j & 1) * a))
    }

    #[test]
    fn every_level_agrees_with_schoolbook_multiplication() {
        for (level, len) in Level::available().flat_map(|level| (0..40).map(move |len| (level, len))) {
            for (a, b) in [(noise(1, len), noise(2, len)), (vec![u64::MAX; len], vec![u64::MAX; len])] {
                let expected = a.iter().zip(&b).fold(0, |sum, (&a, &b)| sum ^ schoolbook(a, b));
                assert_eq!(level.run(Dot(&a, &b)), expected, "{level:?}");

                let (mut target, factor) = (a.clone(), !(len as u64));
                level.run(AddScaled(&mut target, factor, &b));
                assert!((0..len).all(|i| target[i] == a[i] ^ schoolbook(factor, b[i])), "{level:?}");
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
