//! Reading a short vector at secret places, without a pass.
//!
//! If each row has shares of its place in one-hot form, it reads a *public* vector by adding up the shares at which that is
//! set, with no message. A secret vector is first [split](Bits::split). Its secret half is there from the start of the
//! program, and takes the pass long before the public half is told. See `journal/trips/directories.md`.

use std::sync::Arc;

use gridlock_kernels::combine::{STRIP_WORDS, SUMS, Strip, combine};
use gridlock_kernels::transpose::to_rows;
use rayon::prelude::*;

use crate::relay::RELAY;
use crate::tally::EXCHANGE_LAYERS;
use crate::{Abort, Bits, Column, Int, Machine, Route, Span};

/// So many columns are read together. Each batch of them goes through the whole matrix.
const MOST_COLUMNS: usize = 128;

/// For each row, the secret place that it reads, or none. It has a bit for each row and place, and serves a lone lane.
#[derive(Clone)]
pub struct Directory {
    matrix: Arc<Matrix>,
    rows: Span,
}

/// For each place, the shares of the rows that read it.
#[derive(Debug)]
pub(crate) struct Matrix {
    planes: usize,
    rows: usize,
    places: usize,
    /// The first strip of every place's column, then the second, and so on.
    strips: Vec<Strip>,
}

impl Directory {
    /// Vector `k` marks the rows that read place `k`. This evaluates them.
    pub fn new(machine: &mut Machine, one_hot: &[Bits]) -> Result<Self, Abort> {
        let columns = Self::columns(machine, one_hot)?;
        Ok(Self { matrix: Matrix::new(&columns).into(), rows: one_hot[0].span().clone() })
    }

    /// The same for a permutation of the `places`, and for its inverse.
    pub fn both_ways(machine: &mut Machine, one_hot: &[Bits], places: &Span) -> Result<[Self; 2], Abort> {
        let inverse = Matrix::new(&transposed(&Self::columns(machine, one_hot)?));
        Ok([Self::new(machine, one_hot)?, Self { matrix: inverse.into(), rows: places.clone() }])
    }

    fn columns(machine: &mut Machine, one_hot: &[Bits]) -> Result<Vec<Column>, Abort> {
        assert_eq!(machine.lanes(), 1, "a directory serves a lone lane");
        machine.flatten(one_hot, &machine.fabric.everywhere(one_hot[0].span().len()))
    }

    /// Whether these would come sooner by a directory than by a pass. Deferred work is cut between programs, and a mask is
    /// early only in the one that tells it.
    pub fn is_sooner(machine: &Machine, values: &Int) -> bool {
        let has_time = values.bits().iter().any(|bits| bits.depth() > EXCHANGE_LAYERS as u32);
        !machine.is_deferring && (has_time || values.bits().iter().all(Bits::is_public))
    }

    /// Each row's number among some values, which come as their [halves](Int::split). `send` must give the same by a pass.
    pub fn read(
        &self,
        machine: &mut Machine,
        [public, secret]: &[Int; 2],
        send: impl FnOnce(&mut Machine, &Int) -> Result<Int, Abort>,
    ) -> Result<Int, Abort> {
        assert!(public.span().len() == self.matrix.places && public.bits().iter().all(Bits::is_public));
        let route =
            Route { id: RELAY, len: 0, arrival: self.rows.clone(), matrix: Some(self.matrix.clone()) };
        let batches = public.bits().chunks(MOST_COLUMNS);
        let read = public.with_bits(&Vec::from_iter(batches.flat_map(|batch| Bits::arriving(&route, batch))));
        machine.schedule_early(read.bits());
        let is_all = secret.bits().iter().all(|bits| bits.as_constant() == Some(false));
        Ok(if is_all { read } else { read.xor(&send(machine, secret)?) })
    }
}

impl Int {
    /// The public and the secret halves of [`Bits::split`]. Both claim its range, which only their XOR keeps to.
    pub fn split(&self) -> [Self; 2] {
        let (public, secret): (Vec<_>, Vec<_>) = self.bits().iter().map(Bits::split).unzip();
        [self.with_bits(&public), self.with_bits(&secret)]
    }
}

impl Matrix {
    fn new(columns: &[Column]) -> Self {
        let (first, places) = (&columns[0], columns.len());
        let mut strips = vec![[0; STRIP_WORDS]; first.words().len().div_ceil(STRIP_WORDS) * places];
        for (place, column) in columns.iter().enumerate() {
            for (number, words) in column.words().chunks(STRIP_WORDS).enumerate() {
                strips[number * places + place][..words.len()].copy_from_slice(words);
            }
        }
        Self { planes: first.planes(), rows: first.len(), places, strips }
    }

    /// What the rows read of each `public` column. No branch or index depends on its bits.
    pub fn read(&self, public: &[Column]) -> Vec<Column> {
        let masks_of = |columns: &[Column]| {
            let mut masks = vec![[0; SUMS]; self.places];
            for (sum, bits) in columns.iter().map(|column| column.plane(0)).enumerate() {
                let mask = |place: usize| (bits[place / 64] >> (place % 64) & 1).wrapping_neg();
                masks.iter_mut().enumerate().for_each(|(place, masks)| masks[sum] = mask(place));
            }
            masks
        };
        let masks = Vec::from_iter(public.chunks(SUMS).map(masks_of));
        let sums_of = |strips| Vec::from_iter(masks.iter().flat_map(|masks| combine(strips, masks)));
        let sums: Vec<_> = self.strips.par_chunks(self.places).map(sums_of).collect();
        let column = |number: usize| {
            let mut column = Column::zeros(self.planes, self.rows);
            for (words, sums) in column.words_mut().chunks_mut(STRIP_WORDS).zip(&sums) {
                words.copy_from_slice(&sums[number][..words.len()]);
            }
            column
        };
        (0..public.len()).map(column).collect()
    }
}

/// Bit `i` of column `k` becomes bit `k` of column `i`.
fn transposed(columns: &[Column]) -> Vec<Column> {
    let (planes, len) = (columns[0].planes(), columns[0].len());
    let (mut rows, mut words) = (vec![Column::zeros(planes, columns.len()); len], vec![0u64; len]);
    for plane in 0..planes {
        for (word, group) in columns.chunks(64).enumerate() {
            to_rows(&Vec::from_iter(group.iter().map(|column| column.plane(plane))), &mut words);
            rows.iter_mut().zip(&words).for_each(|(row, &bits)| row.plane_mut(plane)[word] = bits);
        }
    }
    rows
}
