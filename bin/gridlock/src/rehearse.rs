//! `gridlock rehearse`: the circuit that the servers run, in the clear and in one process.

use std::path::PathBuf;
use std::time::Instant;

use anyhow::Context;
use gridlock_clearing::{Coins, Tally, rehearse};
use gridlock_economies::{Books, Economy, check};
use gridlock_rules::state::circuit_mode;
use serde::Serialize;

use crate::cash::Cash;
use crate::outcome::{Circuit, Options, Outcome};
use crate::progress::Progress;
use crate::words::grouped;

/// What to rehearse.
#[derive(clap::Args)]
pub struct Args {
    /// The economy, as CSV: invoice,debtor,creditor,amount_cents.
    #[arg(long, value_name = "FILE")]
    invoices: PathBuf,
    #[command(flatten)]
    options: Options,
    /// The seed of the solver's coins. With the `seed` in the report of a real run, this repeats that run.
    #[arg(long, value_name = "HEX", default_value = "0")]
    seed: Coins,
    // Off by default, since `demo` does not pad, and a rehearsal repeats their runs. It gains the schedule,
    // the cost and the setoffs of a run on clients' books. Turn it on to repeat or to size such a run. See
    // `journal/bugs/rehearsals-did-not-pad.md`.
    /// Pad books to the usual shape of at most so many slots a side, as firms' own programs do: a seventh of their
    /// quota, up to the charter's `usual_slots_a_side`. `demo` does not pad.
    #[arg(long, value_name = "N", default_value_t = 0, value_parser = clap::value_parser!(u32).range(..=1024))]
    usual_slots: u32,
}

#[derive(Serialize)]
struct Report {
    #[serde(flatten)]
    outcome: Outcome,
    slots: usize,
    rehearsal_seconds: f64,
    phases: Vec<Phase>,
}

#[derive(Serialize)]
struct Phase {
    name: String,
    and_gates_per_invoice: f64,
    /// The same, with every product in a sum of products counted apart.
    products_per_invoice: f64,
    layers: u64,
    trips: u64,
    /// Between servers that are far apart, without the checks and the checkpoints.
    bytes_a_member: u64,
}

pub fn run(Args { invoices, options, seed, usual_slots }: Args, json: bool) -> anyhow::Result<()> {
    options.check()?;
    let progress = Progress::start("Rehearsing");
    progress.describe("reading the invoices");
    let economy = Economy::read(&invoices)?;
    let with_fund = options.with_a_fund(&economy);
    let whole = with_fund.as_ref().unwrap_or(&economy);
    let books = Books::of(whole).padded_to(usual_slots);
    let mode = circuit_mode(options.mode.mode(), options.max_blocks);
    let (mut job, input) = books.job(mode, options.audit)?;
    job.coins = seed;

    let started = Instant::now();
    let rehearsal = rehearse(&job, &input, |run| {
        progress.set(run.progress());
        progress.describe(run.phase());
    })?;
    let rehearsal_seconds = started.elapsed().as_secs_f64();
    drop(input);

    progress.describe("checking the result");
    let setoffs = books.reconcile(&books.read_statements(&job, &rehearsal.statements)?)?;
    let totals = check(whole, &setoffs).context("the result is wrong. Please report this bug")?;
    let cost = &rehearsal.cost;
    let per_invoice = |and_gates: u64| and_gates as f64 / economy.rows().len().max(1) as f64;
    let phase = |name: &str, tally: Tally| Phase {
        name: name.to_owned(),
        and_gates_per_invoice: per_invoice(tally.and_gates()),
        products_per_invoice: per_invoice(tally.and_gates() - tally.gates + tally.products),
        layers: tally.layers,
        trips: tally.trips,
        bytes_a_member: tally.bytes_a_member(),
    };
    let circuit = Circuit {
        audit: Some(rehearsal.audit),
        is_bounded: options.audit || rehearsal.certified == Some(true),
        certified: rehearsal.certified,
        coins: seed,
        blocks: rehearsal.blocks,
        and_gates: cost.and_gates(),
        layers: cost.layers(),
        trips: Some(cost.total().trips),
    };
    let mut outcome = Outcome::new(whole, totals, circuit)?;
    if with_fund.is_some() {
        outcome.leave_out(Cash::of(&economy, whole, &setoffs), &economy);
    }
    let report = Report {
        outcome,
        slots: job.slots(),
        rehearsal_seconds,
        phases: cost.phases.iter().map(|(name, tally)| phase(name, *tally)).collect(),
    };
    let text = options.write(&economy, &setoffs, &report)?;
    drop(progress);

    if json {
        print!("{text}");
    } else {
        report.outcome.print();
        print_costs(report.phases.iter().chain([&phase("in all", cost.total())]));
    }
    report.outcome.warn();
    Ok(())
}

fn print_costs<'a>(phases: impl Iterator<Item = &'a Phase>) {
    let print = |name: &str, [fused, apart, layers, trips, megabytes]: [String; 5]| {
        println!("{name:<16} {fused:>16} {apart:>10} {layers:>10} {trips:>10} {megabytes:>12}");
    };
    println!();
    print("Phase", ["ANDs an invoice", "Unfused", "Layers", "Trips", "MB a member"].map(String::from));
    for phase in phases {
        let [fused, apart] =
            [phase.and_gates_per_invoice, phase.products_per_invoice].map(|n| n.round() as u64);
        let figures = [fused, apart, phase.layers, phase.trips, phase.bytes_a_member / 1_000_000];
        print(&phase.name, figures.map(|figure| grouped(figure.into())));
    }
}
