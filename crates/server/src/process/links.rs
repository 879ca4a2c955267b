//! The real [`Transport`]: mutual TLS, pinned to the charter's keys.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use gridlock_charter::{Charter, SERVERS, SecretKey, ServerId};
use gridlock_net::tls::Audience;
use gridlock_net::{Caller, Link, ListenerLimits};
use tokio::net::TcpListener;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

use crate::node::Node;
use crate::peers::Transport;

/// The first byte of a call says whether it wants an answer.
pub const TELL: u8 = 0;
const ASK: u8 = 1;
/// What may be on its way to one peer. Beyond that, messages are dropped: the log sends them again.
const UNSENT_BYTES: usize = 32 << 20;
const MESSAGE_OVERHEAD_BYTES: usize = 8 << 10;
const TELL_PATIENCE: Duration = Duration::from_secs(4);
/// Whoever asks sets a shorter limit of its own.
const ASK_PATIENCE: Duration = Duration::from_secs(3600);
/// Queries of one peer that are worked on at once.
const QUERIES_A_PEER: usize = 12;

/// Two connections to each peer, so that votes do not queue behind a repair.
pub struct Links {
    peers: [Arc<PeerLinks>; SERVERS],
    runtime: Handle,
}

struct PeerLinks {
    gossip: Link,
    queries: parking_lot::Mutex<Arc<Link>>,
    redial: Box<dyn Fn() -> Link + Send + Sync>,
    room: Arc<Semaphore>,
}

impl Links {
    /// Must be called on the runtime that is to drive the connections.
    pub fn new(charter: &Arc<Charter>, key: &SecretKey) -> Self {
        let peers = ServerId::ALL.map(|peer| {
            let (charter, key) = (charter.clone(), key.clone());
            let redial = Box::new(move || Link::to_peer(&charter, peer, &key));
            let room = Arc::new(Semaphore::new(UNSENT_BYTES));
            Arc::new(PeerLinks { gossip: redial(), queries: Arc::new(redial()).into(), redial, room })
        });
        Self { peers, runtime: Handle::current() }
    }
}

impl Transport for Links {
    fn tell(&self, to: ServerId, message: Bytes) {
        let peer = self.peers[to.index()].clone();
        let bytes = (message.len() + MESSAGE_OVERHEAD_BYTES) as u32;
        if let Ok(room) = peer.room.clone().try_acquire_many_owned(bytes) {
            self.runtime.spawn(async move {
                let _ = peer.gossip.call(TELL_PATIENCE, [&[TELL], &message[..]].concat()).await;
                drop(room);
            });
        }
    }

    fn ask(&self, to: ServerId, query: Bytes) -> BoxFuture<'static, Option<Bytes>> {
        let peer = self.peers[to.index()].clone();
        async move {
            let link = peer.queries.lock().clone();
            let mut unanswered = Unanswered(Some((&peer, &link)));
            let answer = link.call(ASK_PATIENCE, [&[ASK], &query[..]].concat()).await;
            unanswered.0 = None;
            answer.ok().map(Bytes::from)
        }
        .boxed()
    }
}

/// When a query is given up, later ones take a new connection. The other machine may have vanished
/// without a word, which TCP takes minutes to notice.
struct Unanswered<'a>(Option<(&'a PeerLinks, &'a Arc<Link>)>);

impl Drop for Unanswered<'_> {
    fn drop(&mut self) {
        if let Some((peer, link)) = self.0 {
            let mut current = peer.queries.lock();
            if Arc::ptr_eq(&current, link) {
                *current = Arc::new((peer.redial)());
            }
        }
    }
}

/// Takes the peers' messages and answers their queries.
pub async fn serve_peers(socket: TcpListener, node: Node) {
    let (charter, key) = ((*node.core.charter).clone(), node.core.key.clone());
    let turns = Arc::new(ServerId::ALL.map(|_| Arc::new(Semaphore::new(QUERIES_A_PEER))));
    let limits = ListenerLimits { request_bytes: 4 << 20, ..ListenerLimits::default() };
    let handler = move |caller: Caller, bytes: Vec<u8>| {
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
                        tokio::time::sleep(delay).await;
                        answer
                    });
                    return paced.await.unwrap_or_default();
                }
                _ => {}
            }
            Vec::new()
        }
    };
    #[cfg(feature = "liar")]
    let handler = crate::liar::peer_port(handler);
    gridlock_net::serve(socket, charter, key, Audience::Peers, limits, handler).await;
}
