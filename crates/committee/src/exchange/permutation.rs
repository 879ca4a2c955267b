//! Drawing a permutation of millions of rows, and applying it without waiting for memory.

use gridlock_kernels::gather;
use gridlock_kernels::transpose::{to_planes, to_rows};
use gridlock_sharing::{Label, Prg, Seed};
use rayon::prelude::*;

use super::sheet::{BLOCK_ROWS, BLOCK_WORDS, Sheet, planes_mut};

/// The destination of each row under a uniform permutation that `seed` determines.
///
/// Rows fall into random buckets, and each bucket is shuffled on its own (Rao 1961; Sandelius
/// 1962). That is exactly uniform, and unlike one long Fisher-Yates it is parallel and in cache.
pub fn draw(seed: &Seed, rows: usize) -> Vec<u32> {
    let stream = |purpose, index: usize| seed.prg(&Label::new(purpose, &[&(index as u64).to_le_bytes()]));
    let bucket_count = rows.div_ceil(BLOCK_ROWS).next_power_of_two().min(256);
    let mut buckets = vec![0_u8; rows];
    let counts: Vec<[u32; 256]> = (buckets.par_chunks_mut(BLOCK_ROWS).enumerate())
        .map(|(block, buckets)| {
            stream("buckets", block).fill_bytes(buckets);
            let mut counts = [0; 256];
            for bucket in buckets {
                *bucket &= (bucket_count - 1) as u8;
                counts[usize::from(*bucket)] += 1;
            }
            counts
        })
        .collect();

    // A bucket owns a range of destinations, and each block is dealt a stretch of that range.
    let mut dealt = vec![0_u32; rows];
    let mut cursors = vec![[0; 256]; counts.len()];
    let (mut ranges, mut rest, mut end) = (Vec::new(), &mut dealt[..], 0);
    for bucket in 0..bucket_count {
        let start = end;
        for (cursors, counts) in cursors.iter_mut().zip(&counts) {
            cursors[bucket] = end;
            end += counts[bucket];
        }
        let range;
        (range, rest) = rest.split_at_mut((end - start) as usize);
        ranges.push((start, range));
    }
    ranges.into_par_iter().enumerate().for_each(|(bucket, (start, range))| {
        let mut dice = Dice { prg: stream("order", bucket), rolls: Vec::new() };
        for at in 0..range.len() {
            range[at] = start + at as u32;
            range.swap(at, dice.below(at as u32 + 1) as usize);
        }
    });

    let mut destinations = vec![0; rows];
    (destinations.par_chunks_mut(BLOCK_ROWS), buckets.par_chunks(BLOCK_ROWS), cursors)
        .into_par_iter()
        .for_each(|(destinations, buckets, mut cursors)| {
            for (destination, &bucket) in destinations.iter_mut().zip(buckets) {
                *destination = dealt[next(&mut cursors[usize::from(bucket)])];
            }
        });
    destinations
}

/// Whether every row is the destination of exactly one.
pub fn is_permutation(destinations: &[u32]) -> bool {
    let mut taken = vec![0_u64; destinations.len().div_ceil(64)];
    destinations.iter().all(|&row| {
        let (word, bit) = (row as usize / 64, 1 << (row % 64));
        (row as usize) < destinations.len() && {
            taken[word] ^= bit;
            taken[word] & bit != 0
        }
    })
}

struct Dice {
    prg: Prg,
    rolls: Vec<u64>,
}

impl Dice {
    /// Uniform below `bound`, without any bias (Lemire 2019).
    fn below(&mut self, bound: u32) -> u32 {
        loop {
            let Some(roll) = self.rolls.pop() else {
                self.rolls = self.prg.words(256);
                continue;
            };
            let scaled = (roll >> 32) * u64::from(bound);
            if scaled as u32 >= bound || scaled as u32 >= bound.wrapping_neg() % bound {
                return (scaled >> 32) as u32;
            }
        }
    }
}

/// A permutation, factored so that every random access stays inside one block.
///
/// First each block is *sorted* by the block that its rows are bound for, which leaves one *run*
/// of rows for each pair of blocks. Then each block collects its runs and *places* their rows.
pub struct Plan {
    /// For each row after sorting, where in its block it was.
    sort: Vec<u16>,
    /// The runs of each destination block, in the order of their source blocks.
    runs: Vec<Vec<Run>>,
    /// For each row in the end, where it was among the collected runs.
    place: Vec<u16>,
}

#[derive(Clone, Copy)]
struct Run {
    start: u32,
    len: u32,
}

