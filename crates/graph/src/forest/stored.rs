//! Keeps a forest from one step to the next.
//!
//! A run finds the forest in its graph, where the solver cannot write. One that was resumed takes it from the state, and
//! puts it through the guard again if anything else has written to its parts.

use std::collections::BTreeMap;
use std::rc::Rc;

use gridlock_book::Side;
use gridlock_circuit::{Abort, Int, Key, Machine, OneHot, SecretState, Vector};

use super::parents::Parents;
use super::tour::{Tour, stops_of};
use super::{Forest, Shape};
use crate::{Oblivious, Sides};

/// The [numbers](Key::numbered) of a stored forest's parts.
const TO_PARENT: Sides<usize> = Sides([0, 1]);
const TO_CHILD: Sides<usize> = Sides([2, 3]);
const POSITIONS: usize = 4;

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
    /// Keeps the forest for later steps, under `key` and its first five [numbers](Key::numbered). Nothing else may write
    /// there: a resumed run would go on with another forest.
    pub fn store(
        &self,
        machine: &mut Oblivious,
        state: &mut SecretState,
        key: Key<Vector>,
    ) -> Result<(), Abort> {
        assert!(std::ptr::eq(self.graph, machine.graph), "this forest is on another graph");
        self.graph.forests.borrow_mut().stored.insert(key.name(), self.shape.clone());
        let mut parts = vec![(POSITIONS, self.shape.tour.positions.clone())];
        for side in Side::BOTH {
            parts.push((TO_PARENT[side], Int::from(&self.to_parent(side))));
            parts.push((TO_CHILD[side], Int::from(self.to_child(side))));
        }
        let entries = Vec::from_iter(parts.iter().map(|(number, part)| key.numbered(*number).with(part)));
        state.put_vouched(machine.opener, &entries)?;
        // This name might be that of another forest's part, so nobody vouches for it.
        state.put(machine, &[key.with(&self.seniority())])
    }

    /// Undoes [`Forest::store`]. This is free, except that a run that was resumed sets up the route of its tour again.
    pub fn load(
        machine: &mut Oblivious<'a, '_>,
        state: &mut SecretState,
        key: Key<Vector>,
    ) -> Result<Self, Abort> {
        let graph = machine.graph;
        if let Some(shape) = graph.forests.borrow().stored.get(&key.name()) {
            return Ok(Self { graph, shape: shape.clone() });
        }
        let [to_parent, to_child] =
            [TO_PARENT, TO_CHILD].map(|numbers| Sides::from_fn(|side| key.numbered(numbers[side])));
        let is_intact = (0..=POSITIONS).all(|number| state.is_vouched(key.numbered(number)));
        let mut bits = |keys: Sides<_>| {
            Sides::from_fn(|side| state.get(keys[side], graph.accounts(side).inner()).bit(0))
        };
        let to_parent = bits(to_parent);
        let forest = if is_intact {
            let marks = Sides::from_fn(|side| OneHot::new(graph.groups(side), &to_parent[side]));
            let parents = Parents::with_children(graph, marks, bits(to_child));
            let positions = state.get(key.numbered(POSITIONS), &stops_of(&graph.firms));
            let shape = Rc::new(Shape { parents, tour: Tour::again(machine.opener, positions)? });
            graph.forests.borrow_mut().all.push(shape.clone());
            Self { graph, shape }
        } else {
            Self::new(machine, &to_parent, &state.get(key, &graph.firms))?
        };
        graph.forests.borrow_mut().stored.insert(key.name(), forest.shape.clone());
        Ok(forest)
    }

    /// Drops a stored forest, if there is one.
    pub fn remove(machine: &Oblivious, state: &mut SecretState, key: Key<Vector>) {
        machine.graph.forests.borrow_mut().stored.remove(&key.name());
        state.remove(key);
        (0..=POSITIONS).for_each(|number| state.remove(key.numbered(number)));
    }
}
