//! A log of gates, and its reduction to one inner product.
//!
//! This is the first round of the distributed proof of Boneh, Boyle, Corrigan-Gibbs, Gilboa and
//! Ishai (CRYPTO 2019), in the form that Goyal and Song (2020) gave it for shared witnesses. We
//! depart from them by sending a Gram matrix rather than a polynomial, because that can be
//! computed from the bit-planes as they are, with one carry-less product for 64 gates.

use gridlock_kernels::gram::{ROWS, TILE_WORDS, blend, gram, row_sums};
use gridlock_kernels::planes::{self, Matrix};
use gridlock_kernels::stream;

use super::claim::{Claim, ClaimRef, Planes, bilinear_form};
use crate::party::Party;
use crate::seating::planes_mut;
use crate::{Fault, PLANES, Step};

/// The most words that are logged at a time, so that they stay in cache while they are prepared.
const STRIDE_WORDS: usize = 2048;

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
    /// One stride of `y` on its way to the log.
    mapped: Planes,
}

impl Batch {
    /// Room for at least `words` words of gates. Memory is only taken as it fills.
    pub fn new(words: usize, form: Matrix) -> Self {
        let mapped = [(); PLANES].map(|()| vec![0; STRIDE_WORDS]);
        Self { capacity: words.max(1).next_multiple_of(TILE_WORDS), form, mapped, ..Self::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub fn is_full(&self) -> bool {
        self.len == self.capacity
    }

    /// Logs some words, if there is room, and returns their number.
    pub fn push(&mut self, gates: [[&[u64]; PLANES]; 3]) -> usize {
        let taken = gates[0][0].len().min(self.capacity - self.len).min(STRIDE_WORDS);
        let [x, y, z] = gates.map(|shares| shares.map(|plane| &plane[..taken]));
        let place = self.len..self.len + taken;
        self.grow(place.end);
        planes::map(self.mapped.each_mut().map(Vec::as_mut_slice), self.form, y);
        let y = self.mapped.each_ref().map(|plane| &plane[..taken]);
        let mut logs = [&mut self.x, &mut self.y, &mut self.z].into_iter().flatten();
        let mut target = || &mut logs.next().expect("a log for each plane")[place.clone()];
        stream::copy([x, y, z].map(|shares| shares.map(|plane| (target(), plane))).as_flattened_mut());
        self.len = place.end;
        taken
    }

    /// Turns the log, in place, into a claim that is false if any gate is wrong, except with
    /// probability 3 / 2⁶⁴, and merges that into `so_far`. Transcripts must have been compared,
    /// since that is what fixes the errors.
    pub fn reduce(&mut self, party: &mut Party, so_far: &mut Claim) -> Result<(), Fault> {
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
        let mut cross = 0;
        for plane in 0..PLANES {
            cross ^= blend(&mut self.x[plane][..len], s, Some(&weights), &so_far.v[plane]);
            cross ^= blend(&mut self.y[plane][..len], t, None, &so_far.u[plane]);
        }
        let [u, v] = [&self.x, &self.y].map(|log| log.each_ref().map(|plane| &plane[..len]));
        let latest = ClaimRef { u, v, product: bilinear_form(s, &matrix, t) };
        if so_far.is_empty() {
            so_far.copy_from(latest);
        } else {
            so_far.merge(latest, cross, party)?;
        }
        self.len = 0;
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
