//! The part of the replicated state that concerns runs. It is a pure function of the log entries so far.
//!
//! A run is computed by secure multi-party computation with abort, among a *committee* of five of the seven
//! servers. It finishes in spite of aborts because it is restarted from the last checkpoint with another committee,
//! much as in player elimination (Hirt, Maurer and Przydatek, 2000). Unlike there, a failed check need not name
//! a suspect, so what is eliminated is a committee and not a pair of servers.
//!
//! One committee's turn is an *attempt*. It begins with the selection of five servers that have just reported
//! ready. They log a checkpoint after each *interval* of work, until they finish, abort, or hand over to a faster
//! committee. No clock is read here: members report how much time has passed.
//!
//! | Module | Its part |
//! |---|---|
//! | `entry` | The votes that a server can log |
//! | `selection`, `attempt`, `release` | How votes are counted in each [`RunStage`] |
//! | `waste`, `committees`, `loads` | Which committee sits, and for how long |
//! | `evidence`, `suspicions`, `round_trips`, `lot` | What breaks ties: what is known against each, its distance, and chance |
//! | `work`, `timing`, `nights`, `timetable` | How long work should take |
//! | `setbacks` | What operators are shown of aborts and handovers |
//! | `duty` | Which votes a server owes and which files it must keep, given this state |
//! | `fallback` | How many machines it offers, and how soon it votes, when attempts keep failing |
//! | `roster` | The public description of a run's input |
//! | `former` | Reading the state and the log that f74d5809 stored |

mod attempt;
mod committees;
mod duty;
mod entry;
mod evidence;
mod fallback;
mod former;
mod loads;
mod lot;
mod nights;
mod release;
mod roster;
mod round_trips;
mod selection;
mod servers;
mod setbacks;
mod suspicions;
#[cfg(test)]
mod tests;
mod timetable;
mod timing;
mod waste;
mod work;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use gridlock_protocol::{Charter, RunId};
use gridlock_sharing::ServerId;
use serde::{Deserialize, Serialize};

pub use attempt::Attempt;
use committees::Committees;
pub use duty::{Artifact, Wait};
pub use entry::{BlobRef, Checkpoint, Complaint, Nonce, Outcome, RevealedSeed, RunEntry, RunFault, Vote};
use evidence::Evidence;
pub use fallback::{Fallback, Machines};
use former::Former;
pub use lot::Lot;
use nights::{Night, Nights};
pub use release::{Published, Release};
pub use roster::{KeptBook, OwnSeeds, Roster, Sources};
pub use round_trips::RoundTripsUs;
pub use selection::Selection;
pub use servers::{MEMBERS, Servers};
pub use setbacks::{AbortedAttempt, Setbacks};
pub use suspicions::Suspects;
use suspicions::Suspicions;
pub use timetable::Timetable;
pub use timing::Timing;
pub use waste::{Allowance, GRACE, LEAST_RESERVE, LONGEST_GRACE};
pub use work::{LinkSpeed, Trips, Work};

/// The run in progress, and the published runs that are still kept.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "former::Stored", into = "former::Stored")]
pub struct RunState {
    active: Option<ActiveRun>,
    former: Former,
    /// Shared, because a server copies the state after every entry, even a void one.
    published: Arc<BTreeMap<RunId, Published>>,
    /// The last published run that ended with a refresh, and its [`Outcome::refresh`], which outlives it.
    refresh: Option<(RunId, BlobRef)>,
    experience: Arc<Experience>,
    nights: Arc<Nights>,
}

