//! The circuit against a model on plain integers, and what the descent leaves against the optimum.

mod measurements;
mod model;
mod plain_trees;
mod quality;
mod search;

use gridlock_book::Side::Payable;
use gridlock_circuit::{Clear, Coins, Int, Opener, SecretState, Tally};
use gridlock_graph::{Graph, Oblivious};

use self::model::{Network, Outcome, PlainTree, Trees};
use super::point::flow_bits;
use super::{Descent, DescentSchedule, DescentStage};
use crate::Census;
use crate::test_graphs::{graph, read, secret};
use crate::tree::{MEND_WEIGHTS, Mend, Probe, Tree};

/// `(debtor, creditor, capacity)`, in ascending order.
type Debts = Vec<(usize, usize, i64)>;

const COINS: Coins = Coins { seed: [7; 32] };

/// The accounts in the order of the payables of [`graph`], with its padding.
fn network(firms: usize, debts: &Debts) -> Network {
    let mut accounts = [debts.clone(), (0..firms).map(|firm| (firm, firms - 1 - firm, 0)).collect()].concat();
    accounts.sort_by_key(|account| account.0);
    Network {
        firms,
        debtor: accounts.iter().map(|account| account.0 as u32).collect(),
        creditor: accounts.iter().map(|account| account.1 as u32).collect(),
        capacity: accounts.iter().map(|account| account.2).collect(),
    }
}

fn random_debts(firms: usize, count: usize, bits: std::ops::Range<u32>, seed: u64) -> Debts {
    let mut random = fastrand::Rng::with_seed(seed);
    let mut debt = |_| {
        let debtor = random.usize(..firms);
        let most = 1 << random.u32(bits.clone());
        (debtor, (debtor + random.usize(1..firms)) % firms, random.i64(most..2 * most))
    };
    let mut debts = Vec::from_iter((0..count).map(&mut debt));
    debts.sort();
    debts
}

fn schedule(firms: usize, debts: &Debts) -> DescentSchedule {
    DescentSchedule::for_census(Census { firms, accounts: debts.len() })
}

/// The circuit's own trees, in a state of their own.
struct CircuitTrees<'a, 'b> {
    opener: &'a mut Opener<'b>,
    graph: &'a Graph,
    network: &'a Network,
    state: SecretState,
    vault: SecretState,
}

impl CircuitTrees<'_, '_> {
    fn payables(&mut self, values: &[i32]) -> Int {
        let values = Vec::from_iter(values.iter().copied().map(i64::from));
        secret(self.opener, self.graph.accounts(Payable).inner(), &values)
    }
}

impl Trees for CircuitTrees<'_, '_> {
    fn perturbations(&mut self) -> Vec<i64> {
        read(self.opener, &super::prices::perturbations(self.graph, COINS))
    }

    fn mend(&mut self, mend: Mend, weights: &[i32]) -> PlainTree {
        let weights = self.payables(weights);
        let machine = &mut Oblivious::with_vault(self.opener, self.graph, &mut self.vault);
        if mend.is_first {
            Tree::plant(machine).unwrap();
        }
        self.state.put(machine, &[MEND_WEIGHTS.with(&weights)]).unwrap();
        let mut next = Some(mend.first_stage());
        while let Some(stage) = next {
            self.state.step += 1;
            next = mend.step(machine, &mut self.state, COINS, stage).unwrap();
        }
        Tree::adopt_mended(machine).unwrap();
        let tree = Tree::load(machine).unwrap();
        let links = tree.read_links(machine, &Int::positions(weights.span()).plus(1)).unwrap();
        let ones = Int::constant(&self.graph.firms, 1).assume_range(0..=self.network.firms as i128);
        let depths = tree.ancestor_sums(machine, &ones).unwrap();

        let link = |(firm, link): (u32, i64)| {
            let account = usize::try_from(link - 1).ok()?;
            Some((self.network.debtor[account] ^ self.network.creditor[account] ^ firm, account as u32))
        };
        let depths = read(self.opener, &depths);
        let mut order = Vec::from_iter(0..self.network.firms as u32);
        order.sort_by_key(|&firm| depths[firm as usize]);
        PlainTree { order, link: (0..).zip(read(self.opener, &links)).map(link).collect() }
    }

    fn probe(&mut self, probe: Probe, weights: &[i32]) -> Vec<i32> {
        let weights = self.payables(weights);
        let machine = &mut Oblivious::with_vault(self.opener, self.graph, &mut self.vault);
        let weights = self.graph.copy_to_reverse_arcs(machine, &weights).unwrap();
        let tree = Tree::load(machine).unwrap();
        let divisors = tree.probe(machine, &weights, probe, COINS).unwrap();
        read(self.opener, &divisors).into_iter().map(|divisor| divisor as i32).collect()
    }
}

