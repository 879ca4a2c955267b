//! Sorting a table opens only the order of shuffled rows, whatever the keys are.

use std::collections::BTreeMap;

use gridlock_circuit::{Bits, Clear, Int, Key, Opener, SecretState, Span, Vector};
use gridlock_graph::{Oblivious, Order};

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

/// The backend refuses a route that is no permutation. An order that is stored without the graph is one after a resumption.
#[test]
fn any_bits_pack_rows_in_an_order_that_can_be_undone() {
    const KEY: Key<Vector> = Key::new("order");
    let mut random = fastrand::Rng::with_seed(1);
    for case in 0..200 {
        let (rows, mut backend) = (random.usize(2..200), Clear::new(1 + case % 3));
        let (len, opener) = (random.usize(1..=rows), &mut Opener::new(&mut backend).unwrap());
        let [span, front] = [rows, len].map(|len| Span::even(opener.lanes(), len));
        let flags = Vec::from_iter((0..rows).map(|row| if row == 0 { 3 } else { random.i64(0..4) }));
        let (bits, state) = (secret(opener, &span, &flags), &mut SecretState::default());
        let graphs = [(); 2].map(|()| graph(opener, 1, &[]));

        let machine = &mut Oblivious::new(opener, &graphs[0]);
        let (order, is_packed) = Order::packing(machine, &bits.bit(0), &bits.bit(1), len).unwrap();
        let packed = order.apply(machine, &Int::positions(&span).plus(1).when(&is_packed), &front).unwrap();
        order.store(machine, state, KEY).unwrap();
        let machine = &mut Oblivious::new(opener, &graphs[case % 2]);
        let back =
            Order::take_packing(machine, state, KEY, &span).unwrap().undo(machine, &packed, &span).unwrap();

        let (mut expected, mut free) = ([vec![0; len], vec![0; rows]], 0..len);
        for row in (0..rows).filter(|&row| flags[row] & 1 == 1).take(len) {
            let place = if flags[row] == 3 { free.next_back() } else { free.next() };
            (expected[0][place.unwrap()], expected[1][row]) = (row as i64 + 1, row as i64 + 1);
        }
        assert_eq!([packed, back].map(|values| read(opener, &values)), expected);
    }
}

/// The rows in the order of an `order` that covers them all.
fn moved(machine: &mut Oblivious, order: &Order, span: &Span) -> Int {
    order.apply(machine, &Int::positions(span), span).unwrap()
}

fn is_permutation(mut rows: Vec<i64>) -> bool {
    rows.sort_unstable();
    rows.iter().copied().eq(0..rows.len() as i64)
}

/// Lanes may be empty, bits may be public, and the state may hold anything where an order is expected.
#[test]
fn odd_spans_and_a_forged_state_still_give_permutations() {
    const KEY: Key<Vector> = Key::new("order");
    let mut random = fastrand::Rng::with_seed(2);
    for case in 0..300 {
        let mut pieces = Vec::from_iter((0..1 + case % 4).map(|_| [0, 1, 2, 63, 64, 65][random.usize(..6)]));
        pieces[random.usize(..1 + case % 4)] += 1;
        let mut backend = Clear::new(pieces.len());
        let (opener, span) = (&mut Opener::new(&mut backend).unwrap(), &Span::new(pieces));
        let graph = graph(opener, 1, &[]);
        let forged = secret(opener, span, &Vec::from_iter((0..span.len()).map(|_| random.i64(0..4))));
        let [chosen, backwards] = [0, 1].map(|i| match random.usize(..4) {
            kind @ ..2 => Bits::constant(span, kind == 1),
            _ => forged.bit(i),
        });

        let (machine, state) = (&mut Oblivious::new(opener, &graph), &mut SecretState::default());
        let (packing, _) =
            Order::packing(machine, &chosen, &backwards, random.usize(1..=span.len())).unwrap();
        state.put(machine, &[KEY.with(&forged)]).unwrap();
        let take = [Order::take_packing, Order::take_sorting][random.usize(..2)];
        let taken = take(machine, state, KEY, span).unwrap();
        for rows in [packing, taken].map(|order| moved(machine, &order, span)) {
            assert!(is_permutation(read(opener, &rows)), "case {case}");
        }
    }
}
