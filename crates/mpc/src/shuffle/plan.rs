//! Applying a permutation to millions of rows without waiting for memory.

use std::ops::Range;
use std::sync::Arc;

use gridlock_circuit::{Cut, Fabric, ShardLost};
use gridlock_kernels::benes::{self, Network, Window};
use rayon::prelude::*;

use super::matrix::{BitMatrix, CHUNK_ROWS, each_chunk, planes_mut};
use super::permutation::next;

/// A permutation, factored so that every random move stays inside one chunk.
///
/// First each chunk is *sorted* by the chunk that its rows are bound for, which leaves one *run*
/// of rows for each pair of chunks. Then each chunk collects its runs and *places* their rows.
///
/// Each shard cuts its own rows into chunks. What a sorted chunk owes a shard is then one *stretch* of words.
pub struct Plan {
    cut: Cut,
    /// For each of this shard's chunks. The inverse shares them, and uses each backward in the other's place.
    sort: Arc<[Network]>,
    place: Arc<[Network]>,
    is_inverse: bool,
    legs: Arc<Legs>,
    legs_of_inverse: Arc<Legs>,
}

/// How the runs get from the sorted chunks of all shards to the chunks of this one.
struct Legs {
    /// For each shard, the stretch that each of this shard's chunks owes it.
    owed: Vec<Vec<Range<usize>>>,
    /// For each chunk of any shard, where its stretch for this shard is found.
    sources: Vec<Source>,
    /// The runs of each of this shard's chunks, in the order of their sources. They count from the stretch's start.
    runs: Vec<Vec<Run>>,
}

/// A stretch, whose planes lie end to end.
struct Source {
    /// A shard's message, or after those one of this shard's sorted chunks.
    buffer: usize,
    /// The words of one plane of all earlier stretches in that buffer, and of this one.
    words_before: usize,
    words: usize,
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
    /// Plans this shard's part in moving row `i` to row `destinations[i]`. They must be a permutation of all rows.
    pub fn new(cut: &Cut, destinations: &[u32]) -> Self {
        let chunks = chunks_by_shard(cut);
        let own = &chunks[cut.shard()];
        // With these added, a row's number is its chunk's followed by its place there.
        let gaps = Vec::from_iter(
            cut.ranges().iter().zip(&chunks).map(|(rows, chunks)| chunks.start * CHUNK_ROWS - rows.start),
        );
        let sources = Vec::from_iter(
            cut.ranges().iter().flat_map(|rows| destinations[rows.clone()].chunks(CHUNK_ROWS)),
        );
        let sort = |(source, destinations): (usize, &&[u32])| {
            let rows =
                Vec::from_iter(destinations.iter().map(|&row| row as usize + gaps[cut.holder(row as usize)]));
            let mut counts = vec![0; sources.len()];
            rows.iter().for_each(|row| counts[row / CHUNK_ROWS] += 1);
            let mut cursors = starts(counts.iter().copied());
            let mut bound_for = vec![0; rows.len()];
            let sorted = Vec::from_iter(rows.iter().map(|&row| {
                let at = next(&mut cursors[row / CHUNK_ROWS]);
                bound_for[at] = row as u16;
                at as u16
            }));
            (own.contains(&source).then(|| Network::new(&sorted)), (starts(counts.into_iter()), bound_for))
        };
        let (sort, (forward, bound_for)): (Vec<_>, (Vec<_>, Vec<_>)) =
            sources.par_iter().enumerate().map(sort).unzip();
        let place = own.clone().into_par_iter().map(|chunk| {
            let runs = forward.iter().zip(&bound_for);
            Network::new(
                &Vec::from_iter(runs.map(|(at, rows)| &rows[at[chunk] as usize..at[chunk + 1] as usize]))
                    .concat(),
            )
        });
        let backward =
            (0..sources.len()).map(|chunk| starts(forward.iter().map(|at| at[chunk + 1] - at[chunk])));
        Self {
            cut: cut.clone(),
            sort: sort.into_iter().flatten().collect(),
            place: place.collect(),
            is_inverse: false,
            legs: Legs::new(cut, &forward).into(),
            legs_of_inverse: Legs::new(cut, &Vec::from_iter(backward)).into(),
        }
    }

    /// The plan that moves every row back.
    pub fn inverse(&self) -> Self {
        Self {
            cut: self.cut.clone(),
            sort: self.place.clone(),
            place: self.sort.clone(),
            is_inverse: !self.is_inverse,
            legs: self.legs_of_inverse.clone(),
            legs_of_inverse: self.legs.clone(),
        }
    }

