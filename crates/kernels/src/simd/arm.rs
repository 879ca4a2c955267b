//! The vector of aarch64. NEON is always there, so only the carry-less product is special.

use std::arch::aarch64::vmull_p64;

use super::Kernel;
use super::portable::{Multiplier, Words};

#[target_feature(enable = "aes")]
pub(super) fn run_neon<K: Kernel>(kernel: K) -> K::Output {
    kernel.run::<Words<Pmull>>()
}

#[derive(Clone, Copy)]
struct Pmull;

impl Multiplier for Pmull {
    #[inline(always)]
    fn clmul(a: u64, b: u64) -> u128 {
        // SAFETY: the type is private, and is only used by `run_neon`, which has the instruction.
        unsafe { pmull(a, b) }
    }
}

#[inline]
#[target_feature(enable = "aes")]
fn pmull(a: u64, b: u64) -> u128 {
    vmull_p64(a, b)
}
