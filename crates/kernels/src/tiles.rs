//! The log of a batch of AND gates.
//!
//! A *tile* is up to [`ROWS`] rows of [`TILE_WIDTH`] words of one column of shares. Row `a` of a batch is row `a` of every
//! tile, end to end, and is zero where a tile is not that high.

use std::mem::MaybeUninit;
use std::ops::Range;

use crate::planes::{Matrix, apply_lanes};
use crate::simd::{Block, Kernel, LANES, Level, Vector, padded};

/// The rows of a whole tile.
pub const ROWS: usize = 64;
/// The height of any other is a power of two, and at least this.
pub const FEWEST_ROWS: usize = 8;
/// The words in each row of a tile.
pub const TILE_WIDTH: usize = LANES;
/// The words in a whole tile.
pub const TILE_WORDS: usize = ROWS * TILE_WIDTH;

/// Some words of a share.
pub type Words<'a> = [&'a [u64]; 3];

/// One row of a tile, in each plane.
#[derive(Clone, Copy, Default)]
#[repr(C, align(64))]
pub struct Row(pub(crate) [Block; 3]);

/// One product: a tile of `x` AND a tile of `y`, which is part of a tile of `z` and has its weights.
#[derive(Clone, Copy, Debug)]
pub struct Term {
    /// The number of a tile of `x`, within its section.
    pub x: usize,
    /// Likewise of `y`.
    pub y: usize,
    /// Likewise of `z`.
    pub z: usize,
}

/// Tiles of one height, and the products among them.
#[derive(Clone, Copy)]
pub struct Section<'a> {
    /// The rows of each tile.
    pub height: usize,
    /// The tiles of `x`, end to end.
    pub x: &'a [Row],
    /// Those of `y`, multiplied by the form that they were logged with.
    pub y: &'a [Row],
    /// Each of these should be the XOR of its terms.
    pub z: &'a [Row],
    /// In the order of `z`.
    pub terms: &'a [Term],
}

/// Sections, end to end.
#[derive(Default)]
pub struct Log {
    rows: Vec<Row>,
    terms: Vec<Term>,
    shapes: Vec<Shape>,
}

struct Shape {
    height: usize,
    tiles: [usize; 3],
    terms: usize,
}

/// That of the lowest tile that holds so many words.
pub fn height_for(words: usize) -> usize {
    words.div_ceil(TILE_WIDTH).next_power_of_two().max(FEWEST_ROWS)
}

impl Log {
    /// Whether it has no section.
    pub fn is_empty(&self) -> bool {
        self.shapes.is_empty()
    }

    /// Takes room for so many words of shares in all, which costs no memory until it is written.
    pub fn reserve(&mut self, words: usize) {
        self.rows.reserve_exact(words.div_ceil(TILE_WIDTH).saturating_sub(self.rows.len()));
    }

    /// Adds a section with these `words` of each of the columns `x`, `y` and `z`, filled up with zeros.
    ///
    /// It will not be read for a long time, so it is written past the caches. An ordinary store would first fetch the line
    /// that it overwrites, and evict one that is still wanted.
    pub fn push(&mut self, columns: [&[Words]; 3], form: Matrix, terms: &[Term], words: Range<usize>) {
        self.push_at(Level::current(), columns, form, terms, words);
    }

    pub(crate) fn push_at(
        &mut self,
        level: Level,
        columns: [&[Words]; 3],
        form: Matrix,
        terms: &[Term],
        words: Range<usize>,
    ) {
        assert!(words.len() <= TILE_WORDS);
        let height = height_for(words.len());
        self.shapes.push(Shape { height, tiles: columns.map(<[_]>::len), terms: terms.len() });
        self.terms.extend_from_slice(terms);
        level.run(Push { rows: &mut self.rows, columns, form, words, height });
    }

    /// In the order in which they came.
    pub fn sections(&self) -> impl Iterator<Item = Section<'_>> {
        let (mut rows, mut all_terms) = (&self.rows[..], &self.terms[..]);
        self.shapes.iter().map(move |&Shape { height, tiles, terms }| {
            let [x, y, z] = tiles.map(|tiles| rows.split_off(..tiles * height).expect("it was logged"));
            Section { height, x, y, z, terms: all_terms.split_off(..terms).expect("they were logged") }
        })
    }

    /// Empties it, and keeps its room.
    pub fn clear(&mut self) {
        self.rows.clear();
        self.terms.clear();
        self.shapes.clear();
    }
}

