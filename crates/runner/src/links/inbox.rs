//! What has arrived for one channel, and the credit that it has with each peer.

use std::collections::VecDeque;

use gridlock_mpc::MAX_UNREAD_BYTES;
use gridlock_platform::sync::{Condvar, Mutex, MutexGuard};
use gridlock_sharing::ServerId;

use super::{frame::charge, incoming::Incoming, meter::HALT_LATENCY};

/// Credit is returned whenever this much has been taken.
const CREDIT_BYTES: u64 = 1 << 20;
/// How far a sender may be ahead of the credit that it has had. An honest one never needs as much.
pub(super) const WINDOW_BYTES: u64 = MAX_UNREAD_BYTES as u64 + 2 * CREDIT_BYTES;

pub(super) struct Inbox {
    pub state: Mutex<InboxState>,
    changed: Condvar,
}

pub(super) struct InboxState {
    pub streams: [Stream; ServerId::COUNT],
    /// Whom the channel's owner sleeps for. Nobody else's frames need wake it.
    awaited: Option<ServerId>,
}

/// One channel's traffic with one peer. Amounts are totals, counted by [`charge`].
#[derive(Default)]
pub(super) struct Stream {
    strands: Vec<Strand>,
    /// The strand of the next message. A channel's first has the turn of the channel's number.
    turn: usize,
    arrived: u64,
    taken: u64,
    credited: u64,
    /// What the peer says that it has taken of ours.
    pub taken_by_peer: u64,
}

#[derive(Clone, Default)]
struct Strand {
    /// Topics and contents.
    unread: VecDeque<(u32, Vec<u8>)>,
    has_ended: bool,
}

impl Inbox {
    pub fn new(channel: usize, strands: usize) -> Self {
        let stream = |_| Stream {
            strands: vec![Strand::default(); strands],
            turn: channel % strands,
            ..Stream::default()
        };
        Self {
            state: InboxState { streams: ServerId::ALL.map(stream), awaited: None }.into(),
            changed: Condvar::default(),
        }
    }

    /// Changes what is known of `peer`, whose connection is `incoming`, and wakes the owner if it sleeps for that.
    pub fn update<T>(&self, peer: ServerId, incoming: &Incoming, change: impl FnOnce(&mut Stream) -> T) -> T {
        let mut state = self.state.lock();
        let outcome = change(&mut state.streams[peer.index()]);
        if state.awaited.take_if(|awaited| *awaited == peer).is_some() {
            drop(state);
            incoming.remove_sleeper();
            self.changed.notify_one();
        }
        outcome
    }

    /// Until the next such update, or for a moment.
    pub fn sleep(&self, state: &mut MutexGuard<'_, InboxState>, peer: ServerId, incoming: &Incoming) {
        state.awaited = Some(peer);
        incoming.add_sleeper();
        self.changed.wait_for(state, HALT_LATENCY);
        if state.awaited.take().is_some() {
            incoming.remove_sleeper();
        }
    }
}

impl Stream {
    /// False if the peer has exceeded its credit.
    pub fn put(&mut self, strand: usize, topic: u32, message: Vec<u8>) -> bool {
        self.arrived += charge(message.len());
        self.strands[strand].unread.push_back((topic, message));
        self.arrived <= self.credited + WINDOW_BYTES
    }

    /// Nothing more will come on it. What came before can still be taken.
    pub fn end(&mut self, strand: usize) {
        self.strands[strand].has_ended = true;
    }

    /// Whether the strand of the next message has.
    pub fn has_ended(&self) -> bool {
        self.strands[self.turn].has_ended
    }

    /// The next message with its topic, and the credit that is due for it, if any.
    pub fn take(&mut self) -> Option<(u32, Vec<u8>, Option<u64>)> {
        let (topic, message) = self.strands[self.turn].unread.pop_front()?;
        self.turn = (self.turn + 1) % self.strands.len();
        self.taken += charge(message.len());
        let is_due = self.taken >= self.credited + CREDIT_BYTES;
        if is_due {
            self.credited = self.taken;
        }
        Some((topic, message, is_due.then_some(self.taken)))
    }
}
