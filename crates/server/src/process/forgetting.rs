//! After a refresh the process starts afresh. Nothing less clears the old seeds from its stacks, from freed memory and
//! from its libraries' buffers.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use gridlock_protocol::SERVERS;

use super::runs::Blocking;
use crate::node::Node;
use crate::store::FjallStore;

const POLL: Duration = Duration::from_millis(100);
/// Servers take turns by the clock, so that the others go on saving books. A start takes longer with more firms.
const LEAST_TURN_MS: u64 = 2000;
const FIRMS_A_FURTHER_TURN: u64 = 4096;

/// Returns once the old seeds are off the disk, and this server can be spared and would come back. A log that fails
/// its check would be set aside at the start, so that restart is left to the log's scrub.
pub(super) async fn until_due(node: &Node, runs: &Blocking, log: Arc<FjallStore>, path: PathBuf) {
    let has_erased = || {
        let refreshed = node.core.replica.state.read().runs().refreshed();
        refreshed.is_some_and(|run| node.books.erased_for() == Some(run) && runs.has_erased_files_for(run))
    };
    loop {
        until(|| node.books.has_held_erased_seeds() && has_erased() && is_idle(node)).await;
        let (log, path) = (log.clone(), path.clone());
        if let Ok(Ok(())) = tokio::task::spawn_blocking(move || log.verify(&path)).await {
            break;
        }
        node.core.after_the_next_run().await;
    }
    // A start can take longer than any turn.
    while !(has_its_turn_begun(node) && node.are_five_others_ready().await && has_erased() && is_idle(node)) {
        tokio::time::sleep(POLL).await;
    }
    tracing::info!("starting again, to clear the erased seeds from memory");
}

fn is_idle(node: &Node) -> bool {
    node.core.replica.state.read().runs().active().is_none()
}

fn has_its_turn_begun(node: &Node) -> bool {
    let firms = node.core.replica.state.read().firms().len() as u64;
    let quarter_ms = LEAST_TURN_MS / 4 * (1 + firms / FIRMS_A_FURTHER_TURN);
    let quarter = node.core.platform.unix_ms().unsigned_abs() / quarter_ms % (4 * SERVERS as u64);
    quarter == 4 * node.core.me.index() as u64
}

async fn until(holds: impl Fn() -> bool) {
    while !holds() {
        tokio::time::sleep(POLL).await;
    }
}
