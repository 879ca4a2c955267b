//! How long to wait for a leader.
//!
//! Short timeouts make a dead leader cheap, but when every disk or link is slow no view ever ends in time
//! and the log stands still. The library's timeouts are fixed, so we restart it with longer ones when
//! view after view fails among enough servers, and with the shortest once blocks come quickly again.

use std::collections::BTreeSet;
use std::time::Duration;

use gridlock_protocol::{QUORUM, WITNESSES};

use super::env::Env;
use super::epoch::leader_of;
use super::finality::Finality;
use super::progress::Progress;
use super::rollback::vote_log::VoteLog;

const MAX_FACTOR: u32 = 32;
/// So many views must have ended since the last final block before timeouts are stretched.
const FAILED_VIEWS: u64 = 2;
/// If so many final blocks in a row are from two leaders, those may be liars, and the honest ones too slow.
const BLOCKS_OF_TWO: usize = 8;
/// So many quick blocks show that the slow spell is over.
const QUICK_BLOCKS: u32 = 8;

/// The timeouts in force, as a factor by which the shortest ones are stretched.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Timeouts(u32);

impl Timeouts {
    /// Where every server starts.
    pub const SHORTEST: Self = Self(1);

    /// For a proposal. This is what a dead leader costs, until the others skip its turns.
    pub fn leader(self) -> Duration {
        Duration::from_millis(1200) * self.0
    }

    /// For a whole view. This is the most that a lying leader costs, in each of its turns.
    pub fn view(self) -> Duration {
        Duration::from_millis(1600) * self.0
    }

    /// Before a silent server's turns are skipped.
    pub fn silence(self) -> Duration {
        Duration::from_secs(3) * self.0
    }

    /// For the next final block: longer than two faulty leaders in a row can hold it up.
    fn stall(self) -> Duration {
        self.view() * 4
    }

    /// Resolves when other timeouts would serve better than these, and gives them.
    pub(super) async fn better(self, env: &Env, progress: &Progress, votes: &VoteLog) -> Self {
        let has_quorum = || env.peers.reachable().len() + 1 >= QUORUM;
        let (mut quick_blocks, mut leaders) = (0, Vec::new());
        loop {
            let (since, had_quorum) = (env.platform.now(), has_quorum());
            let view = Finality::view(&progress.finality.read());
            // Unless views go on failing, it is votes that are missing, and not time.
            let beyond = votes.last_open_view().max(view + FAILED_VIEWS);
            let views_fail = || votes.last_open_view() > beyond;
            if env.platform.within(self.stall(), progress.final_through(view + 1)).await.is_some() {
                quick_blocks += u32::from(env.platform.since(since) < Timeouts::SHORTEST.leader());
                if self != Timeouts::SHORTEST && quick_blocks >= QUICK_BLOCKS {
                    return Timeouts::SHORTEST;
                }
                leaders.push(leader_of(Finality::view(&progress.finality.read())));
                if BTreeSet::from_iter(&leaders).len() >= WITNESSES {
                    leaders.clear();
                } else if leaders.len() >= BLOCKS_OF_TWO && self.0 < MAX_FACTOR {
                    tracing::warn!(
                        factor = 2 * self.0,
                        "only two leaders succeed, so timeouts are stretched"
                    );
                    return Timeouts(2 * self.0);
                }
            } else if had_quorum && has_quorum() && views_fail() && self.0 < MAX_FACTOR {
                tracing::warn!(factor = 2 * self.0, "the log has stalled, so its timeouts are stretched");
                return Timeouts(2 * self.0);
            }
        }
    }
}
