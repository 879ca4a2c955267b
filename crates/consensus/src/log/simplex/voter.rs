//! What the library's callbacks share.

use std::sync::Arc;

use gridlock_protocol::ServerId;

use super::inboxes::Inboxes;
use super::muted::Muted;
use crate::log::blocks::BlockStore;
use crate::log::env::Env;
use crate::log::epoch;
use crate::log::finality::Finality;
use crate::log::pacemaker::Pacemaker;
use crate::log::progress::Progress;
use crate::log::proposals::Proposals;
use crate::log::rollback::vote_log::VoteLog;

/// This server's part in agreeing on blocks: all that the library calls back into.
pub struct Voter {
    pub(super) env: Arc<Env>,
    pub(super) progress: Arc<Progress>,
    pub(super) blocks: Arc<BlockStore>,
    /// Makes and checks blocks.
    pub proposals: Proposals,
    pub(in crate::log) pacemaker: Pacemaker,
    pub(super) vote_log: Arc<VoteLog>,
    /// The part of the runtime's storage in which the library keeps this server's votes.
    pub(super) journal: String,
    /// Those in which it did in earlier epochs.
    pub(super) former_journals: Vec<String>,
    pub(in crate::log) inboxes: Inboxes,
}

impl Voter {
    pub(in crate::log) fn new(
        env: &Arc<Env>,
        progress: &Arc<Progress>,
        blocks: &Arc<BlockStore>,
        proposals: Proposals,
        pacemaker: Pacemaker,
        vote_log: &Arc<VoteLog>,
        journal: String,
    ) -> Self {
        Self {
            env: env.clone(),
            progress: progress.clone(),
            blocks: blocks.clone(),
            proposals,
            pacemaker,
            vote_log: vote_log.clone(),
            journal: epoch::journal_of_epoch(&journal, env.charter.epoch()),
            former_journals: (0..env.charter.epoch())
                .map(|former| epoch::journal_of_epoch(&journal, former))
                .collect(),
            inboxes: Inboxes::new(Muted::new(&env.platform, progress.keys.servers.clone())),
        }
    }

    /// Starts a new version of the vote log after the newest final block, and gives that block.
    pub(super) fn raise_floor(&self) -> Option<Finality> {
        let newest = self.progress.finality.read().clone();
        newest.iter().for_each(|newest| self.vote_log.close_views(newest));
        self.vote_log.reopen();
        newest
    }

    /// Whether `server` has lately broken the rules of the log.
    pub fn is_muted(&self, server: ServerId) -> bool {
        self.inboxes.muted.contains(server)
    }
}
