//! The public place of the balancing between two steps.

use serde::{Deserialize, Serialize};

use super::{BalanceSchedule, SplitStage};
use crate::tree::MendStage;

/// A push takes about as long as so many passes of a flood, and a round of splitting as so many.
const PASSES_A_PUSH: usize = 75;
const PASSES_A_ROUND: usize = 100;

/// What the balancing does next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BalanceStage {
    /// Begins whatever follows so many sweeps: the next, a mend, or the ranks of the splitting.
    Between {
        /// How many are done.
        sweep: usize,
    },
    /// Mends the tree for a new cycle.
    Mend {
        /// The first of that cycle.
        sweep: usize,
        /// The place in the mend.
        stage: MendStage,
    },
    /// Has each link of the tree carry its subtree's imbalance, as far as it can.
    Settle {
        /// The first of this cycle.
        sweep: usize,
    },
    /// Searches for the paths of a cycle's first sweep.
    Flood {
        /// How many came before.
        sweep: usize,
    },
    /// Makes a forest of those paths.
    Tour {
        /// How many came before.
        sweep: usize,
    },
    /// Moves the imbalance along its links.
    Push {
        /// How many came before.
        sweep: usize,
    },
    /// Fills the splitting's table.
    Fill,
    /// Takes the circles out of the flow.
    Split(SplitStage),
    /// Puts back what that has dropped in small amounts, for a last cycle.
    Refill,
    /// Takes the splitting's result wherever the sweeps have failed.
    Choose,
}

impl BalanceStage {
    /// If this is between two sweeps, or before the first or after the last, how many are done.
    pub fn sweeps_done(self) -> Option<usize> {
        match self {
            Self::Between { sweep } => Some(sweep),
            _ => None,
        }
    }

    /// A rough share of the work that is done.
    pub fn progress(self, schedule: &BalanceSchedule) -> f64 {
        let (sweeps, rounds) = (schedule.sweeps, schedule.split_rounds);
        let (swept, split) = match self {
            Self::Between { sweep } => (sweep, f64::from(sweep > sweeps)),
            Self::Mend { sweep, .. }
            | Self::Settle { sweep }
            | Self::Flood { sweep }
            | Self::Tour { sweep }
            | Self::Push { sweep } => (sweep, f64::from(sweep >= sweeps.max(1))),
            Self::Fill => (sweeps, 0.0),
            Self::Split(stage) => (sweeps, stage.progress(rounds)),
            Self::Refill => (sweeps, 1.0),
            Self::Choose => (schedule.all_sweeps(), 1.0),
        };
        let work = |swept: usize, split: f64| {
            let passes = (0..swept).map(|it| schedule.sweep(it).passes + PASSES_A_PUSH).sum::<usize>();
            passes as f64 + split * (PASSES_A_ROUND * rounds) as f64
        };
        work(swept, split) / (work(schedule.all_sweeps(), 1.0) + PASSES_A_PUSH as f64)
    }
}
