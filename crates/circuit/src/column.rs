//! How a backend stores a vector of secret bits.

use std::fmt;
use std::mem::replace;
use std::ops::Range;

use gridlock_kernels::planes;
use rayon::prelude::*;

/// So many words are worth waking another core for.
const TASK_WORDS: usize = 1 << 20;

/// A vector of secret bits, as one backend holds it: a few bit-planes of equal length.
///
/// The clear backend has one plane, the bits themselves. A committee member has three, the
/// coordinates of its GF(8) share in a basis whose first element is 1. Either way XOR and every
/// public rearrangement act on each plane alone, and a public bit is added to plane 0.
///
/// Bit `i` of a plane is bit `i % 64` of word `i / 64`. Bits past the length are zero.
#[derive(Clone, PartialEq, Eq)]
pub struct Column {
    len: usize,
    planes: usize,
    words: Vec<u64>,
}

impl Column {
    /// `len` zero bits.
    pub fn zeros(planes: usize, len: usize) -> Self {
        let count = planes * len.div_ceil(64);
        // In a virtual machine, one core takes seconds to touch a gigabyte of fresh pages.
        let words = match count < 2 * TASK_WORDS {
            true => vec![0; count],
            false => rayon::iter::repeat_n(0, count).with_min_len(TASK_WORDS).collect(),
        };
        Self { len, planes, words }
    }

    /// Wraps `planes` planes laid end to end, and clears whatever lies past `len` in each.
    #[inline]
    pub fn from_words(planes: usize, len: usize, words: Vec<u64>) -> Self {
        assert_eq!(words.len(), planes * len.div_ceil(64));
        let mut column = Self { len, planes, words };
        column.clear_tail();
        column
    }

    /// Plain bytes, in one plane.
    pub fn from_bytes(bytes: &[u8]) -> Self {
        let word = |bytes: &[u8]| u64::from_le_bytes(std::array::from_fn(|i| *bytes.get(i).unwrap_or(&0)));
        Self { len: 8 * bytes.len(), planes: 1, words: bytes.chunks(8).map(word).collect() }
    }

    /// The first plane as bytes. On the clear backend those are the values.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut bytes: Vec<u8> = self.plane(0).iter().flat_map(|word| word.to_le_bytes()).collect();
        bytes.truncate(self.len.div_ceil(8));
        bytes
    }

    /// The number of secret bits.
    #[inline]
    pub fn len(&self) -> usize {
        self.len
    }

    /// Whether it holds no bits.
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// The number of planes.
    #[inline]
    pub fn planes(&self) -> usize {
        self.planes
    }

    /// The number of words in each plane.
    #[inline]
    pub fn plane_words(&self) -> usize {
        self.len.div_ceil(64)
    }

    /// One plane.
    #[inline]
    pub fn plane(&self, plane: usize) -> &[u64] {
        let words = self.plane_words();
        &self.words[plane * words..][..words]
    }

    /// One plane. Call [`Column::clear_tail`] after writing past the length.
    #[inline]
    pub fn plane_mut(&mut self, plane: usize) -> &mut [u64] {
        let words = self.plane_words();
        &mut self.words[plane * words..][..words]
    }

    /// All planes, end to end.
    #[inline]
    pub fn words(&self) -> &[u64] {
        &self.words
    }

    /// All planes, end to end. Call [`Column::clear_tail`] after writing past the length.
    #[inline]
    pub fn words_mut(&mut self) -> &mut [u64] {
        &mut self.words
    }

    /// Gives up the planes, end to end.
    pub fn into_words(self) -> Vec<u64> {
        self.words
    }

    /// Zeroes the bits past the length in every plane.
    #[inline]
    pub fn clear_tail(&mut self) {
        let (used, words) = (self.len % 64, self.plane_words());
        if used != 0 {
            for plane in 1..=self.planes {
                self.words[plane * words - 1] &= (1 << used) - 1;
            }
        }
    }

    /// Columns of one backend, end to end. A column with fewer planes is public, and fills the first.
    pub fn concat<'a>(planes: usize, columns: impl Iterator<Item = &'a Self> + Clone) -> Self {
        let mut whole = Self::zeros(planes, columns.clone().map(Self::len).sum());
        let placed = columns.scan(0, |end, column| Some((replace(end, *end + column.len), column)));
        if whole.words.len() < 2 * TASK_WORDS {
            placed.for_each(|(at, column)| whole.paste(at, column, 0..column.len));
        } else {
            whole.paste_on_all_cores(&Vec::from_iter(placed));
        }
        whole
    }

    /// Pastes whole columns, each at its place.
    fn paste_on_all_cores(&mut self, placed: &[(usize, &Self)]) {
        let plane_words = self.plane_words();
        self.words.par_chunks_mut(plane_words).enumerate().for_each(|(plane, words)| {
            words.par_chunks_mut(TASK_WORDS).enumerate().for_each(|(task, words)| {
                let first = 64 * TASK_WORDS * task;
                for &(at, column) in placed.iter().filter(|(_, column)| plane < column.planes) {
                    let start = first.max(at);
                    let end = (first + 64 * words.len()).min(at + column.len);
                    if start < end {
                        paste_bits(words, start - first, column.plane(plane), start - at..end - at);
                    }
                }
            })
        });
    }

    /// The `len` bits from position `start`. Positions outside the column read as zero.
    pub fn window(&self, start: isize, len: usize) -> Self {
        let mut window = Self::zeros(self.planes, len);
        let inside = |position: isize| position.clamp(0, self.len as isize) as usize;
        let range = inside(start)..inside(start + len as isize);
        if !range.is_empty() {
            window.paste((range.start as isize - start) as usize, self, range);
        }
        window
    }

    /// Copies `range` of `from` to the positions from `at`, which must be zero.
    pub(crate) fn paste(&mut self, at: usize, from: &Self, range: Range<usize>) {
        self.paste_planes(at, (0..from.planes).map(|plane| from.plane(plane)), range);
    }

    /// The same from bare planes.
    pub(crate) fn paste_planes<'a>(
        &mut self,
        at: usize,
        from: impl Iterator<Item = &'a [u64]>,
        range: Range<usize>,
    ) {
        for (plane, source) in from.enumerate() {
            paste_bits(self.plane_mut(plane), at, source, range.clone());
        }
    }

    /// XORs in a column of the same length. A public one has a single plane.
    pub(crate) fn add(&mut self, other: &Self) {
        planes::xor(&mut self.words, &other.words);
    }

    /// The XOR of two columns with the same length and planes.
    pub(crate) fn sum(&self, other: &Self) -> Self {
        Self { words: planes::sum(&self.words, &other.words), ..*self }
    }

    /// ANDs with a public column.
    pub(crate) fn mask(&mut self, public: &Self) {
        for plane in 0..self.planes {
            planes::and(self.plane_mut(plane), &public.words);
        }
    }

    /// XORs in the AND of a column, which may be public too, with a public one.
    pub(crate) fn add_masked(&mut self, other: &Self, public: &Self) {
        for plane in 0..other.planes {
            planes::add_product(self.plane_mut(plane), other.plane(plane), &public.words);
        }
    }

    /// The AND with a public column.
    pub(crate) fn masked(&self, public: &Self) -> Self {
        let mut words = Vec::with_capacity(self.words.len());
        (0..self.planes)
            .for_each(|plane| planes::append_product(&mut words, self.plane(plane), &public.words));
        Self { words, ..*self }
    }
}

