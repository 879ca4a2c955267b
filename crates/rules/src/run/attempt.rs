//! A committee at work: how its checkpoints and its result are attested, and when it aborts or hands over.

use std::collections::BTreeMap;

use gridlock_protocol::{Digest, WITNESSES};
use gridlock_sharing::ServerId;
use serde::{Deserialize, Serialize};

use super::{
    AbortedAttempt, ActiveRun, Checkpoint, Complaint, MEMBERS, Nonce, Release, RunFault, RunStage, Servers,
    Timing, Vote,
    slowdown::{Slowdown, SlowdownMeter},
};

/// A committee that is on time but slower than the best so far may only have reached slower steps, and a member
/// who is often last may cost nothing. Such weak signs cause a handover only until there have been this many,
/// which is enough to find one slow server.
const SPECULATIVE_HANDOVERS: u32 = 3;
/// A straggler costs a tenth or more, and a change of committee a hundredth of a run. From here on,
/// in millionths of the run, it would not pay.
const TOO_LATE_FOR_STRAGGLERS_PPM: u32 = 900_000;

/// An attempt whose committee is computing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attempt {
    /// Every key and mask of the attempt is bound to this.
    pub id: Digest,
    /// The members, and the nonces that went into the id.
    pub nonces: BTreeMap<ServerId, Nonce>,
    /// The members' votes on the next checkpoint or the result, all for the same.
    pub attested: BTreeMap<ServerId, Vote>,
    /// Present while the committee is too slow. It goes on until a better one can take over.
    pub handover_request: Option<HandoverRequest>,
    checkpoints: u32,
    slowdown_meter: SlowdownMeter,
}

/// Asks the stand-bys whether they could take over.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HandoverRequest {
    /// Who has voted [`Vote::ReadyToTakeOver`].
    pub ready_stand_bys: Servers,
    /// The members that three others called slow at the last checkpoint.
    stragglers: Servers,
}

impl ActiveRun {
    pub(super) fn count_member(&mut self, from: ServerId, vote: &Vote) {
        match vote {
            Vote::Complain(complaint) => self.abort(from, *complaint),
            Vote::Checkpoint { checkpoint, .. } if checkpoint.number == self.next_checkpoint() => {
                self.attest(from, vote);
            }
            Vote::Finish(outcome) if outcome.publication.run == self.run => self.attest(from, vote),
            _ => {}
        }
    }

    /// The best successor takes over as soon as it can, and a lesser one only at the next checkpoint.
    pub(super) fn count_stand_by(&mut self, from: ServerId) {
        let RunStage::Computing(attempt) = &mut self.stage else { return };
        let Some(call) = &mut attempt.handover_request else { return };
        call.ready_stand_bys.insert(from);
        let (current, lagging_at) = (attempt.members(), attempt.slowdown_meter.lagging_at());
        let best = self.committees.best_successor(current, lagging_at, Servers::ALL);
        if best == self.committees.best_successor(current, lagging_at, attempt.on_hand()) {
            self.try_to_hand_over();
        }
    }

    /// It takes all five, so that three honest members have verified it and three honest disks hold it.
    fn attest(&mut self, from: ServerId, vote: &Vote) {
        let RunStage::Computing(attempt) = &mut self.stage else { return };
        if attempt.attested.values().any(|earlier| !attest_to_the_same(earlier, vote)) {
            return self.abort(from, RunFault::Disagreed.by_someone());
        }
        attempt.attested.entry(from).or_insert_with(|| vote.clone());
        if attempt.attested.len() < MEMBERS {
            return;
        }
        if let Vote::Finish(outcome) = vote {
            let (signatures, seeds) = Default::default();
            self.stage = RunStage::Releasing(Release { outcome: outcome.clone(), signatures, seeds });
        } else if let Vote::Checkpoint { checkpoint, .. } = vote {
            (self.checkpoint, self.refills_in_vain) = (Some(*checkpoint), 0);
            self.review(*checkpoint);
            self.try_to_hand_over();
        }
    }