    /// Moves the rows of a bit matrix, of which each shard has its part. `finish` gets each chunk of the result while
    /// it is still in cache.
    pub fn apply(
        &self,
        fabric: &Fabric,
        input: &BitMatrix,
        finish: impl Fn(usize, &mut [u64]) + Sync,
    ) -> Result<BitMatrix, ShardLost> {
        let rows = self.cut.own().len();
        let sorted: Vec<_> =
            each_chunk(input.width, rows).map(|chunk| self.sort_chunk(input, chunk)).collect();
        let holders = self.cut.ranges().iter().take_while(|rows| !rows.is_empty()).count();
        let mut messages = vec![Vec::new(); holders];
        fabric
            .others()
            .filter(|&shard| shard < holders)
            .for_each(|shard| messages[shard] = self.message(shard, input.width, &sorted));
        let mut buffers = fabric.all_to_all(messages)?;
        buffers.resize(fabric.shards(), Vec::new());
        buffers.extend(sorted);
        Ok(BitMatrix::build(input.width, rows, |chunk, words| {
            self.place_chunk(&buffers, chunk, planes_mut(words, input.width));
            finish(chunk, words);
        }))
    }

    /// The stretches for another shard, between margins. Their true length would tell a listener something about
    /// the permutation, so they are padded.
    fn message(&self, shard: usize, width: usize, sorted: &[Vec<u64>]) -> Vec<u64> {
        let [before, after] = Window::MARGINS;
        let padded = before + width * most_words(&self.cut, shard);
        let mut message = Vec::with_capacity(padded + after);
        message.resize(before, 0);
        for (chunk, stretch) in sorted.iter().zip(&self.legs.owed[shard]) {
            let planes = &chunk[before..chunk.len() - after];
            planes
                .chunks(planes.len() / width)
                .for_each(|plane| message.extend_from_slice(&plane[stretch.clone()]));
        }
        message.resize(message.len().max(padded) + after, 0);
        message
    }

    // These two keep a window on the stack. Inlined, it would be in every frame of rayon's recursion.

    /// The sorted planes, end to end between margins.
    #[inline(never)]
    fn sort_chunk(&self, input: &BitMatrix, chunk: usize) -> Vec<u64> {
        let ([before, after], mut window) = (Window::MARGINS, Window::new());
        let mut sorted = Vec::with_capacity(before + input.chunks[chunk].len() + after);
        sorted.resize(before, 0);
        for plane in input.planes(chunk) {
            window.words(plane.len()).copy_from_slice(plane);
            self.sort[chunk].apply(&mut window, self.is_inverse);
            sorted.extend_from_slice(window.words(plane.len()));
        }
        sorted.resize(sorted.len() + after, 0);
        sorted
    }

    #[inline(never)]
    fn place_chunk(&self, buffers: &[Vec<u64>], chunk: usize, planes: Vec<&mut [u64]>) {
        let mut window = Window::new();
        let width = planes.len();
        for (index, plane) in planes.into_iter().enumerate() {
            window.collect(self.legs.runs[chunk].iter().zip(&self.legs.sources).map(|(run, source)| {
                let before = Window::MARGINS[0] + width * source.words_before + index * source.words;
                benes::Run { words: &buffers[source.buffer], bits: run.rows_after(64 * before) }
            }));
            self.place[chunk].apply(&mut window, self.is_inverse);
            plane.copy_from_slice(window.words(plane.len()));
        }
    }
}

impl Legs {
    /// `starts[source][destination]` is where a run starts in its sorted chunk.
    fn new(cut: &Cut, starts: &[Vec<u32>]) -> Self {
        let chunks = chunks_by_shard(cut);
        let own = &chunks[cut.shard()];
        let stretch = |source: usize, to: &Range<usize>| {
            starts[source][to.start] as usize / 64..(starts[source][to.end] as usize).div_ceil(64)
        };
        let mut sources = Vec::new();
        let mut runs = vec![Vec::new(); own.len()];
        for (shard, theirs) in chunks.iter().enumerate() {
            let mut words_before = 0;
            for source in theirs.clone() {
                let is_own = own.contains(&source);
                let words = stretch(source, &if is_own { 0..starts.len() } else { own.clone() });
                let buffer = if is_own { chunks.len() + source - own.start } else { shard };
                sources.push(Source { buffer, words_before, words: words.len() });
                words_before += if is_own { 0 } else { words.len() };
                for (runs, at) in runs.iter_mut().zip(starts[source][own.start..].windows(2)) {
                    runs.push(Run { start: at[0] - 64 * words.start as u32, len: at[1] - at[0] });
                }
            }
        }
        let owed = chunks.iter().map(|to| own.clone().map(|source| stretch(source, to)).collect()).collect();
        Self { owed, sources, runs }
    }
}

