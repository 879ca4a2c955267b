//! Counting a server's writes where it cannot roll the count back: on its peers' disks.
//!
//! Every version of a server's `record` has a *stamp*, and no vote leaves the server before four peers have
//! synced the stamp of a version that holds it. Only two of the six can then lack that stamp, so any three
//! sound peers expose a disk that lacks the vote. The idea is ROTE's (Matetic et al., 2017).

use std::time::Duration;

use gridlock_protocol::{QUORUM, SERVERS, ServerId, Signable, Signature, decode, encode};
use serde::{Deserialize, Serialize};

use super::{Gossip, Log};
use crate::store::Batch;

const KEY_PREFIX: &[u8] = b"stamp-";
const RESEND_AFTER: Duration = Duration::from_millis(150);

/// Orders the versions of one server's record.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stamp {
    /// The view in which it last recovered from amnesia, which spares it knowing the count before that.
    pub recovered_in_view: u64,
    /// Versions since then.
    pub count: u64,
}

impl Stamp {
    /// That of the next version.
    pub fn next(self) -> Self {
        Self { count: self.count.saturating_add(1), ..self }
    }
}

impl Signable for Stamp {
    const NAMESPACE: &'static str = "gridlock v1 stamp";
}

/// A stamp as it travels. Only its owner ever checks the signature.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct SignedStamp {
    /// Whose it is.
    pub owner: ServerId,
    /// What was signed.
    pub stamp: Stamp,
    signature: Signature,
}

/// This server's newest stamp, and who has synced it.
#[derive(Default)]
pub struct Witnesses {
    stamp: Stamp,
    have_synced: [bool; SERVERS],
}

fn key(owner: ServerId) -> Vec<u8> {
    [KEY_PREFIX, &[owner.get()]].concat()
}

impl Log {
    /// Returns once four peers have synced `stamp`.
    pub(super) async fn have_witnessed(&self, stamp: Stamp) {
        let signature = self.key.sign(self.charter.id(), &stamp);
        let request = Gossip::Stamp(SignedStamp { owner: self.me, stamp, signature });
        self.witnesses.update(|witnesses| *witnesses = Witnesses { stamp, ..Witnesses::default() });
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
    pub(super) fn hear_witness(&self, from: ServerId, stamp: Stamp) {
        self.witnesses.update(|witnesses| witnesses.have_synced[from.index()] |= witnesses.stamp == stamp);
    }

    /// Takes [`Gossip::Stamp`]. Only the newest waits, so a liar has one write under way at most.
    pub(super) fn hear_stamp(&self, from: ServerId, signed: SignedStamp) {
        self.to_witness[from.index()].update(|waiting| {
            if signed.owner == from && waiting.is_none_or(|waiting| waiting.stamp < signed.stamp) {
                *waiting = Some(signed);
            }
        });
    }

    /// Syncs the stamps of `peer` and tells it so, for ever.
    pub(super) async fn witness(&self, peer: ServerId) {
        let waiting = &self.to_witness[peer.index()];
        let mut synced = self.stored_stamp(peer).map(|signed| signed.stamp);
        loop {
            waiting.when(Option::is_some).await;
            let Some(signed) = waiting.update(Option::take) else { continue };
            if synced < Some(signed.stamp) {
                self.sync(Batch::put(key(peer), encode(&signed).into())).await;
                synced = Some(signed.stamp);
            }
            // One ahead may be a version that was cut short. More means that the peer has been rolled back.
            if synced <= Some(signed.stamp.next()) {
                self.peers.tell([peer], &Gossip::Witnessed(signed.stamp));
            }
        }
    }

    /// The newest stamp of `peer` that is on this disk.
    pub(super) fn stored_stamp(&self, peer: ServerId) -> Option<SignedStamp> {
        decode(&self.store.get(&key(peer)).ok()??).ok()
    }

    /// The stamp that this server last had witnessed, or is having witnessed.
    pub(super) fn newest_stamp(&self) -> Stamp {
        self.witnesses.read().stamp
    }

    /// Whether this is a stamp of ours beyond `known`. Only our own signature counts, so no liar can make
    /// us sit out.
    pub(super) fn is_ours_and_beyond(&self, signed: &SignedStamp, known: Stamp) -> bool {
        let key = &self.charter.operator(self.me).key;
        signed.stamp > known && key.verify(self.charter.id(), &signed.stamp, &signed.signature).is_ok()
    }
}
