//! Small graphs in the clear.

use gridlock_circuit::{Int, Leak, Opener, Segments, Span};
use gridlock_graph::{Graph, Sides};

/// Numbers that are not negative, and that the circuit takes for secret.
pub fn secret(opener: &mut Opener, span: &Span, values: &[i64]) -> Int {
    let most = values.iter().copied().max().unwrap_or(0);
    let public = Int::public(span, 0..=most.into(), |i| values.get(i).copied().unwrap_or(0));
    public.with_bits(&opener.regroup(public.bits(), 0, span).unwrap())
}

pub fn read(opener: &mut Opener, values: &Int) -> Vec<i64> {
    let mut numbers = vec![0; values.span().len()];
    for digit in 0..64 {
        let bits = opener.open(&values.bit(digit), Leak::Optimality).unwrap();
        numbers.iter_mut().zip(bits).for_each(|(number, bit)| *number |= i64::from(bit) << digit);
    }
    numbers
}

/// The graph of some `(debtor, creditor, capacity)`, which are in ascending order. After its own, each firm
/// has one payable and one receivable account of padding, and those are paired off backwards.
pub fn graph(opener: &mut Opener, firms: usize, debts: &[(usize, usize, i64)]) -> Graph {
    let padding = (0..firms).map(|firm| (firm, firms - 1 - firm, 0));
    let arcs: Vec<_> = debts.iter().copied().chain(padding).collect();
    let owner = |side: usize, arc: usize| [arcs[arc].0, arcs[arc].1][side];
    let orders = Sides::from_fn(|side| {
        let mut order: Vec<usize> = (0..arcs.len()).collect();
        order.sort_by_key(|&arc| owner(side as usize, arc));
        order
    });
    let lanes = opener.lanes();
    let accounts = Sides::from_fn(|side| {
        let mut lengths = vec![0; firms];
        (0..arcs.len()).for_each(|arc| lengths[owner(side as usize, arc)] += 1);
        let lane = |lane: usize| lengths[lane * firms / lanes..(lane + 1) * firms / lanes].to_vec();
        Segments::new((0..lanes).map(lane).collect())
    });
    let capacity = Sides::from_fn(|side| {
        secret(opener, accounts[side].inner(), &Vec::from_iter(orders[side].iter().map(|&arc| arcs[arc].2)))
    });
    let to_reverse = Sides::from_fn(|side| {
        let other = gridlock_graph::opposite(side);
        let mut places = vec![0; arcs.len()];
        orders[other].iter().zip(0..).for_each(|(&arc, place)| places[arc] = place);
        let places = Vec::from_iter(orders[side].iter().map(|&arc| places[arc]));
        let places = secret(opener, accounts[side].inner(), &places);
        opener.route(&places, accounts[other].inner(), Leak::ShuffledPermutation).unwrap()
    });
    Graph::new(accounts, capacity, to_reverse)
}
