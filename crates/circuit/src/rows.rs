//! Secret tables stored row by row, the form in which public reordering is cheap.

use std::cell::Cell;
use std::sync::Arc;

use gridlock_kernels::transpose::to_rows;
use rayon::prelude::*;

use crate::fetched::{Copies, Fetched, OwnRows};
use crate::{Bits, Column, Cut, Fabric, ShardLost, Span, pool};

/// Rows are transposed in batches that fit in the cache.
pub(crate) const BATCH_ROWS: usize = 2048;

/// A secret table in which each row is a whole number of 64-bit words. Each shard holds an [even](Fabric::even) part.
pub struct Rows {
    column: Arc<Column>,
    row_words: usize,
    cut: Cut,
    fabric: Fabric,
    /// From an earlier pick. One level of a sort needs much the same rows in each shard as the last.
    copies: Cell<Arc<Copies>>,
}

impl Rows {
    /// Reads a lone shard's column as consecutive rows of `row_words` words.
    pub fn new(column: Column, row_words: usize) -> Self {
        Self::deal(&Fabric::default(), column, row_words).expect("a lone shard loses no other")
    }

    /// The same for the first shard's column, of which every shard gets its part.
    pub fn deal(fabric: &Fabric, column: Column, row_words: usize) -> Result<Self, ShardLost> {
        let row_bits = 64 * row_words;
        let bits = fabric.count_of_first(column.len())?;
        assert_eq!(bits % row_bits, 0);
        let cut = fabric.even(bits / row_bits);
        let column = fabric.deal(column, &cut.map(|row| row * row_words))?;
        Ok(Self { column: column.into(), row_words, cut, fabric: fabric.clone(), copies: Cell::default() })
    }

    /// Undoes [`Rows::deal`]. The first shard gets all rows, and the others an empty column.
    pub fn collect(&self) -> Column {
        let held = self.cut.map(|row| 64 * self.row_words * row);
        self.fabric.recut_or_zeros(Column::clone(&self.column), &held, &self.fabric.only_at(0, held.rows()))
    }

    /// A word for each row of at most 64 columns in the clear.
    pub(crate) fn words_of(table: &[Column]) -> Vec<u64> {
        Arc::unwrap_or_clone(Self::pack(&Fabric::default(), table[0].len(), table).column).into_words()
    }

    /// Transposes this shard's part of columns that have `all_rows` bits each.
    pub(crate) fn pack(fabric: &Fabric, all_rows: usize, table: &[Column]) -> Self {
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
        Self {
            column: column.into(),
            row_words,
            cut: fabric.even(all_rows),
            fabric: fabric.clone(),
            copies: Cell::default(),
        }
    }

    /// The number of words in a row.
    pub fn row_words(&self) -> usize {
        self.row_words
    }

    /// This shard's rows, end to end.
    pub fn column(&self) -> &Column {
        &self.column
    }

    /// The same for another thread.
    pub(crate) fn shared_column(&self) -> Arc<Column> {
        self.column.clone()
    }

    /// A new table, with a row for each list of `N` rows in this one, whose rows are single words.
    pub fn extract<const N: usize>(&self, rows: impl Iterator<Item = [usize; N]> + Clone + Sync) -> Self {
        assert_eq!(self.row_words, 1);
        let cut = self.fabric.even(rows.clone().count());
        let own = || rows.clone().skip(cut.own().start).take(cut.own().len());
        let fetched = self.fetch(1, rayon::iter::once(()).flat_map_iter(|()| own().flatten()));
        let words = N * cut.own().len();
        let mut column = Column::zeros(self.column.planes(), 64 * words);
        column.words_mut().par_chunks_mut(words.max(1)).enumerate().for_each(|(plane, to)| {
            let from = fetched.plane(plane);
            let (to, _) = to.as_chunks_mut();
            let read = |(shard, at): (usize, usize)| from[shard][at];
            own().enumerate().for_each(|(i, row)| to[i] = row.map(|word| read(fetched.locate(word))));
        });
        Self {
            column: column.into(),
            row_words: N,
            cut,
            fabric: self.fabric.clone(),
            copies: Cell::default(),
        }
    }

    /// The first `width` columns of a new table, whose row `i` is row `source(i)` of this one.
    pub fn pick(&self, span: &Span, width: usize, source: impl Fn(usize) -> usize + Sync) -> Vec<Bits> {
        pool::pick(&[self], span, width, source)
    }

    /// The rows that each shard holds.
    pub(crate) fn cut(&self) -> &Cut {
        &self.cut
    }

    pub(crate) fn fabric(&self) -> &Fabric {
        &self.fabric
    }

    pub(crate) fn fetch(&self, words: usize, rows: impl ParallelIterator<Item = usize>) -> Fetched<'_> {
        let own = OwnRows { column: &self.column, row_words: self.row_words, cut: &self.cut };
        let earlier = self.copies.take();
        let fetched = own.fetch(&self.fabric, words, rows, &earlier);
        // A few pivots do not displace the rows.
        self.copies.set(if 2 * fetched.copies.words() < earlier.words() {
            earlier
        } else {
            fetched.copies.clone()
        });
        fetched
    }
}
