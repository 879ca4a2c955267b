//! For measurements: a run that begins in the middle, on made-up secrets.
//!
//! The solver's work depends on the job's shape alone, so the books need not be read or joined.

use gridlock_book::Side::Payable;
use gridlock_circuit::{Clear, Int, Machine, Opener, SecretState};
use gridlock_graph::{Sides, permutation_span};
use gridlock_solver::SolverStage;

use crate::layout::Layout;
use crate::stages::joining::{CAPACITY, DEBTS, REVERSE_ARCS};
use crate::stages::{Stage, Verdicts};
use crate::{Cost, Error, Job, Run};

/// Where a [`mock_up`] stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Landmark {
    /// At the descent's first Newton step.
    Descent,
    /// At the first sweep.
    Sweeps,
}

impl Landmark {
    fn is_at(self, stage: &Stage) -> bool {
        match (self, stage) {
            (Self::Descent, Stage::Solve(stage, _)) => stage.is_iterating(),
            (Self::Sweeps, Stage::Solve(SolverStage::Balance { stage, .. }, _)) => {
                stage.sweeps_done().is_some()
            }
            _ => false,
        }
    }
}

/// A run in the clear whose next steps cost what a real one's would. Its result means nothing.
pub fn mock_up(job: &Job, landmark: Landmark) -> Result<Run, Error> {
    let backend = &mut Clear::new(std::thread::available_parallelism().map_or(1, usize::from).min(8));
    let mut run = Run::at(
        job,
        Some(Stage::Solve(SolverStage::FIRST, Verdicts::default())),
        joined(&mut *Opener::new(backend)?, job)?,
        Cost::default(),
    );
    // The steps before a landmark only have to fill the state.
    run.schedule.descent.steps = 2;
    while !run.stage.as_ref().is_some_and(|stage| landmark.is_at(stage)) {
        run.step(backend)?;
    }
    run.schedule = job.schedule();
    Ok(run)
}

/// What the join leaves, if each payable's reverse arc is the receivable with the same number.
fn joined(machine: &mut Machine, job: &Job) -> Result<SecretState, Error> {
    let layout = Layout::of(job, machine.lanes());
    let accounts = Sides::from_fn(|side| layout.accounts(side));
    let reverse_arcs =
        Int::positions(&permutation_span(machine.lanes(), Sides::from_fn(|side| accounts[side].inner())));
    let mut state = SecretState::default();
    let capacity = Int::public(accounts[Payable].inner(), 0..=(1 << 48) - 1, |_| 1);
    state
        .put(machine, &[DEBTS.with(&capacity), CAPACITY.with(&capacity), REVERSE_ARCS.with(&reverse_arcs)])?;
    Ok(state)
}
