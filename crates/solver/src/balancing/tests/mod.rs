//! The circuit against a model on plain integers, and what the whole balancing leaves.

mod components;
mod costs;
pub mod model;
mod refill;

use gridlock_book::Side::{self, Payable};
use gridlock_circuit::{Clear, Coins, Column, Int, Opener, SecretState};
use gridlock_graph::{Graph, Oblivious, Sides};

use self::model::{Arc, Model, Parents};
use super::flood::Codes;
use super::{BalanceSchedule, BalanceStage, Balancing};
use crate::Census;
use crate::descent::PRICE_FRACTION;
use crate::test_graphs::{graph, read, secret};
use crate::tree::{MEND_WEIGHTS, Mend, Tree};

const COINS: Coins = Coins { seed: [9; 32] };

/// What a descent might leave.
#[derive(Default)]
struct Case {
    /// `(debtor, creditor, capacity)`.
    debts: Vec<(usize, usize, i64)>,
    flow: Vec<i64>,
    /// In 4,096ths.
    price: Vec<i64>,
    /// A firm that the tree has not reached.
    stray: Option<usize>,
}

impl Case {
    /// Adds some firms that trade in circles of up to so many bits. Each flow is off by up to `error` of itself.
    fn add_circles(&mut self, firms: usize, bits: u32, error: f64, random: &mut fastrand::Rng) {
        let first = self.price.len();
        self.price.extend((0..firms).map(|_| random.i64(0..12_000)));
        for _ in 0..2 * firms {
            let len = random.usize(2..6);
            let mut circle = random.choose_multiple(first..first + firms, len);
            random.shuffle(&mut circle);
            let cents = random.i64(1..1 << bits) >> random.u32(..bits.min(6));
            for (i, &debtor) in circle.iter().enumerate() {
                let flow = cents + (cents as f64 * error * (2.0 * random.f64() - 1.0)) as i64;
                let unused = if random.bool() { 0 } else { random.i64(0..=cents) };
                self.debts.push((debtor, circle[(i + 1) % circle.len()], flow + unused));
                self.flow.push(flow);
            }
        }
    }

    fn model(&self) -> Model {
        Model::new(self.price.len(), &self.debts, &self.flow, &self.price)
    }

    fn schedule(&self) -> BalanceSchedule {
        BalanceSchedule::for_census(Census {
            firms: self.price.len(),
            accounts: self.debts.len() + self.price.len(),
        })
    }

    fn graph(&self, opener: &mut Opener) -> Graph {
        graph(opener, self.price.len(), &self.debts)
    }

    /// Stores a tree of the accounts with most room, and begins.
    fn begin(
        &self,
        opener: &mut Opener,
        [state, vault]: [&mut SecretState; 2],
        graph: &Graph,
    ) -> BalanceStage {
        let model = self.model();
        let weight = |arc: &Arc| {
            let (flow, capacity) = (model.flow[arc.account], model.capacity[arc.account]);
            let weight = i64::from(capacity > 0) + i64::from(64 - flow.min(capacity - flow).leading_zeros());
            if self.stray.is_some_and(|firm| [arc.firm, arc.far].contains(&firm)) { 0 } else { weight }
        };
        let weights = Vec::from_iter(model.arcs[Payable].iter().map(weight));
        let [weights, flow] =
            [&weights, &model.flow].map(|it| secret(opener, graph.accounts(Payable).inner(), it));
        let price = &secret(opener, &graph.firms, &self.price) << (PRICE_FRACTION - 12);
        let price = crate::numbers::wrapped(&price, 24 + PRICE_FRACTION);

        let machine = &mut Oblivious::with_vault(opener, graph, vault);
        Tree::plant(machine).unwrap();
        state.put(machine, &[MEND_WEIGHTS.with(&weights.assume_range(0..=63))]).unwrap();
        let mend = Mend { rounds: 4, weak: 1, margin: 0, is_first: true, number: 0 };
        let mut next = Some(mend.first_stage());
        while let Some(stage) = next {
            next = mend.step(machine, state, COINS, stage).unwrap();
        }
        Tree::adopt_mended(machine).unwrap();
        Balancing::begin(machine, state, &flow, &price).unwrap()
    }

    /// The flow at the end, and whether it was split. If it `resumes`, every step starts from a checkpoint.
    fn balance(&self, schedule: &BalanceSchedule, lanes: usize, resumes: bool) -> (Vec<i64>, bool) {
        let mut backend = Clear::new(lanes);
        let opener = &mut Opener::new(&mut backend).unwrap();
        let mut graph = self.graph(opener);
        let mut state = SecretState::default();
        let first = state.lend(|state, vault| self.begin(opener, [state, vault], &graph));
        let (mut next, mut progress) = (Some(first), 0.0);
        while let Some(stage) = next {
            assert!((progress..1.0).contains(&stage.progress(schedule)));
            progress = stage.progress(schedule);
            if resumes {
                let parts = state.ids().into_iter().map(|id| (id.clone(), state.export(&id))).collect();
                state = SecretState::import(state.step, state.catalogue(), parts).unwrap();
                graph = self.graph(opener);
            }
            next = state.lend(|state, vault| {
                let machine = &mut Oblivious::with_vault(opener, &graph, vault);
                Balancing { machine, state, graph: &graph, schedule, coins: COINS }.step(stage).unwrap()
            });
        }
        let machine = &mut Oblivious::new(opener, &graph);
        let balanced =
            state.lend(|state, _| Balancing { machine, state, graph: &graph, schedule, coins: COINS }.take());
        state.lend(|state, vault| Tree::remove(&mut Oblivious::with_vault(opener, &graph, vault), state));
        assert_eq!(state.ids(), []);

        let mut model = self.model();
        model.flow = read(opener, &balanced.flow);
        assert!(model.surplus().iter().all(|&surplus| surplus == 0));
        assert!(
            model.flow.iter().zip(&model.capacity).all(|(flow, &capacity)| (0..=capacity).contains(flow))
        );
        (model.flow, read(opener, &Int::from(&balanced.was_split))[0] == 1)
    }
}

