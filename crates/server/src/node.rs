//! One server, apart from its sockets, its files and its part in a run's computation.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{self, BoxFuture, select_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use gridlock_book::FirmTag;
use gridlock_platform::network::Transport;
use gridlock_platform::sync::Mutex;
use gridlock_protocol::{
    Charter, Digest, Invalid, PublicKey, QUORUM, Refusal, RestorePoint, RunId, SecretKey, ServerId,
    Signature, encode,
};

use crate::amendments::Amendments;
use crate::books::Books;
use crate::circuits::Circuits;
use crate::rate_limit::RateLimits;
use crate::replica::Replica;
use crate::store::{Store, StoreError};
use gridlock_consensus::halt::{Halt, Halted};
use gridlock_consensus::log::{self, Engine, Log, Ticket};
use gridlock_consensus::peers::{Peers, Query};
use gridlock_platform::Platform;
use gridlock_rules::state::Command;

/// A server that has got no vote out for this long is paused.
pub(crate) const SILENCE: Duration = Duration::from_secs(10);
const PEER_TIMEOUT: Duration = Duration::from_secs(3);

/// Named tasks that are meant to run for ever.
pub type Tasks = Vec<(&'static str, BoxFuture<'static, ()>)>;

/// What a [`Node`] is made of.
pub struct Parts {
    /// The cooperative.
    pub charter: Arc<Charter>,
    /// Which of the seven this is.
    pub me: ServerId,
    /// The key that the charter lists for it.
    pub key: SecretKey,
    /// Time, tasks and randomness.
    pub platform: Platform,
    /// The way to the other six.
    pub transport: Arc<dyn Transport<ServerId>>,
    /// For the log. It is apart from the books, so that votes do not queue behind those.
    pub log_store: Arc<dyn Store>,
    /// For the books.
    pub book_store: Arc<dyn Store>,
    /// The part of the runtime's storage in which the consensus library keeps this server's votes.
    pub journal: String,
    /// The least that the log grows between two snapshots. All seven must agree on it.
    pub snapshot_every_bytes: u64,
}

/// What all parts of a server share.
pub struct Core {
    /// The charter at this start, for its id, keys and addresses. For other terms see [`Self::enacted`].
    pub charter: Arc<Charter>,
    /// Which of the seven this is.
    pub me: ServerId,
    /// The key that the charter lists for it.
    pub key: SecretKey,
    /// Time, tasks and randomness.
    pub platform: Platform,
    /// The other six.
    pub peers: Arc<Peers>,
    /// Its copy of the replicated state.
    pub replica: Arc<Replica>,
    /// Its end of the log.
    pub log: Arc<Log>,
    /// Stops the server.
    pub halt: Halt,
    /// What each firm may still ask for.
    pub rate_limits: RateLimits,
}

impl Core {
    /// The charter as the replicated state has amended it. The two match while the state's lock is held.
    pub fn enacted(&self) -> Arc<Charter> {
        self.replica.charter.read().clone()
    }

    /// Waits until another run is published, when a server has least to do, or for a day and a half at most.
    pub(crate) async fn after_the_next_run(&self) {
        let last = self.replica.runs.read().published().keys().next_back().copied();
        let published = self.replica.runs.when(|runs| runs.published().keys().next_back().copied() > last);
        self.platform.within(Duration::from_hours(36), published).await;
    }

    /// Has `verify` check a signature against a firm's key, and gives that key's generation. A stranger gets the same
    /// refusal after the same work, whether or not the firm is enrolled.
    pub fn authenticate(
        &self,
        firm: FirmTag,
        verify: impl FnOnce(&PublicKey) -> Result<(), Invalid>,
    ) -> Result<u32, Refusal> {
        let enrolled =
            self.replica.state.read().firm(firm).ok().map(|firm| (firm.member.key, firm.generation));
        let is_signed = verify(&enrolled.map_or(self.charter.operator(self.me).key, |(key, _)| key)).is_ok();
        enrolled.filter(|_| is_signed).map(|(_, generation)| generation).ok_or(Refusal::UnknownFirm)
    }

    /// Whether the state has replaced an operator whom this process still takes for a peer.
    pub fn has_a_former_peer(&self) -> bool {
        self.enacted().epoch() > self.charter.epoch()
    }

