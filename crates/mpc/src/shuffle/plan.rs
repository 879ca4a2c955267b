//! Applying a permutation to millions of rows without waiting for memory.

use gridlock_kernels::gather;
use gridlock_kernels::transpose::{to_planes, to_rows};
use rayon::prelude::*;

use super::matrix::{BitMatrix, CHUNK_ROWS, CHUNK_WORDS, planes_mut, rows_of};
use super::permutation::next;

/// Runs are short and far apart, so each is fetched this many before it is needed.
const RUNS_AHEAD: usize = 4;

/// A permutation, factored so that every random access stays inside one chunk.
///
/// First each chunk is *sorted* by the chunk that its rows are bound for, which leaves one *run*
/// of rows for each pair of chunks. Then each chunk collects its runs and *places* their rows.
pub struct Plan {
    /// For each row after sorting, where in its chunk it was.
    sort: Vec<u16>,
    /// The runs of each destination chunk, in the order of their source chunks.
    runs: Vec<Vec<Run>>,
    /// For each row in the end, where it was among the collected runs.
    place: Vec<u16>,
}

/// Some rows of a sorted chunk.
#[derive(Clone, Copy)]
struct Run {
    start: u32,
    len: u32,
}

impl Plan {
    /// Plans to move row `i` to row `destinations[i]`. They must be a permutation.
    pub fn new(destinations: &[u32]) -> Self {
        let (rows, chunks) = (destinations.len(), destinations.len().div_ceil(CHUNK_ROWS));
        let (mut sort, mut place) = (vec![0; rows], vec![0; rows]);
        let sorted = destinations.par_chunks(CHUNK_ROWS).zip(sort.par_chunks_mut(CHUNK_ROWS));
        let (counts, bound_for): (Vec<_>, Vec<_>) = sorted
            .map(|(destinations, sort)| {
                let (mut counts, mut bound_for) = (vec![0; chunks], vec![0; sort.len()]);
                destinations.iter().for_each(|&row| counts[row as usize / CHUNK_ROWS] += 1);
                let mut cursors: Vec<u32> = starts(&counts).collect();
                for (from, &row) in destinations.iter().enumerate() {
                    let at = next(&mut cursors[row as usize / CHUNK_ROWS]);
                    (sort[at], bound_for[at]) = (from as u16, row as u16);
                }
                (counts, bound_for)
            })
            .unzip();
        let runs = runs_by_destination(&counts);
        place
            .par_chunks_mut(CHUNK_ROWS)
            .zip(&runs)
            .for_each(|(place, runs)| collect(runs, &bound_for, place));
        invert_chunks(&mut place);
        Self { sort, runs, place }
    }

    /// The plan that moves every row back.
    pub fn inverse(&self) -> Self {
        let (mut sort, mut place) = (self.place.clone(), self.sort.clone());
        invert_chunks(&mut sort);
        invert_chunks(&mut place);
        let counts: Vec<Vec<u32>> =
            self.runs.iter().map(|runs| runs.iter().map(|run| run.len).collect()).collect();
        Self { sort, runs: runs_by_destination(&counts), place }
    }

    /// Moves the rows of a bit matrix. `finish` gets each chunk of the result while it is still in cache.
    pub fn apply(&self, input: &BitMatrix, finish: impl Fn(usize, &mut [u64]) + Sync) -> BitMatrix {
        let (width, rows) = (input.width, self.sort.len());
        let chunks = self.sort.par_chunks(CHUNK_ROWS).enumerate();
        // Two planes moved one by one cost at least as much as eight moved as bytes.
        if width == 1 {
            let sorted: Vec<Vec<u64>> =
                chunks.map(|(chunk, sort)| sort_bits(&input.chunks[chunk], sort)).collect();
            BitMatrix::build(width, rows, |chunk, words| {
                place_bits(&self.runs[chunk], &sorted, &self.place[rows_of(chunk, rows)], words);
                finish(chunk, words);
            })
        } else {
            let planes = |chunk| input.planes(chunk).collect::<Vec<_>>();
            let sorted: Vec<Vec<u8>> = chunks.map(|(chunk, sort)| sort_bytes(&planes(chunk), sort)).collect();
            BitMatrix::build(width, rows, |chunk, words| {
                let place = &self.place[rows_of(chunk, rows)];
                place_bytes(&self.runs[chunk], &sorted, place, &mut planes_mut(words, width));
                finish(chunk, words);
            })
        }
    }
}

// These four keep a chunk on the stack. Inlined, it would be in every frame of rayon's recursion.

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
    let (mut window, mut sorted) = ([0; CHUNK_WORDS], vec![0; plane.len()]);
    window[..plane.len()].copy_from_slice(plane);
    gather::bits(&window, sort, &mut sorted);
    sorted
}

#[inline(never)]
fn place_bits(runs: &[Run], sorted: &[Vec<u64>], place: &[u16], plane: &mut [u64]) {
    gather::bits(&collect_bits(runs, sorted), place, plane);
}

/// `counts[source][destination]` is the length of the run between two chunks.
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

fn invert_chunks(indices: &mut [u16]) {
    indices.par_chunks_mut(CHUNK_ROWS).for_each(|chunk| {
        let forward = chunk.to_vec();
        for (at, index) in forward.into_iter().enumerate() {
            chunk[usize::from(index)] = at as u16;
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

fn collect_bits(runs: &[Run], sorted: &[Vec<u64>]) -> [u64; CHUNK_WORDS] {
    for (run, source) in runs.iter().zip(sorted) {
        gather::prefetch(&source[run.start as usize / 64..(run.start + run.len).div_ceil(64) as usize]);
    }
    let (mut collected, mut at) = ([0; CHUNK_WORDS], 0);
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
            collected[(to / 64 + 1) % CHUNK_WORDS] |= (pair >> 64) as u64;
        }
        at += len;
    }
    collected
}

#[cfg(test)]
mod tests {
    use gridlock_sharing::{Prg, Seed};

    use super::*;
    use crate::shuffle::permutation::{draw, is_permutation};

    fn values(matrix: &BitMatrix, len: usize) -> Vec<u32> {
        let mut rows = vec![0; len];
        for (chunk, rows) in rows.chunks_mut(CHUNK_ROWS).enumerate() {
            to_rows(&matrix.planes(chunk).collect::<Vec<_>>(), rows);
        }
        rows
    }

    #[test]
    fn a_plan_moves_rows_there_and_back() {
        for (len, width) in
            [(0, 1), (1, 3), (65, 5), (CHUNK_ROWS, 1), (2 * CHUNK_ROWS + 1, 2), (3 * CHUNK_ROWS + 77, 8)]
        {
            let destinations = draw(&Seed::from_bytes(blake3::hash(&1_u32.to_le_bytes()).into()), len);
            assert!(is_permutation(&destinations));
            let matrix =
                BitMatrix::build(width, len, |chunk, words| Prg::new(&[chunk as u8; 32]).fill(words));
            let plan = Plan::new(&destinations);
            let moved = plan.apply(&matrix, |_, _| ());
            let (before, after) = (values(&matrix, len), values(&moved, len));
            assert!(before.iter().zip(&destinations).all(|(&row, &to)| after[to as usize] == row));
            assert_eq!(values(&plan.inverse().apply(&moved, |_, _| ()), len), before);
        }
    }
}
