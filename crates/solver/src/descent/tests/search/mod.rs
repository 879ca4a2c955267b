//! Searches for a schedule's constants on the model, and judges them on the circuit. The solver's README has the commands.
//!
//! The search is by simultaneous perturbation (Spall, 1992). A descent is chaotic, so one run says little. Each pair of runs
//! therefore has economies and a direction of its own. Economies on which pairs have differed come up more often, so the
//! search works on the worst cases. It forgets whatever its economies do not punish: give it every kind that is hard.

mod cases;
mod constants;
mod cost;
mod judge;
mod score;

use std::str::FromStr;

use fastrand::Rng;
use gridlock_circuit::Tally;
use rayon::prelude::*;

use self::cases::Case;
use self::cost::CostModel;
use self::score::{modelled, score};
use crate::{Census, Schedule};

/// A run's capacities are as wide as this if its largest book has 64 slots a side.
const WIDEST_DEBT: i64 = 1 << 45;
/// The judge's made-up economies have seeds from here on, which no search sees.
const HELD_OUT: u64 = 1 << 32;

const PAIRS_A_ROUND: usize = 96;
/// A pair of runs takes economies until they have so many debts.
const DEBTS_A_PAIR: usize = 800;
/// In the first round and in the last, as multiples of each constant's distance: how far it is perturbed, and how far it moves.
const PERTURBATION: [f64; 2] = [1.0, 0.7];
const MOVE: [f64; 2] = [0.1, 0.03];
/// How often an economy comes up that has never told two runs apart, against one that always does.
const LEAST_HARDNESS: f64 = 0.01;

fn setting<T: FromStr>(name: &str) -> Option<T> {
    std::env::var(name).ok().map(|text| text.parse().unwrap_or_else(|_| panic!("{name} cannot be {text}")))
}

/// The files in the folder ECONOMIES, or COUNT made-up economies of so many FIRMS.
fn cases(first_seed: u64) -> Vec<Case> {
    if let Some(folder) = setting::<String>("ECONOMIES") {
        let mut paths = Vec::from_iter(std::fs::read_dir(folder).unwrap().map(|file| file.unwrap().path()));
        paths.retain(|path| path.extension().is_some_and(|it| it == "csv"));
        paths.sort();
        return paths.par_iter().map(|path| Case::read(path)).collect();
    }
    let firms = setting("FIRMS").expect("give FIRMS or ECONOMIES");
    let seeds = first_seed..first_seed + setting("COUNT").unwrap_or(8000);
    let kinds = setting::<String>("KINDS").unwrap_or_default();
    let kinds = Vec::from_iter(kinds.split_terminator(','));
    seeds.into_par_iter().map(|seed| Case::made_up(firms, seed, &kinds)).collect()
}

/// Today's schedule for the largest economy, with the constants that the file CONSTANTS names.
fn first_schedule(largest: &Case) -> Schedule {
    let mut schedule = Schedule::fixed(Census { firms: largest.firms, accounts: largest.debts.len() });
    if let Some(path) = setting::<String>("CONSTANTS") {
        constants::set(&mut schedule, &std::fs::read_to_string(path).unwrap());
    }
    schedule
}

fn largest(cases: &[Case]) -> &Case {
    cases.iter().max_by_key(|case| (case.firms, case.debts.len())).expect("there are economies")
}

/// The schedules around a first one, which all cost the same.
struct Neighbourhood {
    first: Schedule,
    model: CostModel,
    budget: f64,
}

impl Neighbourhood {
    /// The schedule whose constants have moved so far, with as many iterations as the budget allows.
    fn at(&self, multiples: impl Iterator<Item = f64>) -> Schedule {
        let mut schedule = self.first.clone();
        constants::shift(&mut schedule.descent.tuning, multiples);
        let with_more = |hundredths: i32| {
            let mut descent = schedule.descent.clone();
            descent.tuning.more_iterations.iter_mut().for_each(|more| *more += hundredths);
            descent
        };
        let most = [512, 256, 128, 64, 32, 16, 8, 4].into_iter().fold(-512, |fits, more| {
            if self.model.cost(&with_more(fits + more)) <= self.budget { fits + more } else { fits }
        });
        schedule.descent = with_more(most);
        schedule
    }
}

/// Two runs in opposite directions on each of a few economies.
struct Pair {
    direction: Vec<f64>,
    /// Each economy's number, and its scores ahead and behind.
    scores: Vec<(usize, [f64; 2])>,
}

struct Search {
    cases: Vec<Case>,
    /// For each economy, how far pairs of runs have differed lately.
    hardness: Vec<f64>,
    around: Neighbourhood,
    place: Vec<f64>,
}

