//! Secret tables stored row by row, the form in which public reordering is cheap.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

use gridlock_kernels::transpose::{to_planes, to_rows};
use rayon::prelude::*;

use crate::evaluated::among_all_lanes;
use crate::fetched::{Copies, Fetched, OwnRows};
use crate::{Bits, Column, Cut, Fabric, Selection, ShardLost, Span};

/// Rows are transposed in batches that fit in the cache.
const BATCH_ROWS: usize = 2048;
/// Enough to keep all cores busy on buckets of uneven sizes.
const PAIRING_TASKS: usize = 64;

/// A secret table in which each row is a whole number of 64-bit words. Each shard holds an [even](Fabric::even) part.
pub struct Rows {
    column: Column,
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
        Ok(Self { column, row_words, cut, fabric: fabric.clone(), copies: Cell::default() })
    }

    /// Undoes [`Rows::deal`]. The first shard gets all rows, and the others an empty column.
    pub fn collect(&self) -> Column {
        let held = self.cut.map(|row| 64 * self.row_words * row);
        self.fabric.recut_or_zeros(self.column.clone(), &held, &self.fabric.only_at(0, held.rows()))
    }

    /// A word for each row of at most 64 columns in the clear.
    pub(crate) fn words_of(table: &[Column]) -> Vec<u64> {
        Self::pack(&Fabric::default(), table[0].len(), table).column.into_words()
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
            column,
            row_words,
            cut: fabric.even(all_rows),
            fabric: fabric.clone(),
            copies: Cell::default(),
        }
    }

    /// All rows of several tables of one width, in an order that follows from their lengths. Few rows leave their shards.
    pub fn pooled(tables: &[Rc<Self>]) -> Self {
        let planes = tables[0].column.planes();
        let parts = (0..planes).flat_map(|plane| tables.iter().map(move |table| table.column.plane(plane)));
        let len = tables.iter().map(|table| table.column.len()).sum();
        let own = Column::from_words(planes, len, Vec::from_iter(parts).concat());
        let Self { row_words, cut, fabric, .. } = &*tables[0];
        let held = tables[1..].iter().fold(cut.clone(), |cut, table| cut.plus(&table.cut));
        let cut = fabric.even(held.rows());
        let [held, wanted] = [&held, &cut].map(|cut| cut.map(|row| 64 * row_words * row));
        Self {
            column: fabric.recut_or_zeros(own, &held, &wanted),
            row_words: *row_words,
            cut,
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
        Self { column, row_words: N, cut, fabric: self.fabric.clone(), copies: Cell::default() }
    }

    /// The first `width` columns of a new table, whose row `i` is row `source(i)` of this one.
    pub fn pick(&self, span: &Span, width: usize, source: impl Fn(usize) -> usize + Sync) -> Vec<Bits> {
        let lanes = span.ranges();
        let pieces = self.gather(&lanes[self.fabric.lanes(lanes.len())], width, source);
        let mut pieces = Vec::from_iter(pieces.into_iter().map(Vec::into_iter));
        let column =
            |_| among_all_lanes(&self.fabric, lanes.len(), pieces.iter_mut().filter_map(Iterator::next));
        (0..width).map(column).map(|pieces| Bits::known(span, false, pieces)).collect()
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

    /// [`Rows::pick`] for both sides of a sort's comparisons. Each of the `buckets` has a `count` of `pairs` of rows, whose
    /// second is often that of the pair before.
    pub fn pick_pairs<B: Sync, P: Iterator<Item = [u32; 2]>>(
        &self,
        lanes: usize,
        width: usize,
        buckets: &[B],
        count: impl Fn(&B) -> usize + Sync,
        pairs: impl Fn(&B) -> P + Sync,
    ) -> [Vec<Bits>; 2] {
        let tasks = buckets.par_chunks(buckets.len().div_ceil(PAIRING_TASKS).max(1));
        let counts: Vec<usize> = tasks.clone().map(|buckets| buckets.iter().map(&count).sum()).collect();
        let span = Span::even(lanes, counts.iter().sum());
        let mut all = vec![[0; 2]; span.len()];
        let mut rest = &mut all[..];
        let places = counts.iter().map(|&count| rest.split_off_mut(..count).expect("the counts add up"));
        tasks.zip(Vec::from_iter(places)).for_each(|(buckets, places)| {
            buckets.iter().flat_map(&pairs).enumerate().for_each(|(i, pair)| places[i] = pair);
        });
        [
            self.pick(&span, width, |i| all[i][0] as usize),
            self.pick_runs(&span, width, |i| all[i][1] as usize),
        ]
    }

    /// [`Rows::pick`] for some ranges of the new table.
    pub(crate) fn gather(
        &self,
        ranges: &[Range<usize>],
        width: usize,
        source: impl Fn(usize) -> usize + Sync,
    ) -> Vec<Vec<Column>> {
        let fetched =
            self.fetch(width.div_ceil(64), ranges.par_iter().flat_map_iter(|rows| rows.clone().map(&source)));
        let planes = self.column.planes();
        ranges
            .par_iter()
            .map(|rows| to_columns(&fetched, planes, rows.len(), width, |i| source(rows.start + i)))
            .collect()
    }

    fn fetch(&self, words: usize, rows: impl ParallelIterator<Item = usize>) -> Fetched<'_> {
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

fn to_columns(
    fetched: &Fetched,
    planes: usize,
    rows: usize,
    width: usize,
    source: impl Fn(usize) -> usize,
) -> Vec<Column> {
    let mut table = vec![Column::zeros(planes, rows); width];
    let (mut starts, mut words) = (Vec::new(), Vec::new());
    for first in (0..rows).step_by(BATCH_ROWS) {
        let end = rows.min(first + BATCH_ROWS);
        starts.clear();
        starts.extend((first..end).map(|row| fetched.locate(source(row))));
        for plane in 0..planes {
            let from = fetched.plane(plane);
            for (word, group) in table.chunks_mut(64).enumerate() {
                words.clear();
                words.extend(starts.iter().map(|&(shard, start)| from[shard][start + word]));
                let targets =
                    group.iter_mut().map(|column| &mut column.plane_mut(plane)[first / 64..end.div_ceil(64)]);
                to_planes(&words, &mut targets.collect::<Vec<_>>());
            }
        }
    }
    table
}
