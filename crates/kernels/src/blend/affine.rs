//! Blending by GFNI, which multiplies every byte by an 8 × 8 bit matrix. For that a byte must hold one bit of eight rows.

use std::arch::x86_64::*;
use std::array::from_fn;
use std::mem::{MaybeUninit, transmute};

use crate::simd::Block;
use crate::tiles::{ROWS, Row};

/// Each eight rows of each plane.
const EIGHTS: usize = 3 * ROWS / 8;

/// For each of those, and for each byte of the result.
pub struct Matrices([[u64; 8]; EIGHTS]);

impl Matrices {
    pub fn new(factors: &[[u64; 3]; ROWS]) -> Self {
        // GFNI has the rows of a matrix upside down. So transposing by it also turns the bits of each byte round.
        let matrix = |eight: usize, byte: usize| {
            let bit = |row: usize, bit: usize| {
                factors[eight / 3 * 8 + 7 - row][eight % 3] >> (8 * byte + 7 - bit) & 1
            };
            (0..64).fold(0, |matrix, at| matrix | bit(at % 8, at / 8) << at)
        };
        Self(from_fn(|eight| from_fn(|byte| matrix(eight, byte))))
    }

    #[target_feature(enable = "avx512vbmi,gfni")]
    pub fn blend(&self, tile: &[Row], elements: &mut [Block; 64]) {
        let units = _mm512_set1_epi64(0x8040_2010_0804_0201_u64 as i64);
        let mut room = [MaybeUninit::<[__m512i; 8]>::uninit(); EIGHTS];
        let room = &mut room[..3 * (tile.len() / 8)];
        for (rooms, rows) in room.as_chunks_mut::<3>().0.iter_mut().zip(tile.as_chunks::<8>().0) {
            for (m, room) in rooms.iter_mut().enumerate() {
                let mut bytes = [_mm512_setzero_si512(); 8];
                for (bytes, row) in bytes.iter_mut().zip(rows) {
                    // SAFETY: both are 64 plain bytes.
                    *bytes = unsafe { transmute::<Block, __m512i>(row.0[m]) };
                }
                bytes = flip_bytes(bytes);
                for bytes in &mut bytes {
                    *bytes = _mm512_gf2p8affine_epi64_epi8::<0>(units, *bytes);
                }
                room.write(bytes);
            }
        }
        // SAFETY: the loop wrote all of it.
        let eights = unsafe { room.assume_init_ref() };

        let mut next = tile.as_ptr_range().end.cast::<Block>();
        // Each turn does two bytes of every word, which share the loads of the matrices.
        for (turn, elements) in elements.as_chunks_mut::<16>().0.iter_mut().enumerate() {
            let mut sums = [[_mm512_setzero_si512(); 8]; 2];
            for (eight, matrices) in eights.iter().zip(&self.0) {
                for (half, sums) in sums.iter_mut().enumerate() {
                    _mm_prefetch(next.cast(), _MM_HINT_T1);
                    next = next.wrapping_add(1);
                    for (sum, &matrix) in sums.iter_mut().zip(matrices) {
                        let matrix = _mm512_set1_epi64(matrix as i64);
                        let image = _mm512_gf2p8affine_epi64_epi8::<0>(eight[2 * turn + half], matrix);
                        *sum = _mm512_xor_si512(*sum, image);
                    }
                }
            }
            for (elements, sums) in elements.as_chunks_mut::<8>().0.iter_mut().zip(sums) {
                // SAFETY: both are 512 plain bytes.
                *elements = unsafe { transmute::<[__m512i; 8], [Block; 8]>(flip_bytes(sums)) };
            }
        }
    }
}

/// In every lane, byte `j` of vector `k` changes places with byte `k` of vector `j`.
#[inline]
#[target_feature(enable = "avx512vbmi")]
fn flip_bytes(mut vectors: [__m512i; 8]) -> [__m512i; 8] {
    for at in [0, 1, 2, 3] {
        [vectors[at], vectors[at + 4]] = deal::<4>(vectors[at], vectors[at + 4]);
    }
    for at in [0, 1, 4, 5] {
        [vectors[at], vectors[at + 2]] = deal::<2>(vectors[at], vectors[at + 2]);
    }
    for at in [0, 2, 4, 6] {
        [vectors[at], vectors[at + 1]] = deal::<1>(vectors[at], vectors[at + 1]);
    }
    vectors
}

/// Of the pieces of so many `BYTES`, the first vector gets the even ones of both, and the second the odd ones.
#[inline]
#[target_feature(enable = "avx512vbmi")]
fn deal<const BYTES: usize>(first: __m512i, second: __m512i) -> [__m512i; 2] {
    let places = _mm512_broadcast_i32x4(_mm_set_epi64x(0x0f0e_0d0c_0b0a_0908, 0x0706_0504_0302_0100));
    let partners = _mm512_xor_si512(places, _mm512_set1_epi8(BYTES as i8));
    let even = u64::MAX / ((1 << BYTES) + 1);
    [
        _mm512_mask_shuffle_epi8(first, !even, second, partners),
        _mm512_mask_shuffle_epi8(second, even, first, partners),
    ]
}
