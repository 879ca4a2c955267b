//! The threads between an attempt's channels and its connections: for each strand, one that sends and one that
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
    /// By peer, and then by strand.
    outboxes: [Vec<Outbox>; ServerId::COUNT],
    incoming: [Vec<Incoming>; ServerId::COUNT],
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
    /// Each peer's connections come in the order of their strands.
    pub(super) fn start(
        outgoing: Vec<(ServerId, Connection)>,
        incoming: Vec<(ServerId, Connection)>,
        holds: Vec<Hold>,
        channels: usize,
        pacer: Option<Arc<Pacer>>,
        meter: Arc<Meter>,
    ) -> io::Result<Self> {
        let mut outboxes = [const { Vec::new() }; ServerId::COUNT];
        for (peer, wire) in outgoing {
            outboxes[peer.index()].push(Outbox::new(wire, channels, pacer.as_ref().map(Pacer::add_sender)));
        }
        let peers: Servers = incoming.iter().map(|&(peer, _)| peer).collect();
        let mut by_peer = [const { Vec::new() }; ServerId::COUNT];
        for (peer, wire) in incoming {
            by_peer[peer.index()].push(Incoming::new(wire));
        }
        let strands = by_peer.iter().map(Vec::len).max().unwrap_or(1);
        let multiplexer = Arc::new(Multiplexer {
            peers,
            incoming: by_peer,
            echoes: Default::default(),
            owners_may_read: strands == 1 && channels < Tuning::for_lanes(2).channels(),
            outboxes,
            inboxes: (0..channels).map(|channel| Inbox::new(channel, strands)).collect(),
            meter,
            pacer,
            is_stopped: AtomicBool::new(false),
        });
        let mut connections = Self { multiplexer, senders: Vec::new(), receivers: Vec::new(), holds };
        for (peer, strand) in peers.iter().flat_map(|peer| (0..strands).map(move |strand| (peer, strand))) {
            let sender = connections.spawn("link-sender", move |shared| shared.outbox(peer, strand).run())?;
            connections.senders.push(sender);
            let receiver = connections.spawn("link-receiver", move |shared| shared.receive(peer, strand))?;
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
    /// The strands take turns. Credits and pings have the first.
    pub fn outbox(&self, peer: ServerId, turn: usize) -> &Outbox {
        let strands = &self.outboxes[peer.index()];
        &strands[turn % strands.len()]
    }

    /// The mean of late, if it has been measured.
    pub fn round_trip(&self, peer: ServerId) -> Option<Duration> {
        self.echoes[peer.index()].lock().round_trip()
    }

    /// Waits a moment at most for something from `peer`. The caller owns `inbox`, and has locked its `state`.
    pub fn wait(&self, inbox: &Inbox, state: &mut MutexGuard<'_, InboxState>, peer: ServerId) {
        let incoming = self.incoming(peer);
        match self.owners_may_read.then(|| incoming.borrow_for_owner()).flatten() {
            Some(reader) => unlocked(state, || self.read(peer, 0, reader)),
            None => inbox.sleep(state, peer, incoming),
        }
    }

    /// The strand that knows of the owners who sleep. They read only if there is no other.
    fn incoming(&self, peer: ServerId) -> &Incoming {
        &self.incoming[peer.index()][0]
    }

    /// By the clock alone. A thread that wakes for messages would ask only while the peer is awake.
    fn ping(&self) {
        while !self.is_stopped.load(Relaxed) {
            let due = self.peers.iter().filter(|peer| self.echoes[peer.index()].lock().ping(clock::now()));
            due.for_each(|peer| self.outbox(peer, 0).signal(Header::Ping));
            thread::sleep(PING_EVERY);
        }
    }

    fn receive(&self, peer: ServerId, strand: usize) {
        while !self.is_stopped.load(Relaxed) {
            if let Some(reader) = self.incoming[peer.index()][strand].borrow_for_receiver() {
                self.read(peer, strand, reader);
            }
        }
        self.end_strand(peer, strand);
    }

    /// Delivers what has arrived, or arrives within a moment. It gives the reader back unless the connection has ended.
    fn read(&self, peer: ServerId, strand: usize, mut reader: Box<Reader>) {
        let Reader { wire, scratch, pending } = &mut *reader;
        let outcome = wire.fill(scratch).and_then(|has_read| match has_read {
            true => Ok(true),
            false => wire.stream.wait(Event::Readable, HALT_LATENCY).and_then(|()| wire.fill(scratch)),
        });
        let delivered =
            self.deliver(peer, strand, wire, pending).map_err(|complaint| self.meter.halt(complaint));
        match outcome.is_ok() && delivered.is_ok() {
            true => self.incoming[peer.index()][strand].give_back(reader),
            false => self.end_strand(peer, strand),
        }
    }

    fn end_strand(&self, peer: ServerId, strand: usize) {
        self.inboxes
            .iter()
            .for_each(|inbox| inbox.update(peer, self.incoming(peer), |stream| stream.end(strand)));
    }

    /// Acts on every frame that is complete. `pending` is the header of a message that is not.
    fn deliver(
        &self,
        peer: ServerId,
        strand: usize,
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
                    if !inbox(channel)?.update(peer, incoming, |stream| stream.put(strand, topic, message)) {
                        return Err(malformed);
                    }
                }
                Header::Ping => self.outbox(peer, 0).signal(Header::Pong),
                Header::Pong => self.echoes[peer.index()].lock().note_pong(clock::now()),
                Header::Credit { channel, taken } => {
                    let inbox = inbox(channel)?;
                    if taken > self.outboxes[peer.index()].iter().map(|it| it.departed(channel)).sum() {
                        return Err(malformed);
                    }
                    inbox.update(peer, incoming, |stream| stream.taken_by_peer = taken);
                }
            }
        }
    }
}
