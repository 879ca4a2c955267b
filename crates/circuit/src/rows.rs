//! Secret tables stored row by row, the form in which public reordering is cheap.

use std::ops::Range;

use gridlock_kernels::transpose::{to_planes, to_rows};
use rayon::prelude::*;

use crate::{Bits, Column, Selection, Span};

/// Rows are transposed in batches that fit in the cache.
const BATCH_ROWS: usize = 2048;

/// A secret table in which each row is a whole number of 64-bit words.
pub struct Rows {
    column: Column,
    row_words: usize,
}

impl Rows {
    /// Reads a column as consecutive rows of `row_words` words.
    pub fn new(column: Column, row_words: usize) -> Self {
        assert_eq!(column.len() % (64 * row_words), 0);
        Self { column, row_words }
    }

    /// Transposes columns of equal length.
    pub(crate) fn pack(table: &[Column]) -> Self {
        let (planes, rows, row_words) = (table[0].planes(), table[0].len(), table.len().div_ceil(64));
        let mut column = Column::zeros(planes, 64 * row_words * rows);
        for plane in 0..planes {
            column
                .plane_mut(plane)
                .par_chunks_mut(BATCH_ROWS * row_words)
                .with_min_len(64)
                .enumerate()
                .for_each(|(batch, out)| {
                    let mut words = vec![0u64; out.len() / row_words];
                    let range = batch * BATCH_ROWS / 64..(batch * BATCH_ROWS + words.len()).div_ceil(64);
                    for (word, group) in table.chunks(64).enumerate() {
                        let sources: Vec<&[u64]> =
                            group.iter().map(|column| &column.plane(plane)[range.clone()]).collect();
                        to_rows(&sources, &mut words);
                        out.chunks_mut(row_words).zip(&words).for_each(|(row, &value)| row[word] = value);
                    }
                });
        }
        Self { column, row_words }
    }

    /// The number of words in a row.
    pub fn row_words(&self) -> usize {
        self.row_words
    }

    /// The rows, end to end.
    pub fn column(&self) -> &Column {
        &self.column
    }

    /// The rows, end to end.
    pub(crate) fn into_column(self) -> Column {
        self.column
    }

    /// A new table, with a row for each list of `N` words in this one. Words count from the table's start.
    pub fn extract<const N: usize>(&self, rows: impl Iterator<Item = [usize; N]> + Clone + Sync) -> Self {
        let words = N * rows.clone().count();
        let mut column = Column::zeros(self.column.planes(), 64 * words);
        column.words_mut().par_chunks_mut(words.max(1)).enumerate().for_each(|(plane, to)| {
            let (from, (to, _)) = (self.column.plane(plane), to.as_chunks_mut());
            rows.clone().enumerate().for_each(|(i, row)| to[i] = row.map(|word| from[word]));
        });
        Self { column, row_words: N }
    }

    /// The first `width` columns of a new table, whose row `i` is row `source(i)` of this one.
    pub fn pick(&self, span: &Span, width: usize, source: impl Fn(usize) -> usize + Sync) -> Vec<Bits> {
        let piece =
            |range: Range<usize>| self.gather(range.len(), width, |i| source(range.start + i)).into_iter();
        let mut pieces: Vec<_> = span.ranges().into_par_iter().map(piece).collect();
        (0..width)
            .map(|_| Bits::known(span, false, pieces.iter_mut().filter_map(Iterator::next).collect()))
            .collect()
    }

    /// [`Rows::pick`], quicker where `source` gives the same row many times running.
    pub fn pick_runs(&self, span: &Span, width: usize, source: impl Fn(usize) -> usize + Sync) -> Vec<Bits> {
        let source = &source;
        let starts =
            |lane: Range<usize>| lane.clone().map(move |i| i == lane.start || source(i) != source(i - 1));
        let firsts =
            |lane: Range<usize>| lane.clone().zip(starts(lane)).filter(|run| run.1).map(|run| source(run.0));
        let rows: Vec<usize> = span.ranges().into_par_iter().flat_map_iter(firsts).collect();
        let starts = Selection::from_lanes(span, starts);
        self.pick(starts.chosen(), width, |run| rows[run]).iter().map(|bits| bits.spread(&starts)).collect()
    }

    /// [`Rows::pick`] for one lane.
    fn gather(&self, rows: usize, width: usize, source: impl Fn(usize) -> usize) -> Vec<Column> {
        let mut table = vec![Column::zeros(self.column.planes(), rows); width];
        let (mut starts, mut words) = (Vec::new(), Vec::new());
        for first in (0..rows).step_by(BATCH_ROWS) {
            let end = rows.min(first + BATCH_ROWS);
            starts.clear();
            starts.extend((first..end).map(|row| source(row) * self.row_words));
            for plane in 0..self.column.planes() {
                let from = self.column.plane(plane);
                for (word, group) in table.chunks_mut(64).enumerate() {
                    words.clear();
                    words.extend(starts.iter().map(|start| from[start + word]));
                    let targets = group
                        .iter_mut()
                        .map(|column| &mut column.plane_mut(plane)[first / 64..end.div_ceil(64)]);
                    to_planes(&words, &mut targets.collect::<Vec<_>>());
                }
            }
        }
        table
    }
}
