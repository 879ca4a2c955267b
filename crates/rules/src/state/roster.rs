//! What a closed run is made from.

use crate::run::{Roster, Sources};
use gridlock_clearing::{Coins, History, Job, Matching, Mode, Outline, Participant};
use gridlock_protocol::{Charter, RunId, ScheduleMode, day_of};

use super::{ClosedRun, State};

/// A charter's mode and its cap, as the circuit takes them.
pub fn circuit_mode(mode: ScheduleMode, max_blocks: u32) -> Mode {
    match mode {
        ScheduleMode::Fixed => Mode::Fixed,
        ScheduleMode::UntilBalanced => Mode::UntilBalanced { max_blocks },
        ScheduleMode::UntilOptimal => Mode::UntilOptimal { max_blocks },
    }
}

impl State {
    /// What the open run would be if it closed now, and the slots that its books count for.
    pub fn outlook(&self, charter: &Charter) -> (Outline, Mode, u64) {
        let mode = self.calendar.next().map_or(ScheduleMode::Fixed, |cutoff| cutoff.mode);
        let mode = circuit_mode(mode, charter.limits().max_further_blocks);
        (self.outline_of_open, mode, self.counted_slots_in_open_run())
    }

    /// The roster of the run in progress: each firm's newest book from before the close, and the
    /// statements whose setoffs that book does not show. Nothing that the log takes later changes it.
    pub fn roster(&self, charter: &Charter, run: RunId) -> Option<Roster> {
        self.runs.active().filter(|active| active.run == run)?;
        let ClosedRun { cutoff, suspended } = self.closed.get(&run)?;
        let terms = charter.terms_of(run);
        let mode = circuit_mode(cutoff.mode, terms.limits.max_further_blocks);
        let matching = Matching {
            day: day_of(terms.schedule.date_at(cutoff.at)),
            gives_reasons: terms.gives_reasons,
            withholds_turnout: terms.audits_matching.0 != Some(true),
        };
        let entrants = self.firms.iter().filter_map(|(&tag, firm)| {
            let book = firm.book_in(run)?;
            let (history, earlier) = match self.published().filter(|&last| book.first_run <= last) {
                Some(last) => (History::Standing, vec![last]),
                None => {
                    let missed = firm.missed_by(book, &self.abandoned);
                    let (earlier, missed): (_, Vec<_>) =
                        missed.map(|(run, old)| (run, old.summary.shape)).unzip();
                    match missed.len() > 1 && terms.catches_up_from_disk() {
                        true => (History::FarBehind { missed }, earlier),
                        false => (History::New { missed }, earlier),
                    }
                }
            };
            Some((
                Participant {
                    tag,
                    shape: book.summary.shape,
                    history,
                    is_suspended: suspended.contains(&tag),
                },
                Sources { book: book.summary.id, earlier },
            ))
        });
        let (firms, sources) = entrants.unzip();
        let last_statements = self.firms.iter().flat_map(|(&tag, firm)| {
            firm.last_statements(run, &self.abandoned).map(move |(_, last)| (last, tag))
        });
        let retained = charter.oldest_retained(run);
        let mut archived: Vec<_> = last_statements.filter(|&(last, _)| last < retained).collect();
        archived.sort_unstable();
        let to_refresh = self.books_to_refresh(charter, run);
        let mut read = self
            .firms
            .values()
            .filter(|firm| firm.book_in(run).is_some())
            .flat_map(|firm| self.books_in_use(firm));
        let reads_the_last_refresh = to_refresh.is_some() || read.any(|book| self.is_refreshed(book));
        Some(Roster {
            to_refresh,
            reads_the_last_refresh,
            job: Job { firms, mode, audited: terms.auditor.is_some(), coins: Coins::default(), matching },
            sources,
            archived,
            cutoff: cutoff.at,
        })
    }
}
