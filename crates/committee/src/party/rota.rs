//! Which three members hear the result of a layer.
//!
//! The other two, the outsiders, only send. So while a lane keeps its trio they run ahead of it,
//! and their parts have arrived by the time they are needed.

use crate::Committee;
use crate::seating::{Seat, Trio};

/// A lane's trios, one term after another.
///
/// A change costs a trip, since the new outsider is not yet ahead. But without changes, members
/// would differ in load and in how long they wait, unless the lanes were a multiple of five.
pub(crate) struct Rota {
    lane: usize,
    term_layers: usize,
    layers: usize,
}

impl Rota {
    pub fn new(lane: usize, term_layers: usize) -> Self {
        Self { lane, term_layers, layers: 0 }
    }

    /// Any five lanes in a row load all members alike, and ten load all links alike.
    pub fn circle(&self) -> Circle {
        let stride = 1 + self.lane / Committee::SIZE % 2;
        let first = Seat::ALL[0].after(1 + 2 * self.lane + stride * (self.layers / self.term_layers));
        Circle(std::array::from_fn(|place| first.after(place * stride)))
    }

    pub fn end_layer(&mut self) {
        self.layers += 1;
    }
}

/// The five seats in some order: a trio, and then its two outsiders.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Circle([Seat; Committee::SIZE]);

impl Circle {
    pub fn insiders(&self) -> &[Seat] {
        &self.0[..3]
    }

    pub fn trio(self) -> Trio {
        Trio::new([self.0[0], self.0[1], self.0[2]])
    }

    /// Each outsider, and the member of the trio who speaks for it.
    pub fn proxies(self) -> [(Seat, Seat); 2] {
        [(self.0[3], self.0[0]), (self.0[4], self.0[2])]
    }
}
