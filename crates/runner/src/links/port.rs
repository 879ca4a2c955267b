//! The one port on which a server takes part in runs, and what becomes of each kind of call.

use std::{
    collections::VecDeque,
    io::{self, ErrorKind},
    sync::atomic::{AtomicUsize, Ordering},
    time::{Duration, Instant},
};

use gridlock_net::{Rate, TokenBucket};
use gridlock_platform::clock;
use gridlock_platform::network::{Connection, Network};
use gridlock_platform::sync::{Condvar, Mutex};
use gridlock_protocol::{Charter, Digest, SecretKey};
use gridlock_sharing::ServerId;

use super::messages::Hello;

/// The most that one measurement of a link takes, and the pieces in which that is sent.
pub(crate) const LONGEST_PROBE_BYTES: u32 = 48 << 20;
pub(crate) const PROBE_PIECE_BYTES: usize = 64 << 10;
/// A peer measures once in a run, a few times as the next one's books arrive, and once an hour.
pub(crate) const PROBE_BYTES_A_PEER: Rate = Rate { a_second: 500_000, burst: 6 * LONGEST_PROBE_BYTES as u64 };
const PROBE_TIME: Duration = Duration::from_secs(3);
/// How many links one peer may leave waiting to be claimed. It is more than one attempt has.
const MAX_UNCLAIMED: usize = 128;
const POLL: Duration = Duration::from_millis(50);

pub(crate) struct Port {
    pub me: ServerId,
    network: Box<dyn Network<ServerId, Hello>>,
    probes: Mutex<[TokenBucket; ServerId::COUNT]>,
    /// In answer to probes, since the start.
    pub pieces_sent: AtomicUsize,
    /// Links may arrive before this server has read in the log that it is selected.
    unclaimed: Mutex<[VecDeque<(Digest, usize, Connection)>; ServerId::COUNT]>,
    arrival: Condvar,
}

impl Port {
    pub fn new(
        charter: &Charter,
        key: &SecretKey,
        network: Box<dyn Network<ServerId, Hello>>,
    ) -> io::Result<Self> {
        let me = charter.server_with(&key.public());
        Ok(Self {
            me: me.ok_or_else(|| io::Error::other("the charter does not list this server's key"))?,
            network,
            probes: Mutex::new(ServerId::ALL.map(|_| TokenBucket::new(PROBE_BYTES_A_PEER))),
            pieces_sent: AtomicUsize::new(0),
            unclaimed: Mutex::default(),
            arrival: Condvar::default(),
        })
    }

    /// See [`Network::dial`].
    pub fn dial(&self, peer: ServerId, deadline: Instant) -> io::Result<Connection> {
        self.network.dial(peer, deadline)
    }

    /// See [`Network::dial_at`].
    pub fn dial_at(&self, peer: ServerId, address: &str, deadline: Instant) -> io::Result<Connection> {
        self.network.dial_at(peer, address, deadline)
    }

    /// Calls the `worker` of `peer`, or else its server.
    pub fn dial_any(
        &self,
        peer: ServerId,
        worker: Option<&str>,
        deadline: Instant,
    ) -> io::Result<Connection> {
        worker.map_or_else(|| self.dial(peer, deadline), |address| self.dial_at(peer, address, deadline))
    }

    /// Takes calls while `is_open`, each on a thread of its own. `serve` answers those that only a server can.
    pub fn listen(
        &self,
        is_open: impl Fn() -> bool + Sync,
        serve: impl Fn(ServerId, Hello, Connection) -> io::Result<()> + Sync,
    ) {
        self.network.listen(&is_open, &|peer, hello, wire| match hello {
            Hello::Probe { bytes } => self.answer_probe(peer, bytes, wire),
            Hello::Link { attempt, index } => {
                self.leave_for_claim(peer, (attempt, index, wire));
                Ok(())
            }
            other => serve(peer, other, wire),
        });
    }

    fn answer_probe(&self, peer: ServerId, bytes: u32, mut wire: Connection) -> io::Result<()> {
        let (now, bytes) = (clock::now(), bytes.min(LONGEST_PROBE_BYTES));
        if !self.probes.lock()[peer.index()].try_take(bytes.into(), now) {
            return Err(ErrorKind::ResourceBusy.into());
        }
        let zeros = vec![0; PROBE_PIECE_BYTES];
        (0..bytes as usize / PROBE_PIECE_BYTES).try_for_each(|_| {
            self.pieces_sent.fetch_add(1, Ordering::Relaxed);
            wire.send_bytes(&zeros, now + PROBE_TIME)
        })
    }

    /// Waits a moment for a link that `peer` dials.
    pub fn claim(&self, peer: ServerId, attempt: Digest, index: usize) -> Option<Connection> {
        let mut unclaimed = self.unclaimed.lock();
        let links = &mut unclaimed[peer.index()];
        match links.iter().position(|link| (link.0, link.1) == (attempt, index)) {
            Some(at) => links.remove(at).map(|(.., wire)| wire),
            None => {
                self.arrival.wait_for(&mut unclaimed, POLL);
                None
            }
        }
    }

    fn leave_for_claim(&self, peer: ServerId, link: (Digest, usize, Connection)) {
        let links = &mut self.unclaimed.lock()[peer.index()];
        links.push_back(link);
        if links.len() > MAX_UNCLAIMED {
            links.pop_front();
        }
        self.arrival.notify_all();
    }
}
