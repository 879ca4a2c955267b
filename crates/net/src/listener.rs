//! The server's end. Everything that a stranger can make it spend has a limit.

use std::{io, net::SocketAddr, sync::Arc, time::Duration};

use gridlock_charter::{Charter, Request, Response, SecretKey, ServerId, Session, encode};
use tokio::{
    io::{AsyncRead, AsyncReadExt},
    net::{TcpListener, TcpStream},
    sync::{OwnedSemaphorePermit, Semaphore, mpsc},
    task::JoinSet,
    time::{sleep, timeout},
};
use tokio_rustls::TlsAcceptor;

use crate::{
    budget::{Budget, Charge, Spender},
    frame::{self, Frame, Kind},
    tls::{self, Audience},
};

/// What each call is charged beyond its bytes, for its task and its place in queues.
const CALL_OVERHEAD_BYTES: usize = 2 << 10;

/// What a listener will spend.
#[derive(Clone, Copy, Debug)]
pub struct ListenerLimits {
    /// The longest request.
    pub request_bytes: u32,
    /// All requests being read or answered, and all answers being written.
    pub memory_bytes: usize,
    /// One address's share of that, or one server's once it has proved its key.
    pub memory_bytes_an_address: usize,
    /// Open connections.
    pub connections: usize,
    /// One address's share of those, or likewise one server's.
    pub connections_an_address: usize,
    /// Unanswered calls on one connection. Further ones wait in the socket.
    pub calls_a_connection: usize,
    /// How long a handshake may take.
    pub handshake: Duration,
    /// How long a connection may stay open with no call on it.
    pub idle: Duration,
}

impl Default for ListenerLimits {
    fn default() -> Self {
        Self {
            request_bytes: 384 << 20,
            memory_bytes: 2 << 30,
            memory_bytes_an_address: 512 << 20,
            connections: 16_384,
            connections_an_address: 2_048,
            calls_a_connection: 4_096,
            handshake: Duration::from_secs(10),
            idle: Duration::from_secs(30),
        }
    }
}

/// Where a request comes from.
#[derive(Clone, Copy, Debug)]
pub struct Caller {
    /// The authenticated server. It is always present for [`Audience::Peers`], and never otherwise.
    pub server: Option<ServerId>,
    /// The connection, to which a signed question must be bound.
    pub session: Session,
    /// Its network address.
    pub address: SocketAddr,
}

impl Caller {
    fn spender(&self) -> Spender {
        self.server.map_or(Spender::at(self.address.ip()), Spender::Server)
    }
}

/// Answers the public API. Requests that cannot be decoded are refused here.
pub async fn serve_api<Answer: Future<Output = Response> + Send + 'static>(
    socket: TcpListener,
    charter: Charter,
    identity: SecretKey,
    limits: ListenerLimits,
    handler: impl Fn(Caller, Request) -> Answer + Send + Sync + 'static,
) {
    serve(socket, charter, identity, Audience::Public, limits, move |caller, bytes| {
        let answer = Request::from_wire(&bytes).map(|request| handler(caller, request));
        async move {
            encode(&match answer {
                Ok(answer) => answer.await,
                Err(refusal) => refusal.into(),
            })
        }
    })
    .await;
}

/// Answers calls until this future is dropped, which closes every connection.
///
/// Each call is a task of its own, and runs to its end even if the caller leaves: a firm that has its
/// five receipts hangs up on the other two servers, who should still store its book. So the handler
/// must bound its own waiting.
pub async fn serve<Answer: Future<Output = Vec<u8>> + Send + 'static>(
    socket: TcpListener,
    charter: Charter,
    identity: SecretKey,
    audience: Audience,
    limits: ListenerLimits,
    handler: impl Fn(Caller, Vec<u8>) -> Answer + Send + Sync + 'static,
) {
    let acceptor = tls::server_config(&charter, &identity, audience).into();
    let memory = Budget::new(limits.memory_bytes, limits.memory_bytes_an_address);
    let connections = Budget::new(limits.connections, limits.connections_an_address);
    let listener = Arc::new(Listener { charter, acceptor, limits, memory, connections, handler });
    let mut tasks = JoinSet::new();
    loop {
        while tasks.try_join_next().is_some() {}
        let Ok((stream, address)) = socket.accept().await else {
            // Most likely out of file descriptors. Connections wait in the backlog meanwhile.
            sleep(Duration::from_millis(50)).await;
            continue;
        };
        let mut place = listener.connections.open(Spender::at(address.ip()));
        if place.grow(1) {
            tasks.spawn(listener.clone().converse(stream, address, place));
        }
    }
}

