//! What a tour opens is exactly uniform: over all ways to name its stops, every table comes up once.

use std::collections::BTreeSet;

use gridlock_circuit::{Column, Lane, PermutationQueue, RouteId, Ways};

use super::*;

/// A clear backend whose random routes are dictated.
struct Scripted {
    inner: Eavesdropper,
    orders: Vec<[usize; 4]>,
}

impl Backend for Scripted {
    fn planes(&self) -> usize {
        1
    }
    fn engines(&mut self) -> (Vec<&mut dyn Lane>, &mut dyn PermutationQueue) {
        self.inner.engines()
    }
    fn shuffle(&mut self, _: Vec<Column>) -> Result<Vec<Column>, Abort> {
        unreachable!("a forest shuffles nothing")
    }
    fn random_route(&mut self, _: usize) -> Result<RouteId, Abort> {
        let names = self.orders.remove(0);
        self.inner.route(
            [0, 1].map(|bit| names.iter().map(|name| name >> bit & 1 == 1).collect()).into(),
            Ways::Both,
        )
    }
    fn aim(&mut self, route: RouteId, onward: &[u32]) -> Result<(), Abort> {
        self.inner.aim(route, onward)
    }
    fn route(&mut self, destination: Vec<Column>, ways: Ways) -> Result<RouteId, Abort> {
        self.inner.route(destination, ways)
    }
    fn forget(&mut self, route: RouteId) {
        self.inner.forget(route);
    }
    fn open(&mut self, column: &Column) -> Result<Vec<u64>, Abort> {
        self.inner.open(column)
    }
    fn coin(&mut self) -> Result<[u8; 32], Abort> {
        unreachable!("a forest tosses no coin")
    }
}

#[test]
fn all_forests_on_two_firms_open_the_same_tables_once_each() {
    let lists = (0..256).map(|number| [0, 2, 4, 6].map(|shift| number >> shift & 3));
    let orders = Vec::from_iter(lists.filter(|list| (0..4).all(|row| list.contains(&row))));
    let case = |marks: [bool; 2], height: [i64; 2]| Case {
        accounts: Sides([vec![1, 1], vec![1, 1]]),
        reverse: vec![1, 0],
        candidates: Sides([marks.into(), vec![false; 2]]),
        height: height.into(),
    };
    let old = case([true, false], [0, 1]);
    let turned = Case { candidates: Sides([vec![false; 2], vec![false, true]]), ..old.clone() };
    let cases = [case([false, false], [0, 0]), old.clone(), case([true, true], [1, 0]), turned];

    let mut all = Vec::new();
    for (case, is_from_old) in cases.iter().flat_map(|case| [(case, false), (case, true)]) {
        let mut tables = BTreeSet::new();
        for &names in &orders {
            let inner = Eavesdropper { clear: Clear::new(1), opened: Vec::new() };
            let mut backend = Scripted { inner, orders: vec![orders[0], names] };
            let opener = &mut Opener::new(&mut backend).unwrap();
            let graph = case.graph(opener).unwrap();
            let machine = &mut Oblivious::new(opener, &graph);
            let before = old.forest(machine).unwrap();
            match is_from_old {
                true => case.plan(machine, &before).unwrap().tour(machine).unwrap(),
                false => case.forest(machine).unwrap(),
            };
            assert!(backend.orders.is_empty() && backend.inner.opened.len() == 2);
            tables.insert(backend.inner.opened.remove(1));
        }
        all.push(tables);
    }
    assert!(all[0].len() == 24 && all.iter().all(|tables| *tables == all[0]));
}