    /// Puts a command into the log, sooner or later. See [`Log::submit`].
    pub fn submit(&self, command: &Command) -> Option<Ticket> {
        self.log.submit(encode(command).into())
    }

    /// Lets the peers compare their states with this server's.
    async fn log_fingerprints(self: Arc<Self>) {
        loop {
            self.log.next_block().await;
            let unlogged = self.replica.fingerprints.lock().unlogged(self.me);
            let Some((run, hash)) = unlogged else { continue };
            let hash = self.platform.aside(move || *hash).await;
            if let Some(ticket) = self.submit(&Command::Fingerprint(run, hash)) {
                self.log.applied(ticket).await;
            }
        }
    }

    /// Tells the log by when this server had seen books get their fifth attestations.
    async fn log_sightings(self: Arc<Self>) {
        loop {
            // The clock is read after the state.
            let due =
                self.replica.state.read().sighting_due(&self.enacted(), self.me, self.platform.unix_ms());
            let ticket = due.and_then(|sighting| self.submit(&Command::Sighted(sighting)));
            self.log.next_block().await;
            if let Some(ticket) = ticket {
                self.log.applied(ticket).await;
            }
        }
    }

    /// Tells the log when the cutoff has passed by this machine's clock, and takes that back if the clock does.
    /// The clock is read only as a block is applied, so no reading waits out a stall of the log.
    async fn keep_time(self: Arc<Self>) {
        loop {
            self.log.next_block().await;
            let now_ms = self.platform.unix_ms();
            let is_wanted = self.replica.state.read().wants_reading(&self.enacted(), self.me, now_ms);
            if is_wanted && let Some(ticket) = self.submit(&Command::Clock(now_ms)) {
                self.log.applied(ticket).await;
            }
        }
    }
}

/// Which store could not be opened.
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    /// The log's.
    #[error("the log: {0}")]
    Log(StoreError),
    /// The books'.
    #[error("the books: {0}")]
    Books(StoreError),
}

/// A restore point, as the peers may ask for it.
#[derive(Clone)]
pub struct KeptPoint {
    /// The point.
    pub message: RestorePoint,
    /// This server's.
    pub signature: Signature,
    /// Answers [`Query::PointPiece`].
    pub read_piece: Arc<dyn Fn(u32) -> Option<Bytes> + Send + Sync>,
}

impl KeptPoint {
    /// A later point is being encoded. Until that is stored, this server names one that nobody has. So a backup of
    /// the old point is not confirmed, and waits if three say so.
    pub(crate) fn outdate(&mut self, me: ServerId) {
        self.message.state = Digest::of("restore point under way", &me);
    }
}

/// A server.
#[derive(Clone)]
pub struct Node {
    /// What all its parts share.
    pub core: Arc<Core>,
    /// The books on its disk.
    pub books: Arc<Books>,
    /// The certificates of the charter's amendments.
    pub amendments: Arc<Amendments>,
    /// Which peers it can compute with.
    pub circuits: Arc<Circuits>,
    /// See [`Night::seconds`](gridlock_protocol::Night::seconds). Whoever runs the node fills it.
    pub seconds_of_nights: Arc<Mutex<BTreeMap<RunId, u32>>>,
    /// Its newest restore point. The same holds.
    pub point: Arc<Mutex<Option<KeptPoint>>>,
    log_store: Arc<dyn Store>,
    book_store: Arc<dyn Store>,
}

impl Node {
    /// Reads the disk. Nothing is sent before [`Self::run`].
    pub fn open(parts: Parts) -> Result<Self, OpenError> {
        let Parts {
            charter,
            me,
            key,
            platform,
            transport,
            log_store,
            book_store,
            journal,
            snapshot_every_bytes,
        } = parts;
        let peers = Arc::new(Peers::new(me, transport, platform.clone()));
        let replica = Arc::new(Replica::new(&charter));
        let halt = Halt::default();
        let log = Log::open(log::Parts {
            charter: charter.clone(),
            me,
            key: key.clone(),
            platform: platform.clone(),
            peers: peers.clone(),
            store: log_store.clone(),
            machine: replica.clone(),
            halt: halt.clone(),
            journal,
            snapshot_every_bytes,
        });
        let log = log.map_err(OpenError::Log)?;
        let rate_limits = RateLimits::new(platform.clone());
        let core = Arc::new(Core { charter, me, key, platform, peers, replica, log, halt, rate_limits });
        let books = Books::open(core.clone(), book_store.clone());
        let amendments = Arc::new(Amendments::new(core.clone()));
        let circuits = Arc::new(Circuits::new(core.clone()));
        Ok(Self {
            amendments,
            circuits,
            seconds_of_nights: Arc::default(),
            point: Arc::default(),
            core,
            books,
            log_store,
            book_store,
        })
    }

