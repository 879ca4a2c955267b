//! How the *shards* of one party talk to each other. `docs/shards.md` has the design.
//!
//! Every shard records the same circuit, runs an equal part of the lanes, and holds only their pieces of each secret.
//! So every operation here is *collective*: all shards call it, in the same order, on the same channel.

mod cut;
mod mailbox;

use std::sync::{Arc, OnceLock};

use gridlock_platform::sync::Mutex;

pub(crate) use self::cut::Sharding;
pub use self::cut::{Cut, Recut};
pub use self::mailbox::{MOST_SHARDS, Mailbox, Outlet};

/// One shard's end of one channel to all shards of its party. A clone is the same channel, for the same thread.
///
/// By default there is one shard, which never sends or fails.
#[derive(Clone, Default)]
pub struct Fabric {
    port: Option<Arc<Port>>,
    channel: u64,
}

struct Port {
    shard: usize,
    mailbox: Arc<Mailbox>,
    outlets: Vec<Arc<dyn Outlet>>,
    channels: Mutex<u64>,
    on_close: OnceLock<Box<dyn Fn() + Send + Sync>>,
}

/// Some shard has stopped, so all must.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("another shard of this party has stopped")]
pub struct ShardLost;

impl Fabric {
    /// The end of `shard`, which receives in `mailbox`. There is an outlet for each shard, itself included.
    pub fn new(shard: usize, mailbox: Arc<Mailbox>, outlets: Vec<Arc<dyn Outlet>>) -> Self {
        assert!(shard < outlets.len() && outlets.len() <= MOST_SHARDS);
        let port = Port { shard, mailbox, outlets, channels: Mutex::new(0), on_close: OnceLock::new() };
        Self { port: Some(port).filter(|port| port.outlets.len() > 1).map(Arc::new), channel: 0 }
    }

    /// The ends of so many shards in one process.
    pub fn in_process(shards: usize) -> Vec<Self> {
        let mailboxes = Vec::from_iter((0..shards).map(|_| Arc::new(Mailbox::default())));
        let outlets = Vec::from_iter(mailboxes.iter().map(|mailbox| mailbox.clone() as Arc<dyn Outlet>));
        (0..shards).map(|shard| Self::new(shard, mailboxes[shard].clone(), outlets.clone())).collect()
    }

    /// This shard's number.
    pub fn shard(&self) -> usize {
        self.port.as_ref().map_or(0, |port| port.shard)
    }

    /// How many there are.
    pub fn shards(&self) -> usize {
        self.port.as_ref().map_or(1, |port| port.outlets.len())
    }

    /// The other shards.
    pub fn others(&self) -> impl Iterator<Item = usize> + use<> {
        let own = self.shard();
        (0..self.shards()).filter(move |&shard| shard != own)
    }

    /// A new channel, for another thread. All shards must ask for as many, in the same order.
    pub fn fork(&self) -> Self {
        let Some(port) = &self.port else { return Self::default() };
        let mut channels = port.channels.lock();
        *channels += 1;
        Self { port: self.port.clone(), channel: *channels }
    }

    /// The channel that is set aside for the [relay](crate::relay).
    pub(crate) fn for_relay(&self) -> Self {
        Self { port: self.port.clone(), channel: u64::MAX }
    }

    /// Gives each shard its message, and returns the one from each. With fewer messages, only that many shards take part.
    pub fn all_to_all(&self, mut messages: Vec<Vec<u64>>) -> Result<Vec<Vec<u64>>, ShardLost> {
        self.check()?;
        let count = messages.len();
        let others = || self.others().filter(move |&other| other.max(self.shard()) < count);
        others().for_each(|to| self.send(to, std::mem::take(&mut messages[to])));
        for from in others() {
            messages[from] = self.recv(from)?;
        }
        Ok(messages)
    }

    /// Returns once every shard has called it.
    pub fn barrier(&self) -> Result<(), ShardLost> {
        self.all_to_all(vec![Vec::new(); self.shards()]).map(drop)
    }

    /// The first shard's `words`. That shard does not wait.
    pub fn broadcast(&self, words: Vec<u64>) -> Result<Vec<u64>, ShardLost> {
        if self.shard() > 0 {
            return self.recv(0);
        }
        self.others().for_each(|to| self.send(to, words.clone()));
        self.check().map(|()| words)
    }

    /// Gives the first shard the `words` of each. The others get `None`, and do not wait.
    pub fn gather(&self, words: Vec<u64>) -> Result<Option<Vec<Vec<u64>>>, ShardLost> {
        if self.shard() > 0 {
            self.send(0, words);
            return self.check().map(|()| None);
        }
        [Ok(words)]
            .into_iter()
            .chain(self.others().map(|from| self.recv(from)))
            .collect::<Result<_, _>>()
            .map(Some)
    }

    /// Fails if this end is closed, which it is for good once any call has failed.
    pub fn check(&self) -> Result<(), ShardLost> {
        let is_closed = self.port.as_ref().is_some_and(|port| port.mailbox.is_gone(port.shard));
        if is_closed { Err(ShardLost) } else { Ok(()) }
    }

    /// Ends every wait of this shard, and of others for it. So does dropping all its channels.
    pub fn close(&self) {
        if let Some(port) = self.port.as_ref().filter(|_| self.check().is_ok()) {
            port.hang_up();
            port.on_close.get().into_iter().for_each(|act| act());
        }
    }

    /// Has `act` called when this end is closed. A backend uses it to stop the threads that wait for other parties.
    pub fn on_close(&self, act: impl Fn() + Send + Sync + 'static) {
        if let Some(port) = &self.port {
            assert!(port.on_close.set(Box::new(act)).is_ok(), "a fabric serves one backend");
        }
    }

    fn send(&self, to: usize, words: Vec<u64>) {
        // A shard that has lost a message goes on with zeros for a moment, and those must not spread.
        if let Some(port) = self.port.as_ref().filter(|_| self.check().is_ok()) {
            port.outlets[to].send(port.shard, self.channel, words);
        }
    }

    fn recv(&self, from: usize) -> Result<Vec<u64>, ShardLost> {
        let words = self.port.as_ref().and_then(|port| port.mailbox.recv(from, self.channel));
        words.ok_or(ShardLost).inspect_err(|_| self.close())
    }
}

impl Port {
    fn hang_up(&self) {
        self.mailbox.hang_up(self.shard);
        for (shard, outlet) in self.outlets.iter().enumerate() {
            self.mailbox.hang_up(shard);
            outlet.hang_up(self.shard);
        }
    }
}

impl Drop for Port {
    fn drop(&mut self) {
        self.hang_up();
    }
}
