//! Reordering bits or bytes within a window that fits in cache.

#[cfg(target_arch = "x86_64")]
use crate::simd::Level;

/// The words of a plane that a 16-bit index can reach.
pub const WINDOW_WORDS: usize = 1 << 10;

/// Sets bit `i` of `gathered` to bit `indices[i]` of `window`, and clears the rest of the last word.
pub fn bits(window: &[u64; WINDOW_WORDS], indices: &[u16], gathered: &mut [u64]) {
    assert_eq!(gathered.len(), indices.len().div_ceil(64));
    #[cfg(target_arch = "x86_64")]
    if Level::current() == Level::Avx512 {
        // SAFETY: the processor has the instructions.
        return unsafe { x86::bits_avx512(window, indices, gathered) };
    } else if Level::current() >= Level::Avx2 {
        // SAFETY: the processor has the instructions.
        return unsafe { x86::bits_avx2(window, indices, gathered) };
    }
    bits_with(window, indices, gathered, |indices| word(window, indices));
}

/// The bytes that a 16-bit index can reach, and three more so that they can be read four at a time.
pub const WINDOW_BYTES: usize = (1 << 16) + 3;

/// `window[index]` for each index.
pub fn bytes(window: &[u8; WINDOW_BYTES], indices: &[u16]) -> Vec<u8> {
    #[cfg(target_arch = "x86_64")]
    if Level::current() == Level::Avx512 {
        // SAFETY: the processor has the instructions.
        return unsafe { x86::bytes_avx512(window, indices) };
    }
    bytes_one_by_one(window, indices).collect()
}

fn bytes_one_by_one(window: &[u8; WINDOW_BYTES], indices: &[u16]) -> impl Iterator<Item = u8> {
    indices.iter().map(|&index| window[usize::from(index)])
}

/// Hints that `items` will be read soon.
#[inline]
pub fn prefetch<T>(items: &[T]) {
    for offset in (0..size_of_val(items) + 63).step_by(64) {
        prefetch_line(items.as_ptr().wrapping_byte_add(offset));
    }
}

/// The address need not be valid.
#[inline(always)]
pub(crate) fn prefetch_line<T>(_address: *const T) {
    #[cfg(target_arch = "x86_64")]
    {
        use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
        // SAFETY: every x86-64 processor has the instruction, and it never faults.
        unsafe { _mm_prefetch::<_MM_HINT_T1>(_address.cast()) };
    }
}

#[inline(always)]
fn bits_with(
    window: &[u64; WINDOW_WORDS],
    indices: &[u16],
    gathered: &mut [u64],
    whole_word: impl Fn(&[u16; 64]) -> u64,
) {
    let (whole, rest) = indices.as_chunks();
    for (gathered, indices) in gathered.iter_mut().zip(whole) {
        *gathered = whole_word(indices);
    }
    if !rest.is_empty() {
        gathered[whole.len()] = word(window, rest);
    }
}

#[inline(always)]
fn word(window: &[u64; WINDOW_WORDS], indices: &[u16]) -> u64 {
    indices.iter().rfold(0, |word, &index| word << 1 | window[usize::from(index / 64)] >> (index % 64) & 1)
}

