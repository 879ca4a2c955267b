//! Keeps a forest from one step to the next.
//!
//! The state holds only candidates and heights, which the solver could alter. So a run that was resumed puts them
//! through the guard again. Any other finds the forest in its graph, where the solver cannot write.

use std::collections::BTreeMap;
use std::rc::Rc;

use gridlock_book::Side::{self, Payable, Receivable};
use gridlock_circuit::{Abort, Int, Key, Machine, SecretState, Vector};

use super::{Forest, Shape};
use crate::{Oblivious, Sides};

/// What forests leave in the backend from one step to the next. A checkpoint holds none of it.
#[derive(Default)]
pub struct ForestCache {
    stored: BTreeMap<String, Rc<Shape>>,
    pub(super) all: Vec<Rc<Shape>>,
}

impl ForestCache {
    /// Frees the routes of the forests that are no longer in use.
    pub(super) fn release(&mut self, machine: &mut Machine) -> Result<(), Abort> {
        let mut unused = self.all.extract_if(.., |shape| Rc::strong_count(shape) == 1);
        unused.try_for_each(|shape| shape.tour.forget(machine))
    }

    pub fn forget(self, machine: &mut Machine) -> Result<(), Abort> {
        self.all.iter().try_for_each(|shape| shape.tour.forget(machine))
    }
}

impl<'a> Forest<'a> {
    /// Keeps the forest for later steps, under `key` and its first two [numbers](Key::numbered). Nothing else may write
    /// there: a resumed run would go on with another forest.
    pub fn store(
        &self,
        machine: &mut Machine,
        state: &mut SecretState,
        key: Key<Vector>,
    ) -> Result<(), Abort> {
        self.graph.forests.borrow_mut().stored.insert(key.name(), self.shape.clone());
        let marks = Sides::from_fn(|side| Int::from(&self.to_parent(side)));
        let [payables, receivables] =
            [Payable, Receivable].map(|side| marks_key(key, side).with(&marks[side]));
        state.put(machine, &[payables, receivables, key.with(&self.seniority())])
    }

    /// Undoes [`Forest::store`]. This is free, except that a run that was resumed makes the same tour again.
    pub fn load(
        machine: &mut Oblivious<'a, '_>,
        state: &mut SecretState,
        key: Key<Vector>,
    ) -> Result<Self, Abort> {
        let graph = machine.graph;
        if let Some(shape) = graph.forests.borrow().stored.get(&key.name()) {
            return Ok(Self { graph, shape: shape.clone() });
        }
        let marks =
            Sides::from_fn(|side| state.get(marks_key(key, side), graph.accounts(side).inner()).bit(0));
        let forest = Self::new(machine, &marks, &state.get(key, &graph.firms))?;
        graph.forests.borrow_mut().stored.insert(key.name(), forest.shape.clone());
        Ok(forest)
    }

    /// Drops a stored forest, if there is one.
    pub fn remove(machine: &Oblivious, state: &mut SecretState, key: Key<Vector>) {
        machine.graph.forests.borrow_mut().stored.remove(&key.name());
        [key, marks_key(key, Payable), marks_key(key, Receivable)]
            .into_iter()
            .for_each(|key| state.remove(key));
    }
}

fn marks_key(key: Key<Vector>, side: Side) -> Key<Vector> {
    key.numbered(side as usize)
}
