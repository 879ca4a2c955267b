//! A forest is made of any marks and heights, and what it opens does not depend on them.

use std::collections::BTreeMap;

use fastrand::Rng;
use gridlock_book::Side::{self, Payable, Receivable};
use gridlock_circuit::{Abort, Backend, Bits, Clear, Int, Leak, Machine, Opener, Segments, Span};
use gridlock_graph::{Forest, Graph, Oblivious, PlannedForest, Ranking, Sides, opposite};

#[path = "../eavesdropper/mod.rs"]
mod eavesdropper;
mod guards;
mod openings;
mod sequences;
mod small_nights;

use eavesdropper::Eavesdropper;

type Account = (Side, usize);

/// The arguments of a forest, in the clear.
#[derive(Clone)]
struct Case {
    /// How many accounts each firm has.
    accounts: Sides<Vec<usize>>,
    /// Each payable's receivable. Rows beyond a side's accounts are padding.
    reverse: Vec<usize>,
    candidates: Sides<Vec<bool>>,
    height: Vec<i64>,
}

impl Case {
    /// Nothing ties the marks to the heights, so they have cycles, loops, and ends in the padding.
    fn random(rng: &mut Rng) -> Self {
        let (firms, most, density) = (rng.usize(1..40), rng.usize(1..30), [2, 30, 128, 255][rng.usize(..4)]);
        let accounts = Sides::from_fn(|_| Vec::from_iter((0..firms).map(|_| rng.usize(1..=most))));
        let len = Sides::from_fn(|side| accounts[side].iter().sum::<usize>());
        let mut reverse = Vec::from_iter(0..len[Payable].max(len[Receivable]));
        rng.shuffle(&mut reverse);
        let candidates = Sides::from_fn(|side| Vec::from_iter((0..len[side]).map(|_| rng.u8(..) < density)));
        let highest = [1, 3, 63][rng.usize(..3)];
        let height = Vec::from_iter((0..firms).map(|_| rng.i64(0..=highest)));
        Self { accounts, reverse, candidates, height }
    }

    /// The firm of each account.
    fn owners(&self, side: Side) -> Vec<usize> {
        self.accounts[side].iter().enumerate().flat_map(|(firm, &count)| vec![firm; count]).collect()
    }

    /// An account's reverse arc and its firm, unless that is a row of padding.
    fn far_end(&self, (side, account): Account) -> Option<(Account, usize)> {
        let far = match side {
            Payable => self.reverse[account],
            Receivable => self.reverse.iter().position(|&to| to == account)?,
        };
        Some(((opposite(side), far), *self.owners(opposite(side)).get(far)?))
    }

    /// A firm's candidates, payables first.
    fn candidates_of(&self, firm: usize) -> impl Iterator<Item = Account> {
        [Payable, Receivable].into_iter().flat_map(move |side| {
            let first = self.accounts[side][..firm].iter().sum::<usize>();
            let own = first..first + self.accounts[side][firm];
            own.filter(move |&account| self.candidates[side][account]).map(move |account| (side, account))
        })
    }

    /// Each firm's account to its parent.
    fn links(&self) -> Vec<Option<Account>> {
        let link = |firm: usize| {
            let leads_up = |&account: &Account| {
                self.far_end(account).is_some_and(|(_, far)| self.height[far] > self.height[firm])
            };
            self.candidates_of(firm).next().filter(leads_up)
        };
        (0..self.height.len()).map(link).collect()
    }

    fn parents(&self) -> Vec<Option<usize>> {
        self.links().into_iter().map(|link| Some(self.far_end(link?)?.1)).collect()
    }

    fn candidates(&self, graph: &Graph) -> Sides<Bits> {
        Sides::from_fn(|side| {
            Int::public(graph.accounts(side).inner(), 0..=1, |i| self.candidates[side][i].into()).bit(0)
        })
    }

    /// Its bounds are false, and must not matter.
    fn height(&self, graph: &Graph) -> Int {
        Int::public(&graph.firms, 0..=63, |firm| self.height[firm]).assume_range(-32..=-20)
    }

    fn forest<'a>(&self, machine: &mut Oblivious<'a, '_>) -> Result<Forest<'a>, Abort> {
        let graph = machine.graph();
        Forest::new(machine, &self.candidates(graph), &self.height(graph))
    }

