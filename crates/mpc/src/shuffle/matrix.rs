//! How a few columns are laid out while they travel.

use std::ops::Range;

use gridlock_circuit::Column;
use rayon::prelude::*;

/// Rows in a chunk: the most that a 16-bit index can tell apart, and few enough to stay in cache.
pub const CHUNK_ROWS: usize = 1 << 16;
/// Words that one column takes up in a full chunk.
pub const CHUNK_WORDS: usize = CHUNK_ROWS / 64;

/// So many planes of a chunk take a few milliseconds. Less is done sooner than other cores are woken and waited for.
pub const TASK_PLANES: usize = 128;

/// One bit-plane for each of a few columns, cut into chunks of rows.
///
/// A chunk is a core's unit of work. Its planes lie end to end, and their bits
/// past the last row mean nothing. Each chunk is allocated by the core that fills it: one large
/// allocation would be zeroed by a single thread, and often by the operating system too.
pub struct BitMatrix {
    pub width: usize,
    pub chunks: Vec<Vec<u64>>,
}

impl BitMatrix {
    /// Calls `fill` on every chunk, in parallel if they are many, with its number and its words, which are zero.
    pub fn build(width: usize, rows: usize, fill: impl Fn(usize, &mut [u64]) + Sync) -> Self {
        let chunks = each_chunk(width, rows).map(|chunk| {
            let mut words = vec![0; chunk_words(chunk, width, rows)];
            fill(chunk, &mut words);
            words
        });
        Self { width, chunks: chunks.collect() }
    }

    /// Calls `change` on every chunk in the same way.
    pub fn update(&mut self, change: impl Fn(usize, &mut [u64]) + Sync) {
        let chunks = self.chunks.par_iter_mut().with_min_len(TASK_PLANES.div_ceil(self.width));
        chunks.enumerate().for_each(|(chunk, words)| change(chunk, words));
    }

    /// From some columns of one plane each.
    pub fn from_columns(table: &[Column]) -> Self {
        let chunk =
            |chunk| Vec::from_iter(table.iter().map(|column| chunk_of(column.words(), chunk))).concat();
        Self { width: table.len(), chunks: (0..table[0].len().div_ceil(CHUNK_ROWS)).map(chunk).collect() }
    }

    /// Some of its planes, as columns of so many `rows`.
    pub fn columns(&self, planes: Range<usize>, rows: usize) -> Vec<Column> {
        let column = |plane| {
            let pieces = (0..self.chunks.len()).filter_map(|chunk| self.planes(chunk).nth(plane));
            Column::from_words(1, rows, Vec::from_iter(pieces).concat())
        };
        planes.map(column).collect()
    }

    /// These words of each plane, end to end.
    pub fn words(&self, range: Range<usize>) -> Vec<u64> {
        let mut words = Vec::with_capacity(self.width * range.len());
        for plane in 0..self.width {
            for chunk in range.start / CHUNK_WORDS..range.end.div_ceil(CHUNK_WORDS) {
                let (all, first) = (self.planes(chunk).nth(plane).expect("a plane"), chunk * CHUNK_WORDS);
                words.extend_from_slice(
                    &all[range.start.saturating_sub(first)..all.len().min(range.end - first)],
                );
            }
        }
        words
    }

    /// The planes of one chunk.
    pub fn planes(&self, chunk: usize) -> impl Iterator<Item = &[u64]> {
        self.chunks[chunk].chunks(self.chunks[chunk].len() / self.width)
    }
}

/// The numbers of a bit matrix's chunks, for as many cores as they are worth.
pub fn each_chunk(width: usize, rows: usize) -> impl IndexedParallelIterator<Item = usize> {
    (0..rows.div_ceil(CHUNK_ROWS)).into_par_iter().with_min_len(TASK_PLANES.div_ceil(width))
}

/// Which of `rows` rows lie in `chunk`.
pub fn rows_of(chunk: usize, rows: usize) -> Range<usize> {
    chunk * CHUNK_ROWS..rows.min((chunk + 1) * CHUNK_ROWS)
}

/// The length of one chunk of a bit matrix.
pub fn chunk_words(chunk: usize, width: usize, rows: usize) -> usize {
    width * rows_of(chunk, rows).len().div_ceil(64)
}

/// Cuts the words of a chunk into its planes.
pub fn planes_mut(chunk: &mut [u64], width: usize) -> Vec<&mut [u64]> {
    chunk.chunks_mut(chunk.len() / width).collect()
}

/// The words of a whole column's plane that belong to `chunk`.
pub fn chunk_of(plane: &[u64], chunk: usize) -> &[u64] {
    &plane[chunk * CHUNK_WORDS..plane.len().min((chunk + 1) * CHUNK_WORDS)]
}
