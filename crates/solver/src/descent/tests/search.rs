//! Searches for better constants by simultaneous perturbation (Spall, 1992).
//!
//! A descent is chaotic, so one run says little. Each pair of runs therefore has an economy and a direction of its own.
//! The search forgets whatever its economies do not punish, so give it every kind that is known to be hard.

use std::slice::from_mut;

use super::super::DescentSchedule;
use super::super::tuning::Tuning;
use super::measurements::{read_economy, total_and_imbalance};
use super::{network, schedule};

const PAIRS_A_ROUND: usize = 100;
/// Errors below this share of the total count for little.
const TOLERANCE: f64 = 2e-6;

/// Each constant that costs nothing, and how far it is perturbed.
fn constants(tuning: &mut Tuning) -> impl Iterator<Item = (&mut i32, i32)> {
    let groups: [(&mut [i32], i32); 26] = [
        (from_mut(&mut tuning.knee), 250),
        (from_mut(&mut tuning.below_bound), 60),
        (from_mut(&mut tuning.first_slack), 60),
        (from_mut(&mut tuning.snap_gain), 60),
        (&mut tuning.snap_room, 150),
        (&mut tuning.barrier, 80),
        (&mut tuning.scale_over, 40),
        (&mut tuning.least_slack, 60),
        (&mut tuning.slack_fall, 25),
        (&mut tuning.inward, 40),
        (&mut tuning.boost, 15),
        (&mut tuning.most_pull, 80),
        (&mut tuning.pull_over_slack, 40),
        (&mut tuning.keep, 40),
        (&mut tuning.growth, 40),
        (&mut tuning.firm_gain, 15),
        (&mut tuning.subtree_gain, 25),
        (&mut tuning.limit, 40),
        (&mut tuning.momentum, 4),
        (&mut tuning.ramp, 9),
        (&mut tuning.rounding, 40),
        (&mut tuning.learned_below, 60),
        (&mut tuning.learned_above, 60),
        (&mut tuning.least_limit, 80),
        (&mut tuning.weaker_in_turn, 100),
        (&mut tuning.weak, 40),
    ];
    groups.into_iter().flat_map(|(values, distance)| values.iter_mut().map(move |value| (value, distance)))
}

fn moved(schedule: &DescentSchedule, direction: &[f64], length: f64) -> DescentSchedule {
    let mut schedule = schedule.clone();
    for ((value, distance), share) in constants(&mut schedule.tuning).zip(direction) {
        *value += (length * share * f64::from(distance)).round() as i32;
    }
    schedule
}

#[test]
#[ignore = "a search on the economies in the folder that ECONOMIES names"]
fn better_constants() {
    let folder = std::env::var("ECONOMIES").expect("ECONOMIES names a folder");
    let economies =
        Vec::from_iter(std::fs::read_dir(folder).unwrap().map(|file| read_economy(&file.unwrap().path())));
    let (firms, debts) = economies.iter().max_by_key(|(firms, _)| *firms).unwrap();
    let full = schedule(*firms, debts);
    // A long descent stands in for the optimum. A short one is tuned, since it fails often enough to learn from.
    let long = DescentSchedule { steps: 2 * full.steps, iterations: 16, ..full.clone() };
    let iterations = full.iterations * 3 / 4;
    let mut short = DescentSchedule { steps: full.steps * 3 / 4, iterations, ..full };
    let networks = Vec::from_iter(economies.iter().map(|(firms, debts)| network(*firms, debts)));
    let optima = Vec::from_iter(networks.iter().map(|network| total_and_imbalance(network, &long, 0)[0]));

    let mut random = fastrand::Rng::with_seed(0);
    let count = constants(&mut short.tuning).count();
    for round in 0..60 {
        let mut gradient = vec![0.0; count];
        let mut squares = 0.0;
        for (network, optimum) in networks.iter().zip(&optima).cycle().skip(round).take(PAIRS_A_ROUND) {
            let direction = Vec::from_iter((0..count).map(|_| if random.bool() { 1.0 } else { -1.0 }));
            let [ahead, behind] = [1.0, -1.0].map(|length| {
                let schedule = moved(&short, &direction, length);
                let [total, imbalance] = total_and_imbalance(network, &schedule, random.u64(..));
                (((total - optimum).abs() + 2.0 * imbalance) / (1.0 + TOLERANCE * optimum)).ln_1p()
            });
            gradient.iter_mut().zip(direction).for_each(|(sum, share)| *sum += share * (ahead - behind));
            squares += (ahead - behind).powi(2);
        }
        short = moved(&short, &gradient, -1.0 / (1.0 + squares * PAIRS_A_ROUND as f64).sqrt());
        println!("after round {round}: {:?}", short.tuning);
    }
}