/// What earlier runs have taught.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Experience {
    /// Their times were those of another circuit.
    former_nights: former::Nights,
    suspicions: Suspicions,
    /// How many runs each committee has finished.
    turns: BTreeMap<Servers, u32>,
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
    /// What its work has taken so far.
    night: Night,
    /// The committee that fixed the result.
    finishers: Servers,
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
        if self.former == Former::BetweenRuns {
            self.former = Former::InRun(former::Run::new(run, &self.experience).into());
        }
        let Experience { suspicions, turns, .. } = &*self.experience;
        self.active.get_or_insert_with(|| ActiveRun {
            run,
            attempt_number: 0,
            stage: RunStage::Selecting(Selection::default()),
            checkpoint: None,
            setbacks: Setbacks::default(),
            committees: Committees::new(Evidence::new(run, suspicions.clone()), turns.clone()),
            night: Night::default(),
            finishers: Servers::default(),
        });
    }

    /// Counts one committed entry, or ignores it if it is void. Returns the run that it published,
    /// if it did.
    pub fn apply(&mut self, charter: &Charter, from: ServerId, entry: &RunEntry) -> Option<RunId> {
        let is_former = self.count_as_formerly(charter, from, entry);
        let active = self.active.as_mut()?;
        if !is_former && (active.run, active.attempt_number) == (entry.run, entry.attempt_number) {
            active.count(charter, from, &entry.vote);
        }
        let published = active.publishable()?;
        self.refresh = published.outcome.refresh.map(|manifest| (entry.run, manifest)).or(self.refresh);
        Arc::make_mut(&mut self.published).insert(entry.run, published);
        self.end_run();
        Some(entry.run)
    }

    /// Keeps the evidence of the run in progress, and its times if it was finished.
    fn end_run(&mut self) {
        self.end_former_run();
        let Some(ActiveRun { run, attempt_number, committees, night, finishers, .. }) = self.active.take()
        else {
            return;
        };
        let (experience, mut suspicions) =
            (Arc::make_mut(&mut self.experience), committees.evidence.suspicions);
        if !finishers.is_empty() {
            Arc::make_mut(&mut self.nights).learn(night, suspicions.is_timetable_refuted, attempt_number > 0);
            suspicions.forget_lateness(finishers, run);
            *experience.turns.entry(finishers).or_default() += 1;
        }
        experience.suspicions = suspicions.after(run);
    }

    /// The timetable for a run whose shape gives this `estimate`.
    pub fn timetable(&self, estimate: Work) -> Timetable {
        Timetable::new(estimate, self.nights.best_for(estimate).cloned().collect())
    }

    /// How long a committee would compute such a run of so many one-way `trips`, with these `links` and `cores` on each of a member's `machines`.
    pub fn forecast(
        &self,
        estimate: Work,
        trips: u64,
        links: LinkSpeed,
        cores: usize,
        machines: u64,
    ) -> Duration {
        self.nights.forecast(estimate, trips, links, cores, machines)
    }

    /// Who may be at fault, by the evidence of all runs so far.
    pub fn suspects(&self) -> Suspects {
        let tonight = self.active.as_ref().map(|active| &active.committees.evidence.suspicions);
        tonight.unwrap_or(&self.experience.suspicions).suspects()
    }

    /// Whether `run` is in progress, and its result not yet fixed. After that the seeds of the release pad
    /// are on their way, and liars could show firms a result that was never published.
    pub fn may_abandon(&self, run: RunId) -> bool {
        self.active.as_ref().is_some_and(|it| it.run == run && !matches!(it.stage, RunStage::Releasing(_)))
    }

    /// Gives up `run` if it may be, and says whether it was. Servers then erase its checkpoints.
    pub fn abandon(&mut self, run: RunId) -> bool {
        self.may_abandon(run).then(|| self.end_run()).is_some()
    }

    /// For a `seat` that has a new operator. Voids all votes since the last checkpoint, holds that against nobody, and
    /// forgets what the former operator may have done. The result must not be fixed.
    pub fn replace_operator(&mut self, seat: ServerId) {
        Arc::make_mut(&mut self.experience).suspicions.forget(seat);
        if !self.as_formerly(|run| run.replace_operator(seat))
            && let Some(active) = &mut self.active
        {
            active.committees.forget(active.run, seat);
            active.next_attempt(Selection::default());
        }
    }

    /// What a restoration leaves: the published runs, and a refresh at `last` that has no files.
    pub fn restored(self, last: RunId) -> Self {
        let (published, refresh) = (self.published, Some((last, BlobRef::of(&[]))));
        Self { published, refresh, former: Former::Over, ..Self::default() }
    }

    /// Ends a published run's retention. Servers then erase its files.
    pub fn forget(&mut self, run: RunId) {
        Arc::make_mut(&mut self.published).remove(&run);
    }

    /// The run in progress.
    pub fn active(&self) -> Option<&ActiveRun> {
        self.active.as_ref()
    }

    /// The last published run that ended with a refresh of the seeds.
    pub fn refreshed(&self) -> Option<RunId> {
        self.refresh.map(|(run, _)| run)
    }

    /// The manifest of that refresh, unless it stands for a [restoration](Self::restored).
    pub fn last_refresh(&self) -> Option<BlobRef> {
        self.refresh.map(|(_, manifest)| manifest).filter(|&manifest| manifest != BlobRef::of(&[]))
    }

    /// The published runs that are still kept.
    pub fn published(&self) -> &BTreeMap<RunId, Published> {
        &self.published
    }
}

impl ActiveRun {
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
            (RunStage::Selecting(call), Vote::Ready { nonce, lost_ms }) => {
                call.count_ready(from, *nonce, *lost_ms, &mut self.committees.waste);
            }
            (_, Vote::Far(far)) => self.committees.evidence.note_far(from, *far),
            (_, Vote::RoundTrips(report)) if charter.terms().version >= 4 => {
                self.committees.evidence.note_round_trips(from, report.0);
            }
            (_, Vote::Lot(lot)) if charter.terms().version >= 4 => {
                self.committees.evidence.note_lot(from, lot.0);
            }
            (_, Vote::Starved) => self.committees.evidence.pausers.insert(from),
            (RunStage::Selecting(call), Vote::Proceed) => call.proceed.insert(from),
            (RunStage::Computing(attempt), _) if attempt.members().contains(from) => {
                return self.count_member(from, vote);
            }
            (RunStage::Computing(attempt), Vote::Present | Vote::Ready { .. }) => {
                attempt.present.insert(from)
            }
            (RunStage::Releasing(release), Vote::Release { signature, seeds }) => {
                release.release_to_log(charter, from, signature, seeds);
            }
            _ => {}
        }
        self.try_to_select(charter);
    }

    fn next_attempt(&mut self, selection: Selection) {
        self.attempt_number += 1;
        self.stage = RunStage::Selecting(selection);
    }
}
