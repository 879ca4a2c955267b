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
    /// Begins whatever follows so many sweeps: the next, a mend, or the splitting.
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
    /// Ranks the firms for the splitting.
    Rank,
    /// Fills its table.
    Fill,
    /// Takes the circles out of the flow.
    Split(SplitStage),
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
        let before =
            |sweep: usize| (0..sweep).map(|it| schedule.sweep(it).passes + PASSES_A_PUSH).sum::<usize>();
        let swept = before(schedule.sweeps) as f64;
        let splitting = (PASSES_A_ROUND * schedule.split_rounds) as f64;
        let done = match self {
            Self::Between { sweep }
            | Self::Mend { sweep, .. }
            | Self::Settle { sweep }
            | Self::Flood { sweep } => swept.min(before(sweep) as f64),
            Self::Tour { sweep } | Self::Push { sweep } => {
                swept.min((before(sweep + 1) - PASSES_A_PUSH) as f64)
            }
            Self::Rank | Self::Fill => swept,
            Self::Split(stage) => swept + splitting * stage.progress(schedule.split_rounds),
        };
        done / (swept + splitting)
    }
}
