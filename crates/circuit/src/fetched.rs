//! Copies of the rows that a shard needs from the others' parts of a table.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use rayon::prelude::*;

use crate::{Column, Cut, Fabric};

/// One shard's part of a table that is stored by rows.
#[derive(Clone, Copy)]
pub(crate) struct OwnRows<'a> {
    pub column: &'a Column,
    pub row_words: usize,
    pub cut: &'a Cut,
}

/// The first `words` words of some rows of the other shards.
#[derive(Default)]
pub(crate) struct Copies {
    words: usize,
    by_shard: Vec<OfShard>,
}

#[derive(Default)]
struct OfShard {
    /// A bitmap of its rows that are here, with the number of those before each word.
    rows: Vec<(u64, usize)>,
    planes: Vec<Vec<u64>>,
}

/// A table as far as one shard can read it.
pub(crate) struct Fetched<'a> {
    own: OwnRows<'a>,
    pub copies: Arc<Copies>,
}

impl<'a> OwnRows<'a> {
    /// Fetches the first `words` words of the `rows`, each once, and only those that are not among the `earlier` copies.
    /// Their numbers must be public.
    pub fn fetch(
        self,
        fabric: &Fabric,
        words: usize,
        rows: impl ParallelIterator<Item = usize>,
        earlier: &Copies,
    ) -> Fetched<'a> {
        if fabric.shards() == 1 {
            return Fetched { own: self, copies: Arc::default() };
        }
        let wanted = self.bitmaps(rows);
        let nothing = OfShard::default();
        let kept =
            |shard: usize| earlier.by_shard.get(shard).filter(|_| earlier.words == words).unwrap_or(&nothing);
        let missing = |(shard, wanted): (usize, &Vec<u64>)| {
            let kept = kept(shard).rows.iter().map(|&(word, _)| word).chain(std::iter::repeat(0));
            wanted.iter().zip(kept).map(|(wanted, kept)| wanted & !kept).collect()
        };
        let answers =
            fabric.all_to_all(wanted.iter().enumerate().map(missing).collect()).and_then(|requests| {
                fabric.all_to_all(requests.par_iter().map(|bitmap| self.answer(bitmap, words)).collect())
            });
        // As in `Fabric::recut_or_zeros`.
        let planes = self.column.planes();
        let answers =
            answers.unwrap_or_else(|_| wanted.iter().map(|it| vec![0; planes * words * count(it)]).collect());
        let merge = |(shard, (wanted, answer)): (usize, (Vec<u64>, Vec<u64>))| {
            kept(shard).merged(&wanted, &answer, planes, words)
        };
        let by_shard = (wanted, answers).into_par_iter().enumerate().map(merge).collect();
        Fetched { own: self, copies: Arc::new(Copies { words, by_shard }) }
    }

    /// For each other shard, which of its rows are among these.
    fn bitmaps(self, rows: impl ParallelIterator<Item = usize>) -> Vec<Vec<u64>> {
        let zeros =
            |rows: &Range<usize>| Vec::from_iter((0..rows.len().div_ceil(64)).map(|_| AtomicU64::new(0)));
        let bitmaps = Vec::from_iter(self.cut.ranges().iter().map(zeros));
        let foreign = rows.map(|row| self.place(row)).filter(|&(holder, _)| holder != self.cut.shard());
        foreign.for_each(|(holder, row)| {
            let word = &bitmaps[holder][row / 64];
            if word.load(Relaxed) >> (row % 64) & 1 == 0 {
                word.fetch_or(1 << (row % 64), Relaxed);
            }
        });
        bitmaps.into_iter().map(|bitmap| bitmap.into_iter().map(AtomicU64::into_inner).collect()).collect()
    }

    /// The shard that holds a row, and its number there.
    #[inline]
    fn place(self, row: usize) -> (usize, usize) {
        let holder = self.cut.holder(row);
        (holder, row - self.cut.ranges()[holder].start)
    }

    fn answer(self, bitmap: &[u64], words: usize) -> Vec<u64> {
        let plane_words = words * count(bitmap);
        let mut answer = vec![0; self.column.planes() * plane_words];
        answer.par_chunks_mut(plane_words.max(1)).enumerate().for_each(|(plane, answer)| {
            let from = self.column.plane(plane);
            for (to, row) in answer.chunks_exact_mut(words).zip(ones(bitmap)) {
                to.iter_mut().zip(&from[row * self.row_words..]).for_each(|(to, word)| *to = *word);
            }
        });
        answer
    }
}

impl OfShard {
    /// The place of a row among those that are here, if it is.
    #[inline]
    fn rank(&self, row: usize) -> Option<usize> {
        let &(word, before) = self.rows.get(row / 64)?;
        (word >> (row % 64) & 1 == 1)
            .then(|| before + (word & !(u64::MAX << (row % 64))).count_ones() as usize)
    }

    /// The `wanted` rows, each from here or else from the `answer`.
    fn merged(&self, wanted: &[u64], answer: &[u64], planes: usize, words: usize) -> Self {
        let plane = |plane: usize| {
            let mut fresh = answer[plane * (answer.len() / planes)..].chunks(words.max(1));
            let mut merged = Vec::with_capacity(words * count(wanted));
            for row in ones(wanted) {
                let kept = self.rank(row).map(|rank| &self.planes[plane][rank * words..][..words]);
                merged.extend(kept.or_else(|| fresh.next()).unwrap_or_default());
            }
            merged
        };
        let counted = |before: &mut usize, &word: &u64| {
            Some((word, std::mem::replace(before, *before + word.count_ones() as usize)))
        };
        Self {
            rows: wanted.iter().scan(0, counted).collect(),
            planes: (0..planes).into_par_iter().map(plane).collect(),
        }
    }
}

impl Copies {
    /// Their size.
    pub fn words(&self) -> usize {
        self.by_shard.iter().flat_map(|shard| &shard.planes).map(Vec::len).sum()
    }
}

impl Fetched<'_> {
    /// The shard that a row is from, and where it starts in that shard's [plane](Self::plane).
    #[inline]
    pub fn locate(&self, row: usize) -> (usize, usize) {
        let (holder, row) = self.own.place(row);
        if holder == self.own.cut.shard() {
            return (holder, row * self.own.row_words);
        }
        (holder, self.copies.by_shard[holder].rank(row).expect("it was fetched") * self.copies.words)
    }

    /// One plane of what there is from each shard.
    pub fn plane(&self, plane: usize) -> Vec<&[u64]> {
        let of_shard = |shard: usize| match shard == self.own.cut.shard() {
            true => self.own.column.plane(plane),
            false => &self.copies.by_shard[shard].planes[plane],
        };
        (0..self.own.cut.ranges().len()).map(of_shard).collect()
    }
}

fn count(bitmap: &[u64]) -> usize {
    bitmap.iter().map(|word| word.count_ones() as usize).sum()
}

/// The places of the set bits.
fn ones(bitmap: &[u64]) -> impl Iterator<Item = usize> {
    bitmap.iter().enumerate().flat_map(|(index, &word)| {
        let rests = std::iter::successors(Some(word), |rest| Some(rest & rest.wrapping_sub(1)));
        rests.take_while(|&rest| rest != 0).map(move |rest| 64 * index + rest.trailing_zeros() as usize)
    })
}
