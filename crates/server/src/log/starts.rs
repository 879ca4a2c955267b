//! Counting a server's starts where it cannot roll the count back: on its peers' disks.
//!
//! A server votes only once four peers have synced its signed count, and at its next start it hears from
//! four. Those two groups share two servers, of which one is honest if this one is faulty. So a copy of a
//! disk is always noticed if the server has started and voted since. The idea is ROTE's (Matetic et al.,
//! 2017), which does this for every write.

use gridlock_charter::{QUORUM, SERVERS, ServerId, Signable, Signature, decode, encode};
use serde::{Deserialize, Serialize};

use super::Log;
use super::amnesia::Report;
use crate::store::Batch;

const KEY_PREFIX: &[u8] = b"start-";

/// Orders one server's starts.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Start {
    /// The view in which it last recovered from amnesia, which spares it knowing the count before that.
    pub recovered_in_view: u64,
    /// Starts since then.
    pub count: u64,
}

impl Signable for Start {
    const NAMESPACE: &'static str = "gridlock v1 start";
}

/// A start, signed by its server.
pub type SignedStart = (Start, Signature);

/// The latest start of each server that this one has heard of since its own.
pub type Starts = [Option<SignedStart>; SERVERS];

fn key(server: ServerId) -> Vec<u8> {
    [KEY_PREFIX, &[server.get()]].concat()
}

impl Log {
    /// The latest start of `server` that is on this disk.
    pub(super) fn stored_start(&self, server: ServerId) -> Option<SignedStart> {
        decode(&self.store.get(&key(server)).ok()??).ok()
    }

    /// This server's last start, by its own disk.
    pub(super) fn last_start(&self) -> Start {
        self.stored_start(self.me).map(|(start, _)| start).unwrap_or_default()
    }

    /// The same by its peers' reports. Only our own signature counts, so no liar can raise it.
    pub(super) fn last_witnessed_start(&self) -> Start {
        let reports = self.reports.read();
        let shown = reports.iter().flatten().filter_map(|report| report.your_start);
        shown
            .filter(|signed| self.is_signed_by(self.me, signed))
            .map(|(start, _)| start)
            .max()
            .unwrap_or_default()
    }

    /// Returns once `start` is on this server's disk, and after that on four others.
    pub(super) async fn register(&self, start: Start) {
        let signed = (start, self.key.sign(self.charter.id(), &start));
        self.halt.unless(self.store.write(Batch::put(key(self.me), encode(&signed).into())).await).await;
        self.starts.lock()[self.me.index()] = Some(signed);
        let enough = |reports: &[Option<Report>; SERVERS]| {
            reports.iter().flatten().filter(|report| report.your_start == Some(signed)).count() >= QUORUM - 1
        };
        self.reports.when(enough).await;
    }

    /// Stores a peer's start if it is news. The peer sees it in our reports once it is synced.
    pub(super) fn witness_start(&self, peer: ServerId, signed: SignedStart) {
        let mut starts = self.starts.lock();
        let known = starts[peer.index()].or_else(|| self.stored_start(peer));
        if known.is_none_or(|(known, _)| known < signed.0) && self.is_signed_by(peer, &signed) {
            starts[peer.index()] = Some(signed);
            drop(self.store.write(Batch::put(key(peer), encode(&signed).into())));
        }
    }

    fn is_signed_by(&self, server: ServerId, (start, signature): &SignedStart) -> bool {
        self.charter.operator(server).key.verify(self.charter.id(), start, signature).is_ok()
    }
}
