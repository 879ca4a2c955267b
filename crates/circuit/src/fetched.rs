//! Copies of the rows that a shard needs from the others' parts of a table.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use rayon::prelude::*;

use crate::{Column, Cut, Fabric};

/// A table stored by rows, as far as one shard can read it: its own rows, and those that it has asked for.
pub(crate) struct Fetched<'a> {
    own: &'a Column,
    row_words: usize,
    cut: &'a Cut,
    shard: usize,
    /// For each shard, a bitmap of the rows that it was asked for, with the number of those before each word.
    asked: Vec<Vec<(u64, usize)>>,
    /// From each shard, plane after plane, the first `words` of those rows.
    copies: Vec<Vec<u64>>,
    words: usize,
}

impl<'a> Fetched<'a> {
    /// Fetches the first `words` words of the `rows`, each once. Their numbers must be public.
    pub fn new(
        fabric: &Fabric,
        (own, row_words): (&'a Column, usize),
        cut: &'a Cut,
        words: usize,
        rows: impl ParallelIterator<Item = usize>,
    ) -> Self {
        let mut fetched =
            Self { own, row_words, cut, shard: fabric.shard(), asked: Vec::new(), copies: Vec::new(), words };
        if fabric.shards() > 1 {
            let requests = fetched.ask_for(rows);
            let answers = fabric.all_to_all(requests.clone()).and_then(|requests| {
                fabric.all_to_all(requests.par_iter().map(|bitmap| fetched.answer(bitmap)).collect())
            });
            // As in `Fabric::recut_or_zeros`.
            let zeros = |bitmap: &Vec<u64>| vec![0; own.planes() * words * ones(bitmap).count()];
            fetched.copies = answers.unwrap_or_else(|_| requests.iter().map(zeros).collect());
        }
        fetched
    }

    /// For each shard, a bitmap of its rows.
    fn ask_for(&mut self, rows: impl ParallelIterator<Item = usize>) -> Vec<Vec<u64>> {
        let zeros =
            |rows: &Range<usize>| Vec::from_iter((0..rows.len().div_ceil(64)).map(|_| AtomicU64::new(0)));
        let bitmaps = Vec::from_iter(self.cut.ranges().iter().map(zeros));
        rows.map(|row| self.place(row)).filter(|&(holder, _)| holder != self.shard).for_each(
            |(holder, row)| {
                let word = &bitmaps[holder][row / 64];
                if word.load(Relaxed) >> (row % 64) & 1 == 0 {
                    word.fetch_or(1 << (row % 64), Relaxed);
                }
            },
        );
        let requests = Vec::from_iter(
            bitmaps.into_iter().map(|it| Vec::from_iter(it.into_iter().map(AtomicU64::into_inner))),
        );
        let counted = |before: &mut usize, &word: &u64| {
            Some((word, std::mem::replace(before, *before + word.count_ones() as usize)))
        };
        self.asked = requests.iter().map(|bitmap| bitmap.iter().scan(0, counted).collect()).collect();
        requests
    }

    /// The shard that holds a row, and its number there.
    #[inline]
    fn place(&self, row: usize) -> (usize, usize) {
        let holder = self.cut.holder(row);
        (holder, row - self.cut.ranges()[holder].start)
    }

    fn answer(&self, bitmap: &[u64]) -> Vec<u64> {
        let plane_words = self.words * bitmap.iter().map(|word| word.count_ones() as usize).sum::<usize>();
        let mut answer = vec![0; self.own.planes() * plane_words];
        answer.par_chunks_mut(plane_words.max(1)).enumerate().for_each(|(plane, answer)| {
            let from = self.own.plane(plane);
            for word in 0..self.words {
                for (to, row) in answer[word..].iter_mut().step_by(self.words).zip(ones(bitmap)) {
                    *to = from[row * self.row_words + word];
                }
            }
        });
        answer
    }

    /// The shard that a row is from, and where it starts in that shard's [plane](Self::plane).
    #[inline]
    pub fn locate(&self, row: usize) -> (usize, usize) {
        let (holder, row) = self.place(row);
        if holder == self.shard {
            return (holder, row * self.row_words);
        }
        let (word, before) = self.asked[holder][row / 64];
        (holder, (before + (word & !(u64::MAX << (row % 64))).count_ones() as usize) * self.words)
    }

    /// One plane of what there is from each shard.
    pub fn plane(&self, plane: usize) -> Vec<&[u64]> {
        let of_shard = |shard: usize| {
            if shard == self.shard {
                return self.own.plane(plane);
            }
            let words = self.copies[shard].len() / self.own.planes();
            &self.copies[shard][plane * words..][..words]
        };
        (0..self.cut.ranges().len()).map(of_shard).collect()
    }
}

/// The places of the set bits.
fn ones(bitmap: &[u64]) -> impl Iterator<Item = usize> {
    bitmap.iter().enumerate().flat_map(|(index, &word)| {
        let rests = std::iter::successors(Some(word), |rest| Some(rest & rest.wrapping_sub(1)));
        rests.take_while(|&rest| rest != 0).map(move |rest| 64 * index + rest.trailing_zeros() as usize)
    })
}
