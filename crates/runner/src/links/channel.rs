//! Connections to each of the four other members, all driven by the one thread that owns the channel.
//!
//! No helper thread stands between the protocol and the kernel, so a layer of the circuit costs one
//! wake-up for each flight of messages. Whenever the owner must wait, to send or to receive, it takes
//! in what the others have sent. That is why five members who all send at once cannot deadlock.
//!
//! A channel may have several connections to each member, which its messages take in turn.

use std::{
    io::IoSlice,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::{Duration, Instant},
};

use gridlock_mpc::MAX_UNREAD_BYTES;
use gridlock_rules::run::{Complaint, RunFault};
use gridlock_sharing::ServerId;
use rustix::event::{PollFd, PollFlags};

use super::{
    meter::Meter,
    tls_connection::{READ_BYTES, TlsConnection, wait_for_any},
};

/// How soon a waiting thread notices that the attempt is over.
const HALT_LATENCY: Duration = Duration::from_millis(50);

pub(crate) struct TlsChannel {
    ends: Vec<End>,
    /// How many messages have gone to each server, and how many have come from it.
    sent: [usize; ServerId::COUNT],
    received: [usize; ServerId::COUNT],
    meter: Arc<Meter>,
    scratch: Vec<u8>,
    messages_sent: Arc<AtomicU64>,
}

struct End {
    peer: ServerId,
    wire: TlsConnection,
    /// What arrived before the break can still be taken.
    broken: bool,
}

/// The protocol step and the length. Both ends know them, so a difference is a fault.
fn header(step: u32, bytes: usize) -> [u8; 8] {
    (u64::from(step) << 32 | bytes as u64).to_le_bytes()
}

impl TlsChannel {
    /// Both ends must list the connections between them in the same order.
    pub(super) fn new(wires: Vec<(ServerId, TlsConnection)>, meter: Arc<Meter>) -> Self {
        let ends = wires.into_iter().map(|(peer, wire)| End { peer, wire, broken: false }).collect();
        let (sent, received) = Default::default();
        Self {
            ends,
            sent,
            received,
            messages_sent: meter.message_counter(),
            meter,
            scratch: vec![0; READ_BYTES],
        }
    }

    pub fn peers(&self) -> Vec<ServerId> {
        ServerId::ALL.into_iter().filter(|&peer| self.ends_to(peer).next().is_some()).collect()
    }

    /// Returns once the kernel has the whole message.
    pub fn send(&mut self, to: ServerId, step: u32, message: &[u8]) -> Result<(), Complaint> {
        let end = self.end(to, self.sent[to.index()])?;
        self.sent[to.index()] += 1;
        let header = header(step, message.len());
        let queued = self.ends[end].wire.queue(&[IoSlice::new(&header), IoSlice::new(message)]);
        self.ends[end].broken |= queued.is_err();
        self.messages_sent.fetch_add(1, Ordering::Relaxed);
        self.meter.count_bytes(header.len() + message.len());
        self.wait_until(end, PollFlags::OUT, |end| {
            let flushed = end.wire.flush();
            end.broken |= flushed.is_err();
            flushed.unwrap_or(false)
        })
    }

    /// Receives a message of exactly this step and length.
    pub fn recv(&mut self, from: ServerId, step: u32, message: &mut [u8]) -> Result<(), Complaint> {
        let end = self.end(from, self.received[from.index()])?;
        self.received[from.index()] += 1;
        let mut received = [0; 8];
        self.take(end, &mut received)?;
        if received != header(step, message.len()) {
            return Err(self.meter.halt(RunFault::CheckFailed.by(from)));
        }
        self.take(end, message)
    }

    /// Sends the same message to all four, and returns theirs.
    pub fn swap(&mut self, step: u32, message: &[u8]) -> Result<Vec<(ServerId, Vec<u8>)>, Complaint> {
        let mut answers: Vec<_> =
            self.peers().into_iter().map(|peer| (peer, vec![0; message.len()])).collect();
        answers.iter().try_for_each(|(peer, _)| self.send(*peer, step, message))?;
        answers.iter_mut().try_for_each(|(peer, answer)| self.recv(*peer, step, answer))?;
        Ok(answers)
    }

    fn ends_to(&self, peer: ServerId) -> impl Iterator<Item = usize> {
        (0..self.ends.len()).filter(move |&end| self.ends[end].peer == peer)
    }

    /// The connection that a message takes, after `earlier` messages the same way.
    fn end(&self, peer: ServerId, earlier: usize) -> Result<usize, Complaint> {
        self.meter.check()?;
        let turn = earlier.checked_rem(self.ends_to(peer).count());
        let end = turn.and_then(|turn| self.ends_to(peer).nth(turn));
        end.ok_or_else(|| self.meter.halt(RunFault::Local.by_someone()))
    }

    fn take(&mut self, end: usize, into: &mut [u8]) -> Result<(), Complaint> {
        let mut taken = 0;
        self.wait_until(end, PollFlags::IN, |end| {
            taken += end.wire.take(&mut into[taken..]);
            taken == into.len()
        })
    }

    fn wait_until(
        &mut self,
        awaited: usize,
        event: PollFlags,
        mut is_done: impl FnMut(&mut End) -> bool,
    ) -> Result<(), Complaint> {
        if is_done(&mut self.ends[awaited]) {
            return Ok(());
        }
        let (meter, peer) = (self.meter.clone(), self.ends[awaited].peer);
        let _waiting = meter.waiting();
        let mut others_last_heard = Instant::now();
        loop {
            meter.check()?;
            if self.ends[awaited].broken {
                return Err(meter.halt(RunFault::Disconnected.by(peer)));
            }
            if self.take_in(awaited, event).map_err(|_| meter.halt(RunFault::Local.by_someone()))? {
                others_last_heard = Instant::now();
            }
            if is_done(&mut self.ends[awaited]) {
                meter.count_lateness(peer, others_last_heard.elapsed());
                return Ok(());
            }
        }
    }

    /// Sleeps until the awaited end is ready or anything arrives, and decrypts what has. Says whether
    /// any other member had something.
    fn take_in(&mut self, awaited: usize, event: PollFlags) -> std::io::Result<bool> {
        let mut unread = [0; ServerId::COUNT];
        self.ends.iter().for_each(|end| unread[end.peer.index()] += end.wire.available());
        let interest = |(i, end): (usize, &End)| {
            let mut flags = if i == awaited { event } else { PollFlags::empty() };
            // A member that floods us is no longer read, and TCP holds it back.
            flags.set(PollFlags::IN, unread[end.peer.index()] < MAX_UNREAD_BYTES);
            (!end.broken && !flags.is_empty()).then_some((i, flags))
        };
        let watched: Vec<_> = self.ends.iter().enumerate().filter_map(interest).collect();
        let mut sockets: Vec<_> =
            watched.iter().map(|&(i, flags)| PollFd::new(&**self.ends[i].wire.socket(), flags)).collect();
        wait_for_any(&mut sockets, HALT_LATENCY)?;
        let events: Vec<_> = sockets.iter().map(PollFd::revents).collect();

        let (mut heard_others, peer) = (false, self.ends[awaited].peer);
        for ((i, _), events) in watched.into_iter().zip(events) {
            if !events.difference(PollFlags::OUT).is_empty() {
                let end = &mut self.ends[i];
                end.broken = end.wire.fill(&mut self.scratch).is_err();
                heard_others |= end.peer != peer;
            }
        }
        Ok(heard_others)
    }
}
