//! The other six servers, as this one talks to them.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use futures::future::BoxFuture;
use gridlock_charter::{SERVERS, ServerId, decode, encode};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::ledger::BookKey;
use crate::log;
use crate::platform::Platform;

/// A peer that has been silent for this long counts as unreachable. That only orders whom we ask first.
const SILENCE: Duration = Duration::from_secs(4);

/// A peer that has kept us waiting is asked after the others for this long.
const GRUDGE: Duration = Duration::from_secs(30);

/// Authenticated, private links to the other servers. They may lose, delay and reorder anything.
pub trait Transport: Send + Sync {
    /// Sends a message that needs no answer.
    fn tell(&self, to: ServerId, message: Bytes);

    /// Sends a query. The answer may never come.
    fn ask(&self, to: ServerId, query: Bytes) -> BoxFuture<'static, Option<Bytes>>;
}

/// What one server asks another. Every answer can be checked, so none has to be believed.
#[derive(Serialize, Deserialize)]
pub enum Query {
    /// About the log.
    Log(log::Query),
    /// Copies of these books, for a repair.
    Books {
        /// Which books.
        keys: Vec<BookKey>,
        /// Whether to send the contents, or only the seeds that both servers may hold.
        contents: bool,
    },
}

/// A [`Transport`] that speaks our messages and remembers who answers.
pub struct Peers {
    me: ServerId,
    transport: Arc<dyn Transport>,
    platform: Platform,
    answered_at: Mutex<[Option<SystemTime>; SERVERS]>,
    dawdled_at: Mutex<[Option<SystemTime>; SERVERS]>,
    turn: AtomicUsize,
}

impl Peers {
    /// The peers of `me`.
    pub fn new(me: ServerId, transport: Arc<dyn Transport>, platform: Platform) -> Self {
        Self {
            me,
            transport,
            platform,
            answered_at: Mutex::default(),
            dawdled_at: Mutex::default(),
            turn: AtomicUsize::new(me.index()),
        }
    }

    /// All six.
    pub fn all(&self) -> impl Iterator<Item = ServerId> {
        ServerId::ALL.into_iter().filter(|&server| server != self.me)
    }

    /// Those that have answered lately.
    pub fn reachable(&self) -> Vec<ServerId> {
        let answered_at = *self.answered_at.lock();
        let lately = |then| self.platform.since(then) < SILENCE;
        self.all().filter(|peer| answered_at[peer.index()].is_some_and(lately)).collect()
    }

    /// All six: the prompt, then the slow, then the silent. Each call starts with another, to spread the load.
    pub fn in_turn(&self) -> Vec<ServerId> {
        let mut order = self.reachable();
        let first = self.turn.fetch_add(1, Ordering::Relaxed) % order.len().max(1);
        order.rotate_left(first);
        let dawdled_at = *self.dawdled_at.lock();
        order.sort_by_key(|peer| {
            dawdled_at[peer.index()].is_some_and(|then| self.platform.since(then) < GRUDGE)
        });
        let silent: Vec<_> = self.all().filter(|peer| !order.contains(peer)).collect();
        [order, silent].concat()
    }

    /// Sends `gossip` to each of `to`.
    pub fn tell(&self, to: impl IntoIterator<Item = ServerId>, gossip: &log::Gossip) {
        let message = Bytes::from(encode(gossip));
        for peer in to {
            self.transport.tell(peer, message.clone());
        }
    }

    /// Asks one peer. Silence and nonsense both give `None`.
    pub async fn ask<T: DeserializeOwned>(
        &self,
        peer: ServerId,
        query: &Query,
        limit: Duration,
    ) -> Option<T> {
        let asked_at = self.platform.now();
        let answer = self.platform.within(limit, self.transport.ask(peer, encode(query).into())).await;
        if self.platform.since(asked_at) > limit / 4 {
            self.dawdled_at.lock()[peer.index()] = Some(self.platform.now());
        }
        let answer = answer??;
        self.answered_at.lock()[peer.index()] = Some(self.platform.now());
        decode(&answer).ok()
    }
}
