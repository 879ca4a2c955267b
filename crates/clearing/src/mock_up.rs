//! For measurements: a run that begins in the middle, on made-up secrets.
//!
//! The solver's work depends on the job's shape alone, so the books need not be read or joined.

use gridlock_circuit::{Clear, Int, Machine};

use crate::layout::{Layout, Sides};
use crate::stages::Stage;
use crate::stages::joining::{CAPACITY, MATES};
use crate::vault::Vault;
use crate::{Cost, Error, Job, Run, join};

/// Where a [`mock_up`] stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Landmark {
    /// After the descent's first step.
    Descent,
    /// At the settlement's first tide.
    Settlement,
}

/// A run in the clear whose next steps cost what a real one's would. Its result means nothing.
pub fn mock_up(job: &Job, landmark: Landmark) -> Result<Run, Error> {
    let backend = &mut Clear::new(std::thread::available_parallelism().map_or(1, usize::from).min(8));
    let mut run =
        Run::at(job, Some(Stage::CutChains), joined(&mut Machine::new(backend)?, job)?, Cost::default());
    while !matches!(run.stage, Some(Stage::Descend { pass: 1.. })) {
        run.step(backend)?;
    }
    if landmark == Landmark::Settlement {
        run.stage = Some(Stage::BeginSettlement);
        while !matches!(run.stage, Some(Stage::Settle { .. })) {
            run.step(backend)?;
        }
    }
    Ok(run)
}

/// What the join leaves, if each payable's mate is the receivable with the same number.
fn joined(machine: &mut Machine, job: &Job) -> Result<Vault, Error> {
    let layout = Layout::of(job, machine.lanes());
    let accounts = Sides::from_fn(|side| layout.accounts(side));
    let mates =
        Int::positions(&join::mate_span(machine.lanes(), Sides::from_fn(|side| accounts[side].inner())));
    let mut vault = Vault::default();
    for side in gridlock_book::Side::BOTH {
        let capacity = Int::public(accounts[side].inner(), 0..=(1 << 48) - 1, |_| 1);
        vault.put(machine, &[(CAPACITY[side], &capacity)])?;
    }
    vault.put(machine, &[(MATES, &mates)])?;
    Ok(vault)
}
