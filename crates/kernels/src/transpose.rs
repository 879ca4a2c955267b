//! Bit-planes to rows and back.
//!
//! Gates want one plane for each bit of a number; a permutation wants each number in one piece.
//! Bit `j` of `rows[i]` is bit `i % 64` of word `i / 64` of plane `j`.
//!
//! Both directions go through bytes: eight planes make one byte of each row. Only that step needs
//! special instructions. Widening bytes to rows is left to the compiler.

use std::fmt::Debug;
use std::ops::{BitOrAssign, BitXor, BitXorAssign};

use crate::gather::prefetch_line;

/// An unsigned integer that holds one row of a table.
pub trait Row:
    Copy + Default + Eq + Debug + Send + Sync + BitOrAssign + BitXor<Output = Self> + BitXorAssign + 'static
{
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
    to_rows_with(planes, rows, portable::spread);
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
    to_planes_with(rows, planes, portable::collect);
}

#[inline(always)]
fn to_rows_with<T: Row>(planes: &[&[u64]], rows: &mut [T], spread: impl Fn(&Words) -> Bytes) {
    if planes.is_empty() {
        rows.fill(T::default());
    }
    for (tile, rows) in rows.chunks_mut(64 * TILE_WORDS).enumerate() {
        let (start, count) = (tile * TILE_WORDS, rows.len().div_ceil(64));
        for (byte, planes) in planes.chunks(8).enumerate() {
            let mut words = [[0; TILE_WORDS]; 8];
            for (words, plane) in words.iter_mut().zip(planes) {
                prefetch_line(plane.as_ptr().wrapping_add(start + AHEAD_WORDS));
                match plane[start..].first_chunk() {
                    Some(tile) => *words = *tile,
                    None => words[..count].copy_from_slice(&plane[start..][..count]),
                }
            }
            let bytes = spread(&words);
            let pairs = rows.iter_mut().zip(bytes.as_flattened());
            if byte == 0 {
                pairs.for_each(|(row, &value)| *row = T::truncate(value.into()));
            } else {
                pairs.for_each(|(row, &value)| *row |= T::truncate(u64::from(value) << (8 * byte)));
            }
        }
    }
}

#[inline(always)]
fn to_planes_with<T: Row>(rows: &[T], planes: &mut [&mut [u64]], collect: impl Fn(&Bytes) -> Words) {
    let mut bytes = [[0; 64]; TILE_WORDS];
    for (tile, rows) in rows.chunks(64 * TILE_WORDS).enumerate() {
        let (start, count) = (tile * TILE_WORDS, rows.len().div_ceil(64));
        if rows.len() < 64 * TILE_WORDS {
            bytes = [[0; 64]; TILE_WORDS];
        }
        for (byte, planes) in planes.chunks_mut(8).enumerate() {
            for (value, row) in bytes.as_flattened_mut().iter_mut().zip(rows) {
                *value = (row.widen() >> (8 * byte)) as u8;
            }
            for (plane, words) in planes.iter_mut().zip(&collect(&bytes)) {
                match plane[start..][..count].first_chunk_mut() {
                    Some(tile) => *tile = *words,
                    None => plane[start..][..count].copy_from_slice(&words[..count]),
                }
            }
        }
    }
}

/// Spreads a tile with a function that turns one word of each plane into 64 bytes.
#[inline(always)]
fn spread_words(words: &Words, spread: impl Fn([u64; 8]) -> [u8; 64]) -> Bytes {
    let mut bytes = [[0; 64]; TILE_WORDS];
    for (at, bytes) in bytes.iter_mut().enumerate() {
        *bytes = spread(std::array::from_fn(|bit| words[bit][at]));
    }
    bytes
}

/// The inverse of [`spread_words`].
#[inline(always)]
fn collect_words(bytes: &Bytes, collect: impl Fn(&[u8; 64]) -> [u64; 8]) -> Words {
    let mut words = [[0; TILE_WORDS]; 8];
    for (at, bytes) in bytes.iter().enumerate() {
        words.iter_mut().zip(collect(bytes)).for_each(|(words, word)| words[at] = word);
    }
    words
}

mod portable {
    use super::{Bytes, Words, collect_words, spread_words};

    /// Transposes the 8 x 8 matrix of bits whose rows are the bytes of `word`.
    fn flip(mut word: u64) -> u64 {
        for (shift, mask) in [(7, 0x00aa_00aa_00aa_00aa), (14, 0x0000_cccc_0000_cccc), (28, 0xf0f0_f0f0)] {
            let moved = (word ^ (word >> shift)) & mask;
            word ^= moved ^ (moved << shift);
        }
        word
    }

