//! Cycles are found exactly, and no priorities make a route that is not a permutation: the clear backend
//! would refuse it.

use gridlock_book::Side::Payable;
use gridlock_circuit::{Clear, Int, Opener, SecretState};
use gridlock_graph::{Graph, Links, Oblivious, Sides};

mod common;
use common::{graph, read, secret};

fn cycle_minima(opener: &mut Opener, graph: &Graph, priority: &Sides<Int>) -> Int {
    let vault = &mut SecretState::default();
    let machine = &mut Oblivious::with_vault(opener, graph, vault);
    let values = [graph.capacity(Payable).clone()];
    let [least] = Links::fold(machine, priority, &values, |[one], [other]| [one.min(other)]).unwrap();
    least
}

#[test]
fn any_priorities_give_a_circulation_within_the_values() {
    let (mut random, mut cleared) = (fastrand::Rng::with_seed(2), 0);
    for _ in 0..150 {
        let firms = random.usize(1..12);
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
        let flow = cycle_minima(opener, &graph, &priority);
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
        let flow = cycle_minima(opener, &graph, &priority);
        assert_eq!(read(opener, &flow).iter().sum::<i64>(), if is_closed { 1000 * firms as i64 } else { 0 });
    }
}
