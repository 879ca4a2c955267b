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

use gridlock_mpc::{Committee, MAX_MESSAGE_BYTES, Tuning};
use gridlock_platform::network::{Connection, Event, Hold};
use gridlock_platform::sync::{Mutex, MutexGuard, unlocked};
use gridlock_platform::thread::JoinHandle;
use gridlock_platform::{clock, thread};
use gridlock_rules::run::{Complaint, RunFault, Servers};
use gridlock_sharing::ServerId;

use super::{
    echo::{Echo, PING_EVERY},
    frame::Header,
    inbox::{Inbox, InboxState},
    incoming::{Incoming, Reader},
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
    incoming: [Option<Incoming>; ServerId::COUNT],
    echoes: [Mutex<Echo>; ServerId::COUNT],
    /// With several lanes some owner is nearly always asleep, so the receiving threads could never stand back.
    owners_may_read: bool,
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
        let peers: Servers = incoming.iter().map(|&(peer, _)| peer).collect();
        let mut by_peer = [const { None }; ServerId::COUNT];
        for (peer, wire) in incoming {
            by_peer[peer.index()] = Some(Incoming::new(wire));
        }
        let multiplexer = Arc::new(Multiplexer {
            peers,
            incoming: by_peer,
            echoes: Default::default(),
            owners_may_read: channels < Tuning::for_lanes(2).channels(),
            outboxes,
            inboxes: (0..channels).map(|_| Inbox::default()).collect(),
            meter,
            pacer,
            is_stopped: AtomicBool::new(false),
        });
        let mut connections = Self { multiplexer, senders: Vec::new(), receivers: Vec::new(), holds };
        for peer in peers.iter() {
            let sender = connections.spawn("link-sender", move |shared| shared.outbox(peer).run())?;
            connections.senders.push(sender);
            let receiver = connections.spawn("link-receiver", move |shared| shared.receive(peer))?;
            connections.receivers.push(receiver);
        }
        // With fewer lanes nobody can be spared.
        if channels > Tuning::for_lanes(Committee::SIZE).channels() {
            let pinger = connections.spawn("link-pinger", Multiplexer::ping)?;
            connections.receivers.push(pinger);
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

    /// The mean of late, if it has been measured.
    pub fn round_trip(&self, peer: ServerId) -> Option<Duration> {
        self.echoes[peer.index()].lock().round_trip()
    }

    /// Waits a moment at most for something from `peer`. The caller owns `inbox`, and has locked its `state`.
    pub fn wait(&self, inbox: &Inbox, state: &mut MutexGuard<'_, InboxState>, peer: ServerId) {
        let incoming = self.incoming(peer);
        match self.owners_may_read.then(|| incoming.borrow_for_owner()).flatten() {
            Some(reader) => unlocked(state, || self.read(peer, reader)),
            None => inbox.sleep(state, peer, incoming),
        }
    }

    fn incoming(&self, peer: ServerId) -> &Incoming {
        self.incoming[peer.index()].as_ref().expect("it is a member")
    }

    /// By the clock alone. A thread that wakes for messages would ask only while the peer is awake.
    fn ping(&self) {
        while !self.is_stopped.load(Relaxed) {
            let due = self.peers.iter().filter(|peer| self.echoes[peer.index()].lock().ping(clock::now()));
            due.for_each(|peer| self.outbox(peer).signal(Header::Ping));
            thread::sleep(PING_EVERY);
        }
    }

    fn receive(&self, peer: ServerId) {
        while !self.is_stopped.load(Relaxed) {
            if let Some(reader) = self.incoming(peer).borrow_for_receiver() {
                self.read(peer, reader);
            }
        }
        self.end_streams(peer);
    }

    /// Delivers what has arrived, or arrives within a moment. It gives the reader back unless the connection has ended.
    fn read(&self, peer: ServerId, mut reader: Box<Reader>) {
        let Reader { wire, scratch, pending } = &mut *reader;
        let outcome = wire.fill(scratch).and_then(|has_read| match has_read {
            true => Ok(true),
            false => wire.stream.wait(Event::Readable, HALT_LATENCY).and_then(|()| wire.fill(scratch)),
        });
        let delivered = self.deliver(peer, wire, pending).map_err(|complaint| self.meter.halt(complaint));
        match outcome.is_ok() && delivered.is_ok() {
            true => self.incoming(peer).give_back(reader),
            false => self.end_streams(peer),
        }
    }

    fn end_streams(&self, peer: ServerId) {
        self.inboxes
            .iter()
            .for_each(|inbox| inbox.update(peer, self.incoming(peer), |stream| stream.has_ended = true));
    }

    /// Acts on every frame that is complete. `pending` is the header of a message that is not.
    fn deliver(
        &self,
        peer: ServerId,
        wire: &mut Connection,
        pending: &mut Option<Header>,
    ) -> Result<(), Complaint> {
        let incoming = self.incoming(peer);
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
                    if !inbox(channel)?.update(peer, incoming, |stream| stream.put(topic, message)) {
                        return Err(malformed);
                    }
                }
                Header::Ping => self.outbox(peer).signal(Header::Pong),
                Header::Pong => self.echoes[peer.index()].lock().note_pong(clock::now()),
                Header::Credit { channel, taken } => {
                    let inbox = inbox(channel)?;
                    if taken > self.outbox(peer).departed(channel) {
                        return Err(malformed);
                    }
                    inbox.update(peer, incoming, |stream| stream.taken_by_peer = taken);
                }
            }
        }
    }
}
