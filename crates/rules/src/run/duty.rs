//! What a server should say and keep, given the log. These are the decisions of the worker and the keeper
//! without their clocks, files and threads, so that the server's simulator runs them too.

use std::time::Duration;

use gridlock_book::FirmTag;
use gridlock_protocol::RunId;
use gridlock_sharing::ServerId;

use super::{
    ActiveRun, Attempt, BlobRef, Complaint, Fault, MEMBERS, Nonce, Outcome, RollCall, RunState, Stage, Vote,
};

/// Once five are ready, the others get this part of a timeout to make a better committee.
const GRACE: f64 = 0.2;
/// After a failed check they get more: nobody need have crashed, and haste would seat the liar again.
const GRACE_AFTER_A_LIE: f64 = 1.0;
/// After a swap, the stand-bys have said that they will come. They may have one checkpoint to fetch.
const GRACE_AFTER_A_SWAP: f64 = 2.0;

/// Something that the log names by the hash of its manifest.
#[derive(Clone, PartialEq)]
pub enum Holding {
    /// The state between two segments.
    Checkpoint(BlobRef),
    /// A fixed result, with the seeds of its release pad.
    Unreleased(Outcome),
    /// A result that firms can fetch.
    Published(Outcome),
    /// The statements that outlive their runs.
    Archive(BlobRef),
}

impl Holding {
    /// The file that lists all others.
    pub fn manifest(&self) -> BlobRef {
        match self {
            Self::Checkpoint(manifest) | Self::Archive(manifest) => *manifest,
            Self::Unreleased(outcome) | Self::Published(outcome) => outcome.manifest,
        }
    }

    /// The archive that will replace the present one when this result is published.
    fn new_archive(&self) -> Option<Self> {
        match self {
            Self::Unreleased(outcome) => outcome.archive.map(Self::Archive),
            _ => None,
        }
    }
}

impl RunState {
    /// What every server should have on its disk, the most urgent first.
    pub fn holdings(&self) -> Vec<Holding> {
        let active = self.active().and_then(|active| match &active.stage {
            Stage::Releasing(release) => Some(Holding::Unreleased((*release.outcome).clone())),
            _ => active.checkpoint.map(|checkpoint| Holding::Checkpoint(checkpoint.manifest)),
        });
        let mut published =
            self.published().values().rev().map(|run| Holding::Published(run.outcome.clone()));
        let archives = [active.as_ref().and_then(Holding::new_archive), self.archive().map(Holding::Archive)];
        active
            .into_iter()
            .chain(published.next())
            .chain(archives.into_iter().flatten())
            .chain(published)
            .collect()
    }

    /// What the log refers to, and what it still may. Our vote for a checkpoint or result outlives a
    /// restart, and outlives our patience: the last member can complete the five at any moment of the attempt.
    pub fn worth_keeping(&self, me: ServerId) -> Vec<Holding> {
        let vouched = self.attempt().and_then(|attempt| match attempt.vouched.get(&me)? {
            Vote::Checkpoint { checkpoint, .. } => Some(Holding::Checkpoint(checkpoint.manifest)),
            Vote::Finish(outcome) => Some(Holding::Unreleased((**outcome).clone())),
            _ => None,
        });
        let archive = vouched.as_ref().and_then(Holding::new_archive);
        self.holdings().into_iter().chain(vouched).chain(archive).collect()
    }

    /// The archive of the last published run.
    pub fn archive(&self) -> Option<BlobRef> {
        self.published().values().next_back()?.outcome.archive
    }

    /// What it takes to write an archive of these statements.
    pub fn archive_sources(&self, wanted: &[(RunId, FirmTag)]) -> Vec<Holding> {
        let runs = wanted.chunk_by(|a, b| a.0 == b.0).filter_map(|same| self.published().get(&same[0].0));
        let results = runs.map(|run| Holding::Published(run.outcome.clone()));
        self.archive().map(Holding::Archive).into_iter().chain(results).collect()
    }

    /// Whether `me` sits in the committee that is computing.
    pub fn seats(&self, me: ServerId) -> bool {
        self.attempt().is_some_and(|attempt| attempt.members().contains(me))
    }

    fn attempt(&self) -> Option<&Attempt> {
        let Stage::Computing(attempt) = &self.active()?.stage else { return None };
        Some(attempt)
    }
}

impl ActiveRun {
    /// The votes that `call` still lacks from a server that is ready under `nonce`, and has `waited` since
    /// five were.
    pub fn roll_call_votes(
        &self,
        call: &RollCall,
        me: ServerId,
        nonce: Nonce,
        waited: Duration,
    ) -> Vec<Vote> {
        let grace = match self.last_strike().map(|strike| strike.complaint.fault) {
            Some(Fault::CheckFailed | Fault::Disagreed) => GRACE_AFTER_A_LIE,
            None if self.round > 0 => GRACE_AFTER_A_SWAP,
            _ => GRACE,
        };
        let has_waited = |time| call.ready.len() >= MEMBERS && waited > time;
        let is_stuck = has_waited(self.wait_before_refill()) && !self.has_untried_among(call.present());
        let is_overdue = has_waited(self.timeout().mul_f64(grace));
        let votes = [
            (call.ready.get(&me) != Some(&nonce)).then_some(Vote::Ready { nonce }),
            (is_overdue && !call.proceed.contains(me)).then_some(Vote::Proceed),
            (is_stuck && !call.refill.contains(me)).then_some(Vote::Refill),
        ];
        votes.into_iter().flatten().collect()
    }
}

impl Attempt {
    /// Whether a stand-by that holds the last checkpoint should say so.
    pub fn wants_volunteer(&self, me: ServerId) -> bool {
        self.call_for_relief.as_ref().is_some_and(|call| !call.volunteers.contains(me))
    }

    /// What to say when the other members have had time enough to vouch.
    pub fn complaint_of_delay(&self) -> Complaint {
        let accused = self.members().iter().find(|member| !self.vouched.contains_key(member));
        Complaint { fault: Fault::DidNotVouch, accused }
    }
}
