//! Copying to memory that will not be read for a long time.
//!
//! An ordinary store first fetches the line that it overwrites, and evicts one that is still wanted.

/// Below this many words, waiting for the stores to drain costs more than they save.
#[cfg(target_arch = "x86_64")]
const FEWEST_WORDS: usize = 128;

/// Appends each source to its target, past the caches where the processor can.
pub fn append<const N: usize>(targets: &mut [Vec<u64>; N], sources: [&[u64]; N]) {
    #[cfg(target_arch = "x86_64")]
    if crate::simd::Level::current() >= crate::simd::Level::Avx2
        && sources.iter().all(|source| source.len() >= FEWEST_WORDS)
    {
        // SAFETY: the processor has the instructions.
        return unsafe { x86::append(targets, sources) };
    }
    targets.iter_mut().zip(sources).for_each(|(target, source)| target.extend_from_slice(source));
}

#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::arch::x86_64::{_mm_sfence, _mm256_loadu_si256, _mm256_stream_si256};

    const LINE_WORDS: usize = 8;

    /// Each source has at least a line.
    #[target_feature(enable = "avx")]
    pub fn append<const N: usize>(targets: &mut [Vec<u64>; N], sources: [&[u64]; N]) {
        targets.iter_mut().zip(sources).for_each(|(target, source)| target.reserve(source.len()));
        for (target, source) in targets.iter_mut().zip(sources) {
            let room = &mut target.spare_capacity_mut()[..source.len()];
            let head = room.as_ptr().addr().wrapping_neg() / 8 % LINE_WORDS;
            let end = source.len() - (source.len() - head) % LINE_WORDS;
            room[..head].write_copy_of_slice(&source[..head]);
            room[end..].write_copy_of_slice(&source[end..]);
            let halves = room[head..end].as_chunks_mut::<4>().0;
            for (half, source) in halves.iter_mut().zip(source[head..].as_chunks::<4>().0) {
                // SAFETY: both have 32 bytes, and `head` has aligned the target. Nothing touches it
                // again, and nothing can panic, before the fence.
                unsafe {
                    _mm256_stream_si256(half.as_mut_ptr().cast(), _mm256_loadu_si256(source.as_ptr().cast()))
                };
            }
            // SAFETY: the head, the lines and the rest have all been written.
            unsafe { target.set_len(target.len() + source.len()) };
        }
        _mm_sfence();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::simd::noise;

    #[test]
    fn appends_exactly_its_words_at_any_alignment() {
        for (start, len) in (0..9).flat_map(|start| [0, 1, 127, 128, 129, 1003].map(|len| (start, len))) {
            let (source, mut targets) = (noise(1, len), [noise(2, start), Vec::new()]);
            append(&mut targets, [&source; 2]);
            assert_eq!(targets, [[noise(2, start), source.clone()].concat(), source]);
        }
    }
}
