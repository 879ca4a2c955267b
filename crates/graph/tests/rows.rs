//! Sorting a table opens only the order of shuffled rows, whatever the keys are.

use std::collections::BTreeMap;

use gridlock_circuit::{Bits, Clear, Int, Key, Opener, SecretState, Span, Vector};
use gridlock_graph::{Oblivious, Order};

mod common;
mod eavesdropper;
use common::{graph, read, secret};
use eavesdropper::Eavesdropper;

const KEY: Key<Vector> = Key::new("order");

/// The keys and the rows' numbers in sorted order, and all that the sort opened.
fn sorted(keys: &[i64], lanes: usize, seed: u64) -> ([Vec<i64>; 2], Vec<Vec<u64>>) {
    let mut backend = Eavesdropper { clear: Clear::with_seed(lanes, seed), opened: Vec::new() };
    let opener = &mut Opener::new(&mut backend).unwrap();
    let (graph, span) = (graph(opener, 1, &[]), Span::even(lanes, keys.len()));
    let [keys, rows] =
        [keys, &Vec::from_iter(0..keys.len() as i64)].map(|values| secret(opener, &span, values));
    let (_, bits, moved) =
        Order::by_key(&mut Oblivious::new(opener, &graph), keys.bits(), rows.bits()).unwrap();
    let result = [keys.with_bits(&bits), rows.with_bits(&moved)].map(|values| read(opener, &values));
    backend.opened.truncate(backend.opened.len() - 2);
    (result, backend.opened)
}

/// The longest table takes several levels, of few pivots each.
#[test]
fn rows_with_equal_keys_keep_their_order() {
    let mut random = fastrand::Rng::with_seed(1);
    for (case, len) in [1, 2, 65, 1000, 3000, 40_000].into_iter().enumerate() {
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

/// An order that is stored without the graph is one after a resumption.
#[test]
fn a_stored_order_takes_the_rows_back() {
    let mut random = fastrand::Rng::with_seed(1);
    for case in 0..60 {
        let mut backend = Clear::new(1 + case % 3);
        let opener = &mut Opener::new(&mut backend).unwrap();
        let span = Span::even(opener.lanes(), random.usize(2..200));
        let values = Vec::from_iter((0..span.len()).map(|_| random.i64(0..100)));
        let keys = secret(opener, &span, &values);
        let state = &mut SecretState::default();
        let graphs = [(); 2].map(|()| graph(opener, 1, &[]));

        let machine = &mut Oblivious::new(opener, &graphs[0]);
        let (order, sorted, _) = Order::by_key(machine, keys.bits(), &[]).unwrap();
        order.store(machine, state, KEY).unwrap();
        let machine = &mut Oblivious::new(opener, &graphs[case % 2]);
        let order = Order::take(machine, state, KEY, &span).unwrap();
        let back = order.undo(machine, &Int::unsigned(&sorted), &span).unwrap();
        assert_eq!(read(opener, &back), values);
    }
}

fn is_permutation(mut rows: Vec<i64>) -> bool {
    rows.sort_unstable();
    rows.iter().copied().eq(0..rows.len() as i64)
}

/// The backend refuses a route that is no permutation.
/// Lanes may be empty, bits may be public, and the state may hold anything where an order is expected.
#[test]
fn odd_spans_and_a_forged_state_still_give_permutations() {
    let mut random = fastrand::Rng::with_seed(2);
    for case in 0..300 {
        let mut pieces = Vec::from_iter((0..1 + case % 4).map(|_| [0, 1, 2, 63, 64, 65][random.usize(..6)]));
        pieces[random.usize(..1 + case % 4)] += 1;
        let mut backend = Clear::new(pieces.len());
        let (opener, span) = (&mut Opener::new(&mut backend).unwrap(), &Span::new(pieces));
        let graph = graph(opener, 1, &[]);
        let forged = secret(opener, span, &Vec::from_iter((0..span.len()).map(|_| random.i64(0..4))));
        let keys = [0, 1].map(|i| match random.usize(..4) {
            kind @ ..2 => Bits::constant(span, kind == 1),
            _ => forged.bit(i),
        });

        let (machine, state) = (&mut Oblivious::new(opener, &graph), &mut SecretState::default());
        let (sorting, ..) = Order::by_key(machine, &keys, &[]).unwrap();
        state.put(machine, &[KEY.with(&forged)]).unwrap();
        let taken = Order::take(machine, state, KEY, span).unwrap();
        for rows in [sorting, taken].map(|order| order.undo(machine, &Int::positions(span), span).unwrap()) {
            assert!(is_permutation(read(opener, &rows)), "case {case}");
        }
    }
}
