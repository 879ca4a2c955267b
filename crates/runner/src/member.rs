//! What the threads of a committee member share during one attempt, and how they learn that it is over.

use std::{sync::Arc, time::Instant};

use gridlock_rules::run::{ActiveRun, Attempt, Complaint, RunFault, RunStage, Vote};
use parking_lot::Mutex;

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
}

impl MemberContext<'_> {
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
