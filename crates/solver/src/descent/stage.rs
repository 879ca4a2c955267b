//! The order of a descent's stages. The stages of the next tree's mend run beside them.

use serde::{Deserialize, Serialize};

use super::DescentSchedule;
use crate::tree::{Mend, MendStage};

/// A descent's next stage. All of it is public.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct DescentStage {
    pub(super) work: Work,
    mend: Option<MendStage>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Work {
    /// Finds the starting point.
    Start,
    /// Sets up the accounts for a Newton step.
    Weigh { step: usize },
    /// Waits until the step's tree is mended, and then sets up the firms.
    Probe { step: usize },
    /// Some iterations. The step's last moves the accounts.
    Iterate { step: usize, done: usize },
    /// Rounds the flow to cents.
    Round,
}

impl DescentStage {
    /// Where a descent begins.
    pub const FIRST: Self = Self { work: Work::Start, mend: None };

    /// Whether this is one of many like stages.
    pub fn is_iterating(self) -> bool {
        !matches!(self.work, Work::Start | Work::Round)
    }

    /// The share of the descent's iterations that is done.
    pub fn progress(self, schedule: &DescentSchedule) -> f64 {
        let done = match self.work {
            Work::Start => 0,
            Work::Weigh { step } | Work::Probe { step } => step * schedule.iterations,
            Work::Iterate { step, done } => step * schedule.iterations + done,
            Work::Round => schedule.total_iterations(),
        };
        done as f64 / schedule.total_iterations() as f64
    }

    /// The stage of a mend that runs beside this one.
    pub(super) fn mend(self, schedule: &DescentSchedule) -> Option<(Mend, MendStage)> {
        let step = match self.work {
            Work::Start | Work::Round => return None,
            Work::Weigh { step } | Work::Probe { step } => step,
            Work::Iterate { step, .. } => step + 1,
        };
        self.mend.map(|stage| (mend_for(schedule, step), stage))
    }

    /// How many iterations of its step are done after this stage.
    pub(super) fn last_iteration(self, schedule: &DescentSchedule) -> usize {
        let Work::Iterate { step, done } = self.work else { return 0 };
        // A mend's cut is as deep as one iteration, and each of its rounds as two.
        let count = match self.mend {
            None => schedule.iterations_a_stage,
            Some(MendStage::Cut) => 1,
            Some(_) => 2,
        };
        let prediction = schedule.prediction(step).filter(|&prediction| prediction > done);
        (done + count.max(1)).min(prediction.unwrap_or(schedule.iterations))
    }

    /// The stage after this one, given the next stage of the mend that ran beside it.
    pub(super) fn next(self, schedule: &DescentSchedule, mut mend: Option<MendStage>) -> Option<Self> {
        let work = match self.work {
            Work::Start => Work::Weigh { step: 0 },
            Work::Weigh { step } => {
                mend = if step == 0 { Some(mend_for(schedule, 0).first_stage()) } else { mend };
                Work::Probe { step }
            }
            Work::Probe { .. } if self.mend.is_some() => self.work,
            Work::Probe { step } => Work::Iterate { step, done: 0 },
            Work::Iterate { step, .. } => {
                let done = self.last_iteration(schedule);
                if schedule.prediction(step) == Some(done) {
                    mend = Some(mend_for(schedule, step + 1).first_stage());
                }
                match (done < schedule.iterations, step + 1 < schedule.steps) {
                    (true, _) => Work::Iterate { step, done },
                    (false, true) => Work::Weigh { step: step + 1 },
                    (false, false) => Work::Round,
                }
            }
            Work::Round => return None,
        };
        Some(Self { work, mend })
    }
}

/// The mend that makes a step's tree.
pub fn mend_for(schedule: &DescentSchedule, step: usize) -> Mend {
    let is_first = step == 0;
    let rounds = if is_first { schedule.first_rounds } else { schedule.rounds };
    Mend { rounds, weak: schedule.rule(step).weak, is_first, number: step }
}
