//! Authenticated, private links to peers. Privacy rests on each end being who it is said to be, and on nobody
//! listening in.

mod stream;

use std::io;
use std::time::Instant;

use bytes::Bytes;
use futures::future::BoxFuture;

pub use self::stream::{Connection, Event, Hold, READ_BYTES, Stream};

/// Messages between tasks. It may lose, delay and reorder any of them.
pub trait Transport<Peer>: Send + Sync {
    /// Sends a message that needs no answer.
    fn tell(&self, to: Peer, message: Bytes);

    /// Sends a query. The answer may never come.
    fn ask(&self, to: Peer, query: Bytes) -> BoxFuture<'static, Option<Bytes>>;
}

/// Connections between threads. A caller begins with a `Hello`.
pub trait Network<Peer, Hello>: Send + Sync {
    /// Connects to a peer, which has proved who it is when this returns.
    fn dial(&self, peer: Peer, deadline: Instant) -> io::Result<Connection>;

    /// The same for another of the peer's machines, on a network that has addresses.
    fn dial_at(&self, _peer: Peer, _address: &str, _deadline: Instant) -> io::Result<Connection> {
        Err(io::ErrorKind::ConnectionRefused.into())
    }

    /// Takes calls while `is_open`. `answer` gets who has called and what it said first, each on a thread of its own.
    fn listen(&self, is_open: &(dyn Fn() -> bool + Sync), answer: Answer<'_, Peer, Hello>);
}

/// See [`Network::listen`].
pub type Answer<'a, Peer, Hello> = &'a (dyn Fn(Peer, Hello, Connection) -> io::Result<()> + Sync);
