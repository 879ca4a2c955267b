//! How a few columns are laid out while they travel.

use gridlock_circuit::Column;
use rayon::prelude::*;

use crate::{PLANES, seating};

/// Rows in a block: the most that a 16-bit index can tell apart, and few enough to stay in cache.
pub const BLOCK_ROWS: usize = 1 << 16;
/// Words that one column takes up in a full block.
pub const BLOCK_WORDS: usize = BLOCK_ROWS / 64;

/// One bit-plane for each of a few columns, cut into blocks of rows.
///
/// The planes of a block lie side by side, so a block is the unit of work for a core, and the whole
/// is a message as it stands. Bits past the last row mean nothing.
pub struct Sheet {
    width: usize,
    words: Vec<u64>,
}

impl Sheet {
    pub fn zeros(width: usize, rows: usize) -> Self {
        Self { width, words: vec![0; width * rows.div_ceil(64)] }
    }

    pub fn width(&self) -> usize {
        self.width
    }

    pub fn words(&self) -> &[u64] {
        &self.words
    }

    pub fn words_mut(&mut self) -> &mut [u64] {
        &mut self.words
    }

    /// The planes of one block, end to end.
    pub fn block(&self, block: usize) -> &[u64] {
        let words = self.width * BLOCK_WORDS;
        &self.words[block * words..self.words.len().min((block + 1) * words)]
    }

    /// The planes of one block.
    pub fn planes(&self, block: usize) -> impl Iterator<Item = &[u64]> {
        let words = self.block(block);
        words.chunks(words.len() / self.width)
    }

    /// The planes of every block, end to end.
    pub fn blocks_mut(&mut self) -> impl IndexedParallelIterator<Item = &mut [u64]> {
        self.words.par_chunks_mut(self.width * BLOCK_WORDS)
    }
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
