//! The library's messages, on their way to and from the peers.

use std::convert::Infallible;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::SystemTime;

use bytes::Bytes;
use commonware_actor::{Feedback, Unreliable};
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{CheckedSender, LimitedSender, Receiver, Recipients};
use commonware_runtime::{IoBuf, IoBufs};
use gridlock_protocol::ServerId;
use tokio::sync::mpsc;

use super::inboxes::{QUEUE, Received};
use super::voter::Voter;
use super::votes::ballot_of;
use crate::log::finality::Finality;
use crate::log::messages::Channel;

/// What the library says or concludes. Any of it may hold a vote of ours.
pub(super) enum Output {
    Message(Channel, Vec<ServerId>, Bytes),
    Final(Finality),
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
