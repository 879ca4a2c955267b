//! The secrets of one shuffle or route, as far as one member knows them.

use gridlock_sharing::{Label, Prg, Seed};
use rayon::prelude::*;

use super::masks::keystream;
use super::path::{Direction, HOPS, Path};
use super::permutation::draw;
use super::plan::Plan;
use crate::prss::PrssKeys;

/// Ten permutations, of which I know the six whose trios I am in. Hops are numbered in the order
/// in which they are visited, so reversing renumbers them.
pub struct Hops {
    pub rows: usize,
    pub path: Path,
    pub direction: Direction,
    known: [Option<Hop>; HOPS],
}

struct Hop {
    order: Seed,
    offsets: Seed,
    plan: Plan,
}

impl Hops {
    /// `serial` must never come twice with the same keys.
    pub fn derive(keys: &PrssKeys, serial: u32, rows: usize) -> Self {
        assert!(u32::try_from(rows).is_ok(), "rows are numbered in 32 bits");
        let path = Path::new(serial as usize);
        let known = std::array::from_fn(|hop| {
            let key = keys.hops(path.trio(hop))?;
            let [order, offsets] = ["order of a hop", "offsets of a hop"]
                .map(|purpose| key.derive(&Label::new(purpose, &[&serial.to_le_bytes()])));
            Some(Hop { plan: Plan::new(&draw(&order, rows)), order, offsets })
        });
        Self { rows, path, direction: Direction::Forward, known }
    }

    /// Makes passes run the other way.
    pub fn reverse(&mut self) {
        self.path.reverse();
        self.direction = self.direction.opposite();
        self.known.reverse();
        self.known.iter_mut().flatten().for_each(|hop| hop.plan.invert());
    }

    /// Makes the last hop go on to move row `i` to row `public[i]`. At most once, going forward.
    pub fn append(&mut self, public: &[u32]) {
        if let Some(last) = &mut self.known[HOPS - 1] {
            let mut destinations = draw(&last.order, self.rows);
            destinations.par_iter_mut().for_each(|row| *row = public[*row as usize]);
            last.plan = Plan::new(&destinations);
        }
    }

    pub fn plan(&self, hop: usize) -> &Plan {
        &self.hop(hop).plan
    }

    /// One chunk of the vector that a hop adds to the tags (ρ, backward) or to the probe (σ,
    /// forward). Each row has one word of it.
    pub fn offsets(&self, hop: usize, direction: Direction, chunk: usize) -> Prg {
        keystream(&self.hop(hop).offsets, direction as usize, chunk)
    }

    fn hop(&self, hop: usize) -> &Hop {
        self.known[hop].as_ref().expect("a member of the hop's trio")
    }
}