impl Plan {
    /// Plans to move row `i` to row `destinations[i]`. They must be a permutation.
    pub fn new(destinations: &[u32]) -> Self {
        let (rows, blocks) = (destinations.len(), destinations.len().div_ceil(BLOCK_ROWS));
        let (mut sort, mut bound_for) = (vec![0; rows], vec![0; rows]);
        let counts: Vec<Vec<u32>> = (
            destinations.par_chunks(BLOCK_ROWS),
            sort.par_chunks_mut(BLOCK_ROWS),
            bound_for.par_chunks_mut(BLOCK_ROWS),
        )
            .into_par_iter()
            .map(|(destinations, sort, bound_for)| {
                let mut counts = vec![0; blocks];
                destinations.iter().for_each(|&row| counts[row as usize / BLOCK_ROWS] += 1);
                let mut cursors: Vec<u32> = starts(&counts).collect();
                for (from, &row) in destinations.iter().enumerate() {
                    let at = next(&mut cursors[row as usize / BLOCK_ROWS]);
                    (sort[at], bound_for[at]) = (from as u16, row as u16);
                }
                counts
            })
            .collect();
        let runs = runs_by_destination(&counts);
        let mut place = vec![0; rows];
        place
            .par_chunks_mut(BLOCK_ROWS)
            .zip(&runs)
            .for_each(|(place, runs)| collect(runs, &bound_for, place));
        invert_blocks(&mut place);
        Self { sort, runs, place }
    }

    /// Turns it into the plan that moves every row back.
    pub fn invert(&mut self) {
        std::mem::swap(&mut self.sort, &mut self.place);
        invert_blocks(&mut self.sort);
        invert_blocks(&mut self.place);
        let counts: Vec<Vec<u32>> =
            self.runs.iter().map(|runs| runs.iter().map(|run| run.len).collect()).collect();
        self.runs = runs_by_destination(&counts);
    }

    /// Moves the rows of a sheet. `finish` gets each block of the result while it is still in cache.
    pub fn apply(&self, input: &Sheet, finish: impl Fn(usize, &mut [u64]) + Sync) -> Sheet {
        // Three planes moved one by one cost as much as eight moved as bytes.
        if input.width() < 3 { self.apply_to_bits(input, finish) } else { self.apply_to_bytes(input, finish) }
    }

    fn apply_to_bits(&self, input: &Sheet, finish: impl Fn(usize, &mut [u64]) + Sync) -> Sheet {
        let (width, rows) = (input.width(), self.sort.len());
        let mut sorted = Sheet::zeros(width, rows);
        sorted.blocks_mut().zip(self.sort.par_chunks(BLOCK_ROWS)).enumerate().for_each(
            |(block, (words, sort))| {
                let mut window = [0; BLOCK_WORDS];
                for (plane, sorted) in input.planes(block).zip(planes_mut(words, width)) {
                    window[..plane.len()].copy_from_slice(plane);
                    gather::bits(&window, sort, sorted);
                }
            },
        );
        let sources: Vec<&[u64]> = (0..self.runs.len()).flat_map(|block| sorted.planes(block)).collect();
        let mut output = Sheet::zeros(width, rows);
        output.blocks_mut().zip(self.place.par_chunks(BLOCK_ROWS)).enumerate().for_each(
            |(block, (words, place))| {
                for (column, plane) in planes_mut(words, width).into_iter().enumerate() {
                    let collected =
                        collect_bits(&self.runs[block], sources.iter().copied().skip(column).step_by(width));
                    gather::bits(&collected, place, plane);
                }
                finish(block, words);
            },
        );
        output
    }

    fn apply_to_bytes(&self, input: &Sheet, finish: impl Fn(usize, &mut [u64]) + Sync) -> Sheet {
        let window = || Box::new([0; gather::WINDOW_BYTES]);
        let mut sorted = vec![0; self.sort.len()];
        (sorted.par_chunks_mut(BLOCK_ROWS).zip(self.sort.par_chunks(BLOCK_ROWS)).enumerate()).for_each_init(
            window,
            |rows, (block, (sorted, sort))| {
                to_rows(&input.planes(block).collect::<Vec<_>>(), &mut rows[..sort.len()]);
                gather::bytes(rows, sort, sorted);
            },
        );
        let mut output = Sheet::zeros(input.width(), self.place.len());
        output.blocks_mut().zip(self.place.par_chunks(BLOCK_ROWS)).enumerate().for_each_init(
            || (window(), window()),
            |(collected, rows), (block, (words, place))| {
                let rows = &mut rows[..place.len()];
                collect(&self.runs[block], &sorted, collected.as_mut_slice());
                gather::bytes(collected, place, rows);
                to_planes(rows, &mut planes_mut(words, input.width()));
                finish(block, words);
            },
        );
        output
    }
}

/// `counts[source][destination]` is the length of the run between two blocks.
fn runs_by_destination(counts: &[Vec<u32>]) -> Vec<Vec<Run>> {
    let mut runs = vec![Vec::with_capacity(counts.len()); counts.len()];
    for (source, counts) in counts.iter().enumerate() {
        for ((runs, start), &len) in runs.iter_mut().zip(starts(counts)).zip(counts) {
            runs.push(Run { start: (source * BLOCK_ROWS) as u32 + start, len });
        }
    }
    runs
}

