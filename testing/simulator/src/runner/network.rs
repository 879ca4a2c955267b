//! Stands in for TCP and TLS between the run ports. A stream suffers the world's faults as TCP would: a loss delays
//! it, a cut holds it up, and its peer's crash ends it, at once or only later.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, IoSlice};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use gridlock_platform::network::{Answer, Connection, Event, Hold, Network, Stream};
use gridlock_platform::sync::{Condvar, Mutex};
use gridlock_platform::{clock, thread};
use gridlock_protocol::{Charter, ServerId};
use gridlock_runner::{Hello, Messages, Wanted};
use gridlock_server::node::Node;

use super::liar;
use super::workers::Place;
use crate::os;
use crate::world::World;

/// What a lost packet costs.
const RETRANSMISSION: Duration = Duration::from_millis(200);
const PACKET_BYTES: usize = 1500;
const GREETING_TIME: Duration = Duration::from_secs(20);

/// One incarnation of a server or a worker, as the network knows it.
pub struct Endpoint {
    world: Arc<World>,
    place: Place,
    charter: Arc<Charter>,
    /// A worker has none.
    node: Option<Node>,
    backlog: Backlog,
    power: Arc<Power>,
}

/// Once a machine has crashed, how long its peers take to be told that its connections are gone.
#[derive(Default)]
pub struct Power(OnceLock<Duration>);

/// An endpoint's run port.
pub struct Port(pub Arc<Endpoint>);

/// The calls that a port has yet to take.
#[derive(Default)]
struct Backlog {
    calls: Mutex<VecDeque<End>>,
    changed: Condvar,
}

/// One direction of a stream.
#[derive(Default)]
struct Pipe {
    /// Each message with the time of its arrival. `None` is the hang-up.
    messages: Mutex<VecDeque<(Instant, Option<Vec<u8>>)>>,
    changed: Condvar,
}

/// One end of a stream.
#[derive(Clone)]
struct End(Arc<Socket>);

struct Socket {
    owner: Arc<Endpoint>,
    peer: Place,
    incoming: Arc<Pipe>,
    outgoing: Arc<Pipe>,
    /// What the caller has asked this end for.
    wanted: OnceLock<Wanted>,
}

/// How long a packet takes.
fn delay(world: &World, from: ServerId, to: ServerId) -> Duration {
    let faults = world.network_faults.lock();
    let is_slow = faults.slow.contains(&from) || faults.slow.contains(&to);
    let usual = if world.run_ports_are_far_apart { 10..40 } else { 1..4 };
    let far_ms = faults.far_ms.get(&from).max(faults.far_ms.get(&to)).filter(|_| from != to);
    os::millis(if is_slow { 300..2500 } else { usual })
        + Duration::from_millis(far_ms.copied().unwrap_or(0))
        + RETRANSMISSION * (os::below(100) < faults.loss_percent).into()
}

fn is_cut(world: &World, one: Place, other: Place) -> bool {
    let cuts = &world.network_faults.lock().cuts;
    let is_cut = |from: Place, to: Place| {
        cuts.contains(&(from.operator, to.operator)) || world.workers.is_cut(from, to)
    };
    is_cut(one, other) || is_cut(other, one)
}

impl Power {
    pub fn cut(&self) {
        self.0.get_or_init(|| os::millis(0..if os::one_in(2) { 8_000 } else { 1 }));
    }

    pub fn is_on(&self) -> bool {
        self.0.get().is_none()
    }

    fn silence(&self) -> Duration {
        self.0.get().copied().unwrap_or_default()
    }
}

impl Endpoint {
    pub fn new(
        world: Arc<World>,
        place: Place,
        charter: Arc<Charter>,
        node: Option<Node>,
        power: Arc<Power>,
    ) -> Arc<Self> {
        Arc::new(Self { world, place, charter, node, backlog: Backlog::default(), power })
    }

    /// Hangs up on the calls that were never taken.
    pub fn close(&self) {
        let calls = std::mem::take(&mut *self.backlog.calls.lock());
        drop(calls);
    }