struct Listener<Handler> {
    charter: Charter,
    acceptor: TlsAcceptor,
    limits: ListenerLimits,
    memory: Arc<Budget>,
    connections: Arc<Budget>,
    handler: Handler,
}

/// An answer keeps its memory, and its call's place on the connection, until it is written.
type Reply = Frame<(Charge, OwnedSemaphorePermit)>;

impl<Handler, Answer> Listener<Handler>
where
    Handler: Fn(Caller, Vec<u8>) -> Answer + Send + Sync + 'static,
    Answer: Future<Output = Vec<u8>> + Send + 'static,
{
    async fn converse(
        self: Arc<Self>,
        stream: TcpStream,
        address: SocketAddr,
        place: Charge,
    ) -> io::Result<()> {
        stream.set_nodelay(true)?;
        let stream = timeout(self.limits.handshake, self.acceptor.accept(stream)).await??;
        let (_, connection) = stream.get_ref();
        let caller = Caller {
            server: tls::peer(&self.charter, connection),
            session: tls::session(connection)?,
            address,
        };
        let Some(_place) = place.pass_to(caller.spender()) else { return Ok(()) };
        let (from, to) = tokio::io::split(stream);
        let (replies, queue) = mpsc::channel(self.limits.calls_a_connection);
        tokio::select! {
            ended = self.read_calls(caller, from, replies) => ended,
            ended = frame::write_all(to, queue) => ended,
        }
    }

    async fn read_calls(
        self: &Arc<Self>,
        caller: Caller,
        mut from: impl AsyncRead + Unpin,
        replies: mpsc::Sender<Reply>,
    ) -> io::Result<()> {
        let places = Arc::new(Semaphore::new(self.limits.calls_a_connection));
        loop {
            let first = match timeout(self.limits.idle, from.read_u8()).await {
                Ok(first) => first?,
                Err(_) if places.available_permits() == self.limits.calls_a_connection => return Ok(()),
                Err(_) => continue,
            };
            let head = frame::read_head(first, &mut from).await?;
            let place = places.clone().acquire_owned().await.map_err(io::Error::other)?;
            let mut charge = self.memory.open(caller.spender());
            let too_large = head.bytes > self.limits.request_bytes as usize;
            let wanted = !too_large && charge.grow(CALL_OVERHEAD_BYTES);
            let request =
                frame::read_payload(&mut from, head.bytes, |bytes| wanted && charge.grow(bytes)).await?;

            let (this, replies) = (self.clone(), replies.clone());
            tokio::spawn(async move {
                // An empty request is read whole without asking for room, wanted or not.
                let (kind, payload) = match request.filter(|_| wanted) {
                    Some(request) => this.answer(caller, request, &mut charge).await,
                    None if too_large => (Kind::TooLarge, this.limits.request_bytes.to_le_bytes().to_vec()),
                    None => (Kind::Busy, Vec::new()),
                };
                replies.send(Frame { kind, call: head.call, payload, _held: (charge, place) }).await.ok();
            });
        }
    }

    async fn answer(&self, caller: Caller, request: Vec<u8>, charge: &mut Charge) -> (Kind, Vec<u8>) {
        let paid_bytes = request.len() + CALL_OVERHEAD_BYTES;
        let answer = (self.handler)(caller, request).await;
        let fits = answer.len() <= paid_bytes || charge.grow(answer.len() - paid_bytes);
        if fits { (Kind::Payload, answer) } else { (Kind::Busy, Vec::new()) }
    }
}
