//! All that knows which consensus library we use: commonware's Simplex (after Chan and Pass, 2023).
//! It agrees on a chain of hashes, and calls back to have blocks made and checked.

use std::convert::Infallible;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use commonware_actor::{Feedback, Unreliable};
use commonware_codec::{Decode, DecodeExt, Encode};
use commonware_consensus::simplex::elector::RoundRobin;
use commonware_consensus::simplex::scheme::ed25519::Scheme;
use commonware_consensus::simplex::types::{self, Activity, Attributable};
use commonware_consensus::simplex::{self, Floor, ForwardPolicy, Plan, SkipBudget, SkipPolicy};
use commonware_consensus::types::{Epoch, Round, ViewDelta};
use commonware_consensus::{Automaton, CertifiableAutomaton, Relay, Reporter, Viewable};
use commonware_cryptography::Sha256;
use commonware_cryptography::blake3::Digest as Payload;
use commonware_cryptography::certificate::Scheme as _;
use commonware_cryptography::ed25519::{PrivateKey, PublicKey};
use commonware_p2p::{BlockedSubscription, Blocker, CheckedSender, LimitedSender, Receiver, Recipients};
use commonware_parallel::Sequential;
use commonware_runtime::buffer::paged::CacheRef;
use commonware_runtime::{IoBuf, IoBufs};
use commonware_utils::channel::ring;
use commonware_utils::ordered::Set;
use commonware_utils::{NZDuration, NZU16, NZUsize};
use gridlock_charter::{Charter, Digest, SERVERS, SecretKey, ServerId};
use rand_chacha::ChaCha20Rng;
use rand_chacha::rand_core::SeedableRng;
use serde::{Deserialize, Serialize};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};

use super::blocks::BlockId;
use super::patience::Patience;
use super::record::Ballot;
use super::{Finality, Gossip, Log};
use crate::platform::{Platform, Runtime};
use crate::store::StoreError;

/// Messages queued from one channel. More are dropped, and the protocol sends them again.
const QUEUE: NonZeroUsize = NZUsize!(4096);
const MAX_MESSAGE_BYTES: usize = 16 << 10;
/// How long nothing but votes is taken from a server that has broken the rules.
const MUTE: Duration = Duration::from_secs(5);

pub(super) type Vote = types::Vote<Scheme, Payload>;
pub(super) type Finalization = types::Finalization<Scheme, Payload>;
type Context = types::Context<Payload, PublicKey>;

/// The library's three streams of messages.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Channel {
    /// Single votes.
    Votes,
    /// Five votes together.
    Certificates,
    /// Requests for missing certificates, and their answers.
    Backfill,
}

/// The charter's keys, as the library wants them.
pub struct Keys {
    pub(super) scheme: Scheme,
    servers: [PublicKey; SERVERS],
}

impl Keys {
    /// `key` must be one of the charter's.
    pub fn new(charter: &Charter, key: &SecretKey) -> Self {
        let servers = ServerId::ALL.map(|server| {
            PublicKey::decode(charter.operator(server).key.0.to_vec()).expect("charters check keys")
        });
        let key = PrivateKey::decode(key.expose_bytes().to_vec()).expect("any 32 bytes are a key");
        let namespace = [&b"gridlock v1 log "[..], &charter.id().0].concat();
        let scheme = Scheme::signer(&namespace, Set::from_iter_dedup(servers.clone()), key);
        Self { scheme: scheme.expect("the key is an operator's"), servers }
    }

    /// What a certificate makes final, if that is after `above_view` and five have signed.
    pub fn finality(&self, certificate: &Bytes, above_view: u64, platform: &Platform) -> Option<Finality> {
        let finalization = Finalization::decode_cfg(certificate.clone(), &SERVERS).ok()?;
        let rng = &mut ChaCha20Rng::from_seed(platform.random());
        (finalization.view().get() > above_view && finalization.verify(rng, &self.scheme, &Sequential))
            .then(|| finality(&finalization))
    }
}

fn finality(finalization: &Finalization) -> Finality {
    let block = block_id(finalization.view().get(), finalization.proposal.payload);
    Finality { block, certificate: finalization.encode() }
}

fn block_id(view: u64, payload: Payload) -> BlockId {
    BlockId { view, digest: Digest(payload.0) }
}

