//! Epochs. A new one begins whenever an operator is replaced, since the consensus library's keys are fixed.
//!
//! The old epoch's log ends with the block that enacts the replacement. The new one starts from an empty block
//! whose parent is that one, so the chain of hashes is unbroken. The library counts each epoch's views from 0, and we
//! put the epoch in the high bits, so that views only grow. `docs/amendments.md` has the whole protocol.
//!
//! A restoration begins an epoch too. The block before it never existed, so its log can be joined only by a snapshot.

use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use gridlock_protocol::{Charter, Digest, Enactment, QUORUM, RestorePoint, RunId, SERVERS, ServerId};

use super::blocks::Block;
use super::env::Env;
use super::messages::{BlockId, Query};
use crate::peers;

/// At a thousand views a second, an epoch could last for 34 years.
const VIEW_BITS: u32 = 40;
const PEER_TIMEOUT: Duration = Duration::from_secs(10);

/// Our number for the library's `view` of `epoch`.
pub(super) fn view(epoch: u64, view: u64) -> u64 {
    epoch << VIEW_BITS | view
}

/// Whose turn `view` is.
pub fn leader_of(view: u64) -> ServerId {
    ServerId::ALL[(view % SERVERS as u64) as usize]
}

/// Each epoch has a journal of votes of its own. The library does not look at the epoch of what it replays, and
/// would take an old certificate for one of the new view of the same number.
pub fn journal_of_epoch(journal: &str, epoch: u32) -> String {
    format!("{journal}-{epoch}")
}

/// Where the cooperative's log starts. No such block is stored.
pub(super) fn founding(charter: &Charter) -> BlockId {
    BlockId { view: 0, digest: Digest(charter.id().0) }
}

/// The block from which the charter's epoch starts, unless that is the first. It is final without a vote.
pub(super) fn first_block(charter: &Charter) -> Option<Block> {
    let (last_view, digest) = charter.epoch_changes().last()?.block;
    Some(Block::new(view(charter.epoch().into(), 0), BlockId { view: last_view, digest }, Vec::new()))
}

/// The enactment by which `charter` begins again from `point`, with `first_run` open.
pub fn restoration(charter: &Charter, point: RestorePoint, first_run: RunId) -> Enactment {
    // A server that has survived must take the block before it for one that it has yet to apply.
    charter.restoration(point, first_run, view(u64::from(charter.epoch()) + 1, 0) - 1)
}

/// What the library's first block follows.
pub(super) fn genesis(charter: &Charter) -> BlockId {
    first_block(charter).map_or_else(|| founding(charter), |block| block.id)
}

/// Whether four peers say, when asked now, that they are in this server's epoch. If it has ended, a former operator
/// and two liars are three peers to us, and nothing may be taken on their word.
pub(super) async fn is_current(env: &Env) -> bool {
    let query = peers::Query::Log(Query::Epoch);
    let answers: FuturesUnordered<_> =
        env.peers.all().map(|peer| env.peers.ask(peer, &query, PEER_TIMEOUT)).collect();
    let agreeing = answers.filter(|&theirs| std::future::ready(theirs == Some(env.charter.epoch())));
    agreeing.take(QUORUM - 1).count().await == QUORUM - 1
}
