//! A spanning forest of nearly the greatest weight, along which prices and excess cross any distance at once.
//!
//! [`Mend`] keeps it so as the weights change, and [`Tree::probe`] says how stiff each subtree is. Neither opens anything
//! but the tours of forests, which `docs/forest.md` shows to be uniform.

mod mend;
mod probe;
mod rounds;
#[cfg(test)]
mod tests;
mod weak_links;

use std::ops::Deref;

use gridlock_circuit::{Abort, Bits, Int, Machine, SecretState};
use gridlock_graph::{Forest, ForestKey, Oblivious, Sides};

pub use self::mend::{MEND_WEIGHTS, Mend, MendStage};
pub use self::probe::Probe;
#[cfg(test)]
pub use self::rounds::LOT_BITS;

/// A weight is a logarithm to base 2 of so many bits.
pub const WEIGHT_BITS: usize = 6;

const IN_USE: ForestKey = ForestKey(0);
const MENDED: ForestKey = ForestKey(1);
/// The only other forest that the solver stores: a sweep's.
pub const PATHS: ForestKey = ForestKey(2);

/// The solver's forest. It is kept from step to step.
pub struct Tree<'a>(Forest<'a>);

impl<'a> Tree<'a> {
    /// Stores the tree that has no links.
    pub fn plant(machine: &mut Oblivious) -> Result<(), Abort> {
        let graph = machine.graph();
        let none = Sides::from_fn(|side| Bits::constant(graph.accounts(side).inner(), false));
        Forest::new(machine, &none, &Int::constant(&graph.firms, 0))?.store(machine, IN_USE)
    }

    /// The tree in use. This is free, except that a run that was resumed makes one tour.
    pub fn load(machine: &mut Oblivious<'a, '_>) -> Result<Self, Abort> {
        Forest::load(machine, IN_USE).map(Self)
    }

    /// Puts the result of a [`Mend`] that has ended in the place of the tree in use.
    pub fn adopt_mended(machine: &mut Oblivious) -> Result<(), Abort> {
        Forest::load(machine, MENDED)?.store(machine, IN_USE)?;
        Forest::remove(machine, MENDED);
        Ok(())
    }

    /// Drops it from the state, with any mend that is under way.
    pub fn remove(machine: &mut Oblivious, state: &mut SecretState) {
        Forest::remove(machine, IN_USE);
        Forest::remove(machine, MENDED);
        Mend::remove(state);
    }

    /// For each firm, the number of the payable that is its link, or zero.
    pub fn read_links(&self, machine: &mut Machine, payables: &Int) -> Result<Int, Abort> {
        Ok(self.at_parent_arc(&self.graph().copy_to_reverse_arcs(machine, payables)?))
    }
}

impl<'a> Deref for Tree<'a> {
    type Target = Forest<'a>;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}