fn starts(counts: &[u32]) -> impl Iterator<Item = u32> {
    counts.iter().scan(0, |end, count| Some(std::mem::replace(end, *end + count)))
}

fn next(cursor: &mut u32) -> usize {
    *cursor += 1;
    *cursor as usize - 1
}

fn invert_blocks(indices: &mut [u16]) {
    indices.par_chunks_mut(BLOCK_ROWS).for_each(|block| {
        for (at, index) in block.to_vec().into_iter().enumerate() {
            block[usize::from(index)] = at as u16;
        }
    });
}

fn collect<T: Copy>(runs: &[Run], sorted: &[T], collected: &mut [T]) {
    let mut at = 0;
    for run in runs {
        let rows = &sorted[run.start as usize..][..run.len as usize];
        collected[at..][..rows.len()].copy_from_slice(rows);
        at += rows.len();
    }
}

/// `sources` are the sorted planes of one column, block by block.
fn collect_bits<'a>(runs: &[Run], sources: impl Iterator<Item = &'a [u64]>) -> [u64; BLOCK_WORDS] {
    let (mut collected, mut at) = ([0; BLOCK_WORDS], 0);
    for (run, source) in runs.iter().zip(sources) {
        let (start, len) = (run.start as usize % BLOCK_ROWS, run.len as usize);
        for done in (0..len).step_by(64) {
            let (from, to) = (start + done, at + done);
            let next = source.get(from / 64 + 1).copied().unwrap_or(0);
            let pair = u128::from(source[from / 64]) | u128::from(next) << 64;
            let bits = (pair >> (from % 64)) as u64 & u64::MAX >> (64 - (len - done).min(64));
            let pair = u128::from(bits) << (to % 64);
            collected[to / 64] |= pair as u64;
            // Nothing spills out of the last word, so wrapping round is harmless.
            collected[(to / 64 + 1) % BLOCK_WORDS] |= (pair >> 64) as u64;
        }
        at += len;
    }
    collected
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    fn seed(number: u32) -> Seed {
        Seed::from_bytes(blake3::hash(&number.to_le_bytes()).into())
    }

    fn rows_of(sheet: &Sheet, len: usize) -> Vec<u32> {
        let mut rows = vec![0; len];
        for (block, rows) in rows.chunks_mut(BLOCK_ROWS).enumerate() {
            to_rows(&sheet.planes(block).collect::<Vec<_>>(), rows);
        }
        rows
    }

    #[test]
    fn a_plan_moves_rows_there_and_back() {
        for (len, width) in
            [(0, 1), (1, 3), (65, 5), (BLOCK_ROWS, 1), (2 * BLOCK_ROWS + 1, 2), (3 * BLOCK_ROWS + 77, 8)]
        {
            let destinations = draw(&seed(1), len);
            assert!(is_permutation(&destinations));
            let mut sheet = Sheet::zeros(width, len);
            Prg::new(&[2; 32]).fill(sheet.words_mut());
            let mut plan = Plan::new(&destinations);
            let moved = plan.apply(&sheet, |_, _| ());
            let (before, after) = (rows_of(&sheet, len), rows_of(&moved, len));
            assert!(before.iter().zip(&destinations).all(|(&row, &to)| after[to as usize] == row));
            plan.invert();
            assert_eq!(rows_of(&plan.apply(&moved, |_, _| ()), len), before);
        }
    }

    #[test]
    fn all_orders_of_four_rows_are_equally_likely() {
        let mut counts = BTreeMap::new();
        (0..12_000).for_each(|number| *counts.entry(draw(&seed(number), 4)).or_insert(0) += 1);
        assert_eq!(counts.len(), 24);
        assert!(counts.values().all(|count| (400..600).contains(count)), "{counts:?}");
    }

    #[test]
    fn buckets_leave_no_trace() {
        let destinations = draw(&seed(3), 4 * BLOCK_ROWS);
        let mut counts = [[0; 16]; 16];
        for (from, &to) in destinations.iter().enumerate() {
            counts[from >> 14][to as usize >> 14] += 1;
        }
        assert!(counts.as_flattened().iter().all(|count| (880..1170).contains(count)), "{counts:?}");
        let rises = destinations.windows(2).filter(|pair| pair[0] < pair[1]).count();
        assert!(rises.abs_diff(2 * BLOCK_ROWS) < 750, "{rises}");
    }

    #[test]
    fn repeats_and_strays_are_not_permutations() {
        assert!(!is_permutation(&[0, 2, 0]));
        assert!(!is_permutation(&[0, 1, 3]));
        assert!(!is_permutation(&[u32::MAX]));
    }
}
