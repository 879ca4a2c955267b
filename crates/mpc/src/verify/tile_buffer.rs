//! Gates on their way to a [`Batch`], which takes them only a whole tile at a time.

use std::array::from_fn;
use std::iter::repeat;

use gridlock_kernels::tiles::{TILE_WIDTH, TILE_WORDS, Words};

use super::batch::Batch;
use super::group::Group;
use crate::PLANES;

type Planes = [Vec<u64>; PLANES];

fn slices(planes: &Planes) -> Words<'_> {
    planes.each_ref().map(Vec::as_slice)
}

/// Shares of some words of gates, in which `z` should be the XOR of the ANDs of the pairs.
#[derive(Clone, Default)]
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
}

/// Less than a tile of gates that all have the same number of products.
pub(crate) struct TileBuffer {
    pairs: Vec<[Planes; 2]>,
    z: Planes,
}

impl TileBuffer {
    pub fn new(products: usize) -> Self {
        // With a line to spare, the planes do not all end in the same set of the cache.
        let planes = || from_fn(|_| Vec::with_capacity(TILE_WORDS + TILE_WIDTH));
        Self { pairs: (0..products).map(|_| [planes(), planes()]).collect(), z: planes() }
    }

    /// Takes words from the front of `gates`, until it has none or `batch` has got a tile.
    pub fn pour(&mut self, gates: &mut Gates, batch: &mut Batch) {
        let taken = gates.len().min(TILE_WORDS - self.len());
        let pour = |(kept, new): (&mut Planes, &mut Words)| {
            for (kept, new) in kept.iter_mut().zip(new) {
                match new.split_off(..taken).expect("a gate's columns have one length") {
                    // That is every gate of a small night, and not worth a call.
                    &[word] => kept.push(word),
                    words => kept.extend_from_slice(words),
                }
            }
        };
        self.pairs.as_flattened_mut().iter_mut().zip(gates.pairs.as_flattened_mut()).for_each(pour);
        pour((&mut self.z, &mut gates.z));
        if self.len() == TILE_WORDS {
            self.empty_into(batch);
        }
    }

    /// Empties buffers that come by falling numbers of products. One that fits into an earlier one goes with that,
    /// which saves a small night most of its padding.
    pub fn empty_all_into(buffers: impl Iterator<Item = Self>, batch: &mut Batch) {
        let mut hosts: Vec<Self> = Vec::new();
        for buffer in buffers.filter(|buffer| buffer.len() > 0) {
            match hosts.iter_mut().find(|host| host.len() + buffer.len() <= TILE_WORDS) {
                Some(host) => host.take_in(&buffer),
                None => hosts.push(buffer),
            }
        }
        hosts.iter_mut().for_each(|host| host.empty_into(batch));
    }

    /// Its gates get further products, of zeros.
    fn take_in(&mut self, guest: &Self) {
        let zeros = [&[0; TILE_WORDS][..guest.len()]; PLANES];
        assert!(guest.pairs.len() <= self.pairs.len());
        let operands = guest.pairs.iter().flatten().map(slices).chain(repeat(zeros));
        let columns = self.pairs.iter_mut().flatten().zip(operands).chain([(&mut self.z, slices(&guest.z))]);
        for (kept, new) in columns {
            kept.iter_mut().zip(new).for_each(|(kept, new)| kept.extend_from_slice(new));
        }
    }

    fn empty_into(&mut self, batch: &mut Batch) {
        if self.len() > 0 {
            let pairs = self.pairs.iter().map(|pair| pair.each_ref().map(slices)).collect();
            batch.push(&Group::of(&Gates { pairs, z: slices(&self.z) }), 0..self.len());
            self.pairs.iter_mut().flatten().chain([&mut self.z]).flatten().for_each(Vec::clear);
        }
    }

    fn len(&self) -> usize {
        self.z[0].len()
    }
}
