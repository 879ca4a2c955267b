//! The figures of a published run that the cooperative's manager is shown.

use std::collections::VecDeque;

use gridlock_protocol::{Night, RunId, ServerId};

use super::State;

impl State {
    /// The last [`Night::KEPT`] runs that were published, oldest first. The state has no clock, so they lack their seconds.
    pub fn nights(&self) -> &VecDeque<Night> {
        &self.nights
    }

    /// For a run that has just been published.
    pub(super) fn note_night(&mut self, run: RunId) {
        let Some((published, closed)) = self.runs.published().get(&run).zip(self.closed.get(&run)) else {
            return;
        };
        let (cutoff, setbacks) = (published.outcome.publication.cutoff, &published.setbacks);
        let failed = || setbacks.aborts.iter().map(|it| it.committee).chain(setbacks.slow_committees.clone());
        let mut night = Night {
            run,
            cutoff,
            seconds: None,
            firms: self.firms.len() as u32,
            sent: 0,
            standing: 0,
            stale: 0,
            failed_committees: ServerId::ALL
                .map(|it| failed().filter(|five| five.contains(it)).count() as u16),
        };
        for (tag, firm) in &self.firms {
            match firm.book_in(run) {
                Some(_) if closed.suspended.contains(tag) => {}
                Some(book) if book.first_run == run => night.sent += 1,
                Some(_) => night.standing += 1,
                None => night.stale += u32::from(firm.last_run_before(run).is_some()),
            }
        }
        if self.nights.len() == Night::KEPT {
            self.nights.pop_front();
        }
        self.nights.push_back(night);
    }
}
