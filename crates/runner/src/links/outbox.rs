//! All that waits to go on one strand to a peer. The most urgent message leaves first.
//!
//! The kernel takes little more than it can send at once, so what waits for the link waits here, where it can
//! still be passed. A thread that finds the connection idle writes its own message, which saves a wake-up.
//! Whatever is left over falls to the thread in [`Outbox::run`].

use std::{
    cmp::Reverse,
    collections::{BinaryHeap, VecDeque},
    io::{self, IoSlice},
    time::Instant,
};

use gridlock_circuit::Urgency;
use gridlock_platform::clock;
use gridlock_platform::network::{Connection, Event};
use gridlock_platform::sync::{Condvar, Mutex, MutexGuard, unlocked};

use super::{
    frame::{Header, charge},
    meter::HALT_LATENCY,
    pacer::Paced,
};

/// A message up to this long costs the link next to nothing, and passes all longer ones.
const SHORT_BYTES: usize = 256;
/// Messages share a system call, up to this many bytes.
const WRITE_BYTES: usize = 64 << 10;

pub(super) struct Outbox {
    state: Mutex<State>,
    has_work: Condvar,
    pacer: Option<Paced>,
}

struct State {
    queue: Queue,
    /// `None` while a thread writes to it, and once it has failed.
    wire: Option<Connection>,
    /// The kernel has not taken all of the last write.
    is_full: bool,
    is_broken: bool,
    /// When to give up on what is still queued.
    closing_at: Option<Instant>,
}

#[derive(Default)]
struct Queue {
    /// By channel, the latest credit that has not left. They go before all messages.
    credits: Vec<(u16, u64)>,
    /// So do a ping and a pong, one of each at most.
    signals: Vec<Header>,
    /// Each channel's messages, in order.
    channels: Vec<VecDeque<(Rank, Vec<u8>)>>,
    /// By channel, the charge of all messages that have left.
    departed: Vec<u64>,
    /// The first message of each channel that has any.
    heads: BinaryHeap<(Rank, u16)>,
    /// Counts messages, so that equally urgent ones leave in order.
    serial: u64,
}

/// The greatest goes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    is_short: bool,
    urgency: Urgency,
    serial: Reverse<u64>,
}

impl Outbox {
    pub fn new(mut wire: Connection, channels: usize, pacer: Option<Paced>) -> Self {
        wire.stream.keep_send_queue_short();
        wire.stream.expect_bursts();
        let queue = Queue::new(channels);
        let state = State { queue, wire: Some(wire), is_full: false, is_broken: false, closing_at: None };
        Self { state: state.into(), has_work: Condvar::default(), pacer }
    }

    /// Queues a whole frame, and never waits for the peer. False if the connection has failed.
    pub fn push(&self, channel: u16, urgency: Urgency, frame: Vec<u8>) -> bool {
        self.enqueue(|queue| queue.push(channel, urgency, frame))
    }

    /// Tells the peer how much of a channel has been taken.
    pub fn credit(&self, channel: u16, taken: u64) {
        self.enqueue(|queue| {
            queue.credits.retain(|&(earlier, _)| earlier != channel);
            queue.credits.push((channel, taken));
        });
    }

    /// Sends a ping or a pong.
    pub fn signal(&self, signal: Header) {
        self.enqueue(|queue| {
            queue.signals.retain(|&earlier| earlier != signal);
            queue.signals.push(signal);
        });
    }

    /// The most that the peer can have taken of a channel. Were it believed beyond that, the queue could grow
    /// without bound.
    pub fn departed(&self, channel: u16) -> u64 {
        self.state.lock().queue.departed[usize::from(channel)]
    }

    /// Makes [`Self::run`] return once the kernel has everything, or at the deadline.
    pub fn close(&self, deadline: Instant) {
        self.state.lock().closing_at = Some(deadline);
        self.has_work.notify_one();
    }

    /// Writes what no other thread does, and then hangs up.
    pub fn run(&self) {
        let mut state = self.state.lock();
        while !state.is_broken && state.closing_at.is_none_or(|deadline| clock::now() < deadline) {
            match (state.wire.is_some(), state.has_work()) {
                (true, true) => match self.not_before(&state) {
                    Some(turn) => self.has_work.wait_until(&mut state, turn),
                    None => state = self.write(state),
                },
                (true, false) if state.closing_at.is_some() => break,
                _ => self.has_work.wait(&mut state),
            }
        }
        state.is_broken = true;
        state.wire = None;
    }

