//! Makes a forest from an older one, with a guard that needs no heights within the older trees.

use gridlock_circuit::{Abort, Bits, Int, Machine};

use super::parents::leads_up;
use super::{Forest, PlannedForest};
use crate::Sides;

/// A forest whose trees each have a rank. It may lose links, turn links round, and gain links to trees of higher rank.
pub struct Ranking<'a> {
    forest: Forest<'a>,
    leads_up: Sides<Bits>,
}

impl<'a> Ranking<'a> {
    /// Each tree has the `rank` of its root, read as unsigned. This only records gates.
    pub fn new(machine: &mut Machine, forest: &Forest<'a>, rank: &Int) -> Result<Self, Abort> {
        let of_roots = Int::unsigned(rank.bits()).when(&!forest.has_parent());
        let rank = forest.ancestor_xors(machine, &of_roots)?;
        Ok(Self { forest: forest.clone(), leads_up: leads_up(machine, forest.graph, &rank)? })
    }

    /// All trees have the same rank. This is free.
    pub fn level(forest: &Forest<'a>) -> Self {
        let leads_up = Sides::from_fn(|side| Bits::constant(forest.to_child(side).span(), false));
        Self { forest: forest.clone(), leads_up }
    }

    /// The accounts that lead to a tree of higher rank.
    pub fn leads_up(&self) -> &Sides<Bits> {
        &self.leads_up
    }

    /// A firm's parent is at the far end of the first of its `candidates`, payables first, that leads up, or to its old
    /// parent, or to an old child for which that link is no candidate. Any other firm is a root.
    ///
    /// The gates are recorded as [deferred](Machine::defer).
    pub fn plan(&self, machine: &mut Machine, candidates: &Sides<Bits>) -> Result<PlannedForest<'a>, Abort> {
        let Self { forest, leads_up } = self;
        machine.defer(|machine| {
            let far = forest.graph.swap(machine, &Sides::from_fn(|side| vec![candidates[side].clone()]))?;
            // No account is of two of these kinds.
            let allowed = Sides::from_fn(|side| {
                &leads_up[side] ^ forest.to_parent(side) ^ (forest.to_child(side) & !&far[side][0])
            });
            let first = forest.graph.first(&Sides::from_fn(|side| &candidates[side] & &allowed[side]));
            PlannedForest::of_marks(machine, forest.graph, first)
        })
    }
}
