//! Chooses an instruction set at run time, so that each kernel is written once for all of them.

use std::sync::LazyLock;

#[cfg(target_arch = "aarch64")]
mod arm;
mod portable;
#[cfg(target_arch = "x86_64")]
mod x86;

use self::portable::{Software, Words};

/// An instruction set. Every level gives the same results, so servers need not agree on one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Level {
    /// Plain Rust.
    Portable,
    /// NEON and PMULL, on aarch64.
    Neon,
    /// AVX2 and PCLMULQDQ.
    Avx2,
    /// AVX2 and VPCLMULQDQ, as in AMD's Zen 3 and Intel's newer desktop processors.
    Avx2Wide,
    /// AVX-512 with VBMI, GFNI and VPCLMULQDQ, as since Intel's Ice Lake and AMD's Zen 4.
    Avx512,
}

impl Level {
    /// The best that this processor has, unless `GRIDLOCK_SIMD` says `avx2-wide`, `avx2` or `portable`.
    pub fn current() -> Self {
        static CURRENT: LazyLock<Level> = LazyLock::new(|| {
            // The cap is off by default, since it gains no speed: a gate took 1.45 ns with AVX-512, 1.83 with AVX2
            // and 25 with portable code. Turn it on to test or measure another processor's code, or to rule out a
            // fault in the wider one. See `journal/five-of-seven/the-and-check.md`.
            let cap = match std::env::var("GRIDLOCK_SIMD").as_deref() {
                Ok("portable") => Level::Portable,
                Ok("avx2") => Level::Avx2,
                Ok("avx2-wide") => Level::Avx2Wide,
                _ => Level::Avx512,
            };
            Level::detect().min(cap)
        });
        *CURRENT
    }

    fn detect() -> Self {
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("avx2") && is_x86_feature_detected!("pclmulqdq") {
            let has_avx512 = is_x86_feature_detected!("avx512vbmi") && is_x86_feature_detected!("gfni");
            return match (is_x86_feature_detected!("vpclmulqdq"), has_avx512) {
                (true, true) => Self::Avx512,
                (true, false) => Self::Avx2Wide,
                (false, _) => Self::Avx2,
            };
        }
        #[cfg(target_arch = "aarch64")]
        if std::arch::is_aarch64_feature_detected!("aes") {
            return Self::Neon;
        }
        Self::Portable
    }

    /// Every level that this processor has.
    #[cfg(test)]
    pub(crate) fn available() -> impl Iterator<Item = Self> {
        [Self::Portable, Self::Neon, Self::Avx2, Self::Avx2Wide, Self::Avx512]
            .into_iter()
            .filter(|&level| level <= Self::detect())
    }

    /// Runs a kernel. The level must come from [`Level::current`] or `Level::available`.
    #[inline]
    pub(crate) fn run<K: Kernel>(self, kernel: K) -> K::Output {
        debug_assert!(self <= Self::detect());
        match self {
            // SAFETY: both sources of levels ask the processor first.
            #[cfg(target_arch = "x86_64")]
            Self::Avx512 => unsafe { x86::run_avx512(kernel) },
            // SAFETY: as above.
            #[cfg(target_arch = "x86_64")]
            Self::Avx2Wide => unsafe { x86::run_avx2_wide(kernel) },
            // SAFETY: as above.
            #[cfg(target_arch = "x86_64")]
            Self::Avx2 => unsafe { x86::run_avx2(kernel) },
            // SAFETY: as above.
            #[cfg(target_arch = "aarch64")]
            Self::Neon => unsafe { arm::run_neon(kernel) },
            _ => kernel.run::<Words<Software>>(),
        }
    }
}

/// The words in a [`Vector`].
pub(crate) const LANES: usize = 8;

/// A vector's worth of memory.
pub(crate) type Block = [u64; LANES];

/// A loop to be compiled for every level. `run` and all it calls must be `#[inline(always)]`, or
/// they are compiled without the level's instructions.
pub(crate) trait Kernel {
    type Output;

    fn run<V: Vector>(self) -> Self::Output;
}

/// Eight words, operated on side by side, in time that does not depend on their values.
pub(crate) trait Vector: Copy {
    /// A running XOR of carry-less products, over all lanes.
    type Sum: Copy;

