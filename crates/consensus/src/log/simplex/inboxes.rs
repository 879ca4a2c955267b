//! Peers' messages that wait for the library.

use std::num::NonZeroUsize;
use std::sync::Arc;

use bytes::Bytes;
use commonware_utils::NZUsize;
use gridlock_platform::sync::Mutex;
use gridlock_protocol::{SERVERS, ServerId};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use super::muted::Muted;
use crate::log::messages::Channel;

/// Messages queued from one channel. More are dropped, and the protocol sends them again.
pub(super) const QUEUE: NonZeroUsize = NZUsize!(4096);
const MAX_MESSAGE_BYTES: usize = 16 << 10;

/// Where peers' messages go while this server votes.
pub struct Inboxes {
    pub(super) queues: Mutex<Vec<mpsc::Sender<Received>>>,
    /// Each peer's share of the queues, so that none can crowd out another.
    room: [Arc<Semaphore>; SERVERS],
    pub(super) muted: Arc<Muted>,
}

pub type Received = (ServerId, Bytes, OwnedSemaphorePermit);

impl Inboxes {
    pub(super) fn new(muted: Muted) -> Self {
        let room = ServerId::ALL.map(|_| Arc::new(Semaphore::new(QUEUE.get() / SERVERS)));
        Self { queues: Default::default(), room, muted: Arc::new(muted) }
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
    pub(super) fn listens_to(&self, server: ServerId, channel: Channel) -> bool {
        channel == Channel::Votes || !self.muted.contains(server)
    }
}
