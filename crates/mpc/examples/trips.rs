//! Counts the one-way trips of openings, shuffles and routes, by timing them on a network that is so slow
//! that nothing else matters. `Tally` takes its constants from here.
//!
//! `cargo run --example trips`

use std::time::{Duration, Instant};

use gridlock_circuit::{Abort, Backend, Column, Ways};
use gridlock_mpc::{Member, PLANES};
use gridlock_mpc_harness::{And, Harness};

const TRIP: Duration = Duration::from_millis(200);
/// The gates in one batch of the usual tuning.
const BATCH: usize = 1 << 24;

type Script = fn(&mut Member) -> Result<(), Abort>;

fn zeros(len: usize) -> Column {
    Column::zeros(PLANES, len)
}

fn gates(member: &mut Member, count: usize) -> Result<(), Abort> {
    member.lanes()[0].and(&[(&zeros(count), &zeros(count))]).map(drop)
}

fn shuffle(member: &mut Member) -> Result<(), Abort> {
    member.shuffle(vec![zeros(1); 24]).map(drop)
}

fn main() {
    let nothing: Script = |_| Ok(());
    let short: Script = |member| member.open(&zeros(1)).map(drop);
    let long: Script = |member| member.open(&zeros(1 << 20)).map(drop);
    let route: Script = |member| member.route(vec![zeros(1); 24], Ways::Both).map(drop);
    let cases: [(&str, Script, Script); 8] = [
        ("a short opening", nothing, short),
        ("a long opening", nothing, long),
        ("a short opening after a few gates", |member| gates(member, 1), short),
        ("a long opening after most of a batch", |member| gates(member, BATCH - (1 << 16)), long),
        ("the same after a shuffle", |member| shuffle(member).and(gates(member, BATCH - (1 << 16))), long),
        ("the same after 3 batches more", |member| shuffle(member).and(gates(member, 4 * BATCH - 64)), long),
        ("a shuffle of 24 columns", nothing, shuffle),
        ("a route of 24 columns after a few gates", |member| gates(member, 1), route),
    ];
    std::thread::scope(|scope| {
        for (name, before, timed) in cases {
            scope.spawn(move || println!("{:5.1}  {name}", trips(before, timed)));
        }
    });
}

/// From when the last member starts on `timed` until the last has finished.
fn trips(before: Script, timed: Script) -> f64 {
    let mut harness = Harness::new(1);
    harness.delay = TRIP;
    let times = harness.run(|_, member| {
        before(member)?;
        let began = Instant::now();
        timed(member)?;
        Ok([began, Instant::now()])
    });
    let times = times.map(|times| times.expect("nobody lies"));
    let [began, ended] = [0, 1].map(|at| times.iter().map(|times| times[at]).max().expect("five members"));
    (ended - began).div_duration_f64(TRIP)
}
