//! A night of 16 firms from a recorded history. A few of its invoices are as large as a book allows.

use gridlock_book::MAX_AMOUNT_CENTS;
use gridlock_clearing::Mode;
use gridlock_economies::{Economy, Row};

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

/// So few giants form long circles, between which the optimum gains a cent in dozens of accounts.
fn about_one_giant_a_firm(most_firms: u32, seed: u64) -> Vec<Row> {
    let random = &mut fastrand::Rng::with_seed(seed);
    let firms = random.u32(most_firms / 2 + 1..=most_firms);
    let (ordinary, giants) = (random.u32(2 * firms..8 * firms), random.u32(firms / 2..2 * firms));
    let mut rows = Vec::new();
    for number in 0..ordinary + giants {
        let (debtor, creditor) = (random.u32(..firms), random.u32(..firms));
        let bits = random.u32(..22);
        let cents = match number < ordinary {
            true => random.u64(1 << bits..2 << bits),
            false => MAX_AMOUNT_CENTS - random.u64(..1000),
        };
        rows.extend((debtor != creditor).then(|| Row::new(debtor, creditor, cents)));
    }
    rows
}

#[test]
fn so_do_larger_nights_with_about_one_giant_a_firm() {
    for (most_firms, seed) in [(128, 20), (512, 18)] {
        let rows = about_one_giant_a_firm(most_firms, seed);
        let best = best_total(&rows);
        let coins = format!("{seed:x}").parse().unwrap();
        let lost = best - clear_with_coins(&Economy::numbered(rows), Mode::Fixed, coins).audit.total_cents;
        assert!(lost <= best / 10_000_000, "up to {most_firms} firms lose {lost} cents");
    }
}

#[test]
fn so_do_they_among_5000_firms() {
    let mut rows = about_one_giant_a_firm(512, 18);
    rows.extend((512..5000).map(|firm| Row::new(firm, firm % 512, 10_000)));
    let best = best_total(&rows);
    let lost = best - clear(&Economy::numbered(rows), Mode::Fixed).audit.total_cents;
    assert!(lost <= best / 10_000_000, "{lost} of {best} cents are lost");
}
