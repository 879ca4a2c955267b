//! The one queue for all that a member sends, and the thread that empties it, most urgent message first.

use std::{
    cmp::Reverse,
    collections::{BinaryHeap, VecDeque},
    io::IoSlice,
    time::{Duration, Instant},
};

use gridlock_circuit::Urgency;
use gridlock_sharing::ServerId;
use parking_lot::{Condvar, Mutex};

use super::{frame::Header, pacer::Pacer, tls_connection::TlsConnection};

/// A message up to this long costs the link next to nothing. It passes all others, and is not paced.
const SHORT_BYTES: usize = 256;
/// Messages to one peer share a system call, up to this many bytes.
const WRITE_BYTES: usize = 64 << 10;
/// How often a full socket is tried again.
const RETRY: Duration = Duration::from_micros(500);

pub(super) struct Outbox {
    state: Mutex<State>,
    has_work: Condvar,
}

struct State {
    peers: [PeerQueue; ServerId::COUNT],
    pacer: Pacer,
    /// Counts messages, so that equally urgent ones leave in order.
    serial: u64,
    /// When to give up on what is still queued.
    closing_at: Option<Instant>,
}

#[derive(Default)]
struct PeerQueue {
    /// Credits and acknowledgements. Each replaces an earlier one of its kind, so they are few.
    signals: Vec<Header>,
    /// Each channel's messages, in order.
    channels: Vec<VecDeque<(Rank, Vec<u8>)>>,
    /// The first message of each channel that has any.
    heads: BinaryHeap<(Rank, u16)>,
    is_broken: bool,
}

/// The greatest goes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    is_short: bool,
    urgency: Urgency,
    serial: Reverse<u64>,
}

/// The sending thread's connections to one peer.
pub(super) struct Outlet {
    pub peer: ServerId,
    /// The one that has gone longest without a write comes first.
    pub wires: VecDeque<TlsConnection>,
}

impl Outbox {
    pub fn new(channels: usize) -> Self {
        let queue = |_| PeerQueue { channels: vec![VecDeque::new(); channels], ..PeerQueue::default() };
        let pacer = Pacer::new(Instant::now());
        let state = State { peers: ServerId::ALL.map(queue), pacer, serial: 0, closing_at: None };
        Self { state: state.into(), has_work: Condvar::new() }
    }

    /// Queues a whole frame. False if the peer can no longer be written to.
    pub fn push(&self, to: ServerId, channel: u16, urgency: Urgency, frame: Vec<u8>) -> bool {
        let mut state = self.state.lock();
        state.serial += 1;
        let rank = Rank { is_short: frame.len() <= SHORT_BYTES, urgency, serial: Reverse(state.serial) };
        let queue = &mut state.peers[to.index()];
        if queue.is_broken {
            return false;
        }
        let messages = &mut queue.channels[usize::from(channel)];
        messages.push_back((rank, frame));
        if messages.len() == 1 {
            queue.heads.push((rank, channel));
            self.has_work.notify_one();
        }
        true
    }

    /// Queues a credit or an acknowledgement.
    pub fn signal(&self, to: ServerId, signal: Header) {
        let channel = |header: Header| match header {
            Header::Credit { channel, .. } => Some(channel),
            _ => None,
        };
        let signals = &mut self.state.lock().peers[to.index()].signals;
        signals.retain(|&earlier| channel(earlier) != channel(signal));
        signals.push(signal);
        self.has_work.notify_one();
    }

    pub fn acknowledged(&self, by: ServerId, arrived: u64) {
        self.state.lock().pacer.acknowledged(by, arrived, Instant::now());
    }

    /// Makes [`Self::run`] return once the kernel has everything, or at the deadline.
    pub fn close(&self, deadline: Instant) {
        self.state.lock().closing_at = Some(deadline);
        self.has_work.notify_one();
    }

