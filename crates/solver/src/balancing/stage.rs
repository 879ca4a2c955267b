//! The public place of the balancing between two steps.

use serde::{Deserialize, Serialize};

use super::{BalanceSchedule, SplitStage};

/// A push takes about as long as so many passes of a flood, and a round of splitting as so many.
const PASSES_A_PUSH: usize = 100;
const PASSES_A_ROUND: usize = 170;

/// What the balancing does next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BalanceStage {
    /// Moves the imbalance along the descent's tree.
    Settle,
    /// Searches for a sweep's paths. If the schedule has no such sweep, it begins the splitting.
    Flood {
        /// How many came before.
        sweep: usize,
        /// The first of this step's passes.
        pass: usize,
    },
    /// Moves the imbalance along those paths.
    Push {
        /// How many came before.
        sweep: usize,
    },
    /// Takes the circles out of the flow.
    Split(SplitStage),
}

impl BalanceStage {
    /// If this is between two sweeps, or before the first or after the last, how many are done.
    pub fn sweeps_done(self) -> Option<usize> {
        match self {
            Self::Flood { sweep, pass: 0 } => Some(sweep),
            _ => None,
        }
    }

    /// A rough share of the work that is done.
    pub fn progress(self, schedule: &BalanceSchedule) -> f64 {
        let before =
            |sweep: usize| (0..sweep).map(|it| schedule.sweep(it).passes + PASSES_A_PUSH).sum::<usize>();
        let swept = before(schedule.sweeps) as f64;
        let splitting = (PASSES_A_ROUND * (schedule.split_rows.len() + 1)) as f64;
        let done = match self {
            Self::Settle => 0.0,
            Self::Flood { sweep, pass } => swept.min((before(sweep) + pass) as f64),
            Self::Push { sweep } => swept.min((before(sweep + 1) - PASSES_A_PUSH) as f64),
            Self::Split(stage) => swept + splitting * stage.progress(schedule.split_rows.len()),
        };
        done / (swept + splitting)
    }
}
