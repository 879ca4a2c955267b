//! Seeds for sealing, dealt by the committee that seals.
//!
//! Of the five holders of a pair's seed, at least three sit in any committee. One of them deals it to
//! the others. A dealer may be a liar, but the seed that matters against two liars is the one that
//! both lack, and its holders are all honest. Each attempt deals afresh, so no mask is used twice.

use gridlock_protocol::{Digest, Publication, RunId};
use gridlock_rules::run::{Complaint, Fault};
use gridlock_sharing::{Commitment, Commitments, HeldSeeds, Pair, Seed, ServerId};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::links::{Channel, Talk};

/// Fixes 21 seeds, and what they are for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct KeyRef {
    pub purpose: Purpose,
    pub commitments: Commitments,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Purpose {
    /// They never leave their holders.
    Checkpoints(RunId),
    /// They go in the log once the result is fixed.
    Release(RunId),
    /// They go to the auditor.
    Audit(RunId),
}

/// This server's seeds of one dealing.
#[derive(Clone)]
pub(crate) struct Keys {
    pub public: KeyRef,
    pub seeds: HeldSeeds,
}

impl Purpose {
    fn commit(self, pair: Pair, seed: &Seed) -> Commitment {
        let (owner, object) = match self {
            Self::Checkpoints(run) => (&b"checkpoints"[..], run.0.to_le_bytes()),
            Self::Release(run) => Publication::release_context(run),
            Self::Audit(run) => Publication::audit_context(run),
        };
        seed.commit(owner, &object, pair)
    }
}

impl KeyRef {
    pub fn name(&self) -> Digest {
        Digest::of("gridlock v1 keys of a run", self)
    }

    pub fn admits(&self, pair: Pair, seed: &Seed) -> bool {
        self.purpose.commit(pair, seed) == self.commitments.get(pair)
    }

    pub fn admits_all(&self, seeds: &HeldSeeds) -> bool {
        seeds.iter().all(|(pair, seed)| self.admits(pair, seed))
    }
}

/// Deals 21 fresh seeds. On success all honest members that get this far hold the same commitments,
/// and seeds that match them.
pub(crate) fn deal(channel: &mut Channel, me: ServerId, purpose: Purpose) -> Result<Keys, Complaint> {
    let peers = channel.peers();
    let dealer_of = |pair: Pair| {
        let is_member = |server: &ServerId| *server == me || peers.contains(server);
        pair.holders().find(is_member).expect("a pair leaves three of five members outside it")
    };
    let mut seeds: [Option<Seed>; Pair::COUNT] = Default::default();
    let mut commitments = Commitments([Commitment([0; 32]); Pair::COUNT]);

    for pair in Pair::all().filter(|&pair| dealer_of(pair) == me) {
        let seed = seeds[pair.index()].insert(Seed::random());
        #[cfg(feature = "testing")]
        crate::tap::spoil(seed, purpose, pair);
        let commitment = purpose.commit(pair, seed);
        commitments.0[pair.index()] = commitment;
        for &peer in &peers {
            let message = if pair.contains(peer) { &commitment.0 } else { seed.expose() };
            channel.send(peer, Talk::Deal.step(), message)?;
        }
    }
    for pair in Pair::all().filter(|&pair| dealer_of(pair) != me) {
        let mut message = Zeroizing::new([0; 32]);
        channel.recv(dealer_of(pair), Talk::Deal.step(), &mut *message)?;
        commitments.0[pair.index()] = if pair.contains(me) {
            Commitment(*message)
        } else {
            purpose.commit(pair, seeds[pair.index()].insert(Seed::from_bytes(*message)))
        };
    }

    let public = KeyRef { purpose, commitments };
    let name = public.name();
    if channel.swap(Talk::CompareDealings.step(), &name.0)?.iter().any(|(_, theirs)| *theirs != name.0) {
        return Err(Fault::CheckFailed.by_someone());
    }
    let seeds = HeldSeeds::collect(me, |pair| seeds[pair.index()].take()).expect("all 15 were dealt");
    Ok(Keys { public, seeds })
}
