//! The other six servers, as this one talks to them.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use gridlock_book::FirmTag;
use gridlock_net::Rate;
use gridlock_platform::Platform;
use gridlock_platform::network::Transport;
use gridlock_platform::sync::Mutex;
use gridlock_protocol::{BookId, Digest, Enactment, Endorsed, SERVERS, ServerId, decode, encode, list_len};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::allowance::Allowances;
use crate::log::messages::{self, BLOCKS_AN_ANSWER, Gossip};
use crate::patience::Patience;

/// A peer that has been silent for this long counts as unreachable. That decides whom we ask first,
/// what the status says, and never what is agreed.
const SILENCE: Duration = Duration::from_secs(4);
/// A shorter answer does not show how long data takes.
const LONG_ANSWER_BYTES: usize = 1 << 20;
/// The longest report, or piece of a snapshot or book, with room to spare.
const MAX_PLAIN_ANSWER_BYTES: usize = 4 << 20;
const MAX_LOG_QUERY_BYTES: usize = 64;
/// What is taken from one peer, in messages and queries. The rest is dropped unread.
const MESSAGE_RATE: Rate = Rate::with_burst_seconds(16 << 20, 1);
/// What a message costs on top of its bytes.
const MESSAGE_COST: usize = 2 << 10;
/// What one peer is sent of blocks and snapshots. The time taken to read them counts too, at the same rate.
const ANSWER_RATE: Rate = Rate::with_burst_seconds(8 << 20, 4);

/// What one server asks another. Every answer can be checked, so none has to be believed.
#[derive(Serialize, Deserialize)]
pub enum Query {
    /// About the log.
    Log(messages::Query),
    /// Copies of these books, for a repair.
    Books {
        /// Which books.
        keys: Vec<(FirmTag, BookId)>,
        /// Whether to send the contents, or only the seeds that both servers may hold.
        contents: bool,
    },
    /// What follows the asker's charter.
    Amendments {
        /// How often that has been amended.
        known: u32,
        /// Its last enactment, for a peer that lacks it and would not know where to ask.
        newest: Option<Box<Endorsed<Enactment>>>,
    },
    /// Which [circuit](gridlock_protocol::CIRCUIT) it computes.
    Circuit,
    /// A piece of the contents of a large book.
    Piece {
        /// Which book.
        key: (FirmTag, BookId),
        /// Which piece, from 0.
        number: u32,
    },
    /// How long past nights took by its clock. That cannot be checked, so the asker takes a median.
    Nights,
    /// Whether it saves books. That cannot be checked either, and only times a restart.
    IsReady,
    /// Its signature on its newest [restore point](gridlock_protocol::RestorePoint).
    RestorePoint(gridlock_protocol::VariantSince<4, ()>),
    /// That point itself.
    Point,
    /// A piece of that point's state. The last is short.
    PointPiece {
        /// The hash of the whole.
        state: Digest,
        /// Which piece, from 0.
        number: u32,
    },
}

impl Query {
    /// What an encoded query asks about the log, if it does.
    pub fn about_the_log(query: &[u8]) -> Option<messages::Query> {
        match (query.len() <= MAX_LOG_QUERY_BYTES).then(|| decode(query))? {
            Ok(Self::Log(query)) => Some(query),
            _ => None,
        }
    }

    /// Refuses unread what no honest peer would send, since decoding it could take all our memory.
    fn read_answer<T: DeserializeOwned>(&self, answer: &[u8]) -> Option<T> {
        let is_in_proportion = match self {
            Self::Books { keys, .. } => list_len(answer)? <= keys.len(),
            Self::Nights => list_len(answer)? <= gridlock_protocol::Night::KEPT,
            Self::Log(messages::Query::Blocks { .. }) => list_len(answer)? <= BLOCKS_AN_ANSWER,
            Self::Log(_)
            | Self::Amendments { .. }
            | Self::Circuit
            | Self::IsReady
            | Self::Piece { .. }
            | Self::Point
            | Self::PointPiece { .. }
            | Self::RestorePoint(_) => answer.len() <= MAX_PLAIN_ANSWER_BYTES,
        };
        is_in_proportion.then(|| decode(answer).ok())?
    }
}