/// The view of an encoded vote, and what it says. Nothing is verified.
pub fn ballot_of(vote: &Bytes) -> Option<(u64, Ballot)> {
    Some(ballot(&Vote::decode(vote.clone()).ok()?))
}

fn ballot(vote: &Vote) -> (u64, Ballot) {
    let ballot = match vote {
        Vote::Notarize(vote) => Ballot::For(Digest(vote.proposal.payload.0)),
        Vote::Finalize(vote) => Ballot::Final(Digest(vote.proposal.payload.0)),
        Vote::Nullify(_) => Ballot::Skip,
    };
    (vote.view().get(), ballot)
}

/// Whether there is a journal of this server's votes.
pub async fn has_journal(runtime: &impl Runtime, journal: &str) -> bool {
    runtime.scan(journal).await.is_ok_and(|files| !files.is_empty())
}

/// Erases the journal of this server's votes.
pub async fn drop_journal(runtime: &impl Runtime, journal: &str) -> Result<(), StoreError> {
    match runtime.remove(journal, None).await {
        Ok(()) | Err(commonware_runtime::Error::PartitionMissing(_)) => Ok(()),
        Err(error) => Err(StoreError::Failed(error.to_string())),
    }
}

/// Votes in the views after the newest final block, until `stop` resolves. `None` if the library gives up,
/// or contradicts the record.
pub async fn vote<T>(
    log: &Arc<Log>,
    runtime: &impl Runtime,
    patience: Patience,
    stop: impl Future<Output = T>,
) -> Option<T> {
    let newest = log.finality.read().clone();
    newest.iter().for_each(|newest| log.close_views(newest));
    log.reopen_record();
    let (outgoing, to_send) = mpsc::channel(QUEUE.get());
    let floor = match newest.and_then(|newest| Finalization::decode_cfg(newest.certificate, &SERVERS).ok()) {
        Some(finalization) => Floor::Finalized(finalization),
        None => Floor::Genesis(Payload(Log::genesis(&log.charter).digest.0)),
    };
    let config = simplex::Config {
        scheme: log.keys.scheme.clone(),
        elector: RoundRobin::<Sha256>::default(),
        blocker: Callbacks(log.clone()),
        automaton: Callbacks(log.clone()),
        relay: Callbacks(log.clone()),
        reporter: Reports { log: log.clone(), queue: outgoing.clone() },
        track_historical_votes: false,
        strategy: Sequential,
        partition: log.journal.clone(),
        mailbox_size: QUEUE,
        epoch: Epoch::zero(),
        floor,
        replay_buffer: NZUsize!(1 << 16),
        write_buffer: NZUsize!(1 << 16),
        page_cache: CacheRef::new(NZU16!(1024), NZUsize!(64)),
        leader_timeout: patience.with_leader(),
        certification_timeout: patience.with_view(),
        timeout_retry: Duration::from_secs(1),
        view_retention: ViewDelta::new(16),
        skip: SkipPolicy::Enabled { timeout: patience.with_silence(), budget: SkipBudget::Participants },
        fetch_timeout: NZDuration!(Duration::from_secs(1)),
        fetch_retry_delay: Duration::from_millis(100),
        forward: ForwardPolicy::Disabled,
    };
    let mut inboxes = Vec::new();
    let [votes, certificates, backfill] =
        [Channel::Votes, Channel::Certificates, Channel::Backfill].map(|channel| {
            let (inbox, incoming) = mpsc::channel(QUEUE.get());
            inboxes.push(inbox);
            (
                Outgoing { log: log.clone(), channel, queue: outgoing.clone(), to: Vec::new() },
                Incoming { log: log.clone(), channel, queue: incoming },
            )
        });
    *log.inboxes.queues.lock() = inboxes;
    let mut engine =
        simplex::Engine::new(runtime.child("simplex"), config).start(votes, certificates, backfill);
    let stopped = tokio::select! {
        biased;
        _ = &mut engine => return None,
        () = let_out(log, to_send) => None,
        stopped = stop => Some(stopped),
    };
    engine.abort();
    let _ = engine.await;
    stopped
}

/// What the library says or concludes. Any of it may hold a vote of ours.
enum Output {
    Message(Channel, Vec<ServerId>, Bytes),
    Final(Finality),
}

