//! The keys of one attempt: one for each trio and one for each two members, made without a dealer.
//!
//! Every holder of a key contributes fresh randomness to it. So a key with an honest holder is new,
//! even if the server was rolled back and is shown an old attempt again.

use std::sync::Arc;

use gridlock_sharing::{Label, Seed};
use zeroize::Zeroizing;

use crate::party::Wire;
use crate::seating::{Seat, Seating, Trio};
use crate::{Committee, Fault, Step, Tuning};

/// One member's keys.
pub(crate) struct Keys {
    trios: [Option<Seed>; Trio::COUNT],
    pairs: [Option<Seed>; Committee::SIZE],
}

/// The seats that hold one key, in order.
type Holders = Vec<Seat>;

impl Keys {
    /// Two rounds: contribute, then confirm that every other holder arrived at the same keys.
    pub fn agree(wire: &mut Wire, attempt: &[u8; 32], tuning: Tuning) -> Result<Arc<Self>, Fault> {
        let seating = *wire.seating();
        let me = seating.me();
        let trios = Trio::all().filter(|trio| trio.contains(me)).map(|trio| trio.seats().collect());
        let pairs = me.others().map(|peer| vec![me.min(peer), me.max(peer)]);
        let groups: Vec<Holders> = trios.chain(pairs).collect();

        let contributions = contribute(wire, &groups)?;
        let seeds: Vec<Seed> = (groups.iter().zip(&contributions))
            .map(|(holders, parts)| derive(&seating, attempt, tuning, holders, parts))
            .collect();
        confirm(wire, &groups, &seeds)?;

        let mut keys = Self { trios: Default::default(), pairs: Default::default() };
        for (holders, seed) in groups.iter().zip(seeds) {
            match holders[..] {
                [a, b, c] => keys.trios[Trio::new([a, b, c]).index()] = Some(seed),
                _ => keys.pairs[holders[usize::from(holders[0] == me)].index()] = Some(seed),
            }
        }
        Ok(Arc::new(keys))
    }

    /// The key of `trio`, if I am in it.
    pub fn trio(&self, trio: Trio) -> Option<&Seed> {
        self.trios[trio.index()].as_ref()
    }

    /// The key that only `peer` and I hold, unless that is me.
    pub fn pair(&self, peer: Seat) -> Option<&Seed> {
        self.pairs[peer.index()].as_ref()
    }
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

/// The groups that `peer` is in too: three trios and a pair, in the same order on both sides.
fn shared_with(peer: Seat, groups: &[Holders]) -> impl Iterator<Item = usize> {
    (0..groups.len()).filter(move |&group| groups[group].contains(&peer))
}
