//! What the threads of a committee member share during one attempt, and how they learn that it is over.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, Ordering},
    },
    time::Instant,
};

use gridlock_platform::sync::Mutex;
use gridlock_rules::run::{ActiveRun, Attempt, Complaint, Machines, RunFault, RunStage, Timetable, Vote};

use crate::{
    context::{Ballot, Context},
    links::Meter,
    measure::watchdog::Watchdog,
    sealed::input::Books,
};

/// What the three threads share.
pub(crate) struct MemberContext<'a> {
    pub cx: &'a Context,
    /// The run as it stood when the committee was selected.
    pub active: &'a ActiveRun,
    pub attempt: &'a Attempt,
    /// What this member offers for it.
    pub machines: Machines,
    pub books: &'a Books,
    pub selected_at: Instant,
    pub meter: Arc<Meter>,
    pub watchdog: Mutex<Watchdog>,
    pub timetable: Timetable,
    /// How far the run had come when the interval in progress began.
    pub progress_ppm: AtomicU32,
    /// Whether this member has asked to be replaced, for lack of processors.
    pub gives_way: AtomicBool,
}

impl MemberContext<'_> {
    pub fn progress_ppm(&self) -> u32 {
        self.progress_ppm.load(Ordering::Relaxed)
    }

    /// How many checkpoints of this attempt count in the run as it stands `now`.
    pub fn saved(&self, now: &ActiveRun) -> usize {
        now.next_checkpoint().saturating_sub(self.active.next_checkpoint()) as usize
    }

    pub fn local_fault(&self) -> Complaint {
        RunFault::Local.by(self.cx.me)
    }
}

/// The ballot with which a member complains.
pub(crate) fn give_up<'a>(cx: &'a Context, active: &ActiveRun, complaint: Complaint) -> Ballot<'a> {
    tracing::warn!(run = %active.run, attempt_number = active.attempt_number, %complaint, "giving up on the committee");
    cx.ballot(active.entry(Vote::Complain(complaint)))
}

/// Complains until the committee is aborted.
pub(crate) fn complain(cx: &Context, active: &ActiveRun, complaint: Complaint) {
    let mut ballot = give_up(cx, active, complaint);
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
