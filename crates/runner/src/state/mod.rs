//! The runs, as the log knows them: a pure function of the entries so far, the same on every server.
//!
//! A run goes through *rounds*. Each begins with a roll call, which seats a committee of servers that
//! have just shown themselves ready. The committee logs checkpoints until it finishes, is struck, or
//! is relieved as too slow. No clock is read here: where time matters, servers vote that it has
//! passed, and three votes include an honest one.

mod committees;
mod entry;
mod evidence;
mod pace;
mod servers;
mod tenure;
#[cfg(test)]
mod tests;
#[cfg(test)]
mod worst_case;

use std::{collections::BTreeMap, fmt, time::Duration};

use gridlock_charter::{Charter, Digest, Endorsed, Publication, QUORUM, RunId, Signature, WITNESSES};
use gridlock_sharing::{Pair, Seed, Seeds, ServerId};
use serde::{Deserialize, Serialize};

use committees::Committees;
pub use entry::{
    BlobRef, Checkpoint, Complaint, Fault, Nonce, Outcome, RevealedSeed, RunEntry, Timing, Vote,
};
use pace::Pace;
pub use servers::{MEMBERS, Servers};
pub use tenure::{Attempt, CallForRelief};

/// Anything under the length of a pause that must be survived would livelock on roaming pauses.
pub(crate) const FIRST_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_DOUBLINGS: u32 = 7;

/// The run in progress, and the published runs that are still kept.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunState {
    active: Option<ActiveRun>,
    published: BTreeMap<RunId, Published>,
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

/// The votes of a roll call.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RollCall {
    /// Who is ready.
    pub ready: BTreeMap<ServerId, Nonce>,
    /// Who has voted [`Vote::Proceed`].
    pub proceed: Servers,
    /// Who has voted [`Vote::Refill`].
    pub refill: Servers,
}

/// A fixed result on its way out.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Release {
    /// The result.
    pub outcome: Box<Outcome>,
    /// Valid signatures on its publication.
    pub signatures: BTreeMap<ServerId, Signature>,
    /// Seeds that match its commitments.
    pub seeds: BTreeMap<Pair, RevealedSeed>,
}

/// A run that every firm can fetch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Published {
    /// Its result.
    pub outcome: Outcome,
    /// Shows a firm that the log fixed this result.
    pub certificate: Endorsed<Publication>,
    /// What went wrong on the way.
    pub setbacks: Setbacks,
    release: BTreeMap<Pair, RevealedSeed>,
}

/// What went wrong in one run.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Setbacks {
    /// Committees struck. Each lost the segment that it was working on.
    pub segments_redone: u32,
    /// Committees relieved because they were slow or had a straggler, which loses no segment.
    pub swaps: u32,
    /// The stragglers that were swapped out.
    pub stragglers: Servers,
    /// The committees that were relieved because they fell behind.
    pub laggards: Vec<Servers>,
    /// How often the list of untried committees was refilled.
    pub refills: u32,
    /// The latest strikes, oldest first.
    pub strikes: Vec<Strike>,
}

/// A committee that failed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Strike {
    /// In which round.
    pub round: u32,
    /// Who sat in it.
    pub committee: Servers,
    /// The first member to complain.
    pub complainant: ServerId,
    /// What that member said.
    pub complaint: Complaint,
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
        self.published.insert(entry.run, published);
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
        self.published.remove(&run);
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

    /// How long to wait for more servers before trying failed committees again. It grows while that leads
    /// nowhere, or liars could for ever keep out an honest server that is slow to get ready.
    pub(crate) fn wait_before_refill(&self) -> Duration {
        FIRST_TIMEOUT * (1 << self.refills_in_vain.min(MAX_DOUBLINGS))
    }

    /// The number of the checkpoint that is due next.
    pub fn next_checkpoint(&self) -> u32 {
        self.checkpoint.map_or(0, |last| last.number).saturating_add(1)
    }

    /// Whether some five of these servers are still untried.
    pub fn has_untried_among(&self, servers: Servers) -> bool {
        self.committees.best_among(servers).is_some()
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

    /// Seats the best committee at once, and a lesser one only when three servers are tired of waiting.
    /// Otherwise a liar who is quick to report would sit in every committee.
    fn try_to_seat(&mut self, charter: &Charter) {
        let Stage::RollCall(call) = &self.stage else { return };
        let ready = call.present();
        let refill = call.refill.len() >= WITNESSES && ready.len() >= MEMBERS;
        if self.committees.untried() == 0 || refill && !self.has_untried_among(ready) {
            self.committees.refill();
            self.setbacks.refills = self.setbacks.refills.saturating_add(1);
            self.refills_in_vain = self.refills_in_vain.saturating_add(1);
        }
        if let Some(committee) = self.committees.seat(ready, refill || call.proceed.len() >= WITNESSES) {
            let mut nonces = call.ready.clone();
            nonces.retain(|&server, _| committee.contains(server));
            let bound = (charter.id(), self.run, self.round, self.checkpoint, &nonces);
            let id = Digest::of("gridlock v1 attempt", &bound);
            self.stage = Stage::Computing(Attempt::new(id, nonces));
        }
    }

    /// The strike that ended the round before this one, if one did.
    pub(crate) fn last_strike(&self) -> Option<&Strike> {
        self.setbacks.strikes.last().filter(|strike| strike.round + 1 == self.round)
    }

    fn next_round(&mut self) {
        self.round += 1;
        self.stage = Stage::RollCall(RollCall::default());
    }

    fn publishable(&self) -> Option<Published> {
        let Stage::Releasing(Release { outcome, signatures, seeds }) = &self.stage else { return None };
        let release = (signatures.len() >= QUORUM && seeds.len() == Pair::COUNT).then(|| seeds.clone())?;
        let signatures = signatures.clone().into_iter().collect();
        let certificate = Endorsed { message: outcome.publication.clone(), signatures };
        Some(Published {
            outcome: (**outcome).clone(),
            certificate,
            release,
            setbacks: self.setbacks.clone(),
        })
    }
}

impl RollCall {
    /// Who is ready.
    pub fn present(&self) -> Servers {
        self.ready.keys().copied().collect()
    }
}

impl Release {
    fn hand_in(
        &mut self,
        charter: &Charter,
        from: ServerId,
        signature: &Signature,
        seeds: &BTreeMap<Pair, RevealedSeed>,
    ) {
        let publication = &self.outcome.publication;
        if charter.operator(from).key.verify(charter.id(), publication, signature).is_ok() {
            self.signatures.entry(from).or_insert(*signature);
        }
        let (owner, object) = Publication::release_context(publication.run);
        for (&pair, &seed) in seeds {
            if publication.release.admits(owner, &object, pair, &Seed::from_bytes(seed)) {
                self.seeds.insert(pair, seed);
            }
        }
    }
}

impl Published {
    /// All seeds of the release pad.
    pub fn release(&self) -> Seeds {
        let seed_of = |pair| self.release.get(&pair).copied().map(Seed::from_bytes);
        Seeds::collect(seed_of).expect("a run is published only with all its seeds")
    }
}

impl fmt::Display for Strike {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { round, committee, complainant, complaint } = self;
        write!(f, "round {round}, servers {committee}: server {complainant} says that {complaint}")
    }
}
