//! The public side of a sample sort (Frazer and McKellar, 1970): which rows each *level* compares, and what follows from the
//! outcomes.
//!
//! Each level has an opening, so their number is fixed beforehand. With few levels a row meets many pivots in each. With
//! many it meets one, and the sort takes about a tenth more comparisons than any must.

use std::ops::Range;

use gridlock_circuit::{Bits, Pool};
use rayon::prelude::*;

/// If a level shrank the buckets by a lower factor, that would save few comparisons, for many more levels.
const LEAST_FACTOR: f64 = 1.6;
/// A sample takes at most one in so many of a level's comparisons…
const COMPARISONS_A_SAMPLED_ONE: usize = 16;
/// …and has at most so many rows.
const LARGEST_SAMPLE: usize = 256;
const BUCKETS_A_TASK: usize = 256;

/// A sort before one of its levels, or after the last. All of it is public.
#[derive(Clone)]
pub struct Progress {
    /// The rows of the table, in the order found so far.
    pub(super) order: Vec<u32>,
    pub(super) levels_left: u32,
    /// Only so many of the first places need their rows.
    wanted: usize,
    splits: Vec<Split>,
}

impl Progress {
    /// All rows are unsorted, and only the first `wanted` places matter.
    pub(super) fn new(rows: usize, wanted: usize, levels: u32) -> Self {
        Self::within((0..rows as u32).collect(), [rows], wanted, levels)
    }

    /// Each row has a public group, and the groups come in ascending order. A level is worth `level_price` comparisons.
    pub fn by_groups(groups: &[u32], level_price: usize) -> Self {
        let group = |row: &u32| groups[*row as usize];
        let mut order = Vec::from_iter(0..groups.len() as u32);
        order.par_sort_by_key(group);
        let lengths = Vec::from_iter(order.chunk_by(|one, next| group(one) == group(next)).map(<[u32]>::len));
        let longest = lengths.iter().copied().max().unwrap_or(0);
        Self::within(order, lengths, groups.len(), levels(groups.len(), longest, level_price))
    }

    /// The `order` falls into buckets of these lengths.
    fn within(order: Vec<u32>, lengths: impl IntoIterator<Item = usize>, wanted: usize, levels: u32) -> Self {
        let mut end = 0;
        let bucket = |len| {
            end += len;
            Bucket { places: end - len..end, sorted: 0 }
        };
        let buckets = lengths.into_iter().map(bucket).filter(|bucket| bucket.places.len() > 1).collect();
        Self { order, levels_left: levels, wanted, splits: plan(buckets, levels) }
    }

    /// The rows in ascending order, once that is known. It may be before the last level.
    pub fn sorted(&self) -> Option<&[u32]> {
        self.splits.is_empty().then_some(&self.order)
    }

    /// Both sides of the next level's comparisons, in the first `width` columns of the `table`.
    pub fn pairs(&self, lanes: usize, table: &Pool, width: usize) -> [Vec<Bits>; 2] {
        table.pick_pairs(lanes, width, &self.splits, Split::comparisons, |split| split.pairs(&self.order))
    }

    /// How many those are.
    pub fn comparisons(&self) -> usize {
        self.splits.iter().map(Split::comparisons).sum()
    }

    /// Takes in whether the first row of each pair is above the second.
    pub fn advance(&mut self, mut is_above: &[bool]) {
        let mut rest = &mut self.order[..];
        let mut done = 0;
        let with_its_own = |split: &Split| {
            let places = &split.bucket.places;
            let rows = rest.split_off_mut(..places.end - done).expect("the buckets are in order");
            let rows = &mut rows[places.start - done..];
            done = places.end;
            (rows, is_above.split_off(..split.comparisons()).expect("each pair has an outcome"))
        };
        let work = Vec::from_iter(self.splits.iter().map(with_its_own));
        let buckets = (self.splits.par_iter().zip(work))
            .flat_map_iter(|(split, (rows, is_above))| split.apply(rows, is_above))
            .filter(|bucket| bucket.places.len() > bucket.sorted.max(1) && bucket.places.start < self.wanted)
            .collect();
        self.levels_left -= 1;
        self.splits = plan(buckets, self.levels_left);
    }
}

/// The number of levels for so many `rows`, in buckets of at most `longest`.
pub fn levels(rows: usize, longest: usize, level_price: usize) -> u32 {
    let len = longest as f64;
    let cost = |levels: u32| {
        f64::from(levels) * (rows as f64 * 1.5 * (factor(len, levels) - 1.0) + level_price as f64)
    };
    let is_enough =
        |&levels: &u32| factor(len, levels + 1) < LEAST_FACTOR || cost(levels) <= cost(levels + 1);
    (1..).find(is_enough).expect("more levels need fewer pivots")
}

/// By what factor each of so many levels should shrink buckets of `len` rows. The last compares all pairs, and then the
/// comparisons are fewest for `factor^levels = len / 4`.
fn factor(len: f64, levels: u32) -> f64 {
    root((len / 4.0).max(1.0), levels)
}

/// By bisection, because every server must get the same bits, and `powf` does not promise them.
fn root(value: f64, degree: u32) -> f64 {
    let halve = |[low, high]: [f64; 2], _| {
        let middle = (low + high) / 2.0;
        if (0..degree).map(|_| middle).product::<f64>() < value { [middle, high] } else { [low, middle] }
    };
    (0..48).fold([1.0, value], halve)[1]
}

