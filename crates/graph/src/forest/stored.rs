//! Keeps a forest from one step to the next.
//!
//! A run finds the forest in its graph, and one that was resumed in the [vault](Oblivious::with_vault). The solver can write
//! to neither, so only what has passed a guard comes back.

use std::collections::BTreeMap;
use std::rc::Rc;

use gridlock_book::Side;
use gridlock_circuit::{Abort, Int, Key, Machine, OneHot, Vector};

use super::parents::Parents;
use super::tour::{Names, Tour, stops_of};
use super::{Forest, Shape};
use crate::{Oblivious, Sides};

// All of these are numbered by the [`ForestKey`].
const TO_PARENT: Sides<Key<Vector>> =
    Sides([Key::new("forest: payables to parents"), Key::new("forest: receivables to parents")]);
const TO_CHILD: Sides<Key<Vector>> =
    Sides([Key::new("forest: payables to children"), Key::new("forest: receivables to children")]);
const POSITIONS: Key<Vector> = Key::new("forest: positions");

/// Names a stored forest.
#[derive(Clone, Copy)]
pub struct ForestKey(pub usize);

/// What forests leave in the backend from one step to the next. A checkpoint holds none of it.
#[derive(Default)]
pub struct ForestCache {
    stored: BTreeMap<usize, Rc<Shape>>,
    pub(super) all: Vec<Rc<Shape>>,
    /// In a small night, each tour leaves fresh names for the next.
    pub(super) spare_names: Option<Names>,
}

impl ForestCache {
    /// Frees the routes of the forests that are no longer in use.
    pub(super) fn release(&mut self, machine: &mut Machine) -> Result<(), Abort> {
        let mut unused = self.all.extract_if(.., |shape| Rc::strong_count(shape) == 1);
        unused.try_for_each(|shape| shape.tour.forget(machine))
    }

    pub fn forget(self, machine: &mut Machine) -> Result<(), Abort> {
        self.spare_names.map(|names| names.forget(machine)).transpose()?;
        self.all.iter().try_for_each(|shape| shape.tour.forget(machine))
    }
}

impl<'a> Forest<'a> {
    /// Keeps the forest for later steps, in place of any other of this key.
    pub fn store(&self, machine: &mut Oblivious, ForestKey(number): ForestKey) -> Result<(), Abort> {
        assert!(std::ptr::eq(self.graph, machine.graph), "this forest is on another graph");
        self.graph.forests.borrow_mut().stored.insert(number, self.shape.clone());
        let mut parts = vec![(POSITIONS, self.shape.tour.positions.clone())];
        for side in Side::BOTH {
            parts.push((TO_PARENT[side], Int::from(&self.to_parent(side))));
            parts.push((TO_CHILD[side], Int::from(self.to_child(side))));
        }
        let (opener, vault) = machine.opener_and_vault();
        vault.put(opener, &Vec::from_iter(parts.iter().map(|(key, part)| key.numbered(number).with(part))))
    }

    /// Undoes [`Forest::store`]. This is free, except that a run that was resumed sets up the route of its tour again.
    pub fn load(machine: &mut Oblivious<'a, '_>, ForestKey(number): ForestKey) -> Result<Self, Abort> {
        let graph = machine.graph;
        if let Some(shape) = graph.forests.borrow().stored.get(&number) {
            return Ok(Self { graph, shape: shape.clone() });
        }
        let (opener, vault) = machine.opener_and_vault();
        let [to_parent, to_child] = [TO_PARENT, TO_CHILD].map(|keys| {
            Sides::from_fn(|side| vault.get(keys[side].numbered(number), graph.accounts(side).inner()).bit(0))
        });
        let marks = Sides::from_fn(|side| OneHot::new(graph.groups(side), &to_parent[side]));
        let parents = Parents::with_children(graph, marks, to_child);
        let positions = vault.get(POSITIONS.numbered(number), &stops_of(&graph.firms));
        let shape = Rc::new(Shape { parents, tour: Tour::again(opener, positions)? });
        let mut cache = graph.forests.borrow_mut();
        cache.all.push(shape.clone());
        cache.stored.insert(number, shape.clone());
        Ok(Self { graph, shape })
    }

    /// Drops a stored forest, if there is one.
    pub fn remove(machine: &mut Oblivious, ForestKey(number): ForestKey) {
        machine.graph.forests.borrow_mut().stored.remove(&number);
        let (_, vault) = machine.opener_and_vault();
        for key in TO_PARENT.0.into_iter().chain(TO_CHILD.0).chain([POSITIONS]) {
            vault.remove(key.numbered(number));
        }
    }
}