    /// Weighs what the five have said about the interval that ends in `checkpoint`.
    fn review(&mut self, checkpoint: Checkpoint) {
        let RunStage::Computing(attempt) = &mut self.stage else { return };
        let (current, timing, stragglers) = (attempt.members(), attempt.timing(), attempt.stragglers());
        let is_speculating = self.setbacks.handovers < SPECULATIVE_HANDOVERS;
        let best_slowdown = self.best_slowdown.filter(|_| is_speculating);
        attempt.slowdown_meter.record(timing, best_slowdown.map_or(Slowdown::NONE, Slowdown::with_leeway));
        self.best_slowdown =
            self.best_slowdown.into_iter().chain(attempt.slowdown_meter.settled_slowdown()).min();
        if timing.took_ms <= timing.expected_ms {
            self.committees.halve_timeout(current);
        }

        let lags = attempt.slowdown_meter.lagging_at().is_some();
        self.committees.evidence.hint(stragglers.iter().map(|straggler| Servers::of([straggler])));
        if attempt.was_paused() {
            self.committees.evidence.note_pausers(stragglers);
        }
        if lags {
            self.committees.evidence.note_lag(current);
            self.committees.evidence.hint(attempt.accusations().map(Servers::of));
        }
        attempt.checkpoints += 1;
        // Each handover for a straggler must be earned by one more interval than the last, as pauses may roam.
        let straggles = !stragglers.is_empty()
            && (is_speculating || attempt.was_paused())
            && attempt.checkpoints > self.setbacks.handovers
            && checkpoint.progress_ppm < TOO_LATE_FOR_STRAGGLERS_PPM;
        attempt.attested.clear();
        let ready_stand_bys = attempt.handover_request.take().unwrap_or_default().ready_stand_bys;
        attempt.handover_request =
            (lags || straggles).then_some(HandoverRequest { ready_stand_bys, stragglers });
    }

    fn try_to_hand_over(&mut self) {
        let RunStage::Computing(attempt) = &mut self.stage else { return };
        let (current, lagging_at, on_hand) =
            (attempt.members(), attempt.slowdown_meter.lagging_at(), attempt.on_hand());
        let Some(call) = &mut attempt.handover_request else { return };
        let Some(successor) = self.committees.best_successor(current, lagging_at, on_hand) else {
            // An offer says that a stand-by keeps up, which is true only for so long.
            call.ready_stand_bys = Servers::default();
            return;
        };
        self.committees.hand_over(current, lagging_at, successor);
        self.setbacks.handovers += 1;
        self.setbacks.stragglers = self.setbacks.stragglers.and(call.stragglers.among(successor.others()));
        if lagging_at.is_some() && !self.setbacks.slow_committees.contains(&current) {
            self.setbacks.slow_committees.push(current);
        }
        self.next_attempt();
    }

    fn abort(&mut self, complainant: ServerId, complaint: Complaint) {
        let RunStage::Computing(attempt) = &self.stage else { return };
        let abort = AbortedAttempt {
            attempt_number: self.attempt_number,
            committee: attempt.members(),
            complainant,
            complaint,
        };
        self.committees.abort(&abort);
        self.setbacks.note(abort);
        self.next_attempt();
    }
}

fn attest_to_the_same(one: &Vote, other: &Vote) -> bool {
    match (one, other) {
        (Vote::Checkpoint { checkpoint: one, .. }, Vote::Checkpoint { checkpoint: other, .. }) => {
            one == other
        }
        _ => one == other,
    }
}

impl Attempt {
    pub(super) fn new(id: Digest, nonces: BTreeMap<ServerId, Nonce>) -> Self {
        let (attested, handover_request, checkpoints, slowdown_meter) = Default::default();
        Self { id, nonces, attested, handover_request, checkpoints, slowdown_meter }
    }

    /// The committee.
    pub fn members(&self) -> Servers {
        self.nonces.keys().copied().collect()
    }

    fn on_hand(&self) -> Servers {
        self.handover_request.iter().fold(self.members(), |members, call| members.and(call.ready_stand_bys))
    }

    fn reports(&self) -> impl Iterator<Item = (ServerId, Servers, Timing)> {
        self.attested.iter().filter_map(|(&member, vote)| match *vote {
            Vote::Checkpoint { stragglers, timing, .. } => Some((member, stragglers, timing)),
            _ => None,
        })
    }

    /// Who calls whom slow.
    fn accusations(&self) -> impl Iterator<Item = [ServerId; 2]> {
        self.reports().flat_map(|(accuser, stragglers, _)| {
            stragglers.among(self.members()).iter().map(move |accused| [accuser, accused])
        })
    }

    /// The members that three others call slow.
    fn stragglers(&self) -> Servers {
        let votes_against = |member| self.accusations().filter(|&[_, accused]| accused == member).count();
        self.members().iter().filter(|&member| votes_against(member) >= WITNESSES).collect()
    }

    fn was_paused(&self) -> bool {
        let says_so = |vote: &&Vote| matches!(vote, Vote::Checkpoint { saw_pauses: true, .. });
        self.attested.values().filter(says_so).count() >= WITNESSES
    }

    /// The middle of what the five say.
    fn timing(&self) -> Timing {
        let middle = |figure: fn(Timing) -> u32| {
            let mut figures: Vec<_> = self.reports().map(|(.., timing)| figure(timing)).collect();
            figures.sort_unstable();
            figures.get(MEMBERS / 2).copied().unwrap_or(0)
        };
        Timing { took_ms: middle(|it| it.took_ms), expected_ms: middle(|it| it.expected_ms) }
    }
}
