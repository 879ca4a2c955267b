//! Applying a permutation to millions of rows without waiting for memory.

use std::cell::RefCell;
use std::ops::Range;
use std::sync::Arc;

use gridlock_kernels::benes::{self, Network, TOGETHER, Window};
use rayon::prelude::*;

use super::matrix::{BitMatrix, CHUNK_ROWS, each_chunk, planes_mut, rows_of};
use super::permutation::next;

thread_local! {
    /// A network leaves the bits past a plane's end where they are, so these need no clearing.
    static WINDOWS: RefCell<Box<[Window; TOGETHER]>> = RefCell::default();
}

/// A permutation, factored so that every random move stays inside one chunk.
///
/// First each chunk is *sorted* by the chunk that its rows are bound for, which leaves one *run*
/// of rows for each pair of chunks. Then each chunk collects its runs and *places* their rows.
pub struct Plan {
    rows: usize,
    /// For each chunk. The inverse shares them, and uses each backward in the other's place. A lone chunk needs no
    /// sorting, and has only one of them.
    sort: Arc<[Network]>,
    place: Arc<[Network]>,
    is_inverse: bool,
    /// The runs of each destination chunk, in the order of their source chunks.
    runs: Vec<Vec<Run>>,
}

/// Some rows of a sorted chunk.
#[derive(Clone, Copy)]
struct Run {
    start: u32,
    len: u32,
}

impl Run {
    fn rows_after(self, before: usize) -> Range<usize> {
        before + self.start as usize..before + (self.start + self.len) as usize
    }
}

impl Plan {
    /// Plans to move row `i` to row `destinations[i]`. They must be a permutation.
    pub fn new(destinations: &[u32]) -> Self {
        let (rows, chunks) = (destinations.len(), destinations.len().div_ceil(CHUNK_ROWS));
        if chunks == 1 {
            let place = [Network::new(&Vec::from_iter(destinations.iter().map(|&row| row as u16)))].into();
            let runs = runs_by_destination(&[vec![rows as u32]]);
            return Self { rows, sort: Arc::default(), place, is_inverse: false, runs };
        }
        let (sort, (counts, bound_for)): (Vec<_>, (Vec<_>, Vec<_>)) = (destinations.par_chunks(CHUNK_ROWS))
            .map(|destinations| {
                let (mut counts, mut bound_for) = (vec![0; chunks], vec![0; destinations.len()]);
                destinations.iter().for_each(|&row| counts[row as usize / CHUNK_ROWS] += 1);
                let mut cursors: Vec<u32> = starts(&counts).collect();
                let sorted = Vec::from_iter(destinations.iter().map(|&row| {
                    let at = next(&mut cursors[row as usize / CHUNK_ROWS]);
                    bound_for[at] = row as u16;
                    at as u16
                }));
                (Network::new(&sorted), (counts, bound_for))
            })
            .unzip();
        let runs = runs_by_destination(&counts);
        let place = runs.par_iter().map(|runs| {
            let collected = runs.iter().zip(&bound_for).map(|(run, source)| &source[run.rows_after(0)]);
            Network::new(&Vec::from_iter(collected).concat())
        });
        Self { rows, sort: sort.into(), place: place.collect(), is_inverse: false, runs }
    }

    /// The plan that moves every row back.
    pub fn inverse(&self) -> Self {
        let counts: Vec<Vec<u32>> =
            self.runs.iter().map(|runs| runs.iter().map(|run| run.len).collect()).collect();
        Self {
            rows: self.rows,
            sort: self.place.clone(),
            place: self.sort.clone(),
            is_inverse: !self.is_inverse,
            runs: runs_by_destination(&counts),
        }
    }

    /// Moves the rows of a bit matrix. `finish` gets each chunk of the result while it is still in cache.
    pub fn apply(&self, input: &BitMatrix, finish: impl Fn(usize, &mut [u64]) + Sync) -> BitMatrix {
        let chunks = each_chunk(input.width, self.rows);
        let sorted: Vec<Vec<u64>> = chunks.map(|chunk| self.sort_chunk(input, chunk)).collect();
        BitMatrix::build(input.width, self.rows, |chunk, words| {
            self.place_chunk(&sorted, chunk, planes_mut(words, input.width));
            finish(chunk, words);
        })
    }

    /// The sorted planes, end to end between margins.
    fn sort_chunk(&self, input: &BitMatrix, chunk: usize) -> Vec<u64> {
        let ([before, after], words) = (Window::MARGINS, input.chunks[chunk].len() / input.width);
        let mut sorted = Vec::with_capacity(before + input.chunks[chunk].len() + after);
        sorted.resize(before, 0);
        match self.sort.get(chunk) {
            None => sorted.extend_from_slice(&input.chunks[chunk]),
            Some(network) => WINDOWS.with_borrow_mut(|windows| {
                for planes in input.chunks[chunk].chunks(TOGETHER * words) {
                    let windows = &mut windows[..planes.len() / words];
                    windows
                        .iter_mut()
                        .zip(planes.chunks(words))
                        .for_each(|(it, plane)| it.words(words).copy_from_slice(plane));
                    network.apply(windows, self.is_inverse);
                    windows.iter_mut().for_each(|window| sorted.extend_from_slice(window.words(words)));
                }
            }),
        }
        sorted.resize(sorted.len() + after, 0);
        sorted
    }

    fn place_chunk(&self, sorted: &[Vec<u64>], chunk: usize, mut planes: Vec<&mut [u64]>) {
        let runs = |plane: usize| {
            self.runs[chunk].iter().zip(sorted).enumerate().map(move |(source, (run, words))| {
                let before = Window::MARGINS[0] + plane * rows_of(source, self.rows).len().div_ceil(64);
                benes::Run { words, bits: run.rows_after(64 * before) }
            })
        };
        WINDOWS.with_borrow_mut(|windows| {
            for (planes, first) in planes.chunks_mut(TOGETHER).zip((0..).step_by(TOGETHER)) {
                let windows = &mut windows[..planes.len()];
                windows.iter_mut().zip(first..).for_each(|(window, plane)| window.collect(runs(plane)));
                self.place.get(chunk).inspect(|network| network.apply(windows, self.is_inverse));
                planes
                    .iter_mut()
                    .zip(windows)
                    .for_each(|(plane, it)| plane.copy_from_slice(it.words(plane.len())));
            }
        });
    }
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

#[cfg(test)]
mod tests {
    use gridlock_kernels::transpose::to_rows;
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
