//! A machine that runs shards for its operator's server. It has that server's key, stores nothing, and takes
//! assignments only from a caller who holds that key too.

use std::{
    io::{self, ErrorKind},
    net::TcpListener,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use gridlock_net::PrivateNetworks;
use gridlock_platform::network::{Connection, Network};
use gridlock_platform::sync::Mutex;
use gridlock_platform::{clock, thread};
use gridlock_protocol::{CIRCUIT, Charter, Operator, SecretKey, decode};
use gridlock_sharing::ServerId;

use super::{
    calls::{Call, RELEASE, Report},
    follower,
    line::BEAT,
    site::Site,
    worker_links,
};
use crate::{
    links::{CallTime, Hello, Messages, Port, TlsNetwork},
    middleware::Middleware,
};

/// How long a server may take over what it has begun to say.
const PATIENCE: Duration = Duration::from_secs(20);
/// Far more than the list of a million firms takes.
const MOST_ASSIGNMENT_BYTES: usize = 1 << 30;
/// How often a worker calls each other server, to see whether it is cut off, and how long that may take at first.
const CALL_EVERY: Duration = Duration::from_secs(1);
const TIME_TO_CALL: Duration = Duration::from_secs(2);
/// So long after its last attempt a worker stops, so that its process can start afresh without the shares.
const TIME_TO_FORGET: Duration = Duration::from_secs(600);

struct Worker {
    charter: Arc<Charter>,
    port: Port,
    middleware: Arc<dyn Middleware>,
    /// Whether the last call to each server failed.
    is_unreachable: [AtomicBool; ServerId::COUNT],
    /// Those with whom to start again. Setting them stops the worker.
    next_operators: OnceLock<Vec<Operator>>,
    /// How many attempts it has in hand, and when the last ended.
    attempts: Mutex<(usize, Option<Instant>)>,
    peak_rss_bytes: fn() -> u64,
}

/// Runs shards for the server whose `key` this is. It returns when that server names other operators than the
/// charter does, and must then be called again with those. It returns the charter's own once it has long been idle after
/// an attempt, and should then be called in a fresh process.
pub fn serve_as_worker(
    charter: Arc<Charter>,
    key: &SecretKey,
    listener: TcpListener,
    private_networks: PrivateNetworks,
    peak_rss_bytes: fn() -> u64,
) -> io::Result<Vec<Operator>> {
    let network = Box::new(TlsNetwork::new(charter.clone(), key, listener)?.calling_into(private_networks));
    serve_as_worker_on(charter, key, network, Arc::new(()), peak_rss_bytes)
}

/// The same, on a network other than TLS over TCP, and with the circuit that `middleware` gives. It also returns if that
/// network takes no more calls.
pub fn serve_as_worker_on(
    charter: Arc<Charter>,
    key: &SecretKey,
    network: Box<dyn Network<ServerId, Hello>>,
    middleware: Arc<dyn Middleware>,
    peak_rss_bytes: fn() -> u64,
) -> io::Result<Vec<Operator>> {
    let port = Port::new(&charter, key, network)?;
    let worker = &Worker {
        charter,
        port,
        middleware,
        is_unreachable: Default::default(),
        next_operators: OnceLock::new(),
        attempts: Mutex::default(),
        peak_rss_bytes,
    };
    thread::scope(|scope| {
        for peer in ServerId::ALL.into_iter().filter(|&peer| peer != worker.port.me) {
            scope.spawn(move || worker.keep_calling(peer));
        }
        scope.spawn(|| worker.answer(Call::Roll, Worker::report));
        scope.spawn(|| worker.answer(Call::Assignment, Worker::work));
        scope.spawn(|| worker.answer(Call::TestLinks, Worker::test_links));
        worker.port.listen(
            || worker.is_open() && !worker.is_due_to_forget(),
            |_, _, _| Err(ErrorKind::NotFound.into()),
        );
        Ok(worker.next_operators.get_or_init(|| worker.charter.terms().operators.clone()).clone())
    })
}

impl Worker {
    fn is_open(&self) -> bool {
        self.next_operators.get().is_none()
    }

    fn is_due_to_forget(&self) -> bool {
        matches!(*self.attempts.lock(), (0, Some(ended_at)) if clock::since(ended_at) > TIME_TO_FORGET)
    }

    /// Whether the charter has the `operators` that the server names. If not, the worker stops, to start again with those.
    fn knows(&self, operators: &[Operator]) -> bool {
        if operators != self.charter.terms().operators {
            self.next_operators.get_or_init(|| operators.into());
        }
        self.is_open()
    }

    /// Each call has a thread, so one that is stale holds up no other.
    fn answer(&self, call: Call, act: fn(&Self, Connection) -> io::Result<()>) {
        thread::scope(|scope| {
            while self.is_open() {
                if let Some(wire) = self.port.claim(self.port.me, Call::name(), call as usize) {
                    scope.spawn(move || {
                        act(self, wire).unwrap_or_else(|error| tracing::info!(%error, "lost the server"))
                    });
                }
            }
        });
    }

    fn report(&self, mut wire: Connection) -> io::Result<()> {
        while self.is_open() {
            let operators: Vec<Operator> = wire.recv(clock::now() + PATIENCE)?;
            if !self.knows(&operators) {
                break;
            }
            let unreachable = self.is_unreachable.iter().filter(|it| it.load(Relaxed)).count();
            let report = Report {
                release: RELEASE.into(),
                circuit: CIRCUIT,
                servers_reached: ServerId::COUNT - 1 - unreachable,
                peak_rss_bytes: (self.peak_rss_bytes)(),
            };
            wire.send(&report, clock::now() + PATIENCE)?;
        }
        Ok(())
    }

    fn work(&self, mut wire: Connection) -> io::Result<()> {
        let deadline = clock::now() + PATIENCE;
        let (machine, length) = wire.recv(deadline)?;
        if length > MOST_ASSIGNMENT_BYTES {
            return Err(io::Error::new(ErrorKind::InvalidData, "the assignment is too long"));
        }
        let mut bytes = vec![0; length];
        wire.recv_bytes(&mut bytes, deadline)?;
        let site = Site::new(decode(&bytes).map_err(io::Error::other)?, machine, None);
        if site.assignment.placement.address(machine).is_none() {
            return Err(io::Error::new(ErrorKind::InvalidData, "the assignment has no such worker"));
        }
        if !self.knows(&site.assignment.operators) {
            return Ok(());
        }
        wire.send(&(), deadline)?;
        drop((wire, bytes));

        tracing::info!(machine, shards = site.assignment.placement.shards(), "began an attempt");
        self.attempts.lock().0 += 1;
        thread::scope(|scope| {
            let _running = site
                .start(scope, &self.port, |shard| follower::run(&site, &self.port, &*self.middleware, shard));
            while site.pause() && self.is_open() {}
        });
        tracing::info!(is_finished = site.is_finished(), "ended an attempt");
        let mut attempts = self.attempts.lock();
        *attempts = (attempts.0 - 1, Some(clock::now()));
        Ok(())
    }

    fn test_links(&self, wire: Connection) -> io::Result<()> {
        worker_links::answer(&self.port, wire, clock::now() + PATIENCE)
    }

    fn keep_calling(&self, peer: ServerId) {
        let mut call_time = CallTime::from(TIME_TO_CALL);
        while self.is_open() {
            let call =
                call_time.limit(|due| self.port.dial(peer, due)?.send(&Hello::Probe { bytes: 0 }, due));
            self.is_unreachable[peer.index()].store(call.is_err(), Relaxed);
            // A server that has just started should soon count.
            thread::sleep(if call.is_ok() { CALL_EVERY } else { 4 * BEAT });
        }
    }
}
