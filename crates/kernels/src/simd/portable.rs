//! A vector of plain words, which the compiler may vectorise as it can.

use std::array::from_fn;
use std::marker::PhantomData;

use super::{Block, LANES, Vector};

/// A way to multiply two words without carries.
pub(super) trait Multiplier: Copy {
    fn clmul(a: u64, b: u64) -> u128;
}

#[derive(Clone, Copy)]
pub(super) struct Words<M>(Block, PhantomData<M>);

impl<M: Multiplier> Vector for Words<M> {
    type Sum = u128;

    #[inline(always)]
    fn load(block: &Block) -> Self {
        Self(*block, PhantomData)
    }

    #[inline(always)]
    fn store(self) -> Block {
        self.0
    }

    #[inline(always)]
    fn xor(self, other: Self) -> Self {
        Self::load(&from_fn(|lane| self.0[lane] ^ other.0[lane]))
    }

    #[inline(always)]
    fn and(self, other: Self) -> Self {
        Self::load(&from_fn(|lane| self.0[lane] & other.0[lane]))
    }

    #[inline(always)]
    fn shl(self, bits: u32) -> Self {
        Self::load(&from_fn(|lane| self.0[lane] << bits))
    }

    #[inline(always)]
    fn shr(self, bits: u32) -> Self {
        Self::load(&from_fn(|lane| self.0[lane] >> bits))
    }

    #[inline(always)]
    fn clmul(self, other: Self) -> [Self; 2] {
        let (mut low, mut high) = (self, other);
        for lane in 0..LANES {
            let product = M::clmul(self.0[lane], other.0[lane]);
            (low.0[lane], high.0[lane]) = (product as u64, (product >> 64) as u64);
        }
        [low, high]
    }

    #[inline(always)]
    fn low_and_high(products: [Self; 2]) -> [Self; 2] {
        products
    }

    #[inline(always)]
    fn empty_sum() -> u128 {
        0
    }

    #[inline(always)]
    fn clmul_add(self, other: Self, mut sum: u128) -> u128 {
        for lane in 0..LANES {
            sum ^= M::clmul(self.0[lane], other.0[lane]);
        }
        sum
    }

    #[inline(always)]
    fn total(sum: u128) -> u128 {
        sum
    }
}

/// Carry-less products from integer ones.
#[derive(Clone, Copy)]
pub(super) struct Software;

impl Multiplier for Software {
    /// With only every fifth bit set, a column adds up at most 13 ones, so its carries die out
    /// before the next column that is kept.
    #[inline]
    fn clmul(a: u64, b: u64) -> u128 {
        const EVERY_FIFTH: u128 = 0x2108_4210_8421_0842_1084_2108_4210_8421;
        let comb = |word: u64, phase: usize| u128::from(word & (EVERY_FIFTH as u64) << phase);
        (0..5).fold(0, |product, phase| {
            let columns = (0..5).fold(0, |sum, i| sum ^ (comb(a, i) * comb(b, (5 + phase - i) % 5)));
            product | columns & EVERY_FIFTH << phase
        })
    }
}