fn read_tree(opener: &mut Opener, graph: &Graph, vault: &mut SecretState, model: &Model) -> Parents {
    let tree = Tree::load(&mut Oblivious::with_vault(opener, graph, vault)).unwrap();
    let marks = Sides::from_fn(|side| Int::from(&tree.to_parent(side)));
    let mut parents = vec![None; model.firms];
    for side in Side::BOTH {
        let marks = read(opener, &marks[side]);
        let links = model.arcs[side].iter().zip(marks).filter(|(_, mark)| *mark == 1);
        links.for_each(|(&arc, _)| parents[arc.firm] = Some(arc));
    }
    parents
}

#[test]
fn settling_and_every_sweep_equal_the_model() {
    let random = &mut fastrand::Rng::with_seed(1);
    for (lanes, firms, bits) in [(1, 2, 3), (2, 9, 1), (1, 40, 12), (3, 120, 20), (2, 60, 52)] {
        let mut case = Case::default();
        case.add_circles(firms, bits, 0.9, random);
        case.add_circles(firms, 10, 0.5, random);
        let schedule = &BalanceSchedule { sweeps: 5, first_cycle: 2, cycle: 2, ..case.schedule() };
        let (mut backend, mut model) = (Clear::new(lanes), case.model());
        let opener = &mut Opener::new(&mut backend).unwrap();
        let graph = &case.graph(opener);
        let [state, vault] = &mut [(); 2].map(|()| SecretState::default());
        let mut stage = case.begin(opener, [state, vault], graph);

        for number in 0..=schedule.sweeps {
            while stage.sweeps_done() != Some(number) {
                match stage {
                    BalanceStage::Settle { .. } => model.settle(&read_tree(opener, graph, vault, &model)),
                    BalanceStage::Push { sweep: number } => {
                        let (sweep, codes) = (schedule.sweep(number), Codes::draw(COINS, graph, number));
                        let of_pass = |pass| Sides::from_fn(|side| read(opener, &codes.of(side, pass)));
                        model.sweep(number, &sweep, &Vec::from_iter((0..sweep.passes).map(of_pass)));
                    }
                    _ => {}
                }
                let machine = &mut Oblivious::with_vault(opener, graph, vault);
                let mut balancing = Balancing { machine, state, graph, schedule, coins: COINS };
                stage = balancing.step(stage).unwrap().unwrap();
            }
            let machine = &mut Oblivious::with_vault(opener, graph, vault);
            let mut balancing = Balancing { machine, state, graph, schedule, coins: COINS };
            let (flow, is_balanced) = (balancing.flow(), balancing.is_balanced().unwrap());
            assert!(read(opener, &flow) == model.flow, "{firms} firms, before sweep {number}");
            assert_eq!(
                read(opener, &Int::from(&is_balanced))[0] == 1,
                model.surplus().iter().all(|&it| it == 0)
            );
        }
    }
}

#[test]
fn small_firms_beside_giants_balance_without_splitting() {
    let (mut case, random) = (Case::default(), &mut fastrand::Rng::with_seed(2));
    case.add_circles(300, 14, 0.05, random);
    case.add_circles(30, 50, 0.05, random);
    let (flow, was_split) = case.balance(&case.schedule(), 2, false);
    assert!(!was_split);
    let small = |flow: &[i64]| {
        let payables = case.model().arcs[Payable].clone();
        payables.iter().zip(flow).filter(|(arc, _)| arc.firm < 300).map(|(_, cents)| cents).sum::<i64>()
            as f64
    };
    assert!(small(&flow) > 0.97 * small(&case.model().flow));
}

#[test]
fn when_the_sweeps_fail_the_result_is_valid_and_the_same_on_any_lanes_and_after_any_restarts() {
    let (mut case, random) = (Case::default(), &mut fastrand::Rng::with_seed(3));
    case.add_circles(150, 20, 0.5, random);
    let schedule = &BalanceSchedule { sweeps: 2, first_cycle: 1, ..case.schedule() };
    let (flow, was_split) = case.balance(schedule, 1, false);
    assert!(was_split && 2 * flow.iter().sum::<i64>() > case.flow.iter().sum());
    assert!(case.balance(schedule, 3, true) == (flow, true));
}

/// The clear backend refuses a route that is no permutation, where servers would open its destinations.
#[test]
fn a_solver_that_forges_its_whole_state_has_nothing_opened() {
    let mut case = Case::default();
    case.add_circles(20, 10, 0.5, &mut fastrand::Rng::with_seed(5));
    let mut backend = Clear::new(1);
    let opener = &mut Opener::new(&mut backend).unwrap();
    let [before, graph] = &[(); 2].map(|()| case.graph(opener));
    let [state, vault] = &mut [(); 2].map(|()| SecretState::default());
    let stage = case.begin(opener, [state, vault], before);

    let forged = state.ids().into_iter().map(|id| (id.clone(), Column::zeros(1, state.export(&id).len())));
    *state = SecretState::import(state.step, state.catalogue(), forged.collect()).unwrap();
    let machine = &mut Oblivious::with_vault(opener, graph, vault);
    Balancing { machine, state, graph, schedule: &case.schedule(), coins: COINS }.step(stage).unwrap();
}
