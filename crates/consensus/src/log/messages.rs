//! All that servers say to each other about the log.

use bytes::Bytes;
use gridlock_protocol::{Digest, ServerId, Signable, Signature};
use serde::{Deserialize, Serialize};

use super::entry::{ENTRY_COST, Entry};

/// The most blocks in one answer to [`Query::Blocks`].
pub const BLOCKS_AN_ANSWER: usize = 4096;

/// What servers tell each other unasked.
#[derive(Serialize, Deserialize)]
pub enum Gossip {
    /// A message of the consensus library, and the epoch that the sender is in.
    Consensus(u32, Channel, Bytes),
    /// The sender's own entry, for whoever leads next.
    Entry(Entry),
    /// The sender's proposal.
    Block(Bytes),
    /// The sender's newest counter, to be synced.
    Counter(SignedCounter),
    /// The receiver's counter is on the sender's disk.
    Witnessed(Counter),
}

impl Gossip {
    /// What it takes to handle, beyond what any message of its length does.
    pub fn surcharge(&self) -> usize {
        match self {
            Self::Entry(_) => ENTRY_COST,
            // The answers wait in one queue with our votes.
            Self::Consensus(_, Channel::Backfill, _) => 4 * ENTRY_COST,
            _ => 0,
        }
    }

    /// What a peer answers once it has synced this, if it is a counter.
    pub fn acknowledgement(&self) -> Option<Self> {
        let Self::Counter(signed) = self else { return None };
        Some(Self::Witnessed(signed.counter))
    }
}

/// What servers ask each other about the log.
#[derive(Serialize, Deserialize)]
pub enum Query {
    /// How far are you, and how far was I?
    Report,
    /// A block and those before it.
    Blocks {
        /// The first to send.
        newest: BlockId,
        /// Where to stop.
        above_view: u64,
    },
    /// A piece of a snapshot.
    Chunk {
        /// The view of the snapshot's last block.
        view: u64,
        /// The hash of the piece.
        digest: Digest,
    },
    /// Under which epoch's keys are you running?
    Epoch,
    /// Do you have this snapshot, and will you keep it while I fetch it?
    Hold {
        /// The view of its last block.
        view: u64,
    },
    /// Store your first snapshot from this view on, and keep it while I ask. Which is it, if you have?
    Order {
        /// The earliest view that its last block may have.
        from_view: u64,
    },
}

/// Names a block: the view in which it was proposed, and its hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BlockId {
    /// The turn of the leader that proposed it.
    pub view: u64,
    /// The hash of its bytes.
    pub digest: Digest,
}

/// The consensus library's three streams of messages.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Channel {
    /// Single votes.
    Votes,
    /// Five votes together.
    Certificates,
    /// Requests for missing certificates, and their answers.
    Backfill,
}

/// Orders the versions of one server's vote log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Counter {
    /// The view in which it last recovered from losing its vote log, which spares it knowing the count before
    /// that.
    pub recovered_in_view: u64,
    /// Versions since then.
    pub count: u64,
}

impl Counter {
    /// That of the next version.
    pub fn next(self) -> Self {
        Self { count: self.count.saturating_add(1), ..self }
    }
}

impl Signable for Counter {
    const NAMESPACE: &'static str = "gridlock v1 stamp";
}

/// A counter as it travels. Only its owner ever checks the signature.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct SignedCounter {
    /// Whose it is.
    pub owner: ServerId,
    /// What was signed.
    pub counter: Counter,
    pub(super) signature: Signature,
}