impl Search {
    /// Returns the mean score of its runs. `done` is the share of the rounds that came before.
    fn round(&mut self, random: &mut Rng, done: f64) -> f64 {
        let now = |[first, last]: [f64; 2]| first + (last - first) * done;
        // Large economies take long, so they come up less often.
        let odds = self.cases.iter().zip(&self.hardness).scan(0.0, |sum, (case, hardness)| {
            *sum += (LEAST_HARDNESS + hardness) / ((case.debts.len() + 20_000) as f64).powf(0.35);
            Some(*sum)
        });
        let odds = Vec::from_iter(odds);
        let coins = Vec::from_iter((0..PAIRS_A_ROUND).map(|_| random.fork()));
        let pairs: Vec<_> =
            coins.into_par_iter().map(|coins| self.pair(coins, &odds, now(PERTURBATION))).collect();

        let rise = |pair: &Pair| pair.scores.iter().map(|(_, [ahead, behind])| ahead - behind).sum::<f64>();
        let noise = pairs.iter().map(|pair| rise(pair).powi(2)).sum::<f64>().sqrt().max(1.0);
        for pair in &pairs {
            let length = now(MOVE) * rise(pair) / noise;
            self.place.iter_mut().zip(&pair.direction).for_each(|(place, sign)| *place -= length * sign);
            for &(case, [ahead, behind]) in &pair.scores {
                self.hardness[case] += ((ahead - behind).abs() - self.hardness[case]) / 6.0;
            }
        }
        let scores =
            Vec::from_iter(pairs.iter().flat_map(|pair| &pair.scores).flat_map(|(_, scores)| scores));
        scores.iter().copied().sum::<f64>() / scores.len() as f64
    }

    /// `odds` has the running sums of the economies' chances.
    fn pair(&self, mut random: Rng, odds: &[f64], length: f64) -> Pair {
        let direction = Vec::from_iter(self.place.iter().map(|_| if random.bool() { 1.0 } else { -1.0 }));
        let schedules = [length, -length].map(|length| {
            self.around.at(self.place.iter().zip(&direction).map(|(place, sign)| place + length * sign))
        });
        let (mut scores, mut debts) = (Vec::new(), 0);
        while debts < DEBTS_A_PAIR {
            let (drawn, coins) = (random.f64() * odds[odds.len() - 1], random.u64(..));
            let number = odds.partition_point(|&sum| sum < drawn);
            let case = &self.cases[number];
            scores.push((number, schedules.each_ref().map(|schedule| score(case, schedule, coins))));
            debts += case.firms + case.debts.len();
        }
        Pair { direction, scores }
    }
}

#[test]
#[ignore = "a search, which prints constants"]
fn better_constants() {
    let cases = cases(0);
    let first = first_schedule(largest(&cases));
    let (measure, budget): (fn(Tally) -> u64, _) = match [setting("LAYERS"), setting("TRIPS")] {
        [Some(layers), _] => (|tally| tally.layers, Some(layers)),
        [None, Some(trips)] => (|tally| tally.trips, Some(trips)),
        [None, None] => (|tally| tally.and_gates(), None),
    };
    let model = CostModel::new(largest(&cases), measure);
    let budget = budget.unwrap_or_else(|| model.cost(&first.descent) * setting("GATES").unwrap_or(1.0));
    let place = vec![0.0; constants::dimensions(&first.descent.tuning)];
    let hardness = vec![0.05; cases.len()];
    let mut search = Search { cases, hardness, around: Neighbourhood { first, model, budget }, place };

    let rounds: usize = setting("ROUNDS").unwrap_or(1000);
    let random = &mut Rng::with_seed(0);
    let mut places = Vec::new();
    for round in 0..rounds {
        let score = search.round(random, round as f64 / rounds as f64);
        places.push(search.place.clone());
        if round % rounds.div_ceil(20) == 0 {
            eprintln!("Round {round} of {rounds} scores {score:.3}.");
        }
    }
    // The mean of the last places has less noise than any of them (Polyak and Juditsky, 1992).
    let last = &places[rounds / 2..];
    let mean =
        (0..search.place.len()).map(|i| last.iter().map(|place| place[i]).sum::<f64>() / last.len() as f64);
    println!("{}", constants::printed(&search.around.at(mean)));
}

#[test]
#[ignore = "a measurement of one schedule on many economies"]
fn what_the_model_loses() {
    let cases = cases(setting("SEED").unwrap_or(HELD_OUT));
    let schedule = &first_schedule(largest(&cases));
    let runs = cases.par_iter().enumerate().map(|(coins, case)| modelled(case, schedule, coins as u64));
    let runs: Vec<_> = runs.collect();
    let losses = Vec::from_iter(runs.iter().map(|run| run.loss));
    println!("{}", judge::table(&cases, &losses));
    let swept = runs.iter().filter(|run| run.needs_sweeps).count();
    let rough = [1e-3, 1e-2, 1e-1].map(|share| runs.iter().filter(|run| run.imbalance > share).count());
    println!("Sweeps were needed in {swept}. {rough:?} descents left an imbalance over 0.1%, 1% and 10%.");
}

#[test]
#[ignore = "a measurement of one schedule on many economies"]
fn what_the_circuit_loses() {
    let cases = cases(setting("SEED").unwrap_or(HELD_OUT));
    let schedule = first_schedule(largest(&cases));
    println!("{}", judge::table(&cases, &judge::losses(&cases, &schedule)));
    println!("Layers: {:?}", judge::layers(largest(&cases), &schedule));
}