#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::arch::x86_64::*;

    use super::{WINDOW_BYTES, WINDOW_WORDS, bits_with, bytes_one_by_one};

    /// The indices come from main memory, and gathers leave the processor no room to run ahead.
    #[target_feature(enable = "sse")]
    fn look_ahead(indices: &[u16; 64]) {
        for line in [1024, 1056] {
            _mm_prefetch::<_MM_HINT_T0>(indices.as_ptr().wrapping_add(line).cast());
        }
    }

    #[target_feature(enable = "avx512f")]
    pub fn bits_avx512(window: &[u64; WINDOW_WORDS], indices: &[u16], gathered: &mut [u64]) {
        bits_with(window, indices, gathered, |indices| {
            look_ahead(indices);
            let mut word = 0;
            for (quarter, indices) in indices.as_chunks::<16>().0.iter().enumerate() {
                // SAFETY: there are 32 bytes to read.
                let index = _mm512_cvtepu16_epi32(unsafe { _mm256_loadu_si256(indices.as_ptr().cast()) });
                // SAFETY: a 16-bit index over 32 is below 2,048, the window's length in 32-bit words.
                let found = unsafe {
                    _mm512_i32gather_epi32::<4>(_mm512_srli_epi32::<5>(index), window.as_ptr().cast())
                };
                let bits = _mm512_test_epi32_mask(_mm512_rorv_epi32(found, index), _mm512_set1_epi32(1));
                word |= u64::from(bits) << (16 * quarter);
            }
            word
        });
    }

    #[target_feature(enable = "avx512f")]
    pub fn bytes_avx512(window: &[u8; WINDOW_BYTES], indices: &[u16]) -> Vec<u8> {
        let ((whole, rest), mut gathered) = (indices.as_chunks::<64>(), Vec::with_capacity(indices.len()));
        for (indices, line) in whole.iter().zip(gathered.spare_capacity_mut().as_chunks_mut::<64>().0) {
            look_ahead(indices);
            for (indices, bytes) in indices.as_chunks::<16>().0.iter().zip(line.as_chunks_mut::<16>().0) {
                // SAFETY: there are 32 bytes to read and 16 to write, and the window has four bytes
                // at every 16-bit index.
                unsafe {
                    let index = _mm512_cvtepu16_epi32(_mm256_loadu_si256(indices.as_ptr().cast()));
                    let found = _mm512_i32gather_epi32::<1>(index, window.as_ptr().cast());
                    _mm_storeu_si128(bytes.as_mut_ptr().cast(), _mm512_cvtepi32_epi8(found));
                }
            }
        }
        // SAFETY: the loop wrote that many bytes.
        unsafe { gathered.set_len(64 * whole.len()) };
        gathered.extend(bytes_one_by_one(window, rest));
        gathered
    }

    #[target_feature(enable = "avx2")]
    pub fn bits_avx2(window: &[u64; WINDOW_WORDS], indices: &[u16], gathered: &mut [u64]) {
        bits_with(window, indices, gathered, |indices| {
            look_ahead(indices);
            let mut word = 0;
            for (eighth, indices) in indices.as_chunks::<8>().0.iter().enumerate() {
                // SAFETY: there are 16 bytes to read.
                let index = _mm256_cvtepu16_epi32(unsafe { _mm_loadu_si128(indices.as_ptr().cast()) });
                // SAFETY: a 16-bit index over 32 is below 2,048, the window's length in 32-bit words.
                let found = unsafe {
                    _mm256_i32gather_epi32::<4>(window.as_ptr().cast(), _mm256_srli_epi32::<5>(index))
                };
                let on_top = _mm256_sllv_epi32(found, _mm256_andnot_si256(index, _mm256_set1_epi32(31)));
                word |= (_mm256_movemask_ps(_mm256_castsi256_ps(on_top)) as u64) << (8 * eighth);
            }
            word
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_implementation_agrees_with_the_definition() {
        let window =
            std::array::from_fn(|i| (i as u64 + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29));
        for len in [0_usize, 1, 64, 100, 1 << 16] {
            let indices: Vec<u16> = (0..len).map(|i| (i * 40_503 + 65_535) as u16).collect();
            let mut expected = vec![0; len.div_ceil(64)];
            for (i, &index) in indices.iter().enumerate() {
                expected[i / 64] |= (window[usize::from(index) / 64] >> (index % 64) & 1) << (i % 64);
            }
            let agrees = |kernel: &dyn Fn(&mut [u64])| {
                let mut gathered = vec![!0; expected.len()];
                kernel(&mut gathered);
                assert_eq!(gathered, expected);
            };
            agrees(&|gathered| bits(&window, &indices, gathered));
            agrees(&|gathered| bits_with(&window, &indices, gathered, |indices| word(&window, indices)));
            #[cfg(target_arch = "x86_64")]
            if is_x86_feature_detected!("avx2") {
                // SAFETY: the processor has the instructions.
                agrees(&|gathered| unsafe { x86::bits_avx2(&window, &indices, gathered) });
            }
        }
    }

    #[test]
    fn gathered_bytes_agree_with_the_portable_twin() {
        let window = std::array::from_fn(|i| (i % 251) as u8);
        for len in [0_usize, 1, 64, 100, 1 << 16] {
            let indices: Vec<u16> = (0..len).map(|i| (i * 40_503 + 65_535) as u16).collect();
            assert!(bytes(&window, &indices).into_iter().eq(bytes_one_by_one(&window, &indices)));
        }
    }
}
