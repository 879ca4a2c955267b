//! A network of queues.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Condvar, Mutex};
use std::time::{Duration, Instant};

use gridlock_sharing::ServerId;

use gridlock_mpc::{Channel, LinkError, MAX_MESSAGE_BYTES, MAX_UNREAD_BYTES, Tag, Transport};

/// A message on its way. Changes to its tag, payload and delay reach the receiver.
#[derive(Clone, Debug)]
pub struct Message {
    /// Its sender.
    pub from: ServerId,
    /// Its receiver.
    pub to: ServerId,
    /// The shard that both belong to.
    pub shard: usize,
    /// Its channel, numbered as in [`Tuning::channels`](gridlock_mpc::Tuning::channels).
    pub channel: usize,
    /// How many came before it, from this sender to this receiver on this channel.
    pub index: usize,
    /// Its topic.
    pub tag: Tag,
    /// Its contents.
    pub payload: Vec<u8>,
    /// How long it takes to arrive.
    pub delay: Duration,
}

/// What becomes of a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// It arrives.
    Deliver,
    /// It arrives twice.
    Repeat,
    /// It never arrives. The receiver times out at once, so that tests need no clock.
    Withhold,
}

pub(super) type Tap = Arc<dyn Fn(&mut Message) -> Fate + Send + Sync>;

pub(super) struct Network {
    shard: usize,
    links: Vec<Link>,
    gone: [AtomicBool; ServerId::COUNT],
    delay: Duration,
    tap: Option<Tap>,
}

/// One direction of one channel between two servers.
#[derive(Default)]
struct Link {
    queue: Mutex<Queue>,
    changed: Condvar,
}

#[derive(Default)]
struct Queue {
    /// Each message with the time at which it arrives, or `None` if it was withheld.
    messages: VecDeque<Option<(Instant, Message)>>,
    unread_bytes: usize,
}

impl Network {
    pub fn new(shard: usize, channels: usize, delay: Duration, tap: Option<Tap>) -> Arc<Self> {
        let links = (0..channels * ServerId::COUNT * ServerId::COUNT).map(|_| Link::default()).collect();
        Arc::new(Self { shard, links, gone: Default::default(), delay, tap })
    }

    pub fn join(self: &Arc<Self>, me: ServerId) -> Arc<dyn Transport> {
        Arc::new(Port { network: self.clone(), me })
    }

    fn link(&self, channel: usize, from: ServerId, to: ServerId) -> &Link {
        &self.links[(channel * ServerId::COUNT + from.index()) * ServerId::COUNT + to.index()]
    }

    fn is_gone(&self, server: ServerId) -> bool {
        self.gone[server.index()].load(Ordering::SeqCst)
    }
}

struct Port {
    network: Arc<Network>,
    me: ServerId,
}

impl Transport for Port {
    fn channel(&self, index: usize) -> Box<dyn Channel> {
        Box::new(End { network: self.network.clone(), me: self.me, channel: index, sent: Default::default() })
    }

    fn close(&self) {
        if !self.network.gone[self.me.index()].swap(true, Ordering::SeqCst) {
            for link in &self.network.links {
                let _no_receiver_is_between_looking_and_waiting = link.queue.lock();
                link.changed.notify_all();
            }
        }
    }
}

struct End {
    network: Arc<Network>,
    me: ServerId,
    channel: usize,
    sent: [usize; ServerId::COUNT],
}

impl Channel for End {
    fn send(&mut self, to: ServerId, tag: Tag, payload: &[u8]) -> Result<(), LinkError> {
        assert!((1..=MAX_MESSAGE_BYTES).contains(&payload.len()), "{tag} has {} bytes", payload.len());
        if self.network.is_gone(self.me) {
            return Err(LinkError::Closed);
        }
        let (channel, index) = (self.channel, self.sent[to.index()]);
        self.sent[to.index()] += 1;
        let mut message = Message {
            from: self.me,
            to,
            shard: self.network.shard,
            channel,
            index,
            tag,
            payload: payload.to_vec(),
            delay: self.network.delay,
        };
        let fate = self.network.tap.as_ref().map_or(Fate::Deliver, |tap| tap(&mut message));

        let (link, arrival) = (self.network.link(channel, self.me, to), Instant::now() + message.delay);
        let mut queue = link.queue.lock().expect("no panic");
        if fate == Fate::Repeat {
            queue.unread_bytes += message.payload.len();
            queue.messages.push_back(Some((arrival, message.clone())));
        }
        queue.unread_bytes += message.payload.len();
        queue.messages.push_back((fate != Fate::Withhold).then_some((arrival, message)));
        let flooded = queue.unread_bytes > MAX_UNREAD_BYTES;
        drop(queue);
        link.changed.notify_one();
        // A real transport would refuse this, so the protocol must never need it.
        if flooded { Err(LinkError::Flood) } else { Ok(()) }
    }

    fn recv(&mut self, from: ServerId, tag: Tag, payload: &mut [u8]) -> Result<(), LinkError> {
        let link = self.network.link(self.channel, from, self.me);
        let mut queue = link.queue.lock().expect("no panic");
        let (arrival, message) = loop {
            if self.network.is_gone(self.me) {
                return Err(LinkError::Closed);
            }
            match queue.messages.pop_front() {
                Some(next) => break next.ok_or(LinkError::Silent)?,
                None if self.network.is_gone(from) => {
                    return Err(LinkError::Disconnected("it hung up".into()));
                }
                None => queue = link.changed.wait(queue).expect("no panic"),
            }
        };
        queue.unread_bytes -= message.payload.len();
        drop(queue);
        std::thread::sleep(arrival.saturating_duration_since(Instant::now()));
        if message.tag != tag {
            return Err(LinkError::WrongTopic);
        }
        if message.payload.len() != payload.len() {
            return Err(LinkError::WrongLength);
        }
        payload.copy_from_slice(&message.payload);
        Ok(())
    }
}
