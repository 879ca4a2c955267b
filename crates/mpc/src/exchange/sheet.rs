//! How a few columns are laid out while they travel.

use std::ops::Range;

use gridlock_circuit::Column;
use rayon::prelude::*;

use crate::{PLANES, seating};

/// Rows in a block: the most that a 16-bit index can tell apart, and few enough to stay in cache.
pub const BLOCK_ROWS: usize = 1 << 16;
/// Words that one column takes up in a full block.
pub const BLOCK_WORDS: usize = BLOCK_ROWS / 64;

/// One bit-plane for each of a few columns, cut into blocks of rows.
///
/// A block is a core's unit of work. Its planes lie end to end, and their bits
/// past the last row mean nothing. Each block is allocated by the core that fills it: one large
/// allocation would be zeroed by a single thread, and often by the operating system too.
pub struct Sheet {
    pub width: usize,
    pub blocks: Vec<Vec<u64>>,
}

impl Sheet {
    /// Calls `fill` on every block, in parallel, with its number and its words, which are zero.
    pub fn build(width: usize, rows: usize, fill: impl Fn(usize, &mut [u64]) + Sync) -> Self {
        let blocks = (0..rows.div_ceil(BLOCK_ROWS)).into_par_iter().map(|block| {
            let mut words = vec![0; block_words(block, width, rows)];
            fill(block, &mut words);
            words
        });
        Self { width, blocks: blocks.collect() }
    }

    /// The planes of one block.
    pub fn planes(&self, block: usize) -> impl Iterator<Item = &[u64]> {
        self.blocks[block].chunks(self.blocks[block].len() / self.width)
    }
}

/// Which of `rows` rows lie in `block`.
pub fn rows_of(block: usize, rows: usize) -> Range<usize> {
    block * BLOCK_ROWS..rows.min((block + 1) * BLOCK_ROWS)
}

/// The length of one block of a sheet.
pub fn block_words(block: usize, width: usize, rows: usize) -> usize {
    width * rows_of(block, rows).len().div_ceil(64)
}

/// Cuts the words of a block into its planes.
pub fn planes_mut(block: &mut [u64], width: usize) -> Vec<&mut [u64]> {
    block.chunks_mut(block.len() / width).collect()
}

/// The words of a whole column's plane that belong to `block`.
pub fn block_of(plane: &[u64], block: usize) -> &[u64] {
    &plane[block * BLOCK_WORDS..plane.len().min((block + 1) * BLOCK_WORDS)]
}

/// The three planes of a share, block by block.
pub fn blocks_of(shares: &mut Column) -> impl IndexedParallelIterator<Item = [&mut [u64]; PLANES]> {
    let [a, b, c] = seating::planes_mut(shares).map(|plane| plane.par_chunks_mut(BLOCK_WORDS));
    (a, b, c).into_par_iter().map(Into::into)
}
