//! The runs, as the log knows them: a pure function of the entries so far, the same on every server.
//!
//! A run goes through *rounds*. Each begins with a roll call, which seats a committee of servers that
//! have just shown themselves ready. The committee logs checkpoints until it finishes, is struck, or
//! has a straggler swapped out. No clock is read here: where time matters, servers vote that it has
//! passed, and three votes include an honest one.

mod committees;
mod entry;
mod servers;
#[cfg(test)]
mod tests;

use std::{collections::BTreeMap, fmt, time::Duration};

use gridlock_charter::{Charter, Digest, Endorsed, Publication, QUORUM, RunId, Signature, WITNESSES};
use gridlock_sharing::{Pair, Seed, Seeds, ServerId};
use serde::{Deserialize, Serialize};

use committees::Committees;
pub use entry::{BlobRef, Checkpoint, Complaint, Fault, Nonce, Outcome, RevealedSeed, RunEntry, Vote};
pub use servers::{MEMBERS, Servers};

/// Anything under the length of a pause that must be survived would livelock on roaming pauses.
const FIRST_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_DOUBLINGS: u32 = 7;
/// Operators see this many of a run's latest strikes.
const STRIKES_KEPT: usize = 64;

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

/// One committee's time in office.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attempt {
    /// Every key and mask of the attempt is bound to this.
    pub id: Digest,
    /// The members, and the nonces that went into the id.
    pub nonces: BTreeMap<ServerId, Nonce>,
    /// The members' votes on the next checkpoint or the result, all alike but for the stragglers.
    pub vouched: BTreeMap<ServerId, Vote>,
    checkpoints: u32,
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
    /// Committees changed at a checkpoint because of a straggler, which loses no work.
    pub swaps: u32,
    /// The stragglers that they were changed for.
    pub stragglers: Servers,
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
        FIRST_TIMEOUT * (1 << self.setbacks.refills.min(MAX_DOUBLINGS))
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
            (Stage::RollCall(call), Vote::Proceed) => call.proceed.insert(from),
            (Stage::RollCall(call), Vote::Refill) => call.refill.insert(from),
            (Stage::Computing(attempt), _) if attempt.members().contains(from) => {
                return self.count_member(from, vote);
            }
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
        }
        let committee = if refill || call.proceed.len() >= WITNESSES {
            self.committees.best_among(ready)
        } else {
            self.committees.unbeatable_among(ready)
        };
        if let Some(committee) = committee {
            let mut nonces = call.ready.clone();
            nonces.retain(|&server, _| committee.contains(server));
            let bound = (charter.id(), self.run, self.round, self.checkpoint, &nonces);
            let id = Digest::of("gridlock v1 attempt", &bound);
            self.stage = Stage::Computing(Attempt { id, nonces, vouched: BTreeMap::new(), checkpoints: 0 });
        }
    }

    fn count_member(&mut self, from: ServerId, vote: &Vote) {
        match vote {
            Vote::Complain(complaint) => self.strike(from, *complaint),
            Vote::Checkpoint { checkpoint, .. } if checkpoint.number == self.next_checkpoint() => {
                self.vouch(from, vote);
            }
            Vote::Finish(outcome) if outcome.publication.run == self.run => self.vouch(from, vote),
            _ => {}
        }
    }

    /// It takes all five, so that three honest members have verified it and three honest disks hold it.
    fn vouch(&mut self, from: ServerId, vote: &Vote) {
        let Stage::Computing(attempt) = &mut self.stage else { return };
        if attempt.vouched.values().any(|earlier| !vouch_for_the_same(earlier, vote)) {
            return self.strike(from, Fault::Disagreed.by_someone());
        }
        attempt.vouched.entry(from).or_insert_with(|| vote.clone());
        if attempt.vouched.len() < MEMBERS {
            return;
        }
        if let Vote::Finish(outcome) = vote {
            let (signatures, seeds) = Default::default();
            self.stage = Stage::Releasing(Release { outcome: outcome.clone(), signatures, seeds });
        } else if let Vote::Checkpoint { checkpoint, .. } = vote {
            self.checkpoint = Some(*checkpoint);
            let stragglers = attempt.stragglers();
            attempt.vouched.clear();
            attempt.checkpoints += 1;
            // A new committee has to set up, so each swap must be earned by one more segment than the
            // last. That bounds what roaming pauses, or a liar who slows others down, can cost.
            if !stragglers.is_empty() && attempt.checkpoints > self.setbacks.swaps {
                self.committees.demote(stragglers);
                self.setbacks.swaps += 1;
                stragglers.iter().for_each(|server| self.setbacks.stragglers.insert(server));
                self.next_round();
            }
        }
    }

    fn strike(&mut self, complainant: ServerId, complaint: Complaint) {
        let Stage::Computing(attempt) = &self.stage else { return };
        let committee = attempt.members();
        self.committees.strike(committee, complaint.accused.filter(|&server| committee.contains(server)));
        let Setbacks { segments_redone, strikes, .. } = &mut self.setbacks;
        *segments_redone = segments_redone.saturating_add(1);
        if strikes.len() == STRIKES_KEPT {
            strikes.remove(0);
        }
        strikes.push(Strike { round: self.round, committee, complainant, complaint });
        self.next_round();
    }

    /// Whether the round before this one ended without a strike.
    pub(crate) fn follows_a_swap(&self) -> bool {
        self.round > self.setbacks.strikes.last().map_or(0, |strike| strike.round + 1)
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

fn vouch_for_the_same(one: &Vote, other: &Vote) -> bool {
    match (one, other) {
        (Vote::Checkpoint { checkpoint: one, .. }, Vote::Checkpoint { checkpoint: other, .. }) => {
            one == other
        }
        _ => one == other,
    }
}

impl RollCall {
    /// Who is ready.
    pub fn present(&self) -> Servers {
        self.ready.keys().copied().collect()
    }
}

impl Attempt {
    /// The committee.
    pub fn members(&self) -> Servers {
        self.nonces.keys().copied().collect()
    }

    /// The members that three others call slow.
    fn stragglers(&self) -> Servers {
        let names = |vote: &Vote, member| matches!(vote, Vote::Checkpoint { stragglers, .. } if stragglers.contains(member));
        let votes_against = |member| self.vouched.values().filter(|vote| names(vote, member)).count();
        self.members().iter().filter(|&member| votes_against(member) >= WITNESSES).collect()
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
