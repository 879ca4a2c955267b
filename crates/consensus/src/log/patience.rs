//! How long to wait for a leader.
//!
//! Short timeouts make a dead leader cheap, but when every disk or link is slow no view ever ends in time
//! and the log stands still. The library's timeouts are fixed, so we restart it with longer ones when it
//! stalls among enough servers, and with the shortest once blocks come quickly again.

use std::time::Duration;

use gridlock_protocol::QUORUM;

use super::{Finality, Log};

const MAX_FACTOR: u32 = 32;
/// So many quick blocks show that the slow spell is over.
const QUICK_BLOCKS: u32 = 8;

/// The factor by which all timeouts are stretched.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Patience(u32);

impl Patience {
    /// Where every server starts.
    pub const LEAST: Self = Self(1);

    /// For a proposal. This is what a dead leader costs, until the others skip its turns.
    pub fn with_leader(self) -> Duration {
        Duration::from_millis(1200) * self.0
    }

    /// For a whole view. This is the most that a lying leader costs, until it is suspended.
    pub fn with_view(self) -> Duration {
        Duration::from_millis(1600) * self.0
    }

    /// How much longer than is usual a view may take, before its leader is suspended.
    pub fn with_slow_view(self) -> Duration {
        Duration::from_millis(600) * self.0
    }

    /// Before a silent server's turns are skipped.
    pub fn with_silence(self) -> Duration {
        Duration::from_secs(3) * self.0
    }

    /// For the next final block: longer than two faulty leaders in a row can hold it up.
    fn with_log(self) -> Duration {
        self.with_view() * 4
    }
}

impl Log {
    /// Resolves when another patience would serve better than `current`.
    pub(super) async fn better_patience(&self, current: Patience) -> Patience {
        let has_quorum = || self.peers.reachable().len() + 1 >= QUORUM;
        let mut quick_blocks = 0;
        loop {
            let (since, had_quorum) = (self.platform.now(), has_quorum());
            let view = Finality::view(&self.finality.read());
            if self.platform.within(current.with_log(), self.final_through(view + 1)).await.is_some() {
                quick_blocks += u32::from(self.platform.since(since) < Patience::LEAST.with_leader());
                if current != Patience::LEAST && quick_blocks >= QUICK_BLOCKS {
                    return Patience::LEAST;
                }
            } else if had_quorum && has_quorum() && current.0 < MAX_FACTOR {
                tracing::warn!(factor = 2 * current.0, "the log has stalled, so its timeouts are stretched");
                return Patience(2 * current.0);
            }
        }
    }
}