/// Copies the bits `range` of `source` to those of `target` from `at`, which must be zero.
#[inline]
fn paste_bits(target: &mut [u64], at: usize, source: &[u64], range: Range<usize>) {
    // A few bits bring the target to a word boundary, then come whole words, then the rest.
    let head = (at.next_multiple_of(64) - at).min(range.len());
    let (words, tail) = ((range.len() - head) / 64, (range.len() - head) % 64);
    let (first, start) = ((at + head) / 64, range.start + head);
    let word = |index: usize| u128::from(source.get(index).copied().unwrap_or(0));
    let few = |at: usize, count: usize| {
        ((word(at / 64) | word(at / 64 + 1) << 64) >> (at % 64)) as u64 & ((1 << count) - 1)
    };
    if head > 0 {
        target[at / 64] |= few(range.start, head) << (at % 64);
    }
    let (middle, source, shift) = (&mut target[first..][..words], &source[start / 64..], start % 64);
    if shift == 0 {
        middle.copy_from_slice(&source[..words]);
    } else {
        for ((word, low), high) in middle.iter_mut().zip(source).zip(&source[1..]) {
            *word = low >> shift | high << (64 - shift);
        }
    }
    if tail > 0 {
        target[first + words] |= few(start + 64 * words, tail);
    }
}

/// How many columns of this length are worth waking another thread for.
pub(crate) fn columns_per_task(len: usize) -> usize {
    (1usize << 22).div_ceil(len.max(1))
}

/// Public bits, in one plane.
impl FromIterator<bool> for Column {
    fn from_iter<I: IntoIterator<Item = bool>>(bits: I) -> Self {
        let (mut words, mut word, mut len) = (Vec::new(), 0, 0usize);
        bits.into_iter().for_each(|bit| {
            word |= u64::from(bit) << (len % 64);
            len += 1;
            if len % 64 == 0 {
                words.push(std::mem::take(&mut word));
            }
        });
        words.extend((len % 64 != 0).then_some(word));
        Self { len, planes: 1, words }
    }
}

impl fmt::Debug for Column {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Column({} secret bits)", self.len)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn long_columns_are_joined_on_all_cores_as_short_ones_are_on_one() {
        let mut random = fastrand::Rng::with_seed(1);
        let shapes = [(3, 77), (3, 64 * TASK_WORDS - 80), (1, 5), (3, 0), (3, 1001)];
        let columns = shapes.map(|(planes, len): (usize, usize)| {
            Column::from_words(planes, len, (0..planes * len.div_ceil(64)).map(|_| random.u64(..)).collect())
        });
        let whole = Column::concat(3, columns.iter());
        let mut at = 0;
        for column in &columns {
            let mut expected = Column::zeros(3, column.len);
            expected.add(column);
            assert_eq!(whole.window(at as isize, column.len), expected);
            at += column.len;
        }
        assert_eq!(whole.len, at);
    }
}
