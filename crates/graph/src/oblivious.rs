//! What the solver is lent in place of an opener.

use std::cell::RefCell;
use std::ops::{Deref, DerefMut};

use gridlock_circuit::{Machine, Opener};

use crate::Graph;
use crate::partition::PartitionCache;

/// A [`Machine`] that can also do this crate's operations, and can open nothing else.
///
/// ```compile_fail,E0599
/// use gridlock_circuit::{Bits, Leak};
///
/// fn peek(machine: &mut gridlock_graph::Oblivious, bits: &Bits) {
///     machine.open(bits, Leak::Optimality);
/// }
/// ```
pub struct Oblivious<'a, 'b> {
    pub(crate) opener: &'a mut Opener<'b>,
    pub(crate) partitions: &'a RefCell<PartitionCache>,
}

impl<'a, 'b> Oblivious<'a, 'b> {
    /// Hides an opener, on whose backend the graph was set up.
    pub fn new(opener: &'a mut Opener<'b>, graph: &'a Graph) -> Self {
        Self { opener, partitions: &graph.partitions }
    }
}

impl<'b> Deref for Oblivious<'_, 'b> {
    type Target = Machine<'b>;

    fn deref(&self) -> &Self::Target {
        self.opener
    }
}

impl DerefMut for Oblivious<'_, '_> {
    fn deref_mut(&mut self) -> &mut Self::Target {
        self.opener
    }
}
