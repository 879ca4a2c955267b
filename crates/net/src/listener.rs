//! The server's end. Everything that an unauthenticated caller can make it spend has a limit.

use std::{
    cell::Cell,
    io,
    net::{IpAddr, SocketAddr},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};

use futures::future::Either;
use gridlock_protocol::{Charter, Limits, Refusal, Request, Response, SecretKey, ServerId, Session, encode};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite},
    net::{TcpListener, TcpStream},
    runtime::{self, Handle},
    sync::{Notify, Semaphore, mpsc, oneshot},
    task::JoinSet,
    time::{Instant, timeout},
};
use tokio_rustls::TlsAcceptor;

use crate::{
    budget::{Budget, Charge, Spender},
    frame::{self, Frame, Kind, SMALL, Written},
    gate::{Admitted, Gate, in_time},
    throttle::Throttle,
    tls::{self, Audience},
    websocket,
};

/// What each call is charged beyond its bytes, for its task and its place in queues.
const CALL_OVERHEAD_BYTES: usize = 2 << 10;
/// What a call that no party pays for costs beyond its bytes, against [`ListenerLimits::bytes_a_second`].
const UNPAID_CALL_BYTES: usize = 16 << 10;
/// What a call costs instead if a signature or its contents are false. Checking that takes far longer than a status.
const FALSE_CALL_BYTES: usize = 8 * UNPAID_CALL_BYTES;
/// For each [`UNPAID_CALL_BYTES`], such a call keeps its place for this long at most. A caller that asks for
/// a status now and then must not be held up for long by a flood from others.
const UNPAID_CALL_WAIT: Duration = Duration::from_secs(1);

/// What a listener will spend.
#[derive(Clone, Copy, Debug)]
pub struct ListenerLimits {
    /// The longest request.
    pub request_bytes: u32,
    /// All requests being read or answered, and all answers being written.
    pub memory_bytes: usize,
    /// One address's share of that, or one server's once it has proved its key.
    pub memory_bytes_an_address: usize,
    /// Open connections. Up to 256 more sockets may be about to close.
    pub connections: usize,
    /// One address's share of those.
    pub connections_an_address: usize,
    /// A web server that forwards browsers' calls. Each counts towards the address that it gives in `X-Forwarded-For`.
    pub proxy: Option<IpAddr>,
    /// One server's connections, once it has proved its key.
    pub connections_a_server: usize,
    /// Unanswered calls on one connection, but see [`give_back_place`]. Further ones wait in the socket.
    pub calls_a_connection: usize,
    /// The same at first. It grows by one with each call that an authenticated party pays for, and shrinks
    /// back by one with each other call.
    pub first_calls_a_connection: usize,
    /// A rate for each of: long requests, long answers, and calls that no party pays for.
    pub bytes_a_second: Option<u32>,
    /// How long a message is safe from being pushed out by a long one, and how long a long one may stand still.
    pub grace: Duration,
    /// How long a handshake may take.
    pub handshake: Duration,
    /// How long a connection may stay open with no call on it.
    pub idle: Duration,
}

impl Default for ListenerLimits {
    fn default() -> Self {
        Self {
            request_bytes: Limits::MOST_BOOK_BYTES,
            memory_bytes: 2 << 30,
            memory_bytes_an_address: 640 << 20,
            connections: 16_384,
            connections_an_address: 8_192,
            proxy: None,
            connections_a_server: 32,
            calls_a_connection: 4_096,
            first_calls_a_connection: 4_096,
            bytes_a_second: None,
            grace: Duration::from_secs(5),
            handshake: Duration::from_secs(10),
            idle: Duration::from_secs(30),
        }
    }
}

impl ListenerLimits {
    /// For the public API, where anybody may call.
    pub fn public() -> Self {
        Self { first_calls_a_connection: 8, bytes_a_second: Some(64 << 20), ..Self::default() }
    }
}

