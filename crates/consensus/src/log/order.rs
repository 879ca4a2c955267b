//! Ordering a snapshot.
//!
//! Slow disks skip snapshots, so while liars grow the log no three peers may ever list the same. A server that is far
//! behind therefore names a coming view. Each peer stores and holds its first snapshot from there on.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures::FutureExt;
use futures::future::{RemoteHandle, join_all};
use gridlock_platform::sync::Watched;
use gridlock_protocol::{SERVERS, ServerId, WITNESSES};

use super::env::Env;
use super::manifest::Manifest;
use super::messages::Query;
use crate::peers;

/// So that the order reaches the peers before they have applied its view.
const VIEWS_AHEAD: u64 = 2 * SERVERS as u64;
const ASK_EVERY: Duration = Duration::from_secs(1);
const ANSWER_LIMIT: Duration = Duration::from_secs(3);
/// Peers may have missed an order, or forgotten it in a restart. A disk that keeps up with the liars' junk at all
/// stores four snapshots of 1.5 GB in this time: one under way, one for each liar, and ours.
const LAPSE: Duration = Duration::from_secs(600);

/// What each peer says that it holds for us.
type Answers = [Option<Manifest>; SERVERS];

/// It stands until it is dropped.
pub(super) struct Order {
    placed_at: SystemTime,
    answers: Arc<Watched<Answers>>,
    _asking: RemoteHandle<()>,
}

impl Order {
    /// Orders the first snapshot that comes well after `final_view`.
    pub fn place(env: &Arc<Env>, final_view: u64) -> Self {
        let answers = Arc::<Watched<Answers>>::default();
        let ask = |peer| keep_asking(env.clone(), peer, final_view + VIEWS_AHEAD, answers.clone());
        let (asking, _asking) = join_all(env.peers.all().map(ask)).map(drop).remote_handle();
        drop(env.platform.spawn(asking));
        Self { placed_at: env.platform.now(), answers, _asking }
    }

    /// The snapshot, once three peers hold it. So it is right, and an honest one can serve it.
    pub fn delivered(&self) -> Option<Manifest> {
        agreed(&self.answers.read())
    }

    /// Waits for that.
    pub async fn delivery(&self) {
        self.answers.until(agreed).await;
    }

    pub fn has_lapsed(&self, now: SystemTime) -> bool {
        now >= self.placed_at + LAPSE
    }
}

fn agreed(answers: &Answers) -> Option<Manifest> {
    let held = || answers.iter().flatten();
    held().find(|&manifest| held().filter(|&other| other == manifest).count() >= WITNESSES).cloned()
}

async fn keep_asking(env: Arc<Env>, peer: ServerId, from_view: u64, answers: Arc<Watched<Answers>>) {
    let query = peers::Query::Log(Query::Order { from_view });
    loop {
        if let Some(answer) = env.peers.ask(peer, &query, ANSWER_LIMIT).await {
            answers.update(|answers| answers[peer.index()] = answer);
        }
        env.platform.sleep(ASK_EVERY).await;
    }
}
