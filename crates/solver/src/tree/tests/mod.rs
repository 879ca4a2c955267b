//! The tree against plain computations.

mod committee;
mod costs;
mod mend;
mod probe;

use fastrand::Rng;
use gridlock_book::Side::Payable;
use gridlock_circuit::{Abort, Clear, Coins, Int, Machine, Opener, SecretState, Span};
use gridlock_graph::{Graph, Oblivious, Sides};

use super::{MEND_WEIGHTS, Mend, MendStage, Probe, Tree};
use crate::test_graphs::{self, read, secret};

const COINS: Coins = Coins { seed: [7; 32] };

impl Mend {
    /// Does one stage with nothing beside it, and returns the next.
    pub fn step(
        &self,
        machine: &mut Oblivious,
        state: &mut SecretState,
        coins: Coins,
        stage: MendStage,
    ) -> Result<Option<MendStage>, Abort> {
        self.record(machine, state, coins, stage)?.finish(machine, state)
    }
}

impl Tree<'_> {
    /// Both halves of a probe.
    pub fn probe(
        &self,
        machine: &mut Machine,
        weights: &Sides<Int>,
        probe: Probe,
        coins: Coins,
    ) -> Result<Int, Abort> {
        let link_weights = self.at_parent_arc(weights);
        let sizes = self.sizes(machine, &weights[Payable], &link_weights, probe, coins)?;
        self.stiffness(machine, &sizes, &link_weights, probe, coins)
    }
}

/// Those of a mend of two rounds that is not the first.
const STAGES: [MendStage; 3] = [MendStage::Cut, MendStage::Round(0), MendStage::Round(1)];

/// A graph in the clear. Each firm also gets two accounts of padding.
#[derive(Clone)]
struct Economy {
    firms: usize,
    /// The debtor and the creditor of each payable, with the padding, in the graph's order.
    ends: Vec<[usize; 2]>,
    is_padding: Vec<bool>,
}

/// Each firm's parent, and the payable that is its link.
type Parents = Vec<Option<(usize, usize)>>;

impl Economy {
    fn new(firms: usize, debts: impl IntoIterator<Item = [usize; 2]>) -> Self {
        let padding = (0..firms).map(|firm| ([firm, firms - 1 - firm], true));
        let mut all = Vec::from_iter(debts.into_iter().map(|ends| (ends, false)).chain(padding));
        all.sort_by_key(|&([debtor, creditor], is_padding)| (debtor, is_padding, creditor));
        let (ends, is_padding) = all.into_iter().unzip();
        Self { firms, ends, is_padding }
    }

    /// Firms of very different sizes, in no order.
    fn market(firms: usize, debts: usize, rng: &mut Rng) -> Self {
        let mut by_size = Vec::from_iter(0..firms);
        rng.shuffle(&mut by_size);
        let mut firm = || by_size[(rng.f64().powf(2.5) * firms as f64) as usize];
        Self::new(firms, (0..debts).map(|_| [firm(), firm()]))
    }

    /// Between them they have hubs, long paths, isolated firms, and parallel, opposite and looping accounts.
    fn awkward(rng: &mut Rng) -> Vec<Self> {
        let right = (0..144).filter(|firm| firm % 12 != 11).map(|firm| [firm, firm + 1]);
        vec![
            Self::new(1, []),
            Self::new(1, [[0, 0]]),
            Self::new(2, []),
            Self::new(2, [[0, 1], [0, 1], [1, 0], [1, 1]]),
            Self::new(3, [[0, 1], [1, 2], [2, 0]]),
            Self::new(150, (0..150).map(|firm| [firm, (firm + 1) % 150])),
            Self::new(130, (0..130).flat_map(|firm| [[firm, 77], [77, firm]])),
            Self::new(144, right.chain((0..132).map(|firm| [firm + 12, firm]))),
            Self::market(200, 150, rng),
            Self::market(200, 2000, rng),
            Self::market(9, 200, rng),
        ]
    }

    fn graph(&self, opener: &mut Opener) -> Graph {
        let real = self.ends.iter().zip(&self.is_padding).filter(|(_, is_padding)| !**is_padding);
        let debts = Vec::from_iter(real.map(|(&[debtor, creditor], _)| (debtor, creditor, 1)));
        test_graphs::graph(opener, self.firms, &debts)
    }