/// Where a request comes from.
#[derive(Clone, Copy, Debug)]
pub struct Caller {
    /// The authenticated server. It is always present for [`Audience::Peers`], and never otherwise.
    pub server: Option<ServerId>,
    /// The connection, to which a signed question must be bound.
    pub session: Session,
    /// Its network address, or the one that [`ListenerLimits::proxy`] gives for it.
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
    listen(socket, charter, identity, Audience::Public, limits, move |caller, bytes| {
        let answer = Request::from_wire(&bytes).map(|request| handler(caller, request));
        async move {
            let response = match answer {
                Ok(answer) => answer.await,
                Err(refusal) => refusal.into(),
            };
            let is_false = matches!(
                response,
                Response::Refused(Refusal::UnknownFirm | Refusal::Unauthorised | Refusal::Invalid(_))
            );
            Answered { payload: encode(&response), is_paid: is_paid(&response), is_false }
        }
    })
    .await;
}

/// Whether this answer is only given out of the rate limit of a party that has proved its key. A message of the
/// operators proves nothing of who repeats it.
fn is_paid(response: &Response) -> bool {
    match response {
        Response::Receipt(_) | Response::Account(_) | Response::Book(_) => true,
        Response::Statement(_) | Response::Audit(_) | Response::Escrow(_) => true,
        Response::Members(_) | Response::MembersDigest(_) | Response::Attestation { .. } => true,
        Response::Refused(refusal) => matches!(
            refusal,
            Refusal::OverQuota { .. }
                | Refusal::TooManyBooks
                | Refusal::Superseded { .. }
                | Refusal::TooFarBehind { .. }
                | Refusal::NotPublished
                | Refusal::NotInRun
                | Refusal::NotKept
                | Refusal::NotYet
                | Refusal::RunFull
                | Refusal::Late { .. }
                | Refusal::Abandoned
        ),
        _ => false,
    }
}

tokio::task_local! {
    /// The place on its connection that this task's call still holds.
    static PLACE: Cell<Option<(Arc<Connection>, ListenerLimits)>>;
    /// Its memory.
    static MEMORY: Arc<Charge>;
}

/// For a handler that has dropped its request, and goes on waiting. Outside a handler this does nothing.
pub fn give_back_memory() {
    MEMORY.try_with(|charge| charge.shrink_to(CALL_OVERHEAD_BYTES)).ok();
}

/// Lets the connection read on, as if the call that this task is answering had ended and been paid for. It keeps its
/// memory. Outside a handler this does nothing.
///
/// It is for a handler that has charged a party, and now waits for what that party sends to other servers. Or else
/// each server's places could fill with calls whose counterparts wait unread at the others.
pub fn give_back_place() {
    if let Ok(Some((connection, limits))) = PLACE.try_with(Cell::take) {
        connection.end_call(true, &limits);
    }
}

/// Answers calls until this future is dropped, which closes every connection. It returns only if it can accept no more.
///
/// Each call is a task of its own, and goes on even if the caller leaves: a firm that has its five receipts
/// hangs up on the other two servers, who should still store its book. So the handler must bound its own
/// waiting. Its future is dropped only if the call's memory is needed for others.
pub async fn serve<Answer: Future<Output = Vec<u8>> + Send + 'static>(
    socket: TcpListener,
    charter: Charter,
    identity: SecretKey,
    audience: Audience,
    limits: ListenerLimits,
    handler: impl Fn(Caller, Vec<u8>) -> Answer + Send + Sync + 'static,
) {
    listen(socket, charter, identity, audience, limits, move |caller, bytes| {
        let answer = handler(caller, bytes);
        async move { Answered { payload: answer.await, is_paid: true, is_false: false } }
    })
    .await;
}

struct Answered {
    payload: Vec<u8>,
    is_paid: bool,
    is_false: bool,
}