/// A [`Transport`] that speaks our messages and remembers who answers.
pub struct Peers {
    me: ServerId,
    transport: Arc<dyn Transport<ServerId>>,
    platform: Platform,
    answered_at: Mutex<[Option<SystemTime>; SERVERS]>,
    /// When each last sent anything at all.
    heard_at: Mutex<[Option<SystemTime>; SERVERS]>,
    /// For short answers, which a long link holds up.
    for_replies: Mutex<Patience>,
    /// For blocks, snapshots and books, which a thin one does too.
    for_data: Mutex<Patience>,
    /// How long each has kept us waiting for data, in all. A query under way counts with its usual limit.
    waited: Mutex<[Duration; SERVERS]>,
    for_messages: Allowances,
    for_answers: Allowances,
}

impl Peers {
    /// The peers of `me`.
    pub fn new(me: ServerId, transport: Arc<dyn Transport<ServerId>>, platform: Platform) -> Self {
        Self {
            me,
            transport,
            answered_at: Mutex::default(),
            heard_at: Mutex::default(),
            for_replies: Mutex::default(),
            for_data: Mutex::default(),
            waited: Mutex::default(),
            for_messages: Allowances::new(MESSAGE_RATE, &platform),
            for_answers: Allowances::new(ANSWER_RATE, &platform),
            platform,
        }
    }

    /// Decodes a peer's message, if its allowance pays for it.
    pub fn read_gossip(&self, from: ServerId, message: &[u8]) -> Option<Gossip> {
        let gossip: Gossip = self.read(from, message)?;
        self.for_messages.charge(from, gossip.surcharge());
        Some(gossip)
    }

    /// The same for a query.
    pub fn read_query(&self, from: ServerId, query: &[u8]) -> Option<Query> {
        self.read(from, query)
    }

    fn read<T: DeserializeOwned>(&self, from: ServerId, bytes: &[u8]) -> Option<T> {
        self.heard_at.lock()[from.index()] = Some(self.platform.now());
        self.for_messages.try_charge(from, bytes.len() + MESSAGE_COST).then(|| decode(bytes).ok())?
    }

    /// Charges a peer for blocks or a piece of a snapshot or restore point, which took `work` to read, and gives how long to
    /// hold them back. Reports are small, and books have a limit of their own.
    pub fn delay_of_answer(&self, to: ServerId, query: &[u8], answer: &[u8], work: Duration) -> Duration {
        if !matches!(
            (query.len() <= MAX_LOG_QUERY_BYTES).then(|| decode(query)),
            Some(Ok(Query::Log(messages::Query::Blocks { .. } | messages::Query::Chunk { .. })
                | Query::PointPiece { .. }))
        ) {
            return Duration::ZERO;
        }
        self.for_answers.charge(to, answer.len() + self.for_answers.bytes_in(work))
    }

    /// All six.
    pub fn all(&self) -> impl Iterator<Item = ServerId> {
        ServerId::ALL.into_iter().filter(|&server| server != self.me)
    }

    /// Those that have answered lately.
    pub fn reachable(&self) -> Vec<ServerId> {
        let answered_at = *self.answered_at.lock();
        let silence = self.stretched(SILENCE, &self.for_replies);
        let lately = |then| self.platform.since(then) < silence;
        self.all().filter(|peer| answered_at[peer.index()].is_some_and(lately)).collect()
    }

    /// A running server asks us for a report, or votes, every few seconds, however far away it is.
    fn is_alive(&self, peer: ServerId) -> bool {
        self.heard_at.lock()[peer.index()].is_some_and(|then| self.platform.since(then) < SILENCE)
    }

    fn stretched(&self, limit: Duration, patience: &Mutex<Patience>) -> Duration {
        let alive = self.all().filter(|&peer| self.is_alive(peer));
        limit.max(patience.lock().time(alive, self.platform.now()))
    }

    /// How long data may take that usually takes less than `limit`.
    pub fn time_for_data(&self, limit: Duration) -> Duration {
        self.stretched(limit, &self.for_data)
    }

    /// Takes note that `peer` is given up for sending data more slowly than `limit` allows.
    pub fn note_slow_data(&self, peer: ServerId, limit: Duration) {
        self.for_data.lock().note_timeout(peer, limit, self.platform.now());
    }

    /// All six, the reachable ones first, and of those the one that has cost us the least time. That
    /// spreads the load, and at whatever pace a liar answers, it costs little more than an honest peer.
    pub fn in_turn(&self) -> Vec<ServerId> {
        let (reachable, waited) = (self.reachable(), *self.waited.lock());
        let mut order: Vec<_> = self.all().collect();
        order.rotate_left(self.me.index() % (SERVERS - 1));
        order.sort_by_key(|peer| (!reachable.contains(peer), waited[peer.index()]));
        order
    }

