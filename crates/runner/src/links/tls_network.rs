//! The [`Network`] of a real server: mutual TLS on its run port. Only the charter's servers get past the handshake.

#![allow(clippy::disallowed_methods, reason = "it is the real network beneath the platform")]

use std::{
    collections::VecDeque,
    io::{self, ErrorKind, Read, Write},
    net::{IpAddr, SocketAddr, TcpListener, TcpStream},
    os::unix::net::UnixStream,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::{
        Arc, Weak,
        mpsc::{self, Receiver},
    },
    thread,
    time::{Duration, Instant},
};

use gridlock_net::{
    Rate, TokenBucket,
    tls::{self, Audience},
};
use gridlock_platform::network::{Answer, Connection, Network, Stream};
use gridlock_platform::sync::Mutex;
use gridlock_protocol::{Charter, SecretKey};
use gridlock_sharing::ServerId;
use rustix::{
    event::{PollFd, PollFlags},
    net::Shutdown,
};
use rustls::{ClientConfig, ClientConnection, ServerConfig, ServerConnection};

use super::{
    messages::{Hello, MAX_MESSAGE_BYTES, Messages},
    tls_stream::{Session, TlsStream, wait_for_any},
};

/// How long a caller has to say who it is and what it wants.
const GREETING_TIME: Duration = Duration::from_secs(20);
/// When more callers than this have not yet said so, the oldest is hung up on.
const MAX_UNAUTHENTICATED: usize = 1024;
/// One address's share of those, so that two servers cannot displace the others' calls. It has room for
/// a whole committee on one machine.
const UNAUTHENTICATED_AN_ADDRESS: usize = 256;
/// A call is not displaced by another from the same address before it has had this long. Turning the
/// newcomer away is quick enough to keep the kernel's backlog from filling.
const GRACE_PERIOD: Duration = Duration::from_secs(5);
/// Each costs a handshake and a thread. The burst holds the links of 16 attempts.
pub(super) const CALLS_A_PEER: Rate = Rate { a_second: 200, burst: 2048 };
/// Calls that the kernel holds for us, so that a flood crowds nobody out while our threads wait for a core.
const BACKLOG: i32 = 4096;
/// Threads that take calls, each with another that greets them. Two liars with a thread each must not outrun them.
const ACCEPT_THREADS: usize = 4;
/// Calls that one of those has taken, and its greeter has not yet seen.
const MAX_ARRIVALS: usize = 256;
/// How long the first try to connect gets. Each further one gets a quarter more.
const FIRST_TRY: Duration = Duration::from_millis(150);
const POLL: Duration = Duration::from_millis(100);

/// A caller that has not said who it is. One that hangs up instead keeps its place for [`GRACE_PERIOD`], or
/// else a flood of calls that end at once would get a handshake for each.
struct Unauthenticated {
    address: IpAddr,
    since: Instant,
    /// Gone once the call has failed.
    socket: Weak<TcpStream>,
}

/// A call, until it has said who it is and what it wants.
struct Greeting {
    socket: Arc<TcpStream>,
    wire: Connection<TlsStream>,
    since: Instant,
    /// Known once the handshake is done.
    peer: Option<ServerId>,
}

impl Greeting {
    fn awaited(&self) -> PollFd<'_> {
        PollFd::new(
            &*self.socket,
            if self.wire.stream.tls().wants_write() { PollFlags::OUT } else { PollFlags::IN },
        )
    }
}

/// Makes the session that a new connection will use.
type WrapSession = Box<dyn Fn(rustls::Connection) -> Box<dyn Session> + Send + Sync>;

pub(crate) struct TlsNetwork {
    charter: Arc<Charter>,
    listener: TcpListener,
    answering: Arc<ServerConfig>,
    calling: [Arc<ClientConfig>; ServerId::COUNT],
    unauthenticated: Mutex<VecDeque<Unauthenticated>>,
    pub(super) calls: Mutex<[TokenBucket; ServerId::COUNT]>,
    wrap_session: WrapSession,
}

impl Network<ServerId, Hello> for TlsNetwork {
    fn dial(&self, peer: ServerId, deadline: Instant) -> io::Result<Connection> {
        self.dial_at(peer, &self.charter.operator(peer).run_address, deadline)
    }

