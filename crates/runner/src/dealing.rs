//! A committee deals fresh sealing seeds among its members, without a trusted dealer.
//!
//! Of the five holders of a pair's seed, at least three sit in any committee. One of them deals it to
//! the others. A dealer may be a liar, but the seed that matters against two liars is the one that
//! both lack, and its holders are all honest. Each attempt deals afresh, so no mask is used twice.

use gridlock_rules::run::{Complaint, RunFault};
use gridlock_sharing::{Commitment, Commitments, HeldSeeds, Pair, Seed, ServerId};
use zeroize::Zeroizing;

use crate::{
    links::{ControlMessage, TlsChannel},
    sealing_seeds::{Purpose, SealingSeeds, SeedsRef},
};

/// Deals 21 fresh seeds. On success all honest members that get this far hold the same commitments,
/// and seeds that match them.
pub(crate) fn deal(
    channel: &mut TlsChannel,
    me: ServerId,
    purpose: Purpose,
) -> Result<SealingSeeds, Complaint> {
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
            channel.send(peer, ControlMessage::Deal.step(), message)?;
        }
    }
    for pair in Pair::all().filter(|&pair| dealer_of(pair) != me) {
        let mut message = Zeroizing::new([0; 32]);
        channel.recv(dealer_of(pair), ControlMessage::Deal.step(), &mut *message)?;
        commitments.0[pair.index()] = if pair.contains(me) {
            Commitment(*message)
        } else {
            purpose.commit(pair, seeds[pair.index()].insert(Seed::from_bytes(*message)))
        };
    }

    let public = SeedsRef { purpose, commitments };
    let name = public.name();
    if channel
        .swap(ControlMessage::CompareDealings.step(), &name.0)?
        .iter()
        .any(|(_, theirs)| *theirs != name.0)
    {
        return Err(RunFault::CheckFailed.by_someone());
    }
    let seeds = HeldSeeds::collect(me, |pair| seeds[pair.index()].take()).expect("all 15 were dealt");
    Ok(SealingSeeds { public, seeds })
}
