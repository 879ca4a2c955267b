//! Reductions within cells agree with plain loops.

use gridlock_book::Side::Payable;
use gridlock_circuit::{Clear, Int, Opener, Reduction, Span};
use gridlock_graph::{Oblivious, Partition};

mod common;
mod eavesdropper;
use common::{graph, read, secret};
use eavesdropper::Eavesdropper;

#[test]
fn reductions_agree_with_plain_loops() {
    let mut random = fastrand::Rng::with_seed(1);
    for (lanes, firms, cells) in
        [(1, 1, 2), (1, 2, 2), (2, 37, 5), (3, 130, 200), (7, 700, 3), (5, 3000, 90), (2, 99, 1)]
    {
        let labels: Vec<i64> = (0..firms).map(|_| random.i64(0..cells)).collect();
        let values: Vec<i64> = (0..firms).map(|_| random.i64(0..1000)).collect();
        let mut backend = Clear::with_seed(lanes, random.u64(..));
        let opener = &mut Opener::new(&mut backend).unwrap();
        let graph = graph(opener, firms, &[]);
        let span = graph.accounts(Payable).outer();
        let (label, value) = (secret(opener, span, &labels), secret(opener, span, &values));

        let machine = &mut Oblivious::new(opener, &graph);
        let partition = Partition::by_label(machine, &label).unwrap();
        let results = [
            partition.sums(machine, &[value.clone(), value.plus(-500)]).unwrap().remove(1),
            partition.union(machine, &value).unwrap(),
            partition.max(machine, &value).unwrap(),
            partition.xor(machine, &value).unwrap(),
            partition.prefix_sums(machine, &value.plus(-500)).unwrap(),
            Int::from(&partition.first(machine, &value.bit(0)).unwrap()),
        ];
        let results = results.map(|result| read(opener, &result));
        for firm in 0..firms {
            let among =
                |end: usize| (0..end).filter(|&other| labels[other] == labels[firm]).map(|i| values[i]);
            let expected = [
                among(firms).map(|value| value - 500).sum(),
                among(firms).fold(0, |all, value| all | value),
                among(firms).max().unwrap(),
                among(firms).fold(0, |all, value| all ^ value),
                among(firm).map(|value| value - 500).sum(),
                i64::from(values[firm] % 2 == 1 && among(firm).all(|value| value % 2 == 0)),
            ];
            assert_eq!(results.each_ref().map(|result| result[firm]), expected, "firm {firm} of {firms}");
        }
    }
}

#[test]
#[ignore = "prints the counted cost at 400,000 firms"]
fn cost() {
    let mut backend = Clear::new(20);
    let opener = &mut Opener::new(&mut backend).unwrap();
    let (graph, span) = (graph(opener, 1, &[]), Span::even(20, 400_000));
    let label = secret(opener, &span, &Vec::from_iter((0..400_000).map(|firm| firm * 7919 % 400_000)));
    let machine = &mut Oblivious::new(opener, &graph);
    let mut last = machine.tally();
    let mut print = |machine: &Oblivious, name: &str| {
        let now = machine.tally();
        println!(
            "{name}: {} layers, {} ANDs a firm",
            now.layers - last.layers,
            (now.and_gates() - last.and_gates()) / 400_000
        );
        last = now;
    };
    let partition = Partition::by_label(machine, &label).unwrap();
    print(machine, "sort");
    for how in [Reduction::Sum, Reduction::Union, Reduction::Max, Reduction::Xor] {
        for width in [1, 19, 38] {
            let values = Int::unsigned(&[label.bits(), label.bits()].concat()[..width]);
            let result = partition.reduce(machine, &[(how, values)]).unwrap().remove(0);
            machine.evaluate(result.bits()).unwrap();
            print(machine, &format!("{how:?} of {width} bits"));
        }
    }
}

/// With the firm's number left out of the key, equal labels would always compare alike.
#[test]
fn the_sorts_outcomes_are_those_of_a_random_order() {
    for labels in [[3, 3, 3], [0, 1, 3], [3, 1, 0], [3, 0, 3]] {
        let mut seen = std::collections::BTreeMap::new();
        for seed in 0..600 {
            let mut backend = Eavesdropper { clear: Clear::with_seed(1, seed), opened: Vec::new() };
            let opener = &mut Opener::new(&mut backend).unwrap();
            let graph = graph(opener, 3, &[]);
            let label = secret(opener, &graph.firms, &labels);
            Partition::by_label(&mut Oblivious::new(opener, &graph), &label).unwrap();
            *seen.entry(backend.opened).or_insert(0.0) += 1.0;
        }
        let chi_squared: f64 = seen.values().map(|count: &f64| (count - 100.0).powi(2) / 100.0).sum();
        assert!(seen.len() == 6 && chi_squared < 25.0, "{labels:?}: {seen:?}");
    }
}
