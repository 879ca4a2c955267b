//! The connections among a committee: mutual TLS, one or two connections for each member and thread.
//!
//! With 20 lanes that is some 250 connections a server. In return no lock, queue or thread is shared
//! between lanes, encryption spreads over the cores by itself, and so does the kernel's work.

mod channel;
mod heartbeat;
mod meter;
mod port;
#[cfg(test)]
mod tests;
mod tls_connection;
mod transport;

use std::{
    io::ErrorKind,
    net::TcpStream,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use gridlock_protocol::Digest;
use gridlock_rules::run::{Complaint, RunFault, Servers};
use gridlock_sharing::ServerId;

pub(crate) use self::{
    channel::TlsChannel,
    heartbeat::{Heartbeats, Liveness},
    meter::Meter,
    port::{Hello, LONGEST_PROBE_BYTES, PROBE_PIECE_BYTES, Port},
    transport::TlsTransport,
};
pub use self::{
    port::Wanted,
    tls_connection::{Session, TlsConnection},
};

/// Handshakes in flight with each peer. It keeps four peers' together within a listener's backlog.
const DIALLERS: usize = 12;
/// A call that takes longer is made afresh, unless the attempt is over by then.
const ONE_CALL: Duration = Duration::from_secs(5);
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
    pub fn step(self) -> u32 {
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
    pub sockets: Vec<Arc<TcpStream>>,
}

/// What to connect.
pub(crate) struct Plan<'a> {
    pub attempt: Digest,
    pub members: Servers,
    /// For each of the circuit's channels, how many connections it has to each member.
    pub channels: Vec<usize>,
    /// How long a member may take over its connections.
    pub timeout: Duration,
    /// Whether the attempt still stands.
    pub is_wanted: &'a (dyn Fn() -> bool + Sync),
}

impl Links {
    /// Of two members, the one with the lower number dials.
    pub fn connect(port: &Port, plan: &Plan<'_>, meter: &Arc<Meter>) -> Result<Self, Complaint> {
        // A bundle is the connections of one user: the heartbeats, the control channel, and then the circuit's.
        let widths = [&[1, 1], &plan.channels[..]].concat();
        let bundle_of = Vec::from_iter(widths.iter().enumerate().flat_map(|(i, &width)| vec![i; width]));
        let (count, deadline) = (bundle_of.len(), Instant::now() + plan.timeout);
        let link = |peer: ServerId, index| {
            let obtain = if port.me < peer { dial } else { claim };
            let wire = obtain(port, plan, peer, index, deadline);
            wire.map(|wire| (index, peer, wire)).ok_or(RunFault::Unreachable.by(peer))
        };
        let wires = thread::scope(|scope| {
            let mut tasks = Vec::new();
            for peer in plan.members.without(port.me).iter() {
                let threads = if port.me < peer { DIALLERS } else { 1 };
                tasks.extend((0..threads).map(|first| {
                    scope.spawn(move || {
                        (first..count).step_by(threads).map(|index| link(peer, index)).collect()
                    })
                }));
            }
            let joined =
                tasks.into_iter().map(|task| task.join().unwrap_or(Err(RunFault::Local.by_someone())));
            joined.collect::<Result<Vec<Vec<_>>, _>>()
        })?;

        let mut wires = Vec::from_iter(wires.into_iter().flatten());
        wires.sort_by_key(|&(index, ..)| index);
        let sockets = wires.iter().map(|(.., wire)| wire.socket().clone()).collect();
        let mut bundles: Vec<Vec<(ServerId, TlsConnection)>> = widths.iter().map(|_| Vec::new()).collect();
        for (index, peer, wire) in wires {
            bundles[bundle_of[index]].push((peer, wire));
        }
        let heartbeats = Heartbeats::new(bundles.remove(0));
        let mut channels: Vec<_> =
            bundles.into_iter().map(|wires| TlsChannel::new(wires, meter.clone())).collect();
        let control = channels.remove(0);
        Ok(Self { heartbeats, control, lanes: TlsTransport::new(channels, meter.clone()), sockets })
    }
}

/// Makes connection `index` to `peer`, unless the time runs out or the attempt ends.
fn dial(
    port: &Port,
    plan: &Plan<'_>,
    peer: ServerId,
    index: usize,
    deadline: Instant,
) -> Option<TlsConnection> {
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
) -> Option<TlsConnection> {
    loop {
        let wire = port.claim(peer, plan.attempt, index);
        if wire.is_some() || Instant::now() > deadline || !(plan.is_wanted)() {
            return wire;
        }
    }
}
