//! A server that tells no lie, for the privacy test. Its [`tap`] hears all that comes from clients and
//! peers, and it can hold a run at a chosen point.

use std::thread;
use std::time::Duration;

use crate::tap::{self, Leak, Source};
use gridlock_net::Caller;
use gridlock_protocol::{Request, decode, encode};
use gridlock_rules::run::{MEMBERS, RunEntry, RunStage, Vote};
use gridlock_runner::Host;

use super::{NODE, PLOT};
use gridlock_consensus::peers::Query;
use gridlock_server::TELL;
use gridlock_server::node::Node;

/// What a server logs when it [withholds its attestation](super::Plot::withholds_from_checkpoint).
pub const WITHHELD: &str = "refusing to attest, as the plot says";

pub fn from_a_client(request: &Request) {
    if tap::is_installed() {
        tap::heard(Source::Client, &encode(request));
    }
}

/// Plants [`Leak::BookSeeds`], by taking whoever asks for books to be this server itself.
pub fn from_a_peer(caller: &mut Caller, bytes: &[u8]) {
    tap::heard(Source::Peer, bytes);
    if tap::has(Leak::BookSeeds)
        && let Some((&kind, query)) = bytes.split_first()
        && kind != TELL
        && let Ok(Query::Books { .. }) = decode(query)
    {
        caller.server = NODE.get().map(|node| node.core.me);
    }
}

/// Whether to hold this vote back. [`WITHHELD`] is logged once the other four have attested, so that what
/// the five sealed is on their disks, and never counts.
pub fn withholds(node: &Node, entry: &RunEntry) -> bool {
    let Some(first) = PLOT.get().and_then(|plot| plot.withholds_from_checkpoint) else { return false };
    match &entry.vote {
        Vote::Checkpoint { checkpoint, .. } if checkpoint.number >= first => {}
        Vote::Finish(_) => {}
        _ => return false,
    }
    let is_early =
        |stage: &RunStage| matches!(stage, RunStage::Computing(it) if it.attested.len() < MEMBERS - 1);
    while node.state().is_some_and(|state| {
        state
            .active()
            .is_some_and(|active| active.attempt_number == entry.attempt_number && is_early(&active.stage))
    }) {
        thread::sleep(Duration::from_millis(10));
    }
    tracing::warn!("{WITHHELD}");
    true
}