/// A stretch of the order that is still unsorted.
#[derive(Clone)]
struct Bucket {
    places: Range<usize>,
    /// So many of its first rows are in order among themselves.
    sorted: usize,
}

/// The last level leaves nothing unsorted.
fn plan(buckets: Vec<Bucket>, levels_left: u32) -> Vec<Split> {
    // A root is slow, so there is one for each half bit of the length.
    let class = |bucket: &Bucket| bucket.places.len().pow(2).ilog2() as usize;
    let classes = buckets.iter().map(class).max().map_or(0, |last| last + 1);
    let factors =
        Vec::from_iter((0..classes).map(|class| factor(((1u64 << class) as f64).sqrt(), levels_left)));
    let split = |bucket: Bucket| match levels_left {
        1 => Split { sample: bucket.places.len(), pivots: 0, bucket },
        _ => Split::shrinking_by(factors[class(&bucket)], bucket),
    };
    buckets.into_par_iter().with_min_len(BUCKETS_A_TASK).map(split).collect()
}

/// One level's work on a bucket. Its first rows are a random *sample*, and all meet each other. The others meet the pivots,
/// which are quantiles of the level before's sample.
#[derive(Clone)]
struct Split {
    bucket: Bucket,
    sample: usize,
    pivots: usize,
}

impl Split {
    /// With every `k`th of `s` sorted rows for a pivot, a row's bucket shrinks by `(s + 2) / (k + 1)` on average.
    fn shrinking_by(factor: f64, bucket: Bucket) -> Self {
        let (len, sorted) = (bucket.places.len(), bucket.sorted as f64);
        let stride = (sorted + 2.0) / factor - 1.0;
        let pivots = if stride >= 1.0 { (sorted + 1.0) / stride - 1.0 } else { 2.0 * factor - 2.0 };
        let pivots = (pivots.round() as usize).clamp(1, len);
        let sample = (2 * len * pivots / COMPARISONS_A_SAMPLED_ONE).isqrt().min(LARGEST_SAMPLE);
        Self { sample: sample.max(pivots).max(bucket.sorted), pivots, bucket }
    }

    /// Their places in the bucket.
    fn pivots(&self) -> impl Iterator<Item = usize> + Clone + use<> {
        let (count, among) = (self.pivots, self.pivots.max(self.bucket.sorted));
        (1..=count).map(move |number| number * (among + 1) / (count + 1) - 1)
    }

    fn comparisons(&self) -> usize {
        let in_sample: usize = (self.bucket.sorted..self.sample).sum();
        in_sample + self.pivots * (self.bucket.places.len() - self.sample)
    }

    fn pairs<'a>(&self, order: &'a [u32]) -> impl Iterator<Item = [u32; 2]> + use<'a> {
        let (sample, others) = order[self.bucket.places.clone()].split_at(self.sample);
        let against = move |rows: &'a [u32], place: usize| rows.iter().map(move |&row| [row, sample[place]]);
        let in_sample = (self.bucket.sorted..self.sample).flat_map(move |new| against(&sample[..new], new));
        in_sample.chain(self.pivots().flat_map(move |pivot| against(others, pivot)))
    }

    /// Reorders the bucket's rows by its outcomes, and returns the *parts* that it falls into. Every second is a pivot.
    fn apply(&self, rows: &mut [u32], mut is_above: &[bool]) -> Vec<Bucket> {
        let mut take = |count| is_above.split_off(..count).expect("each pair has an outcome");
        let mut ranks = Vec::from_iter(0..self.sample);
        for new in self.bucket.sorted..self.sample {
            for (old, &is_above) in take(new).iter().enumerate() {
                ranks[old] += usize::from(is_above);
                ranks[new] -= usize::from(is_above);
            }
        }
        let mut unplaced = rows.to_vec();
        ranks.iter().zip(&*rows).for_each(|(&rank, &row)| unplaced[rank] = row);

        let mut part_of = vec![0u32; rows.len()];
        for pivot in self.pivots() {
            let (of_sample, of_others) = part_of.split_at_mut(self.sample);
            of_sample[ranks[pivot]] += 1;
            of_sample[ranks[pivot] + 1..].iter_mut().for_each(|part| *part += 2);
            let is_above = take(of_others.len());
            of_others.iter_mut().zip(is_above).for_each(|(part, &is_above)| *part += 2 * u32::from(is_above));
        }

        let mut lengths = vec![0; 2 * self.pivots + 1];
        part_of.iter().for_each(|&part| lengths[part as usize] += 1);
        let mut end = self.bucket.places.start;
        let empty = |len| {
            end += len;
            Bucket { places: end - len..end - len, sorted: 0 }
        };
        let mut parts = Vec::from_iter(lengths.into_iter().map(empty));
        for (place, (row, part)) in unplaced.into_iter().zip(part_of).enumerate() {
            let part = &mut parts[part as usize];
            rows[part.places.end - self.bucket.places.start] = row;
            part.places.end += 1;
            part.sorted += usize::from(place < self.sample);
        }
        parts
    }
}
