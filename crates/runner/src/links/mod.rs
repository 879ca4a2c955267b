//! The connections among a committee: mutual TLS, with all channels to a peer on one connection.
//!
//! A [`channel`] puts its messages, each a [`frame`], in the peer's [`outbox`], and the most urgent leaves first.
//! Far apart, the [`pacer`] extends that order across all four peers.
//! At the other end the [`multiplexer`] sorts them into each channel's [`inbox`]. `journal/one-send-queue.md` has
//! the measurements.

mod channel;
mod frame;
mod heartbeat;
mod inbox;
mod meter;
mod multiplexer;
mod network;
mod outbox;
mod pacer;
mod port;
#[cfg(test)]
mod tests;
mod tls_network;
mod tls_stream;
mod transport;

use std::{
    io::ErrorKind,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use gridlock_protocol::Digest;
use gridlock_rules::run::{Complaint, RunFault, Servers};
use gridlock_sharing::ServerId;

use self::pacer::Pacer;
pub(crate) use self::{
    channel::TlsChannel,
    heartbeat::{Heartbeats, Liveness},
    meter::Meter,
    multiplexer::Connections,
    port::{LONGEST_PROBE_BYTES, PROBE_BYTES_A_PEER, PROBE_PIECE_BYTES, Port},
    tls_network::TlsNetwork,
    transport::TlsTransport,
};
pub use self::{
    network::{Answer, Connection, Event, Hello, Hold, Network, Stream, Wanted},
    tls_stream::Session,
};

/// A call that takes longer is made afresh, unless the attempt is over by then.
const ONE_CALL: Duration = Duration::from_secs(5);
/// Between two members: one for heartbeats, one for frames from the dialler, and one for frames to it.
const CONNECTIONS: usize = 3;
const REDIAL: Duration = Duration::from_millis(50);

/// What members say to each other outside the circuit.
#[derive(Clone, Copy)]
pub(crate) enum ControlMessage {
    Deal,
    CompareDealings,
    /// A vote: that the interval end, or at first that the committee count as far apart.
    Preference,
    /// Whether it was carried.
    Conclusion,
}

impl ControlMessage {
    pub fn topic(self) -> u32 {
        self as u32
    }
}

/// All connections of one attempt.
pub(crate) struct Links {
    pub heartbeats: Heartbeats,
    /// For [`ControlMessage`].
    pub control: TlsChannel,
    /// For the circuit.
    pub lanes: TlsTransport,
    /// Holds every connection open. A member that gives up keeps this until the log has its
    /// complaint, or else the others would blame it for hanging up.
    pub connections: Connections,
}

/// What to connect.
pub(crate) struct Plan<'a> {
    pub attempt: Digest,
    pub members: Servers,
    /// How many channels the circuit has.
    pub channels: usize,
    /// If the link is to be paced, the bytes a second that it is known to carry.
    pub least_rate: Option<f64>,
    /// How long a member may take over its connections.
    pub timeout: Duration,
    /// Whether the attempt still stands.
    pub is_wanted: &'a (dyn Fn() -> bool + Sync),
}

impl Links {
    /// Of two members, the one with the lower number dials.
    pub fn connect(port: &Port, plan: &Plan<'_>, meter: &Arc<Meter>) -> Result<Self, Complaint> {
        let deadline = Instant::now() + plan.timeout;
        let local_fault = RunFault::Local.by_someone();
        let link = |peer: ServerId, index| {
            let obtain = if port.me < peer { dial } else { claim };
            let wire = obtain(port, plan, peer, index, deadline);
            wire.map(|wire| (peer, index, wire)).ok_or(RunFault::Unreachable.by(peer))
        };
        let peers = plan.members.without(port.me);
        let wires = thread::scope(|scope| {
            let start = |peer| (0..CONNECTIONS).map(move |index| scope.spawn(move || link(peer, index)));
            let tasks: Vec<_> = peers.iter().flat_map(start).collect();
            let joined: Vec<_> =
                tasks.into_iter().map(|task| task.join().unwrap_or(Err(local_fault))).collect();
            joined.into_iter().collect::<Result<Vec<_>, _>>()
        })?;

        let holds = wires.iter().map(|(.., wire)| wire.stream.hold_open()).collect();
        let (mut heartbeats, mut outgoing, mut incoming) = (Vec::new(), Vec::new(), Vec::new());
        for (peer, index, wire) in wires {
            match (index, port.me < peer) {
                (0, _) => heartbeats.push((peer, wire)),
                (1, true) | (2, false) => outgoing.push((peer, wire)),
                _ => incoming.push((peer, wire)),
            }
        }
        let pacer = plan.least_rate.map(|rate| Arc::new(Pacer::new(rate, Instant::now())));
        let connections =
            Connections::start(outgoing, incoming, holds, 1 + plan.channels, pacer, meter.clone())
                .map_err(|_| local_fault)?;
        let channel = |index: usize| TlsChannel::new(connections.multiplexer().clone(), index as u16);
        Ok(Self {
            heartbeats: Heartbeats::new(heartbeats),
            control: channel(0),
            lanes: TlsTransport::new((1..=plan.channels).map(channel).collect(), meter.clone()),
            connections,
        })
    }
}

/// Makes connection `index` to `peer`, unless the time runs out or the attempt ends.
fn dial(port: &Port, plan: &Plan<'_>, peer: ServerId, index: usize, deadline: Instant) -> Option<Connection> {
    loop {
        let due = deadline.min(Instant::now() + ONE_CALL);
        let hello = Hello::Link { attempt: plan.attempt, index };
        let error = match port.dial(peer, due).and_then(|mut wire| wire.send(&hello, due).map(|()| wire)) {
            Ok(wire) => return Some(wire),
            Err(error) => error,
        };
        // A flooded port also resets calls. Only a refusal means that nobody is there.
        if error.kind() == ErrorKind::ConnectionRefused || Instant::now() >= deadline || !(plan.is_wanted)() {
            tracing::warn!(%peer, %error, "cannot call a member");
            return None;
        }
        thread::sleep(REDIAL);
    }
}

/// The same for the member that is dialled.
fn claim(
    port: &Port,
    plan: &Plan<'_>,
    peer: ServerId,
    index: usize,
    deadline: Instant,
) -> Option<Connection> {
    loop {
        let wire = port.claim(peer, plan.attempt, index);
        if wire.is_some() || Instant::now() > deadline || !(plan.is_wanted)() {
            return wire;
        }
    }
}