/// Lets the library's output out once all votes that it had signed by then are on record. Returns if one
/// of them contradicts the record.
async fn let_out(log: &Log, mut queue: mpsc::Receiver<Output>) {
    let mut outputs = Vec::new();
    while queue.recv_many(&mut outputs, QUEUE.get()).await > 0 && log.on_record().await.is_ok() {
        for output in outputs.drain(..) {
            match output {
                Output::Message(channel, to, message) => {
                    log.peers.tell(to, &Gossip::Consensus(channel, message))
                }
                Output::Final(finality) => {
                    log.close_views(&finality);
                    log.learn(finality);
                }
            }
        }
    }
}

/// Where peers' messages go while this server votes.
pub struct Inboxes {
    queues: parking_lot::Mutex<Vec<mpsc::Sender<Letter>>>,
    /// Each peer's share of the queues, so that none can crowd out another.
    room: [Arc<Semaphore>; SERVERS],
    muted_at: parking_lot::Mutex<[Option<SystemTime>; SERVERS]>,
}

type Letter = (ServerId, Bytes, OwnedSemaphorePermit);

impl Default for Inboxes {
    fn default() -> Self {
        let room = ServerId::ALL.map(|_| Arc::new(Semaphore::new(QUEUE.get() / SERVERS)));
        Self { queues: Default::default(), room, muted_at: Default::default() }
    }
}

impl Log {
    /// Hands a message to the library, or drops it.
    pub(super) fn deliver(&self, from: ServerId, channel: Channel, message: Bytes) {
        if message.len() <= MAX_MESSAGE_BYTES
            && self.listens_to(from, channel)
            && let Ok(room) = self.inboxes.room[from.index()].clone().try_acquire_owned()
            && let Some(inbox) = self.inboxes.queues.lock().get(channel as usize)
        {
            let _ = inbox.try_send((from, message, room));
        }
    }

    /// Votes are cheap to refute, and a faulty server's good ones may be needed.
    fn listens_to(&self, server: ServerId, channel: Channel) -> bool {
        channel == Channel::Votes || !self.is_muted(server)
    }

    fn is_muted(&self, server: ServerId) -> bool {
        self.inboxes.muted_at.lock()[server.index()].is_some_and(|then| self.platform.since(then) < MUTE)
    }
}

#[derive(Clone)]
struct Callbacks(Arc<Log>);

impl Callbacks {
    /// Works out an answer in the background, until the library no longer wants it.
    fn answer<T: Send + 'static>(
        &self,
        work: impl Future<Output = T> + Send + 'static,
    ) -> oneshot::Receiver<T> {
        let (mut reply, answer) = oneshot::channel();
        drop(self.0.platform.spawn(async move {
            tokio::select! {
                biased;
                () = reply.closed() => {}
                value = work => drop(reply.send(value)),
            }
        }));
        answer
    }
}

impl Automaton for Callbacks {
    type Context = Context;
    type Digest = Payload;

    async fn propose(&mut self, context: Context) -> oneshot::Receiver<Payload> {
        let (log, parent) = (self.0.clone(), block_id(context.parent.0.get(), context.parent.1));
        self.answer(async move { Payload(log.propose(context.view().get(), parent).await.0) })
    }

    async fn verify(&mut self, context: Context, payload: Payload) -> oneshot::Receiver<bool> {
        let (log, parent) = (self.0.clone(), block_id(context.parent.0.get(), context.parent.1));
        self.answer(async move { log.approve(block_id(context.view().get(), payload), parent).await })
    }
}

impl CertifiableAutomaton for Callbacks {
    async fn certify(&mut self, round: Round, payload: Payload) -> oneshot::Receiver<bool> {
        let log = self.0.clone();
        self.answer(async move {
            log.secure(block_id(round.view().get(), payload)).await;
            true
        })
    }
}

impl Relay for Callbacks {
    type Digest = Payload;
    type PublicKey = PublicKey;
    type Plan = Plan<PublicKey>;

    /// A block is sent as it is made, and whoever misses it asks.
    fn broadcast(&mut self, _: Payload, _: Self::Plan) -> Feedback {
        Feedback::Ok
    }
}

