//! How a backend stores a vector of secret bits.

use std::fmt;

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
        Self { len, planes, words: vec![0; planes * len.div_ceil(64)] }
    }

    /// Wraps `planes` planes laid end to end, and clears whatever lies past `len` in each.
    pub fn from_words(planes: usize, len: usize, words: Vec<u64>) -> Self {
        assert_eq!(words.len(), planes * len.div_ceil(64));
        let mut column = Self { len, planes, words };
        column.clear_tail();
        column
    }

    /// The number of secret bits.
    pub fn len(&self) -> usize {
        self.len
    }

    /// Whether it holds no bits.
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// The number of planes.
    pub fn planes(&self) -> usize {
        self.planes
    }

    /// The number of words in each plane.
    pub fn plane_words(&self) -> usize {
        self.len.div_ceil(64)
    }

    /// One plane.
    pub fn plane(&self, plane: usize) -> &[u64] {
        let words = self.plane_words();
        &self.words[plane * words..][..words]
    }

    /// One plane. Call [`Column::clear_tail`] after writing past the length.
    pub fn plane_mut(&mut self, plane: usize) -> &mut [u64] {
        let words = self.plane_words();
        &mut self.words[plane * words..][..words]
    }

    /// All planes, end to end.
    pub fn words(&self) -> &[u64] {
        &self.words
    }

    /// All planes, end to end. Call [`Column::clear_tail`] after writing past the length.
    pub fn words_mut(&mut self) -> &mut [u64] {
        &mut self.words
    }

    /// Gives up the planes, end to end.
    pub fn into_words(self) -> Vec<u64> {
        self.words
    }

    /// Zeroes the bits past the length in every plane.
    pub fn clear_tail(&mut self) {
        let (used, words) = (self.len % 64, self.plane_words());
        if used != 0 {
            for plane in 1..=self.planes {
                self.words[plane * words - 1] &= (1 << used) - 1;
            }
        }
    }
}

impl fmt::Debug for Column {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Column({} secret bits)", self.len)
    }
}
