//! Bit-planes to rows and back.
//!
//! Gates want one plane for each bit of a number; a permutation wants each number in one piece.
//! Bit `j` of `rows[i]` is bit `i % 64` of word `i / 64` of plane `j`.
//!
//! Both directions go through bytes: eight planes make one byte of each row. Wider rows are
//! then put together from up to eight such bytes.

use std::fmt::Debug;

use crate::gather::prefetch_line;
use crate::simd::copy_ragged;

/// An unsigned integer that holds one row of a table.
pub trait Row: Copy + Default + Eq + Debug + Send + Sync + 'static {
    /// The number of planes that it can hold.
    const BITS: usize;

    /// The low bits of `word`.
    fn truncate(word: u64) -> Self;

    /// The same number in 64 bits.
    fn widen(self) -> u64;
}

macro_rules! rows {
    ($($t:ty)*) => {$(
        impl Row for $t {
            const BITS: usize = <$t>::BITS as usize;

            #[inline(always)]
            fn truncate(word: u64) -> Self {
                word as $t
            }

            #[inline(always)]
            fn widen(self) -> u64 {
                self.into()
            }
        }
    )*};
}
rows!(u8 u16 u32 u64);

/// Words of a plane handled at a time: one cache line, or 512 rows.
const TILE_WORDS: usize = 8;
/// With many planes the processor loses track of them, so each is fetched this far ahead.
const AHEAD_WORDS: usize = 4 * TILE_WORDS;

/// A tile of each of eight planes.
type Words = [[u64; TILE_WORDS]; 8];
/// The same bits as one byte for each row.
type Bytes = [[u8; 64]; TILE_WORDS];
/// The first byte of each of 64 rows, then the second, and so on.
type Slices = [[u8; 64]; 8];

/// Overwrites `rows` with the bits of `planes`. Bits that have no plane become zero.
///
/// # Panics
/// If there are more planes than bits in a row, or a plane is shorter than the rows need.
pub fn to_rows<T: Row>(planes: &[&[u64]], rows: &mut [T]) {
    assert!(planes.len() <= T::BITS);
    #[cfg(target_arch = "x86_64")]
    if x86::has_avx512() {
        // SAFETY: the processor has the instructions.
        return unsafe { x86::to_rows_avx512(planes, rows) };
    } else if x86::has_avx2() {
        // SAFETY: the processor has the instructions.
        return unsafe { x86::to_rows_avx2(planes, rows) };
    }
    to_rows_with(planes, rows, portable::spread, portable::join);
}

/// Overwrites the first `rows.len().div_ceil(64)` words of each plane with the bits of `rows`.
/// Bits past the last row become zero, and bits of a row that have no plane are ignored.
///
/// # Panics
/// If there are more planes than bits in a row, or a plane is shorter than the rows need.
pub fn to_planes<T: Row>(rows: &[T], planes: &mut [&mut [u64]]) {
    assert!(planes.len() <= T::BITS);
    #[cfg(target_arch = "x86_64")]
    if x86::has_avx512() {
        // SAFETY: the processor has the instructions.
        return unsafe { x86::to_planes_avx512(rows, planes) };
    } else if x86::has_avx2() {
        // SAFETY: the processor has the instructions.
        return unsafe { x86::to_planes_avx2(rows, planes) };
    }
    to_planes_with(rows, planes, portable::slice, portable::collect);
}