/// What the model gives on the circuit's trees.
fn modelled(firms: usize, debts: &Debts, schedule: &DescentSchedule) -> Outcome {
    let mut backend = Clear::new(1);
    let opener = &mut Opener::new(&mut backend).unwrap();
    let graph = &graph(opener, firms, debts);
    let network = &network(firms, debts);
    let mut trees =
        CircuitTrees { opener, graph, network, state: SecretState::default(), vault: SecretState::default() };
    model::descend(network, schedule, flow_bits(graph), &mut trees)
}

/// What the circuit leaves.
struct Descended {
    flow: Vec<i64>,
    prices: Vec<i64>,
    /// Each stage, and what it cost.
    stages: Vec<(DescentStage, Tally)>,
}

fn descended(firms: usize, debts: &Debts, schedule: &DescentSchedule, lanes: usize) -> Descended {
    let mut backend = Clear::new(lanes);
    let opener = &mut Opener::new(&mut backend).unwrap();
    let graph = &graph(opener, firms, debts);
    let [state, vault] = &mut [(); 2].map(|()| SecretState::default());
    let mut stages = Vec::new();
    let mut next = Some(DescentStage::FIRST);
    while let Some(stage) = next {
        let before = opener.tally();
        let machine = &mut Oblivious::with_vault(opener, graph, vault);
        next = Descent { machine, state, graph, schedule, coins: COINS }.step(stage).unwrap();
        state.step += 1;
        stages.push((stage, since(before, opener.tally())));
    }
    let flow = read(opener, &super::flow(state, graph));
    let prices = read(opener, &super::prices(state, graph));
    super::remove(state);
    Tree::remove(&mut Oblivious::with_vault(opener, graph, vault), state);
    assert_eq!([state.ids(), vault.ids()], [[], []], "the descent leaves nothing but its results");
    Descended { flow, prices, stages }
}

fn since(before: Tally, now: Tally) -> Tally {
    now - before
}

fn assert_as_modelled(firms: usize, debts: &Debts, schedule: &DescentSchedule, lanes: usize) {
    let circuit = descended(firms, debts, schedule, lanes);
    let model = modelled(firms, debts, schedule);
    assert_eq!(circuit.prices, model.prices);
    assert_eq!(circuit.flow, model.flow);
    let capacities = network(firms, debts).capacity;
    assert!(circuit.flow.iter().zip(capacities).all(|(flow, capacity)| (0..=capacity).contains(flow)));
}

#[test]
fn ordinary_debts_descend_as_in_the_model() {
    let debts = random_debts(150, 600, 10..22, 1);
    assert_as_modelled(150, &debts, &schedule(150, &debts), 1);
}

#[test]
fn debts_from_a_cent_to_60_bits_descend_as_in_the_model() {
    let debts = random_debts(200, 500, 0..60, 2);
    assert_as_modelled(200, &debts, &schedule(200, &debts), 3);
}

/// Its prices race, so that its flows are held.
#[test]
fn a_one_way_band_descends_as_in_the_model_on_the_schedule_of_a_large_night() {
    let mut random = fastrand::Rng::with_seed(5);
    let links = (0..400).flat_map(|firm| [1, 2].map(|ahead| (firm, firm + ahead)));
    let debts = Vec::from_iter(links.map(|(from, to)| (from, to, 1 << random.u32(25..40))));
    let held = schedule(100_000, &debts);
    assert_as_modelled(402, &debts, &held, 2);
    let mut free = held.clone();
    free.tuning.held_steps = 0;
    assert_ne!(modelled(402, &debts, &held).prices, modelled(402, &debts, &free).prices);
}

#[test]
fn debts_of_a_few_cents_and_none_at_all_descend_as_in_the_model() {
    for (firms, debts) in [(30, random_debts(30, 70, 0..2, 3)), (1, Vec::new())] {
        assert_as_modelled(firms, &debts, &DescentSchedule { steps: 5, ..schedule(firms, &debts) }, 2);
    }
}

#[test]
fn the_length_of_the_stages_changes_nothing() {
    let debts = random_debts(40, 120, 5..30, 4);
    let short = DescentSchedule { steps: 4, iterations_a_stage: 1, ..schedule(40, &debts) };
    let long = DescentSchedule { iterations_a_stage: 20, ..short.clone() };
    let [short_run, long_run] = [&short, &long].map(|schedule| descended(40, &debts, schedule, 1));
    assert_eq!(short_run.flow, long_run.flow);
    assert!(short_run.stages.len() > long_run.stages.len());
    let progress = Vec::from_iter(short_run.stages.iter().map(|(stage, _)| stage.progress(&short)));
    assert!(progress.is_sorted() && progress[0] == 0.0 && progress[progress.len() - 1] == 1.0);
}