    /// The sending thread.
    pub fn run(&self, mut outlets: Vec<Outlet>) {
        loop {
            let (mut ready, mut has_full_socket) = (Vec::new(), false);
            outlets.retain_mut(|outlet| {
                let flushed: Result<Vec<bool>, _> =
                    outlet.wires.iter_mut().map(TlsConnection::flush).collect();
                let Ok(flushed) = flushed else {
                    self.abandon(outlet);
                    return false;
                };
                has_full_socket |= flushed.contains(&false);
                if let Some(free) = flushed.iter().position(|&is_flushed| is_flushed) {
                    outlet.wires.rotate_left(free);
                    ready.push(outlet.peer);
                }
                true
            });

            let (mut state, now) = (self.state.lock(), Instant::now());
            if state.closing_at.is_some_and(|deadline| now >= deadline) {
                return;
            }
            let Some((peer, frames)) = state.take(&ready, now) else {
                let has_more = ready.iter().any(|peer| !state.peers[peer.index()].heads.is_empty());
                let paced = has_more.then(|| state.pacer.wait(now));
                match paced.into_iter().chain(has_full_socket.then_some(RETRY)).min() {
                    Some(wait) => drop(self.has_work.wait_for(&mut state, wait)),
                    None if state.closing_at.is_some() => return,
                    None => self.has_work.wait(&mut state),
                }
                continue;
            };
            drop(state);

            let at = outlets.iter().position(|outlet| outlet.peer == peer).expect("it is ready");
            let pieces: Vec<_> = frames.iter().map(|frame| IoSlice::new(frame)).collect();
            match outlets[at].wires[0].queue(&pieces) {
                Ok(()) => outlets[at].wires.rotate_left(1),
                Err(_) => self.abandon(&outlets.remove(at)),
            }
        }
    }

    /// A message may have been lost, so the peer must see the end of all connections.
    fn abandon(&self, outlet: &Outlet) {
        outlet.wires.iter().for_each(TlsConnection::hang_up);
        self.state.lock().peers[outlet.peer.index()].is_broken = true;
    }
}

impl State {
    /// The frames of the next write, to one of the peers whose sockets have room.
    fn take(&mut self, ready: &[ServerId], now: Instant) -> Option<(ServerId, Vec<Vec<u8>>)> {
        let has_signals = |peer: &ServerId| !self.peers[peer.index()].signals.is_empty();
        let peer = ready.iter().copied().find(has_signals).or_else(|| self.next(ready, now))?;
        let signals = self.peers[peer.index()].signals.drain(..);
        let (mut frames, mut bytes) = (Vec::from_iter(signals.map(|signal| signal.encode().to_vec())), 0);
        while bytes < WRITE_BYTES && self.next(ready, now) == Some(peer) {
            let frame = self.peers[peer.index()].pop();
            self.pacer.sent(peer, frame.len(), now);
            bytes += frame.len();
            frames.push(frame);
        }
        Some((peer, frames))
    }

    /// Who gets the most urgent message, if that may leave now.
    fn next(&self, ready: &[ServerId], now: Instant) -> Option<ServerId> {
        let head = |&peer: &ServerId| Some((self.peers[peer.index()].heads.peek()?.0, peer));
        let (rank, peer) = ready.iter().filter_map(head).max()?;
        (rank.is_short || self.pacer.wait(now).is_zero()).then_some(peer)
    }
}

impl PeerQueue {
    fn pop(&mut self) -> Vec<u8> {
        let (_, channel) = self.heads.pop().expect("there is a message");
        let messages = &mut self.channels[usize::from(channel)];
        let (_, frame) = messages.pop_front().expect("a channel with a head has a message");
        self.heads.extend(messages.front().map(|&(rank, _)| (rank, channel)));
        frame
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_most_urgent_leaves_first_but_passes_none_of_its_own_channel_and_a_full_socket_stops_no_other() {
        let [one, two, full, ..] = ServerId::ALL;
        let outbox = Outbox::new(3);
        let long = SHORT_BYTES + 1;
        // To whom, channel, urgency, length, and the place in which it should leave.
        for (to, channel, urgency, length, place) in [
            (full, 0, 9, long, 9),
            (one, 0, 1, long, 4),
            (one, 0, 8, long, 5),
            (two, 0, 5, long, 2),
            (one, 1, 5, long, 3),
            (one, 2, 6, long, 1),
            (two, 1, 0, SHORT_BYTES, 0),
        ] {
            outbox.push(to, channel, Urgency::of_hand_overs(urgency, 0), vec![place; length]);
        }
        let writes = std::iter::from_fn(|| outbox.state.lock().take(&[one, two], Instant::now()));
        let places: Vec<_> = writes.flat_map(|(_, frames)| frames).map(|frame| frame[0]).collect();
        assert_eq!(places, [0, 1, 2, 3, 4, 5]);
    }
}
