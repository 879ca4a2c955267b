//! The keys of one attempt: one for every two, three and four members, made without a dealer.
//!
//! Every holder of a key contributes fresh randomness to it. So a key with an honest holder is new,
//! even if the server was rolled back and is shown an old attempt again.
//!
//! Each shard agrees on keys of its own with its four counterparts. Only those of the hops must be the same in all.

use gridlock_circuit::{Fabric, ShardLost};
use gridlock_sharing::{Label, Seed};
use zeroize::Zeroizing;

use crate::committee::{LagrangeConstants, PartyIndex, Trio};
use crate::party::Wire;
use crate::{Committee, Fault, Topic, Tuning};

/// One member's keys.
#[derive(Default)]
pub(crate) struct PrssKeys {
    pairs: [Option<Seed>; Committee::SIZE],
    trios: [Option<Seed>; Trio::COUNT],
    /// These alone are the same in every shard.
    hops: [Option<Seed>; Trio::COUNT],
    /// By the one party that lacks it.
    quartets: [Option<Seed>; Committee::SIZE],
}

/// What a key is for. A trio has one of each kind, and pairs and quartets only have pads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeyUse {
    /// Masks, random sharings and sharings of zero.
    Masks,
    /// The trio's permutations and offsets in shuffles and routes.
    Hops,
}

/// The parties that hold one key, in order.
type Holders = Vec<PartyIndex>;

impl PrssKeys {
    /// Two rounds: contribute, then confirm that every other holder arrived at the same keys.
    pub fn agree(wire: &mut Wire, attempt: &[u8; 32], tuning: Tuning) -> Result<Self, Fault> {
        let lagrange = *wire.lagrange();
        let groups = groups_of(lagrange.me());
        let contributions = contribute(wire, &groups)?;
        let seeds: Vec<Seed> = (groups.iter().zip(&contributions))
            .map(|(holders, parts)| derive(&lagrange, attempt, tuning, holders, parts))
            .collect();
        confirm(wire, &groups, &seeds)?;

        Ok(Self::from_fn(lagrange.me(), |key_use, holders| {
            let group = groups.iter().position(|group| group == holders).expect("one of my groups");
            seeds[group].derive(&Label::new("use of a key", &[&[key_use as u8]]))
        }))
    }

    /// Files the key of every group that `me` is in.
    pub fn from_fn(me: PartyIndex, key: impl Fn(KeyUse, &[PartyIndex]) -> Seed) -> Self {
        let mut keys = Self::default();
        for holders in groups_of(me) {
            let pads = Some(key(KeyUse::Masks, &holders));
            match holders[..] {
                [a, b] => keys.pairs[if a == me { b } else { a }.index()] = pads,
                [a, b, c] => {
                    let trio = Trio::new([a, b, c]).index();
                    (keys.trios[trio], keys.hops[trio]) = (pads, Some(key(KeyUse::Hops, &holders)));
                }
                _ => {
                    let non_receiver =
                        me.others().find(|party_index| !holders.contains(party_index)).expect("four of five");
                    keys.quartets[non_receiver.index()] = pads;
                }
            }
        }
        keys
    }

    /// Takes the keys of the hops from the first shard.
    pub fn share_hops(&mut self, fabric: &Fabric) -> Result<(), ShardLost> {
        for key in self.hops.iter_mut().flatten() {
            let own = key.prg(&Label::new("hops of all shards", &[])).words(4);
            let first = Zeroizing::new(fabric.broadcast(own)?);
            *key = Seed::from_bytes(bytemuck::pod_read_unaligned(bytemuck::cast_slice(&first)));
        }
        Ok(())
    }

    /// The key that only `peer` and I hold, unless that is me.
    pub fn pair(&self, peer: PartyIndex) -> Option<&Seed> {
        self.pairs[peer.index()].as_ref()
    }

