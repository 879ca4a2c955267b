//! After a refresh the process starts afresh. Nothing less clears the old seeds from its stacks, from freed memory and
//! from its libraries' buffers.

use std::time::Duration;

use gridlock_protocol::{QUORUM, SERVERS};

use super::runs::Blocking;
use crate::node::Node;

const POLL: Duration = Duration::from_millis(100);
/// Servers take turns by the clock, so that the others go on saving books. A start takes longer with more firms.
const LEAST_TURN_MS: u64 = 2000;
const FIRMS_A_FURTHER_TURN: u64 = 4096;

/// Returns once the old seeds are off the disk, no run is in progress, and this server's turn has just begun.
pub(super) async fn until_due(node: &Node, runs: &Blocking) {
    let is_due = || {
        let (refreshed, is_idle, firms) = {
            let state = node.core.replica.state.read();
            (state.runs().refreshed(), state.runs().active().is_none(), state.firms().len() as u64)
        };
        let quarter_ms = LEAST_TURN_MS / 4 * (1 + firms / FIRMS_A_FURTHER_TURN);
        let quarter = node.core.platform.unix_ms().unsigned_abs() / quarter_ms % (4 * SERVERS as u64);
        let has_erased =
            |refresh| node.books.erased_for() == Some(refresh) && runs.has_erased_files_for(refresh);
        // With fewer, it could not answer again.
        let has_a_quorum = node.core.peers.reachable().len() + 1 >= QUORUM;
        is_idle
            && has_a_quorum
            && quarter == 4 * node.core.me.index() as u64
            && refreshed.is_some_and(has_erased)
    };
    while !(node.books.has_held_erased_seeds() && is_due()) {
        tokio::time::sleep(POLL).await;
    }
    tracing::info!("starting again, to clear the erased seeds from memory");
}
