//! The real [`Transport`]: mutual TLS, pinned to the charter's keys.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use gridlock_net::tls::Audience;
use gridlock_net::{Caller, Link, ListenerLimits, PrivateNetworks};
use gridlock_platform::network::Transport;
use gridlock_platform::sync::Mutex;
use gridlock_protocol::{Charter, SERVERS, SecretKey, ServerId};
use tokio::net::TcpListener;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

use super::Handler;
use crate::node::Node;
use gridlock_consensus::peers::Query;

/// The first byte of a call says whether it wants an answer.
pub const TELL: u8 = 0;
const ASK: u8 = 1;
/// What may be on its way to one peer. Beyond that, messages are dropped: the log sends them again.
const UNSENT_BYTES: usize = 32 << 20;
const MESSAGE_OVERHEAD_BYTES: usize = 8 << 10;
/// How long a message may take, bulk data aside. A connection that is silent for that long is given up.
const TELL_TIMEOUT: Duration = Duration::from_secs(4);
/// The slowest link to a peer on which a long message is not cut off.
const BYTES_A_SECOND: u64 = 100_000;
/// Whoever asks sets a shorter limit of its own.
const ASK_TIMEOUT: Duration = Duration::from_secs(3600);
/// Queries of one peer that are worked on at once.
const QUERIES_A_PEER: usize = 12;
/// The longest answer about the log: blocks up to their limit and one more, with room to spare.
const MAX_LOG_ANSWER_BYTES: usize = 8 << 20;
/// The same about books. Large ones come in pieces.
const MAX_BOOKS_ANSWER_BYTES: usize = 16 << 20;
/// A message gets an empty answer, or a refusal.
const MAX_ACKNOWLEDGEMENT_BYTES: usize = 4;

/// Three connections to each peer, so that votes and blocks do not queue behind a repair.
pub struct Links {
    peers: [Arc<PeerLinks>; SERVERS],
    runtime: Handle,
}

struct PeerLinks {
    gossip: Link,
    about_the_log: Redialled,
    about_books: Redialled,
    room: Arc<Semaphore>,
}

struct Redialled {
    current: Mutex<Arc<Link>>,
    dial: Box<dyn Fn() -> Link + Send + Sync>,
}

impl Redialled {
    fn new(dial: impl Fn() -> Link + Send + Sync + 'static) -> Self {
        Self { current: Arc::new(dial()).into(), dial: Box::new(dial) }
    }
}

impl Links {
    /// Must be called on the runtime that is to drive the connections.
    pub fn new(charter: &Arc<Charter>, key: &SecretKey, allowed: &PrivateNetworks) -> Self {
        let peers = ServerId::ALL.map(|peer| {
            let (charter, key, allowed) = (charter.clone(), key.clone(), allowed.clone());
            let dial =
                move |max_answer| Link::to_peer(&charter, peer, &key, &allowed).with_max_answer(max_answer);
            let redialled = |max_answer| {
                let dial = dial.clone();
                Redialled::new(move || dial(max_answer))
            };
            Arc::new(PeerLinks {
                gossip: dial(MAX_ACKNOWLEDGEMENT_BYTES),
                about_books: redialled(MAX_BOOKS_ANSWER_BYTES),
                about_the_log: redialled(MAX_LOG_ANSWER_BYTES),
                room: Arc::new(Semaphore::new(UNSENT_BYTES)),
            })
        });
        Self { peers, runtime: Handle::current() }
    }
}

impl Transport<ServerId> for Links {
    fn tell(&self, to: ServerId, message: Bytes) {
        let peer = self.peers[to.index()].clone();
        let Err(request) = peer.gossip.try_notify([&[TELL], &message[..]].concat()) else { return };
        let bytes = (message.len() + MESSAGE_OVERHEAD_BYTES) as u32;
        if let Ok(room) = peer.room.clone().try_acquire_many_owned(bytes) {
            self.runtime.spawn(async move {
                let timeout = TELL_TIMEOUT + Duration::from_secs(request.len() as u64 / BYTES_A_SECOND);
                let _ = peer.gossip.call(timeout, request).await;
                drop(room);
            });
        }
    }

    fn ask(&self, to: ServerId, query: Bytes) -> BoxFuture<'static, Option<Bytes>> {
        let peer = self.peers[to.index()].clone();
        async move {
            let route =
                if Query::about_the_log(&query).is_some() { &peer.about_the_log } else { &peer.about_books };
            let link = route.current.lock().clone();
            let mut unanswered = Unanswered(link.is_connected().then_some((route, &link)));
            let answer = link.call(ASK_TIMEOUT, [&[ASK], &query[..]].concat()).await;
            unanswered.0 = None;
            answer.ok().map(Bytes::from)
        }
        .boxed()
    }
}

