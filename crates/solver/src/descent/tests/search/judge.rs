//! What the solver's whole circuit loses on many small economies.
//!
//! Firms that no debts connect do not affect each other. So hundreds of economies run side by side in one circuit, on the
//! schedule of one of them, which takes hardly longer than one alone.

use std::collections::BTreeMap;

use gridlock_circuit::{Clear, Coins, Opener, SecretState};
use gridlock_graph::Oblivious;
use rayon::prelude::*;

use super::super::network;
use super::cases::{Case, Loss};
use super::score::{imbalance, of_debts};
use crate::test_graphs::{graph, read};
use crate::{Next, Schedule, Solver, SolverStage};

/// One circuit takes economies with about so many debts in all.
const DEBTS_A_CIRCUIT: usize = 20_000;

/// The loss on each economy. Every result is checked to be valid.
pub fn losses(cases: &[Case], schedule: &Schedule) -> Vec<Loss> {
    let debts = cases.iter().map(|case| case.firms + case.debts.len()).sum::<usize>();
    let batches = cases.par_chunks(cases.len().div_ceil(debts.div_ceil(DEBTS_A_CIRCUIT)));
    batches.enumerate().flat_map(|(number, batch)| side_by_side(batch, schedule, number as u8).0).collect()
}

/// The layers of each phase, for one economy.
pub fn layers(case: &Case, schedule: &Schedule) -> BTreeMap<&'static str, u64> {
    side_by_side(std::slice::from_ref(case), schedule, 0).1
}

fn side_by_side(cases: &[Case], schedule: &Schedule, coins: u8) -> (Vec<Loss>, BTreeMap<&'static str, u64>) {
    let (mut firms, mut debts) = (0, Vec::new());
    for case in cases {
        debts.extend(case.debts.iter().map(|&(from, to, cents)| (firms + from, firms + to, cents)));
        firms += case.firms;
    }
    // A debt that lies on no circle makes the numbers as wide as a run's.
    debts.push((firms, firms + 1, super::WIDEST_DEBT));
    firms += 2;

    let mut backend = Clear::new(1);
    let opener = &mut Opener::new(&mut backend).unwrap();
    let graph = &graph(opener, firms, &debts);
    let [state, vault] = &mut [(); 2].map(|()| SecretState::default());
    let mut layers = BTreeMap::new();
    let mut stage = SolverStage::FIRST;
    let flow = loop {
        state.step += 1;
        let machine = &mut Oblivious::with_vault(opener, graph, vault);
        let mut solver = Solver { machine, state, graph, schedule, coins: Coins { seed: [coins; 32] } };
        let before = solver.machine.tally().layers;
        let next = solver.step(stage).unwrap();
        *layers.entry(stage.name()).or_default() += solver.machine.tally().layers - before;
        match next {
            Next::Continue(next) => stage = next,
            _ => break solver.flow(),
        }
    };

    let (network, flow) = (&network(firms, &debts), read(opener, &flow));
    assert_eq!(imbalance(network, &flow), 0);
    assert!(flow.iter().zip(&network.capacity).all(|(flow, &capacity)| (0..=capacity).contains(flow)));
    let mut flow = &of_debts(network, &flow)[..];
    let loss = |case: &Case| case.loss(flow.split_off(..case.debts.len()).unwrap(), 0);
    (cases.iter().map(loss).collect(), layers)
}

/// For all economies and for those of each name: how many there are, how many are inexact, and the worst losses.
pub fn table(cases: &[Case], losses: &[Loss]) -> String {
    let mut by_name = BTreeMap::<_, Vec<Loss>>::new();
    for (case, &loss) in cases.iter().zip(losses) {
        ["all", &case.name].into_iter().for_each(|name| by_name.entry(name).or_default().push(loss));
    }
    let row = |(name, losses): (&str, Vec<Loss>)| {
        let over = |share: f64| losses.iter().filter(|loss| loss.of_all > share).count();
        let worst = |of: fn(&Loss) -> f64| losses.iter().map(of).fold(0.0, f64::max);
        let [of_all, of_honest] = [worst(|loss| loss.of_all), worst(|loss| loss.of_honest)];
        format!(
            "| {name} | {} | {} | {} | {of_all:.1e} | {of_honest:.1e} |\n",
            losses.len(),
            over(0.0),
            over(1e-5)
        )
    };
    "| Economies | Count | Inexact | Lose over 1e-5 | Worst loss | Honest firms' worst |\n".to_owned()
        + &String::from_iter(by_name.into_iter().map(row))
}

#[test]
fn small_nights_of_every_kind_are_short_and_nearly_always_exact() {
    for (firms, most_layers) in [(6, 10_500), (12, 13_500)] {
        let cases = Vec::from_iter((0..800).map(|seed| Case::made_up(firms, super::HELD_OUT + seed, &[])));
        let schedule = &Schedule::fixed(crate::Census { firms, accounts: firms * firms });
        let losses = losses(&cases, schedule);
        let inexact = losses.iter().filter(|loss| loss.of_all > 0.0).count();
        let is_near = losses.iter().all(|loss| loss.of_all <= 1e-5 && loss.of_honest <= 1e-2);
        assert!(inexact <= 4 && is_near, "{firms} firms:\n{}", table(&cases, &losses));
        assert!(layers(&cases[0], schedule).values().sum::<u64>() <= most_layers);
    }
}
