//! How far a committee may fall behind the timetable.
//!
//! Whatever is tolerated, two liars can take once in each of twenty committees. So it is generous only until the
//! first has been spoilt.

use std::time::Duration;

use super::{ActiveRun, FIRST_TIMEOUT, RunStage, Work, suspicions::Grounds};

/// What a committee is let off. Each figure is for one whose timeout has not been doubled.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Tolerance {
    /// It begins ahead of the timetable by so many thousandths of the night, since the steps differ and the join's
    /// are the slowest.
    pub head_start: u32,
    /// It is overdue when it has waited this much longer than its work has earned, or as long for a vote.
    pub delay: Duration,
    /// Work earns this many times what the timetable gives it.
    pub patience: f64,
}

impl Tolerance {
    /// Until a committee has been spoilt.
    pub const USUAL: Self = Self { head_start: 30, delay: Duration::from_secs(30), patience: 2.0 };
    /// A small run may be on anything, and soon reaches a checkpoint.
    pub const SMALL: Self = Self { patience: 3.4, ..Self::USUAL };
    /// That still outlasts the pauses which a run must survive. The patience is what the join's shuffle needs, in which
    /// some members send less than others.
    pub const STRICT: Self = Self { head_start: 3, delay: FIRST_TIMEOUT, patience: 1.45 };
}

impl ActiveRun {
    /// For the committee that is computing a run with this `estimate`.
    pub fn tolerance(&self, estimate: Work) -> Tolerance {
        match (estimate.is_small(), self.is_strict()) {
            (true, _) => Tolerance::SMALL,
            (false, true) => Tolerance::STRICT,
            (false, false) => Tolerance::USUAL,
        }
    }

    /// A crash does not make a run strict. Nor does it stay so once there is no better committee to hope for.
    fn is_strict(&self) -> bool {
        let RunStage::Computing(attempt) = &self.stage else { return false };
        let (setbacks, suspicions) = (&self.setbacks, &self.committees.evidence.suspicions);
        let was_spoilt = !setbacks.slow_committees.is_empty()
            || setbacks.aborts.iter().any(|abort| abort.grounds() > Grounds::Outage);
        was_spoilt && suspicions.leave_another_than(attempt.members())
    }
}