    pub fn spread(words: &Words) -> Bytes {
        spread_words(words, spread_word)
    }

    pub fn collect(bytes: &Bytes) -> Words {
        collect_words(bytes, collect_word)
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
        let flipped: [_; 8] = std::array::from_fn(|at| flip(u64::from_le_bytes(eights[at])).to_le_bytes());
        std::array::from_fn(|bit| u64::from_le_bytes(flipped.map(|eight| eight[bit])))
    }
}

#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::arch::x86_64::*;
    use std::mem::transmute;

    use super::{Bytes, Row, Words, collect_words, spread_words, to_planes_with, to_rows_with};
    use crate::simd::Level;

    pub fn has_avx512() -> bool {
        Level::current() == Level::Avx512
            && is_x86_feature_detected!("avx512vbmi")
            && is_x86_feature_detected!("gfni")
    }

    pub fn has_avx2() -> bool {
        Level::current() >= Level::Avx2
    }

    // A tile is transposed in three steps: its 8 x 8 words, then the 8 x 8 bytes of each vector, then
    // the 8 x 8 bits of each word. Going back takes the same steps in the opposite order.

    #[target_feature(enable = "avx512vbmi,gfni")]
    pub fn to_rows_avx512<T: Row>(planes: &[&[u64]], rows: &mut [T]) {
        to_rows_with(planes, rows, |words| {
            // SAFETY: both types are 512 plain bytes.
            let mut vectors = flip_words(unsafe { transmute::<Words, [__m512i; 8]>(*words) });
            for vector in &mut vectors {
                *vector = flip_bits(flip_bytes(*vector));
            }
            // SAFETY: as above.
            unsafe { transmute::<[__m512i; 8], Bytes>(vectors) }
        });
    }

    #[target_feature(enable = "avx512vbmi,gfni")]
    pub fn to_planes_avx512<T: Row>(rows: &[T], planes: &mut [&mut [u64]]) {
        to_planes_with(rows, planes, |bytes| {
            // SAFETY: both types are 512 plain bytes.
            let mut vectors = unsafe { transmute::<Bytes, [__m512i; 8]>(*bytes) };
            for vector in &mut vectors {
                *vector = flip_bytes(flip_bits(*vector));
            }
            // SAFETY: as above.
            unsafe { transmute::<[__m512i; 8], Words>(flip_words(vectors)) }
        });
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

    /// Copies each byte of a word to eight lanes, each of which tests its own bit.
    #[target_feature(enable = "avx2")]
    pub fn to_rows_avx2<T: Row>(planes: &[&[u64]], rows: &mut [T]) {
        let eight = 0x0101_0101_0101_0101;
        let copies = [0, 4]
            .map(|at| _mm256_setr_epi64x(at * eight, (at + 1) * eight, (at + 2) * eight, (at + 3) * eight));
        let own_bit = _mm256_set1_epi64x(0x8040_2010_0804_0201_u64 as i64);
        let spread = |words: [u64; 8]| {
            let mut halves = [_mm256_setzero_si256(); 2];
            for word in words.into_iter().rev() {
                for (half, copies) in halves.iter_mut().zip(copies) {
                    let copied = _mm256_shuffle_epi8(_mm256_set1_epi64x(word as i64), copies);
                    let minus_bit = _mm256_cmpeq_epi8(_mm256_and_si256(copied, own_bit), own_bit);
                    *half = _mm256_sub_epi8(_mm256_add_epi8(*half, *half), minus_bit);
                }
            }
            // SAFETY: both types are 64 plain bytes.
            unsafe { transmute::<[__m256i; 2], [u8; 64]>(halves) }
        };
        to_rows_with(planes, rows, |words| spread_words(words, spread));
    }

    /// Reads off the top bit of every byte, and doubles the bytes to bring up the next.
    #[target_feature(enable = "avx2")]
    pub fn to_planes_avx2<T: Row>(rows: &[T], planes: &mut [&mut [u64]]) {
        let collect = |bytes: &[u8; 64]| {
            // SAFETY: both types are 64 plain bytes.
            let [mut low, mut high] = unsafe { transmute::<[u8; 64], [__m256i; 2]>(*bytes) };
            let mut words = [0; 8];
            for word in words.iter_mut().rev() {
                *word =
                    u64::from(_mm256_movemask_epi8(low) as u32) | (_mm256_movemask_epi8(high) as u64) << 32;
                (low, high) = (_mm256_add_epi8(low, low), _mm256_add_epi8(high, high));
            }
            words
        };
        to_planes_with(rows, planes, |bytes| collect_words(bytes, collect));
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
            (|p, r| to_rows_with(p, r, portable::spread), |r, p| to_planes_with(r, p, portable::collect)),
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
