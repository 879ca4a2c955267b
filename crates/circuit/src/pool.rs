//! Picks rows by public numbers, from one table or from several that are read as one.

use std::ops::Range;
use std::rc::Rc;

use gridlock_kernels::transpose::to_planes;
use rayon::prelude::*;

use crate::evaluated::among_all_lanes;
use crate::fetched::Fetched;
use crate::rows::BATCH_ROWS;
use crate::{Bits, Column, Rows, Selection, Span};

/// Enough to keep all cores busy on buckets of uneven sizes.
const PAIRING_TASKS: usize = 64;

/// The rows of some tables, end to end. Nothing is copied, so a checkpoint that has the tables need not seal them again.
pub struct Pool(Vec<Rc<Rows>>);

impl FromIterator<Rc<Rows>> for Pool {
    fn from_iter<I: IntoIterator<Item = Rc<Rows>>>(tables: I) -> Self {
        Self(tables.into_iter().collect())
    }
}

impl Pool {
    /// See [`Rows::pick`].
    pub fn pick(&self, span: &Span, width: usize, source: impl Fn(usize) -> usize + Sync) -> Vec<Bits> {
        pick(&Vec::from_iter(self.0.iter().map(Rc::as_ref)), span, width, source)
    }

    /// [`Pool::pick`], quicker where `source` gives the same row many times running.
    fn pick_runs(&self, span: &Span, width: usize, source: impl Fn(usize) -> usize + Sync) -> Vec<Bits> {
        let source = &source;
        let starts =
            |lane: Range<usize>| lane.clone().map(move |i| i == lane.start || source(i) != source(i - 1));
        let firsts =
            |lane: Range<usize>| lane.clone().zip(starts(lane)).filter(|run| run.1).map(|run| source(run.0));
        let rows: Vec<usize> = span.ranges().into_par_iter().flat_map_iter(firsts).collect();
        let starts = Selection::from_lanes(span, starts);
        self.pick(starts.chosen(), width, |run| rows[run]).iter().map(|bits| bits.spread(&starts)).collect()
    }

    /// [`Pool::pick`] for both sides of a sort's comparisons. Each of the `buckets` has a `count` of `pairs` of rows, whose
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
}

pub(crate) fn pick(
    tables: &[&Rows],
    span: &Span,
    width: usize,
    source: impl Fn(usize) -> usize + Sync,
) -> Vec<Bits> {
    let (fabric, lanes) = (tables[0].fabric(), span.ranges());
    let pieces = gather(tables, &lanes[fabric.lanes(lanes.len())], width, source);
    let mut pieces = Vec::from_iter(pieces.into_iter().map(Vec::into_iter));
    let column = |_| among_all_lanes(fabric, lanes.len(), pieces.iter_mut().filter_map(Iterator::next));
    (0..width).map(column).map(|pieces| Bits::known(span, false, pieces)).collect()
}

/// [`pick`] for some ranges of the new table.
pub(crate) fn gather(
    tables: &[&Rows],
    ranges: &[Range<usize>],
    width: usize,
    source: impl Fn(usize) -> usize + Sync,
) -> Vec<Vec<Column>> {
    let mut all = AllFetched { tables: Vec::new(), starts: Vec::new(), shards: tables[0].fabric().shards() };
    let mut start = 0;
    for table in tables {
        let own = start..start + table.cut().rows();
        let rows = ranges.par_iter().flat_map_iter(|rows| rows.clone().map(&source));
        let rows = rows.filter(|row| own.contains(row)).map(|row| row - start);
        all.tables.push(table.fetch(width.div_ceil(64), rows));
        all.starts.push(start);
        start = own.end;
    }
    let planes = tables[0].column().planes();
    ranges
        .par_iter()
        .map(|rows| all.to_columns(planes, rows.len(), width, |i| source(rows.start + i)))
        .collect()
}

/// The tables as far as one shard can read them.
struct AllFetched<'a> {
    tables: Vec<Fetched<'a>>,
    /// The number of each one's first row.
    starts: Vec<usize>,
    shards: usize,
}

impl AllFetched<'_> {
    /// As [`Fetched::locate`], with the shards of all tables numbered through.
    #[inline]
    fn locate(&self, row: usize) -> (usize, usize) {
        let table = self.starts[1..].iter().filter(|&&start| start <= row).count();
        let (shard, start) = self.tables[table].locate(row - self.starts[table]);
        (table * self.shards + shard, start)
    }

    fn to_columns(
        &self,
        planes: usize,
        rows: usize,
        width: usize,
        source: impl Fn(usize) -> usize,
    ) -> Vec<Column> {
        let mut table = Vec::from_iter((0..width).map(|_| Column::zeros(planes, rows)));
        let of_plane = |plane| Vec::from_iter(self.tables.iter().flat_map(|table| table.plane(plane)));
        let planes = Vec::from_iter((0..planes).map(of_plane));
        let (mut starts, mut words) = (Vec::new(), Vec::new());
        for first in (0..rows).step_by(BATCH_ROWS) {
            let end = rows.min(first + BATCH_ROWS);
            starts.clear();
            starts.extend((first..end).map(|row| self.locate(source(row))));
            for (plane, from) in planes.iter().enumerate() {
                for (word, group) in table.chunks_mut(64).enumerate() {
                    words.clear();
                    words.extend(starts.iter().map(|&(shard, start)| from[shard][start + word]));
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