    /// A weight for each payable. Padding has none.
    fn weights(&self, mut weight: impl FnMut() -> i64) -> Vec<i64> {
        self.is_padding.iter().map(|&is_padding| if is_padding { 0 } else { weight() }).collect()
    }

    /// The number of links and the weight of a maximum spanning forest (Kruskal, 1956).
    fn best_forest(&self, weights: &[i64]) -> (usize, i64) {
        let mut accounts = Vec::from_iter((0..weights.len()).filter(|&account| weights[account] > 0));
        accounts.sort_by_key(|&account| -weights[account]);
        let mut above = Vec::from_iter(0..self.firms);
        accounts.retain(|&account| {
            let [one, other] = self.ends[account].map(|mut firm| {
                while above[firm] != firm {
                    above[firm] = above[above[firm]];
                    firm = above[firm];
                }
                firm
            });
            above[one] = other;
            one != other
        });
        (accounts.len(), accounts.iter().map(|&account| weights[account]).sum())
    }
}

fn links_and_weight(parents: &Parents, weights: &[i64]) -> (usize, i64) {
    (parents.iter().flatten().count(), parents.iter().flatten().map(|&(_, link)| weights[link]).sum())
}

/// A firm and all above it.
fn ancestors(parents: &Parents, firm: usize) -> impl Iterator<Item = usize> {
    std::iter::successors(Some(firm), |&firm| parents[firm].map(|(parent, _)| parent))
}

fn subtree_totals(parents: &Parents, values: &[i64], join: fn(i64, i64) -> i64) -> Vec<i64> {
    let mut totals = vec![0; values.len()];
    for (firm, &value) in values.iter().enumerate() {
        ancestors(parents, firm).for_each(|above| totals[above] = join(totals[above], value));
    }
    totals
}

/// A run in the clear that has a tree. Each of its steps has a machine of its own.
struct Night {
    economy: Economy,
    backend: Clear,
    graph: Graph,
    state: SecretState,
}

impl Night {
    fn new(economy: &Economy, backend: Clear) -> Self {
        let mut night = Self::resumed(economy, backend, SecretState::default());
        night.step(|machine, _| Tree::plant(machine).unwrap());
        night
    }

    fn resumed(economy: &Economy, mut backend: Clear, state: SecretState) -> Self {
        let graph = economy.graph(&mut Opener::new(&mut backend).unwrap());
        Self { economy: economy.clone(), backend, graph, state }
    }

    /// Goes on from a checkpoint, on another backend.
    fn resume(&mut self, backend: Clear) {
        let parts =
            Vec::from_iter(self.state.ids().into_iter().map(|id| (id.clone(), self.state.export(&id))));
        let state = SecretState::import(self.state.step, self.state.catalogue(), parts).unwrap();
        *self = Self::resumed(&self.economy, backend, state);
    }

    fn step<T>(&mut self, work: impl FnOnce(&mut Oblivious, &mut SecretState) -> T) -> T {
        let opener = &mut Opener::new(&mut self.backend).unwrap();
        self.state.lend(|state, vault| work(&mut Oblivious::with_vault(opener, &self.graph, vault), state))
    }

    fn payables(&self) -> Span {
        self.graph.accounts(Payable).inner().clone()
    }

    fn secret(&mut self, span: &Span, values: &[i64]) -> Int {
        secret(&mut Opener::new(&mut self.backend).unwrap(), span, values)
    }

    /// What a circuit makes of the tree in use.
    fn read(&mut self, circuit: impl FnOnce(&mut Oblivious, &Tree) -> Int) -> Vec<i64> {
        let result = self.step(|machine, _| {
            let tree = Tree::load(machine).unwrap();
            let result = circuit(machine, &tree);
            machine.evaluate(result.bits()).unwrap();
            result
        });
        read(&mut Opener::new(&mut self.backend).unwrap(), &result)
    }

