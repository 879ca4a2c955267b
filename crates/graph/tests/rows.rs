//! Sorting a table opens only the order of shuffled rows, whatever the keys are.

use std::collections::BTreeMap;

use gridlock_circuit::{Clear, Opener, Span};
use gridlock_graph::{Oblivious, sort_rows};

mod common;
mod eavesdropper;
use common::{graph, read, secret};
use eavesdropper::Eavesdropper;

/// The keys and the rows' numbers in sorted order, and all that the sort opened.
fn sorted(keys: &[i64], lanes: usize, seed: u64) -> ([Vec<i64>; 2], Vec<Vec<u64>>) {
    let mut backend = Eavesdropper { clear: Clear::with_seed(lanes, seed), opened: Vec::new() };
    let opener = &mut Opener::new(&mut backend).unwrap();
    let (graph, span) = (graph(opener, 1, &[]), Span::even(lanes, keys.len()));
    let [keys, rows] =
        [keys, &Vec::from_iter(0..keys.len() as i64)].map(|values| secret(opener, &span, values));
    let (bits, [rows]) = sort_rows(&mut Oblivious::new(opener, &graph), keys.bits(), [rows]).unwrap();
    let result = [keys.with_bits(&bits), rows].map(|values| read(opener, &values));
    backend.opened.truncate(backend.opened.len() - 2);
    (result, backend.opened)
}

/// The longest table takes several levels, of few pivots each.
#[test]
fn rows_with_equal_keys_keep_their_order() {
    let mut random = fastrand::Rng::with_seed(1);
    for (case, len) in [1, 2, 65, 1000, 40_000].into_iter().enumerate() {
        let keys = Vec::from_iter((0..len).map(|_| random.i64(0..50)));
        let mut rows = Vec::from_iter(0..len);
        rows.sort_by_key(|&row| keys[row as usize]);
        let expected = [rows.iter().map(|&row| keys[row as usize]).collect(), rows];
        assert!(sorted(&keys, 1 + case % 3, 0).0 == expected, "{len} rows");
    }
}

#[test]
fn the_outcomes_are_those_of_a_random_order() {
    for keys in [[3, 3, 3], [0, 1, 3], [3, 1, 0], [3, 0, 3]] {
        let mut seen = BTreeMap::new();
        (0..600).for_each(|seed| *seen.entry(sorted(&keys, 1, seed).1).or_insert(0.0) += 1.0);
        let chi_squared: f64 = seen.values().map(|count: &f64| (count - 100.0).powi(2) / 100.0).sum();
        assert!(seen.len() == 6 && chi_squared < 25.0, "{keys:?}: {seen:?}");
    }
}
