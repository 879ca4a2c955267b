//! Word-wise logic on the three bit-planes of GF(8) shares.

use crate::simd::{Kernel, Level, Vector};

/// A GF(2)-linear map on three planes: output `m` is the XOR of the planes named by row `m`'s bits.
pub type Matrix = [u8; 3];

/// `target ^= source`, for as long as both last.
pub fn xor(target: &mut [u64], source: &[u64]) {
    Level::current().run(Update(target, source, source, |target, a, _| target ^ a));
}

/// `a ^ b`, for as long as both last.
pub fn sum(a: &[u64], b: &[u64]) -> Vec<u64> {
    let mut sum = Vec::new();
    Level::current().run(Append(&mut sum, a, b, |a, b| a ^ b));
    sum
}

/// `target &= source`, for as long as both last.
pub fn and(target: &mut [u64], source: &[u64]) {
    Level::current().run(Update(target, source, source, |target, a, _| target & a));
}

/// `target ^= a & b`, for as long as all last.
pub fn add_product(target: &mut [u64], a: &[u64], b: &[u64]) {
    Level::current().run(Update(target, a, b, |target, a, b| target ^ a & b));
}

/// Appends `a & b`, for as long as both last.
pub fn append_product(target: &mut Vec<u64>, a: &[u64], b: &[u64]) {
    Level::current().run(Append(target, a, b, |a, b| a & b));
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

struct Update<'a, F: Fn(u64, u64, u64) -> u64>(&'a mut [u64], &'a [u64], &'a [u64], F);

impl<F: Fn(u64, u64, u64) -> u64> Kernel for Update<'_, F> {
    type Output = ();

    #[inline(always)]
    fn run<V: Vector>(self) {
        for ((target, &a), &b) in self.0.iter_mut().zip(self.1).zip(self.2) {
            *target = self.3(*target, a, b);
        }
    }
}

struct Append<'a, F: Fn(u64, u64) -> u64>(&'a mut Vec<u64>, &'a [u64], &'a [u64], F);

impl<F: Fn(u64, u64) -> u64> Kernel for Append<'_, F> {
    type Output = ();

    #[inline(always)]
    fn run<V: Vector>(self) {
        // `extend` would not be inlined, and so not be compiled for the level.
        let Self(target, a, b, combine) = self;
        let len = a.len().min(b.len());
        target.reserve(len);
        for ((word, &a), &b) in target.spare_capacity_mut().iter_mut().zip(a).zip(b) {
            word.write(combine(a, b));
        }
        // SAFETY: the loop wrote that many words.
        unsafe { target.set_len(target.len() + len) };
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

/// `matrix · planes`.
#[inline(always)]
pub(crate) fn apply_lanes<V: Vector>(matrix: Matrix, planes: [V; 3]) -> [V; 3] {
    let mut mapped = [V::splat(0); 3];
    for (mapped, row) in mapped.iter_mut().zip(matrix) {
        for (m, plane) in planes.into_iter().enumerate() {
            *mapped = mapped.add_and(plane, V::splat(u64::from(row >> m & 1).wrapping_neg()));
        }
    }
    mapped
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
            let mut sum = vec![5];
            level.run(Append(&mut sum, &product, x[0], |a, b| a ^ b));
            level.run(Update(&mut product, y[0], x[0], |target, _, b| target ^ b));
            assert_eq!(sum, [&[5], &product[..]].concat());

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
