//! Where the messages for one shard wait until it asks for them.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use gridlock_platform::sync::{Condvar, Mutex};

/// The most shards that a computation can have.
pub const MOST_SHARDS: usize = 16;
/// Channels are spread over so many locks, so that a message seldom wakes a thread that waits for another.
const SLOTS: usize = 32;

/// The way to one shard. It must be private, and keep each sender's messages in order.
pub trait Outlet: Send + Sync {
    /// Hands over a message, without waiting for the shard.
    fn send(&self, from: usize, channel: u64, words: Vec<u64>);

    /// Says that a shard will send nothing more.
    fn hang_up(&self, from: usize);
}

/// One shard's unread messages. Within a process it is that shard's [`Outlet`] too.
#[derive(Default)]
pub struct Mailbox {
    slots: [Slot; SLOTS],
    /// A bit for each shard that has hung up.
    gone: AtomicU64,
}

#[derive(Default)]
struct Slot {
    queues: Mutex<Queues>,
    changed: Condvar,
}

/// By sender and channel. None is empty.
type Queues = BTreeMap<(usize, u64), VecDeque<Vec<u64>>>;

impl Mailbox {
    /// Waits for the next message, unless its sender has hung up without sending it.
    pub(super) fn recv(&self, from: usize, channel: u64) -> Option<Vec<u64>> {
        let slot = &self.slots[channel as usize % SLOTS];
        let mut queues = slot.queues.lock();
        loop {
            if let Some(queue) = queues.get_mut(&(from, channel)) {
                let words = queue.pop_front();
                if queue.is_empty() {
                    queues.remove(&(from, channel));
                }
                return words;
            }
            if self.is_gone(from) {
                return None;
            }
            slot.changed.wait(&mut queues);
        }
    }

    pub(super) fn is_gone(&self, shard: usize) -> bool {
        self.gone.load(SeqCst) >> shard & 1 == 1
    }
}

impl Outlet for Mailbox {
    fn send(&self, from: usize, channel: u64, words: Vec<u64>) {
        let slot = &self.slots[channel as usize % SLOTS];
        slot.queues.lock().entry((from, channel)).or_default().push_back(words);
        slot.changed.notify_all();
    }

    fn hang_up(&self, from: usize) {
        self.gone.fetch_or(1 << from, SeqCst);
        for slot in &self.slots {
            let _nobody_is_between_looking_and_waiting = slot.queues.lock();
            slot.changed.notify_all();
        }
    }
}