    /// Makes a forest from an older one. The heights serve as ranks.
    fn plan<'a>(&self, machine: &mut Machine, old: &Forest<'a>) -> Result<PlannedForest<'a>, Abort> {
        Ranking::new(machine, old, &self.height(old.graph()))?.plan(machine, &self.candidates(old.graph()))
    }

    fn graph(&self, opener: &mut Opener) -> Result<Graph, Abort> {
        let (lanes, firms) = (opener.lanes(), self.height.len());
        let by_lane = |counts: &[usize]| {
            let cut = |lane: usize| counts[lane * firms / lanes..(lane + 1) * firms / lanes].to_vec();
            Segments::new((0..lanes).map(cut).collect())
        };
        let accounts = Sides::from_fn(|side| by_lane(&self.accounts[side]));
        let spans = Sides::from_fn(|side| accounts[side].inner().clone());
        let rows = Span::even(lanes, self.reverse.len());
        let reverse = Int::public(&rows, 0..=rows.len() as i128 - 1, |i| self.reverse[i] as i64);
        let forth = opener.route(&reverse, &spans[Receivable], Leak::ShuffledPermutation)?;
        let routes = Sides([forth.clone(), forth.inverse(&spans[Payable])]);
        let capacity = Sides::from_fn(|side| Int::constant(&spans[side], 0));
        Ok(Graph::new(accounts, capacity, routes))
    }

    /// Each firm's sum over its descendants of one more than their number.
    fn sums(&self, backend: &mut dyn Backend) -> Result<Vec<u64>, Abort> {
        let opener = &mut Opener::new(backend)?;
        let graph = self.graph(opener)?;
        let machine = &mut Oblivious::new(opener, &graph);
        let forest = self.forest(machine)?;
        let values = Int::public(&graph.firms, 0..=1023, |firm| firm as i64 + 1);
        let sums = forest.descendant_sums(machine, &values)?;
        opener.open_rows(sums.bits(), Leak::Optimality)
    }
}

#[test]
fn corrupted_marks_and_heights_still_give_a_forest() {
    let mut children = 0;
    for seed in 0..200 {
        let case = Case::random(&mut Rng::with_seed(seed));
        let (parents, mut expected) = (case.parents(), vec![0; case.height.len()]);
        for firm in 0..parents.len() {
            let ancestors = std::iter::successors(parents[firm], |&ancestor| parents[ancestor]);
            ancestors.for_each(|ancestor| expected[ancestor] += firm as u64 + 1);
        }
        children += parents.iter().flatten().count();
        let sums = case.sums(&mut Clear::with_seed([1, 1, 2, 3][seed as usize % 4], seed));
        assert_eq!(sums.unwrap(), expected, "seed {seed}");
    }
    assert!(children > 500);
}

#[test]
fn a_lone_firm_is_a_root_even_if_it_marks_an_account_to_itself() {
    let (accounts, candidates) = (Sides([vec![1], vec![1]]), Sides([vec![true], vec![true]]));
    let case = Case { accounts, reverse: vec![0], candidates, height: vec![5] };
    (1..4).for_each(|lanes| assert_eq!(case.sums(&mut Clear::new(lanes)).unwrap(), [0]));
}

/// Two firms have four stops, so there are 24 orders of the names.
const TOURS: usize = 24;
/// Its mean is 23, and its deviation 6.8.
const MOST_CHI_SQUARED: f64 = 58.0;
/// The marks and heights of two roots, of a parent and its child, and of marks that form a cycle.
const FORESTS: [([bool; 2], [i64; 2]); 3] =
    [([false, false], [0, 0]), ([true, false], [0, 1]), ([true, true], [1, 0])];

fn opened_tour((marks, height): ([bool; 2], [i64; 2]), seed: u64) -> impl Ord {
    let case = Case {
        accounts: Sides([vec![1, 1], vec![1, 1]]),
        reverse: vec![1, 0],
        candidates: Sides([marks.into(), vec![false; 2]]),
        height: height.into(),
    };
    let mut backend = Eavesdropper { clear: Clear::with_seed(1, seed), opened: Vec::new() };
    case.sums(&mut backend).unwrap();
    backend.opened.swap_remove(0)
}

fn counts<T: Ord>(tours: impl Iterator<Item = T>) -> BTreeMap<T, f64> {
    let mut counts = BTreeMap::new();
    tours.for_each(|tour| *counts.entry(tour).or_insert(0.0) += 1.0);
    assert_eq!(counts.len(), TOURS);
    counts
}

fn chi_squared<T>(counts: &BTreeMap<T, f64>) -> f64 {
    let mean = counts.values().sum::<f64>() / TOURS as f64;
    counts.values().map(|count| (count - mean).powi(2) / mean).sum()
}

fn assert_tours_are_uniform(draws: usize, mut seeds: impl Iterator<Item = u64>) {
    let by_forest =
        FORESTS.map(|forest| counts(seeds.by_ref().take(draws).map(|seed| opened_tour(forest, seed))));
    for (number, counts) in by_forest.iter().enumerate() {
        assert!(counts.keys().eq(by_forest[0].keys()));
        assert!(chi_squared(counts) < MOST_CHI_SQUARED, "forest {number}: {}", chi_squared(counts));
    }
}

#[test]
fn the_opened_tour_is_uniform_whatever_the_forest() {
    assert_tours_are_uniform(120 * TOURS, 0..);
}

/// A bias that takes the test above to its limit would take this one five times as far.
#[test]
fn so_it_is_in_many_more_draws_from_unrelated_seeds() {
    let mut seeds = Rng::with_seed(1);
    assert_tours_are_uniform(600 * TOURS, std::iter::repeat_with(|| seeds.u64(..)));
}

#[test]
fn a_shuffle_that_is_stuck_in_one_draw_of_forty_is_noticed() {
    let mut random = Rng::with_seed(1);
    let seeds = (0..600 * TOURS).map(|draw| if draw % 40 == 0 { 0 } else { random.u64(..) });
    assert!(chi_squared(&counts(seeds.map(|seed| opened_tour(FORESTS[1], seed)))) > MOST_CHI_SQUARED);
}
