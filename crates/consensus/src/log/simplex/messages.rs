//! The library's messages, on their way to and from the peers.

use std::convert::Infallible;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use commonware_actor::{Feedback, Unreliable};
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{CheckedSender, LimitedSender, Receiver, Recipients};
use commonware_runtime::{IoBuf, IoBufs};
use gridlock_platform::Platform;
use gridlock_platform::sync::Mutex;
use gridlock_protocol::{SERVERS, ServerId};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use super::Voter;
use super::{Channel, Output, QUEUE, ballot_of};

const MAX_MESSAGE_BYTES: usize = 16 << 10;
/// How long nothing but votes is taken from a server that has broken the rules.
const MUTE: Duration = Duration::from_secs(5);

/// Where peers' messages go while this server votes.
pub struct Inboxes {
    platform: Platform,
    pub(super) queues: Mutex<Vec<mpsc::Sender<Received>>>,
    /// Each peer's share of the queues, so that none can crowd out another.
    room: [Arc<Semaphore>; SERVERS],
    pub(super) muted_at: Mutex<[Option<SystemTime>; SERVERS]>,
}

pub type Received = (ServerId, Bytes, OwnedSemaphorePermit);

impl Inboxes {
    pub(super) fn new(platform: &Platform) -> Self {
        let room = ServerId::ALL.map(|_| Arc::new(Semaphore::new(QUEUE.get() / SERVERS)));
        Self { platform: platform.clone(), queues: Default::default(), room, muted_at: Default::default() }
    }

    /// Hands a message to the library, or drops it.
    pub(in crate::log) fn deliver(&self, from: ServerId, channel: Channel, message: Bytes) {
        if message.len() <= MAX_MESSAGE_BYTES
            && self.listens_to(from, channel)
            && let Ok(room) = self.room[from.index()].clone().try_acquire_owned()
            && let Some(inbox) = self.queues.lock().get(channel as usize)
        {
            let _ = inbox.try_send((from, message, room));
        }
    }

    /// Votes are cheap to refute, and a faulty server's good ones may be needed.
    fn listens_to(&self, server: ServerId, channel: Channel) -> bool {
        channel == Channel::Votes || !self.is_muted(server)
    }

    pub(super) fn is_muted(&self, server: ServerId) -> bool {
        self.muted_at.lock()[server.index()].is_some_and(|then| self.platform.since(then) < MUTE)
    }
}

#[derive(Clone)]
pub(super) struct Outgoing {
    pub voter: Arc<Voter>,
    pub channel: Channel,
    pub queue: mpsc::Sender<Output>,
    pub to: Vec<ServerId>,
}

impl LimitedSender for Outgoing {
    type PublicKey = PublicKey;
    type Checked<'a> = Self;

    fn check(&mut self, recipients: Recipients<PublicKey>) -> Result<Self, SystemTime> {
        let is_named = |peer: &ServerId| match &recipients {
            Recipients::All => true,
            Recipients::Some(keys) => keys.contains(&self.voter.progress.keys.servers[peer.index()]),
            Recipients::One(key) => *key == self.voter.progress.keys.servers[peer.index()],
        };
        Ok(Self { to: self.voter.env.peers.all().filter(is_named).collect(), ..self.clone() })
    }
}

impl CheckedSender for Outgoing {
    type PublicKey = PublicKey;

    fn recipients(&self) -> Vec<PublicKey> {
        self.to.iter().map(|peer| self.voter.progress.keys.servers[peer.index()].clone()).collect()
    }

    fn send(self, message: impl Into<IoBufs> + Send, _priority: bool) -> Unreliable<Feedback> {
        let message = Bytes::copy_from_slice(message.into().coalesce().as_ref());
        if self.channel == Channel::Votes
            && let Some((view, ballot)) = ballot_of(&message)
        {
            self.voter.vote_log.note(view, ballot);
        }
        match self.queue.try_send(Output::Message(self.channel, self.to, message)) {
            Ok(()) => Unreliable::new(Feedback::Ok),
            Err(_) => Unreliable::rejected(),
        }
    }
}

pub(super) struct Incoming {
    pub voter: Arc<Voter>,
    pub channel: Channel,
    pub queue: mpsc::Receiver<Received>,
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
            if self.voter.inboxes.listens_to(from, self.channel) {
                return Ok((self.voter.progress.keys.servers[from.index()].clone(), message.into()));
            }
        }
        std::future::pending().await
    }

    fn capacity(&self) -> NonZeroUsize {
        QUEUE
    }
}