    /// Has `fetch` try each peer [in turn](Self::in_turn), until one gives what it finds right.
    pub async fn first_to_give<T, F: Future<Output = Option<T>>>(
        &self,
        fetch: impl Fn(ServerId) -> F,
    ) -> Option<T> {
        for peer in self.in_turn() {
            if let Some(checked) = fetch(peer).await {
                return Some(checked);
            }
        }
        None
    }

    /// Sends `gossip` to each of `to`.
    pub fn tell(&self, to: impl IntoIterator<Item = ServerId>, gossip: &Gossip) {
        let message = Bytes::from(encode(gossip));
        for peer in to {
            self.transport.tell(peer, message.clone());
        }
    }

    /// [`Self::ask`] for data that others have too, which counts toward the order of [`Self::in_turn`].
    pub async fn fetch<T: DeserializeOwned>(
        &self,
        peer: ServerId,
        query: &Query,
        limit: Duration,
    ) -> Option<T> {
        self.waited.lock()[peer.index()] += limit;
        let wait = Wait { peers: self, peer, limit, began: self.platform.now() };
        let answer = self.await_answer(peer, query, limit, &self.for_data).await?;
        if answer.len() >= LONG_ANSWER_BYTES {
            self.for_data.lock().note_answer(peer, self.platform.since(wait.began), self.platform.now());
        }
        query.read_answer(&answer)
    }

    /// Asks one peer. Silence and nonsense both give `None`. It waits beyond `limit` if that has proved too short.
    pub async fn ask<T: DeserializeOwned>(
        &self,
        peer: ServerId,
        query: &Query,
        limit: Duration,
    ) -> Option<T> {
        query.read_answer(&self.ask_for_bytes(peer, query, limit).await?)
    }

    /// The same, for a caller that must tell the two apart.
    pub async fn ask_for_bytes(&self, peer: ServerId, query: &Query, limit: Duration) -> Option<Bytes> {
        let began = self.platform.now();
        let answer = self.await_answer(peer, query, limit, &self.for_replies).await?;
        self.for_replies.lock().note_answer(peer, self.platform.since(began), self.platform.now());
        Some(answer)
    }

    /// Waits for `limit`, and then for as long as `patience` allows and the peer shows signs of life.
    async fn await_answer(
        &self,
        peer: ServerId,
        query: &Query,
        limit: Duration,
        patience: &Mutex<Patience>,
    ) -> Option<Bytes> {
        let mut asking = self.transport.ask(peer, encode(query).into());
        // Not by the clock, which would count a pause of this process.
        let mut waited = Duration::ZERO;
        let answer = loop {
            if let Some(answer) = self.platform.within(limit, &mut asking).await {
                break answer?;
            }
            self.is_alive(peer).then_some(())?;
            waited += limit;
            if waited >= self.stretched(limit, patience) {
                patience.lock().note_timeout(peer, waited, self.platform.now());
                return None;
            }
        };
        let now = Some(self.platform.now());
        self.answered_at.lock()[peer.index()] = now;
        self.heard_at.lock()[peer.index()] = now;
        Some(answer)
    }
}

/// Counts a query with the time that it took in place of its limit, whether the query ends or is dropped.
struct Wait<'a> {
    peers: &'a Peers,
    peer: ServerId,
    limit: Duration,
    began: SystemTime,
}

impl Drop for Wait<'_> {
    fn drop(&mut self) {
        let took = self.peers.platform.since(self.began).min(self.peers.time_for_data(self.limit));
        let waited = &mut self.peers.waited.lock()[self.peer.index()];
        *waited = *waited + took - self.limit;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Stands for a copy of a book.
    type BookCopy = [[u8; 32]; 8];

    /// "I lack that book" takes one byte to say, and hundreds to hold.
    #[test]
    fn a_list_of_more_copies_than_were_asked_for_is_not_read() {
        let query = Query::Books { keys: vec![(FirmTag(0), BookId([0; 32])); 2], contents: true };
        let bytes_held = |count| {
            let copies: Vec<Option<BookCopy>> = query.read_answer(&encode(&vec![None::<()>; count]))?;
            Some(size_of_val(&copies[..]))
        };
        assert!(bytes_held(2).is_some());
        assert_eq!(bytes_held(1 << 20), None);
    }
}