    fn parents(&mut self) -> Parents {
        let marks =
            self.read(|_, tree| Int::unsigned(&[tree.to_parent(Payable), tree.to_child(Payable).clone()]));
        let mut parents = vec![None; self.economy.firms];
        for (link, (ends, mark)) in
            self.economy.ends.iter().zip(marks).enumerate().filter(|(_, (_, mark))| *mark != 0)
        {
            let child = mark as usize - 1;
            assert_eq!(parents[ends[child]].replace((ends[1 - child], link)), None);
        }
        parents
    }

    fn set_weights(&mut self, weights: &[i64]) {
        let weights = self.secret(&self.payables(), weights);
        self.step(|machine, state| state.put(machine, &[MEND_WEIGHTS.with(&weights)]).unwrap());
    }

    fn stage(&mut self, mend: Mend, stage: MendStage) -> Option<MendStage> {
        self.step(|machine, state| mend.step(machine, state, COINS, stage).unwrap())
    }

    fn adopt(&mut self) -> Parents {
        self.step(|machine, _| Tree::adopt_mended(machine).unwrap());
        self.parents()
    }

    fn mend(&mut self, mend: Mend, weights: &[i64]) -> Parents {
        self.set_weights(weights);
        let mut stage = Some(mend.first_stage());
        while let Some(now) = stage {
            stage = self.stage(mend, now);
        }
        self.adopt()
    }
}

fn first(rounds: usize) -> Mend {
    Mend { rounds, weak: 1, margin: 2, is_first: true, number: 0 }
}

fn later(number: usize, rounds: usize) -> Mend {
    Mend { rounds, weak: 1, margin: 2, is_first: false, number }
}

fn drawn(purpose: &str, number: usize, len: usize, width: usize) -> Vec<i64> {
    read(
        &mut Opener::new(&mut Clear::new(1)).unwrap(),
        &COINS.draw(purpose, number, &Span::even(1, len), width),
    )
}

#[test]
fn sums_and_links_are_those_of_the_plain_tree_on_any_lanes() {
    let rng = &mut Rng::with_seed(1);
    for (economy, lanes) in Economy::awkward(rng).iter().zip([1, 3, 2, 5].into_iter().cycle()) {
        let mut night = Night::new(economy, Clear::new(lanes));
        let weights = economy.weights(|| rng.i64(0..64));
        let parents = night.mend(first(3), &weights);
        let plain = Vec::from_iter((0..economy.firms).map(|_| rng.i64(0..1 << 40)));
        let values = night.secret(&night.graph.firms.clone(), &plain).assume_range(0..=(1 << 40) - 1);

        // These sums wrap around, and have either sign.
        let signed = values.assume_range(-1 << 39..=(1 << 39) - 1);
        let wrapped = |sum: i64| sum << 24 >> 24;
        let below = Vec::from_iter(subtree_totals(&parents, &plain, |a, b| a + b).into_iter().map(wrapped));
        assert_eq!(night.read(|machine, tree| tree.subtree_sums(machine, &signed).unwrap()), below);
        let above = |firm| wrapped(ancestors(&parents, firm).map(|above| plain[above]).sum());
        let above = Vec::from_iter((0..economy.firms).map(above));
        assert_eq!(night.read(|machine, tree| tree.ancestor_sums(machine, &signed).unwrap()), above);
        let xors = subtree_totals(&parents, &plain, |a, b| a ^ b);
        assert_eq!(night.read(|machine, tree| tree.subtree_xors(machine, &values).unwrap()), xors);

        // So the order of two trees on the walk depends on no third.
        let seniority = night.read(|_, tree| tree.seniority());
        assert!(seniority.iter().zip(&parents).filter(|(_, parent)| parent.is_none()).is_sorted());

        let of_payables = night.secret(&night.payables(), &weights);
        let at_links =
            Vec::from_iter(parents.iter().map(|parent| parent.map_or(0, |(_, link)| weights[link])));
        assert_eq!(night.read(|machine, tree| tree.read_links(machine, &of_payables).unwrap()), at_links);
        let mut is_debtor = vec![0; economy.firms];
        for (firm, parent) in parents.iter().enumerate() {
            if let Some((_, link)) = *parent {
                is_debtor[firm] = i64::from(economy.ends[link][0] == firm);
            }
        }
        assert_eq!(night.read(|_, tree| Int::from(&tree.link_is_payable())), is_debtor);
    }
}