async fn listen<Answer: Future<Output = Answered> + Send + 'static>(
    socket: TcpListener,
    charter: Charter,
    identity: SecretKey,
    audience: Audience,
    limits: ListenerLimits,
    handler: impl Fn(Caller, Vec<u8>) -> Answer + Send + Sync + 'static,
) {
    let listener = Arc::new(Listener {
        acceptor: tls::server_config(&charter, &identity, audience).into(),
        charter,
        audience,
        limits,
        memory: Budget::new(limits.memory_bytes, limits.memory_bytes_an_address, limits.grace),
        of_servers: ServerId::ALL.map(|_| Semaphore::new(limits.connections_a_server)),
        inbound: Throttle::new(limits.bytes_a_second),
        outbound: Throttle::new(limits.bytes_a_second),
        unpaid: Throttle::new(limits.bytes_a_second),
        handler,
    });
    let ListenerLimits { connections, connections_an_address, handshake, .. } = limits;
    let gate = Gate { connections, connections_an_address, handshake, workers: Handle::current() };
    let socket = socket.into_std().expect("the socket is registered");
    let mut accepting = OwnThread::spawn(
        "accept",
        gate.accept(socket, |_| true, drop, move |it| listener.clone().converse(it)),
    );
    accepting.ended().await;
}

/// Runs a future and the tasks that it spawns. Dropping this drops them all, and waits for that, so that a
/// listener's port is free afterwards.
struct OwnThread(Option<(oneshot::Sender<()>, thread::JoinHandle<()>)>);

impl OwnThread {
    fn spawn(name: &str, future: impl Future<Output = ()> + Send + 'static) -> Self {
        let (stop, stopped) = oneshot::channel();
        let thread = thread::Builder::new().name(name.into()).spawn(move || {
            let runtime = runtime::Builder::new_current_thread().enable_all().build();
            runtime.expect("a runtime can be started").block_on(async {
                tokio::select! {
                    () = future => {}
                    _ = stopped => {}
                }
            });
        });
        Self(Some((stop, thread.expect("a thread can be started"))))
    }

    /// Waits until the future has ended or panicked, or its runtime has failed to start.
    async fn ended(&mut self) {
        if let Some((stop, _)) = &mut self.0 {
            stop.closed().await;
        }
    }
}

impl Drop for OwnThread {
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.0.take() {
            drop(stop);
            thread.join().ok();
        }
    }
}

struct Listener<Handler> {
    charter: Charter,
    audience: Audience,
    acceptor: TlsAcceptor,
    limits: ListenerLimits,
    memory: Arc<Budget>,
    /// The connections that are left to each server.
    of_servers: [Semaphore; ServerId::COUNT],
    inbound: Throttle,
    outbound: Throttle,
    unpaid: Throttle,
    handler: Handler,
}

/// What the calls on one connection share.
struct Connection {
    caller: Caller,
    /// Its place among the listener's connections.
    charge: Charge,
    /// A permit for each further call that may be read.
    free_places: Semaphore,
    /// Its places, free or not.
    places: AtomicUsize,
    replies: mpsc::Sender<Frame<Reply>>,
    must_close: Notify,
}

/// What goes with an answer until that is written.
struct Reply {
    charge: Arc<Charge>,
    _is_unwritten: oneshot::Sender<()>,
}

impl Written for Reply {
    fn note_written(&self, bytes: usize) {
        self.charge.note_moved(bytes);
    }
}

impl Connection {
    /// Gives back a call's place: twice if the call was paid for, and otherwise not at all, within the limits.
    fn end_call(&self, is_paid: bool, limits: &ListenerLimits) {
        let allowed = limits.first_calls_a_connection..=limits.calls_a_connection;
        let step =
            |places| Some(if is_paid { places + 1 } else { places - 1 }).filter(|it| allowed.contains(it));
        let has_changed = self.places.fetch_update(Relaxed, Relaxed, step).is_ok();
        self.free_places.add_permits(if has_changed { 2 * usize::from(is_paid) } else { 1 });
    }
}

