//! Blending by the method of the four Russians. Rows are XORed under public indices, and transposed afterwards.

use std::array::from_fn;

use crate::simd::{Block, Kernel, Vector};
use crate::tiles::{ROWS, Row};

/// Rows are taken four at a time, and all 16 XORs of each four are tabulated.
const TABLES: usize = ROWS / 4;

/// For each plane and each bit of the result, which entry of each table goes into it.
pub struct Tables([[[u8; TABLES]; 64]; 3]);

impl Tables {
    pub fn new(factors: &[[u64; 3]; ROWS]) -> Self {
        let pick = |m: usize, bit: usize, table: usize| {
            (0..4)
                .fold(16 * table as u8, |pick, i| pick | ((factors[4 * table + i][m] >> bit & 1) as u8) << i)
        };
        Self(from_fn(|m| from_fn(|bit| from_fn(|table| pick(m, bit, table)))))
    }
}

pub struct Blend<'a>(pub &'a Tables, pub &'a [Row], pub &'a mut [Block; 64]);

impl Kernel for Blend<'_> {
    type Output = ();

    #[inline(always)]
    fn run<V: Vector>(self) {
        let Self(Tables(picks), tile, elements) = self;
        let (mut tables, mut result) = ([V::splat(0); 16 * TABLES], [V::splat(0); 64]);
        let fours = tile.as_chunks::<4>().0;
        let next = tile.as_ptr_range().end.cast::<Block>();
        for (m, picks) in picks.iter().enumerate() {
            for (table, rows) in tables.as_chunks_mut::<16>().0.iter_mut().zip(fours) {
                for entry in 1..16usize {
                    let row = &rows[entry.trailing_zeros() as usize];
                    table[entry] = table[entry & (entry - 1)].xor(V::load(&row.0[m]));
                }
            }
            for (bit, (bits, picks)) in result.iter_mut().zip(picks).enumerate() {
                V::prefetch(next.wrapping_add(64 * m + bit));
                let mut sum = *bits;
                for &[first, second] in &picks.as_chunks().0[..fours.len() / 2] {
                    sum = sum.xor(tables[usize::from(first)].xor(tables[usize::from(second)]));
                }
                *bits = sum;
            }
        }
        transpose(&mut result);
        for (element, result) in elements.iter_mut().zip(result) {
            *element = result.store();
        }
    }
}

/// Transposes a 64 × 64 bit matrix in each lane, eight rows at a time so that they stay in registers.
#[inline(always)]
fn transpose<V: Vector>(rows: &mut [V; 64]) {
    for first in 0..8 {
        transpose_eight::<V, 8>(rows, first);
    }
    for first in 0..8 {
        transpose_eight::<V, 1>(rows, 8 * first);
    }
}

/// Three of the six rounds of block swaps, on eight rows that lie `STRIDE` apart.
#[inline(always)]
fn transpose_eight<V: Vector, const STRIDE: usize>(rows: &mut [V; 64], first: usize) {
    let rows = &mut rows[first..=first + 7 * STRIDE];
    let mut eight = [rows[0]; 8];
    for i in 0..8 {
        eight[i] = rows[i * STRIDE];
    }
    swap_blocks::<V, STRIDE, 4>(&mut eight);
    swap_blocks::<V, STRIDE, 2>(&mut eight);
    swap_blocks::<V, STRIDE, 1>(&mut eight);
    for i in 0..8 {
        rows[i * STRIDE] = eight[i];
    }
}

#[inline(always)]
fn swap_blocks<V: Vector, const STRIDE: usize, const GAP: usize>(rows: &mut [V; 8]) {
    let shift = (GAP * STRIDE) as u32;
    let low_halves = V::splat(u64::MAX / ((1 << shift) + 1));
    for pair in 0..4 {
        let upper = pair + pair / GAP * GAP;
        let swapped = rows[upper].shr(shift).xor(rows[upper + GAP]).and(low_halves);
        rows[upper] = rows[upper].xor(swapped.shl(shift));
        rows[upper + GAP] = rows[upper + GAP].xor(swapped);
    }
}
