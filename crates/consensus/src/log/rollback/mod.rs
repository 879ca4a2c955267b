//! Whether this server may vote.
//!
//! A server that has forgotten a vote may cast the opposite one, and with two liars that forks the log.
//! So its votes are in its `record` before they leave it, and the record's `counters` are on its peers'
//! disks. At every start it asks for those. If it has no record, or one is beyond its own, its disk is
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
use gridlock_protocol::{QUORUM, SERVERS, ServerId};
use serde::{Deserialize, Serialize};

use self::counters::{Counter, SignedCounter};
use self::vote_log::Version;
use super::snapshot::{self, Manifest};
use super::timeouts::Timeouts;
use super::{Finality, Log, Query, Standing, simplex};
use crate::halt::Halted;
use crate::peers;
use crate::platform::Runtime;
use crate::store::{Batch, Store, StoreError};

const WAIVER_KEY: &[u8] = b"waiver";
const PROBE_LIMIT: Duration = Duration::from_secs(3);
const PROBE_EVERY: Duration = Duration::from_secs(1);
const PROBE_EVERY_WHILE_STARTING: Duration = Duration::from_millis(100);
/// Five reports include three honest ones even with two liars. But two peers may be dead, so after four
/// the fifth gets only this long. No rule can do better: see `journal/amnesia.md`.
const FIFTH_REPORT_GRACE: Duration = Duration::from_secs(3);
const SIXTH_REPORT_GRACE: Duration = Duration::from_millis(300);
/// How long to give the others to finish the views that we voted in.
const JOURNAL_GRACE: Duration = Duration::from_secs(2);
/// Lets the library's tasks end and close their files before new ones start.
const RESTART_PAUSE: Duration = Duration::from_millis(200);

/// The newest of each peer.
pub type Reports = [Option<Report>; SERVERS];

/// A peer's answer to [`Query::Report`].
#[derive(Clone, Serialize, Deserialize)]
pub struct Report {
    /// The certificate of the newest final block that it knows.
    pub certificate: Option<Bytes>,
    /// The asker's newest counter that is on its disk.
    pub your_counter: Option<SignedCounter>,
    /// The snapshots that it can serve.
    pub snapshots: Vec<Manifest>,
}

/// Lets the server of this empty `store` vote at its next start, although it has forgotten its votes. That
/// makes it one of the two faulty servers, and is for when three disks are lost and nobody can be readmitted.
pub fn waive_readmission(store: &dyn Store) -> BoxFuture<'static, Result<(), StoreError>> {
    store.write(Batch::put(WAIVER_KEY, Bytes::new()))
}

impl Log {
    /// Asks `peer` for its report, for ever.
    pub(crate) async fn probe(&self, peer: ServerId) {
        loop {
            let query = peers::Query::Log(Query::Report);
            if let Some(mut report) = self.peers.ask::<Report>(peer, &query, PROBE_LIMIT).await {
                if let Some(certificate) = &report.certificate {
                    self.hear_certificate(certificate);
                }
                report.snapshots.truncate(snapshot::KEPT);
                self.reports.update(|reports| reports[peer.index()] = Some(report));
            }
            let is_settled = *self.may_vote.read() && *self.standing.read() == Standing::Readmitted;
            self.platform.sleep(if is_settled { PROBE_EVERY } else { PROBE_EVERY_WHILE_STARTING }).await;
        }
    }

    /// Answers [`Query::Report`].
    pub(crate) fn report_to(&self, peer: ServerId) -> Report {
        let certificate = self.finality.read().as_ref().map(|finality| finality.certificate.clone());
        Report {
            certificate,
            your_counter: self.stored_counter(peer),
            snapshots: self.snapshots.lock().clone(),
        }
    }

