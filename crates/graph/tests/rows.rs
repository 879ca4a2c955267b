//! Sorting a table opens only the order of shuffled rows, whatever the keys are.

use std::collections::BTreeMap;

use gridlock_circuit::{Bits, Blocks, Clear, Int, Opener, SecretState, Span};
use gridlock_graph::{Oblivious, Order, Sort};

mod common;
mod eavesdropper;
use common::{graph, read, secret};
use eavesdropper::Eavesdropper;

const ORDER: Order = Order(0);

fn sort(machine: &mut Oblivious, keys: &[Bits], values: &Int, kept: &Span) -> [Int; 2] {
    Sort::begin(machine, keys, values.bits(), kept.len()).unwrap();
    (0..Sort::levels(machine.graph(), values.span().len())).for_each(|_| Sort::advance(machine).unwrap());
    Sort::finish(machine, ORDER, kept).unwrap()
}

/// The first so many keys and rows' numbers in sorted order, and all that the sort opened.
fn sorted(keys: &[i64], kept: usize, lanes: usize, seed: u64) -> ([Vec<i64>; 2], Vec<Vec<u64>>) {
    let mut backend = Eavesdropper { clear: Clear::with_seed(lanes, seed), opened: Vec::new() };
    let opener = &mut Opener::new(&mut backend).unwrap();
    let graph = graph(opener, 1, &[]);
    let span = Span::even(lanes, keys.len());
    let keys = secret(opener, &span, keys);
    let vault = &mut SecretState::default();
    let machine = &mut Oblivious::with_vault(opener, &graph, vault);
    let result = sort(machine, keys.bits(), &Int::positions(&span), &Span::even(lanes, kept));
    let result = result.map(|values| read(opener, &values));
    backend.opened.truncate(backend.opened.len() - 2);
    (result, backend.opened)
}

/// The longest table takes several levels, of few pivots each.
#[test]
fn rows_with_equal_keys_keep_their_order_however_many_are_kept() {
    let mut random = fastrand::Rng::with_seed(1);
    for (case, len) in [1, 2, 65, 1000, 3000, 40_000].into_iter().enumerate() {
        let keys = Vec::from_iter((0..len).map(|_| random.i64(0..50)));
        let mut rows = Vec::from_iter(0..len as i64);
        rows.sort_by_key(|&row| keys[row as usize]);
        for kept in [len, 1 + len / 3, len + 70] {
            let mut expected = [rows.iter().map(|&row| keys[row as usize]).collect(), rows.clone()];
            expected.iter_mut().for_each(|column| column.resize(kept, 0));
            assert!(sorted(&keys, kept, 1 + case % 3, 0).0 == expected, "{kept} of {len} rows");
        }
    }
}

#[test]
fn the_outcomes_are_those_of_a_random_order() {
    for keys in [[3, 3, 3], [0, 1, 3], [3, 1, 0], [3, 0, 3]] {
        let mut seen = BTreeMap::new();
        (0..600).for_each(|seed| *seen.entry(sorted(&keys, 3, 1, seed).1).or_insert(0.0) += 1.0);
        let chi_squared: f64 = seen.values().map(|count: &f64| (count - 100.0).powi(2) / 100.0).sum();
        assert!(seen.len() == 6 && chi_squared < 25.0, "{keys:?}: {seen:?}");
    }
}

/// With one row, or one kept of many, some levels compare nothing.
#[test]
fn a_sort_and_its_way_back_go_on_from_any_checkpoint() {
    let small = (1..200).step_by(3).map(|rows| [rows, rows]);
    let cases = small.chain([[2, 2], [65, 135], [40_000, 1], [40_000, 30_000]]);
    cases.for_each(|[rows, kept]| sort_from_checkpoints(rows, kept));
}

