//! Whether this server may vote.
//!
//! A server that has forgotten a vote may cast the opposite one, and with two liars that forks the
//! log. So before anything about a view leaves a server, it writes that view to its disk: its *mark*.
//! Peers keep the last signed vote that they saw from it. At every start it asks for those, and if it
//! has no mark, or a vote lies beyond the mark, its disk is empty or old. The same goes if they know of
//! a later start than it does: see `starts`. It then only follows the log until that has readmitted it.
//!
//! That is enough. The readmission holds a fresh nonce, so the view that commits it had not ended when
//! the server went down. All forgotten votes are for that view or earlier ones, and the server votes
//! only in later ones.

use std::sync::Arc;

use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use gridlock_charter::{QUORUM, ServerId, decode, encode};
use serde::{Deserialize, Serialize};

use super::patience::Patience;
use super::snapshot::{self, Manifest};
use super::starts::{SignedStart, Start};
use super::{Finality, Log, Query, Standing, simplex};
use crate::peers;
use crate::platform::Runtime;
use crate::store::{Batch, Store, StoreError};

const MARK_KEY: &[u8] = b"mark";
const PROBE_LIMIT: Duration = Duration::from_secs(3);
const PROBE_EVERY: Duration = Duration::from_secs(1);
const PROBE_EVERY_WHILE_STARTING: Duration = Duration::from_millis(100);
/// After four peers have reported, how long to wait for the other two.
const LAST_REPORTS_GRACE: Duration = Duration::from_millis(300);
/// How long to give the others to finish the views that we voted in.
const JOURNAL_GRACE: Duration = Duration::from_secs(2);
/// Lets the library's tasks end and close their files before new ones start.
const RESTART_PAUSE: Duration = Duration::from_millis(200);

/// A peer's answer to [`Query::Report`].
#[derive(Clone, Serialize, Deserialize)]
pub struct Report {
    /// The certificate of the newest final block that it knows.
    pub certificate: Option<Bytes>,
    /// The last vote that it has seen from the asker.
    pub your_vote: Option<Bytes>,
    /// The asker's latest start that is on its disk.
    pub your_start: Option<SignedStart>,
    /// The snapshots that it can serve.
    pub snapshots: Vec<Manifest>,
}

/// Marks `store` as that of a server that has never voted. Only the founding may do this.
pub fn found(store: &dyn Store) -> BoxFuture<'static, Result<(), StoreError>> {
    store.write(Batch::put(MARK_KEY, encode(&0u64).into()))
}

impl Log {
    /// Asks `peer` for its report, for ever.
    pub(super) async fn probe(&self, peer: ServerId) {
        loop {
            let query = peers::Query::Log(Query::Report { start: self.starts.lock()[self.me.index()] });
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
    pub(super) fn report_to(&self, peer: ServerId, start: Option<SignedStart>) -> Report {
        if let Some(start) = start {
            self.witness_start(peer, start);
        }
        let certificate = self.finality.read().as_ref().map(|finality| finality.certificate.clone());
        let your_vote = self.witnessed.lock()[peer.index()].as_ref().map(|(_, vote)| vote.clone());
        Report {
            certificate,
            your_vote,
            your_start: self.stored_start(peer),
            snapshots: self.snapshots.lock().clone(),
        }
    }

    /// Votes, from the moment that it is safe.
    pub(super) async fn vote(self: Arc<Self>, runtime: impl Runtime) {
        self.reports.when(|reports| reports.iter().flatten().count() >= QUORUM - 1).await;
        let all_six =
            self.reports.when(|reports| reports.iter().flatten().count() == self.peers.all().count());
        self.platform.within(LAST_REPORTS_GRACE, all_six).await;

        let last = self.last_start();
        if self.mark().is_none_or(|mark| mark < self.last_witnessed_view())
            || last < self.last_witnessed_start()
        {
            tracing::warn!("this disk is empty or old: following the log until it readmits this server");
            // Gone for good, in case we restart among peers that have not seen the vote.
            self.halt.unless(self.store.write(Batch::remove([MARK_KEY.into()])).await).await;
            self.standing.update(|standing| *standing = Standing::Following);
            self.standing.when(|standing| *standing == Standing::Readmitted).await;
            let tip = self.position.read().tip;
            self.halt.unless(simplex::drop_journal(&runtime, &self.journal).await).await;
            self.register(Start { recovered_in_view: tip.view, count: 0 }).await;
            self.raise_mark(tip.view).await;
        } else {
            self.standing.update(|standing| *standing = Standing::Voting);
            self.register(Start { count: last.count + 1, ..last }).await;
        }
        self.may_vote.update(|may_vote| *may_vote = true);

        let mut patience = Patience::LEAST;
        loop {
            let Some(mark) = self.mark() else {
                return self.halt.because(StoreError::Damaged("the record of votes is gone".into()));
            };
            // The journal of our votes matters only in views that are still open. If the others can
            // finish those without us, we need not trust it. If they cannot, as when all restart, we must.
            if !simplex::has_journal(&runtime, &self.journal).await {
                self.final_through(mark).await;
            }
            if self.platform.within(JOURNAL_GRACE, self.final_through(mark)).await.is_some() {
                self.halt.unless(simplex::drop_journal(&runtime, &self.journal).await).await;
            }
            match simplex::vote(&self, &runtime, mark, patience, self.better_patience(patience)).await {
                Some(better) => patience = better,
                None => {
                    tracing::error!("the journal of votes failed, and is dropped once the others move on")
                }
            }
            self.platform.sleep(RESTART_PAUSE).await;
        }
    }

    fn mark(&self) -> Option<u64> {
        decode(&self.store.get(MARK_KEY).ok()??).ok()
    }

    /// Returns once the disk says that this server may have spoken about `view`.
    pub(super) async fn raise_mark(&self, view: u64) {
        self.halt.unless(self.store.write(Batch::put(MARK_KEY, encode(&view).into())).await).await;
    }

    /// Only our own signature counts here, so no liar can make us sit out.
    fn last_witnessed_view(&self) -> u64 {
        let reports = self.reports.read();
        let votes = reports.iter().flatten().filter_map(|report| report.your_vote.as_ref());
        votes.filter_map(|vote| self.keys.view_of_own_vote(vote, &self.platform)).max().unwrap_or(0)
    }

    pub(super) async fn final_through(&self, view: u64) {
        self.finality.when(|newest| Finality::view(newest) >= view).await;
    }
}
