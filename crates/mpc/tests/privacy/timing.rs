//! Does any phase of a night take longer for one economy than for another of the same shape?
//!
//! This is a fixed-against-fixed test in the manner of dudect (Reparaz, Balasch and Verbauwhede, 2017), with a sign test
//! in place of Welch's. The two nights of each round run in a random order. So if the books make no difference, which
//! of them is slower is the toss of a coin, however busy the machine is. Noise can hide a leak, but cannot fake one.

use std::collections::BTreeMap;
use std::thread;
use std::time::{Duration, Instant};

use gridlock_circuit::{Backend, Column};
use gridlock_clearing::Run;
use gridlock_mpc_harness::{Harness, Secret};
use gridlock_sharing::random_bytes;

use crate::nights::economy;

/// Enough that the sort has several levels, whose sizes follow from what it opens.
const SLOTS_A_SIDE: u64 = 32;
const ROUNDS: usize = 120;
/// In standard deviations. By Hoeffding's bound, one phase in 130,000 gets this far by chance.
const THRESHOLD: f64 = 5.0;
/// A phase that the test adds, in which the busy night takes a tenth longer: a millisecond.
const PLANTED: &str = "planted";

/// How long each phase of a night on shares takes, by the clock of one member.
fn durations(is_busy: bool) -> BTreeMap<&'static str, Duration> {
    let (job, input) = economy(is_busy, SLOTS_A_SIDE);
    let books = Secret::new(8 * input.len(), Column::from_bytes(&input).words());
    let [first, ..] = Harness::new(1).run(|me, member| {
        let (mut run, mut durations) = (Run::start(&job, books.share(me)).unwrap(), BTreeMap::new());
        while !run.is_done() {
            let (phase, began) = (run.phase(), Instant::now());
            run.step(member).unwrap();
            *durations.entry(phase).or_default() += began.elapsed();
        }
        member.open(&run.finish().audit)?;
        let began = Instant::now();
        thread::sleep(Duration::from_millis(if is_busy { 11 } else { 10 }));
        durations.insert(PLANTED, began.elapsed());
        Ok(durations)
    });
    first.unwrap()
}

/// For each phase, how many times as long it took in a busy night as in an empty one.
fn round() -> Vec<(&'static str, f64)> {
    let is_busy_first = random_bytes()[0] & 1 == 1;
    let [first, second] = [is_busy_first, !is_busy_first].map(durations);
    let (busy, empty) = if is_busy_first { (first, second) } else { (second, first) };
    assert!(busy.keys().eq(empty.keys()));
    busy.into_iter().map(|(phase, took)| (phase, took.div_duration_f64(empty[phase]))).collect()
}

#[test]
#[ignore = "240 whole nights on shares, for a machine that does nothing else"]
fn no_phase_of_a_night_takes_longer_for_some_books() {
    let mut ratios = BTreeMap::<_, Vec<f64>>::new();
    for (phase, ratio) in (0..ROUNDS).flat_map(|_| round()) {
        ratios.entry(phase).or_default().push(ratio);
    }
    let mut leaks = Vec::new();
    for (phase, mut ratios) in ratios {
        ratios.sort_by(f64::total_cmp);
        let [slower, faster] =
            [f64::gt, f64::lt].map(|is| ratios.iter().filter(|ratio| is(ratio, &1.0)).count());
        let score = (slower as f64 - faster as f64) / (ROUNDS as f64).sqrt();
        // The medians that the test would not have told from the one that it found.
        let reach = (THRESHOLD * (ROUNDS as f64).sqrt() / 2.0) as usize;
        let [low, median, high] =
            [ROUNDS / 2 - reach, ROUNDS / 2, ROUNDS / 2 + reach].map(|place| ratios[place]);
        println!(
            "{phase:>16}: score {score:5.1}; busy takes {median:.3} times as long, or {low:.3} to {high:.3}"
        );
        leaks.extend((score.abs() > THRESHOLD).then_some(phase));
    }
    assert_eq!(leaks, [PLANTED]);
}
