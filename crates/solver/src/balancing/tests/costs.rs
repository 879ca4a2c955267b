//! A measurement of all the solver but its descent, for changes to the schedule. `docs/balancing.md` says how to run it.

use std::collections::BTreeMap;

use gridlock_book::Side::Payable;
use gridlock_circuit::{Clear, Int, Opener, SecretState};
use gridlock_graph::Oblivious;

use super::{COINS, Case};
use crate::solves::{PRICE, ROUGH};
use crate::{Census, Next, Schedule, Solver, SolverStage};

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

    let schedule = &Schedule::fixed(Census { firms, accounts });
    let mut backend = Clear::new(if firms > 10_000 { 20 } else { 1 });
    let opener = &mut Opener::new(&mut backend).unwrap();
    let graph = &case.graph(opener);
    let mut state = SecretState::default();
    let mut sums = BTreeMap::new();
    let mut next = Next::Continue(SolverStage::FIRST);
    while let Next::Continue(mut stage) = next {
        if let SolverStage::Descend { solve, .. } = stage {
            stage = SolverStage::Balance {
                solve,
                stage: state.lend(|state, vault| case.begin(opener, [state, vault], graph)),
            };
            let price = Int::constant(&graph.firms, 0);
            let parts = [ROUGH.with(graph.capacity(Payable)), PRICE.with(&price)];
            state.lend(|state, _| state.put(opener, &parts).unwrap());
        }
        let before = opener.tally();
        next = state.lend(|state, vault| {
            let machine = &mut Oblivious::with_vault(opener, graph, vault);
            Solver { machine, state, graph, schedule, coins: COINS }.step(stage).unwrap()
        });
        let cost = [opener.tally().and_gates() - before.and_gates(), opener.tally().layers - before.layers];
        let name = match stage {
            SolverStage::Balance { stage, .. } => format!("{stage:?}"),
            _ => stage.name().to_owned(),
        };
        println!("{name}: {:.2e} gates, {} layers", cost[0] as f64, cost[1]);
        let kind = name.trim_start_matches("Split(").split([' ', '(']).next().unwrap();
        for kind in [kind, "All"] {
            let sum = sums.entry(kind.to_owned()).or_insert([0; 2]);
            *sum = [sum[0] + cost[0], sum[1] + cost[1]];
        }
    }
    sums.iter()
        .for_each(|(kind, [gates, layers])| println!("{kind}: {:.3e} gates, {layers} layers", *gates as f64));
}
