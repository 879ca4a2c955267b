//! A monotonic counter that a server cannot roll back, because it is on its peers' disks. The idea is
//! ROTE's (Matetic et al., "ROTE: Rollback protection for trusted execution", 2017).
//!
//! Every version of a server's vote log has a counter, and no vote leaves the server before four peers have
//! synced ("witnessed") the counter of a version that holds it. Only two of the six can then lack that
//! counter, so any three correct peers expose a disk that lacks the vote.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use gridlock_platform::disk::{Batch, StoreError};
use gridlock_platform::sync::Mutex;
use gridlock_platform::sync::Watched;
use gridlock_protocol::{QUORUM, SERVERS, ServerId, decode, encode};

use crate::log::env::Env;
use crate::log::messages::{Counter, Gossip, SignedCounter};

const KEY_PREFIX: &[u8] = b"stamp-";
const RESEND_AFTER: Duration = Duration::from_millis(150);
/// A witness that is more counters behind than this is not timed.
const TIMED_COUNTERS: usize = 1024;

/// This server's newest counter, and who has synced it.
#[derive(Default)]
struct Witnesses {
    counter: Counter,
    have_synced: [bool; SERVERS],
}

/// How long each peer last took to witness a counter.
#[derive(Default)]
struct Delays {
    asked_at: BTreeMap<Counter, SystemTime>,
    of_peers: [Duration; SERVERS],
}

/// This server's counter on its peers' disks, and theirs on its own.
pub(in crate::log) struct Counters {
    env: Arc<Env>,
    witnesses: Watched<Witnesses>,
    delays: Mutex<Delays>,
    /// Each peer's newest counter that waits to be synced here.
    to_witness: [Watched<Option<SignedCounter>>; SERVERS],
    /// Each peer's newest that is synced here. It is read only at a start, so that no failed read can pass for none.
    stored: Mutex<[Option<SignedCounter>; SERVERS]>,
}

impl Counters {
    pub(super) fn read(env: &Arc<Env>) -> Result<Self, StoreError> {
        let counters = Self {
            env: env.clone(),
            witnesses: Watched::default(),
            delays: Mutex::default(),
            to_witness: Default::default(),
            stored: Mutex::default(),
        };
        for peer in env.peers.all() {
            let stored = env.store.get(&counters.key(peer))?;
            counters.stored.lock()[peer.index()] = stored.and_then(|bytes| decode(&bytes).ok());
        }
        Ok(counters)
    }

    /// Returns once four peers have synced `counter`.
    pub async fn have_witnessed(&self, counter: Counter) {
        let signature = self.env.key.sign(self.env.charter.log_id(), &counter);
        let request = Gossip::Counter(SignedCounter { owner: self.env.me, counter, signature });
        self.witnesses.update(|witnesses| *witnesses = Witnesses { counter, ..Witnesses::default() });
        self.note_request(counter);
        loop {
            let have_synced = self.witnesses.read().have_synced;
            self.env.peers.tell(self.env.peers.all().filter(|peer| !have_synced[peer.index()]), &request);
            let four =
                self.witnesses.when(|it| it.have_synced.iter().filter(|&&has| has).count() >= QUORUM - 1);
            if self.env.platform.within(RESEND_AFTER, four).await.is_some() {
                return;
            }
        }
    }

    fn note_request(&self, counter: Counter) {
        let asked_at = &mut self.delays.lock().asked_at;
        asked_at.insert(counter, self.env.platform.now());
        if asked_at.len() > TIMED_COUNTERS {
            asked_at.pop_first();
        }
    }

    /// The longest that any peer took for its last counter. That peer may be a liar.
    pub fn slowest_witness(&self) -> Duration {
        self.delays.lock().of_peers.into_iter().max().unwrap_or_default()
    }

    /// Takes [`Gossip::Witnessed`].
    pub fn hear_witness(&self, from: ServerId, counter: Counter) {
        {
            let Delays { asked_at, of_peers } = &mut *self.delays.lock();
            if let Some(&then) = asked_at.get(&counter) {
                of_peers[from.index()] = self.env.platform.since(then);
            }
        }
        self.witnesses
            .update(|witnesses| witnesses.have_synced[from.index()] |= witnesses.counter == counter);
    }

    /// Takes [`Gossip::Counter`]. Only the newest waits, so a liar has one write under way at most.
    pub fn hear_counter(&self, from: ServerId, signed: SignedCounter) {
        self.to_witness[from.index()].update(|waiting| {
            if signed.owner == from && waiting.is_none_or(|waiting| waiting.counter < signed.counter) {
                *waiting = Some(signed);
            }
        });
    }

    /// Syncs the counters of `peer` and tells it so, for ever.
    pub async fn witness(&self, peer: ServerId) {
        let waiting = &self.to_witness[peer.index()];
        let synced = || self.stored_counter(peer).map(|signed| signed.counter);
        loop {
            waiting.when(Option::is_some).await;
            let Some(signed) = waiting.update(Option::take) else { continue };
            if synced() < Some(signed.counter) {
                self.env.sync(Batch::put(self.key(peer), encode(&signed).into())).await;
                self.stored.lock()[peer.index()] = Some(signed);
            }
            // One ahead may be a version that was cut short. More means that the peer has been rolled back.
            if synced() <= Some(signed.counter.next()) {
                self.env.peers.tell([peer], &Gossip::Witnessed(signed.counter));
            }
        }
    }

    /// An operator's successor counts afresh, and so does everybody after a restoration.
    fn key(&self, owner: ServerId) -> Vec<u8> {
        let charter = &self.env.charter;
        let restoration = if charter.log_id() == charter.id() { &[][..] } else { &charter.log_id().0 };
        [KEY_PREFIX, &charter.operator(owner).key.0, restoration].concat()
    }

    /// The newest counter of `peer` that is on this disk.
    pub fn stored_counter(&self, peer: ServerId) -> Option<SignedCounter> {
        self.stored.lock()[peer.index()]
    }

    /// The counter that this server last had witnessed, or is having witnessed.
    pub fn newest_counter(&self) -> Counter {
        self.witnesses.read().counter
    }

    /// Whether this is a counter of ours beyond `known`. Only our own signature counts, so no liar can make
    /// us sit out.
    pub fn is_ours_and_beyond(&self, signed: &SignedCounter, known: Counter) -> bool {
        let key = &self.env.charter.operator(self.env.me).key;
        signed.counter > known
            && key.verify(self.env.charter.log_id(), &signed.counter, &signed.signature).is_ok()
    }
}
