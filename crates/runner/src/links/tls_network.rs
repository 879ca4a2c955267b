//! The [`Network`] of a real server: mutual TLS on its run port. Only the charter's servers get past the handshake.

#![allow(clippy::disallowed_methods, reason = "it is the real network beneath the platform")]

use std::{
    io::{self, ErrorKind},
    net::{TcpListener, TcpStream},
    panic::{AssertUnwindSafe, catch_unwind},
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use gridlock_net::{
    Destination, PrivateNetworks, Rate, TokenBucket,
    tls::{self, Audience},
};
use gridlock_platform::network::{Answer, Connection, Network};
use gridlock_platform::sync::Mutex;
use gridlock_protocol::{Charter, SecretKey};
use gridlock_sharing::ServerId;
use rustix::net::Shutdown;
use rustls::{ClientConfig, ServerConfig, ServerConnection};

use super::{
    messages::{Hello, Messages},
    tls_stream::{Session, TlsStream},
};

/// Each costs a handshake and a thread. The burst holds the links of 16 attempts.
pub(super) const CALLS_A_PEER: Rate = Rate { a_second: 200, burst: 2048 };
/// Calls that the kernel holds for us, so that a flood crowds nobody out while our threads wait for a core.
const BACKLOG: i32 = 4096;
const LISTEN_AGAIN_AFTER: Duration = Duration::from_millis(100);

/// Makes the session that a new connection will use.
type WrapSession = Box<dyn Fn(rustls::Connection) -> Box<dyn Session> + Send + Sync>;

pub(crate) struct TlsNetwork {
    charter: Arc<Charter>,
    me: Option<ServerId>,
    private_networks: PrivateNetworks,
    listener: TcpListener,
    answering: Arc<ServerConfig>,
    calling: [Arc<ClientConfig>; ServerId::COUNT],
    pub(super) calls: Mutex<[TokenBucket; ServerId::COUNT]>,
    wrap_session: WrapSession,
}

impl Network<ServerId, Hello> for TlsNetwork {
    fn dial(&self, peer: ServerId, deadline: Instant) -> io::Result<Connection> {
        self.call(peer, &self.private_networks.server(&self.charter.operator(peer).run_address), deadline)
    }

    fn dial_at(&self, peer: ServerId, address: &str, deadline: Instant) -> io::Result<Connection> {
        let me = self.me.ok_or(ErrorKind::PermissionDenied)?;
        let destination = if me == peer {
            Destination::anywhere(address)
        } else {
            self.private_networks.worker(&self.charter, me, peer, address)
        };
        self.call(peer, &destination, deadline)
    }

    fn listen(&self, is_open: &(dyn Fn() -> bool + Sync), answer: Answer<'_, ServerId, Hello>) {
        thread::scope(|scope| {
            let take = |socket, tls| {
                let (peer, hello, wire) = contained(|| self.greet(socket, tls))?;
                let call = move || answer(peer, hello, wire);
                let thread = thread::Builder::new().name("run-call".into()).spawn_scoped(scope, call);
                thread
                    .map(drop)
                    .inspect_err(|error| tracing::warn!(%error, "cannot take a call on the run port"))
            };
            let listen =
                || gridlock_net::hand_over(self.listener.try_clone()?, self.answering.clone(), is_open, take);
            while is_open()
                && let Err(error) = listen()
            {
                tracing::warn!(%error, "cannot listen on the run port");
                thread::sleep(LISTEN_AGAIN_AFTER);
            }
            // Later callers are refused, and need not wait.
            rustix::net::shutdown(&self.listener, Shutdown::Read).ok();
        });
    }
}

impl TlsNetwork {
    pub fn new(charter: Arc<Charter>, key: &SecretKey, listener: TcpListener) -> io::Result<Self> {
        rustix::net::listen(&listener, BACKLOG)?;
        Ok(Self {
            me: charter.server_with(&key.public()),
            private_networks: PrivateNetworks::default(),
            listener,
            answering: tls::server_config(&charter, key, Audience::Peers),
            calling: ServerId::ALL.map(|peer| tls::client_config(&charter, peer, Some(key))),
            charter,
            calls: Mutex::new(ServerId::ALL.map(|_| TokenBucket::new(CALLS_A_PEER))),
            wrap_session: Box::new(|tls| Box::new(tls)),
        })
    }

    pub fn with(self, wrap_session: WrapSession) -> Self {
        Self { wrap_session, ..self }
    }

    pub fn calling_into(self, private_networks: PrivateNetworks) -> Self {
        Self { private_networks, ..self }
    }

    fn call(&self, peer: ServerId, destination: &Destination, deadline: Instant) -> io::Result<Connection> {
        let (socket, tls) = gridlock_net::dial_by(destination, self.calling[peer.index()].clone(), deadline)?;
        TlsStream::take_over(socket.into(), (self.wrap_session)(tls.into())).map(Connection::erased)
    }

    /// Who has called, and what it wants. All of that must be in its first record.
    fn greet(&self, socket: TcpStream, tls: ServerConnection) -> io::Result<(ServerId, Hello, Connection)> {
        let peer = tls::peer(&self.charter, &tls).ok_or(ErrorKind::PermissionDenied)?;
        if !self.calls.lock()[peer.index()].try_take(1, Instant::now()) {
            return Err(ErrorKind::QuotaExceeded.into());
        }
        let mut wire = TlsStream::take_over(socket.into(), (self.wrap_session)(tls.into()))?;
        let hello = wire.take_message()?.ok_or(ErrorKind::InvalidData)?;
        Ok((peer, hello, wire.erased()))
    }
}

/// A panic must cost one call, and not the thread that greets them all.
fn contained<T>(step: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
    catch_unwind(AssertUnwindSafe(step)).unwrap_or_else(|_| Err(io::Error::other("a greeting has panicked")))
}