    fn dial_at(&self, peer: ServerId, address: &str, deadline: Instant) -> io::Result<Connection> {
        let mut socket = Err(ErrorKind::AddrNotAvailable.into());
        for address in gridlock_net::look_up_by(address, deadline)? {
            socket = socket.or_else(|_: io::Error| connect(address, deadline));
        }
        let tls = ClientConnection::new(self.calling[peer.index()].clone(), tls::server_name());
        TlsStream::establish(
            Arc::new(socket?),
            (self.wrap_session)(tls.map_err(io::Error::other)?.into()),
            deadline,
        )
        .map(Connection::erased)
    }

    fn listen(&self, is_open: &(dyn Fn() -> bool + Sync), answer: Answer<'_, ServerId, Hello>) {
        thread::scope(|scope| {
            (0..ACCEPT_THREADS).for_each(|_| _ = scope.spawn(|| self.take_calls(is_open, answer)));
            while is_open() {
                thread::sleep(POLL);
            }
            // This ends every `accept` that waits.
            rustix::net::shutdown(&self.listener, Shutdown::Read).ok();
        });
    }
}

impl TlsNetwork {
    pub fn new(charter: Arc<Charter>, key: &SecretKey, listener: TcpListener) -> io::Result<Self> {
        listener.set_nonblocking(false)?;
        rustix::net::listen(&listener, BACKLOG)?;
        Ok(Self {
            listener,
            answering: tls::server_config(&charter, key, Audience::Peers),
            calling: ServerId::ALL.map(|peer| tls::client_config(&charter, peer, Some(key))),
            charter,
            unauthenticated: Mutex::default(),
            calls: Mutex::new(ServerId::ALL.map(|_| TokenBucket::new(CALLS_A_PEER))),
            wrap_session: Box::new(|tls| Box::new(tls)),
        })
    }

    pub fn with(self, wrap_session: WrapSession) -> Self {
        Self { wrap_session, ..self }
    }

    fn take_calls(&self, is_open: impl Fn() -> bool, answer: Answer<'_, ServerId, Hello>) {
        let (arrive, arrivals) = mpsc::sync_channel(MAX_ARRIVALS);
        let (mut ring, bell) = loop {
            match UnixStream::pair().and_then(|pair| pair.0.set_nonblocking(true).map(|()| pair)) {
                Ok(pair) => break pair,
                Err(_) if !is_open() => return,
                Err(_) => thread::sleep(POLL),
            }
        };
        // Dropping `ring` ends the greeter.
        thread::scope(move |scope| {
            scope.spawn(move || self.greet(arrivals, bell, answer));
            while is_open() {
                let (socket, address) = match self.listener.accept() {
                    Ok((socket, address)) => (Arc::new(socket), address.ip()),
                    Err(_) if !is_open() => break,
                    Err(error) => {
                        tracing::warn!(%error, "cannot accept on the run port");
                        thread::sleep(POLL);
                        continue;
                    }
                };
                if !self.admit(Unauthenticated {
                    address,
                    since: Instant::now(),
                    socket: Arc::downgrade(&socket),
                }) {
                    continue;
                }
                arrive.send(socket).expect("the greeter has not panicked");
                // If there is no room, it is still ringing.
                ring.write_all(&[0]).ok();
            }
            self.unauthenticated.lock().drain(..).for_each(hang_up);
        });
    }

    /// Makes room for a caller, by hanging up on an older one if need be. False if it is turned away.
    fn admit(&self, newcomer: Unauthenticated) -> bool {
        let mut unauthenticated = self.unauthenticated.lock();
        let is_neighbour = |caller: &Unauthenticated| caller.address == newcomer.address;
        let displaced =
            if unauthenticated.iter().filter(|it| is_neighbour(it)).count() >= UNAUTHENTICATED_AN_ADDRESS {
                let oldest = unauthenticated.iter().position(is_neighbour);
                let Some(at) = oldest.filter(|&at| unauthenticated[at].since.elapsed() > GRACE_PERIOD) else {
                    return false;
                };
                Some(at)
            } else {
                (unauthenticated.len() >= MAX_UNAUTHENTICATED).then_some(0)
            };
        displaced.and_then(|at| unauthenticated.remove(at)).into_iter().for_each(hang_up);
        unauthenticated.push_back(newcomer);
        true
    }

