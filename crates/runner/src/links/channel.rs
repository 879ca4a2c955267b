//! One thread's ordered stream of messages to and from each of the four other members.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use gridlock_circuit::Urgency;
use gridlock_rules::run::{Complaint, RunFault};
use gridlock_sharing::ServerId;

use super::{
    frame::{Header, charge},
    inbox::{Stream, WINDOW_BYTES},
    multiplexer::Multiplexer,
};

pub(crate) struct TlsChannel {
    multiplexer: Arc<Multiplexer>,
    index: u16,
    /// Of the messages that it sends from now on.
    pub(super) urgency: Urgency,
    /// What the messages to each server have been charged.
    charged: [u64; ServerId::COUNT],
    /// By server, which strand takes the next message.
    turns: [usize; ServerId::COUNT],
    messages_sent: Arc<AtomicU64>,
}

impl TlsChannel {
    pub(super) fn new(multiplexer: Arc<Multiplexer>, index: u16) -> Self {
        Self {
            messages_sent: multiplexer.meter.message_counter(),
            multiplexer,
            index,
            urgency: Urgency::HIGHEST,
            charged: Default::default(),
            turns: [index.into(); ServerId::COUNT],
        }
    }

    pub fn peers(&self) -> Vec<ServerId> {
        self.multiplexer.peers.into()
    }

    /// How long each peer has taken to answer of late, on the connections that all channels share.
    pub fn round_trips(&self) -> Vec<(ServerId, Duration)> {
        let peers = self.multiplexer.peers.iter();
        peers.filter_map(|peer| Some((peer, self.multiplexer.round_trip(peer)?))).collect()
    }

    /// Queues a message. It waits only if the peer has left a whole window unread.
    pub fn send(&mut self, to: ServerId, topic: u32, message: &[u8]) -> Result<(), Complaint> {
        self.send_at(self.urgency, to, topic, message)
    }

    pub(super) fn send_at(
        &mut self,
        urgency: Urgency,
        to: ServerId,
        topic: u32,
        message: &[u8],
    ) -> Result<(), Complaint> {
        self.charged[to.index()] += charge(message.len());
        let needed = self.charged[to.index()].saturating_sub(WINDOW_BYTES);
        self.wait_for(to, |stream| (stream.taken_by_peer >= needed).then_some(()))?;

        let header = Header::Message { channel: self.index, topic, length: message.len() as u64 };
        let (frame, meter) = ([&header.encode(), message].concat(), &self.multiplexer.meter);
        self.messages_sent.fetch_add(1, Ordering::Relaxed);
        meter.count_bytes(frame.len());
        let turn = self.turns[to.index()];
        self.turns[to.index()] += 1;
        match self.multiplexer.outbox(to, turn).push(self.index, urgency, frame) {
            true => Ok(()),
            false => Err(meter.halt(RunFault::Disconnected.by(to))),
        }
    }

    /// Receives a message of exactly this topic and length.
    pub fn recv(&mut self, from: ServerId, topic: u32, message: &mut [u8]) -> Result<(), Complaint> {
        let (their_topic, theirs, credit) = self.wait_for(from, Stream::take)?;
        if (their_topic, theirs.len()) != (topic, message.len()) {
            return Err(self.multiplexer.meter.halt(RunFault::CheckFailed.by(from)));
        }
        message.copy_from_slice(&theirs);
        if let Some(taken) = credit {
            self.multiplexer.outbox(from, 0).credit(self.index, taken);
        }
        Ok(())
    }

    /// Sends the same message to all four, and returns theirs.
    pub fn swap(&mut self, topic: u32, message: &[u8]) -> Result<Vec<(ServerId, Vec<u8>)>, Complaint> {
        let mut answers: Vec<_> =
            self.peers().into_iter().map(|peer| (peer, vec![0; message.len()])).collect();
        answers.iter().try_for_each(|(peer, _)| self.send(*peer, topic, message))?;
        answers.iter_mut().try_for_each(|(peer, answer)| self.recv(*peer, topic, answer))?;
        Ok(answers)
    }

    /// Waits until `attempt` succeeds.
    fn wait_for<T>(
        &self,
        peer: ServerId,
        attempt: impl Fn(&mut Stream) -> Option<T>,
    ) -> Result<T, Complaint> {
        let Multiplexer { peers, meter, inboxes, .. } = &*self.multiplexer;
        meter.check()?;
        if !peers.contains(peer) {
            return Err(meter.halt(RunFault::Local.by_someone()));
        }
        let inbox = &inboxes[usize::from(self.index)];
        let mut state = inbox.state.lock();
        if let Some(outcome) = attempt(&mut state.streams[peer.index()]) {
            return Ok(outcome);
        }
        let _waiting = meter.waiting();
        loop {
            if state.streams[peer.index()].has_ended() {
                return Err(meter.halt(RunFault::Disconnected.by(peer)));
            }
            self.multiplexer.wait(inbox, &mut state, peer);
            meter.check()?;
            if let Some(outcome) = attempt(&mut state.streams[peer.index()]) {
                return Ok(outcome);
            }
        }
    }
}
