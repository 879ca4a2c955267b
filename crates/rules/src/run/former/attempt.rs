//! How f74d5809 counted the votes of a committee at work.

use std::collections::BTreeMap;

use gridlock_protocol::{Digest, WITNESSES};
use gridlock_sharing::ServerId;
use serde::{Deserialize, Serialize};

use super::{Run, Stage, slowdown::SlowdownMeter};
use crate::run::{
    AbortedAttempt, Checkpoint, Complaint, LinkSpeed, MEMBERS, Nonce, Release, RunFault, Servers, Timing,
    Vote, Work, suspicions::Grounds, timing::median,
};

const TOO_LATE_FOR_PAUSERS_PPM: u32 = 900_000;
const BYTES_OF_A_SMALL_RUN: u64 = 10_000_000_000;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Attempt {
    id: Digest,
    nonces: BTreeMap<ServerId, Nonce>,
    pub attested: BTreeMap<ServerId, Vote>,
    handover_request: Option<HandoverRequest>,
    stand_bys: Servers,
    checkpoints: u32,
    slowdown_meter: SlowdownMeter,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct HandoverRequest {
    ready_stand_bys: Servers,
    pausers: Servers,
}

/// A vote of f74d5809 for a checkpoint.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckpointVote {
    pub(in crate::run) checkpoint: Checkpoint,
    stragglers: Servers,
    pausers: Servers,
    took_ms: u32,
    scheduled_ms: u32,
    spare_ms: u32,
    night_s: u32,
    work: Work,
    links: LinkSpeed,
    estimate: Work,
}

impl Run {
    pub(super) fn count_member(&mut self, from: ServerId, vote: &Vote) {
        let next_checkpoint = self.checkpoint.map_or(0, |last| last.number).saturating_add(1);
        match vote {
            Vote::Complain(complaint) => self.abort(from, *complaint),
            Vote::FormerCheckpoint(it) if it.checkpoint.number == next_checkpoint => {
                self.attest(from, vote);
            }
            Vote::Finish(outcome) if outcome.publication.run == self.run => self.attest(from, vote),
            _ => {}
        }
    }

    pub(super) fn count_stand_by(&mut self, from: ServerId) {
        let Stage::Computing(attempt) = &mut self.stage else { return };
        attempt.stand_bys.insert(from);
        self.stood_by.insert(from);
        let Some(call) = &mut attempt.handover_request else { return };
        call.ready_stand_bys.insert(from);
        let (current, lagging_at) = (attempt.members(), attempt.slowdown_meter.lagging_at());
        let best_among = |servers| self.committees.best_successor(current, lagging_at, servers);
        if best_among(attempt.on_hand()) == best_among(Servers::ALL) {
            self.try_to_hand_over();
        }
    }

    fn attest(&mut self, from: ServerId, vote: &Vote) {
        let Stage::Computing(attempt) = &mut self.stage else { return };
        if attempt.attested.values().any(|earlier| !attest_to_the_same(earlier, vote)) {
            return self.abort(from, RunFault::Disagreed.by_someone());
        }
        attempt.attested.entry(from).or_insert_with(|| vote.clone());
        if attempt.attested.len() < MEMBERS {
            return;
        }
        if let Vote::Finish(outcome) = vote {
            self.finishers = attempt.members();
            self.stage = Stage::Releasing(Release::of(outcome.clone()));
        } else if let Vote::FormerCheckpoint(CheckpointVote { checkpoint, .. }) = vote {
            self.night.record(self.checkpoint.map_or(0, |last| last.progress_ppm), attempt.timing());
            (self.checkpoint, self.refills_in_vain) = (Some(*checkpoint), 0);
            self.review(*checkpoint);
            self.try_to_hand_over();
        }
    }