    /// The node by whose log it chooses its lies, if it is a liar's.
    fn lying_node(&self) -> Option<Node> {
        let me = Some(self.place.operator).filter(|me| self.world.liars.contains(me))?;
        self.node.clone().or_else(|| Some(self.world.api(me)?.node))
    }
}

impl Port {
    /// Calls the machine at `place`, which must prove to be one of `peer`.
    fn call(&self, peer: ServerId, place: Place, deadline: Instant) -> io::Result<Connection> {
        let (caller, world) = (&self.0, &self.0.world);
        let me = caller.place.operator;
        loop {
            let left = deadline.checked_duration_since(clock::now()).ok_or(ErrorKind::TimedOut)?;
            let handshake = 2 * (delay(world, me, peer) + delay(world, peer, me));
            let is_blocked = is_cut(world, caller.place, place) || world.workers.is_paused(place);
            thread::sleep(left.min(if is_blocked { RETRANSMISSION } else { handshake }));
            if !caller.power.is_on() {
                return Err(ErrorKind::ConnectionRefused.into());
            } else if !is_blocked && handshake <= left {
                break;
            }
        }
        let called = match place.machine {
            0 => world.runner(peer).map(|runner| runner.endpoint.clone()),
            _ => world.workers.endpoint(place),
        };
        let called = called.ok_or(ErrorKind::ConnectionRefused)?;
        let has_one_key = |it| caller.charter.operator(it).key == called.charter.operator(it).key;
        if place.operator != peer || !has_one_key(me) || !has_one_key(peer) {
            return Err(ErrorKind::PermissionDenied.into());
        }
        let [there, back] = <[Arc<Pipe>; 2]>::default();
        let end = |owner: &Arc<Endpoint>, peer, incoming: &Arc<Pipe>, outgoing: &Arc<Pipe>| {
            let (owner, incoming, outgoing) = (owner.clone(), incoming.clone(), outgoing.clone());
            End(Arc::new(Socket { owner, peer, incoming, outgoing, wanted: OnceLock::new() }))
        };
        called.backlog.calls.lock().push_back(end(&called, caller.place, &there, &back));
        called.backlog.changed.notify_all();
        Ok(Connection::new(Box::new(end(caller, place, &back, &there))))
    }
}

impl Network<ServerId, Hello> for Port {
    fn dial(&self, peer: ServerId, deadline: Instant) -> io::Result<Connection> {
        self.call(peer, Place::of_server(peer), deadline)
    }

    fn dial_at(&self, peer: ServerId, address: &str, deadline: Instant) -> io::Result<Connection> {
        let place = self.0.world.workers.all().find(|place| place.address() == address);
        self.call(peer, place.ok_or(ErrorKind::ConnectionRefused)?, deadline)
    }

    fn listen(&self, is_open: &(dyn Fn() -> bool + Sync), answer: Answer<'_, ServerId, Hello>) {
        let Backlog { calls, changed } = &self.0.backlog;
        thread::scope(|scope| {
            let mut calls = calls.lock();
            // A runner is told to stop, but a worker goes on for as long as its port does.
            while is_open() && (self.0.node.is_some() || self.0.power.is_on()) {
                for end in calls.drain(..) {
                    scope.spawn(move || {
                        let mut wire = Connection::new(Box::new(end.clone()) as Box<dyn Stream>);
                        let hello = wire.recv(clock::now() + GREETING_TIME)?;
                        if let Hello::Fetch(wanted) = &hello {
                            end.0.wanted.get_or_init(|| wanted.clone());
                        }
                        let peer = end.0.peer.operator;
                        drop(end);
                        answer(peer, hello, wire)
                    });
                }
                changed.wait_for(&mut calls, Duration::from_secs(1));
            }
        });
    }
}

