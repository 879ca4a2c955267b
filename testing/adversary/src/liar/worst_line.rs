//! Which complaint lets two liars spoil the most committees. They find out by playing the real rules ahead, on a
//! copy of the log's state.
//!
//! `crates/rules/src/run/tests/most_committees.rs` tries all their moves and finds none better than those here, which rule out
//! one pair of suspects each. These differ only in the order in which the remaining committees come.

use gridlock_protocol::{Charter, ServerId};
use gridlock_rules::run::{Complaint, RunFault, RunStage, RunState, Servers, Suspects, Vote};

/// The search is depth first, and ends early when a line spoils every committee. Otherwise it ends here.
const MOST_POSITIONS: u32 = 4000;
/// From this attempt on the lot orders the committees, whatever is said of them.
const ATTEMPTS_BEFORE_THE_LOT: u32 = 3;

struct Search<'a> {
    charter: &'a Charter,
    liars: Servers,
    positions: u32,
}

/// The complaint to make of the committee that is computing, and how many committees that line spoils.
pub fn search(charter: &Charter, state: &RunState, liars: Servers) -> Option<(Complaint, usize)> {
    let Suspects { of_lying, of_delaying } = state.suspects();
    let pairs = [of_lying.len(), of_delaying.len()].into_iter().filter(|&pairs| pairs > 0).min();
    let ceiling = pairs.unwrap_or(Servers::committees().count()) - 1;
    Search { charter, liars, positions: 0 }.best(state, ceiling)
}

impl Search<'_> {
    fn best(&mut self, state: &RunState, ceiling: usize) -> Option<(Complaint, usize)> {
        let active = state.active()?;
        let RunStage::Computing(attempt) = &active.stage else { return None };
        let liar = attempt.members().among(self.liars).iter().next()?;
        // Each name is a hint against the liar too, so more of them would not help.
        let framed = attempt.members().among(self.liars.others()).iter().map(Some);
        let accused = Vec::from_iter([None].into_iter().chain(framed));
        let faults = [RunFault::CheckFailed, RunFault::Overdue];
        let complaints =
            accused.into_iter().flat_map(|accused| faults.map(|fault| Complaint { fault, accused }));
        let mut best = None;
        for complaint in complaints {
            self.positions += 1;
            let later = self.best(&self.after(state, liar, complaint), ceiling.saturating_sub(1));
            let spoilt = 1 + later.map_or(0, |(_, spoilt)| spoilt);
            if best.is_none_or(|(_, most)| spoilt > most) {
                best = Some((complaint, spoilt));
            }
            if spoilt >= ceiling
                || self.positions > MOST_POSITIONS
                || active.attempt_number >= ATTEMPTS_BEFORE_THE_LOT
            {
                break;
            }
        }
        best
    }

    /// The state once the next committee has been selected from all seven.
    fn after(&self, state: &RunState, liar: ServerId, complaint: Complaint) -> RunState {
        let mut state = state.clone();
        cast(self.charter, &mut state, Servers::of([liar]), Vote::Complain(complaint));
        cast(self.charter, &mut state, Servers::ALL, Vote::ready([0; 32]));
        state
    }
}

fn cast(charter: &Charter, state: &mut RunState, voters: Servers, vote: Vote) {
    let Some(entry) = state.active().map(|active| active.entry(vote)) else { return };
    for voter in voters.iter() {
        state.apply(charter, voter, &entry);
    }
}

#[cfg(test)]
mod tests {
    use gridlock_protocol::{Limits, RunId, Schedule};

    use super::*;

    #[test]
    fn the_search_finds_a_line_that_spoils_twenty_committees() {
        let (charter, mut state) =
            (gridlock_fixtures::charter(Schedule::on_request(), Limits::default()), RunState::default());
        state.begin(RunId::FIRST);
        cast(&charter, &mut state, Servers::ALL, Vote::ready([0; 32]));
        let line = search(&charter, &state, ServerId::ALL.into_iter().take(2).collect());
        assert_eq!(line.map(|(_, spoilt)| spoilt), Some(20));
    }
}
