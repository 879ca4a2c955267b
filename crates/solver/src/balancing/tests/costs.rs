//! A measurement for changes to the schedule. `docs/balancing.md` says how to run it.

use std::collections::BTreeMap;

use gridlock_circuit::{Clear, Opener};
use gridlock_graph::Oblivious;

use super::{Balancing, COINS, Case};

/// Costs depend only on the shape: so many firms and accounts, of which the largest firm has a hundredth.
#[test]
#[ignore = "a measurement on so many FIRMS and ACCOUNTS"]
fn what_each_stage_costs() {
    let [firms, accounts] =
        ["FIRMS", "ACCOUNTS"].map(|name| std::env::var(name).expect(name).parse::<usize>().unwrap());
    let (mut case, mut random) =
        (Case { price: vec![0; firms], ..Case::default() }, fastrand::Rng::with_seed(1));
    let mut firm = || (random.f64().powi(3) * firms as f64) as usize * 7919 % firms;
    let most = (accounts as i64 / 50) << gridlock_book::AMOUNT_BITS;
    case.debts = (firms..accounts).map(|_| (firm(), firm(), most)).collect();
    case.flow = vec![most / 2; case.debts.len()];

    let (mut backend, schedule) = (Clear::new(20), &case.schedule());
    let opener = &mut Opener::new(&mut backend).unwrap();
    let graph = &case.graph(opener);
    let (mut state, first) = case.begin(opener, graph);
    let (mut next, mut sums) = (Some(first), BTreeMap::new());
    while let Some(stage) = next {
        let (before, machine) = (opener.tally(), &mut Oblivious::new(opener, graph));
        next = Balancing { machine, state: &mut state, graph, schedule, coins: COINS }.step(stage).unwrap();
        let cost = [opener.tally().and_gates() - before.and_gates(), opener.tally().layers - before.layers];
        let name = format!("{stage:?}");
        println!("{name}: {} gates, {} layers", cost[0], cost[1]);
        let kind = name.trim_start_matches("Split(").split([' ', '(']).next().unwrap();
        for kind in [kind, "All"] {
            let sum = sums.entry(kind.to_owned()).or_insert([0; 2]);
            *sum = [sum[0] + cost[0], sum[1] + cost[1]];
        }
    }
    sums.iter()
        .for_each(|(kind, [gates, layers])| println!("{kind}: {:.3e} gates, {layers} layers", *gates as f64));
}