#[inline(always)]
fn to_rows_with<T: Row>(
    planes: &[&[u64]],
    rows: &mut [T],
    spread: impl Fn(&Words) -> Bytes,
    join: impl Fn(&Slices) -> [u64; 64],
) {
    let mut groups: [Bytes; 8] = [[[0; 64]; TILE_WORDS]; 8];
    for (tile, rows) in rows.chunks_mut(64 * TILE_WORDS).enumerate() {
        let (start, count) = (tile * TILE_WORDS, rows.len().div_ceil(64));
        for (bytes, planes) in groups.iter_mut().zip(planes.chunks(8)) {
            let mut words = [[0; TILE_WORDS]; 8];
            for (words, plane) in words.iter_mut().zip(planes) {
                prefetch_line(plane.as_ptr().wrapping_add(start + AHEAD_WORDS));
                match plane[start..].first_chunk() {
                    Some(tile) => *words = *tile,
                    None => copy_ragged(&mut words[..count], &plane[start..]),
                }
            }
            *bytes = spread(&words);
        }
        if T::BITS == 8 || planes.len() <= 8 {
            let pairs = rows.iter_mut().zip(groups[0].as_flattened());
            pairs.for_each(|(row, &value)| *row = T::truncate(value.into()));
            continue;
        }
        for (at, rows) in rows.chunks_mut(64).enumerate() {
            let values = join(&std::array::from_fn(|byte| groups[byte][at]));
            match rows.first_chunk_mut::<64>() {
                Some(rows) => (0..64).for_each(|i| rows[i] = T::truncate(values[i])),
                None => rows.iter_mut().zip(values).for_each(|(row, value)| *row = T::truncate(value)),
            }
        }
    }
}

#[inline(always)]
fn to_planes_with<T: Row>(
    rows: &[T],
    planes: &mut [&mut [u64]],
    slice: impl Fn(&[u64; 64]) -> Slices,
    collect: impl Fn(&Bytes) -> Words,
) {
    let mut groups: [Bytes; 8] = [[[0; 64]; TILE_WORDS]; 8];
    for (tile, rows) in rows.chunks(64 * TILE_WORDS).enumerate() {
        let (start, count) = (tile * TILE_WORDS, rows.len().div_ceil(64));
        if T::BITS == 8 || planes.len() <= 8 {
            let bytes = groups[0].as_flattened_mut();
            bytes.iter_mut().zip(rows).for_each(|(byte, row)| *byte = row.widen() as u8);
            bytes[rows.len()..].fill(0);
        } else {
            for (at, rows) in rows.chunks(64).enumerate() {
                let values = match rows.first_chunk::<64>() {
                    Some(rows) => std::array::from_fn(|i| rows[i].widen()),
                    None => std::array::from_fn(|i| rows.get(i).map_or(0, |row| row.widen())),
                };
                groups.iter_mut().zip(slice(&values)).for_each(|(bytes, slice)| bytes[at] = slice);
            }
        }
        for (bytes, planes) in groups.iter().zip(planes.chunks_mut(8)) {
            for (plane, words) in planes.iter_mut().zip(&collect(bytes)) {
                prefetch_line(plane.as_ptr().wrapping_add(start + AHEAD_WORDS));
                match plane[start..][..count].first_chunk_mut() {
                    Some(tile) => *tile = *words,
                    None => copy_ragged(&mut plane[start..][..count], words),
                }
            }
        }
    }
}

mod portable {
    use std::array::from_fn;

    use super::{Bytes, Slices, Words};

    /// Transposes the 8 x 8 matrix of bits whose rows are the bytes of `word`.
    fn flip(mut word: u64) -> u64 {
        for (shift, mask) in [(7, 0x00aa_00aa_00aa_00aa), (14, 0x0000_cccc_0000_cccc), (28, 0xf0f0_f0f0)] {
            let moved = (word ^ (word >> shift)) & mask;
            word ^= moved ^ (moved << shift);
        }
        word
    }

    pub fn spread(words: &Words) -> Bytes {
        from_fn(|at| spread_word(from_fn(|bit| words[bit][at])))
    }

    pub fn collect(bytes: &Bytes) -> Words {
        let words = bytes.each_ref().map(collect_word);
        from_fn(|bit| from_fn(|at| words[at][bit]))
    }

    pub fn join(slices: &Slices) -> [u64; 64] {
        from_fn(|row| u64::from_le_bytes(from_fn(|byte| slices[byte][row])))
    }

