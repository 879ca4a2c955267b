//! How long the steps of a night are. A liar can make a committee lose the step that it is in.

use std::collections::BTreeSet;
use std::time::Instant;

use gridlock_book::{Book, Padding};
use gridlock_circuit::{Clear, Column};
use gridlock_clearing::{Mode, Run, lanes_for};
use gridlock_economies::generate::{Kind, Recipe};

use crate::common::*;

/// A market with the default padding. `FIRMS` sets its size, and `STEPS` stops it early.
#[test]
#[ignore = "prints each step's cost"]
fn costs_of_each_step() {
    let setting = |name, usual| std::env::var(name).map_or(usual, |value| value.parse().unwrap());
    let firms: usize = setting("FIRMS", 2000);
    let economy = Recipe::plain(Kind::Market, firms as u32, 30 * firms, 901).generate();
    let invoices =
        economy.rows().iter().map(|row| (row.debtor.into(), row.creditor.into(), row.amount_cents));
    let padding = Padding { min_slots_a_side: 8, hide_partners: false };
    let entries = agreed(firms, &Vec::from_iter(invoices));
    let books = Vec::from_iter(entries.into_iter().map(|entries| Book::lay_out(&entries, padding).unwrap()));
    let (job, input) = first_night(&books, Mode::Fixed);
    let mut run = Run::start(&job, Column::from_bytes(&input)).unwrap();
    drop((economy, books, input));

    let mut clear = Clear::new(lanes_for(&job));
    println!("{:16}{:>16}{:>8}{:>16}{:>10}", "Phase", "Gates", "Layers", "Bytes changed", "Seconds");
    for _ in 0..setting("STEPS", usize::MAX) {
        let (phase, cost, parts) = (run.phase(), run.cost().clone(), BTreeSet::from_iter(run.parts()));
        let start = Instant::now();
        run.step(&mut clear).unwrap();
        let seconds = start.elapsed().as_secs_f64();
        let new_parts = run.parts().into_iter().filter(|id| !parts.contains(id));
        let bytes = new_parts.map(|id| run.part(&id).len() / 8).sum::<usize>() + run.cursor().len();
        let [gates, layers] =
            [run.cost().and_gates() - cost.and_gates(), run.cost().layers() - cost.layers()];
        println!("{phase:16}{gates:16}{layers:8}{bytes:16}{seconds:10.2}");
        if run.is_done() {
            break;
        }
    }
    assert!(run.cost().and_gates() > 0);
}
