//! What the threads of a committee member share during one attempt, and how they learn that it is over.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering},
    },
    time::{Duration, Instant},
};

use gridlock_rules::run::{
    ActiveRun, Attempt, Complaint, FIRST_TIMEOUT, RunFault, RunStage, Timetable, Vote, Work,
};
use parking_lot::Mutex;

use crate::{context::Context, input::Books, links::Meter, watchdog::Watchdog};

/// Unless the run is strict, a step may take as long as this many of the longest: tonight's shape may be another.
const LONGEST_STEPS: u32 = 4;

/// What the three threads share.
pub(crate) struct MemberContext<'a> {
    pub cx: &'a Context,
    /// The run as it stood when the committee was selected.
    pub active: &'a ActiveRun,
    pub attempt: &'a Attempt,
    pub books: &'a Books,
    pub selected_at: Instant,
    pub meter: Arc<Meter>,
    pub watchdog: Mutex<Watchdog>,
    /// The work of the whole run.
    pub estimate: Work,
    pub timetable: Timetable,
    /// How far the run had come when the interval in progress began.
    pub progress_ppm: AtomicU32,
}

impl MemberContext<'_> {
    /// What the timetable gives to work of the interval in progress.
    pub fn time_for(&self, work: Work) -> Duration {
        self.timetable.time_for(work, self.progress_ppm.load(Ordering::Relaxed), *self.cx.links.lock())
    }

    /// The same for a whole interval, by which the log judges whether the committee is behind.
    pub fn time_for_interval(&self, work: Work) -> Duration {
        self.timetable.time_for_interval(
            work,
            self.progress_ppm.load(Ordering::Relaxed),
            *self.cx.links.lock(),
        )
    }

    /// How long any one step may keep us waiting, with the checkpoint after it. The first must also connect and set up.
    pub fn step_limit(&self, is_first: bool) -> Option<Duration> {
        let longest =
            self.timetable.longest_step(self.progress_ppm.load(Ordering::Relaxed), *self.cx.links.lock())?;
        let spare = FIRST_TIMEOUT * self.active.spare_timeouts() * if is_first { 2 } else { 1 };
        longest.checked_mul(if self.active.is_strict() { 1 } else { LONGEST_STEPS })?.checked_add(spare)
    }

    pub fn local_fault(&self) -> Complaint {
        RunFault::Local.by(self.cx.me)
    }
}

/// Complains until the committee is aborted.
pub(crate) fn complain(cx: &Context, active: &ActiveRun, complaint: Complaint) {
    tracing::warn!(run = %active.run, attempt_number = active.attempt_number, %complaint, "giving up on the committee");
    let mut ballot = cx.ballot(active.entry(Vote::Complain(complaint)));
    while computing(cx, active).is_some() {
        ballot.cast();
        cx.pause();
    }
}

/// The run and its attempt as they stand now, unless the log has ended the attempt.
pub(crate) fn computing(cx: &Context, active: &ActiveRun) -> Option<(ActiveRun, Attempt)> {
    let now = cx.same_attempt(active)?;
    let RunStage::Computing(attempt) = now.stage.clone() else { return None };
    Some((now, attempt))
}
