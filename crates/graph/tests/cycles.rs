//! Cycles are found exactly, and no priorities make a route that is not a permutation: the clear backend
//! would refuse it.

use gridlock_book::Side::Payable;
use gridlock_circuit::{Abort, Clear, Int, Opener};
use gridlock_graph::{Oblivious, Sides, fold_links};

mod common;
use common::{graph, read, secret};

fn cycle_minima(
    machine: &mut Oblivious,
    ports: usize,
    priority: &Sides<Int>,
    values: &Int,
) -> Result<Int, Abort> {
    let [least] =
        fold_links(
            machine,
            ports,
            priority,
            std::array::from_ref(values),
            |[one], [other]| [one.min(other)],
        )?;
    Ok(least)
}

#[test]
fn any_priorities_give_a_circulation_within_the_values() {
    let (mut random, mut cleared) = (fastrand::Rng::with_seed(2), 0);
    for case in 0..150 {
        let (firms, ports) = (random.usize(1..12), 1 + case % 3);
        let mut debts = Vec::from_iter(
            (0..random.usize(..30))
                .map(|_| (random.usize(..firms), random.usize(..firms), random.i64(1..99))),
        );
        debts.sort_unstable();
        let mut backend = Clear::new(random.usize(1..4));
        let opener = &mut Opener::new(&mut backend).unwrap();
        let graph = graph(opener, firms, &debts);
        // The two ends of an arc need not agree, and most priorities are tied.
        let priority = Sides::from_fn(|side| {
            let span = graph.accounts(side).inner();
            secret(opener, span, &Vec::from_iter((0..span.len()).map(|_| random.i64(0..3))))
        });
        let capacity = graph.capacity(Payable);
        let flow = cycle_minima(&mut Oblivious::new(opener, &graph), ports, &priority, capacity).unwrap();
        let imbalance = graph.imbalance(&graph.copy_to_reverse_arcs(opener, &flow).unwrap());
        assert!(read(opener, &imbalance).iter().all(|&imbalance| imbalance == 0));
        assert!(read(opener, &(capacity - &flow)).iter().all(|&residual| residual >= 0));
        cleared += read(opener, &flow).iter().sum::<i64>();
    }
    assert!(cleared > 0);
}

#[test]
fn a_ring_of_all_firms_carries_its_least_debt_and_a_chain_nothing() {
    for (firms, is_closed) in
        [2, 4, 5, 16, 17, 64, 65, 1025].into_iter().flat_map(|firms| [(firms, true), (firms, false)])
    {
        let debt = |firm: usize| (firm, (firm + 1) % firms, 1000 + (firm as i64 * 37 + 11) % firms as i64);
        let debts = Vec::from_iter((0..firms - usize::from(!is_closed)).map(debt));
        let mut backend = Clear::new(3);
        let opener = &mut Opener::new(&mut backend).unwrap();
        let graph = graph(opener, firms, &debts);
        let priority = Sides::from_fn(|side| graph.capacity(side).clone());
        let flow =
            cycle_minima(&mut Oblivious::new(opener, &graph), 1, &priority, &priority[Payable]).unwrap();
        assert_eq!(read(opener, &flow).iter().sum::<i64>(), if is_closed { 1000 * firms as i64 } else { 0 });
    }
}