/// When a query is given up, later ones take a new connection. The other machine may have vanished
/// without a word, which TCP takes minutes to notice. But a query that had to wait for a dial says nothing of the
/// connection, and a slow dial would never end if each such query began another.
struct Unanswered<'a>(Option<(&'a Redialled, &'a Arc<Link>)>);

impl Drop for Unanswered<'_> {
    fn drop(&mut self) {
        if let Some((route, link)) = self.0 {
            let mut current = route.current.lock();
            if Arc::ptr_eq(&current, link) {
                *current = Arc::new((route.dial)());
            }
        }
    }
}

/// Serves the port on which the peers call.
pub async fn serve_peers(socket: TcpListener, node: Node, handler: Handler<Vec<u8>, Vec<u8>>) {
    let (charter, key) = ((*node.core.charter).clone(), node.core.key.clone());
    let limits = ListenerLimits {
        request_bytes: 4 << 20,
        connections: 1024,
        connections_an_address: 512,
        ..ListenerLimits::default()
    };
    gridlock_net::serve(socket, charter, key, Audience::Peers, limits, move |caller, bytes| {
        handler(caller, bytes)
    })
    .await;
}

/// Takes the peers' messages and answers their queries.
pub fn handler(node: &Node) -> Handler<Vec<u8>, Vec<u8>> {
    let node = node.clone();
    let turns = Arc::new(ServerId::ALL.map(|_| Arc::new(Semaphore::new(QUERIES_A_PEER))));
    Arc::new(move |caller: Caller, bytes: Vec<u8>| {
        let (node, turns) = (node.clone(), turns.clone());
        async move {
            match (caller.server, bytes.first()) {
                (Some(peer), Some(&TELL)) => node.hear(peer, &bytes[1..]),
                (Some(peer), Some(&ASK)) => {
                    let turn = turns[peer.index()].clone().acquire_owned().await;
                    let answering = tokio::task::spawn_blocking(move || {
                        let (query, began) = (&bytes[1..], Instant::now());
                        let answer = node.answer(peer, query);
                        (node.core.peers.delay_of_answer(peer, query, &answer, began.elapsed()), answer)
                    });
                    // A task of its own, so that a peer does not get its turn back by hanging up.
                    let paced = tokio::spawn(async move {
                        let _turn = turn;
                        let (delay, answer) = answering.await.unwrap_or_default();
                        if !delay.is_zero() {
                            tokio::time::sleep(delay).await;
                        }
                        answer
                    });
                    return paced.await.unwrap_or_default();
                }
                _ => {}
            }
            Vec::new()
        }
        .boxed()
    })
}

#[cfg(test)]
mod tests {
    use gridlock_protocol::{Operator, Terms};

    use super::*;

    /// The peer is as silent as one that is still reading.
    #[tokio::test]
    async fn a_long_message_is_not_cut_off_after_the_time_for_a_short_one() {
        let socket = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let key = |server: ServerId| SecretKey::from_bytes(&[server.get(); 32]);
        let operator = |server| {
            let [address, peer_address, run_address] =
                [(); 3].map(|()| socket.local_addr().unwrap().to_string());
            Operator { name: String::new(), key: key(server).public(), address, peer_address, run_address }
        };
        let charter = Charter::new(Terms::new("Test", "EUR", ServerId::ALL.map(operator).into())).unwrap();
        let [peer, me, ..] = ServerId::ALL;
        let links = Links::new(&Arc::new(charter.clone()), &key(me), &PrivateNetworks::default());
        let (read, mut has_read) = tokio::sync::mpsc::unbounded_channel();
        let slow = move |_, _| {
            let read = read.clone();
            async move {
                tokio::time::sleep(TELL_TIMEOUT + Duration::from_millis(500)).await;
                read.send(()).unwrap();
                Vec::new()
            }
        };
        let limits = ListenerLimits::default();
        tokio::spawn(gridlock_net::serve(socket, charter, key(peer), Audience::Peers, limits, slow));
        links.tell(peer, vec![0; 3 << 20].into());
        tokio::time::timeout(Duration::from_secs(60), has_read.recv()).await.unwrap();
        assert!(links.peers[peer.index()].gossip.is_connected());
    }
}
