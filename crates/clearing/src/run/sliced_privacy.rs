//! A join in several slices opens buckets and dummies. None of that may depend on the books.

use gridlock_mpc_harness::recorder::{Call, Recorder, is_level_of_a_sort, opens_a_permutation};

use super::tests::night;
use super::*;

/// The calls of each step up to the solver, and what it opened. The sorts' outcomes and the answers' positions are
/// left out: they are uniform, but not the same under the same coins.
fn record(job: &Job, input: &[u8], seed: u64) -> Vec<(Vec<Call>, Vec<Vec<u64>>)> {
    let mut recorder = Recorder::new(seed);
    let mut run = Run::start(job, Column::from_bytes(input)).unwrap();
    run.sizes.slice_slots = 120;
    let mut steps = Vec::new();
    while matches!(run.phase(), "carry forward" | "join") {
        run.step(&mut recorder).unwrap();
        let (calls, opened) = recorder.take();
        if opens_a_permutation(&calls, &opened) {
            steps.push((calls, Vec::new()));
        } else if !is_level_of_a_sort(&calls) {
            steps.push((calls, opened));
        }
    }
    steps
}

#[test]
fn under_the_same_coins_any_books_open_the_same_buckets_and_dummies() {
    let (job, honest) = night();
    let expected = record(&job, &honest, 1);
    // Three blocks are dealt and four buckets mixed, there and back.
    assert!(expected.iter().filter(|(_, opened)| !opened.is_empty()).count() >= 14);
    assert!(record(&job, &honest, 2) != expected, "the coins decide what is opened");

    let mut noise = vec![0; honest.len()];
    blake3::Hasher::new().finalize_xof().fill(&mut noise);
    for input in [vec![0; honest.len()], vec![7; honest.len()], noise] {
        assert!(record(&job, &input, 1) == expected);
    }
}