    /// Runs the server until it cannot go on.
    pub async fn run(&self, engine: Engine) -> Halted {
        self.supervise(self.tasks(engine)).await
    }

    /// All that the server does unasked. Under a restoration that is only proposed, it does no more than have that
    /// certified: it serves no firm, and closes no run.
    pub fn tasks(&self, engine: Engine) -> Tasks {
        let mut tasks = self.core.log.tasks(engine);
        if self.core.charter.is_certified() {
            tasks.extend(self.books.tasks());
            tasks.push(("clock", self.core.clone().keep_time().boxed()));
            tasks.push(("sightings", self.core.clone().log_sightings().boxed()));
            tasks.push(("fingerprints", self.core.clone().log_fingerprints().boxed()));
        }
        tasks.push(("amendments", self.amendments.clone().keep_up().boxed()));
        tasks
    }

    /// Runs `tasks` until one of them ends, a store fails or the server halts.
    pub async fn supervise(&self, tasks: Tasks) -> Halted {
        let running =
            tasks.into_iter().map(|(name, task)| self.core.platform.spawn(task).map(move |()| name));
        tokio::select! {
            biased;
            reason = self.core.halt.reason() => reason,
            error = self.log_store.failure() => error.into(),
            error = self.book_store.failure() => Halted::by_books(error),
            (name, ..) = select_all(running) => Halted::TaskEnded(name),
        }
    }

    /// Takes what [`Transport::tell`] sent from an authenticated peer.
    pub fn hear(&self, from: ServerId, message: &[u8]) {
        if let Some(gossip) = self.core.peers.read_gossip(from, message) {
            self.core.log.hear(from, gossip);
        }
    }

    /// Answers what [`Transport::ask`] sent from an authenticated peer. A server does so even while it
    /// catches up: its peers check all that they get, and when all restart somebody has to go first.
    pub fn answer(&self, from: ServerId, query: &[u8]) -> Vec<u8> {
        match self.core.peers.read_query(from, query) {
            Some(Query::Log(query)) => self.core.log.answer(from, query),
            Some(Query::Books { .. } | Query::Piece { .. }) if self.core.has_a_former_peer() => Vec::new(),
            Some(Query::Books { keys, contents }) => self.books.copies_for(from, &keys, contents),
            Some(Query::Amendments { known, newest }) => self.amendments.answer(known, newest.as_deref()),
            Some(Query::Circuit) => self.circuits.answer(),
            Some(Query::Piece { key, number }) => encode(&self.books.piece_for(from, key, number)),
            Some(Query::Nights) => encode(&*self.seconds_of_nights.lock()),
            Some(Query::IsReady) => encode(&(self.books.is_ready() && self.core.log.silent_for() <= SILENCE)),
            Some(Query::RestorePoint(_)) => encode(&self.point.lock().as_ref().map(|it| it.signature)),
            Some(Query::Point) => encode(&self.point.lock().as_ref().map(|it| it.message)),
            Some(Query::PointPiece { state, number }) => {
                let point = self.point.lock().clone().filter(|it| it.message.state == state);
                encode(&point.and_then(|it| (it.read_piece)(number)))
            }
            None => Vec::new(),
        }
    }

    /// Whether five peers say that they save books. A release that does not know the question counts if it answers.
    pub async fn are_five_others_ready(&self) -> bool {
        let peers = &self.core.peers;
        let answers: FuturesUnordered<_> =
            peers.all().map(|peer| peers.ask_for_bytes(peer, &Query::IsReady, PEER_TIMEOUT)).collect();
        let ready = answers.filter(|it| future::ready(it.as_ref().is_some_and(|it| *it != encode(&false))));
        ready.take(QUORUM).count().await == QUORUM
    }
}
