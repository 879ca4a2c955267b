//! AES-128 in counter mode with AVX-512, in one pass from the counters to wherever the keystream is added.
//!
//! Other processors use the `aes` crate, against which `gridlock_sharing::Prg` tests this.

use std::arch::x86_64::*;

use crate::simd::Level;

const VECTOR_BYTES: usize = 64;
/// So many vectors hide the latency of a round.
const SIDE_BY_SIDE: usize = 4;

/// A key's schedule. Having one shows that the processor has the instructions.
pub struct RoundKeys([__m128i; 11]);

impl RoundKeys {
    /// If the processor has the instructions.
    pub fn new(key: &[u8; 16]) -> Option<Self> {
        let is_there = Level::current() == Level::Avx512
            && is_x86_feature_detected!("vaes")
            && is_x86_feature_detected!("aes");
        // SAFETY: it has.
        is_there.then(|| unsafe { Self::expand(key) })
    }

    /// Overwrites `bytes` with the encryptions of the blocks `[counter, nonce]`, `[counter + 1, nonce]`, …
    pub fn fill(&self, first: [u64; 2], bytes: &mut [u8]) {
        // SAFETY: see the type. The bytes are borrowed.
        unsafe { self.run::<false>(first, bytes.len(), &[bytes.as_mut_ptr()]) }
    }

    /// XORs those into each of up to three targets.
    ///
    /// # Panics
    /// If one has fewer than so many `words`.
    #[inline]
    pub fn add<'a>(&self, first: [u64; 2], words: usize, targets: impl IntoIterator<Item = &'a mut [u64]>) {
        let (mut starts, mut count) = ([std::ptr::null_mut(); 3], 0);
        for target in targets {
            starts[count] = target[..words].as_mut_ptr().cast();
            count += 1;
        }
        // SAFETY: see the type. The words are borrowed, and are enough.
        unsafe { self.run::<true>(first, 8 * words, &starts[..count]) }
    }

    #[target_feature(enable = "aes")]
    fn expand(key: &[u8; 16]) -> Self {
        // SAFETY: it has 16 bytes.
        let mut keys = Self([unsafe { _mm_loadu_si128(key.as_ptr().cast()) }; 11]);
        macro_rules! rounds {
            ($($round:literal $constant:literal),*) => {$(
                let last = keys.0[$round - 1];
                let pairs = _mm_xor_si128(last, _mm_slli_si128::<4>(last));
                let running = _mm_xor_si128(pairs, _mm_slli_si128::<8>(pairs));
                let substituted = _mm_shuffle_epi32::<0xFF>(_mm_aeskeygenassist_si128::<$constant>(last));
                keys.0[$round] = _mm_xor_si128(running, substituted);
            )*};
        }
        rounds!(1 0x01, 2 0x02, 3 0x04, 4 0x08, 5 0x10, 6 0x20, 7 0x40, 8 0x80, 9 0x1B, 10 0x36);
        keys
    }

    /// # Safety
    /// So many `bytes` must be writable at each target.
    #[target_feature(enable = "avx512bw,vaes")]
    unsafe fn run<const ADDS: bool>(&self, [counter, nonce]: [u64; 2], bytes: usize, targets: &[*mut u8]) {
        let mut keys = [_mm512_setzero_si512(); 11];
        for (wide, &key) in keys.iter_mut().zip(&self.0) {
            *wide = _mm512_broadcast_i32x4(key);
        }
        let first = _mm512_broadcast_i32x4(_mm_set_epi64x(nonce as i64, counter as i64));
        let mut blocks = _mm512_add_epi64(first, _mm512_setr_epi64(0, 0, 1, 0, 2, 0, 3, 0));
        let mut done = 0;
        while bytes - done >= SIDE_BY_SIDE * VECTOR_BYTES {
            let pads = encrypt::<SIDE_BY_SIDE>(&keys, &mut blocks);
            for target in targets {
                for (number, pad) in pads.into_iter().enumerate() {
                    // SAFETY: it lies within `bytes`.
                    unsafe { put::<ADDS>(target.add(done + number * VECTOR_BYTES), u64::MAX, pad) };
                }
            }
            done += SIDE_BY_SIDE * VECTOR_BYTES;
        }
        while done < bytes {
            let ([pad], count) = (encrypt(&keys, &mut blocks), VECTOR_BYTES.min(bytes - done));
            for target in targets {
                // SAFETY: those that the mask picks lie within `bytes`.
                unsafe { put::<ADDS>(target.add(done), u64::MAX >> (VECTOR_BYTES - count), pad) };
            }
            done += count;
        }
    }
}

impl Drop for RoundKeys {
    fn drop(&mut self) {
        // SAFETY: it is a valid place, and zeros are a valid value.
        unsafe { std::ptr::write_volatile(&raw mut self.0, std::mem::zeroed()) }
    }
}

/// The next vectors of keystream.
#[inline]
#[target_feature(enable = "avx512bw,vaes")]
fn encrypt<const N: usize>(keys: &[__m512i; 11], blocks: &mut __m512i) -> [__m512i; N] {
    let mut states = [*blocks; N];
    for state in &mut states {
        *state = _mm512_xor_si512(*blocks, keys[0]);
        *blocks = _mm512_add_epi64(*blocks, _mm512_setr_epi64(4, 0, 4, 0, 4, 0, 4, 0));
    }
    for &key in &keys[1..10] {
        for state in &mut states {
            *state = _mm512_aesenc_epi128(*state, key);
        }
    }
    for state in &mut states {
        *state = _mm512_aesenclast_epi128(*state, keys[10]);
    }
    states
}

/// # Safety
/// The `picked` bytes must be writable.
#[inline]
#[target_feature(enable = "avx512bw")]
unsafe fn put<const ADDS: bool>(target: *mut u8, picked: u64, pad: __m512i) {
    // SAFETY: no others are touched.
    unsafe {
        let old = if ADDS { _mm512_maskz_loadu_epi8(picked, target.cast()) } else { _mm512_setzero_si512() };
        _mm512_mask_storeu_epi8(target.cast(), picked, _mm512_xor_si512(old, pad));
    }
}