    /// Hears out the `arrivals` until there are no more. They all share this thread, since the allocator gives every thread
    /// 2 MiB. A byte comes through `bell` with each.
    fn greet(
        &self,
        arrivals: Receiver<Arc<TcpStream>>,
        mut bell: UnixStream,
        answer: Answer<'_, ServerId, Hello>,
    ) {
        let (mut greetings, mut scratch) = (Vec::new(), vec![0; MAX_MESSAGE_BYTES]);
        thread::scope(|scope| {
            loop {
                let mut sockets: Vec<_> = greetings.iter().map(Greeting::awaited).collect();
                sockets.push(PollFd::new(&bell, PollFlags::IN));
                if wait_for_any(&mut sockets, POLL).is_err() {
                    thread::sleep(POLL);
                }
                let mut is_ready: Vec<_> = sockets.iter().map(|it| !it.revents().is_empty()).collect();
                if is_ready.pop() == Some(true) && bell.read(&mut scratch).is_ok_and(|count| count == 0) {
                    return;
                }
                for (mut greeting, is_ready) in std::mem::take(&mut greetings).into_iter().zip(is_ready) {
                    let heard = if is_ready {
                        contained(|| self.listen_to(&mut greeting, &mut scratch))
                    } else {
                        Ok(None)
                    };
                    if matches!(heard, Ok(None)) && greeting.since.elapsed() < GREETING_TIME {
                        greetings.push(greeting);
                    } else if let Some(peer) = greeting.peer {
                        let socket = Arc::as_ptr(&greeting.socket);
                        self.unauthenticated.lock().retain(|caller| caller.socket.as_ptr() != socket);
                        let Ok(Some(hello)) = heard else { continue };
                        let wire = greeting.wire.erased();
                        let call = move || answer(peer, hello, wire);
                        if let Err(error) =
                            thread::Builder::new().name("run-call".into()).spawn_scoped(scope, call)
                        {
                            tracing::warn!(%error, "cannot take a call on the run port");
                        }
                    }
                }
                greetings.extend(
                    arrivals
                        .try_iter()
                        .take(MAX_ARRIVALS)
                        .flat_map(|socket| contained(|| self.begin_greeting(socket))),
                );
            }
        });
    }

    fn begin_greeting(&self, socket: Arc<TcpStream>) -> io::Result<Greeting> {
        let tls = ServerConnection::new(self.answering.clone()).map_err(io::Error::other)?;
        let wire = TlsStream::begin(socket.clone(), (self.wrap_session)(tls.into()))?;
        Ok(Greeting { socket, wire, since: Instant::now(), peer: None })
    }

    /// Takes the handshake as far as it goes without waiting, and gives the caller's first words once they are whole.
    fn listen_to(&self, greeting: &mut Greeting, scratch: &mut [u8]) -> io::Result<Option<Hello>> {
        let wire = &mut greeting.wire;
        if wire.stream.flush()? {
            wire.fill(scratch)?;
        }
        if !wire.stream.flush()? || wire.stream.tls().is_handshaking() {
            return Ok(None);
        }
        if greeting.peer.is_none() {
            let peer = tls::peer(&self.charter, wire.stream.tls()).ok_or(ErrorKind::PermissionDenied)?;
            // Such a call keeps its place among the unauthenticated connections, so its address is soon turned away unheard.
            if !self.calls.lock()[peer.index()].try_take(1, Instant::now()) {
                return Err(ErrorKind::QuotaExceeded.into());
            }
            greeting.peer = Some(peer);
        }
        wire.take_message()
    }
}

/// A panic must cost one call, and not the thread that greets them all.
fn contained<T>(step: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
    catch_unwind(AssertUnwindSafe(step)).unwrap_or_else(|_| Err(io::Error::other("a greeting has panicked")))
}

/// A full backlog drops calls without a word, and the kernel would try only three times in a timeout.
fn connect(address: SocketAddr, deadline: Instant) -> io::Result<TcpStream> {
    let mut timeout = FIRST_TRY;
    loop {
        let left = deadline.checked_duration_since(Instant::now()).ok_or(ErrorKind::TimedOut)?;
        match TcpStream::connect_timeout(&address, left.min(timeout)) {
            Err(error) if error.kind() == ErrorKind::TimedOut => timeout += timeout / 4,
            outcome => return outcome,
        }
    }
}

fn hang_up(Unauthenticated { socket, .. }: Unauthenticated) {
    // It fails only if the caller has gone already.
    socket.upgrade().and_then(|socket| socket.shutdown(std::net::Shutdown::Both).ok());
}