    fn load(block: &Block) -> Self;
    fn store(self) -> Block;
    fn xor(self, other: Self) -> Self;
    fn and(self, other: Self) -> Self;
    fn shl(self, bits: u32) -> Self;
    fn shr(self, bits: u32) -> Self;
    /// Each lane's carry-less product, in an order of the level's own.
    fn clmul(self, other: Self) -> [Self; 2];
    /// The low and the high word of each of those products, or of XORs of them.
    fn low_and_high(products: [Self; 2]) -> [Self; 2];
    fn empty_sum() -> Self::Sum;
    fn clmul_add(self, other: Self, sum: Self::Sum) -> Self::Sum;
    fn total(sum: Self::Sum) -> u128;

    #[inline(always)]
    fn splat(word: u64) -> Self {
        Self::load(&[word; LANES])
    }

    /// The bits of `set` where this has ones, and elsewhere those of `clear`.
    #[inline(always)]
    fn select(self, set: Self, clear: Self) -> Self {
        clear.xor(clear.xor(set).and(self))
    }

    /// Each lane gets the word of its `source`. It is only quick if those are constants.
    #[inline(always)]
    fn permuted(self, source: impl Fn(usize) -> usize) -> Self {
        let words = self.store();
        Self::load(&std::array::from_fn(|lane| words[source(lane)]))
    }

    /// Bit `i` of the result is bit `i ^ by`. It is only quick if that is a constant.
    #[inline(always)]
    fn turned(self, by: usize) -> Self {
        turned_within_words(self.turned_by_bytes(by / 8), by % 8)
    }

    /// The same for bytes.
    #[inline(always)]
    fn turned_by_bytes(self, by: usize) -> Self {
        turned_within_words(self.permuted(|lane| lane ^ (by / 8)), by % 8 * 8)
    }

    /// In each lane, wrapping around.
    #[inline(always)]
    fn minus(self, other: Self) -> Self {
        let [left, right] = [self.store(), other.store()];
        Self::load(&std::array::from_fn(|lane| left[lane].wrapping_sub(right[lane])))
    }

    /// `self ^ a & b`.
    #[inline(always)]
    fn add_and(self, a: Self, b: Self) -> Self {
        self.xor(a.and(b))
    }

    /// Stores it past the caches, where the processor can.
    ///
    /// # Safety
    /// `target` must be writable and aligned to its size, and nothing may touch it before [`Vector::fence`].
    #[inline(always)]
    unsafe fn stream(self, target: *mut Block) {
        // SAFETY: it is writable.
        unsafe { target.write(self.store()) }
    }

    /// Waits for such stores.
    #[inline(always)]
    fn fence() {}

    /// A hint that `block` will be needed soon. Nothing need be there.
    #[inline(always)]
    fn prefetch(_block: *const Block) {}

    /// The same for what lies a page further on, if anything does. The processor's own guesses stop at each page.
    #[inline(always)]
    fn prefetch_after(block: *const Block) {
        Self::prefetch(block.wrapping_add(64));
    }
}

#[inline(always)]
fn turned_within_words<V: Vector>(mut vector: V, by: usize) -> V {
    for gap in [1, 2, 4, 8, 16, 32] {
        if by & gap as usize != 0 {
            vector = V::splat(u64::MAX / ((1 << gap) + 1)).select(vector.shr(gap), vector.shl(gap));
        }
    }
    vector
}

/// Fewer than [`LANES`] words, followed by zeros.
#[inline(always)]
pub(crate) fn padded(words: &[u64]) -> Block {
    let mut block = [0; LANES];
    copy_ragged(&mut block[..words.len()], words);
    block
}

/// Fills `target` from the start of `source`. Inlined, this would be merged with the copy of a whole
/// block that it stands beside, and both would become calls to `memmove`.
#[cold]
#[inline(never)]
pub(crate) fn copy_ragged(target: &mut [u64], source: &[u64]) {
    target.copy_from_slice(&source[..target.len()]);
}

/// Repeatable filler for the kernels' tests.
#[cfg(test)]
pub(crate) fn noise(seed: u64, len: usize) -> Vec<u64> {
    use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
    (0..len).map(|i| BuildHasherDefault::<DefaultHasher>::new().hash_one((seed, i))).collect()
}
