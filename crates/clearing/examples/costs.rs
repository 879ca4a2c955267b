//! What the solver costs by phase, for a generated economy of any size. Its gates are counted and not run.
//!
//! `cargo run -p gridlock-clearing --example costs -- 400000`
//!
//! `gridlock rehearse` prints the same of a whole night, which it computes.

use std::error::Error;

use clap::Parser;
use gridlock_circuit::{Abort, Backend, Clear, Column, Lane, PermutationQueue, RouteId, Tally, Ways};
use gridlock_clearing::{Mode, after_the_join, lanes_for};
use gridlock_economies::Books;
use gridlock_economies::generate::{Kind, Recipe};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Args {
    firms: u32,
    #[arg(long, default_value_t = 30)]
    invoices_a_firm: usize,
    #[arg(long, default_value = "market")]
    economy: Kind,
    /// As for `gridlock rehearse`.
    #[arg(long, default_value_t = 8)]
    usual_slots: u32,
    /// Also print each step.
    #[arg(long)]
    steps: bool,
}

fn main() -> Result<(), Box<dyn Error>> {
    let Args { firms, invoices_a_firm, economy, usual_slots, steps } = Args::parse();
    let recipe = Recipe::plain(economy, firms, invoices_a_firm * firms as usize, 1);
    let (job, _) = Books::of(&recipe.generate()).padded_to(usual_slots).job(Mode::Fixed, false)?;
    let lanes = lanes_for(&job);
    println!("{} slots in {lanes} lanes", job.slots());
    println!("{:16}{:>12}{:>10}{:>10}{:>14}", "Phase", "Gates, 1e9", "Layers", "Trips", "MB a member");

    let mut counter = Counter { clear: Clear::new(lanes), tour: None, random: fastrand::Rng::with_seed(1) };
    let mut run = after_the_join(&job, &mut counter)?;
    while run.phase() != "distribution" {
        let (phase, before) = (run.phase(), run.cost().total());
        run.step(&mut counter)?;
        if steps {
            print(&format!("- {phase}"), run.cost().total() - before);
        }
    }
    run.cost().phases.iter().for_each(|(phase, tally)| print(phase, *tally));
    print("in all", run.cost().total());
    Ok(())
}

fn print(phase: &str, tally @ Tally { layers, trips, .. }: Tally) {
    let (gates, megabytes) = (tally.and_gates() as f64 / 1e9, tally.bytes_a_member() as f64 / 1e6);
    println!("{phase:16}{gates:12.3}{layers:10}{trips:10}{megabytes:14.0}");
}

/// Moves nothing, and makes up openings that the circuit accepts.
struct Counter {
    clear: Clear,
    /// The rows of the latest random route, until its tour has been opened.
    tour: Option<usize>,
    random: fastrand::Rng,
}

const ROUTE: RouteId = RouteId { number: 0, is_inverse: false };

impl Backend for Counter {
    fn planes(&self) -> usize {
        1
    }

    fn runs_programs(&self) -> bool {
        false
    }

    fn engines(&mut self) -> (Vec<&mut dyn Lane>, &mut dyn PermutationQueue) {
        self.clear.engines()
    }

    fn shuffle(&mut self, table: Vec<Column>) -> Result<Vec<Column>, Abort> {
        Ok(table)
    }

    fn route(&mut self, _: Vec<Column>, _: Ways) -> Result<RouteId, Abort> {
        Ok(ROUTE)
    }

    fn random_route(&mut self, rows: usize) -> Result<RouteId, Abort> {
        self.tour = Some(rows);
        Ok(ROUTE)
    }

    fn aim(&mut self, _: RouteId, _: &[u32]) -> Result<(), Abort> {
        Ok(())
    }

    fn forget(&mut self, _: RouteId) {}

    /// A tour that visits the rows in their order, or else random outcomes of comparisons.
    fn open(&mut self, column: &Column) -> Result<Vec<u64>, Abort> {
        let Some(rows) = self.tour.take() else {
            return Ok(column.words().iter().map(|_| self.random.u64(..)).collect());
        };
        let width = column.len() / rows - 1;
        let successor = move |row| if row + 1 < rows { row + 1 } else { 1 << width };
        let bits = (0..=width).flat_map(|bit| (0..rows).map(move |row| successor(row) >> bit & 1 == 1));
        Ok(Column::from_iter(bits).into_words())
    }

    fn coin(&mut self) -> Result<[u8; 32], Abort> {
        self.clear.coin()
    }
}
