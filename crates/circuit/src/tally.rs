//! What a circuit costs, counted as it runs.

use std::ops::AddAssign;

use serde::{Deserialize, Serialize};

/// Round trips for a table to pass through a committee's ten hops, which take five one-way trips.
pub(crate) const EXCHANGE_LAYERS: usize = 3;
/// Round trips for an opening and the verification before it, at worst. `docs/protocol.md` counts them.
const OPEN_LAYERS: u64 = 14;
/// Setting up a route also sends two 64-bit tags for each row, for the check of later exchanges.
const ROUTE_TAG_BITS: usize = 128;

/// Counted work. It is the same on every backend with the same number of lanes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    /// Gates that cost traffic: an AND, or the XOR of several.
    pub gates: u64,
    /// The ANDs in those gates, each of which costs processor time.
    pub products: u64,
    /// Bits moved through a secret permutation, its set-up included.
    pub exchanged_bits: u64,
    /// Bits made public.
    pub opened_bits: u64,
    /// Sequential round trips: one for a layer of gates, 3 for an exchange and 14 for an opening.
    /// Layers that run beside an exchange count in full, and it counts only for what they leave of its 3.
    pub layers: u64,
}

impl Tally {
    /// All the work as AND gates, with an exchanged bit counted as two and an opened bit as one.
    pub fn and_gates(&self) -> u64 {
        self.gates + 2 * self.exchanged_bits + self.opened_bits
    }

    pub(crate) fn of_an_opening(bits: usize) -> Self {
        Self { opened_bits: bits as u64, layers: OPEN_LAYERS, ..Self::default() }
    }

    /// A shuffle of a table with `width` columns, under fresh tags.
    pub(crate) fn of_a_shuffle(rows: usize, width: usize) -> Self {
        let exchanged_bits = (rows * (ROUTE_TAG_BITS + width)) as u64;
        Self { exchanged_bits, layers: 2 * EXCHANGE_LAYERS as u64, ..Self::default() }
    }
}

impl AddAssign for Tally {
    fn add_assign(&mut self, other: Self) {
        self.gates += other.gates;
        self.products += other.products;
        self.exchanged_bits += other.exchanged_bits;
        self.opened_bits += other.opened_bits;
        self.layers += other.layers;
    }
}
