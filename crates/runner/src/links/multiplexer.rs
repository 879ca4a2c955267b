//! The threads between an attempt's channels and its connections: for each peer, one that sends and one that
//! receives. The latter never waits for a channel, so no channel holds up another.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use gridlock_mpc::MAX_MESSAGE_BYTES;
use gridlock_platform::network::{Connection, Event, Hold, READ_BYTES};
use gridlock_platform::thread::JoinHandle;
use gridlock_platform::{clock, thread};
use gridlock_rules::run::{Complaint, RunFault, Servers};
use gridlock_sharing::ServerId;

use super::{
    frame::Header,
    inbox::Inbox,
    meter::{HALT_LATENCY, Meter},
    outbox::Outbox,
    pacer::Pacer,
};

/// How long the last messages of an attempt that went well may take to leave.
const LINGER: Duration = Duration::from_secs(10);

/// What the channels and the threads share.
pub(super) struct Multiplexer {
    pub peers: Servers,
    /// By peer.
    outboxes: [Option<Outbox>; ServerId::COUNT],
    /// By channel.
    pub inboxes: Vec<Inbox>,
    pub meter: Arc<Meter>,
    pacer: Option<Arc<Pacer>>,
    is_stopped: AtomicBool,
}

/// Keeps the threads running and every connection open.
pub(crate) struct Connections {
    multiplexer: Arc<Multiplexer>,
    senders: Vec<JoinHandle<'static, ()>>,
    receivers: Vec<JoinHandle<'static, ()>>,
    holds: Vec<Hold>,
}

impl Connections {
    pub(super) fn start(
        outgoing: Vec<(ServerId, Connection)>,
        incoming: Vec<(ServerId, Connection)>,
        holds: Vec<Hold>,
        channels: usize,
        pacer: Option<Arc<Pacer>>,
        meter: Arc<Meter>,
    ) -> io::Result<Self> {
        let mut outboxes = [const { None }; ServerId::COUNT];
        for (peer, wire) in outgoing {
            outboxes[peer.index()] = Some(Outbox::new(peer, wire, channels, pacer.clone()));
        }
        let multiplexer = Arc::new(Multiplexer {
            peers: incoming.iter().map(|&(peer, _)| peer).collect(),
            outboxes,
            inboxes: (0..channels).map(|_| Inbox::default()).collect(),
            meter,
            pacer,
            is_stopped: AtomicBool::new(false),
        });
        let mut connections = Self { multiplexer, senders: Vec::new(), receivers: Vec::new(), holds };
        for (peer, wire) in incoming {
            let sender = connections.spawn("link-sender", move |shared| shared.outbox(peer).run())?;
            connections.senders.push(sender);
            let receiver = connections.spawn("link-receiver", move |shared| shared.receive(peer, wire))?;
            connections.receivers.push(receiver);
        }
        Ok(connections)
    }

    pub(super) fn multiplexer(&self) -> &Arc<Multiplexer> {
        &self.multiplexer
    }

    /// Gives the kernel what is still queued, unless the attempt has failed, and hangs up.
    pub(super) fn close(&mut self) {
        let linger = if self.multiplexer.meter.verdict().is_ok() { LINGER } else { Duration::ZERO };
        self.multiplexer.outboxes.iter().flatten().for_each(|outbox| outbox.close(clock::now() + linger));
        // Until the senders are done we go on reading, or two who close could wait for each other.
        self.senders.drain(..).for_each(|thread| drop(thread.join()));
        self.multiplexer.is_stopped.store(true, Relaxed);
        self.receivers.drain(..).for_each(|thread| drop(thread.join()));
        self.holds.clear();
    }

    fn spawn(
        &self,
        name: &str,
        body: impl FnOnce(&Multiplexer) + Send + 'static,
    ) -> io::Result<JoinHandle<'static, ()>> {
        let multiplexer = self.multiplexer.clone();
        thread::spawn(name, move || body(&multiplexer))
    }
}

impl Drop for Connections {
    fn drop(&mut self) {
        self.close();
    }
}

impl Multiplexer {
    pub fn outbox(&self, peer: ServerId) -> &Outbox {
        self.outboxes[peer.index()].as_ref().expect("it is a member")
    }

    fn receive(&self, peer: ServerId, mut wire: Connection) {
        let (mut scratch, mut pending) = (vec![0; READ_BYTES], None);
        while !self.is_stopped.load(Relaxed) {
            let outcome = wire.fill(&mut scratch).and_then(|has_read| match has_read {
                true => Ok(()),
                false => wire.stream.wait(Event::Readable, HALT_LATENCY),
            });
            if let Err(complaint) = self.deliver(peer, &mut wire, &mut pending) {
                self.meter.halt(complaint);
                break;
            }
            if outcome.is_err() {
                break;
            }
        }
        self.inboxes.iter().for_each(|inbox| inbox.update(peer, |stream| stream.has_ended = true));
    }

    /// Acts on every frame that is complete. `pending` is the header of a message that is not.
    fn deliver(
        &self,
        peer: ServerId,
        wire: &mut Connection,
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
                Header::Message { length, .. } if length > MAX_MESSAGE_BYTES as u64 => return Err(malformed),
                Header::Message { length, .. } if length as usize > wire.available() => {
                    *pending = Some(header);
                    return Ok(());
                }
                Header::Message { channel, topic, length } => {
                    let mut message = vec![0; length as usize];
                    wire.take(&mut message);
                    self.pacer.iter().for_each(|pacer| pacer.count_arrival(message.len(), clock::now()));
                    if !inbox(channel)?.update(peer, |stream| stream.put(topic, message)) {
                        return Err(malformed);
                    }
                }
                Header::Credit { channel, taken } => {
                    let inbox = inbox(channel)?;
                    if taken > self.outbox(peer).departed(channel) {
                        return Err(malformed);
                    }
                    inbox.update(peer, |stream| stream.taken_by_peer = taken);
                }
            }
        }
    }
}