#[derive(Clone)]
struct Reports {
    log: Arc<Log>,
    queue: mpsc::Sender<Output>,
}

impl Reporter for Reports {
    type Activity = Activity<Scheme, Payload>;

    fn report(&mut self, activity: Self::Activity) -> Feedback {
        let (signer, vote) = match activity {
            Activity::Notarize(vote) => (vote.signer(), Vote::Notarize(vote)),
            Activity::Nullify(vote) => (vote.signer(), Vote::Nullify(vote)),
            Activity::Finalize(vote) => (vote.signer(), Vote::Finalize(vote)),
            Activity::Finalization(finalization) => {
                // If the queue is full, a peer's report will tell.
                let _ = self.queue.try_send(Output::Final(finality(&finalization)));
                return Feedback::Ok;
            }
            _ => return Feedback::Ok,
        };
        // The journal may hold votes of ours that never reached the record.
        if self.log.keys.scheme.me().is_some_and(|me| me.index() == signer) {
            let (view, ballot) = ballot(&vote);
            self.log.note(view, ballot);
        }
        Feedback::Ok
    }
}

/// Nobody is shut out for good: there are only seven, and a faulty one may be mended. But the library
/// reads certificates before votes, so a stream of false ones must be cut off or no vote is ever counted.
impl Blocker for Callbacks {
    type PublicKey = PublicKey;

    fn block(&mut self, peer: PublicKey) -> Feedback {
        let server = ServerId::ALL.into_iter().find(|server| self.0.keys.servers[server.index()] == peer);
        if let Some(server) = server.filter(|&server| !self.0.is_muted(server)) {
            tracing::warn!(server = server.get(), "a server broke the rules of the log");
            self.0.inboxes.muted_at.lock()[server.index()] = Some(self.0.platform.now());
        }
        Feedback::Ok
    }

    fn blocked(&mut self) -> BlockedSubscription<PublicKey> {
        ring::channel(NZUsize!(1)).1
    }
}

#[derive(Clone)]
struct Outgoing {
    log: Arc<Log>,
    channel: Channel,
    queue: mpsc::Sender<Output>,
    to: Vec<ServerId>,
}

impl LimitedSender for Outgoing {
    type PublicKey = PublicKey;
    type Checked<'a> = Self;

    fn check(&mut self, recipients: Recipients<PublicKey>) -> Result<Self, SystemTime> {
        let is_named = |peer: &ServerId| match &recipients {
            Recipients::All => true,
            Recipients::Some(keys) => keys.contains(&self.log.keys.servers[peer.index()]),
            Recipients::One(key) => *key == self.log.keys.servers[peer.index()],
        };
        Ok(Self { to: self.log.peers.all().filter(is_named).collect(), ..self.clone() })
    }
}

impl CheckedSender for Outgoing {
    type PublicKey = PublicKey;

    fn recipients(&self) -> Vec<PublicKey> {
        self.to.iter().map(|peer| self.log.keys.servers[peer.index()].clone()).collect()
    }

    fn send(self, message: impl Into<IoBufs> + Send, _priority: bool) -> Unreliable<Feedback> {
        let message = Bytes::copy_from_slice(message.into().coalesce().as_ref());
        if self.channel == Channel::Votes
            && let Some((view, ballot)) = ballot_of(&message)
        {
            self.log.note(view, ballot);
        }
        match self.queue.try_send(Output::Message(self.channel, self.to, message)) {
            Ok(()) => Unreliable::new(Feedback::Ok),
            Err(_) => Unreliable::rejected(),
        }
    }
}

struct Incoming {
    log: Arc<Log>,
    channel: Channel,
    queue: mpsc::Receiver<Letter>,
}

impl std::fmt::Debug for Incoming {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Incoming").finish_non_exhaustive()
    }
}

impl Receiver for Incoming {
    type Error = Infallible;
    type PublicKey = PublicKey;

    async fn recv(&mut self) -> Result<(PublicKey, IoBuf), Infallible> {
        while let Some((from, message, _room)) = self.queue.recv().await {
            if self.log.listens_to(from, self.channel) {
                return Ok((self.log.keys.servers[from.index()].clone(), message.into()));
            }
        }
        std::future::pending().await
    }

    fn capacity(&self) -> NonZeroUsize {
        QUEUE
    }
}
