//! Gates on their way to a [`Batch`], which takes them only a whole tile at a time.

use gridlock_kernels::gram::TILE_WORDS;

use super::batch::Batch;
use super::claim::{Planes, slices};
use super::group::Group;
use crate::PLANES;

/// Some words of a share.
pub(crate) type Words<'a> = [&'a [u64]; PLANES];

/// Shares of some words of gates, in which `z` should be the XOR of the ANDs of the pairs.
pub(crate) struct Gates<'a> {
    pub pairs: Vec<[Words<'a>; 2]>,
    pub z: Words<'a>,
}

impl<'a> Gates<'a> {
    pub fn len(&self) -> usize {
        self.z[0].len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    fn planes(&mut self) -> impl Iterator<Item = &mut &'a [u64]> {
        self.pairs.iter_mut().flatten().chain([&mut self.z]).flatten()
    }

    fn skip(&mut self, words: usize) {
        self.planes().for_each(|plane| *plane = &plane[words..]);
    }
}

/// Less than a tile of gates that all have the same number of products.
pub(crate) struct TileBuffer {
    pairs: Vec<[Planes; 2]>,
    z: Planes,
}

impl TileBuffer {
    pub fn new(products: usize) -> Self {
        Self { pairs: vec![Default::default(); products], z: Planes::default() }
    }

    /// Takes words from the front of `gates`, until it has none or `batch` has got a tile.
    pub fn pour(&mut self, gates: &mut Gates, batch: &mut Batch) {
        let taken = gates.len().min(TILE_WORDS - self.len());
        self.planes().zip(gates.planes()).for_each(|(kept, new)| kept.extend_from_slice(&new[..taken]));
        gates.skip(taken);
        if self.len() == TILE_WORDS {
            self.empty_into(batch);
        }
    }

    /// Fills up the tile with gates that say 0 AND 0 = 0.
    pub fn empty_into(&mut self, batch: &mut Batch) {
        if self.len() > 0 {
            self.planes().for_each(|plane| plane.resize(TILE_WORDS, 0));
            let pairs = self.pairs.iter().map(|pair| pair.each_ref().map(slices)).collect();
            batch.push(&Group::of(&Gates { pairs, z: slices(&self.z) }), 0);
            self.planes().for_each(Vec::clear);
        }
    }

    fn len(&self) -> usize {
        self.z[0].len()
    }

    fn planes(&mut self) -> impl Iterator<Item = &mut Vec<u64>> {
        self.pairs.iter_mut().flatten().chain([&mut self.z]).flatten()
    }
}
