//! A log of gates, and its reduction to one inner product.
//!
//! This is the first round of the distributed proof of Boneh, Boyle, Corrigan-Gibbs, Gilboa and
//! Ishai (CRYPTO 2019), in the form that Goyal and Song (2020) gave it for shared witnesses. We
//! depart from them by sending a Gram matrix rather than a polynomial, because that can be
//! computed from the bit-planes as they are, with one carry-less product for 64 gates.

use gridlock_kernels::gram::{ROWS, TILE_WORDS, blend, gram, row_sums};
use gridlock_kernels::planes::{self, Matrix};

use super::claim::{Claim, Planes, bilinear_form};
use crate::party::Party;
use crate::seating::planes_mut;
use crate::{Fault, PLANES, Step};

/// Shares of `x`, `y` and `z` for gates that should have `z = x AND y`.
#[derive(Default)]
pub(super) struct Batch {
    x: Planes,
    /// Multiplied by `form` already, as in a [`Claim`].
    y: Planes,
    z: Planes,
    len: usize,
    capacity: usize,
    form: Matrix,
}

impl Batch {
    /// Room for at least `words` words of gates. Memory is only taken as it fills.
    pub fn new(words: usize, form: Matrix) -> Self {
        Self { capacity: words.max(1).next_multiple_of(TILE_WORDS), form, ..Self::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub fn is_full(&self) -> bool {
        self.len == self.capacity
    }

    pub fn clear(&mut self) {
        self.len = 0;
    }

    /// Logs as many words as fit, and returns their number.
    pub fn push(&mut self, [x, y, z]: [[&[u64]; PLANES]; 3]) -> usize {
        let taken = x[0].len().min(self.capacity - self.len);
        let place = self.len..self.len + taken;
        self.grow(place.end);
        for (log, plane) in self.x.iter_mut().zip(x).chain(self.z.iter_mut().zip(z)) {
            log[place.clone()].copy_from_slice(&plane[..taken]);
        }
        planes::map(
            self.y.each_mut().map(|log| &mut log[place.clone()]),
            self.form,
            y.map(|plane| &plane[..taken]),
        );
        self.len = place.end;
        taken
    }

    /// Overwrites `claim` with one that is false if any gate is wrong, except with probability
    /// 3 / 2⁶⁴. Transcripts must have been compared, since that is what fixes the errors.
    pub fn reduce(&mut self, party: &mut Party, claim: &mut Claim) -> Result<(), Fault> {
        let len = self.pad();
        let [x, y, z] = [&self.x, &self.y, &self.z].map(|log| log.each_ref().map(|plane| &plane[..len]));

        // Without these weights, two errors in one row could cancel.
        let weights = party.toss(Step::BatchWeights, len / ROWS)?;
        let mut matrix = party.reshare(Step::BatchGram, gram(x, y, &weights))?;
        // The diagonal is what the gates claim, in place of what was just computed.
        for (matrix, z) in planes_mut(&mut matrix).into_iter().zip(z) {
            for (row, sum) in row_sums(z, &weights).into_iter().enumerate() {
                matrix[row * ROWS + row] = sum;
            }
        }

        let factors = party.toss(Step::BatchBlend, 2 * ROWS)?;
        let [s, t] = factors.as_chunks::<ROWS>().0 else { unreachable!("two rows were tossed") };
        for plane in 0..PLANES {
            claim.u[plane].resize(len, 0);
            claim.v[plane].resize(len, 0);
            blend(&mut claim.u[plane], x[plane], s, Some(&weights));
            blend(&mut claim.v[plane], y[plane], t, None);
        }
        claim.product = bilinear_form(s, &matrix, t);
        Ok(())
    }

    /// Fills the last tile with gates that say 0 AND 0 = 0, and returns the length with them.
    fn pad(&mut self) -> usize {
        let (len, padded) = (self.len, self.len.next_multiple_of(TILE_WORDS));
        self.logs().for_each(|log| log[len..padded].fill(0));
        padded
    }

    fn grow(&mut self, len: usize) {
        let (tiles, capacity) = (len.next_multiple_of(TILE_WORDS), self.capacity);
        for log in self.logs().filter(|log| log.len() < tiles) {
            log.reserve_exact(capacity - log.len());
            log.resize(tiles, 0);
        }
    }

    fn logs(&mut self) -> impl Iterator<Item = &mut Vec<u64>> {
        [&mut self.x, &mut self.y, &mut self.z].into_iter().flatten()
    }
}
