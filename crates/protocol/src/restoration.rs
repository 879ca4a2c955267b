//! Bringing a cooperative back from a backup. `journal/sealing/backups-without-seeds.md` has the argument.

use jiff::Timestamp;
use serde::{Deserialize, Serialize};

use crate::{
    Amendment, Charter, CharterId, Digest, Enactment, Endorsed, Invalid, QUORUM, RunId, Signable, Since,
};

/// The replicated state just after a run was published, or a firm's key or suspension changed. A server signs it only if its own was the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestorePoint {
    /// The last published run.
    pub run: RunId,
    /// The hash of the encoded state.
    pub state: Digest,
}

impl RestorePoint {
    /// The first version of the charter under which servers make them.
    pub const SINCE_VERSION: u8 = 4;
}

impl Signable for RestorePoint {
    const NAMESPACE: &'static str = "gridlock v4 restore point";
}

impl Endorsed<RestorePoint> {
    /// Checks that five signed who held their seats then, and that no restoration has given its run up since.
    pub fn check(&self, charter: &Charter) -> Result<&RestorePoint, Invalid> {
        let run = self.message.run;
        if charter.gaps().any(|gap| gap.contains(run)) {
            return Err(Invalid::Mismatch);
        }
        self.verify_under(charter.id(), charter.signers_of(run), QUORUM)
    }
}

/// What operators sign to begin a new log. Five signatures start their own servers, and convince nobody else.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestoreProposal {
    /// Orders rival proposals. It is about when it was made, in milliseconds since 1970.
    pub round: u64,
    /// The new restoration, after those of earlier proposals that were started and never certified.
    pub restorations: Vec<Enactment>,
}

impl Signable for RestoreProposal {
    const NAMESPACE: &'static str = "gridlock v4 restore proposal";
}

/// The run numbers that a restoration has skipped. Some may have had results, which no server gives out any more.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Gap {
    /// The run of the [`RestorePoint`].
    pub after: RunId,
    /// The first run of the restored cooperative. It is the number of a [minute](RunId::of_minute).
    pub before: RunId,
}

impl Gap {
    /// Whether `run` was skipped.
    pub fn contains(self, run: RunId) -> bool {
        self.after < run && run < self.before
    }

    /// It counts as published.
    pub fn last(self) -> RunId {
        RunId(self.before.0.saturating_sub(1))
    }
}

impl RunId {
    /// The minutes since 1970. A restored cooperative closes no run before the minute of its number, so the clock
    /// bounds the runs that a backup can lack.
    pub fn of_minute(unix_ms: i64) -> Self {
        Self((unix_ms / 60_000).try_into().unwrap_or(0))
    }

    /// When the minute of this number begins.
    pub fn minute(self) -> Timestamp {
        let second = i64::try_from(self.0.saturating_mul(60)).ok();
        second.and_then(|second| Timestamp::from_second(second).ok()).unwrap_or(Timestamp::MAX)
    }
}

impl Enactment {
    /// A restoration as it is proposed in `round`. Its log is named by its hash, so votes of two rounds never add up.
    pub fn in_round(mut self, round: u64) -> Self {
        self.block.1 = Digest::of("gridlock v4 round of a restoration", &(self.restores.0, round));
        self
    }

    /// What it skips, if it is a restoration.
    pub fn gap(&self) -> Option<Gap> {
        self.restores.0.map(|point| Gap { after: point.run, before: self.open_run })
    }
}

impl Charter {
    /// The enactment by which it begins again from `point`, with `first_run` open and the log's views after `view`.
    pub fn restoration(&self, point: RestorePoint, first_run: RunId, view: u64) -> Enactment {
        let terms = self.agreed_terms().clone();
        Enactment {
            amendment: Amendment { replaces: self.digest(), last_run: first_run, terms },
            open_run: first_run,
            first_unpublished: first_run,
            first_undecided: first_run,
            block: (view, point.digest(self.id())),
            restores: Since(Some(point)),
        }
    }

    /// With those restorations of a proposal that it lacks, as yet without certificates. It gives nothing unless they
    /// follow from it.
    pub fn under(&self, proposal: &RestoreProposal) -> Option<Self> {
        let is_known = |it: &&Enactment| self.enactments.iter().any(|known| known.message == **it);
        proposal.restorations.last().filter(|&last| *last == last.clone().in_round(proposal.round))?;
        proposal.restorations.iter().skip_while(is_known).try_fold(self.clone(), |mut charter, next| {
            let ours = charter.restoration(next.restores.0?, next.open_run, next.block.0);
            let follows = *next == Enactment { block: next.block, ..ours };
            charter.enactments.push(Endorsed::new(next.clone()));
            follows.then_some(charter)
        })
    }

    /// Whether it has no restoration that is only [proposed](Self::under).
    pub fn is_certified(&self) -> bool {
        self.enactments.iter().all(|it| !it.signatures.is_empty())
    }

    /// Without the restorations that are only [proposed](Self::under).
    pub fn certified(&self) -> Self {
        let mut charter = self.clone();
        charter.enactments.retain(|it| !it.signatures.is_empty());
        charter
    }

    /// Those of all restorations, oldest first.
    pub fn gaps(&self) -> impl DoubleEndedIterator<Item = Gap> {
        self.enactments.iter().filter_map(|it| it.message.gap())
    }

    /// Whether the cooperative has been restored since `run` was open. Servers have no seeds of such a run or its books.
    pub fn is_restored_since(&self, run: RunId) -> bool {
        self.gaps().any(|gap| run < gap.before)
    }

    /// The run that is so many before `run`, where gaps do not count.
    pub fn runs_before(&self, mut run: RunId, mut count: u64) -> RunId {
        for gap in self.gaps().rev() {
            let since = run.0.saturating_sub(gap.before.0);
            if run > gap.after && since < count {
                (run, count) = (gap.after.next(), count - since);
            }
        }
        RunId(run.0.saturating_sub(count))
    }

    /// What votes, entries and rollback counters are signed under. Each restoration has its own, so that nothing can be
    /// replayed from a lost log.
    pub fn log_id(&self) -> CharterId {
        let last = self.enactments.iter().rfind(|it| it.message.gap().is_some());
        last.map_or(self.id(), |last| CharterId(last.message.digest(self.id()).0))
    }
}
