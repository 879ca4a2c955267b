//! The steps of a transposition with AVX-512 and with AVX2.

use std::arch::x86_64::*;
use std::mem::transmute_copy;

use super::{Bytes, Row, Slices, Words, to_planes_with, to_rows_with};
use crate::simd::Level;

pub fn has_avx512() -> bool {
    Level::current() == Level::Avx512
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
    let halves = [_mm512_setr_epi64(0, 8, 1, 9, 2, 10, 3, 11), _mm512_setr_epi64(4, 12, 5, 13, 6, 14, 7, 15)];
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
    let upside_down = _mm512_broadcast_i32x4(_mm_set_epi64x(0x0809_0a0b_0c0d_0e0f, 0x0001_0203_0405_0607));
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
