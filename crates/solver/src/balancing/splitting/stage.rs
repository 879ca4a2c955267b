//! The public place of the splitting between two steps.

use serde::{Deserialize, Serialize};

/// The next step of the splitting.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SplitStage {
    pub(super) round: usize,
    pub(super) task: Task,
}

/// The parts of a round, in their order. The last three are its way back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Task {
    /// Begins the sort that brings the arcs between the same firms together.
    Shuffle,
    /// One level of it. This counts those that are left.
    Compare(u32),
    /// Nets those arcs.
    Net,
    /// Moves the arcs of each owner's shorter line to the back of their block.
    Fold,
    /// Finds where each arc ends on its line.
    Lay,
    /// One stage of the merge of both lines. This counts those that are left.
    Merge(usize),
    /// Cuts the lines into pieces, and makes those the next round's arcs.
    Cut,
    /// Takes the amounts to drop from the pieces back to the netted arcs.
    Uncut,
    /// Shares them out among the arcs.
    Unnet,
    /// Takes them to the rows from which those came.
    Unsort,
}

impl Task {
    /// About its gates on so many rows. Shorter tables spend more on each, to save layers.
    pub fn gates(self, rows: usize) -> usize {
        match self {
            Self::Shuffle | Self::Uncut | Self::Unsort => 480 * rows,
            Self::Compare(_) => (75 * rows).max(260_000 * rows.isqrt().min(700)),
            Self::Net | Self::Lay => 400 * (rows + rows.min(1 << 19)),
            Self::Merge(_) | Self::Cut | Self::Unnet => 290 * rows,
            Self::Fold => 560 * rows,
        }
    }
}

impl SplitStage {
    pub(super) const FIRST: Self = Self { round: 0, task: Task::Shuffle };

    /// A rough share of the work that came before.
    pub(in crate::balancing) fn progress(self, rounds: usize) -> f64 {
        let is_on_the_way_back = matches!(self.task, Task::Uncut | Task::Unnet | Task::Unsort);
        let before = if is_on_the_way_back { 5 * rounds - self.round - 1 } else { 4 * self.round };
        before as f64 / (5 * rounds) as f64
    }
}
