//! A committee's time in office: its checkpoints, and how it comes to be struck or relieved.

use std::collections::BTreeMap;

use gridlock_protocol::{Digest, WITNESSES};
use gridlock_sharing::ServerId;
use serde::{Deserialize, Serialize};

use super::{
    ActiveRun, Checkpoint, Complaint, Fault, MEMBERS, Nonce, Release, Servers, Stage, Strike, Timing, Vote,
    pace::{Pace, Stopwatch},
};

/// A committee at par that misses the best pace seen may only have reached slower steps, and a member
/// who is often last may cost nothing. Such hunches are followed until there have been this many swaps,
/// which is enough to find one slow server.
const SWAPS_ON_A_HUNCH: u32 = 3;
/// A straggler costs a tenth or more, and a change of committee a hundredth of a run. From here on,
/// in millionths of the run, it would not pay.
const TOO_LATE_FOR_STRAGGLERS_PPM: u32 = 900_000;

/// One committee's time in office.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attempt {
    /// Every key and mask of the attempt is bound to this.
    pub id: Digest,
    /// The members, and the nonces that went into the id.
    pub nonces: BTreeMap<ServerId, Nonce>,
    /// The members' votes on the next checkpoint or the result, all for the same.
    pub vouched: BTreeMap<ServerId, Vote>,
    /// Present while the committee is too slow. It goes on until a better one can take over.
    pub call_for_relief: Option<CallForRelief>,
    checkpoints: u32,
    stopwatch: Stopwatch,
}

/// Asks the stand-bys whether they could take over.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CallForRelief {
    /// Who has voted [`Vote::Volunteer`].
    pub volunteers: Servers,
    /// The members that three others called slow at the last checkpoint.
    stragglers: Servers,
}

impl ActiveRun {
    pub(super) fn count_member(&mut self, from: ServerId, vote: &Vote) {
        match vote {
            Vote::Complain(complaint) => self.strike(from, *complaint),
            Vote::Checkpoint { checkpoint, .. } if checkpoint.number == self.next_checkpoint() => {
                self.vouch(from, vote);
            }
            Vote::Finish(outcome) if outcome.publication.run == self.run => self.vouch(from, vote),
            _ => {}
        }
    }

    /// The best relief takes over as soon as it can, and a lesser one only at the next checkpoint.
    pub(super) fn count_volunteer(&mut self, from: ServerId) {
        let Stage::Computing(attempt) = &mut self.stage else { return };
        let Some(call) = &mut attempt.call_for_relief else { return };
        call.volunteers.insert(from);
        let (sitting, lagging_at) = (attempt.members(), attempt.stopwatch.lagging_at());
        let best = self.committees.relief(sitting, lagging_at, Servers::ALL);
        if best == self.committees.relief(sitting, lagging_at, attempt.on_hand()) {
            self.try_to_relieve();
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
            (self.checkpoint, self.refills_in_vain) = (Some(*checkpoint), 0);
            self.review(*checkpoint);
            self.try_to_relieve();
        }
    }

    /// Weighs what the five have said about the segment that ends in `checkpoint`.
    fn review(&mut self, checkpoint: Checkpoint) {
        let Stage::Computing(attempt) = &mut self.stage else { return };
        let (sitting, timing, stragglers) = (attempt.members(), attempt.timing(), attempt.stragglers());
        let follows_hunches = self.setbacks.swaps < SWAPS_ON_A_HUNCH;
        let best_pace = self.best_pace.filter(|_| follows_hunches);
        attempt.stopwatch.record(timing, best_pace.map_or(Pace::PAR, Pace::with_leeway));
        self.best_pace = self.best_pace.into_iter().chain(attempt.stopwatch.settled_pace()).min();
        if timing.took_ms <= timing.par_ms {
            self.committees.halve_timeout(sitting);
        }

        let lags = attempt.stopwatch.lagging_at().is_some();
        self.committees.evidence.hint(stragglers.iter().map(|straggler| Servers::of([straggler])));
        if attempt.was_paused() {
            self.committees.evidence.note_pausers(stragglers);
        }
        if lags {
            self.committees.evidence.note_lag(sitting);
            self.committees.evidence.hint(attempt.accusations().map(Servers::of));
        }
        attempt.checkpoints += 1;
        // Each swap for a straggler must be earned by one more segment than the last, as pauses may roam.
        let straggles = !stragglers.is_empty()
            && (follows_hunches || attempt.was_paused())
            && attempt.checkpoints > self.setbacks.swaps
            && checkpoint.progress_ppm < TOO_LATE_FOR_STRAGGLERS_PPM;
        attempt.vouched.clear();
        let volunteers = attempt.call_for_relief.take().unwrap_or_default().volunteers;
        attempt.call_for_relief = (lags || straggles).then_some(CallForRelief { volunteers, stragglers });
    }

    fn try_to_relieve(&mut self) {
        let Stage::Computing(attempt) = &mut self.stage else { return };
        let (sitting, lagging_at, on_hand) =
            (attempt.members(), attempt.stopwatch.lagging_at(), attempt.on_hand());
        let Some(call) = &mut attempt.call_for_relief else { return };
        let Some(successor) = self.committees.relief(sitting, lagging_at, on_hand) else {
            // An offer says that a stand-by keeps up, which is true only for so long.
            call.volunteers = Servers::default();
            return;
        };
        self.committees.relieve(sitting, lagging_at, successor);
        self.setbacks.swaps += 1;
        self.setbacks.stragglers = self.setbacks.stragglers.and(call.stragglers.among(successor.others()));
        if lagging_at.is_some() && !self.setbacks.laggards.contains(&sitting) {
            self.setbacks.laggards.push(sitting);
        }
        self.next_round();
    }

    fn strike(&mut self, complainant: ServerId, complaint: Complaint) {
        let Stage::Computing(attempt) = &self.stage else { return };
        let strike = Strike { round: self.round, committee: attempt.members(), complainant, complaint };
        self.committees.strike(&strike);
        self.setbacks.note(strike);
        self.next_round();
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

impl Attempt {
    pub(super) fn new(id: Digest, nonces: BTreeMap<ServerId, Nonce>) -> Self {
        let (vouched, call_for_relief, checkpoints, stopwatch) = Default::default();
        Self { id, nonces, vouched, call_for_relief, checkpoints, stopwatch }
    }

    /// The committee.
    pub fn members(&self) -> Servers {
        self.nonces.keys().copied().collect()
    }

    fn on_hand(&self) -> Servers {
        self.call_for_relief.iter().fold(self.members(), |members, call| members.and(call.volunteers))
    }

    fn reports(&self) -> impl Iterator<Item = (ServerId, Servers, Timing)> {
        self.vouched.iter().filter_map(|(&member, vote)| match *vote {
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
        self.vouched.values().filter(says_so).count() >= WITNESSES
    }

    /// The middle of what the five say.
    fn timing(&self) -> Timing {
        let middle = |figure: fn(Timing) -> u32| {
            let mut figures: Vec<_> = self.reports().map(|(.., timing)| figure(timing)).collect();
            figures.sort_unstable();
            figures.get(MEMBERS / 2).copied().unwrap_or(0)
        };
        Timing { took_ms: middle(|it| it.took_ms), par_ms: middle(|it| it.par_ms) }
    }
}
