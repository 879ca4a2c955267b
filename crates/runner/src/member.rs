//! What the threads of a committee member share during one attempt, and how they learn that it is over.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering},
    },
    time::{Duration, Instant},
};

use gridlock_platform::sync::Mutex;
use gridlock_rules::run::{
    ActiveRun, Attempt, Complaint, FIRST_TIMEOUT, RunFault, RunStage, Timetable, Vote, Work,
};

use crate::{context::Context, input::Books, links::Meter, watchdog::Watchdog};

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
    pub fn progress_ppm(&self) -> u32 {
        self.progress_ppm.load(Ordering::Relaxed)
    }

    /// How long the others may take to attest after this member has: what the committee has in hand, or else what
    /// it began with.
    pub fn time_to_attest(&self, timeout: Duration) -> Duration {
        let delay = self.active.tolerance(self.estimate).delay;
        self.watchdog.lock().credit().max(timeout.mul_f64(delay.div_duration_f64(FIRST_TIMEOUT)))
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
