//! Counting a server's writes where it cannot roll the count back: on its peers' disks.
//!
//! Every version of a server's `record` has a *counter*, and no vote leaves the server before four peers have
//! synced the counter of a version that holds it. Only two of the six can then lack that counter, so any three
//! sound peers expose a disk that lacks the vote. The idea is ROTE's (Matetic et al., 2017).

use std::time::Duration;

use gridlock_protocol::{QUORUM, SERVERS, ServerId, Signable, Signature, decode, encode};
use serde::{Deserialize, Serialize};

use crate::log::{Gossip, Log};
use crate::store::Batch;

const KEY_PREFIX: &[u8] = b"stamp-";
const RESEND_AFTER: Duration = Duration::from_millis(150);

/// Orders the versions of one server's record.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Counter {
    /// The view in which it last recovered from amnesia, which spares it knowing the count before that.
    pub recovered_in_view: u64,
    /// Versions since then.
    pub count: u64,
}

impl Counter {
    /// That of the next version.
    pub fn next(self) -> Self {
        Self { count: self.count.saturating_add(1), ..self }
    }
}

impl Signable for Counter {
    const NAMESPACE: &'static str = "gridlock v1 stamp";
}

/// A counter as it travels. Only its owner ever checks the signature.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct SignedCounter {
    /// Whose it is.
    pub owner: ServerId,
    /// What was signed.
    pub counter: Counter,
    signature: Signature,
}

/// This server's newest counter, and who has synced it.
#[derive(Default)]
pub struct Witnesses {
    counter: Counter,
    have_synced: [bool; SERVERS],
}

fn key(owner: ServerId) -> Vec<u8> {
    [KEY_PREFIX, &[owner.get()]].concat()
}

impl Log {
    /// Returns once four peers have synced `counter`.
    pub(crate) async fn have_witnessed(&self, counter: Counter) {
        let signature = self.key.sign(self.charter.id(), &counter);
        let request = Gossip::Counter(SignedCounter { owner: self.me, counter, signature });
        self.witnesses.update(|witnesses| *witnesses = Witnesses { counter, ..Witnesses::default() });
        loop {
            let have_synced = self.witnesses.read().have_synced;
            self.peers.tell(self.peers.all().filter(|peer| !have_synced[peer.index()]), &request);
            let four =
                self.witnesses.when(|it| it.have_synced.iter().filter(|&&has| has).count() >= QUORUM - 1);
            if self.platform.within(RESEND_AFTER, four).await.is_some() {
                return;
            }
        }
    }

    /// Takes [`Gossip::Witnessed`].
    pub(crate) fn hear_witness(&self, from: ServerId, counter: Counter) {
        self.witnesses
            .update(|witnesses| witnesses.have_synced[from.index()] |= witnesses.counter == counter);
    }

    /// Takes [`Gossip::Counter`]. Only the newest waits, so a liar has one write under way at most.
    pub(crate) fn hear_counter(&self, from: ServerId, signed: SignedCounter) {
        self.to_witness[from.index()].update(|waiting| {
            if signed.owner == from && waiting.is_none_or(|waiting| waiting.counter < signed.counter) {
                *waiting = Some(signed);
            }
        });
    }

    /// Syncs the counters of `peer` and tells it so, for ever.
    pub(crate) async fn witness(&self, peer: ServerId) {
        let waiting = &self.to_witness[peer.index()];
        let mut synced = self.stored_counter(peer).map(|signed| signed.counter);
        loop {
            waiting.when(Option::is_some).await;
            let Some(signed) = waiting.update(Option::take) else { continue };
            if synced < Some(signed.counter) {
                self.sync(Batch::put(key(peer), encode(&signed).into())).await;
                synced = Some(signed.counter);
            }
            // One ahead may be a version that was cut short. More means that the peer has been rolled back.
            if synced <= Some(signed.counter.next()) {
                self.peers.tell([peer], &Gossip::Witnessed(signed.counter));
            }
        }
    }

    /// The newest counter of `peer` that is on this disk.
    pub(crate) fn stored_counter(&self, peer: ServerId) -> Option<SignedCounter> {
        decode(&self.store.get(&key(peer)).ok()??).ok()
    }

    /// The counter that this server last had witnessed, or is having witnessed.
    pub(crate) fn newest_counter(&self) -> Counter {
        self.witnesses.read().counter
    }

    /// Whether this is a counter of ours beyond `known`. Only our own signature counts, so no liar can make
    /// us sit out.
    pub(crate) fn is_ours_and_beyond(&self, signed: &SignedCounter, known: Counter) -> bool {
        let key = &self.charter.operator(self.me).key;
        signed.counter > known && key.verify(self.charter.id(), &signed.counter, &signed.signature).is_ok()
    }
}
