//! The keys of one attempt: one for every two, three and four members, made without a dealer.
//!
//! Every holder of a key contributes fresh randomness to it. So a key with an honest holder is new,
//! even if the server was rolled back and is shown an old attempt again.

use gridlock_sharing::{Label, Seed};
use zeroize::Zeroizing;

use crate::party::Wire;
use crate::seating::{Seat, Seating, Trio};
use crate::{Committee, Fault, Step, Tuning};

/// One member's keys.
#[derive(Default)]
pub(crate) struct Keys {
    pairs: [Option<Seed>; Committee::SIZE],
    trios: [Option<Seed>; Trio::COUNT],
    hops: [Option<Seed>; Trio::COUNT],
    /// By the one seat that lacks it.
    quartets: [Option<Seed>; Committee::SIZE],
}

/// What a key is for. A trio has one of each kind, and pairs and quartets only have pads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeyUse {
    /// Masks, random sharings and sharings of zero.
    Pads,
    /// The trio's permutations and offsets in shuffles and routes.
    Hops,
}

/// The seats that hold one key, in order.
type Holders = Vec<Seat>;

impl Keys {
    /// Two rounds: contribute, then confirm that every other holder arrived at the same keys.
    pub fn agree(wire: &mut Wire, attempt: &[u8; 32], tuning: Tuning) -> Result<Self, Fault> {
        let seating = *wire.seating();
        let groups = groups_of(seating.me());
        let contributions = contribute(wire, &groups)?;
        let seeds: Vec<Seed> = (groups.iter().zip(&contributions))
            .map(|(holders, parts)| derive(&seating, attempt, tuning, holders, parts))
            .collect();
        confirm(wire, &groups, &seeds)?;

        Ok(Self::from_fn(seating.me(), |key_use, holders| {
            let group = groups.iter().position(|group| group == holders).expect("one of my groups");
            seeds[group].derive(&Label::new("use of a key", &[&[key_use as u8]]))
        }))
    }

    /// Files the key of every group that `me` is in.
    pub fn from_fn(me: Seat, key: impl Fn(KeyUse, &[Seat]) -> Seed) -> Self {
        let mut keys = Self::default();
        for holders in groups_of(me) {
            let pads = Some(key(KeyUse::Pads, &holders));
            match holders[..] {
                [a, b] => keys.pairs[if a == me { b } else { a }.index()] = pads,
                [a, b, c] => {
                    let trio = Trio::new([a, b, c]).index();
                    (keys.trios[trio], keys.hops[trio]) = (pads, Some(key(KeyUse::Hops, &holders)));
                }
                _ => {
                    let outsider = me.others().find(|seat| !holders.contains(seat)).expect("four of five");
                    keys.quartets[outsider.index()] = pads;
                }
            }
        }
        keys
    }

    /// The key that only `peer` and I hold, unless that is me.
    pub fn pair(&self, peer: Seat) -> Option<&Seed> {
        self.pairs[peer.index()].as_ref()
    }

    /// The key of `trio`'s pads, if I am in it.
    pub fn trio(&self, trio: Trio) -> Option<&Seed> {
        self.trios[trio.index()].as_ref()
    }

    /// The key of `trio`'s hops, if I am in it.
    pub fn hops(&self, trio: Trio) -> Option<&Seed> {
        self.hops[trio.index()].as_ref()
    }

    /// The key that all but `outsider` hold, unless that is me.
    pub fn quartet(&self, outsider: Seat) -> Option<&Seed> {
        self.quartets[outsider.index()].as_ref()
    }
}

/// The groups of two, three and four seats that `me` is in, in an order that all members share.
fn groups_of(me: Seat) -> Vec<Holders> {
    let seats = |set: usize| Seat::ALL.into_iter().filter(|seat| set >> seat.index() & 1 == 1).collect();
    let has_a_key = |holders: &Holders| holders.contains(&me) && (2..=4).contains(&holders.len());
    (0..1 << Committee::SIZE).map(seats).filter(has_a_key).collect()
}

/// What each seat gave to one key. Those that do not hold it give zeros.
type Contributions = Zeroizing<[[u64; 4]; Committee::SIZE]>;

fn contribute(wire: &mut Wire, groups: &[Holders]) -> Result<Vec<Contributions>, Fault> {
    let me = wire.seating().me();
    let mut contributions = vec![Contributions::default(); groups.len()];
    for parts in &mut contributions {
        parts[me.index()] = bytemuck::cast(*Seed::random().expose());
    }
    for peer in me.others() {
        for group in shared_with(peer, groups) {
            wire.send(peer, Step::KeyContribution, &contributions[group][me.index()])?;
        }
    }
    for peer in me.others() {
        for group in shared_with(peer, groups) {
            wire.recv(peer, Step::KeyContribution, &mut contributions[group][peer.index()])?;
        }
    }
    Ok(contributions)
}

fn derive(
    seating: &Seating,
    attempt: &[u8; 32],
    tuning: Tuning,
    holders: &[Seat],
    parts: &Contributions,
) -> Seed {
    let holders: Vec<u8> = holders.iter().map(|&seat| seating.server(seat).get()).collect();
    let committee = [seating.committee().standing_by().into()];
    let pool = blake3::derive_key("gridlock v1 key contributions", bytemuck::cast_slice(&parts[..]));
    Seed::from_bytes(pool)
        .derive(&Label::new("attempt key", &[attempt, &committee, &tuning.to_bytes(), &holders]))
}

fn confirm(wire: &mut Wire, groups: &[Holders], seeds: &[Seed]) -> Result<(), Fault> {
    let seating = *wire.seating();
    let digest = |peer: Seat, sender: Seat| -> [u64; 4] {
        let label = Label::new("key confirmation", &[&[seating.server(sender).get()]]);
        let mut hasher = blake3::Hasher::new();
        for group in shared_with(peer, groups) {
            hasher.update(seeds[group].derive(&label).expose());
        }
        bytemuck::cast(*hasher.finalize().as_bytes())
    };
    let me = seating.me();
    for peer in me.others() {
        wire.send(peer, Step::KeyConfirmation, &digest(peer, me))?;
    }
    for peer in me.others() {
        let mut theirs = [0; 4];
        wire.recv(peer, Step::KeyConfirmation, &mut theirs)?;
        if theirs != digest(peer, peer) {
            return Err(wire.fail(Fault::KeysDiffer(seating.server(peer))));
        }
    }
    Ok(())
}

/// The groups that `peer` is in too: seven of them, in the same order on both sides.
fn shared_with(peer: Seat, groups: &[Holders]) -> impl Iterator<Item = usize> {
    (0..groups.len()).filter(move |&group| groups[group].contains(&peer))
}
