//! A night of 16 firms from a recorded history. A few of its invoices are as large as a book allows.

use gridlock_clearing::Mode;
use gridlock_economies::Economy;

use crate::common::*;

#[test]
fn a_small_night_with_a_few_giants_comes_within_a_ten_millionth() {
    let economy = Economy::read("tests/economies/few-giants.csv".as_ref()).unwrap();
    let best = best_total(economy.rows());
    for seed in 10..30 {
        let cleared = clear_with_coins(&economy, Mode::Fixed, seed.to_string().parse().unwrap());
        let lost = best - cleared.audit.total_cents;
        assert!(
            lost <= best / 10_000_000,
            "a small night with a few giants loses {lost} cents with `--seed {seed}`"
        );
    }
}
