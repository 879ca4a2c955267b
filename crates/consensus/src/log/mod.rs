//! The log: one order of signed entries on which all honest servers agree, whatever two others do.
//!
//! An entry goes through `queue` (to every leader), `blocks` (proposed, checked, stored), `simplex`
//! (agreed) and `follow` (applied to the [`Machine`]). `snapshot` bounds the history, `record`,
//! `counters` and `amnesia` keep a server from contradicting its votes, whatever happens to its disk, and
//! `timeouts` and `leaders` say how long it waits for a leader. Nothing here knows what entries mean.
//! `docs/resources/log.md` lists what a peer can make the log spend.

pub mod blocks;
pub mod entry;
mod follow;
pub mod leaders;
pub mod mempool;
mod messages;
pub mod rollback;
pub mod simplex;
pub mod snapshot;
pub mod timeouts;

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, join, join_all};
use gridlock_protocol::{Charter, DecodeError, Digest, SERVERS, SecretKey, ServerId, decode};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

pub use self::blocks::BLOCKS_AN_ANSWER;
use self::blocks::BlockId;
use self::entry::Cursors;
pub use self::entry::MAX_PAYLOAD_BYTES;
pub use self::mempool::Ticket;
pub use self::messages::{Gossip, Query};
pub use self::rollback::Report;
pub use self::rollback::vote_log::found;
pub use self::rollback::waive_readmission;
use crate::allowance::Allowances;
use crate::halt::Halt;
use crate::peers::Peers;
use crate::platform::{Platform, Runtime};
use crate::store::{Batch, Store, StoreError};
use crate::watched::Watched;

const FINALITY_KEY: &[u8] = b"finality";

/// What the log drives. It must be deterministic, and take any payload without failing.
pub trait Machine: Send + Sync {
    /// `author` said `payload`.
    fn apply(&self, author: ServerId, payload: &[u8]);
    /// `server` has started anew, and may have lost anything.
    fn readmit(&self, server: ServerId);
    /// All of its state.
    fn snapshot(&self) -> Vec<u8>;
    /// Replaces all of its state.
    fn restore(&self, snapshot: &[u8]) -> Result<(), DecodeError>;
}

/// How far a server has come since it started.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    /// It is asking its peers whether its disk is current.
    Checking,
    /// Its disk is empty or old, so it does not vote.
    Following,
    /// Its disk is current, so it votes while it catches up.
    Voting,
    /// It has caught up, and the log takes its entries.
    Readmitted,
}

/// How much of the log has been applied. The same on all servers after the same block.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    /// The last block applied.
    pub tip: BlockId,
    /// How many blocks have been applied.
    pub height: u64,
    /// How far each author has come.
    pub cursors: Cursors,
    /// By how much the log grows until the next snapshot.
    pub bytes_to_snapshot: u64,
}

/// A final block, and the five votes that prove it.
#[derive(Clone)]
pub struct Finality {
    /// The block.
    pub block: BlockId,
    /// The votes, as the library encodes them.
    pub certificate: Bytes,
}

impl Finality {
    /// Before the first final block, that is view 0.
    fn view(newest: &Option<Self>) -> u64 {
        newest.as_ref().map_or(0, |finality| finality.block.view)
    }
}

