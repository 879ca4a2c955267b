//! The order of a descent's work, and its division into stages. The stages of the next tree's mend run beside them.

use serde::{Deserialize, Serialize};

use super::DescentSchedule;
use crate::tree::{Mend, MendStage};

/// A descent's next stage. All of it is public.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct DescentStage {
    /// The first of its tasks.
    task: Task,
    mend: Option<MendStage>,
}

/// One evaluation, which has about the layers of an iteration.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Task {
    /// Finds the starting point.
    Start,
    /// Sets up the accounts for a Newton step.
    Weigh { step: usize },
    /// Sets up the firms and the subtrees. It waits until the step's tree is mended.
    Probe { step: usize },
    /// One iteration. The step's last moves the accounts.
    Iterate { step: usize, done: usize },
    /// Rounds the flow to cents.
    Round,
}

impl Task {
    fn next(self, schedule: &DescentSchedule) -> Option<Self> {
        Some(match self {
            Self::Start => Self::Weigh { step: 0 },
            Self::Weigh { step } => Self::Probe { step },
            Self::Probe { step } => Self::Iterate { step, done: 0 },
            Self::Iterate { step, done } if done + 1 < schedule.iterations_of(step) => {
                Self::Iterate { step, done: done + 1 }
            }
            Self::Iterate { step, .. } if step + 1 < schedule.steps => Self::Weigh { step: step + 1 },
            Self::Iterate { .. } => Self::Round,
            Self::Round => return None,
        })
    }

    /// The mend that may run beside this task.
    fn mend(self, schedule: &DescentSchedule) -> Option<Mend> {
        match self {
            Self::Start | Self::Round => None,
            Self::Weigh { step } | Self::Probe { step } => schedule.mend(step),
            Self::Iterate { step, .. } => schedule.mend(step + 1),
        }
    }

    /// The mend that begins after it.
    fn next_mend(self, schedule: &DescentSchedule) -> Option<Mend> {
        match self {
            Self::Start => schedule.mend(0),
            Self::Probe { step } => schedule.mend(step + 1),
            _ => None,
        }
    }
}

impl DescentStage {
    /// Where a descent begins.
    pub const FIRST: Self = Self { task: Task::Start, mend: None };

    /// Whether this is one of many like stages.
    pub fn is_iterating(self) -> bool {
        !matches!(self.task, Task::Start | Task::Round)
    }

    /// The share of the descent's iterations that is done.
    pub fn progress(self, schedule: &DescentSchedule) -> f64 {
        let done = match self.task {
            Task::Start => 0,
            Task::Weigh { step } | Task::Probe { step } => schedule.iterations_before(step),
            Task::Iterate { step, done } => schedule.iterations_before(step) + done,
            Task::Round => schedule.total_iterations(),
        };
        done as f64 / schedule.total_iterations() as f64
    }

    /// The stage of a mend that runs beside this one.
    pub(super) fn mend(self, schedule: &DescentSchedule) -> Option<(Mend, MendStage)> {
        self.task.mend(schedule).zip(self.mend)
    }

    /// There are none if the stage only waits for its mend.
    pub(super) fn tasks(self, schedule: &DescentSchedule) -> Vec<Task> {
        let next = |task: &Task| task.next(schedule).filter(|_| task.next_mend(schedule).is_none());
        std::iter::successors(Some(self.task), next)
            .take_while(|task| self.mend.is_none() || !matches!(task, Task::Probe { .. }))
            .take(self.mend.map_or(schedule.iterations_a_stage.max(1), tasks_beside))
            .collect()
    }

    /// The stage after this one, given the next stage of the mend that ran beside it.
    pub(super) fn next(self, schedule: &DescentSchedule, mend: Option<MendStage>) -> Option<Self> {
        let Some(last) = self.tasks(schedule).pop() else { return Some(Self { mend, ..self }) };
        let begun = last.next_mend(schedule);
        Some(Self { task: last.next(schedule)?, mend: mend.or(begun.map(|mend| mend.first_stage())) })
    }
}

/// A mend's cut is as deep as one task, and each of its rounds as two.
fn tasks_beside(stage: MendStage) -> usize {
    match stage {
        MendStage::Cut => 1,
        MendStage::Round(_) => 2,
    }
}
