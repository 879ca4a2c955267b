//! How release f74d5809 counted the votes of a run. **This is a stored format, and must never change.**
//!
//! Each start applies the log again. Under today's rules the old votes would select other committees, and a published
//! run would get a second result. So they are counted as they were, and today's not at all, for as long as
//! an honest server may still run that release. Until then the state has the same bytes in both.
//! No server casts them any more, and nothing here decides what a server does.

mod attempt;
mod committees;
mod doublings;
mod slowdown;
mod stored;

use std::{collections::BTreeMap, sync::Arc};

use gridlock_protocol::{Charter, Digest, RunId, WITNESSES};
use gridlock_sharing::ServerId;
use serde::{Deserialize, Serialize};

pub use self::attempt::CheckpointVote;
pub(super) use self::stored::Stored;
use self::{attempt::Attempt, committees::Committees};
use super::{
    ActiveRun, Checkpoint, Experience, MEMBERS, Nonce, Release, RunEntry, RunStage, RunState, Servers,
    Setbacks, Vote,
    nights::{self, Section},
};

type Night = nights::Night<[Section; 20]>;
pub(super) type Nights = nights::Nights<[Section; 20]>;

/// Whether the old votes still count.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Former {
    #[default]
    BetweenRuns,
    InRun(Box<Run>),
    /// Today's count instead.
    Over,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Run {
    run: RunId,
    attempt_number: u32,
    stage: Stage,
    checkpoint: Option<Checkpoint>,
    setbacks: Setbacks,
    committees: Committees,
    night: Night,
    finishers: Servers,
    refills_in_vain: u32,
    stood_by: Servers,
    refills_too_soon: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Stage {
    Selecting(Selection),
    Computing(Attempt),
    Releasing(Release),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Selection {
    ready: BTreeMap<ServerId, Nonce>,
    proceed: Servers,
    refill: Servers,
}

impl RunState {
    /// Changes the run as f74d5809 has it, if the old votes still count, and shows the outcome as the run in progress.
    pub(super) fn as_formerly(&mut self, change: impl FnOnce(&mut Run)) -> bool {
        let Former::InRun(run) = &mut self.former else { return false };
        change(run);
        self.active = Some(run.as_active());
        true
    }

    /// Whether today's votes are still void. f74d5809 stops at the amendment to version 2, before it applies any more.
    pub fn awaits_upgrade(&self, charter: &Charter) -> bool {
        self.former != Former::Over && charter.terms().version < 2
    }

    /// A fixed result stays. Any other run goes on with a new selection, in which no old vote counts.
    pub(crate) fn end_former_rules(&mut self) {
        self.former = Former::Over;
    }

    /// Does with an entry what f74d5809 does, unless today's rules are to count it.
    pub(super) fn count_as_formerly(&mut self, charter: &Charter, from: ServerId, entry: &RunEntry) -> bool {
        if entry.vote.was_known_formerly() {
            return self.as_formerly(|run| run.count(charter, from, entry));
        }
        if !self.awaits_upgrade(charter) {
            self.end_former_rules();
        }
        self.former != Former::Over
    }

    pub(super) fn end_former_run(&mut self) {
        let Former::InRun(run) = &self.former else { return };
        if !run.finishers.is_empty() {
            let is_refuted = run.committees.evidence.suspicions.is_timetable_refuted;
            let nights = &mut Arc::make_mut(&mut self.experience).former_nights;
            nights.learn(run.night.clone(), is_refuted, run.attempt_number > 0);
        }
        self.former = Former::BetweenRuns;
    }
}

impl Former {
    /// The vote of `member` that the other four may yet complete.
    pub fn attested_by(&self, member: ServerId) -> Option<&Vote> {
        let Self::InRun(run) = self else { return None };
        let Stage::Computing(attempt) = &run.stage else { return None };
        attempt.attested.get(&member)
    }
}

impl Run {
    pub fn new(run: RunId, experience: &Experience) -> Self {
        Self {
            run,
            attempt_number: 0,
            stage: Stage::Selecting(Selection::default()),
            checkpoint: None,
            setbacks: Setbacks::default(),
            committees: Committees::new(run, experience.suspicions.clone(), experience.turns.clone()),
            night: Night::default(),
            finishers: Servers::default(),
            refills_in_vain: 0,
            stood_by: Servers::default(),
            refills_too_soon: 0,
        }
    }

    /// No server of today can join a committee of then, so while one computes they answer the next selection.
    fn as_active(&self) -> ActiveRun {
        ActiveRun {
            run: self.run,
            attempt_number: self.attempt_number + u32::from(matches!(self.stage, Stage::Computing(_))),
            stage: match &self.stage {
                Stage::Releasing(release) => RunStage::Releasing(release.clone()),
                _ => RunStage::Selecting(Default::default()),
            },
            checkpoint: self.checkpoint,
            setbacks: self.setbacks.clone(),
            committees: super::Committees::new(
                self.committees.evidence.clone(),
                self.committees.turns.clone(),
            ),
            night: Default::default(),
            finishers: self.finishers,
        }
    }

    pub fn replace_operator(&mut self, seat: ServerId) {
        self.committees.forget(self.run, seat);
        self.next_attempt();
    }

    pub fn count(&mut self, charter: &Charter, from: ServerId, entry: &RunEntry) {
        if (self.run, self.attempt_number) != (entry.run, entry.attempt_number) {
            return;
        }
        match (&mut self.stage, &entry.vote) {
            (Stage::Selecting(call), Vote::FormerReady(nonce)) => {
                call.ready.insert(from, *nonce);
            }
            (_, Vote::Far(far)) => self.committees.evidence.note_far(from, *far),
            (Stage::Selecting(call), Vote::FormerProceed) => call.proceed.insert(from),
            (Stage::Selecting(call), Vote::FormerRefill) => call.refill.insert(from),
            (Stage::Computing(attempt), vote) if attempt.members().contains(from) => {
                return self.count_member(from, vote);
            }
            (Stage::Computing(_), Vote::FormerOffer) => return self.count_stand_by(from),
            (Stage::Releasing(release), Vote::Release { signature, seeds }) => {
                release.release_to_log(charter, from, signature, seeds);
            }
            _ => {}
        }
        self.try_to_select(charter);
    }

    fn try_to_select(&mut self, charter: &Charter) {
        let Stage::Selecting(call) = &self.stage else { return };
        let ready: Servers = call.ready.keys().copied().collect();
        let refill = call.refill.len() >= WITNESSES && ready.len() >= MEMBERS;
        if self.committees.untried() == 0 || refill && self.committees.best_among(ready).is_none() {
            self.committees.refill();
            self.setbacks.refills = self.setbacks.refills.saturating_add(1);
            self.refills_in_vain = self.refills_in_vain.saturating_add(1);
            let is_too_soon = !std::mem::take(&mut self.stood_by).is_within(ready);
            self.refills_too_soon = self.refills_too_soon.saturating_add(is_too_soon.into());
        }
        if let Some(committee) = self.committees.select(ready, refill || call.proceed.len() >= WITNESSES) {
            let mut nonces = call.ready.clone();
            nonces.retain(|&server, _| committee.contains(server));
            let bound = (charter.id(), self.run, self.attempt_number, self.checkpoint, &nonces);
            let id = Digest::of("gridlock v1 attempt", &bound);
            let stand_bys = ready.among(committee.others());
            self.stood_by = self.stood_by.and(stand_bys);
            self.stage = Stage::Computing(Attempt::new(id, nonces, stand_bys));
        }
    }

    fn next_attempt(&mut self) {
        self.attempt_number += 1;
        self.stage = Stage::Selecting(Selection::default());
    }
}