struct Push<'a> {
    rows: &'a mut Vec<Row>,
    columns: [&'a [Words<'a>]; 3],
    form: Matrix,
    words: Range<usize>,
    height: usize,
}

impl Kernel for Push<'_> {
    type Output = ();

    #[inline(always)]
    fn run<V: Vector>(self) {
        const IDENTITY: Matrix = [1, 2, 4];
        let Self { rows, columns, form, words, height } = self;
        let count = height * columns.iter().map(|columns| columns.len()).sum::<usize>();
        assert!(columns.iter().all(|columns| columns.as_flattened().iter().all(|it| it.len() >= words.end)));
        rows.reserve(count);
        let mut tiles = rows.spare_capacity_mut().chunks_exact_mut(height);
        for (columns, matrix) in columns.into_iter().zip([IDENTITY, form, IDENTITY]) {
            for (&[a, b, c], tile) in columns.iter().zip(&mut tiles) {
                let ((a, a_rest), (b, b_rest), (c, c_rest)) = (
                    a[words.clone()].as_chunks(),
                    b[words.clone()].as_chunks(),
                    c[words.clone()].as_chunks(),
                );
                let (whole, others) = tile.split_at_mut(a.len());
                for (row, ((a, b), c)) in whole.iter_mut().zip(a.iter().zip(b).zip(c)) {
                    // SAFETY: nothing touches the row, and nothing can panic, before the fence.
                    unsafe { stream::<V>(row, matrix, [a, b, c]) };
                }
                if let [ragged, empty @ ..] = others {
                    // SAFETY: as above.
                    unsafe {
                        stream::<V>(ragged, matrix, [&padded(a_rest), &padded(b_rest), &padded(c_rest)]);
                        for row in empty {
                            stream::<V>(row, matrix, [&[0; LANES]; 3]);
                        }
                    }
                }
            }
        }
        V::fence();
        // SAFETY: every row of every tile has been written.
        unsafe { rows.set_len(rows.len() + count) };
    }
}

/// # Safety
/// As for [`Vector::stream`].
#[inline(always)]
unsafe fn stream<V: Vector>(row: &mut MaybeUninit<Row>, matrix: Matrix, [a, b, c]: [&Block; 3]) {
    let planes = apply_lanes(matrix, [V::load(a), V::load(b), V::load(c)]);
    for (plane, vector) in planes.into_iter().enumerate() {
        // SAFETY: a row is three aligned blocks.
        unsafe { vector.stream(row.as_mut_ptr().cast::<Block>().add(plane)) };
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;
    use crate::simd::noise;

    const FORM: Matrix = [0b010, 0b101, 0b111];

    /// Sections of every height, whole and ragged, with columns that several terms share.
    pub(crate) fn example(level: Level) -> Log {
        let (mut log, planes) = (Log::default(), Vec::from_iter((0..27).map(|seed| noise(seed, 700))));
        let planes = Vec::from_iter(planes.iter().map(Vec::as_slice));
        let columns: &[Words] = planes.as_chunks().0;
        let terms = [[0, 0, 0], [1, 1, 1], [2, 0, 1], [3, 1, 1], [0, 1, 2], [3, 0, 2]];
        let terms = terms.map(|[x, y, z]| Term { x, y, z });
        for words in [3..515, 1..2, 9..264, 100..228, 0..64, 7..300] {
            log.push_at(level, [&columns[..4], &columns[4..6], &columns[6..]], FORM, &terms, words);
        }
        log
    }

    #[test]
    fn every_level_logs_its_words_and_then_zeros() {
        for level in Level::available() {
            let log = example(level);
            assert_eq!(Vec::from_iter(log.sections().map(|it| it.height)), [64, 8, 32, 16, 8, 64]);
            let Section { x, y, z, .. } = log.sections().nth(5).unwrap();
            let logged =
                |rows: &[Row], m: usize| Vec::from_iter(rows[ROWS..].iter().flat_map(|row| row.0[m]));
            let expected = |seed| [&noise(seed, 300)[7..], &[0; TILE_WORDS - 293]].concat();
            assert_eq!(logged(x, 2)[..TILE_WORDS], expected(5));
            assert_eq!(logged(y, 0), expected(16));
            assert_eq!(logged(z, 1)[TILE_WORDS..], expected(25));
        }
    }
}