/// Each call has another backend, and nothing from the call before but a checkpoint of the vault.
fn sort_from_checkpoints(rows: usize, kept: usize) {
    let mut random = fastrand::Rng::with_seed(1);
    let values = Vec::from_iter((0..rows).map(|_| random.i64(0..1000)));
    let mut expected = values.clone();
    expected.sort_unstable();
    expected.resize(kept, 0);

    let mut vault = SecretState::default();
    for call in 0.. {
        let parts = vault.ids().into_iter().map(|id| (id.clone(), vault.export(&id))).collect();
        vault = SecretState::import(vault.step, vault.catalogue(), parts).unwrap();
        let mut backend = Clear::new(1 + call as usize % 3);
        let opener = &mut Opener::new(&mut backend).unwrap();
        let graph = graph(opener, 1, &[]);
        let [all, kept] =
            [&values, &expected].map(|it| secret(opener, &Span::even(opener.lanes(), it.len()), it));
        let levels = Sort::levels(&graph, values.len());
        let machine = &mut Oblivious::with_vault(opener, &graph, &mut vault);
        if call == 0 {
            Sort::begin(machine, all.bits(), all.bits(), expected.len()).unwrap();
        } else if call <= levels {
            Sort::advance(machine).unwrap();
        } else if call == levels + 1 {
            let [keys, _] = Sort::finish(machine, ORDER, kept.span()).unwrap();
            assert!((levels > 2 || rows < 200) && read(opener, &keys) == expected);
        } else {
            let back = ORDER.undo(machine, kept.bits(), all.span()).unwrap();
            assert!(read(opener, &back) == values && vault.ids().is_empty());
            break;
        }
    }
}

/// The backend refuses a route that is no permutation. Lanes may be empty, and bits may be public.
#[test]
fn any_bits_fold_the_blocks_by_a_permutation() {
    let mut random = fastrand::Rng::with_seed(2);
    for case in 0..140 {
        let mut pieces = Vec::from_iter((0..1 + case % 4).map(|_| [0, 1, 2, 63, 64, 400][random.usize(..6)]));
        pieces[random.usize(..1 + case % 4)] += 1;
        let mut backend = Clear::new(pieces.len());
        let opener = &mut Opener::new(&mut backend).unwrap();
        let span = &Span::new(pieces);
        let graph = graph(opener, 1, &[]);
        let block_len = if case < 120 { 512 } else { 4096 };
        let blocks = Blocks::new(opener.lanes(), random.usize(1..1500) * (block_len / 512), block_len);
        let [key, starts, goes_back] = [span, blocks.span(), blocks.span()].map(|span| {
            let one_in = [2, 10, 300][random.usize(..3)];
            let bits = Vec::from_iter((0..span.len()).map(|_| i64::from(random.usize(..one_in) == 0)));
            let is_secret = Bits::constant(span, random.usize(..4) > 0);
            (secret(opener, span, &bits).bit(0) & is_secret) ^ Bits::constant(span, random.bool())
        });

        let vault = &mut SecretState::default();
        let machine = &mut Oblivious::with_vault(opener, &graph, vault);
        let [_, rows] = sort(machine, &[key], &Int::positions(span), blocks.span());
        let table = [rows.bits(), Int::positions(blocks.span()).bits()].concat();
        let folded = ORDER.fold(machine, &blocks, &starts, &goes_back, &table).unwrap();
        let (rows, places) = folded.split_at(rows.bits().len());
        let back = ORDER.undo(machine, rows, span).unwrap();
        assert!(read(opener, &back).into_iter().eq(0..span.len() as i64), "case {case}");

        let [starts, goes_back] = [starts, goes_back].map(|bits| read(opener, &Int::from(&bits)));
        let mut expected = Vec::from_iter(0..starts.len());
        expected.sort_by_cached_key(|&i| {
            (i / block_len, goes_back[i], -goes_back[i] * starts[..=i].iter().sum::<i64>())
        });
        assert!(
            read(opener, &Int::unsigned(places)).into_iter().map(|it| it as usize).eq(expected),
            "case {case}"
        );
    }
}

/// The outcomes of one sort would otherwise meet the rows of another.
#[test]
#[should_panic(expected = "another sort is under way")]
fn two_sorts_cannot_be_mixed() {
    let mut backend = Clear::new(1);
    let opener = &mut Opener::new(&mut backend).unwrap();
    let graph = graph(opener, 1, &[]);
    let vault = &mut SecretState::default();
    let machine = &mut Oblivious::with_vault(opener, &graph, vault);
    let rows = Int::positions(&Span::even(1, 5));
    (0..2).for_each(|_| Sort::begin(machine, rows.bits(), rows.bits(), 5).unwrap());
}
