//! Seeds for sealing, dealt by the committee that seals.

use gridlock_protocol::{Digest, Publication, RunId};
use gridlock_sharing::{Commitment, Commitments, HeldSeeds, Pair, Seed};
use serde::{Deserialize, Serialize};

/// Fixes 21 seeds, and what they are for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SeedsRef {
    pub purpose: Purpose,
    pub commitments: Commitments,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Purpose {
    /// They never leave their holders.
    Checkpoints(RunId),
    /// They go in the log once the result is fixed.
    Release(RunId),
    /// They go to the auditor.
    Audit(RunId),
}

/// This server's seeds of one dealing.
#[derive(Clone)]
pub(crate) struct SealingSeeds {
    pub public: SeedsRef,
    pub seeds: HeldSeeds,
}

impl Purpose {
    pub fn commit(self, pair: Pair, seed: &Seed) -> Commitment {
        let (owner, object) = match self {
            Self::Checkpoints(run) => (&b"checkpoints"[..], run.0.to_le_bytes()),
            Self::Release(run) => Publication::release_context(run),
            Self::Audit(run) => Publication::audit_context(run),
        };
        seed.commit(owner, &object, pair)
    }
}

impl SeedsRef {
    pub fn name(&self) -> Digest {
        Digest::of("gridlock v1 keys of a run", self)
    }

    pub fn admits(&self, pair: Pair, seed: &Seed) -> bool {
        self.purpose.commit(pair, seed) == self.commitments.get(pair)
    }

    pub fn admits_all(&self, seeds: &HeldSeeds) -> bool {
        seeds.iter().all(|(pair, seed)| self.admits(pair, seed))
    }
}
