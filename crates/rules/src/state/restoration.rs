//! The first state of a cooperative that is brought back from a backup. `journal/sealing/backups-without-seeds.md` has the argument.

use std::sync::Arc;

use gridlock_protocol::{Charter, RunId, ServerId};

use super::{Admitted, Calendar, State};

impl State {
    /// The books that a backup of this state holds: those that were in a published run. No server erases one of them
    /// before the next publication.
    pub fn books_of_published_runs(&self) -> impl Iterator<Item = &Admitted> {
        let (last, abandoned) = (self.published().unwrap_or_default(), &self.abandoned);
        let books = self.firms.values().flat_map(|firm| &firm.books);
        books.filter(move |book| book.was_in_a_run_up_to(last, abandoned))
    }

    /// The run of the restore point that this state can be. There is none between a restoration and the next publication.
    pub fn run_of_a_point(&self) -> Option<RunId> {
        self.published().filter(|run| self.runs.published().contains_key(run))
    }

    /// Orders the restore points of one run. Suspensions are not counted as they happen, so the state with more wins.
    pub fn keys_replaced_and_firms_suspended(&self) -> (u64, usize) {
        let keys = self.firms.values().map(|firm| u64::from(firm.generation)).sum();
        (keys, self.firms.values().filter(|firm| firm.member.is_suspended).count())
    }

    /// What becomes of the state at a restore point under `charter`, whose last enactment restores it. It keeps the firms,
    /// the published runs and their books, which all end. To all other rules that is a refresh which kept nothing, at the
    /// end of the gap.
    ///
    /// It gives nothing if this is not that point's state, or has an amendment that the charter lacks.
    pub fn restored(self, charter: &Charter) -> Option<Self> {
        let enacted = Vec::from_iter(charter.enactments().iter().map(|it| it.message.clone()));
        let gap = enacted.last()?.gap()?;
        if self.published() != Some(gap.after) || !enacted.starts_with(self.enactments()) {
            return None;
        }
        let Self { mut firms, enrolled, amendments, mut closed, mut abandoned, runs, nights, .. } = self;
        closed.retain(|&run, _| run <= gap.after);
        abandoned.retain(|&run| run <= gap.after);
        let oldest_kept = *runs.published().keys().next()?;
        firms
            .values_mut()
            .map(Arc::make_mut)
            .for_each(|firm| firm.end_all_books(gap.after, oldest_kept, &abandoned));
        let mut state = Self {
            firms,
            enrolled,
            amendments: amendments.restored(enacted),
            calendar: Calendar::beginning(&charter.terms().schedule, gap.before.minute()),
            open: gap.before,
            closed,
            abandoned,
            runs: runs.restored(gap.last()),
            nights,
            ..Self::default()
        };
        state.count_open_run(charter);
        Some(state)
    }

    /// Whether `server` should tell the log the time.
    pub fn wants_reading(&self, charter: &Charter, server: ServerId, now_ms: i64) -> bool {
        !self.is_too_early(charter, now_ms) && self.calendar.wants(&charter.terms().schedule, server, now_ms)
    }

    /// A close takes five readings. So no run has a number beyond the minute of its close, and a further restoration can
    /// begin beyond them all.
    pub(super) fn is_too_early(&self, charter: &Charter, reading_ms: i64) -> bool {
        charter.gaps().next().is_some() && RunId::of_minute(reading_ms) < self.open
    }
}
