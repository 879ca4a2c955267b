//! Forecasts rest on an estimate of a run's cost, which must follow the circuit as that changes.

use gridlock_clearing::{Mode, rehearse};
use gridlock_economies::Books;
use gridlock_economies::generate::{Kind, Recipe};

#[test]
fn the_estimate_is_within_a_quarter_of_the_counted_cost() {
    let economy = Recipe::plain(Kind::Market, 300, 9000, 1).generate();
    for mode in [Mode::Fixed, Mode::UntilBalanced { max_blocks: 1 }] {
        let (job, input) = Books::of(&economy).job(mode, false).unwrap();
        let (estimate, cost) = (job.estimate(), rehearse(&job, &input, |_| {}).unwrap().cost);
        for (estimated, counted) in [(estimate.and_gates, cost.and_gates()), (estimate.layers, cost.layers())]
        {
            let ratio = estimated as f64 / counted as f64;
            assert!(
                (0.75..1.25).contains(&ratio),
                "{mode:?}: {estimated} for {counted}. Fit `outline.rs` again"
            );
        }
    }
}
