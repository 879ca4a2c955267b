//! Word-wise logic on the three bit-planes of GF(8) shares.

use crate::simd::{Kernel, Level, Vector};

/// A GF(2)-linear map on three planes: output `m` is the XOR of the planes named by row `m`'s bits.
pub type Matrix = [u8; 3];

/// `target ^= source`, for as long as both last.
pub fn xor(target: &mut [u64], source: &[u64]) {
    Level::current().run(Xor(target, source));
}

/// `a ^ b`, for as long as both last.
pub fn sum(a: &[u64], b: &[u64]) -> Vec<u64> {
    Level::current().run(Sum(a, b))
}

/// Fills `pairs` with the inputs of a cipher in counter mode: `[first, nonce]`, `[first + 1, nonce]`, …
pub fn count(pairs: &mut [[u8; 16]], first: u64, nonce: u64) {
    Level::current().run(Count(pairs, first, nonce));
}

/// `target = matrix · source`.
///
/// # Panics
/// If a plane is shorter than the first of `source`.
pub fn map(target: [&mut [u64]; 3], matrix: Matrix, source: [&[u64]; 3]) {
    Level::current().run(Map(target, matrix, source));
}

/// `target += xᵀ · matrix · y`.
///
/// # Panics
/// If a plane is shorter than `target`.
pub fn bilinear(target: &mut [u64], x: [&[u64]; 3], matrix: Matrix, y: [&[u64]; 3]) {
    Level::current().run(Bilinear(target, x, matrix, y));
}

// These loops are plain Rust. Being kernels lets the compiler vectorise them for each level.

struct Xor<'a>(&'a mut [u64], &'a [u64]);

impl Kernel for Xor<'_> {
    type Output = ();

    #[inline(always)]
    fn run<V: Vector>(self) {
        for (target, source) in self.0.iter_mut().zip(self.1) {
            *target ^= source;
        }
    }
}

struct Sum<'a>(&'a [u64], &'a [u64]);

impl Kernel for Sum<'_> {
    type Output = Vec<u64>;

    #[inline(always)]
    fn run<V: Vector>(self) -> Vec<u64> {
        // `collect` would not be inlined, and so not be compiled for the level.
        let len = self.0.len().min(self.1.len());
        let mut sum = Vec::with_capacity(len);
        for ((sum, a), b) in sum.spare_capacity_mut().iter_mut().zip(self.0).zip(self.1) {
            sum.write(a ^ b);
        }
        // SAFETY: the loop wrote that many words.
        unsafe { sum.set_len(len) };
        sum
    }
}

struct Count<'a>(&'a mut [[u8; 16]], u64, u64);

impl Kernel for Count<'_> {
    type Output = ();

    #[inline(always)]
    fn run<V: Vector>(self) {
        let Self(pairs, mut counter, nonce) = self;
        for pair in pairs {
            pair[..8].copy_from_slice(&counter.to_le_bytes());
            pair[8..].copy_from_slice(&nonce.to_le_bytes());
            counter = counter.wrapping_add(1);
        }
    }
}

struct Map<'a>([&'a mut [u64]; 3], Matrix, [&'a [u64]; 3]);

impl Kernel for Map<'_> {
    type Output = ();

    #[inline(always)]
    fn run<V: Vector>(self) {
        let (masks, len) = (masks(self.1), self.2[0].len());
        let [a, b, c] = self.2.map(|plane| &plane[..len]);
        let [first, second, third] = self.0.map(|plane| &mut plane[..len]);
        for i in 0..len {
            [first[i], second[i], third[i]] = apply(&masks, [a[i], b[i], c[i]]);
        }
    }
}

struct Bilinear<'a>(&'a mut [u64], [&'a [u64]; 3], Matrix, [&'a [u64]; 3]);

impl Kernel for Bilinear<'_> {
    type Output = ();

    #[inline(always)]
    fn run<V: Vector>(self) {
        let (target, masks) = (self.0, masks(self.2));
        let (x, y) = (self.1.map(|plane| &plane[..target.len()]), self.3.map(|plane| &plane[..target.len()]));
        for i in 0..target.len() {
            let y = apply(&masks, [y[0][i], y[1][i], y[2][i]]);
            target[i] ^= x[0][i] & y[0] ^ x[1][i] & y[1] ^ x[2][i] & y[2];
        }
    }
}

fn masks(matrix: Matrix) -> [[u64; 3]; 3] {
    matrix.map(|row| [0, 1, 2].map(|plane| u64::from(row >> plane & 1).wrapping_neg()))
}

#[inline(always)]
fn apply(masks: &[[u64; 3]; 3], [a, b, c]: [u64; 3]) -> [u64; 3] {
    let row = |m: usize| a & masks[m][0] ^ b & masks[m][1] ^ c & masks[m][2];
    [row(0), row(1), row(2)]
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::simd::noise;

    #[test]
    fn every_level_agrees_with_the_definition() {
        for (level, len) in Level::available().flat_map(|level| [0, 1, 9, 100].map(|len| (level, len))) {
            let [x, y] = [0, 3].map(|seed| [0, 1, 2].map(|plane| noise(seed + plane, len)));
            let [x, y] = [&x, &y].map(|planes| planes.each_ref().map(Vec::as_slice));

            let mut mapped = [(); 3].map(|()| vec![7; len]);
            level.run(Map(mapped.each_mut().map(Vec::as_mut_slice), [0b010, 0b101, 0b111], y));
            let mut product = vec![7; len];
            level.run(Bilinear(&mut product, x, [0b010, 0b101, 0b111], y));
            let sum = level.run(Sum(&product, x[0]));
            level.run(Xor(&mut product, x[0]));
            assert_eq!(sum, product);

            let mut pairs = vec![[7; 16]; len];
            level.run(Count(&mut pairs, 254, !1));
            assert!(pairs.iter().zip(254..).all(|(&pair, i)| u128::from_le_bytes(pair) == !1 << 64 | i));

            for i in 0..len {
                let expected = [y[1][i], y[0][i] ^ y[2][i], y[0][i] ^ y[1][i] ^ y[2][i]];
                assert_eq!(mapped.each_ref().map(|plane| plane[i]), expected);
                assert_eq!(product[i], (0..3).fold(7 ^ x[0][i], |sum, m| sum ^ x[m][i] & expected[m]));
            }
        }
    }
}
