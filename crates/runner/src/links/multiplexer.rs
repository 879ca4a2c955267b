//! The threads between an attempt's channels and its connections: one that sends, and one for each
//! connection that receives. A receiving thread never waits for a channel, so no channel holds up another.

use std::{
    io,
    net::TcpStream,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use gridlock_mpc::MAX_MESSAGE_BYTES;
use gridlock_rules::run::{Complaint, RunFault, Servers};
use gridlock_sharing::ServerId;
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags};

use super::{
    frame::Header,
    inbox::Inbox,
    meter::Meter,
    outbox::{Outbox, Outlet},
    tls_connection::{READ_BYTES, TlsConnection, wait_for_any},
};

/// How soon a waiting thread notices that the attempt is over.
pub(super) const HALT_LATENCY: Duration = Duration::from_millis(50);
/// What has arrived is acknowledged whenever it has grown by this much.
const ACKNOWLEDGED_BYTES: u64 = 64 << 10;
/// How long the last messages of an attempt that went well may take to leave.
const LINGER: Duration = Duration::from_secs(10);

/// What the channels and the threads share.
pub(super) struct Multiplexer {
    pub peers: Servers,
    pub outbox: Outbox,
    /// By channel.
    pub inboxes: Vec<Inbox>,
    pub meter: Arc<Meter>,
    inlets: [Inlet; ServerId::COUNT],
    is_stopped: AtomicBool,
}

/// What the threads that receive from one peer share.
#[derive(Default)]
struct Inlet {
    open_connections: AtomicUsize,
    /// The bytes that have arrived, and how many of them were acknowledged.
    progress: Mutex<(u64, u64)>,
}

/// Keeps the threads running and every connection open.
pub(crate) struct Connections {
    multiplexer: Arc<Multiplexer>,
    threads: Vec<JoinHandle<()>>,
    sockets: Vec<Arc<TcpStream>>,
}

impl Connections {
    pub(super) fn start(
        outlets: Vec<Outlet>,
        incoming: Vec<(ServerId, TlsConnection)>,
        sockets: Vec<Arc<TcpStream>>,
        channels: usize,
        meter: Arc<Meter>,
    ) -> io::Result<Self> {
        let multiplexer = Arc::new(Multiplexer {
            peers: outlets.iter().map(|outlet| outlet.peer).collect(),
            outbox: Outbox::new(channels),
            inboxes: (0..channels).map(|_| Inbox::default()).collect(),
            meter,
            inlets: Default::default(),
            is_stopped: AtomicBool::new(false),
        });
        for (peer, _) in &incoming {
            multiplexer.inlets[peer.index()].open_connections.fetch_add(1, Relaxed);
        }
        let mut connections = Self { multiplexer, threads: Vec::new(), sockets };
        connections.spawn("link-sender", move |multiplexer| multiplexer.outbox.run(outlets))?;
        for (peer, wire) in incoming {
            connections.spawn("link-receiver", move |multiplexer| multiplexer.receive(peer, wire))?;
        }
        Ok(connections)
    }

    pub(super) fn multiplexer(&self) -> &Arc<Multiplexer> {
        &self.multiplexer
    }

    /// Gives the kernel what is still queued, unless the attempt has failed, and hangs up.
    pub(super) fn close(&mut self) {
        let linger = if self.multiplexer.meter.verdict().is_ok() { LINGER } else { Duration::ZERO };
        self.multiplexer.outbox.close(Instant::now() + linger);
        // The sender is the first. Until it is done we go on reading, or two who close could wait for each other.
        for thread in self.threads.drain(..) {
            thread.join().ok();
            self.multiplexer.is_stopped.store(true, Relaxed);
        }
        self.sockets.clear();
    }

    fn spawn(&mut self, name: &str, body: impl FnOnce(&Multiplexer) + Send + 'static) -> io::Result<()> {
        let multiplexer = self.multiplexer.clone();
        self.threads.push(thread::Builder::new().name(name.into()).spawn(move || body(&multiplexer))?);
        Ok(())
    }
}

impl Drop for Connections {
    fn drop(&mut self) {
        self.close();
    }
}

impl Multiplexer {
    fn receive(&self, peer: ServerId, mut wire: TlsConnection) {
        let (mut scratch, mut pending) = (vec![0; READ_BYTES], None);
        while !self.is_stopped.load(Relaxed) {
            let outcome = wire.fill(&mut scratch).and_then(|has_read| match has_read {
                true => Ok(()),
                false => wait_for_any(&mut [PollFd::new(&**wire.socket(), PollFlags::IN)], HALT_LATENCY),
            });
            if let Err(complaint) = self.deliver(peer, &mut wire, &mut pending) {
                self.meter.halt(complaint);
                break;
            }
            if outcome.is_err() {
                break;
            }
        }
        if self.inlets[peer.index()].open_connections.fetch_sub(1, Relaxed) == 1 {
            self.inboxes.iter().for_each(|inbox| inbox.update(peer, |stream| stream.has_ended = true));
        }
    }

    /// Acts on every frame that is complete. `pending` is the header of a message that is not.
    fn deliver(
        &self,
        peer: ServerId,
        wire: &mut TlsConnection,
        pending: &mut Option<Header>,
    ) -> Result<(), Complaint> {
        let malformed = RunFault::CheckFailed.by(peer);
        let inbox = |channel: u16| self.inboxes.get(usize::from(channel)).ok_or(malformed);
        loop {
            let header = match pending.take() {
                Some(header) => header,
                None if wire.available() < Header::BYTES => return Ok(()),
                None => {
                    let mut bytes = [0; Header::BYTES];
                    wire.take(&mut bytes);
                    Header::decode(bytes).ok_or(malformed)?
                }
            };
            match header {
                Header::Message { length, .. } if length as usize > MAX_MESSAGE_BYTES => {
                    return Err(malformed);
                }
                Header::Message { length, .. } if length as usize > wire.available() => {
                    *pending = Some(header);
                    return Ok(());
                }
                Header::Message { channel, step, sequence, length } => {
                    let mut message = vec![0; length as usize];
                    wire.take(&mut message);
                    self.count_arrival(peer, Header::BYTES + message.len());
                    if !inbox(channel)?.update(peer, |stream| stream.put(sequence, step, message)) {
                        return Err(malformed);
                    }
                }
                Header::Credit { channel, taken } => {
                    inbox(channel)?
                        .update(peer, |stream| stream.taken_by_peer = stream.taken_by_peer.max(taken));
                }
                Header::Acknowledgement { arrived } => self.outbox.acknowledged(peer, arrived),
            }
        }
    }

    fn count_arrival(&self, peer: ServerId, bytes: usize) {
        let (arrived, acknowledged) = &mut *self.inlets[peer.index()].progress.lock();
        *arrived += bytes as u64;
        if *arrived >= *acknowledged + ACKNOWLEDGED_BYTES {
            *acknowledged = *arrived;
            self.outbox.signal(peer, Header::Acknowledgement { arrived: *arrived });
        }
    }
}
