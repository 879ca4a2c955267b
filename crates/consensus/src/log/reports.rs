//! What each peer says of how far it is, and of how far this server was. Every server asks for that all the
//! time. Reports drive catching up, the choice of a snapshot, and rollback protection.

use std::time::Duration;

use bytes::Bytes;
use gridlock_platform::sync::Watched;
use gridlock_protocol::{SERVERS, ServerId};
use serde::{Deserialize, Serialize};

use super::env::Env;
use super::manifest::{KEPT, Manifest};
use super::messages::{Query, SignedCounter};
use super::progress::Progress;
use crate::peers;

const PROBE_LIMIT: Duration = Duration::from_secs(3);
const PROBE_EVERY: Duration = Duration::from_secs(1);
const PROBE_EVERY_WHILE_STARTING: Duration = Duration::from_millis(100);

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

/// Asks `peer` for its report, for ever.
pub(super) async fn probe(
    env: &Env,
    progress: &Progress,
    reports: &Watched<Reports>,
    peer: ServerId,
    is_settled: impl Fn() -> bool,
) {
    loop {
        let query = peers::Query::Log(Query::Report);
        if let Some(mut report) = env.peers.ask::<Report>(peer, &query, PROBE_LIMIT).await {
            if let Some(certificate) = &report.certificate {
                progress.hear_certificate(certificate);
            }
            report.snapshots.truncate(KEPT);
            reports.update(|reports| reports[peer.index()] = Some(report));
        }
        env.platform.sleep(if is_settled() { PROBE_EVERY } else { PROBE_EVERY_WHILE_STARTING }).await;
    }
}