    fn enqueue(&self, add: impl FnOnce(&mut Queue)) -> bool {
        let mut state = self.state.lock();
        if state.is_broken {
            return false;
        }
        let is_idle = state.wire.is_some() && !state.has_work();
        let first = state.queue.first();
        add(&mut state.queue);
        if is_idle && self.not_before(&state).is_none() {
            state = self.write(state);
        }
        // The pacer may let a new first message go sooner than the one that it has passed.
        let has_news = is_idle || state.queue.first() != first;
        if has_news && (state.has_work() || state.is_broken || state.closing_at.is_some()) {
            self.has_work.notify_one();
        }
        !state.is_broken
    }

    /// Until when the pacer holds back the next write, if it does.
    fn not_before(&self, state: &State) -> Option<Instant> {
        let pacer = self.pacer.as_ref().filter(|_| !state.is_full)?;
        let rank = state.queue.first().filter(|rank| !rank.is_short)?;
        pacer.not_before(rank.urgency, clock::now())
    }

    /// Makes one write, or waits a moment for room to finish the last. Others may queue meanwhile.
    fn write<'a>(&self, mut state: MutexGuard<'a, State>) -> MutexGuard<'a, State> {
        let mut wire = state.wire.take().expect("nobody else is writing");
        let frames = (!state.is_full).then(|| state.queue.take());
        if let Some((pacer, frames)) = self.pacer.as_ref().zip(frames.as_ref()) {
            pacer.count_departure(frames.iter().map(Vec::len).sum(), clock::now());
        }
        let flushed: io::Result<bool> = unlocked(&mut state, || {
            match frames {
                Some(frames) => {
                    wire.stream.queue(&Vec::from_iter(frames.iter().map(|frame| IoSlice::new(frame))))?
                }
                None => wire.stream.wait(Event::Writable, HALT_LATENCY)?,
            }
            wire.stream.flush()
        });
        match flushed {
            Ok(is_flushed) if !state.is_broken => (state.wire, state.is_full) = (Some(wire), !is_flushed),
            _ => state.is_broken = true,
        }
        state
    }
}

impl State {
    fn has_work(&self) -> bool {
        let Queue { credits, signals, heads, .. } = &self.queue;
        self.is_full || !credits.is_empty() || !signals.is_empty() || !heads.is_empty()
    }
}

impl Queue {
    fn new(channels: usize) -> Self {
        Self { channels: vec![VecDeque::new(); channels], departed: vec![0; channels], ..Self::default() }
    }

    fn push(&mut self, channel: u16, urgency: Urgency, frame: Vec<u8>) {
        self.serial += 1;
        let rank = Rank { is_short: frame.len() <= SHORT_BYTES, urgency, serial: Reverse(self.serial) };
        let messages = &mut self.channels[usize::from(channel)];
        messages.push_back((rank, frame));
        if messages.len() == 1 {
            self.heads.push((rank, channel));
        }
    }

    fn first(&self) -> Option<Rank> {
        self.heads.peek().map(|&(rank, _)| rank)
    }

    /// The frames of the next write. Long messages do not slip past the pacer behind a short one.
    fn take(&mut self) -> Vec<Vec<u8>> {
        let credits = self.credits.drain(..).map(|(channel, taken)| Header::Credit { channel, taken });
        let headers = credits.chain(self.signals.drain(..));
        let (mut frames, mut bytes) = (Vec::from_iter(headers.map(|it| it.encode().to_vec())), 0);
        let is_short = self.first().is_some_and(|rank| rank.is_short);
        while bytes < WRITE_BYTES
            && self.first().is_some_and(|rank| rank.is_short || !is_short)
            && let Some((_, channel)) = self.heads.pop()
        {
            let messages = &mut self.channels[usize::from(channel)];
            let (_, frame) = messages.pop_front().expect("a channel with a head has a message");
            self.heads.extend(messages.front().map(|&(rank, _)| (rank, channel)));
            self.departed[usize::from(channel)] += charge(frame.len() - Header::BYTES);
            bytes += frame.len();
            frames.push(frame);
        }
        frames
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_most_urgent_leaves_first_but_passes_none_of_its_own_channel() {
        let (mut queue, long) = (Queue::new(5), SHORT_BYTES + 1);
        // Channel, urgency, length, and the place in which it should leave.
        for (channel, urgency, length, place) in [
            (0, 1, long, 4),
            (0, 8, long, 5),
            (1, 5, long, 2),
            (2, 5, long, 3),
            (3, 6, long, 1),
            (4, 0, SHORT_BYTES, 0),
        ] {
            queue.push(channel, Urgency::of_hand_overs(urgency, 0), vec![place; length]);
        }
        let frames = [queue.take(), queue.take()].concat();
        assert_eq!(Vec::from_iter(frames.iter().map(|frame| frame[0])), [0, 1, 2, 3, 4, 5]);
    }
}