    fn review(&mut self, checkpoint: Checkpoint) {
        let Stage::Computing(attempt) = &mut self.stage else { return };
        let (current, mut timing) = (attempt.members(), attempt.timing());
        let stragglers = attempt.named_by_three(|report| report.stragglers);
        if !stragglers.is_empty() {
            timing.scheduled_ms =
                timing.scheduled_ms.saturating_sub(median(attempt.reports().map(|(_, it)| it.spare_ms)));
        }
        let was_spoilt = !self.setbacks.slow_committees.is_empty()
            || self.setbacks.aborts.iter().any(|abort| abort.grounds() > Grounds::Outage);
        let is_strict = was_spoilt
            && self.night.estimate.bytes >= BYTES_OF_A_SMALL_RUN
            && self.committees.evidence.suspicions.leave_another_than(current);
        attempt.slowdown_meter.record(timing, if is_strict { 3 } else { 30 });
        self.committees.note_checkpoint(current, attempt.stand_bys, timing);

        let lags = attempt.slowdown_meter.lagging_at().is_some();
        let pausers = attempt.named_by_three(|report| report.pausers);
        let evidence = &mut self.committees.evidence;
        evidence.note_pausers(pausers);
        evidence.hint(pausers.iter().map(|pauser| Servers::of([pauser])));
        if lags {
            evidence.note_lag(current);
            evidence.hint(stragglers.iter().map(|straggler| Servers::of([straggler])));
            evidence.hint(attempt.accusations(|report| report.stragglers).map(Servers::of));
        }
        attempt.checkpoints += 1;
        let pauses = !pausers.is_empty()
            && attempt.checkpoints > self.setbacks.handovers
            && checkpoint.progress_ppm < TOO_LATE_FOR_PAUSERS_PPM;
        attempt.attested.clear();
        let ready_stand_bys = attempt.handover_request.take().unwrap_or_default().ready_stand_bys;
        attempt.handover_request = (lags || pauses).then_some(HandoverRequest { ready_stand_bys, pausers });
    }

    fn try_to_hand_over(&mut self) {
        let Stage::Computing(attempt) = &mut self.stage else { return };
        let (current, lagging_at, on_hand) =
            (attempt.members(), attempt.slowdown_meter.lagging_at(), attempt.on_hand());
        let Some(call) = &mut attempt.handover_request else { return };
        let Some(successor) = self.committees.best_successor(current, lagging_at, on_hand) else {
            call.ready_stand_bys = Servers::default();
            return;
        };
        self.committees.hand_over(current, lagging_at, successor);
        self.setbacks.handovers += 1;
        self.setbacks.pausers = self.setbacks.pausers.and(call.pausers.among(successor.others()));
        if lagging_at.is_some() && !self.setbacks.slow_committees.contains(&current) {
            self.setbacks.slow_committees.push(current);
        }
        self.next_attempt();
    }

    fn abort(&mut self, complainant: ServerId, complaint: Complaint) {
        let Stage::Computing(attempt) = &self.stage else { return };
        let abort = AbortedAttempt {
            attempt_number: self.attempt_number,
            committee: attempt.members(),
            complainant,
            complaint,
        };
        self.committees.abort(&abort, attempt.stand_bys);
        self.setbacks.note(abort);
        self.next_attempt();
    }
}

fn attest_to_the_same(one: &Vote, other: &Vote) -> bool {
    match (one, other) {
        (Vote::FormerCheckpoint(one), Vote::FormerCheckpoint(other)) => one.checkpoint == other.checkpoint,
        _ => one == other,
    }
}

impl Attempt {
    pub(super) fn new(id: Digest, nonces: BTreeMap<ServerId, Nonce>, stand_bys: Servers) -> Self {
        Self {
            id,
            nonces,
            attested: BTreeMap::new(),
            handover_request: None,
            stand_bys,
            checkpoints: 0,
            slowdown_meter: Default::default(),
        }
    }

    pub fn members(&self) -> Servers {
        self.nonces.keys().copied().collect()
    }

    fn on_hand(&self) -> Servers {
        self.handover_request.iter().fold(self.members(), |members, call| members.and(call.ready_stand_bys))
    }

    fn reports(&self) -> impl Iterator<Item = (ServerId, &CheckpointVote)> {
        self.attested.iter().filter_map(|(&member, vote)| match vote {
            Vote::FormerCheckpoint(report) => Some((member, report)),
            _ => None,
        })
    }

    fn accusations(&self, named: fn(&CheckpointVote) -> Servers) -> impl Iterator<Item = [ServerId; 2]> {
        self.reports().flat_map(move |(member, report)| {
            named(report).among(self.members()).iter().map(move |accused| [member, accused])
        })
    }

    fn named_by_three(&self, named: fn(&CheckpointVote) -> Servers) -> Servers {
        let votes_against = |member| self.accusations(named).filter(|&[_, it]| it == member).count();
        self.members().iter().filter(|&member| votes_against(member) >= WITNESSES).collect()
    }

    fn timing(&self) -> Timing {
        let reports = self.reports().map(|(_, report)| {
            let CheckpointVote { took_ms, scheduled_ms, night_s, work, links, estimate, .. } = *report;
            Timing { took_ms, scheduled_ms, night_s, work, links, estimate, ..Timing::default() }
        });
        Timing::median(&Vec::from_iter(reports))
    }
}
