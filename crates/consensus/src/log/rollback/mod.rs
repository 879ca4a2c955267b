//! Rollback protection: whether this server may vote.
//!
//! A server that has forgotten a vote may cast the opposite one, and with two liars that forks the log.
//! So its votes are in its [`vote_log`] before they leave it, and that log's [`counters`] are on its peers'
//! disks. At every start it asks for those. If it has no vote log, or one is beyond its own, its disk is
//! empty or old, and it only follows the log until that has readmitted it.
//!
//! That is enough. The readmission holds a fresh nonce, so the view that commits it had not ended when
//! the server went down. All forgotten votes are for that view or earlier ones, and the server votes
//! only in later ones. By the same argument, a peer that has lost a counter and recovered shows a final
//! block instead, which closes the view of that vote.

pub mod counters;
pub mod vote_log;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use gridlock_platform::disk::{Batch, Store, StoreError};
use gridlock_platform::sync::Mutex;
use gridlock_platform::sync::Watched;
use gridlock_protocol::{QUORUM, SERVERS};

use self::counters::Counters;
use self::vote_log::{Version, VoteLog, WAIVER_KEY};
use super::env::Env;
use super::messages::Counter;
use super::progress::Progress;
use super::reports::Reports;
use crate::halt::Halted;

/// Five reports include three honest ones even with two liars. But two peers may be dead, so after four
/// the fifth gets only this long. No rule can do better: see `journal/log/amnesia.md`.
const FIFTH_REPORT_GRACE: Duration = Duration::from_secs(3);
const SIXTH_REPORT_GRACE: Duration = Duration::from_millis(300);

/// Lets the server of this empty `store` vote at its next start, although it has forgotten its votes. That
/// makes it one of the two faulty servers, and is for when three disks are lost and nobody can be readmitted.
pub fn waive_readmission(store: &dyn Store) -> BoxFuture<'static, Result<(), StoreError>> {
    store.write(Batch::put(WAIVER_KEY, Bytes::new()))
}

/// How far a server has come since it started.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Standing {
    /// It is asking its peers whether its disk is current.
    Checking,
    /// Its disk is empty or old, so it does not vote.
    Following,
    /// Its disk is current, so it votes while it catches up.
    Voting,
    /// It has caught up, and the log takes its entries.
    Readmitted,
}

/// Decides at each start whether this server may vote, and stops it if it turns out to be rolled back.
pub(super) struct RollbackProtection {
    env: Arc<Env>,
    progress: Arc<Progress>,
    reports: Arc<Watched<Reports>>,
    pub counters: Arc<Counters>,
    pub vote_log: Arc<VoteLog>,
    pub standing: Watched<Standing>,
    /// The vote log that this start found, until it has been checked.
    on_disk: Mutex<Option<Version>>,
}

impl RollbackProtection {
    pub fn new(
        env: &Arc<Env>,
        progress: &Arc<Progress>,
        reports: &Arc<Watched<Reports>>,
        on_disk: Option<Version>,
    ) -> Result<Self, StoreError> {
        let counters = Arc::new(Counters::read(env)?);
        Ok(Self {
            env: env.clone(),
            progress: progress.clone(),
            reports: reports.clone(),
            vote_log: Arc::new(VoteLog::new(env, &counters)),
            counters,
            standing: Watched::new(Standing::Checking),
            on_disk: Mutex::new(on_disk),
        })
    }

    /// Whether the start is over: this server may vote, and the log has readmitted it.
    pub fn is_settled(&self) -> bool {
        *self.vote_log.may_vote.read() && *self.standing.read() == Standing::Readmitted
    }

    /// Runs `voting` from the moment that it is safe, until a peer shows a rollback. `drop_journal` is awaited
    /// only if the old votes have to be given up.
    pub async fn guard(&self, voting: impl Future<Output = ()>, drop_journal: impl Future<Output = ()>) {
        let on_disk = self.on_disk.lock().take();
        let reported = |count| self.reports.when(move |reports| reports.iter().flatten().count() >= count);
        reported(QUORUM - 1).await;
        if self.env.platform.within(FIFTH_REPORT_GRACE, reported(QUORUM)).await.is_some() {
            self.env.platform.within(SIXTH_REPORT_GRACE, reported(SERVERS - 1)).await;
        }
        let version = match on_disk
            .filter(|version| !self.shows_beyond(&self.reports.read(), version.counter))
        {
            Some(version) => {
                self.standing.update(|standing| *standing = Standing::Voting);
                version
            }
            None if self.env.store.get(WAIVER_KEY).is_ok_and(|waiver| waiver.is_some()) => self.use_waiver(),
            None => self.recover(drop_journal).await,
        };
        tokio::select! {
            biased;
            () = async {
                self.counters.have_witnessed(version.counter).await;
                futures::join!(self.vote_log.keep(version), voting);
            } => {}
            // A peer that was not heard in time knows better, or this process was itself rolled back.
            () = self.reports.when(|reports| self.shows_beyond(reports, self.counters.newest_counter().next())) => {}
        }
        self.vote_log.erase().await;
        self.env.halt.because(Halted::RolledBack);
    }

    fn shows_beyond(&self, reports: &Reports, known: Counter) -> bool {
        self.counters_beyond(reports, known).next().is_some()
    }

    fn counters_beyond(&self, reports: &Reports, known: Counter) -> impl Iterator<Item = Counter> {
        let shown = reports.iter().flatten().filter_map(|report| report.your_counter);
        shown
            .filter(move |signed| self.counters.is_ours_and_beyond(signed, known))
            .map(|signed| signed.counter)
    }

    /// Sits out until all views that this server can have voted in are over, and begins a new vote log.
    async fn recover(&self, drop_journal: impl Future<Output = ()>) -> Version {
        tracing::warn!("this disk is empty or old: following the log until it readmits this server");
        self.vote_log.erase().await;
        self.standing.update(|standing| *standing = Standing::Following);
        self.standing.when(|standing| *standing == Standing::Readmitted).await;
        drop_journal.await;
        let mut version = Version::default();
        version.counter.recovered_in_view = self.progress.position.read().tip.view;
        self.progress.final_through(version.counter.recovered_in_view).await;
        version.floor = self.progress.certificate();
        version
    }

    /// Begins a new vote log beyond all that the peers know. [`VoteLog::keep`] erases the waiver in the write that
    /// stores it, and no vote leaves before that. So a start that finds the waiver follows none that has voted by it.
    fn use_waiver(&self) -> Version {
        tracing::warn!("voting without a vote log, on the operator's word");
        self.standing.update(|standing| *standing = Standing::Voting);
        let mut version = Version::default();
        let newest = self.counters_beyond(&self.reports.read(), version.counter).max();
        version.counter = newest.unwrap_or_default().next();
        version
    }
}
