//! All that servers say to each other about the log.

use bytes::Bytes;
use gridlock_protocol::Digest;
use serde::{Deserialize, Serialize};

use super::blocks::BlockId;
use super::entry::{ENTRY_COST, Entry};
use super::rollback::counters::{Counter, SignedCounter};
use super::simplex::Channel;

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
}

impl Gossip {
    /// The view and the bytes of the vote that this is, if it is one.
    pub fn vote(self) -> Option<(u64, Bytes)> {
        let Self::Consensus(_, Channel::Votes, vote) = self else { return None };
        Some((super::simplex::ballot_of(&vote)?.0, vote))
    }

    /// What a peer answers once it has synced this, if it is a counter.
    pub fn acknowledgement(&self) -> Option<Self> {
        let Self::Counter(signed) = self else { return None };
        Some(Self::Witnessed(signed.counter))
    }
}
