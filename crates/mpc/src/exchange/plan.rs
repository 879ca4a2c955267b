//! Applying a permutation to millions of rows without waiting for memory.

use gridlock_kernels::gather;
use gridlock_kernels::transpose::{to_planes, to_rows};
use rayon::prelude::*;

use super::permutation::next;
use super::sheet::{BLOCK_ROWS, BLOCK_WORDS, Sheet, planes_mut, rows_of};

/// Runs are short and far apart, so each is fetched this many before it is needed.
const RUNS_AHEAD: usize = 4;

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

/// Some rows of a sorted block.
#[derive(Clone, Copy)]
struct Run {
    start: u32,
    len: u32,
}

impl Plan {
    /// Plans to move row `i` to row `destinations[i]`. They must be a permutation.
    pub fn new(destinations: &[u32]) -> Self {
        let (rows, blocks) = (destinations.len(), destinations.len().div_ceil(BLOCK_ROWS));
        let (mut sort, mut place) = (vec![0; rows], vec![0; rows]);
        let sorted = destinations.par_chunks(BLOCK_ROWS).zip(sort.par_chunks_mut(BLOCK_ROWS));
        let (counts, bound_for): (Vec<_>, Vec<_>) = sorted
            .map(|(destinations, sort)| {
                let (mut counts, mut bound_for) = (vec![0; blocks], vec![0; sort.len()]);
                destinations.iter().for_each(|&row| counts[row as usize / BLOCK_ROWS] += 1);
                let mut cursors: Vec<u32> = starts(&counts).collect();
                for (from, &row) in destinations.iter().enumerate() {
                    let at = next(&mut cursors[row as usize / BLOCK_ROWS]);
                    (sort[at], bound_for[at]) = (from as u16, row as u16);
                }
                (counts, bound_for)
            })
            .unzip();
        let runs = runs_by_destination(&counts);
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
        let (width, rows) = (input.width, self.sort.len());
        let blocks = self.sort.par_chunks(BLOCK_ROWS).enumerate();
        // Two planes moved one by one cost at least as much as eight moved as bytes.
        if width == 1 {
            let sorted: Vec<Vec<u64>> =
                blocks.map(|(block, sort)| sort_bits(&input.blocks[block], sort)).collect();
            Sheet::build(width, rows, |block, words| {
                place_bits(&self.runs[block], &sorted, &self.place[rows_of(block, rows)], words);
                finish(block, words);
            })
        } else {
            let planes = |block| input.planes(block).collect::<Vec<_>>();
            let sorted: Vec<Vec<u8>> = blocks.map(|(block, sort)| sort_bytes(&planes(block), sort)).collect();
            Sheet::build(width, rows, |block, words| {
                let place = &self.place[rows_of(block, rows)];
                place_bytes(&self.runs[block], &sorted, place, &mut planes_mut(words, width));
                finish(block, words);
            })
        }
    }
}

// These four keep a block on the stack. Inlined, it would be in every frame of rayon's recursion.

#[inline(never)]
fn sort_bytes(planes: &[&[u64]], sort: &[u16]) -> Vec<u8> {
    let mut window = [0; gather::WINDOW_BYTES];
    to_rows(planes, &mut window[..sort.len()]);
    gather::bytes(&window, sort)
}

#[inline(never)]
fn place_bytes(runs: &[Run], sorted: &[Vec<u8>], place: &[u16], planes: &mut [&mut [u64]]) {
    let mut window = [0; gather::WINDOW_BYTES];
    collect(runs, sorted, &mut window);
    to_planes(&gather::bytes(&window, place), planes);
}

#[inline(never)]
fn sort_bits(plane: &[u64], sort: &[u16]) -> Vec<u64> {
    let (mut window, mut sorted) = ([0; BLOCK_WORDS], vec![0; plane.len()]);
    window[..plane.len()].copy_from_slice(plane);
    gather::bits(&window, sort, &mut sorted);
    sorted
}

#[inline(never)]
fn place_bits(runs: &[Run], sorted: &[Vec<u64>], place: &[u16], plane: &mut [u64]) {
    gather::bits(&collect_bits(runs, sorted), place, plane);
}

/// `counts[source][destination]` is the length of the run between two blocks.
fn runs_by_destination(counts: &[Vec<u32>]) -> Vec<Vec<Run>> {
    let mut runs = vec![Vec::with_capacity(counts.len()); counts.len()];
    for counts in counts {
        for ((runs, start), &len) in runs.iter_mut().zip(starts(counts)).zip(counts) {
            runs.push(Run { start, len });
        }
    }
    runs
}

fn starts(counts: &[u32]) -> impl Iterator<Item = u32> {
    counts.iter().scan(0, |end, count| Some(std::mem::replace(end, *end + count)))
}

fn invert_blocks(indices: &mut [u16]) {
    indices.par_chunks_mut(BLOCK_ROWS).for_each(|block| {
        let forward = block.to_vec();
        for (at, index) in forward.into_iter().enumerate() {
            block[usize::from(index)] = at as u16;
        }
    });
}

fn collect<T: Copy>(runs: &[Run], sorted: &[Vec<T>], collected: &mut [T]) {
    let rows = runs.iter().zip(sorted).map(|(run, source)| &source[run.start as usize..][..run.len as usize]);
    let (mut coming, mut at) = (rows.clone().skip(RUNS_AHEAD), 0);
    for rows in rows {
        gather::prefetch(coming.next().unwrap_or_default());
        collected[at..][..rows.len()].copy_from_slice(rows);
        at += rows.len();
    }
}

fn collect_bits(runs: &[Run], sorted: &[Vec<u64>]) -> [u64; BLOCK_WORDS] {
    for (run, source) in runs.iter().zip(sorted) {
        gather::prefetch(&source[run.start as usize / 64..(run.start + run.len).div_ceil(64) as usize]);
    }
    let (mut collected, mut at) = ([0; BLOCK_WORDS], 0);
    for (run, source) in runs.iter().zip(sorted) {
        let (start, len) = (run.start as usize, run.len as usize);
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
    use gridlock_sharing::{Prg, Seed};

    use super::*;
    use crate::exchange::permutation::{draw, is_permutation};

    fn values(sheet: &Sheet, len: usize) -> Vec<u32> {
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
            let destinations = draw(&Seed::from_bytes(blake3::hash(&1_u32.to_le_bytes()).into()), len);
            assert!(is_permutation(&destinations));
            let sheet = Sheet::build(width, len, |block, words| Prg::new(&[block as u8; 32]).fill(words));
            let mut plan = Plan::new(&destinations);
            let moved = plan.apply(&sheet, |_, _| ());
            let (before, after) = (values(&sheet, len), values(&moved, len));
            assert!(before.iter().zip(&destinations).all(|(&row, &to)| after[to as usize] == row));
            plan.invert();
            assert_eq!(values(&plan.apply(&moved, |_, _| ()), len), before);
        }
    }
}