    pub fn slice(rows: &[u64; 64]) -> Slices {
        from_fn(|byte| from_fn(|row| rows[row].to_le_bytes()[byte]))
    }

    fn spread_word(words: [u64; 8]) -> [u8; 64] {
        let mut bytes = [0; 64];
        for (at, eight) in bytes.as_chunks_mut().0.iter_mut().enumerate() {
            *eight = flip(u64::from_le_bytes(words.map(|word| word.to_le_bytes()[at]))).to_le_bytes();
        }
        bytes
    }

    fn collect_word(bytes: &[u8; 64]) -> [u64; 8] {
        let eights = bytes.as_chunks().0;
        let flipped: [_; 8] = from_fn(|at| flip(u64::from_le_bytes(eights[at])).to_le_bytes());
        from_fn(|bit| u64::from_le_bytes(flipped.map(|eight| eight[bit])))
    }
}

#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::arch::x86_64::*;
    use std::mem::transmute_copy;

    use super::{Bytes, Row, Slices, Words, to_planes_with, to_rows_with};
    use crate::simd::Level;

    pub fn has_avx512() -> bool {
        Level::current() == Level::Avx512
            && is_x86_feature_detected!("avx512vbmi")
            && is_x86_feature_detected!("gfni")
    }

    pub fn has_avx2() -> bool {
        Level::current() >= Level::Avx2
    }

    /// 512 bytes, any pattern of which is valid.
    trait Tile: Copy {
        #[inline(always)]
        fn cast<U: Tile>(&self) -> U {
            const { assert!(size_of::<Self>() == size_of::<U>()) };
            // SAFETY: both types are 512 plain bytes.
            unsafe { transmute_copy(self) }
        }
    }
    impl Tile for Words {}
    impl Tile for Bytes {}
    impl Tile for [u64; 64] {}
    impl Tile for Wide {}
    impl Tile for [[__m256i; 2]; 8] {}
    impl Tile for [[[__m128i; 8]; 2]; 2] {}

    type Wide = [__m512i; 8];

    // A tile is transposed in three steps: its 8 x 8 words, then the 8 x 8 bytes of each vector, then
    // the 8 x 8 bits of each word. Bytes are joined into rows by the first two alone. Going back takes
    // the same steps in the opposite order.

    #[target_feature(enable = "avx512vbmi,gfni")]
    pub fn to_rows_avx512<T: Row>(planes: &[&[u64]], rows: &mut [T]) {
        let spread =
            |words: &Words| each(flip_words(words.cast()), |vector| flip_bits(flip_bytes(vector))).cast();
        let join = |slices: &Slices| each(flip_words(slices.cast()), |vector| flip_bytes(vector)).cast();
        to_rows_with(planes, rows, spread, join);
    }

    #[target_feature(enable = "avx512vbmi,gfni")]
    pub fn to_planes_avx512<T: Row>(rows: &[T], planes: &mut [&mut [u64]]) {
        let slice = |rows: &[u64; 64]| flip_words(each(rows.cast(), |vector| flip_bytes(vector))).cast();
        let collect =
            |bytes: &Bytes| flip_words(each(bytes.cast(), |vector| flip_bytes(flip_bits(vector)))).cast();
        to_planes_with(rows, planes, slice, collect);
    }

    /// `map`, which would not be inlined.
    #[inline(always)]
    fn each(mut vectors: Wide, change: impl Fn(__m512i) -> __m512i) -> Wide {
        for vector in &mut vectors {
            *vector = change(*vector);
        }
        vectors
    }

    /// Three perfect shuffles of 64 words.
    #[inline]
    #[target_feature(enable = "avx512f")]
    fn flip_words(mut vectors: [__m512i; 8]) -> [__m512i; 8] {
        let halves =
            [_mm512_setr_epi64(0, 8, 1, 9, 2, 10, 3, 11), _mm512_setr_epi64(4, 12, 5, 13, 6, 14, 7, 15)];
        for _ in 0..3 {
            let old = vectors;
            for (at, vector) in vectors.iter_mut().enumerate() {
                *vector = _mm512_permutex2var_epi64(old[at / 2], halves[at % 2], old[at / 2 + 4]);
            }
        }
        vectors
    }

    #[inline]
    #[target_feature(enable = "avx512vbmi")]
    fn flip_bytes(vector: __m512i) -> __m512i {
        let first = _mm512_set1_epi64(0x3830_2820_1810_0800);
        let next = _mm512_mullox_epi64(_mm512_setr_epi64(0, 1, 2, 3, 4, 5, 6, 7), _mm512_set1_epi8(1));
        _mm512_permutexvar_epi8(_mm512_add_epi64(first, next), vector)
    }

    /// Multiplying the unit vectors by a matrix reads off its columns. GFNI has its rows upside down.
    #[inline]
    #[target_feature(enable = "avx512vbmi,gfni")]
    fn flip_bits(vector: __m512i) -> __m512i {
        let upside_down =
            _mm512_broadcast_i32x4(_mm_set_epi64x(0x0809_0a0b_0c0d_0e0f, 0x0001_0203_0405_0607));
        let units = _mm512_set1_epi64(0x8040_2010_0804_0201_u64 as i64);
        _mm512_gf2p8affine_epi64_epi8::<0>(units, _mm512_shuffle_epi8(vector, upside_down))
    }

    // With AVX2, bits are first swapped among eight vectors, so that each has every eighth row. What
    // is left is to interleave their bytes, which is also how bytes are joined into rows.

    #[target_feature(enable = "avx2")]
    pub fn to_rows_avx2<T: Row>(planes: &[&[u64]], rows: &mut [T]) {
        let spread = |words: &Words| interleave(words.cast(), |vectors| swap_bits(vectors)).cast();
        to_rows_with(planes, rows, spread, |slices| interleave(slices.cast(), |vectors| vectors).cast());
    }

    #[target_feature(enable = "avx2")]
    pub fn to_planes_avx2<T: Row>(rows: &[T], planes: &mut [&mut [u64]]) {
        let collect = |bytes: &Bytes| separate(bytes.cast(), |vectors| swap_bits(vectors)).cast();
        to_planes_with(rows, planes, |rows| separate(rows.cast(), |vectors| vectors).cast(), collect);
    }

    type Narrow = [__m256i; 8];

    /// Byte `i` of line `k`, after `first`, becomes byte `8i + k`.
    #[inline]
    #[target_feature(enable = "avx2")]
    fn interleave(lines: [[__m256i; 2]; 8], first: impl Fn(Narrow) -> Narrow) -> [[[__m128i; 8]; 2]; 2] {
        let mut quarters = [[[_mm_setzero_si128(); 8]; 2]; 2];
        for (half, [low, high]) in quarters.iter_mut().enumerate() {
            let vectors = shuffle::<3>(first(std::array::from_fn(|line| lines[line][half])));
            for at in 0..8 {
                (low[at], high[at]) =
                    (_mm256_castsi256_si128(vectors[at]), _mm256_extracti128_si256::<1>(vectors[at]));
            }
        }
        quarters
    }

    /// The inverse of [`interleave`].
    #[inline]
    #[target_feature(enable = "avx2")]
    fn separate(quarters: [[[__m128i; 8]; 2]; 2], last: impl Fn(Narrow) -> Narrow) -> [[__m256i; 2]; 8] {
        let mut lines = [[_mm256_setzero_si256(); 2]; 8];
        for (half, [low, high]) in quarters.iter().enumerate() {
            let mut vectors = [_mm256_setzero_si256(); 8];
            for at in 0..8 {
                vectors[at] = _mm256_set_m128i(high[at], low[at]);
            }
            lines.iter_mut().zip(last(shuffle::<4>(vectors))).for_each(|(line, vector)| line[half] = vector);
        }
        lines
    }

    /// Perfect shuffles of the 128 bytes in the low halves, and of those in the high. Seven restore them.
    #[inline]
    #[target_feature(enable = "avx2")]
    fn shuffle<const TIMES: usize>(mut vectors: Narrow) -> Narrow {
        for _ in 0..TIMES {
            let old = vectors;
            for at in 0..4 {
                vectors[2 * at] = _mm256_unpacklo_epi8(old[at], old[at + 4]);
                vectors[2 * at + 1] = _mm256_unpackhi_epi8(old[at], old[at + 4]);
            }
        }
        vectors
    }

    /// In every byte, bit `j` of vector `k` changes places with bit `k` of vector `j`.
    #[inline]
    #[target_feature(enable = "avx2")]
    fn swap_bits(mut vectors: Narrow) -> Narrow {
        for (gap, mask) in [(4, 0x0f), (2, 0x33), (1, 0x55)] {
            let (shift, mask) = (_mm_cvtsi32_si128(gap as i32), _mm256_set1_epi8(mask));
            for pair in 0..4 {
                let at = pair + pair / gap * gap;
                let differing = _mm256_xor_si256(_mm256_srl_epi64(vectors[at], shift), vectors[at + gap]);
                let swapped = _mm256_and_si256(differing, mask);
                vectors[at] = _mm256_xor_si256(vectors[at], _mm256_sll_epi64(swapped, shift));
                vectors[at + gap] = _mm256_xor_si256(vectors[at + gap], swapped);
            }
        }
        vectors
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    type ToRows<T> = fn(&[&[u64]], &mut [T]);
    type ToPlanes<T> = fn(&[T], &mut [&mut [u64]]);

    fn implementations<T: Row>() -> Vec<(ToRows<T>, ToPlanes<T>)> {
        #[cfg_attr(not(target_arch = "x86_64"), expect(unused_mut))]
        let mut all: Vec<(ToRows<T>, ToPlanes<T>)> = vec![
            (to_rows, to_planes),
            (
                |p, r| to_rows_with(p, r, portable::spread, portable::join),
                |r, p| to_planes_with(r, p, portable::slice, portable::collect),
            ),
        ];
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("avx2") {
            // SAFETY: the processor has the instructions.
            all.push(unsafe { (|p, r| x86::to_rows_avx2(p, r), |r, p| x86::to_planes_avx2(r, p)) });
        }
        all
    }

    fn agrees_with_the_definition<T: Row>() {
        for len in [0_usize, 1, 63, 64, 65, 1024, 2500] {
            let rows: Vec<T> = (1..=len as u64)
                .map(|i| T::truncate(i.wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29)))
                .collect();
            for width in 0..=T::BITS {
                let mut expected = vec![vec![0; len.div_ceil(64)]; width];
                for (bit, plane) in expected.iter_mut().enumerate() {
                    for (i, row) in rows.iter().enumerate() {
                        plane[i / 64] |= (row.widen() >> bit & 1) << (i % 64);
                    }
                }
                let mask = ((1_u128 << width) - 1) as u64;
                let kept: Vec<T> = rows.iter().map(|row| T::truncate(row.widen() & mask)).collect();
                for (to_rows, to_planes) in implementations::<T>() {
                    let mut planes = vec![vec![!0; len.div_ceil(64)]; width];
                    to_planes(&rows, &mut planes.iter_mut().map(Vec::as_mut_slice).collect::<Vec<_>>());
                    assert_eq!(planes, expected);
                    let mut back = vec![T::truncate(!0); len];
                    to_rows(&planes.iter().map(Vec::as_slice).collect::<Vec<_>>(), &mut back);
                    assert_eq!(back, kept);
                }
            }
        }
    }

    #[test]
    fn every_implementation_agrees_with_the_definition() {
        agrees_with_the_definition::<u8>();
        agrees_with_the_definition::<u16>();
        agrees_with_the_definition::<u32>();
        agrees_with_the_definition::<u64>();
    }
}