    /// Votes, from the moment that it is safe. `on_disk` is the record that this start found.
    pub(crate) async fn vote(self: Arc<Self>, on_disk: Option<Version>, runtime: impl Runtime) {
        let reported = |count| self.reports.when(move |reports| reports.iter().flatten().count() >= count);
        reported(QUORUM - 1).await;
        if self.platform.within(FIFTH_REPORT_GRACE, reported(QUORUM)).await.is_some() {
            self.platform.within(SIXTH_REPORT_GRACE, reported(SERVERS - 1)).await;
        }
        let record = match on_disk.filter(|record| !self.shows_beyond(&self.reports.read(), record.counter)) {
            Some(record) => {
                self.standing.update(|standing| *standing = Standing::Voting);
                record
            }
            None if self.store.get(WAIVER_KEY).is_ok_and(|waiver| waiver.is_some()) => {
                self.use_waiver().await
            }
            None => self.recover(&runtime).await,
        };
        tokio::select! {
            biased;
            () = async {
                self.have_witnessed(record.counter).await;
                futures::join!(self.keep_record(record), self.drive_library(&runtime));
            } => {}
            // A peer that was not heard in time knows better, or this process was itself rolled back.
            () = self.reports.when(|reports| self.shows_beyond(reports, self.newest_counter().next())) => {}
        }
        self.erase_record().await;
        self.halt.because(Halted::RolledBack);
    }

    fn shows_beyond(&self, reports: &Reports, known: Counter) -> bool {
        self.counters_beyond(reports, known).next().is_some()
    }

    fn counters_beyond(&self, reports: &Reports, known: Counter) -> impl Iterator<Item = Counter> {
        let shown = reports.iter().flatten().filter_map(|report| report.your_counter);
        shown.filter(move |signed| self.is_ours_and_beyond(signed, known)).map(|signed| signed.counter)
    }

    /// Sits out until all views that this server can have voted in are over, and begins a new record.
    async fn recover(&self, runtime: &impl Runtime) -> Version {
        tracing::warn!("this disk is empty or old: following the log until it readmits this server");
        self.erase_record().await;
        self.standing.update(|standing| *standing = Standing::Following);
        self.standing.when(|standing| *standing == Standing::Readmitted).await;
        self.halt.unless(simplex::drop_journal(runtime, &self.journal).await).await;
        let mut record = Version::default();
        record.counter.recovered_in_view = self.position.read().tip.view;
        self.final_through(record.counter.recovered_in_view).await;
        record.floor = self.finality.read().as_ref().map(|finality| finality.certificate.clone());
        record
    }

    /// Begins a new record beyond all that the peers know, once.
    async fn use_waiver(&self) -> Version {
        tracing::warn!("voting without a record, on the operator's word");
        self.sync(Batch::remove([WAIVER_KEY.into()])).await;
        self.standing.update(|standing| *standing = Standing::Voting);
        let mut record = Version::default();
        let newest = self.counters_beyond(&self.reports.read(), record.counter).max();
        record.counter = newest.unwrap_or_default().next();
        record
    }

    /// Runs the consensus library, and starts it again whenever it fails or needs other timeouts. If it was the
    /// disk that failed, the server stops.
    async fn drive_library(self: &Arc<Self>, runtime: &impl Runtime) {
        self.may_vote.when(|may_vote| *may_vote).await;
        let mut timeouts = Timeouts::SHORTEST;
        loop {
            let last = self.last_open_view();
            // The library's journal matters only in views that are still open. If the others can finish
            // those without us, we need not read it. If they cannot, as when all restart, we must.
            if !simplex::has_journal(runtime, &self.journal).await {
                self.final_through(last).await;
            }
            if self.platform.within(JOURNAL_GRACE, self.final_through(last)).await.is_some() {
                self.halt.unless(simplex::drop_journal(runtime, &self.journal).await).await;
            }
            match simplex::vote(self, runtime, timeouts, self.better_timeouts(timeouts)).await {
                Some(better) => timeouts = better,
                None => {
                    self.halt.unless(simplex::check_journal_disk(runtime, &self.journal).await).await;
                    tracing::error!(
                        "the journal of votes failed or is old, and is dropped once the others move on"
                    )
                }
            }
            self.platform.sleep(RESTART_PAUSE).await;
        }
    }

    /// Waits until a block of `view` or a later one is known to be final.
    pub(crate) async fn final_through(&self, view: u64) {
        self.finality.when(|newest| Finality::view(newest) >= view).await;
    }
}