/// The consensus library on one runtime, with the runtime's type erased. The library's generic code is
/// large, and is compiled only in the crate that calls [`Engine::new`].
pub struct Engine(Box<dyn FnOnce(Arc<Log>) -> BoxFuture<'static, ()> + Send>);

impl Engine {
    /// The library's tasks and its journal will be `runtime`'s.
    pub fn new(runtime: impl Runtime) -> Self {
        Self(Box::new(|log| {
            let on_disk = log.record_at_start.lock().take();
            log.vote(on_disk, runtime).boxed()
        }))
    }
}

/// What a [`Log`] is made of.
pub struct Parts {
    /// The cooperative.
    pub charter: Arc<Charter>,
    /// Which of the seven this is.
    pub me: ServerId,
    /// The key that the charter lists for it.
    pub key: SecretKey,
    /// Time, tasks and randomness.
    pub platform: Platform,
    /// The other six.
    pub peers: Arc<Peers>,
    /// Where blocks, snapshots and votes are kept.
    pub store: Arc<dyn Store>,
    /// What the entries are applied to.
    pub machine: Arc<dyn Machine>,
    /// Stops the server.
    pub halt: Halt,
    /// The part of the runtime's storage in which the consensus library keeps this server's votes.
    pub journal: String,
    /// The least that the log grows between two snapshots. All seven must agree on it.
    pub snapshot_every_bytes: u64,
}

/// One server's end of the log.
pub struct Log {
    /// The cooperative.
    pub charter: Arc<Charter>,
    /// Which of the seven this is.
    pub me: ServerId,
    key: SecretKey,
    keys: simplex::Keys,
    /// Time, tasks and randomness.
    pub platform: Platform,
    /// The other six.
    pub peers: Arc<Peers>,
    store: Arc<dyn Store>,
    machine: Arc<dyn Machine>,
    halt: Halt,
    journal: String,
    snapshot_every_bytes: u64,

    standing: Watched<Standing>,
    /// How much has been applied.
    pub position: Watched<Position>,
    moved_at: Mutex<SystemTime>,
    finality: Watched<Option<Finality>>,
    outbox: Mutex<mempool::Outbox>,
    /// The entries that this server would propose.
    pub mempool: Watched<mempool::Mempool>,
    recent: Watched<blocks::Recent>,
    /// What is left to each server, for its entries in our blocks.
    as_author: Allowances,
    /// For its blocks.
    as_leader: Allowances,
    /// Whose turns this server skips.
    pub leaders: Mutex<leaders::Leaders>,
    inboxes: simplex::Inboxes,
    snapshots: Mutex<Vec<snapshot::Manifest>>,
    storing_snapshot: tokio::sync::Mutex<()>,
    reports: Watched<rollback::Reports>,
    /// The record that was on the disk, until voting begins.
    record_at_start: Mutex<Option<rollback::vote_log::Version>>,
    draft: Watched<rollback::vote_log::Draft>,
    witnesses: Watched<rollback::counters::Witnesses>,
    /// Each peer's newest counter that waits to be synced here.
    to_witness: [Watched<Option<rollback::counters::SignedCounter>>; SERVERS],
    /// Whether all checks at the start are over.
    may_vote: Watched<bool>,
}

impl Log {
    /// Restores the machine from the newest snapshot. The blocks since are applied once the tasks run.
    pub fn open(parts: Parts) -> Result<Arc<Self>, StoreError> {
        let Parts { charter, me, key, platform, peers, store, machine, halt, journal, snapshot_every_bytes } =
            parts;
        // Damage is best found now, while the store can still be swapped for an empty one.
        store.keys(&[])?.iter().try_for_each(|key| store.get(key).map(drop))?;
        let record = rollback::vote_log::Version::read(&*store)?;
        let floor = record.as_ref().and_then(|record| record.floor.clone());
        let log = Self {
            keys: simplex::Keys::new(&charter, &key),
            standing: Watched::new(Standing::Checking),
            position: Watched::new(Position {
                tip: Self::genesis(&charter),
                height: 0,
                cursors: Cursors::default(),
                bytes_to_snapshot: snapshot_every_bytes,
            }),
            moved_at: Mutex::new(platform.now()),
            finality: Watched::default(),
            outbox: Mutex::default(),
            mempool: Watched::default(),
            recent: Watched::default(),
            as_author: Allowances::new(blocks::AUTHOR_RATE, &platform),
            as_leader: Allowances::new(blocks::LEADER_RATE, &platform),
            leaders: Mutex::new(leaders::Leaders::new(me, timeouts::Timeouts::SHORTEST)),
            inboxes: simplex::Inboxes::default(),
            snapshots: Mutex::default(),
            storing_snapshot: tokio::sync::Mutex::default(),
            reports: Watched::default(),
            record_at_start: Mutex::new(record),
            draft: Watched::default(),
            witnesses: Watched::default(),
            to_witness: Default::default(),
            may_vote: Watched::default(),
            charter,
            me,
            key,
            platform,
            peers,
            store,
            machine,
            halt,
            journal,
            snapshot_every_bytes,
        };
        log.load_snapshot()?;
        let applied = log.store.get(FINALITY_KEY)?.and_then(|bytes| decode(&bytes).ok());
        floor.iter().chain(&applied).for_each(|certificate| log.hear_certificate(certificate));
        Ok(Arc::new(log))
    }

    /// The tasks that keep the log going, by name. None of them ends.
    pub fn tasks(self: &Arc<Self>, engine: Engine) -> Vec<(&'static str, BoxFuture<'static, ()>)> {
        let (prober, author) = (self.clone(), self.clone());
        let probe = async move {
            let attend = |peer| join(prober.probe(peer), prober.witness(peer));
            join_all(prober.peers.all().map(attend)).await;
        };
        let send = async move {
            author.standing.when(|standing| *standing != Standing::Checking).await;
            let incarnation = author.be_readmitted().await;
            tracing::info!(
                incarnation = incarnation.number,
                height = author.height(),
                "the log has readmitted this server"
            );
            author.standing.update(|standing| *standing = Standing::Readmitted);
            author.keep_sending(incarnation).await;
        };
        vec![
            ("probe", probe.boxed()),
            ("follow", self.clone().follow().boxed()),
            ("send", send.boxed()),
            ("vote", engine.0(self.clone())),
        ]
    }

    /// Waits until this server has caught up, the log takes its entries, and its disk says that it may
    /// vote. Without the last, a crash would turn a server that passes for recovered back into a faulty one.
    pub async fn readmitted(&self) {
        self.standing.when(|standing| *standing == Standing::Readmitted).await;
        self.may_vote.when(|may_vote| *may_vote).await;
    }

    /// How many blocks have been applied.
    pub fn height(&self) -> u64 {
        self.position.read().height
    }

    /// Waits until a further block has been applied.
    pub async fn next_block(&self) {
        let height = self.height();
        self.position.when(|position| position.height > height).await;
    }

    /// For how long no block has been applied. Even an idle log adds several a second.
    pub fn stalled_for(&self) -> Duration {
        self.platform.since(*self.moved_at.lock())
    }

    /// Returns once `batch` is on the disk. If the write fails, the server stops and this never returns.
    async fn sync(&self, batch: Batch) {
        self.halt.unless(self.store.write(batch).await).await;
    }

    fn genesis(charter: &Charter) -> BlockId {
        BlockId { view: 0, digest: Digest(charter.id().0) }
    }

    fn hear_certificate(&self, certificate: &Bytes) {
        let known_view = Finality::view(&self.finality.read());
        if let Some(finality) = self.keys.finality(certificate, known_view, &self.platform) {
            self.learn(finality);
        }
    }

    /// Takes a block as final. The caller has checked its certificate.
    pub fn learn(&self, finality: Finality) {
        self.finality.update(|known| {
            if Finality::view(known) < finality.block.view {
                *known = Some(finality);
            }
        });
    }

    fn move_to(&self, position: Position) {
        *self.moved_at.lock() = self.platform.now();
        self.position.update(|current| *current = position);
        self.mempool.update(|mempool| mempool.trim(&position.cursors));
        self.recent.update(|recent| recent.trim(position.tip.view));
    }
}
