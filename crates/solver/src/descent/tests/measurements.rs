//! Measurements on an economy of any size, for changes to the schedule. `docs/descent.md` says how to run them.

use std::collections::BTreeMap;

use gridlock_circuit::Tally;

use super::super::DescentSchedule;
use super::super::schedule::{CAPACITY_BITS, FLOW_FRACTION};
use super::plain_trees::PlainTrees;
use super::{Debts, descended, model, network, schedule};

/// The firms and accounts of the file that `ECONOMY` names, as `gridlock generate` writes it.
fn economy() -> (usize, Debts) {
    let text = std::fs::read_to_string(std::env::var("ECONOMY").expect("ECONOMY names a file")).unwrap();
    let mut numbers = BTreeMap::new();
    let mut accounts = BTreeMap::new();
    for line in text.lines().skip(1) {
        let fields = Vec::from_iter(line.split(','));
        let ends = [fields[1], fields[2]].map(|firm| {
            let next = numbers.len();
            *numbers.entry(firm).or_insert(next)
        });
        *accounts.entry(ends).or_insert(0) += fields[3].parse::<i64>().unwrap();
    }
    (numbers.len(), accounts.into_iter().map(|([debtor, creditor], sum)| (debtor, creditor, sum)).collect())
}

#[test]
#[ignore = "a measurement on the economy that ECONOMY names"]
fn how_near_the_model_comes() {
    let (firms, debts) = economy();
    let network = &network(firms, &debts);
    let schedule = &schedule(firms, &debts);
    let mut outcome = model::descend(
        network,
        schedule,
        CAPACITY_BITS + FLOW_FRACTION,
        &mut PlainTrees::new(network, schedule, 0),
    );
    model::settle(network, &mut outcome);
    let imbalance = network.imbalance(outcome.flow.iter().copied());
    println!("total: {} cents", outcome.flow.iter().sum::<i64>());
    println!(
        "imbalance that the tree cannot carry: {} cents",
        imbalance.iter().map(|sum| sum.abs()).sum::<i64>()
    );
}

#[test]
#[ignore = "a measurement on the economy that ECONOMY names"]
fn what_each_stage_costs() {
    let (firms, mut debts) = economy();
    // A run's capacities are as wide as its largest book could make them.
    debts[0].2 = 1 << (CAPACITY_BITS - 1);
    let schedule = DescentSchedule { steps: 3, ..schedule(firms, &debts) };
    println!("{firms} firms, {} accounts", debts.len() + firms);
    for (stage, cost) in descended(firms, &debts, &schedule, 20).stages {
        let Tally { products, layers, .. } = cost;
        let work = stage.work;
        let mend = stage.mend(&schedule).map(|(_, stage)| stage);
        println!(
            "{work:?} beside {mend:?}: {} gates, {products} products, {layers} layers",
            cost.and_gates()
        );
    }
}
