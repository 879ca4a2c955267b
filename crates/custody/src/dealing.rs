//! The seeds under which a committee seals a checkpoint, a result or an audit. It deals them itself.
//!
//! Of the five holders of a pair's seed, at least three sit in any committee. One of them deals it to
//! the others. A dealer may be malicious, but the seed that matters against two malicious servers is the one
//! that both lack, and its holders are all honest. Each attempt deals afresh, so no mask is used twice.

use gridlock_protocol::{Digest, Publication, RunId};
use gridlock_sharing::{Commitment, Commitments, HeldSeeds, Pair, Seed, ServerId, outgoing::ForPeer};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

/// Fixes 21 seeds, and what they are for. It is public.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SeedsRef {
    /// It is part of each commitment, so seeds for one purpose cannot pass for those of another.
    pub purpose: Purpose,
    /// One for each pair.
    pub commitments: Commitments,
}

/// What a run's seeds seal, which decides who may get them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    /// They never leave their holders.
    Checkpoints(RunId),
    /// They go in the log once the result is fixed.
    Release(RunId),
    /// They go to the auditor.
    Audit(RunId),
    /// They never leave their holders. The seeds of all that a refresh covers derive from them.
    Refresh(RunId),
}

/// This server's seeds of one dealing.
#[derive(Clone)]
pub struct SealingSeeds {
    /// What all members agreed on.
    pub public: SeedsRef,
    /// The 15 that this server holds.
    pub seeds: HeldSeeds,
}

/// Private, authenticated and ordered links to the other members of a committee.
pub trait DealingLinks {
    /// Why a link failed.
    type Error;

    /// The four other members.
    fn peers(&self) -> Vec<ServerId>;

    /// Sends a seed or a commitment.
    fn send(&mut self, peer: ServerId, message: &[u8; 32]) -> Result<(), Self::Error>;

    /// Receives what `peer` sent next.
    fn recv(&mut self, peer: ServerId, message: &mut [u8; 32]) -> Result<(), Self::Error>;

    /// Sends `name` to every peer, and fails unless each sends the same.
    fn confirm(&mut self, name: Digest) -> Result<(), Self::Error>;
}

impl Purpose {
    fn commit(self, pair: Pair, seed: &Seed) -> Commitment {
        let (owner, object) = match self {
            Self::Checkpoints(run) => (&b"checkpoints"[..], run.0.to_le_bytes()),
            Self::Refresh(run) => (&b"refresh"[..], run.0.to_le_bytes()),
            Self::Release(run) => Publication::release_context(run),
            Self::Audit(run) => Publication::audit_context(run),
        };
        seed.commit(owner, &object, pair)
    }
}

impl SeedsRef {
    /// The hash under which the seeds are stored.
    pub fn name(&self) -> Digest {
        Digest::of("gridlock v1 keys of a run", self)
    }

    /// Whether `seed` is the one committed to for `pair`.
    pub fn admits(&self, pair: Pair, seed: &Seed) -> bool {
        self.purpose.commit(pair, seed) == self.commitments.get(pair)
    }

    /// Whether all 15 are the ones committed to.
    pub fn admits_all(&self, seeds: &HeldSeeds) -> bool {
        seeds.iter().all(|(pair, seed)| self.admits(pair, seed))
    }
}

/// Deals 21 fresh seeds. On success all honest members that get this far hold the same commitments,
/// and seeds that match them.
pub fn deal<L: DealingLinks>(
    links: &mut L,
    me: ServerId,
    purpose: Purpose,
) -> Result<SealingSeeds, L::Error> {
    let peers = links.peers();
    let dealer_of = |pair: Pair| {
        let is_member = |server: &ServerId| *server == me || peers.contains(server);
        pair.holders().find(is_member).expect("a pair leaves three of five members outside it")
    };
    let mut seeds: [Option<Seed>; Pair::COUNT] = Default::default();
    let mut commitments = Commitments([Commitment([0; 32]); Pair::COUNT]);

    for pair in Pair::all().filter(|&pair| dealer_of(pair) == me) {
        let seed = seeds[pair.index()].insert(Seed::random());
        let commitment = purpose.commit(pair, seed);
        commitments.0[pair.index()] = commitment;
        for &peer in &peers {
            // A member that may not have the seed gets its commitment.
            links.send(peer, seed.for_peer(pair, peer).as_ref().map_or(&commitment.0, ForPeer::as_bytes))?;
        }
    }
    for pair in Pair::all().filter(|&pair| dealer_of(pair) != me) {
        let mut message = Zeroizing::new([0; 32]);
        links.recv(dealer_of(pair), &mut message)?;
        commitments.0[pair.index()] = if pair.contains(me) {
            Commitment(*message)
        } else {
            purpose.commit(pair, seeds[pair.index()].insert(Seed::from_bytes(*message)))
        };
    }

    let public = SeedsRef { purpose, commitments };
    links.confirm(public.name())?;
    let seeds = HeldSeeds::collect(me, |pair| seeds[pair.index()].take()).expect("all 15 were dealt");
    Ok(SealingSeeds { public, seeds })
}
