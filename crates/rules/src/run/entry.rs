//! What a server can say about a run in the log.

use std::{collections::BTreeMap, fmt};

use gridlock_protocol::{Digest, Publication, RunId, Signature, VariantSince};
use gridlock_sharing::{Pair, ServerId};
use serde::{Deserialize, Serialize};

use super::{Servers, Timing, former, lot::Lot, round_trips::RoundTripsUs};

/// One server's vote. The log authenticates its author. Saying the same thing twice changes nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunEntry {
    /// The run that it speaks of.
    pub run: RunId,
    /// The attempt that it speaks of. A vote for any other than the current attempt is void.
    pub attempt_number: u32,
    /// What it says.
    pub vote: Vote,
}

/// What a server says. The order is that of the stored log. Only f74d5809 cast those that are called former.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Vote {
    #[doc(hidden)]
    FormerReady(Nonce),
    /// These servers are markedly farther from me than the others.
    Far(Servers),
    #[doc(hidden)]
    FormerProceed,
    #[doc(hidden)]
    FormerRefill,
    /// My committee failed.
    Complain(Complaint),
    #[doc(hidden)]
    FormerCheckpoint(former::CheckpointVote),
    #[doc(hidden)]
    FormerOffer,
    /// This result is verified and on my disk.
    Finish(Box<Outcome>),
    /// I have seen the log fix the result.
    Release {
        /// Mine, on the outcome's publication.
        signature: Signature,
        /// The seeds of the release pad that I hold.
        seeds: BTreeMap<Pair, RevealedSeed>,
    },
    /// I hold my shares of the last checkpoint, or of the input, and could serve in a committee.
    Ready {
        /// Fresh, and kept in memory only, so that no attempt outlives a restart.
        nonce: Nonce,
        /// If I was a member in the attempt before, how long that went on after the last work that it saved.
        lost_ms: u32,
    },
    /// Five are ready and I have waited long enough for the others: select the best committee on hand.
    Proceed,
    /// I missed the selection, and am here now.
    Present,
    /// This checkpoint is verified and on my disk.
    Checkpoint {
        /// Counts only if all five name the same.
        checkpoint: Checkpoint,
        /// Of the work since the checkpoint before.
        timing: Timing,
    },
    /// My machine was short of processors when I last sat, or is short of memory. Of equal committees, prefer one without me.
    Starved,
    /// These are my round trips. Of equal committees, prefer one whose slowest link is quick.
    RoundTrips(VariantSince<4, RoundTripsUs>),
    /// My committee has opened the books' coins, and they give this. It puts equal committees in an order.
    Lot(VariantSince<4, Lot>),
}

impl Vote {
    /// [`Self::Ready`], from a server that has lost no work.
    pub const fn ready(nonce: Nonce) -> Self {
        Self::Ready { nonce, lost_ms: 0 }
    }

    /// Whether f74d5809 could read it.
    pub(super) fn was_known_formerly(&self) -> bool {
        !matches!(
            self,
            Self::Ready { .. }
                | Self::Proceed
                | Self::Present
                | Self::Checkpoint { .. }
                | Self::Starved
                | Self::RoundTrips(_)
                | Self::Lot(_)
        )
    }
}

/// A member's part in an attempt's id.
pub type Nonce = [u8; 32];

/// A seed of a release pad, which is a secret no longer.
pub type RevealedSeed = [u8; 32];

/// The state of a run at the end of an interval.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    /// Counts from 1 within the run.
    pub number: u32,
    /// Lists everything that the checkpoint consists of.
    pub manifest: BlobRef,
    /// How far the run had come, in millionths.
    pub progress_ppm: u32,
}

/// A finished run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outcome {
    /// What the servers sign for the firms.
    pub publication: Publication,
    /// Lists everything that a server needs to answer them.
    pub manifest: BlobRef,
    /// Lists the statements of erased runs that are still kept, if there are any.
    pub archive: Option<BlobRef>,
    /// Lists all that was sealed under new seeds, if the run ended with a refresh.
    pub refresh: Option<BlobRef>,
    /// AND gates in the whole circuit, an exchanged bit counted as two.
    pub and_gates: u64,
    /// Its sequential layers.
    pub layers: u64,
}

/// Names public bytes that are kept outside the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BlobRef {
    /// Their hash.
    pub digest: Digest,
    /// Their length, so that a peer cannot send without end.
    pub bytes: u64,
}

impl BlobRef {
    /// The name of these bytes.
    pub fn of(bytes: &[u8]) -> Self {
        Self { digest: Digest::of_bytes(bytes), bytes: bytes.len() as u64 }
    }
}

/// One member's word on why its committee failed. It may be a lie.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Complaint {
    /// What it saw.
    pub fault: RunFault,
    /// From whom, if it can tell.
    pub accused: Option<ServerId>,
}

/// The ways in which a committee fails.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum RunFault {
    /// A connection could not be made in time.
    #[error("a member could not be reached")]
    Unreachable,
    /// A connection broke.
    #[error("a connection broke")]
    Disconnected,
    /// Not even a heartbeat came for a whole timeout.
    #[error("a member fell silent")]
    Silent,
    /// Messages came, but so slowly that the next checkpoint could not be waited for.
    #[error("the committee fell far behind the timetable")]
    Overdue,
    /// A message was malformed, or a verification failed. Somebody lied, or has broken hardware.
    #[error("a check failed")]
    CheckFailed,
    /// Members attested to different checkpoints or results.
    #[error("members attested to different things")]
    Disagreed,
    /// A member did not attest to a checkpoint or result that others did.
    #[error("a member did not attest in time")]
    DidNotAttest,
    /// The complainant was selected under a nonce that it no longer holds.
    #[error("a member was restarted")]
    Restarted,
    /// The complainant cannot go on, for example because its disk is full.
    #[error("a member had a local error")]
    Local,
}

impl RunFault {
    /// A complaint that names a server.
    pub fn by(self, accused: ServerId) -> Complaint {
        Complaint { fault: self, accused: Some(accused) }
    }

    /// A complaint that names nobody.
    pub fn by_someone(self) -> Complaint {
        Complaint { fault: self, accused: None }
    }
}

impl fmt::Display for Complaint {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.fault.fmt(f)?;
        self.accused.map_or(Ok(()), |server| write!(f, " (server {server})"))
    }
}

impl std::error::Error for Complaint {}