impl<Handler, Answer> Listener<Handler>
where
    Handler: Fn(Caller, Vec<u8>) -> Answer + Send + Sync + 'static,
    Answer: Future<Output = Answered> + Send + 'static,
{
    async fn converse(self: Arc<Self>, admitted: Admitted) -> io::Result<()> {
        let Admitted { stream, address, charge, deadline: handshake_deadline } = admitted;
        let (stream, mut first) = (TcpStream::from_std(stream)?, [0]);
        let mut forwarded_for = None;
        // TLS begins with the byte 22, and a browser's request for a WebSocket with "GET".
        let opening = async {
            stream.peek(&mut first).await?;
            Ok::<_, io::Error>(match (self.audience, &first) {
                (Audience::Public, b"G") => {
                    Either::Right(Box::pin(websocket::accept(stream, &mut forwarded_for)).await?)
                }
                _ => Either::Left(stream),
            })
        };
        let opened = in_time(&charge, handshake_deadline, opening).await?;
        let is_proxied = self.limits.proxy.is_some_and(|it| it.to_canonical() == address.ip().to_canonical());
        let address = forwarded_for.filter(|_| is_proxied).map_or(address, |it| (it, address.port()).into());
        let Some(charge) = charge.pass_to(Spender::at(address.ip())) else { return Ok(()) };
        match opened {
            Either::Left(stream) => self.converse_over(stream, address, charge, handshake_deadline).await,
            Either::Right((stream, carry)) => {
                // Dropping the set aborts its task.
                let mut carrier = JoinSet::new();
                carrier.spawn(carry);
                Box::pin(self.converse_over(stream, address, charge, handshake_deadline)).await
            }
        }
    }

    async fn converse_over(
        self: Arc<Self>,
        stream: impl AsyncRead + AsyncWrite + Unpin,
        address: SocketAddr,
        charge: Charge,
        handshake_deadline: Instant,
    ) -> io::Result<()> {
        let stream = in_time(&charge, handshake_deadline, self.acceptor.accept(stream)).await?;
        let (_, tls) = stream.get_ref();
        let caller = Caller { server: tls::peer(&self.charter, tls), session: tls::session(tls)?, address };
        let Some(charge) = charge.pass_to(caller.spender()) else { return Ok(()) };
        let of_a_server = caller.server.map(|server| self.of_servers[server.index()].try_acquire());
        let Ok(_of_a_server) = of_a_server.transpose() else { return Ok(()) };
        charge.renew();
        let (from, to) = tokio::io::split(stream);
        let (replies, queue) = mpsc::channel(self.limits.calls_a_connection);
        let places = self.limits.first_calls_a_connection.min(self.limits.calls_a_connection);
        let connection = Arc::new(Connection {
            caller,
            charge,
            free_places: Semaphore::new(places),
            places: places.into(),
            replies,
            must_close: Notify::new(),
        });
        let ended = tokio::select! {
            ended = self.read_calls(&connection, from) => ended,
            ended = frame::write_all(to, &self.outbound, queue) => ended,
            () = connection.charge.pushed_out() => Ok(()),
            () = connection.must_close.notified() => Ok(()),
        };
        connection.charge.end();
        ended
    }

    async fn read_calls(
        self: &Arc<Self>,
        connection: &Arc<Connection>,
        mut from: impl AsyncRead + Unpin,
    ) -> io::Result<()> {
        loop {
            let first = match timeout(self.limits.idle, from.read_u8()).await {
                Ok(first) => first?,
                // Each call under way has a reference.
                Err(_) if Arc::strong_count(connection) == 1 => return Ok(()),
                Err(_) => continue,
            };
            let head = frame::read_head(first, &mut from).await?;
            connection.free_places.acquire().await.map_err(io::Error::other)?.forget();
            let charge = self.memory.open(connection.caller.spender());
            let too_large = head.bytes > self.limits.request_bytes as usize;
            let wanted = !too_large && charge.grow(CALL_OVERHEAD_BYTES);
            charge.begin_transfer(head.bytes);
            let mut last_piece = 0;
            let make_room = |bytes| {
                charge.note_moved(std::mem::replace(&mut last_piece, bytes));
                let has_room = wanted && charge.grow(bytes);
                if !has_room {
                    charge.end();
                }
                has_room
            };
            let request = tokio::select! {
                request = frame::read_payload(&mut from, head.bytes, &self.inbound, make_room) => request?,
                () = charge.pushed_out() => return Ok(()),
            };
            // An empty request is read whole without asking for room, wanted or not.
            let request =
                request.filter(|_| wanted).ok_or(if too_large { Kind::TooLarge } else { Kind::Busy });
            charge.begin_answering();
            if head.kind == Kind::OneWay && connection.caller.server.is_some() {
                self.take_one_way(connection, request.ok(), charge).await;
            } else {
                tokio::spawn(self.clone().take_call(connection.clone(), head, request, charge));
            }
        }
    }

    /// A one-way request gets no task, so the connection's next frame waits for the handler.
    async fn take_one_way(&self, connection: &Connection, request: Option<Vec<u8>>, charge: Charge) {
        if let Some(request) = request {
            self.answer(connection.caller, request, &charge).await;
        }
        connection.free_places.add_permits(1);
    }

    /// A call keeps its memory and its place on the connection until its answer is written.
    async fn take_call(
        self: Arc<Self>,
        connection: Arc<Connection>,
        head: frame::Head,
        request: Result<Vec<u8>, Kind>,
        charge: Charge,
    ) {
        let charge = Arc::new(charge);
        let answering = async {
            let answer = match request {
                Ok(request) => self.answer(connection.caller, request, &charge).await.ok_or(Kind::Busy),
                Err(kind) => Err(kind),
            };
            (answer, PLACE.with(Cell::take).is_some())
        };
        let place = Cell::new(Some((connection.clone(), self.limits)));
        let (answer, has_place) = PLACE.scope(place, MEMORY.scope(charge.clone(), answering)).await;
        let is_paid = answer.as_ref().is_ok_and(|answer| answer.is_paid);
        let is_false = answer.as_ref().is_ok_and(|answer| answer.is_false);
        let (kind, payload) = match answer {
            Ok(answer) => (Kind::Payload, answer.payload),
            Err(Kind::TooLarge) => (Kind::TooLarge, self.limits.request_bytes.to_le_bytes().to_vec()),
            Err(kind) => (kind, Vec::new()),
        };
        let (_is_unwritten, written) = oneshot::channel();
        let _held = Reply { charge: charge.clone(), _is_unwritten };
        charge.begin_transfer(payload.len());
        let reply = async {
            connection.replies.send(Frame { kind, call: head.call, payload, _held }).await.ok();
            written.await.ok();
        };
        tokio::select! {
            biased;
            () = reply => {}
            () = charge.pushed_out() => connection.must_close.notify_one(),
        }
        charge.end();
        if is_paid {
            connection.charge.renew();
        } else {
            let cost = if is_false { FALSE_CALL_BYTES } else { UNPAID_CALL_BYTES } + head.bytes.min(SMALL);
            tokio::select! {
                _ = timeout(UNPAID_CALL_WAIT * (cost / UNPAID_CALL_BYTES) as u32, self.unpaid.take(cost)) => {}
                () = connection.replies.closed() => {}
            }
        }
        if has_place {
            connection.end_call(is_paid, &self.limits);
        }
    }

    /// `None` if there is no room for the answer, or no longer for the request.
    async fn answer(&self, caller: Caller, request: Vec<u8>, charge: &Charge) -> Option<Answered> {
        let answer = tokio::select! {
            answer = (self.handler)(caller, request) => answer,
            () = charge.pushed_out() => return None,
        };
        let bytes = answer.payload.len().max(CALL_OVERHEAD_BYTES);
        let more = bytes - charge.shrink_to(bytes);
        if more > 0 {
            charge.begin_transfer(bytes);
        }
        (more == 0 || charge.grow(more)).then_some(answer)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn the_death_of_an_accepting_thread_is_noticed() {
        let mut thread = OwnThread::spawn("accept", async { panic!("no descriptors") });
        assert!(timeout(Duration::from_secs(60), thread.ended()).await.is_ok());
    }
}
