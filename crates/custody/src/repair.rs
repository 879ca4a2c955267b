//! Recovering a server's 15 seeds of an object from its peers.
//!
//! Each peer sends the ten that both are meant to hold, so any three honest peers have them all. The asker
//! learns nothing that the dealer would not have sent it.

use std::collections::BTreeMap;

use gridlock_protocol::{BookBody, BookHeader};
use gridlock_sharing::{HeldSeeds, Pair, Seed, ServerId, outgoing::ForPeer};

use crate::book_seeds::Offer;

/// The seeds of one object that have been gathered so far. All have been checked.
pub struct Repair {
    me: ServerId,
    seeds: BTreeMap<Pair, Seed>,
}

impl Repair {
    /// Starts with none of the seeds of `me`.
    pub fn new(me: ServerId) -> Self {
        Self { me, seeds: BTreeMap::new() }
    }

    /// Whether `peer` holds a seed that is still missing.
    pub fn needs(&self, peer: ServerId) -> bool {
        peer.held_pairs().any(|pair| !pair.contains(self.me) && !self.seeds.contains_key(&pair))
    }

    /// Keeps those of the `offered` seeds that match their commitments, as `admits` judges.
    pub fn add(&mut self, offered: Vec<ForPeer>, admits: impl Fn(Pair, &Seed) -> bool) {
        // A longer list is malicious, and not worth hashing.
        let offered = offered.into_iter().take(Pair::COUNT).map(ForPeer::into_parts);
        self.seeds.extend(offered.filter(|(pair, seed)| admits(*pair, seed)));
    }

    /// The same for a book, whose `body` has been checked against its `header`.
    pub fn add_of_book(&mut self, offered: Offer, header: &BookHeader, body: &BookBody) {
        self.add(offered.0, |pair, seed| header.admits(body, pair, seed));
    }

    /// All 15, once they are there.
    pub fn complete(&self) -> Option<HeldSeeds> {
        HeldSeeds::collect(self.me, |pair| self.seeds.get(&pair).cloned())
    }
}

#[cfg(test)]
mod tests {
    use gridlock_sharing::Seeds;

    use super::*;

    #[test]
    fn three_honest_peers_complete_a_repair_and_forged_seeds_change_nothing() {
        let (seeds, forged) = (Seeds::deal(), Seeds::deal());
        let commitments = seeds.commit(b"owner", b"object");
        let admits = |pair, seed: &Seed| commitments.admits(b"owner", b"object", pair, seed);
        let [me, first, second, third, malicious, ..] = ServerId::ALL;

        let mut repair = Repair::new(me);
        for peer in [first, second, third] {
            assert!(repair.complete().is_none() && repair.needs(peer));
            repair.add(seeds.held_by(peer).for_peer(me), admits);
            repair.add(forged.held_by(malicious).for_peer(me), admits);
            assert!(!repair.needs(peer));
        }
        assert!(repair.complete().unwrap().matches(b"owner", b"object", &commitments));
    }
}
