//! Runs the honest members of a recorded attempt again, against liars who have already sent everything.

use std::collections::BTreeMap;
use std::sync::{Arc, Condvar, Mutex};
use std::time::Duration;
use std::{fs, thread};

use gridlock_mpc::{Channel, LinkError, Tag, Topic, Transport};
use gridlock_sharing::ServerId;

/// One direction of one channel between two members.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Link {
    pub shard: usize,
    pub channel: usize,
    pub from: ServerId,
    pub to: ServerId,
}

/// Every message of an attempt whose keys are fixed, so that it sends the same ones each time.
pub type Recording = BTreeMap<Link, Vec<(Tag, Vec<u8>)>>;

/// A network on which a message is the recorded one, and can be read once it has been let through.
pub struct Replay {
    recording: Arc<Recording>,
    /// A step for which nobody waits, as if it had been left out of the protocol.
    skipped: Option<Topic>,
    let_through: Mutex<BTreeMap<Link, usize>>,
    changed: BTreeMap<Link, Condvar>,
}

impl Replay {
    pub fn new(recording: Arc<Recording>, skipped: Option<Topic>) -> Arc<Self> {
        let changed = recording.keys().map(|&link| (link, Condvar::new())).collect();
        Arc::new(Self { recording, skipped, let_through: Mutex::default(), changed })
    }

    pub fn transport(self: &Arc<Self>, me: ServerId, shard: usize) -> Arc<dyn Transport> {
        Arc::new(Port { replay: self.clone(), me, shard })
    }

    /// Makes the first `count` messages of a link readable. An honest member does so by sending them.
    pub fn let_through(&self, link: Link, count: usize) {
        self.let_through.lock().unwrap().insert(link, count);
        self.changed[&link].notify_all();
    }

    /// Waits until no member can go on, and returns how many messages of each link have been sent by then.
    pub fn when_stuck(&self) -> BTreeMap<Link, usize> {
        let mut before = None;
        loop {
            let now = sleeping_threads();
            if now.is_some() && now == before {
                return self.let_through.lock().unwrap().clone();
            }
            if now.is_none() {
                thread::sleep(Duration::from_micros(500));
            }
            before = now;
        }
    }
}

/// What the kernel says of all other threads of this process, if each of them is asleep.
///
/// That includes how often each was scheduled. So two equal answers show a moment at which all slept. A member has
/// no timers, and so will sleep until the test does something.
fn sleeping_threads() -> Option<Vec<String>> {
    let me = fs::read_link("/proc/thread-self").unwrap();
    let threads = fs::read_dir("/proc/self/task").unwrap().map(|thread| thread.unwrap().path());
    let describe = |thread: std::path::PathBuf| {
        let status = fs::read_to_string(thread.join("status")).ok()?;
        let lines = status.lines().filter(|line| line.starts_with("Pid:") || line.contains("ctxt_switches"));
        status.contains("State:\tS").then(|| lines.collect())
    };
    threads.filter(|thread| thread.file_name() != me.file_name()).map(describe).collect()
}

struct Port {
    replay: Arc<Replay>,
    me: ServerId,
    shard: usize,
}

impl Transport for Port {
    fn channel(&self, channel: usize) -> Box<dyn Channel> {
        Box::new(End {
            replay: self.replay.clone(),
            me: self.me,
            shard: self.shard,
            channel,
            positions: BTreeMap::new(),
        })
    }

    /// Every replay runs to its end, so nobody is left waiting.
    fn close(&self) {}
}

struct End {
    replay: Arc<Replay>,
    me: ServerId,
    shard: usize,
    channel: usize,
    positions: BTreeMap<Link, usize>,
}

impl End {
    fn next(&mut self, from: ServerId, to: ServerId) -> (Link, usize) {
        let link = Link { shard: self.shard, channel: self.channel, from, to };
        let position = self.positions.entry(link).or_default();
        *position += 1;
        (link, *position - 1)
    }
}

impl Channel for End {
    fn send(&mut self, to: ServerId, _: Tag, _: &[u8]) -> Result<(), LinkError> {
        let (link, index) = self.next(self.me, to);
        self.replay.let_through(link, index + 1);
        Ok(())
    }

    fn recv(&mut self, from: ServerId, tag: Tag, message: &mut [u8]) -> Result<(), LinkError> {
        let ((link, index), replay) = (self.next(from, self.me), &self.replay);
        if replay.skipped != Some(tag.topic) {
            let is_held = |counts: &mut BTreeMap<_, _>| counts.get(&link).is_none_or(|&count| count <= index);
            drop(replay.changed[&link].wait_while(replay.let_through.lock().unwrap(), is_held).unwrap());
        }
        message.copy_from_slice(&replay.recording[&link][index].1);
        Ok(())
    }
}