impl Pipe {
    /// The message takes `time_to_send` once those before it have left.
    fn push(&self, delay: Duration, time_to_send: Duration, message: Option<Vec<u8>>) {
        let mut messages = self.messages.lock();
        let behind = messages.back().filter(|_| !time_to_send.is_zero()).map_or(clock::now(), |&(at, _)| at);
        messages.push_back((behind.max(clock::now() + delay) + time_to_send, message));
        self.changed.notify_all();
    }
}

impl Socket {
    fn is_cut(&self) -> bool {
        is_cut(&self.owner.world, self.owner.place, self.peer)
    }

    fn delay(&self) -> Duration {
        delay(&self.owner.world, self.owner.place.operator, self.peer.operator)
    }

    fn check(&self) -> io::Result<()> {
        if self.owner.power.is_on() { Ok(()) } else { Err(ErrorKind::NotConnected.into()) }
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        self.outgoing.push(self.delay() + self.owner.power.silence(), Duration::ZERO, None);
    }
}

impl Stream for End {
    fn queue(&mut self, pieces: &[IoSlice<'_>]) -> io::Result<()> {
        let (socket, owner) = (&self.0, &self.0.owner);
        socket.check()?;
        let mut message: Vec<u8> = pieces.iter().flat_map(|piece| piece.iter().copied()).collect();
        let (wanted, mut delay) = (socket.wanted.get(), socket.delay());
        if let Some(node) = owner.lying_node().filter(|_| socket.peer.operator != owner.place.operator) {
            delay += liar::send(&owner.world, &node, wanted, &mut message);
        } else if let Some(Wanted::Seeds(_)) = wanted {
            owner.world.checker.saw_seeds_of_a_run(socket.peer.operator, &message);
        }
        if message.len() > PACKET_BYTES && owner.world.workers.loses_large_packets(owner.place, socket.peer) {
            delay += Duration::from_hours(24);
        }
        let time = owner.world.network_faults.lock().time_for_a_piece;
        if matches!(wanted, Some(Wanted::Blob(_))) && !time.is_zero() {
            let packets = message.chunks(message.len().div_ceil(20));
            let time_to_send = time / packets.len() as u32;
            packets.for_each(|packet| socket.outgoing.push(delay, time_to_send, Some(packet.into())));
            return Ok(());
        }
        let rate = owner.world.network_faults.lock().run_bytes_a_second;
        let rate = rate.filter(|_| socket.peer.operator != owner.place.operator);
        let time_to_send =
            rate.map_or(Duration::ZERO, |rate| Duration::from_secs(message.len() as u64) / rate);
        socket.outgoing.push(delay, time_to_send, Some(message));
        Ok(())
    }

    /// Now and then the kernel's buffer seems full.
    fn flush(&mut self) -> io::Result<bool> {
        self.0.check().map(|()| !os::one_in(32))
    }

    fn fill(&mut self, _: &mut [u8], inbox: &mut VecDeque<u8>) -> io::Result<bool> {
        self.0.check()?;
        let (mut messages, before) = (self.0.incoming.messages.lock(), inbox.len());
        while let Some((_, message)) =
            messages.front().filter(|(at, _)| *at <= clock::now() && !self.0.is_cut())
        {
            match message {
                Some(message) => inbox.extend(message),
                None if inbox.len() == before => return Err(ErrorKind::UnexpectedEof.into()),
                None => break,
            }
            messages.pop_front();
        }
        Ok(inbox.len() > before)
    }

    fn wait(&self, event: Event, timeout: Duration) -> io::Result<()> {
        self.0.check()?;
        let Pipe { messages, changed } = &*self.0.incoming;
        let (mut messages, timeout) = (messages.lock(), timeout.min(RETRANSMISSION));
        let arrival = messages.front().map(|(at, _)| at.saturating_duration_since(clock::now()));
        let time = match event {
            Event::Writable => Duration::ZERO,
            Event::Readable => arrival.filter(|_| !self.0.is_cut()).unwrap_or(timeout),
        };
        changed.wait_for(&mut messages, time.min(timeout));
        Ok(())
    }

    fn hold_open(&self) -> Hold {
        self.0.clone()
    }
}