    /// The key of `trio`'s pads, if I am in it.
    pub fn trio(&self, trio: Trio) -> Option<&Seed> {
        self.trios[trio.index()].as_ref()
    }

    /// The key of `trio`'s permutations and offsets, if I am in it.
    pub fn hops(&self, trio: Trio) -> Option<&Seed> {
        self.hops[trio.index()].as_ref()
    }

    /// The key that all but `non_receiver` hold, unless that is me.
    pub fn quartet(&self, non_receiver: PartyIndex) -> Option<&Seed> {
        self.quartets[non_receiver.index()].as_ref()
    }
}

/// The groups of two, three and four parties that `me` is in, in an order that all members share.
fn groups_of(me: PartyIndex) -> Vec<Holders> {
    let party_indices = |set: usize| {
        PartyIndex::ALL.into_iter().filter(|party_index| set >> party_index.index() & 1 == 1).collect()
    };
    let has_a_key = |holders: &Holders| holders.contains(&me) && (2..=4).contains(&holders.len());
    (0..1 << Committee::SIZE).map(party_indices).filter(has_a_key).collect()
}

/// What each party gave to one key. Those that do not hold it give zeros.
type Contributions = Zeroizing<[[u64; 4]; Committee::SIZE]>;

fn contribute(wire: &mut Wire, groups: &[Holders]) -> Result<Vec<Contributions>, Fault> {
    let me = wire.lagrange().me();
    let mut contributions = vec![Contributions::default(); groups.len()];
    for parts in &mut contributions {
        parts[me.index()] = bytemuck::cast(gridlock_sharing::random_bytes());
    }
    for peer in me.others() {
        for group in shared_with(peer, groups) {
            wire.send(peer, Topic::KeyContribution, &contributions[group][me.index()])?;
        }
    }
    for peer in me.others() {
        for group in shared_with(peer, groups) {
            wire.recv(peer, Topic::KeyContribution, &mut contributions[group][peer.index()])?;
        }
    }
    Ok(contributions)
}

fn derive(
    lagrange: &LagrangeConstants,
    attempt: &[u8; 32],
    tuning: Tuning,
    holders: &[PartyIndex],
    parts: &Contributions,
) -> Seed {
    let holders: Vec<u8> = holders.iter().map(|&party_index| lagrange.server(party_index).get()).collect();
    let committee = [lagrange.committee().standing_by().into()];
    let pool = blake3::derive_key("gridlock v1 key contributions", bytemuck::cast_slice(&parts[..]));
    Seed::from_bytes(pool)
        .derive(&Label::new("attempt key", &[attempt, &committee, &tuning.to_bytes(), &holders]))
}

fn confirm(wire: &mut Wire, groups: &[Holders], seeds: &[Seed]) -> Result<(), Fault> {
    let lagrange = *wire.lagrange();
    let digest = |peer: PartyIndex, sender: PartyIndex| -> [u64; 4] {
        let label = Label::new("key confirmation", &[&[lagrange.server(sender).get()]]);
        let mut hasher = blake3::Hasher::new();
        for group in shared_with(peer, groups) {
            seeds[group].derive(&label).hash_into(&mut hasher);
        }
        bytemuck::cast(*hasher.finalize().as_bytes())
    };
    let me = lagrange.me();
    for peer in me.others() {
        wire.send(peer, Topic::KeyConfirmation, &digest(peer, me))?;
    }
    for peer in me.others() {
        let mut theirs = [0; 4];
        wire.recv(peer, Topic::KeyConfirmation, &mut theirs)?;
        if theirs != digest(peer, peer) {
            return Err(wire.fail(Fault::KeysDiffer(lagrange.server(peer))));
        }
    }
    Ok(())
}

/// The groups that `peer` is in too: seven of them, in the same order on both sides.
fn shared_with(peer: PartyIndex, groups: &[Holders]) -> impl Iterator<Item = usize> {
    (0..groups.len()).filter(move |&group| groups[group].contains(&peer))
}
