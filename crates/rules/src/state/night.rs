//! The figures of a published run that the cooperative's manager is shown.

use gridlock_protocol::{Night, RunId, ServerId};

use super::State;

impl State {
    /// For a run that was published at `now_ms`, and is still kept.
    pub fn night(&self, run: RunId, now_ms: i64) -> Option<Night> {
        let published = self.runs.published().get(&run)?;
        let (cutoff, setbacks) = (published.outcome.publication.cutoff, &published.setbacks);
        let failed = || setbacks.aborts.iter().map(|it| it.committee).chain(setbacks.slow_committees.clone());
        let mut night = Night {
            run,
            cutoff,
            seconds: ((now_ms - cutoff.as_millisecond()) / 1000).clamp(0, u32::MAX.into()) as u32,
            firms: self.firms.len() as u32,
            sent: 0,
            standing: 0,
            stale: 0,
            failed_committees: ServerId::ALL
                .map(|it| failed().filter(|five| five.contains(it)).count() as u16),
        };
        for firm in self.firms.values() {
            match firm.book_in(run) {
                Some(book) if book.first_run == run => night.sent += 1,
                Some(_) => night.standing += 1,
                None => night.stale += u32::from(firm.last_run_before(run).is_some()),
            }
        }
        Some(night)
    }
}