/// The numbers of each shard's chunks.
fn chunks_by_shard(cut: &Cut) -> Vec<Range<usize>> {
    let firsts = starts(cut.ranges().iter().map(|rows| rows.len().div_ceil(CHUNK_ROWS) as u32));
    firsts.windows(2).map(|ends| ends[0] as usize..ends[1] as usize).collect()
}

/// A public bound on the words of one plane that this shard owes another.
///
/// Under a uniform permutation the number of those rows is hypergeometric. Of `n` rows, it exceeds its mean by `7·√n`
/// with probability below 2⁻¹⁴⁰ (Hoeffding, 1963). Each stretch may also begin and end within a word.
fn most_words(cut: &Cut, to: usize) -> usize {
    let own = cut.own().len();
    let mean = (own as u64 * cut.ranges()[to].len() as u64).div_ceil(cut.rows().max(1) as u64) as usize;
    (mean + 7 * (own.isqrt() + 1)).div_ceil(64) + 2 * own.div_ceil(CHUNK_ROWS)
}

/// Where each of some consecutive ranges starts, and where the last ends.
fn starts(lengths: impl Iterator<Item = u32>) -> Vec<u32> {
    lengths.chain([0]).scan(0, |end, len| Some(std::mem::replace(end, *end + len))).collect()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use gridlock_kernels::transpose::to_rows;
    use gridlock_sharing::{Prg, Seed};

    use super::*;
    use crate::shuffle::permutation::{draw, is_permutation};
    use crate::testing::on_each;

    fn values(matrix: &BitMatrix, len: usize) -> Vec<u32> {
        let mut rows = vec![0; len];
        for (chunk, rows) in rows.chunks_mut(CHUNK_ROWS).enumerate() {
            to_rows(&matrix.planes(chunk).collect::<Vec<_>>(), rows);
        }
        rows
    }

    #[test]
    fn a_plan_moves_rows_there_and_back() {
        let sizes =
            [(0, 1), (1, 3), (65, 5), (CHUNK_ROWS, 1), (2 * CHUNK_ROWS + 1, 2), (3 * CHUNK_ROWS + 77, 8)];
        for ((len, width), shards) in
            sizes.into_iter().flat_map(|size| [1, 2, 3].map(|shards| (size, shards)))
        {
            let destinations = draw(&Seed::from_bytes(blake3::hash(&1_u32.to_le_bytes()).into()), len);
            assert!(is_permutation(&destinations));
            let shard = |fabric: Fabric| {
                let cut = fabric.even(len);
                let own = cut.own().len();
                let noise = |chunk: usize| Prg::new(&[(8 * fabric.shard() + chunk) as u8; 32]);
                let matrix = BitMatrix::build(width, own, |chunk, words| noise(chunk).fill(words));
                let plan = Plan::new(&cut, &destinations);
                let moved = plan.apply(&fabric, &matrix, |_, _| ()).unwrap();
                let back = plan.inverse().apply(&fabric, &moved, |_, _| ()).unwrap();
                assert_eq!(values(&back, own), values(&matrix, own));
                values(&matrix, own).into_iter().zip(values(&moved, own))
            };
            let (before, after): (Vec<_>, Vec<_>) =
                on_each(Fabric::in_process(shards), shard).into_iter().flatten().unzip();
            assert!(before.iter().zip(&destinations).all(|(&row, &to)| after[to as usize] == row));
        }
    }

    #[test]
    fn the_length_of_a_message_is_the_same_for_every_permutation() {
        let cut = Fabric::in_process(3)[1].even(5 * CHUNK_ROWS);
        let matrix = BitMatrix::build(3, cut.own().len(), |_, _| ());
        let plans = Vec::from_iter(
            (0..6).map(|seed| Plan::new(&cut, &draw(&Seed::from_bytes([seed; 32]), cut.rows()))),
        );
        let inverses = Vec::from_iter(plans.iter().map(Plan::inverse));
        let lengths = |plan: &Plan| {
            let sorted =
                Vec::from_iter((0..matrix.chunks.len()).map(|chunk| plan.sort_chunk(&matrix, chunk)));
            (plan.legs.owed[2].iter().map(Range::len).sum::<usize>(), plan.message(2, 3, &sorted).len())
        };
        let (owed, sent): (BTreeSet<_>, BTreeSet<_>) = plans.iter().chain(&inverses).map(lengths).unzip();
        assert!(owed.len() > 1 && sent.len() == 1, "{owed:?} {sent:?}");
    }
}
