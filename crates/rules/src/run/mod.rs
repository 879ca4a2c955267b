//! The part of the replicated state that concerns runs. It is a pure function of the log entries so far.
//!
//! A run is computed by secure multi-party computation with abort, among a *committee* of five of the seven
//! servers. It finishes in spite of aborts because it is restarted from the last checkpoint with another committee,
//! much as in player elimination (Hirt, Maurer and Przydatek, 2000). Unlike there, a failed check need not name
//! a suspect, so what is eliminated is a committee and not a pair of servers.
//!
//! One committee's turn is an *attempt*. It begins with the selection of five servers that have just reported
//! ready. They log a checkpoint after each *interval* of work, until they finish, abort, or hand over to a faster
//! committee. No clock is read here: servers vote that time has passed, and three votes include an honest one.
//!
//! | Module | Its part |
//! |---|---|
//! | `entry` | The votes that a server can log |
//! | `selection`, `attempt`, `release` | How votes are counted in each [`RunStage`] |
//! | `committees`, `evidence`, `slowdown` | Which committee is tried next |
//! | `setbacks` | What operators are shown of aborts and handovers |
//! | `duty` | Which votes a server owes and which files it must keep, given this state |
//! | `roster` | The public description of a run's input |

mod attempt;
mod committees;
mod duty;
mod entry;
mod evidence;
mod release;
mod roster;
mod selection;
mod servers;
mod setbacks;
mod slowdown;
#[cfg(test)]
mod tests;
#[cfg(test)]
mod worst_case;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use gridlock_protocol::{Charter, RunId};
use gridlock_sharing::ServerId;
use serde::{Deserialize, Serialize};

pub use attempt::{Attempt, HandoverRequest};
use committees::Committees;
pub use duty::Artifact;
pub use entry::{
    BlobRef, Checkpoint, Complaint, Nonce, Outcome, RevealedSeed, RunEntry, RunFault, Timing, Vote,
};
pub use release::{Published, Release};
pub use roster::{Roster, Sources};
pub use selection::Selection;
pub use servers::{MEMBERS, Servers};
pub use setbacks::{AbortedAttempt, Setbacks};
use slowdown::Slowdown;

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
    /// Its id.
    pub run: RunId,
    /// Counts the run's attempts, from 0.
    pub attempt_number: u32,
    /// What the attempt has come to.
    pub stage: RunStage,
    /// Where the next committee would take over.
    pub checkpoint: Option<Checkpoint>,
    /// What has gone wrong so far.
    pub setbacks: Setbacks,
    committees: Committees,
    /// The least slowdown that any committee has sustained.
    best_slowdown: Option<Slowdown>,
    /// How often the list of committees was refilled since the last checkpoint.
    refills_in_vain: u32,
}

/// What an attempt has come to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RunStage {
    /// Servers report ready. With fewer than five the run stays here, paused.
    Selecting(Selection),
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
            attempt_number: 0,
            stage: RunStage::Selecting(Selection::default()),
            checkpoint: None,
            setbacks: Setbacks::default(),
            committees: Committees::new(),
            best_slowdown: None,
            refills_in_vain: 0,
        });
    }

    /// Counts one committed entry, or ignores it if it is void. Returns the run that it published,
    /// if it did.
    pub fn apply(&mut self, charter: &Charter, from: ServerId, entry: &RunEntry) -> Option<RunId> {
        let active = self
            .active
            .as_mut()
            .filter(|it| (it.run, it.attempt_number) == (entry.run, entry.attempt_number))?;
        active.count(charter, from, &entry.vote);
        let published = active.publishable()?;
        Arc::make_mut(&mut self.published).insert(entry.run, published);
        self.active = None;
        Some(entry.run)
    }

    /// Whether `run` is in progress, and its result not yet fixed. After that the seeds of the release pad
    /// are on their way, and liars could show firms a result that was never published.
    pub fn may_abandon(&self, run: RunId) -> bool {
        self.active.as_ref().is_some_and(|it| it.run == run && !matches!(it.stage, RunStage::Releasing(_)))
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
            RunStage::Computing(attempt) => {
                FIRST_TIMEOUT * (1 << self.committees.doublings(attempt.members()))
            }
            _ => FIRST_TIMEOUT,
        }
    }

    /// The number of the checkpoint that is due next.
    pub fn next_checkpoint(&self) -> u32 {
        self.checkpoint.map_or(0, |last| last.number).saturating_add(1)
    }

    /// Wraps a vote for the current attempt.
    pub fn entry(&self, vote: Vote) -> RunEntry {
        RunEntry { run: self.run, attempt_number: self.attempt_number, vote }
    }

    fn count(&mut self, charter: &Charter, from: ServerId, vote: &Vote) {
        match (&mut self.stage, vote) {
            (RunStage::Selecting(call), Vote::Ready { nonce }) => {
                call.ready.insert(from, *nonce);
            }
            (_, Vote::Far(far)) => self.committees.evidence.note_far(from, *far),
            (RunStage::Selecting(call), Vote::Proceed) => call.proceed.insert(from),
            (RunStage::Selecting(call), Vote::Refill) => call.refill.insert(from),
            (RunStage::Computing(attempt), _) if attempt.members().contains(from) => {
                return self.count_member(from, vote);
            }
            (RunStage::Computing(_), Vote::ReadyToTakeOver) => return self.count_stand_by(from),
            (RunStage::Releasing(release), Vote::Release { signature, seeds }) => {
                release.release_to_log(charter, from, signature, seeds);
            }
            _ => {}
        }
        self.try_to_select(charter);
    }

    /// The abort that ended the attempt before this one, if one did.
    pub fn last_abort(&self) -> Option<&AbortedAttempt> {
        self.setbacks.aborts.last().filter(|abort| abort.attempt_number + 1 == self.attempt_number)
    }

    fn next_attempt(&mut self) {
        self.attempt_number += 1;
        self.stage = RunStage::Selecting(Selection::default());
    }
}
