//! The runs, as the log knows them: a pure function of the entries so far, the same on every server.
//!
//! A run goes through *rounds*. Each begins with a roll call, which seats a committee of servers that
//! have just shown themselves ready. The committee logs checkpoints until it finishes, is struck, or
//! is relieved as too slow. No clock is read here: where time matters, servers vote that it has
//! passed, and three votes include an honest one.
//!
//! An `entry` is counted by `roll_call`, `tenure` or `release`, as the round's [`Stage`] has it.
//! `committees` chooses who sits next, by the `evidence` and by each committee's `pace`.

mod committees;
mod duty;
mod entry;
mod evidence;
mod pace;
mod release;
mod roll_call;
mod roster;
mod servers;
mod setbacks;
mod tenure;
#[cfg(test)]
mod tests;
#[cfg(test)]
mod worst_case;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use gridlock_protocol::{Charter, RunId};
use gridlock_sharing::ServerId;
use serde::{Deserialize, Serialize};

use committees::Committees;
pub use duty::Holding;
pub use entry::{
    BlobRef, Checkpoint, Complaint, Fault, Nonce, Outcome, RevealedSeed, RunEntry, Timing, Vote,
};
use pace::Pace;
pub use release::{Published, Release};
pub use roll_call::RollCall;
pub use roster::{Roster, Sources};
pub use servers::{MEMBERS, Servers};
pub use setbacks::{Setbacks, Strike};
pub use tenure::{Attempt, CallForRelief};

/// Longer than the pauses that a run must survive. Else a pause that roams from server to server would
/// fail every committee.
pub const FIRST_TIMEOUT: Duration = Duration::from_secs(5);
/// That makes the longest timeout about eleven minutes.
const MAX_DOUBLINGS: u32 = 7;

/// The run in progress, and the published runs that are still kept.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunState {
    active: Option<ActiveRun>,
    /// Shared, because a server copies the state after every entry, even a void one.
    published: Arc<BTreeMap<RunId, Published>>,
}

/// A run that is closed and not yet published.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ActiveRun {
    /// Which.
    pub run: RunId,
    /// Counts roll calls, from 0.
    pub round: u32,
    /// What the round has come to.
    pub stage: Stage,
    /// Where the next committee would take over.
    pub checkpoint: Option<Checkpoint>,
    /// What has gone wrong so far.
    pub setbacks: Setbacks,
    committees: Committees,
    /// The best that any committee has kept up.
    best_pace: Option<Pace>,
    /// How often the list of committees was refilled since the last checkpoint.
    refills_in_vain: u32,
}

/// What a round has come to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stage {
    /// Servers report ready. With fewer than five the run stays here, paused.
    RollCall(RollCall),
    /// A committee computes.
    Computing(Attempt),
    /// The result is fixed for good. Servers sign it and hand in the seeds of its release pad.
    Releasing(Release),
}

impl RunState {
    /// Starts a run that has closed. Does nothing while another is in progress.
    pub fn begin(&mut self, run: RunId) {
        self.active.get_or_insert_with(|| ActiveRun {
            run,
            round: 0,
            stage: Stage::RollCall(RollCall::default()),
            checkpoint: None,
            setbacks: Setbacks::default(),
            committees: Committees::new(),
            best_pace: None,
            refills_in_vain: 0,
        });
    }

    /// Counts one committed entry, or ignores it if it is void. Returns the run that it published,
    /// if it did.
    pub fn apply(&mut self, charter: &Charter, from: ServerId, entry: &RunEntry) -> Option<RunId> {
        let active = self.active.as_mut().filter(|it| (it.run, it.round) == (entry.run, entry.round))?;
        active.count(charter, from, &entry.vote);
        let published = active.publishable()?;
        Arc::make_mut(&mut self.published).insert(entry.run, published);
        self.active = None;
        Some(entry.run)
    }

    /// Whether `run` is in progress, and its result not yet fixed. After that the seeds of the release pad
    /// are on their way, and liars could show firms a result that was never published.
    pub fn may_abandon(&self, run: RunId) -> bool {
        self.active.as_ref().is_some_and(|it| it.run == run && !matches!(it.stage, Stage::Releasing(_)))
    }

    /// Gives up `run` if it may be, and says whether it was. Servers then erase its checkpoints.
    pub fn abandon(&mut self, run: RunId) -> bool {
        self.may_abandon(run) && self.active.take().is_some()
    }

    /// Ends a published run's retention. Servers then erase its files.
    pub fn forget(&mut self, run: RunId) {
        Arc::make_mut(&mut self.published).remove(&run);
    }

    /// The run in progress.
    pub fn active(&self) -> Option<&ActiveRun> {
        self.active.as_ref()
    }

    /// The published runs that are still kept.
    pub fn published(&self) -> &BTreeMap<RunId, Published> {
        &self.published
    }
}

impl ActiveRun {
    /// How long a silence must last to count as a failure.
    pub fn timeout(&self) -> Duration {
        match &self.stage {
            Stage::Computing(attempt) => FIRST_TIMEOUT * (1 << self.committees.doublings(attempt.members())),
            _ => FIRST_TIMEOUT,
        }
    }

    /// The number of the checkpoint that is due next.
    pub fn next_checkpoint(&self) -> u32 {
        self.checkpoint.map_or(0, |last| last.number).saturating_add(1)
    }

    /// Wraps a vote for the current round.
    pub fn entry(&self, vote: Vote) -> RunEntry {
        RunEntry { run: self.run, round: self.round, vote }
    }

    fn count(&mut self, charter: &Charter, from: ServerId, vote: &Vote) {
        match (&mut self.stage, vote) {
            (Stage::RollCall(call), Vote::Ready { nonce }) => {
                call.ready.insert(from, *nonce);
            }
            (_, Vote::Far(far)) => self.committees.evidence.note_far(from, *far),
            (Stage::RollCall(call), Vote::Proceed) => call.proceed.insert(from),
            (Stage::RollCall(call), Vote::Refill) => call.refill.insert(from),
            (Stage::Computing(attempt), _) if attempt.members().contains(from) => {
                return self.count_member(from, vote);
            }
            (Stage::Computing(_), Vote::Volunteer) => return self.count_volunteer(from),
            (Stage::Releasing(release), Vote::Release { signature, seeds }) => {
                release.hand_in(charter, from, signature, seeds);
            }
            _ => {}
        }
        self.try_to_seat(charter);
    }

    /// The strike that ended the round before this one, if one did.
    pub fn last_strike(&self) -> Option<&Strike> {
        self.setbacks.strikes.last().filter(|strike| strike.round + 1 == self.round)
    }

    fn next_round(&mut self) {
        self.round += 1;
        self.stage = Stage::RollCall(RollCall::default());
    }
}
