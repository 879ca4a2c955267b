//! Bit-planes to rows and back.
//!
//! Gates want one plane for each bit of a number; a permutation wants each number in one piece.
//! Bit `j` of `rows[i]` is bit `i % 64` of word `i / 64` of plane `j`.
//!
//! Both directions go through bytes: eight planes make one byte of each row. Wider rows are
//! then put together from up to eight such bytes.

mod portable;
#[cfg(target_arch = "x86_64")]
mod x86;

use std::fmt::Debug;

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

/// Hints that a line will be read soon. The address need not be valid.
#[inline(always)]
fn prefetch_line<T>(_address: *const T) {
    #[cfg(target_arch = "x86_64")]
    {
        use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
        // SAFETY: every x86-64 processor has the instruction, and it never faults.
        unsafe { _mm_prefetch::<_MM_HINT_T1>(_address.cast()) };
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
