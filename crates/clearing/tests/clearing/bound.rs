//! The auditor's bound is tight. That it is true is checked in every rehearsal of these tests.

use gridlock_clearing::{Mode, rehearse};
use gridlock_economies::generate::{Kind, Recipe};
use gridlock_economies::{Books, Economy, Row};

use crate::common::*;

fn assert_is_tight(rows: Vec<Row>) {
    let audit = clear(&Economy::numbered(rows), Mode::Fixed).audit;
    assert!(audit.upper_bound_cents <= audit.total_cents + audit.total_cents / 200, "{audit:?}");
}

/// The solver's own prices give a bound that is several percent too high here.
#[test]
fn on_a_grid() {
    const SIDE: u32 = 20;
    let mut dice = fastrand::Rng::with_seed(1);
    let lines = (0..SIDE).flat_map(|line| (1..SIDE).map(move |place| (line, place)));
    let neighbours = lines.flat_map(|(line, place)| {
        [(line * SIDE + place, line * SIDE + place - 1), (place * SIDE + line, (place - 1) * SIDE + line)]
    });
    let debts = neighbours.flat_map(|(one, other)| [(one, other), (other, one)]);
    let row = |(debtor, creditor)| Row::new(debtor, creditor, dice.u64(1000..2000) << dice.u32(..6));
    assert_is_tight(debts.map(row).collect());
}

#[test]
fn on_a_long_ring_of_uneven_giants_with_ties_to_a_market() {
    let mut dice = fastrand::Rng::with_seed(2);
    let mut rows = Recipe::plain(Kind::Market, 100, 2000, 1).generate().rows().to_vec();
    for firm in 0..700 {
        rows.push(Row::new(100 + firm, 100 + (firm + 1) % 700, dice.u64(1 << 35..1 << 38)));
        rows.extend([Row::new(100 + firm, dice.u32(..100), 900), Row::new(dice.u32(..100), 100 + firm, 800)]);
    }
    assert_is_tight(rows);
}

/// The search for prices takes more layers than the sweeps and the splitting that a verdict spares.
#[test]
fn an_ordinary_night_is_settled_in_fewer_layers_than_the_fixed_schedule_takes() {
    let economy = Recipe::plain(Kind::Market, 300, 9000, 1).generate();
    let layers = |mode| {
        let (job, input) = Books::of(&economy).job(mode, false).unwrap();
        rehearse(&job, &input, |_| {}).unwrap().cost.layers()
    };
    assert!(layers(Mode::UntilBalanced { max_blocks: 1 }) < layers(Mode::Fixed));
}
