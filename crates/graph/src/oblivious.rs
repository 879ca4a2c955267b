//! What the solver is lent in place of an opener.

use std::ops::{Deref, DerefMut};

use gridlock_circuit::{Machine, Opener, SecretState};

use crate::Graph;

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
    /// The run's own graph, whose routes are known to be each other's inverse.
    pub(crate) graph: &'a Graph,
    vault: Option<&'a mut SecretState>,
}

impl<'a, 'b> Oblivious<'a, 'b> {
    /// Hides an opener, on whose backend the graph was set up.
    pub fn new(opener: &'a mut Opener<'b>, graph: &'a Graph) -> Self {
        Self { opener, graph, vault: None }
    }

    /// The same with a *vault*: a part of the checkpoints that the solver cannot reach. [Sorts](crate::Sort), their
    /// [orders](crate::Order), [links](crate::Links) and [stored forests](crate::ForestKey) are kept there, and panic without
    /// one. A graph must always get the same.
    pub fn with_vault(opener: &'a mut Opener<'b>, graph: &'a Graph, vault: &'a mut SecretState) -> Self {
        Self { vault: Some(vault), ..Self::new(opener, graph) }
    }

    pub(crate) fn opener_and_vault(&mut self) -> (&mut Opener<'b>, &mut SecretState) {
        (self.opener, self.vault.as_mut().expect("this machine has no vault"))
    }

    /// The run's own graph.
    pub fn graph(&self) -> &'a Graph {
        self.graph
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
