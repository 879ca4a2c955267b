//! Copying to memory that will not be read for a long time.
//!
//! An ordinary store first fetches the line that it overwrites, and evicts one that is still wanted.

/// Below this many words, waiting for the stores to drain costs more than they save.
#[cfg(target_arch = "x86_64")]
const FEWEST_WORDS: usize = 128;

/// Copies each source to its target, past the caches where the processor can.
///
/// # Panics
/// If a target and its source differ in length.
pub fn copy(pairs: &mut [(&mut [u64], &[u64])]) {
    #[cfg(target_arch = "x86_64")]
    if crate::simd::Level::current() >= crate::simd::Level::Avx2 {
        // SAFETY: the processor has the instructions.
        return unsafe { x86::copy(pairs) };
    }
    pairs.iter_mut().for_each(|(target, source)| target.copy_from_slice(source));
}

#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::arch::x86_64::{_mm_sfence, _mm256_loadu_si256, _mm256_stream_si256};

    use super::FEWEST_WORDS;

    const LINE_WORDS: usize = 8;

    #[target_feature(enable = "avx")]
    pub fn copy(pairs: &mut [(&mut [u64], &[u64])]) {
        assert!(pairs.iter().all(|(target, source)| target.len() == source.len()));
        let mut streamed = false;
        for (target, source) in pairs {
            if source.len() < FEWEST_WORDS {
                target.copy_from_slice(source);
                continue;
            }
            let head = target.as_ptr().addr().wrapping_neg() / 8 % LINE_WORDS;
            let end = source.len() - (source.len() - head) % LINE_WORDS;
            target[..head].copy_from_slice(&source[..head]);
            target[end..].copy_from_slice(&source[end..]);
            let halves = target[head..end].as_chunks_mut::<4>().0;
            for (target, source) in halves.iter_mut().zip(source[head..].as_chunks::<4>().0) {
                // SAFETY: both have 32 bytes, and `head` has aligned the target. Nothing touches it
                // again, and nothing can panic, before the fence.
                unsafe {
                    _mm256_stream_si256(
                        target.as_mut_ptr().cast(),
                        _mm256_loadu_si256(source.as_ptr().cast()),
                    );
                }
            }
            streamed = true;
        }
        if streamed {
            _mm_sfence();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::simd::noise;

    #[test]
    fn copies_exactly_its_words_at_any_alignment() {
        for (start, len) in (0..9).flat_map(|start| [0, 1, 127, 128, 129, 1003].map(|len| (start, len))) {
            let (source, mut target) = (noise(1, len), noise(2, len + 20));
            let mut expected = target.clone();
            expected[start..][..len].copy_from_slice(&source);
            copy(&mut [(&mut target[start..][..len], &source[..])]);
            assert_eq!(target, expected);
        }
    }
}
